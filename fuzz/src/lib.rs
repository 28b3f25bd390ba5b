//! What the fuzz targets check. Each `run` panics on a finding; docs/testing.md lists the oracles.

pub mod channel;
pub mod formats;
pub mod handshake;
pub mod ledger;
pub mod node;
pub mod proof;
pub mod release;
#[path = "../../crates/protocol/tests/rules/rig/mod.rs"]
#[allow(dead_code, reason = "the rules' tests use the rest")]
mod rig;
pub mod sockets;
pub mod state;
pub mod text;

use std::alloc::System;
use std::fs;
use std::path::PathBuf;
use std::sync::Once;

use cap::Cap;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// Runs `work`, and aborts if the heap ever grows by more than `mib`. libFuzzer's own limit is on
/// the whole process, and so would miss a leak of a few megabytes for each message.
pub fn within_mib(mib: usize, work: impl FnOnce()) {
    // A backtrace takes more memory than any limit here, and would hang if it got none.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            _ = HEAP.set_limit(usize::MAX);
            report(panic);
        }));
    });
    HEAP.set_limit(HEAP.allocated() + (mib << 20)).expect("the limit is above what is in use");
    work();
    HEAP.set_limit(usize::MAX).expect("there is no limit");
}

/// Puts valid inputs in the corpus that `fuzz/run` names. They are made by the code under test, so
/// they follow every change of format.
pub fn sow(seeds: Vec<Vec<u8>>) {
    let Some(corpus) = std::env::var_os("FUZZ_CORPUS").map(PathBuf::from) else { return };
    for (number, seed) in seeds.iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is writable");
    }
}

/// A seed for a target whose first byte chooses the parser.
fn tagged(parser: u8, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&[parser], bytes.as_ref()].concat()
}
