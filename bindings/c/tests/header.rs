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

/// Node reads no header, so it would not learn of a new option or function.
#[test]
fn the_node_wrapper_has_every_option_and_every_function() {
    let read = |path| fs::read_to_string(format!("{HERE}/{path}")).unwrap();
    let [header, node, calls] =
        ["include/patchswarm.h", "../node/patchswarm.js", "src/node/calls.rs"].map(read);
    let words = |text: &str| -> Vec<String> {
        text.split(|c: char| !c.is_alphanumeric() && c != '_').map(String::from).collect()
    };
    let code = Vec::from_iter(header.lines().map(str::trim).filter(|it| !it.starts_with("//")));
    let options = code.iter().skip_while(|it| **it != "size_t size;").skip(1);
    let options = Vec::from_iter(options.take_while(|it| !it.starts_with('}')));
    let in_node = words(node.split("const OPTIONS").nth(1).unwrap().split("};").next().unwrap());
    assert!(!options.is_empty());
    for line in options {
        let name = words(line.trim_end_matches(';')).pop().unwrap();
        assert!(in_node.contains(&name) && calls.contains(&format!("({name:?})")), "{name}");
    }
    for (start, _) in code.iter().filter_map(|line| line.split_once('(')) {
        let name = format!("{:?}", words(start).pop().unwrap().trim_start_matches("patchswarm_"));
        // The first is a part of `inspect`, and the second comes with every answer.
        if !["\"installed\"", "\"last_error\""].contains(&name.as_str()) {
            assert!(node.contains(&name) && calls.contains(&name), "{name} is missing");
        }
    }
}
