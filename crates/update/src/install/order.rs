//! Whether a release would take a game back.
//!
//! Only what the publisher has signed counts, and an origin's word that a copy is the latest.
//! A renewal shows nothing about promotions, and neither does
//! this computer's clock. Nor is a higher number or serial enough between two channels, since an old
//! game's last hotfix may be made and promoted after the new game.

use patchswarm_trust::{Channel, PatchId};

/// What is known of an installed release, and of another that is offered in its place.
pub(super) struct Facts<'a> {
    pub(super) installed: PatchId,
    pub(super) installed_number: u64,
    /// The install has seen the installed release live on the offering channel.
    pub(super) is_home: bool,
    /// For each other channel, the last copy in which it has.
    pub(super) other_homes: &'a [Channel],
    /// The installed release was sealed, and the game has followed the offering channel before.
    pub(super) was_preloaded_past_it: bool,
    pub(super) offered_number: u64,
    /// The channel on which the offered release is live. It follows every copy of itself that was seen.
    pub(super) channel: Option<&'a Channel>,
    /// The offered release has a delta from the installed build, or was sealed to come after it.
    pub(super) is_a_successor: bool,
    /// It has one from a build that came before the installed one.
    pub(super) updates_an_ancestor: bool,
    /// Its commit would not wait for an origin.
    pub(super) web_confirms: bool,
}

/// Why a release may be behind the installed one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum StepBack {
    LowerNumber,
    OtherChannel,
}

impl Facts<'_> {
    /// `None` if the step is forward, or the publisher has asked for it. Whether the installed release
    /// `is_withdrawn`, and whether this copy of the channel `is_latest`, is asked only where that decides.
    pub(super) fn step_back<E>(
        &self,
        is_withdrawn: impl FnOnce() -> bool,
        is_latest: impl FnOnce() -> Result<bool, E>,
    ) -> Result<Option<StepBack>, E> {
        let is_lower = self.offered_number < self.installed_number;
        let Some(grant) = self.channel.map(Channel::grant) else {
            return Ok(is_lower.then_some(StepBack::LowerNumber));
        };
        let is_listed = grant.releases.iter().any(|it| it.patch == self.installed);
        let has_had_it = is_listed || grant.highest_number == self.installed_number;
        let (others, is_home) = (|| self.other_homes.iter(), self.is_home);
        let has_no_home = !is_home && self.other_homes.is_empty();
        // A channel whose file was lost is begun anew under its name, and a server may still have the old one.
        let may_have_ended =
            others().any(|it| it.grant().name == grant.name && it.grant().serial > grant.serial);
        let is_meant = if may_have_ended {
            is_listed && is_withdrawn()
        } else if is_lower {
            let is_last_word = others().all(|it| it.grant().serial < grant.serial);
            // A release that is only rolled back may be promoted again, and this copy be from between.
            is_last_word && is_home
                || is_listed && is_withdrawn()
                || is_last_word && has_had_it && is_latest()?
        } else if has_no_home {
            // A studio's first channel looks like a stale one that names the old game's last hotfix, but for that
            // one's delta. So this waits for an origin, which can tell if it follows the channel.
            let must_ask = self.updates_an_ancestor || self.web_confirms;
            has_had_it
                || self.is_a_successor
                || !self.was_preloaded_past_it
                    && (must_ask && is_latest()? || !self.updates_an_ancestor)
        } else {
            // A serial is the time of its promotion, and the game came before its channel expired.
            let is_promoted_since = others().all(|it| it.expires_ms() < grant.serial);
            is_home || is_listed || self.is_a_successor || is_promoted_since
        };
        Ok(match is_meant {
            true => None,
            false if is_lower && has_no_home => Some(StepBack::LowerNumber),
            false => Some(StepBack::OtherChannel),
        })
    }
}
