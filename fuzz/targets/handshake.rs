#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{handshake, within_mib};

fuzz_target!(|script: handshake::Script| within_mib(4, || handshake::run(script)));
