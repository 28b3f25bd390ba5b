//! `patchswarm release`.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_studio::{Delta, Dropped, RecipeOptions, ReleaseOptions, Released, Summary};
use patchswarm_update::Recipe;

use crate::failure::Failure;
use crate::publish::{LaunchArgs, print_secrets};
use crate::screen::{answer, bar_style};

/// How many of the files that a release drops are named to a person.
const DROPS_SHOWN: usize = 20;

#[derive(Debug, Args)]
pub(crate) struct ReleaseArgs {
    #[command(flatten)]
    recipe: RecipeArgs,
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
    /// No longer supported: use `init --direct`
    #[arg(long)]
    web_confirms: bool,
    /// Print one line of JSON, for a script
    #[arg(long)]
    json: bool,
}

/// What `release` and `push` have in common.
#[derive(Debug, Args)]
pub(crate) struct RecipeArgs {
    /// The folder with the new version of the game
    build: PathBuf,
    /// The folder of an older version, from which to make a delta; may be repeated
    #[arg(long, value_name = "OLD_BUILD")]
    from: Vec<PathBuf>,
    /// Must rise from one release to the next [default: the time, in milliseconds]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// Leave out the paths that match, such as '*.pdb'; may be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// Delete the paths that match from players' installs; needed for each path that BUILD no longer has; may be repeated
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
    /// Encrypt the release, so that players can pre-load it but read nothing until `unlock`; `release` writes unlock.key
    #[arg(long)]
    sealed: bool,
    // `Recipe::force` says why this is off.
    /// Release even what looks like a mistake, such as an empty build or another game
    #[arg(long)]
    force: bool,
    /// zstd's level for the whole build; deltas always get 19
    #[arg(long, value_name = "N", default_value_t = Recipe::LEVEL)]
    #[arg(value_parser = clap::value_parser!(i32).range(1..=22))]
    level: i32,
}

pub(crate) fn release(args: ReleaseArgs) -> Result<(), Failure> {
    if args.web_confirms {
        return Err(Failure::WebConfirms);
    }
    let (recipe, launch) = (args.recipe.into_options(args.name), args.launch.into_options());
    let options = ReleaseOptions { recipe, launch, product: args.product, base: args.base };
    let bar = Bar::new();
    let released =
        patchswarm_studio::release(&options, &|task, done, total| bar.show(task, done, total));
    drop(bar);
    let Released { summary, secrets, .. } = released?;
    if args.json {
        return answer(format_args!("{}", serde_json::json!(summary)));
    }
    print_summary(
        &summary,
        ", so copy this public folder over the base's, or use `promote --copy`",
    )?;
    answer(format_args!("publisher  {}", summary.publisher))?;
    answer(format_args!("key        {}", summary.key))?;
    answer(format_args!("public     {}", summary.manifest))?;
    print_secrets(&secrets)
}

impl RecipeArgs {
    pub(crate) fn into_options(self, version: Option<String>) -> RecipeOptions {
        RecipeOptions {
            build: self.build,
            from: self.from,
            exclude: self.exclude,
            drop: self.drop,
            executable: self.executable,
            keep: self.keep,
            parts: self.parts,
            sealed: self.sealed,
            force: self.force,
            version,
            number: self.number,
            level: Some(self.level),
        }
    }
}

/// The `advice` follows the size of the base's objects.
pub(crate) fn print_summary(summary: &Summary, advice: &str) -> Result<(), Failure> {
    let Summary { patch, version, .. } = summary;
    answer(format_args!("release    {patch} ({version}, {})", HumanBytes(summary.build_bytes)))?;
    answer(format_args!("whole      {}", HumanBytes(summary.whole_bytes)))?;
    for Delta { from, bytes } in &summary.deltas {
        answer(format_args!("delta      {} from {from}", HumanBytes(*bytes)))?;
    }
    if summary.base_bytes > 0 {
        answer(format_args!("new        {}", HumanBytes(summary.new_bytes)))?;
        answer(format_args!(
            "base       {} more are in the base{advice}",
            HumanBytes(summary.base_bytes)
        ))?;
    }
    let too_short =
        if summary.culprits_at_once == 0 { "; give a longer --key-interval" } else { "" };
    answer(format_args!(
        "culprits   the key interval allows for {} at once behind a 2 Mbit/s uplink{too_short}",
        summary.culprits_at_once
    ))?;
    let (named, rest) = summary.drops.split_at(summary.drops.len().min(DROPS_SHOWN));
    for Dropped { path, bytes } in named {
        answer(format_args!("drops      {path} ({})", HumanBytes(*bytes)))?;
    }
    match (rest.len(), HumanBytes(rest.iter().map(|it| it.bytes).sum())) {
        (0, _) => Ok(()),
        (count, size) => answer(format_args!("drops      and {count} more ({size})")),
    }
}

fn parse_part(text: &str) -> Result<(String, String), &'static str> {
    let (name, pattern) =
        text.split_once('=').ok_or("give the part's name, then =, then a pattern")?;
    Ok((name.into(), pattern.into()))
}

/// A progress bar or, without a terminal, a line for each tenth of a task.
pub(crate) struct Bar {
    bar: ProgressBar,
    /// The task and the tenth that were last printed.
    said: Option<Mutex<(String, u64)>>,
}

impl Bar {
    pub(crate) fn new() -> Self {
        let bar = ProgressBar::no_length().with_style(bar_style());
        let said = (!std::io::stderr().is_terminal()).then(Mutex::default);
        Self { bar: bar.with_finish(ProgressFinish::AndClear), said }
    }

    pub(crate) fn show(&self, task: &str, done: u64, total: u64) {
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
