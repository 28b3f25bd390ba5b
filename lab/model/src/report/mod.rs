//! What the model predicts. Fields that a measured report has keep their names and meanings.

mod page;

use std::collections::BTreeMap;
use std::fmt;

use patchswarm_checker::report::{Quantiles, Waits};
use patchswarm_scenario::{Bound, Jump, Role, seconds};
use serde::Serialize;

use crate::log::Moment;
use crate::peer::Peer;
use crate::swarm::Swarm;

/// The deadline of promise 4a, in key intervals.
const EXPEL_INTERVALS: f64 = 2.0;

const NOT_MODELLED: &str = "1 (no bad file), 2 (nothing unchecked is mixed), 3 (no honest peer is \
    expelled), 4 (but for an estimate of 4a's time), 5b to 5g (paths and clocks), 6 (memory, framing)";

/// A prediction, not a verdict. Times are seconds from release; JSON has `null` for infinity.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The seed that replays it.
    pub seed: u64,
    /// One in so many of the peers was modelled. Counts and bytes are scaled up to them all.
    pub sample: usize,
    /// Deadlines that the model predicts would be missed.
    pub violations: Vec<String>,
    /// Promises about which this report says nothing.
    pub promises_not_modelled: &'static str,
    /// Honest players that must finish.
    pub players_scored: usize,
    /// Those that saved by the deadline.
    pub players_saved: usize,
    /// The median wait, from scheduled arrival to the save.
    pub wait_p50_s: f64,
    /// The 99th percentile of the waits.
    pub wait_p99_s: f64,
    /// The last save.
    pub last_saved_s: f64,
    /// The 99th percentile of wait over bound.
    pub score_p99: f64,
    /// What ideal equal sharing would score.
    pub equal_sharing_score: f64,
    /// Set if the bound has jumped up to a slow group's solo time, which flatters both scores.
    pub bound_jump: Option<Jump>,
    /// The least common wait that the links allow.
    pub bound_common_s: f64,
    /// Attackers' keys that injected.
    pub injectors: usize,
    /// The most that one key showed up.
    pub injectors_at_once: usize,
    /// The longest from an injection until an origin's notice of it reaches the last peer.
    pub shut_out_estimate_intervals: f64,
    /// Blocks, junk and proofs that scored players received, over one patch each, minus 1.
    pub overhead: f64,
    /// The part of that which was lost in crashes and fetched again.
    pub lost_in_crashes: f64,
    /// The share of honest uploads that origins and seeders made.
    pub source_share: f64,
    /// Honest seeders.
    pub seeders: usize,
    /// The bytes of blocks that origins and seeders sent, to attackers too. The studio pays for these.
    pub source_bytes: f64,
    /// The bytes that mirrors sent. The studio pays for these too.
    pub mirror_bytes: f64,
    /// What a plain CDN would send: one patch to each player, attackers included.
    pub cdn_bytes: f64,
    /// Handshakes in all.
    pub handshakes: u64,
    /// Those with an origin.
    pub origin_handshakes: u64,
    /// Calls that origins put through to peers behind NATs.
    pub origin_calls: u64,
    /// Those that took a scan of ports.
    pub scans: u64,
    /// The scored players of each group.
    pub groups: BTreeMap<String, Group>,
    /// The swarm over time.
    pub moments: Vec<Moment>,
}

/// Some scored players' waits.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group {
    scored: usize,
    saved: usize,
    wait_s: Quantiles,
    score: Quantiles,
    #[serde(skip)]
    players: Waits,
}

impl Report {
    pub(crate) fn of(swarm: &Swarm, bound: &Bound) -> Self {
        let Swarm { plan, peers, justice, log, physics, .. } = swarm;
        let saved_at = |index: usize| {
            let saved_at = peers[index].saved_at.map(f64::from);
            saved_at.filter(|&at| at <= seconds(plan.deadline_us)).unwrap_or(f64::INFINITY)
        };
        let mut groups = BTreeMap::<&str, Vec<(f64, f64)>>::new();
        for index in plan.scored() {
            let wait = saved_at(index) - seconds(plan.peers[index].arrive_us);
            let bound = bound.peers_s[index].unwrap_or(f64::INFINITY);
            groups.entry(&plan.peers[index].group).or_default().push((wait, bound));
        }
        let all = Group::of(&groups.values().flatten().copied().collect::<Vec<_>>());
        let needed = plan.scored().map(|it| f64::from(peers[it].blocks)).sum::<f64>().max(1.0);
        let sent = |fits: fn(&Peer) -> bool| {
            peers
                .iter()
                .filter(|peer| peer.is_honest() && fits(peer))
                .map(|peer| peer.sent)
                .sum::<f64>()
        };
        let from_sources = sent(|peer| peer.role != Role::Player);
        let players = || peers.iter().filter(|peer| peer.role == Role::Player);
        let block_len = f64::from(physics.block_len);
        let slowest = justice.shut_out_after.iter().copied().fold(0.0, f32::max);
        let shut_out = f64::from(slowest / physics.interval);

        let mut violations = Vec::new();
        if all.saved < all.scored {
            let percent = 100.0 * (all.scored - all.saved) as f64 / all.scored as f64;
            violations.push(format!("5a: {percent:.2}% of the players miss the deadline"));
        }
        if shut_out > EXPEL_INTERVALS {
            violations.push(format!("4a: shutting an injector out takes {shut_out:.2} intervals"));
        }
        Self {
            scenario: plan.name.clone(),
            seed: plan.seed,
            sample: 1,
            violations,
            promises_not_modelled: NOT_MODELLED,
            players_scored: all.scored,
            players_saved: all.saved,
            wait_p50_s: all.wait_s.p50,
            wait_p99_s: all.wait_s.p99,
            last_saved_s: plan.scored().map(saved_at).fold(0.0, f64::max),
            score_p99: all.score.p99,
            equal_sharing_score: Quantiles::of(bound.equal_sharing_scores()).p99,
            bound_jump: bound.jump.clone(),
            bound_common_s: bound.common_s,
            injectors: justice.shut_out_after.len(),
            injectors_at_once: justice.most_at_once,
            shut_out_estimate_intervals: shut_out,
            overhead: plan.scored().map(|index| peers[index].received).sum::<f64>() / needed - 1.0,
            lost_in_crashes: log.lost / needed,
            source_share: from_sources / sent(|_| true).max(1.0),
            seeders: peers.iter().filter(|it| it.role == Role::Seeder && it.is_honest()).count(),
            source_bytes: from_sources * block_len,
            mirror_bytes: players().map(|it| it.from_mirrors).sum::<f64>() * block_len,
            cdn_bytes: players().map(|it| f64::from(it.blocks)).sum::<f64>() * block_len,
            handshakes: log.handshakes,
            origin_handshakes: log.origin_handshakes,
            origin_calls: log.origin_calls,
            scans: log.scans,
            groups: groups.iter().map(|(&name, group)| (name.into(), Group::of(group))).collect(),
            moments: log.moments.clone(),
        }
    }
}

impl Report {
    /// The report of a whole launch, of which this one's had `one_in` so many peers.
    pub fn scaled_up(mut self, one_in: usize) -> Self {
        let groups = self.groups.values_mut().flat_map(|it| [&mut it.scored, &mut it.saved]);
        let moments = self.moments.iter_mut();
        let moments = moments
            .flat_map(|it| [&mut it.downloading, &mut it.without_source, &mut it.without_route]);
        let counts = [
            &mut self.sample,
            &mut self.players_scored,
            &mut self.players_saved,
            &mut self.injectors,
            &mut self.injectors_at_once,
            &mut self.seeders,
        ];
        counts
            .into_iter()
            .chain(groups)
            .chain(moments)
            .for_each(|it| *it = it.saturating_mul(one_in));
        for count in [
            &mut self.handshakes,
            &mut self.origin_handshakes,
            &mut self.origin_calls,
            &mut self.scans,
        ] {
            *count = count.saturating_mul(one_in as u64);
        }
        for bytes in [&mut self.source_bytes, &mut self.mirror_bytes, &mut self.cdn_bytes] {
            *bytes *= one_in as f64;
        }
        self
    }
}

impl Group {
    /// Takes each player's wait and bound.
    fn of(players: &[(f64, f64)]) -> Self {
        let score =
            |&(wait, bound): &(f64, f64)| if wait.is_finite() { wait / bound } else { wait };
        Self {
            scored: players.len(),
            saved: players.iter().filter(|(wait, _)| wait.is_finite()).count(),
            wait_s: Quantiles::of(players.iter().map(|&(wait, _)| wait)),
            score: Quantiles::of(players.iter().map(score)),
            players: Waits::of(players.iter().copied()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { scenario, seed, players_saved, players_scored, score_p99, .. } = self;
        writeln!(f, "{scenario}, seed {seed}: a prediction of the flow model, not a run")?;
        if self.sample > 1 {
            writeln!(
                f,
                "sample     one peer in {}, scaled up; expulsions and origins' loads are the sample's",
                self.sample
            )?;
        }
        writeln!(
            f,
            "saved      {players_saved} of {players_scored}, the last at {:.1} s",
            self.last_saved_s
        )?;
        writeln!(
            f,
            "wait       p50 {:.1} s, p99 {:.1} s, score {score_p99:.3}; equal sharing would score {:.3}",
            self.wait_p50_s, self.wait_p99_s, self.equal_sharing_score
        )?;
        self.bound_jump.iter().try_for_each(|jump| writeln!(f, "note       {jump}"))?;
        for (name, Group { wait_s, score, .. }) in &self.groups {
            writeln!(
                f,
                "  {name:8} p50 {:.1} s, p99 {:.1} s, score {:.3}",
                wait_s.p50, wait_s.p99, score.p99
            )?;
        }
        let (studio, cdn) = ((self.source_bytes + self.mirror_bytes) / 1e9, self.cdn_bytes / 1e9);
        writeln!(
            f,
            "studio     {} seeders, the origins and any mirrors send {studio:.1} GB, {:.0}% of a CDN's {cdn:.1} GB",
            self.seeders,
            100.0 * studio / cdn.max(f64::MIN_POSITIVE)
        )?;
        let (injectors, intervals) = (self.injectors, self.shut_out_estimate_intervals);
        writeln!(f, "injectors  {injectors}, shut out within about {intervals:.2} intervals")?;
        for violation in &self.violations {
            writeln!(f, "MISSED     {violation}")?;
        }
        write!(f, "promises not modelled: {NOT_MODELLED}")
    }
}
