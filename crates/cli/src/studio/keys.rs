//! `grant`, `revoke` and `amnesty`.

use std::path::PathBuf;
use std::time::SystemTime;

use clap::Args;
use patchswarm_runtime::files;
use patchswarm_studio::named::{NamedStore, channel_name};
use patchswarm_studio::{Distrusted, Reissued, RevokeOptions, Revoked};
use patchswarm_trust::Origin;
use serde_json::json;

use super::named::{CommonArgs, PUBLISHER_KEY};
use super::{finish, parse_peer, print_written};
use crate::failure::Failure;
use crate::screen::answer;

#[derive(Debug, Args)]
pub(crate) struct GrantArgs {
    /// What `revoke` will know the key by, such as ci
    name: String,
    /// The new key's file; a key that is there already is the one granted
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The key that owns the game
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    #[command(flatten)]
    pub(crate) common: CommonArgs,
}

#[derive(Debug, Args)]
pub(crate) struct RevokeArgs {
    /// A granted key's name, or the id of that, of an origin's key or of the admission key
    #[arg(value_name = "NAME_OR_KEY")]
    key: String,
    /// A channel or a manifest of the game; leave it out for a game in a store
    manifest: Option<PathBuf>,
    /// Sign this release of a granted key again, since you trust its build; may be repeated
    #[arg(long, value_name = "RELEASE_ID")]
    keep: Vec<String>,
    // Gains an end to the outage while an origin is off. Off because that origin could later confirm a
    // replaced release from a restored store.
    /// Sign the live releases again though some origin lacks the revocation
    #[arg(long)]
    origins_down: bool,
    /// An origin at an address that the ledger lacks; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse_peer)]
    peers: Vec<Origin>,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The key that owns the game; a new origin's or admission key is written beside it
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    /// Print one line of JSON, for a script
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Debug, Args)]
pub(crate) struct AmnestyArgs {
    /// A channel or a manifest of the game; leave it out for a game in a store
    manifest: Option<PathBuf>,
    /// From when on expulsions are void, in UTC (2030-06-01T17:00:00Z) or before now (48h)
    #[arg(long, value_name = "WHEN", value_parser = parse_past)]
    since: u64,
    /// An origin at an address that the ledger lacks; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse_peer)]
    peers: Vec<Origin>,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The key that owns the game
    #[arg(long, value_name = "FILE", default_value = PUBLISHER_KEY)]
    publisher_key: PathBuf,
    /// Print one line of JSON, for a script
    #[arg(long)]
    pub(crate) json: bool,
}

/// Returns a Unix time in milliseconds.
fn parse_past(text: &str) -> Result<u64, &'static str> {
    let since_1970 = |it: SystemTime| it.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let now = since_1970(SystemTime::now());
    let dated = humantime::parse_rfc3339_weak(text).ok().map(since_1970);
    match dated.or_else(|| Some(now.saturating_sub(humantime::parse_duration(text).ok()?))) {
        Some(time) if time <= now => Ok(time.as_millis() as u64),
        Some(_) => Err("that time has not come yet"),
        None => {
            Err("give a time in UTC, such as 2030-06-01T17:00:00Z, or one before now, such as 48h")
        }
    }
}

pub(crate) fn amnesty(args: AmnestyArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let AmnestyArgs { manifest: given, since, peers, config, publisher_key, json } = args;
    let options = RevokeOptions { given, config, publisher_key, peers, ..RevokeOptions::default() };
    let done = patchswarm_studio::amnesty(since, &options)?;
    if !json {
        answer(format_args!(
            "pardoned   whoever has been expelled since {}",
            super::named::time(since)
        ))?;
        print_written(&done.written);
    } else if done.failure.is_none() {
        answer(json!({ "event": "pardoned", "since_ms": since }))?;
    }
    finish(done.failure)
}

pub(crate) fn grant(args: &GrantArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let mut store = NamedStore::open(Some(&args.common.config))?;
    let (name, file) = (&args.name, args.out.display().to_string());
    let owner = files::read_key(&args.publisher_key)?;
    let key = patchswarm_studio::grant(&mut store, name, &args.out, &owner)?;
    match args.common.json {
        true => answer(json!({ "event": "granted", "name": name, "key": key, "secret": file })),
        false => answer(format_args!("granted    {key} ({name})\nsecret     {file}")),
    }
}

pub(crate) fn revoke(args: RevokeArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let RevokeArgs { key, manifest: given, keep, origins_down, peers, config, publisher_key, json } =
        args;
    let options = RevokeOptions { key, given, config, publisher_key, peers, keep, origins_down };
    let done = patchswarm_studio::revoke(&options)?;
    if !json {
        print_revoked(&done, &options)?;
    } else if done.failure.is_none() {
        answer(revoked_json(&done))?;
    }
    finish(done.failure)
}

pub(super) fn revoked_json(done: &Revoked) -> serde_json::Value {
    json!({
        "event": "revoked",
        "keys": done.keys,
        "secrets": Vec::from_iter(done.secrets.iter().map(|it| it.display().to_string())),
        "withdrawn": done.withdrawn,
        "reissued": done.reissued,
        "distrusted": done.distrusted,
    })
}

pub(super) fn print_revoked(done: &Revoked, options: &RevokeOptions) -> Result<(), Failure> {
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
