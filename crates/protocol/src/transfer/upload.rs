//! Serving requests. Each link is kept a little ahead of what it takes, and the transport chooses
//! among the links, so a request stays unmixed, and can be cancelled, until its turn is near.

mod outlet;
mod queue;
mod rota;

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_coding::{Coefficients, Span};
use patchswarm_pacing::SlimMap;
use patchswarm_trust::Numbering;

use self::outlet::Outlet;
use self::queue::Queue;
use self::rota::{Rota, TURN_MAX};
use super::first_copy::FirstCopy;
use super::inventory::Stock;
use super::shares::Shares;
use super::warm::Warm;
use super::{BATCH_WANTED, FULL, Inventory};
use crate::context::Context;
use crate::mesh::Neighbour;
use crate::store::{Checked, Inputs, Mixed, Order, Task};
use crate::wire::{Message, Request};
use crate::{BlockId, Event, Fault, LinkId};

/// Requests that one neighbour may have standing.
pub(super) const REQUESTS_MAX: usize = 256;

/// Memory for blocks that are mixed and have not left: at a player, and at a source.
/// Each link may have a block or two besides, so that those who do not read hold up nobody else.
const LOADED_MIB: (usize, usize) = (20, 128);

/// A batch takes a few round trips to leave. So a source with a wide line may hold what it sends in this
/// long, up to so many MiB.
const WIDE_SPAN: Duration = Duration::from_millis(100);
const WIDE_MIB: usize = 256;

/// The most for one link. A source's fastest has whole generations mixed side by side while another leaves.
const LINK_MIB: (usize, usize) = (12, 32);

/// A player needs all of that only for large blocks. So many make ten whole batches, and so many MiB
/// keep its links busy.
const PLAYERS_ENOUGH: (u32, usize) = (80, 12);

/// The workers and the uplink have enough to do while so many links have blocks ready or being mixed:
/// at a player, and at a source. Short of that, a full memory cuts batches short. So a source's memory
/// holds twice as many whole ones.
pub const BUSY_LINKS: (usize, usize) = (4, 32);

/// Mixes that are with the workers: over two for each of the most that a source has.
const MIXES_MAX: usize = 64;

/// A source's batches are cut short so that all who queue have a turn in this long, well before they cancel.
/// A player with this long's blocks mixed has its takers wait in a [`Rota`].
const ROUND: Duration = Duration::from_secs(2);

/// But only while so many links could send, since the others wait for their takers' downlinks.
const TURNS_AT_ONCE: usize = 3;

pub(crate) struct Upload {
    pub(crate) shares: Shares,
    outlets: SlimMap<LinkId, Outlet>,
    /// The sum of their [`Outlet::loaded`].
    loaded: u32,
    /// Those that may need a mix. A seeder has too many links to look at all after each input.
    stirred: BTreeSet<LinkId>,
    queue: Queue,
    rota: Rota,
    /// Links whose blocks waited for the neighbour to take them, at the last tick.
    blocked: u32,
    /// Mixes that are with the workers.
    mixes: usize,
    /// See [`crate::Input::ReadyLinks`].
    pub(crate) ready_links: usize,
    /// See [`crate::Input::SendRoom`], and the blocks in those mixes, which will take their part of it.
    pub(crate) send_room: usize,
    mixing: usize,
    first_copy: FirstCopy,
    warm: Warm,
}

impl Upload {
    pub(crate) fn new(cx: &mut Context) -> Self {
        let (shares, outlets, loaded, stirred, queue, blocked, mixes, ready_links, warm) =
            Default::default();
        let first_copy = FirstCopy::new(cx);
        Self {
            shares,
            outlets,
            loaded,
            stirred,
            queue,
            rota: Rota::default(),
            blocked,
            mixes,
            ready_links,
            send_room: usize::MAX,
            mixing: 0,
            first_copy,
            warm,
        }
    }

    pub(crate) fn linked(&mut self, cx: &mut Context, link: LinkId, neighbour: Neighbour) {
        self.shares.linked(cx, link, neighbour);
        self.outlets.insert(link, Outlet::new(cx, link, neighbour.peer));
        self.hint(cx, link);
    }

    pub(crate) fn unlinked(&mut self, cx: &mut Context, link: LinkId) {
        self.shares.unlinked(link);
        self.queue.unlinked(link);
        self.rota.unlinked(link);
        self.loaded -= self.outlets.remove(&link).map_or(0, |outlet| outlet.close(cx));
    }

    /// Another release leads, in place of this one.
    pub(crate) fn lead_changed(&mut self, cx: &mut Context, former: &Numbering) {
        self.first_copy.lead_changed(cx, former);
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.loaded > 0
    }

    /// Whether this neighbour has asked for blocks that we have not sent it yet, or waits for its turn to ask.
    pub(crate) fn is_waiting(&self, link: LinkId) -> bool {
        self.outlets.get(&link).is_some_and(|outlet| outlet.loaded() > 0 || outlet.has_unmixed())
            || self.rota.is_waiting(link)
    }

    pub(crate) fn requested(&mut self, cx: &mut Context, link: LinkId, request: Request) {
        let Some(outlet) = self.outlets.get_mut(&link) else { return };
        if request.generation >= cx.generations() || outlet.requests.len() >= REQUESTS_MAX {
            return cx.blame(link, Fault::Flood);
        }
        outlet.requests.push_back(request);
        self.rota.asked(link);
        self.stirred.insert(link);
    }

    pub(crate) fn cancelled(&mut self, cx: &mut Context, link: LinkId) {
        self.outlets.entry(link).and_modify(|outlet| outlet.cancel(cx));
    }

    pub(crate) fn recalled(&mut self, cx: &mut Context, link: LinkId, blocks: usize) {
        self.outlets.entry(link).and_modify(|outlet| self.loaded -= outlet.recalled(cx, blocks));
    }

    pub(crate) fn block_left(&mut self, cx: &mut Context, link: LinkId, inventory: &Inventory) {
        if let Some(outlet) = self.outlets.get_mut(&link)
            && outlet.block_left(cx.now)
        {
            self.loaded -= 1;
            self.stirred.insert(link);
            self.shares.block_left(cx, outlet.peer, can_be_repaid(cx, inventory));
            self.rota.block_left();
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, inventory: &Inventory) {
        let assured = self.assured(cx);
        for (&link, outlet) in &mut self.outlets {
            outlet.age(cx.now);
            self.stirred.extend(outlet.is_running_out(assured).then_some(link));
        }
        let holders = self.outlets.values().filter(|outlet| outlet.loaded() > 0).count();
        self.blocked = holders.saturating_sub(self.mixes + self.ready_links) as u32;
        self.shares.tick(cx, can_be_repaid(cx, inventory));
    }

    /// Sends what was mixed, if we are still `serving`. Returns a generation found to have rotted.
    pub(crate) fn mixed(
        &mut self,
        cx: &mut Context,
        order: Order,
        mixed: Mixed,
        serving: bool,
        inventory: &mut Inventory,
    ) -> Option<u32> {
        let Order { link, generation, epoch, inputs, weights, .. } = order;
        self.mixes -= 1;
        self.mixing -= weights.len();
        let is_spoiled = matches!(mixed, Mixed::Spoiled);
        let rotted = (is_spoiled && inventory.is_current(generation, epoch)).then_some(generation);
        let blocks = weights.len() as u8;
        let Some(outlet) = self.outlets.get_mut(&link) else { return rotted };
        let is_wanted = outlet.mixed(cx, blocks.into());
        self.loaded -= u32::from(blocks);
        self.stirred.insert(link);
        match mixed {
            _ if !is_wanted || !cx.reaches.trades(link, generation) => {
                outlet.fall_short(cx, generation, blocks)
            }
            Mixed::Signed { signed, from_disk } if serving => {
                if from_disk {
                    self.warm.fetched(cx.now, link, generation);
                }
                self.warm.mixed(cx.now, generation, blocks);
                let inputs = match inputs {
                    Inputs::Source => {
                        inventory.confirm(cx, generation);
                        Vec::new()
                    }
                    Inputs::Partial(blocks) => blocks.iter().map(Checked::arrival).collect(),
                };
                let ids = signed.iter().map(|(_, header)| BlockId::from(header)).collect();
                cx.report(Event::Send { to: outlet.peer, inputs, blocks: ids });
                self.loaded += u32::from(blocks);
                signed.into_iter().for_each(|(block, _)| outlet.send(cx, block));
                self.hint(cx, link);
            }
            // Most likely the generation was decoded under the mix, and a second try will do.
            _ => outlet.requests.push_front(Request { generation, blocks, gaps: Vec::new() }),
        }
        rotted
    }

    /// Mixes for every link that is about to run out, or has it queue. None has more loaded than it is `allowed`.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        serving: bool,
        inventory: &Inventory,
        allowed: impl Fn(&Context, LinkId) -> u32,
    ) {
        // A player has few links, so its rounds are short even with whole batches.
        let least = if cx.is_source() { 1 } else { BATCH_WANTED };
        let mut stirred = std::mem::take(&mut self.stirred).into_iter();
        while let Some(link) = stirred.next().or_else(|| self.call_next(cx)) {
            if self.queue.len() == 0 && self.may_mix(cx, least) {
                self.feed(cx, link, (u32::MAX, allowed(cx, link)), serving, inventory);
            } else if self.outlets.get(&link).is_some_and(|it| it.is_running_out(self.assured(cx)))
            {
                self.queue.join(link, self.shares.share(link));
            }
        }
        let batch = (self.shares.blocks_in(ROUND) / self.queue.len().max(1) as u32)
            .clamp(least, FULL.into());
        while self.may_mix(cx, batch)
            && let Some(link) = self.queue.next()
        {
            let before = self.loaded;
            self.feed(cx, link, (batch, allowed(cx, link)), serving, inventory);
            self.queue.charge(link, self.loaded - before, self.shares.share(link));
        }
    }

    /// Gives the next taker its turn, if it is time for that.
    fn call_next(&mut self, cx: &mut Context) -> Option<LinkId> {
        self.rota.age(cx.now);
        if self.rota.is_empty() || (self.is_backlogged(cx) && !self.rota.is_overdue()) {
            return None;
        }
        let link = self.rota.call_next(cx, |link| self.shares.share(link))?;
        if self.outlets.get(&link).is_some_and(Outlet::has_unmixed) {
            self.rota.asked(link);
        }
        Some(link)
    }

    /// Whether a player's uplink has enough to do until a taker that it calls now has asked.
    fn is_backlogged(&self, cx: &Context) -> bool {
        let expected = self.rota.expected() + self.queue.len();
        // A fast uplink's memory is held by its slowest takers, and it needs all the others to stay full.
        let by_memory =
            common_memory(cx).saturating_sub(TURN_MAX).max(self.shares.blocks_in(ROUND / 2));
        let enough = self.shares.blocks_in(ROUND).min(by_memory);
        !cx.is_source()
            && self.ready_links + self.mixes + expected >= TURNS_AT_ONCE
            && self.loaded + expected as u32 * BATCH_WANTED >= enough
    }

    /// The blocks that a link may have whatever others hold. A second one spares it the wait for a mix,
    /// but would take 500 MiB for a crowd.
    fn assured(&self, cx: &Context) -> u32 {
        if self.outlets.len() as u32 > common_memory(cx) { 1 } else { 2 }
    }

    /// A mix cannot be taken back from the workers, even if its link ends and frees its memory.
    fn may_mix(&self, cx: &Context, blocks: u32) -> bool {
        let busy_links = if cx.is_source() { BUSY_LINKS.1 } else { BUSY_LINKS.0 };
        self.mixes < MIXES_MAX
            && self.mixing < self.send_room
            && (self.room(cx) >= blocks || self.mixes + self.ready_links < busy_links)
    }

    /// How many more blocks the common memory holds. In a crowd, blocked links' first blocks are
    /// apart from that, as long as all together come to no more than one for each link.
    fn room(&self, cx: &Context) -> u32 {
        let on_the_way = self.shares.blocks_in(WIDE_SPAN).min(cx.blocks_in_mib(WIDE_MIB));
        let common = common_memory(cx).max(if cx.is_source() { on_the_way } else { 0 });
        let budget = (self.outlets.len() as u32).clamp(common, common + self.blocked);
        budget.saturating_sub(self.loaded)
    }

    /// Mixes up to `most` blocks for a link that is about to run out, and is `allowed` so many in all.
    fn feed(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (most, allowed): (u32, u32),
        serving: bool,
        inventory: &Inventory,
    ) {
        let (room, assured) = (self.room(cx).min(most), self.assured(cx));
        let Some(outlet) = self.outlets.get_mut(&link) else { return };
        let link_max = cx.blocks_in_mib(if cx.is_source() { LINK_MIB.1 } else { LINK_MIB.0 });
        let allowed = if self.rota.holds_back(link) { 0 } else { allowed };
        let most = (outlet.loaded() + room).min(link_max).max(assured).min(allowed);
        let before = self.loaded;
        while outlet.is_running_out(assured) {
            if let Some(order) =
                outlet.next_batch(cx, most.saturating_sub(outlet.loaded()), link_max)
            {
                self.loaded += order.weights.len() as u32;
                self.mixes += 1;
                self.mixing += order.weights.len();
                cx.work(Task::Mix(order));
                continue;
            }
            let next = outlet.requests.front().filter(|_| outlet.planned.is_none());
            let Some(request @ &Request { generation, blocks, .. }) = next else { break };
            let mut found = 0;
            match if serving && cx.reaches.trades(link, generation) {
                inventory.stock(generation)
            } else {
                Stock::Out
            } {
                Stock::Ready(inputs, epoch) => {
                    let weights = useful_weights(cx, request, &inputs);
                    found = weights.len() as u8;
                    let date = cx.date();
                    let order = Order { link, generation, epoch, date, inputs, weights };
                    outlet.planned = (found > 0).then(|| Box::new(order));
                }
                Stock::Busy => {
                    self.stirred.insert(link);
                    break;
                }
                // It has been told that we hold this, and would blame us for a bare refusal.
                Stock::Out if serving && request.gaps.is_empty() && !inventory.is_complete() => {
                    cx.send(link, Message::Have(vec![(generation, 0)]))
                }
                Stock::Out => {}
            }
            outlet.requests.pop_front();
            self.first_copy.sent(generation, found);
            outlet.fall_short(cx, generation, blocks - found);
        }
        if self.loaded > before && (!self.rota.is_empty() || self.is_backlogged(cx)) {
            self.rota.charge(cx, link, self.loaded - before);
        }
    }

    /// Tells a neighbour what would be best to ask for next.
    fn hint(&mut self, cx: &mut Context, link: LinkId) {
        if let Some((generation, blocks)) = self.first_copy.next() {
            cx.send(link, Message::Unsent(generation, blocks));
        }
        let warm = self.warm.suggestions(cx.now, link);
        if !warm.is_empty() {
            cx.send(link, Message::Warm(warm));
        }
    }
}

/// In blocks.
fn common_memory(cx: &Context) -> u32 {
    let enough = PLAYERS_ENOUGH.0.max(cx.blocks_in_mib(PLAYERS_ENOUGH.1));
    match cx.is_source() {
        true => cx.blocks_in_mib(LOADED_MIB.1),
        false => cx.blocks_in_mib(LOADED_MIB.0).min(enough),
    }
}

fn can_be_repaid(cx: &Context, inventory: &Inventory) -> bool {
    !cx.is_source() && !inventory.is_complete()
}

/// Random mixes of the inputs, as many as were asked for or as can be new to the asker.
fn useful_weights(cx: &mut Context, request: &Request, inputs: &Inputs) -> Vec<Coefficients> {
    // While anything new is left, a draw misses it at most once in 256.
    const MISSES_MAX: u32 = 3;
    let rows: Option<Vec<Coefficients>> = match inputs {
        Inputs::Source => None,
        Inputs::Partial(blocks) => Some(blocks.iter().map(Checked::coefficients).collect()),
    };
    let (mut chosen, mut seen, mut misses) = (Vec::new(), Span::default(), 0);
    let mut draws = Coefficients::series(&mut cx.rng.upload);
    while chosen.len() < request.blocks.into()
        && misses < MISSES_MAX
        && let Some(weights) = draws.next()
    {
        let mut news = rows.as_ref().map_or(weights, |rows| Coefficients::combine(&weights, rows));
        if !request.gaps.is_empty() {
            news = Coefficients(std::array::from_fn(|i| {
                request.gaps.get(i).map_or(0, |gap| gap.dot(&news))
            }));
        }
        match seen.insert(&news) {
            true => chosen.push(weights),
            false => misses += 1,
        }
    }
    chosen
}
