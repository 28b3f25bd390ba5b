//! The report of a launch. Times are seconds from release, and JSON has `null` for a figure that
//! is infinite or that the launch does not define.

mod bill;
mod display;
mod excused;
mod moments;
mod origins;
mod processor;
mod tally;
mod time_spent;
mod turns;
mod waits;

use std::collections::BTreeMap;

use patchswarm_scenario::timeline::Machine;
use patchswarm_scenario::{AttackKind, Bound, Jump, Plan, Role};
use patchswarm_trust::Manifest;
use serde::Serialize;

pub use crate::figures::{
    Attack, Bans, Blocks, Clocks, Excuses, Injector, LatePair, Proofs, Withdrawal,
};
pub use bill::Bill;
pub use excused::Excused;
pub use moments::Moments;
pub(crate) use moments::Theme;
pub use origins::{Charged, OriginLoad, OriginTraffic, Received};
pub use processor::Processor;
pub use tally::Latecomers;
pub use time_spent::{Phase, TimeSpent, Uplinks, Wait};
pub use turns::{Channel, Turned};
pub use waits::{Group, Quantiles, Waits};

use crate::spans::seconds;
use crate::summary::Keys;
use crate::swarm::{Swarm, clocks, expulsion, innocence, keys, offers, proofs, withdrawal};
use crate::violation::Breaches;
use crate::{Summary, Violation};

/// Expulsions that are spelled out, besides all that were late; a large launch has thousands.
const WORST_EXPULSIONS: usize = 20;

const MIB: f64 = (1 << 20) as f64;

/// Whether each promise held, and how well the launch went.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The seed that replays it.
    pub seed: u64,
    /// The broken promises, earliest first. No other figure counts unless there are none.
    pub violations: Vec<Violation>,
    /// Honest players that must finish.
    pub players_scored: usize,
    /// Those of them that did.
    pub players_saved: usize,
    /// The median wait, from scheduled arrival to the first save.
    pub wait_p50_s: f64,
    /// The mean wait.
    pub wait_mean_s: f64,
    /// The 99th percentile of the waits.
    pub wait_p99_s: f64,
    /// The last of the scored players' first saves.
    pub last_saved_s: Option<f64>,
    /// The score: the 99th percentile of wait over bound.
    pub score_p99: f64,
    /// What ideal equal sharing would score.
    pub equal_sharing_score: f64,
    /// Set if the bound has jumped up to a slow group's solo time, which flatters both scores.
    pub bound_jump: Option<Jump>,
    /// The share of honest players' good blocks that came from other players.
    pub players_share: f64,
    /// The share that came from web mirrors, which neither the MAC nor the hash gate sees.
    pub mirror_share: f64,
    /// All that they sent, with channels, manifests and lists of seeders.
    pub mirror_bytes: u64,
    /// The share that came from origins, seeders and mirrors.
    pub studio_share: f64,
    /// The share that came from another site than the player's.
    pub cross_site_share: f64,
    /// All bytes that origins, seeders, mirrors and relays sent to anyone, attackers too, over the
    /// bytes of the patch that honest players needed.
    pub studio_bill: f64,
    /// What that is made of.
    pub bill: Bill,
    /// The players who came after the scenario's `warm_up_s`, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_warm_up: Option<Latecomers>,
    /// The share of scored players that saved by the deadline, counted from release.
    pub saved_in_time_share: f64,
    /// The share whose arrival and bound allowed that.
    pub possible_in_time_share: f64,
    /// Scored players without the right file at the end, say after a late wipe.
    pub players_without_file_at_end: usize,
    /// Bad blocks that honest peers received.
    pub bad_blocks_received: u64,
    /// Bad blocks that honest peers sent.
    pub bad_blocks_forwarded: u64,
    /// Attackers' keys from which an honest peer received a bad block.
    pub injectors: usize,
    /// Those that were expelled, and by every linked honest peer in time.
    pub injectors_expelled: usize,
    /// Honest peers that an honest peer expelled or suspended.
    pub honest_expelled: usize,
    /// The longest that any linked honest peer took to expel any injector.
    pub expel_max_intervals: f64,
    /// How the proofs behind suspensions were fetched.
    pub proofs: Proofs,
    /// The share of honest players' passed blocks that the MAC released.
    pub mac_gate_share: f64,
    /// The share of honest players' uploads that were mixed from a generation not yet decoded.
    pub partial_recode_share: f64,
    /// The bytes that honest players read from their files for each one that they uploaded.
    pub reads_per_upload: f64,
    /// All bytes that scored players received, over one patch each, minus 1.
    pub overhead: f64,
    /// The same, leaving out what each received after its first save.
    pub overhead_until_saved: f64,
    /// The largest honest player's resident memory.
    pub peak_rss_mib: Option<f64>,
    /// Honest peers' CPU time for each GB that honest players saved.
    pub cpu_s_per_gb: Option<f64>,
    /// Who used the processors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub processor: Option<Processor>,
    /// The most that any honest peer held without a verdict.
    pub unchecked_peak_mib: f64,
    /// The least time by which a block that passed the MAC arrived ahead of its key.
    pub key_margin_min_s: Option<f64>,
    /// What became of honest peers' blocks.
    pub blocks: Blocks,
    /// The slowest expulsions and all late ones, stage by stage.
    pub worst_expulsions: Vec<Injector>,
    /// How often the deadline for an expulsion did not apply.
    pub expulsion_excuses: Excuses,
    /// Links that honest peers ended for a fault, by the fault.
    pub link_faults: BTreeMap<String, Bans>,
    /// What came of a withdrawal, and of the questions before commits.
    pub withdrawal: Withdrawal,
    /// What came of the hotfixes, in a launch on a channel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<Channel>,
    /// Wrong clocks and refusals.
    pub clocks: Clocks,
    /// What each attack did, as honest peers recorded it.
    pub attacks: BTreeMap<AttackKind, Attack>,
    /// What each attack did by its own account, on which no verdict rests.
    pub attack_deeds: BTreeMap<AttackKind, BTreeMap<String, u64>>,
    /// What the launch cost each origin.
    pub origins: Vec<OriginLoad>,
    /// In a simulation, what the origins did together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin_traffic: Option<OriginTraffic>,
    /// In a simulation, what each group was charged.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub charged: BTreeMap<String, Charged>,
    /// In a simulation, what all scored players received, by kind of message.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub received: BTreeMap<String, Received>,
    /// The furthest that two machines' times may be apart, and so the error of any that spans two.
    pub time_error_s: f64,
    /// How each machine of the test bed fared.
    pub machines: Vec<Machine>,
    /// When the run ended.
    pub end_s: f64,
    /// The waits of each group that has scored players.
    pub groups: BTreeMap<String, Group>,
    /// Where the time of those who saved went.
    pub time_spent: Option<TimeSpent>,
    /// For the HTML report.
    #[serde(skip)]
    pub moments: Moments,
}

impl Report {
    /// Judges the promises that span peers, and adds the breaches that each machine found.
    pub fn merge(plan: &Plan, bound: &Bound, manifest: &Manifest, summaries: Vec<Summary>) -> Self {
        let summaries = &summaries[..];
        let (mut breaches, mut all_keys) = (Breaches::default(), Keys::default());
        for summary in summaries {
            breaches.merge(&summary.breaches);
            all_keys.merge(&summary.keys);
        }
        let (swarm, out) = (&Swarm::new(plan, summaries), &mut breaches);
        let time_error = Summary::time_error(summaries);
        swarm.judge_finishing(out);
        offers::judge(swarm, out);
        let (injectors, expulsion_excuses) = expulsion::judge(swarm, out);
        let expelled = injectors.iter().filter(|x| x.peers_expelled > 0 && x.peers_late == 0);

        let mut report = Self {
            scenario: plan.name.clone(),
            seed: plan.seed,
            bad_blocks_forwarded: innocence::judge_transfers(swarm, out),
            injectors: injectors.len(),
            injectors_expelled: expelled.count(),
            honest_expelled: innocence::judge_expulsions(swarm, out),
            expel_max_intervals: injectors.first().map_or(0.0, |worst| worst.worst_intervals),
            proofs: proofs::judge(swarm, time_error, out),
            key_margin_min_s: keys::judge(manifest, &all_keys, time_error, out).map(seconds),
            expulsion_excuses,
            link_faults: tally::link_faults(swarm),
            withdrawal: withdrawal::judge(swarm, out),
            channel: Channel::of(swarm),
            clocks: clocks::judge(swarm, out),
            attacks: tally::attacks(swarm, &injectors),
            origins: origins::loads(swarm),
            time_error_s: seconds(time_error),
            machines: summaries.iter().filter_map(|summary| summary.machine.clone()).collect(),
            end_s: seconds(swarm.end),
            time_spent: TimeSpent::of(swarm, bound),
            ..Self::default()
        };
        report.violations = breaches.into_violations(|peer| plan.peers[peer].name.clone());
        report.add_moments(swarm, &injectors);
        let is_shown = |(rank, it): &(_, Injector)| *rank < WORST_EXPULSIONS || it.peers_late > 0;
        report.worst_expulsions =
            injectors.into_iter().enumerate().filter(is_shown).map(|it| it.1).collect();
        report.processor = Processor::of(swarm, &report.machines);
        report.add_waits(swarm, bound);
        report.add_costs(swarm);
        report.add_supply_shares(swarm);
        report.mirror_bytes = summaries.iter().map(|summary| summary.mirror_bytes).sum();
        report.bill = Bill::of(swarm, report.mirror_bytes);
        report.studio_bill = report.bill.total();
        report
    }

    /// Whether there was no violation. Some promises may have been [excused](Self::excused).
    pub fn held(&self) -> bool {
        self.violations.is_empty()
    }

    /// Adds one attacker's own count of what it did.
    pub fn add_deeds(&mut self, attack: AttackKind, deeds: &BTreeMap<String, u64>) {
        let sums = self.attack_deeds.entry(attack).or_default();
        deeds.iter().for_each(|(deed, count)| *sums.entry(deed.clone()).or_default() += count);
    }

    fn add_costs(&mut self, swarm: &Swarm) {
        let (mut players, mut saved, mut cpu_us) = (Blocks::default(), 0_u32, None);
        let (mut received, mut until_saved, mut peak_rss, mut unchecked) = (0, 0, None, 0);
        for (index, peer) in swarm.honest() {
            let (planned, conduct) = (&swarm.plan.peers[index], &peer.conduct);
            self.blocks.add(&conduct.blocks);
            unchecked = conduct.unchecked_peak_bytes.max(unchecked);
            cpu_us = peer.life.cpu_us.map(|used| used + cpu_us.unwrap_or(0)).or(cpu_us);
            if planned.role == Role::Player {
                players.add(&conduct.blocks);
                saved += u32::from(conduct.saved.is_some());
                peak_rss = peer.life.peak_rss_bytes.max(peak_rss);
            }
            if planned.scored {
                received += conduct.received_bytes;
                until_saved += match conduct.saved {
                    Some(_) => conduct.received_bytes_until_saved,
                    None => conduct.received_bytes,
                };
            }
        }
        let patch = swarm.plan.patch_bytes as f64;
        let passed = players.passed_mac + players.passed_hash + players.passed_source;
        self.bad_blocks_received = self.blocks.received_bad;
        self.mac_gate_share = share(players.passed_mac as f64, passed as f64);
        self.partial_recode_share = share(players.sent_partial as f64, players.sent as f64);
        self.reads_per_upload = share(players.read_for_mixes as f64, players.sent as f64);
        let needed = patch * self.players_scored as f64;
        self.overhead = share(received as f64 - needed, needed);
        self.overhead_until_saved = share(until_saved as f64 - needed, needed);
        self.peak_rss_mib = peak_rss.map(|bytes| bytes as f64 / MIB);
        self.cpu_s_per_gb = cpu_us.map(|used| used as f64 / 1e6 / (f64::from(saved) * patch / 1e9));
        self.unchecked_peak_mib = unchecked as f64 / MIB;
    }
}

/// Zero if there is nothing to have a share of.
fn share(part: f64, whole: f64) -> f64 {
    if whole == 0.0 { 0.0 } else { part / whole }
}
