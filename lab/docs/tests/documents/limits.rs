//! The specification's numbers are the code's, and it leaves out no limit.
//!
//! A page cites a constant as `[48 KiB][BYTES_PER_PERIOD]`, and defines that label as a link to the
//! constant's file. A label may start with a module's name, to tell two constants apart.

use std::collections::BTreeSet;
use std::path::PathBuf;

use crate::constants::Constants;
use crate::markdown::Page;
use crate::{assert_none, files, root, short};

/// Every constant here that has `MAX` in its name must be cited.
const SPECIFIED: &[&str] = &[
    "crates/protocol/src",
    "crates/trust/src",
    "crates/net/src/wire.rs",
    "crates/net/src/nat/signal.rs",
];

struct Citation {
    page: String,
    text: String,
    file: PathBuf,
    name: String,
}

fn citations(page: &Page) -> Vec<Citation> {
    let links = page.links.iter().filter(|it| !it.label.is_empty() && it.target.ends_with(".rs"));
    let citations = links.filter_map(|link| {
        let name = link.label.rsplit("::").next()?.into();
        let (text, file) = (link.text.clone(), page.resolve(link)?);
        Some(Citation { page: short(&page.path), text, file, name })
    });
    citations.collect()
}

fn all_citations() -> Vec<Citation> {
    files("docs", "md").iter().flat_map(|path| citations(&Page::read(path))).collect()
}

/// Reads `49,152`, `2^30`, `1.5 s` or `8 KiB`, in the units of the constant with this name.
fn number(text: &str, name: &str) -> Option<f64> {
    let (digits, unit) = text.split_once(' ').unwrap_or((text, ""));
    let number: f64 = match digits.strip_prefix("2^") {
        Some(power) => f64::exp2(power.parse().ok()?),
        None => digits.replace(',', "").parse().ok()?,
    };
    let scale = match unit {
        "" | "ms" => 1.0,
        "s" => 1e3,
        "hours" => 3.6e6,
        "KiB" => 1024.0,
        "MiB" if name.contains("_MIB") => 1.0,
        "MiB" => 1024.0 * 1024.0,
        _ => return None,
    };
    Some(number * scale)
}

fn difference(Citation { page, text, file, name }: &Citation) -> Option<String> {
    match Constants::read(file).value(name) {
        None => Some(format!("{page}: {} has no {name} that can be worked out", short(file))),
        value if value == number(text, name) => None,
        Some(value) => Some(format!("{page}: {name} is {value}, not {text}")),
    }
}

#[test]
fn every_cited_number_is_the_codes() {
    assert_none(&all_citations().iter().filter_map(difference).collect::<Vec<_>>());
}

#[test]
fn a_wrong_number_or_a_lost_constant_is_found() {
    let file = "crates/protocol/src/wire/framing.rs";
    let source =
        format!("[128][LIST_MAX] [127][LIST_MAX] [1][GONE]\n\n[LIST_MAX]: {file}\n[GONE]: {file}");
    let cited = citations(&Page::parse(&root().join("x.md"), &source));
    let found: Vec<_> = cited.iter().map(|it| difference(it).is_some()).collect();
    assert_eq!(found, [false, true, true]);
}

#[test]
fn every_limit_in_the_code_is_cited() {
    let cited: BTreeSet<_> = all_citations().into_iter().map(|it| (it.file, it.name)).collect();
    let mut problems = Vec::new();
    for file in SPECIFIED.iter().flat_map(|path| files(path, "rs")) {
        for name in Constants::read(&file).0.into_keys().filter(|name| name.contains("MAX")) {
            if !cited.contains(&(file.canonicalize().unwrap(), name.clone())) {
                problems.push(format!("no page of docs/ cites {name} of {}", short(&file)));
            }
        }
    }
    assert_none(&problems);
}
