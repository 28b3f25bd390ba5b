#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{sockets::signals, sow, within_mib};

fuzz_target!(init: sow(signals::seeds()), |input: &[u8]| within_mib(32, || signals::run(input)));
