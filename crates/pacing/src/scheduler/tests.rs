//! Links that always have more to send, on an uplink of a thousand packets a second.

use super::*;

const FRAME_PACKETS: usize = 10;

/// The packets that each of these lanes sends in ten seconds.
fn run(scheduler: &mut Scheduler, lanes: &[(u64, Lane)]) -> Vec<usize> {
    let mut packets = vec![0usize; lanes.len()];
    lanes.iter().for_each(|&(link, lane)| scheduler.wake(link, lane));
    for now in (0..10_000).map(|step| f64::from(step) / 1e3) {
        let Some((link, lane)) = scheduler.next(now, Lane::Bulk, |_, _| true) else { continue };
        let count = &mut packets[lanes.iter().position(|&it| it == (link, lane)).unwrap()];
        *count += 1;
        let ends_frame = (*count).is_multiple_of(FRAME_PACKETS);
        scheduler.sent(
            now,
            link,
            lane,
            Sent { bytes: PACKET as usize, ends_frame, has_more: true },
        );
    }
    packets
}

fn assert_about(found: &[usize], expected: &[usize]) {
    let is_near = |(found, expected): (&usize, &usize)| found.abs_diff(*expected) <= 100;
    assert!(found.iter().zip(expected).all(is_near), "{found:?}");
}

#[test]
fn blocks_go_by_share() {
    let mut scheduler = Scheduler::default();
    scheduler.set_share(1, 4.0);
    assert_about(&run(&mut scheduler, &[(1, Lane::Bulk), (2, Lane::Bulk)]), &[8_000, 2_000]);
}

#[test]
fn what_a_capped_link_cannot_take_goes_to_the_others() {
    let mut scheduler = Scheduler::default();
    scheduler.set_share(1, 4.0);
    scheduler.set_share(2, 1.0 / 256.0);
    scheduler.set_cap(1, Some(Cap { rate: 100.0 * PACKET, burst: 4.0 * PACKET }));
    assert_about(&run(&mut scheduler, &[(1, Lane::Bulk), (2, Lane::Bulk)]), &[1_000, 9_000]);
}

#[test]
fn repairs_go_before_any_share_but_keep_to_the_cap() {
    let mut scheduler = Scheduler::default();
    scheduler.set_share(1, 1.0 / 256.0);
    scheduler.set_cap(1, Some(Cap { rate: 100.0 * PACKET, burst: 4.0 * PACKET }));
    scheduler.set_repairing(1, true);
    let lanes = [(1, Lane::Bulk), (2, Lane::Bulk)];
    lanes.iter().for_each(|&(link, lane)| scheduler.wake(link, lane));
    let mut repairs = 0;
    for now in (0..10_000).map(|step| f64::from(step) / 1e3) {
        let (link, lane) = scheduler.next(now, Lane::Bulk, |_, _| true).unwrap();
        repairs += usize::from(link == 1);
        let sent = Sent { bytes: PACKET as usize, ends_frame: link == 2, has_more: true };
        scheduler.sent(now, link, lane, sent);
    }
    assert_about(&[repairs], &[1_000]);
}

#[test]
fn evidence_leaves_blocks_a_quarter_however_many_links_want_it() {
    let lanes = [(1, Lane::Bulk), (2, Lane::Evidence), (3, Lane::Evidence), (4, Lane::Evidence)];
    assert_about(&run(&mut Scheduler::default(), &lanes), &[2_500; 4]);
}

#[test]
fn control_leaves_evidence_half() {
    let lanes = [(1, Lane::Control), (2, Lane::Evidence)];
    assert_about(&run(&mut Scheduler::default(), &lanes), &[5_000; 2]);
}

#[test]
fn blocks_keep_their_part_of_evidence_while_control_fills_the_line() {
    let lanes = [(1, Lane::Control), (2, Lane::Evidence), (3, Lane::Bulk)];
    assert_about(&run(&mut Scheduler::default(), &lanes), &[4_038, 4_038, 1_923]);
}

#[test]
fn control_leaves_blocks_an_eighth_however_many_links_want_it() {
    let lanes = [(1, Lane::Bulk), (2, Lane::Control), (3, Lane::Control)];
    assert_about(&run(&mut Scheduler::default(), &lanes), &[1_250, 4_375, 4_375]);
}

#[test]
fn a_link_that_takes_nothing_holds_up_no_other() {
    let mut scheduler = Scheduler::default();
    for lane in Lane::ALL {
        scheduler.wake(1, lane);
    }
    scheduler.wake(2, Lane::Bulk);
    assert_eq!(scheduler.next(0.0, Lane::Bulk, |link, _| link != 1), Some((2, Lane::Bulk)));
}

#[test]
fn a_new_link_with_a_small_share_waits_its_turn() {
    let mut scheduler = Scheduler::default();
    run(&mut scheduler, &[(1, Lane::Bulk)]);
    scheduler.set_share(2, 1.0 / 8.0);
    scheduler.wake(2, Lane::Bulk);
    assert_eq!(scheduler.next(10.0, Lane::Bulk, |_, _| true), Some((1, Lane::Bulk)));
}

#[test]
fn favoured_links_and_the_others_have_half_of_the_turns_each() {
    for lane in [Lane::Control, Lane::Evidence] {
        let mut scheduler = Scheduler::default();
        scheduler.favour(0, true);
        let lanes = Vec::from_iter((0..101).map(|link| (link, lane)));
        assert_eq!(run(&mut scheduler, &lanes)[..2], [5_000, 50]);
    }
}

/// Hostile seeders are favoured like honest ones.
#[test]
fn favoured_links_leave_any_other_half_of_an_equal_part() {
    for favoured in [1, 10, 50, 99] {
        let mut scheduler = Scheduler::default();
        (0..favoured).for_each(|link| scheduler.favour(link, true));
        let lanes = Vec::from_iter((0..100).map(|link| (link, Lane::Control)));
        assert!(run(&mut scheduler, &lanes).iter().all(|&turns| turns >= 50), "{favoured}");
    }
}
