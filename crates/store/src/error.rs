//! What can go wrong with a store or its settings.

use std::path::PathBuf;

use patchswarm_runtime::Code;

/// Why a store or its settings cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
    #[error(
        "there is no {}; run this in the folder that has it, give --config FILE, or begin a game with \
         `patchswarm init`",
        .0.display()
    )]
    NoSettings(PathBuf),
    #[error("{} has a mistake: {reason}", path.display())]
    Settings { path: PathBuf, reason: String },
    #[error(
        "{} is not a store that `patchswarm init` has made; mount it, or correct `store` or \
         `records` in the settings",
        .0.display()
    )]
    NoFolder(PathBuf),
    #[error(
        "other commands have kept {} for a minute; end any that hangs, let this account delete that \
         folder, and run this again",
        .0.display()
    )]
    Locked(PathBuf),
    #[error(
        "cannot sync {}: {reason}; a power cut may undo what has just been written there, so check \
         its disk, and run this again",
        folder.display()
    )]
    Unsynced { folder: PathBuf, reason: std::io::Error },
    #[error(
        "found no credentials for the bucket; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put \
         them in ~/.aws/credentials, or set `instance_credentials = true` under [s3] in the settings \
         to use this cloud machine's role"
    )]
    NoCredentials,
    #[error("the bucket's credentials cannot be used: {0}")]
    Credentials(String),
    #[error("the bucket's endpoint cannot be used: {0}")]
    Endpoint(String),
    #[error("the bucket of {0} does not exist; create it, or correct its name, endpoint or region")]
    NoBucket(String),
    #[error(
        "the store refused access to {file}: {reason}; check the credentials, and that they may list \
         the bucket and read and write in it"
    )]
    Denied { file: String, reason: String },
    #[error("the store has no room for {file}: {reason}; make room, and run this again")]
    Full { file: String, reason: String },
    #[error("the store is not answering for {file}: {reason}; run this again once it is back")]
    Down { file: String, reason: String },
    #[error("the store refused a request for {file}: {reason}")]
    Refused { file: String, reason: String },
    #[error("{0} is longer than any file that patchswarm stores")]
    TooLong(String),
    #[error("{0:?} cannot be the name of a file in a store")]
    Name(String),
    #[error(
        "{store} cannot hold a game, since {fault}, so overlapping commands would undo each other; \
         use a folder whose renames are atomic, or a bucket that honours If-Match and \
         If-None-Match on PUT"
    )]
    NoSwap { store: String, fault: &'static str },
    #[error(
        "{url} is not the store's direct address, since {fault}; give --direct the bucket's own URL, \
         with no cache in front of it"
    )]
    NotDirect { url: String, fault: String },
}

impl Error {
    /// The program's exit code for this error.
    pub fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::NoSettings(_)
            | Self::Settings { .. }
            | Self::Endpoint(_)
            | Self::NoBucket(_)
            | Self::Name(_)
            | Self::NoSwap { .. }
            | Self::NotDirect { .. } => Code::Usage,
            Self::NoFolder(_) | Self::Unsynced { .. } => Code::System,
            Self::Locked(_) => Code::InUse,
            Self::NoCredentials | Self::Credentials(_) | Self::Denied { .. } => Code::Credentials,
            Self::Full { .. } => Code::NoSpace,
            Self::Down { .. } | Self::Refused { .. } => Code::Network,
            Self::TooLong(_) => Code::Conflict,
        }
    }
}
