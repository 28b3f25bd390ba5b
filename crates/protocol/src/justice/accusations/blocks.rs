//! Sending a failed block whole, to the neighbours that lack its generation. It is the dearest evidence.

use std::time::Duration;

use super::{Accusation, Accusations, Answer, Asked, Holders};
use crate::context::Context;
use crate::wire::Message;
use crate::{LinkId, Time};

/// Blocks that may be unanswered at once.
const BLOCKS_MAX: usize = 2;

/// Blocks take one part in so many of our uplink, or one may go in each interval. They go in order with
/// tag pages and proofs, cannot be taken back when the proof comes, and all meet on the same few downlinks.
const LINE_PER_SUSPECTS: u32 = 8;

/// A block is dear, so holders get a head start of a tenth of an interval for so many of its bytes.
const HEAD_START_BYTES: f64 = (32 << 10) as f64;

impl Accusations {
    /// No accusation's second block goes ahead of another's first.
    pub(super) fn send_blocks(
        &mut self,
        cx: &mut Context,
        neighbours: &[LinkId],
        holders: &[Holders],
    ) {
        while self.blocks.len() < BLOCKS_MAX
            && self.uplink.debt(cx.now) <= cx.interval / 4
            && let Some((.., at, link)) = (self.open.iter().zip(holders).enumerate())
                .filter_map(|(at, (it, holders))| {
                    let (rank, link) = it.next_block(cx, neighbours, holders)?;
                    Some((it.blocks_sent, rank, !it.is_own, at, link))
                })
                .min()
        {
            let it = &mut self.open[at];
            it.blocks_sent += 1;
            it.asked
                .iter_mut()
                .filter(|it| it.link == link)
                .for_each(|it| it.answer = Answer::Settled);
            let time = cx.upload_time(cx.block_cost);
            self.uplink.charge(cx.now, time_per_suspect(cx));
            // Two blocks and their answers take this long on the slowest line. Where we know our own,
            // a silent neighbour holds up the next for no longer than that needs.
            let slowest = (head_start(cx) * 2).max(cx.interval / 4);
            let patience = time.map_or(slowest, |it| (it * 4).clamp(cx.interval / 16, slowest));
            self.blocks.push((link, it.signer(), cx.now + patience));
            if let Some(suspect) = it.failed_block.to_suspect(it.hops_left) {
                cx.send(link, Message::Suspect(Box::new(suspect)));
            }
        }
    }
}

impl Accusation {
    pub(super) fn blocks_from(&self, cx: &Context, holders: &Holders) -> Time {
        let head_start = match holders {
            Holders { has_origin: true, .. } => head_start(cx).max(cx.interval / 4),
            Holders { links, .. } if links.is_empty() => Duration::ZERO,
            _ => head_start(cx),
        };
        self.began_at.max(self.opened_at + head_start)
    }

    /// The most promising neighbour that wants the block, after how many have had it and its rank.
    fn next_block(
        &self,
        cx: &Context,
        neighbours: &[LinkId],
        holders: &Holders,
    ) -> Option<((bool, usize), LinkId)> {
        if cx.now < self.blocks_from(cx, holders) {
            return None;
        }
        // An origin would have answered by now, so its answer is stuck on its uplink. Forwarders would wait
        // for the same line, and the origin needs none to judge the whole block.
        let is_stuck =
            |it: &&Asked| it.answer == Answer::Awaited && neighbours.first() == Some(&it.link);
        if holders.has_origin
            && self.is_own
            && self.blocks_sent == 0
            && let Some(origin) = self.asked.iter().find(is_stuck)
        {
            return Some(((false, 0), origin.link));
        }
        // One that claims the generation and wants the block all the same is likely to be a colluder.
        let is_late = cx.now - self.opened_at > cx.interval / 4;
        let wanting = self
            .asked
            .iter()
            .filter(|it| it.answer == Answer::WantsBlock && (is_late || !it.is_holder));
        let rank = |it: &Asked| {
            Some(((it.is_holder, neighbours.iter().position(|&link| link == it.link)?), it.link))
        };
        wanting.filter_map(rank).min()
    }
}

/// The time in which our uplink's share carries one block.
pub(in crate::justice) fn time_per_suspect(cx: &Context) -> Duration {
    (cx.upload_time(cx.block_cost).unwrap_or_default() * LINE_PER_SUSPECTS).min(cx.interval)
}

fn head_start(cx: &Context) -> Duration {
    (cx.interval / 10).mul_f64(cx.block_cost as f64 / HEAD_START_BYTES).min(cx.interval / 2)
}
