//! Why a command failed, and the exit code that tells a launcher so.

use std::path::PathBuf;

use patchswarm_runtime::{Code, Error};
use patchswarm_trust::{ChannelError, ManifestError, PeerId, ProofError, StatementError};

use crate::statement_files::OutOfReach;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Runtime(#[from] Error),
    #[error(transparent)]
    Update(#[from] patchswarm_update::Error),
    #[error(transparent)]
    Studio(#[from] patchswarm_studio::Error),
    #[error(
        "{install} differs from the release at {paths} of its paths; `patchswarm update` repairs it"
    )]
    Differs { install: PathBuf, paths: usize },
    #[error("{install} {problem}; `patchswarm update` makes it ready")]
    NotReady { install: PathBuf, problem: String },
    #[error("cannot publish {path}: {reason}")]
    Publish { path: PathBuf, reason: ManifestError },
    #[error("{0} is not a file or a folder; give the patch as one of those")]
    NotAFile(PathBuf),
    #[error("{} changed while it was being read; publish it again once it has stopped changing", .0.display())]
    PatchChanged(PathBuf),
    #[error("{0} is inside the patch, where its keys could be published; choose another --out")]
    OutInsidePatch(PathBuf),
    #[error(
        "{0} leads through too many links to tell where its keys would go; choose another --out"
    )]
    OutBehindLinks(PathBuf),
    #[error("another patchswarm is writing to {0}; wait for it, or choose another --out")]
    OutInUse(PathBuf),
    #[error(
        "{0} already exists, and a launch may depend on it; choose another folder with --out, \
         or delete the old files yourself"
    )]
    WouldOverwrite(PathBuf),
    #[error(
        "{0} cannot issue tickets for this patch; use the admission.key that was written with \
         its manifest"
    )]
    NotAnIssuer(PathBuf),
    #[error("{0} did not sign this manifest; use the publisher.key that was written with it")]
    NotThePublisher(PathBuf),
    #[error("these origins have not confirmed: {0}; run this again once they serve the release")]
    NotVouched(String),
    #[error("{path} convicts nobody: {reason}")]
    Proof { path: PathBuf, reason: ProofError },
    #[error(transparent)]
    Http(#[from] patchswarm_monitor::ListenError),
    #[error(transparent)]
    Server(#[from] patchswarm_server::Error),
    #[error("stopped before the patch was saved; run the same command again to resume")]
    Unfinished,
    #[error("stopped before the patch was saved, and deleted the unfinished download as asked")]
    Cancelled,
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("this patch has no {0}; check it against what `publish` and `amend` were given")]
    NoSuchServer(String),
    #[error(
        "{0} already exists and is another patch's; copy the publisher's key to a folder of this \
         patch's own, and give that copy"
    )]
    OriginKeyTaken(PathBuf),
    #[error(
        "no peer answered, so the swarm has not heard yet; run this again, name a running seeder \
         with --peer, or start an origin or a seeder with {0} beside its manifest, and with \
         {0}.servers if there is one; if an origin has moved since and its old machine is off, add {1}"
    )]
    NobodyTold(PathBuf, String),
    #[error(
        "no peer has confirmed that the statement is on its disk, so a restart could undo it; see \
         whether their disks are full, and run this again"
    )]
    NobodySaved,
    #[error(
        "not every origin has confirmed the withdrawal, and these may still tell players that the \
         patch stands: {0}; run this again once they answer, or put {1} beside their manifests; if one \
         has moved since and its old machine is off, add {2}"
    )]
    NotAllTold(String, PathBuf, String),
    #[error(
        "these speak another version of the protocol, and so have not heard: {0}; run this again \
         with the version of this program that they run, or once they have been upgraded"
    )]
    OtherVersion(String),
    #[error(
        "an origin was told only at an address from which it has been moved; if it runs at its new one \
         too, it has not heard, so run this again once that answers"
    )]
    OnlyFormerTold,
    #[error(
        "the origin at {0} did not answer, so this could undo an amendment that was made elsewhere, \
         and nothing was written; run this again, or add --origins-down if nobody else has amended"
    )]
    NotAsked(String),
    #[error(
        "the live release has the move, but {release} lacks it, since its origin at {address} did not answer; \
         run this again once that does or, if it is retired and nobody else has amended, with --origins-down"
    )]
    MovedInPart { release: String, address: String },
    #[error(
        "the origin at {0} did not answer, and may know of a withdrawal, so the key was told to nobody; \
         run this again, or add --origins-down if nobody can have withdrawn the release"
    )]
    KeyHeldBack(String),
    #[error("another statement was made meanwhile, and it stands; run this again")]
    Outranked,
    #[error(
        "this amendment is in force, but it has replaced another that was made meanwhile; make that \
         one again, and start no origin with a key that it wrote"
    )]
    ReplacedAnother,
    #[error("{path}: {reason}")]
    Channel { path: PathBuf, reason: ChannelError },
    #[error(
        "the channel is of the product {held:?}, but the release is of {offered:?}; give each product \
         channels of its own"
    )]
    OtherChannel { held: String, offered: String },
    #[error(
        "the channel's publisher is {key}, and not {path}; use that key or, to change it, give it with \
         --previous-key"
    )]
    NotTheChannelsKey { path: PathBuf, key: PeerId },
    #[error("this release is not sealed, so there is nothing to unlock")]
    NotSealed,
    #[error(
        "{0} does not open this release, and was told to nobody; give the unlock.key from its --out"
    )]
    NotTheUnlockKey(PathBuf),
    #[error("no path leads from the channel's folder to {0}; give the manifest's URL with --url")]
    NoPathFromChannel(PathBuf),
    #[error("a channel cannot be written to a URL; give its file, and then upload that")]
    ChannelOnTheWeb,
    #[error("this release is on the web already; leave out --copy, or give its manifest's file")]
    CopyFromTheWeb,
    #[error(
        "a list cannot be written to a URL; give the manifest's or channel's file, and then upload the list"
    )]
    ListOnTheWeb,
    #[error("{path}: {reason}")]
    Seeders { path: PathBuf, reason: String },
    #[error("another patchswarm is writing to {0}; wait for it, and run this again")]
    ChannelInUse(PathBuf),
    #[error(
        "the live release of {0} is withdrawn, so the channel was left as it is; promote another"
    )]
    LiveIsWithdrawn(PathBuf),
    #[error(
        "the channel was not renewed, since its live release may be withdrawn: {0}; if that release lies \
         elsewhere, give the channel's URL with --live-at"
    )]
    LiveIsUnread(Error),
    #[error(
        "{0} is an old copy of the channel, and signing it would undo a later promotion; use the latest \
         file or, if that is lost, promote the manifest of the release that is to be live"
    )]
    OldCopy(PathBuf),
    #[error(
        "{0} is an old copy of that channel, which has gone on to another release; give the latest copy, or \
         the manifest of the release that is to be live"
    )]
    OldSource(String),
    #[error(
        "by this computer's clock {0} was last signed in the future, so a renewal would shorten its life; \
         set this clock right or, if the other was wrong, promote the live release again"
    )]
    ClockBehind(PathBuf),
    #[error(
        "players would take an old manifest in the place of {0}; use a channel whose name ends in .channel"
    )]
    NoSuffix(PathBuf),
    #[error(
        "the release's URL has a login or a query, which everyone could read in the channel; give the \
         manifest's file, or the URL that players are to use with --url"
    )]
    SecretInPlace,
    #[error(
        "this sealed release uses files of {0}, which is not sealed and is not in the channel's folder, so \
         the copy would show them; make the release again with a --base that players have or, if that \
         one is no secret, promote it with --copy first"
    )]
    BaseInClear(PathBuf),
    #[error(
        "this sealed release uses files of a base that is not sealed and is not in the channel's folder, so \
         the copy would show them; make the release again with a --base that players have or, if that \
         one is no secret, promote it with --copy first"
    )]
    ObjectsInClear,
    #[error(
        "{0} is damaged, so the release was not promoted; put a sound copy there, as `promote --copy` does"
    )]
    DamagedObject(PathBuf),
    #[error(
        "{0} is signed by a key that has been handed over, so a thief may have chosen its release; give \
         the release's own manifest, and hand that channel over too"
    )]
    RetiredSource(String),
    #[error(
        "{path} has been handed over to {new}, and whoever has the old key could withdraw or amend this \
         release; give the new key with --publisher-key"
    )]
    RetiredSigner { path: PathBuf, new: PeerId },
    #[error(
        "{0} cannot hand this channel over, since it does not sign it, or is the new key itself; give a \
         channel that has its handover with --handovers-from, or delete this one and promote a manifest"
    )]
    NoHandover(PathBuf),
    #[error(
        "the channel of --handovers-from lacks a handover that this one has, so launchers that pin an \
         earlier key would be shut out; carry the handovers the other way"
    )]
    HandoverLost,
    #[error(
        "{0} renews the old key's channels, and may have leaked with that key; name a new file with \
         --renewal-key"
    )]
    RetiredRenewer(PathBuf),
    #[error(
        "{0} has been replaced on another channel, and may have leaked; name this channel's renewal key with \
         --renewal-key"
    )]
    ReplacedRenewer(PathBuf),
    #[error(
        "{path} is a copy from before its handover to {key}, and installs would refuse what this key signs; give \
         that key with --publisher-key, and this one with --previous-key"
    )]
    HandedOverSince { path: PathBuf, key: PeerId },
    #[error(
        "{0} was not renewed, since another channel has been promoted at that path after it; if players still \
         read this one, give its URL with --live-at"
    )]
    PlaceShared(PathBuf),
    #[error(
        "the game's other channels have different renewal keys; name this one's with --renewal-key"
    )]
    WhichRenewer,
    #[error(
        "`amend` made the key of origin {0} from an earlier publisher's key, so whoever has that key has this \
         one too; add --new-origin-key {0}, and start that origin with the key that is then written"
    )]
    DerivedOriginKey(usize),
    #[error(
        "the release in {out} is still live on a channel, and has an origin at {address} that --keys lacks; add \
         --new-origin-key {number} to give that origin a new key or, only if no origin's key has been replaced since \
         that release, give its folder with --keys to keep all of its keys"
    )]
    WhichOriginKey { address: String, out: PathBuf, number: usize },
    #[error(
        "{0} is not the key that the earlier manifest names, so it has been damaged or replaced; restore \
         it from a backup or, to change a key, use --new-origin-key, or --publisher-key with a file elsewhere"
    )]
    KeyHasChanged(PathBuf),
    #[error(
        "every origin has the withdrawal, but the copy in {} is out of reach, and may still confirm the \
         release; mount it and run this again or, if that site has moved or is gone, correct or delete its line in {}",
        .0.folder.display(), .0.note.display()
    )]
    CopyOutOfReach(OutOfReach),
    #[error(
        "the copy in {} is out of reach, and may hold a withdrawal; mount it and run this again or, if that \
         site is gone, delete its line in {}",
        .0.folder.display(), .0.note.display()
    )]
    CopyUnread(OutOfReach),
    #[error(
        "the copy in {0} is gone, and may have held a withdrawal, and no origin confirms the release; mount \
         the site and run this again or, to make it anew, add --origins-down if nobody can have withdrawn the release"
    )]
    SiteLost(PathBuf),
    #[error(
        "the live release of {channel} has an origin at {address} under another key, and a server has only \
         one; give this release another port, or make it again with that --origin, which gives it the same key; \
         if that channel is no longer in use, add --address-is-free"
    )]
    AddressTaken { address: String, channel: String },
    #[error(
        "{error}; the live release of {channel} may have an origin at that address under another key, so \
         nothing was written: run this again once it can be read, or add --address-is-free if it has none"
    )]
    AddressUnsure { error: Error, channel: String },
    #[error(
        "no origin can tell yet whether the release is withdrawn, so the key was told to nobody; run this \
         again once one serves it and has no `no_yes` in its /health, for which a new origin needs `vouch` \
         and an expired channel `renew`, or add --origins-down if nobody can have withdrawn the release"
    )]
    NoOriginCanTell,
    #[error(
        "{0} was not renewed, since no origin answers and nothing else shows that it is the latest copy; \
         run this again, give the channel's URL with --live-at, or add --origins-down if you know that it is"
    )]
    MaybeOldCopy(PathBuf),
    #[error(
        "nothing beside these keys shows that you promoted what {0} lists, so a thief of the old key may \
         have; give your own manifest of the release that is to be live, with --copy --earlier 0 after a theft"
    )]
    NotOurChoice(String),
    #[error(
        "the origin was not moved for {0}, which an earlier key has signed, so a rollback would not find \
         it; run this again with that key, and with --release for each"
    )]
    MoveNeedsOldKey(String),
    #[error(
        "the live release is {0}, but this command may be meant for one that was live before, so nothing \
         was withdrawn; name the bad release with --release, or give its manifest"
    )]
    WhichRelease(String),
    #[error("--release {name:?} does not single out one of these, so nothing was done: {choice}")]
    NoSuchRelease { name: String, choice: String },
    #[error(
        "{error}; that release may have this name too, so nothing was done: run this again, or give --release \
         one of these ids: {choice}"
    )]
    NameUnsure { error: Error, choice: String },
    #[error(
        "{0}; so that release keeps the origin's old address: run this again once it can be read"
    )]
    NotMovedForAll(Error),
    #[error(
        "every origin has the withdrawal, but those that were moved or removed may not have: {0}; run this \
         again once that can be read"
    )]
    FormersUnknown(Error),
    #[error(
        "{path} and {other} are one channel, so the players of both would get this release; add \
         --same-channel if they should or, to part the two, delete the file that no players read yet, and promote on it anew"
    )]
    CopiedChannel { path: PathBuf, other: PathBuf },
    #[error("{0}; so those who look there have not heard: run this again once it can be written")]
    Unwritten(Error),
    #[error(
        "every origin has the withdrawal, but these may still confirm the release to players who reach \
         none: {0}; upload {1} there, purge any cache, and run this again"
    )]
    WebStillConfirms(String, PathBuf),
    #[error(
        "{failure}. The channel may name another release by then, so give the manifest in its place: \
         patchswarm {command} {manifest} ..."
    )]
    ByChannel { failure: Box<Failure>, command: &'static str, manifest: PathBuf },
}

impl Failure {
    /// Launchers rely on these numbers, which docs/commands.md lists.
    pub(crate) fn exit_code(&self) -> u8 {
        self.code() as u8
    }

    pub(crate) fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::Http(error) => error.code(),
            Self::Server(error) => error.code(),
            Self::Update(error) => error.code(),
            Self::Studio(error) => error.code(),
            Self::Differs { .. } | Self::NotReady { .. } => Code::Conflict,
            Self::Publish {
                reason: ManifestError::Read(_) | ManifestError::SizeChanged(_),
                ..
            }
            | Self::PatchChanged(_) => Code::System,
            Self::Publish { .. } | Self::NotAFile(_) | Self::OutInsidePatch(_) => Code::Usage,
            Self::OutBehindLinks(_) | Self::NotSealed | Self::WhichOriginKey { .. } => Code::Usage,
            Self::OutInUse(_) => Code::InUse,
            Self::NotAnIssuer(_) | Self::NotThePublisher(_) => Code::Credentials,
            Self::NotTheUnlockKey(_) => Code::Credentials,
            Self::NotVouched(_) => Code::Network,
            Self::Statement(_) | Self::NoSuchServer(_) => Code::Usage,
            Self::OriginKeyTaken(_) | Self::Outranked | Self::ReplacedAnother => Code::Conflict,
            Self::NobodyTold(..)
            | Self::NotAllTold(..)
            | Self::OtherVersion(_)
            | Self::NobodySaved
            | Self::OnlyFormerTold
            | Self::MovedInPart { .. }
            | Self::NotAsked(_) => Code::Network,
            Self::Unfinished | Self::Cancelled => Code::Stopped,
            Self::NotTheChannelsKey { .. }
            | Self::Channel {
                reason: ChannelError::NotTheRenewer | ChannelError::RetiredKey,
                ..
            } => Code::Credentials,
            Self::Channel { .. } | Self::OtherChannel { .. } => Code::Usage,
            Self::NoPathFromChannel(_) | Self::ChannelOnTheWeb | Self::CopyFromTheWeb => {
                Code::Usage
            }
            Self::ListOnTheWeb | Self::Seeders { .. } => Code::Usage,
            Self::WouldOverwrite(_) => Code::Conflict,
            Self::ChannelInUse(_) => Code::InUse,
            Self::LiveIsWithdrawn(_) => Code::Withdrawn,
            Self::LiveIsUnread(error) | Self::Unwritten(error) => error.code(),
            Self::NameUnsure { error, .. }
            | Self::AddressUnsure { error, .. }
            | Self::NotMovedForAll(error)
            | Self::FormersUnknown(error) => error.code(),
            Self::ByChannel { failure, .. } => failure.code(),
            Self::OldCopy(_) | Self::ClockBehind(_) | Self::DamagedObject(_) => Code::Conflict,
            Self::NoSuffix(_) | Self::SecretInPlace | Self::BaseInClear(_) => Code::Usage,
            Self::HandoverLost | Self::RetiredRenewer(_) | Self::DerivedOriginKey(_) => Code::Usage,
            Self::KeyHasChanged(_) | Self::NotOurChoice(_) | Self::MoveNeedsOldKey(_) => {
                Code::Credentials
            }
            Self::WhichRenewer
            | Self::ObjectsInClear
            | Self::ReplacedRenewer(_)
            | Self::CopiedChannel { .. } => Code::Usage,
            Self::AddressTaken { .. } | Self::OldSource(_) | Self::PlaceShared(_) => Code::Conflict,
            Self::CopyOutOfReach(_)
            | Self::CopyUnread(_)
            | Self::SiteLost(_)
            | Self::NoOriginCanTell
            | Self::MaybeOldCopy(_) => Code::Network,
            Self::WhichRelease(_) | Self::NoSuchRelease { .. } => Code::Usage,
            Self::RetiredSource(_)
            | Self::HandedOverSince { .. }
            | Self::RetiredSigner { .. }
            | Self::NoHandover(_) => Code::Credentials,
            Self::WebStillConfirms(..) | Self::KeyHeldBack(_) => Code::Network,
            Self::Proof { .. } => Code::BadProof,
        }
    }
}
