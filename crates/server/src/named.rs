//! A game whose channels nobody lists: they are whichever its ledger has.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use patchswarm_runtime::GameKeeper;
use patchswarm_store::Settings;
use patchswarm_trust::{Ledger, WebUrl};

use crate::{Channels, lock};

/// The game that some settings name. Clones share what is known of it.
#[derive(Clone, Debug)]
pub struct NamedGame(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub(crate) settings: Settings,
    channels: Channels,
    pub(crate) keeper: Mutex<Option<GameKeeper>>,
    /// Why the last read has brought no ledger.
    pub(crate) trouble: Mutex<Option<String>>,
}

impl NamedGame {
    /// Nothing is known until a server runs with it, or it is [kept](Self::keep_alone).
    pub fn new(settings: Settings) -> Self {
        let (keeper, trouble) = Default::default();
        Self(Arc::new(Shared { settings, channels: Channels::live_first(), keeper, trouble }))
    }

    /// The ledger that the game's keeper holds.
    pub fn ledger(&self) -> Option<Ledger> {
        lock(&self.0.keeper).as_ref()?.memory().ledger().cloned()
    }

    /// Why the ledger cannot be read at the game's site.
    pub fn trouble(&self) -> Option<String> {
        lock(&self.0.trouble).clone()
    }

    /// The URL of each channel, `live` first.
    pub fn channel_urls(&self) -> Vec<PathBuf> {
        self.channels().all()
    }

    /// With every channel of the ledger that is held now.
    pub(crate) fn channels(&self) -> &Channels {
        let Shared { settings, channels, .. } = &*self.0;
        if let Some(ledger) = self.ledger() {
            channels.add(ledger.channels().map(|(name, _)| inside(&settings.url, name)));
        }
        channels
    }
}

pub(crate) fn inside(site: &str, name: &str) -> PathBuf {
    WebUrl::parse(site).expect("the settings have been checked").inside(name).to_string().into()
}
