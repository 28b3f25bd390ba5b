//! A launcher ships to players, so it links nothing that only a studio or its servers need.

use std::collections::BTreeSet;
use std::fs;

use crate::ROOT;

fn table(folder: &str) -> toml::Table {
    fs::read_to_string(format!("{ROOT}/{folder}/Cargo.toml")).unwrap().parse().unwrap()
}

#[test]
fn the_c_library_links_no_crate_of_the_servers() {
    let (workspace, mut linked) = (table("."), BTreeSet::new());
    let mut folders = vec!["bindings/c"];
    while let Some(folder) = folders.pop() {
        let manifest = table(folder);
        for name in manifest.get("dependencies").iter().flat_map(|it| it.as_table().unwrap().keys())
        {
            let ours = workspace["workspace"]["dependencies"]
                .get(name)
                .and_then(|it| it.get("path")?.as_str());
            folders.extend(ours.filter(|it| linked.insert(*it)));
        }
    }
    assert!(linked.contains("crates/runtime"));
    for name in ["service", "server", "store", "studio"] {
        assert!(!linked.contains(&*format!("crates/{name}")), "launchers would link crates/{name}");
    }
}
