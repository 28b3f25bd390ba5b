//! For bench/store: gives the ledger of the game in the working folder a long past.
//!
//! `lengthen N` enters N releases that have no files, each by three changes, as a push makes them.

use std::error::Error;

use patchswarm_runtime::files;
use patchswarm_store::{Settings, Store};
use patchswarm_trust::{ChangeId, Draft, Ledger, PatchId, ReleaseEntry};

fn main() -> Result<(), Box<dyn Error>> {
    let count: u64 = std::env::args().nth(1).ok_or("give the number of releases")?.parse()?;
    let store = Store::open(&Settings::read(Settings::FILE.as_ref())?)?;
    let key = files::read_key("keys/publisher.key".as_ref())?;
    let stored = store.read_versioned(Store::LEDGER)?.ok_or("run `patchswarm init` first")?;
    let mut ledger = Ledger::from_bytes(&stored.bytes)?;
    let long_ago_ms = ledger.signed_ms() - count;
    for change in 0..3 * count {
        let mut draft = Draft::after(&ledger, ChangeId(rand::random()));
        if change.is_multiple_of(3) {
            let number = long_ago_ms + change / 3;
            let new = ReleaseEntry::new(format!("0.9.{}", change / 3), number, key.id(), number);
            let entry = ReleaseEntry { left_ms: Some(number), ..new };
            draft.set_release(PatchId(rand::random()), entry);
        }
        ledger = draft.sign(&key, ledger.signed_ms())?;
    }
    store
        .swap(Store::LEDGER, Some(&stored.version), ledger.to_shared())?
        .ok_or("the ledger has changed")?;
    Ok(())
}
