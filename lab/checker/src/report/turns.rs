//! What each promotion, rollout and rollback cost the swarm.

use std::fmt::{self, Formatter};

use patchswarm_scenario::{Effect, Release, Role, Turn};
use serde::Serialize;

use super::{Quantiles, share};
use crate::spans::{SECOND, Span, Time, seconds};
use crate::summary::PeerSummary;
use crate::swarm::Swarm;

/// The rate before a turn is that of so many seconds.
const BEFORE: usize = 10;

/// A turn's effects are looked for during so many. Later the rate falls as players finish.
const AFTER: usize = 30;

/// A finished player's target for a hotfix: so many times its line's time, and so many key intervals.
const TARGET: (f64, f64) = (1.15, 2.0);

/// How a launch on a channel went.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Channel {
    /// The good payloads that honest players received in each second, in 10^6 bytes.
    pub delivered_mb: Vec<f64>,
    /// What the studio did, as far as the run came.
    pub turns: Vec<Turned>,
}

/// One thing that the studio did with a hotfix.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Turned {
    /// When the store had it.
    pub at_s: f64,
    /// Which hotfix it concerned, counted from 1.
    pub hotfix: Release,
    /// What it was.
    pub turn: Turn,
    /// The mean of [`Channel::delivered_mb`] in the 10 s before.
    pub rate_before_mb_s: f64,
    /// The worst second of the next 30, over that mean.
    pub lowest_rate_share: f64,
    /// The links that honest players made in those 30 s.
    pub links_made: usize,
    /// Honest players that had saved an earlier release, and were still running.
    pub finished_players: usize,
    /// Those of them that went on to what this ledger offers.
    pub followed: usize,
    /// How long those took.
    pub wait_s: Quantiles,
    /// The same over 1.15 times the hotfix's time on each one's line, and two key intervals.
    pub wait_over_target: Quantiles,
    /// The 10^6 bytes of the first release that they sent afterwards.
    pub served_on_mb: f64,
}

/// A player that had a release, and went on to another.
struct Follower {
    wait_s: f64,
    target_s: f64,
    served_on: u64,
}

impl Channel {
    pub(super) fn of(swarm: &Swarm) -> Option<Self> {
        let mut channel = swarm.plan.channel.then(Self::default)?;
        channel.delivered_mb = vec![0.0; (swarm.end.max(0) / SECOND) as usize + 1];
        for (second, bytes) in
            players(swarm).flat_map(|(_, it)| it.conduct.following.received.iter())
        {
            channel.delivered_mb[(second.from / SECOND) as usize] += bytes as f64 / 1e6;
        }
        for (place, ledger) in swarm.plan.later_ledgers().iter().enumerate() {
            if let (Effect::Hotfix(hotfix, turn), true) =
                (ledger.effect, place < swarm.ledger_times.len())
            {
                channel.turns.push(channel.turned(swarm, place, hotfix, turn));
            }
        }
        Some(channel)
    }

    fn turned(&self, swarm: &Swarm, place: usize, hotfix: Release, turn: Turn) -> Turned {
        let (time, rates) = (swarm.ledger_times[place], &self.delivered_mb);
        // The launch's last second is not a whole one.
        let last = rates.len() - 1;
        let second = last.min((time.max(0) / SECOND) as usize);
        let before = &rates[second.saturating_sub(BEFORE)..second];
        let rate_before_mb_s = share(before.iter().sum(), before.len() as f64);
        let lowest = rates[second..last.min(second + AFTER)].iter().copied().reduce(f64::min);
        let after = Span::new(time, time + AFTER as Time * SECOND);
        let neighbours = players(swarm).flat_map(|(_, it)| it.conduct.neighbours.values());
        let is_finished = |(_, it): &(_, &PeerSummary)| {
            it.conduct.following.saved_by(time).is_some() && it.life.awake.contains(time)
        };
        let finished = Vec::from_iter(players(swarm).filter(is_finished));
        let until = swarm.ledger_times.get(place + 1).copied().unwrap_or(swarm.end + 1);
        let follow = |&(down_mbit, peer): &(f64, &PeerSummary)| {
            let line_s = swarm.plan.hotfix_bytes(hotfix) as f64 * 8e-6 / down_mbit;
            let target_s = TARGET.0 * line_s + TARGET.1 * seconds(swarm.key_interval());
            Follower::of(peer, Span::new(time, until), target_s)
        };
        let followers = Vec::from_iter(finished.iter().filter_map(follow));
        Turned {
            at_s: seconds(time),
            hotfix,
            turn,
            rate_before_mb_s,
            lowest_rate_share: share(lowest.unwrap_or(0.0), rate_before_mb_s),
            links_made: neighbours
                .flat_map(|it| &it.links)
                .filter(|&&it| after.contains(it))
                .count(),
            finished_players: finished.len(),
            followed: followers.len(),
            wait_s: Quantiles::of(followers.iter().map(|it| it.wait_s)),
            wait_over_target: Quantiles::of(followers.iter().map(|it| it.wait_s / it.target_s)),
            served_on_mb: followers.iter().map(|it| it.served_on).sum::<u64>() as f64 / 1e6,
        }
    }
}

impl Follower {
    /// `None` unless it saved another release `during` that time.
    fn of(peer: &PeerSummary, during: Span, target_s: f64) -> Option<Self> {
        let following = &peer.conduct.following;
        let had = following.saved_by(during.from);
        let is_next = |&&(time, release): &&_| during.contains(time) && Some(release) != had;
        let &(saved, _) = following.saves.iter().find(is_next)?;
        let sent = following.sent.get(&0).into_iter().flat_map(|it| it.iter());
        let served_on = sent.filter(|(second, _)| second.from >= saved).map(|it| it.1).sum();
        Some(Self { wait_s: seconds(saved - during.from), target_s, served_on })
    }
}

/// The honest ones, each with its downlink.
fn players<'a>(swarm: &Swarm<'a>) -> impl Iterator<Item = (f64, &'a PeerSummary)> {
    let planned = swarm.honest().map(|(index, peer)| (&swarm.plan.peers[index], peer));
    planned.filter(|(it, _)| it.role == Role::Player).map(|(it, peer)| (it.down_mbit, peer))
}

impl fmt::Display for Turned {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { at_s, hotfix, rate_before_mb_s, links_made, finished_players, followed, .. } =
            self;
        let turn = match self.turn {
            Turn::Promotion => "promoted".into(),
            Turn::Rollout(percent) => format!("rolled out to {percent}%"),
            Turn::Beta => "on beta".into(),
            Turn::Rollback => "rolled back".into(),
        };
        write!(
            f,
            "{hotfix} {turn} at {at_s:.1} s; then at least {:.0}% of {rate_before_mb_s:.1} MB/s, and {links_made} new links",
            100.0 * self.lowest_rate_share
        )?;
        if *finished_players == 0 {
            return Ok(());
        }
        write!(
            f,
            "; {followed} of {finished_players} finished players followed, in at most {:.1} s ({:.2} of the target), and served {:.0} MB more",
            self.wait_s.max, self.wait_over_target.max, self.served_on_mb
        )
    }
}
