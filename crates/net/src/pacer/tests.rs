//! What a pacer leaves undone, so that its loop can sleep.

use super::*;
use crate::{
    channel::PathFacts,
    wire::{DATAGRAM_MAX, Note, Piece},
};

const LINK: u64 = 0;

/// A pacer with one link, and that link's other end.
struct Rig {
    pacer: Pacer,
    theirs: Channel,
    frames: u32,
}

#[derive(Debug, PartialEq)]
enum Next {
    AtOnce,
    AfterTheNap,
    Later,
}

fn way() -> Path {
    Path::udp(([192, 0, 2, 1], 1).into())
}

impl Rig {
    fn new(now: Instant) -> Self {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let mut pacer = Pacer::new(Shared { meter, bell, throttle, reporter }, 16, 1 << 20, now);
        let path = PathFacts { round_trip: Duration::from_millis(40), packet_max: DATAGRAM_MAX };
        let [ours, theirs] =
            [false, true].map(|it| Channel::new(&[[1; 32], [2; 32]], it, [1 << 16; 3], path, now));
        pacer.add(LINK, (ours, Route::new(way()), Room::new(1 << 16)), []).unwrap();
        pacer.trust(LINK);
        Self { pacer, theirs, frames: 0 }
    }

    /// The other end sends a note, and a frame of Control of this length.
    fn receive(&mut self, len: usize, now: Instant) {
        let (lane, frame, frame_len) = (Lane::Control, self.frames, len as u32);
        let piece = Piece { lane, frame, frame_len, offset: 0, bytes: &vec![0; len] };
        let parts = [Part::Note(Note::default()).to_vec(), Part::Piece(piece).to_vec()].concat();
        let mut packet = self.theirs.write_raw(&parts, now).unwrap().seal();
        let packets = [&mut packet[..]].into_iter();
        Intake(&mut self.pacer).receive(LINK, (&way(), false), packets, Timing::at(now));
        self.frames += 1;
    }

    /// Returns how many batches it has written, and when it wants the next pump.
    fn pump(&mut self, now: Instant, read_until: Instant) -> (usize, Next) {
        let mut out = Vec::new();
        let next = match self.pacer.pump(now, read_until, &mut out) {
            None => Next::AtOnce,
            Some(at) if at <= now => Next::AfterTheNap,
            Some(_) => Next::Later,
        };
        (out.len(), next)
    }
}

#[test]
fn an_acknowledgement_takes_one_pump_and_a_loss_waits_for_a_read() {
    let start = Instant::now();
    let (mut rig, at) = (Rig::new(start), |ms| start + Duration::from_millis(ms));
    rig.pacer.send(LINK, Lane::Control, Default::default());
    assert_eq!(rig.pump(start, start), (1, Next::Later));
    rig.receive(100, at(10));
    assert_eq!(rig.pump(at(70), at(70)), (1, Next::Later));
    assert_eq!(rig.pump(at(900), at(80)), (0, Next::AfterTheNap));
    assert_eq!(rig.pump(at(900), at(900)), (2, Next::Later));
}

#[test]
fn the_downlinks_controller_rests_while_only_messages_come() {
    let senders_after = |len, is_asked| {
        let start = Instant::now();
        let (mut rig, later) = (Rig::new(start), start + Duration::from_secs(10));
        rig.receive(100, later);
        if is_asked {
            rig.pacer.expect(LINK, 1);
        }
        rig.receive(len, later);
        rig.pacer.downlink.senders().count()
    };
    assert_eq!(
        [(100, false), (1_100, false), (100, true)].map(|it| senders_after(it.0, it.1)),
        [0, 1, 1]
    );
}
