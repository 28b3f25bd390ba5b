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

/// Node reads no header, so a field out of place there would be taken for its neighbour.
#[test]
fn the_node_wrapper_has_every_field_in_order_and_every_function() {
    let header = fs::read_to_string(format!("{HERE}/include/patchswarm.h")).unwrap();
    let node = fs::read_to_string(format!("{HERE}/../node/patchswarm.js")).unwrap();
    let words = |text: &str| -> Vec<String> {
        text.split(|c: char| !c.is_alphanumeric() && c != '_').map(String::from).collect()
    };
    let mut in_node = words(node.split_once("const OPTIONS").unwrap().1).into_iter();
    for line in header.lines().map(str::trim).filter(|line| !line.starts_with("//")) {
        if let Some((start, _)) = line.split_once('(') {
            let function = words(start).pop().unwrap();
            assert!(node.contains(&format!("{function}(")), "{function} is missing");
        } else if let Some(field) = line.strip_suffix(';')
            && !line.contains(')')
            && !line.starts_with('}')
            && !line.starts_with("typedef")
        {
            let name = words(field.split('[').next().unwrap()).pop().unwrap();
            assert!(in_node.any(|word| word == name), "{name} is missing, or out of place");
        }
    }
}
