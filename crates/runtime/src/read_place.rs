//! Reads the statements at one place, for a command that has no peer running.

use std::path::Path;

use patchswarm_protocol::statements::Reading;
use patchswarm_trust::Manifest;

use crate::paths::as_url;
use crate::statements::{damage_to, fetch, place_of, read_beside};
use crate::web::on_the_web;
use crate::{Controls, Error, Tell};

/// Before a command begins. Later the protocol decides when to ask again.
const FIRST_TRIES: u32 = 8;

/// What a player would find beside this path or URL of a manifest, or of the patch on a mirror. An
/// error, as for a damaged file, means that it is not known.
/// Blocks, and gives up once `controls` are stopped.
pub fn read_place(
    beside: &Path,
    manifest: &Manifest,
    controls: &Controls,
) -> Result<Reading, Error> {
    read_place_telling(beside, manifest, controls, &drop)
}

/// [`read_place`] with a single try, for a place that may well be down.
pub fn glance_at(
    beside: &Path,
    manifest: &Manifest,
    controls: &Controls,
) -> Result<Reading, Error> {
    read_in_tries(beside, manifest, (controls, &drop), 1)
}

pub(crate) fn read_place_telling(
    beside: &Path,
    manifest: &Manifest,
    controls: &Controls,
    tell: Tell,
) -> Result<Reading, Error> {
    read_in_tries(beside, manifest, (controls, tell), FIRST_TRIES)
}

fn read_in_tries(
    beside: &Path,
    manifest: &Manifest,
    (controls, tell): (&Controls, Tell),
    tries: u32,
) -> Result<Reading, Error> {
    let (answer, file) = match as_url(beside) {
        None => read_beside(beside, manifest)?,
        Some(url) => on_the_web(url, controls, tell, async |client, throttle| {
            fetch(url, manifest, client, throttle, tries).await
        })?,
    };
    let reading = answer.read(manifest, &place_of(beside));
    if reading.meaning.is_damaged() { Err(damage_to(&file)) } else { Ok(reading) }
}
