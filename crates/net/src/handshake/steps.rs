//! When a caller sends, and how long each datagram is. There is no TLS here, so the simulator can
//! take the very same steps on its own clock.

use std::time::Duration;

use patchswarm_pacing::Reading;

use super::datagram::PADDED_LEN;

/// How long either end waits for a handshake, not counting the round trip that brings the cookie.
/// There are always other peers to dial.
pub const HANDSHAKE_MAX: Duration = Duration::from_secs(3);
/// The pause after the first call, when nothing is known of the path. Later ones are twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(400);
/// The shortest first pause once the round trip is known.
const PAUSE_MIN: Duration = Duration::from_millis(200);
/// A callee that sends new cookies without end gets only so many calls for them.
const CALLS_MAX: usize = 12;
/// And by UDP only so many that are padded, as does one that ignores its own cookie.
const PADDED_CALLS_MAX: u8 = 4;

/// A datagram of a handshake that succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A call by UDP that has no cookie yet. It is short, since most such calls go to dead addresses.
    UnprovedCall,
    /// The first repeat of that. Only a padded call is answered by a callee of another version, or by
    /// one whose limit on uploads is spent on forged calls.
    PaddedUnprovedCall,
    /// The answer to either.
    Cookie,
    /// A call with its cookie, or by TCP.
    Call,
    /// The callee's flight.
    Answer,
    /// The caller's last flight.
    Finish,
}

/// The times of one handshake's calls.
pub struct Calls<T> {
    by_udp: bool,
    is_proved: bool,
    padded: u8,
    /// When each call was sent, by its count.
    sent_at: Vec<T>,
    round_trip: Option<Duration>,
    repeats: Repeats<T>,
}

/// When to send the same again, and when to stop.
pub struct Repeats<T> {
    due: T,
    pause: Duration,
    pause_max: Duration,
    ends_at: T,
}

impl Step {
    /// The datagram's length, in a swarm whose name has the usual 45 bytes.
    pub const fn datagram_len(self, by_udp: bool) -> usize {
        match self {
            Self::PaddedUnprovedCall => PADDED_LEN,
            Self::Call | Self::Answer if by_udp => PADDED_LEN,
            Self::UnprovedCall | Self::Call => 264,
            Self::Cookie => 24,
            Self::Answer => 421,
            Self::Finish => 211,
        }
    }
}

impl<T: Reading> Calls<T> {
    /// The first is due at once.
    pub fn new(by_udp: bool, now: T) -> Self {
        let repeats = Repeats::new(None, now + HANDSHAKE_MAX, now);
        Self {
            by_udp,
            is_proved: !by_udp,
            padded: 0,
            sent_at: Vec::new(),
            round_trip: None,
            repeats,
        }
    }

    /// When the next call is due, or the handshake is over.
    pub fn deadline(&self) -> T {
        self.repeats.due.min(self.repeats.ends_at)
    }

    /// Whether the caller has waited for long enough.
    pub fn is_over(&self, now: T) -> bool {
        now >= self.repeats.ends_at
    }

    /// The call to send now, if any, and its count.
    pub fn take(&mut self, now: T) -> Option<(Step, u8)> {
        self.repeats.take(now).filter(|()| self.sent_at.len() < CALLS_MAX)?;
        let count = self.sent_at.len() as u8;
        let step = match count {
            _ if self.is_proved => Step::Call,
            1 => Step::PaddedUnprovedCall,
            _ => Step::UnprovedCall,
        };
        if self.is_padded(step) {
            self.padded = Some(self.padded + 1).filter(|&it| it <= PADDED_CALLS_MAX)?;
        }
        self.sent_at.push(now);
        Some((step, count))
    }

    pub(super) fn is_padded(&self, step: Step) -> bool {
        step.datagram_len(self.by_udp) == PADDED_LEN
    }

    /// The round trip that a reply to this call shows. `None` if no such call was sent.
    pub fn round_trip(&self, count: u8, now: T) -> Option<Duration> {
        // An answer may have waited for its turn at the callee, which a cookie never does.
        let most = self.round_trip.unwrap_or(Duration::MAX);
        self.sent_at.get(usize::from(count)).map(|&sent_at| (now - sent_at).min(most))
    }

    /// A new cookie has come, so another call is due at once.
    pub fn on_cookie(&mut self, round_trip: Duration, now: T) {
        let extra = if self.round_trip.is_none() { round_trip } else { Duration::ZERO };
        (self.is_proved, self.round_trip) = (true, Some(round_trip));
        self.repeats = Repeats::new(self.round_trip, self.repeats.ends_at + extra, now);
    }

    /// Whether calls now prove the caller's address.
    pub fn is_proved(&self) -> bool {
        self.is_proved
    }
}

impl<T: Reading> Repeats<T> {
    /// For a last flight. The first is due at once.
    pub fn of_last_flight(round_trip: Duration, now: T) -> Self {
        Self::new(Some(round_trip), now + HANDSHAKE_MAX, now)
    }

    fn new(round_trip: Option<Duration>, ends_at: T, now: T) -> Self {
        let pause = round_trip.map_or(FIRST_PAUSE, |it| PAUSE_MIN.max(it * 5 / 2));
        Self { due: now, pause, pause_max: pause.max(2 * FIRST_PAUSE), ends_at }
    }

    /// When the next is due. `None` once the other end will have given up.
    pub fn deadline(&self, now: T) -> Option<T> {
        (self.due.max(now) < self.ends_at).then_some(self.due)
    }

    /// `Some` if one is due, which then counts as sent.
    pub fn take(&mut self, now: T) -> Option<()> {
        (self.due <= now && now < self.ends_at).then(|| {
            self.due = now + self.pause;
            self.pause = self.pause_max.min(2 * self.pause);
        })
    }
}
