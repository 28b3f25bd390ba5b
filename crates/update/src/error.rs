//! Why a release or an update failed. Each message says what to do.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Code;
use patchswarm_runtime::Error::{BadTicket, File, HeldOpen, Service, Withdrawn};
use patchswarm_runtime::service::ServiceError;
use patchswarm_trust::{Manifest, ManifestError, PeerId};

use crate::format::{DELTAS_MAX, FormatError};
use crate::{Mistake, platform};

/// A failure. None of them loses a player's files, or what has been downloaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),

    #[error("cannot release {build}:\n  {}", reasons.join("\n  "))]
    Unreleasable { build: PathBuf, reasons: Vec<String> },
    #[error(
        "this release looks like a mistake; if it is meant, add --force:\n  {}",
        Vec::from_iter(.0.iter().map(Mistake::to_string)).join("\n  ")
    )]
    Mistakes(Vec<Mistake>),
    #[error(
        "{0} is of a release, not a build; give --from the old build's folder, which `patchswarm \
         update` can fetch into an empty one"
    )]
    FromARelease(PathBuf),
    #[error(
        "this release cannot share its base's objects, since {0}; leave out --base this once, and give the old build to --from"
    )]
    UnfitBase(&'static str),
    #[error("{reason}")]
    BaseUnread { reason: String, code: Code },
    #[error("{pattern:?} is not a pattern: {reason}")]
    Pattern { pattern: String, reason: String },
    #[error("{0} changed while it was being read; make the release again once the build is done")]
    BuildChanged(PathBuf),
    #[error("a release can have deltas from {DELTAS_MAX} builds at most; leave out the oldest")]
    TooManyDeltas,
    #[error(transparent)]
    Manifest(#[from] ManifestError),

    /// For the caller's own failure, within [`Updater::open`](crate::Updater::open).
    #[error("{message}")]
    Caller { code: Code, message: String },
    #[error("{0:?} is no channel's name; give one such as beta, or a channel's whole URL")]
    ChannelName(String),
    #[error("this manifest is of a plain patch, not of a release; fetch it with `patchswarm get`")]
    NotARelease,
    #[error("version {0} is sealed; try again once its publisher has unlocked it")]
    Sealed(String),
    #[error(
        "the game is half updated to version {begun}, and version {sealed} is still sealed; finish \
         that update with its own manifest or channel, or wait until this one is unlocked"
    )]
    SealedMidway { begun: String, sealed: String },
    #[error("version {version} has no part called {name:?}; {}", other_parts(parts))]
    NoSuchPart { version: String, name: String, parts: Vec<String> },
    #[error("this release cannot be used: {0}; tell its publisher")]
    Format(#[from] FormatError),
    #[error(
        "this release does not make the files that it lists, or the install keeps changing; close \
         whatever writes to it and try again, or else tell the publisher"
    )]
    NeverMatches,
    #[error(
        "this install is pinned to the publisher {pinned}, but the release is signed by {signer}; \
         get it again from the publisher, or name the new key with --publisher"
    )]
    OtherPublisher { signer: PeerId, pinned: PeerId },
    #[error(
        "{0} was pinned to a publisher, but the note of it is damaged; name the publisher's key \
         again with --publisher"
    )]
    PinDamaged(PathBuf),
    #[error(
        "this folder holds {installed:?}, but the release is of {offered:?}; choose another \
         --install"
    )]
    OtherProduct { installed: String, offered: String },
    #[error(
        "this release is of {offered:?}, but --product asks for {meant:?}; check the URL, or tell the publisher"
    )]
    WrongProduct { meant: String, offered: String },
    #[error(
        "this release is of {0:?}, and its publisher's key may sign other games too; if that is the game \
         you mean, name it with --product, or give --publisher the game's id, which `release` prints"
    )]
    ProductNeeded(String),
    #[error(
        "version {offered} has little in common with the game in {install}, and would delete most \
         of it, so it seems to be another game or an add-on; choose another --install, or add \
         --replace if it is to take that game's place"
    )]
    OtherGame { install: PathBuf, offered: String },
    #[error(
        "version {offered} is empty, and would delete the game in {install}; tell its publisher, \
         or add --replace if that is what you mean"
    )]
    EmptyRelease { install: PathBuf, offered: String },
    #[error(
        "version {offered} is older than the installed version {installed}; add --allow-older if \
         you mean to go back"
    )]
    Older { installed: String, offered: String },
    #[error(
        "version {0} is not the publisher's latest, and the game in this folder may be a later one; \
         use the latest manifest, or add --allow-older if you mean this version"
    )]
    MaybeOlder(String),
    #[error(
        "this channel has the serial {offered}, and is older than the one that this install has seen, \
         {seen}; a cache may be behind, so try again later"
    )]
    OlderChannel { seen: u64, offered: u64 },
    #[error(
        "the installed version {installed} did not come by this channel, whose version {offered} is \
         older than the installed one; try again later, or add --allow-older if you mean to change to this channel"
    )]
    OtherChannel { installed: String, offered: String },
    #[error(
        "the channel has expired, so it may no longer name the right release; the game is unchanged; \
         check this computer's clock, and try again once the publisher has renewed the channel"
    )]
    ChannelExpired,
    #[error(
        "version {0} is installed and can be played, but nobody has confirmed it since, so its later \
         parts are still missing; their download is kept; update again later"
    )]
    PartsUnconfirmed(String),
    #[error("the channel has gone on to another release; update again")]
    Superseded(Box<Manifest>),
    #[error(
        "version {0} can be played, but the channel has gone on to another release before its later \
         parts came; update again once the game is closed"
    )]
    SupersededInPlay(String),
    #[error(
        "version {0} has been installed and can be played, but the channel has gone on to a release that \
         is unconfirmed or still encrypted; any download of that is kept; update again later"
    )]
    SuccessorUnconfirmed(String),

    #[error("another patchswarm is updating {0}; wait for it, or stop it")]
    InstallInUse(PathBuf),
    #[error(
        "{path} is in use by {user}; close it and update again, which keeps what was downloaded"
    )]
    FileInUse { path: PathBuf, user: String },
    #[error("{0} is half updated, and cannot be played; update it without --fetch-only")]
    HalfUpdated(PathBuf),
    #[error("{0} was last updated by a newer patchswarm; use that one")]
    NewerInstall(PathBuf),
    #[error(
        "cannot read {0}, since the disk fails there; check the disk and update again, and delete \
         that file only if it stays unreadable"
    )]
    NoteUnreadable(PathBuf),
    #[error(
        "{0} and its copy are damaged or cannot be read; check the disk and try again, and delete \
         both only if they stay so, since the install then forgets what they said"
    )]
    NoteDamaged(PathBuf),
    #[error(
        "the note of the parts that were chosen for {0} is damaged; name them again with --parts"
    )]
    ChoiceDamaged(PathBuf),
    #[error("{0} is read-only; make it writable, and update again")]
    ReadOnly(PathBuf),
    #[error(
        "the folder {0} may not be read, and so cannot be synced; allow that, and update again"
    )]
    Unreadable(PathBuf),
    #[error(
        "{0} belongs to another user, who could redirect what is written there; update as that user"
    )]
    OtherOwner(PathBuf),
    #[error(
        "{0} is no part of the game, and is in the way of the new version; move it elsewhere, and \
         update again"
    )]
    InTheWay(PathBuf),
    #[error(
        "the new version is installed, but {files} of the files that it drops, such as {first}, \
         lie behind a link, where an update deletes nothing; `patchswarm verify` lists them; \
         delete them or the link, and update again"
    )]
    BehindLink { first: PathBuf, files: usize },
    #[error(
        "{0} is on another disk or mount than the rest of the game, so new files cannot be moved \
         into it; put the whole game on one, and update again"
    )]
    OtherDisk(PathBuf),
    #[error(
        "{0} must be replaced or removed, but it is a mount point or is protected; unmount it or \
         lift the protection, and update again"
    )]
    Immovable(PathBuf),
    #[error(
        "the new version has a link at {0}, and no link can be made there; move the game to a \
         disk that has links, or on Windows turn on developer mode"
    )]
    NoLinks(PathBuf),
    #[error("the update needs {needed_mib} MiB, but {}", shortage(install, (*needed_mib, *free_mib), *is_own_limit))]
    NoSpace { install: PathBuf, needed_mib: u64, free_mib: u64, is_own_limit: bool },
    #[error(
        "the update needs room for {needed} more files and folders, but the disk of {install} has \
         only {free} inodes free; delete some files there, and update again"
    )]
    NoInodes { install: PathBuf, needed: u64, free: u64 },
    #[error("stopped before the update was done; run the same command again to resume")]
    Stopped,
    #[error("cancelled before the update was done, and deleted the unfinished download as asked")]
    Cancelled,
    #[error(
        "cancelled while the game is half updated, so the download is kept; run the same command \
         again to make the game playable"
    )]
    CancelledMidway,
    #[error(
        "cancelled, but what was downloaded ahead is kept, since it may be for another release; to \
         delete that too, cancel an update to that release once it has begun"
    )]
    CancelledButKept,
}

impl Error {
    /// Its kind, for a program to act on.
    pub fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::BaseUnread { code, .. } | Self::Caller { code, .. } => *code,
            Self::BuildChanged(_)
            | Self::ReadOnly(_)
            | Self::Unreadable(_)
            | Self::NoteUnreadable(_) => Code::System,
            Self::Mistakes(_)
            | Self::FromARelease(_)
            | Self::UnfitBase(_)
            | Self::NoSuchPart { .. }
            | Self::ChannelName(_)
            | Self::Pattern { .. } => Code::Usage,
            Self::Unreleasable { .. } | Self::TooManyDeltas | Self::Manifest(_) => Code::Usage,
            Self::NotARelease
            | Self::Format(_)
            | Self::NeverMatches
            | Self::OtherPublisher { .. }
            | Self::PinDamaged(_)
            | Self::OtherProduct { .. }
            | Self::WrongProduct { .. }
            | Self::ProductNeeded(_)
            | Self::MaybeOlder(_)
            | Self::OtherGame { .. }
            | Self::EmptyRelease { .. }
            | Self::OlderChannel { .. }
            | Self::OtherChannel { .. }
            | Self::Older { .. } => Code::Manifest,
            Self::ChannelExpired | Self::Superseded(_) | Self::Sealed(_) => Code::Unconfirmed,
            Self::PartsUnconfirmed(_)
            | Self::SupersededInPlay(_)
            | Self::SuccessorUnconfirmed(_) => Code::PartsUnconfirmed,
            Self::InTheWay(_)
            | Self::BehindLink { .. }
            | Self::HalfUpdated(_)
            | Self::SealedMidway { .. }
            | Self::NewerInstall(_)
            | Self::NoteDamaged(_)
            | Self::ChoiceDamaged(_)
            | Self::OtherOwner(_)
            | Self::OtherDisk(_)
            | Self::Immovable(_)
            | Self::NoLinks(_) => Code::Conflict,
            Self::InstallInUse(_) | Self::FileInUse { .. } => Code::InUse,
            Self::NoSpace { .. } | Self::NoInodes { .. } => Code::NoSpace,
            Self::Stopped | Self::Cancelled | Self::CancelledMidway | Self::CancelledButKept => {
                Code::Stopped
            }
        }
    }

    /// Whether the release's origins are told. A manifest that is refused may be a stranger's, whose
    /// addresses must not be called. And an update that finds another at work has not failed the player.
    pub(crate) fn is_for_the_studio(&self) -> bool {
        match self {
            Self::NeverMatches | Self::OtherGame { .. } | Self::EmptyRelease { .. } => true,
            Self::FileInUse { .. } => true,
            _ => !matches!(self.code(), Code::Manifest | Code::InUse),
        }
    }

    /// Whether this machine or its user has cut the work short. Any other error refuses what was asked for.
    pub(crate) fn is_interruption(&self) -> bool {
        matches!(self.code(), Code::System | Code::InUse | Code::NoSpace | Code::Stopped)
    }

    /// Whether a later state of the channel may lift this refusal, as by naming another release or another service.
    /// A question that has ended with no confirmation has just asked for that itself.
    pub(crate) fn may_come_of_a_stale_ledger(&self) -> bool {
        match self {
            Self::OtherChannel { .. } | Self::OlderChannel { .. } | Self::ChannelExpired => true,
            Self::OtherGame { .. } | Self::EmptyRelease { .. } => true,
            Self::InTheWay(_) | Self::NoLinks(_) => true,
            Self::Runtime(Service(error)) => !matches!(error, ServiceError::NoToken(_)),
            _ => self.may_spare_another_manifest() || self.code() == Code::NoSpace,
        }
    }

    /// Whether another manifest of the same build may not meet this.
    pub(crate) fn may_spare_another_manifest(&self) -> bool {
        matches!(self, Self::NeverMatches | Self::Runtime(BadTicket { .. } | Withdrawn(_)))
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        matches!(self, Self::Runtime(patchswarm_runtime::Error::DiskFull { .. }))
    }

    /// Whether the disk has no links, or no modes.
    pub(crate) fn is_unsupported(&self) -> bool {
        matches!(self, Self::Runtime(File { reason, .. }) if platform::is_unsupported(reason))
    }

    /// Whether Windows refused us a file because another program has it.
    pub(crate) fn is_held(&self) -> bool {
        matches!(self, Self::Runtime(HeldOpen { reason, .. }) if patchswarm_runtime::files::is_held(reason))
    }

    /// Such a refusal is told like any other file in use.
    pub(crate) fn told_as_in_use(self) -> Self {
        match (self.is_held(), self) {
            (true, Self::Runtime(HeldOpen { path, .. })) => {
                Self::FileInUse { path, user: platform::SOME_PROGRAM.into() }
            }
            (_, other) => other,
        }
    }
}

fn other_parts(parts: &[String]) -> String {
    match parts {
        [] => "name others, or `all`, with --parts".into(),
        _ => format!("give --parts some of {}", parts.join(",")),
    }
}

fn shortage(install: &Path, (needed_mib, free_mib): (u64, u64), is_own_limit: bool) -> String {
    match is_own_limit {
        true => format!(
            "--max-disk allows only {free_mib} MiB; raise that limit or leave it out, and update again"
        ),
        false => format!(
            "only {free_mib} MiB are free for it in {}; free {} MiB more, and update again",
            install.display(),
            needed_mib - free_mib
        ),
    }
}
