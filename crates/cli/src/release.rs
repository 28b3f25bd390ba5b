//! `patchswarm release`.

pub(crate) mod bases;
mod inherited;
mod summary;

use std::fs;
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_runtime::files::{self, FileContext};
use patchswarm_trust::UnlockKey;
use patchswarm_update::{Recipe, Release};

use crate::failure::Failure;
use crate::out_folder::ensure_absent;
use crate::publish::{Launch, LaunchArgs};
use crate::screen::bar_style;
use crate::studio::manifest_in;
use crate::{handovers, in_clear, own_out};
use summary::Summary;

#[derive(Debug, Args)]
pub(crate) struct ReleaseArgs {
    /// The folder with the new version of the game
    build: PathBuf,
    /// The folder of an older version, from which to make a delta; may be repeated
    #[arg(long, value_name = "OLD_BUILD")]
    from: Vec<PathBuf>,
    /// The public folder of the last release, or a channel on which it is live; only what that lacks is written, with a delta from it
    #[arg(long, value_name = "PUBLIC")]
    base: Option<PathBuf>,
    #[command(flatten)]
    launch: LaunchArgs,
    /// What players are told that this version is called [default: the name of BUILD]
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// Names the game, if the publisher's key signs several; an install keeps to one
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    product: String,
    /// Must rise from one release to the next [default: the time, in milliseconds]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// Leave out the paths that match, such as '*.pdb'; may be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// Take the paths that match, which the last release had and BUILD lacks, away from players; may be repeated
    #[arg(long, value_name = "GLOB")]
    drop: Vec<String>,
    /// Let players run the files that match, whatever their mode here; may be repeated [default: as in the last release]
    #[arg(long, value_name = "GLOB")]
    executable: Vec<String>,
    /// Write the files that match, such as settings, only where they are absent; may be repeated [default: as in the last release]
    #[arg(long, value_name = "GLOB")]
    keep: Vec<String>,
    /// Put the files that match in a part, which players may leave out; may be repeated [default: as in the last release]
    #[arg(long = "part", value_name = "NAME=GLOB", value_parser = parse_part)]
    parts: Vec<(String, String)>,
    // Gains a launch at which players have the release already. Off because nobody can install it until
    // `unlock` is run. Turn it on for a pre-load. See journal/sealed-releases-and-parts.md.
    /// Let players fetch the release, but see none of its files until `unlock`; writes unlock.key
    #[arg(long)]
    sealed: bool,
    // Gains updates while no origin is in reach. Off because a cache or an old upload can then let a
    // withdrawn release in. Turn it on if an outage is the worse risk. See journal/who-says-yes.md.
    /// Let a mirror or a channel on the web confirm the release to players who reach no origin; a stale copy there can then outlast a withdrawal
    #[arg(long)]
    web_confirms: bool,
    // `Recipe::force` says why this is off.
    /// Release even what looks like a mistake, such as an empty build or another game
    #[arg(long)]
    force: bool,
    /// zstd's level for the whole build; deltas always get 19
    #[arg(long, value_name = "N", default_value_t = Recipe::LEVEL)]
    #[arg(value_parser = clap::value_parser!(i32).range(1..=22))]
    level: i32,
    /// Print one line of JSON, for a script
    #[arg(long)]
    pub(crate) json: bool,
}

pub(crate) fn release(args: &ReleaseArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let public = args.launch.out.join("public");
    let builds: Vec<_> = args.from.iter().chain([&args.build]).map(PathBuf::as_path).collect();
    let mut launch = Launch::prepare(&args.launch, public.join(Release::MANIFEST), &builds)?;
    ensure_key_is_current(args, &launch)?;
    // A server or a mirror may still be reading an earlier release's.
    let objects = public.join(Release::OBJECTS);
    ensure_absent(&objects)?;
    let seal = args.sealed.then(|| UnlockKey(rand::random()));
    if let Some(key) = seal {
        launch.add_secret(args.launch.out.join(bases::UNLOCK_KEY), key.to_text())?;
    }
    for url in &mut launch.terms.mirrors {
        *url = Release::patch_url(Release::OBJECTS, url);
    }
    launch.terms.web_confirms = args.web_confirms;
    let defaults = Recipe::new(args.build.clone());
    let mut recipe = Recipe {
        from: args.from.clone(),
        base: args
            .base
            .as_ref()
            .map(|it| bases::read(it, args.launch.earlier_out()))
            .transpose()?,
        scratch: Some(args.launch.out.clone()),
        exclude: args.exclude.clone(),
        drop: args.drop.clone(),
        executable: args.executable.clone(),
        keep: args.keep.clone(),
        parts: args.parts.clone(),
        seal,
        force: args.force,
        product: args.product.clone(),
        version: args.name.clone().unwrap_or(defaults.version),
        number: args.number.unwrap_or(defaults.number),
        level: args.level,
        block_len: args.launch.block_len(),
        ..defaults
    };
    inherited::add_to(&mut recipe, &args.launch, args.base.as_deref())?;
    inherited::warn_of_lost_terms(&recipe, &launch);

    files::create_folder(&public)?;
    // Under another name, so that a run that fails leaves nothing in the way of the next.
    let draft = files::with_suffix(&objects, ".new");
    files::if_present(fs::remove_dir_all(&draft)).to("delete", &draft)?;
    let make = || {
        let bar = Bar::new();
        let watcher = |task: &str, done, total| bar.show(task, done, total);
        let release = recipe.make(&draft, launch.terms.clone(), &launch.publisher, &watcher)?;
        launch.write(release.manifest(), || {
            files::patiently(|| fs::rename(&draft, &objects)).to("rename", &draft)?;
            crate::statement_files::write_current(&public, release.manifest(), &launch.publisher)?;
            own_out::note_its_place(&args.launch.out)?;
            if args.sealed {
                in_clear::note(&args.launch.out, &release)?;
            }
            bases::note(&args.launch.out, recipe.base.as_ref())?;
            inherited::note(&args.launch.out, &release, &recipe)
        })?;
        Ok::<_, Failure>(release)
    };
    let release = make().inspect_err(|_| {
        fs::remove_dir_all(&draft).ok();
        fs::remove_dir(&public).ok();
    })?;
    note_the_ways(&args.launch, &release);

    let summary = Summary::of(&release, &recipe, &launch);
    if args.json {
        summary.print_json()
    } else {
        summary.print().and_then(|()| launch.print_files())
    }
}

/// So that the key in any of these folders leads to the releases in the others, wherever they lie.
fn note_the_ways(args: &LaunchArgs, release: &Release) {
    let named = args.publisher_key.iter().map(|it| it.with_file_name(""));
    for keys in named.chain(args.keys.clone()) {
        own_out::note(&keys, &args.out, release.manifest());
        if let Ok(Some(earlier)) = manifest_in(&keys) {
            own_out::note(&args.out, &keys.join("."), &earlier);
        }
    }
}

/// A key that has been handed over may have been stolen, so it signs only if it is asked for by name.
fn ensure_key_is_current(args: &ReleaseArgs, launch: &Launch) -> Result<(), Failure> {
    let successor =
        |file: &Path| handovers::successor(&args.product, (launch.publisher.id(), file));
    if let Some(named) = &args.launch.publisher_key {
        if let Ok(Some(new)) = successor(named) {
            tracing::warn!(
                "{} has been handed over to {new}, and signs this release all the same",
                named.display()
            );
        }
    } else if let Some(path) = args.launch.keys.as_ref().map(|it| it.join("publisher.key"))
        && let Some(new) = successor(&path)?
    {
        return Err(Failure::RetiredSigner { path, new });
    }
    Ok(())
}

fn parse_part(text: &str) -> Result<(String, String), &'static str> {
    let (name, pattern) =
        text.split_once('=').ok_or("give the part's name, then =, then a pattern")?;
    Ok((name.into(), pattern.into()))
}

/// A progress bar or, without a terminal, a line for each tenth of a task.
struct Bar {
    bar: ProgressBar,
    /// The task and the tenth that were last printed.
    said: Option<Mutex<(String, u64)>>,
}

impl Bar {
    fn new() -> Self {
        let bar = ProgressBar::no_length().with_style(bar_style());
        let said = (!std::io::stderr().is_terminal()).then(Mutex::default);
        Self { bar: bar.with_finish(ProgressFinish::AndClear), said }
    }

    fn show(&self, task: &str, done: u64, total: u64) {
        let Some(said) = &self.said else {
            if done == 0 {
                self.bar.set_length(total);
                self.bar.set_message(task.to_owned());
            }
            return self.bar.set_position(done);
        };
        let (mut said, tenth) =
            (said.lock().unwrap_or_else(PoisonError::into_inner), done / (total / 10).max(1 << 28));
        if said.0 != task || said.1 < tenth {
            *said = (task.into(), tenth);
            writeln!(std::io::stderr(), "{task}: {} of {}", HumanBytes(done), HumanBytes(total))
                .ok();
        }
    }
}
