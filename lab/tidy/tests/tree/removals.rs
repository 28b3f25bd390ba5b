//! `scripts/remove-rules` takes too long to run with every change, and fails if a patch is stale.

use std::fs;

use crate::ROOT;

#[test]
fn every_removal_of_a_rule_still_applies() {
    for entry in fs::read_dir(format!("{ROOT}/scripts/rule-removals")).unwrap() {
        let path = entry.unwrap().path();
        let patch = fs::read_to_string(&path).unwrap();
        let files = Vec::from_iter(patch.split("\n--- a/").skip(1));
        assert!(!files.is_empty(), "{} changes no file", path.display());
        for file in files {
            let name = file.split_whitespace().next().unwrap();
            let source = fs::read_to_string(format!("{ROOT}/{name}")).unwrap();
            for hunk in file.split("\n@@ ").skip(1) {
                let old = hunk.lines().skip(1).filter_map(|it| it.strip_prefix([' ', '-']));
                let old = Vec::from_iter(old).join("\n");
                assert!(source.contains(&old), "{} is stale: write it again", path.display());
            }
        }
    }
}
