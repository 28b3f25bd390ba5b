//! Reads the body of a `patchswarm ledger 1`, which stores, servers and installs may hold for ever.
//!
//! The ledger keeps its bytes, and so its id and signatures. The game's next change is signed in today's format.
//! The types here must never change.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::body::Body;
use super::channel::{ChannelState, Imported, LastRollback};
use super::entries::{Entries, OpenPush};
use super::error::{LISTED_MAX, LedgerError};
use super::history::{ChangeId, History};
use super::past::Past;
use super::reader::Reader;
use super::releases::{ReleaseEntry, Releases, WayBack};
use super::table::Table;
use crate::{PatchId, PeerId, Statement};

pub(super) const FILE_LABEL: &[u8] = b"patchswarm ledger 1\n";

#[derive(Clone, Deserialize)]
struct Channel {
    live: Option<PatchId>,
    next: Option<PatchId>,
    percent: u8,
    way_back: Option<WayBack>,
    earlier: Vec<PatchId>,
    former: Vec<PatchId>,
    highest_rank: u64,
    promoted_ms: u64,
    _promotions: u64,
    valid_ms: Option<u64>,
    site: Option<[u8; 8]>,
    imported: Option<Imported>,
}

#[derive(Clone, Deserialize)]
struct Release {
    version: String,
    number: u64,
    signer: PeerId,
    added_ms: u64,
    left_ms: Option<u64>,
    ways_back: Vec<WayBack>,
    predecessors: Vec<PatchId>,
}

#[derive(Clone, Deserialize)]
struct Push {
    version: String,
    base: Option<PatchId>,
    began_ms: u64,
}

pub(super) fn read_body(reader: &mut Reader) -> Result<Body, LedgerError> {
    let (game, keys, change) = reader.value()?;
    let (history, withdrawals) = (History::read(reader)?, reader.value()?);
    let (channels, releases) = reader.value::<(Table<_, Channel>, Table<_, Release>)>()?;
    let (servers, deadlines, unlocks) = reader.value()?;
    let pushes = reader.value::<Table<_, Push>>()?;
    let (signer, signed_ms) = reader.value()?;
    let turns = Turns::of(&releases, &history);
    let releases = Releases::of(&releases.map(|it| it.converted(&turns)));
    let channels = channels.map(|it| it.converted(&releases, &withdrawals));
    let pushes =
        Table::of_sorted(pushes.iter().map(|(id, it)| (*id, *id, it.converted(*id, &turns))));
    let entries = Entries { channels, releases, servers, deadlines, unlocks, pushes };
    let (withdrawn_builds, earlier_dates) = Default::default();
    Ok(Body {
        game,
        keys,
        change,
        history,
        withdrawals,
        withdrawn_builds,
        entries,
        earlier_dates,
        signer,
        signed_ms,
    })
}

/// The first format has no turns, and ordered releases by their numbers. So the highest number gets the last turn.
struct Turns {
    /// Ascending.
    numbers: Vec<u64>,
    last: u64,
}

impl Turns {
    fn of(releases: &Table<PatchId, Release>, history: &History) -> Self {
        let mut numbers = Vec::from_iter(releases.iter().map(|(_, it)| it.number));
        numbers.sort_unstable();
        numbers.dedup();
        Self { numbers, last: history.len() as u64 }
    }

    fn at(&self, number: u64) -> u64 {
        let later = self.numbers.len() - self.numbers.partition_point(|it| *it <= number);
        self.last.saturating_sub(later as u64)
    }
}

impl Channel {
    fn converted(
        self,
        releases: &Releases,
        withdrawals: &BTreeMap<PatchId, Statement>,
    ) -> ChannelState {
        let number = |patch| releases.get(patch).map(|it| it.number);
        let mut state = ChannelState {
            live: self.live,
            next: self.next,
            percent: self.percent,
            ways_back: Vec::from_iter(self.way_back),
            earlier: self.earlier,
            past: Past::of_ids(self.former.into_iter().take(LISTED_MAX)),
            highest_rank: self.highest_rank,
            promoted_ms: self.promoted_ms,
            turn: self.next.or(self.live).and_then(|it| releases.get(it)).map_or(0, |it| it.turn),
            valid_ms: self.valid_ms,
            site: self.site,
            imported: self.imported,
            ..ChannelState::default()
        };
        state.doubt_the_newer(number);
        // The format does not tell a rollback from a withdrawal and a promotion, so the studio must say what it means.
        let is_withdrawn = |patch: &PatchId| withdrawals.contains_key(patch);
        let last = state.former().find(|it| number(*it).is_some()).filter(is_withdrawn);
        state.last_rollback = last.map(|patch| LastRollback { patch, is_in_doubt: true });
        state
    }
}

impl Release {
    fn converted(self, turns: &Turns) -> ReleaseEntry {
        let Self { version, number, signer, added_ms, left_ms, ways_back, predecessors } = self;
        let turn = turns.at(number);
        ReleaseEntry { version, number, turn, signer, added_ms, left_ms, ways_back, predecessors }
    }
}

impl Push {
    /// A release's usual number is the time at which its push began.
    fn converted(&self, id: ChangeId, turns: &Turns) -> OpenPush {
        let Self { version, base, began_ms } = self.clone();
        let (number, turn) = (began_ms, turns.at(began_ms));
        OpenPush { version, base, began_ms, channel: None, number, turn, run: Some(id) }
    }
}
