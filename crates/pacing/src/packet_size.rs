//! Finds how large a path's packets may be, as in RFC 8899, and whether they may go in batches.
//!
//! Some overlays drop what the system sends as one batch. So a link starts with lone packets of the
//! size that its handshake has shown to pass, and only probes try more. The first tries the most of
//! both, which a clean path then has after one round trip. A path can also change. A wrong suspicion
//! of that costs only a probe, so a few losses are enough for one.

/// UDP payloads: what the handshake has shown to pass, then what common tunnels, IPv6 over
/// PPPoE, IPv6, PPPoE and Ethernet allow.
const SIZES: [usize; 8] = [1200, 1332, 1372, 1392, 1432, 1452, 1464, 1472];
/// The payloads of a probe's batch in all: more than any one packet, with room for a second.
const BATCH_LEN: usize = 1504;
/// A kind of packet is given up once so many are lost that were sent after the last which arrived.
const STRIKES_MAX: u8 = 3;
/// Seconds until what has failed is first tried again. The pause doubles up to the most.
const PROBE_PAUSE: (f64, f64) = (0.5, 60.0);

/// What a path may hold against a packet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// Its UDP payload.
    pub len: usize,
    /// Whether it follows another in a batch.
    pub is_batched: bool,
}

/// A padded packet, and perhaps another in the same batch. [`PacketSize::on_probed`] must hear of each that tries something.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The first one's UDP payload.
    pub len: usize,
    /// Whether it tries that size. Otherwise it only leads the batch.
    pub tries_size: bool,
    /// The UDP payload of a packet that tries a batch.
    pub follower: Option<usize>,
}

/// The size of one path's packets.
#[derive(Debug)]
pub struct PacketSize {
    /// Positions in [`SIZES`]: the present one, the lowest that is thought not to pass, and the
    /// highest for this kind of path.
    step: usize,
    too_large: usize,
    top: usize,
    may_batch: bool,
    large: Trial,
    batches: Trial,
}

/// The evidence on one kind of packet.
#[derive(Debug)]
struct Trial {
    /// Losses of packets that were sent up to this time say nothing.
    settled_at: f64,
    strikes: u8,
    /// Absent while a probe is in flight.
    probe_at: Option<f64>,
    pause: f64,
}

impl PacketSize {
    /// For a kind of path that carries UDP payloads of at `most` this length.
    pub fn new(most: usize) -> Self {
        let top = SIZES.iter().rposition(|&size| size <= most).unwrap_or(0);
        let [large, batches] = [(); 2].map(|()| Trial::new());
        Self { step: 0, too_large: top + 1, top, may_batch: false, large, batches }
    }

    /// The UDP payload of a full packet.
    pub fn get(&self) -> usize {
        SIZES[self.step]
    }

    /// Whether the system may be given several packets as one.
    pub fn may_batch(&self) -> bool {
        self.may_batch
    }

    /// A packet that was `sent` then has arrived.
    pub fn on_delivered(&mut self, packet: Shape, sent: f64) {
        if packet.len >= self.get() {
            self.large.settle(sent);
        }
        if packet.is_batched {
            self.batches.settle(sent);
        }
    }

    /// A later packet has got through, and this one has not.
    pub fn on_lost(&mut self, packet: Shape, sent: f64, now: f64) {
        if (SIZES[0] + 1..=self.get()).contains(&packet.len) && self.large.strike(sent) {
            (self.step, self.too_large) = (0, self.top + 1);
            self.large.reopen(now);
        }
        if packet.is_batched && self.may_batch && self.batches.strike(sent) {
            self.may_batch = false;
            self.batches.reopen(now);
        }
    }

    /// The system would not send a packet of this length.
    pub fn on_too_large(&mut self, len: usize, now: f64) {
        if (SIZES[0] + 1..=self.get()).contains(&len) {
            (self.step, self.too_large) = (0, SIZES.partition_point(|&size| size < len));
            self.large.reopen(now);
        }
    }

    /// What to try, if it is time.
    pub fn take_probe(&mut self, now: f64) -> Option<Probe> {
        let tries_size = self.step < self.top && self.large.take_probe(now);
        let tries_batch = !self.may_batch && self.batches.take_probe(now);
        let len = SIZES[match self.too_large {
            _ if !tries_size => 0,
            it if it > self.top => self.top,
            it => self.step.midpoint(it).max(self.step + 1),
        }];
        let follower = tries_batch.then_some(BATCH_LEN - len);
        (tries_size || tries_batch).then_some(Probe { len, tries_size, follower })
    }

    /// A probe has arrived, or is lost.
    pub fn on_probed(&mut self, probe: Shape, has_passed: bool, now: f64) {
        if probe.is_batched {
            self.may_batch = has_passed;
            return self.batches.on_probed(!has_passed, now);
        }
        let step = SIZES.partition_point(|&size| size < probe.len);
        if !has_passed {
            self.too_large = self.too_large.min(step);
        } else if step > self.step {
            // If it had failed before, that was by chance, or the path has widened.
            self.too_large = if step < self.too_large { self.too_large } else { self.top + 1 };
            self.step = step;
        }
        self.large.on_probed(self.too_large <= self.step + 1, now);
    }
}

impl Trial {
    fn new() -> Self {
        Self { settled_at: f64::MIN, strikes: 0, probe_at: Some(f64::MIN), pause: PROBE_PAUSE.0 }
    }

    fn settle(&mut self, at: f64) {
        if at > self.settled_at {
            (self.settled_at, self.strikes) = (at, 0);
        }
    }

    /// Returns whether that was the last.
    fn strike(&mut self, sent: f64) -> bool {
        self.strikes += u8::from(sent > self.settled_at);
        self.strikes >= STRIKES_MAX
    }

    fn reopen(&mut self, now: f64) {
        let probe_at = self.probe_at.and(Some(now));
        *self = Self { settled_at: now, probe_at, ..Self::new() };
    }

    fn take_probe(&mut self, now: f64) -> bool {
        self.probe_at.take_if(|at| *at <= now).is_some()
    }

    fn on_probed(&mut self, is_search_over: bool, now: f64) {
        self.settle(now);
        self.probe_at = Some(if is_search_over { now + self.pause } else { now });
        if is_search_over {
            self.pause = PROBE_PAUSE.1.min(self.pause * 2.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Probes for as long as any is due, and returns how many that took.
    fn search(size: &mut PacketSize, passes: usize, now: f64) -> usize {
        let mut probes = 0;
        while let Some(probe) = size.take_probe(now) {
            size.on_probed(Shape { len: probe.len, is_batched: false }, probe.len <= passes, now);
            probe
                .follower
                .inspect(|&len| size.on_probed(Shape { len, is_batched: true }, true, now));
            probes += 1;
        }
        probes
    }

    #[test]
    fn a_clean_path_takes_one_probe_and_any_other_at_most_four() {
        for passes in 1200..=1472 {
            let mut size = PacketSize::new(1472);
            let probes = search(&mut size, passes, 0.0);
            assert!(probes <= if passes == 1472 { 1 } else { 4 }, "{passes}: {probes}");
            assert_eq!(Some(size.get()), SIZES.into_iter().rfind(|&it| it <= passes));
            let later: usize = (1..=600).map(|now| search(&mut size, passes, now.into())).sum();
            assert!(later <= 16, "{later} probes in ten minutes");
        }
    }

    #[test]
    fn probes_that_were_lost_by_chance_are_made_up_for() {
        let mut size = PacketSize::new(1472);
        search(&mut size, 0, 0.0);
        assert_eq!((search(&mut size, 1472, PROBE_PAUSE.0), size.get()), (2, 1472));
    }

    #[test]
    fn losses_among_packets_that_arrive_change_nothing() {
        let (mut size, full) = (PacketSize::new(1472), Shape { len: 1472, is_batched: true });
        search(&mut size, 1472, 0.0);
        size.on_delivered(full, 2.0);
        (0..100).for_each(|_| size.on_lost(full, 1.0, 3.0));
        assert_eq!((size.get(), size.may_batch()), (1472, true));
    }
}
