//! A promotion may be given a channel in place of a manifest. That must be the studio's latest word.

use std::path::Path;

use patchswarm_runtime::{LoadedChannel, exchange_statements, without_password};
use patchswarm_trust::{Channel, Manifest, PeerId, Via};

use super::file::ensure_latest;
use super::keys::{KeyArgs, Keys};
use super::twins;
use super::uploads::on_the_web;
use crate::failure::Failure;
use crate::screen::print;
use crate::statement_files::ensure_stands;

/// Checks the channel by which this `release` came, if any, before it goes into the `old` one at `path`.
pub(super) fn check(
    release: &Manifest,
    (path, old): (&Path, Option<&LoadedChannel>),
    (given, keys): (&KeyArgs, &Keys),
    publisher: PeerId,
) -> Result<(), Failure> {
    let Some(Via { channel: source, location, .. }) = release.via() else { return Ok(()) };
    let file =
        if old.is_some_and(|it| it.channel.grant() == source.grant()) { path } else { location };
    let record = || given.record_of((file, &source.grant().product, source.publisher()), publisher);
    keys.ensure_may_choose(source, old.map(|it| &it.channel), record)?;
    if let Some(own) = old.filter(|it| it.channel == *source) {
        let has_answered = ensure_latest(own, release)?;
        // An origin that follows no channel answers too, and knows of no later copy.
        let mut copies = twins::copies(source, &given.files(publisher)?)?;
        copies.extend(on_the_web(source, release, None)?);
        let is_later = |it: &Channel| it.follows(source) && !source.follows(it);
        if record()?.has_a_later_than(source) || copies.iter().any(is_later) {
            return Err(Failure::OldCopy(file.into()));
        } else if !has_answered {
            print("unchecked  no origin answers, so nothing shows whether this file is the latest");
        }
        return Ok(());
    }
    // Only its choice of release is taken, so a copy that has missed no more than a renewal will do.
    let old_source =
        || Failure::OldSource(without_password(&location.to_string_lossy()).to_string());
    if record()?.has_replaced_the_release_of(source) {
        return Err(old_source());
    }
    let heard = exchange_statements(release, &release.terms().origins)?.manifest;
    match heard.channel().is_some_and(|it| it.follows(source) && it.live().patch != release.id()) {
        true => Err(old_source()),
        false => Ok(ensure_stands(&heard)?),
    }
}
