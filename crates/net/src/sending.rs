//! Runs a pacer, and seals and sends what it writes.
//!
//! The pacer only decides and keeps accounts. Payloads are copied, sealed and sent with no lock held, so
//! that another thread that has a frame for the pacer seldom waits.

use std::{sync::Arc, time::Instant};

use crate::{
    lines::Place,
    pacer::Outgoing,
    path::Path,
    socket::{Form, Sockets, TooLarge},
    transport::Transport,
};

/// A packet loop's end of one line.
pub(crate) struct Sender {
    place: Arc<Place>,
    /// When to pump again unless the bell rings. `None` if that is at once.
    due: Option<Instant>,
    out: Vec<Outgoing>,
    /// One batch's sealed packets. It stays in the processor's cache.
    buffer: Vec<u8>,
}

impl Sender {
    pub(crate) fn new(place: Arc<Place>) -> Self {
        Self { place, due: None, out: Vec::new(), buffer: Vec::new() }
    }

    /// Sends what may go now, and returns whether there was any. See [`Pacer::pump`](crate::pacer::Pacer::pump).
    pub(crate) fn send(&mut self, ways: (&Transport, &Sockets), read_until: Instant) -> bool {
        if self.place.bell().answer() || self.due.is_none_or(|at| at <= Instant::now()) {
            self.due = self.place.pacer().pump(Instant::now(), read_until, &mut self.out);
        }
        let has_sent = !self.out.is_empty();
        for it in self.out.drain(..) {
            if let Some(TooLarge(len)) = send(ways, &it, &mut self.buffer) {
                self.place.pacer().on_too_large(it.link, len);
            }
        }
        has_sent
    }

    pub(crate) fn has_more(&self) -> bool {
        self.due.is_none()
    }

    pub(crate) fn due(&self) -> Instant {
        self.due.unwrap_or_else(Instant::now)
    }

    pub(crate) fn has_message(&self) -> bool {
        self.place.bell().has_message()
    }

    pub(crate) fn is_rung(&self) -> bool {
        self.place.bell().is_rung()
    }
}

/// What goes by plain UDP leaves by these `sockets`.
pub(crate) fn send(
    (transport, sockets): (&Transport, &Sockets),
    outgoing: &Outgoing,
    buffer: &mut Vec<u8>,
) -> Option<TooLarge> {
    outgoing.batch.seal_into(buffer);
    let Outgoing { path, batch, .. } = outgoing;
    let form = Form { each_len: batch.packet_len(), allows_marks: batch.allows_marks };
    buffer.chunks(batch.run_len()).find_map(|run| match **path {
        Path::Udp { .. } => sockets.send(path, run, form),
        _ => transport.send_all(path, run, form),
    })
}
