#![no_main]

use libfuzzer_sys::fuzz_target;
use patchswarm_fuzz::{channel, within_mib};

fuzz_target!(|steps: Vec<channel::Step>| within_mib(8, || channel::run(steps)));
