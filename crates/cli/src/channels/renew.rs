//! `patchswarm renew`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::{
    Controls, Error, LoadedChannel, files, load_channel, load_manifest, unix_ms,
};
use patchswarm_trust::{Channel, Manifest, Via};

use super::file::{ensure_latest, take_turn, write};
use super::record::Record;
use super::uploads::on_the_web;
use crate::failure::Failure;
use crate::screen::print;
use crate::standing::amended_in;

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
    // Gains a renewal while nothing answers. Off because the upload of an old copy undoes a promotion. Turn it
    // on for a file that is known to be the latest. See journal/bugs/a-renewal-of-another-copy-undoes-a-promotion.md.
    /// Renew though nothing shows that this file is the channel's latest copy
    #[arg(long)]
    origins_down: bool,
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
    let as_players_see_it = args.live(&old)?;
    let live = amended_in(&args.key.with_file_name(""), &as_players_see_it)?;
    if live.withdrawal().is_none() && live.terms().origins != as_players_see_it.terms().origins {
        tracing::warn!(
            "the channel's copy of its live release lacks a change of its origins; run that `amend` again"
        );
    }
    let has_answered = ensure_latest(&old, &live)?;
    // An origin that follows no channel answers too, and knows of no later copy.
    let is_the_latest = args.is_shown_to_be_the_latest(&old.channel, &live)?;
    if !has_answered {
        print("unchecked  no origin answers");
        if !is_the_latest && !args.origins_down {
            return Err(Failure::MaybeOldCopy(args.channel.clone()));
        }
    }
    let signed_ms = old.channel.expires_ms().saturating_sub(old.channel.grant().valid_ms);
    if signed_ms.saturating_sub(unix_ms()) > CLOCK_SLACK_MS {
        return Err(Failure::ClockBehind(args.channel.clone()));
    }
    write(&args.channel, &renewed(unix_ms().max(signed_ms))?)
}

impl RenewArgs {
    /// A channel is renewed before its origins start, and must not expire because they are down. So this
    /// goes by what `promote` has noted, and by the copies on the web. Fails if one of them is later.
    fn is_shown_to_be_the_latest(&self, own: &Channel, live: &Manifest) -> Result<bool, Failure> {
        let copies = on_the_web(own, live, self.live_at.clone())?;
        let record =
            Record::of((&self.channel, &own.grant().product, own.publisher()), &[&self.key])?;
        let is_another = record.has_a_later_than(own) && record.has_another_than(own);
        if is_another && copies.is_empty() {
            return Err(Failure::PlaceShared(self.channel.clone()));
        }
        match record.has_a_later_than(own) && !is_another
            || copies.iter().any(|it| !own.follows(it))
        {
            true => Err(Failure::OldCopy(self.channel.clone())),
            false => Ok(record.is_the_latest(own) || !copies.is_empty()),
        }
    }

    /// A renewal vouches for the live release, so one that cannot be read gets none.
    fn live(&self, old: &LoadedChannel) -> Result<Manifest, Failure> {
        let in_its_place = || {
            old.load(old.channel.live(), &Controls::default()).map_err(|error| match error {
                Error::File { .. } | Error::Fetch { .. } => Failure::LiveIsUnread(error),
                _ => error.into(),
            })
        };
        let Some(place) = &self.live_at else {
            return in_its_place();
        };
        let mut loaded = load_manifest(place, Some(old.channel.publisher()));
        if let Err(Error::WrongPublisher { signer, .. }) = loaded {
            // The channel names the release by its hash, so an earlier key may have signed it.
            loaded = load_manifest(place, Some(signer));
        }
        let live = loaded?;
        if live.id() != old.channel.live().patch {
            // The last upload may have failed, and the one after this renewal mends that.
            return match live
                .channel()
                .is_some_and(|it| it.is_same_as(&old.channel) && old.channel.follows(it))
            {
                true => in_its_place(),
                false => Err(Failure::OldCopy(self.channel.clone())),
            };
        }
        let channel =
            live.channel().filter(|it| it.follows(&old.channel)).unwrap_or(&old.channel).clone();
        let (location, manifest_at) = (self.channel.clone(), vec![place.clone()]);
        Ok(live.found_via(Via { channel, location, manifest_at }))
    }
}
