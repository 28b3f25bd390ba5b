use patchswarm_trust::{Identity, Terms};

use super::*;

const GENERATIONS: u32 = 20;
const GENERATION_LEN: u64 = 2048;

/// A player that is refused, and so takes all that it can.
struct Bench {
    planner: Planner,
    view: View,
    now: Time,
}

impl Bench {
    fn new(urls: &[&str]) -> Self {
        let identity = Identity::from_bytes(&[1; 32]);
        let terms = Terms { open: true, ..Terms::example(identity.id()) };
        let size = u64::from(GENERATIONS) * GENERATION_LEN;
        let layout = Layout::new(size, 64).unwrap();
        let manifest = Manifest::publish(&vec![0; size as usize][..], layout, terms, &identity);
        let mut planner = Planner::new(&manifest.unwrap(), Time::ZERO, 1);
        planner.set_mirrors(&urls.iter().map(|&url| url.into()).collect::<Vec<_>>());
        let view = View {
            supply: Supply {
                has_direct_link: true,
                stamped_at: None,
                fed_at: Time::ZERO,
                shortfall: 0.0,
            },
            refused: true,
            lacking: (0..GENERATIONS).map(|generation| (generation, 0)).collect(),
            imports: 0,
        };
        Self { planner, view, now: Time::ZERO }
    }

    fn plan(&mut self, later: Duration) -> Vec<Action> {
        self.now = self.now + later;
        self.planner.plan(self.now, &self.view)
    }

    fn started(&mut self, later: Duration) -> Vec<Fetch> {
        let started = |action| if let Action::Start(fetch) = action { Some(fetch) } else { None };
        self.plan(later).into_iter().filter_map(started).collect()
    }

    fn succeed(&mut self, fetch: &Fetch) {
        self.planner.finished(self.now, fetch, true);
        self.view.lacking.remove(&fetch.generation);
    }
}

#[test]
fn a_good_mirror_earns_more_fetches_up_to_the_window() {
    let mut bench = Bench::new(&["a"]);
    for expected in [1, 2, 4, 8, 5, 0] {
        let fetches = bench.started(Duration::ZERO);
        assert_eq!(fetches.len(), expected);
        fetches.iter().for_each(|fetch| bench.succeed(fetch));
    }
}

#[test]
fn nothing_more_is_fetched_while_a_slow_disk_holds_a_window_of_imports() {
    let mut bench = Bench::new(&["a"]);
    bench.view.imports = WINDOW.1;
    assert_eq!(bench.plan(Duration::ZERO), []);
}

#[test]
fn a_failing_mirror_frees_its_generation_and_rests_ever_longer() {
    let mut bench = Bench::new(&["a"]);
    let mut fetch = bench.started(Duration::ZERO).remove(0);
    for rest in [FIRST_REST, FIRST_REST * 2, FIRST_REST * 4] {
        bench.planner.finished(bench.now, &fetch, false);
        assert_eq!(bench.plan(rest / 2), [Action::Reserve(fetch.generation, false)]);
        fetch = bench.started(rest / 2).remove(0);
    }
}

#[test]
fn a_mirror_rests_for_as_long_as_it_has_asked() {
    let mut bench = Bench::new(&["a"]);
    bench.planner.let_rest("a", bench.now + Duration::from_secs(60));
    assert_eq!(bench.started(Duration::from_secs(59)), []);
    assert_eq!(bench.started(Duration::from_secs(1)).len(), 1);
}

#[test]
fn one_mirror_that_ignores_ranges_is_read_in_order_and_only_once_the_others_fail() {
    let mut bench = Bench::new(&["ranged", "whole", "whole too"]);
    ["whole", "whole too"].iter().for_each(|url| bench.planner.set_ignores_ranges(url, true));
    let [ranged] = &bench.started(Duration::ZERO)[..] else { panic!("a sound mirror is enough") };
    bench.planner.finished(bench.now, ranged, false);
    bench.view.lacking = [(2, 30), (5, 0), (7, 9)].into();
    for generation in [2, 5, 7] {
        let expected = Fetch { generation, url: "whole too".into() };
        assert_eq!(bench.started(Duration::ZERO), std::slice::from_ref(&expected));
        bench.succeed(&expected);
    }
}

#[test]
fn a_stalled_fetch_is_overtaken_by_another_mirror_and_then_called_off() {
    let mut bench = Bench::new(&["slow"]);
    bench.view.lacking = [(3, 0)].into();
    let stalled = bench.started(Duration::ZERO).remove(0);
    bench.planner.set_mirrors(&["slow".into(), "good".into()]);
    assert_eq!(bench.plan(PATIENCE), []);
    let overtaking = bench.started(PATIENCE).remove(0);
    assert_eq!(overtaking, Fetch { generation: 3, url: "good".into() });
    bench.succeed(&overtaking);
    assert!(bench.plan(Duration::ZERO).contains(&Action::Abort(stalled)));
}

#[test]
fn the_swarm_gets_back_a_generation_whose_fetch_is_overdue() {
    let mut bench = Bench::new(&["slow"]);
    let stalled = bench.started(Duration::ZERO).remove(0);
    assert_eq!(bench.plan(PATIENCE * 2), [Action::Reserve(stalled.generation, false)]);
}

#[test]
fn the_emptiest_generation_goes_first() {
    let mut bench = Bench::new(&["a"]);
    bench.view.lacking = [(1, 30), (2, 5), (3, FULL)].into();
    assert_eq!(bench.started(Duration::ZERO)[0].generation, 2);
}

#[test]
fn a_mirror_that_is_taken_off_the_list_is_hung_up_on() {
    let mut bench = Bench::new(&["a"]);
    let fetch = bench.started(Duration::ZERO).remove(0);
    bench.planner.set_mirrors(&[]);
    assert!(bench.plan(Duration::ZERO).contains(&Action::Abort(fetch)));
    assert!(bench.planner.is_unused());
}

/// How many fetches run at once in each round, if that many take this long.
fn rounds(seconds: impl Fn(u64) -> u64) -> Vec<usize> {
    let mut bench = Bench::new(&["a"]);
    let round = |_| {
        let fetches = bench.started(Duration::ZERO);
        assert_eq!(bench.started(Duration::from_secs(seconds(fetches.len() as u64))), []);
        fetches.iter().for_each(|fetch| bench.succeed(fetch));
        fetches.len()
    };
    (0..4).map(round).collect()
}

#[test]
fn a_mirror_that_is_slow_on_each_connection_gets_more_connections() {
    assert_eq!(rounds(|_| 6), [1, 2, 4, 8]);
}

#[test]
fn a_slow_link_is_not_split_among_many_fetches() {
    assert_eq!(rounds(|fetches| 6 * fetches), [1, 2, 1, 2]);
}

#[test]
#[should_panic(expected = "known issue: a mirror gives whole generations")]
fn no_more_is_taken_than_a_shortfall_of_one_block() {
    let mut bench = Bench::new(&["a"]);
    (bench.view.lacking, bench.view.supply.shortfall) = ([(3, FULL - 1)].into(), 64.0);
    let taken = bench.started(Duration::ZERO).len() as u64 * GENERATION_LEN;
    assert!(taken <= 64, "known issue: a mirror gives whole generations");
}
