//! `grant`, `revoke`, `amnesty` and `repair`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_studio::named::channel_name;
use patchswarm_studio::{
    Distrusted, Reissued, RepairOptions, Repaired, RevokeOptions, Revoked, parse,
};
use patchswarm_trust::Origin;
use serde_json::json;

use super::named::{PUBLISHER_KEY, SignedArgs, lacks, time};
use super::{finish, print_written};
use crate::failure::Failure;
use crate::screen::answer;

const OWNER: &str = "The key that owns the game";

/// All that `repair` takes. It finds a game with a store or without.
#[derive(Debug, Args)]
pub(crate) struct GameArgs {
    /// A channel or a manifest of the game; leave it out for a game in a store
    manifest: Option<PathBuf>,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The game's publisher.key
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    /// An origin at an address that the ledger lacks; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse::peer)]
    peers: Vec<Origin>,
    /// Print one line of JSON, for a script
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
#[command(mut_arg("publisher_key", |it| it.help(OWNER)))]
pub(crate) struct GrantArgs {
    /// What `revoke` will know the key by, such as ci
    name: String,
    /// The new key's file; a key that is there already is the one granted
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    common: SignedArgs,
}

#[derive(Debug, Args)]
#[command(mut_arg("publisher_key", |it| {
    it.help(format!("{OWNER}; a new origin's or admission key is written beside it"))
}))]
pub(crate) struct RevokeArgs {
    /// A granted key's name, or the id of that, of an origin's key or of the admission key
    #[arg(value_name = "NAME_OR_KEY")]
    key: String,
    /// Sign this release of a granted key again, since you trust its build; may be repeated
    #[arg(long, value_name = "RELEASE_ID")]
    keep: Vec<String>,
    // Gains an end to the outage while an origin is off. Off because that origin could later confirm a
    // replaced release from a restored store.
    /// Sign the live releases again though some origin lacks the revocation
    #[arg(long)]
    origins_down: bool,
    #[command(flatten)]
    game: GameArgs,
}

#[derive(Debug, Args)]
#[command(mut_arg("publisher_key", |it| it.help(OWNER)))]
pub(crate) struct AmnestyArgs {
    /// From when on expulsions are void, in UTC (2030-06-01T17:00:00Z) or before now (48h)
    #[arg(long, value_name = "WHEN", value_parser = parse::past)]
    since: u64,
    #[command(flatten)]
    game: GameArgs,
}

pub(crate) fn repair(args: GameArgs) -> Result<(), Failure> {
    let GameArgs { manifest: given, config, publisher_key, peers, json } = args;
    let Repaired { written, pending, disputed, failure } =
        patchswarm_studio::repair(&RepairOptions { given, config, publisher_key, peers })?;
    if !json {
        print_written(&written);
        lacks(&pending).try_for_each(|lack| answer(format_args!("pending    {lack}")))?;
        let advice =
            "names nothing, since two branches had each changed it; promote a release there";
        disputed.iter().try_for_each(|name| answer(format_args!("channel    {name} {advice}")))?;
    } else if failure.is_none() {
        answer(
            json!({ "event": "repaired", "confirmed": pending.is_empty(), "disputed": disputed }),
        )?;
    }
    finish(failure)
}

pub(crate) fn amnesty(AmnestyArgs { since, game }: AmnestyArgs) -> Result<(), Failure> {
    let GameArgs { manifest: given, peers, config, publisher_key, json } = game;
    let options = RevokeOptions { given, config, publisher_key, peers, ..RevokeOptions::default() };
    let done = patchswarm_studio::amnesty(since, &options)?;
    if !json {
        answer(format_args!("pardoned   whoever has been expelled since {}", time(since)))?;
        print_written(&done.written);
    } else if done.failure.is_none() {
        answer(json!({ "event": "pardoned", "since_ms": since }))?;
    }
    finish(done.failure)
}

pub(crate) fn grant(args: &GrantArgs) -> Result<(), Failure> {
    let (mut store, owner) = args.common.open()?;
    let (name, file) = (&args.name, args.out.display().to_string());
    let key = patchswarm_studio::grant(&mut store, name, &args.out, &owner)?;
    match args.common.game.json {
        true => answer(json!({ "event": "granted", "name": name, "key": key, "secret": file })),
        false => answer(format_args!("granted    {key} ({name})\nsecret     {file}")),
    }
}

pub(crate) fn revoke(args: RevokeArgs) -> Result<(), Failure> {
    let RevokeArgs { key, keep, origins_down, game } = args;
    let GameArgs { manifest: given, peers, config, publisher_key, json } = game;
    let options = RevokeOptions { key, given, config, publisher_key, peers, keep, origins_down };
    show_revoked(patchswarm_studio::revoke(&options)?, &options, json)
}

pub(super) fn show_revoked(
    done: Revoked,
    options: &RevokeOptions,
    as_json: bool,
) -> Result<(), Failure> {
    if !as_json {
        print_revoked(&done, options)?;
    } else if done.failure.is_none() {
        answer(revoked_json(&done))?;
    }
    finish(done.failure)
}

fn revoked_json(done: &Revoked) -> serde_json::Value {
    json!({
        "event": "revoked",
        "keys": done.keys,
        "secrets": Vec::from_iter(done.secrets.iter().map(|it| it.display().to_string())),
        "withdrawn": done.withdrawn,
        "reissued": done.reissued,
        "distrusted": done.distrusted,
    })
}

fn print_revoked(done: &Revoked, options: &RevokeOptions) -> Result<(), Failure> {
    let mut lines = Vec::from_iter(done.keys.iter().map(|it| format!("revoked    {it}")));
    lines
        .extend(done.secrets.iter().map(|it| format!("secret     {}, which is new", it.display())));
    lines.extend(done.withdrawn.iter().map(|it| format!("withdrawn  {it}")));
    for Reissued { channel, version, patch } in &done.reissued {
        lines.push(match channel {
            Some(file) => format!("reissued   {patch} ({version}) on {}", channel_name(file)),
            None => format!("reissued   {patch} ({version}), which `promote` can now make live"),
        });
    }
    for Distrusted { channel, version, patch, back_to } in &done.distrusted {
        let (channel, game) = (channel_name(channel), options.game_arguments());
        let keep = format!("`patchswarm revoke {} {game} --keep {patch:.16}`", done.keys[0]);
        lines.push(match back_to {
            Some(older) => format!(
                "back       {channel} has {older}, since a revoked key has pushed {version}"
            ),
            None => {
                format!("stopped    {channel} has no release that a revoked key has not pushed")
            }
        });
        lines.push(format!(
            "to keep    {version}, if your own job has pushed {patch:.16}, run {keep}"
        ));
        if back_to.is_some() {
            lines.push(format!("           and then `promote` it to {channel} again"));
        }
    }
    answer(lines.join("\n"))?;
    print_written(&done.written);
    Ok(())
}
