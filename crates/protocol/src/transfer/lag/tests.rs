use super::*;

const FIBRE: Forecast = Forecast { wait: 18.0, solo: 9.0 };
const CABLE: Forecast = Forecast { wait: 22.0, solo: 21.0 };

fn at(done: f64) -> Progress {
    Progress { done, from_sources: 0.65, rest_at_best: 0.0 }
}

fn usual(fibres: usize, cables: usize) -> Usual {
    Usual::among(&[vec![FIBRE; fibres], vec![CABLE; cables]].concat()).unwrap()
}

#[test]
fn the_estimate_ends_at_the_true_wait() {
    assert_eq!(at(1.0).expected_wait(40.0, 0.0), 40.0);
}

#[test]
fn at_the_same_rate_the_earliest_goes_first() {
    let wait = |done: f64| at(done).expected_wait(100.0 * done, 0.0);
    assert!(wait(0.9) > wait(0.5) && wait(0.5) > wait(0.1));
}

#[test]
fn the_earlier_of_two_goes_first_sooner_if_they_stay() {
    let at = |done| Progress { from_sources: 0.4, ..at(done) };
    let lead = |linger| at(0.85).expected_wait(32.0, linger) - at(0.62).expected_wait(30.0, linger);
    assert!(lead(0.0) < 0.0 && lead(f64::MAX) > 0.0);
}

#[test]
fn one_that_is_nearly_done_waits_for_the_rest_if_the_supply_leaves_with_it() {
    let lead = |from_sources| {
        let wait = |done, waited| Progress { from_sources, ..at(done) }.expected_wait(waited, 0.0);
        wait(0.9, 27.0) - wait(0.4, 15.0)
    };
    assert!(lead(0.0) < 0.0 && lead(1.0) > 0.0);
}

#[test]
fn a_stay_of_a_few_seconds_counts_for_little() {
    let wait = |linger| Progress { from_sources: 0.1, ..at(0.5) }.expected_wait(15.0, linger);
    assert!(wait(0.0) - wait(3.0) < (wait(0.0) - wait(f64::MAX)) / 3.0);
}

#[test]
fn a_player_with_fewer_links_gets_more_of_each() {
    let taker = |links| Forecast { wait: 30.0 * allowance_for_links(links), solo: 0.0 };
    let usual = Usual::among(&[taker(18), taker(18), taker(60), taker(2)]).unwrap();
    assert!(usual.share_for(taker(2)) >= 2.0 && usual.share_for(taker(60)) < 0.6);
}

#[test]
fn a_player_with_half_the_neighbours_gets_twice_the_share() {
    let taker = |neighbours: usize| {
        let players = neighbours - SOURCES_USUAL as usize;
        Forecast { wait: 30.0 * allowance_for_links(players), solo: 0.0 }
    };
    let usual = Usual::among(&[taker(22), taker(22), taker(60), taker(11)]).unwrap();
    assert!((usual.share_for(taker(11)) - 2.0).abs() < 1e-9);
    assert_eq!(usual.share_for(taker(22)), 1.0);
}

#[test]
fn a_full_downlink_goes_before_one_with_room() {
    let wait = |rest_at_best| Progress { rest_at_best, ..at(0.25) }.expected_wait(10.0, 0.0);
    assert!(wait(30.0) > wait(10.0) * 1.1);
}

#[test]
fn a_few_full_downlinks_go_first_and_a_majority_gives_way() {
    assert_eq!((usual(8, 2).share_for(CABLE), usual(8, 2).share_for(FIBRE)), (SHARES.1, 1.0));
    assert_eq!((usual(2, 8).share_for(CABLE), usual(2, 8).share_for(FIBRE)), (1.0, SHARES.1));
}

#[test]
fn no_lie_earns_more_than_four_times_the_median_share() {
    let figures = [0.001, 1.0, 20.0, 44.0, 1e3, 4e6];
    let solos = || figures.into_iter().chain([0.0]);
    let lies =
        figures.into_iter().flat_map(|wait| solos().map(move |solo| Forecast { wait, solo }));
    for (lie, fibres) in lies.flat_map(|lie| (0..=9).map(move |fibres| (lie, fibres))) {
        let takers = [vec![FIBRE; fibres], vec![CABLE; 9 - fibres], vec![lie; 2]].concat();
        let usual = Usual::among(&takers).unwrap();
        let mut shares = Vec::from_iter(takers.iter().map(|&taker| usual.share_for(taker)));
        shares.sort_by(f64::total_cmp);
        assert!(usual.share_for(lie) <= SHARES.1 * shares[takers.len() / 2], "{lie:?}: {shares:?}");
    }
}

#[test]
fn a_faster_uplink_goes_further_ahead_but_not_to_the_end() {
    let stock = |copies| stock_wanted(copies, copies / 2.0);
    assert!(0.0 < stock(0.0) && stock(0.1) < 0.05 && stock(10.0) > 0.3 && stock(1e6) < 0.8);
}

#[test]
fn the_slowest_lines_go_first_even_when_most_are_full() {
    assert_eq!(usual(2, 8).share_for(Forecast { wait: 105.0, solo: 100.0 }), SHARES.1);
}

#[test]
fn the_fewer_fast_players_there_are_the_further_the_others_give_way() {
    let fair = |fibres, cables| usual(fibres, cables).fair_wait(CABLE) / CABLE.solo;
    assert!(fair(1, 19) > 1.25 && fair(1, 19) > fair(5, 15) * 1.05);
}

#[test]
fn an_absurd_wait_earns_the_least_share() {
    let share = |wait| usual(8, 2).share_for(Forecast { wait, solo: 0.0 });
    assert_eq!((share(18_000.0), share(9.0)), (SHARES.0, SHARES.0));
}

#[test]
fn in_a_long_download_full_lines_give_less_way_and_none_until_they_are_the_majority() {
    let long = |it: Forecast| Forecast { wait: it.wait * 10.0, solo: it.solo * 10.0 };
    let slack = |fibres, cables| {
        let takers = [vec![long(FIBRE); fibres], vec![long(CABLE); cables]].concat();
        Usual::among(&takers).unwrap().fair_wait(long(CABLE)) / long(CABLE).solo
    };
    assert!(slack(1, 19) < 1.21 && slack(4, 16) < 1.11, "{} and {}", slack(1, 19), slack(4, 16));
    let usual = Usual::among(&[[long(FIBRE); 10], [long(CABLE); 10]].concat()).unwrap();
    assert!(with_slack(long(CABLE).solo, usual.yielding) < long(CABLE).solo);
}
