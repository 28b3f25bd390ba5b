//! Tells the linker how the library is to be loaded on Linux.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        // Pools of threads outlive a job, and would crash if `dlclose` took their code away.
        println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete,-soname,libpatchswarm_c.so");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
