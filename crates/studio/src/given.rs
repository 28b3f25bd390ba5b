//! The manifest or the channel that a command line names, in a file or on the web.
//!
//! Nothing here is trusted yet. A command checks what it has read against the game of its own key.

use std::path::{Path, PathBuf};

use patchswarm_runtime::{
    Controls, Loader, Trust, file_name_of, is_url, resolve_hint, without_password,
};
use patchswarm_trust::{
    ChannelFile, ChannelState, EarlierChannel, Game, Hint, Ledger, LedgerError, Manifest, PatchId,
};
use patchswarm_update::Release;

use crate::Error;
use crate::paths::{ensure_readable, is_unread};

pub(crate) enum Given {
    Manifest(Located),
    Channel(Channel),
}

/// A manifest as it was published, which knows its game.
#[derive(Clone)]
pub(crate) struct Located {
    pub(crate) manifest: Manifest,
    /// The manifest's path or URL.
    pub(crate) location: PathBuf,
}

/// A channel's file, in any format.
#[derive(Clone)]
pub(crate) struct Channel {
    /// The channel's name in the ledger, which is that of its file.
    pub(crate) name: String,
    pub(crate) location: PathBuf,
    pub(crate) contents: Contents,
    pub(crate) hints: Vec<Hint>,
    /// Where a redirect led from the `location`.
    redirected_to: Option<PathBuf>,
}

#[derive(Clone)]
pub(crate) enum Contents {
    Ledger(Ledger),
    Earlier(Box<EarlierChannel>),
}

impl Given {
    pub(crate) fn read(location: &Path) -> Result<Self, Error> {
        ensure_readable(location)?;
        let (bytes, found_at) = fetch(location)?;
        if is_a_channels_name(location) || ChannelFile::looks_like_file(&bytes) {
            let redirected_to = found_at.filter(|it| is_url(it));
            return Ok(Self::Channel(Channel {
                redirected_to,
                ..Channel::parse(&bytes, location)?
            }));
        }
        Located::parse(&bytes, location).map(Self::Manifest)
    }

    pub(crate) fn channel(&self) -> Option<&Channel> {
        match self {
            Self::Manifest(_) => None,
            Self::Channel(channel) => Some(channel),
        }
    }

    pub(crate) fn game(&self) -> &Game {
        match self {
            Self::Manifest(release) => release.game(),
            Self::Channel(channel) => channel.game(),
        }
    }

    /// The manifest itself, or the channel's live release.
    pub(crate) fn live(&self) -> Result<Located, Error> {
        match self {
            Self::Manifest(release) => Ok(release.clone()),
            Self::Channel(channel) => channel.release(channel.live()?),
        }
    }
}

impl Located {
    pub(crate) fn parse(bytes: &[u8], location: &Path) -> Result<Self, Error> {
        let refusal =
            |reason| patchswarm_runtime::Error::Manifest { path: shown(location), reason };
        let manifest = with_its_game(Manifest::from_bytes(bytes).map_err(refusal)?)?;
        Ok(Self { manifest, location: location.into() })
    }

    pub(crate) fn game(&self) -> &Game {
        self.manifest.game().expect("it has been given its product")
    }
}

impl Channel {
    pub(crate) fn read(location: &Path) -> Result<Self, Error> {
        match Given::read(location)? {
            Given::Channel(channel) => Ok(channel),
            Given::Manifest(_) => Err(refusal(location, LedgerError::Malformed)),
        }
    }

    pub(crate) fn parse(bytes: &[u8], location: &Path) -> Result<Self, Error> {
        let name = file_name_of(location);
        let (contents, hints) = match ChannelFile::from_bytes(bytes) {
            Err(LedgerError::Earlier) => {
                let old = EarlierChannel::from_bytes(bytes).map_err(|it| refusal(location, it))?;
                if old.name() != name {
                    return Err(refusal(location, LedgerError::NoSuchChannel(name)));
                }
                let hints = old.hints();
                (Contents::Earlier(old.into()), hints)
            }
            read => {
                let file = read.map_err(|it| refusal(location, it))?;
                (Contents::Ledger(file.ledger), file.hints)
            }
        };
        Ok(Self { name, location: location.into(), contents, hints, redirected_to: None })
    }

    pub(crate) fn game(&self) -> &Game {
        match &self.contents {
            Contents::Ledger(ledger) => ledger.game(),
            Contents::Earlier(old) => old.game(),
        }
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        match &self.contents {
            Contents::Ledger(ledger) => Some(ledger),
            Contents::Earlier(_) => None,
        }
    }

    /// What this file says of the channel. Another copy may be later.
    pub(crate) fn state(&self) -> Result<ChannelState, Error> {
        let missing = || refusal(&self.location, LedgerError::NoSuchChannel(self.name.clone()));
        match &self.contents {
            Contents::Ledger(ledger) => ledger.channel(&self.name).cloned().ok_or_else(missing),
            Contents::Earlier(old) => Ok(old.state()),
        }
    }

    pub(crate) fn live(&self) -> Result<PatchId, Error> {
        self.state()?.live.ok_or_else(|| Error::NothingLive(self.name.clone()))
    }

    /// The path or URL of a release's manifest.
    pub(crate) fn location_of(&self, patch: PatchId) -> PathBuf {
        let own = self.redirected_to.as_ref().unwrap_or(&self.location);
        resolve_hint(own, &Hint::locate(&self.hints, patch))
    }

    pub(crate) fn release(&self, patch: PatchId) -> Result<Located, Error> {
        let read = |location: PathBuf| match Located::parse(&fetch(&location)?.0, &location)? {
            found if found.manifest.id() == patch => Ok(found),
            _ => Err(patchswarm_runtime::Error::OtherRelease(shown(&location)).into()),
        };
        // A redirect may lead to a link that holds for the channel's file alone.
        let unredirected = resolve_hint(&self.location, &Hint::locate(&self.hints, patch));
        match read(self.location_of(patch)) {
            Err(_) if unredirected != self.location_of(patch) => read(unredirected),
            found => found,
        }
    }

    /// `None` if the manifest is gone or has been overwritten. One that cannot be read is still an error.
    pub(crate) fn release_if_there(&self, patch: PatchId) -> Result<Option<Located>, Error> {
        match self.release(patch) {
            Err(Error::Runtime(error)) if is_unread(&error) => Err(error.into()),
            read => Ok(read.ok()),
        }
    }
}

/// Tells a release from before ledgers its product, and with that its game.
pub(crate) fn with_its_game(manifest: Manifest) -> Result<Manifest, Error> {
    if manifest.game().is_some() {
        return Ok(manifest);
    }
    Ok(manifest.of_product(&Release::maybe_sealed(manifest.clone(), None)?.index().product))
}

pub(crate) fn is_a_channels_name(location: &Path) -> bool {
    file_name_of(location).ends_with(ChannelFile::SUFFIX)
}

/// A path or a URL with no password, for messages.
pub(crate) fn shown(location: &Path) -> PathBuf {
    match is_url(location) {
        true => without_password(&location.to_string_lossy()).into(),
        false => location.into(),
    }
}

fn fetch(location: &Path) -> Result<(Vec<u8>, Option<PathBuf>), Error> {
    Ok(Loader::new(Trust::Source, &Controls::default()).read(location)?)
}

fn refusal(location: &Path, reason: LedgerError) -> Error {
    Error::Channel { path: shown(location), reason }
}
