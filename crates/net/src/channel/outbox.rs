//! One lane's frames on their way out. Each is kept until all its pieces are acknowledged.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use patchswarm_pacing::Lane;

use crate::wire::{FIRST_CREDIT, FRAMES_AHEAD_MAX, Piece, frame_cost};

/// Bytes that may wait in each lane, besides one frame of any size. Evidence has room for a
/// suspect block from every neighbour at once, Bulk for a few batches of the largest blocks.
const QUEUED_BYTES_MAX: [usize; 3] = [1 << 20, 16 << 20, 40 << 20];
/// A neighbour that takes nothing from a lane for this long only pins our memory.
const STALL_MAX: Duration = Duration::from_secs(15);
/// A piece that has been lost more often than this waits so long before each further try. Lost
/// pieces go ahead of other links' frames, and a neighbour can call them lost as fast as it likes.
const PROMPT_TRIES: (u8, Duration) = (8, Duration::from_millis(500));

/// Names a piece.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub(super) lane: Lane,
    frame: u32,
    start: u32,
    end: u32,
    losses: u8,
}

#[derive(Debug)]
pub(super) struct Outbox {
    lane: Lane,
    /// Frames that have not begun to leave, and their cost.
    waiting: VecDeque<[Bytes; 2]>,
    queued: usize,
    /// The frames since the oldest that is not acknowledged, its number, and the cost of those kept.
    begun: VecDeque<Frame>,
    oldest: u32,
    held: usize,
    /// Pieces to send again, and those that wait until a time for that.
    lost: VecDeque<Span>,
    resting: VecDeque<(Instant, Span)>,
    /// What all begun frames have cost, and the neighbour's limit on that.
    spent: u64,
    credit: u64,
    blocked_since: Option<Instant>,
}

#[derive(Debug)]
struct Frame {
    /// No piece spans both parts. They are empty once the frame is acknowledged.
    parts: [Bytes; 2],
    /// How much has been cut into pieces, and when the last of it was.
    cut: u32,
    ended_at: Option<Instant>,
    /// Pieces in flight or lost. Each byte is in one at most.
    pieces: u32,
}

impl Outbox {
    pub(super) fn new(lane: Lane) -> Self {
        let (waiting, queued, begun, oldest, held, lost, spent, blocked_since) = Default::default();
        let (credit, resting) = (FIRST_CREDIT as u64, VecDeque::new());
        Self {
            lane,
            waiting,
            queued,
            begun,
            oldest,
            held,
            lost,
            resting,
            spent,
            credit,
            blocked_since,
        }
    }

    pub(super) fn queued(&self) -> usize {
        self.queued
    }

    pub(super) fn held(&self) -> usize {
        self.held
    }

    /// Whether the neighbour has every frame.
    pub(super) fn is_delivered(&self) -> bool {
        self.waiting.is_empty() && self.begun.is_empty()
    }

    /// When the lane is full, hands the frame back.
    pub(super) fn push(&mut self, frame: [Bytes; 2]) -> Result<(), [Bytes; 2]> {
        if self.queued > QUEUED_BYTES_MAX[self.lane as usize] {
            return Err(frame);
        }
        self.queued += frame_cost(len(&frame));
        self.waiting.push_back(frame);
        Ok(())
    }

    /// Drops the frames that have not begun to leave, and says how many there were.
    pub(super) fn recall(&mut self) -> usize {
        self.queued = 0;
        std::mem::take(&mut self.waiting).len()
    }

    pub(super) fn set_credit(&mut self, credit: u64) {
        self.credit = self.credit.max(credit);
    }

    /// Whether [`cut`](Self::cut) has something to give. `has_memory` lets another frame begin.
    pub(super) fn can_cut(&self, has_memory: bool) -> bool {
        self.is_in_frame()
            || has_memory
                && !self.waiting.is_empty()
                && self.spent < self.credit
                && self.begun.len() < FRAMES_AHEAD_MAX as usize
                && self.oldest < u32::MAX - 2 * FRAMES_AHEAD_MAX
    }

    /// Whether a frame has begun to leave and not ended.
    pub(super) fn is_in_frame(&self) -> bool {
        self.begun.back().is_some_and(|frame| frame.ended_at.is_none())
    }

    /// The next piece, of at most `size` bytes.
    pub(super) fn cut(&mut self, size: usize, now: Instant) -> Option<Span> {
        if !self.is_in_frame() {
            let parts = self.waiting.pop_front()?;
            let cost = frame_cost(len(&parts));
            (self.queued, self.held) = (self.queued - cost, self.held + cost);
            self.spent += cost as u64;
            self.begun.push_back(Frame { parts, cut: 0, ended_at: None, pieces: 0 });
        }
        let number = self.oldest + self.begun.len() as u32 - 1;
        let frame = self.begun.back_mut()?;
        let (start, head, len) = (frame.cut, frame.parts[0].len() as u32, len(&frame.parts) as u32);
        frame.cut = if start < head { head } else { len }.min(start + size as u32);
        frame.ended_at = (frame.cut == len).then_some(now);
        frame.pieces += 1;
        self.blocked_since = None;
        Some(Span { lane: self.lane, frame: number, start, end: frame.cut, losses: 0 })
    }

    pub(super) fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The next lost piece, or its first `size` bytes.
    pub(super) fn take_lost(&mut self, size: usize) -> Option<Span> {
        let span = self.lost.pop_front()?;
        let end = span.end.min(span.start + size as u32);
        if end < span.end {
            self.lost.push_front(Span { start: end, ..span });
            self.frame(span).pieces += 1;
        }
        Some(Span { end, ..span })
    }

    /// The piece, and the part of its frame that it lies in.
    pub(super) fn piece(&mut self, span: Span) -> (Piece<'_>, &Bytes) {
        let (parts, start) = (&self.frame(span).parts, span.start as usize);
        let (part, within) = match start.checked_sub(parts[0].len()) {
            Some(within) => (&parts[1], within),
            None => (&parts[0], start),
        };
        let bytes = &part[within..][..span.end as usize - start];
        let Span { lane, frame, start: offset, .. } = span;
        (Piece { lane, frame, frame_len: len(parts) as u32, offset, bytes }, part)
    }

    pub(super) fn on_lost(&mut self, span: Span, now: Instant) {
        let span = Span { losses: span.losses.saturating_add(1), ..span };
        match span.losses <= PROMPT_TRIES.0 {
            true => self.lost.push_back(span),
            false => self.resting.push_back((now + PROMPT_TRIES.1, span)),
        }
    }

    /// When to call [`on_time`](Self::on_time).
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.resting.front().map(|&(until, _)| until)
    }

    pub(super) fn on_time(&mut self, now: Instant) {
        let due = self.resting.partition_point(|&(until, _)| until <= now);
        self.lost.extend(self.resting.drain(..due).map(|(_, span)| span));
    }

    pub(super) fn on_acknowledged(&mut self, span: Span) {
        let is_delivered = |frame: &mut Frame| frame.pieces == 0 && frame.ended_at.is_some();
        let frame = self.frame(span);
        frame.pieces -= 1;
        if is_delivered(frame) {
            self.held -= frame_cost(len(&std::mem::take(&mut frame.parts)));
            while self.begun.front_mut().is_some_and(is_delivered) {
                self.begun.pop_front();
                self.oldest += 1;
            }
        }
    }

    /// Called now and then, with whether the lane could send if it had a turn.
    pub(super) fn has_stalled(&mut self, is_ready: bool, now: Instant) -> bool {
        let is_blocked = !is_ready && (self.is_in_frame() || !self.waiting.is_empty());
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        let unanswered_since = self.begun.front().and_then(|frame| frame.ended_at);
        [self.blocked_since, unanswered_since].into_iter().flatten().any(|at| now - at > STALL_MAX)
    }

    /// A frame stays in `begun` for as long as any span names it.
    fn frame(&mut self, span: Span) -> &mut Frame {
        &mut self.begun[(span.frame - self.oldest) as usize]
    }
}

fn len([head, body]: &[Bytes; 2]) -> usize {
    head.len() + body.len()
}
