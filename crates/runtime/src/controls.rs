//! How the owner of a running peer changes its mind.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_trust::{PeerId, SeederList, Ticket};
use tokio::sync::watch;

use crate::{Changes, Error, Goal, Limits, Manners, check_rates};

/// Steers a [`Peer`](crate::Peer) from any thread. No order waits, and after the end none matters.
#[derive(Clone, Debug)]
pub struct Controls(
    watch::Sender<Wishes>,
    Arc<Mutex<WantedProofs>>,
    Arc<Mutex<Vec<Ticket>>>,
    Arc<Mutex<Option<Arc<SeederList>>>>,
);

/// Culprits whose proofs have been asked for.
#[derive(Debug, Default)]
struct WantedProofs {
    /// Since the peer last looked.
    new: BTreeSet<PeerId>,
    /// A peer may be replaced before its proof comes, so the next is asked for all of these.
    ever: BTreeSet<PeerId>,
}

/// What the owner wants now. Only the latest counts, so there is no queue of commands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Wishes {
    pub(crate) paused: bool,
    pub(crate) pauses_ended: u64,
    pub(crate) uploading: bool,
    pub(crate) limits: Limits,
    pub(crate) manners: Manners,
    /// The goal, and the moment from which its deadline counts.
    pub(crate) goal: (Goal, Instant),
    /// How much of the deadline the owner needs for itself, after the download.
    /// What must follow the download, once somebody has said.
    pub(crate) time_afterwards: Option<Duration>,
    pub(crate) bytes_afterwards: u64,
    pub(crate) least_kbit: u32,
    pub(crate) unconfirmed: bool,
    pub(crate) install: bool,
    pub(crate) leave: bool,
    pub(crate) stop: bool,
    pub(crate) discard: bool,
}

impl Wishes {
    /// Whether the peer may ask for blocks, and serve them.
    pub(crate) fn trades(&self) -> bool {
        !self.paused && !self.leave
    }
}

impl Default for Controls {
    fn default() -> Self {
        Self::new(Limits::default(), Manners::default(), Goal::default())
    }
}

impl Controls {
    /// Controls for something that runs peers in turn; see [`copy_to`](Self::copy_to). The
    /// deadline counts from now, for all of them.
    pub fn new(limits: Limits, manners: Manners, goal: Goal) -> Self {
        let wishes = Wishes {
            paused: false,
            pauses_ended: 0,
            uploading: true,
            limits,
            manners,
            goal: (goal, Instant::now()),
            time_afterwards: None,
            bytes_afterwards: 0,
            least_kbit: 0,
            unconfirmed: false,
            install: false,
            leave: false,
            stop: false,
            discard: false,
        };
        Self(watch::Sender::new(wishes), Arc::default(), Arc::default(), Arc::default())
    }

    /// Stops fetching and serving blocks. Links stay up, so that resuming is quick.
    pub fn pause(&self) {
        self.0.send_modify(|wishes| wishes.paused = true);
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(&self) {
        self.0.send_modify(|wishes| {
            wishes.pauses_ended += u64::from(std::mem::take(&mut wishes.paused))
        });
    }

    /// Whether to serve blocks to others.
    pub fn set_uploading(&self, uploading: bool) {
        self.0.send_modify(|wishes| wishes.uploading = uploading);
    }

    /// Replaces the rate limits, unless one is outside [`RATES`](crate::RATES).
    pub fn set_limits(&self, limits: Limits) -> Result<(), Error> {
        check_rates(&[limits.up, limits.down])?;
        self.0.send_modify(|wishes| wishes.limits = limits);
        Ok(())
    }

    /// Sets [`Manners::playing`].
    pub fn set_playing(&self, playing: bool) {
        self.0.send_modify(|wishes| wishes.manners.playing = playing);
    }

    /// Replaces [`Manners::upload_budget`]. What has been sent so far counts against the new one.
    pub fn set_upload_budget(&self, bytes: Option<u64>) {
        self.0.send_modify(|wishes| wishes.manners.upload_budget = bytes);
    }

    /// Fetches the proof against a [suspended](crate::Report::Suspended) peer, which is then
    /// reported as [expelled](crate::Report::Expelled). A player otherwise hurries for a proof only
    /// when its culprit calls, and collects the others slowly. Each is reported once, when it comes.
    pub fn fetch_proof(&self, culprit: PeerId) {
        let mut wanted = self.wanted_proofs();
        wanted.new.insert(culprit);
        wanted.ever.insert(culprit);
        drop(wanted);
        self.0.send_modify(|_| ());
    }

    pub(crate) fn take_wanted_proofs(&self) -> BTreeSet<PeerId> {
        std::mem::take(&mut self.wanted_proofs().new)
    }

    fn wanted_proofs(&self) -> MutexGuard<'_, WantedProofs> {
        self.1.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces the goal, to which the studio's servers are paced. Its deadline counts from now.
    /// A rate outside [`RATES`](crate::RATES) is refused.
    pub fn set_goal(&self, goal: Goal) -> Result<(), Error> {
        check_rates(&[goal.least_rate])?;
        self.0.send_modify(|wishes| wishes.goal = (goal, Instant::now()));
        Ok(())
    }

    /// Drops the goal's deadline, which was for a download that has ended. A later release has none.
    pub fn end_the_deadline(&self) {
        self.0.send_if_modified(|wishes| wishes.goal.0.deadline.take().is_some());
    }

    /// Has the download end this long before any deadline, for work that must follow it.
    pub fn leave_time_after_download(&self, time: Duration) {
        self.0.send_modify(|wishes| wishes.time_afterwards = Some(time));
    }

    /// Has the download leave its share of the time until any deadline to so many bytes that follow it.
    pub fn expect_bytes_after_download(&self, bytes: u64) {
        self.0.send_modify(|wishes| wishes.bytes_afterwards = bytes);
    }

    /// The time and the bytes that have been said to follow the download.
    pub fn after_download(&self) -> (Option<Duration>, u64) {
        let wishes = self.wishes();
        (wishes.time_afterwards, wishes.bytes_afterwards)
    }

    /// Lets an update change the game with no word that the release still stands. It hears out whoever it
    /// can reach all the same. Call it when the player has chosen to take that risk; it cannot be undone.
    pub fn go_on_unconfirmed(&self) {
        self.0.send_modify(|wishes| wishes.unconfirmed = true);
    }

    /// Whether [that](Self::go_on_unconfirmed) has been asked for.
    pub fn goes_on_unconfirmed(&self) -> bool {
        self.wishes().unconfirmed
    }

    /// Lets an update that lingers change the game, and so install what its channel gives now. Call it when the game is
    /// not running. The update then reports a save once more, and lingers on.
    pub fn install(&self) {
        self.0.send_modify(|wishes| wishes.install = true);
    }

    /// Whether [that](Self::install) has been asked for, and not yet been [taken](Self::take_order_to_install).
    pub fn is_told_to_install(&self) -> bool {
        self.wishes().install
    }

    /// The same, for the update that carries it out.
    pub fn take_order_to_install(&self) -> bool {
        self.0.send_if_modified(|wishes| std::mem::take(&mut wishes.install))
    }

    /// Gives an update the ticket for the next release, when its channel has gone on to that.
    /// Earlier ones are kept, so that one for another release cannot displace the one that is awaited.
    pub fn set_ticket(&self, ticket: Ticket) {
        let mut tickets = self.2.lock().unwrap_or_else(PoisonError::into_inner);
        let is_new = !tickets.contains(&ticket);
        tickets.extend(is_new.then_some(ticket));
        drop(tickets);
        self.0.send_if_modified(|_| is_new);
    }

    /// All that have been [set](Self::set_ticket).
    pub fn tickets(&self) -> Vec<Ticket> {
        self.2.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Has an origin's surveys state this least speed, below which players turn to the mirrors. 0 is none.
    pub fn set_least_speed(&self, kbit: u32) {
        self.0.send_if_modified(|wishes| std::mem::replace(&mut wishes.least_kbit, kbit) != kbit);
    }

    /// Gives a running origin or seeder a later list of seeders.
    pub fn set_seeders(&self, list: Arc<SeederList>) {
        let former = self.3.lock().unwrap_or_else(PoisonError::into_inner).replace(list.clone());
        self.0.send_if_modified(|_| former.is_none_or(|it| !Arc::ptr_eq(&it, &list)));
    }

    /// The latest that has been [set](Self::set_seeders).
    pub fn seeders(&self) -> Option<Arc<SeederList>> {
        self.3.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Ends the peer as soon as no polluter would go free for it. It trades no more blocks, and stays
    /// for up to two key intervals while it has a block to judge or evidence to hand in.
    pub fn leave(&self) {
        self.0.send_modify(|wishes| wishes.leave = true);
    }

    /// Ends the peer at once. A later start resumes the download.
    pub fn stop(&self) {
        self.0.send_modify(|wishes| wishes.stop = true);
    }

    /// Ends the peer and deletes an unfinished download. A saved patch stays.
    pub fn cancel(&self) {
        self.0.send_modify(|wishes| (wishes.stop, wishes.discard) = (true, true));
    }

    /// Whether [`stop`](Self::stop) or [`cancel`](Self::cancel) has been called.
    pub fn is_stopped(&self) -> bool {
        self.wishes().stop
    }

    /// Blocks for this long, or until a stop. Says whether the whole time has passed.
    pub fn sleep(&self, time: Duration) -> bool {
        !self.changes().wait_until(time, || self.is_stopped())
    }

    /// Every order from now on.
    pub fn changes(&self) -> Changes {
        Changes::of(self.0.subscribe())
    }

    /// Whether [`cancel`](Self::cancel) has been called.
    pub fn is_cancelled(&self) -> bool {
        self.wishes().discard
    }

    /// Whether [`pause`](Self::pause) is in force.
    pub fn is_paused(&self) -> bool {
        self.wishes().paused
    }

    /// How often a pause has been undone. What was learnt before this changed may be out of date.
    pub fn pauses_ended(&self) -> u64 {
        self.wishes().pauses_ended
    }

    /// Makes `other` wish what these do. A peer that has been stopped stays so.
    pub fn copy_to(&self, other: &Self) {
        self.give(self.wishes(), other);
    }

    /// The same, but a cancel only stops `other`. For an owner that decides itself what to delete.
    pub fn copy_all_but_a_cancel_to(&self, other: &Self) {
        self.give(Wishes { discard: false, ..self.wishes() }, other);
    }

    fn give(&self, mut ours: Wishes, other: &Self) {
        let (mut culprits, given) = (self.take_wanted_proofs(), other.wanted_proofs().ever.clone());
        culprits.extend(self.wanted_proofs().ever.difference(&given));
        culprits.into_iter().for_each(|culprit| other.fetch_proof(culprit));
        self.tickets().into_iter().for_each(|ticket| other.set_ticket(ticket));
        self.seeders().into_iter().for_each(|list| other.set_seeders(list));
        other.0.send_if_modified(|theirs| {
            // An update may have worked that out before its owner takes over.
            ours.time_afterwards = ours.time_afterwards.or(theirs.time_afterwards);
            ours.bytes_afterwards = ours.bytes_afterwards.max(theirs.bytes_afterwards);
            ours.unconfirmed |= theirs.unconfirmed;
            ours.leave |= theirs.leave;
            !theirs.stop && std::mem::replace(theirs, ours) != ours
        });
    }

    /// Takes over Ctrl-C and SIGTERM for the whole process, and has them [`stop`](Self::stop).
    pub fn stop_on_signals(&self) -> std::io::Result<()> {
        let controls = self.clone();
        on_stop_signal(move || controls.stop())
    }

    pub(crate) fn wishes(&self) -> Wishes {
        *self.0.borrow()
    }

    /// The first wait on it ends at once, so that nothing asked for earlier is missed.
    pub(crate) fn watch(&self) -> watch::Receiver<Wishes> {
        let mut receiver = self.0.subscribe();
        receiver.mark_changed();
        receiver
    }
}

/// Takes over Ctrl-C and SIGTERM for the whole process, and calls `stop` at the first of them.
pub fn on_stop_signal(stop: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let signal = {
        let _inside = runtime.enter();
        crate::platform::stop_signal()?
    };
    let wait = move || {
        runtime.block_on(signal);
        stop();
    };
    std::thread::Builder::new().name("signals".into()).spawn(wait).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_out_of_range_is_refused_and_changes_nothing() {
        let controls = Controls::default();
        let before = controls.wishes();
        assert!(controls.set_limits(Limits { up: Some(1_000_000), down: Some(20) }).is_err());
        assert!(controls.set_goal(Goal { deadline: None, least_rate: Some(20) }).is_err());
        assert_eq!(controls.wishes(), before);
    }

    #[test]
    fn each_of_an_owners_peers_is_asked_once_for_a_proof() {
        let (owner, culprit) = (Controls::default(), PeerId([1; 32]));
        owner.fetch_proof(culprit);
        for peer in [Controls::default(), Controls::default()] {
            owner.copy_to(&peer);
            assert_eq!(peer.take_wanted_proofs(), [culprit].into());
            owner.copy_to(&peer);
            assert_eq!(peer.take_wanted_proofs(), [].into());
        }
    }
}
