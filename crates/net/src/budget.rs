//! The uplink's budget: the estimated rate, spent through a bucket.

use std::time::{Duration, Instant};

use patchswarm_pacing::{Bucket, Claim, HandshakeRoom, Sample, Uplink};

use crate::{
    Lane,
    allowance::{Allowance, LIMIT_DEPTH},
    wire::{DATAGRAM_MAX, Echo, PACKET_HEADERS, PACKET_PAYLOAD},
};

/// The most unused time that is saved up in front of a real link: a short period, and the queue
/// that we aim for. With less, a thread that wakes late could never refill that queue.
const LINK_DEPTH: Duration = Duration::from_millis(25);
/// The most overtime that is saved up besides. A longer burst would overflow a home router's buffer.
const LINK_OVERTIME_MAX: Duration = Duration::from_millis(40);
/// A chunk lasts this long: short enough for Control to cut in, long enough for large send batches.
const CHUNK_TIME: Duration = Duration::from_millis(5);
/// The same while a configured limit sets the rate. The link is then faster than that, so a chunk
/// keeps Control waiting for less, and both ends wake for fewer of them.
const CHUNK_TIME_AT_LIMIT: Duration = Duration::from_millis(25);
/// Nearly as many as one system call can send.
const CHUNK_PACKETS_MAX: usize = 40;
/// Control may overdraw the bucket by this much, so that it never waits for a timer. Bulk repays.
const CONTROL_OVERDRAFT: Duration = Duration::from_millis(80);
/// The most debt that traffic beyond our control runs up while the rate is only a guess. Neither a
/// seeder's first hundred handshakes nor a fast download's acknowledgements may silence Control.
const UNPACED_DEBT_MAX: Duration = Duration::from_millis(50);
/// The same under a configured limit, which should hold for such traffic too. But anyone can make us
/// send acknowledgements, and a flood of a moment must not silence the uplink for minutes.
const UNPACED_DEBT_MAX_AT_LIMIT: Duration = Duration::from_secs(1);
/// The allowances grow by these bytes, so that a slow uplink can make room for a handshake.
/// It is what each end sends in a handshake and its greeting, with room to spare.
pub const HANDSHAKE_BYTES: f64 = 2_700.0;

pub(crate) struct Budget {
    estimator: Uplink,
    bucket: Bucket<Instant>,
    /// The configured limit in bytes a second, and how it is shared with the other line.
    limit: Option<f64>,
    allowance: Option<Allowance>,
    handshakes: HandshakeRoom<Instant>,
    /// When the budget was last brought up to date, and the bytes a second since.
    now: Instant,
    rate: f64,
    /// Bytes that were paid for, and that the meter has not yet counted.
    prepaid: usize,
    /// Bulk data waits until then, while the queue runs dry.
    draining_until: Option<Instant>,
    /// How much longer than a short period the loop stays away, which is saved up as well.
    overtime: Duration,
    epoch: Epoch,
    /// The estimator's time. A shard may bring one that is earlier than another's.
    latest: Instant,
}

/// The start of the clocks that notes and controllers go by.
#[derive(Clone, Copy)]
pub(crate) struct Epoch(Instant);

impl Budget {
    pub(crate) fn new(now: Instant) -> Self {
        let estimator = Uplink::default();
        let (bucket, rate) = (Bucket::new(now), estimator.rate());
        let handshakes = HandshakeRoom::new(now);
        Self {
            estimator,
            bucket,
            limit: None,
            allowance: None,
            handshakes,
            now,
            rate,
            prepaid: 0,
            draining_until: None,
            overtime: Duration::ZERO,
            epoch: Epoch(now),
            latest: now,
        }
    }

    pub(crate) fn share_limit(&mut self, allowance: Allowance) {
        self.allowance = Some(allowance);
    }

    pub(crate) fn set_overtime(&mut self, overtime: Duration) {
        self.overtime = overtime;
    }

    /// In bytes a second.
    pub(crate) fn limit(&self) -> Option<f64> {
        self.limit
    }

    /// A limit holds from `now`: time that was saved up before it cannot be spent under it.
    pub(crate) fn set_limit(&mut self, limit: Option<u64>, now: Instant) {
        self.bucket.charge(now, Duration::ZERO);
        self.now = self.now.max(now);
        self.limit = limit.map(bytes_per_second);
        self.estimator.set_limit(self.limit);
        self.rate = self.estimator.rate();
    }

    pub(crate) fn set_playing(&mut self, is_playing: bool, now: Instant) {
        let seconds = self.seconds(now);
        self.estimator.set_playing(seconds, is_playing);
    }

    pub(crate) fn assume(&mut self, speed: u64) {
        self.estimator.assume(bytes_per_second(speed));
        self.rate = self.estimator.rate();
    }

    /// In bits a second.
    pub(crate) fn speed(&self) -> u64 {
        (self.estimator.speed() * 8.0) as u64
    }

    /// Whether the configured limit sets the rate, and not a guess.
    pub(crate) fn is_at_limit(&self) -> bool {
        self.estimator.is_at_limit()
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The milliseconds that we expect the next packet to wait in our own uplink.
    pub(crate) fn own_queue(&self) -> u8 {
        (self.estimator.own_queue(self.prepaid) * 1e3) as u8
    }

    /// Brings the budget up to date. Takes what was sent and lost since the last call.
    pub(crate) fn advance(&mut self, metered: usize, lost: usize, now: Instant) {
        let owed = self.bucket.debt(now);
        self.charge(metered.saturating_sub(self.prepaid));
        (self.prepaid, self.now) = (self.prepaid.saturating_sub(metered), self.now.max(now));
        let most = if self.is_at_limit() { UNPACED_DEBT_MAX_AT_LIMIT } else { UNPACED_DEBT_MAX };
        self.bucket.forgive_beyond(now, owed.max(most + self.handshake_time()));
        let seconds = self.seconds(now);
        self.estimator.on_sent(seconds, metered, lost, self.rate);
        self.rate = self.estimator.rate();
    }

    /// Takes the bytes that neighbours have acknowledged since the last call.
    pub(crate) fn on_acknowledged(&mut self, bytes: usize, now: Instant) {
        let seconds = self.seconds(now);
        self.estimator.on_acknowledged(seconds, bytes);
    }

    /// Starts a drain when one is due. Returns true as one ends, when the queue is empty.
    pub(crate) fn drain(&mut self, now: Instant) -> bool {
        let seconds = self.seconds(now);
        if let Some(pause) = self.estimator.drain(seconds) {
            self.draining_until = Some(now + Duration::from_secs_f64(pause));
        }
        self.draining_until.take_if(|until| *until <= now).is_some()
    }

    /// How long the lane must wait before its next chunk.
    pub(crate) fn wait(&self, lane: Lane, now: Instant) -> Duration {
        let debt = self.bucket.debt(self.now);
        match lane {
            Lane::Control => debt.saturating_sub(CONTROL_OVERDRAFT + self.handshake_time()),
            // Longer chunks must not make a proof wait longer.
            Lane::Evidence => debt.saturating_sub(self.chunk_time() - CHUNK_TIME),
            Lane::Bulk => {
                let shared = self.limit.and(self.allowance.as_ref()).map(|it| it.wait(self.now));
                let drain = self.draining_until.map(|until| until - now);
                [shared, drain].into_iter().flatten().fold(debt, Duration::max)
            }
        }
    }

    /// The debt under a configured limit, if it is more than chunks alone run up.
    pub(crate) fn limit_overrun(&self) -> Option<Duration> {
        let debt = self.bucket.debt(self.now);
        (self.is_at_limit() && debt > CONTROL_OVERDRAFT).then_some(debt)
    }

    pub(crate) fn handshake_time(&self) -> Duration {
        Duration::from_secs_f64(HANDSHAKE_BYTES / self.estimator.speed())
    }

    /// Makes room for a handshake, or says how long until there is some.
    pub(crate) fn begin_handshake(&mut self, claim: Option<Claim>) -> Result<(), Duration> {
        let (time, debt) = (self.handshake_time(), self.bucket.debt(self.now));
        self.handshakes.begin((time, claim), (debt, CONTROL_OVERDRAFT), self.now)?;
        // Half in advance, which is the first packet. The meter finds the rest.
        self.pay(HANDSHAKE_BYTES as usize / 2);
        Ok(())
    }

    /// Whether callers' handshakes have run up far more debt than Control ever could.
    pub(crate) fn is_swamped(&self) -> bool {
        self.bucket.debt(self.now) > (CONTROL_OVERDRAFT + self.handshake_time()) * 2
    }

    /// Takes bytes with all their headers, before the meter has counted them.
    pub(crate) fn pay(&mut self, bytes: usize) {
        self.charge(bytes);
        self.prepaid += bytes;
    }

    /// Takes bytes that the meter will never count.
    pub(crate) fn count_sent_elsewhere(&mut self, bytes: usize) {
        let owed = self.bucket.debt(self.now);
        self.charge(bytes);
        self.bucket.forgive_beyond(self.now, owed.max(UNPACED_DEBT_MAX_AT_LIMIT));
    }

    /// The most unused time that is saved up.
    fn depth(&self) -> Duration {
        // A rate above the uplink's speed is meant for a moment, and must not be saved up.
        let share = (self.estimator.speed() / self.rate).min(1.0);
        if self.is_at_limit() {
            LIMIT_DEPTH + self.overtime
        } else {
            (LINK_DEPTH + self.overtime.min(LINK_OVERTIME_MAX)).mul_f64(share)
        }
    }

    /// Whether so much has been saved up that some will soon be lost.
    pub(crate) fn is_left_unused(&self) -> bool {
        self.bucket.debt(self.now - self.depth() / 2).is_zero()
    }

    fn charge(&mut self, bytes: usize) {
        let depth = self.depth();
        self.bucket.charge(self.now - depth, Duration::from_secs_f64(bytes as f64 / self.rate));
        if let Some((limit, allowance)) =
            self.limit.zip(self.allowance.as_ref()).filter(|_| bytes > 0)
        {
            allowance.charge(
                Duration::from_secs_f64(bytes as f64 / limit),
                LIMIT_DEPTH + self.overtime,
                self.now,
            );
        }
    }

    fn chunk_time(&self) -> Duration {
        if self.is_at_limit() { CHUNK_TIME_AT_LIMIT } else { CHUNK_TIME }
    }

    /// A whole number of packets, so that no chunk ends in a nearly empty one.
    pub(crate) fn chunk_size(&self) -> usize {
        let bytes = (self.estimator.speed() * self.chunk_time().as_secs_f64()) as usize;
        PACKET_PAYLOAD * (bytes / (DATAGRAM_MAX + PACKET_HEADERS)).clamp(1, CHUNK_PACKETS_MAX)
    }

    /// Returns whether other links should be asked for their word.
    pub(crate) fn on_sample(&mut self, sample: Sample, links: usize, now: Instant) -> bool {
        let seconds = self.seconds(now);
        self.estimator.on_sample(seconds, sample, links);
        self.estimator.wants_witnesses()
    }

    fn seconds(&mut self, now: Instant) -> f64 {
        self.latest = self.latest.max(now);
        self.epoch.seconds(self.latest)
    }
}

impl Epoch {
    /// The time as notes give it.
    pub(crate) fn wire_time(&self, now: Instant) -> u32 {
        (now - self.0).as_micros() as u32
    }

    /// The echo on our own clock, unless it is impossible.
    pub(crate) fn sample(&self, link: u64, echo: Echo, now: Instant) -> Option<Sample> {
        let age = self.wire_time(now).wrapping_sub(echo.sent);
        (echo.excess <= age).then(|| Sample {
            link,
            sent: self.seconds(now) - f64::from(age) / 1e6,
            queue: f64::from(echo.excess) / 1e6,
            asked: false,
            lossy: false,
            link_age: 0.0,
        })
    }

    /// The time as the estimator counts it.
    pub(crate) fn seconds(&self, now: Instant) -> f64 {
        (now - self.0).as_secs_f64()
    }
}

/// A limit in bits a second, in bytes. Below a few packets a second no link survives, so lower
/// limits are raised to that.
pub(crate) fn bytes_per_second(bits_per_second: u64) -> f64 {
    (bits_per_second as f64 / 8.0).max(4_000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_chunk_under_a_limit_holds_up_only_bulk() {
        let now = Instant::now();
        let mut uplink = Budget::new(now);
        uplink.set_limit(Some(4_000_000), now);
        uplink.pay(uplink.chunk_size());
        let [control, evidence, bulk] = Lane::ALL.map(|lane| uplink.wait(lane, now));
        assert!(control.is_zero() && evidence <= CHUNK_TIME && bulk > 4 * CHUNK_TIME);
    }

    #[test]
    fn what_is_sent_elsewhere_is_taken_from_bulk_and_never_blocks_control() {
        let mut now = Instant::now();
        let (mut uplink, mut bulk) = (Budget::new(now), 0);
        uplink.set_limit(Some(480_000), now);
        for step in 0..1_000 {
            now += Duration::from_millis(10);
            uplink.advance(0, 0, now);
            uplink.count_sent_elsewhere(if step % 5 == 0 { 1_500 } else { 0 });
            if uplink.wait(Lane::Bulk, now).is_zero() {
                uplink.pay(1_200);
                uplink.advance(1_200, 0, now);
                bulk += 1_200;
            }
            assert_eq!(uplink.wait(Lane::Control, now), Duration::ZERO);
        }
        assert!((290_000..305_000).contains(&bulk), "{bulk}");
    }

    #[test]
    fn a_long_period_loses_nothing_of_the_rate() {
        let sent_in_a_second = |limit, overtime_ms: u64| {
            let mut now = Instant::now();
            let (mut uplink, mut sent) = (Budget::new(now), 0);
            uplink.set_limit(limit, now);
            uplink.set_overtime(Duration::from_millis(overtime_ms));
            for _ in 0..20 {
                now += Duration::from_millis(50);
                uplink.advance(0, 0, now);
                while uplink.wait(Lane::Bulk, now).is_zero() {
                    uplink.pay(100);
                    sent += 100;
                }
            }
            f64::from(sent) / uplink.rate
        };
        for limit in [None, Some(8_000_000)] {
            assert!(sent_in_a_second(limit, 0) < 0.7);
            assert!((0.99..1.07).contains(&sent_in_a_second(limit, 40)));
        }
    }

    #[test]
    fn a_late_loop_makes_up_for_more_under_a_limit_than_in_front_of_a_real_link() {
        let saved_ms = |limit| {
            let start = Instant::now();
            let (mut uplink, now) = (Budget::new(start), start + Duration::from_secs(1));
            uplink.set_limit(limit, start);
            uplink.set_overtime(Duration::from_millis(300));
            uplink.advance(0, 0, now);
            let (millisecond, mut saved) = (uplink.rate as usize / 1_000, 0);
            while uplink.wait(Lane::Bulk, now).is_zero() {
                uplink.pay(millisecond);
                saved += 1;
            }
            saved
        };
        let (unlimited, limited) = (saved_ms(None), saved_ms(Some(8_000_000)));
        assert!((40..70).contains(&unlimited) && limited >= 300, "{unlimited} and {limited}");
    }

    #[test]
    fn ceaseless_dialling_never_blocks_control() {
        let mut now = Instant::now();
        let (mut uplink, mut dials) = (Budget::new(now), 0);
        uplink.set_limit(Some(500_000), now);
        for _ in 0..1_000 {
            now += Duration::from_millis(10);
            uplink.advance(0, 0, now);
            let dialled = uplink.begin_handshake(Some(Claim::Newcomer)).is_ok();
            dials += usize::from(dialled);
            uplink.advance(usize::from(dialled) * HANDSHAKE_BYTES as usize, 0, now);
            assert_eq!(uplink.wait(Lane::Control, now), Duration::ZERO);
        }
        assert!(dials > 50, "{dials}");
    }

    /// In half a minute, at 0.2 Mbit/s.
    fn handshakes_beside_ceaseless_control(claim: Option<Claim>) -> usize {
        let mut now = Instant::now();
        let mut uplink = Budget::new(now);
        uplink.set_limit(Some(200_000), now);
        let begun = (0..3_000).filter(|_| {
            now += Duration::from_millis(10);
            uplink.advance(0, 0, now);
            while uplink.wait(Lane::Control, now).is_zero() {
                uplink.pay(1_200);
                uplink.advance(1_200, 0, now);
            }
            uplink.begin_handshake(claim).is_ok()
        });
        begun.count()
    }

    #[test]
    fn a_player_dials_beside_ceaseless_control() {
        assert_eq!(handshakes_beside_ceaseless_control(Some(Claim::Dial)), 5);
    }

    /// See journal/bugs/a-full-slow-uplink-begins-no-handshake.md.
    #[test]
    #[should_panic(expected = "known issue: control leaves a player no answer")]
    fn a_player_answers_beside_ceaseless_control() {
        let answers = handshakes_beside_ceaseless_control(None);
        assert!(answers > 0, "known issue: control leaves a player no answer");
    }

    #[test]
    fn ceaseless_control_and_ceaseless_newcomers_share_the_line() {
        let mut now = Instant::now();
        let (mut uplink, mut control, mut handshakes) = (Budget::new(now), 0, 0);
        uplink.set_limit(Some(480_000), now);
        for _ in 0..1_000 {
            now += Duration::from_millis(10);
            uplink.advance(0, 0, now);
            while uplink.wait(Lane::Control, now).is_zero() {
                uplink.pay(1_200);
                uplink.advance(1_200, 0, now);
                control += 1_200;
            }
            assert!(uplink.begin_handshake(None).is_err());
            if uplink.begin_handshake(Some(Claim::Newcomer)).is_ok() {
                uplink.advance(HANDSHAKE_BYTES as usize, 0, now);
                handshakes += HANDSHAKE_BYTES as usize;
            }
        }
        assert!(control > 400_000 && handshakes > 120_000, "{control} and {handshakes}");
    }

    #[test]
    fn an_assumed_speed_neither_lowers_the_guess_nor_passes_the_limit() {
        let rate = |limit, speed| {
            let mut uplink = Budget::new(Instant::now());
            uplink.set_limit(limit, Instant::now());
            uplink.assume(speed);
            uplink.rate
        };
        assert_eq!(rate(None, 0), Uplink::default().rate());
        assert!(rate(None, 80_000_000) >= 10e6);
        assert_eq!(rate(Some(8_000_000), 80_000_000), 1e6);
    }

    #[test]
    fn acknowledgements_beyond_the_guessed_rate_never_block_control() {
        let mut now = Instant::now();
        let mut uplink = Budget::new(now);
        for _ in 0..1_000 {
            now += Duration::from_millis(10);
            uplink.advance(20_000, 0, now);
            assert_eq!(uplink.wait(Lane::Control, now), Duration::ZERO);
            uplink.pay(100);
        }
    }
}
