//! Tells a packet that is lost from one that is only late.

/// A packet is lost once one that was sent this many later has arrived.
const REORDERING_MAX: u32 = 3;
/// Or once it has been overtaken, and this share of the round trip has passed besides the whole.
const PATIENCE: f64 = 1.0 / 8.0;

/// What a path has shown of its packets' order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reordering {}

impl Reordering {
    /// Whether a packet is lost at once, since one has arrived that was sent so many `later`.
    pub fn rules_out(&self, later: u32) -> bool {
        later >= REORDERING_MAX
    }

    /// How long after it was sent a packet that has been overtaken is lost.
    pub fn patience(&self, round_trip: f64) -> f64 {
        round_trip * (1.0 + PATIENCE)
    }
}
