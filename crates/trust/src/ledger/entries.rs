//! The facts in a ledger. Each names the change that set it, so that two branches can be folded.

use serde::{Deserialize, Serialize};

use super::channel::ChannelState;
use super::error::{LISTED_MAX, LedgerError, check_count, check_name, check_text};
use super::history::ChangeId;
use super::reader::{Reader, append};
use super::releases::Releases;
use super::table::{Branches, Table};
use crate::{Deadline, MIRRORS_MAX, ORIGINS_MAX, PatchId, TermsError, Unlocking};

/// Replaces the lists of servers in one manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Servers {
    /// The `HOST:PORT` of each origin that the manifest lists, and then of spare ones in order.
    pub origins: Vec<String>,
    /// The URL of each web mirror.
    pub mirrors: Vec<String>,
    /// The addresses that origins have left, each with the origin's index. A machine may still run there.
    pub former_origins: Vec<(u8, String)>,
    /// The mirrors that were removed. A player may still know only of those.
    pub former_mirrors: Vec<String>,
    /// The serial of the statement from which these lists were imported, until the next amendment.
    pub imported: Option<u64>,
}

/// A push that has begun to upload, and has not committed. A second run of it carries on with this entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenPush {
    /// What the release is to be called.
    pub version: String,
    /// The release whose objects it shares.
    pub base: Option<PatchId>,
    /// The Unix time at which it began, in milliseconds.
    pub began_ms: u64,
    /// The name of its channel's file. The first format did not keep that.
    pub channel: Option<String>,
    /// The number that its release is to have.
    pub number: u64,
    /// The [turn](crate::Draft::turn) of its first run.
    pub turn: u64,
    /// The change that began the one run which may commit. `None` once that has failed: the entry then protects no
    /// files, and only keeps the push's turn.
    pub run: Option<ChangeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Entries {
    pub(super) channels: Table<String, ChannelState>,
    pub(super) releases: Releases,
    pub(super) servers: Table<PatchId, Servers>,
    pub(super) deadlines: Table<PatchId, Option<Deadline>>,
    pub(super) unlocks: Table<PatchId, Unlocking>,
    pub(super) pushes: Table<ChangeId, OpenPush>,
}

impl Servers {
    fn check(&self) -> Result<(), LedgerError> {
        if self.origins.len() > ORIGINS_MAX {
            return Err(TermsError::OriginCount(self.origins.len()).into());
        } else if self.mirrors.len() > MIRRORS_MAX {
            return Err(TermsError::MirrorCount(self.mirrors.len()).into());
        }
        check_count(self.former_origins.len().max(self.former_mirrors.len()), LISTED_MAX)?;
        let former = self.former_origins.iter().map(|(_, address)| address);
        let all = self.origins.iter().chain(former).chain(&self.mirrors);
        all.chain(&self.former_mirrors).try_for_each(|text| check_text(text))
    }
}

impl Entries {
    pub(super) fn read(reader: &mut Reader) -> Result<Self, LedgerError> {
        let (channels, releases) = (reader.value()?, Releases::read(reader)?);
        let (servers, deadlines, unlocks, pushes) = reader.value()?;
        Ok(Self { channels, releases, servers, deadlines, unlocks, pushes })
    }

    pub(super) fn write(&self, file: &mut Vec<u8>) {
        let Self { channels, releases, servers, deadlines, unlocks, pushes } = self;
        append(file, channels);
        releases.write(file);
        append(file, &(servers, deadlines, unlocks, pushes));
    }

    /// Takes each entry from the branch whose change the other has not seen.
    pub(super) fn fold(&mut self, theirs: &Self, branches: &Branches) {
        let ours = self.clone();
        self.channels.fold(&theirs.channels, branches, ChannelState::reconciled);
        self.releases.fold(&theirs.releases, branches);
        // An amendment outranks any import, and of two imports the higher serial wins.
        let rank = |servers: &Servers| servers.imported.unwrap_or(u64::MAX);
        self.servers.fold(&theirs.servers, branches, |ours, theirs| {
            match rank(ours) == rank(theirs) {
                true => branches.later(ours, theirs),
                false => std::cmp::max_by_key(ours, theirs, |it| rank(it)).clone(),
            }
        });
        self.deadlines.fold(&theirs.deadlines, branches, |ours, other| branches.later(ours, other));
        self.pushes.fold(&theirs.pushes, branches, |ours, theirs| branches.later(ours, theirs));
        self.overtake_the_pushes_of(&ours, theirs, branches.change);
        self.overtake_the_pushes_of(theirs, &ours, branches.change);
        let first = |ours: &Unlocking, theirs: &Unlocking| {
            *std::cmp::min_by_key(ours, theirs, |it| it.at_ms)
        };
        self.unlocks.fold(&theirs.unlocks, branches, first);
    }

    /// Two branches' turns cannot be compared. So a push that only one `branch` knows yields to whatever the `other`
    /// has done to its channel.
    fn overtake_the_pushes_of(&mut self, branch: &Self, other: &Self, change: ChangeId) {
        for (id, push) in branch.pushes.iter().filter(|it| other.pushes.get(it.0).is_none()) {
            let choice = |it: &Self| {
                Some(it.channels.get(push.channel.as_ref()?)?).map(|it| (it.live, it.next))
            };
            if self.pushes.get(id).is_some() && choice(self) != choice(branch) {
                self.pushes.set(*id, OpenPush { turn: 0, ..push.clone() }, change);
            }
        }
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        for (name, channel) in self.channels.iter() {
            check_name(name)?;
            channel.check()?;
        }
        self.releases.check()?;
        for (_, push) in self.pushes.iter() {
            check_text(&push.version)?;
            push.channel.as_deref().map_or(Ok(()), check_name)?;
        }
        self.servers.iter().try_for_each(|(_, servers)| servers.check())
    }
}
