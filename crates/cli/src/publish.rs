//! `patchswarm publish`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_studio::{LaunchOptions, Published, parse};
use patchswarm_trust::Deadline;

use crate::failure::Failure;
use crate::screen::{answer, bar_style};

#[derive(Debug, Args)]
pub(crate) struct PublishArgs {
    /// The patch: a file, or a folder
    path: PathBuf,
    #[command(flatten)]
    launch: LaunchArgs,
}

/// What `publish` and `release` have in common.
#[derive(Debug, Args)]
pub(crate) struct LaunchArgs {
    /// Where players reach an origin; give one for each
    #[arg(long = "origin", value_name = "HOST:PORT", required = true, num_args = 1..)]
    #[arg(value_parser = parse::origin)]
    origins: Vec<String>,
    /// Where a web server holds the patch, or a release's public folder, for players whom the swarm fails; may be
    /// repeated
    #[arg(long = "mirror", value_name = "URL", value_parser = crate::args::parse_mirror)]
    mirrors: Vec<String>,
    /// The folder for the manifest and the secret keys
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    // Gains a launch with no account service to issue tickets; nothing was measured. Off because
    // identities are then free, so expulsion keeps nobody out. Turn it on for a trial, or where
    // players have no accounts. See journal/what-a-free-key-buys.md.
    /// Let origins hand out tickets to anyone; an expelled peer can then return under a new key
    #[arg(long)]
    open: bool,
    #[command(flatten)]
    swarm: SwarmArgs,
    /// Sign with the publisher.key of an earlier patch, instead of a new one
    #[arg(long, value_name = "FILE")]
    publisher_key: Option<PathBuf>,
    /// Use all the keys in this earlier --out folder, so that one origin can serve both launches
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Make a new origin-N.key, in place of the one in --keys; may be repeated
    #[arg(long, value_name = "N", requires = "keys")]
    new_origin_key: Vec<usize>,
}

/// The swarm's terms, which `push` takes too.
#[derive(Debug, Args)]
pub(crate) struct SwarmArgs {
    /// The time between key disclosures; a forger is expelled within two of these [default: 5s or, for a push, the base's]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub(crate) key_interval: Option<Duration>,
    /// How wrong a peer's clock may be before it is refused [default: 500ms or, for a push, the base's]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub(crate) max_skew: Option<Duration>,
    // Gains a smaller bill: see docs/guide/capacity.md. Off because most players then wait until near the deadline.
    // Set one for a pre-load, or where only the hour matters. See journal/the-bill.md.
    /// When every player should have it, in UTC (2030-06-01T17:00:00Z) or from now (48h); until then the
    /// studio's servers send only what a player needs to finish in time
    #[arg(long, value_name = "WHEN", value_parser = parse::deadline)]
    pub(crate) deadline: Option<Deadline>,
    /// A power of two, such as 64KiB [default: 16KiB to 256KiB, by the patch's size]
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    block_size: Option<u64>,
}

pub(crate) fn publish(args: PublishArgs) -> Result<(), Failure> {
    let bar = ProgressBar::no_length().with_style(bar_style()).with_message("hashing");
    let bar = bar.with_finish(ProgressFinish::AndClear);
    let watcher = |_: &str, done, total| {
        bar.set_length(total);
        bar.set_position(done);
    };
    let published = patchswarm_studio::publish(&args.path, &args.launch.into_options(), &watcher);
    drop(bar);
    let Published { manifest, path, secrets } = published?;
    answer(format_args!(
        "patch      {} ({})",
        manifest.id(),
        HumanBytes(manifest.layout().size())
    ))?;
    answer(format_args!("blake3     {}", manifest.file_hash()))?;
    answer(format_args!("publisher  {}", manifest.publisher()))?;
    answer(format_args!("public     {}", path.display()))?;
    print_secrets(&secrets)
}

pub(crate) fn print_secrets(secrets: &[PathBuf]) -> Result<(), Failure> {
    secrets.iter().try_for_each(|path| answer(format_args!("secret     {}", path.display())))
}

impl LaunchArgs {
    pub(crate) fn into_options(self) -> LaunchOptions {
        LaunchOptions {
            origins: self.origins,
            mirrors: self.mirrors,
            out: self.out,
            open: self.open,
            key_interval: self.swarm.key_interval.unwrap_or(LaunchOptions::KEY_INTERVAL),
            max_skew: self.swarm.max_skew.unwrap_or(LaunchOptions::MAX_SKEW),
            deadline: self.swarm.deadline,
            block_len: self.swarm.block_len(),
            publisher_key: self.publisher_key,
            keys: self.keys,
            new_origin_keys: self.new_origin_key,
        }
    }
}

impl SwarmArgs {
    pub(crate) fn block_len(&self) -> Option<usize> {
        self.block_size.map(|bytes| bytes.try_into().unwrap_or(usize::MAX))
    }
}
