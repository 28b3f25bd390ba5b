//! Every stress launch that has been late with an expulsion or a proof, at the default key interval and
//! on lines that players really have. Add each new one, even if its lateness as drawn stays open.

use patchswarm_checker::Promise;
use patchswarm_scenario::Scenario;
use patchswarm_sim::{Options, random, simulate, some_salt};
use rayon::prelude::*;

/// A quarter less than promises 3b and 4a allow, so that a change is caught before it breaks them.
const INTERVALS_MAX: f64 = 1.5;

/// The faults that made them late strike before this. Some downloads would take far longer.
const UNTIL_S: f64 = 75.0;

#[rustfmt::skip]
const WERE_LATE: &[u64] = &[
    267, 574, 578, 798, 842, 904_783, 906_698, 908_024, 908_269, 1_000_088, 1_003_330, 2_000_921, 3_005_030,
    5_100_033, 5_100_382, 5_100_537, 5_101_150, 5_101_290, 5_101_625, 5_101_775, 5_102_415, 5_102_629,
    5_103_109, 5_104_286, 5_104_344, 5_104_614, 5_104_639, 5_104_713, 5_106_139, 5_106_937, 5_107_144, 5_107_156,
    5_107_217, 5_107_772, 5_107_789, 5_108_466, 5_109_046, 5_109_562, 5_109_790, 5_200_382, 6_004_626,
    7_300_024, 7_300_058, 7_301_108, 7_301_264, 7_301_410, 7_302_159, 7_302_452, 7_302_488, 7_302_525, 7_302_945,
    7_302_964, 7_303_048, 7_402_411, 33_000_108, 33_000_608, 33_003_554, 34_000_050, 34_000_170,
    44_001_467, 44_008_234, 44_011_744, 44_017_576, 61_000_302, 61_000_370, 61_000_395, 61_001_609,
    77_000_161, 77_000_806, 77_001_178, 77_001_249, 77_002_227, 77_002_397, 78_002_232, 78_004_072, 78_004_259,
    81_010_815, 90_001_339, 90_001_658, 90_003_021, 90_003_281, 90_004_571, 90_005_197, 90_005_441, 90_005_442,
    90_005_903, 90_006_129, 90_007_491, 90_007_803, 90_007_947, 90_009_400, 90_009_449, 92_000_028, 92_000_117,
    92_000_599, 93_121_586, 96_000_938, 96_004_152,
    97_000_859, 97_000_987, 97_001_710, 97_002_629, 97_002_685, 97_003_744, 97_005_005, 97_006_837, 97_007_642, 97_008_364, 97_008_754,
    97_003_609, 97_004_068, 97_005_637, 97_005_688, 97_008_315, 97_009_170, 97_009_567, 650_300_158,
];

const WERE_LATE_UNDER_EVERY_ATTACK: &[u64] = &[32_001_456, 32_004_933];

fn on_real_lines(mut scenario: Scenario) -> Scenario {
    for group in &mut scenario.groups {
        (group.up_mbit, group.down_mbit) = (group.up_mbit.max(2.0), group.down_mbit.max(20.0));
    }
    Scenario { key_interval_s: 5.0, deadline_s: scenario.deadline_s.min(UNTIL_S), ..scenario }
}

/// What went wrong, if anything.
fn failure(scenario: &Scenario, salt: u8) -> Option<String> {
    let report = simulate(scenario, Options::stressed(scenario.seed).salted(salt)).unwrap();
    let slowest = report.expel_max_intervals.max(report.proofs.player_wait_max_intervals);
    let broken = report.violations.iter().find(|it| it.promise != Promise::Finishes);
    (slowest > INTERVALS_MAX || broken.is_some())
        .then(|| format!("seed {}: {slowest:.2} intervals, {broken:?}", scenario.seed))
}

fn assert_all_hold(salt: u8) {
    let drawn = WERE_LATE.iter().copied().map(random::scenario);
    let others =
        WERE_LATE_UNDER_EVERY_ATTACK.iter().copied().map(random::scenario_with_every_attack);
    let scenarios = Vec::from_iter(drawn.chain(others).map(on_real_lines));
    let failures: Vec<_> =
        scenarios.par_iter().with_max_len(1).filter_map(|it| failure(it, salt)).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// A player behind a NAT is rolled back. Its only way out is a peer that it was never told of, though its
/// neighbours knew the address. See journal/bugs/a-path-known-only-by-hearsay.md.
#[test]
#[should_panic(expected = "known issue: the only way out was known by hearsay")]
fn so_does_one_whose_only_way_out_is_hearsay() {
    let scenario = on_real_lines(random::scenario(5_101_650));
    let is_late = some_salt(|salt| failure(&scenario, salt).is_some());
    assert!(!is_late, "known issue: the only way out was known by hearsay");
}

macro_rules! under_salts {
    ($($name:ident: $salt:literal),*) => {$(
        #[test]
        fn $name() {
            assert_all_hold($salt);
        }
    )*};
}

under_salts!(
    late_plans_hold_on_real_lines_under_salt_0: 0,
    late_plans_hold_on_real_lines_under_salt_1: 1,
    late_plans_hold_on_real_lines_under_salt_2: 2,
    late_plans_hold_on_real_lines_under_salt_3: 3
);
