//! A leech vouches for what it takes, since a source would otherwise slow it long before its allowance ends.

use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Giver, Identity, Manifest, PeerId, Voucher};

/// The blocks that a leech has had on one link to a source.
#[derive(Default)]
pub(crate) struct Takings {
    /// What the source's last voucher said, when it first asked on this link.
    before: Option<u32>,
    blocks: u32,
}

impl Takings {
    /// Returns the voucher to send, if the source has asked for one.
    pub(crate) fn hear(
        &mut self,
        (manifest, own): (&Manifest, &Identity),
        source: &PeerId,
        message: &Message,
    ) -> Option<Message> {
        self.blocks += u32::from(matches!(message, Message::Block(_)));
        let Message::GetVoucher { period, last } = message else { return None };
        let blocks = *self.before.get_or_insert(last.map_or(0, |it| it.blocks)) + self.blocks;
        Some(Message::Voucher(Voucher::sign(
            manifest,
            own,
            Giver::new(source, true),
            blocks,
            *period,
        )))
    }
}
