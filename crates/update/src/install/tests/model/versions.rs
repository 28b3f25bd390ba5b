//! Random versions of a game, each made from the last.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Dice, NAMES, Scope};
use crate::install::tests::{Node, PIECE, Tree, file, noise};

pub(super) fn random_path(dice: &mut Dice, names: &[&str]) -> String {
    let depth = *[1, 1, 2, 2, 3].choose(dice).unwrap();
    (0..depth).map(|_| *names.choose(dice).unwrap()).collect::<Vec<_>>().join("/")
}

pub(super) fn is_within(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

pub(super) fn bytes_of(node: &Node) -> Option<&Vec<u8>> {
    if let Node::File(bytes) | Node::Program(bytes) = node { Some(bytes) } else { None }
}

/// In place of whatever is in the way, be it only by its case.
fn put(tree: &mut Tree, path: &str, node: Node) {
    for end in path.match_indices('/').map(|(at, _)| at).chain([path.len()]) {
        let step = &path[..end];
        if end == path.len() || tree.get(step) != Some(&Node::Folder) {
            tree.retain(|other, _| !is_within(&other.to_lowercase(), &step.to_lowercase()));
            tree.insert(step.into(), Node::Folder);
        }
    }
    tree.insert(path.into(), node);
}

fn reworked(dice: &mut Dice, old: &[u8]) -> Vec<u8> {
    let cut = |dice: &mut Dice| match dice.random_range(0..=old.len()) {
        at if dice.random() => at / PIECE * PIECE,
        at => at,
    };
    let (a, b) = (cut(dice), cut(dice));
    let (a, b) = (a.min(b), a.max(b));
    let fresh = noise(dice.random(), *[1, 700, PIECE, 5 * PIECE].choose(dice).unwrap());
    match dice.random_range(0..7) {
        0 => [&old[a..], &old[..a]].concat(),
        1 => [&old[..a], &fresh, &old[a..]].concat(),
        2 => [&old[..a], &old[b..]].concat(),
        3 => old[..b].into(),
        4 => [&old[b..], &old[a..b], &fresh, &old[..a]].concat(),
        5 => [&old[..a], &vec![0; b - a], &old[b..]].concat(),
        _ => [&old[..b], &old[a..]].concat(),
    }
}

pub(super) fn next_version(dice: &mut Dice, mut tree: Tree, scope: Scope) -> Tree {
    for _ in 0..dice.random_range(1..8) {
        let path = random_path(dice, &NAMES[..4]);
        let files = tree.iter().filter_map(|(at, it)| Some((at.clone(), bytes_of(it)?.clone())));
        let kinds = if scope.paks && dice.random_bool(0.8) { 4 } else { 11 };
        match (dice.random_range(0..kinds), files.choose(dice)) {
            (0..4, Some((at, old))) => put(&mut tree, &at, Node::File(reworked(dice, &old))),
            (4, Some((_, old))) => put(&mut tree, &path, Node::File(reworked(dice, &old))),
            (5, Some((at, old))) => put(&mut tree, &at, Node::Program(old)),
            (6, _) => tree.retain(|other, _| !is_within(other, &path)),
            (7, _) => {
                let links = tree.iter().filter(|(_, node)| matches!(node, Node::Link(_)));
                let link = links.map(|(at, _)| at.clone()).choose(dice);
                put(&mut tree, &link.unwrap_or(path), Node::Folder);
            }
            (8, _) if scope.links => {
                put(&mut tree, &path, Node::Link(random_path(dice, &NAMES[..2])));
            }
            _ => {
                let len = [0, 9, PIECE, 3 * PIECE + 1, 40 * PIECE, 70 * PIECE + 5].choose(dice);
                let len = *len.unwrap();
                put(&mut tree, &path, file(dice.random(), len));
            }
        }
    }
    tree
}
