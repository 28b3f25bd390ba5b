//! What a peer fetches, as far as that decides whom it is introduced to.

use patchswarm_trust::{GameGrant, Ledger};

use crate::context::Context;
use crate::wire::Listed;

/// The default suits everyone.
#[derive(Clone, Copy, Default)]
pub(super) struct Interest {
    /// See [`crate::wire::Hello::payload`].
    pub(super) payload: u8,
    /// Our slot for the release that the payload is of. `None` for a peer that has changed its lead, and so has the
    /// objects of another payload too.
    release: Option<u16>,
    /// One of 16 bits for each channel that serves its lead.
    channels: u16,
}

impl Interest {
    pub(super) fn new(cx: &Context, payload: u8, releases: &[Listed]) -> Self {
        let Some(lead) = releases.first() else {
            return Self { payload, release: Some(0), channels: 0 };
        };
        let own = cx.reaches.own.iter().find(|it| it.manifest.id().tag() == lead.tag);
        let channels = cx.manifest.ledger().into_iter().flat_map(Ledger::channels);
        let serving = channels.filter(|(_, it)| it.served().any(|it| it.tag() == lead.tag));
        Self {
            payload,
            release: own.filter(|_| lead.slot == 0).map(|it| it.numbering.slot()),
            channels: serving
                .fold(0, |all, (name, _)| all | 1 << (GameGrant::channel_hash(name)[0] % 16)),
        }
    }

    /// Whether the two follow different channels, so that a call would be refused.
    pub(super) fn is_foreign_to(self, other: Self) -> bool {
        self.channels != 0 && other.channels != 0 && self.channels & other.channels == 0
    }

    /// Whether the two are known to fetch different payloads.
    pub(super) fn differs_from(self, other: Self) -> bool {
        let is_comparable = self.release.is_some() && self.release == other.release;
        self.is_foreign_to(other) || (is_comparable && self.payload != other.payload)
    }
}
