//! Tells a packet that is lost from one that is only late, and learns the difference as RACK does (RFC 8985).

/// Until the path has reordered, a packet is lost once one that was sent this many later has arrived.
const REORDERING_MAX: u32 = 3;
/// Or once it has been overtaken, and this share of the round trip has passed besides the whole.
const PATIENCE: f64 = 1.0 / 8.0;
/// So many times the lateness that has been seen is waited for as well.
const MARGIN: f64 = 1.25;
/// Lateness counts up to a round trip or so many seconds, whichever is longer, since every repair waits for it.
const LATENESS_MAX: f64 = 0.1;
/// Seconds in which it fades by a factor of e. After so long with no late packet it is forgotten.
const MEMORY: f64 = 10.0;

/// What a path has shown of its packets' order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reordering {
    /// When a packet last came late, and the longest that any has lately taken beyond the round trip.
    late: Option<(f64, f64)>,
}

impl Reordering {
    /// Whether a packet is lost at once, since one has arrived that was sent so many `later`.
    pub fn rules_out(&self, later: u32) -> bool {
        self.late.is_none() && later >= REORDERING_MAX
    }

    /// How long after it was sent a packet that has been overtaken is lost.
    pub fn patience(&self, round_trip: f64) -> f64 {
        round_trip * (1.0 + PATIENCE) + self.late.map_or(0.0, |(_, lateness)| MARGIN * lateness)
    }

    /// How long after it was sent a packet can still teach anything by arriving.
    pub fn horizon(round_trip: f64) -> f64 {
        2.0 * (round_trip + LATENESS_MAX)
    }

    /// A packet that had been overtaken was acknowledged at this `age`.
    pub fn on_late(&mut self, now: f64, age: f64, round_trip: f64) {
        let faded = self.late.map_or(0.0, |(at, lateness)| lateness * ((at - now) / MEMORY).exp());
        self.late = Some((now, faded.max((age - round_trip).min(round_trip.max(LATENESS_MAX)))));
    }

    /// Call it before judging packets.
    pub fn advance(&mut self, now: f64) {
        self.late.take_if(|(at, _)| now - *at > MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_is_waited_for_within_a_limit_and_then_forgotten() {
        let mut path = Reordering::default();
        assert!(path.rules_out(3) && path.patience(0.03) < 0.04);
        path.on_late(0.0, 0.05, 0.03);
        path.on_late(0.1, 0.031, 0.03);
        assert!(!path.rules_out(1000) && path.patience(0.03) > 0.05);
        path.on_late(1.0, 60.0, 0.03);
        path.advance(2.0);
        assert!((0.1..0.2).contains(&path.patience(0.03)));
        path.advance(2.0 + MEMORY);
        assert!(path.rules_out(3) && path.patience(0.03) < 0.04);
    }
}
