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

fn read(paths: &[&str]) -> String {
    paths.iter().map(|path| fs::read_to_string(format!("{HERE}/{path}")).unwrap()).collect()
}

fn words(text: &str) -> Vec<&str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|it| !it.is_empty()).collect()
}

/// The header, less its comments.
fn declarations() -> String {
    let header = read(&["include/patchswarm.h"]);
    header.split_inclusive('\n').filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// The lines of the struct or the enum of this name, less its prefix.
fn members<'h>(header: &'h str, name: &str) -> Vec<&'h str> {
    let body = header.split_once(&format!(" Patchswarm{name} {{\n")).unwrap().1;
    body.split('}').next().unwrap().lines().collect()
}

fn fields<'h>(header: &'h str, name: &str) -> Vec<&'h str> {
    members(header, name).into_iter().filter_map(|line| words(line).pop()).collect()
}

/// An enum's values in their order, each in lower case with no prefix or underscore.
fn values(header: &str, name: &str) -> Vec<String> {
    let plain =
        |line| words(line)[0].replace('_', "")["PATCHSWARM".len() + name.len()..].to_lowercase();
    members(header, name).into_iter().map(plain).collect()
}

/// Their names, less the prefix.
fn functions(header: &str) -> Vec<&str> {
    words(header).into_iter().filter_map(|it| it.strip_prefix("patchswarm_")).collect()
}

/// Those words between `start` and `end` that are `wanted`, whatever their case.
fn listed(text: &str, [start, end]: [&str; 2], wanted: &[impl AsRef<str>]) -> Vec<String> {
    let body = text.split_once(start).unwrap().1.split(end).next().unwrap();
    let code: String = body.split_inclusive('\n').filter(|line| !line.contains("///")).collect();
    let all = words(&code).into_iter().map(str::to_lowercase);
    all.filter(|it| wanted.iter().any(|name| name.as_ref() == it)).collect()
}

/// Node reads no header, so it would not learn of a new option, function or code.
#[test]
fn the_node_wrapper_has_every_option_and_every_function() {
    let (header, addon) =
        (declarations(), read(&["src/node.rs", "src/node/jobs.rs", "src/node/games.rs"]));
    let [node, types] = ["../node/patchswarm.js", "../node/patchswarm.d.ts"].map(|it| read(&[it]));
    let in_node =
        words(node.split("const JOB_OPTIONS").nth(1).unwrap().split("};").next().unwrap());
    for name in &fields(&header, "Options")[1..] {
        assert!(in_node.contains(name) && words(&types).contains(name), "{name}");
        assert!(addon.contains(&format!("({name:?})")), "{name}");
    }
    // The first is a part of `inspect`, and the second comes with every answer.
    for name in functions(&header).iter().filter(|it| !["installed", "last_error"].contains(it)) {
        let name = format!("{name:?}");
        assert!(node.contains(&name) && addon.contains(&name), "{name} is missing");
    }
    let codes = values(&header, "Code");
    for text in [&node, &types] {
        assert_eq!(listed(text, ["const Code", "}"], &codes), codes);
    }
}

/// Nor does C#, where a field that is missing or out of order would corrupt memory.
#[test]
fn the_csharp_binding_has_the_headers_structs_enums_and_functions() {
    let header = declarations();
    let csharp =
        ["Native", "GameState", "PatchswarmException"].map(|it| format!("../csharp/src/{it}.cs"));
    let csharp = read(&csharp.each_ref().map(String::as_str));
    for name in ["Sharing", "GameOptions", "State", "Status", "GameEvent"] {
        let body =
            csharp.split_once(&format!("struct {name}\n")).unwrap().1.split('}').next().unwrap();
        let lines = body.lines().map(words).filter(|line| line.first() == Some(&"public"));
        assert_eq!(
            Vec::from_iter(lines.flat_map(|line| line[2..].to_vec())),
            fields(&header, name)
        );
    }
    for name in ["Code", "Activity", "GameEventKind"] {
        let values = values(&header, name);
        assert_eq!(listed(&csharp, [&format!("enum {name}"), "}"], &values), values);
    }
    for name in functions(&header).iter().filter(|it| it.starts_with("game_")) {
        assert!(csharp.contains(&format!(" patchswarm_{name}(")), "{name} is missing");
    }
}
