//! Whether a release would take a game back.
//!
//! An install follows its own channel wherever that goes. A manifest, or another channel, must not rank lower than
//! the installed release, unless that channel has gone back from as high. A release's rank is its number, or the
//! time of its unlock: a sealed release comes out after the old game's hotfixes, though it was made before them.

use patchswarm_trust::{ChannelState, Ledger, PatchId};

use super::context::Install;
use super::profile::Profile;
use super::same_game::{descends_from, has_had};
use super::state::Version;
use crate::Error;

/// A number from here on is the default one: the Unix time, in milliseconds, at which its release was made.
const TIMES_FROM: u64 = 1_000_000_000_000;

/// Where a release stands among its game's others. Times are Unix times in milliseconds.
#[derive(Clone, Copy, Debug)]
struct Rank {
    number: u64,
    /// By when it had been made or given out, if that is known.
    made_ms: Option<u64>,
    /// `None` if it was never sealed, and `u64::MAX` while it still is.
    unlocked_ms: Option<u64>,
}

impl Rank {
    fn new(
        release: PatchId,
        number: u64,
        unlocked_ms: Option<u64>,
        ledger: Option<&Ledger>,
    ) -> Self {
        let entered_ms = ledger.and_then(|it| it.release(release)).map(|it| it.added_ms);
        let made_ms = Some(number).filter(|it| *it >= TIMES_FROM).or(entered_ms);
        Self { number, made_ms, unlocked_ms }
    }

    /// Whether this one was unlocked after the other, open release had been made. Two sealed releases go by their
    /// numbers, since a fix may be unlocked before the release that it mends.
    fn came_out_after(self, other: Self) -> bool {
        let times = self.unlocked_ms.zip(other.made_ms).filter(|_| other.unlocked_ms.is_none());
        times.is_some_and(|(unlocked_ms, made_ms)| made_ms < unlocked_ms)
    }

    /// Whether the channel has had a release that ranks as high. A time says nothing of the studio's own numbers.
    fn is_covered_by(self, channel: &ChannelState) -> bool {
        let rank = self.number.max(self.unlocked_ms.unwrap_or(0));
        channel.highest_rank >= rank && (channel.highest_rank >= TIMES_FROM) == (rank >= TIMES_FROM)
    }
}

/// Whether this release would be a step back from the `installed` one, for which the publisher has not asked.
pub(super) fn is_behind(install: &Install, installed: &Version) -> Result<bool, Error> {
    let (profile, manifest) = (Profile::read(install.disk)?, install.manifest());
    let (ledger, arrival) = (manifest.ledger(), profile.arrival_of(installed.release));
    let own_channel = arrival.and_then(|it| it.channel.as_deref());
    let unlocked_ms = (ledger.and_then(|it| it.unlock(installed.release)).map(|it| it.at_ms))
        .or(arrival.and_then(|it| it.unlocked_ms))
        .or(profile.choice.was_sealed(installed.release).then_some(0));
    let mut held = Rank::new(installed.release, installed.number, unlocked_ms, ledger);
    // A fix may be made ahead, and given out only after the unlock. No channel then shows that a manifest is stale.
    if manifest.followed().is_none() || held.made_ms.is_none() {
        held.made_ms = arrival.and_then(|it| it.out_by_ms).or(held.made_ms);
    }
    let is_meant = |channel| has_had(channel, installed.release) || held.is_covered_by(channel);
    if manifest.followed().is_some_and(|it| Some(&*it.name) == own_channel)
        || manifest.channel_state().is_some_and(is_meant)
    {
        return Ok(false);
    }

    let (index, offered) = (install.release.whole(), rank(install));
    if offered.number >= held.number {
        // A release always outranks its base.
        let builds_on_it = index.mends.contains(&installed.release)
            || install.record.state.builds().iter().any(|it| index.has_a_delta_from(it));
        return Ok(held.came_out_after(offered) && !builds_on_it);
    }
    let was_rolled_back = (ledger.zip(own_channel).and_then(|(it, name)| it.channel(name)))
        .is_some_and(|it| it.names(installed.release) && it.has_left(manifest.id()));
    Ok(!offered.came_out_after(held)
        || was_rolled_back
        || descends_from(install.disk, installed, &index.build)?)
}

fn rank(install: &Install) -> Rank {
    let (release, manifest) = (&install.release, install.manifest());
    let unlocked_ms = match release.is_sealed() {
        true => Some(u64::MAX),
        false => release.key().map(|_| release.unlocked_ms.unwrap_or(0)),
    };
    Rank::new(manifest.id(), release.whole().number, unlocked_ms, manifest.ledger())
}
