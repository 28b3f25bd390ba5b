//! The store's word for an origin whose sources are all behind a cache.
//!
//! `serve` has the game's settings, but often no credentials for its store. So the store is no source of its own, which
//! every receipt would need, and is only asked while the origin would otherwise wait for `vouch`.

use std::path::Path;

use patchswarm_runtime::GameKeeper;
use patchswarm_store::{Settings, Store};
use patchswarm_trust::Ledger;

use crate::readers::READ_EVERY;
use crate::server::{Server, TICK, sleep};

/// Runs until the server stops.
pub(crate) fn watch(server: &Server, settings: &Path) {
    let mut has_warned = false;
    while !server.controls.is_stopped() {
        let mut waiting = server.keepers.all();
        waiting.retain(GameKeeper::awaits_attestation);
        if waiting.is_empty() {
            sleep(TICK, &server.controls);
            continue;
        }
        match read(settings) {
            Ok(ledger) => waiting.iter().for_each(|it| it.store_attests(&ledger)),
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%error, "this origin cannot read the store itself");
            }
            Err(_) => {}
        }
        sleep(READ_EVERY, &server.controls);
    }
}

fn read(settings: &Path) -> Result<Ledger, Box<dyn std::error::Error>> {
    let stored = Store::open(&Settings::read(settings)?)?.read(Store::LEDGER)?;
    Ok(Ledger::from_bytes(&stored.ok_or("it has no ledger")?)?)
}
