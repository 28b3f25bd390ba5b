//! The kinds of failure that a launcher tells apart. docs/reference.md lists them, and the C
//! interface's header is generated from this file too.

/// How something ended. The numbers never change, and are also the program's exit codes.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// Done.
    Ok = 0,
    /// A file could not be read or written, or the system refused something.
    System = 1,
    /// An option is wrong, or what it names cannot be published.
    Usage = 2,
    /// The manifest is damaged or not the pinned publisher's, or the release does not suit the game.
    Manifest = 3,
    /// A key, an identity or a ticket is missing, damaged or the wrong one.
    Credentials = 4,
    /// A file does not match the manifest, or is in the way and was left alone.
    Conflict = 5,
    /// Another peer is using the same folder, or a program has a file open that must change.
    InUse = 6,
    /// An address cannot be listened on, or a manifest's URL cannot be fetched.
    Network = 7,
    /// The disk is full. What was downloaded is kept.
    NoSpace = 8,
    /// It was stopped or cancelled before it had saved.
    Stopped = 9,
    /// A proof convicts nobody.
    BadProof = 10,
    /// The publisher has withdrawn the patch. Nothing was deleted.
    Withdrawn = 11,
    /// A bug in patchswarm. Only the C interface reports this; the program aborts instead.
    Bug = 12,
    /// The channel has expired, or the command got no yes. The download is kept, and the game is unchanged.
    Unconfirmed = 13,
    /// The new version can be played, but its later parts or its successor were given no yes. Their download is kept.
    PartsUnconfirmed = 14,
}
