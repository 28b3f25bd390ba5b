//! Whether something is wrong with the launch as a whole, and what.
//!
//! [`Health`] is for a supervisor, and is about this process alone.

use std::time::{Duration, Instant};

use patchswarm_runtime::{Code, without_password};
use serde::Serialize;

use crate::board::Board;
use crate::delivery::{self, Verdict};
use crate::health::Health;
use crate::launch::{ChannelStatus, Launch};
use crate::servers::State;
use crate::service::Trouble;

/// What players say of themselves is a problem if more than one in this many say it. Attackers may
/// hold one ticket in twenty.
const ONE_PLAYER_IN: u64 = 10;

/// And at least this many, since one full disk is not the studio's problem.
const PLAYERS_MIN: u64 = 3;

/// A channel's renewal is overdue once less than one part in this many of its lifetime is left.
const LIFETIME_PARTS: u64 = 4;

/// Nobody can install a live release that the origins are still copying. That is no problem for so long.
const FETCH_MAX: Duration = Duration::from_secs(60);

/// The exit codes that a failed player may give: each with a name for programs, and one for people.
const CAUSES: [(Code, &str, &str); 9] = [
    (Code::System, "system", "a file could not be read or written"),
    (Code::Manifest, "release", "the release does not suit the game"),
    (Code::Credentials, "credentials", "a key or a ticket is damaged"),
    (Code::Conflict, "conflict", "a file is in the way"),
    (Code::InUse, "in_use", "the game was running"),
    (Code::Network, "network", "an address could not be used"),
    (Code::NoSpace, "no_space", "not enough disk"),
    (Code::Unconfirmed, "unconfirmed", "nobody confirmed the release"),
    (Code::PartsUnconfirmed, "parts_unconfirmed", "nobody confirmed a later part"),
];

/// The most urgent come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    ChannelFailed,
    ReleaseEnded,
    LiveIsWithdrawn,
    LiveIsSealed,
    NothingLive,
    LiveNotServed,
    Unsure,
    SourceForked,
    SourceGoneBack,
    LedgerNotSaved,
    NoYes,
    WrongPort,
    ThisOrigin,
    RecordsDown,
    LoginKeysFailed,
    ServiceMisfit,
    CertificateFailed,
    PlayersFailing,
    PlayersStalled,
    PlayersSlow,
    SeedersGone,
    SeedersUnlisted,
    OriginDown,
    MirrorDown,
    ChannelExpiring,
    ClocksRefused,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct Problem {
    pub(crate) kind: Kind,
    text: String,
}

#[derive(Debug, Serialize)]
pub(crate) struct Cause {
    pub(crate) name: &'static str,
    text: &'static str,
    code: Option<u8>,
    pub(crate) players: u64,
}

/// Every cause, the commonest first. Codes that no player of ours gives are counted as one.
pub(crate) fn causes(board: &Board) -> Vec<Cause> {
    let mut causes = Vec::from(CAUSES.map(|(code, name, text)| {
        let players = board.failures.get(&(code as u8)).copied().unwrap_or(0).into();
        Cause { name, text, code: Some(code as u8), players }
    }));
    let players = board.failed() - causes.iter().map(|it| it.players).sum::<u64>();
    causes.push(Cause { name: "other", text: "something else", code: None, players });
    causes.sort_by_key(|it| std::cmp::Reverse(it.players));
    causes
}

/// One that several releases share is listed once.
pub(crate) fn find(launch: &Launch, now: Instant) -> Vec<Problem> {
    let mut found = Vec::from_iter(
        launch.channels.values().filter_map(|it| of_channel(&it.status, launch.now_ms())),
    );
    for (name, text) in launch.ledger_troubles() {
        let kind = match name {
            "unsure" => Kind::Unsure,
            "source_forked" => Kind::SourceForked,
            "source_gone_back" => Kind::SourceGoneBack,
            _ => Kind::LedgerNotSaved,
        };
        found.push((kind, text));
    }
    for (trouble, text) in launch.service.iter().flat_map(|it| &it.troubles) {
        let kind = match trouble {
            Trouble::Records => Kind::RecordsDown,
            Trouble::LoginKeys => Kind::LoginKeysFailed,
            Trouble::Ledger => Kind::ServiceMisfit,
            Trouble::List => Kind::SeedersUnlisted,
            Trouble::Certificate => Kind::CertificateFailed,
        };
        found.push((kind, without_password(text)));
    }
    found.extend(launch.chores.values().map(|text| (Kind::ThisOrigin, text.clone())));
    for (patch, (_, why)) in &launch.ended {
        found.push((Kind::ReleaseEnded, format!("Release {patch:.12} is not served here: {why}.")));
    }
    for (&patch, board) in &launch.boards {
        if !board.withdrawn {
            found.extend([of_servers(launch, board, now), of_players(board, now)].concat());
        } else if !launch.live_on(patch).is_empty() || launch.boards.values().all(|it| it.withdrawn)
        {
            let text = format!("{} is withdrawn, and nothing has taken its place.", board.title());
            found.push((Kind::LiveIsWithdrawn, text));
        }
    }
    for board in delivery::one_of_each_swarm(launch) {
        let Verdict { players_slow, seeders_gone } = delivery::judge(launch, board);
        found.extend(players_slow.map(|it| (Kind::PlayersSlow, it)));
        found.extend(seeders_gone.map(|it| (Kind::SeedersGone, it)));
    }
    found.extend(of_live_releases(launch, now));
    found.sort();
    found.dedup();
    found.into_iter().map(|(kind, text)| Problem { kind, text }).collect()
}

/// Whether it is too early to say that all is well.
pub(crate) fn is_unsure(launch: &Launch, now: Instant) -> bool {
    let is_open = |board: &Board| {
        let mirrors = board.servers.mirrors.iter().map(|it| it.state());
        let mut states = board.origin_states(now).chain(mirrors);
        board.status.is_none() || states.any(|it| it == State::Unknown)
    };
    launch.boards.is_empty()
        || launch.channels.values().any(|it| it.status.state.is_none())
        || launch
            .known_channels()
            .flat_map(|it| it.named())
            .any(|it| !launch.boards.contains_key(&it))
        || launch.boards.iter().any(|(&id, it)| launch.is_live(id) && !it.withdrawn && is_open(it))
}

fn of_live_releases(launch: &Launch, now: Instant) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    for (channel, live) in launch.channels.values().filter_map(|it| Some((it, it.live()?))) {
        let board = launch.boards.get(&live);
        let is_late = now - channel.live_since > FETCH_MAX && !launch.ended.contains_key(&live);
        if board.map_or(is_late, |it| !it.withdrawn && it.is_stuck(now)) {
            let text =
                format!("This origin still lacks the live release of {}.", channel.status.location);
            found.push((Kind::LiveNotServed, text));
        }
    }
    let first = launch.first_live().and_then(|it| launch.boards.get(&it)?.release.as_ref());
    if first.is_some_and(|it| it.is_sealed()) {
        let text = "The first channel's release is sealed, so nobody can install it.";
        found.push((Kind::LiveIsSealed, text.into()));
    }
    found
}

fn of_channel(channel: &ChannelStatus, now_ms: u64) -> Option<(Kind, String)> {
    let ChannelStatus { location, state, expires_ms, trouble, .. } = channel;
    if let Some(why) = trouble {
        return Some((Kind::ChannelFailed, format!("Cannot follow {location}: {why}.")));
    }
    let state = state.as_ref()?;
    if state.live.is_none() {
        return Some((Kind::NothingLive, format!("{location} names no release. Promote one.")));
    }
    let left_ms = (*expires_ms)?.saturating_sub(now_ms);
    let text = format!("{location} expires in {} min. Renew it.", left_ms.div_ceil(60_000));
    (left_ms < state.valid_ms? / LIFETIME_PARTS).then_some((Kind::ChannelExpiring, text))
}

fn of_servers(launch: &Launch, board: &Board, now: Instant) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    for name in Health::in_launch(launch, board, now).troubles() {
        let (kind, what) = match name {
            "no_yes" if launch.keepers.iter().any(|it| !it.is_sure()) => continue,
            "no_yes" => (
                Kind::NoYes,
                "not confirmed, for a damaged statement, an expired channel or a revoked key"
                    .into(),
            ),
            "wrong_port" => (Kind::WrongPort, "players call another host or port".into()),
            _ => {
                let fault = board.port_faults.iter().find(|&&it| <&str>::from(it) == name);
                (Kind::ThisOrigin, fault.map_or(name.replace('_', " "), |it| it.advice().into()))
            }
        };
        found.push((kind, format!("{} on this origin: {what}.", board.title())));
    }
    for (origin, state) in board.servers.origins.iter().zip(board.origin_states(now)) {
        let text = format!("The origin at {} is down, or lacks a release.", origin.address);
        found.extend((state == State::Down).then_some((Kind::OriginDown, text)));
    }
    for mirror in board.servers.mirrors.iter().filter(|it| it.state() == State::Down) {
        let text = format!("The mirror {} fails.", without_password(&mirror.url));
        found.push((Kind::MirrorDown, text));
    }
    found
}

fn of_players(board: &Board, now: Instant) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    let mut weigh = |kind, (some, all): (u64, u64), what: &str| {
        if some >= PLAYERS_MIN && some * ONE_PLAYER_IN > all {
            found.push((kind, format!("{}: {some} of {all} players {what}.", board.title())));
        }
    };
    let (failed, online) = (board.failed(), board.history.recent_peak(now - board.started_at));
    let what = format!("have failed. The commonest cause: {}", causes(board)[0].text);
    weigh(Kind::PlayersFailing, (failed, failed + online), &what);
    if let Some(swarm) = &board.swarm {
        let all = swarm.players.value;
        weigh(Kind::PlayersStalled, (swarm.stalled.value, all), "receive nothing");
        weigh(Kind::ClocksRefused, (swarm.refused.value.min(all), all), "have a wrong clock");
    }
    found
}

#[cfg(test)]
mod tests {
    use patchswarm_protocol::{Census, Role, Surroundings};
    use patchswarm_runtime::Report;
    use patchswarm_trust::Standing;

    use super::*;

    fn kinds(online: usize, stalled: usize, failed: u32) -> Vec<Kind> {
        let now = Instant::now();
        let mut board = Board::example(Role::Origin, now);
        let mut answers = vec![Standing::default(); online];
        answers[..stalled].iter_mut().for_each(|it| it.stalled = true);
        let census = Census { at_ms: 0, one_in: 1, overflowed: false, answers };
        let surroundings = Surroundings { failures: [(200, failed)].into(), ..Default::default() };
        board.observe(&Report::Census(census), now);
        board.observe(&Report::Surroundings(surroundings), now);
        of_players(&board, now).into_iter().map(|(kind, _)| kind).collect()
    }

    #[test]
    fn many_players_in_trouble_are_a_problem_but_not_two_nor_one_liar_in_twenty() {
        assert_eq!(kinds(2, 0, 10), [Kind::PlayersFailing]);
        assert_eq!(kinds(100, 20, 0), [Kind::PlayersStalled]);
        assert_eq!([kinds(2, 2, 2), kinds(400, 20, 20)], [[]; 2]);
    }
}
