//! Reads the game's ledger on the web, as anybody may, and finds its channels there.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{Controls, WatchedFile};
use patchswarm_server::Channels;
use patchswarm_store::{Settings, Store};
use patchswarm_trust::{Ledger, WebUrl};

use crate::{Error, lock, repeat};

/// `push` waits for an origin to follow a new channel.
const READ_EVERY: Duration = Duration::from_millis(500);

/// The dashboard shows the first channel by default.
const FIRST_CHANNEL: &str = "live.channel";

/// Every channel that has been seen, so that a restart needs no web server and deletes no channel's releases.
const NOTE: &str = "channels";

pub(crate) struct Game {
    settings: Settings,
    note: PathBuf,
    pub(crate) channels: Channels,
    /// The latest ledger, and why the last read has failed.
    seen: Mutex<(Option<Ledger>, Option<String>)>,
}

impl Game {
    /// Keeps reading until the `controls` are stopped. Its note lies in `folder`.
    pub(crate) fn watch(
        settings: &Settings,
        folder: &Path,
        controls: &Controls,
    ) -> Result<Arc<Self>, Error> {
        let (settings, note) = (settings.clone(), folder.join(NOTE));
        let noted = files::exists(&note)?.then(|| files::read_small(&note)).transpose()?;
        let game = Arc::new(Self {
            settings,
            note,
            channels: Channels::default(),
            seen: Mutex::default(),
        });
        let names = noted.and_then(|it| serde_json::from_slice::<Vec<String>>(&it).ok());
        game.follow(names.unwrap_or_default());
        let site = game.settings.direct.as_ref().unwrap_or(&game.settings.url);
        let mut file = WatchedFile::new(&inside(site, Store::LEDGER));
        let (reader, stop) = (game.clone(), controls.clone());
        repeat("ledger", controls, move || {
            let trouble = reader.read(&mut file, &stop).err().filter(|_| !stop.is_stopped());
            if std::mem::replace(&mut lock(&reader.seen).1, trouble.clone()) != trouble {
                trouble.inspect(|reason| tracing::warn!(reason, "cannot read the game's ledger"));
            }
            READ_EVERY
        })?;
        Ok(game)
    }

    pub(crate) fn ledger(&self) -> Option<Ledger> {
        lock(&self.seen).0.clone()
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        lock(&self.seen).1.clone()
    }

    /// The names of the channels' files, in the order in which they are followed.
    pub(crate) fn channel_names(&self) -> Vec<String> {
        self.channels.all().iter().map(|it| patchswarm_runtime::file_name_of(it)).collect()
    }

    fn read(&self, file: &mut WatchedFile, controls: &Controls) -> Result<(), String> {
        let bytes = file.read(controls).map_err(|it| it.to_string())?.bytes;
        let ledger = Ledger::from_bytes(&bytes).map_err(|it| it.to_string())?;
        if !ledger.game().is_pinned_by(self.settings.game) {
            return Err(format!("it is not of the game in {}", self.settings.path.display()));
        } else if self.ledger().is_some_and(|held| held.follows(&ledger)) {
            return Ok(());
        }
        let mut names = Vec::from_iter(ledger.channels().map(|(name, _)| name.to_owned()));
        names.sort_by_key(|it| it != FIRST_CHANNEL);
        lock(&self.seen).0 = Some(ledger);
        let before = self.channel_names();
        self.follow(names);
        if self.channel_names() != before {
            let note = serde_json::to_vec(&self.channel_names()).expect("names are plain data");
            files::write_durably(&self.note, &note, Readers::Anyone)
                .map_err(|it| it.to_string())?;
        }
        Ok(())
    }

    fn follow(&self, names: Vec<String>) {
        self.channels.add(names.iter().map(|name| inside(&self.settings.url, name)));
    }
}

fn inside(site: &str, name: &str) -> PathBuf {
    WebUrl::parse(site).expect("the settings have been checked").inside(name).to_string().into()
}
