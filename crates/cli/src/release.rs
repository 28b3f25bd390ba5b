//! `patchswarm release`.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_runtime::files::{self, FileContext, Place};
use patchswarm_update::{Recipe, Release, name_of};

use crate::failure::Failure;
use crate::publish::{Launch, LaunchArgs};
use crate::screen::{answer, bar_style};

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
    /// zstd's level for the whole build; deltas always get 19
    #[arg(long, value_name = "N", default_value_t = Recipe::LEVEL)]
    #[arg(value_parser = clap::value_parser!(i32).range(1..=22))]
    level: i32,
}

pub(crate) fn release(args: &ReleaseArgs) -> Result<(), Failure> {
    let public = args.launch.out.join("public");
    let builds: Vec<_> = args.from.iter().chain([&args.build]).map(PathBuf::as_path).collect();
    let mut launch = Launch::prepare(&args.launch, public.join(Release::MANIFEST), &builds)?;
    // A server or a mirror may still be reading an earlier release's.
    let payloads = public.join(Release::PAYLOADS);
    if files::if_present(payloads.symlink_metadata()).to("read", &payloads)?.is_some() {
        return Err(Failure::WouldOverwrite(payloads));
    }
    launch.terms.mirrors.iter_mut().for_each(|url| *url = Release::payloads_url(url));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let recipe = Recipe {
        from: args.from.clone(),
        product: args.product.clone(),
        version: args.name.clone().unwrap_or_else(|| name_of(&args.build)),
        number: args.number.unwrap_or(now.as_millis() as u64),
        level: args.level,
        block_len: args.launch.block_len(),
        ..Recipe::new(args.build.clone())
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
    let release = make().inspect_err(|_| drop(draft.remove_file()))?;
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
    launch.print_files()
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
