//! How much a player may take from the sources that the studio pays for: origins, seeders, relays
//! and web mirrors. They give only what other players leave it short of.
//!
//! `journal/the-bill.md` has the measurements behind the figures.

/// The part of the patch that is due grows with this power of the time. A straight line would pay
/// for early dips that the swarm makes up by itself. A higher power needs faster sources at the end.
const CURVE: f64 = 1.15;

/// A player counts on this part of its best rate for catching up.
const CATCH_UP: f64 = 0.9;

/// A download that should end at a set time. Any unit of data will do, and times are seconds.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// What was missing at the start.
    pub amount: f64,
    /// From the start until the last block should be here.
    pub span: f64,
}

impl Schedule {
    /// How much of what is `missing` paid sources should give now. It is negative while the
    /// download is ahead, and infinite once the time is up.
    ///
    /// The download falls behind a straight line only as far as it could make up at `best_rate`,
    /// the most that its downlink has been seen to carry.
    pub fn shortfall(self, elapsed: f64, missing: f64, best_rate: f64) -> f64 {
        if elapsed >= self.span {
            return f64::INFINITY;
        }
        let part = elapsed.max(0.0) / self.span.max(f64::MIN_POSITIVE);
        let [straight, curved] = [part, part.powf(CURVE)].map(|due| self.amount * (1.0 - due));
        missing - (best_rate * CATCH_UP * (self.span - elapsed)).min(curved).max(straight)
    }
}

#[cfg(test)]
mod tests;
