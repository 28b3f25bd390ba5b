//! The controller against a model downlink, a millisecond at a time.

use super::*;
use crate::rival::Rival;

const STEP: f64 = 0.001;
const MBIT: f64 = 125e3;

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
    /// Bytes a second that each link sends whatever its cap, in five small packets.
    chatter: f64,
    rival: Option<Rival>,
    /// The longest queue that the line holds, the present one, and the longest so far.
    buffer: f64,
    queue: f64,
    queue_max: f64,
    /// Packets that the first link has lost, and that are not yet reported.
    lost: f64,
    /// Each link's cap at each step so far.
    caps: Vec<Vec<f64>>,
}

impl Model {
    fn new(mbit: f64, senders: &[(f64, f64)]) -> Self {
        Self {
            downlink: Downlink::default(),
            capacity: mbit * MBIT,
            senders: senders.iter().map(|&(mbit, round_trip)| (mbit * MBIT, round_trip)).collect(),
            shown: |_, queue| queue,
            standing: 0.0,
            chatter: 0.0,
            rival: None,
            buffer: 0.1,
            queue: 0.0,
            queue_max: 0.0,
            lost: 0.0,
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
        let cap = |link| self.downlink.cap(link).map_or(f64::MAX, |cap| cap.rate);
        self.caps.push((0..self.senders.len() as u64).map(cap).collect());
        // A new link sends nothing until our first word has reached it.
        let rate = |(link, &(speed, round_trip)): (usize, &(f64, f64))| {
            self.caps[((now - round_trip) / STEP) as usize]
                .get(link)
                .map_or(0.0, |cap| cap.min(speed))
        };
        let rates: Vec<_> = self.senders.iter().enumerate().map(rate).collect();
        let ours: f64 = rates.iter().sum();
        let is_full = self.queue >= self.buffer;
        let offered = ours
            + self
                .rival
                .as_mut()
                .map_or(f64::MIN_POSITIVE, |it| it.step(STEP, self.queue, is_full));
        let passed = (offered * STEP + self.queue * self.capacity).min(self.capacity * STEP);
        let wanted = self.queue + (offered * STEP - passed) / self.capacity;
        self.queue = wanted.clamp(0.0, self.buffer);
        self.queue_max = self.queue_max.max(self.queue);
        self.lost += (wanted - self.queue) * self.capacity / PACKET * rates[0] / offered;
        for (link, (rate, sender)) in rates.iter().zip(&self.senders).enumerate() {
            let lost = if link == 0 { self.lost.floor() } else { 0.0 };
            self.lost -= lost;
            let chatters = self.chatter > 0.0 && (self.caps.len() + 37 * link).is_multiple_of(200);
            if self.chatter > 0.0 && !chatters && *rate == 0.0 {
                continue;
            }
            let bytes =
                (passed * rate / offered).round() + f64::from(chatters) * self.chatter / 5.0;
            self.downlink.received(link as u64, bytes as usize, lost as usize);
            let wait = (self.shown)(link, self.queue + self.standing);
            self.downlink.waited(link as u64, wait, sender.1 + self.queue);
        }
        if self.downlink.is_due(now) {
            self.downlink.advance(now, None);
        }
        passed * ours / offered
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
fn a_sender_may_speed_up_at_once_only_until_the_downlink_has_been_full() {
    let headroom = |mbit| {
        let mut model = Model::new(mbit, &[[(2.0, 0.03); 4].as_slice(), &[(20.0, 0.03)]].concat());
        model.run(8.0);
        model.downlink.cap(0).unwrap().rate / (2.0 * MBIT)
    };
    let (with_room, when_full) = (headroom(500.0), headroom(15.0));
    assert!(with_room > 3.5 && when_full < 2.0, "{with_room} {when_full}");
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
fn a_crowd_that_joins_a_full_downlink_does_not_fill_the_buffer() {
    let mut model = Model::new(40.0, &[(100.0, 0.1); 3]);
    model.run(2.0);
    model.senders.extend([(100.0, 0.1); 12]);
    model.queue_max = 0.0;
    model.assert_settled();
    assert!(model.queue_max < 0.05, "{}", model.queue_max);
}

#[test]
fn a_tcp_download_leaves_us_a_third_and_keeps_a_third() {
    for (mbit, buffer, starts_at) in [(10.0, 0.1, 5.0), (40.0, 0.1, 0.0), (40.0, 0.4, 5.0)] {
        let mut model = Model { buffer, ..Model::new(mbit, &[(1000.0, 0.04); 4]) };
        model.run(starts_at);
        model.rival = Some(Rival::new(mbit * MBIT, buffer));
        model.run(10.0);
        let (ours, _) = model.run(120.0);
        assert!((0.35..0.65).contains(&ours), "{ours} at {mbit}, {buffer} s, from {starts_at} s");
        model.rival = None;
        model.run(3.0);
        assert!(model.run(1.0).0 > 0.9);
    }
}

#[test]
fn a_line_that_shrinks_below_our_floor_is_not_kept_full() {
    for share in [0.05, 0.2, 0.35, 0.42] {
        let mut model = Model::new(40.0, &[(1000.0, 0.04); 4]);
        model.run(5.0);
        model.capacity *= share;
        model.assert_settled();
    }
}

#[test]
fn loss_holds_the_rate_where_the_buffer_is_too_short_to_show_delay() {
    let mut model = Model { buffer: 0.002, ..Model::new(40.0, &[(1000.0, 0.03)]) };
    model.run(5.0);
    assert!(model.run(10.0).0 > 0.9);
    assert!(model.downlink.cap(0).is_some_and(|cap| cap.rate < 1.5 * model.capacity));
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
fn playing_mode_takes_no_jitter_for_a_queue() {
    thread_local!(static HELD: std::cell::Cell<(f64, f64)> = const { std::cell::Cell::new((0.0, 0.0)) });
    let mut model = Model::new(20.0, &[(1000.0, 0.04); 4]);
    // Each packet is held for up to 60 ms, and cannot overtake the one that left a step before it.
    model.shown = |_, queue| {
        let (draw, last) = HELD.get();
        HELD.set(((draw + 0.618).fract(), (0.06 * draw).max(last - STEP)));
        queue + last
    };
    model.downlink.set_playing(0.0, true);
    model.run(8.0);
    let (used, _) = model.run(30.0);
    assert!(used > 0.25, "jitter leaves only {used} of the line in use");
}

/// See journal/bugs/jitter-is-taken-for-a-full-line.md.
#[test]
#[should_panic(expected = "known issue: jitter is taken for a queue")]
fn nor_does_a_plain_download() {
    thread_local!(static HELD: std::cell::Cell<(u32, f64)> = const { std::cell::Cell::new((1, 0.0)) });
    let mut model = Model { buffer: 0.05, ..Model::new(20.0, &[(1000.0, 0.04)]) };
    // Up to 100 ms, and at random: even draws give a steady delay, which is soon learnt.
    model.shown = |_, queue| {
        let (draw, last) = HELD.get();
        let next = draw.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        HELD.set((next, (0.1 * f64::from(next) / f64::from(u32::MAX)).max(last - STEP)));
        queue + last
    };
    model.run(8.0);
    let (used, _) = model.run(30.0);
    assert!(used > 0.9, "known issue: jitter is taken for a queue, and {used} of the line is used");
}

#[test]
fn playing_mode_does_not_fill_a_short_buffer_after_a_moment_of_jitter() {
    thread_local!(static DRAW: std::cell::Cell<f64> = const { std::cell::Cell::new(0.0) });
    let mut model = Model { buffer: 0.04, ..Model::new(5.0, &[(1000.0, 0.04); 4]) };
    model.shown = |_, queue| queue + 0.06 * DRAW.replace((DRAW.get() + 0.618).fract());
    model.downlink.set_playing(0.0, true);
    model.run(10.0);
    model.shown = |_, queue| queue;
    model.run(20.0);
    let (used, queue) = model.run(60.0);
    assert!(used < 0.7 && queue < 0.01, "{used} {queue}");
}

/// See journal/bugs/slow-senders-queues-pass-for-the-downlinks.md.
#[test]
#[should_panic(expected = "known issue: the senders' own queues pass for ours")]
fn playing_mode_takes_its_half_beside_senders_whose_own_uplinks_queue() {
    thread_local!(static STEPS: std::cell::Cell<f64> = const { std::cell::Cell::new(0.0) });
    let senders = [(1000.0, 0.02), (1.0, 0.02), (1.0, 0.02), (1.0, 0.02), (1.0, 0.02)];
    let mut model = Model::new(20.0, &senders);
    // Each of the slow ones fills a queue of 60 ms twice a second, and lets it drain.
    model.shown = |link, queue| match link {
        0 => {
            STEPS.set(STEPS.get() + STEP);
            queue
        }
        _ => queue + 0.12 * ((2.0 * STEPS.get() + link as f64 / 4.0).fract() - 0.5).abs(),
    };
    model.downlink.set_playing(0.0, true);
    model.run(15.0);
    let (used, _) = model.run(60.0);
    assert!(used > 0.4, "known issue: the senders' own queues pass for ours, and {used} is used");
}

#[test]
fn playing_mode_measures_a_new_path_at_once() {
    let mut model = Model::new(0.25, &[(1000.0, 0.04)]);
    model.downlink.set_playing(0.0, true);
    model.run(60.0);
    model.capacity = 8.0 * MBIT;
    model.downlink.start_anew(60.0);
    model.run(5.0);
    assert!(model.run(20.0).0 > 0.3);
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
        assert!(model.downlink.cap(0).is_none_or(|cap| cap.burst <= cap.rate));
    }
    assert!(model.downlink.cap(0).is_some());
}

/// Late wake-ups look like a queue, and a player that lacks only a block or two takes in little meanwhile.
#[test]
fn a_speed_that_has_fallen_to_the_floor_recovers_among_links_that_only_chatter() {
    for (links, chatter) in [(2, 10.0), (8, 1_000.0), (20, 300.0), (40, 600.0)] {
        let mut model = Model { chatter, ..Model::new(40.0, &vec![(0.0, 0.02); links + 1]) };
        model.run(5.0);
        model.shown = |_, _| 0.1;
        model.run(3.0);
        model.shown = |_, queue| queue;
        model.run(3.0);
        assert!(model.downlink.governor.speed() < MBIT / 4.0, "it never fell");
        model.senders[links].0 = 1000.0 * MBIT;
        model.assert_settled();
    }
}

#[test]
fn a_line_of_a_quarter_of_a_megabit_is_found_to_be_slow_and_one_of_two_is_not() {
    let found = |mbit| {
        let mut model = Model::new(mbit, &[(100.0, 0.05); 12]);
        model.run(20.0);
        model.downlink.slow_speed(20.0).map(|speed| speed / MBIT)
    };
    assert!(found(0.25).is_some_and(|mbit| (0.2..0.3).contains(&mbit)), "{:?}", found(0.25));
    assert_eq!(found(2.0), None);
}

#[test]
fn three_near_senders_soon_fill_a_fast_line_and_do_not_flood_a_slow_one() {
    for mbit in [50.0, 500.0, 5000.0] {
        // They have been given their caps before they have anything to send.
        let mut model = Model::new(mbit, &[(1.0, 0.01); 3]);
        model.run(0.1);
        model.senders.fill((10_000.0 * MBIT, 0.01));
        model.run(1.5);
        let (used, longest) = (model.run(0.5).0, model.queue_max);
        assert!(used > 0.9 && longest < 0.06, "{used} {longest} at {mbit}");
    }
}

#[test]
fn the_speed_is_told_only_of_a_downlink_that_has_been_full() {
    let speed = |senders_mbit| {
        let mut model = Model::new(80.0, &[(senders_mbit, 0.03); 8]);
        model.run(3.0);
        model.downlink.best_speed().map(|speed| speed / model.capacity)
    };
    assert_eq!(speed(2.0), None);
    assert!(speed(50.0).is_some_and(|share| (0.93..=1.0).contains(&share)));
}
