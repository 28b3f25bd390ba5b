//! `push`: makes a release on top of one in the store, uploads what is new, and promotes it.
//!
//! A push first enters itself and its base in the ledger, so that nothing deletes what it needs. Its objects go to a
//! folder that has the entry's id for its name, and it commits only if the entry is still there.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::{Code, unix_ms, without_password};
use patchswarm_trust::{
    ChangeId, Deadline, Draft, Hint, Identity, Ledger, Manifest, OpenPush, PatchId, Salt, Terms,
    UnlockKey, WayBack,
};
use patchswarm_update::{Base, Mistake, ObjectSource, Recipe, Release, Watcher};

use super::objects::{BaseObjects, Scratch};
use super::promote::{Destination, Promoted, Promoting};
use super::{NamedError, NamedStore, channel_file, channel_name, find_release, ways_back};
use crate::change::{Delivery, Origins, Request, change_with};
use crate::{Error, LaunchOptions, RecipeOptions, Summary, placing};

/// What to push, and where.
#[derive(Clone, Debug)]
pub struct Push {
    /// The build, and how to pack it. Its version must be given.
    pub recipe: RecipeOptions,
    /// Which release's objects the new one shares.
    pub base: BaseChoice,
    /// The swarm's block length. By default it is the base's, or suits the build.
    pub block_len: Option<usize>,
    /// Web mirrors besides the store's own URL.
    pub mirrors: Vec<String>,
    /// See [`Terms::key_interval`]. By default it is the base's, so that the two share a swarm.
    pub key_interval: Option<Duration>,
    /// See [`Terms::max_skew`]. Likewise.
    pub max_skew: Option<Duration>,
    /// See [`Terms::deadline`].
    pub deadline: Option<Deadline>,
    /// The channel.
    pub destination: Destination,
}

/// The release on which a push builds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BaseChoice {
    /// The channel's latest release or, for a new channel, the earliest that is live on any.
    Usual,
    /// The release with this version's name or id.
    Named(String),
    /// The whole build is uploaded, and has deltas only from [`Recipe::from`].
    Nothing,
}

/// The outcome of a push.
#[derive(Debug)]
pub struct Pushed {
    /// The release's sizes. An earlier run of the same push may have made it.
    pub summary: Summary,
    /// How far the release has come on its channel.
    pub promoted: Promoted,
}

/// Each with the release that it leads to.
type WaysBack = Vec<(PatchId, WayBack)>;

struct Job<'a> {
    push: &'a Push,
    /// With no base yet.
    recipe: Recipe,
    signer: &'a Identity,
    watcher: Watcher<'a>,
    /// The channel's name in the ledger.
    file: String,
    origins: Origins,
}

/// Pushes a build. Running it again after any failure is safe, and makes no second release.
pub fn push(
    store: &mut NamedStore,
    push: &Push,
    signer: &Identity,
    watcher: Watcher,
) -> Result<Pushed, Error> {
    let recipe =
        Recipe { block_len: push.block_len, ..push.recipe.recipe(&store.settings.product) };
    let (version, file) = (&recipe.version.clone(), channel_file(&push.destination.channel)?);
    if version.is_empty() || !super::is_a_name(version) {
        return Err(NamedError::VersionName.into());
    }
    push.recipe.build.metadata().to("read", &push.recipe.build)?;
    let ledger = store.ledger()?;
    store.ensure_channel_is_free(&ledger, &file)?;
    // A seal's key follows from the signer's, so the owner could never unlock the release.
    if push.recipe.sealed {
        crate::subject::ensure_not_granted(&ledger, signer)?;
    }
    let mut job = Job { push, recipe, signer, watcher, file, origins: Origins::default() };
    let namesakes = ledger.releases().filter(|(_, it)| it.version == version);
    match namesakes.max_by_key(|(_, it)| it.number) {
        Some((patch, _)) => job.resume(store, &ledger, patch),
        None => job.run(store),
    }
}

/// The key of a sealed push follows from the key that signed it, so a runner that vanishes loses nothing.
pub(crate) fn unlock_key(signer: &Identity, salt: Salt) -> UnlockKey {
    let material = [&signer.to_bytes()[..], &salt].concat();
    UnlockKey(blake3::derive_key("patchswarm 1 unlock key of a push", &material))
}

impl Job<'_> {
    fn run(&mut self, store: &mut NamedStore) -> Result<Pushed, Error> {
        let (push, request) = (self.push, Request::new(self.signer, Delivery::Skip));
        let version = &self.recipe.version.clone();
        let entered = change_with(&mut self.origins, store, &request, |draft, _| {
            ensure_version_is_free(draft, version)?;
            push.destination.ensure_a_rest(draft, &self.file, None)?;
            // Another push may have finished since this one started, on a machine whose clock is ahead.
            let highest = draft.releases().map(|(_, it)| it.number).max().unwrap_or(0);
            let number = push.recipe.number.unwrap_or(unix_ms().max(highest.saturating_add(1)));
            ensure_no_step_back(draft, &self.file, version, number, None)?;
            // An earlier run of this push was killed, or is stuck and must not commit beside this one.
            let earlier = draft.open_pushes().filter(|(_, it)| it.version == *version);
            for stale in Vec::from_iter(earlier.map(|(id, _)| id)) {
                draft.close_push(stale);
            }
            let base = push.base.choose(draft, &self.file)?;
            draft.open_push(OpenPush { version: version.clone(), base, began_ms: unix_ms() });
            Ok((draft.change(), base, number))
        })?;
        let (id, base, number) = entered.value;
        self.recipe.number = number;
        let (release, recipe, ways_back) = self
            .upload(store, &entered.ledger, id, base)
            .inspect_err(|error| self.abandon(store, id, error))?;
        if !release.manifest().terms().origins.is_empty() {
            (self.watcher)("waiting for an origin", 0, 0);
        }
        let promoting = Promoting {
            manifest: release.manifest(),
            destination: &push.destination,
            signer: self.signer,
            pushed_after: Some(self.promotions_in(&entered.ledger)),
        };
        let promoted = promoting.run(store, &mut self.origins, &|draft| {
            if !draft.close_push(id) {
                return Err(NamedError::NotEntered(version.clone()).into());
            }
            ensure_version_is_free(draft, version)?;
            placing::enter(draft, &release, unix_ms());
            ways_back.iter().for_each(|(to, way)| ways_back::note(draft, *to, *way));
            Ok(())
        })?;
        Ok(Pushed { summary: summary(store, &release, &recipe), promoted })
    }

    fn promotions_in(&self, ledger: &Ledger) -> u64 {
        ledger.channel(&self.file).map_or(0, |it| it.promotions)
    }

    fn upload(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        id: ChangeId,
        base: Option<PatchId>,
    ) -> Result<(Release, Recipe, WaysBack), Error> {
        let scratch = Scratch::new()?;
        let recipe = self.recipe(store, ledger, base, &scratch)?;
        let made = recipe.make(
            &scratch.objects(),
            self.terms(store, ledger, &recipe)?,
            self.signer,
            self.watcher,
        )?;

        let base = recipe.base.as_ref().map(|it| &it.release);
        let manifest = self.store_objects(store, (&made, base), id, &scratch)?;
        let release = Release::maybe_sealed(manifest, recipe.seal)?;

        let mut ways = Vec::new();
        for to in ways_back::destinations(ledger, &self.file, recipe.number) {
            match self.upload_way_back(store, ledger, (&recipe, &release, to), id, &scratch) {
                Ok(manifest) => {
                    let from = release.manifest().id();
                    ways.extend(manifest.map(|manifest| (to, WayBack { from, manifest })));
                }
                Err(error) if error.code() == Code::Network => return Err(error),
                // A release that mends a damaged store must get out all the same.
                Err(error) => {
                    tracing::warn!(%error, "a rollback of this release will have no delta")
                }
            }
        }
        Ok((release, recipe, ways))
    }

    /// Returns the id of the manifest that leads from the new release back `to` an earlier one.
    fn upload_way_back(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        (recipe, release, to): (&Recipe, &Release, PatchId),
        id: ChangeId,
        scratch: &Scratch,
    ) -> Result<Option<PatchId>, Error> {
        let earlier = Release::maybe_sealed(store.manifest(ledger, to)?, None)?;
        let base_source = Some(base_objects(store, &earlier, scratch));
        let earlier = Base { release: earlier, folders: vec![scratch.read_objects()] };
        let made = Recipe { base_source, ..recipe.clone() }.make_way_back(
            (release, &earlier),
            &scratch.objects(),
            Terms { deadline: None, ..self.terms(store, ledger, recipe)? },
            self.signer,
            self.watcher,
        )?;
        let stored =
            made.map(|it| self.store_objects(store, (&it, Some(&earlier.release)), id, scratch));
        Ok(stored.transpose()?.map(|it| it.id()))
    }

    /// Uploads the objects that the base lacks into this push's folder, and then the manifest that says where each lies.
    fn store_objects(
        &self,
        store: &NamedStore,
        (made, base): (&Release, Option<&Release>),
        id: ChangeId,
        scratch: &Scratch,
    ) -> Result<Manifest, Error> {
        let own = id.to_string();
        let of_base = base.into_iter().map(Release::manifest).flat_map(|base| {
            (0..).zip(base.objects()).map(|(generation, it)| (it, base.object_folder(generation)))
        });
        let of_base = HashMap::<_, _>::from_iter(of_base);
        let folders =
            Vec::from_iter(made.manifest().objects().map(|it| *of_base.get(&it).unwrap_or(&&*own)));
        let manifest = made.manifest().with_object_folders(&folders, self.signer);
        let manifest = manifest.map_err(patchswarm_update::Error::Manifest)?;

        let is_new = |generation: u32| folders[generation as usize] == own;
        let version = base.map_or("", |it| &it.index().version);
        store.ensure_objects(&manifest, version, |it| !is_new(it))?;
        let new = Vec::from_iter((0..manifest.layout().generations()).filter(|it| is_new(*it)));
        store.upload(&manifest, &new, scratch, self.watcher)?;
        Ok(manifest)
    }

    /// An earlier run has committed this version. If the build is the same, only its promotion may be left to do.
    fn resume(
        &mut self,
        store: &mut NamedStore,
        ledger: &Ledger,
        patch: PatchId,
    ) -> Result<Pushed, Error> {
        let (version, draft) = (&self.recipe.version, Draft::after(ledger, ledger.change()));
        placing::ensure_stands(&draft, patch)?;
        let number = ledger.release(patch).map_or(0, |it| it.number);
        ensure_no_step_back(&draft, &self.file, version, number, Some(patch))?;

        let scratch = Scratch::new()?;
        let recipe = self.recipe(store, ledger, Some(patch), &scratch)?;
        let recipe = Recipe { force: true, from: Vec::new(), ..recipe };
        let release = recipe.base.as_ref().map(|it| it.release.clone()).expect("it was given one");
        let again = recipe.make(
            &scratch.objects(),
            self.terms(store, ledger, &recipe)?,
            self.signer,
            self.watcher,
        )?;
        let published = Manifest::from_bytes(&release.manifest().to_bytes());
        let was_sealed =
            Release::maybe_sealed(published.expect("it has been read before"), None)?.is_sealed();
        if !release.installs_the_same_as(&again) || was_sealed != self.push.recipe.sealed {
            return Err(NamedError::VersionTaken(version.clone()).into());
        }
        store.ensure_objects(release.manifest(), version, |_| true)?;
        let promoting = Promoting {
            manifest: release.manifest(),
            destination: &self.push.destination,
            signer: self.signer,
            pushed_after: Some(self.promotions_in(ledger)),
        };
        let promoted = promoting.run(store, &mut self.origins, &|_| Ok(()))?;
        Ok(Pushed { summary: summary(store, &release, &recipe), promoted })
    }

    /// Takes a failed push out of the ledger. If that fails too, the entry is harmless, and a retry replaces it.
    fn abandon(&mut self, store: &mut NamedStore, id: ChangeId, cause: &Error) {
        if cause.code() != Code::Network {
            let request = Request::new(self.signer, Delivery::Skip);
            change_with(&mut self.origins, store, &request, |draft, _| Ok(draft.close_push(id)))
                .ok();
        }
    }

    fn recipe(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        base: Option<PatchId>,
        scratch: &Scratch,
    ) -> Result<Recipe, Error> {
        let open = |patch| {
            let manifest = store.manifest(ledger, patch)?;
            let key = unlock_key(self.signer, manifest.salt());
            Ok::<_, Error>(Release::maybe_sealed(manifest, Some(key))?)
        };
        let mut recipe = self.recipe.clone();
        recipe.exclude.splice(..0, store.settings.exclude.iter().cloned());
        recipe.seal = self.push.recipe.sealed.then(|| unlock_key(self.signer, recipe.salt));
        recipe.scratch = Some(scratch.path().into());
        let base_release = base.map(open).transpose()?;
        recipe.base_source = base_release.as_ref().map(|it| base_objects(store, it, scratch));
        recipe.base = base_release.map(|release| Base { release, folders: Vec::new() });
        // The guards compare the build with what the channel's players have, whatever the base.
        let live = ledger.channel(&self.file).and_then(|it| it.live).filter(|it| Some(*it) != base);
        recipe.earlier = match live.map(open).transpose() {
            Err(error @ Error::Named(_)) => {
                recipe.mistakes.push(Mistake::LastReleaseUnknown(error.to_string()));
                None
            }
            opened => opened?,
        };
        let excluding =
            recipe.followed().filter(|it| it.index().wishes.excludes && recipe.exclude.is_empty());
        let unknown = Vec::from_iter(
            excluding.map(|it| Mistake::ExclusionsUnknown(it.index().version.clone())),
        );
        recipe.mistakes.extend(unknown);
        Ok(recipe)
    }

    fn terms(&self, store: &NamedStore, ledger: &Ledger, recipe: &Recipe) -> Result<Terms, Error> {
        let base = recipe.base.as_ref().map(|it| it.release.manifest().terms());
        let (keys, Push { key_interval, max_skew, deadline, .. }) = (ledger.keys(), self.push);
        let more = self.push.mirrors.iter().map(|url| Release::patch_url(Release::OBJECTS, url));
        Ok(Terms {
            origins: keys.running_origins().collect(),
            spare_origins: keys.spare_origins().collect(),
            mirrors: [store.url_of(Release::OBJECTS)].into_iter().chain(more).collect(),
            admission: keys.admission.ok_or(NamedError::NoAdmissionKey)?,
            open: store.settings.open,
            key_interval: key_interval
                .or(base.map(|it| it.key_interval))
                .unwrap_or(LaunchOptions::KEY_INTERVAL),
            max_skew: max_skew.or(base.map(|it| it.max_skew)).unwrap_or(LaunchOptions::MAX_SKEW),
            deadline: *deadline,
            game: Some(ledger.game().clone()),
        })
    }
}

impl BaseChoice {
    fn choose(&self, draft: &Draft, file: &str) -> Result<Option<PatchId>, Error> {
        let number = |patch: &PatchId| draft.release(*patch).map(|it| it.number);
        // The earliest is what most players have, and shows nothing of a beta.
        let earliest = || draft.channels().filter_map(|(_, it)| it.live).min_by_key(number);
        let own =
            draft.channel(file).and_then(|it| it.next.or(it.live).or(it.former.first().copied()));
        Ok(match self {
            Self::Usual => own.or_else(earliest),
            Self::Named(name) => Some(find_release(draft.releases(), name)?),
            Self::Nothing => None,
        })
    }
}

fn base_objects(store: &NamedStore, base: &Release, scratch: &Scratch) -> Arc<dyn ObjectSource> {
    let (store, version) = (store.store.clone(), base.index().version.clone());
    Arc::new(BaseObjects { store, version, kept_in: scratch.read_objects() })
}

fn summary(store: &NamedStore, release: &Release, recipe: &Recipe) -> Summary {
    let url = store.url_of(&Hint::default_location(release.manifest().id()));
    Summary::of(release, recipe, without_password(&url))
}

fn ensure_version_is_free(draft: &Draft, version: &str) -> Result<(), NamedError> {
    let is_taken = draft.releases().any(|(_, it)| it.version == version);
    if is_taken { Err(NamedError::VersionTaken(version.into())) } else { Ok(()) }
}

/// An old job that is run again must not undo the releases after its own. Numbers alone do not show those, since a
/// promotion may have replaced the `stored` release with one that was pushed before it.
fn ensure_no_step_back(
    draft: &Draft,
    file: &str,
    version: &str,
    number: u64,
    stored: Option<PatchId>,
) -> Result<(), NamedError> {
    let Some(state) = draft.channel(file) else { return Ok(()) };
    let was_replaced = stored.is_some_and(|it| state.former.contains(&it));
    let standing = state.live.filter(|it| draft.withdrawal(*it).is_none());
    let live = standing.and_then(|it| draft.release(it));
    let Some(live) = live.filter(|it| was_replaced || it.number > number) else { return Ok(()) };
    let (version, channel) = (version.into(), channel_name(file).into());
    Err(NamedError::OlderThanLive { version, channel, live: live.version.into() })
}
