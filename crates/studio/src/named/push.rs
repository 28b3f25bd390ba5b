//! `push`: makes a release on top of one in the store, uploads what is new, and promotes it.
//!
//! A push first enters itself and its base in the ledger, so that nothing deletes what it needs. Its objects go to a
//! folder that has the entry's id for its name, and it commits only if the entry is still there.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Code, unix_ms, without_password};
use patchswarm_store::ServiceSettings;
use patchswarm_trust::{
    Access, ChangeId, Deadline, Draft, Hint, Identity, KeptRelease, Ledger, Manifest, OpenPush,
    PatchId, ReleaseEntry, Terms, WayBack,
};
use patchswarm_update::{Base, Mistake, ObjectSource, Recipe, Release, Watcher};

use super::bases::{self, BaseChoice, Bases};
use super::objects::{BaseObjects, Scratch};
use super::promote::{Destination, Promoted, Promoting, Pushing};
use super::turns::{self, Entered};
use super::{Losses, unlock_key};
use super::{NamedError, NamedStore, channel_file, ways_back};
use crate::change::{Delivery, Origins, Request, change_with};
use crate::paths::unless_forbidden;
use crate::{Error, LaunchOptions, RecipeOptions, Summary, placing};

/// A shorter text may be in any file by chance.
const TOKEN_LEN_MIN: usize = 16;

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
    /// Where keys may be. No file of the build may hold one of the service's tokens that lie there.
    pub key_folders: Vec<PathBuf>,
    /// The channel.
    pub destination: Destination,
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
    let tokens = tokens_in(&push.key_folders)?;
    let recipe =
        Recipe { block_len: push.block_len, tokens, ..push.recipe.recipe(&store.settings.product) };
    let (version, file) = (&recipe.version.clone(), channel_file(&push.destination.channel)?);
    if version.is_empty() || !super::is_a_name(version) {
        return Err(NamedError::VersionName.into());
    }
    push.recipe.build.metadata().to("read", &push.recipe.build)?;
    let ledger = store.ledger()?;
    crate::derived::ensure_none_is_retired(ledger.game(), ledger.keys())?;
    store.ensure_channel_is_free(&ledger, &file)?;
    // A job may have the settings of a branch from before the game was closed.
    if store.settings.open
        && ledger.keys().store.as_ref().is_some_and(|it| it.access != Access::Open)
    {
        return Err(NamedError::NoLongerOpen.into());
    }
    // A seal's key follows from the signer's, so the owner could never unlock the release.
    if push.recipe.sealed {
        crate::subject::ensure_not_granted(&ledger, signer)?;
    }
    let mut job = Job { push, recipe, signer, watcher, file, origins: Origins::default() };
    let namesakes = ledger.releases().filter(|(_, it)| it.version == version);
    match namesakes.max_by_key(|(_, it)| it.number) {
        Some((patch, _)) => job.resume(store, &ledger, patch),
        None => job.run(store, &ledger),
    }
}

impl Job<'_> {
    fn run(&mut self, store: &mut NamedStore, known: &Ledger) -> Result<Pushed, Error> {
        let (push, request) = (self.push, Request::new(self.signer, Delivery::Skip));
        let (version, reader) = (&self.recipe.version.clone(), store.reopened());
        let bases = Bases {
            store: &reader,
            ledger: known,
            file: &self.file,
            is_sealed: push.recipe.sealed,
            is_forced: push.recipe.force,
        };
        let changed = change_with(&mut self.origins, store, &request, |draft, _| {
            ensure_version_is_free(draft, version)?;
            push.destination.ensure_room(draft, bases.file, None)?;
            turns::enter(draft, (version, push.recipe.number), (&bases, &push.base))
        })?;
        self.recipe.number = changed.value.entry.number;
        self.finish(store, &changed.ledger, &changed.value)
            .inspect_err(|error| self.abandon(store, &changed.value, error))
    }

    fn finish(
        &mut self,
        store: &mut NamedStore,
        ledger: &Ledger,
        entered: &Entered,
    ) -> Result<Pushed, Error> {
        let (release, recipe, ways_back) = self.upload(store, ledger, entered)?;
        if !release.manifest().terms().origins.is_empty() {
            (self.watcher)("waiting for an origin", 0, 0);
        }
        let (patch, version) = (release.manifest().id(), &recipe.version);
        let promoted = self.promote(store, (&release, entered.entry.base), &|draft| {
            let entry =
                entered.close(draft).ok_or_else(|| NamedError::NotEntered(version.clone()))?;
            ensure_version_is_free(draft, version)?;
            placing::enter(draft, &release, unix_ms());
            if let Some(new) = draft.release(patch).map(KeptRelease::to_entry) {
                draft.set_release(patch, ReleaseEntry { turn: entry.turn, ..new });
            }
            ways_back.iter().for_each(|(to, way)| ways_back::note(draft, *to, *way));
            Ok(())
        })?;
        Ok(Pushed { summary: summary(store, &release, &recipe), promoted })
    }

    fn promote(
        &mut self,
        store: &mut NamedStore,
        (release, base): (&Release, Option<PatchId>),
        commit: &dyn Fn(&mut Draft) -> Result<(), Error>,
    ) -> Result<Promoted, Error> {
        let Push { destination, recipe, .. } = self.push;
        let drop = [&recipe.drop[..], &recipe.exclude, &store.settings.exclude].concat();
        let losses = &Losses { drop, force: recipe.force };
        let push = Some(Pushing { base, number: recipe.number });
        let promoting = Promoting {
            release,
            destination,
            losses,
            signer: self.signer,
            push,
            is_handover: false,
        };
        promoting.run(store, &mut self.origins, commit)
    }

    fn upload(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        entered: &Entered,
    ) -> Result<(Release, Recipe, WaysBack), Error> {
        let (scratch, id) = (Scratch::new()?, entered.id);
        let mut recipe = self.recipe(store, ledger, entered.entry.base, &scratch)?;
        // What has overtaken this push is no forerunner of it. A later promotion compares the two.
        if !entered.is_overtaken {
            self.follow_the_players(store, ledger, &mut recipe)?;
        }
        let excluding =
            recipe.followed().filter(|it| it.index().wishes.excludes && recipe.exclude.is_empty());
        let unknown = Vec::from_iter(
            excluding.map(|it| Mistake::ExclusionsUnknown(it.index().version.clone())),
        );
        recipe.mistakes.extend(unknown);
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
        for to in ways_back::destinations(store, ledger, (&self.file, &release))? {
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
        turns::ensure_no_step_back(&draft, &self.file, (patch, self.push.destination.percent))?;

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
        let promoted = self.promote(store, (&release, None), &|_| Ok(()))?;
        Ok(Pushed { summary: summary(store, &release, &recipe), promoted })
    }

    /// Lets `prune` have what a failed run has uploaded. The push keeps its turn and base for a second run, unless
    /// it was refused, and so cannot succeed as it is. If this fails too, the entry is as that of a killed run.
    fn abandon(&mut self, store: &mut NamedStore, entered: &Entered, cause: &Error) {
        if cause.code() != Code::Network {
            let request = Request::new(self.signer, Delivery::Skip);
            let is_refused = matches!(cause.code(), Code::Usage | Code::Conflict);
            let edit = |draft: &mut Draft, _: &_| {
                if let Some(entry) = entered.close(draft).filter(|_| !is_refused) {
                    draft.set_push(entered.id, OpenPush { run: None, ..entry });
                }
                Ok(())
            };
            change_with(&mut self.origins, store, &request, edit).ok();
        }
    }

    fn recipe(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        base: Option<PatchId>,
        scratch: &Scratch,
    ) -> Result<Recipe, Error> {
        let mut recipe = self.recipe.clone();
        recipe.exclude.splice(..0, store.settings.exclude.iter().cloned());
        recipe.seal = self.push.recipe.sealed.then(|| unlock_key(self.signer, recipe.salt));
        recipe.scratch = Some(scratch.path().into());
        let base_release = base.map(|it| store.release(ledger, it, self.signer)).transpose()?;
        recipe.base_source = base_release.as_ref().map(|it| base_objects(store, it, scratch));
        recipe.base = base_release.map(|release| Base { release, folders: Vec::new() });
        Ok(recipe)
    }

    /// Has the build inherit from what its players have, whatever the base: the channel's own release, or else the one
    /// that it may go on to replace. If the build has not caught up with that, the promotion's guard has the last word.
    fn follow_the_players(
        &self,
        store: &NamedStore,
        ledger: &Ledger,
        recipe: &mut Recipe,
    ) -> Result<(), Error> {
        let base = recipe.base.as_ref().map(|it| it.release.manifest().id());
        // A disputed channel's last release is its usual base. An ended one's is not, and `prune` may have dropped it.
        let state = ledger.channel(&self.file).filter(|it| !it.is_disputed());
        let own =
            state.and_then(|it| crate::placing::last_given(it).0).filter(|it| Some(*it) != base);
        let own = own.filter(|it| base.is_none() || ledger.release(*it).is_some());
        let known = Draft::after(ledger, ledger.change());
        let other = bases::players_release(&known, &self.file);
        let number = |patch| ledger.release(patch).map(|it| it.number);
        let is_between =
            |it: &PatchId| number(*it) > base.and_then(number) && number(*it) < Some(recipe.number);
        let other = other.filter(|it| is_between(it) && self.push.base == BaseChoice::Usual);
        let Some(patch) = own.or(other) else { return Ok(()) };
        match store.release(ledger, patch, self.signer) {
            Err(error @ Error::Named(_)) => {
                recipe.mistakes.extend(own.map(|_| Mistake::LastReleaseUnknown(error.to_string())));
            }
            Err(error) => return Err(error),
            Ok(earlier) if own.is_none() && earlier.is_secret() => {}
            Ok(earlier) if crate::placing::is_distrusted(&known, patch) => {
                let is_lost =
                    base.is_none() && recipe.keep.is_empty() && !earlier.index().kept.is_empty();
                let mistake = || Mistake::LastReleaseUnknown("its key has been revoked".into());
                recipe.mistakes.extend(is_lost.then(mistake));
            }
            Ok(earlier) => {
                let is_followed =
                    base.is_none() || !is_between(&patch) || recipe.has_caught_up_with(&earlier)?;
                recipe.earlier = is_followed.then_some(earlier);
            }
        }
        Ok(())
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

/// A job that pushes may be kept from the tokens on purpose.
fn tokens_in(folders: &[PathBuf]) -> Result<Vec<String>, Error> {
    let mut tokens = Vec::new();
    for path in
        folders.iter().flat_map(|folder| ServiceSettings::TOKEN_FILES.map(|it| folder.join(it)))
    {
        let read = unless_forbidden(files::if_present(std::fs::read(&path)).to("read", &path))?;
        tokens.extend(read.map(|it| files::text(&it).trim().to_owned()));
    }
    tokens.retain(|it| it.len() >= TOKEN_LEN_MIN);
    Ok(tokens)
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
