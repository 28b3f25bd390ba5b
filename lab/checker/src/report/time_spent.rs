//! Where a launch's time went: its phases, the parts of a wait, and how full the uplinks were.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use patchswarm_scenario::{Bound, Peer, Role};
use serde::Serialize;

use super::{Quantiles, share};
use crate::spans::{Span, Time, seconds};
use crate::summary::PeerSummary;
use crate::swarm::Swarm;

/// The long tail begins when this share of the players have saved.
const TAIL_FROM: f64 = 0.9;
/// The share of the players that count as the very last.
const LAST: f64 = 0.01;
/// The JSON report has the rest.
const WAITS_SHOWN: usize = 20;

/// The account of the scored players that saved.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TimeSpent {
    /// The earliest that the last of them could have saved: the latest arrival plus bound.
    pub limit_s: f64,
    /// The stages of a download, in order.
    pub phases: Vec<Phase>,
    /// The mean wait of the first 90% to save, of the last 10%, of the last 1%, and of each group.
    pub waits: Vec<Wait>,
    /// From arrival until the service's ticket was on disk, if players log in. It is a part of joining.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket_s: Option<Quantiles>,
    /// How full the uplinks of honest `players` and `servers` were.
    pub uplinks: BTreeMap<&'static str, Uplinks>,
}

/// When the players had reached one stage, in seconds from release.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Phase {
    /// The stage.
    pub name: &'static str,
    /// Half of them.
    pub half_s: f64,
    /// Nine in ten.
    pub most_s: f64,
    /// All.
    pub last_s: f64,
}

/// Some players' mean wait, in parts that add up to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Wait {
    /// Which players.
    pub of: String,
    /// How many of them each group has.
    pub groups: BTreeMap<String, usize>,
    /// Their mean arrival.
    pub arrival_s: f64,
    /// A fault had stopped or paused the player.
    pub off_s: f64,
    /// From arrival to the first block.
    pub joining_s: f64,
    /// What all its messages took at its downlink's rate, without the packets' headers.
    pub receiving_s: f64,
    /// The rest of the time between the first block and the last: headers, and a lack of senders.
    pub unfilled_s: f64,
    /// From the last block until every generation matched the manifest.
    pub checking_s: f64,
    /// From then until the save: the disk, and the question about withdrawals.
    pub saving_s: f64,
}

/// The share of some running peers' uplinks that blocks' payloads filled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Uplinks {
    /// Until 90% of the players had saved.
    pub before_tail: f64,
    /// From then until the last had.
    pub in_tail: f64,
    /// The share of the blocks that they mixed which were recalled, or lost with a link. The other
    /// figures leave these out, as if they were spread evenly over the launch.
    pub never_arrived: f64,
}

struct Player<'a> {
    planned: &'a Peer,
    summary: &'a PeerSummary,
    /// When it reached each of [`PHASES`]. No time is before an earlier one.
    times: [Time; PHASES.len()],
}

const PHASES: [&str; 6] = ["arrived", "linked", "first block", "last block", "checked", "saved"];

impl<'a> Player<'a> {
    fn new(planned: &'a Peer, summary: &'a PeerSummary) -> Option<Self> {
        let (course, saved) = (&summary.conduct.course, summary.conduct.saved?);
        let stages = [course.first_link, course.first_block, course.last_block, course.whole];
        let mut times = [saved; PHASES.len()];
        times[0] = saved.min(planned.arrive_us as Time);
        for (index, time) in stages.into_iter().enumerate() {
            times[index + 1] = time.unwrap_or(0).clamp(times[index], saved);
        }
        Some(Self { planned, summary, times })
    }

    fn saved(&self) -> Time {
        self.times[PHASES.len() - 1]
    }

    fn got_ticket(&self) -> Time {
        self.summary.life.got_ticket.unwrap_or(self.saved()).clamp(self.times[0], self.saved())
    }

    fn add_to(&self, wait: &mut Wait, weight: f64) {
        let [arrived, _, first_block, last_block, checked, saved] = self.times;
        let awake =
            |from, until| seconds(self.summary.life.awake.total_within(Span::new(from, until)));
        let megabits = self.summary.conduct.received_bytes_until_saved as f64 * 8e-6;
        let downloading = awake(first_block, last_block);
        let receiving = downloading.min(megabits / self.planned.down_mbit);
        *wait.groups.entry(self.planned.group.clone()).or_default() += 1;
        wait.arrival_s += weight * seconds(arrived);
        wait.off_s += weight * (seconds(saved - arrived) - awake(arrived, saved));
        wait.joining_s += weight * awake(arrived, first_block);
        wait.receiving_s += weight * receiving;
        wait.unfilled_s += weight * (downloading - receiving);
        wait.checking_s += weight * awake(last_block, checked);
        wait.saving_s += weight * awake(checked, saved);
    }
}

impl Wait {
    fn of<'a>(name: &str, players: impl Iterator<Item = &'a Player<'a>> + Clone) -> Self {
        let weight = 1.0 / players.clone().count() as f64;
        let mut wait = Self { of: name.into(), ..Self::default() };
        players.for_each(|player| player.add_to(&mut wait, weight));
        wait
    }

    /// The parts, in the order of the fields.
    pub fn parts_s(&self) -> [f64; 6] {
        let Self { off_s, joining_s, receiving_s, unfilled_s, checking_s, saving_s, .. } = *self;
        [off_s, joining_s, receiving_s, unfilled_s, checking_s, saving_s]
    }
}

impl TimeSpent {
    /// `None` if no scored player saved.
    pub(super) fn of(swarm: &Swarm, bound: &Bound) -> Option<Self> {
        let (peers, scored) = (&swarm.plan.peers, || swarm.plan.scored());
        let player = |index| Player::new(&peers[index], swarm.peers.get(&index)?);
        let mut players: Vec<_> = scored().filter_map(player).collect();
        players.sort_by_key(Player::saved);
        let end = players.last()?.saved();
        let rank = |share: f64| (share * players.len() as f64).ceil() as usize;

        let phase = |name, mut times: Vec<Time>| {
            times.sort_unstable();
            let [half_s, most_s, last_s] =
                [0.5, TAIL_FROM, 1.0].map(|share| seconds(times[rank(share) - 1]));
            Phase { name, half_s, most_s, last_s }
        };
        let stage = |(stage, name)| phase(name, players.iter().map(|it| it.times[stage]).collect());
        let mut phases = Vec::from_iter(PHASES.into_iter().enumerate().map(stage));
        let has_tickets = players.iter().any(|it| it.summary.life.got_ticket.is_some());
        if has_tickets {
            phases.insert(1, phase("ticket", players.iter().map(Player::got_ticket).collect()));
        }
        let ticket_waits = players.iter().map(|it| seconds(it.got_ticket() - it.times[0]));
        let (most, tail) = players.split_at(rank(TAIL_FROM));
        let last = &players[players.len() - rank(LAST)..];
        let cohorts = [("first 90%", most), ("last 10%", tail), ("last 1%", last)];
        let cohorts = cohorts.into_iter().filter(|(_, players)| !players.is_empty());
        let mut groups = BTreeMap::<&str, Vec<_>>::new();
        players.iter().for_each(|it| groups.entry(&it.planned.group).or_default().push(it));
        let waits = (cohorts.map(|(name, players)| Wait::of(name, players.iter())))
            .chain(groups.iter().map(|(name, players)| Wait::of(name, players.iter().copied())));

        let tail_from = most.last()?.saved();
        let spans = [Span::new(0, tail_from), Span::new(tail_from, end)];
        let uplinks = |of_players| Uplinks::of(swarm, of_players, spans);
        let earliest_save =
            |index: usize| Some(seconds(peers[index].arrive_us as Time) + bound.peers_s[index]?);
        Some(Self {
            limit_s: scored().filter_map(earliest_save).fold(0.0, f64::max),
            phases,
            ticket_s: has_tickets.then(|| Quantiles::of(ticket_waits)),
            waits: waits.collect(),
            uplinks: [("players", uplinks(true)), ("servers", uplinks(false))].into(),
        })
    }
}

impl Uplinks {
    fn of(swarm: &Swarm, of_players: bool, spans: [Span; 2]) -> Self {
        let is_ours = |index: usize| (swarm.plan.peers[index].role == Role::Player) == of_players;
        // What an attacker was sent counts as having arrived, since its record is never read.
        let (mut mixed, mut arrived) = (0.0, 0.0);
        for (index, peer) in swarm.honest() {
            for (&name, dealings) in &peer.conduct.neighbours {
                let (sent, neighbour) = (f64::from(dealings.sent), swarm.honest_owner(name));
                if is_ours(index) {
                    mixed += sent;
                    arrived += if neighbour.is_none() { sent } else { 0.0 };
                }
                if neighbour.is_some_and(is_ours) {
                    arrived += f64::from(dealings.received);
                }
            }
        }
        let [before_tail, in_tail] = spans.map(|span| {
            let (mut megabits, mut room) = (0.0, 0.0);
            for (index, peer) in swarm.honest().filter(|&(index, _)| is_ours(index)) {
                let running_s = seconds(peer.life.awake.total_within(span));
                megabits += peer.conduct.course.sent.within(span) * 8e-6;
                room += running_s * swarm.plan.peers[index].up_mbit;
            }
            share(megabits, room) * share(arrived, mixed)
        });
        Self { before_tail, in_tail, never_arrived: share(mixed - arrived, mixed) }
    }
}

/// Aligned tables, which are also Markdown.
impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "The lines allow the last save at {:.1} s.", self.limit_s)?;
        if let Some(Quantiles { p50, p99, max }) = self.ticket_s {
            writeln!(
                f,
                "A ticket took {p50:.2} s, {p99:.2} for the slowest 1%, and at most {max:.2}."
            )?;
        }
        let phases = self.phases.iter().map(|it| (it.name, [it.half_s, it.most_s, it.last_s]));
        write_table(f, "seconds from release", ["half", "90%", "last"], phases)?;
        let waits = self.waits.iter().take(WAITS_SHOWN).map(|wait| {
            let parts @ [off, joining, receiving, unfilled, checking, saving] = wait.parts_s();
            let (arrival, total) = (wait.arrival_s, parts.iter().sum());
            (&*wait.of, [arrival, total, off, joining, receiving, unfilled, checking, saving])
        });
        let parts =
            ["arrival", "wait", "off", "joining", "receiving", "unfilled", "checking", "saving"];
        write_table(f, "mean seconds", parts, waits)?;
        let percents =
            |it: &Uplinks| [it.before_tail, it.in_tail, it.never_arrived].map(|it| 100.0 * it);
        let uplinks = self.uplinks.iter().map(|(&name, it)| (name, percents(it)));
        write_table(f, "payload, % of uplinks", ["until 90%", "after", "% unsent"], uplinks)
    }
}

fn write_table<'a, const COLUMNS: usize>(
    f: &mut Formatter<'_>,
    title: &str,
    heads: [&str; COLUMNS],
    rows: impl Iterator<Item = (&'a str, [f64; COLUMNS])>,
) -> fmt::Result {
    write!(f, "\n| {title:<22} |")?;
    heads.iter().try_for_each(|head| write!(f, " {head:>9} |"))?;
    writeln!(f, "\n| {:-<22} |{}", "", " --------- |".repeat(COLUMNS))?;
    for (name, values) in rows {
        write!(f, "| {name:<22} |")?;
        values.iter().try_for_each(|value| write!(f, " {value:>9.1} |"))?;
        writeln!(f)?;
    }
    Ok(())
}
