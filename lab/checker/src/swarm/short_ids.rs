//! Whom pages of short ids shut out. Only all machines together know every key that one may fit.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};

use patchswarm_trust::{PeerId, ShortIds};

use crate::summary::{Conduct, Name};
use crate::violation::Breaches;
use crate::{Promise, Summary};

/// Has each peer suspend every key of the launch that fits an id of its pages, whether honest or not.
/// They are then judged like those that its record names. An id that fits no key is a breach.
pub(crate) fn spell_out<'a>(summaries: &'a [Summary], out: &mut Breaches) -> Cow<'a, [Summary]> {
    let peers = || summaries.iter().flat_map(|summary| &summary.peers);
    if peers().all(|(_, peer)| peer.conduct.pages.is_empty()) {
        return summaries.into();
    }
    let keys = peers().flat_map(|(_, peer)| peer.life.keys.iter().chain(&peer.conduct.vouched));
    let keys: BTreeSet<PeerId> = keys.copied().collect();
    let mut found = HashMap::new();
    for (&index, peer) in peers() {
        for page in &peer.conduct.pages {
            let (_, is_whole) =
                found.entry(&page.ids).or_insert_with(|| names_in(&page.ids, &keys));
            if !*is_whole {
                let what = "suspended a short id for which no origin had vouched".into();
                out.add(Promise::ExpulsionHasProof, index, page.time, what);
            }
        }
    }
    let mut spelled = summaries.to_vec();
    for peer in spelled.iter_mut().flat_map(|summary| summary.peers.values_mut()) {
        let Conduct { expulsions, pages, .. } = &mut peer.conduct;
        expulsions.add_pages(pages.iter().map(|page| (page, &found[&page.ids].0[..])));
    }
    spelled.into()
}

/// Those of `keys` that fit, and whether every id has one.
fn names_in(ids: &ShortIds, keys: &BTreeSet<PeerId>) -> (Vec<Name>, bool) {
    let near = ids.ranges().flat_map(|range| keys.range(range));
    let (names, fitted): (Vec<_>, BTreeSet<_>) =
        near.filter_map(|&key| Some((Name::from(key), ids.find(&key)?))).unzip();
    (names, fitted.len() == ids.iter().len())
}
