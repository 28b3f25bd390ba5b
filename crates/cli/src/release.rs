//! `patchswarm release`.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_runtime::files::{self, FileContext, Place};
use patchswarm_update::format::{Index, Kind};
use patchswarm_update::{Recipe, Release};

use crate::failure::Failure;
use crate::publish::{Launch, LaunchArgs};
use crate::screen::{answer, bar_style};

/// How many of the files that a release drops are named.
const DROPS_SHOWN: usize = 20;

#[derive(Debug, Args)]
pub(crate) struct ReleaseArgs {
    /// The folder with the new version of the game
    build: PathBuf,
    /// The folder of an older version, from which to make a delta; may be repeated
    #[arg(long, value_name = "OLD_BUILD")]
    from: Vec<PathBuf>,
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
    /// Let players run the files that match, whatever their mode here; may be repeated
    #[arg(long, value_name = "GLOB")]
    executable: Vec<String>,
    // `Recipe::force` says why this is off.
    /// Release even what looks like a mistake, such as an empty build or another game
    #[arg(long)]
    force: bool,
    /// zstd's level for the whole build; deltas always get 19
    #[arg(long, value_name = "N", default_value_t = Recipe::LEVEL)]
    #[arg(value_parser = clap::value_parser!(i32).range(1..=22))]
    level: i32,
}

pub(crate) fn release(args: &ReleaseArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let public = args.launch.out.join("public");
    let builds: Vec<_> = args.from.iter().chain([&args.build]).map(PathBuf::as_path).collect();
    let mut launch = Launch::prepare(&args.launch, public.join(Release::MANIFEST), &builds)?;
    // A server or a mirror may still be reading an earlier release's.
    let payloads = public.join(Release::PAYLOADS);
    if files::if_present(payloads.symlink_metadata()).to("read", &payloads)?.is_some() {
        return Err(Failure::WouldOverwrite(payloads));
    }
    launch.terms.mirrors.iter_mut().for_each(|url| *url = Release::payloads_url(url));
    let defaults = Recipe::new(args.build.clone());
    let recipe = Recipe {
        from: args.from.clone(),
        earlier: args.launch.earlier_out().and_then(release_in),
        exclude: args.exclude.clone(),
        executable: args.executable.clone(),
        force: args.force,
        product: args.product.clone(),
        version: args.name.clone().unwrap_or(defaults.version),
        number: args.number.unwrap_or(defaults.number),
        level: args.level,
        block_len: args.launch.block_len(),
        ..defaults
    };

    files::create_folder(&public)?;
    // Under another name, so that a run that fails leaves nothing in the way of the next.
    let draft = Place::from(files::with_suffix(&payloads, ".new"));
    files::if_present(draft.remove_file()).to("delete", &draft)?;
    let make = || {
        let bar = Bar::new();
        let watcher = |task: &str, done, total| bar.show(task, done, total);
        let release = recipe.make(&draft, launch.terms.clone(), &launch.publisher, &watcher)?;
        draft.move_to(&payloads.as_path().into()).to("rename", &draft)?;
        Ok::<_, Failure>(release)
    };
    let release = make().inspect_err(|_| {
        draft.remove_file().ok();
        std::fs::remove_dir(&public).ok();
    })?;
    crate::statement_files::write_current(&public, release.manifest(), &launch.publisher)?;
    launch.write(release.manifest())?;

    let (index, id) = (release.index(), release.manifest().id());
    answer(format_args!(
        "release    {id} ({}, {})",
        index.version,
        HumanBytes(index.build.size())
    ))?;
    for (place, payload) in index.payloads.iter().enumerate() {
        match (place, HumanBytes(payload.size())) {
            (0, size) => answer(format_args!("whole      {size}"))?,
            (_, size) => answer(format_args!("delta      {size} from {}", payload.name))?,
        }
    }
    print_drops(index, recipe.predecessor())?;
    launch.print_files()
}

/// The release that was written to `out`. A damaged one only takes away some checks.
fn release_in(out: &Path) -> Option<Release> {
    let path = Some(out.join("public").join(Release::MANIFEST)).filter(|path| path.exists())?;
    let release = files::read_manifest(&path).map_err(Into::into).and_then(Release::new);
    release.inspect_err(|error| tracing::warn!("not compared with the last release: {error}")).ok()
}

/// The files that players of the last release and of the old builds will lose, largest first.
fn print_drops(index: &Index, last: Option<&Index>) -> Result<(), Failure> {
    let builds = index.payloads.iter().map(|it| &it.from).chain(last.map(|it| &it.build));
    let is_file = |kind: &Kind| *kind != Kind::Folder;
    let stays = |path| index.build.find(path).is_some_and(|it| is_file(&it.kind));
    let lost =
        builds.flat_map(|it| it.entries()).filter(|it| is_file(&it.kind) && !stays(&it.path));
    let mut lost = Vec::from_iter(BTreeMap::from_iter(lost.map(|it| (&it.path, it.size()))));
    lost.sort_by_key(|&(_, size)| std::cmp::Reverse(size));
    let (named, rest) = lost.split_at(lost.len().min(DROPS_SHOWN));
    for (path, size) in named {
        answer(format_args!("drops      {path} ({})", HumanBytes(*size)))?;
    }
    match (rest.len(), HumanBytes(rest.iter().map(|(_, size)| size).sum())) {
        (0, _) => Ok(()),
        (count, size) => answer(format_args!("drops      and {count} more ({size})")),
    }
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
