//! A peer watches for a statement that is put beside its manifest. If it was down or cut off when
//! that was made, or its only origin has moved, nobody else may be left to tell it.

use std::mem::replace;
use std::path::{Path, PathBuf};

use patchswarm_mirror::LazyClient;
use patchswarm_protocol::Role;
use patchswarm_trust::{Manifest, Statement};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::joined;
use crate::location::{ENQUIRY_MAX, enquire, unless_damaged};
use crate::{Error, Options, files, is_url, read_with_servers, statement_location};

type Found = Result<Vec<Statement>, Error>;

pub(super) struct Lookout {
    /// Under all that has been found so far.
    manifest: Manifest,
    client: LazyClient,
    spots: Vec<Spot>,
    /// A player stops only for what the publisher has signed.
    stops_for_damage: bool,
}

/// A place of the manifest, and what the last look found beside it.
#[derive(Default)]
struct Spot {
    place: PathBuf,
    statements: Vec<Statement>,
    stump: Option<Vec<u8>>,
    has_warned: bool,
}

impl Lookout {
    /// Seeders and players are too many to keep asking a web server, so they do that only while they are cut off.
    pub(super) fn new(options: &Options) -> Self {
        let places =
            options.location.iter().chain(&options.found_at).chain(&options.also_at).cloned();
        let places = places.filter(|place| !is_url(place) || options.part.role() == Role::Origin);
        let spots = places.map(|place| Spot { place, ..Spot::default() }).collect();
        let stops_for_damage = options.part.role() != Role::Player;
        Self {
            manifest: options.manifest.clone(),
            client: LazyClient::default(),
            spots,
            stops_for_damage,
        }
    }

    /// Looks once a key interval, and ends when it has found something new.
    pub(super) async fn watch(mut self) -> (Self, Found) {
        loop {
            sleep(self.manifest.terms().key_interval).await;
            for spot in &mut self.spots {
                let amended = match spot.look(&self.manifest, &self.client).await {
                    Ok(statements) => self.manifest.amended_by_any(&statements),
                    Err(error) if self.stops_for_damage => return (self, Err(error)),
                    Err(_) => continue,
                };
                if !amended.statements().eq(self.manifest.statements()) {
                    let news = amended.statements().cloned().collect();
                    return (Self { manifest: amended, ..self }, Ok(news));
                }
            }
        }
    }
}

impl Spot {
    /// A file that is still being copied is read again next time. If it is then unchanged, and either a
    /// damaged withdrawal of this very patch or the stump of one on our own disk, that is the error, as it
    /// would be at a start. An amendment too counts only at the second look, so that the command that
    /// has just written it can still be shown what it replaces.
    async fn look(&mut self, manifest: &Manifest, client: &LazyClient) -> Found {
        let path = statement_location(&self.place);
        let found = match is_url(&self.place) {
            true => ask(&self.place, manifest, client).await,
            false => read(path.clone()).await,
        };
        let stump = match &found {
            Err(Error::Statement { .. }) if !is_url(&self.place) => stump_at(path.clone()).await,
            _ => None,
        };
        if replace(&mut self.stump, stump.clone()) == stump && stump.is_some() {
            return found;
        }
        if let (false, Err(error)) = (replace(&mut self.has_warned, found.is_err()), &found) {
            tracing::warn!(%error, "still serving, though this may be a withdrawal");
        }
        let statements = found.unwrap_or_default();
        if manifest.amended_by_any(&statements).withdrawal().is_some() {
            return Ok(statements);
        }
        if replace(&mut self.statements, statements.clone()) != statements {
            return Ok(Vec::new());
        }
        unless_damaged(statements, manifest).map_err(|reason| Error::Statement { path, reason })
    }
}

/// The error is for a file that is there, and damaged.
async fn ask(url: &Path, manifest: &Manifest, client: &LazyClient) -> Found {
    match timeout(ENQUIRY_MAX, enquire(&url.to_string_lossy(), manifest, client)).await {
        Ok(found @ (Ok(_) | Err(Error::Statement { .. }))) => found,
        _ => Ok(Vec::new()),
    }
}

/// A pipe would never answer.
async fn read(path: PathBuf) -> Found {
    let read = move || if path.is_file() { read_with_servers(path) } else { Ok(Vec::new()) };
    joined(spawn_blocking(read).await)
}

/// The bytes of a file that does not parse, if they show that it was to be a withdrawal.
async fn stump_at(path: PathBuf) -> Option<Vec<u8>> {
    let bytes = joined(spawn_blocking(move || files::read_small(&path)).await).ok()?;
    (Statement::begins_as_withdrawal(&bytes) && Statement::from_file(&bytes).is_err())
        .then_some(bytes)
}
