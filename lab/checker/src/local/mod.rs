//! The first step: each peer is judged by its own record, on the machine where it ran.
//!
//! Records are streamed twice. The first pass gathers the blocks, so that each is encoded once and
//! with others of its generation. The second replays every peer, knowing which blocks are good.

mod blocks;
mod deliveries;
mod evidence;
mod following;
mod ledger;
mod numbering;
mod output;
mod pace;
mod replay;

use std::collections::BTreeMap;

use patchswarm_scenario::timeline::{Bytes32, Event};
use patchswarm_scenario::{Offer, PeerIndex, Plan, Release, Timeline};
use patchswarm_trust::Manifest;

use crate::life::Life;
use crate::records::Source;
use crate::releases::{Releases, hash_of_objects};
use crate::spans::{Time, since};
use crate::summary::{Conduct, Keys, PeerSummary};
use crate::violation::Breaches;
use crate::{CheckError, Promise, Summary};
use ledger::Ledger;

/// What is known about an honest peer before its record is replayed.
#[derive(Clone, Copy)]
struct Case<'a> {
    plan: &'a Plan,
    releases: &'a Releases<'a>,
    /// What the harness must find once a player has saved, for each release.
    output_hashes: &'a [[u8; 32]],
    /// What the ledgers offer, and when each of the later ones came out.
    offers: &'a [Offer],
    ledger_times: &'a [Time],
    /// See [`has_real_installs`], which takes a pass through all peers.
    is_update: bool,
    byte_scale: f64,
    release_us: u64,
    end: Time,
    ledger: &'a Ledger,
    peer: PeerIndex,
    life: &'a Life,
    /// Its part of the timeline.
    events: &'a [(Time, Event)],
}

/// What the replay has found so far.
#[derive(Default)]
struct Findings {
    peer: PeerIndex,
    conduct: Conduct,
    keys: Keys,
    breaches: Breaches,
}

/// Judges the peers that `timeline` mentions.
pub(crate) fn summarise(
    plan: &Plan,
    timeline: &Timeline,
    releases: &Releases,
    byte_scale: f64,
    source: &impl Source,
) -> Result<Summary, CheckError> {
    let release_us = timeline.release_us;
    let end = since(release_us, timeline.end_us);
    let (machine, mirror_bytes) = (timeline.machine.clone(), timeline.mirror_bytes);
    let ledger_times = Vec::from_iter(timeline.ledgers_us.iter().map(|&it| since(release_us, it)));
    let mut summary = Summary { end, machine, mirror_bytes, ..Summary::default() };

    let mut events = BTreeMap::<_, Vec<_>>::new();
    for entry in &timeline.entries {
        events.entry(entry.peer).or_default().push((since(release_us, entry.at_us), entry.event));
    }
    let lives: BTreeMap<_, _> = (events.iter())
        .map(|(&peer, events)| (peer, Life::new(&plan.peers[peer], events, release_us, end)))
        .collect();
    let honest: Vec<_> = (lives.iter())
        .filter(|&(&peer, _)| plan.peers[peer].honest())
        .filter_map(|(&peer, life)| Some((peer, *life.names.first()?)))
        .collect();

    let source = &numbering::Renumbered { source, releases };
    let ledger = &Ledger::new(releases, &honest, source)?;
    let (is_update, offers) = (has_real_installs(plan, timeline), &plan.offers());
    let output_hashes = &output_hashes(plan, releases, is_update);
    let judged = source.map(&honest, |&(peer, _)| {
        let (life, events) = (&lives[&peer], &events[&peer][..]);
        let case = Case {
            plan,
            releases,
            output_hashes,
            offers,
            ledger_times: &ledger_times,
            is_update,
            byte_scale,
            release_us,
            end,
            ledger,
            peer,
            life,
            events,
        };
        replay::judge(case, source)
    });

    let unjudged = |(peer, life)| (peer, PeerSummary { life, conduct: Conduct::default() });
    summary.peers = lives.into_iter().map(unjudged).collect();
    for Findings { peer, conduct, keys, breaches } in judged {
        summary.keys.merge(&keys);
        summary.breaches.merge(&breaches);
        summary.peers.entry(peer).or_default().conduct = conduct;
    }
    Ok(Summary { ledger_times, ..summary })
}

/// Whether the players ran `update`, and the harness looked at their games.
pub(crate) fn has_real_installs(plan: &Plan, timeline: &Timeline) -> bool {
    plan.has_installs() && timeline.machine.is_some()
}

fn output_hashes(plan: &Plan, releases: &Releases, is_update: bool) -> Vec<[u8; 32]> {
    let hash = |(release, manifest): (Release, &&Manifest)| match (is_update, plan.channel) {
        (true, _) => plan.hash_of_install(release),
        (false, true) => hash_of_objects(manifest.objects().map(|it| it.hash)),
        (false, false) => manifest.file_hash().0,
    };
    releases.manifests().iter().enumerate().map(hash).collect()
}

impl Case<'_> {
    /// The release that the harness has found, if it is any.
    fn release_with(&self, hash: Bytes32) -> Option<Release> {
        self.output_hashes.iter().position(|it| *it == hash.0)
    }

    fn key_interval(&self) -> Time {
        self.plan.key_interval_us as Time
    }

    /// The plan's bytes that so many bytes of blocks stand for.
    fn scaled(&self, bytes: u64) -> u64 {
        (bytes as f64 * self.byte_scale).round() as u64
    }

    /// The plan's length of a block of this generation.
    fn block_bytes(&self, generation: u32) -> u64 {
        self.scaled(self.releases.layout().block_len_of(generation) as u64)
    }

    /// Whether servers carry this object for two key intervals from that time on. Nobody has tags for any other.
    fn is_served(&self, object: u32, from: Time) -> bool {
        let ledger = |time| self.ledger_times.partition_point(|&it| it <= time);
        let serves = |offer: &Offer| self.releases.listing(object).any(|it| offer.serves(it));
        self.ledger_times.is_empty()
            || self.offers[ledger(from)..=ledger(from + 2 * self.key_interval())].iter().all(serves)
    }

    /// Whether the harness made this peer's data rot by then.
    fn rotted_by(&self, time: Time) -> bool {
        self.life.rots.first().is_some_and(|&first| first <= time)
    }
}

impl Findings {
    fn breach(&mut self, promise: Promise, time: Time, what: impl Into<String>) {
        self.breaches.add(promise, self.peer, time, what.into());
    }
}
