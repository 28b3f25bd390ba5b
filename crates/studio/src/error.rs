//! Why a studio's command failed. Each message says what to do.

mod keys;
mod named;

use std::path::PathBuf;

use patchswarm_runtime::Code;
use patchswarm_trust::{LedgerError, ManifestError, PeerId};

pub use self::keys::KeyError;
pub use self::named::NamedError;

/// A noted folder that could not be read.
#[derive(Clone, Debug)]
pub struct OutOfReach {
    /// Where the folder was.
    pub folder: PathBuf,
    /// The note that lists it.
    pub note: PathBuf,
}

/// A failure of one of the studio's commands.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
    #[error(transparent)]
    Store(#[from] patchswarm_store::Error),
    #[error(transparent)]
    Named(#[from] NamedError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("other commands kept changing the ledger for five minutes; run this again")]
    Contended,
    #[error("{0}; the change may have been made, and making it again does no harm")]
    InDoubt(Box<Error>),
    #[error(
        "this game has no ledger to renew; run `patchswarm repair` with the publisher's key first"
    )]
    NothingToRenew,
    #[error(
        "no one copy of the ledger has all that the others and the origins have, so nothing was renewed; \
         run `patchswarm repair` with the publisher's key"
    )]
    NeedsRepair,
    #[error(transparent)]
    Update(#[from] patchswarm_update::Error),
    #[error(transparent)]
    Statement(#[from] patchswarm_trust::StatementError),
    #[error("cannot publish {path}: {reason}")]
    Publish { path: PathBuf, reason: ManifestError },
    #[error("{} changed while it was being read; publish it again once it has stopped changing", .0.display())]
    PatchChanged(PathBuf),
    #[error("{0} is not a file or a folder; give the patch as one of those")]
    NotAFile(PathBuf),
    #[error("{0} is inside the patch, where its keys could be published; choose another --out")]
    OutInsidePatch(PathBuf),
    #[error(
        "{0} leads through too many links to tell where its keys would go; choose another --out"
    )]
    OutBehindLinks(PathBuf),
    #[error("this patch has no {0}; check it against what `publish` and `amend` were given")]
    NoSuchServer(String),
    #[error("this release is not sealed, so there is nothing to unlock")]
    NotSealed,
    #[error("no path leads from the channel's folder to {0}; give the manifest's URL with --url")]
    NoPathFromChannel(PathBuf),
    #[error("this release is on the web already; leave out --copy, or give its manifest's file")]
    CopyFromTheWeb,
    #[error(
        "a list cannot be written to a URL; give the manifest's or channel's file, and then upload the list"
    )]
    ListOnTheWeb,
    #[error("{path}: {reason}")]
    Seeders { path: PathBuf, reason: String },
    #[error(
        "players would take an old manifest in the place of {0}; use a channel whose name ends in .channel"
    )]
    NoSuffix(PathBuf),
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
        "the live release is {0}, but this command may be meant for one that was live before, so nothing \
         was withdrawn; name the bad release with --release, or give its manifest"
    )]
    WhichRelease(String),
    #[error("--release {name:?} does not single out one of these, so nothing was done: {choice}")]
    NoSuchRelease { name: String, choice: String },
    #[error("another patchswarm is writing to {0}; wait for it, or choose another --out")]
    OutInUse(PathBuf),
    #[error(
        "{0} already exists, and a launch may depend on it; choose another folder with --out, \
         or delete the old files yourself"
    )]
    WouldOverwrite(PathBuf),
    #[error(
        "{0} already exists and is another patch's; copy the publisher's key to a folder of this \
         patch's own, and give that copy"
    )]
    OriginKeyTaken(PathBuf),
    #[error(
        "by this computer's clock {0} was last signed in the future, so a renewal would shorten its life; \
         set this clock right or, if the other was wrong, promote the live release again"
    )]
    ClockBehind(PathBuf),
    #[error(
        "{0} is damaged, so the release was not promoted; put a sound copy there, as `promote --copy` does"
    )]
    DamagedObject(PathBuf),
    #[error("{0} did not sign this manifest; use the publisher.key that was written with it")]
    NotThePublisher(PathBuf),
    #[error(
        "{0} does not open this release, and was told to nobody; give the unlock.key from its --out"
    )]
    NotTheUnlockKey(PathBuf),
    #[error(
        "{0} is not the key that the earlier manifest names, so it has been damaged or replaced; restore \
         it from a backup or, to change a key, use --new-origin-key, or --publisher-key with a file elsewhere"
    )]
    KeyHasChanged(PathBuf),
    #[error(
        "these speak another version of the protocol, and so have not heard: {0}; run this again \
         with the version of this program that they run, or once they have been upgraded"
    )]
    OtherVersion(String),
    #[error(
        "an origin was told only at an address from which it has been moved; if it runs at its new one \
         too ({0}), it has not heard, so run this again once that answers"
    )]
    OnlyFormerTold(String),
    #[error(
        "the origin at {0} did not answer, so this could undo an amendment that was made elsewhere, \
         and nothing was written; run this again, or add --origins-down if nobody else has amended"
    )]
    NotAsked(String),
    #[error(
        "the origin at {0} did not answer, and may know of a withdrawal, so the key was told to nobody; \
         run this again, or add --origins-down if nobody can have withdrawn the release"
    )]
    KeyHeldBack(String),
    #[error(
        "the live release of {0} is withdrawn, so the channel was left as it is; promote another"
    )]
    LiveIsWithdrawn(PathBuf),
    #[error(
        "{0} is a URL, where a file or a folder is needed; write to a folder and upload that, or name a \
         bucket with `patchswarm init --store`"
    )]
    NotAPath(String),
    #[error("{path} is damaged ({reason}); `patchswarm repair` writes it again")]
    DamagedCopy { path: PathBuf, reason: LedgerError },
    #[error(
        "{0} names no release, since it was changed in two places at once; promote the manifest of the \
         release that is to be live"
    )]
    NothingLive(String),
    #[error("another patchswarm is writing to {0}; wait for it, and run this again")]
    FolderInUse(PathBuf),
    #[error(
        "the game's publisher is {key}, and not {path}; use that key or, to change it, give it to `promote` \
         with --previous-key"
    )]
    NotTheOwner { path: PathBuf, key: PeerId },
    #[error(
        "{path} has been handed over to {new}, and what it signs no longer counts; give the new key with \
         --publisher-key"
    )]
    RetiredSigner { path: PathBuf, new: PeerId },
    #[error(
        "{0} is signed by a key that has been handed over, so a thief may have chosen its release; give the \
         release's own manifest"
    )]
    RetiredSource(PathBuf),
    #[error(
        "the ledger beside these keys does not show that you promoted what {0} names, so a thief of the old \
         key may have; give your own manifest of the release that is to be live, with --copy --earlier 0 \
         after a theft"
    )]
    NotOurChoice(PathBuf),
    #[error(
        "{0} cannot hand this game over, since it does not own it, or is the new key itself; give the key \
         that has signed the channel"
    )]
    NoHandover(PathBuf),
    #[error(
        "the channel is of the product {held:?}, but the release is of {offered:?}; give each product \
         channels of its own"
    )]
    OtherProduct { held: String, offered: String },
    #[error(
        "the release's URL has a login or a query, which everyone could read in the channel; give the \
         manifest's file, or the URL that players are to use with --url"
    )]
    SecretInLocation,
    #[error(
        "a channel with the name of {0} was last promoted on another machine or in another folder, and a game \
         has only one of each name, so the players of both would get this release; add --same-channel if they \
         should, or give this one a name of its own"
    )]
    CopiedChannel(PathBuf),
    #[error(
        "{0} is not the game's channel of that name, which has another release, and a game has only one of each \
         name; promote this file's manifest to a channel with a new name and delete this file or, if the players \
         of both are to get one release, promote that one's manifest here with --same-channel"
    )]
    NamesakeChannel(PathBuf),
    #[error(
        "{0} is an old copy of its channel, which has gone on to another release; use the latest file or, if \
         that is lost, promote the manifest of the release that is to be live"
    )]
    OldCopy(PathBuf),
    #[error(
        "{0} has gone on to another release than this file names, so nothing was done; name the release with \
         --release, or give its manifest"
    )]
    ChannelWentOn(String),
    #[error(
        "another amendment was made at the same time, and only one of the two is in force; run both again, one \
         after the other, and until then start no origin with a key that the other has written"
    )]
    AmendmentsCrossed,
    #[error(
        "{} is out of reach, and may hold a withdrawal, and no origin is sure of the ledger; mount the site and \
         run this again or, if it is gone, delete its line in {}, or add --origins-down if nobody can have \
         withdrawn the release",
        .0.folder.display(), .0.note.display()
    )]
    SiteLost(OutOfReach),
    #[error(
        "{} is out of reach, and may hold or lack a withdrawal; mount it and run this again or, if that folder is \
         gone, delete its line in {}",
        .0.folder.display(), .0.note.display()
    )]
    CopyOutOfReach(OutOfReach),
    #[error(
        "{0} was not renewed, since no origin is sure which ledger is the latest, and over half of its time \
         has passed; bring an origin up and run this again, or add --origins-down if you know that this file \
         is the latest"
    )]
    NotRenewed(PathBuf),
    #[error(
        "no peer answered, so the swarm has not heard yet; run this again, name a running seeder with --peer, \
         or start an origin or a seeder with the files that this command has written; if an origin has moved \
         and its old machine is off, add {0}"
    )]
    NobodyTold(String),
    #[error("not every origin has confirmed the change: {reasons}; {advice}")]
    NotConfirmed { reasons: String, advice: String },
    #[error(
        "no origin can tell yet whether the release is withdrawn, so the key was told to nobody; run this \
         again once one has read its source or you have run `vouch`, or add --origins-down if nobody can have \
         withdrawn the release"
    )]
    NoOriginCanTell,
    #[error("these origins have not confirmed: {0}; run this again once they run")]
    NotVouched(String),
    #[error(
        "another release has an origin at {0} under another key, and a server has only one; give this release \
         another port, or make it again with that --origin, which gives it the same key; if that origin no \
         longer runs, add --address-is-free"
    )]
    AddressTaken(String),
    #[error(
        "the key of the next spare origin is not at hand; copy spare-origins.key from the release's --out to \
         the folder of the publisher's key"
    )]
    NoSpareKey,
    #[error(
        "the origin at {address} has a key already, whose file is in no folder that this command knows; copy \
         that file into --keys as origin-{number}.key, or add --new-origin-key {number} to replace the key"
    )]
    OriginKeyElsewhere { address: String, number: usize },
    #[error(
        "the key of origin {0} may have been made from an earlier publisher's key, so whoever has that key \
         may have this one too; add --new-origin-key {0}, and start that origin with the key that is then \
         written"
    )]
    DerivedOriginKey(usize),
    #[error(
        "{path} has no check, and no ledger or manifest names its key, so it may be damaged; put an earlier \
         release's public folder beside it or, if {key} is the right public key, add {check} to the end of \
         its line"
    )]
    UncheckedKey { path: PathBuf, key: PeerId, check: String },
    #[error("{path}: {reason}")]
    Channel { path: PathBuf, reason: LedgerError },
    #[error("{0}; so those who look there have not heard: run this again once it can be written")]
    Unwritten(patchswarm_runtime::Error),
    #[error(
        "{failure}. The channel may name another release by then, so give the manifest in its place: \
         patchswarm {command} {manifest} ..."
    )]
    ByChannel { failure: Box<Error>, command: &'static str, manifest: PathBuf },
}

impl Error {
    /// The error's kind, which is also the command's exit code.
    pub fn code(&self) -> Code {
        use ManifestError::{Read, SizeChanged};

        match self {
            Self::Runtime(error) | Self::Unwritten(error) => error.code(),
            Self::Store(error) => error.code(),
            Self::Named(error) => error.code(),
            Self::Key(error) => error.code(),
            Self::Update(error) => error.code(),
            Self::PatchChanged(_) => Code::System,
            Self::Publish { reason: Read(_) | SizeChanged(_), .. } => Code::System,
            Self::Statement(_)
            | Self::Publish { .. }
            | Self::NotAFile(_)
            | Self::OutInsidePatch(_)
            | Self::OutBehindLinks(_)
            | Self::NoSuchServer(_)
            | Self::NotSealed
            | Self::NoPathFromChannel(_)
            | Self::CopyFromTheWeb
            | Self::ListOnTheWeb
            | Self::Seeders { .. }
            | Self::NoSuffix(_)
            | Self::BaseInClear(_)
            | Self::ObjectsInClear
            | Self::WhichRelease(_)
            | Self::NoSuchRelease { .. }
            | Self::NotAPath(_)
            | Self::OtherProduct { .. }
            | Self::SecretInLocation
            | Self::CopiedChannel(_)
            | Self::NamesakeChannel(_)
            | Self::ChannelWentOn(_)
            | Self::DerivedOriginKey(_) => Code::Usage,
            Self::OutInUse(_) | Self::FolderInUse(_) => Code::InUse,
            Self::Contended
            | Self::NeedsRepair
            | Self::AmendmentsCrossed
            | Self::WouldOverwrite(_)
            | Self::OriginKeyTaken(_)
            | Self::ClockBehind(_)
            | Self::DamagedObject(_)
            | Self::NothingLive(_)
            | Self::OldCopy(_)
            | Self::AddressTaken(_) => Code::Conflict,
            Self::NotThePublisher(_)
            | Self::NotTheUnlockKey(_)
            | Self::KeyHasChanged(_)
            | Self::NotTheOwner { .. }
            | Self::RetiredSigner { .. }
            | Self::RetiredSource(_)
            | Self::NotOurChoice(_)
            | Self::NoHandover(_)
            | Self::NoSpareKey
            | Self::OriginKeyElsewhere { .. }
            | Self::UncheckedKey { .. } => Code::Credentials,
            Self::OtherVersion(_)
            | Self::OnlyFormerTold(_)
            | Self::NotAsked(_)
            | Self::KeyHeldBack(_)
            | Self::SiteLost(_)
            | Self::CopyOutOfReach(_)
            | Self::NotRenewed(_)
            | Self::NobodyTold(_)
            | Self::NotConfirmed { .. }
            | Self::NoOriginCanTell
            | Self::NotVouched(_) => Code::Network,
            Self::LiveIsWithdrawn(_) => Code::Withdrawn,
            Self::NothingToRenew | Self::DamagedCopy { .. } => Code::Manifest,
            Self::Ledger(reason) | Self::Channel { reason, .. } => ledger_code(reason),
            Self::InDoubt(failure) | Self::ByChannel { failure, .. } => failure.code(),
        }
    }
}

fn ledger_code(error: &LedgerError) -> Code {
    use LedgerError as E;

    match error {
        E::Malformed | E::Newer | E::Earlier | E::Signature => Code::Manifest,
        E::StoppedKey | E::NoRight | E::NeedsOwner | E::NotTheRenewer => Code::Credentials,
        _ => Code::Usage,
    }
}
