//! The controller against a model downlink, a millisecond at a time.

use super::*;

const STEP: f64 = 0.001;
const MBIT: f64 = 125e3;
const BUFFER: f64 = 0.1;

/// A drop-tail downlink, and senders that always have data.
struct Model {
    downlink: Downlink,
    capacity: f64,
    /// Each sender's own speed, and its round trip.
    senders: Vec<(f64, f64)>,
    /// What a link shows, given the true queue.
    shown: fn(usize, f64) -> f64,
    /// Another program keeps the queue at least this long.
    standing: f64,
    queue: f64,
    /// The cap at each step so far.
    caps: Vec<f64>,
}

impl Model {
    fn new(mbit: f64, senders: &[(f64, f64)]) -> Self {
        Self {
            downlink: Downlink::default(),
            capacity: mbit * MBIT,
            senders: senders.iter().map(|&(mbit, round_trip)| (mbit * MBIT, round_trip)).collect(),
            shown: |_, queue| queue,
            standing: 0.0,
            queue: 0.0,
            caps: Vec::new(),
        }
    }

    /// Returns the share of the downlink that was used, and the mean queue.
    fn run(&mut self, seconds: f64) -> (f64, f64) {
        let (mut used, mut queued) = (0.0, 0.0);
        for _ in 0..(seconds / STEP) as usize {
            used += self.step() / self.capacity / seconds;
            queued += self.queue * STEP / seconds;
        }
        (used, queued)
    }

    fn step(&mut self) -> f64 {
        let now = self.caps.len() as f64 * STEP;
        self.caps.push(self.downlink.cap().map_or(f64::MAX, |cap| cap.rate));
        let rate = |&(speed, round_trip): &(f64, f64)| {
            speed.min(self.caps[((now - round_trip) / STEP) as usize])
        };
        let offered: f64 = self.senders.iter().map(rate).sum();
        let passed = (offered * STEP + self.queue * self.capacity).min(self.capacity * STEP);
        self.queue += (offered * STEP - passed) / self.capacity;
        self.queue = self.queue.clamp(0.0, BUFFER);
        for (link, sender) in self.senders.iter().enumerate() {
            self.downlink.received(link as u64, (passed * rate(sender) / offered).round() as usize);
            let wait = (self.shown)(link, self.queue + self.standing);
            self.downlink.waited(link as u64, wait, sender.1);
        }
        if self.downlink.is_due(now) {
            self.downlink.advance(now, None);
        }
        passed
    }

    /// Runs on, and checks that the link is full and its queue short.
    fn assert_settled(&mut self) {
        self.run(8.0);
        let (used, queue) = self.run(10.0);
        let mbit = self.capacity / MBIT;
        assert!(used > 0.96 && queue < 0.02, "{used} {queue} at {mbit} from {:?}", self.senders);
    }
}

#[test]
fn every_speed_and_distance_is_filled_with_a_short_queue() {
    for mbit in [2.0, 40.0, 500.0] {
        for round_trip in [0.005, 0.06, 0.25, 0.7] {
            Model::new(mbit, &[(2000.0, round_trip)]).assert_settled();
            Model::new(mbit, &[(mbit / 4.0, round_trip); 8]).assert_settled();
        }
    }
}

#[test]
fn unequal_senders_fill_it_together() {
    let senders = [(1000.0, 0.02), (1000.0, 0.6), (1.0, 0.1), (3.0, 0.03), (6.0, 0.15)];
    Model::new(40.0, &senders).assert_settled();
}

#[test]
fn changes_of_capacity_and_of_senders_are_followed() {
    let mut model = Model::new(40.0, &[(1000.0, 0.05); 6]);
    for mbit in [40.0, 5.0, 300.0] {
        model.capacity = mbit * MBIT;
        model.assert_settled();
    }
    model.senders.truncate(1);
    model.assert_settled();
}

#[test]
fn many_links_that_bring_little_cannot_invent_a_queue() {
    let mut senders = [(0.1, 0.02); 12];
    senders[0] = (1000.0, 0.02);
    let shown = |link, queue| if link == 0 { queue } else { 0.12 };
    Model { shown, ..Model::new(40.0, &senders) }.assert_settled();
}

#[test]
fn one_link_among_several_cannot_hide_the_queue() {
    let shown = |link, queue| if link == 1 { 0.0 } else { queue };
    Model { shown, ..Model::new(40.0, &[(1000.0, 0.02); 5]) }.assert_settled();
}

#[test]
fn a_queue_that_is_not_ours_does_not_starve_us() {
    let mut model = Model::new(40.0, &[(1000.0, 0.04)]);
    model.run(3.0);
    model.standing = 0.06;
    model.assert_settled();
    model.standing = 0.0;
    model.assert_settled();
}

#[test]
fn a_passing_delay_at_a_lone_sender_is_soon_forgotten() {
    for (starts_at, lasts) in [(0.3, 0.5), (0.3, 1.4), (3.0, 0.5), (3.0, 1.4)] {
        let mut model = Model::new(30.0, &[(4.0, 0.02)]);
        model.run(starts_at);
        model.standing = 0.1;
        model.run(lasts);
        model.standing = 0.0;
        model.run(3.0);
        let of_sender = model.run(1.0).0 * 30.0 / 4.0;
        assert!(of_sender > 0.9, "{of_sender} after {lasts} s from {starts_at} s");
    }
}

#[test]
fn playing_mode_leaves_half_the_downlink_idle_until_it_ends() {
    for starts_at in [0.0, 5.0] {
        let mut model = Model::new(40.0, &[(1000.0, 0.04); 4]);
        model.run(starts_at);
        model.downlink.set_playing(starts_at, true);
        model.run(15.0);
        let (used, queue) = model.run(300.0);
        assert!((0.45..0.6).contains(&used) && queue < 0.001, "{used} {queue}");
        model.downlink.set_playing(starts_at + 315.0, false);
        model.assert_settled();
    }
}

#[test]
fn playing_mode_follows_a_downlink_that_shrinks_or_grows() {
    let mut model = Model::new(40.0, &[(1000.0, 0.04); 4]);
    model.downlink.set_playing(0.0, true);
    for mbit in [40.0, 10.0, 200.0] {
        model.capacity = mbit * MBIT;
        // Longer than a speed is believed.
        model.run(300.0);
        let (used, queue) = model.run(100.0);
        assert!((0.4..0.8).contains(&used) && queue < 0.002, "{used} {queue} at {mbit}");
    }
}

/// A sender closes the link of a receiver whose burst is above its rate.
#[test]
fn the_cap_is_valid_with_hundreds_of_senders() {
    let mut model = Model::new(100.0, &[(1.0, 0.02); 400]);
    for _ in 0..20 {
        model.run(0.1);
        assert!(model.downlink.cap().is_none_or(|cap| cap.burst <= cap.rate));
    }
    assert!(model.downlink.cap().is_some());
}
