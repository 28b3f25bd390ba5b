//! The estimator against a model uplink, a millisecond at a time.

use std::collections::VecDeque;

use super::*;
use crate::rival::Rival;

const STEP: f64 = 0.001;
const LINKS: usize = 8;
const MBIT: f64 = 125e3;

/// A drop-tail uplink, a sender that always has data, and neighbours that echo in turn.
struct Model {
    estimator: Uplink,
    now: f64,
    capacity: f64,
    round_trip: f64,
    /// The longest queue, in seconds.
    buffer: f64,
    queue: f64,
    /// Another program keeps the queue at least this long.
    standing: f64,
    rival: Option<Rival>,
    /// What a link reports, given the true queue.
    report: fn(u64, f64) -> f64,
    /// A new link opens four times a second. The latest, and the shortest queue that it has met.
    has_newcomers: bool,
    newcomer_base: (u64, f64),
    paused_until: f64,
    echoes: VecDeque<Sample>,
    steps: u64,
}

/// Averages over a run.
#[derive(Debug)]
struct Outcome {
    /// What was sent, lost or not, over the capacity.
    load: f64,
    queue: f64,
}

impl Model {
    fn new(mbit: f64, round_trip: f64) -> Self {
        Self {
            estimator: Uplink::default(),
            now: 0.0,
            capacity: mbit * MBIT,
            round_trip,
            buffer: 0.2,
            queue: 0.0,
            standing: 0.0,
            rival: None,
            report: |_, queue| queue,
            has_newcomers: false,
            newcomer_base: (0, 0.0),
            paused_until: 0.0,
            echoes: VecDeque::new(),
            steps: 0,
        }
    }

    fn run(&mut self, seconds: f64) -> Outcome {
        let (mut sent, mut queued) = (0.0, 0.0);
        for _ in 0..(seconds / STEP) as usize {
            sent += self.step();
            queued += self.queue * STEP;
        }
        Outcome { load: sent / self.capacity / seconds, queue: queued / seconds }
    }

    fn step(&mut self) -> f64 {
        self.steps += 1;
        self.now += STEP;
        if let Some(pause) = self.estimator.drain(self.now) {
            self.paused_until = self.now + pause;
        }
        let rate = self.estimator.rate();
        let sent = if self.now < self.paused_until { 0.0 } else { (rate * STEP).round() };
        let is_full = self.queue >= self.buffer;
        let all =
            sent + STEP * self.rival.as_mut().map_or(0.0, |it| it.step(STEP, self.queue, is_full));
        let wanted = (self.queue + all / self.capacity - STEP).max(self.standing);
        self.queue = wanted.min(self.buffer);
        let lost = (wanted - self.queue) * self.capacity * sent / all.max(1.0);
        self.estimator.on_sent(self.now, sent as usize, lost as usize, rate);
        if self.steps.is_multiple_of(7) {
            let link = self.steps / 7 % LINKS as u64;
            let queue = (self.report)(link, self.queue);
            let lossy = self.estimator.loss.overflow() > 0.0;
            let echo =
                Sample { link, sent: self.now, queue, asked: true, lossy, link_age: self.now };
            self.echoes.push_back(echo);
            if self.has_newcomers {
                let (link, link_age) = (100 + (self.now * 4.0) as u64, self.now % 0.25);
                let base = &mut self.newcomer_base;
                *base = if link == base.0 { (link, base.1.min(queue)) } else { (link, queue) };
                let queue = queue - base.1;
                self.echoes.push_back(Sample { link, queue, lossy: false, link_age, ..echo });
            }
        }
        let due = self.now - self.round_trip - self.queue;
        while let Some(&echo) = self.echoes.front().filter(|echo| echo.sent <= due) {
            self.echoes.pop_front();
            self.estimator.on_sample(self.now, echo, LINKS);
        }
        sent
    }

    /// Runs on, and checks that the link is full and its queue short.
    fn assert_settled(&mut self) {
        let outcome = self.run(10.0);
        let queue_max = 0.02 + 2.0 * PACKET / self.capacity;
        assert!(
            (0.97..1.02).contains(&outcome.load) && outcome.queue < queue_max,
            "{outcome:?} at {} Mbit/s and {} s",
            self.capacity / MBIT,
            self.round_trip,
        );
    }
}

#[test]
fn every_speed_and_distance_is_filled_with_a_short_queue() {
    for mbit in [0.5, 3.0, 30.0, 400.0, 10_000.0] {
        for round_trip in [0.0, 0.04, 0.15] {
            let mut model = Model::new(mbit, round_trip);
            model.run(3.0);
            model.assert_settled();
        }
    }
}

#[test]
fn a_change_of_capacity_is_followed() {
    let mut model = Model::new(30.0, 0.04);
    for mbit in [30.0, 5.0, 100.0] {
        model.capacity = mbit * MBIT;
        model.run(3.0);
        model.assert_settled();
    }
}

#[test]
fn the_search_for_the_speed_makes_no_long_queue() {
    for mbit in [5.0, 7.0, 15.0, 22.0, 60.0, 400.0] {
        for round_trip in [0.02, 0.1, 0.25] {
            let mut model = Model::new(mbit, round_trip);
            let long = (0..5_000).filter(|_| model.run(STEP).queue > 0.05).count();
            assert!(long < 150, "{long} ms at {mbit} Mbit/s and {round_trip} s");
        }
    }
}

#[test]
fn a_tcp_upload_leaves_us_a_third_and_keeps_a_third() {
    for (mbit, starts_at) in [(20.0, 0.0), (5.0, 5.0), (20.0, 5.0)] {
        let mut model = Model::new(mbit, 0.04);
        model.run(starts_at);
        model.rival = Some(Rival::new(mbit * MBIT, model.buffer));
        model.run(10.0);
        let outcome = model.run(120.0);
        assert!((0.35..0.65).contains(&outcome.load), "{outcome:?} at {mbit} from {starts_at} s");
        model.rival = None;
        model.run(3.0);
        model.assert_settled();
    }
}

#[test]
fn two_liars_cannot_slow_us() {
    let mut model = Model::new(30.0, 0.04);
    model.report = |link, queue| if link < 2 { 1.0 } else { queue };
    model.run(2.0);
    model.assert_settled();
}

#[test]
fn links_that_open_behind_a_full_queue_do_not_keep_it_overflowing() {
    let mut model = Model { has_newcomers: true, ..Model::new(0.5, 0.04) };
    model.run(3.0);
    let outcome = model.run(20.0);
    assert!((0.9..1.1).contains(&outcome.load), "{outcome:?}");
}

#[test]
fn reports_that_we_did_not_ask_for_make_no_quorum() {
    let mut witnesses = Witnesses::default();
    for step in 0..100 {
        let now = f64::from(step) * 0.1;
        let link = step as u64 % 5;
        let sample =
            Sample { link, sent: now, queue: 1.0, asked: false, lossy: false, link_age: now };
        witnesses.hear(now, sample);
        assert!(witnesses.verdict(now, ROUND, QUEUE_TARGET, LINKS).is_none());
    }
}

#[test]
fn a_liar_who_denies_the_queue_cannot_keep_it_full() {
    let mut model = Model::new(30.0, 0.04);
    model.report = |link, queue| if link == 0 { 0.0 } else { queue };
    model.run(3.0);
    let outcome = model.run(30.0);
    assert!(outcome.load > 0.95 && outcome.queue < 0.03, "{outcome:?}");
}

#[test]
fn a_queue_that_is_not_ours_does_not_starve_us() {
    let mut model = Model::new(30.0, 0.04);
    model.run(3.0);
    model.standing = 0.08;
    model.run(5.0);
    let outcome = model.run(10.0);
    assert!(outcome.load > 0.5, "{outcome:?}");
    model.standing = 0.0;
    model.run(5.0);
    model.assert_settled();
}

#[test]
fn loss_holds_the_rate_where_the_buffer_is_too_short_to_show_delay() {
    let mut model = Model::new(30.0, 0.02);
    model.buffer = 0.002;
    model.run(3.0);
    let outcome = model.run(20.0);
    assert!((0.8..1.15).contains(&outcome.load), "{outcome:?}");
}

#[test]
fn a_pause_of_the_process_costs_nothing_afterwards() {
    let mut model = Model::new(30.0, 0.04);
    model.run(3.0);
    model.now += 5.0;
    model.queue = 0.0;
    model.assert_settled();
}

#[test]
fn a_limit_is_kept_from_the_start_and_a_slower_link_is_still_found() {
    let mut model = Model::new(30.0, 0.04);
    model.estimator.set_limit(Some(15.0 * MBIT));
    assert!((model.run(5.0).load - 0.5).abs() < 0.001);
    model.estimator.set_limit(Some(200.0 * MBIT));
    model.run(3.0);
    model.assert_settled();
}

#[test]
fn playing_mode_leaves_half_the_uplink_idle_until_it_ends() {
    for (mbit, starts_at) in [(2.0, 0.0), (2.0, 5.0), (20.0, 0.0), (20.0, 5.0)] {
        let mut model = Model::new(mbit, 0.04);
        model.run(starts_at);
        model.estimator.set_playing(starts_at, true);
        model.run(25.0);
        let outcome = model.run(300.0);
        assert!((0.45..0.62).contains(&outcome.load) && outcome.queue < 0.001, "{outcome:?}");
        model.estimator.set_playing(model.now, false);
        model.run(3.0);
        model.assert_settled();
    }
}
