//! Whether a release would take a game back.
//!
//! Only what the publisher has signed counts. A renewal shows nothing about promotions, and neither does
//! this computer's clock. Nor is a higher number or serial enough between two channels, since an old
//! game's last hotfix may be made and promoted after the new game.

use patchswarm_trust::{Channel, PatchId};

/// What is known of an installed release, and of another that is offered in its place.
pub(super) struct Facts<'a> {
    pub(super) installed: PatchId,
    pub(super) installed_number: u64,
    /// For each channel, the last copy that the install has seen with the installed release live.
    pub(super) homes: &'a [Channel],
    /// The installed release was sealed, and the game has followed the offering channel before.
    pub(super) was_preloaded_past_it: bool,
    pub(super) offered_number: u64,
    /// The channel on which the offered release is live. It follows every copy of itself that was seen.
    pub(super) channel: Option<&'a Channel>,
    /// The offered release has a delta from the installed build, or was sealed to come after it.
    pub(super) is_a_successor: bool,
}

/// Why a release may be behind the installed one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum StepBack {
    LowerNumber,
    OtherChannel,
}

impl Facts<'_> {
    /// `None` if the step is forward, or the publisher has asked for it. Whether the installed release
    /// `is_withdrawn` is asked only where that decides.
    pub(super) fn step_back(&self, is_withdrawn: impl FnOnce() -> bool) -> Option<StepBack> {
        let is_lower = self.offered_number < self.installed_number;
        let Some(grant) = self.channel.map(Channel::grant) else {
            return is_lower.then_some(StepBack::LowerNumber);
        };
        let listed = grant.releases.iter().find(|it| it.patch == self.installed);
        if self.homes.is_empty() {
            // No channel has spoken for the installed release, so one that has had it has the last word.
            return if listed.is_some() || grant.highest_number == self.installed_number {
                None
            } else if is_lower {
                Some(StepBack::LowerNumber)
            } else {
                (self.was_preloaded_past_it && !self.is_a_successor)
                    .then_some(StepBack::OtherChannel)
            };
        }
        let others = || self.homes.iter().filter(|it| it.grant().name != grant.name);
        let is_home = others().count() < self.homes.len();
        let is_meant = if is_lower {
            // A release that is only rolled back may be promoted again, and this copy be from between.
            let is_last_word = others().all(|it| it.grant().serial < grant.serial);
            is_last_word && (is_home || listed.is_some_and(|it| !it.is_served))
                || listed.is_some() && is_withdrawn()
        } else {
            // A serial is the time of its promotion, and the game came before its channel expired.
            let is_promoted_since = others().all(|it| it.expires_ms() < grant.serial);
            is_home || listed.is_some() || self.is_a_successor || is_promoted_since
        };
        (!is_meant).then_some(StepBack::OtherChannel)
    }
}
