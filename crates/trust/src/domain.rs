//! Every label that keeps one use of a key or a hash apart from another (design rules 3 and 4).

use crate::{ChainId, Date, PatchId, PeerId};

/// The types of signed message.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    Ticket,
    Block,
    ObjectBlock,
    TagPage,
    Tripwire,
    Stamp,
    Log,
    Survey,
    Answer,
    Statement,
    Voucher,
}

/// What is signed for a whole game.
#[derive(Clone, Copy, Debug)]
pub(crate) enum GamePart {
    Handover,
    Keys,
    Ledger,
    Renewal,
    Ticket,
    /// The two signatures in a channel from before ledgers.
    EarlierGrant,
    EarlierRenewal,
}

/// The manifest's label, and so the first bytes of its file. It is followed by no patch id,
/// because the id is this message's hash.
pub(crate) const MANIFEST_LABEL: &[u8] = b"patchswarm manifest\n";

/// The label of a ticket for all of a studio's patches. The admission key stands in for the patch id.
const STUDIO_TICKET_LABEL: &[u8] = b"patchswarm studio ticket\n";

/// The labels of a list of seeders, and the first bytes of its file. It belongs to no one patch. The second format
/// adds the regions' names and the barred accounts.
pub(crate) const SEEDER_LIST_LABELS: [&[u8]; 2] =
    [b"patchswarm seeders 1\n", b"patchswarm seeders 2\n"];

/// The label of a peer's request to the studio's service.
const REQUEST_LABEL: &[u8] = b"patchswarm request\n";

impl Kind {
    /// The only newline ends the label, so no label starts another. None starts as a TLS
    /// handshake signature does, which the transport makes with the same key.
    fn label(self) -> &'static [u8] {
        match self {
            Self::Ticket => b"patchswarm ticket\n",
            Self::Block => b"patchswarm block\n",
            Self::ObjectBlock => b"patchswarm object block\n",
            Self::TagPage => b"patchswarm tag page\n",
            Self::Tripwire => b"patchswarm tripwire\n",
            Self::Stamp => b"patchswarm stamp\n",
            Self::Log => b"patchswarm culprit log\n",
            Self::Survey => b"patchswarm survey\n",
            Self::Answer => b"patchswarm answer\n",
            Self::Statement => b"patchswarm statement\n",
            Self::Voucher => b"patchswarm voucher\n",
        }
    }
}

/// Bytes to be signed. There is no way to make them without a label.
pub(crate) struct Message(Vec<u8>);

impl Message {
    pub(crate) fn new(kind: Kind, patch: PatchId) -> Self {
        Self([kind.label(), &patch.0].concat())
    }

    pub(crate) fn manifest(body: &[u8]) -> Self {
        Self([MANIFEST_LABEL, body].concat())
    }

    pub(crate) fn studio_ticket(admission: PeerId) -> Self {
        Self([STUDIO_TICKET_LABEL, &admission.0].concat())
    }

    pub(crate) fn game(part: GamePart, fields: &impl serde::Serialize) -> Self {
        let label: &[u8] = match part {
            GamePart::Handover => b"patchswarm handover\n",
            GamePart::Keys => b"patchswarm ledger keys\n",
            GamePart::Ledger => b"patchswarm ledger\n",
            GamePart::Renewal => b"patchswarm ledger renewal\n",
            GamePart::Ticket => b"patchswarm game ticket\n",
            GamePart::EarlierGrant => b"patchswarm channel grant\n",
            GamePart::EarlierRenewal => b"patchswarm channel renewal\n",
        };
        Self(postcard::to_extend(fields, label.to_vec()).expect("these fields are plain data"))
    }

    pub(crate) fn seeder_list(format: usize, fields: &impl serde::Serialize) -> Self {
        let label = SEEDER_LIST_LABELS[format].to_vec();
        Self(postcard::to_extend(fields, label).expect("a list is plain data"))
    }

    pub(crate) fn request(body: &[u8]) -> Self {
        Self([REQUEST_LABEL, body].concat())
    }

    /// Appends a field whose length the message's type fixes.
    pub(crate) fn field(mut self, bytes: impl AsRef<[u8]>) -> Self {
        self.0.extend_from_slice(bytes.as_ref());
        self
    }

    /// Appends a date, which only a game's swarm has.
    pub(crate) fn date(self, date: Option<Date>) -> Self {
        let Some(date) = date else { return self };
        self.field(date.0.to_le_bytes())
    }

    /// Appends the name of one key of one chain.
    pub(crate) fn key(self, chain: ChainId, index: u32) -> Self {
        self.field([chain.origin]).field(chain.anchor).field(index.to_le_bytes())
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The uses of BLAKE3's key derivation mode.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Derive {
    PatchId,
    SwarmId,
    ChainStep,
    MacA,
    MacM,
    MaskKey,
    Tripwire,
    TripwireMasks,
    NonceNode,
    SurveyDraw,
    PrintKey,
    SpareOrigin,
    BlockLeaf,
    BlockNode,
    ChannelId,
    GameId,
    LedgerBody,
    LedgerFile,
    Cohort,
    ChannelName,
    Account,
}

impl Derive {
    fn context(self) -> &'static str {
        match self {
            Self::PatchId => "patchswarm 1 patch id",
            Self::SwarmId => "patchswarm 1 swarm id",
            Self::ChainStep => "patchswarm 1 chain step",
            Self::MacA => "patchswarm 1 mac matrix a",
            Self::MacM => "patchswarm 1 mac matrix m",
            Self::MaskKey => "patchswarm 1 mask key",
            Self::Tripwire => "patchswarm 1 tripwire",
            Self::TripwireMasks => "patchswarm 1 tripwire masks",
            Self::NonceNode => "patchswarm 1 nonce node",
            Self::SurveyDraw => "patchswarm 1 survey draw",
            Self::PrintKey => "patchswarm 1 print key",
            Self::SpareOrigin => "patchswarm 1 spare origin",
            Self::BlockLeaf => "patchswarm 1 block leaf",
            Self::BlockNode => "patchswarm 1 block node",
            Self::ChannelId => "patchswarm 1 channel file id",
            Self::GameId => "patchswarm 1 game id",
            Self::LedgerBody => "patchswarm 1 ledger body",
            Self::LedgerFile => "patchswarm 1 ledger file",
            Self::Cohort => "patchswarm 1 cohort",
            Self::ChannelName => "patchswarm 1 channel name",
            Self::Account => "patchswarm 1 account",
        }
    }

    /// An endless stream derived from `fields`, joined end to end.
    pub(crate) fn stream(self, fields: &[&[u8]]) -> blake3::OutputReader {
        let mut hasher = blake3::Hasher::new_derive_key(self.context());
        for field in fields {
            hasher.update(field);
        }
        hasher.finalize_xof()
    }

    /// The first 32 bytes of [`Self::stream`].
    pub(crate) fn hash(self, fields: &[&[u8]]) -> [u8; 32] {
        let mut hash = [0; 32];
        self.stream(fields).fill(&mut hash);
        hash
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::fixture::identity;

    #[test]
    fn a_signature_fits_no_other_type_or_patch_even_with_the_same_fields() {
        let mut messages = Vec::new();
        for patch in [PatchId([1; 32]), PatchId([2; 32])] {
            use Kind::*;
            for kind in
                [Ticket, Block, TagPage, Tripwire, Stamp, Log, Survey, Answer, Statement, Voucher]
            {
                messages.push(Message::new(kind, patch).field([7; 32]));
            }
            messages.push(Message::manifest(&patch.0).field([7; 32]));
            messages.push(Message::studio_ticket(PeerId(patch.0)).field([7; 32]));
        }
        let signer = identity(1);
        for (signed, message) in messages.iter().enumerate() {
            let signature = signer.sign(message);
            for (replayed, other) in messages.iter().enumerate() {
                assert_eq!(signer.id().verify(other, &signature).is_ok(), signed == replayed);
            }
        }
    }

    #[test]
    fn no_two_derivations_agree() {
        use Derive::*;
        let uses = [
            PatchId,
            ChainStep,
            MacA,
            MacM,
            MaskKey,
            Tripwire,
            TripwireMasks,
            NonceNode,
            SurveyDraw,
            PrintKey,
            SpareOrigin,
            BlockLeaf,
            BlockNode,
            GameId,
            LedgerBody,
            LedgerFile,
            Cohort,
            ChannelName,
            Account,
        ];
        let outputs = BTreeSet::from(uses.map(|derive| derive.hash(&[b"the same input"])));
        assert_eq!(outputs.len(), uses.len());
    }
}
