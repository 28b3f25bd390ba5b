//! The store's word for an origin whose sources are all behind a cache.
//!
//! `serve` has the game's settings, but often no credentials for its store. So the store is no source of its own, which
//! every receipt would need, and is only asked while the origin would otherwise wait for `vouch`.

use std::path::Path;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Controls, GameKeeper, Keepers};
use patchswarm_store::{Settings, Store};
use patchswarm_trust::Ledger;

const READ_EVERY: Duration = Duration::from_secs(1);

/// Runs until the controls are stopped.
pub(crate) fn watch(keepers: &Keepers, settings: &Path, controls: &Controls) {
    let (mut has_warned, mut due) = (false, Instant::now());
    let mut changes = keepers.changes().and(controls.changes());
    while !controls.is_stopped() {
        let mut waiting = keepers.all();
        waiting.retain(GameKeeper::awaits_attestation);
        if !waiting.is_empty() && Instant::now() >= due {
            match read(settings) {
                Ok(ledger) => waiting.iter().for_each(|it| it.store_attests(&ledger)),
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "this origin cannot read the store itself");
                }
                Err(_) => {}
            }
            due = Instant::now() + READ_EVERY;
        }
        changes.wait(if waiting.is_empty() { READ_EVERY } else { due - Instant::now() });
    }
}

fn read(settings: &Path) -> Result<Ledger, Box<dyn std::error::Error>> {
    let stored = Store::open(&Settings::read(settings)?)?.read(Store::LEDGER)?;
    Ok(Ledger::from_bytes(&stored.ok_or("it has no ledger")?)?)
}
