//! Decides when a host's links to sources go by TCP, because loss holds its UDP down.
//!
//! A policer, a firewall that passes a trickle and a very lossy radio look alike from here. So TCP is
//! simply tried, with the links' own blocks, and kept only if the host then receives much more.
//!
//! A line that recovers during the race looks like a win for TCP. So the links that have stayed on UDP go on
//! being measured, and the race ends once they carry much more than they did.

use crate::PACKET;

/// Rates are taken over so many seconds and round trips, and then until so many packets are counted
/// or the last figure's seconds are over.
const SPAN: (f64, f64, f64, f64) = (0.15, 2.0, 40.0, 3.0);
/// A span is lossy if it misses this share, which is more than a radio's noise, and so many packets.
const LOSSY: (f64, f64) = (0.08, 4.0);
/// A rate is higher than another if it is so many times that.
const GAIN: f64 = 1.25;
/// A packet that has waited for fewer seconds than this has met no queue.
const NO_QUEUE: f64 = 0.003;
/// A full queue loses packets too, until the line's speed is found. Such loss must last this long.
const BEHIND_QUEUE: f64 = 3.0;
/// Seconds in which some link must have moved.
const OPENING_MAX: f64 = 8.0;
/// TCP then has so many seconds and round trips to win in.
const RACE_MAX: (f64, f64) = (1.5, 16.0);
/// It keeps the links for so many seconds, unless it brings less than UDP did for the second figure.
const TCP_FOR: (f64, f64) = (600.0, 10.0);
/// Meanwhile UDP's ceiling is raised by this factor after each second without loss, up to so many times what it was.
/// Loss puts it back, for the last figure's seconds.
const PROBE: (f64, f64, f64) = (1.5, 8.0, 4.0);
/// Seconds from a lost race to the next. They grow by the second figure, up to the third.
const PAUSE: (f64, f64, f64) = (10.0, 4.0, 600.0);

/// What has come by one link since it was last counted.
#[derive(Clone, Copy, Debug)]
pub struct Brought {
    /// Whether the link goes by TCP.
    pub by_tcp: bool,
    /// On the wire.
    pub bytes: usize,
    /// Packets that have not come.
    pub missed: usize,
    /// The link's.
    pub round_trip: f64,
}

/// One host's choice between UDP and TCP.
#[derive(Debug, Default)]
pub struct Race {
    span: Span,
    state: State,
    probe: Probe,
    races_lost: i32,
    not_before: f64,
}

#[derive(Debug, Default)]
struct Span {
    since: f64,
    bytes: Rates,
    missed: f64,
    /// The sum over all bytes.
    round_trips: f64,
    /// Packets that have met no queue, less those that have met one.
    unqueued: i32,
}

/// What UDP has brought since TCP won, or since that was last looked at.
#[derive(Debug, Default)]
struct Probe {
    since: f64,
    bytes: f64,
    missed: f64,
    /// How often the ceiling has been raised, and when it may next be.
    raises: i32,
    not_before: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Rates {
    udp: f64,
    tcp: f64,
}

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Clear,
    /// Every span has been lossy since then. The rate is the last one's.
    Lossy {
        since: f64,
        udp: f64,
    },
    /// Links are to move.
    Called {
        before: Rates,
        until: f64,
    },
    Racing {
        before: Rates,
        until: f64,
        leads: bool,
    },
    Won {
        before: Rates,
        until: f64,
        led_at: f64,
    },
}

impl Race {
    /// Bytes cost a liar something and gaps do not, so no link is believed to miss more than it brings.
    pub fn received(&mut self, Brought { by_tcp, bytes, missed, round_trip }: Brought) {
        let (span, bytes) = (&mut self.span, bytes as f64);
        span.round_trips += bytes * round_trip;
        if by_tcp {
            span.bytes.tcp += bytes;
        } else {
            span.bytes.udp += bytes;
            span.missed += (bytes / PACKET).min(missed as f64);
        }
    }

    /// A packet has stood in queues for `wait`.
    pub fn waited(&mut self, wait: f64) {
        self.span.unqueued += if wait < NO_QUEUE { 1 } else { -1 };
    }

    /// Whether links to sources should go by TCP.
    pub fn wants_tcp(&self) -> bool {
        !matches!(self.state, State::Clear | State::Lossy { .. })
    }

    /// What UDP can carry, while links have gone by TCP for that reason.
    pub fn udp_ceiling(&self) -> Option<f64> {
        match self.state {
            State::Racing { before, .. } => Some(before.udp),
            State::Won { before, .. } => {
                Some(before.udp * PROBE.0.powi(self.probe.raises).min(PROBE.1))
            }
            _ => None,
        }
    }

    /// A link has moved to TCP. Returns whether that begins the race.
    pub fn on_moved(&mut self, now: f64, round_trip: f64) -> bool {
        let State::Called { before, .. } = self.state else { return false };
        let until = now + RACE_MAX.0.max(RACE_MAX.1 * round_trip);
        self.state = State::Racing { before, until, leads: false };
        true
    }

    /// Call it after counting, and at least once a second.
    pub fn advance(&mut self, now: f64) {
        let Span { since, bytes, missed, round_trips, unqueued } = self.span;
        let (length, total) = (now - since, bytes.udp + bytes.tcp);
        if length < SPAN.0.max(SPAN.1 * round_trips / total.max(1.0))
            || (total / PACKET + missed < SPAN.2 && length < SPAN.3)
        {
            return;
        }
        self.span = Span { since: now, ..Span::default() };
        let rates = Rates { udp: bytes.udp / length, tcp: bytes.tcp / length };
        let is_lossy = is_lossy(bytes.udp, missed);
        self.state = match self.state {
            State::Clear | State::Lossy { .. } if !is_lossy => State::Clear,
            State::Clear => State::Lossy { since, udp: rates.udp },
            State::Lossy { since, udp } => {
                let is_held =
                    rates.udp < GAIN * udp && (unqueued > 0 || now - since > BEHIND_QUEUE);
                let before = Rates { udp: udp.max(rates.udp), ..rates };
                match is_held && now >= self.not_before {
                    true => State::Called { before, until: now + OPENING_MAX },
                    false => State::Lossy { since, udp: rates.udp },
                }
            }
            // One span may hold what a loss had kept back in the one before.
            State::Racing { before, leads: true, .. } if rates.beats(before) => {
                (self.races_lost, self.probe) = (0, Probe { since: now, ..Probe::default() });
                State::Won { before, until: now + TCP_FOR.0, led_at: now }
            }
            State::Racing { before, until, .. } if now < until || rates.beats(before) => {
                State::Racing { before, until, leads: rates.beats(before) }
            }
            State::Called { until, .. } if now < until => self.state,
            State::Called { .. } | State::Racing { .. } => {
                self.not_before = now + PAUSE.2.min(PAUSE.0 * PAUSE.1.powi(self.races_lost));
                self.races_lost += 1;
                State::Clear
            }
            State::Won { before, until, led_at } => {
                let led_at = if rates.udp + rates.tcp > before.udp { now } else { led_at };
                let clean_rate = self.probe.count(now, bytes.udp, missed);
                let has_recovered = clean_rate.is_some_and(|it| it > GAIN * GAIN * before.udp);
                let stays = now < until.min(led_at + TCP_FOR.1) && !has_recovered;
                if stays { State::Won { before, until, led_at } } else { State::Clear }
            }
        };
    }
}

fn is_lossy(bytes: f64, missed: f64) -> bool {
    missed >= LOSSY.1.max(LOSSY.0 * (bytes / PACKET + missed))
}

impl Probe {
    /// Adds a span. Returns UDP's rate, if that ends a second or more in which it has lost little.
    fn count(&mut self, now: f64, bytes: f64, missed: f64) -> Option<f64> {
        (self.bytes, self.missed) = (self.bytes + bytes, self.missed + missed);
        let Self { since, bytes, missed, .. } = *self;
        if now - since < 1.0 || bytes / PACKET + missed < SPAN.2 {
            return None;
        }
        (self.since, self.bytes, self.missed) = (now, 0.0, 0.0);
        if is_lossy(bytes, missed) {
            (self.raises, self.not_before) = (0, now + PROBE.2);
            return None;
        }
        self.raises += i32::from(now >= self.not_before);
        Some(bytes / (now - since))
    }
}

impl Rates {
    /// Whether the host receives much more than `before`, and has TCP to thank.
    fn beats(self, before: Self) -> bool {
        let by_tcp = self.tcp - before.tcp;
        by_tcp.min(by_tcp + self.udp - before.udp) > (GAIN - 1.0) * before.udp
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line in Mbit/s, the share that UDP loses on it, and its queue. Returns when each race
    /// began in ten minutes, and the seconds spent on TCP.
    fn races((udp, tcp): (f64, f64), loss: f64, wait: f64) -> (Vec<u32>, u32) {
        let (mut race, mut began, mut steps_on_tcp) = (Race::default(), Vec::new(), 0);
        for step in 1..6_000 {
            let (now, by_tcp) = (f64::from(step) / 10.0, race.wants_tcp());
            began.extend(race.on_moved(now, 0.04).then_some(step / 10));
            steps_on_tcp += u32::from(by_tcp);
            let bytes = if by_tcp { tcp } else { udp } * 12_500.0;
            let missed = (bytes / PACKET * loss / (1.0 - loss)).round() as usize;
            race.received(Brought { by_tcp, bytes: bytes as usize, missed, round_trip: 0.04 });
            race.waited(wait);
            race.advance(now);
        }
        (began, steps_on_tcp / 10)
    }

    #[test]
    fn a_policer_of_any_rate_is_left_within_a_second_or_so() {
        for (udp, within_s) in [(0.25, 3), (5.0, 0), (500.0, 0)] {
            let (began, on_tcp) = races((udp, 1.5 * udp), 0.3, 0.0);
            assert!(began.len() == 1 && began[0] <= within_s && on_tcp > 590, "{udp}: {began:?}");
        }
    }

    #[test]
    fn a_line_that_is_no_better_by_tcp_is_tried_ever_more_rarely() {
        let (began, on_tcp) = races((20.0, 22.0), 0.15, 0.0);
        assert!(began.len() == 4 && on_tcp < 10, "{began:?}, {on_tcp} s");
    }

    /// The seconds spent on TCP in a minute, beside neighbours that stay on UDP and send all that they may.
    /// UDP passes 3 Mbit/s `until_s`, and then 50.
    fn seconds_on_tcp(until_s: f64) -> usize {
        let mut race = Race::default();
        let step = |step: &u32| {
            let now = f64::from(*step) / 10.0;
            race.on_moved(now, 0.04);
            let sent = race.udp_ceiling().map_or(625_000.0, |it| it / 10.0);
            let bytes = sent.min(if now < until_s { 37_500.0 } else { 625_000.0 });
            let missed = ((sent - bytes) / PACKET) as usize;
            race.received(Brought {
                by_tcp: false,
                bytes: bytes as usize,
                missed,
                round_trip: 0.04,
            });
            let by_tcp = if race.wants_tcp() { 60_000 } else { 0 };
            race.received(Brought { by_tcp: true, bytes: by_tcp, missed: 0, round_trip: 0.04 });
            race.waited(0.0);
            race.advance(now);
            race.wants_tcp()
        };
        (1..600).filter(step).count() / 10
    }

    #[test]
    fn a_won_race_ends_soon_after_udp_has_recovered_and_not_before() {
        assert!((4..=14).contains(&seconds_on_tcp(5.0)));
        assert!(seconds_on_tcp(60.0) >= 58);
    }

    #[test]
    fn noise_starts_no_race_and_a_full_queue_has_time_to_drain() {
        assert_eq!(races((20.0, 100.0), 0.05, 0.0), (vec![], 0));
        assert_eq!(races((20.0, 100.0), 0.3, 0.02).0, [3]);
    }

    #[test]
    fn a_link_that_brings_little_starts_no_race_by_what_it_misses() {
        let mut race = Race::default();
        for step in 1..100 {
            let honest = Brought { by_tcp: false, bytes: 500_000, missed: 0, round_trip: 0.04 };
            race.received(honest);
            race.received(Brought { bytes: 5_000, missed: 100_000, ..honest });
            race.advance(f64::from(step) / 10.0);
            assert!(!race.wants_tcp());
        }
    }
}
