//! `scripts/break-builds` takes too long to run with every change, and fails if a flaw is stale.

use std::fs;
use std::path::Path;

use crate::{ROOT, source_in};

/// In the file's order, as the script does, since a flaw may edit what an earlier one wrote.
#[test]
fn every_flaw_can_be_planted() {
    let mut source = source_in(&Path::new(ROOT).join("crates/protocol/src"));
    let text = fs::read_to_string(format!("{ROOT}/scripts/flaws/flaws.toml")).unwrap();
    let table: toml::Table = text.parse().unwrap();
    let mut flaws: Vec<_> = table.iter().collect();
    flaws.sort_by_key(|(name, _)| text.find(&format!("\n[{name}]")));
    for (name, flaw) in flaws {
        let edits: Vec<[String; 2]> = flaw["edits"].clone().try_into().unwrap();
        for [find, replace] in edits {
            let places = source.matches(&find).count();
            assert_eq!(places, 1, "{name}: `{find}` must be in the source once");
            let code = replace.replace("FLAW.", &format!("crate::flaw::Flaw(\"{name}\")."));
            source = source.replace(&find, &code.replace("ORIGINAL", &find));
        }
    }
}
