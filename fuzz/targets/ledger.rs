#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{ledger, sow, within_mib};

fuzz_target!(init: sow(ledger::seeds()), |input: &[u8]| within_mib(4, || ledger::run(input)));
