//! The specification's numbers are the code's, and it leaves out no limit of a format.
//!
//! A page cites a constant as `[48 KiB][BYTES_PER_PERIOD]`, and defines that label as a link to the
//! constant's file. A label may start with a module's name, to tell two constants apart.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use crate::constants::Constants;
use crate::markdown::Page;
use crate::{assert_none, files, root, short};

/// The wire and the signed formats. Every constant here that has `MAX` in its name must be cited.
const SPECIFIED: &[&str] = &[
    "crates/protocol/src/wire",
    "crates/trust/src",
    "crates/net/src/wire.rs",
    "crates/net/src/nat/signal.rs",
];

/// Most limits here are our peer's own choice. One that is not cited must have a comment instead.
const POLICIES: &str = "crates/protocol/src";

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

/// The constants under `path` that have `MAX` in their names, and that no page cites.
fn uncited_limits(path: &str) -> Vec<(PathBuf, String)> {
    let cited: BTreeSet<_> = all_citations().into_iter().map(|it| (it.file, it.name)).collect();
    let limits = files(path, "rs").into_iter().flat_map(|file| {
        let names = Constants::read(&file).0.into_keys().filter(|name| name.contains("MAX"));
        names.map(move |name| (file.canonicalize().unwrap(), name))
    });
    limits.filter(|limit| !cited.contains(limit)).collect()
}

#[test]
fn every_limit_of_a_format_is_cited() {
    let uncited = SPECIFIED.iter().flat_map(|path| uncited_limits(path));
    let problem = |(file, name): (PathBuf, _)| format!("no page cites {name} of {}", short(&file));
    assert_none(&uncited.map(problem).collect::<Vec<_>>());
}

/// Constants with no empty line between them may share a comment.
fn has_comment(source: &str, name: &str) -> bool {
    let declaration = format!("const {}:", name.split('.').next().unwrap());
    let before = source.split(&declaration).next().unwrap();
    before.rsplit("\n\n").next().unwrap().contains("///")
}

#[test]
fn every_other_limit_of_the_protocol_is_cited_or_has_a_comment() {
    let mut bare = uncited_limits(POLICIES);
    bare.retain(|(file, name)| !has_comment(&fs::read_to_string(file).unwrap(), name));
    let problem = |(file, name): &(PathBuf, _)| format!("{name} of {} needs a reason", short(file));
    assert_none(&bare.iter().map(problem).collect::<Vec<_>>());
}

#[test]
fn a_limit_with_no_comment_is_found() {
    let source = "/// Why.\nconst A: u8 = 1;\nconst B: (u8, u8) = (1, 2);\n\nconst C: u8 = 1;";
    assert_eq!(["A", "B.1", "C"].map(|name| has_comment(source, name)), [true, true, false]);
}
