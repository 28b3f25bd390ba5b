//! The test harness hides what a passing test prints with a macro, so a skip must bypass it.

use std::path::Path;

use crate::{ROOT, source_in};

#[test]
fn no_test_skips_where_the_harness_hides_it() {
    for folder in ["crates", "lab"] {
        let source = source_in(&Path::new(ROOT).join(folder));
        let is_hidden = |line: &&str| line.contains(concat!("println!(", "\"SKIPPED"));
        assert_eq!(source.lines().find(is_hidden), None);
    }
}
