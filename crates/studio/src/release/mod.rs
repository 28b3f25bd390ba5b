//! `release`: compressing a game's build, making deltas from older ones, and signing it all.

pub(crate) mod bases;
mod inherited;
mod sizing;
mod summary;

use std::fs;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::statement_location;
use patchswarm_trust::{Game, PeerId, UnlockKey};
use patchswarm_update::{Recipe, Release, Watcher};

pub use self::summary::{Delta, Dropped, Summary};
use crate::folders::{Folders, LedgerCopy, note};
use crate::launch::{Launch, LaunchOptions, Subject, ensure_absent};
use crate::paths::{PUBLIC, folder_of, key_copy_in, public_manifest};
use crate::{Error, base_note, in_clear};

/// What goes into a release, whether `release` or `push` makes it. The fields are those of a [`Recipe`].
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "`Recipe` describes each field")]
pub struct RecipeOptions {
    pub build: PathBuf,
    pub from: Vec<PathBuf>,
    pub exclude: Vec<String>,
    pub drop: Vec<String>,
    pub executable: Vec<String>,
    pub keep: Vec<String>,
    pub parts: Vec<(String, String)>,
    /// Whether to encrypt the release with a new key.
    pub sealed: bool,
    pub force: bool,
    /// By default, the name of the build's folder.
    pub version: Option<String>,
    /// By default, the time in milliseconds.
    pub number: Option<u64>,
    pub level: Option<i32>,
}

/// What [`release`] takes.
#[derive(Clone, Debug)]
pub struct ReleaseOptions {
    /// What goes into the release.
    pub recipe: RecipeOptions,
    /// Its servers and keys.
    pub launch: LaunchOptions,
    /// Names the game, if the publisher's key signs several.
    pub product: String,
    /// The public folder of an earlier release, or a channel on which that is live, whose objects this one shares.
    pub base: Option<PathBuf>,
}

/// What [`release`] has written.
#[derive(Debug)]
pub struct Released {
    /// The release.
    pub release: Release,
    /// Its sizes, and the files that it drops.
    pub summary: Summary,
    /// The files of the secret keys.
    pub secrets: Vec<PathBuf>,
}

impl RecipeOptions {
    /// The recipe for a release of this product, with no base and no earlier release yet.
    pub(crate) fn recipe(&self, product: &str) -> Recipe {
        let defaults = Recipe::new(self.build.clone());
        Recipe {
            from: self.from.clone(),
            exclude: self.exclude.clone(),
            drop: self.drop.clone(),
            executable: self.executable.clone(),
            keep: self.keep.clone(),
            parts: self.parts.clone(),
            seal: self.sealed.then(|| UnlockKey(rand::random())),
            force: self.force,
            product: product.into(),
            version: self.version.clone().unwrap_or(defaults.version),
            number: self.number.unwrap_or(defaults.number),
            level: self.level.unwrap_or(defaults.level),
            ..defaults
        }
    }
}

/// Makes a release, and writes it with its secret keys into a new folder. The game's ledger is read, and never changed.
pub fn release(options: &ReleaseOptions, watcher: Watcher) -> Result<Released, Error> {
    let (out, mut recipe) = (&options.launch.out, options.recipe.recipe(&options.product));
    let named = options.base.as_deref().map(bases::Named::read).transpose()?;
    let sources = options.launch.sources(
        named.as_ref().map(|it| &it.release),
        named.as_ref().and_then(|it| it.channel.as_ref()),
    );
    let builds = Vec::from_iter(recipe.from.iter().chain([&recipe.build]).map(PathBuf::as_path));
    let subject = Subject {
        manifest_path: public_manifest(out),
        published: &builds,
        product: Some(&options.product),
        sources: &sources,
    };
    let mut launch = Launch::prepare(&options.launch, subject)?;
    let folders = sources.open(launch.publisher.id(), &options.product, None)?;
    launch.terms.game = Some(game_of(&folders, launch.publisher.id(), &options.launch)?);
    // A server or a mirror may still be reading an earlier release's.
    ensure_absent(&out.join(PUBLIC).join(Release::OBJECTS))?;
    if let Some(key) = recipe.seal {
        launch.add_secret(out.join(bases::UNLOCK_KEY), key.to_text())?;
    }
    for url in &mut launch.terms.mirrors {
        *url = Release::patch_url(Release::OBJECTS, url);
    }
    recipe.base =
        named.map(|it| it.open(&launch.earlier, options.launch.earlier_out())).transpose()?;
    (recipe.scratch, recipe.block_len) = (Some(out.clone()), options.launch.block_len);
    inherited::add_to(&mut recipe, &options.launch, &launch.earlier, options.base.as_deref())?;
    inherited::warn_of_lost_terms(&recipe, &launch);

    let release = make(&recipe, &launch, &folders, out, watcher)?;
    note_the_release(&options.launch);
    let summary = Summary::of(&release, &recipe, launch.manifest_path.display().to_string());
    Ok(Released { release, summary, secrets: launch.secret_files() })
}

fn make(
    recipe: &Recipe,
    launch: &Launch,
    folders: &Folders,
    out: &Path,
    watcher: Watcher,
) -> Result<Release, Error> {
    let public = out.join(PUBLIC);
    files::create_folder(&public)?;
    // Under another name, so that a run that fails leaves nothing in the way of the next.
    let objects = public.join(Release::OBJECTS);
    let draft = files::with_suffix(&objects, ".new");
    files::if_present(fs::remove_dir_all(&draft)).to("delete", &draft)?;
    let make = || {
        let release = recipe.make(&draft, launch.terms.clone(), &launch.publisher, watcher)?;
        launch.write(release.manifest(), || {
            files::patiently(|| fs::rename(&draft, &objects)).to("rename", &draft)?;
            if let Some(ledger) = folders.latest() {
                let beside = [&launch.manifest_path, &objects].map(|it| statement_location(it));
                for path in beside.into_iter().chain([key_copy_in(out, ledger.game())]) {
                    files::write_durably(path, &ledger.to_bytes(), Readers::Anyone)?;
                }
            }
            folders.list().write_note(out)?;
            if recipe.seal.is_some() {
                in_clear::note(out, &release)?;
            }
            base_note::write(out, recipe.base.as_ref())?;
            inherited::note(out, &release, recipe)
        })?;
        Ok(release)
    };
    make().inspect_err(|_| {
        fs::remove_dir_all(&draft).ok();
        fs::remove_dir(&public).ok();
    })
}

/// The game as the publisher's key has owned it. A key that has been handed over may have been stolen, so it signs
/// only if it is asked for by name.
fn game_of(folders: &Folders, publisher: PeerId, options: &LaunchOptions) -> Result<Game, Error> {
    let (game, new) = (folders.game(), folders.game().owner());
    if new == publisher {
        return Ok(game.clone());
    }
    match (&options.publisher_key, &options.keys) {
        (None, Some(keys)) => {
            return Err(Error::RetiredSigner { path: keys.join("publisher.key"), new });
        }
        (Some(named), _) if game.has_retired(publisher) => {
            tracing::warn!(
                "{} has been handed over to {new}, and signs this release all the same",
                named.display()
            );
        }
        // A granted key signs for the game as it is.
        _ => return Ok(game.clone()),
    }
    let owned = folders.copies().flat_map(LedgerCopy::games).filter(|it| it.owner() == publisher);
    Ok(owned
        .max_by_key(|it| it.owners().count())
        .cloned()
        .unwrap_or_else(|| Game::new(publisher, game.product())))
}

/// Later commands may be given the key in either folder. An archive of releases may be read-only.
fn note_the_release(options: &LaunchOptions) {
    let named = options
        .publisher_key
        .iter()
        .filter(|it| files::is_file(it).unwrap_or(true))
        .map(|it| folder_of(it));
    for keys in named.chain(options.keys.clone()) {
        if let Err(error) = note::add(&keys, &options.out) {
            tracing::info!(%error, "the release's folder is not noted beside the earlier key");
        }
    }
}
