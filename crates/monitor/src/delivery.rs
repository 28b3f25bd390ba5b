//! Whether players get the game fast enough, why not, and how many seeders that would take.

use std::collections::BTreeSet;

use patchswarm_trust::PatchId;
use serde_json::{Value, json};

use crate::board::Board;
use crate::estimate::Estimate;
use crate::launch::Launch;
use crate::service::{Bill, Fleet, Outcome};

/// With no minimum speed, a player that would take more is slow below this: 10 Mbit/s, at which 40 GB take nine hours.
const SLOW_BYTES_PER_S: u64 = 1_250_000;

/// Mirrors give whole generations, so a survey may find a player somewhat under the minimum speed.
const LEAST_SPEED_PART: f64 = 0.7;

/// The seeders that are wanted would use this part of their uplinks.
const LOAD_WANTED: f64 = 0.8;

/// What a seeder is taken to carry until one has shown otherwise: 1 Gbit/s.
const USUAL_CAPACITY: u64 = 125_000_000;

/// Fewer slow players are not the studio's problem.
const PLAYERS_MIN: u64 = 3;

/// What is wrong with the delivery of one release, in words.
#[derive(Debug, Default)]
pub(crate) struct Verdict {
    pub(crate) seeders_gone: Option<String>,
    pub(crate) players_slow: Option<String>,
}

/// One release of each swarm that is surveyed, since a game's releases share one. The main release comes first.
pub(crate) fn one_of_each_swarm(launch: &Launch) -> impl Iterator<Item = &Board> {
    let mut surveys = BTreeSet::new();
    let boards = launch.board(None).into_iter().chain(launch.boards.values());
    boards.filter(move |it| it.swarm.as_ref().is_some_and(|it| surveys.insert(it.at_ms)))
}

pub(crate) fn judge(launch: &Launch, board: &Board) -> Verdict {
    // A newcomer's first answer understates its rate, so two surveys in a row must agree.
    let Some((swarm, before)) = board.swarm.as_ref().zip(board.swarm_before.as_ref()) else {
        return Verdict::default();
    };
    let holds_for_most = |count: &dyn Fn(&Estimate) -> u64| {
        [swarm, before].iter().all(|it| count(it) >= PLAYERS_MIN && count(it) * 2 > it.downloading)
    };
    let (least, fleet, title) = (least_speed(launch), fleet(launch), board.title());
    let slow = least.map_or(SLOW_BYTES_PER_S, |it| (it as f64 * LEAST_SPEED_PART) as u64);
    let has_no_seeder = swarm.seeders.value == 0 && fleet.listed == 0;
    let had_seeders = board.has_had_seeders || fleet.lost > 0;
    let cdn = match least {
        _ if board.servers.mirrors.is_empty() => "The release has no CDN to turn to.",
        None => "The CDN does not help, since no minimum speed is set.",
        Some(_) => "The CDN is asked for what the swarm falls short of the minimum speed.",
    };
    let cause = match (has_no_seeder, fleet.lost) {
        (true, _) if had_seeders => "Every seeder has stopped".into(),
        (true, _) => "No seeder is running".into(),
        (false, 0) => "The seeders are too few".into(),
        (false, lost) => format!("{lost} of {} seeders have stopped", lost + fleet.listed),
    };
    let why = format!("{cause}; {} wanted. {cdn}", seeders_wanted(launch));
    let players_slow = holds_for_most(&|it| it.short_below(slow)).then(|| {
        let (some, all) = (swarm.short_below(slow), swarm.downloading);
        let mbit = swarm.short_rates[swarm.short_rates.len() / 2] as f64 / 125_000.0;
        format!("{title}: {some} of {all} players get about {mbit:.1} Mbit/s, and their lines have room. {why}")
    });
    let is_missed = has_no_seeder && had_seeders && holds_for_most(&|it| it.short_below(u64::MAX));
    let seeders_gone = (is_missed && players_slow.is_none())
        .then(|| format!("{title}: players' lines have room. {why}"));
    Verdict { seeders_gone, players_slow }
}

/// Enough to send what the seeders and the mirrors send now, and what players lack of the minimum speed.
pub(crate) fn seeders_wanted(launch: &Launch) -> u64 {
    let (target, fleet) = (least_speed(launch).unwrap_or(SLOW_BYTES_PER_S), fleet(launch));
    let swarms = || one_of_each_swarm(launch).filter_map(|it| it.swarm.as_ref());
    let lack: f64 = swarms().map(|it| it.lack_below(target) + it.sources.mirrors as f64).sum();
    let sent = match launch.service {
        Some(_) => fleet.bytes_per_s as f64,
        None => swarms().map(|it| it.sources.servers as f64).sum(),
    };
    let shown =
        fleet.capacity.checked_div(fleet.listed).max(Some(fleet.most_sent)).filter(|&it| it > 0);
    let mut capacity = shown.or(launch.seeder_capacity).unwrap_or(USUAL_CAPACITY);
    // A seeder with no limit has shown what it can carry only if players want much more, and the fleet is busy.
    let is_idle = sent < (capacity as f64 * fleet.listed as f64) / 2.0;
    if fleet.unlimited > 0 && (is_idle || lack < sent * (1.0 - LOAD_WANTED) || sent < lack / 100.0)
    {
        capacity = capacity.max(USUAL_CAPACITY);
    }
    (((sent + lack) / (capacity as f64 * LOAD_WANTED)).ceil() as u64).max(1)
}

/// The body of `GET /v1/launch`, but for the verdict. `None` with no service.
pub(crate) fn figures(launch: &Launch, patch: Option<PatchId>) -> Option<Value> {
    let service = launch.service.as_ref()?;
    let outcome = outcome(launch, patch);
    let region = |name: &String| {
        let players = outcome.regions.get(name).copied().unwrap_or_default();
        let seeders = service.fleet.get(name).copied().unwrap_or_default();
        json!({ "name": name, "players": players, "seeders": with_load(seeders) })
    };
    let names = BTreeSet::from_iter(service.fleet.keys().chain(outcome.regions.keys()));
    let mut bill = json!(outcome.bill);
    bill["total_bytes"] = outcome.bill.total().into();
    Some(json!({
        "patch": patch,
        "players": outcome.all,
        "seeders": with_load(fleet(launch)),
        "seeders_wanted": seeders_wanted(launch),
        "regions": Vec::from_iter(names.into_iter().map(region)),
        "bill": bill,
        "least_mbit": f64::from(service.least_kbit) / 1000.0,
        "banned": service.banned,
        "tickets": service.tickets,
    }))
}

/// Players tell of their mirrors' bytes only once they have finished, so until then the surveys know more.
pub(crate) fn outcome(launch: &Launch, patch: Option<PatchId>) -> Outcome {
    let told = launch.service.as_ref().zip(patch).and_then(|(it, id)| it.releases.get(&id));
    let told = told.cloned().unwrap_or_default();
    let surveyed = patch.and_then(|it| launch.boards.get(&it)).map(|it| it.history.mirror_bytes());
    let is_under_way = told.all.finished < told.all.started;
    let mirror_bytes = told.bill.mirror_bytes.max(surveyed.filter(|_| is_under_way).unwrap_or(0));
    Outcome { bill: Bill { mirror_bytes, ..told.bill }, ..told }
}

fn with_load(fleet: Fleet) -> Value {
    let mut fields = json!(fleet);
    let is_known = fleet.capacity > 0 && fleet.unlimited == 0;
    fields["load"] = is_known.then(|| fleet.bytes_per_s as f64 / fleet.capacity as f64).into();
    fields
}

fn fleet(launch: &Launch) -> Fleet {
    launch.service.iter().flat_map(|it| it.fleet.values().copied()).sum()
}

/// In bytes a second.
fn least_speed(launch: &Launch) -> Option<u64> {
    launch.service.as_ref().map(|it| u64::from(it.least_kbit) * 125).filter(|&it| it > 0)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use patchswarm_protocol::{Census, Role};
    use patchswarm_runtime::Report;
    use patchswarm_trust::Standing;

    use super::*;
    use crate::launch::Shared;
    use crate::service::ServiceStatus;

    const MBIT: u32 = 125_000;

    /// The verdict and the seeders wanted, after surveys that each find so many seeders, and 24 such players.
    fn after(surveys: &[(usize, Standing)], service: Option<ServiceStatus>) -> (Verdict, u64) {
        let (now, shared) = (Instant::now(), Shared::new(Role::Origin));
        let (mut launch, mut board) = (shared.lock(), Board::example(Role::Origin, now));
        board.servers.set_lists(&[], &["http://cdn/".into()], now);
        for &(seeders, player) in surveys {
            let seeder = Standing { seeder: true, finished: true, ..Standing::default() };
            let answers = [vec![player; 24], vec![seeder; seeders]].concat();
            let census = Census { at_ms: 0, one_in: 1, overflowed: false, answers };
            board.observe(&Report::Census(census), now);
        }
        // An earlier release of the game gets the same surveys.
        let mut earlier = Board::example(Role::Origin, now);
        earlier.swarm.clone_from(&board.swarm);
        launch.boards.insert(PatchId([0; 32]), earlier);
        (launch.service, launch.main) = (service, Some(board.manifest.id()));
        launch.add(board);
        (judge(&launch, launch.board(None).unwrap()), seeders_wanted(&launch))
    }

    fn short(mbit: u32) -> Standing {
        Standing { bytes_per_s: mbit * MBIT, is_short: true, ..Standing::default() }
    }

    #[test]
    fn slow_players_with_room_on_their_lines_are_an_alarm_that_names_the_cause() {
        let (verdict, _) = after(&[(3, short(90)), (0, short(4)), (0, short(4))], None);
        let text = verdict.players_slow.unwrap();
        for part in
            ["24 of 24", "4.0 Mbit/s", "Every seeder has stopped", "no minimum speed is set"]
        {
            assert!(text.contains(part), "{text}");
        }
        let (verdict, _) = after(&[(3, short(90)), (0, short(40)), (0, short(40))], None);
        assert!(verdict.players_slow.is_none() && verdict.seeders_gone.is_some());
    }

    #[test]
    fn slow_lines_one_slow_survey_and_a_swarm_that_needs_no_seeder_are_no_alarm() {
        let full = Standing { is_short: false, ..short(4) };
        for surveys in [[(0, full); 2], [(3, short(90)), (3, short(4))], [(0, short(40)); 2]] {
            let (verdict, _) = after(&surveys, None);
            assert_eq!((verdict.players_slow, verdict.seeders_gone), (None, None));
        }
    }

    #[test]
    fn idle_seeders_with_no_limit_are_no_reason_to_want_more() {
        let wanted = |sent_mbit: u32, best_mbit: u32| {
            let [bytes_per_s, most_sent] = [sent_mbit, best_mbit].map(|it| u64::from(it * MBIT));
            let fleet = Fleet {
                listed: 60,
                unlimited: 60,
                bytes_per_s,
                capacity: bytes_per_s,
                most_sent,
                ..Fleet::default()
            };
            let fleet = [("eu".into(), fleet)].into();
            after(
                &[(60, short(10))],
                Some(ServiceStatus { fleet, least_kbit: 50_000, ..Default::default() }),
            )
            .1
        };
        // 24 players lack 40 Mbit/s each. Either three seeders send, or all send as much as any has.
        assert_eq!([wanted(60, 20), wanted(600, 10)], [2, 195]);
    }

    #[test]
    fn the_seeders_wanted_carry_the_least_speed_with_room_to_spare() {
        let wanted = |player, sent_mbit: u32| {
            let (bytes_per_s, capacity) = ((sent_mbit * MBIT).into(), (200 * MBIT).into());
            let fleet =
                [("eu".into(), Fleet { listed: 2, bytes_per_s, capacity, ..Fleet::default() })];
            let service =
                ServiceStatus { fleet: fleet.into(), least_kbit: 50_000, ..Default::default() };
            after(&[(2, player)], Some(service)).1
        };
        // 200 Mbit/s are sent and 24 players lack 40 each, of which a seeder is to carry 80.
        assert_eq!(wanted(short(10), 200), 15);
        assert_eq!(wanted(Standing { from_mirrors: 80, ..short(50) }, 200), 15);
        assert_eq!([wanted(short(60), 150), wanted(short(60), 0)], [2, 1]);
    }
}
