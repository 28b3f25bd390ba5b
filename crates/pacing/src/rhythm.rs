//! How often a peer's loop wakes.
//!
//! A real line delivers packets one by one, and waking for each costs more than handling it. So the
//! loop lets them gather for a *period*, as a network card does with interrupts, and sends a
//! period's bytes at once. `journal/less-to-do.md` has the measurements.

/// The longest period. Its bytes stand in the home's queue for this long, on top of the queue that we aim for.
pub const PERIOD_MAX: f64 = 0.025;
/// The longest period in playing mode, in a hurry, and while packets come with no arrival times. The pacer always saves up this much.
pub const PERIOD_SHORT: f64 = 0.010;
/// The longest period of a server with a wide uplink, while it moves so many bytes a second. Nothing
/// on the way spreads its bursts, so they stand in the queues of its players' homes.
const PERIOD_SERVING: (f64, f64) = (0.005, 500e3);
/// The shortest period.
const PERIOD_MIN: f64 = 0.001;
/// A period ends once so many bytes have come or may go. A wake-up, with its cold caches, then costs little beside the work.
const WORTH_WAKING: f64 = 300e3;
/// Or once they fill this share of a socket's buffer. The system's own records take as much again.
const BUFFER_SHARE: f64 = 0.3;
/// A key waits for half a period at each hop, so a key interval has at least this many periods: usually, and in a hurry.
const PERIODS_PER_KEY: (f64, f64) = (40.0, 200.0);
/// A peer's start is a chain of about ten short exchanges, each of which would wait for a whole period.
const AWAKE_AT_FIRST: f64 = 0.3;
/// The period stays short for so long after a packet with no arrival time, and after a hurry.
const UNDATED_MEMORY: f64 = 2.0;
const HURRY_MEMORY: f64 = 0.25;
/// The share of the recent rate that is remembered from one period to the next.
const RATE_KEPT: f64 = 0.9;
/// Naps may end this late on average on a machine with time to spare, since some systems' timers are coarse.
const LATENESS_USUAL: f64 = 0.010;
/// A loop that is later than that lacks processor time, and wakes less often. Its period is so many times the excess,
/// up to the second figure, and a key interval has at least the third. See journal/overload-costs-only-time.md.
const STRETCH: (f64, f64, f64) = (4.0, 0.2, 10.0);
/// The pacer saves up so many times the excess besides, up to the second figure.
const OVERRUN: (f64, f64) = (1.5, 0.2);
/// How much of a nap's lateness goes into the average. None counts for more than twice the average
/// and the second figure, so that a pause of the process changes little.
const AVERAGING: (f64, f64) = (0.25, 0.005);

/// One loop's period. Its times count from the peer's start.
#[derive(Clone, Debug)]
pub struct Rhythm {
    /// The most bytes in a period, either way.
    bytes_max: f64,
    key_interval: f64,
    is_playing: bool,
    has_wide_uplink: bool,
    undated_until: f64,
    hurried_until: f64,
    woke_at: f64,
    /// Bytes a second in the busier direction, at its recent peak.
    rate: f64,
    /// The average time from the end of a nap until the loop runs.
    lateness: f64,
}

impl Default for Rhythm {
    fn default() -> Self {
        Self {
            bytes_max: WORTH_WAKING,
            key_interval: f64::INFINITY,
            is_playing: false,
            has_wide_uplink: false,
            undated_until: 0.0,
            hurried_until: 0.0,
            woke_at: 0.0,
            rate: 0.0,
            lateness: 0.0,
        }
    }
}

impl Rhythm {
    /// Takes the bytes that the socket's smaller buffer holds.
    pub fn set_buffer(&mut self, bytes: usize) {
        self.bytes_max = WORTH_WAKING.min(BUFFER_SHARE * bytes as f64);
    }

    /// Keys come this often. Of several intervals, the shortest counts.
    pub fn add_key_interval(&mut self, interval: f64) {
        self.key_interval = self.key_interval.min(interval);
    }

    /// Whether a game's packets share the line, which long bursts would hold up.
    pub fn set_playing(&mut self, is_playing: bool) {
        self.is_playing = is_playing;
    }

    /// Whether the uplink is far faster than the neighbours' downlinks.
    pub fn set_wide_uplink(&mut self, is_wide: bool) {
        self.has_wide_uplink = is_wide;
    }

    /// A packet has come, and nobody knows when. A long period would hide the queues that it has met.
    pub fn on_undated(&mut self, now: f64) {
        self.undated_until = now + UNDATED_MEMORY;
    }

    /// The peer is in an exchange of many steps, each of which waits for the one before.
    pub fn hurry(&mut self, now: f64) {
        self.hurried_until = self.hurried_until.max(now + HURRY_MEMORY);
    }

    /// The same for a peer that is a step in other peers' exchanges, and cannot tell when.
    pub fn hurry_for_good(&mut self) {
        self.hurried_until = f64::INFINITY;
    }

    /// A nap has ended so `late`.
    pub fn on_nap(&mut self, late: f64) {
        let (weight, step) = AVERAGING;
        self.lateness += (late.min(2.0 * self.lateness + step) - self.lateness) * weight;
    }

    /// How long beyond its period the loop can expect to stay away. The pacer should save that up too.
    pub fn overrun(&self) -> f64 {
        (OVERRUN.0 * self.starvation()).min(OVERRUN.1)
    }

    /// The lateness that shows a lack of processor time. A game's ping matters more than that.
    fn starvation(&self) -> f64 {
        if self.is_playing { 0.0 } else { (self.lateness - LATENESS_USUAL).max(0.0) }
    }

    /// The period that the loop's lateness calls for. An origin's peers wait for it, and undated packets would seem queued.
    fn stretched(&self, now: f64) -> f64 {
        if self.hurried_until == f64::INFINITY || now < self.undated_until {
            return 0.0;
        }
        (STRETCH.0 * self.starvation()).min(STRETCH.1).min(self.key_interval / STRETCH.2)
    }

    /// The loop has woken. Takes the bytes that have come and gone since it last did, and returns
    /// how long it should be until it wakes again, at the least.
    pub fn next_period(&mut self, now: f64, received: usize, sent: usize) -> f64 {
        let passed = (now - std::mem::replace(&mut self.woke_at, now)).max(PERIOD_MIN);
        // A rise counts at once, since a full socket loses packets.
        self.rate = (received.max(sent) as f64 / passed).max(RATE_KEPT * self.rate);
        let usual = PERIOD_MAX.min(self.key_interval / PERIODS_PER_KEY.0);
        let longest = match () {
            () if now < AWAKE_AT_FIRST => PERIOD_MIN,
            () if self.has_wide_uplink && self.rate > PERIOD_SERVING.1 => {
                PERIOD_SERVING.0.min(self.key_interval / PERIODS_PER_KEY.1)
            }
            () if now < self.hurried_until => {
                PERIOD_SHORT.min(self.key_interval / PERIODS_PER_KEY.1)
            }
            () if self.is_playing || now < self.undated_until => usual.min(PERIOD_SHORT),
            () => usual,
        };
        (self.bytes_max / self.rate).min(longest.max(self.stretched(now))).max(PERIOD_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, after three seconds at so many Mbit/s down and up.
    fn period_at(mut rhythm: Rhythm, down_mbit: f64, up_mbit: f64) -> f64 {
        let (mut now, mut period) = (0.0, PERIOD_MIN);
        while now < 3.0 {
            now += period;
            let [received, sent] = [down_mbit, up_mbit].map(|it| (it * 125e3 * period) as usize);
            period = rhythm.next_period(now, received, sent);
        }
        (period * 1e3).round()
    }

    fn period_after(change: impl FnOnce(&mut Rhythm)) -> f64 {
        let mut rhythm = Rhythm::default();
        change(&mut rhythm);
        period_at(rhythm, 50.0, 10.0)
    }

    #[test]
    fn the_period_follows_the_busier_direction() {
        let rates = [(0.0, 0.0), (50.0, 20.0), (300.0, 100.0), (10.0, 600.0), (10e3, 0.0)];
        let periods = rates.map(|(down, up)| period_at(Rhythm::default(), down, up));
        assert_eq!(periods, [25.0, 25.0, 8.0, 4.0, 1.0]);
    }

    #[test]
    fn a_game_a_small_buffer_or_frequent_keys_shorten_the_period() {
        assert_eq!(period_after(|it| it.set_playing(true)), 10.0);
        assert_eq!(period_after(|it| it.set_buffer(125_000)), 6.0);
        assert_eq!(
            period_after(|it| [0.2, 5.0].into_iter().for_each(|s| it.add_key_interval(s))),
            5.0
        );
    }

    #[test]
    fn the_period_is_short_for_a_while_after_an_undated_packet_or_a_hurry() {
        assert_eq!([0.5, 1.5].map(|at| period_after(|it| it.on_undated(at))), [25.0, 10.0]);
        assert_eq!([2.5, 2.9].map(|at| period_after(|it| it.hurry(at))), [25.0, 10.0]);
        assert_eq!(period_after(|it| (it.add_key_interval(1.0), it.hurry(2.9)).0), 5.0);
    }

    /// The period and the overrun in milliseconds, once so many naps have each been so late.
    fn after_late_naps(change: fn(&mut Rhythm), naps: u32, late: f64) -> (f64, f64) {
        let mut rhythm = Rhythm::default();
        change(&mut rhythm);
        (0..naps).for_each(|_| rhythm.on_nap(late));
        let overrun = (rhythm.overrun() * 1e3).round();
        (period_at(rhythm, 1.0, 1.0), overrun)
    }

    #[test]
    fn a_loop_that_is_always_late_wakes_less_often_and_saves_up_for_it() {
        assert_eq!(after_late_naps(|_| (), 100, 0.03), (80.0, 30.0));
        assert_eq!(after_late_naps(|_| (), 100, 1.0), (200.0, 200.0));
        assert_eq!(after_late_naps(|it| it.add_key_interval(1.0), 100, 1.0), (100.0, 200.0));
        assert_eq!(after_late_naps(Rhythm::hurry_for_good, 100, 1.0), (10.0, 200.0));
    }

    #[test]
    fn coarse_timers_a_few_pauses_and_a_game_leave_the_period_as_it_is() {
        assert_eq!(after_late_naps(|_| (), 100, 0.008), (25.0, 0.0));
        assert_eq!(after_late_naps(|_| (), 3, 5.0), (25.0, 0.0));
        assert_eq!(after_late_naps(|it| it.set_playing(true), 100, 1.0), (10.0, 0.0));
    }

    #[test]
    fn a_wide_uplink_shortens_the_period_only_while_it_is_used() {
        let mut rhythm = Rhythm::default();
        rhythm.set_wide_uplink(true);
        assert_eq!([0.5, 20.0].map(|up| period_at(rhythm.clone(), 0.5, up)), [25.0, 5.0]);
        assert_eq!(period_after(|it| (it.hurry_for_good(), it.hurry(0.0)).0), 10.0);
    }

    #[test]
    fn a_start_does_not_wait_and_a_rise_counts_at_once() {
        let mut rhythm = Rhythm::default();
        assert_eq!(rhythm.next_period(0.2, 0, 0), PERIOD_MIN);
        assert_eq!(rhythm.next_period(1.0, 0, 0), PERIOD_MAX);
        assert!(rhythm.next_period(1.025, 3_000_000, 0) < 0.003);
    }
}
