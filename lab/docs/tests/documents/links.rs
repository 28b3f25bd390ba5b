//! Every link leads somewhere, and every page of the journal can be found.

use std::io::{Write, stderr};
use std::process::Command;

use crate::markdown::Page;
use crate::{assert_none, files, root, short};

fn pages() -> impl Iterator<Item = Page> {
    files("", "md").into_iter().map(|path| Page::read(&path))
}

fn broken_links(page: &Page) -> Vec<String> {
    let local = page.links.iter().filter(|link| !link.target.contains("://"));
    let broken = local.filter(|link| match (page.resolve(link), link.target.split_once('#')) {
        (None, _) => true,
        (Some(file), Some((_, anchor))) => !Page::read(&file).anchors().contains(&anchor.into()),
        (Some(_), None) => false,
    });
    broken
        .map(|it| format!("{}: [{}]({}{})", short(&page.path), it.text, it.target, it.label))
        .collect()
}

#[test]
fn every_link_and_anchor_exists() {
    assert_none(&pages().flat_map(|page| broken_links(&page)).collect::<Vec<_>>());
}

#[test]
fn a_missing_file_anchor_or_label_is_found() {
    let source =
        "[a](docs/spec/README.md#the-problem) [b](docs/none.md) [c](README.md#none) [d][NONE]";
    assert_eq!(
        broken_links(&Page::parse(&root().join("x.md"), source)),
        ["x.md: [b](docs/none.md)", "x.md: [c](README.md#none)", "x.md: [d](NONE)"]
    );
}

/// The journal is exempt, since it describes the tree as it was.
#[test]
fn every_path_that_a_page_names_exists() {
    let folders = ["bench", "crates", "deploy", "docs", "lab", "scenarios", "scripts", "tools"];
    let mut problems = Vec::new();
    for page in pages().filter(|page| !short(&page.path).starts_with("journal/")) {
        let paths = page.code.iter().filter_map(|code| code.split([' ', ':']).next());
        let is_plain =
            |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || "/._-@".contains(c);
        let missing = paths.filter(|path| {
            path.split_once('/').is_some_and(|(folder, _)| folders.contains(&folder))
                && path.chars().all(is_plain)
                && !root().join(path).exists()
        });
        problems.extend(missing.map(|path| format!("{}: there is no {path}", short(&page.path))));
    }
    assert_none(&problems);
}

#[test]
fn the_journals_index_lists_every_entry() {
    let index = Page::read(&root().join("journal/README.md"));
    let listed: Vec<_> = index.links.iter().filter_map(|link| index.resolve(link)).collect();
    // The bugs have an index of their own.
    let is_entry = |entry: &std::path::PathBuf| {
        *entry != index.path && !short(entry).starts_with("journal/bugs/")
    };
    let entries = files("journal", "md").into_iter().filter(is_entry);
    let missing = entries.filter(|entry| !listed.contains(&entry.canonicalize().unwrap()));
    assert_none(
        &missing.map(|it| format!("journal/README.md lacks {}", short(&it))).collect::<Vec<_>>(),
    );
}

#[test]
fn every_link_in_an_archives_documents_leads_into_the_archive() {
    let archive = tempfile::tempdir().unwrap();
    let pack = Command::new(root().join("scripts/pack-documents")).arg(archive.path()).status();
    if pack.as_ref().is_ok_and(|status| status.code() == Some(127)) {
        return writeln!(stderr(), "SKIPPED: python3 is not installed").unwrap();
    }
    assert!(pack.unwrap().success());
    let packed = files(archive.path().to_str().unwrap(), "md");
    let packed: Vec<_> = packed.iter().map(|path| Page::read(path)).collect();
    assert!(packed.iter().any(|page| page.path.ends_with("README.md") && page.links.len() > 10));
    assert_none(&packed.iter().flat_map(broken_links).collect::<Vec<_>>());
}
