//! A TCP download under CUBIC, after RFC 9438. Its window is counted in packets.

use std::collections::VecDeque;

/// What is left of the window after a loss.
const BETA: f64 = 0.7;
/// The scale of the curve by which it returns.
const C: f64 = 0.4;
/// Its growth in a round trip where Reno would be faster than the curve.
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

pub(crate) struct Cubic {
    round_trip: f64,
    window: f64,
    /// When the window was last cut, and its size before that.
    cut: Option<(f64, f64)>,
    reno: f64,
    /// For each packet: when it was sent, when the sender learns its fate, and whether it was lost.
    flight: VecDeque<(f64, f64, bool)>,
}

impl Cubic {
    pub(crate) fn new(round_trip: f64) -> Self {
        Self { round_trip, window: 10.0, cut: None, reno: 0.0, flight: VecDeque::new() }
    }

    /// The packets that the window has room for.
    pub(crate) fn send(&mut self, now: f64) -> u32 {
        while let Some((sent, _, is_lost)) = self.flight.pop_front_if(|it| it.1 <= now) {
            match self.cut {
                _ if is_lost && self.cut.is_none_or(|(at, _)| sent > at) => {
                    self.cut = Some((now, self.window));
                    self.window = (BETA * self.window).max(2.0);
                    self.reno = self.window;
                }
                _ if is_lost => {}
                None => self.window += 1.0,
                Some((at, before)) => {
                    let regained_at = at + (before * (1.0 - BETA) / C).cbrt();
                    let curve = before + C * (now - regained_at).powi(3);
                    self.reno += ALPHA / self.window;
                    self.window = curve.max(self.reno).clamp(self.window, self.window + 0.5);
                }
            }
        }
        (self.window as u32).saturating_sub(self.flight.len() as u32)
    }

    pub(crate) fn sent(&mut self, now: f64, queue: f64, is_lost: bool) {
        self.flight.push_back((now, now + queue + self.round_trip, is_lost));
    }
}
