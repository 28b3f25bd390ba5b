//! `withdraw VERSION` while the store cannot be read.
//!
//! The origins hold the ledger too, so the change is made on theirs and handed back. To the store that is as if it had
//! been restored, and the next command that reaches both folds the withdrawal in.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::files;
use patchswarm_store::Settings;
use patchswarm_trust::{Game, Ledger, Statement};

use super::find_release;
use crate::Error;
use crate::change::{Copies, Delivery, Home, Outcome, Request, Swap, change};
use crate::paths::folder_of;
use crate::subject::Selection;

/// Gives the copies that lead to the origins, and keeps nothing.
struct Storeless(Copies);

/// Returns how many origins have saved the withdrawal. They are found by the ledger that `init` has left beside the
/// key, and by the selection's peers.
pub(crate) fn withdraw_at_the_origins(selection: &Selection, reason: &str) -> Result<usize, Error> {
    let settings = Settings::read(selection.config.as_deref().unwrap_or(Settings::FILE.as_ref()))?;
    let key = files::read_key(&selection.publisher_key)?;
    let is_ours =
        |game: &Game| game.is_pinned_by(settings.game) && game.product() == settings.product;
    let mut ledgers = ledgers_in(&folder_of(&selection.publisher_key));
    ledgers.retain(|it| is_ours(it.game()));
    let game =
        ledgers.first().map_or(Game::new(key.id(), &settings.product), |it| it.game().clone());
    let mut home =
        Storeless(Copies { game, ledgers, withdrawals: Vec::new(), origins: Vec::new() });

    let request = Request { peers: &selection.peers, ..Request::new(&key, Delivery::AtOnce) };
    let given = selection.manifest.to_string_lossy();
    let changed = change(&mut home, &request, |draft, _| {
        let patch = find_release(draft.releases(), selection.release.as_deref().unwrap_or(&given))?;
        draft.withdraw(patch, Statement::withdrawal(patch, &key, reason)?);
        Ok(())
    })?;
    let has_it = |outcome: &Outcome| matches!(outcome, Outcome::Receipt | Outcome::AwaitsSource(_));
    let told = changed.receipts.iter().filter(|it| has_it(&it.outcome));
    Ok(BTreeSet::from_iter(told.map(|it| it.origin.key)).len())
}

fn ledgers_in(folder: &Path) -> Vec<Ledger> {
    let paths = files::children(folder).unwrap_or_default();
    let copies = paths.iter().filter(|it| it.extension().is_some_and(|it| it == "ledger"));
    copies.filter_map(|it| Ledger::from_bytes(&files::read_small(it).ok()?).ok()).collect()
}

impl Home for Storeless {
    fn read(&mut self) -> Result<Copies, Error> {
        Ok(self.0.clone())
    }

    fn swap(&mut self, _: &Ledger) -> Result<Swap, Error> {
        Ok(Swap::Done)
    }

    fn publish(&mut self, _: &Ledger) -> Result<(), Error> {
        Ok(())
    }
}
