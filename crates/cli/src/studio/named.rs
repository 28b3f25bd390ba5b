//! The commands for a game in a store: `init`, `push`, `promote --to`, `rollback`, `end-channel`, `prune` and `list`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::Args;
use indicatif::HumanBytes;
use patchswarm_runtime::files;
use patchswarm_store::{Address, S3Settings, Settings, parse_direct_url, parse_public_url};
use patchswarm_studio::change::{OriginOutcome, Outcome};
use patchswarm_studio::named::{
    self, BaseChoice, Destination, Init, Listing, NamedStore, Promoted, PromotionState, Push,
};
use patchswarm_studio::parse;
use patchswarm_trust::Identity;
use serde_json::json;

use super::{event, finish, print_told};
use crate::failure::Failure;
use crate::publish::SwarmArgs;
use crate::release::{Bar, RecipeArgs, print_summary};
use crate::screen::answer;

/// The key that signs for a game in a store, unless another is given.
pub(crate) const PUBLISHER_KEY: &str = "keys/publisher.key";

/// How long an origin may take to fetch a release: 40 GB at 200 Mbit/s.
pub(crate) const WAIT: &str = "30m";

#[derive(Debug, Args)]
pub(crate) struct CommonArgs {
    /// The game's settings
    #[arg(long, value_name = "FILE", default_value = Settings::FILE)]
    config: PathBuf,
    /// Print one line of JSON, for a script
    #[arg(long)]
    pub(super) json: bool,
}

/// For a command that changes the ledger in a store.
#[derive(Debug, Args)]
pub(crate) struct SignedArgs {
    /// The game's publisher.key
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    #[command(flatten)]
    pub(super) game: CommonArgs,
}

#[derive(Debug, Args)]
pub(crate) struct InitArgs {
    /// A folder, or s3://BUCKET/PREFIX; channels that are already there are imported
    #[arg(long, value_name = "DIR_OR_URL")]
    store: Address,
    /// The game's name
    #[arg(long, value_name = "NAME")]
    product: String,
    /// Where the web serves the store's files, so that URL/NAME.channel is a channel
    #[arg(long, value_name = "URL", value_parser = parse_public_url)]
    url: String,
    /// Where players reach an origin; give one for each, or none and --direct for a game on a CDN alone
    #[arg(long = "origin", value_name = "HOST:PORT", num_args = 1..)]
    #[arg(value_parser = parse::origin)]
    origins: Vec<String>,
    /// Where the web serves the store's files with no cache, such as the bucket's own URL
    #[arg(long, value_name = "URL", value_parser = parse_direct_url)]
    direct: Option<String>,
    // `Settings::open` says why this is off.
    /// Let origins hand out tickets to anyone; an expelled peer can then return under a new key
    #[arg(long)]
    open: bool,
    // `Settings::cdn_without_ticket` says why this is off.
    /// Let players who cannot get a ticket, as while your login is down, update from the CDN
    #[arg(long)]
    cdn_without_ticket: bool,
    /// How long channels hold after each change or renewal [default: for ever]
    #[arg(long, value_name = "TIME", value_parser = patchswarm_store::parse_validity)]
    #[arg(requires = "origins")]
    valid: Option<Duration>,
    /// A time server for the origins, as nts://HOST[:PORT] or ntp://HOST[:PORT]; best given three times
    #[arg(long = "time-server", value_name = "URL")]
    time_servers: Vec<String>,
    // `S3Settings::instance_credentials` says why this is off.
    /// With no other credentials, use this cloud machine's role, from its metadata service
    #[arg(long)]
    instance_credentials: bool,
    #[command(flatten)]
    service: super::service::SetUpArgs,
    /// The key that owns the game; it is made unless it exists, and the other keys are written beside it
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Debug, Args)]
pub(crate) struct PushArgs {
    /// The channel, such as live or beta; it is created if needed
    #[arg(long, value_name = "CHANNEL")]
    to: String,
    /// Give the release to only this share of the channel's players; the rest keep its live one
    #[arg(long, value_name = "N", default_value = "100", value_parser = parse_percent)]
    percent: u8,
    /// What this version is called; a name stands for one build
    #[arg(long, alias = "name", value_name = "NAME")]
    version: String,
    #[command(flatten)]
    recipe: RecipeArgs,
    /// The release to build on [default: the channel's latest or, for a new channel or pre-load, that of live]
    #[arg(long, value_name = "VERSION")]
    base: Option<String>,
    // Gains a push to a store that has lost objects. Off because the whole game is then uploaded, and its
    // players get no delta. See journal/the-store.md.
    /// Build on no release, and upload the whole build
    #[arg(long, conflicts_with = "base")]
    no_base: bool,
    /// Another web server that holds a copy of the store; may be repeated
    #[arg(long = "mirror", value_name = "URL", value_parser = crate::args::parse_mirror)]
    mirrors: Vec<String>,
    #[command(flatten)]
    swarm: SwarmArgs,
    /// How many earlier releases the servers that follow the channel keep serving
    #[arg(long, value_name = "N", default_value_t = 2)]
    earlier: usize,
    /// How long an origin may take to fetch the release
    #[arg(long, value_name = "TIME", default_value = WAIT, value_parser = humantime::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    common: SignedArgs,
}

#[derive(Debug, Args)]
pub(crate) struct RollbackArgs {
    /// The channel, such as live
    channel: String,
    /// One line that players are shown
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// The release to withdraw; the command acts on no other [default: a rollout's, the live one or, after a rollback, the same again]
    #[arg(long, value_name = "VERSION")]
    release: Option<String>,
    #[command(flatten)]
    common: SignedArgs,
}

#[derive(Debug, Args)]
pub(crate) struct EndChannelArgs {
    /// The channel, such as beta
    channel: String,
    #[command(flatten)]
    common: SignedArgs,
}

#[derive(Debug, Args)]
pub(crate) struct PruneArgs {
    /// How many of the latest releases to keep, besides those that a channel serves
    #[arg(long, value_name = "N")]
    keep: usize,
    /// Also keep each release for this long after it has left its last channel
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration)]
    grace: Duration,
    /// Only say what would be deleted
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    common: SignedArgs,
}

#[derive(Debug, Args)]
pub(crate) struct ListArgs {
    /// List every release, and not only the latest 20 and those that are served
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    common: CommonArgs,
}

impl SignedArgs {
    pub(super) fn open(&self) -> Result<(NamedStore, Identity), Failure> {
        let store = NamedStore::open(Some(&self.game.config))?.signed_with([&*self.publisher_key]);
        Ok((store, files::read_key(&self.publisher_key)?))
    }
}

pub(crate) fn parse_percent(text: &str) -> Result<u8, &'static str> {
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok().filter(|it| *it <= 100);
    percent.ok_or("give a whole number from 0 to 100")
}

pub(crate) fn init(args: &InitArgs) -> Result<(), Failure> {
    let done = named::init(&Init {
        config: args.common.config.clone(),
        publisher_key: args.publisher_key.clone(),
        store: args.store.clone(),
        product: args.product.clone(),
        url: args.url.clone(),
        direct: args.direct.clone(),
        origins: args.origins.clone(),
        open: args.open,
        cdn_without_ticket: args.cdn_without_ticket,
        valid: args.valid,
        time_servers: args.time_servers.clone(),
        s3: S3Settings {
            instance_credentials: args.instance_credentials,
            ..S3Settings::from_environment()
        },
        service: args.service.service(&args.origins)?,
        login: args.service.login(),
    })?;
    let (settings, shown) = (&done.settings, |path: &PathBuf| path.display().to_string());
    if args.common.json {
        return answer(json!({
            "event": "initialised",
            "game": settings.game,
            "settings": shown(&settings.path),
            "keys": Vec::from_iter(done.key_files.iter().map(shown)),
            "origins": done.origins,
            "imported": done.imported,
        }));
    }
    answer(format_args!("game       {}", settings.game))?;
    answer(format_args!("settings   {}", shown(&settings.path)))?;
    done.imported.iter().try_for_each(|name| answer(format_args!("imported   {name}")))?;
    done.key_files.iter().try_for_each(|path| answer(format_args!("secret     {}", shown(path))))
}

pub(crate) fn prune(args: &PruneArgs) -> Result<(), Failure> {
    let (&PruneArgs { keep, grace, dry_run, .. }, (mut store, key)) = (args, args.common.open()?);
    let done = named::prune(&mut store, named::Prune { keep, grace, dry_run }, &key)?;
    if args.common.game.json {
        return answer(event("pruned", [json!(done), json!({ "dry_run": dry_run })]));
    }
    let [dropped, deleted] =
        if dry_run { ["to drop   ", "to delete "] } else { ["dropped   ", "deleted   "] };
    done.dropped.iter().try_for_each(|it| answer(format_args!("{dropped} {it}")))?;
    done.abandoned
        .iter()
        .try_for_each(|it| answer(format_args!("{dropped} the unfinished push of {it}")))?;
    answer(format_args!("{deleted} {} files, {}", done.files, HumanBytes(done.bytes)))?;
    answer(format_args!("kept       {} releases", done.kept))
}

pub(crate) fn push(args: PushArgs) -> Result<(), Failure> {
    let (mut store, key) = args.common.open()?;
    let usual = if args.no_base { BaseChoice::Nothing } else { BaseChoice::Usual };
    let push = Push {
        recipe: args.recipe.into_options(Some(args.version)),
        base: args.base.map_or(usual, BaseChoice::Named),
        block_len: args.swarm.block_len(),
        mirrors: args.mirrors,
        key_interval: args.swarm.key_interval,
        max_skew: args.swarm.max_skew,
        deadline: args.swarm.deadline,
        key_folders: [args.common.publisher_key, PUBLISHER_KEY.into()]
            .map(|it| it.with_file_name(""))
            .into(),
        destination: Destination {
            channel: args.to,
            earlier: args.earlier,
            wait: args.wait,
            percent: args.percent,
        },
    };
    let bar = Bar::new();
    let pushed =
        named::push(&mut store, &push, &key, &|task, done, total| bar.show(task, done, total));
    drop(bar);
    let (pushed, traffic) = (pushed?, store.traffic());
    if args.common.game.json {
        let parts = [json!(pushed.summary), json!(traffic), json!(pushed.promoted)];
        return answer(event("pushed", parts));
    }
    print_summary(&pushed.summary, "")?;
    let (read, written) = (HumanBytes(traffic.read_bytes), HumanBytes(traffic.written_bytes));
    answer(format_args!("store      {}: read {read}, wrote {written}", store.address()))?;
    print_promoted(&pushed.promoted, false)
}

pub(crate) fn rollback(args: RollbackArgs) -> Result<(), Failure> {
    let RollbackArgs { channel, reason, release, common } = args;
    let (mut store, key) = common.open()?;
    let done = named::rollback(&mut store, &named::Rollback { channel, release, reason }, &key)?;
    if !common.game.json {
        let again = if done.repeated {
            ", by an earlier rollback; to go further back, give --release"
        } else {
            ""
        };
        answer(format_args!("withdrawn  {} ({}){again}", done.patch, done.version))?;
        for (name, live) in &done.channels {
            let live = live.as_deref().unwrap_or("nothing earlier, so promote a release there");
            answer(format_args!("channel    {name}: {live}"))?;
        }
        print_told(&done.announcement.told);
    } else if done.announcement.failure.is_none() {
        answer(event("rolled_back", [json!(done)]))?;
    }
    finish(done.announcement.failure)
}

pub(crate) fn end_channel(args: &EndChannelArgs) -> Result<(), Failure> {
    let (mut store, key) = args.common.open()?;
    named::end_channel(&mut store, &args.channel, &key)?;
    match args.common.game.json {
        true => answer(event("ended", [json!({ "channel": args.channel })])),
        false => answer(format_args!("ended      {}", args.channel)),
    }
}

pub(crate) fn list(args: &ListArgs) -> Result<(), Failure> {
    let ledger = NamedStore::open(Some(&args.common.config))?.ledger()?;
    let listing = Listing::of(&ledger, args.all);
    if args.common.json {
        return answer(event("listed", [json!(listing)]));
    }
    let mut lines = vec![format!("game       {} ({})", listing.game, listing.product)];
    lines
        .extend(listing.origins.iter().map(|it| format!("origin     {} ({})", it.address, it.key)));
    lines.extend(listing.admission.map(|key| format!("admission  {key}")));
    lines.extend(listing.grants.iter().map(|(name, key)| format!("granted    {name} ({key})")));
    for (name, channel) in &listing.channels {
        let mut line = format!("channel    {name}: {}", channel.live.unwrap_or("nothing is live"));
        line.extend(channel.next.map(|next| format!(", and {next} for {}%", channel.percent)));
        line.extend(channel.expires_ms.map(|at| format!(", until {}", time(at))));
        lines.push(line);
    }
    for release in &listing.releases {
        let mut line = format!(
            "release    {:.16}  {}  {}",
            release.patch,
            time(release.added_ms),
            release.version
        );
        line.extend(release.withdrawn.map(|reason| format!(", withdrawn: {reason}")));
        lines.push(line);
    }
    let unlisted = listing.release_count - listing.releases.len();
    lines.extend(
        (unlisted > 0).then(|| format!("release    and {unlisted} more, which --all lists")),
    );
    lines.extend(
        listing
            .pushes
            .iter()
            .map(|it| format!("pushing    {}, since {}", it.version, time(it.began_ms))),
    );
    answer(lines.join("\n"))
}

pub(crate) fn time(unix_ms: u64) -> String {
    // The formatter fails after the year 9999.
    let since = Duration::from_millis(unix_ms.min(253_402_300_799_000));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since).to_string()
}

pub(crate) fn print_promoted(promoted: &Promoted, as_json: bool) -> Result<(), Failure> {
    let Promoted { patch, version, channel, percent, .. } = promoted;
    let share =
        if *percent < 100 { format!(", for {percent}% of its players") } else { String::new() };
    match promoted.state {
        _ if as_json => answer(event("promoted", [json!(promoted)])),
        PromotionState::Live => {
            answer(format_args!("live       {patch} ({version}) on {channel}{share}"))
        }
        PromotionState::Superseded => answer(format_args!(
            "superseded {version} is kept, but a later command has changed {channel}"
        )),
        PromotionState::Pending => {
            answer(format_args!("pending    {patch} ({version}) on {channel}{share}"))?;
            if promoted.is_confirmed {
                answer(format_args!(
                    "pending    until an origin follows {channel}, and serves it"
                ))?;
            }
            lacks(&promoted.receipts).try_for_each(|lack| answer(format_args!("pending    {lack}")))
        }
    }
}

/// A phrase for each origin that has given no receipt.
pub(super) fn lacks(receipts: &[OriginOutcome]) -> impl Iterator<Item = String> {
    let lacking = receipts.iter().filter(|it| it.outcome != Outcome::Receipt);
    lacking.map(|it| format!("the origin at {} {}", it.origin.address, it.outcome))
}
