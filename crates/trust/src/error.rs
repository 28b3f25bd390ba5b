//! Errors that several formats share.

/// Why a message from another peer was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The message was altered, or signed by another key or for another patch.
    #[error("the signature does not match; the message was altered or is for another patch")]
    Signature,
    /// The generation is past the end of the patch.
    #[error("this patch has no generation {0}")]
    NoSuchGeneration(u32),
    /// The manifest lists fewer origins.
    #[error("this patch has no origin {0}")]
    NoSuchOrigin(u8),
    /// The payload is not as long as its generation's blocks.
    #[error("the payload has {actual} bytes, but this generation's blocks have {expected}")]
    PayloadLength {
        /// What the manifest requires.
        expected: usize,
        /// What arrived.
        actual: usize,
    },
    /// The ticket's issuer may not admit peers to this patch.
    #[error("the ticket is not from this patch's admission key; ask the publisher for a new one")]
    TicketIssuer,
    /// The ticket was signed for another peer or patch.
    #[error("the ticket is for another peer or another patch; ask the publisher for a new one")]
    TicketSignature,
    /// The ticket is for another game.
    #[error("the ticket is for another game; ask the publisher for a new one")]
    TicketGame,
    /// None of the ticket's channels serves the release.
    #[error("this release is on none of the ticket's channels; ask the publisher for a new one")]
    TicketChannel,
    /// The ticket had expired before the release came out.
    #[error("the ticket had expired before this release came out; ask the publisher for a new one")]
    TicketExpired,
    /// The studio's list of seeders bars the ticket's account.
    #[error("the studio has banned the account of the ticket")]
    TicketBarred,
    /// No chain has a key with this index.
    #[error("no key chain has a key {0}")]
    KeyIndex(u32),
    /// The key does not hash to its chain.
    #[error("the key does not belong to the chain that it names")]
    FalseKey,
    /// The path does not lead from our nonce to the stamped root, or is too long.
    #[error("the stamp does not answer our nonce")]
    NonceNotCovered,
    /// The stamp's span of time ends before it starts.
    #[error("the stamp's span of time ends before it starts")]
    StampTimes,
}

/// Text that does not spell the value that was wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected}; check that the right text was copied, and all of it")]
pub struct ParseError {
    pub(crate) expected: &'static str,
}
