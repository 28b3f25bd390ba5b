//! Rates that the command line refuses. Rust cannot link to a C library's crate, so this takes in
//! the modules that read a job's options.
#![allow(dead_code, unreachable_pub, unsafe_code, reason = "these are parts of the C library")]

#[path = "../src/bugs.rs"]
mod bugs;
#[path = "../src/failure.rs"]
mod failure;
#[path = "../src/options.rs"]
mod options;
#[path = "../src/text.rs"]
mod text;

use options::{Options, Request};

fn takes(up_bits_per_s: u64) -> bool {
    let options = Options {
        size: size_of::<Options>(),
        manifest: c"manifest".as_ptr(),
        path: c"patch".as_ptr(),
        up_bits_per_s,
        // SAFETY: Zero is every field's default.
        ..unsafe { std::mem::zeroed() }
    };
    // SAFETY: The options are valid.
    unsafe { Request::read(&options) }.is_ok()
}

#[test]
fn a_rate_out_of_range_is_refused_as_on_the_command_line() {
    assert_eq!([0, 32_000, 20_000_000, 1_000_000_000_000].map(takes), [true; 4]);
    assert_eq!([20, 31_999, 1_000_000_000_001, u64::MAX].map(takes), [false; 4]);
}
