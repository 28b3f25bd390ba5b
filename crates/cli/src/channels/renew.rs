//! `patchswarm renew`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, files, load_channel, load_manifest, unix_ms,
};
use patchswarm_trust::{Manifest, Via};

use super::file::{ensure_latest, take_turn, write};
use crate::failure::Failure;
use crate::statement_files::amended_in;

/// By so much the clocks of the machines that promote and renew may differ.
const CLOCK_SLACK_MS: u64 = 5 * 60_000;

#[derive(Debug, Args)]
pub(crate) struct RenewArgs {
    /// The channel's file
    channel: PathBuf,
    /// The renewal.key that `promote` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The channel's URL, or the live release's manifest, if that cannot be read where the file says
    #[arg(long, value_name = "URL")]
    live_at: Option<PathBuf>,
}

pub(crate) fn renew(args: &RenewArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let (renewer, _turn) = (files::read_key(&args.key)?, take_turn(&args.channel)?);
    let old = load_channel(&args.channel, None, &Controls::default())?;
    let renewed = |now_ms| {
        let channel = old.channel.renewed(&renewer, now_ms);
        channel.map_err(|reason| Failure::Channel { path: args.key.clone(), reason })
    };
    renewed(0)?;
    ensure_latest(&old, &amended_in(&args.key.with_file_name(""), &args.live(&old)?)?)?;
    let signed_ms = old.channel.expires_ms().saturating_sub(old.channel.grant().valid_ms);
    if signed_ms.saturating_sub(unix_ms()) > CLOCK_SLACK_MS {
        return Err(Failure::ClockBehind(args.channel.clone()));
    }
    write(&args.channel, &renewed(unix_ms().max(signed_ms))?)
}

impl RenewArgs {
    /// A renewal vouches for the live release, so one that cannot be read gets none.
    fn live(&self, old: &LoadedChannel) -> Result<Manifest, Failure> {
        let Some(place) = &self.live_at else {
            return old.load(old.channel.live(), &Controls::default()).map_err(
                |error| match error {
                    Error::File { .. } | Error::Fetch { .. } => Failure::LiveIsUnread(error),
                    _ => error.into(),
                },
            );
        };
        let mut loaded = load_manifest(place, Some(old.channel.publisher()));
        if let Err(Error::WrongPublisher { signer, .. }) = loaded {
            // The channel names the release by its hash, so an earlier key may have signed it.
            loaded = load_manifest(place, Some(signer));
        }
        let live = loaded?;
        if live.id() != old.channel.live().patch {
            return Err(Failure::OldCopy(self.channel.clone()));
        }
        let channel =
            live.channel().filter(|it| it.follows(&old.channel)).unwrap_or(&old.channel).clone();
        let (location, manifest_at) = (self.channel.clone(), vec![place.clone()]);
        Ok(live.found_via(Via { channel, location, manifest_at }))
    }
}
