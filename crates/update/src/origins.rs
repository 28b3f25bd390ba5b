//! Asking the origins for the game's ledger, outside a download.

use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_runtime::{self as runtime, Act, Cleared, ClockPolicy, Controls, Manifest};

use crate::Error;

/// What one round of asking has brought.
pub(crate) struct Answer {
    /// The release that was asked about, under all that was heard.
    pub(crate) manifest: Manifest,
    /// `None` if something speaks against the release, such as a withdrawal, a successor or its channel's expiry.
    cleared: Option<Cleared>,
}

impl Answer {
    /// Whether an origin has just confirmed the release, under the manifest's ledger.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.cleared.as_ref().is_some_and(Cleared::is_confirmed)
    }
}

/// Blocks for a few seconds if no origin answers. It writes nothing.
pub(crate) fn ask(peer: &runtime::Options, controls: &Controls) -> Result<Answer, Error> {
    // Whatever is reported means that no confirmation has come.
    let has_news = AtomicBool::new(false);
    let tell = |_| has_news.store(true, Ordering::Relaxed);
    let give_up = || has_news.load(Ordering::Relaxed) || controls.is_stopped();
    let (manifest, cleared) =
        runtime::ask_without_a_peer(peer, Act::Keep, (controls, &tell, &give_up))?;
    if controls.is_stopped() { Err(Error::Stopped) } else { Ok(Answer { manifest, cleared }) }
}

/// Whether the manifest came by a channel that does not give it to this install in the ledger that is in force.
pub(crate) fn is_superseded(manifest: &Manifest) -> bool {
    manifest.followed().is_some()
        && manifest.channel_state().is_none_or(|it| !it.gives(manifest.id(), manifest.cohort()))
}

/// The peer's manifest under all that the origins have to say. A question by its channel would end at once, if the
/// ledger that it begins with names another release.
pub(crate) fn ask_whatever_is_named(
    peer: &runtime::Options,
    controls: &Controls,
) -> Result<Manifest, Error> {
    let Some(followed) = peer.manifest.followed() else { return Ok(ask(peer, controls)?.manifest) };
    let (manifest, location) = (peer.manifest.unfollowed(), followed.manifest_at.first().cloned());
    let bare = runtime::Options { manifest, location, ..peer.clone() };
    Ok(ask(&bare, controls)?.manifest.following(followed.clone()))
}

/// The peer's manifest, once the origins have had their say about a site whose ledger has forked from the install's.
pub(crate) fn past_a_fork(peer: &runtime::Options, controls: &Controls) -> Result<Manifest, Error> {
    match is_superseded(&peer.manifest) {
        true => ask_whatever_is_named(peer, controls),
        false => Ok(peer.manifest.clone()),
    }
}

/// The Unix time, in milliseconds, at which the manifest's channel expires, if it ever does.
pub(crate) fn expiry_ms(manifest: &Manifest) -> Option<u64> {
    manifest.ledger()?.expires_ms(&manifest.followed()?.name)
}

/// By this computer's clock, unless the origins' is trusted and one knows better. The question before a
/// commit goes by the origins' too.
pub(crate) fn ensure_unexpired(peer: &runtime::Options, controls: &Controls) -> Result<(), Error> {
    let policy = peer.clock_policy();
    let now_ms = policy.expiry_time_ms(runtime::unix_ms(), None);
    let has_expired = expiry_ms(&peer.manifest).is_some_and(|it| it <= now_ms)
        && (policy != ClockPolicy::TrustOrigins || ask(peer, controls)?.cleared.is_none());
    if has_expired { Err(Error::ChannelExpired) } else { Ok(()) }
}
