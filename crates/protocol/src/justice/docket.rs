//! Neighbours' suspects that wait for a holder's workers.
//!
//! Each holds a block, and takes a read of its whole generation. So whoever has many tickets could
//! send them far faster than they are judged.

use patchswarm_trust::PeerId;

use crate::LinkId;
use crate::context::Context;

/// They may fill so much memory, within these bounds on their number.
const DOCKET_MIB: usize = 32;
const DOCKET_MAX: (usize, usize) = (32, 256);

/// Each one's accuser and signer.
#[derive(Default)]
pub(crate) struct Docket(Vec<(LinkId, PeerId)>);

impl Docket {
    /// A link may have no more places than are left, so it leaves half for the next.
    pub(crate) fn has_room(&self, cx: &Context, link: LinkId) -> bool {
        let most = (cx.blocks_in_mib(DOCKET_MIB) as usize).clamp(DOCKET_MAX.0, DOCKET_MAX.1);
        self.0.len() + self.0.iter().filter(|it| it.0 == link).count() < most
    }

    pub(crate) fn enter(&mut self, link: LinkId, signer: PeerId) {
        self.0.push((link, signer));
    }

    pub(crate) fn judged(&mut self, link: LinkId, signer: PeerId) {
        if let Some(at) = self.0.iter().position(|it| *it == (link, signer)) {
            self.0.swap_remove(at);
        }
    }
}
