//! `prune`: forgets old releases, and deletes the files that no kept one needs.
//!
//! It lists the files first, then swaps in a ledger without the old releases, and deletes only once that is confirmed.
//! A push enters itself and its base before it uploads, to a folder that no other uses. So a file that was listed, and
//! that the new ledger does not need, is never needed again, however long this command is paused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{
    ChangeId, Draft, Hint, Identity, Ledger, Manifest, OpenPush, PatchId, ReleaseEntry,
};
use patchswarm_update::Release;
use serde::Serialize;

use super::{NamedError, NamedStore, in_lanes};
use crate::Error;
use crate::change::{Delivery, Request, change};

/// A push is given up only after this long, whatever the grace. 150 GB take as long at 14 Mbit/s.
const PUSH_LIFE_MIN: Duration = Duration::from_secs(24 * 3600);

/// The folder of the releases' manifests.
const RELEASES: &str = "releases";

/// What to keep, besides whatever a channel serves and a running push builds on.
#[derive(Clone, Copy, Debug)]
pub struct Prune {
    /// So many of the latest releases that are not withdrawn.
    pub keep: usize,
    /// Any release that has left its last channel within this time.
    pub grace: Duration,
    /// Whether only to say what would go.
    pub dry_run: bool,
}

/// What has gone, or would.
#[derive(Debug, Default, Serialize)]
pub struct Pruned {
    /// The versions that the ledger no longer has.
    pub dropped: Vec<String>,
    /// The versions of the pushes that were given up.
    pub abandoned: Vec<String>,
    /// How many releases stay.
    pub kept: usize,
    /// How many files were deleted.
    pub files: usize,
    /// Their length.
    pub bytes: u64,
    /// The ids of the dropped releases, and of their ways back.
    #[serde(skip)]
    ids: BTreeSet<PatchId>,
}

/// Running it again after any failure is safe, and deletes what the last run has left.
pub fn prune(store: &mut NamedStore, prune: Prune, owner: &Identity) -> Result<Pruned, Error> {
    let listed = [store.store.files_under(Release::OBJECTS)?, store.store.files_under(RELEASES)?];
    let before = store.ledger()?;
    crate::subject::ensure_not_granted(&before, owner)?;
    let mut after = Draft::after(&before, before.change());
    let mut pruned = prune.drop_the_old(&mut after, unix_ms());
    // If a kept release's manifest is lost, nothing is changed.
    let mut needs = Needs::default();
    needs.add_those_of(&after, store, &before)?;
    if !prune.dry_run {
        let request = Request::new(owner, Delivery::AtOnce);
        let mut changed =
            change(store, &request, |draft, _| Ok(prune.drop_the_old(draft, unix_ms())))?;
        if let Some(cause) = changed.unpublished.take().or_else(|| changed.lack_of_receipts()) {
            return Err(NamedError::PruneUnconfirmed(cause.into()).into());
        }
        (after, pruned) = (Draft::after(&changed.ledger, changed.ledger.change()), changed.value);
        needs.add_those_of(&after, store, &changed.ledger)?;
    }
    let [objects, manifests] = listed;
    let mut unused = unused_manifests(store, manifests, &after, (&needs, &pruned.ids))?;
    unused.extend(objects.into_iter().filter(|(name, _)| is_unused_object(name, &after, &needs)));
    (pruned.files, pruned.bytes) = (unused.len(), unused.iter().map(|it| it.1).sum());
    if !prune.dry_run {
        in_lanes(&unused, |(name, _)| Ok(store.store.delete(name)?))?;
    }
    Ok(pruned)
}

impl Prune {
    fn drop_the_old(self, draft: &mut Draft, now_ms: u64) -> Pruned {
        let is_older = |at_ms: u64, than: Duration| {
            u128::from(now_ms.saturating_sub(at_ms)) >= than.as_millis()
        };
        let mut pruned = Pruned::default();
        let stale =
            draft.open_pushes().filter(|it| is_older(it.1.began_ms, self.grace.max(PUSH_LIFE_MIN)));
        for (id, push) in Vec::from_iter(stale.map(|(id, it)| (id, it.clone()))) {
            draft.close_push(id);
            pruned.abandoned.extend(push.run.and(Some(push.version)));
        }

        let ways = BTreeSet::from_iter(
            draft.releases().flat_map(|it| it.1.ways_back()).map(|it| it.manifest),
        );
        let mut all = Vec::from_iter(draft.releases().map(|(id, it)| (id, it.to_entry())));
        all.sort_by_key(|(_, it)| Reverse((it.turn, it.number)));
        let standing = all
            .iter()
            .map(|it| it.0)
            .filter(|it| !ways.contains(it) && draft.withdrawal(*it).is_none());
        let mut kept = BTreeSet::from_iter(standing.take(self.keep));
        kept.extend(
            all.iter()
                .filter(|it| it.1.left_ms.is_some_and(|it| !is_older(it, self.grace)))
                .map(|it| it.0),
        );
        kept.extend(draft.channels().flat_map(|(_, it)| it.served()));
        // A revocation may have signed a base again, and its objects are then listed under the new id.
        let bases = BTreeSet::from_iter(running(draft).filter_map(|it| it.1.base));
        let is_a_base = |(id, it): &&(PatchId, ReleaseEntry)| {
            bases.contains(id)
                || !ways.contains(id) && it.predecessors.iter().any(|old| bases.contains(old))
        };
        kept.extend(all.iter().filter(is_a_base).map(|it| it.0));

        for (id, entry) in all {
            if kept.contains(&id) {
                pruned.kept += usize::from(!ways.contains(&id));
                // A way back is offered only as a channel leaves the release from which it leads.
                let mut ways_back = entry.ways_back.clone();
                ways_back.retain(|it| kept.contains(&it.from) || kept.contains(&it.manifest));
                if ways_back != entry.ways_back {
                    draft.set_release(id, ReleaseEntry { ways_back, ..entry });
                }
            } else {
                draft.remove_release(id);
                pruned.ids.insert(id);
                pruned.dropped.extend((!ways.contains(&id)).then_some(entry.version));
            }
        }
        pruned
    }
}

/// The files of the kept releases, and of their ways back.
#[derive(Default)]
struct Needs {
    manifests: BTreeSet<PatchId>,
    objects: HashSet<String>,
}

impl Needs {
    fn add_those_of(
        &mut self,
        draft: &Draft,
        store: &NamedStore,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let ways = draft.releases().flat_map(|it| it.1.ways_back()).map(|it| it.manifest);
        let all = BTreeSet::from_iter(draft.releases().map(|it| it.0).chain(ways));
        // A few at a time, since each may have a hundred thousand objects.
        for some in Vec::from_iter(&all - &self.manifests).chunks(crate::store::LANES) {
            let read = in_lanes(some, |&patch| match store.manifest(ledger, patch) {
                // Nobody can be given such a release, so its objects are of no use.
                Err(Error::Named(NamedError::LostManifest(_)))
                    if draft.release(patch).is_none()
                        || (draft.withdrawal(patch).is_some() && !draft.awaits_reissue(patch)) =>
                {
                    Ok(None)
                }
                read => read.map(Some),
            })?;
            for manifest in read.iter().flatten() {
                self.objects.extend(
                    (0..manifest.layout().generations()).filter_map(|it| manifest.object_path(it)),
                );
            }
        }
        self.manifests.extend(all);
        Ok(())
    }
}

/// The pushes that may still commit what they have uploaded.
fn running(draft: &Draft) -> impl Iterator<Item = (ChangeId, &OpenPush)> {
    draft.open_pushes().filter(|it| it.1.run.is_some())
}

/// Whether this is the folder of a push that the ledger has seen begin and end. Any other may be written to again, or
/// be that of a release which a restored ledger has lost.
fn has_ended(folder: &str, draft: &Draft) -> bool {
    let push =
        hex::FromHex::from_hex(folder).ok().map(ChangeId).filter(|it| it.to_string() == folder);
    push.is_some_and(|push| draft.has_seen(push) && running(draft).all(|it| it.0 != push))
}

fn is_unused_object(name: &str, draft: &Draft, needs: &Needs) -> bool {
    let Some((_, path)) = name.split_once('/') else { return false };
    path.split_once('/').is_some_and(|(folder, _)| has_ended(folder, draft))
        && !needs.objects.contains(path)
}

/// The files, among the `listed` ones, of the manifests that can never be entered again. A killed prune may have left
/// one's statement alone.
fn unused_manifests(
    store: &NamedStore,
    listed: Vec<(String, u64)>,
    draft: &Draft,
    (needs, dropped): (&Needs, &BTreeSet<PatchId>),
) -> Result<Vec<(String, u64)>, Error> {
    let mut by_manifest = BTreeMap::<_, Vec<_>>::new();
    for (name, len) in listed {
        let Some((folder, _)) = name.rsplit_once('/') else { continue };
        by_manifest.entry(format!("{folder}/{}", Release::MANIFEST)).or_default().push((name, len));
    }
    needs.manifests.iter().for_each(|it| _ = by_manifest.remove(&Hint::default_location(*it)));
    // A push and a revocation each write a manifest before they enter it.
    let is_any_due =
        running(draft).next().is_some() || draft.releases().any(|it| draft.awaits_reissue(it.0));
    let is_unused = |manifest: Manifest| {
        let folders = BTreeSet::from_iter(
            (0..manifest.layout().generations()).map(|it| manifest.object_folder(it)),
        );
        // `promote --copy` may bring again a release that no push has made.
        let mut pushes = folders.into_iter().filter(|it| !it.is_empty()).peekable();
        pushes.peek().is_some()
            && pushes.all(|it| has_ended(it, draft))
            && (!is_any_due
                || dropped.contains(&manifest.id())
                || draft.withdrawal(manifest.id()).is_some())
    };
    let unused = in_lanes(&Vec::from_iter(by_manifest), |(name, files)| {
        let goes = match store.store.read(name)? {
            Some(bytes) => Manifest::from_bytes(&bytes)
                .is_ok_and(|it| Hint::default_location(it.id()) == *name && is_unused(it)),
            None => files.iter().all(|it| it.0 == format!("{name}.statement")),
        };
        Ok(if goes { files.clone() } else { Vec::new() })
    })?;
    Ok(unused.concat())
}
