//! Tests of the tree itself.

mod circles;
mod flaws;
mod imports;
#[cfg(target_os = "linux")]
mod vendor;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
