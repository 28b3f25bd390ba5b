//! `withdraw VERSION` with nothing but the key: for a release whose manifest is lost, or while the store cannot be read.
//!
//! The origins hold the ledger too, so with no store the change is made on theirs and handed back. To the store that is
//! as if it had been restored, and the next command that reaches both folds the withdrawal in.

use std::collections::BTreeSet;
use std::path::Path;

use patchswarm_runtime::{Controls, WatchedFile};
use patchswarm_store::{Settings, Store};
use patchswarm_trust::{Draft, Game, Identity, Ledger, PatchId, PeerId, Statement, WebUrl};

use super::{ID_PREFIX_MIN, NamedError, find_release};
use crate::Error;
use crate::change::{Changed, Copies, Delivery, Home, KeyCopies, Request, Swap, change};
use crate::subject::{Selection, ensure_owns};

/// Gives the copies that lead to the origins, and keeps nothing.
struct Storeless(Copies);

/// Withdraws a release that the `home` or any origin knows by this name, or any by its whole id.
pub(crate) fn withdraw_by_name(
    home: &mut dyn Home,
    selection: &Selection,
    key: &Identity,
    reason: &str,
) -> Result<Changed<PatchId>, Error> {
    let request = Request { peers: &selection.peers, ..Request::new(key, Delivery::AtOnce) };
    change(home, &request, |draft, _| {
        ensure_owns(draft, key)?;
        let patch = selection.find_in(draft, |name| find_any_release(draft, name))?;
        draft.withdraw(patch, Statement::withdrawal(patch, key, reason)?);
        Ok(patch)
    })
}

/// A release that has been pruned or signed again is no longer kept, but its manifest may still be about.
fn find_any_release(draft: &Draft, name: &str) -> Result<PatchId, NamedError> {
    let kept = find_release(draft.releases(), name);
    let Err(NamedError::NoSuchRelease(_)) = kept else { return kept };
    let begins_so = |it: &PatchId| name.len() >= ID_PREFIX_MIN && it.to_string().starts_with(name);
    if let [patch] = Vec::from_iter(draft.withdrawn().filter(begins_so))[..] {
        return Ok(patch);
    }
    // The ids of the game and of its keys look the same.
    let is_a_slip = |id| draft.game().is_pinned_by(id) || draft.keys().has_server_key(id);
    let Some(patch) = name.parse::<PatchId>().ok().filter(|it| !is_a_slip(PeerId(it.0))) else {
        return kept;
    };
    tracing::warn!(
        "the ledger has no release with this id, so check it against what `push` printed"
    );
    Ok(patch)
}

/// Returns how many origins have saved the withdrawal. They are found by the ledger beside the key and by the
/// selection's peers. If one is missed, the web may have a later roster.
pub(crate) fn withdraw_at_the_origins(
    selection: &Selection,
    settings: &Settings,
    key: &Identity,
    reason: &str,
) -> Result<usize, Error> {
    let is_ours = |it: &Ledger| {
        it.game().is_pinned_by(settings.game) && it.game().product() == settings.product
    };
    let beside_key = KeyCopies::beside([&*selection.publisher_key]).of_all_games();
    let mut ledgers = beside_key.inspect_err(|it| tracing::warn!("{it}")).unwrap_or_default();
    ledgers.retain(is_ours);
    let mut holders = BTreeSet::new();
    let mut tell = |ledgers: &[Ledger]| {
        let first = Game::new(key.id(), &settings.product);
        let game = ledgers.first().map_or(first, |it| it.game().clone());
        let (ledgers, withdrawals, origins) = (ledgers.to_vec(), Vec::new(), Vec::new());
        let mut home = Storeless(Copies { game, ledgers, withdrawals, origins });
        let Changed { ledger, receipts, .. } = withdraw_by_name(&mut home, selection, key, reason)?;
        holders.extend(receipts.iter().filter(|it| it.has_the_withdrawals).map(|it| it.origin.key));
        let has_all = ledger.keys().running_origins().all(|it| holders.contains(&it.key));
        Ok::<_, Error>(has_all && !holders.is_empty())
    };
    let mut told = tell(&ledgers);
    for url in settings.direct.iter().chain([&settings.url]) {
        let is_news = |it: &Ledger| is_ours(it) && ledgers.iter().all(|known| !known.follows(it));
        if !matches!(told, Ok(true))
            && let Some(ledger) = on_the_web(url).filter(is_news)
        {
            ledgers.push(ledger);
            told = tell(&ledgers);
        }
    }
    told.map(|_| holders.len())
}

fn on_the_web(store: &str) -> Option<Ledger> {
    let url = WebUrl::parse(store).ok()?.inside(Store::LEDGER).to_string();
    let found = WatchedFile::new(Path::new(&url)).read(&Controls::default()).ok()?;
    Ledger::from_bytes(&found.bytes).ok()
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
