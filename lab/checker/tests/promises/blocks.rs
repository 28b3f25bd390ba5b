//! Promises 2a to 2c, 2e and 6b, and that records agree with each other.

use patchswarm_coding::Coefficients;
use patchswarm_protocol::{BlockId, Event, Gate, Kept, Progress, Verdict};

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, id};

/// Ann has a third good block, number 3, which no check has seen.
fn with_held_block() -> Launch {
    let mut launch = Launch::clean();
    launch.transfer((SEEDER, &[]), (ANN, 3), 1.6, launch.good(&[0, 0, 1]));
    launch
}

#[test]
fn a_good_block_is_mixed_only_after_a_pass_by_the_mac() {
    let mut launch = with_held_block();
    launch.transfer((ANN, &[0, 3]), (BOB, 5), 3.0, launch.good(&[1, 2, 1]));
    launch.breaks(&["2a"]);
    launch.check(ANN, 2.5, 3, Gate::Hash, Verdict::Pass);
    launch.breaks(&["2a"]);
    launch.check(ANN, 2.6, 3, launch.mac(2), Verdict::Pass);
    launch.breaks(&[]);
}

#[test]
fn leaving_an_unchecked_input_off_the_list_does_not_hide_it() {
    for inputs in [&[0, 1][..], &[]] {
        let mut launch = with_held_block();
        launch.transfer((ANN, inputs), (BOB, 5), 3.0, launch.good(&[1, 2, 1]));
        launch.breaks(&["2a"]);
    }
}

#[test]
fn a_restart_forgets_checks() {
    let mut launch = Launch::clean();
    launch.kill(ANN, 3.0);
    launch.start(ANN, 4.0);
    launch.transfer((ANN, &[0]), (BOB, 5), 5.0, launch.good(&[1, 2]));
    launch.breaks(&["2e"]);
}

#[test]
fn a_wrong_payload_vector_or_generation_is_bad() {
    let clean = Launch::clean();
    for block in [
        clean.bad(SEEDER, &[1]).0,
        BlockId { coefficients: Coefficients::unit(1), ..clean.good(&[1]) },
        BlockId { generation: 1, ..clean.good(&[1]) },
        BlockId { generation: 9, ..clean.good(&[1]) },
    ] {
        let mut launch = Launch::clean();
        launch.say(SEEDER, 0.0, Event::Whole { generation: block.generation });
        launch.transfer((SEEDER, &[]), (BOB, 5), 3.0, block);
        let report = launch.breaks(&["2b"]);
        assert_eq!((report.bad_blocks_forwarded, report.injectors), (1, 1));
    }
}

#[test]
fn a_sender_cannot_hide_a_bad_block_from_its_own_record() {
    let mut launch = Launch::clean();
    let block = launch.bad(SEEDER, &[1]).0;
    launch.say(
        BOB,
        3.0,
        Event::Recv { from: id(SEEDER), arrival: 5, age_us: 0, block, kept: Kept::Slot },
    );
    assert_eq!(launch.breaks(&["2b", "record"]).bad_blocks_forwarded, 1);
}

#[test]
fn no_gate_may_call_a_bad_block_good() {
    let mac = Launch::clean().mac(1);
    for gate in [mac, Gate::Hash, Gate::Source] {
        for verdict in [Verdict::Pass, Verdict::Redundant] {
            let mut launch = Launch::clean();
            launch.check(ANN, 1.01, 2, gate, verdict);
            launch.breaks(&["2c"]);
        }
    }
}

#[test]
fn a_block_is_received_only_after_its_sender_recorded_it() {
    for (weights, age_us) in [([8], 0), ([9], 1_000_000)] {
        let mut launch = Launch::clean();
        launch.unsay(BOB, |event| matches!(event, Event::Recv { arrival: 1, .. }));
        let block = launch.good(&weights);
        launch.say(
            BOB,
            7.0,
            Event::Recv { from: id(SEEDER), arrival: 1, age_us, block, kept: Kept::Slot },
        );
        launch.breaks(&["record"]);
    }
}

#[test]
fn an_honest_record_must_exist_and_go_on_but_an_attackers_need_not() {
    let mut launch = Launch::peaceful();
    launch.records[EVE].lines.clear();
    launch.breaks(&[]);
    launch.timeline.end_us += 10_000_000;
    launch.breaks(&["record"]);

    let mut launch = Launch::peaceful();
    launch.records[SEEDER].lines.clear();
    let report = launch.breaks(&["record"]);
    assert_eq!(report.violations[0].what, "the record is missing");
}

#[test]
fn unchecked_bytes_stay_under_the_cap() {
    let cap = (256 * 32 + 96) * 64 + (32 << 20);
    for (unchecked_bytes, broken) in [(cap, &[][..]), (cap + 1, &["6b"])] {
        let mut launch = Launch::clean();
        let progress = Progress { unchecked_bytes, ..Progress::default() };
        launch.say(ORIGIN, 3.0, Event::Sample { received_bytes: 0, progress });
        launch.breaks(broken);
    }
}

#[test]
fn the_checker_counts_unchecked_bytes_itself_and_at_scale() {
    let mut launch = Launch::peaceful();
    let block = launch.good(&[1]);
    let from = id(EVE);
    for arrival in 10..9000 {
        launch.say(
            BOB,
            3.0,
            Event::Recv { from, arrival, age_us: 0, block: block.clone(), kept: Kept::Slot },
        );
    }
    launch.breaks(&[]);
    launch.byte_scale = 4096.0;
    launch.breaks(&["6b"]);
}
