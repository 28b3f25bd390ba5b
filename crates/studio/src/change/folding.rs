//! Which of the ledgers that a command has found it believes.
//!
//! An origin takes any ledger that the owner's key has signed, so a thief of that key needs no store. What only an
//! origin holds is therefore either a change that the store has lost, or a thief's. Most commands take it for the
//! first. One that stops a key must reckon with the second.

use patchswarm_trust::{ChangeId, Draft, KeyRole, Ledger, PeerId};

use super::{Copies, Heard, Purpose, Request};
use crate::{Error, KeyError};

/// The draft that follows the home's `copies` and all that the origins hold. See [`super::KeyCopies`] for `beside_keys`.
pub(super) fn fold(
    copies: &Copies,
    beside_keys: &[Ledger],
    heard: &Heard,
    request: &Request,
) -> Result<Draft, Error> {
    let (game, signer) = (&copies.game, request.signer.id());
    // Each attempt has an id of its own, so that a write which lands late is told from the next one.
    let change = ChangeId::random(&mut rand::rng());
    let found = patchswarm_trust::Copies { game, signer, stored: &[], held: &heard.held };
    let own = [&copies.ledgers[..], beside_keys].concat();
    let shown = || heard.held.iter().chain(&heard.seen);
    if !own.is_empty() && !own.iter().chain(shown()).any(|it| knows(it, signer)) {
        // A key that no copy knows can only be taking the game over.
        return Ok(Draft::for_a_handover(
            patchswarm_trust::Copies { stored: &own, ..found },
            change,
        ));
    }
    if request.purpose == Purpose::Revocation {
        let known =
            Draft::merging(patchswarm_trust::Copies { stored: &own, held: &[], ..found }, change);
        let is_news = |it: &Ledger| {
            !known.has_seen(it.keys_set_by())
                && it.keys() != known.keys()
                && !known.is_stopped(it.signer())
        };
        if shown().any(is_news) {
            return Err(KeyError::KeysOnlyAtAnOrigin.into());
        }
    }
    let stored = if request.purpose == Purpose::Repair { &own } else { &copies.ledgers };
    let stored = &[&stored[..], &heard.seen].concat();
    Ok(Draft::merging(patchswarm_trust::Copies { stored, ..found }, change))
}

fn knows(ledger: &Ledger, key: PeerId) -> bool {
    ledger.game().has_owner(key) || ledger.allows(key, KeyRole::Push)
}
