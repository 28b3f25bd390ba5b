#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{sockets::server, sow, within_mib};

fuzz_target!(init: sow(server::seeds()), |input: &[u8]| within_mib(32, || server::run(input)));
