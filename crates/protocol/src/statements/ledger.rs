//! The ledger that a peer holds: where a later one may come from, and what it says of our release.
//!
//! A peer's own memory only goes forward. It crosses a fork, or takes a handover from a stranger, only
//! to a ledger that has just been confirmed. A server's node holds whatever its keeper gives it.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::{
    ChannelState, Date, Ledger, LedgerHead, LedgerMark, Manifest, Memory, PatchId, Relation, Word,
};

use super::{Order, Place, Shared, Statements, Why};
use crate::{Role, Time};

/// Room for the ledger that we held last, the other side of a fork, and one more.
const PASSED_OVER_MAX: usize = 3;

/// An origin that has checked a later ledger confirms nothing while its keeper syncs that. A keeper that
/// has not taken it after this long is not going to.
const KEEPERS_TIME: Duration = Duration::from_secs(5);

/// What a peer knows of ledgers besides the one that its manifest is under.
pub(super) struct Ledgers {
    /// Whether the server's keeper is sure, if the node has one.
    pub(super) keeper_is_sure: Option<bool>,
    /// When the keeper was offered a ledger that follows its own, if it has not answered since.
    offered_at: Option<Time>,
    /// Checked ledgers that we do not hold, newest first. A stamp may yet name one.
    passed_over: VecDeque<Candidate>,
    /// The file names under which the manifest lay. Any of them may be a channel's.
    file_names: Vec<String>,
    /// The release that the user was last told has taken the place of ours.
    told_successor: Option<PatchId>,
    /// See [`Heard::Replaced`](super::Heard::Replaced).
    pub(super) is_replaced: bool,
}

/// A checked ledger, and whether its source may hand the game over to another key.
#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) ledger: Ledger,
    /// An origin or the peer's own site gave it. Anyone else may be the thief of a retired key.
    pub(super) is_trusted: bool,
}

impl Ledgers {
    pub(super) fn new(places: &[Place]) -> Self {
        Self {
            keeper_is_sure: None,
            offered_at: None,
            passed_over: VecDeque::new(),
            file_names: places.iter().filter_map(Place::manifests_name).collect(),
            told_successor: None,
            is_replaced: false,
        }
    }

    pub(super) fn has_keeper(&self) -> bool {
        self.keeper_is_sure.is_some()
    }

    fn pass_over(&mut self, candidate: Candidate) {
        self.passed_over.retain(|it| it.ledger.mark() != candidate.ledger.mark());
        self.passed_over.push_front(candidate);
        self.passed_over.truncate(PASSED_OVER_MAX);
    }

    fn find(&self, mark: LedgerMark) -> Option<&Ledger> {
        self.passed_over.iter().map(|it| &it.ledger).find(|it| it.mark() == mark)
    }
}

impl Statements {
    /// Takes a ledger if it follows ours, or has the keeper decide. A withdrawal in it holds either way.
    pub(super) fn consider(&mut self, candidate: Candidate) {
        let (cx, ledger) = (&mut self.cx, &candidate.ledger);
        if cx.head().is_some_and(|ours| covers(&ours, &ledger.head())) {
            return;
        }
        let withdrawal = ledger.withdrawal(cx.manifest.id()).cloned();
        cx.ledgers.pass_over(candidate.clone());
        cx.checked.extend(cx.peer.map(|_| candidate.clone()));
        if cx.ledgers.has_keeper() {
            cx.offer(candidate.clone());
        } else if candidate.is_trusted
            || !cx.manifest.memory().is_some_and(|it| it.has_new_owner(ledger))
        {
            let (manifest, _) = cx.manifest.with_ledger(ledger);
            self.change_to(manifest);
        }
        if let Some(withdrawal) = withdrawal {
            self.adopt(&withdrawal).ok();
        }
        self.follow_the_origins();
    }

    /// An origin has announced this ledger. If we passed it over for its stranger's handover, that counts now.
    pub(super) fn reconsider(&mut self, mark: LedgerMark) {
        let mut passed_over = self.cx.ledgers.passed_over.iter();
        let untrusted = passed_over.find(|it| !it.is_trusted && it.ledger.mark() == mark);
        if let Some(ledger) = untrusted.map(|it| it.ledger.clone()) {
            self.consider(Candidate { ledger, is_trusted: true });
        }
    }

    /// Crosses over to a ledger that an origin has just confirmed, unless another has confirmed ours.
    pub(super) fn follow_the_origins(&mut self) {
        let cx = &self.cx;
        if cx.ledgers.passed_over.is_empty() || cx.ledgers.has_keeper() {
            return;
        }
        let since = self.hearing.as_ref().map_or_else(|| cx.recently(), |it| it.since);
        let confirmed = self.says.confirmed_marks(cx, since).find_map(|it| cx.ledgers.find(it?));
        if let Some(ledger) = confirmed.filter(|_| !self.says.has_confirmed(cx, since)).cloned() {
            self.take_confirmed(&ledger);
        }
    }

    /// A release from before ledgers may not know its game. The confirmation tells it.
    pub(super) fn take_confirmed(&mut self, ledger: &Ledger) {
        let manifest = match self.cx.manifest.memory() {
            Some(_) => self.cx.manifest.with_confirmed_ledger(ledger).0,
            None => self.cx.manifest.with_memory(&Memory::of(ledger)),
        };
        self.change_to(manifest);
    }

    /// The date of the latest ledger that our keeper would take if it were sure.
    pub(crate) fn later_date(&self) -> Option<Date> {
        let later = self.cx.ledgers.passed_over.iter().filter(|it| self.cx.would_take(it));
        later.map(|it| it.ledger.signed_ms()).max().map(Date)
    }

    /// A keeper takes nothing while it is unsure, so it is offered again what it has passed over.
    pub(super) fn obey_keeper(&mut self, memory: &Memory, is_sure: bool) {
        (self.cx.ledgers.keeper_is_sure, self.cx.ledgers.offered_at) = (Some(is_sure), None);
        let manifest = self.cx.manifest.with_only(memory);
        self.change_to(manifest);
        let cx = &mut self.cx;
        let lacked = cx.ledgers.passed_over.iter().filter(|it| cx.lacks(&it.ledger.head()));
        for candidate in Vec::from_iter(lacked.filter(|_| is_sure).cloned()) {
            cx.offer(candidate);
        }
    }
}

impl Shared {
    fn offer(&mut self, candidate: Candidate) {
        if self.would_take(&candidate) {
            self.ledgers.offered_at = Some(self.now);
        }
        self.order(Order::Offer { ledger: candidate.ledger, is_trusted: candidate.is_trusted });
    }

    fn would_take(&self, Candidate { ledger, is_trusted }: &Candidate) -> bool {
        self.manifest.memory().is_some_and(|it| {
            it.relation_of(ledger) == Relation::Later && (*is_trusted || !it.has_new_owner(ledger))
        })
    }

    pub(super) fn head(&self) -> Option<LedgerHead> {
        self.manifest.ledger().map(Ledger::head)
    }

    /// Whether we have checked a later ledger that we do not hold, as while the keeper syncs it or is unsure.
    pub(super) fn is_behind(&self) -> bool {
        self.manifest.memory().is_some_and(|ours| {
            self.ledgers
                .passed_over
                .iter()
                .any(|it| ours.relation_of(&it.ledger) == Relation::Later)
        })
    }

    /// What a stamp must name in order to confirm our ledger.
    pub(super) fn mark(&self) -> Option<LedgerMark> {
        self.manifest.ledger().map(Ledger::mark)
    }

    /// Whether that ledger, or its renewal, is neither ours nor one that ours has followed.
    pub(super) fn lacks(&self, head: &LedgerHead) -> bool {
        self.manifest.ledger().is_none_or(|ours| ours.may_lack(head))
    }

    /// Whether we hold that very ledger, or have looked at it and passed it over.
    pub(super) fn has_examined(&self, head: &LedgerHead) -> bool {
        let others = self.ledgers.passed_over.iter().map(|it| it.ledger.head());
        self.head().into_iter().chain(others).any(|it| covers(&it, head))
    }

    /// Whether the ledger with this mark may be later than ours, for all that we know.
    pub(super) fn is_unknown(&self, mark: LedgerMark) -> bool {
        let is_earlier = |ours: &Ledger| ours.change() != mark.change && ours.has_seen(mark.change);
        self.mark() != Some(mark)
            && !self.manifest.ledger().is_some_and(is_earlier)
            && self.ledgers.find(mark).is_none()
    }

    /// Whether some key of the game has been stopped, so that an honest neighbour may hold a void withdrawal.
    pub(super) fn knows_a_stopped_key(&self) -> bool {
        self.manifest.memory().is_some_and(|memory| {
            let mut ledgers = memory.ledger().into_iter().chain(memory.forks());
            memory.game().owners().count() > 1 || ledgers.any(|it| !it.keys().revoked.is_empty())
        })
    }

    /// Notes that the manifest is no longer under the ledger of this `former` one. Origins that are a
    /// moment behind still name that.
    pub(super) fn outgrow(&mut self, former: &Manifest) {
        let ours = self.mark();
        self.ledgers.passed_over.retain(|it| Some(it.ledger.mark()) != ours);
        if let Some(ledger) = former.ledger().filter(|it| Some(it.mark()) != ours) {
            self.ledgers.pass_over(Candidate { ledger: ledger.clone(), is_trusted: false });
        }
    }

    /// The channel by which the manifest came. To a player, so is one under whose name the manifest
    /// lay: a bare manifest in a channel's place would otherwise hold it to one release for good.
    fn channel_name(&self) -> Option<&str> {
        let is_a_channel = |name: &&str| {
            self.role().is_none_or(|it| it == Role::Player)
                && self.manifest.ledger().is_some_and(|it| it.channel(name).is_some())
        };
        let followed = self.manifest.followed().map(|it| it.name.as_str());
        followed.or_else(|| self.ledgers.file_names.iter().map(String::as_str).find(is_a_channel))
    }

    fn channel(&self) -> Option<&ChannelState> {
        self.manifest.ledger()?.channel(self.channel_name()?)
    }

    /// The release that our channel names in place of ours.
    fn successor(&self) -> Option<PatchId> {
        let cohort = self.manifest.cohort();
        self.channel().filter(|it| !it.gives(self.manifest.id(), cohort))?.release_for(cohort)
    }

    /// Tells the user once of each release that takes the place of ours.
    pub(super) fn tell_of_successor(&mut self) {
        let successor = self.successor();
        if std::mem::replace(&mut self.ledgers.told_successor, successor) != successor
            && let Some((release, channel)) = successor.zip(self.channel_name())
        {
            let (channel, manifest) = (channel.into(), self.manifest.clone());
            self.order(Order::Superseded(super::Superseded { release, channel, manifest }));
        }
    }

    /// A server starts with the earlier releases of its channels, and that is no news.
    pub(super) fn pass_over_successor(&mut self) {
        self.ledgers.told_successor = self.successor();
    }

    /// Why our ledger allows no commit at this Unix time, whoever confirms it.
    pub(super) fn ledger_forbids(&self, unix_ms: u64) -> Option<Why> {
        let has_expired = |name| self.has_expired(name, unix_ms);
        match self.channel_name() {
            Some(_) if self.successor().is_some() => Some(Why::Superseded),
            Some(_) if self.channel().is_none_or(|it| !it.names(self.manifest.id())) => {
                Some(Why::NoRelease)
            }
            Some(name) if has_expired(name) => Some(Why::Expired),
            _ => (!self.manifest.stands()).then_some(Why::Revoked),
        }
    }

    fn has_expired(&self, channel: &str, unix_ms: u64) -> bool {
        self.manifest.ledger().is_some_and(|it| it.has_expired(channel, unix_ms))
    }

    /// The release status of an origin that, but for its ledger, `speaks_for` these origins. One that
    /// follows channels confirms only what an unexpired one serves, so that a withdrawal which nobody
    /// could deliver holds from the expiry on.
    pub(super) fn status(&self, speaks_for: u16) -> Word {
        let id = self.manifest.id();
        let channels = || self.manifest.ledger().into_iter().flat_map(Ledger::channels);
        let follows = self.manifest.followed().is_some();
        let carried = |(ms, at): (u64, Time)| ms.saturating_add((self.now - at).as_millis() as u64);
        let now_ms = self.better_time.map_or(self.wall_ms, carried);
        let is_served = !follows
            || channels().any(|(name, it)| it.serves(id) && !self.has_expired(name, now_ms));
        let is_sure = self.ledgers.keeper_is_sure != Some(false)
            && self.ledgers.offered_at.is_none_or(|at| self.now - at > KEEPERS_TIME);
        let may_confirm = is_sure && self.manifest.stands() && is_served;
        Word {
            speaks_for: if may_confirm { speaks_for } else { 0 },
            is_replaced: self.ledgers.is_replaced
                || (follows && !channels().any(|(_, it)| it.names(id))),
            ledger: self.mark(),
            releases: Vec::new(),
        }
    }
}

/// Whether the `held` ledger is the `other`, with as late a renewal.
fn covers(held: &LedgerHead, other: &LedgerHead) -> bool {
    held.id == other.id && held.renewed_ms >= other.renewed_ms
}
