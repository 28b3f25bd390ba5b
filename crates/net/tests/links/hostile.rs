//! Neighbours that break the rules.

use std::time::Duration;

use patchswarm_net::{
    Config, Event, Lane,
    wire::{Ack, Note, Part, Piece},
};
use tokio::time::{sleep, timeout};

use crate::peer::{FRAME_MAX, Peer, config, pattern};

/// Sooner than a half-sent frame would close the link.
const AT_ONCE: Duration = Duration::from_secs(12);

/// The first `sent` bytes of a frame of `len`.
fn piece(lane: Lane, frame: usize, len: usize, sent: usize) -> Vec<u8> {
    let (frame, frame_len, bytes) = (frame as u32, len as u32, &vec![0; sent]);
    Part::Piece(Piece { lane, frame, frame_len, offset: 0, bytes }).to_vec()
}

async fn assert_closed_for(packets: &[Vec<u8>]) {
    let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (link, theirs) = a.link(&mut b).await;
    packets.iter().for_each(|parts| a.network.send_raw(link, parts));
    let is_news = |event: &Event| {
        !matches!(event, Event::DownlinkFull | Event::RoundTrip { .. } | Event::ShorterTrip { .. })
    };
    let next = b.wait(|event| Some(event).filter(is_news));
    assert_eq!(next.await, Event::Closed { link: theirs });
}

#[tokio::test]
async fn malformed_packets_close_the_link_at_once() {
    let never_sent = Ack { delay: Duration::ZERO, ranges: vec![900..901, 0..1] };
    let mut cases = vec![
        // An unknown kind of part, and a note with unknown flags.
        vec![vec![0xf8, 0]],
        vec![vec![5 << 3, 6, 0x80, 0, 0, 0, 0, 0]],
        vec![Part::Ack(never_sent).to_vec()],
    ];
    for lane in Lane::ALL {
        cases.push(vec![piece(lane, 0, FRAME_MAX[lane as usize] + 1, 1)]);
        cases.push(vec![piece(lane, 0, 4, 5)]);
        cases.push(vec![piece(lane, 0, 4, 1), piece(lane, 0, 5, 1)]);
        cases.push(vec![piece(lane, 1 << 14, 1, 1)]);
    }
    for packets in cases {
        timeout(AT_ONCE, assert_closed_for(&packets)).await.expect("it was not closed for this");
    }
}

#[tokio::test]
async fn a_half_sent_frame_times_out() {
    // The second is whole, but waits for one that never comes.
    let cases = [[piece(Lane::Bulk, 0, 100, 50)], [piece(Lane::Control, 1, 1, 1)]];
    tokio::join!(assert_closed_for(&cases[0]), assert_closed_for(&cases[1]));
}

#[tokio::test]
async fn a_neighbour_can_leave_only_as_many_frames_half_sent_as_it_was_asked_for() {
    for asked in [0, 80] {
        let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
        let (link, theirs) = a.link(&mut b).await;
        b.network.expect(theirs, asked as isize);
        let (len, most) = (FRAME_MAX[2], asked * 5 / 4 + 1);
        for frame in 0..=most {
            // It is still listened to, and has by now been told its credit.
            b.network.send(theirs, Lane::Control, pattern(1));
            a.frame().await;
            a.network.send_raw(link, &piece(Lane::Bulk, frame, len, 1));
            if frame < most {
                a.network.send(link, Lane::Control, pattern(1));
                b.frame().await;
            }
        }
        timeout(AT_ONCE, b.expect(Event::Closed { link: theirs })).await.expect("it stayed open");
    }
}

#[tokio::test]
async fn a_neighbour_that_stops_reading_takes_little_and_loses_the_link() {
    let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (link, _) = a.link(&mut b).await;
    let mut sent = 0;
    loop {
        a.network.send(link, Lane::Bulk, pattern(100_000));
        let went = a.wait(|event| match event {
            Event::Sent { .. } => Some(true),
            Event::Closed { .. } => Some(false),
            _ => None,
        });
        if !went.await {
            break;
        }
        sent += 100_000;
        assert!(sent < 4 << 20, "the neighbour buffers without limit");
    }
}

#[tokio::test]
async fn an_overfull_queue_closes_the_link() {
    let (mut a, mut b) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (link, _) = a.link(&mut b).await;
    (0..20_000).for_each(|_| a.network.send(link, Lane::Control, pattern(0)));
    a.expect(Event::Closed { link }).await;
}

#[tokio::test]
async fn strangers_cannot_take_the_places_kept_for_dials() {
    let mut a = Peer::start(Config { links_max: 8, ..config(1) }).await;
    let mut b = Peer::start(config(2)).await;
    for _ in 0..7 {
        b.link(&mut a).await;
    }
    b.dial(&a);
    b.expect(Event::DialFailed { peer: a.network.id() }).await;
    a.link(&mut b).await;
    a.dial(&b);
    a.expect(Event::DialFailed { peer: b.network.id() }).await;
}

/// Each link stays within its own limits, and together they would pin 640 MiB.
#[tokio::test]
async fn neighbours_that_do_not_read_share_one_budget_and_cost_a_reader_nothing() {
    const BUDGET: usize = 384 << 20;
    let many = |key| Config { links_max: 64, ..config(key) };
    let (mut a, mut reader) = (Peer::start(many(1)).await, Peer::start(config(2)).await);
    let mut idlers = Peer::start(many(3)).await;
    let (honest, theirs) = a.link(&mut reader).await;
    reader.network.expect(theirs, 8);
    let mut links = Vec::new();
    for _ in 0..40 {
        links.push(a.link(&mut idlers).await.0);
    }
    let (frame, lanes) = (pattern(256 << 10), [Lane::Evidence, Lane::Bulk]);
    (0..8).for_each(|_| a.network.send(honest, Lane::Bulk, frame.clone()));
    let queued = |link| lanes.map(|lane| a.network.queued(link, lane)).iter().sum::<usize>();
    for &link in &links {
        let own_frame = || vec![0; frame.len()].into();
        (0..32).for_each(|_| lanes.iter().for_each(|&it| a.network.send(link, it, own_frame())));
        assert!(links.iter().map(|&link| queued(link)).sum::<usize>() <= BUDGET);
    }
    let kept = links.iter().filter(|&&link| queued(link) > 0).count();
    assert!(kept >= 20, "only {kept} links are left");
    for _ in 0..8 {
        assert_eq!(reader.frame().await.1, frame);
    }
}

/// Acknowledgements leave outside the uplink's budget, and are charged to it afterwards.
#[tokio::test]
async fn a_flood_of_pings_does_not_silence_a_limited_uplink_after_it_has_ended() {
    const LIMIT: u64 = 40_000;
    let mut a = Peer::start(Config { up_limit: Some(LIMIT), ..config(1) }).await;
    let (mut honest, mut stranger) = (Peer::start(config(2)).await, Peer::start(config(3)).await);
    let (link, _) = a.link(&mut honest).await;
    let (theirs, ours) = stranger.link(&mut a).await;
    // A minute of the uplink, which is longer than any link waits.
    while a.network.traffic(ours).is_some_and(|it| it.sent_bytes < 60 * LIMIT / 8) {
        stranger.network.send_raw(theirs, &Part::Ping(0).to_vec());
        tokio::task::yield_now().await;
    }
    a.network.close(ours);
    a.network.send(link, Lane::Control, pattern(1));
    timeout(AT_ONCE, honest.frame()).await.expect("the uplink is still silent");
}

#[tokio::test]
async fn a_neighbour_that_fills_our_downlink_with_packets_of_no_frame_loses_the_link() {
    let (mut a, mut hostile) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (theirs, ours) = hostile.link(&mut a).await;
    let notes = Part::Note(Note::default()).to_vec().repeat(128);
    // Ten seconds of the slowest downlink.
    while let Some(traffic) = a.network.traffic(ours) {
        assert!(traffic.received_bytes < 4_700_000, "the link is still open");
        hostile.network.send_raw(theirs, &notes);
        sleep(Duration::from_millis(3)).await;
    }
    a.expect(Event::Flooded { link: ours }).await;
}
