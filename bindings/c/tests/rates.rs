//! Rates that are out of range. Rust cannot link to a C library's crate, so this takes in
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

fn taken_as(up_bits_per_s: u64) -> Option<u64> {
    let options = Options {
        size: size_of::<Options>(),
        manifest: c"manifest".as_ptr(),
        path: c"patch".as_ptr(),
        up_bits_per_s,
        // SAFETY: Zero is every field's default.
        ..unsafe { std::mem::zeroed() }
    };
    // SAFETY: The options are valid.
    unsafe { Request::read(&options) }.unwrap();
    options::limits(up_bits_per_s, 0).up
}

#[test]
fn a_rate_out_of_range_counts_as_the_nearest_bound() {
    assert_eq!([0, 20_000_000].map(taken_as), [None, Some(20_000_000)]);
    assert_eq!([1, 31_999, 32_000].map(taken_as), [Some(32_000); 3]);
    assert_eq!(taken_as(u64::MAX), Some(1_000_000_000_000));
    assert_eq!(options::goal(0, 1).least_rate, Some(32_000));
}
