//! One link's frames on their way out, cut into chunks at the pacer's word.

use std::{
    collections::VecDeque,
    pin::pin,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use iroh::endpoint::{Connection, SendStream};

use crate::{Lane, wire::Header};

/// Bytes that may wait in each lane, besides one frame of any size. Evidence has room for a
/// suspect block from every neighbour at once, Bulk for a few batches of the largest blocks.
const QUEUED_BYTES_MAX: [usize; 3] = [1 << 20, 16 << 20, 16 << 20];
/// What a queued frame costs besides its bytes, so that empty frames are not free.
const FRAME_OVERHEAD: usize = 64;
/// A link gets no further chunk while QUIC holds more than this unsent. That keeps `Sent` and the
/// chunks' times close to the wire when the link's own window is the limit.
const UNSENT_MAX: u64 = 3_000;
/// A neighbour that takes nothing from a lane for this long only pins our memory.
const STALL_MAX: Duration = Duration::from_secs(15);

pub(crate) struct Outbox {
    connection: Connection,
    lanes: [Queue; 3],
    /// An estimate of what QUIC has been given and has not sent.
    unsent: u64,
    /// QUIC's count of bytes sent, when `unsent` was last brought up to date.
    transmitted: u64,
}

#[derive(Default)]
struct Queue {
    stream: Option<SendStream>,
    frames: VecDeque<Bytes>,
    /// The cost of `frames`.
    queued: usize,
    /// Bytes of the first frame already cut into chunks.
    offset: usize,
    /// A chunk's header and payload, as far as flow control has kept them from QUIC.
    held: [Bytes; 2],
    blocked_since: Option<Instant>,
}

/// A chunk that left the queue.
pub(crate) struct Cut {
    pub(crate) stream_bytes: usize,
    pub(crate) ends_frame: bool,
}

/// Whether a lane can take a chunk.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    Ready,
    /// Not yet: flow control or the congestion window is in the way.
    Blocked,
    /// Blocked for too long; the link should be closed.
    Stalled,
}

impl Outbox {
    pub(crate) fn new(connection: Connection) -> Self {
        Self { connection, lanes: Default::default(), unsent: 0, transmitted: 0 }
    }

    pub(crate) fn connection(&self) -> &Connection {
        &self.connection
    }

    pub(crate) fn queued(&self, lane: Lane) -> usize {
        self.lanes[lane as usize].queued
    }

    /// Whether all of the lane's frames are in QUIC's hands.
    pub(crate) fn is_empty(&self, lane: Lane) -> bool {
        let queue = &self.lanes[lane as usize];
        queue.frames.is_empty() && queue.held.iter().all(Bytes::is_empty)
    }

    /// When the lane is full, hands the frame back.
    pub(crate) fn push(&mut self, lane: Lane, frame: Bytes) -> Result<(), Bytes> {
        let queue = &mut self.lanes[lane as usize];
        if queue.queued > QUEUED_BYTES_MAX[lane as usize] {
            return Err(frame);
        }
        queue.queued += frame.len() + FRAME_OVERHEAD;
        queue.frames.push_back(frame);
        Ok(())
    }

    /// Hands QUIC what is held from the last chunk, and says whether another may follow.
    pub(crate) fn readiness(&mut self, lane: Lane, now: Instant, cx: &mut Context) -> Readiness {
        let ready = self.lanes[lane as usize].write_held(cx)
            && (lane != Lane::Bulk || self.update_unsent() <= UNSENT_MAX);
        let blocked_since = &mut self.lanes[lane as usize].blocked_since;
        if ready {
            *blocked_since = None;
            Readiness::Ready
        } else if now - *blocked_since.get_or_insert(now) < STALL_MAX {
            Readiness::Blocked
        } else {
            Readiness::Stalled
        }
    }

    fn update_unsent(&mut self) -> u64 {
        // This counts headers too, so the estimate errs low and always returns to zero.
        let transmitted = self.connection.stats().udp_tx.bytes;
        self.unsent = self.unsent.saturating_sub(transmitted.saturating_sub(self.transmitted));
        self.transmitted = transmitted;
        self.unsent
    }

    /// Sends a chunk of at most `size` bytes, header included, on a lane that is ready. With no
    /// frame waiting, the header goes alone.
    pub(crate) fn cut(&mut self, lane: Lane, header: Header, size: usize, cx: &mut Context) -> Cut {
        let queue = &mut self.lanes[lane as usize];
        let mut head = BytesMut::with_capacity(1 + Header::LEN_MAX);
        if queue.stream.is_none() {
            queue.stream = open(&self.connection, lane, cx);
            head.extend_from_slice(&[lane as u8]);
        }
        let (payload, frame_len, ends_frame) = queue.next_piece(size - Header::LEN_MAX);
        Header { len: payload.len() as u16, frame_len, ..header }.encode(&mut head);
        let stream_bytes = head.len() + payload.len();
        queue.held = [head.freeze(), payload];
        queue.write_held(cx);
        if lane == Lane::Bulk {
            self.unsent += stream_bytes as u64;
        }
        Cut { stream_bytes, ends_frame }
    }

    /// Sends what is left of Control, and waits until the neighbour has acknowledged it.
    pub(crate) async fn flush_control(&mut self, header: Header) -> Option<()> {
        let lane = Lane::Control;
        std::future::poll_fn(|cx| {
            while self.lanes[lane as usize].write_held(cx) {
                if self.is_empty(lane) {
                    return Poll::Ready(());
                }
                self.cut(lane, header, u16::MAX.into(), cx);
            }
            Poll::Pending
        })
        .await;
        let stream = self.lanes[lane as usize].stream.as_mut()?;
        stream.finish().ok()?;
        stream.stopped().await.ok().map(drop)
    }
}

/// An honest neighbour allows a stream for each lane from the start. With any other the lane has
/// no stream, and stalls.
fn open(connection: &Connection, lane: Lane, cx: &mut Context) -> Option<SendStream> {
    let Poll::Ready(Ok(stream)) = pin!(connection.open_uni()).poll(cx) else { return None };
    stream.set_priority(-(lane as i32)).ok()?;
    Some(stream)
}

impl Queue {
    /// The next bytes of the first frame, its length if they start it, and whether they end it.
    fn next_piece(&mut self, len_max: usize) -> (Bytes, Option<u32>, bool) {
        let Some(frame) = self.frames.front() else { return (Bytes::new(), None, false) };
        let end = frame.len().min(self.offset + len_max);
        let piece = frame.slice(self.offset..end);
        let frame_len = (self.offset == 0).then_some(frame.len() as u32);
        let ends_frame = end == frame.len();
        self.offset = end;
        if ends_frame {
            self.queued -= frame.len() + FRAME_OVERHEAD;
            self.frames.pop_front();
            self.offset = 0;
        }
        (piece, frame_len, ends_frame)
    }

    /// Whether QUIC has taken everything held.
    fn write_held(&mut self, cx: &mut Context) -> bool {
        while self.held.iter().any(|bytes| !bytes.is_empty()) {
            let Some(stream) = &mut self.stream else { return false };
            let mut held = &mut self.held[..];
            // An error means that the link is closing or the neighbour refuses the lane. Closing
            // here could lose its goodbye, so the lane is left to stall.
            if !matches!(pin!(stream.write_many_chunks(&mut held)).poll(cx), Poll::Ready(Ok(_))) {
                return false;
            }
        }
        true
    }
}
