//! `misdate`: bad blocks whose dates are chosen so that their proofs might lapse, or never be taken.

use patchswarm_protocol::LinkId;
use patchswarm_trust::{Block, Date};

use super::spoil::{self, Spoiled};
use crate::stage::Stage;

const HOUR_MS: i64 = 3_600_000;

/// From the ledger's date. The first two are just near enough for a block, and the rest too far.
const HOURS: [i64; 6] = [-29 * 24, 23, -31 * 24, -91 * 24, 28, 400 * 24];

pub(super) fn spoil(stage: &mut Stage, id: LinkId, generation: u32) -> Spoiled {
    let by_ms = stage.variant(id, &HOURS) * HOUR_MS;
    let date = stage.manifest.date().map(|Date(ms)| Date(ms.saturating_add_signed(by_ms)));
    let mixes = spoil::payload(stage, id, generation)
        .blocks
        .into_iter()
        .map(|it| (it.coefficients, it.payload));
    let signed = Block::sign_all(&stage.manifest, (&stage.identity, date), generation, mixes);
    Spoiled { deed: "misdate: bad block", blocks: signed.into_iter().map(|it| it.0).collect() }
}
