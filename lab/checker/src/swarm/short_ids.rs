//! Whom pages of short ids shut out. Only all machines together know every key that one may fit.

use std::collections::BTreeSet;

use foldhash::HashMap;
use patchswarm_trust::{PeerId, ShortIds};

use crate::summary::{Conduct, Name};
use crate::violation::Breaches;
use crate::{Promise, Summary, parallel};

/// Has each peer suspend every key of the launch that fits an id of its pages, whether honest or not.
/// They are then judged like those that its record names. An id that fits no key is a breach.
pub(crate) fn spell_out(summaries: &mut [Summary], out: &mut Breaches) {
    let peers = || summaries.iter().flat_map(|summary| &summary.peers);
    if peers().all(|(_, peer)| peer.conduct.pages.is_empty()) {
        return;
    }
    let keys = peers().flat_map(|(_, peer)| peer.life.keys.iter().chain(&peer.conduct.vouched));
    let keys: BTreeSet<PeerId> = keys.copied().collect();
    let mut found = HashMap::default();
    for (&index, peer) in peers() {
        for page in &peer.conduct.pages {
            let (_, is_whole) =
                found.entry(page.ids.clone()).or_insert_with(|| names_in(&page.ids, &keys));
            if !*is_whole {
                let what = "suspended a short id for which no origin had vouched".into();
                out.add(Promise::ExpulsionHasProof, index, page.time, what);
            }
        }
    }
    let peers = Vec::from_iter(summaries.iter_mut().flat_map(|summary| summary.peers.values_mut()));
    parallel::map(peers, |peer| {
        let Conduct { expulsions, pages, .. } = &mut peer.conduct;
        expulsions.add_pages(pages.iter().map(|page| (page, &found[&page.ids].0[..])));
    });
}

/// Those of `keys` that fit, and whether every id has one.
fn names_in(ids: &ShortIds, keys: &BTreeSet<PeerId>) -> (Vec<Name>, bool) {
    let near = ids.ranges().flat_map(|range| keys.range(range));
    let (names, fitted): (Vec<_>, BTreeSet<_>) =
        near.filter_map(|&key| Some((Name::from(key), ids.find(&key)?))).unzip();
    (names, fitted.len() == ids.iter().len())
}
