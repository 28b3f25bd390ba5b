//! `grant` and `revoke`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::files;
use patchswarm_studio::RevokeOptions;
use patchswarm_studio::named::{NamedStore, channel_name};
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
    // Keeps the owner's signature off a build that the thief has pushed. Off because the channels then give
    // players nothing until the studio has acted again.
    /// Withdraw the key's releases for good, and sign none again; use this if a thief may have pushed one
    #[arg(long)]
    stop_only: bool,
    // Gains an end to the outage while an origin is off. Off because that origin could later confirm a
    // replaced release from a restored store.
    /// Sign the live releases again though some origin lacks the revocation
    #[arg(long, conflicts_with = "stop_only")]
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
    let RevokeArgs {
        key,
        manifest: given,
        stop_only,
        origins_down,
        peers,
        config,
        publisher_key,
        json,
    } = args;
    let options =
        RevokeOptions { key, given, config, publisher_key, peers, stop_only, origins_down };
    let done = patchswarm_studio::revoke(&options)?;
    let secrets = Vec::from_iter(done.secrets.iter().map(|it| it.display().to_string()));
    if !json {
        let mut lines = Vec::from_iter(done.keys.iter().map(|it| format!("revoked    {it}")));
        lines.extend(secrets.iter().map(|it| format!("secret     {it}, which is new")));
        lines.extend(done.withdrawn.iter().map(|it| format!("withdrawn  {it}")));
        lines.extend(done.reissued.iter().map(|it| {
            format!("reissued   {} ({}) on {}", it.patch, it.version, channel_name(&it.channel))
        }));
        answer(lines.join("\n"))?;
        print_written(&done.written);
    } else if done.failure.is_none() {
        answer(json!({
            "event": "revoked",
            "keys": done.keys,
            "secrets": secrets,
            "withdrawn": done.withdrawn,
            "reissued": done.reissued,
        }))?;
    }
    finish(done.failure)
}
