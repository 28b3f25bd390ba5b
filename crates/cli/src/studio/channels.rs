//! `patchswarm promote` and `patchswarm renew`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use patchswarm_runtime::{files, without_password};
use patchswarm_studio::named::{Destination, Losses, NamedStore, PromotionState, channel_name};
use patchswarm_studio::{PromoteOptions, Promotion, RenewOptions, RevokeOptions, parse};
use patchswarm_trust::Ledger;

use super::{finish, keys, named, print_written};
use crate::failure::Failure;
use crate::screen::{answer, print};

#[derive(Debug, Args)]
pub(crate) struct PromoteArgs {
    /// The manifest of the release that is to be live, or a channel on which it is live; with --to, its version
    manifest: PathBuf,
    /// The channel's file, such as www/live.channel; it must keep its name on the web server
    #[arg(long, value_name = "FILE", required_unless_present = "to")]
    channel: Option<PathBuf>,
    /// The channel's name, for a game in a store
    #[arg(long, value_name = "CHANNEL")]
    #[arg(conflicts_with_all = ["channel", "renewal_key", "handovers_from", "url", "copy", "valid"])]
    to: Option<String>,
    /// With --to, give the release to only this share of the channel's players; the rest keep its live one
    #[arg(long, value_name = "N", conflicts_with = "channel", value_parser = named::parse_percent)]
    percent: Option<u8>,
    /// Files that the channel's players are meant to lose; may be repeated
    #[arg(long, value_name = "GLOB")]
    drop: Vec<String>,
    // Gains a promotion that is meant to look like a mistake, such as one that stops keeping a file. Off because
    // such a release deletes or resets players' files. Turn it on for that one promotion.
    // See journal/a-channels-history.md.
    /// Promote the release even if it looks like a mistake beside the one that it replaces
    #[arg(long)]
    force: bool,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// For such a game, how long an origin may take to fetch the release
    #[arg(long, value_name = "TIME", default_value = named::WAIT, value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Print one line of JSON, for a script
    #[arg(long)]
    json: bool,
    /// The publisher.key that signs the channel
    #[arg(long, value_name = "FILE", default_value = named::PUBLISHER_KEY)]
    publisher_key: PathBuf,
    /// Replace the game's renewal key with this one, which is made if need be [default: the same as before or, for a
    /// new game or publisher's key, renewal.key beside that key]
    #[arg(long, value_name = "FILE")]
    renewal_key: Option<PathBuf>,
    /// The publisher's key until now, which hands over to --publisher-key for good
    #[arg(long, value_name = "FILE")]
    previous_key: Option<PathBuf>,
    /// Also read the ledger, with its changes of key, in this other channel of the game
    #[arg(long, value_name = "CHANNEL")]
    handovers_from: Option<PathBuf>,
    /// The manifest's URL [default: its path from the channel's folder]
    #[arg(long, value_name = "URL", value_parser = parse::manifest_url)]
    url: Option<String>,
    // Gains an upload in the right order, with nothing to lay out. Off because a release that lies on the
    // web server already would take its disk twice. Turn it on when the manifest is still in `release`'s
    // --out. See journal/a-studios-month.md.
    /// First copy the release into the channel's folder, where all releases share their objects
    #[arg(long, conflicts_with = "url")]
    copy: bool,
    /// How long the channel holds, from now and from each renewal [default: the same as before, or 7d]
    #[arg(long, value_name = "TIME", value_parser = patchswarm_store::parse_validity)]
    valid: Option<Duration>,
    /// How many earlier releases the servers that follow the channel keep serving
    #[arg(long, value_name = "N", default_value_t = 2)]
    earlier: usize,
    // Gains a promotion from a fresh checkout, or on a second site. Off because a copy that was meant as a second
    // channel would give its release to the first one's players. Turn it on in a job that checks the site out anew.
    // See journal/bugs/an-origin-mixes-up-two-channels-of-one-name.md.
    /// This is the game's channel of that name, though it was last promoted on another machine or in another folder
    #[arg(long)]
    same_channel: bool,
    // Gains a site that is made again before its origins can start. Off because the lost site may have been alone
    // in holding a withdrawal. See journal/bugs/promote-trusts-its-own-missing-site.md.
    /// Recreate a lost site even if no origin knows the latest ledger; only if nobody can have withdrawn the release elsewhere
    #[arg(long)]
    origins_down: bool,
}

#[derive(Debug, Args)]
pub(crate) struct RenewArgs {
    /// The channel's file; leave it out for a game in a store
    channel: Option<PathBuf>,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The renewal.key that `promote` wrote, or the publisher's key
    #[arg(long, alias = "publisher-key", value_name = "FILE", default_value = named::PUBLISHER_KEY)]
    key: PathBuf,
    /// The channel's URL, which is read in case it has a later ledger
    #[arg(long, value_name = "URL")]
    live_at: Option<PathBuf>,
    // Gains a renewal while nothing answers. Off because the upload of an old copy undoes a promotion. Turn it
    // on for a file that is known to be the latest. See journal/bugs/a-renewal-of-another-copy-undoes-a-promotion.md.
    /// Renew though no origin shows that this file is the channel's latest copy
    #[arg(long)]
    origins_down: bool,
}

pub(crate) fn promote(args: PromoteArgs) -> Result<(), Failure> {
    let revocation = RevokeOptions {
        given: args.channel.clone(),
        config: args.config.clone(),
        publisher_key: args.publisher_key.clone(),
        origins_down: args.origins_down,
        ..RevokeOptions::default()
    };
    let losses = Losses { drop: args.drop, force: args.force };
    let Some(channel) = args.channel else {
        let channel = args.to.expect("clap requires --channel or --to");
        let destination = Destination {
            channel,
            earlier: args.earlier,
            wait: args.wait,
            percent: args.percent.unwrap_or(100),
        };
        let key = files::read_key(&args.publisher_key)?;
        let previous = args.previous_key.as_deref().map(files::read_key).transpose()?;
        let keys = [&*args.publisher_key].into_iter().chain(args.previous_key.as_deref());
        let mut store = NamedStore::open(args.config.as_deref())?.signed_with(keys);
        let version = args.manifest.to_string_lossy();
        let promoted = patchswarm_studio::named::promote(
            &mut store,
            &version,
            (&destination, &losses),
            &key,
            previous.as_ref(),
        )?;
        named::print_promoted(&promoted, args.json)?;
        return end_a_handover(args.previous_key.as_deref(), &revocation, args.json);
    };
    let promotion = patchswarm_studio::promote(&PromoteOptions {
        manifest: args.manifest,
        channel,
        config: args.config,
        wait: args.wait,
        losses,
        publisher_key: args.publisher_key,
        renewal_key: args.renewal_key,
        previous_key: args.previous_key.clone(),
        handovers_from: args.handovers_from,
        url: args.url,
        copy: args.copy,
        valid: args.valid,
        earlier: args.earlier,
        same_channel: args.same_channel,
        origins_down: args.origins_down,
    })?;
    match args.json {
        true => answer(promotion_json(&promotion))?,
        false => print_promotion(&promotion),
    }
    end_a_handover(args.previous_key.as_deref(), &revocation, args.json)?;
    finish(promotion.failure)
}

fn end_a_handover(
    previous: Option<&Path>,
    options: &RevokeOptions,
    as_json: bool,
) -> Result<(), Failure> {
    let Some(previous) = previous else { return Ok(()) };
    let done = patchswarm_studio::revoke_derived_keys(previous, options)?;
    if done.keys.is_empty() {
        finish(done.failure)
    } else {
        keys::show_revoked(done, options, as_json)
    }
}

fn promotion_json(promotion: &Promotion) -> serde_json::Value {
    let is_confirmed = promotion.pending.is_empty();
    serde_json::json!({
        "event": "promoted",
        "patch": promotion.release.manifest().id(),
        "version": promotion.release.index().version,
        "channel": channel_name(&promotion.channel),
        "state": if is_confirmed { PromotionState::Live } else { PromotionState::Pending },
        "confirmed": is_confirmed,
    })
}

fn print_promotion(promotion: &Promotion) {
    let Promotion { release, ledger, channel, hints, .. } = promotion;
    promotion.secret.iter().for_each(|it| print(format_args!("secret     {}", it.display())));
    print_written(&promotion.written);
    print_expiry(ledger, channel);
    print(format_args!("live       {} ({})", release.manifest().id(), release.index().version));
    if release.manifest().unlocking().is_some() {
        print("unlocked   everyone can read it");
    } else if release.is_sealed() {
        print("sealed     until `unlock`");
    }
    for (place, hint) in hints.iter().enumerate() {
        let label = match ledger.channel(channel).is_some_and(|it| it.serves(hint.patch)) {
            true if place == 0 => "at",
            true => "earlier",
            false => "base",
        };
        print(format_args!("{label:10} {}", without_password(&hint.location)));
    }
    print(format_args!("publisher  {}", ledger.game().pin()));
    print(format_args!("key        {}", ledger.game().owner()));
    for waiting in &promotion.pending {
        print(format_args!("pending    {} {}", waiting.origin.address, waiting.outcome));
    }
    promotion.advice.iter().for_each(print);
}

pub(crate) fn renew(args: RenewArgs) -> Result<(), Failure> {
    let RenewArgs { channel, config, key, live_at, origins_down } = args;
    let Some(channel) = channel else {
        let mut store = NamedStore::open(config.as_deref())?.signed_with([&*key]);
        let ledger = patchswarm_studio::renew_in_store(&mut store, &files::read_key(&key)?)?;
        for (file, _) in ledger.channels() {
            let until = ledger.expires_ms(file).map_or("never".into(), named::time);
            print(format_args!("expires    {}: {until}", channel_name(file)));
        }
        return Ok(());
    };
    let renewal =
        patchswarm_studio::renew(&RenewOptions { channel, config, key, live_at, origins_down })?;
    if !renewal.is_checked {
        print("unchecked  no origin is sure of the ledger");
    }
    match &renewal.written {
        Some(written) => print_written(written),
        None => {
            print("unchanged  over half of the channel's time is left, so a later run may renew it")
        }
    }
    print_expiry(&renewal.ledger, &renewal.channel);
    finish(renewal.failure)
}

fn print_expiry(ledger: &Ledger, channel: &str) {
    print(format_args!("serial     {}", ledger.channel(channel).map_or(0, |it| it.promoted_ms)));
    if let Some(expires_ms) = ledger.expires_ms(channel) {
        print(format_args!("expires    {}", named::time(expires_ms)));
    }
}
