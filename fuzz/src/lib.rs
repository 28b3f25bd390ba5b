//! What the fuzz targets check. Each `run` panics on a finding.
//!
//! | target | input | must hold, besides no panic |
//! | --- | --- | --- |
//! | `formats` | manifests, statements, messages, proofs, keys and tickets | what parses survives a round trip; no message outgrows its limit |
//! | `ledger` | ledgers, channels, a peer's memory, a game's ticket | no stop is lost; the owner can always sign a ledger that follows |
//! | `text` | scenarios, lines of a record, settings | lines and settings survive a round trip |
//! | `state` | one file of a state folder | only a damaged identity stops the player; its output is untouched |
//! | `release` | an index, segments, and an update that is given them | no save, and nothing outside the install, is touched |
//! | `proof` | edits and splices of honest blocks and a true proof | only the guilty peer is convicted |
//! | `player`, `origin` | messages, links, time, jobs, corruption and restarts | the checks of the rules' tests; no endless loop |
//! | `channel` | a neighbour's packets, and forged ones | no forgery is accepted; no timer spins; flow limits hold |
//! | `handshake` | edits, losses and replays of datagrams | no end takes another key; an unproved address gets a third of its bytes |
//! | `relay`, `relay_client`, `signals` | a stranger's bytes, at real sockets in a network namespace | the victim still answers |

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
