//! One question: whose say it waits for, and how it ends.
//!
//! The usual question ends with one stamp that speaks for every origin. Otherwise each origin that has
//! not had its say is called. Without a confirmation, so are the peers that we know of, and the web is asked.
//! A commit asks the web in any case. If no origin answers, the game's store is read.

mod verdict;

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_trust::{Digest, Manifest, Origin, PeerId};
use rand::RngExt;

use super::calls::{Calls, Target};
use super::says::DIAL_TIME;
use super::{Act, Exchange, Order, Shared, Statements, Why};
use crate::wire::{Message, StampReply};
use crate::{LinkId, Output, Time};

/// For the links that are open or opening, which nearly always make further calls needless.
const HEAD_START: Duration = Duration::from_secs(1);

/// An origin has time for two dials: in a crowd it may ignore one, and on a long path by TCP the first
/// may only open the way. With another origin's confirmation in hand it has time for one.
const ORIGINS_TIME: Duration = Duration::from_millis(7500);

/// A download that keeps seeming nearly done calls the missing origins only so many times.
const CALLS_AHEAD_MAX: u32 = 8;

/// What a dial sends to an address that never answers: three tries at a handshake. A question's dials
/// take at most half of an uplink, which counts as being within these bounds, in bits a second.
const DEAD_DIAL_BITS: u64 = 8 * 7_200;
const UPLINKS: (u64, u64) = (32_000, 512_000);

/// An origin that is behind us is asked again this often, while it takes our ledger. It answers a
/// stranger at most twice a second.
const RESEAL_EVERY: Duration = Duration::from_millis(600);

/// A caller that has heard of a withdrawal waits this long for a ledger that has been announced.
const SUCCESSOR_WAIT_MAX: Duration = Duration::from_secs(2);

/// Between the publisher's dials.
const PUBLISHERS_GAP: Duration = Duration::from_millis(75);

/// The pause before a commit that has no confirmation asks again doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));

pub(super) enum Purpose {
    Act(Act),
    /// An origin has started or woken, and confirms nothing until it has heard the others, a seeder and the web.
    CatchUp,
    /// The publisher's.
    Tell {
        peers: Vec<Origin>,
        brought: Manifest,
    },
}

pub(super) struct Hearing {
    purpose: Purpose,
    asked_at: Time,
    /// When this round of asking began, and the age of the oldest stamp that counts for it.
    began_at: Time,
    pub(super) since: Time,
    /// Drawn for this round, once the stamps that came by themselves have not been enough.
    nonce: Option<(Digest, Time)>,
    /// Links that have sent a false stamp for it, or a true one. No more of theirs are checked.
    have_replied: BTreeSet<(LinkId, u8)>,
    /// Those who have spoken on a link of this round.
    greeted: BTreeSet<PeerId>,
    pub(super) calls: Calls,
    /// Set when a round has ended with no confirmation.
    again_at: Option<Time>,
    pause: Duration,
    told: Option<Why>,
    withdrawn_at: Option<Time>,
}

impl Hearing {
    fn new(cx: &Shared, purpose: Purpose) -> Self {
        // A node's stamps come by themselves, and a withdrawal would have come the same way.
        let since = match purpose {
            Purpose::Act(Act::Save) => cx.recently(),
            _ => cx.now,
        };
        Self {
            purpose,
            asked_at: cx.now,
            began_at: cx.now,
            since,
            nonce: None,
            have_replied: BTreeSet::new(),
            greeted: BTreeSet::new(),
            calls: Calls::default(),
            again_at: None,
            pause: PAUSES.0,
            told: None,
            withdrawn_at: None,
        }
    }

    pub(super) fn into_purpose(self) -> Purpose {
        self.purpose
    }

    /// The seal goes ahead of a node's hello, so an origin that has no room stamps it all the same.
    pub(super) fn linked(&mut self, cx: &mut Shared, link: LinkId, peer: &PeerId) {
        self.calls.ended(peer);
        if let (Purpose::Act(_), Some((nonce, _))) = (&self.purpose, self.nonce)
            && (cx.peer.is_none() || cx.is_origin(peer))
        {
            cx.outputs.push_back(Output::Send(link, Message::Seal(nonce)));
        }
    }

    pub(super) fn greeted(&mut self, peer: PeerId, opened_at: Time) {
        // Whoever else calls an origin is no matter here, and they are many.
        if opened_at >= self.began_at && self.greeted.len() < crate::Role::Origin.links_max() {
            self.greeted.insert(peer);
        }
    }

    /// When our nonce was drawn, if this is a true stamp for it.
    pub(super) fn answered_by(
        &mut self,
        cx: &Shared,
        link: LinkId,
        reply: &StampReply,
    ) -> Option<Time> {
        let (nonce, drawn_at) = self.nonce.filter(|&(nonce, _)| nonce == reply.seal)?;
        let is_first = self.have_replied.insert((link, reply.stamp.chain.origin));
        (is_first && reply.stamp.verify(&cx.manifest, &nonce, &reply.path).is_ok())
            .then_some(drawn_at)
    }
}

impl Statements {
    pub(super) fn open(&mut self, purpose: Purpose) {
        self.hearing = self.withdrawn.is_none().then(|| Hearing::new(&self.cx, purpose));
    }

    /// A save may be asked for `within` this time. The origins that our stamps no longer speak for are
    /// called now, so that one that is down has had its time by then.
    pub(crate) fn expect_a_save(&mut self, within: Duration) {
        let (says, cx) = (&mut self.says, &mut self.cx);
        let (calls, last) = says.called_ahead.unzip();
        let has_rested = last.is_none_or(|at| cx.now - at >= DIAL_TIME);
        if within > ORIGINS_TIME || calls >= Some(CALLS_AHEAD_MAX) || !has_rested {
            return;
        }
        for (index, origin) in (0..).zip(&cx.manifest.terms().origins) {
            let said_at = says.by_origin.get(&origin.key).copied();
            let is_missing =
                said_at < says.sure || said_at.is_some_and(|at| cx.now - at > cx.word_lasts());
            if is_missing && self.links.live_origins(cx).all(|it| it != origin.key) {
                says.called_ahead = Some((calls.unwrap_or(0) + 1, cx.now));
                cx.outputs.push_back(Output::DialOrigin(index));
            }
        }
    }

    pub(super) fn step_hearing(&mut self) {
        let Some(mut hearing) = self.hearing.take() else { return };
        if hearing.again_at.is_some_and(|at| at <= self.cx.now) && hearing.withdrawn_at.is_none() {
            let (asked_at, told, pause) = (hearing.asked_at, hearing.told, hearing.pause * 2);
            let next = Hearing::new(&self.cx, hearing.purpose);
            hearing = Hearing { asked_at, told, pause: pause.min(PAUSES.1), ..next };
        }
        self.settle_differences(&mut hearing);
        let has_ended = match hearing.purpose {
            Purpose::Tell { .. } => self.tell_peers(&mut hearing),
            // Only a caller gets here, since a node's withdrawal ends its question.
            _ if self.cx.manifest.withdrawal().is_some() => self.end_withdrawn(&mut hearing),
            Purpose::CatchUp => self.hear_out(&mut hearing),
            Purpose::Act(Act::Keep) => {
                self.hear_an_origin(&mut hearing) && self.judge(&mut hearing, Act::Keep)
            }
            Purpose::Act(act) => self.hear_out(&mut hearing) && self.judge(&mut hearing, act),
        };
        self.hearing = Some(hearing).filter(|_| !has_ended);
    }

    /// Whoever has brought the withdrawal may have a ledger that names the release to go on to.
    fn end_withdrawn(&mut self, hearing: &mut Hearing) -> bool {
        let since = *hearing.withdrawn_at.get_or_insert(self.cx.now);
        let has_ended = !self.links.spread.wants_any() || self.cx.now - since >= SUCCESSOR_WAIT_MAX;
        if has_ended {
            self.cx.order(Order::Withdrawn);
        }
        has_ended
    }

    /// An origin has confirmed another ledger than ours. A link to it makes one of us take the other's,
    /// and if that is the origin, only a new stamp can show it.
    fn settle_differences(&mut self, hearing: &mut Hearing) {
        let (cx, since) = (&self.cx, hearing.since);
        let differs = |origin: &PeerId| {
            cx.manifest.origin_index(origin).is_some_and(|it| self.says.differs(cx, it, since))
        };
        if !cx.other_origins().any(|it| differs(&it.key)) || hearing.again_at.is_some() {
            return;
        }
        self.links.insist_on_ledgers(cx, differs);
        let is_due = hearing.nonce.is_some_and(|(_, at)| cx.now - at >= RESEAL_EVERY);
        if is_due && !self.says.is_behind(cx, since) {
            self.draw_nonce(hearing);
        }
    }

    /// Whether this origin has had its say, and has no ledger for us.
    fn has_spoken(&self, origin: &PeerId, since: Time) -> bool {
        self.says.has_spoken(&self.cx, origin, since) && !self.links.awaits_ledger_of(origin)
    }

    fn tell_peers(&mut self, hearing: &mut Hearing) -> bool {
        let (Purpose::Tell { peers, brought }, Some(exchange)) = (&hearing.purpose, &self.exchange)
        else {
            return true;
        };
        self.links.ask_for_receipts(&mut self.cx);
        let untold = peers.iter().filter(|it| {
            !exchange.is_done_with(brought, &it.key) || self.links.awaits_ledger_of(&it.key)
        });
        let wanted = Vec::from_iter(untold.map(|it| (Target::Named(it.clone()), ORIGINS_TIME)));
        let is_linked = |peer: &_| self.links.is_linked(peer, Time::ZERO);
        let has_ended = hearing.calls.step(&mut self.cx, &wanted, PUBLISHERS_GAP, is_linked);
        if has_ended {
            let manifest = self.cx.manifest.clone();
            self.cx.order(Order::Exchanged(Exchange { manifest, ..exchange.clone() }));
        }
        has_ended
    }

    /// Says whether everyone in reach has had its say.
    fn hear_out(&mut self, hearing: &mut Hearing) -> bool {
        let is_confirmed = self.says.has_confirmed(&self.cx, hearing.since);
        let age = self.cx.now - hearing.began_at;
        let is_catching_up = matches!(hearing.purpose, Purpose::CatchUp);
        let has_spoken = |origin: &&Origin| {
            let has_greeted = is_catching_up && hearing.greeted.contains(&origin.key);
            self.has_spoken(&origin.key, hearing.since)
                || (has_greeted && !self.links.awaits_ledger_of(&origin.key))
        };
        let unheard = Vec::from_iter(self.cx.other_origins().filter(|it| !has_spoken(it)).cloned());
        if hearing.nonce.is_none() && !(unheard.is_empty() && (is_confirmed || is_catching_up)) {
            self.draw_nonce(hearing);
        }
        let is_silent = |it: &Origin| self.says.has_been_silent(&self.cx, &it.key, is_confirmed);
        // Seeders hear of a withdrawal from each other, so one of those that it remembers will do.
        let seeders = || self.cx.contacts.iter().filter(|it| it.seeder && is_catching_up);
        let awaits_seeder =
            seeders().count() > 0 && !seeders().any(|it| hearing.greeted.contains(&it.peer));
        let is_late = age >= HEAD_START || (unheard.iter().all(is_silent) && !awaits_seeder);
        let mut wanted = self.wanted(hearing, &unheard, is_confirmed, is_late && !is_catching_up);
        wanted
            .extend(seeders().filter(|_| awaits_seeder).map(|&it| (Target::Known(it), DIAL_TIME)));
        let (cx, links) = (&mut self.cx, &self.links);
        let is_linked = |peer: &_| links.is_linked(peer, hearing.began_at);
        let may_call = is_late || (cx.peer.is_none() && links.is_empty());
        let have_called = may_call && hearing.calls.step(cx, &wanted, dial_gap(cx), is_linked);

        // A machine that was left running where an origin once was confirms, and knows no better than we do.
        let has_moved = cx.other_origins().any(|it| former_place(&cx.manifest, it).is_some());
        let doubts = !is_confirmed || (has_moved && age >= DIAL_TIME);
        // A withdrawal that no origin has been told of may lie anywhere.
        let is_commit = matches!(hearing.purpose, Purpose::Act(Act::Commit));
        let everywhere = is_catching_up || is_commit || (doubts && is_late);
        let mut have_answered = self.places.hear_out(cx, hearing.began_at, everywhere);
        if is_late && !is_catching_up && !self.says.has_any_decided(hearing.since) {
            have_answered &= self.places.hear_the_store(cx, hearing.began_at);
        }
        have_called && (have_answered || (is_commit && !doubts && age >= DIAL_TIME))
    }

    /// The same for a player that waits to play: the first confirmation will do, and each origin and the
    /// store have one try.
    fn hear_an_origin(&mut self, hearing: &mut Hearing) -> bool {
        if hearing.nonce.is_none() {
            self.draw_nonce(hearing);
        }
        let (since, links) = (hearing.since, &self.links);
        let is_linked = |peer: &_| links.is_linked(peer, hearing.began_at);
        // The answer may come on a link that the node had just made, for which our own call has given way.
        let is_awaited = |it: &&Origin| {
            !self.has_spoken(&it.key, since)
                && (links.has_origin(&it.key) || !hearing.calls.has_tried(&it.key))
        };
        let awaited = self.cx.other_origins().filter(is_awaited);
        let wanted = Vec::from_iter(awaited.map(|it| (Target::Named(it.clone()), DIAL_TIME)));
        let has_all = self.says.has_confirmed(&self.cx, since) && !self.is_behind(since);
        let (age, cx) = (self.cx.now - hearing.began_at, &mut self.cx);
        if has_all || age >= DIAL_TIME {
            return true;
        }
        let have_called = hearing.calls.step(cx, &wanted, dial_gap(cx), is_linked);
        let is_done_with_the_store = self.says.has_any_decided(since)
            || self.places.has_tried_the_store(cx, since)
            || ((have_called || age >= HEAD_START) && self.places.hear_the_store(cx, since));
        have_called && is_done_with_the_store
    }

    /// Whether an origin holds what may be a later ledger or renewal than ours.
    fn is_behind(&self, since: Time) -> bool {
        self.says.is_behind(&self.cx, since)
            || self.cx.other_origins().any(|it| self.links.awaits_ledger_of(&it.key))
            || self.links.awaits_an_origins_keys()
    }

    /// A node's neighbours carry its usual seal. Ours goes straight to the origins, or to everyone
    /// if there is no node.
    fn draw_nonce(&mut self, hearing: &mut Hearing) {
        let (nonce, cx) = (Digest(self.cx.rng.random()), &mut self.cx);
        hearing.nonce = Some((nonce, cx.now));
        hearing.have_replied.clear();
        cx.wants_stamp = matches!(hearing.purpose, Purpose::Act(_));
        let links = self.links.ids(cx.peer.is_none()).into_iter();
        cx.outputs.extend(links.map(|link| Output::Send(link, Message::Seal(nonce))));
    }

    /// Whom to call, and how long each has to answer.
    fn wanted(
        &self,
        hearing: &Hearing,
        unheard: &[Origin],
        is_confirmed: bool,
        may_call_peers: bool,
    ) -> Vec<(Target, Duration)> {
        let (cx, mut wanted) = (&self.cx, Vec::new());
        for origin in unheard {
            let former = former_place(&cx.manifest, origin);
            if former.is_none()
                && !hearing.calls.may_have_several(&origin.key)
                && self.says.has_been_silent(cx, &origin.key, is_confirmed)
            {
                continue;
            }
            let time = if is_confirmed && former.is_none() { DIAL_TIME } else { ORIGINS_TIME };
            wanted.push((Target::Named(origin.clone()), time));
            let former = former.filter(|_| cx.now - hearing.began_at >= DIAL_TIME);
            wanted.extend(former.map(|it| (Target::Named(it.clone()), DIAL_TIME)));
        }
        // A node's neighbours tell it unasked.
        let has_neighbours = cx.peer.is_some()
            && !self.links.is_empty()
            && self
                .links
                .heard_at
                .is_some_and(|at| at >= cx.awake_since && cx.now - at < cx.word_lasts());
        if may_call_peers && !is_confirmed && !has_neighbours {
            let silent = cx.contacts.iter().filter(|it| !hearing.greeted.contains(&it.peer));
            wanted.extend(silent.map(|&it| (Target::Known(it), DIAL_TIME)));
        }
        wanted
    }
}

fn dial_gap(cx: &Shared) -> Duration {
    Duration::from_millis(2000 * DEAD_DIAL_BITS / cx.uplink.clamp(UPLINKS.0, UPLINKS.1))
}

/// Where this origin was published, if that is elsewhere. It may have been moved back by a statement
/// that we have missed, or not be moved yet.
pub fn former_place<'a>(manifest: &'a Manifest, origin: &Origin) -> Option<&'a Origin> {
    let published = manifest.published_origins().iter().find(|it| it.key == origin.key);
    published.filter(|it| it.address != origin.address)
}
