//! The header in the tree is the one that the source gives.

use std::{env, fs};

const HERE: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn the_header_is_current() {
    let bindings = cbindgen::Builder::new()
        .with_config(cbindgen::Config::from_file(format!("{HERE}/cbindgen.toml")).unwrap())
        .with_src(format!("{HERE}/src/lib.rs"))
        .with_src(format!("{HERE}/../../crates/runtime/src/code.rs"))
        .generate()
        .unwrap();
    let mut generated = Vec::new();
    bindings.write(&mut generated);
    let path = format!("{HERE}/include/patchswarm.h");
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, &generated).unwrap();
    }
    assert!(
        fs::read(path).unwrap() == generated,
        "run `UPDATE_HEADER=1 cargo test -p patchswarm-c`"
    );
}
