//! Players come first. Origins, seeders and relays are asked only for what players leave us short of:
//! of a full downlink, and of the [pace](crate::pace) if there is one.
//!
//! Both are measured in blocks that are here, so a neighbour gains nothing by promising.

use std::time::Duration;

use super::Download;
use crate::context::Context;
use crate::transfer::pace::{Debt, Downlink, Pace, time_to_deadline};
use crate::transfer::supplier::Supplier;
use crate::transfer::{FULL, Gate, Inventory};
use crate::{Role, Time};

/// Players have this long to begin delivering. They may then pause for as long, or for two key intervals.
const PLAYERS_PATIENCE: Duration = Duration::from_secs(2);

/// Players with no more takers than this have uplink to spare. Busier ones give all that they can
/// anyway, so holding back from the sources would only lengthen the waits.
const SPARE_TAKERS: u8 = 5;

/// While that is so and sources still give something, we want links to this many players.
const PLAYERS_FOR_SPARING: usize = 20;

/// Sources keep the download at this part of the downlink's capacity, give or take so many seconds'
/// worth. With the last figure's seconds to make up, they are asked for all that they can give.
const LINE_PART: f64 = 0.98;
const LINE_SLACK_S: (f64, f64) = (0.5, 1.25);

/// Sources may owe this many times the shortfall. Their blocks take over a second through a full
/// downlink, and the download would otherwise have to fall that far behind to keep them coming.
const LINE_GAIN: f64 = 4.0;

/// A neighbour can make a downlink seem full at a trickle. So sources may show what it carries for this
/// long when a further one is found, and again after each such period.
const TRIAL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));

/// A trial begins again whenever it has raised the rate by this factor.
const TRIAL_GROWTH: f64 = 1.25;

#[derive(Default)]
pub(crate) struct Paid {
    pub(crate) pace: Pace,
    /// How many more blocks paid neighbours may be asked for, if there is a limit.
    room: Option<f64>,
    /// The bytes that mirrors should make up.
    pub(crate) for_mirrors: f64,
    /// There is no pace, and the downlink is not full.
    pub(crate) is_short: bool,
    /// We have used up half of the pace's slack, so nobody should be spared for being far.
    pub(super) is_late: bool,
    /// How many players to be linked to, so that sources can be spared.
    pub(crate) players_wanted: usize,
    /// How far we are behind a full downlink.
    line: Debt,
    /// When the download began or resumed.
    began_at: Option<Time>,
    /// When a player last sent a block that added something.
    helped_at: Option<Time>,
    trial: Trial,
    /// Every block has been asked for once.
    is_ending: bool,
}

/// See [`TRIAL`].
#[derive(Default)]
struct Trial {
    began_at: Time,
    /// The most sources that had served at once by then, and the best recent rate.
    sources: usize,
    rate: f64,
}

impl Paid {
    pub(super) fn allows(&self, supplier: &Supplier) -> bool {
        !is_paid(supplier) || self.room.is_none_or(|room| room > 0.0)
    }

    pub(super) fn asked(&mut self, supplier: &Supplier, blocks: u8) {
        if let Some(room) = self.room.as_mut().filter(|_| is_paid(supplier)) {
            *room -= f64::from(blocks);
        }
    }

    /// Whether paid neighbours could give more than we ask of them.
    pub(crate) fn is_sparing(&self) -> bool {
        self.has_asked_for_all_but(FULL.into())
    }

    /// Whether there is a limit, and fewer than so many `blocks` of it are left to ask for.
    pub(super) fn has_asked_for_all_but(&self, blocks: u32) -> bool {
        self.room.is_some_and(|room| room < f64::from(blocks))
    }

    /// Nothing is being downloaded.
    pub(crate) fn rest(&mut self) {
        *self = Self { pace: std::mem::take(&mut self.pace), ..Self::default() };
        self.pace.restart();
    }
}

impl Trial {
    fn is_on(&mut self, now: Time, sources: usize, rate: f64, is_new: bool) -> bool {
        // A newcomer's rate grows as it finds players, whatever the sources do.
        let is_growing =
            now - self.began_at < TRIAL.0 && rate > self.rate * TRIAL_GROWTH && !is_new;
        if is_growing || sources > self.sources || now - self.began_at >= TRIAL.1 {
            *self = Self { began_at: now, sources: sources.max(self.sources), rate };
        }
        now - self.began_at < TRIAL.0
    }
}

impl Download {
    /// Sets how much may be asked of paid neighbours. `takers` is how many our players usually have.
    pub(crate) fn limit_paid(
        &mut self,
        cx: &Context,
        inventory: &Inventory,
        gate: &Gate,
        takers: Option<u8>,
    ) {
        let layout = cx.manifest.layout();
        // In the simulator small blocks stand for large ones.
        let scale = cx.block_cost as f64 / layout.block_len() as f64;
        let generation = scale * layout.size().max(1) as f64 / f64::from(cx.generations().max(1));
        let block = generation / f64::from(FULL);
        let missing = f64::from(inventory.missing().0) * block;

        let pace = &mut self.paid.pace;
        if inventory.is_reading() {
            pace.restart();
        }
        pace.set_signed(cx.now, time_to_deadline(cx));
        let line = self.outlook.line().map(|it| it * block);
        let downlink = Downlink { best_rate: self.outlook.speed_max * block, line };
        let shortfall = pace.shortfall(cx.now, missing, downlink);
        let full = self.outlook.rough_capacity(cx.now).map(|it| it * block);
        let by_least_speed = || pace.below_least_speed(cx.now, missing, full);
        let for_mirrors = shortfall.map_or_else(by_least_speed, |it| it.for_mirrors);
        self.paid.for_mirrors = for_mirrors.min(missing) / scale;
        self.paid.is_short = shortfall.is_none() && full.is_none();
        self.paid.is_late = shortfall.is_some_and(|it| it.for_peers + it.beyond_slack > 0.0);

        // What no player gives must be paid for in any case, so waiting would save nothing.
        let is_new = cx.now - *self.paid.began_at.get_or_insert(cx.now) < PLAYERS_PATIENCE;
        let is_helped = self.is_helped(cx);
        let by_pace = shortfall.filter(|_| is_helped || is_new).map(|it| it.for_peers);
        // The last blocks cost little, and strangers who sit on them cost seconds.
        self.paid.is_ending |= inventory.missing().1 == 0;
        let has_spare = takers.is_some_and(|it| it <= SPARE_TAKERS) && !self.paid.is_ending;
        let sources = self.suppliers.values().filter(|it| it.role != Role::Player && it.serving);
        let on_trial =
            self.paid.trial.is_on(cx.now, sources.count(), self.outlook.speed.rate(), is_new);
        let can_spare = is_helped && has_spare && !(on_trial && is_new);
        // A downlink can seem full at what its players give, and must not be believed at the pace's cost.
        let heeds_the_line = !on_trial && !self.paid.is_late;
        let by_line =
            self.short_of_the_line(cx, missing, block, can_spare).filter(|_| heeds_the_line);

        // The one sender of a refetch must not lose its turn by being spared.
        let limit = by_pace.into_iter().chain(by_line).reduce(f64::min);
        let (limit, owed) = (limit.filter(|_| gate.reserved().is_none()), self.owed_by(is_paid));
        self.paid.room = limit.map(|bytes| bytes / block - f64::from(owed));
        self.paid.players_wanted = if has_spare && owed > 0 { PLAYERS_FOR_SPARING } else { 0 };
    }

    /// Whether players have blocks for us, and are sending them.
    fn is_helped(&mut self, cx: &Context) -> bool {
        let mut helpers = self.suppliers.values().filter(|it| !is_paid(it) && it.is_proven());
        if helpers.any(|it| it.delivered.count() > 0) {
            self.paid.helped_at = Some(cx.now);
        }
        let is_recent = |at| cx.now - at < PLAYERS_PATIENCE.max(cx.interval * 2);
        let has_turn_coming = self.suppliers.values().any(|it| !is_paid(it) && it.is_waiting);
        self.paid.helped_at.is_some_and(is_recent)
            && (has_turn_coming || self.owed_by(|it| !is_paid(it)) > 0)
    }

    /// The bytes by which we are behind a full downlink, unless sources need not or cannot be spared.
    fn short_of_the_line(
        &mut self,
        cx: &Context,
        missing: f64,
        block: f64,
        can_spare: bool,
    ) -> Option<f64> {
        let Some(rate) = self.outlook.rough_capacity(cx.now).filter(|_| can_spare) else {
            self.paid.line = Debt::default();
            return None;
        };
        let (slack, most) = (rate * block * LINE_SLACK_S.0, rate * block * LINE_SLACK_S.1);
        let debt = self.paid.line.advance(cx.now, missing, rate * block * LINE_PART, most);
        (debt < most).then_some((debt - slack) * LINE_GAIN)
    }

    fn owed_by(&self, counts: impl Fn(&Supplier) -> bool) -> u32 {
        let owing = self.suppliers.values().filter(|it| counts(it) && !it.is_cancelled());
        owing.map(Supplier::owed).sum()
    }
}

fn is_paid(supplier: &Supplier) -> bool {
    supplier.role != Role::Player || supplier.relayed
}
