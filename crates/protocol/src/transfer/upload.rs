//! Serving requests: choosing useful mixes, within a memory budget.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_coding::{Coefficients, Span};
use patchswarm_trust::PeerId;

use super::Inventory;
use super::inventory::Stock;
use super::offers::Offers;
use crate::context::Context;
use crate::store::{Checked, Inputs, Mixed, Order, Task};
use crate::wire::{Message, Request};
use crate::{BlockId, Event, Fault, LinkId};

/// Memory for blocks that are mixed and have not left: at a player, at a source, and for one link.
const LOADED_MIB: (usize, usize, usize) = (12, 128, 12);

pub(crate) struct Upload {
    pub(crate) offers: Offers,
    /// Requests that are not mixed yet, oldest first. Offers bound their number.
    queue: VecDeque<(LinkId, Request)>,
    outlets: BTreeMap<LinkId, Outlet>,
}

struct Outlet {
    peer: PeerId,
    /// Blocks that are mixed or being mixed, and have not left.
    loaded: u32,
    /// Those of them that the driver has been given.
    sent: u32,
}

impl Upload {
    pub(crate) fn new(cx: &mut Context) -> Self {
        Self { offers: Offers::new(cx), queue: VecDeque::new(), outlets: BTreeMap::new() }
    }

    pub(crate) fn linked(&mut self, cx: &Context, link: LinkId, peer: PeerId) {
        self.offers.linked(cx, link, peer);
        self.outlets.insert(link, Outlet { peer, loaded: 0, sent: 0 });
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.offers.unlinked(link);
        self.outlets.remove(&link);
        self.queue.retain(|(asker, _)| *asker != link);
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.outlets.values().any(|outlet| outlet.loaded > 0)
    }

    pub(crate) fn requested(&mut self, cx: &mut Context, link: LinkId, request: Request) {
        if request.generation >= cx.generations() || !self.offers.take_up(cx, link, request.blocks)
        {
            return cx.blame(link, Fault::Flood);
        }
        self.queue.push_back((link, request));
    }

    pub(crate) fn cancelled(&mut self, cx: &mut Context, link: LinkId, generation: u32) {
        for (asker, request) in std::mem::take(&mut self.queue) {
            if asker == link && request.generation == generation {
                self.fall_short(cx, link, generation, request.blocks);
            } else {
                self.queue.push_back((asker, request));
            }
        }
    }

    pub(crate) fn block_left(&mut self, cx: &mut Context, link: LinkId, inventory: &Inventory) {
        if let Some(outlet) = self.outlets.get_mut(&link).filter(|outlet| outlet.sent > 0) {
            outlet.loaded -= 1;
            outlet.sent -= 1;
            self.offers.block_left(cx, link, can_be_repaid(cx, inventory));
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, inventory: &Inventory) {
        self.offers.tick(cx, can_be_repaid(cx, inventory));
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
        let Order { link, generation, epoch, inputs, weights } = order;
        let rotted = matches!(mixed, Mixed::Spoiled) && inventory.is_current(generation, epoch);
        let blocks = weights.len() as u8;
        match (self.outlets.get_mut(&link), mixed) {
            (None, _) => {}
            (Some(outlet), Mixed::Signed { signed, from_disk }) if serving => {
                if from_disk {
                    self.offers.warm.fetched(cx.now, link, generation);
                }
                self.offers.warm.mixed(cx.now, generation, blocks);
                let inputs = match inputs {
                    Inputs::Source => {
                        inventory.confirm(cx, generation);
                        Vec::new()
                    }
                    Inputs::Partial(blocks) => blocks.iter().map(Checked::arrival).collect(),
                };
                let ids = signed.iter().map(|(_, claim)| BlockId::from(claim)).collect();
                outlet.sent += u32::from(blocks);
                cx.report(Event::Send { to: outlet.peer, inputs, blocks: ids });
                signed.into_iter().for_each(|(block, _)| cx.send(link, Message::Block(block)));
            }
            // Most likely the generation was decoded under the mix, and a second try will do.
            (Some(outlet), _) => {
                outlet.loaded -= u32::from(blocks);
                self.queue.push_front((link, Request { generation, blocks, gaps: Vec::new() }));
            }
        }
        rotted.then_some(generation)
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, serving: bool, inventory: &Inventory) {
        for (link, request) in std::mem::take(&mut self.queue) {
            if serving && !self.has_memory(cx, link, request.blocks) {
                self.queue.push_back((link, request));
                continue;
            }
            match if serving { inventory.stock(request.generation) } else { Stock::Out } {
                Stock::Ready(inputs, epoch) => self.mix(cx, link, &request, inputs, epoch),
                Stock::Busy => self.queue.push_back((link, request)),
                Stock::Out => self.fall_short(cx, link, request.generation, request.blocks),
            }
        }
        // Offers made with nothing to serve would all be taken up at once when something comes.
        if serving && inventory.has_stock() {
            self.offers.make(cx);
        }
    }

    fn has_memory(&self, cx: &Context, link: LinkId, blocks: u8) -> bool {
        let (player, source, one_link) = LOADED_MIB;
        let fits =
            |loaded: u32, mib| loaded == 0 || loaded + u32::from(blocks) <= cx.blocks_in_mib(mib);
        let all = self.outlets.values().map(|outlet| outlet.loaded).sum();
        fits(self.outlets[&link].loaded, one_link)
            && fits(all, if cx.is_source() { source } else { player })
    }

    fn mix(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        request: &Request,
        inputs: Inputs,
        epoch: u32,
    ) {
        let weights = useful_weights(cx, request, &inputs);
        let Request { generation, blocks, .. } = *request;
        let found = weights.len() as u8;
        self.offers.first_copy.sent(generation, found);
        self.fall_short(cx, link, generation, blocks - found);
        if let Some(outlet) = self.outlets.get_mut(&link).filter(|_| found > 0) {
            outlet.loaded += u32::from(found);
            cx.work(Task::Mix(Order { link, generation, epoch, inputs, weights }));
        }
    }

    fn fall_short(&mut self, cx: &mut Context, link: LinkId, generation: u32, blocks: u8) {
        if blocks > 0 {
            self.offers.fell_short(link, blocks);
            cx.send(link, Message::Shortfall { generation, blocks });
        }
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
    while chosen.len() < request.blocks.into() && misses < MISSES_MAX {
        let weights = Coefficients::random(&mut cx.rng);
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
