//! Tells a link's jitter from a queue.
//!
//! A queue changes by degrees, so one packet waits about as long as the last. Jitter is as likely to
//! add nothing to the next packet as it is to add the most.

/// The step from one wait to the next is judged by the median of so many.
const STEPS: usize = 15;
/// Jitter reaches about this many times as far as its median step.
const REACH: f64 = 3.4;
/// The most that is put down to jitter.
const JITTER_MAX: f64 = 0.1;
/// Packets that follow each other closely wait alike, since none overtakes. So what a quieter moment
/// has shown fades only over so many seconds.
const MEMORY: f64 = 300.0;
/// And over so many lost packets. A buffer that is shorter than the jitter would otherwise never seem full.
const LOSSES: f64 = 4.0;

/// One link's.
#[derive(Debug, Default)]
pub(super) struct Jitter {
    last: Option<f64>,
    steps: Vec<f64>,
    reach: Option<f64>,
}

impl Jitter {
    /// Steps of up to `explained` come from our own packets.
    pub(super) fn observe(&mut self, wait: f64, explained: f64) {
        self.steps.extend(self.last.replace(wait).map(|last| (wait - last).abs()));
        if self.steps.len() == STEPS {
            let median = *self.steps.select_nth_unstable_by(STEPS / 2, f64::total_cmp).1;
            let shown = (REACH * (median - explained)).min(JITTER_MAX);
            self.reach = Some(self.reach.unwrap_or(0.0).max(shown));
            self.steps.clear();
        }
    }

    pub(super) fn age(&mut self, seconds: f64, lost_packets: f64) {
        self.reach = self.reach.map(|it| it * (-seconds / MEMORY - lost_packets / LOSSES).exp());
    }

    /// The most that it adds to a wait.
    pub(super) fn reach(&self) -> Option<f64> {
        self.reach
    }
}
