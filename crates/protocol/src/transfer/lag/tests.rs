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
fn at_the_same_rate_a_newcomer_goes_first_and_then_the_earliest() {
    let wait = |done: f64| at(done).expected_wait(100.0 * done, 0.0);
    assert!(wait(0.01) > wait(0.9) && wait(0.9) > wait(0.5));
}

#[test]
fn the_earlier_of_two_goes_first_sooner_if_they_stay() {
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
fn a_player_with_half_the_links_gets_at_least_twice_the_share() {
    let taker = |links| Forecast { wait: 30.0 * allowance_for_links(links), solo: 0.0 };
    let usual = Usual::among(&[taker(18), taker(18), taker(60), taker(9)]).unwrap();
    assert!(usual.share_for(taker(9)) >= 2.0);
    assert_eq!(usual.share_for(taker(60)), 1.0);
}

#[test]
fn a_source_keeps_its_largest_share_for_those_who_are_far_behind() {
    let taker = |wait| Forecast { wait, solo: 0.0 };
    let usual = Usual::among(&[taker(30.0)]).unwrap();
    assert!(usual.share_at_a_source(taker(32.0)) < usual.share_for(taker(32.0)) / 2.0);
    assert_eq!(usual.share_at_a_source(taker(40.0)), SHARES.1);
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
fn an_absurd_wait_earns_the_least_share() {
    let share = |wait| usual(8, 2).share_for(Forecast { wait, solo: 0.0 });
    assert_eq!((share(18_000.0), share(9.0)), (SHARES.0, SHARES.0));
}
