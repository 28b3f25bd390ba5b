//! Why a command on a named store failed. Each message says what to do.

use std::path::PathBuf;

use patchswarm_runtime::Code;
use patchswarm_trust::PeerId;

/// A failure that only a game in a named store can have.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum NamedError {
    #[error(
        "the store {0} has no ledger; correct `store` in the settings or, if the file was lost, run \
         `patchswarm repair`"
    )]
    NoLedger(String),
    #[error(
        "the ledger in the store {0} is damaged; `patchswarm repair` makes it again from its copies"
    )]
    DamagedLedger(String),
    #[error(
        "the store {0} has no copy of this game's ledger; correct `store` in the settings, or restore a \
         backup of any age and run this again"
    )]
    NoCopy(String),
    #[error(
        "the store {store} holds another game than the settings name: {product:?}, with the id {pin}; \
         correct the settings"
    )]
    OtherGame { store: String, product: String, pin: PeerId },
    #[error("{} has the settings of another game", .0.display())]
    OtherSettings(PathBuf),
    #[error(
        "the settings and the ledger differ in `store`, `url` or `direct`; use the latest settings or, if \
         the game has moved, run `patchswarm repair` with the publisher's key"
    )]
    OtherAddresses,
    #[error(
        "the settings have `open = true`, and the ledger says that players need tickets; use the latest settings \
         or, to open the game, run `patchswarm repair` with the publisher's key"
    )]
    NoLongerOpen,
    #[error("the ledger names a kind of store that this patchswarm does not know; give --config")]
    UnknownAddress,
    #[error(
        "{0:?} cannot name a channel; use up to 92 ASCII letters, digits, dots, dashes and underscores"
    )]
    ChannelName(String),
    #[error(
        "the store has {0} already, and it is no channel of this game; choose another name, or remove it"
    )]
    ChannelInTheWay(String),
    #[error("no release is called {0:?}; `patchswarm list --all` shows them")]
    NoSuchRelease(String),
    #[error("several releases are called {name:?}; give the id of one: {ids}")]
    SeveralReleases { name: String, ids: String },
    #[error(
        "{0} is missing from the store, or damaged; restore it, or promote a release that the store has, \
         and then push the build as a new version"
    )]
    LostManifest(String),
    #[error(
        "the ledger is written, but the store lacks files of {0}, so updates may fail; restore them, or \
         promote a release that the store has, and then push the build as a new version"
    )]
    LostLive(String),
    #[error(
        "{name}, which the release {version} needs, is missing from the store or damaged; restore it, or \
         push the build as a new version with --no-base"
    )]
    LostObject { name: String, version: String },
    #[error(
        "the store has a release called {0:?} already, of another build; give another --version"
    )]
    VersionTaken(String),
    #[error("give --version a name of 1 to 255 bytes, on one line, with no space at either end")]
    VersionName,
    #[error(
        "{channel} has gone on to {live}, and a push never takes a channel back; if that is meant, \
         run `patchswarm promote {version} --to {channel}`"
    )]
    OlderThanLive { version: String, channel: String, live: String },
    #[error(
        "this push is no longer entered in the ledger, since another push of {0} has begun or the store was \
         restored; nothing has gone live, so run it again if need be"
    )]
    NotEntered(String),
    #[error(
        "the release {0} names a key that has been revoked or replaced; push its build as a new version"
    )]
    StoppedRelease(String),
    #[error(
        "no origin serves {version} yet, so {channel} keeps its release; see the origins' logs, and then run \
         `patchswarm promote {version} --to {channel}`"
    )]
    NotServed { version: String, channel: String },
    #[error(
        "the store has the change, but it is not confirmed: {0}; run this again once that is mended"
    )]
    Unconfirmed(String),
    #[error(
        "the store has the change, but a copy that players read could not be written, which the next command \
         will do: {0}"
    )]
    Unpublished(Box<crate::Error>),
    #[error(
        "this game's ledger has no admission key; promote one of its releases with `promote MANIFEST`"
    )]
    NoAdmissionKey,
    #[error(
        "this game has a store, which places its releases and renews by the publisher's key; leave out --url and --renewal-key"
    )]
    NotForAStore,
    #[error(
        "this game's store is a bucket that lacks this release; give its build to `patchswarm push`"
    )]
    NotInTheBucket,
    #[error(
        "{0}; so the store lacks this withdrawal. {1} origin(s) have taken it, and --peer KEY@ADDR names others. \
         Run this again once the store is back"
    )]
    WithdrawalUnstored(Box<crate::Error>, usize),
    #[error("nothing is live on a channel called {0}; `patchswarm list` shows the channels")]
    NothingLive(String),
    #[error(
        "{channel} has had no older release than {version} that still stands; promote or push another there, \
         and run `patchswarm withdraw {version}`"
    )]
    NothingEarlier { channel: String, version: String },
    #[error(
        "an earlier program did not record whether {channel} went on from {before} or stepped back from it, so nothing \
         was rolled back; promote there the release that players are to have, and run `patchswarm withdraw {version}`"
    )]
    UnknownPast { channel: String, version: String, before: String },
    #[error(
        "{channel} has {live}, so nothing was rolled back; to stop {version}, run `patchswarm withdraw {version}`"
    )]
    NotLive { channel: String, version: String, live: String },
    #[error("{0} has no live release for the rest of its players, so leave out --percent")]
    NothingForTheRest(String),
    #[error(
        "{version} is live for everyone on {channel}; to give it to fewer, first promote the release that the \
         rest are to have"
    )]
    LiveForAll { channel: String, version: String },
    #[error("the manifest that is listed as the way back to {0} has another build")]
    FalseWayBack(String),
    #[error(
        "{channel} has left the withdrawn {last} already, and this may be meant as a new rollback; add --release {live} to \
         withdraw that one too, or --release {last} to confirm the last rollback"
    )]
    RolledBackAlready { channel: String, last: String, live: String },
    #[error(
        "{0} has changed meanwhile, so nothing was rolled back; run `patchswarm repair` if the store was \
         restored, see `patchswarm list`, and name the release to withdraw with --release"
    )]
    RollbackOvertaken(String),
    #[error(
        "{cause}; the store has the rollback, so confirm it with `patchswarm rollback {channel} --release {version}`"
    )]
    RollbackUnconfirmed { cause: Box<crate::Error>, channel: String, version: String },
    #[error(
        "this game's channels have {0} different releases, which is all that a server can carry; end a channel \
         that is no longer used with `patchswarm end-channel`"
    )]
    NoPlace(usize),
    #[error(
        "this release was pushed to the store, which no longer keeps it, so `prune` may delete its files; push its \
         build again"
    )]
    Pruned,
    #[error("the game has a channel called {0}, and no other may differ from that only in case")]
    ChannelCase(String),
    #[error("{} exists already; delete it, or give --config another name", .0.display())]
    SettingsExist(PathBuf),
    #[error(
        "the store {0} holds a game already; give that game's --product and --publisher-key to carry on with \
         it, or give this one a folder or a prefix of its own"
    )]
    StoreTaken(String),
    #[error("{} lies inside the store, so serving that would give it away; keep the keys elsewhere", .0.display())]
    KeyInStore(PathBuf),
    #[error(
        "this game's origins are {0}; give those to --origin, and change them afterwards with `amend`"
    )]
    OtherOrigins(String),
    #[error(
        "the origin could not serve {0}, which was signed with other spare keys; first give that channel a release \
         of today, or add --force to leave it with the origins that it has"
    )]
    OriginLeftOut(String),
    #[error("this game has no origins; leave out --origin, and add one afterwards with `amend`")]
    HasNoOrigins,
    #[error(
        "this game has a service, which its players would lose; give --records and the options of its login again"
    )]
    HasAService,
    #[error(
        "no file has been deleted, since the old releases are not yet known to be dropped everywhere: {0}"
    )]
    PruneUnconfirmed(Box<super::Error>),
    #[error(
        "a game with no origin needs a direct URL, where players confirm each release past any cache; give \
         `init` --direct or --origin, and keep `direct` in the settings"
    )]
    NobodyConfirms,
    #[error("--origin names {0} twice")]
    OriginTwice(String),
    #[error("give --product a name of at most 255 bytes, on one line, with no space at either end")]
    ProductName,
    #[error(
        "the live release {0} is in a format that a store cannot hold; promote a release that this patchswarm \
         has made, and run this again"
    )]
    UnfitRelease(String),
}

impl NamedError {
    /// The error's kind, which is also the command's exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::OtherSettings(_)
            | Self::UnknownAddress
            | Self::ChannelName(_)
            | Self::NoSuchRelease(_)
            | Self::SeveralReleases { .. }
            | Self::VersionName
            | Self::ChannelCase(_)
            | Self::NotForAStore
            | Self::NotInTheBucket
            | Self::NoPlace(_)
            | Self::Pruned
            | Self::StoppedRelease(_)
            | Self::KeyInStore(_)
            | Self::OtherOrigins(_)
            | Self::OriginLeftOut(_)
            | Self::OriginTwice(_)
            | Self::HasNoOrigins
            | Self::HasAService
            | Self::NobodyConfirms
            | Self::ProductName
            | Self::UnfitRelease(_) => Code::Usage,
            Self::NothingLive(_)
            | Self::NothingEarlier { .. }
            | Self::UnknownPast { .. }
            | Self::NothingForTheRest(_)
            | Self::LiveForAll { .. } => Code::Usage,
            Self::NotLive { .. } | Self::RolledBackAlready { .. } | Self::RollbackOvertaken(_) => {
                Code::Conflict
            }
            Self::RollbackUnconfirmed { cause: error, .. }
            | Self::PruneUnconfirmed(error)
            | Self::Unpublished(error)
            | Self::WithdrawalUnstored(error, _) => error.code(),
            Self::DamagedLedger(_) | Self::NoAdmissionKey => Code::Manifest,
            Self::NoLedger(_)
            | Self::NoCopy(_)
            | Self::OtherGame { .. }
            | Self::OtherAddresses
            | Self::NoLongerOpen
            | Self::ChannelInTheWay(_)
            | Self::LostManifest(_)
            | Self::LostLive(_)
            | Self::LostObject { .. }
            | Self::VersionTaken(_)
            | Self::FalseWayBack(_)
            | Self::OlderThanLive { .. }
            | Self::NotEntered(_)
            | Self::SettingsExist(_)
            | Self::StoreTaken(_) => Code::Conflict,
            Self::NotServed { .. } | Self::Unconfirmed(_) => Code::Network,
        }
    }
}
