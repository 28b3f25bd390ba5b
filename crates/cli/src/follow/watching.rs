//! Keeps reading the channels, and what players find by them.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::{Error, LoadedChannel, is_url, load_channel, unix_ms, without_password};
use serde_json::json;

use super::{Follower, LOOK_EVERY, lock, sleep};

/// Seeders are many, so they ask a web server less often.
const SEEDERS_ASK_EVERY: Duration = Duration::from_secs(10);

/// An origin fetches a live release's manifest again once in so many key intervals, and after a failure so soon.
const MANIFESTS_ROUND: u32 = 12;
const MANIFESTS_RETRY: Duration = Duration::from_secs(5);

const DISPUTE: &str = "another place that is followed has this same channel with another live \
    release; upload the latest to both or, if they are meant as two, delete one and promote on it anew";

impl Follower<'_> {
    /// Keeps reading the channel at this place on the command line.
    pub(super) fn watch(&self, place: usize, location: &Path) {
        let shown = without_password(&location.to_string_lossy());
        // The copy that players get, which may expire sooner than the one that we hold.
        let mut public = lock(&self.channels).get(&place).map(|it| it.channel.clone());
        let mut told = None;
        self.monitor.note_channel((place, &shown), public.clone(), None);
        while !self.controls.is_stopped() {
            let trouble = match load_channel(location, self.args.peer.publisher, &self.controls) {
                Err(Error::Stopped) => return,
                Err(error @ Error::UnpinnedUrl(_)) => return self.fail(error.into()),
                Err(error) => {
                    // Such as a beta that has yet to be made.
                    if is_absence(&error) && self.store.channels.has_never_held(location) {
                        lock(&self.read).insert(place);
                        self.monitor.note_unmade_channel(place);
                    }
                    Some(error.to_string())
                }
                Ok(read) => match self.store.channels.judge(location, &read.channel) {
                    Err(why) => Some(why.into()),
                    Ok(channel) => {
                        let has_expired = public.insert(read.channel).has_expired(unix_ms());
                        let trouble = self.go_by(place, LoadedChannel { channel, ..read });
                        has_expired.then(|| "it has expired".into()).or(trouble)
                    }
                },
            };
            self.monitor.note_channel((place, &shown), public.clone(), trouble.clone());
            if let Some(message) = trouble.as_ref().filter(|_| trouble != told) {
                tracing::warn!(channel = shown, reason = message, "cannot follow the channel");
                self.tell(
                    json!({ "event": "channel_failed", "channel": shown, "message": message }),
                );
            }
            told = trouble;
            let is_one_of_many = self.origin.is_none() && is_url(location);
            sleep(if is_one_of_many { SEEDERS_ASK_EVERY } else { LOOK_EVERY }, &self.controls);
        }
    }

    /// Returns any trouble with the channel.
    fn go_by(&self, place: usize, loaded: LoadedChannel) -> Option<String> {
        let (kept, live) = (self.store.channels.keep(&loaded), loaded.channel.live().patch);
        self.hold(place, loaded.clone());
        let dispute = loaded.channel.is_disputed(&self.archive.channels()).then(|| DISPUTE.into());
        lock(&self.read).insert(place);
        let unloadable = lock(&self.unloadable).get(&place).filter(|it| it.0 == live).cloned();
        kept.err().map(|it| it.to_string()).or(unloadable.map(|it| it.1)).or(dispute)
    }

    /// Loads it as a player does. One that cannot has no origin's address, and so reports no failure.
    pub(super) fn watch_live_manifest(&self, place: usize) {
        // Where the live release's peer was told to look for statements.
        let mut first = None;
        while !self.controls.is_stopped() {
            let (channel, mut pause) = (lock(&self.channels).get(&place).cloned(), MANIFESTS_RETRY);
            // Until we have the release, fetching it shows what is wrong.
            if let Some(by) = channel.filter(|it| self.store.is_whole(it.channel.live().patch)) {
                let live = by.channel.live();
                first.take_if(|(patch, _)| *patch != live.patch);
                let (_, first_place) = first.get_or_insert_with(|| (live.patch, by.place_of(live)));
                match by.load(live, &self.controls) {
                    Err(Error::Stopped) => return,
                    Err(error) => {
                        let why = format!("players cannot load its live release: {error}");
                        lock(&self.unloadable).insert(place, (live.patch, why));
                    }
                    Ok(manifest) => {
                        crate::records::keep_withdrawal(&self.archive, &manifest);
                        lock(&self.unloadable).remove(&place);
                        // Once it has moved, we look for a withdrawal in its peer's stead.
                        let has_moved = *first_place != by.place_of(live);
                        pause = manifest.terms().key_interval
                            * if has_moved { 1 } else { MANIFESTS_ROUND };
                    }
                }
            }
            sleep(pause, &self.controls);
        }
    }
}

fn is_absence(error: &Error) -> bool {
    match error {
        Error::File { reason, .. } => reason.kind() == ErrorKind::NotFound,
        Error::Fetch { reason, .. } => reason.miss() == patchswarm_runtime::Miss::Absent,
        _ => false,
    }
}
