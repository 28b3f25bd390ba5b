//! The one routine by which every command changes a game's ledger.
//!
//! A command reads the ledger's [`Home`], folds in what the origins hold, makes its change, signs and swaps.
//! After a refusal or an error it reads again: if its change is in the history it only has that written once more,
//! and otherwise it starts over. Last it writes the copies, and asks each origin for a receipt.

mod folding;
mod key_copies;
mod origins;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Draft, Game, Identity, Ledger, Origin, PatchId, Statement};

pub use self::key_copies::KeyCopies;
pub use self::origins::{Heard, OriginOutcome, Origins, Outcome};
use crate::Error;

/// Each lost swap is another command's success, so only a store that is written without end lasts this long.
const CONTENTION_MAX: Duration = Duration::from_secs(300);

/// An origin that was silent at first may then show a fork, or a ledger that has added an origin. The command
/// folds that in and asks for receipts again, so many times at most.
const REFOLDS_MAX: usize = 3;

/// The pause after a lost swap is random, and its limit doubles from the first of these to the second.
const PAUSE_MS_FIRST: u64 = 10;
const PAUSE_MS_MAX: u64 = 2000;

/// Where a game's ledger lives: a named store, or the studio's folders.
pub trait Home {
    /// Reads every copy afresh. A command that starts over calls this again.
    fn read(&mut self) -> Result<Copies, Error>;

    /// Adds to the folded draft whatever only this home knows, such as files from before ledgers.
    fn begin(&mut self, _draft: &mut Draft) -> Result<(), Error> {
        Ok(())
    }

    /// Writes `next` durably, unless the ledger has changed since the last [`read`](Self::read).
    fn swap(&mut self, next: &Ledger) -> Result<Swap, Error>;

    /// Writes the copies that players and servers read, once the swap of `ledger` has succeeded.
    fn publish(&mut self, ledger: &Ledger) -> Result<(), Error>;

    /// Only a named store has these. Its swap also proves that a ledger was the latest, which no folder's does.
    fn key_copies(&self) -> Option<&KeyCopies> {
        None
    }
}

/// The outcome of a compare-and-swap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Swap {
    /// The home has the new ledger, durably.
    Done,
    /// The home had changed since it was read, perhaps by this very write, if a reply was lost.
    Lost,
}

/// What a [`Home`] holds.
#[derive(Clone, Debug)]
pub struct Copies {
    /// The game, as far as the home knows it.
    pub game: Game,
    /// Empty if the game has no ledger yet.
    pub ledgers: Vec<Ledger>,
    /// Withdrawals that lie outside any ledger. Those count that a present key has signed.
    pub withdrawals: Vec<(PatchId, Statement)>,
    /// Origins that no ledger's roster may list, such as those of a manifest.
    pub origins: Vec<Origin>,
}

/// Who makes a change, and whom to tell.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// Signs the ledger, and the links to the origins.
    pub signer: &'a Identity,
    /// Origins to call besides the roster's: those of the release in question, and former addresses.
    pub origins: &'a [Origin],
    /// Origins at other addresses, as `--peer` gives them. A receipt from there counts for that key.
    pub peers: &'a [Origin],
    /// How the origins get the change.
    pub delivery: Delivery,
    /// Decides which copies the command believes.
    pub purpose: Purpose,
}

/// What kind of change a command makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Any but the others.
    Ordinary,
    /// Mends a restored store, so it folds in the copy beside the key too.
    Repair,
    /// Stops a key, so it takes no change of keys on an origin's word alone.
    Revocation,
}

/// How the origins get a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Each origin is handed the ledger.
    AtOnce,
    /// An origin that follows a channel waits until its source has the ledger.
    OnceUploaded,
    /// Origins find the ledger at their sources, and nobody is asked for a receipt.
    Skip,
}

/// A change that its home has.
#[derive(Debug)]
pub struct Changed<T> {
    /// What the edit returned, in the attempt that succeeded.
    pub value: T,
    /// The ledger with the change. Another command may have followed it already.
    pub ledger: Ledger,
    /// One for each address that was called.
    pub receipts: Vec<OriginOutcome>,
    /// Why some copy could not be written. The origins were told all the same.
    pub unpublished: Option<Error>,
    /// The origins' ledgers that were made without this change, and were folded in after it.
    pub crossed: Vec<Ledger>,
    /// The origins that must all give a receipt.
    required: Vec<Origin>,
    peers: Vec<Origin>,
}

/// A signed ledger, before its swap is known to have succeeded.
struct Attempt<T> {
    value: T,
    ledger: Ledger,
    /// The origins of the home, which count if the ledger has no roster.
    origins: Vec<Origin>,
    /// Whether the ledger was the home's latest at some time after the origins were heard.
    was_the_latest: bool,
}

impl<'a> Request<'a> {
    /// Calls the roster's origins and the home's.
    pub fn new(signer: &'a Identity, delivery: Delivery) -> Self {
        Self { signer, origins: &[], peers: &[], delivery, purpose: Purpose::Ordinary }
    }
}

/// Changes the ledger by `edit`, which runs again whenever the command starts over.
pub fn change<T>(
    home: &mut dyn Home,
    request: &Request,
    edit: impl FnMut(&mut Draft, &Heard) -> Result<T, Error>,
) -> Result<Changed<T>, Error> {
    change_with(&mut Origins::default(), home, request, edit)
}

/// [`change`], for a command that makes several and keeps its links to the origins.
pub fn change_with<T>(
    origins: &mut Origins,
    home: &mut dyn Home,
    request: &Request,
    edit: impl FnMut(&mut Draft, &Heard) -> Result<T, Error>,
) -> Result<Changed<T>, Error> {
    let attempt = commit(origins, home, request, edit)?;
    let mut changed = announce(attempt, origins, home, request);
    for _ in 0..REFOLDS_MAX {
        if changed.receipts.iter().all(|it| it.outcome != Outcome::Forked) {
            break;
        }
        // The change itself is made, so a failure here only leaves it unconfirmed.
        let forks = |_: &mut Draft, heard: &Heard| {
            let is_a_fork = |it: &&Ledger| {
                !changed.ledger.has_seen(it.change()) && !it.has_seen(changed.ledger.change())
            };
            Ok(Vec::from_iter(heard.held.iter().filter(is_a_fork).cloned()))
        };
        let Ok(Attempt { value: forks, ledger, origins: listed, was_the_latest }) =
            commit(origins, home, request, forks)
        else {
            break;
        };
        let attempt = Attempt { value: changed.value, ledger, origins: listed, was_the_latest };
        let crossed = [changed.crossed, forks].concat();
        changed = Changed { crossed, ..announce(attempt, origins, home, request) };
    }
    Ok(changed)
}

fn commit<T>(
    origins: &mut Origins,
    home: &mut dyn Home,
    request: &Request,
    mut edit: impl FnMut(&mut Draft, &Heard) -> Result<T, Error>,
) -> Result<Attempt<T>, Error> {
    swap_in(home, |home, copies| {
        let beside_keys = home.key_copies().map_or_else(Vec::new, |it| it.of(&copies.game));
        let heard = origins.hear(copies, &beside_keys, request)?;
        let mut draft = folding::fold(copies, &beside_keys, &heard, request)?;
        home.begin(&mut draft)?;
        for (patch, withdrawal) in copies.withdrawals.iter().chain(&heard.withdrawals) {
            draft.take_withdrawal(*patch, withdrawal);
        }
        let value = edit(&mut draft, &heard)?;
        let signed = draft.sign(request.signer, unix_ms())?;
        // With no origin to show what a restore has lost, only a fork lets its holders go on.
        if request.purpose == Purpose::Repair && signed.keys().running_origins().count() == 0 {
            return Ok((value, signed));
        }
        // A command that is run again after an upload must ask for receipts for the ledger that was uploaded.
        let is_repeated =
            |it: &&Ledger| signed.repeats(it) && it.renewed_ms() <= signed.renewed_ms();
        let repeated = copies.ledgers.iter().chain(&heard.held).filter(is_repeated);
        Ok((value, repeated.max_by_key(|it| it.renewed_ms()).cloned().unwrap_or(signed)))
    })
}

/// Puts off the expiry of the game's channels, by a key that may be unable to sign a ledger.
///
/// `check` is given the latest ledger that the home or any origin has, and may refuse. If the copies have
/// forked, or an origin has a withdrawal that the ledger lacks, nothing is renewed.
pub fn renew(
    home: &mut dyn Home,
    request: &Request,
    mut check: impl FnMut(&Ledger, &Heard) -> Result<(), Error>,
) -> Result<Changed<()>, Error> {
    let mut origins = Origins::default();
    let attempt = swap_in(home, |home, copies| {
        let beside_keys = home.key_copies().map_or_else(Vec::new, |it| it.of(&copies.game));
        let heard = origins.hear(copies, &beside_keys, request)?;
        let is_of_the_game = |it: &&Ledger| it.game().is_related_to(&copies.game);
        let all = || copies.ledgers.iter().chain(&heard.held).filter(is_of_the_game);
        let latest = all().max_by_key(|it| (it.change_count(), it.renewed_ms()));
        let latest = latest.ok_or(Error::NothingToRenew)?;
        let is_named = |patch| latest.channels().any(|(_, channel)| channel.names(patch));
        let is_missed = |(patch, withdrawal): &(PatchId, Statement)| {
            is_named(*patch)
                && latest.withdrawal(*patch).is_none()
                && Draft::after(latest, latest.change()).take_withdrawal(*patch, withdrawal)
        };
        let mut withdrawals = copies.withdrawals.iter().chain(&heard.withdrawals);
        if !all().all(|it| latest.follows(it)) || withdrawals.any(is_missed) {
            return Err(Error::NeedsRepair);
        }
        let renewed = latest.renewed(request.signer, unix_ms())?;
        check(latest, &heard).map(|()| ((), renewed))
    })?;
    Ok(announce(attempt, &mut origins, home, request))
}

/// Signs and swaps until one attempt is in the home.
///
/// A write that was refused or has failed may be there all the same, and may be there without being durable. So a read
/// only shows that the change need not be made again. It counts once a swap that carries it has succeeded.
fn swap_in<T>(
    home: &mut dyn Home,
    mut sign: impl FnMut(&mut dyn Home, &Copies) -> Result<(T, Ledger), Error>,
) -> Result<Attempt<T>, Error> {
    let (began, mut pause_ms) = (Instant::now(), PAUSE_MS_FIRST);
    let (mut copies, mut doubtful) = (home.read()?, Vec::<Attempt<T>>::new());
    let mut failure = None;
    loop {
        let mut found = doubtful.iter().enumerate();
        if let Some((at, carrier)) =
            found.find_map(|(at, it)| Some((at, copies.carrier_of(&it.ledger)?)))
        {
            match home.swap(carrier).map_err(|error| Error::InDoubt(error.into()))? {
                Swap::Done => return Ok(doubtful.swap_remove(at)),
                Swap::Lost if began.elapsed() > CONTENTION_MAX => {
                    return Err(Error::InDoubt(Error::Contended.into()));
                }
                Swap::Lost => {}
            }
        } else {
            failure.map_or(Ok(()), Err)?;
            let (value, ledger) = sign(home, &copies)?;
            let swapped = home.swap(&ledger);
            let attempt = Attempt { value, ledger, origins: copies.origins, was_the_latest: false };
            failure = match swapped {
                Ok(Swap::Done) => return Ok(Attempt { was_the_latest: true, ..attempt }),
                Ok(Swap::Lost) => (began.elapsed() > CONTENTION_MAX).then_some(Error::Contended),
                Err(error) => Some(error),
            };
            doubtful.push(attempt);
        }
        std::thread::sleep(Duration::from_millis(rand::random_range(0..pause_ms)));
        pause_ms = PAUSE_MS_MAX.min(pause_ms * 2);
        copies = home.read().map_err(|error| Error::InDoubt(error.into()))?;
    }
}

fn announce<T>(
    attempt: Attempt<T>,
    origins: &mut Origins,
    home: &mut dyn Home,
    request: &Request,
) -> Changed<T> {
    let Attempt { value, ledger, origins: of_the_home, was_the_latest } = attempt;
    let unpublished = home.publish(&ledger).err();
    let roster = Vec::from_iter(ledger.keys().running_origins());
    let required = if roster.is_empty() { of_the_home } else { roster };
    if let Some(key_copies) = home.key_copies() {
        key_copies.advance(&ledger, request);
        if was_the_latest && request.signer.id() == ledger.game().owner() {
            origins.attest(&ledger);
        }
    }
    let receipts = origins.tell(&ledger, request.delivery);
    let (crossed, peers) = (Vec::new(), request.peers.to_vec());
    Changed { value, ledger, receipts, unpublished, crossed, required, peers }
}

impl Copies {
    /// A copy that has this ledger's change, and that can be written over the first without loss.
    /// A renewal adds no change to the history, so its time is compared too.
    fn carrier_of(&self, ledger: &Ledger) -> Option<&Ledger> {
        let is_renewal = ledger.renewed_ms() > ledger.signed_ms();
        let is_as_fresh = |it: &Ledger| !is_renewal || it.renewed_ms() >= ledger.renewed_ms();
        let has_it = |it: &&Ledger| it.has_seen(ledger.change()) && is_as_fresh(it);
        self.ledgers.iter().filter(has_it).find(|it| it.follows(&self.ledgers[0]))
    }
}

impl<T> Changed<T> {
    /// Whether every origin of the game has synced the change, and has seen it at its source.
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed().next().is_none()
    }

    /// The game's origins that have given no receipt.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &Origin> {
        self.required.iter().filter(|origin| !self.has_receipt_from(origin))
    }

    /// Why the change is not confirmed, if it is not.
    pub(crate) fn lack_of_receipts(&self) -> Option<Error> {
        let reason = |origin: &Origin| {
            let answer = self.receipts.iter().find(|it| it.origin == *origin);
            format!("{} {}", origin.address, answer.map_or(&Outcome::NoAnswer, |it| &it.outcome))
        };
        let reasons = Vec::from_iter(self.unconfirmed().map(reason));
        (!reasons.is_empty()).then(|| Error::NotConfirmed {
        reasons: reasons.join(", "),
        advice: "start each origin with its present key, upload any files that this command has written, \
                 and run this again"
            .into(),
    })
    }

    /// A receipt from an address that an origin has left is not that origin's.
    pub fn has_receipt_from(&self, origin: &Origin) -> bool {
        let is_from_it =
            |at: &Origin| at == origin || (at.key == origin.key && self.peers.contains(at));
        self.receipts.iter().any(|it| it.outcome == Outcome::Receipt && is_from_it(&it.origin))
    }
}
