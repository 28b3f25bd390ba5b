#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{quic, within_mib};

fuzz_target!(|script: quic::Script| within_mib(16, || quic::run(script)));
