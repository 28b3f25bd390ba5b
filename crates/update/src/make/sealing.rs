//! Works out what each player must fetch of a sealed release, since the player cannot.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::{Digest, Layout, folded};

use super::parts::Partition;
use super::tree::Tree;
use crate::Release;
use crate::format::{Build, Index, Need, Outline, Preload, Prints, Sealed};

pub(super) fn outline(
    index: &Index,
    layout: &Layout,
    parts: &Partition,
    (base, given): (Option<&Release>, &[Tree]),
    last: Option<&Index>,
) -> Outline {
    let kept = HashSet::<_>::from_iter(index.kept.iter().map(|it| folded(it)));
    let sealed_base = base.and_then(outline_of).into_iter().flat_map(|it| it.preloads);
    let follows_a_renaming = sealed_base.flat_map(|it| it.new_parts).next().is_some();
    let renamed = last
        .filter(|it| follows_a_renaming || it.parts.iter().any(|name| !index.parts.contains(name)));
    let new_parts = |old: &Build| {
        let Some(last) = renamed else { return BTreeSet::new() };
        // Whoever has no delta of its own is likeliest to have the last release.
        let had = index.parts_in(if old.size() > 0 { old } else { &last.build });
        (1..=index.parts.len() as u8).filter(|it| !had.contains(it)).collect()
    };
    let preload = |old: &Build| {
        // A player takes one route for all its parts.
        let first = if old.size() > 0 { index.route_from(Some(old), layout).payload } else { 0 };
        let need = |part| {
            let old = old.only(|path| [0, part].contains(&parts.part_of(path)));
            let new = index.build.only(|path| parts.part_of(path) == part);
            let changed = new.entries().iter().filter(|it| old.find(&it.path) != Some(it));
            let changed_mib = changed.map(|it| it.size()).sum::<u64>().div_ceil(1 << 20) as u32;
            let old = old.only(|path| !kept.contains(&folded(path)));
            let route = index.route_between(first..first + 1, Some(&old), &new, layout);
            Need { generations: route.generations, changed_mib }
        };
        // A tester's install may have given the delta only its intact files.
        let released = given.iter().find(|it| it.build == *old).map(Tree::released);
        let carried = base.filter(|_| released.is_none()).and_then(|it| names_in(it, old));
        Preload {
            from: carried.unwrap_or_else(|| names(released.unwrap_or(old), base)),
            needs: (0..=index.parts.len() as u8).map(need).collect(),
            new_parts: new_parts(old),
        }
    };
    let salt = rand::random();
    Outline {
        product: index.product.clone(),
        version: index.version.clone(),
        number: index.number,
        piece_len: index.build.piece_len(),
        salt,
        parts: index.parts.iter().map(|name| Outline::hash_of_part(&salt, name)).collect(),
        preloads: index.payloads.iter().map(|it| preload(&it.from)).collect(),
    }
}

/// A base that is itself still sealed goes only by its id. Its prints would confirm a guess at its files.
fn names(old: &Build, base: Option<&Release>) -> Vec<Digest> {
    let base = base.filter(|it| it.index().build == *old);
    let Prints { contents, shape, .. } = Prints::of(old);
    let prints = [contents, shape].into_iter().filter(|_| !base.is_some_and(Release::is_secret));
    prints.chain(base.map(|it| Digest(it.manifest().id().0))).collect()
}

/// What a base that was sealed calls one of its own old builds, which may be sealed too.
fn names_in(base: &Release, old: &Build) -> Option<Vec<Digest>> {
    let place = base.index().payloads.iter().position(|it| it.from == *old)?;
    Some(outline_of(base)?.preloads.into_iter().nth(place)?.from)
}

fn outline_of(base: &Release) -> Option<Outline> {
    Some(Sealed::from_bytes(base.manifest().index()?, base.manifest().layout()).ok()??.outline)
}
