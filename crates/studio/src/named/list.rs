//! `list`: a game's state, as its ledger has it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{ChannelState, Ledger, Origin, PatchId, PeerId};
use serde::Serialize;

use super::channel_name;

/// A short listing has so many of the latest releases, besides those that servers carry.
const LATEST_LISTED: usize = 20;

/// A game's state. Its fields are those of `list --json`.
#[derive(Debug, Serialize)]
pub struct Listing<'a> {
    /// What launchers give as `--publisher`.
    pub game: PeerId,
    /// The game's name.
    pub product: &'a str,
    /// The origins that have an address.
    pub origins: Vec<Origin>,
    /// The key that signs tickets.
    pub admission: Option<PeerId>,
    /// The granted keys that stand, by their names.
    pub grants: BTreeMap<&'a str, PeerId>,
    /// By their names.
    pub channels: BTreeMap<&'a str, ListedChannel<'a>>,
    /// The latest first.
    pub releases: Vec<ListedRelease<'a>>,
    /// How many releases the ledger has, listed or not.
    pub release_count: usize,
    /// Those that are running, or were killed.
    pub pushes: Vec<ListedPush<'a>>,
}

/// One channel. Releases are given by their versions' names.
#[derive(Debug, Serialize)]
pub struct ListedChannel<'a> {
    /// What players get. `None` before a first release is served, and after a fork.
    pub live: Option<&'a str>,
    /// That release's id.
    pub live_patch: Option<PatchId>,
    /// What a rollout gives to `percent` of the players instead.
    pub next: Option<&'a str>,
    /// From 0 to 100.
    pub percent: u8,
    /// The other releases that servers carry.
    pub earlier: Vec<&'a str>,
    /// The Unix time of the channel's expiry, in milliseconds.
    pub expires_ms: Option<u64>,
}

/// One release.
#[derive(Debug, Serialize)]
pub struct ListedRelease<'a> {
    /// Its name.
    pub version: &'a str,
    /// Its id.
    pub patch: PatchId,
    /// The order of releases.
    pub number: u64,
    /// The Unix time at which it was entered, in milliseconds.
    pub added_ms: u64,
    /// The reason, if it has been withdrawn.
    pub withdrawn: Option<&'a str>,
}

/// A push that has not committed.
#[derive(Debug, Serialize)]
pub struct ListedPush<'a> {
    /// What its release is to be called.
    pub version: &'a str,
    /// The Unix time at which it began, in milliseconds.
    pub began_ms: u64,
}

impl<'a> Listing<'a> {
    /// Lists the latest releases and those that servers carry, or else `all`.
    pub fn of(ledger: &'a Ledger, all: bool) -> Self {
        let served = BTreeSet::from_iter(ledger.channels().flat_map(|(_, it)| it.served()));
        let ways = super::ways_back::manifests(ledger);
        let kept = ledger.releases().filter(|it| !ways.contains(&it.0));
        let mut listed = Vec::from_iter(kept.map(|(id, it)| Reverse((it.turn, it.number, id))));
        let release_count = listed.len();
        if !all && release_count > LATEST_LISTED {
            let first_left_out = *listed.select_nth_unstable(LATEST_LISTED).1;
            listed.retain(|it| *it < first_left_out || served.contains(&it.0.2));
        }
        listed.sort_unstable();
        let listed = listed.into_iter().filter_map(|it| Some((it.0.2, ledger.release(it.0.2)?)));
        let releases = listed.map(|(patch, entry)| ListedRelease {
            version: entry.version,
            patch,
            number: entry.number,
            added_ms: entry.added_ms,
            withdrawn: ledger.withdrawal(patch).and_then(|it| it.reason_for(patch)),
        });
        let channel = |(file, state)| (channel_name(file), ListedChannel::of(ledger, file, state));
        let pushes = ledger
            .open_pushes()
            .filter(|(_, it)| it.run.is_some())
            .map(|(_, it)| ListedPush { version: &it.version, began_ms: it.began_ms });
        let keys = ledger.keys();
        let grants = keys
            .grants
            .iter()
            .filter(|(key, _)| !keys.revoked.contains(key) && !keys.has_ended(**key));
        Self {
            admission: keys.admission,
            grants: grants.map(|(key, it)| (&*it.name, *key)).collect(),
            game: ledger.game().pin(),
            product: ledger.game().product(),
            origins: ledger.keys().running_origins().collect(),
            channels: ledger.channels().filter(|(_, it)| !it.has_ended).map(channel).collect(),
            releases: releases.collect(),
            release_count,
            pushes: pushes.collect(),
        }
    }
}

impl<'a> ListedChannel<'a> {
    fn of(ledger: &'a Ledger, file: &str, state: &ChannelState) -> Self {
        let version = |patch| ledger.release(patch).map(|it| it.version);
        Self {
            live: state.live.and_then(version),
            live_patch: state.live,
            next: state.next.and_then(version),
            percent: state.percent,
            earlier: state.earlier.iter().copied().filter_map(version).collect(),
            expires_ms: ledger.expires_ms(file),
        }
    }
}
