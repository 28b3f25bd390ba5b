//! Compiles the preloaded library, so that the lab carries it and can never meet a stale one.

use std::env::var;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=preload");
    let mut rustc = Command::new(var("RUSTC")?);
    rustc.args(["preload/lib.rs", "--edition=2024", "--crate-type=cdylib", "-O"]);
    rustc.args(["-Cpanic=abort", "-Clto", "-Cstrip=symbols", "--target", &var("TARGET")?]);
    rustc.args(var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    rustc.arg("-o").arg(var("OUT_DIR")? + "/preload.so");
    if rustc.status()?.success() { Ok(()) } else { Err("cannot compile preload/lib.rs".into()) }
}
