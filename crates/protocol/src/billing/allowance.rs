//! How much a key may take, how fast it is served beyond that, and what shows that it has gone beyond.

use std::time::Duration;

use patchswarm_trust::{PeerId, Voucher};

use crate::context::Context;
use crate::transfer::FULL;

/// Patches that a key may have at full speed. An honest download takes one at most, and a few per cent in
/// blocks that add nothing. A tiny patch wastes more, so the allowance is at least so many MiB.
const PATCHES: f64 = 1.2;
const ALLOWANCE_MIB_MIN: usize = 16;

/// Bits a second from all givers together, beyond the allowance. That fetches 40 GB in a night.
const SLOW_RATE: f64 = 10_000_000.0;

/// In blocks.
pub(super) fn allowance(cx: &Context) -> u32 {
    let largest = cx.reaches.own.iter().map(|it| it.numbering.generations()).max();
    let patch = f64::from(largest.unwrap_or(cx.patch_generations)) * f64::from(FULL);
    ((patch * PATCHES) as u32).max(cx.blocks_in_mib(ALLOWANCE_MIB_MIN))
}

/// The time between blocks at the slow rate, if so many givers share that.
pub(super) fn slow_gap(cx: &Context, givers: f64) -> Duration {
    Duration::from_secs_f64(cx.block_cost as f64 * 8.0 * givers / SLOW_RATE)
}

pub(super) fn is_overdrawn(cx: &Context, vouchers: &[Voucher]) -> bool {
    vouchers.iter().map(|it| u64::from(it.blocks)).sum::<u64>() >= allowance(cx).into()
}

/// The same for vouchers that anybody may have put together.
pub(super) fn proves_overdrawn(cx: &Context, taker: &PeerId, vouchers: &[Voucher]) -> bool {
    vouchers.is_sorted_by(|a, b| a.giver < b.giver)
        && vouchers.iter().all(|it| it.period == cx.manifest.billing_period())
        && is_overdrawn(cx, vouchers)
        && vouchers.iter().all(|it| it.verify(&cx.manifest, taker).is_ok())
}

/// Among how many givers the slow rate is divided. Players cost an attacker less than sources do, so they
/// count only for each other, and cannot slow what sources give to a player that has lost its disk.
pub(super) fn sharers(vouchers: &[Voucher], at_a_source: bool) -> u8 {
    vouchers.iter().filter(|it| it.giver.is_source || !at_a_source).count().max(1) as u8
}
