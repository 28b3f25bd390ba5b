//! Trial: where a downlink's time goes.
use super::packet::{Body, Packet, Signal};
use crate::time::Nanos;
use patchswarm_protocol::wire::Lane;

#[derive(Default)]
pub(super) struct Probe {
    pub(super) name: String,
    pub(super) born: Nanos,
    pub(super) mbit: f64,
    /// Per 100 ms: bulk, headers of bulk, control, evidence, acks, others, lost.
    slots: Vec<[f64; 7]>,
    pings: Vec<u32>,
    first: Nanos,
    last: Nanos,
}

impl Probe {
    pub(super) fn take(&mut self, packet: &Packet, queue: Nanos, at: Nanos) {
        let slot = ((at - self.born) / 100_000_000) as usize;
        if self.slots.len() <= slot { self.slots.resize(slot + 1, [0.0; 7]); }
        while self.born + self.pings.len() as u64 * 10_000_000 < at {
            let back = at - (self.born + self.pings.len() as u64 * 10_000_000);
            self.pings.push((if queue > 0 { queue + back } else { 0 } / 1000) as u32);
        }
        let (slot, len) = (&mut self.slots[slot], packet.wire_len as f64);
        match &packet.body {
            Body::OnLink(_, _, Signal::Chunk(chunk)) if chunk.lane == Lane::Bulk => {
                let sent = super::packet::with_headers(chunk.len) as f64;
                slot[0] += len * chunk.len as f64 / sent;
                slot[1] += len * (1.0 - chunk.len as f64 / sent);
                slot[6] += sent - len;
                if self.first == 0 { self.first = at; }
                self.last = at;
            }
            Body::OnLink(_, _, Signal::Chunk(chunk)) if chunk.lane == Lane::Control => slot[2] += len,
            Body::OnLink(_, _, Signal::Chunk(_)) => slot[3] += len,
            Body::OnLink(_, _, Signal::Empty) => slot[4] += len,
            _ => slot[5] += len,
        }
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        let Ok(path) = std::env::var("PROBE") else { return };
        if self.first == 0 { return }
        let n = ((self.last - self.born) / 100_000_000) as usize + 1;
        let s = 8e-6 / self.mbit;
        let sums: Vec<f64> = (0..7).map(|k| self.slots[..n].iter().map(|it| it[k] * s).sum()).collect();
        let idle: Vec<f64> = self.slots[..n].iter().map(|it| ((0.1 - it[..6].iter().sum::<f64>() * s) * 1e3).round() / 1e3).collect();
        let mut pings = self.pings[..(n * 10).min(self.pings.len())].to_vec();
        pings.sort();
        let p = |q: f64| pings[(pings.len() as f64 * q) as usize] as f64 / 1e3;
        let line = format!("{{\"name\":\"{}\",\"born\":{},\"first\":{},\"last\":{},\"sums\":{sums:?},\"ping\":[{},{}],\"idle\":{idle:?}}}\n",
            self.name, self.born as f64 / 1e9, (self.first - self.born) as f64 / 1e9, (self.last - self.born) as f64 / 1e9, p(0.5), p(0.99));
        std::io::Write::write_all(&mut std::fs::File::options().create(true).append(true).open(path).unwrap(), line.as_bytes()).unwrap();
    }
}
