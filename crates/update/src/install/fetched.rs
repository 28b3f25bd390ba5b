//! One fetch that was made ahead of its update, and the later releases that take it over.

use std::collections::{BTreeSet, HashSet};

use patchswarm_runtime::{Controls, unix_ms};
use patchswarm_trust::{Digest, Ledger, Manifest, Object, PatchId};
use serde::{Deserialize, Serialize};

use crate::format::Prints;
use crate::{Parts, Release};

/// No release has a delta from this.
const NO_BUILD: Digest = Digest([0; 32]);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Fetched {
    /// `None` for a migrated pre-load that named none.
    pub(super) release: Option<PatchId>,
    /// The Unix time at which it was last asked for.
    pub(super) since_ms: u64,
    pub(super) objects: Vec<Object>,
    /// Objects that its release was the first to have. Only a release that builds on it lists them.
    pub(super) new_objects: Vec<Object>,
    pub(super) known: Known,
    /// What the launcher named.
    pub(super) asked: Option<Parts>,
    /// The parts that it is for, and that no update of its release has chosen since.
    pub(super) awaited: BTreeSet<u8>,
}

/// What could be read of a release when it was fetched.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Known {
    /// It was sealed, and an earlier program has noted no more.
    #[default]
    Nothing,
    Open(Open),
    Sealed {
        number: u64,
        channel: Option<String>,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Open {
    pub(super) number: u64,
    pub(super) channel: Option<String>,
    pub(super) build: Digest,
}

/// The name of the channel by which this release came.
fn channel_of(release: &Release) -> Option<String> {
    release.manifest().followed().map(|it| it.name.clone())
}

/// `None` unless both `noted` and the release name a channel.
fn has_brought(noted: Option<&String>, release: &Release) -> Option<bool> {
    Some(*noted? == channel_of(release)?)
}

impl Open {
    pub(super) fn of(release: &Release) -> Self {
        let (index, channel) = (release.whole(), channel_of(release));
        Self { number: index.number, channel, build: Prints::of(&index.build).contents }
    }

    /// A pre-load must outlast a rollback, after which its channel goes on with hotfixes of the old game.
    pub(super) fn of_unlocked(release: &Release) -> Self {
        Self { channel: None, ..Self::of(release) }
    }

    /// Whether an update that was begun for it may go on with this later release.
    pub(super) fn is_resumed_by(&self, release: &Release) -> bool {
        let is_at_home = has_brought(self.channel.as_ref(), release);
        release.whole().number > self.number && is_at_home != Some(false)
    }

    pub(super) fn has_a_delta_to(&self, release: &Release) -> bool {
        let index = release.whole();
        index.number > self.number && index.builds().any(|it| Prints::of(it).contents == self.build)
    }
}

impl Fetched {
    pub(super) fn new(
        release: &Release,
        objects: &[Object],
        (parts, asked): (&BTreeSet<u8>, Option<&Parts>),
    ) -> Self {
        let manifest = release.manifest();
        let known = match release.is_sealed() {
            true => Known::Sealed { number: release.whole().number, channel: channel_of(release) },
            false if release.key().is_some() => Known::Open(Open::of_unlocked(release)),
            false => Known::Open(Open::of(release)),
        };
        Self {
            release: Some(manifest.id()),
            since_ms: unix_ms().max(signed_ms(manifest).unwrap_or(0)),
            objects: objects.into(),
            new_objects: new_objects(release),
            known,
            asked: asked.cloned(),
            awaited: parts.clone(),
        }
    }

    /// For a step back. The game's own release builds on it, and yet must not take it over as a fix would.
    pub(super) fn forget_its_build(&mut self) {
        if let Known::Open(open) = &mut self.known {
            open.build = NO_BUILD;
            self.new_objects.clear();
        }
    }

    pub(super) fn is_of(&self, manifest: &Manifest) -> bool {
        let lists_all = || listed(&self.objects, manifest) == self.objects.len();
        self.release.map_or_else(lists_all, |it| it == manifest.id())
    }

    pub(super) fn open(&self) -> Option<&Open> {
        if let Known::Open(open) = &self.known { Some(open) } else { None }
    }

    /// An install keeps one sealed pre-load for each channel, since the old game may have a sealed event too.
    pub(super) fn is_replaced_by(&self, release: &Release) -> bool {
        let has_its_place = match &self.known {
            Known::Open(_) => return false,
            Known::Sealed { number, channel } => {
                has_brought(channel.as_ref(), release).unwrap_or(*number <= release.whole().number)
            }
            Known::Nothing => true,
        };
        release.is_sealed()
            && (has_its_place || self.is_of(release.manifest()) || self.is_followed_by(release))
    }

    /// Whether this release has come after it in its channel.
    pub(super) fn is_succeeded_by(&self, release: &Release) -> bool {
        self.open().is_some_and(|it| {
            release.whole().number > it.number
                && has_brought(it.channel.as_ref(), release) == Some(true)
        })
    }

    /// Whether a finished fetch of this release ends it. One for the `installed` release has parts for the game.
    pub(super) fn yields_to(&self, release: &Release, installed: Option<PatchId>) -> bool {
        self.release != installed && self.is_succeeded_by(release)
    }

    pub(super) fn is_followed_by(&self, release: &Release) -> bool {
        self.is_succeeded_by(release) || self.is_built_on_by(release)
    }

    pub(super) fn is_merely_succeeded_by(&self, release: &Release) -> bool {
        self.is_succeeded_by(release) && !self.is_built_on_by(release)
    }

    /// A hotfix of the old game has a higher number too, and shares the old game's objects, so neither of those tells.
    fn is_built_on_by(&self, release: &Release) -> bool {
        let (manifest, index) = (release.manifest(), release.whole());
        let is_older = self.open().is_some_and(|it| index.number < it.number);
        let is_forgotten = |it: &Open| it.build == NO_BUILD && self.new_objects.is_empty();
        !self.is_of(manifest)
            && !is_older
            && !self.open().is_some_and(is_forgotten)
            && (2 * listed(&self.new_objects, manifest) > self.new_objects.len()
                || self.release.is_some_and(|it| index.mends.contains(&it))
                || self.open().is_some_and(|it| it.has_a_delta_to(release)))
    }

    /// Whether its choice of parts counts for this release.
    pub(super) fn leads_to(&self, release: &Release) -> bool {
        self.is_of(release.manifest())
            || self.is_followed_by(release)
            || self.is_replaced_by(release)
    }

    /// Whether it is a pre-load that this release may take over, though what was noted of it does not show that.
    pub(super) fn is_unclear_to(&self, release: &Release) -> bool {
        self.open().is_none() && release.manifest().ledger().is_some() && !self.leads_to(release)
    }

    /// Asks the ledger about such a one. `installed` is the game's own choice.
    pub(super) fn learn_from(&mut self, release: &Release, installed: &Parts, controls: &Controls) {
        let known = self.as_mended_by(release, controls);
        if let Some(known) = known.or_else(|| self.as_replaced_by(release, installed)) {
            self.known = known;
        }
    }

    /// Once the channel has gone on to this release, the pre-load's own manifest can be opened.
    fn as_mended_by(&self, release: &Release, controls: &Controls) -> Option<Known> {
        let is_kept =
            |it: &_| release.manifest().ledger().is_some_and(|ledger| ledger.mentions(*it));
        let own =
            release.other(self.release.filter(|it| !release.is_sealed() && is_kept(it))?, controls);
        let open = Open::of_unlocked(&own.and_then(Release::new).ok()?);
        open.has_a_delta_to(release).then_some(Known::Open(open))
    }

    /// A later sealed release replaces it if the pre-load's own channel has gone on to that. If it is only withdrawn,
    /// that may be an event of the old game, which must not lose a part by it.
    fn as_replaced_by(&self, release: &Release, installed: &Parts) -> Option<Known> {
        let Known::Sealed { number, channel: Some(ref home) } = self.known else { return None };
        if release.whole().number <= number || !release.is_sealed() && release.key().is_none() {
            return None;
        }
        let own = release.manifest().ledger()?.channel(home);
        let is_withdrawn = self.release.is_some_and(|it| release.knows_as_withdrawn(it));
        let keeps_all = |asked| release.numbers(asked).is_superset(&release.numbers(installed));
        let is_replaced = own.is_some_and(|it| it.names(release.manifest().id()))
            || self.asked.as_ref().is_none_or(keeps_all) && is_withdrawn;
        let channel = channel_of(release);
        is_replaced.then(|| match release.is_sealed() {
            true => Known::Sealed { number, channel },
            // Its build was never shown.
            false => Known::Open(Open { number, channel, build: NO_BUILD }),
        })
    }
}

/// Those that a player of the nearest old version needs. With no delta, only sealing sets them apart from the old game's.
fn new_objects(release: &Release) -> Vec<Object> {
    let old_versions = 1..release.whole().payloads.len();
    let whole = (release.is_sealed() || release.key().is_some()).then_some(0);
    let nearest = old_versions.min_by_key(|&it| release.chain_size(it)).or(whole);
    let generations = nearest.into_iter().flat_map(|it| release.chain(it));
    generations.filter_map(|it| release.manifest().object(it)).collect()
}

fn listed(objects: &[Object], manifest: &Manifest) -> usize {
    let listed: HashSet<_> = manifest.objects().collect();
    objects.iter().filter(|it| listed.contains(it)).count()
}

/// When its channel's ledger was last signed or renewed.
pub(super) fn signed_ms(manifest: &Manifest) -> Option<u64> {
    manifest.followed().and(manifest.ledger()).map(Ledger::renewed_ms)
}
