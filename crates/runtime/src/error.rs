//! Why a peer could not start or go on. Each message says what to do.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use patchswarm_net::BindError;
use patchswarm_trust::{ManifestError, ParseError, PatchId, PeerId, StatementError, VerifyError};

use crate::Code;

/// A failure that ends a peer. None of them loses what has been downloaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error("{path}: {reason}")]
    Manifest { path: PathBuf, reason: ManifestError },
    #[error("{path}: {reason}")]
    Ledger { path: PathBuf, reason: patchswarm_trust::LedgerError },
    #[error("{0}: this is a manifest, in the place of a channel; tell the publisher")]
    NotAChannel(PathBuf),
    #[error(
        "{0}: this is not the release that the channel names; the publisher must keep each release \
         in a folder of its own, and upload it before the channel"
    )]
    OtherRelease(PathBuf),
    #[error("{0}: this channel is of one game, but names a release of another; tell the publisher")]
    OtherGame(PathBuf),
    #[error(
        "{0}: this copy of the channel is older than the one that this install has seen, and lacks the \
         live release; a cache may be behind, so try again later"
    )]
    OlderChannel(PathBuf),
    #[error(
        "{0}: this channel names no release, since it was changed in two places at once; try again \
         once the publisher has promoted one"
    )]
    NoRelease(PathBuf),
    #[error("{0}: the publisher has ended this channel; follow another one")]
    ChannelEnded(PathBuf),
    #[error(
        "this rests on the key {0}, which has been handed over or revoked; use a channel that the \
         game's present key has signed"
    )]
    StoppedKey(PeerId),
    #[error(
        "the manifest is signed by {signer}, not by the pinned publisher or game {pinned}; \
         check the address, or get it again from the publisher"
    )]
    WrongPublisher { signer: PeerId, pinned: PeerId },
    #[error(
        "whoever serves {0} could swap the game for another; give --publisher what `release` or \
         `publish` printed, or add --trust-source to take whatever that address gives"
    )]
    UnpinnedUrl(String),
    #[error("{given} bits a second is no usable rate; give one from {min} to {max}, or none")]
    BadRate { given: u64, min: u64, max: u64 },
    #[error("{url} is no mirror's URL: {reason}")]
    BadMirror { url: String, reason: patchswarm_trust::UrlError },
    #[error("{name} cannot be a time server: {reason}")]
    BadTimeServer { name: String, reason: String },
    #[error("{url} {reason}; check the address, the connection and any proxy")]
    Fetch { url: String, reason: patchswarm_mirror::FetchError },
    #[error("stopped while the manifest was being fetched, and nothing was changed")]
    Stopped,
    #[error("cancelled before the patch was saved, and no unfinished download is left")]
    Cancelled,
    #[error(
        "cancelled, but {0} is not known to hold only the download; it is kept, so delete it \
         yourself if nothing in it is yours"
    )]
    CancelledButKept(PathBuf),
    #[error("{path}: {reason}")]
    Statement { path: PathBuf, reason: StatementError },
    #[error(
        "the publisher has withdrawn this patch ({0}); nothing on this computer was deleted, and \
         the publisher can say which patch to use instead"
    )]
    Withdrawn(String),
    #[error(
        "nobody could confirm that this release has not been withdrawn; the download is kept and \
         the game is unchanged, so run this again later, or add --unconfirmed to take the risk"
    )]
    Unconfirmed,
    #[error(
        "the channel has expired, so it may no longer name the right release; any download is kept; \
         check this computer's clock, and try again once the publisher has renewed the channel"
    )]
    ChannelExpired,
    #[error(
        "the channel has gone on to the release {0}; the download is kept, so run this again, and \
         later once more if a cache still gives the earlier channel"
    )]
    Superseded(PatchId),
    #[error(
        "the manifest gives this origin no address; put the MANIFEST.statement that `amend` \
         wrote beside the manifest, or give --listen"
    )]
    NoAddress,
    #[error("cannot publish {path}:\n  {}", reasons.join("\n  "))]
    Unpublishable { path: PathBuf, reasons: Vec<String> },
    #[error("{path}: {reason}")]
    KeyOrTicketFile { path: PathBuf, reason: ParseError },
    #[error("there is no key or ticket at {0}; check the path")]
    NoKeyOrTicketFile(PathBuf),
    #[error(
        "the identity in {0} is damaged; restore it from a backup, or delete it to become a new \
         peer, which needs a new ticket"
    )]
    IdentityDamaged(PathBuf),
    #[error(
        "the manifest has no origin with this key ({0}); use one of the origin-N.key files that \
         were written with this manifest"
    )]
    NotAnOrigin(PeerId),
    #[error(
        "this patch needs a ticket; ask the publisher for one for the peer key {0}, and give it \
         with --ticket"
    )]
    NoTicket(PeerId),
    #[error(transparent)]
    Service(#[from] crate::service_error::ServiceError),
    #[error("{reason} for the peer key {peer}")]
    BadTicket { peer: PeerId, reason: VerifyError },

    #[error(
        "{path} has {actual} bytes but the patch has {expected}; give the file that was \
         published, or add --repair to overwrite this one from the swarm"
    )]
    WrongSize { path: PathBuf, actual: u64, expected: u64 },
    #[error(
        "{0} does not match the manifest; give the file that was published, or add --repair to \
         overwrite this one from the swarm"
    )]
    Mismatch(PathBuf),
    #[error(
        "the object {0} is missing; a release that was made with --base needs its base's objects \
         in the same folder, so copy them there, or add --repair to fetch them from the swarm"
    )]
    NoObject(PathBuf),
    #[error(
        "{path} is damaged and cannot be repaired: {reason}; make it writable, or put a good \
         copy in its place"
    )]
    Unrepairable { path: PathBuf, reason: io::Error },
    #[error(
        "{0} does not match the manifest, but it is a link or has other names, which a repair \
         would change too; put a copy in its place, or give the path that it leads to"
    )]
    Linked(PathBuf),
    #[error("{0} already exists and is not this patch; move it away, or choose another --output")]
    OutputTaken(PathBuf),
    #[error(
        "{0} holds other files, and of a release `get` only copies the raw objects; use `update` to \
         install the game, or choose an empty --output"
    )]
    NoPlaceForObjects(PathBuf),
    #[error(
        "{0} has been changed since it was saved, and is left as it is; add --repair to overwrite \
         the changes, or choose another --output"
    )]
    OutputChanged(PathBuf),
    #[error("{0} was moved or replaced while in use; put it back if you can, and start again")]
    Moved(PathBuf),

    #[error(
        "{0} is a link or belongs to another user, so what is in it cannot be trusted; move it \
         away, or run as the user who owns it"
    )]
    NotOurs(PathBuf),
    #[error("another patchswarm is using the state folder {0}; stop it, or choose another --state")]
    StateInUse(PathBuf),
    #[error(
        "another patchswarm is downloading to {0}, or a program has locked it; stop that, or choose another --output"
    )]
    OutputInUse(PathBuf),
    #[error(
        "{0} is right, but cannot be made safe from a power cut while another program has it \
         open; close that program, and start again"
    )]
    OutputHeld(PathBuf),
    #[error(
        "these patches list different origins, by their addresses or by their keys, so one process \
         cannot serve them all; make the later ones with --keys and the same --origin, or give each \
         a process of its own"
    )]
    CannotShare,
    #[error(transparent)]
    Network(#[from] BindError),

    #[error(
        "{dir} has {free_mib} MiB free but the patch needs {needed_mib} MiB more; free some \
         space, or choose a path on another disk"
    )]
    NoSpace { dir: PathBuf, free_mib: u64, needed_mib: u64 },
    #[error(
        "there is no room to write {path}: {reason}; free some space and start again, which \
         keeps what was downloaded"
    )]
    DiskFull { path: PathBuf, reason: io::Error },
    #[error("cannot {action} {path}: {reason}; check the path, its permissions and its disk")]
    File { action: &'static str, path: PathBuf, reason: io::Error },
    #[error(
        "cannot {action} {path}: {reason}; close any program that is using it, or else check its \
         permissions, and start again, which keeps what was downloaded"
    )]
    HeldOpen { action: &'static str, path: PathBuf, reason: io::Error },
    #[error("this system reserves or alters the name {0}; choose another --output")]
    ReservedName(PathBuf),
    #[error("the system refused a resource: {0}; check its limits on threads and open files")]
    System(io::Error),
}

impl Error {
    /// Whether a web server was not reached, or could not answer, so that nothing is known of the file.
    pub fn is_an_outage(&self) -> bool {
        matches!(self, Self::Fetch { reason, .. } if reason.miss() == patchswarm_mirror::Miss::NoAnswer)
    }

    /// Its kind, for a program to act on.
    pub fn code(&self) -> Code {
        match self {
            Self::File { .. } | Self::HeldOpen { .. } | Self::System(_) | Self::Moved(_) => {
                Code::System
            }
            Self::Unpublishable { .. } | Self::ReservedName(_) | Self::CannotShare => Code::Usage,
            Self::BadRate { .. } | Self::BadMirror { .. } | Self::BadTimeServer { .. } => {
                Code::Usage
            }
            Self::Manifest { .. } | Self::WrongPublisher { .. } | Self::UnpinnedUrl(_) => {
                Code::Manifest
            }
            Self::KeyOrTicketFile { .. }
            | Self::NoKeyOrTicketFile(_)
            | Self::IdentityDamaged(_)
            | Self::NotAnOrigin(_)
            | Self::NoTicket(_)
            | Self::BadTicket { .. } => Code::Credentials,
            Self::Service(error) => error.code(),
            Self::WrongSize { .. }
            | Self::Mismatch(_)
            | Self::NoObject(_)
            | Self::Unrepairable { .. }
            | Self::Linked(_)
            | Self::OutputChanged(_)
            | Self::NotOurs(_)
            | Self::NoPlaceForObjects(_)
            | Self::OutputTaken(_) => Code::Conflict,
            Self::StateInUse(_) | Self::OutputInUse(_) | Self::OutputHeld(_) => Code::InUse,
            Self::Network(BindError::System(_)) => Code::System,
            Self::Network(_) | Self::Fetch { .. } => Code::Network,
            Self::Statement { .. } | Self::NoAddress => Code::Manifest,
            Self::Stopped | Self::Cancelled | Self::CancelledButKept(_) => Code::Stopped,
            Self::Unconfirmed | Self::ChannelExpired | Self::Superseded(_) => Code::Unconfirmed,
            Self::Ledger { .. } | Self::NotAChannel(_) | Self::OtherRelease(_) => Code::Manifest,
            Self::OtherGame(_) | Self::OlderChannel(_) | Self::StoppedKey(_) => Code::Manifest,
            Self::NoRelease(_) | Self::ChannelEnded(_) => Code::Unconfirmed,
            Self::Withdrawn(_) => Code::Withdrawn,
            Self::NoSpace { .. } | Self::DiskFull { .. } => Code::NoSpace,
        }
    }
}

/// Says which file an I/O error is about.
pub trait FileContext<T> {
    /// `action` completes "cannot … PATH".
    fn to(self, action: &'static str, path: &Path) -> Result<T, Error>;
}

impl<T> FileContext<T> for io::Result<T> {
    fn to(self, action: &'static str, path: &Path) -> Result<T, Error> {
        self.map_err(|reason| match reason.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Error::DiskFull { path: path.into(), reason }
            }
            _ if crate::platform::may_be_held_open(&reason) => {
                Error::HeldOpen { action, path: path.into(), reason }
            }
            // One of ours may have come through the protocol's `Disk`.
            _ => reason.downcast().unwrap_or_else(|reason| Error::File {
                action,
                path: path.into(),
                reason,
            }),
        })
    }
}
