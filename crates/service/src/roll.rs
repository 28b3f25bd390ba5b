//! The players that have been counted, by the first bytes of their keys, so that none counts twice.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use patchswarm_trust::{PatchId, PeerId};
use serde::{Deserialize, Serialize};

/// The players that one server remembers for a release, at about 56 bytes each. Further ones may be counted twice.
const PLAYERS_MAX: usize = 2_000_000;

/// The releases whose players it remembers.
const REMEMBERED_MAX: usize = 4;

/// The other servers are shown a player for so long, and at most so many, which are 1 MB of a view.
const LATELY_MS: u64 = 30_000;
const LATELY_MAX: usize = 8192;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The one that was used last comes first.
    releases: Vec<(PatchId, HashMap<u64, Known>)>,
    regions: Vec<String>,
    /// Those that have spoken to this server, and when.
    #[serde(skip)]
    heard: VecDeque<(u64, PatchId, u64)>,
    #[serde(skip)]
    has_changed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Known {
    pub(crate) began_ms: u64,
    /// Its place among the roll's regions.
    pub(crate) region: u32,
    /// Whether a pre-load's bytes have been billed.
    pub(crate) has_fetched: bool,
    pub(crate) has_finished: bool,
    pub(crate) ours: Counted,
}

/// What of one player is in the tally of the server that keeps the roll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counted {
    pub(crate) start: bool,
    /// The class of its wait, and its bytes from mirrors.
    pub(crate) finish: Option<(u16, u64)>,
}

/// The part of a roll that a server shows the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lately {
    releases: BTreeMap<PatchId, Vec<(u64, Known)>>,
    regions: Vec<String>,
}

impl Roll {
    /// A damaged one is empty.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        let is_sound = |roll: &Self| {
            let mut players = roll.releases.iter().flat_map(|it| it.1.values());
            players.all(|it| (it.region as usize) < roll.regions.len())
        };
        postcard::from_bytes(bytes).ok().filter(is_sound).unwrap_or_default()
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a roll is plain data")
    }

    /// A copy, if anything has been entered since the last.
    pub(crate) fn if_changed(&mut self) -> Option<Self> {
        std::mem::take(&mut self.has_changed).then(|| self.clone())
    }

    pub(crate) fn key_of(peer: &PeerId) -> u64 {
        u64::from_le_bytes(*peer.0.first_chunk().expect("a key has 32 bytes"))
    }

    pub(crate) fn get(&self, patch: PatchId, key: u64) -> Option<Known> {
        self.releases.iter().find(|it| it.0 == patch)?.1.get(&key).copied()
    }

    /// `heard_ms` is the present time if the player has spoken to this server.
    pub(crate) fn enter(&mut self, patch: PatchId, key: u64, player: Known, heard_ms: Option<u64>) {
        let held =
            self.releases.iter().position(|it| it.0 == patch).map(|at| self.releases.remove(at));
        self.releases.truncate(REMEMBERED_MAX - 1);
        self.releases.insert(0, held.unwrap_or((patch, HashMap::new())));
        let players = &mut self.releases[0].1;
        if players.len() < PLAYERS_MAX || players.contains_key(&key) {
            self.has_changed |= players.insert(key, player) != Some(player);
            self.heard.extend(heard_ms.map(|at| (at, patch, key)));
            self.heard.drain(..self.heard.len().saturating_sub(LATELY_MAX));
        }
    }

    pub(crate) fn lately(&mut self, now_ms: u64) -> Lately {
        self.heard.retain(|it| it.0.abs_diff(now_ms) < LATELY_MS);
        let mut lately = Lately { regions: self.regions.clone(), ..Lately::default() };
        for (patch, key) in BTreeSet::from_iter(self.heard.iter().map(|it| (it.1, it.2))) {
            lately
                .releases
                .entry(patch)
                .or_default()
                .extend(self.get(patch, key).map(|it| (key, it)));
        }
        lately
    }

    pub(crate) fn region_of(&self, player: &Known) -> &str {
        &self.regions[player.region as usize]
    }

    /// The names are those of enrolled seeders, so there are few.
    pub(crate) fn place_of(&mut self, region: &str) -> u32 {
        let place = self.regions.iter().position(|it| it == region).unwrap_or(self.regions.len());
        self.regions.extend((place == self.regions.len()).then(|| region.into()));
        place as u32
    }
}

impl Lately {
    /// Each with its release, its key and its region.
    pub(crate) fn players(&self) -> impl Iterator<Item = (PatchId, u64, Known, &str)> {
        let all =
            self.releases.iter().flat_map(|(&patch, all)| all.iter().map(move |it| (patch, it)));
        all.filter_map(|(patch, &(key, it))| {
            Some((patch, key, it, self.regions.get(it.region as usize)?.as_str()))
        })
    }
}
