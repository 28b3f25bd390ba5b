//! The node's uplink, shared out by the transport's own scheduler.

use std::time::Duration;

use patchswarm_pacing::{Lane, Sent};
use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, LinkId, Role};
use patchswarm_trust::{Giver, Voucher};

use super::{Name, Rig, identity};

impl Rig {
    pub(super) fn count_leaving(&mut self, input: &Input) {
        if let Input::BlockLeft(link) = input
            && let Some(&name) = self.links.get(link)
        {
            *self.blocks_left.entry(name).or_default() += 1;
        }
    }

    /// A neighbour's answer when it is asked for a voucher.
    pub(super) fn vouch(&self, link: LinkId) -> Option<Input> {
        let name = *self.links.get(&link)?;
        let giver = Giver::new(&self.settings.identity.id(), self.settings.role != Role::Player);
        let blocks = (self.admits)(*self.blocks_left.get(&name)?);
        let voucher = Voucher::sign(
            &self.launch.manifest,
            &identity(name),
            giver,
            blocks,
            self.node.manifest().billing_period(),
        );
        Some(Input::Message(link, Message::Voucher(voucher)))
    }

    pub(crate) fn ask(&mut self, name: Name, blocks: u8) {
        self.say(name, Message::Request(Request { generation: 0, blocks, gaps: Vec::new() }));
    }

    /// Blocks for this neighbour that are mixed, and have not left.
    pub(crate) fn waiting_for(&self, name: Name) -> usize {
        self.sent.iter().filter(|&(to, it)| *to == name && matches!(it, Message::Block(_))).count()
    }

    /// A tenth of a second passes, and one block leaves for a neighbour that `reads`.
    pub(crate) fn let_one_leave(&mut self, reads: impl Fn(Name) -> bool) -> Option<Name> {
        self.wait(Duration::from_millis(100));
        for (link, &name) in &self.links {
            if self.waiting_for(name) > 0 {
                self.scheduler.wake(link.0, Lane::Bulk);
            }
        }
        let name_of = |link| self.links.get(&LinkId(link)).copied();
        let is_ready = |link, _| name_of(link).is_some_and(&reads);
        let (link, lane) = self.scheduler.next(0.0, Lane::Bulk, is_ready)?;
        let name = name_of(link)?;
        let is_next = |(to, it): &(_, _)| *to == name && matches!(it, Message::Block(_));
        self.sent.remove(self.sent.iter().position(is_next)?);
        self.scheduler.sent(0.0, link, lane, Sent { bytes: 1, ends_frame: true, has_more: false });
        self.give(Input::BlockLeft(LinkId(link)));
        Some(name)
    }

    /// The takers always want more, and one block leaves at each step. Returns who had them.
    pub(crate) fn serve(&mut self, takers: &[Name], steps: usize) -> Vec<Name> {
        takers.iter().for_each(|&name| self.ask(name, 2));
        let step = |_| {
            let name = self.let_one_leave(|name| takers.contains(&name))?;
            self.ask(name, 1);
            Some(name)
        };
        (0..steps).filter_map(step).collect()
    }
}
