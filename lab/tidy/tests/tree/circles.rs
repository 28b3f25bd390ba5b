//! Modules with one parent must not use each other in a circle, so that each can be read after
//! those that it uses. A module counts with all its children, and may itself use them both ways.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use crate::ROOT;
use crate::imports::{self, Use};

/// A line for each use that is part of a circle.
fn circles(root_file: &Path) -> Vec<String> {
    let mut uses = BTreeMap::<String, BTreeMap<String, Vec<String>>>::new();
    for Use { user, used, item } in imports::read(root_file) {
        // The depth at which the two part ways, unless one holds the other.
        if let Some(depth) = user.iter().zip(&used).position(|(ours, theirs)| ours != theirs) {
            let [user, used] = [user, used].map(|module| module[..=depth].join("::"));
            uses.entry(user).or_default().entry(used).or_default().push(item);
        }
    }
    let leads_to = |from: &String, to: &String| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
        while let Some(module) = next.pop() {
            let used = uses.get(module).into_iter().flat_map(BTreeMap::keys);
            next.extend(used.filter(|&used| seen.insert(used)));
        }
        seen.contains(to)
    };
    let pairs = uses.iter().flat_map(|(user, used)| used.iter().map(move |used| (user, used)));
    let in_a_circle = pairs.filter(|(user, (used, _))| leads_to(used, user));
    in_a_circle
        .map(|(user, (used, items))| format!("{user} uses {used}: {}", items.join(", ")))
        .collect()
}

#[test]
fn no_modules_use_each_other_in_a_circle() {
    let mut faults = Vec::new();
    for group in ["bench", "bindings", "crates", "lab"] {
        for entry in fs::read_dir(Path::new(ROOT).join(group)).unwrap().map(Result::unwrap) {
            let name = format!("{group}/{}", entry.file_name().display());
            let roots = ["src/lib.rs", "src/main.rs"].map(|file| entry.path().join(file));
            let found: Vec<_> =
                roots.iter().filter(|it| it.exists()).flat_map(|it| circles(it)).collect();
            faults.extend(found.iter().map(|line| format!("{name}: {line}")));
        }
    }
    assert!(
        faults.is_empty(),
        "move what these share into a module of its own:\n{}",
        faults.join("\n")
    );
}

#[test]
fn a_circle_is_found_through_a_re_export_and_a_child_but_not_through_a_test() {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().join("lib.rs");
    let with_c = |c: &str| {
        let others = "pub use a::A; mod a { use crate::b::inner::B; pub struct A; }
                      mod b { pub mod inner { pub struct B(super::super::c::C); } }";
        fs::write(&root, format!("{others} mod c {{ pub struct C; {c} }}")).unwrap();
        circles(&root)
    };
    assert_eq!(
        with_c("use crate::A;"),
        ["a uses b: crate::b::inner::B", "b uses c: super::super::c::C", "c uses a: crate::A"]
    );
    assert_eq!(with_c("#[cfg(test)] mod tests { use crate::A; }"), [""; 0]);
}
