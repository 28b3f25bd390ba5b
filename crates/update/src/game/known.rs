//! What is known of a game between updates: what its folder holds, and what its channel gives.

use patchswarm_trust::PatchId;

use crate::{Activity, Condition, Installed, State};

/// The game's folder.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct OnDisk {
    pub(super) installed: Option<Installed>,
    pub(super) bytes: u64,
    /// The publisher's reason, if the install has heard that its release is withdrawn.
    pub(super) withdrawal: Option<String>,
    /// Whether it has files and no record, as a game has that another installer has put there.
    pub(super) has_unrecorded_files: bool,
}

#[derive(Default)]
pub(super) struct Known {
    /// `None` until the disk has been read.
    on_disk: Option<OnDisk>,
    /// The release that the channel gives.
    pub(super) latest: Option<PatchId>,
    /// The last release that was heard to be withdrawn, and why.
    withdrawal: Option<(PatchId, String)>,
}

impl Known {
    /// Says whether that is news.
    pub(super) fn note_disk(&mut self, on_disk: OnDisk) -> bool {
        self.on_disk.replace(on_disk.clone()) != Some(on_disk)
    }

    /// A withdrawal of the installed release matters more than any other.
    pub(super) fn note_withdrawal(&mut self, release: PatchId, reason: &str) {
        if self.withdrawal().is_none() {
            self.withdrawal = Some((release, reason.into()));
        }
    }

    pub(super) fn has_read_the_disk(&self) -> bool {
        self.on_disk.is_some()
    }

    pub(super) fn release(&self) -> Option<PatchId> {
        self.installed().map(|it| it.release)
    }

    /// The release that the game holds in full.
    pub(super) fn ready_release(&self) -> Option<PatchId> {
        self.installed().filter(|it| it.ready).map(|it| it.release)
    }

    pub(super) fn game_bytes(&self) -> u64 {
        self.on_disk.iter().map(|it| it.bytes).sum()
    }

    pub(super) fn is_playable(&self) -> bool {
        self.installed()
            .is_some_and(|it| matches!(it.condition, Condition::Ready | Condition::Playable))
    }

    /// A game with changed files may have a mod.
    pub(super) fn can_be_running(&self) -> bool {
        self.installed().is_some_and(|it| it.condition != Condition::HalfUpdated)
            || self.on_disk.as_ref().is_some_and(|it| it.has_unrecorded_files)
    }

    pub(super) fn is_outdated(&self) -> bool {
        let is_behind = self.latest.zip(self.release()).is_some_and(|(latest, own)| latest != own);
        let lacks_parts = self.is_playable() && self.ready_release().is_none();
        is_behind || lacks_parts || self.withdrawal().is_some()
    }

    /// The state of a game for which nothing runs.
    pub(super) fn state(&self) -> State {
        let (playable, withdrawal) = (self.is_playable(), self.withdrawal());
        let damage = self.installed().and_then(|it| match it.condition {
            Condition::Changed => Some("the game's files have changed; an update restores them"),
            Condition::HalfUpdated => Some("an update was cut short; the next one finishes it"),
            Condition::Playable => {
                Some("some of the game's parts are still to come; an update fetches them")
            }
            Condition::Ready => None,
        });
        State {
            state: match (self.has_read_the_disk(), playable) {
                (false, _) => Activity::Checking,
                (true, false) => Activity::Idle,
                (true, true) => Activity::Ready,
            },
            fraction: f64::from(self.ready_release().is_some()),
            version: self.installed().map(|it| it.version.clone()),
            playable,
            outdated: self.is_outdated(),
            message: withdrawal.or(damage.map(Into::into)),
            ..State::default()
        }
    }

    /// The message for a `release` that is known to be withdrawn.
    pub(super) fn withdrawal_of(&self, release: PatchId) -> Option<String> {
        let heard = self.withdrawal.as_ref().filter(|it| it.0 == release).map(|it| &it.1);
        let on_disk = self.on_disk.as_ref().filter(|_| self.release() == Some(release));
        let reason = heard.or_else(|| on_disk?.withdrawal.as_ref())?;
        Some(format!("this version is withdrawn: {reason}"))
    }

    fn withdrawal(&self) -> Option<String> {
        self.withdrawal_of(self.release()?)
    }

    fn installed(&self) -> Option<&Installed> {
        self.on_disk.as_ref()?.installed.as_ref()
    }
}
