//! `patchswarm update`, `status`, `verify` and `installed`.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clap::Args;
use indicatif::HumanBytes;
use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{self as runtime, Part};
use patchswarm_update::{
    Condition, Error, Named, Options, Parts, Problem, Release, Report, Target, Updater,
    load_manifest_to_verify,
};
use serde_json::json;

use crate::args::{PeerArgs, TrustArgs};
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice, answer};
use crate::update_bar::UpdateBar;

/// Outlasts an origin's restart. A script that nobody watches must end, and can run the command again.
const ASK_FOR: Duration = Duration::from_secs(90);

#[derive(Clone, Debug, Args)]
pub(crate) struct UpdateArgs {
    /// The release's manifest, or a channel: a file or, with a pin, a URL
    manifest: PathBuf,
    #[command(flatten)]
    pub(crate) peer: PeerArgs,
    /// The game's folder; the updater keeps its own files in DIR/.patchswarm
    #[arg(long, value_name = "DIR")]
    install: PathBuf,
    /// Refuse a release that was not made with this --product; a first install needs it if --publisher is a key
    #[arg(long, value_name = "NAME")]
    product: Option<String>,
    /// Put all of an account's installs on one side of every rollout; the install remembers it
    /// [default: each install draws its own lot]
    #[arg(long, value_name = "ACCOUNT")]
    cohort: Option<String>,
    // Off as for `get`: args.rs says what it gains and when to set it
    // (journal/where-the-wait-goes.md).
    /// How long to go on serving others once the game is ready; it may be played meanwhile
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    linger: Duration,
    // `Options::keep_current` says why this is off.
    /// While lingering, install each later release of the channel, which is otherwise only downloaded
    #[arg(long, requires = "linger", conflicts_with = "fetch_only")]
    keep_current: bool,
    // Gains a way back from a bad release; nothing was measured. Off because anyone who can replay
    // an old signed manifest could otherwise undo a fix. Turn it on for the one run in which the
    // studio or the player means to go back. journal/updates.md has the updater's design, but no
    // entry weighs this switch.
    /// Go back to an older release, which is otherwise refused
    #[arg(long)]
    allow_older: bool,
    // Gains an update while every origin and mirror is out of reach. Off because the release may have
    // been withdrawn meanwhile. Turn it on when the player has chosen that risk, or for a machine that
    // never has a network. See journal/only-a-yes.md.
    /// Change the game though nobody in reach can confirm that the release has not been withdrawn
    #[arg(long)]
    unconfirmed: bool,
    /// How long to keep asking for a confirmation, or for a sealed release's key, before exiting with 13
    /// [default: 90s, but for ever for a key, or with --commands]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    ask_for: Option<Duration>,
    // Gains a way to install a release that keeps little of the game. Off because an empty build, an
    // add-on or the wrong folder would otherwise delete a game. Turn it on for the one run that is
    // meant to (journal/one-state-for-an-install.md).
    /// Replace the installed game even if the release has little in common with it
    #[arg(long)]
    replace: bool,
    /// The parts to have, besides the files that are in none, or `all` [default: as last time, or all]
    #[arg(long, value_name = "NAME,...", value_parser = str::parse::<Parts>)]
    parts: Option<Parts>,
    // `Options::fetch_only` says why this is off.
    /// Only download, and with --linger share, while the game runs; a later update installs it
    #[arg(long)]
    fetch_only: bool,
    // Gains a hotfix in a second, where a full check reads the whole game. Off because rot that keeps
    // a file's length and time then goes unseen. Turn it on when a player is waiting to play, and
    // leave it off for a repair. See journal/installing-at-the-speed-of-the-disk.md.
    /// Read only what changes, and trust the files that have the length and the time on record
    #[arg(long)]
    quick: bool,
    /// The most extra disk to use, such as 1GB; large files are rewritten in place to keep to it
    /// [default: all that is free]
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    max_disk: Option<u64>,
}

#[derive(Debug, Args)]
pub(crate) struct VerifyArgs {
    /// The release's manifest, or a channel: a file or, with a pin, a URL
    manifest: PathBuf,
    /// The game's folder
    #[arg(long, value_name = "DIR")]
    install: PathBuf,
    #[command(flatten)]
    trust: TrustArgs,
    /// Refuse a release that was not made with this --product; a first install needs it if --publisher is a key
    #[arg(long, value_name = "NAME")]
    product: Option<String>,
    /// The update's --state, which may know of a withdrawal [default: DIR/.patchswarm/state]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    // Off as for the other commands: args.rs says what it gains and when to turn it on
    // (journal/embedding.md).
    /// Print lines of JSON on standard output
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Debug, Args)]
pub(crate) struct StatusArgs {
    #[command(flatten)]
    pub(crate) common: VerifyArgs,
    /// The parts that the update would be given [default: as last time, or all]
    #[arg(long, value_name = "NAME,...", value_parser = str::parse::<Parts>)]
    parts: Option<Parts>,
    /// The cohort that the update would be given [default: as last time]
    #[arg(long, value_name = "ACCOUNT")]
    cohort: Option<String>,
    // Gains the sizes for a step back. Off as for `update`, so that the two agree. Turn it on when the
    // update will have it (journal/updates.md).
    /// Ask about an update that would be given --allow-older
    #[arg(long)]
    allow_older: bool,
    // Gains the sizes for another game. Off as for `update`, so that the two agree. Turn it on when the
    // update will have it (journal/one-state-for-an-install.md).
    /// Ask about an update that would be given --replace
    #[arg(long)]
    replace: bool,
    // Gains an answer where this computer's clock is past the channel's expiry. Off as for `update`, so that
    // the two agree. Turn it on when the update will have it (journal/clocks-by-round-trip.md).
    /// Ask about an update that would be given --correct-clock
    #[arg(long)]
    correct_clock: bool,
    /// Ask about an update that would be given this --max-disk
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    max_disk: Option<u64>,
}

#[derive(Debug, Args)]
pub(crate) struct InstalledArgs {
    /// The game's folder
    #[arg(long, value_name = "DIR")]
    install: PathBuf,
    // Off as for the other commands: args.rs says what it gains and when to turn it on
    // (journal/embedding.md).
    /// Print lines of JSON on standard output
    #[arg(long)]
    pub(crate) json: bool,
}

pub(crate) fn update(args: &UpdateArgs, voice: Voice) -> Result<(), Failure> {
    patchswarm_runtime::tune_process(Role::Player);
    let (controls, monitor) = (Steering::start(&args.peer)?.controls(), Monitor::new(Role::Player));
    let mut screen = Screen::of_an_update(&args.install, voice);
    let (site, refusal) = match args.peer.http.endpoint().serve(&monitor, None, 0) {
        Ok(site) => (site, Ok(())),
        // The update is told, so that it still finishes a half updated game.
        Err(error) => (None, Err(Error::Caller { code: error.code(), message: error.to_string() })),
    };
    let target = Target {
        fetch_only: args.fetch_only,
        disk_max: args.max_disk,
        ..Target::new(&args.manifest, args.peer.trust(), &args.install)
    };
    let (own, watching, first) = (args.clone(), monitor.clone(), Arc::new(OnceLock::new()));
    let patch = first.clone();
    let mut updater = Updater::open(target, controls.clone(), move |options| {
        own.adjust(options)?;
        watching.watch(&options.peer);
        first.get_or_init(|| options.peer.manifest.id());
        refusal
    })?;
    site.iter().for_each(|site| screen.show_http(site.address()));
    let (mut ticket_file, mut bar) = (args.peer.ticket.clone(), UpdateBar::default());
    while let Some(report) = updater.next_report() {
        patch.get().inspect(|patch| monitor.observe_update(**patch, &report));
        bar.show(&mut screen, &report, &controls);
        show(&mut screen, &report, &args.install);
        if let Report::NeedsTicket { .. } = report
            && let Some(path) = ticket_file.take()
        {
            controls.watch_ticket(path)?;
        }
    }
    updater.wait()?;
    screen.show_end();
    Ok(())
}

impl UpdateArgs {
    fn adjust(&self, options: &mut Options) -> Result<(), Error> {
        let &Self { linger, keep_current, allow_older, replace, quick, unconfirmed, .. } = self;
        let by_default = if self.peer.commands { Duration::MAX } else { ASK_FOR };
        *options = Options {
            product: self.product.clone(),
            cohort: self.cohort.clone(),
            linger,
            keep_current,
            allow_older,
            replace,
            quick,
            unconfirmed,
            ask_for: self.ask_for.unwrap_or(by_default),
            wait_for_key: self.ask_for.unwrap_or(Duration::MAX),
            parts: self.parts.clone(),
            peer: self.peer.over(options.peer.clone())?,
            ..options.clone()
        };
        options.peer.part = Part::Player { output: self.install.clone(), linger, repair: true };
        Ok(())
    }
}

pub(crate) fn status(args: &StatusArgs) -> Result<(), Failure> {
    let StatusArgs { common: args, parts, cohort, allow_older, replace, correct_clock, max_disk } =
        args;
    let target = Target::new(&args.manifest, args.trust, &args.install);
    let status =
        Target { disk_max: *max_disk, ..target }.status(&Default::default(), |options| {
            args.state.iter().for_each(|it| options.peer.state.clone_from(it));
            options.parts.clone_from(parts);
            options.cohort.clone_from(cohort);
            options.product.clone_from(&args.product);
            (options.allow_older, options.replace) = (*allow_older, *replace);
            options.peer.correct_clock = *correct_clock;
            Ok(())
        })?;
    if args.json {
        return answer(json!(status));
    }
    let named = |it: &Named| format!("{} ({})", it.release, it.version);
    answer(format_args!(
        "installed  {}",
        status.installed.as_ref().map_or("nothing on record".into(), named)
    ))?;
    answer(format_args!("latest     {}", named(&status.latest)))?;
    if status.sealed {
        answer("sealed     it can be downloaded now, and installed once it is unlocked")?;
    }
    if !status.confirmed && status.withdrawn.is_none() {
        answer("unsure     no server has confirmed that this is the latest")?;
    }
    for part in &status.parts {
        let label = if part.chosen { "with part " } else { "without   " };
        answer(format_args!("{label} {} ({})", part.name, HumanBytes(part.bytes)))?;
    }
    let (download, disk) = (HumanBytes(status.download_bytes), HumanBytes(status.disk_bytes));
    match status.withdrawn {
        Some(reason) => answer(format_args!("withdrawn  {reason}")),
        None if status.up_to_date => answer("needs      no update"),
        None => answer(format_args!("needs      a download of {download}, and {disk} of disk")),
    }
}

pub(crate) fn verify(args: &VerifyArgs) -> Result<(), Failure> {
    let mut manifest = load_manifest_to_verify(&args.manifest, args.trust, &args.install)?;
    if let Some(state) = &args.state {
        manifest = runtime::amended_manifest(state, &manifest)?;
    }
    let release = Release::maybe_sealed(manifest, None)?;
    release.ensure_product(args.product.as_deref())?;
    let faults = patchswarm_update::verify(&release, &args.install)?;
    let (install, version) = (args.install.clone(), release.index().version.clone());
    for fault in &faults {
        let line = match (args.json, fault.problem) {
            (true, problem) => {
                json!({ "event": "fault", "path": fault.path, "problem": problem }).to_string()
            }
            (false, Problem::Missing) => format!("missing  {}", fault.path),
            (false, Problem::Wrong) => format!("wrong    {}", fault.path),
            (false, Problem::Dropped) => format!("dropped  {}", fault.path),
        };
        answer(line)?;
    }
    let withdrawn = release.manifest().withdrawal();
    let line = match (faults.len(), args.json) {
        (0, true) => {
            json!({ "event": "verified", "version": version, "withdrawn": withdrawn }).to_string()
        }
        (0, false) => {
            let note =
                withdrawn.map(|reason| format!(", which its publisher has withdrawn: {reason}"));
            format!("{} holds version {version}{}", install.display(), note.unwrap_or_default())
        }
        (paths, _) => return Err(Failure::Differs { install, paths }),
    };
    answer(line)
}

pub(crate) fn installed(InstalledArgs { install, json }: &InstalledArgs) -> Result<(), Failure> {
    let found = patchswarm_update::installed(install)?;
    let (version, condition) = found.map(|it| (it.version, it.condition)).unzip();
    if *json {
        let condition = condition.map_or(json!("absent"), |it| json!(it));
        answer(
            json!({ "event": "installed", "version": version, "condition": condition }).to_string(),
        )?;
    }
    let version = version.unwrap_or_default();
    let problem = match condition {
        Some(Condition::Ready) if *json => return Ok(()),
        Some(Condition::Ready) => {
            return answer(format!(
                "{} holds version {version}, and is ready to play",
                install.display()
            ));
        }
        Some(Condition::Playable) => {
            format!("holds version {version}, which can be played, but lacks some of its parts")
        }
        Some(Condition::Changed) => {
            format!("held version {version}, but its files have changed since")
        }
        Some(Condition::HalfUpdated) => format!("is half updated to version {version}"),
        None => "has no game on record".into(),
    };
    Err(Failure::NotReady { install: install.clone(), problem })
}

fn show(screen: &mut Screen, report: &Report, install: &Path) {
    if let Report::Peer(report) = report {
        return screen.show(report);
    }
    screen.show_json(report);
    describe(report, install).inspect(|line| screen.show_line(line));
}

fn describe(report: &Report, install: &Path) -> Option<String> {
    Some(match report {
        Report::Peer(_) | Report::Release { .. } | Report::Phase { .. } | Report::Changing => {
            return None;
        }
        Report::Planned { from, download_bytes, disk_bytes, in_place } => format!(
            "downloading {} of {}, with {} of disk{}",
            HumanBytes(*download_bytes),
            from.as_ref().map_or("the whole build".into(), |from| format!("the delta from {from}")),
            HumanBytes(*disk_bytes),
            in_place
                .iter()
                .map(|path| format!("; {path} is rewritten in place"))
                .collect::<String>(),
        ),
        Report::SetAside { path, to } => {
            format!("{path} was in no known release of the game; it is kept as {}", to.display())
        }
        Report::Left { path } => {
            format!("{path} may be left from an old version; delete it unless it is your own")
        }
        Report::Fetched { version, .. } => {
            format!("version {version} is downloaded; update without --fetch-only to install it")
        }
        Report::Playable { version, .. } => format!("version {version} can be played now"),
        Report::Sealed { version } => {
            format!(
                "version {version} is downloaded, and will be installed as soon as it is unlocked"
            )
        }
        Report::NothingToShare => "no download is kept here, so there is nothing to share".into(),
        Report::NeedsTicket { release, peer } => {
            format!("waiting for a ticket for the release {release} and the peer key {peer}")
        }
        Report::Saved { version, .. } => {
            format!("{} holds version {version}, and is ready to play", install.display())
        }
    })
}
