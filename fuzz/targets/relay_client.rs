#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{sockets::client, sow, within_mib};

fuzz_target!(init: sow(client::seeds()), |input: &[u8]| within_mib(32, || client::run(input)));
