//! Hands out more than the total, because senders do not use all that they are given.
//!
//! They start and stop as their other takers allow, and a new cap reaches them a round trip late. So
//! a downlink that is divided exactly stands idle whenever its short queue runs dry. The stretch grows
//! with that idle time, and so lengthens the queue only as far as these senders need.

/// The share of its time that the line may stand idle. Less would cost much queue and gain little.
/// The second figure is for a line that drops packets from such a queue.
const IDLE: (f64, f64) = (0.007, 0.05);
/// The total is stretched by at most this factor. Each second of idleness adds 1 to it.
const MOST: f64 = 1.3;
/// If less than this share of the speed arrives, senders are short, and higher caps would not help.
const BUSY: f64 = 0.75;
/// The stretch then falls by this much in a second.
const FADING: f64 = 0.02;
/// It also falls with a queue over the first figure: in a second, by so many times the excess.
const LONG_QUEUE: (f64, f64) = (0.03, 5.0);
/// Under this speed, links that only chatter can take up so much of the division that the total is never
/// used, and no higher speed is ever proven. So while the queue is empty and a link is at its cap, the
/// stretch grows by the second factor in each second, up to the third.
const CHATTER: (f64, f64, f64) = (125e3, 1.5, 4.0);

/// How one round was used.
#[derive(Clone, Copy, Debug)]
pub(super) struct Use {
    pub(super) seconds: f64,
    /// Those of them in which the line stood idle, though we wanted more.
    pub(super) idle: f64,
    pub(super) queue: f64,
    /// The share of the line's speed that has lately arrived.
    pub(super) busy: f64,
    /// Whether a link would send more under a higher cap.
    pub(super) is_capped: bool,
    /// Whether the line's queue is known to drop packets.
    pub(super) drops: bool,
}

/// The factor by which the total is stretched.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch(pub(super) f64);

impl Default for Stretch {
    fn default() -> Self {
        Self(1.0)
    }
}

impl Stretch {
    pub(super) fn is_chatter_heavy(speed: f64) -> bool {
        speed < CHATTER.0
    }

    /// For a line whose speed is known.
    pub(super) fn follow_idleness(&mut self, round: Use) {
        let Use { seconds, idle, queue, busy, is_capped, drops } = round;
        let forgiven = seconds * if drops { IDLE.1 } else { IDLE.0 };
        let step = if is_capped && busy > BUSY { idle - forgiven } else { -FADING * seconds };
        let relief = (queue - LONG_QUEUE.0).max(0.0) * LONG_QUEUE.1 * seconds;
        self.0 = (self.0 + step - relief).clamp(1.0, MOST);
    }

    /// For a line on which chatter is heavy, and whose queue is empty.
    pub(super) fn outgrow_chatter(&mut self, round: Use) {
        if round.is_capped {
            self.0 = CHATTER.2.min(self.0 * CHATTER.1.powf(round.seconds));
        }
    }
}
