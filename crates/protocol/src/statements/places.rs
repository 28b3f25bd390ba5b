//! When files and URLs are read, and what each last said.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::Ledger;

use super::{Answer, Meaning, Order, Place, Reading, Shared};
use crate::{Role, Time};

/// For a question, a place that fails is asked after each such pause, and for so long.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const RETRIES_LAST: Duration = Duration::from_secs(3);

/// A peer that has had no stamp yet counts as cut off after this long.
const FIRST_STAMP_MAX: Duration = Duration::from_secs(1);

/// An origin reads the mirrors once in so many key intervals. They only back up the other origins.
const ORIGINS_ROUND: u32 = 4;

/// Seeders and players read a channel on the web once in so many key intervals: 250,000 of them then
/// send about 8,000 requests a second. A commit reads it anyway.
const CHANNELS_ROUND: u32 = 6;

pub(super) struct Places {
    /// The manifest's own places and the user's mirrors, which no statement replaces.
    given: Vec<Place>,
    spots: BTreeMap<Place, Spot>,
    started_at: Time,
    /// When a mirror last supplied part of the patch.
    pub(super) used_at: Option<Time>,
}

#[derive(Default)]
struct Spot {
    asked_at: Option<Time>,
    is_awaited: bool,
    last: Option<Last>,
    /// When the first request of its present run of failures was made.
    failing_since: Option<Time>,
    /// It has given a clear answer in this run.
    was_clear: bool,
    /// It has supplied part of the patch.
    is_used: bool,
}

struct Last {
    asked_at: Time,
    came_at: Time,
    answer: Answer,
    reading: Reading,
}

impl Places {
    pub(super) fn new(cx: &Shared, given: Vec<Place>) -> Self {
        Self { given, spots: BTreeMap::new(), started_at: cx.now, used_at: None }
    }

    /// Returns what there is to adopt.
    pub(super) fn answered(
        &mut self,
        cx: &mut Shared,
        place: &Place,
        answer: Answer,
    ) -> Option<Reading> {
        let spot = self.spots.get_mut(place)?;
        let was_doubtful =
            spot.last.as_ref().is_some_and(|it| is_doubtful(place, it.reading.meaning));
        let unchanged = spot.last.take().filter(|it| it.answer == answer);
        let is_unchanged = unchanged.is_some();
        // A ledger may be long, and is read again and again. A statement may rest on a later ledger's keys.
        let known = unchanged.map(|it| it.reading).filter(|it| it.ledger.is_some());
        let reading = known.unwrap_or_else(|| answer.read(&cx.manifest, place));
        let (meaning, asked_at) = (reading.meaning, spot.asked_at.unwrap_or_default());
        spot.last = Some(Last { asked_at, came_at: cx.now, answer, reading: reading.clone() });
        (spot.is_awaited, spot.was_clear) = (false, spot.was_clear || meaning.is_final());
        spot.failing_since = spot.failing_since.or(Some(asked_at)).filter(|_| !meaning.is_final());

        if cx.peer.is_some() && !was_doubtful && is_doubtful(place, meaning) {
            cx.order(Order::Doubtful(place.clone()));
        }
        let is_file = matches!(place, Place::File(_));
        let is_server = cx.role().is_some_and(|it| it != Role::Player);
        // Only at the second look, since the file may be in the middle of being copied.
        if is_file && is_server && is_unchanged && meaning == Meaning::DamagedWithdrawal {
            cx.order(Order::Halt(place.clone()));
        }
        Some(reading)
    }

    /// A mirror that supplies the patch is asked at once, so that a save seldom waits for it.
    pub(super) fn used(&mut self, cx: &mut Shared, mirror: String) {
        self.used_at = Some(cx.now);
        let place = Place::Mirror(mirror);
        let spot = self.spots.entry(place.clone()).or_default();
        if !std::mem::replace(&mut spot.is_used, true) && spot.asked_at.is_none() {
            spot.ask(cx, &place);
        }
    }

    /// Nobody may be left to tell a peer that was down or cut off. Seeders and players are too many to
    /// keep asking a web server, so they do that only while no stamp comes.
    pub(super) fn keep_looking(&mut self, cx: &mut Shared, last_stamp: Option<Time>) {
        let Some(role) = cx.role() else { return };
        let is_cut_off = match last_stamp {
            Some(at) => cx.now - at > cx.interval() * 2,
            None => cx.now - self.started_at > FIRST_STAMP_MAX,
        };
        for place in self.present(cx) {
            let every = match (&place, role) {
                (Place::File(_), _) | (Place::Site(_), Role::Origin) => cx.interval(),
                (Place::Mirror(_), Role::Origin) => cx.interval() * ORIGINS_ROUND,
                (Place::Channel { is_on_the_web: false, .. }, _)
                | (Place::Channel { .. }, Role::Origin) => cx.interval(),
                (Place::Channel { .. }, _) => cx.interval() * CHANNELS_ROUND,
                // No stamp is to come, and all the game's players would keep asking.
                _ if cx.manifest.terms().origins.is_empty() => cx.interval() * CHANNELS_ROUND,
                _ if is_cut_off => cx.interval() * 3 / 4,
                _ => continue,
            };
            let first =
                matches!(place, Place::File(_) | Place::Channel { .. }).then_some(self.started_at);
            let spot = self.spots.entry(place.clone()).or_default();
            // An origin confirms meanwhile, so it must soon hear a place that was down when it started.
            let eager = (RETRY_PAUSE + (cx.now - self.started_at) / 16).min(every);
            let every = if role == Role::Origin && !spot.was_clear { eager } else { every };
            if spot.asked_at.or(first).is_none_or(|at| cx.now - at >= every) {
                spot.ask(cx, &place);
            }
        }
    }

    /// Asks for a question that was put at `since`, and says whether all have had their say. Files
    /// cost nothing, and are always read. Of the web, it is `everywhere` or only the mirrors in use.
    pub(super) fn hear_out(&mut self, cx: &mut Shared, since: Time, everywhere: bool) -> bool {
        let mut places = self.present(cx);
        // One that was removed may have been put back since, by a statement that we have missed.
        places.extend(cx.manifest.published_mirrors().iter().cloned().map(Place::Mirror));
        let mut have_all = true;
        for place in places {
            let is_file = matches!(place, Place::File(_));
            let spot = self.spots.entry(place.clone()).or_default();
            let is_needed = everywhere || is_file || (spot.is_used && spot.last.is_none());
            have_all &= !is_needed || spot.hear_out(cx, &place, since);
        }
        have_all
    }

    /// Reads the store for a question that was put at `since`, and says whether it has had its say. A
    /// bucket takes one request for each question that no origin answers, and no other.
    pub(super) fn hear_the_store(&mut self, cx: &mut Shared, since: Time) -> bool {
        let Some(store) = Place::store_of(&cx.manifest) else { return true };
        self.spots.entry(store.clone()).or_default().hear_out(cx, &store, since)
    }

    /// Whether a read of the store that began since then has ended, however that was.
    pub(super) fn has_tried_the_store(&self, cx: &Shared, since: Time) -> bool {
        self.last_of_the_store(cx, since).is_some()
    }

    /// The ledger that such a read has brought, unless a cache may have answered it.
    pub(super) fn stored_ledger(&self, cx: &Shared, since: Time) -> Option<&Ledger> {
        let last = self.last_of_the_store(cx, since)?;
        last.reading.ledger.as_ref().filter(|_| matches!(last.answer, Answer::File { .. }))
    }

    fn last_of_the_store(&self, cx: &Shared, since: Time) -> Option<&Last> {
        let spot = self.spots.get(&Place::store_of(&cx.manifest)?)?;
        spot.last.as_ref().filter(|it| it.asked_at >= since)
    }

    /// What each has said since then. A removed mirror is left out: it is no longer kept up, and may
    /// be a stranger's.
    pub(super) fn meanings(&self, cx: &Shared, since: Time) -> Vec<(Place, Meaning)> {
        let meaning = |place: Place| {
            let last = self.spots.get(&place)?.last.as_ref().filter(|it| it.asked_at >= since)?;
            Some((place, last.reading.meaning))
        };
        self.present(cx).into_iter().filter_map(meaning).collect()
    }

    /// Whether an origin has seen what may be a withdrawal that it cannot read. A mirror counts only
    /// with a truncated one that was there from the start. Or it could stop a running launch at will.
    pub(super) fn has_trouble(&self, cx: &Shared) -> bool {
        self.spots.iter().any(|(place, spot)| match (place, &spot.last) {
            (Place::File(_), Some(last)) => last.reading.meaning.stops_a_start(),
            (Place::Site(_), Some(last)) => last.reading.meaning.is_damaged(),
            (Place::Mirror(_), Some(last)) => {
                last.reading.meaning == Meaning::DamagedWithdrawal
                    && !spot.was_clear
                    && self.present(cx).contains(place)
            }
            (Place::Channel { .. } | Place::Store(_), _) | (_, None) => false,
        })
    }

    fn present(&self, cx: &Shared) -> Vec<Place> {
        let mirrors = cx.manifest.terms().mirrors.iter().cloned().map(Place::Mirror);
        // A keeper reads the channels itself.
        let is_ours =
            |it: &&Place| !(cx.ledgers.has_keeper() && matches!(it, Place::Channel { .. }));
        self.given.iter().filter(is_ours).cloned().chain(mirrors).collect()
    }
}

/// Whether the place's file may be a withdrawal that cannot be read.
fn is_doubtful(place: &Place, meaning: Meaning) -> bool {
    meaning.is_damaged() || (matches!(place, Place::File(_)) && meaning == Meaning::Silence)
}

impl Spot {
    /// One request at a time, so that a place that hangs holds only one.
    fn ask(&mut self, cx: &mut Shared, place: &Place) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            self.asked_at = Some(cx.now);
            cx.order(Order::Fetch(place.clone()));
        }
    }

    /// Says whether it has had its say, and otherwise asks when that is due.
    fn hear_out(&mut self, cx: &mut Shared, place: &Place, since: Time) -> bool {
        let has_spoken = self.has_had_its_say(since, matches!(place, Place::File(_)));
        let is_due = |it: &Last| it.asked_at < since || cx.now - it.came_at >= RETRY_PAUSE;
        if !has_spoken && self.last.as_ref().is_none_or(is_due) {
            self.ask(cx, place);
        }
        has_spoken
    }

    fn has_had_its_say(&self, since: Time, is_file: bool) -> bool {
        let Some(last) = self.last.as_ref().filter(|it| it.asked_at >= since) else { return false };
        is_file || self.failing_since.is_none_or(|first| last.came_at - first >= RETRIES_LAST)
    }
}
