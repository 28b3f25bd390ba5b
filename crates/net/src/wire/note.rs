//! What the two ends' rate controllers tell each other. A note is never sent again: one that
//! had waited for that would look as if it had stood in a queue.

use bytes::{Buf, BufMut, Bytes};
use patchswarm_pacing::Cap;

use super::PACKET_PAYLOAD;

const HAS_ECHO: u8 = 1;
const WANTS_ECHO: u8 = 2;
const HAS_CAP: u8 = 4;
const WANTS_MARKS: u8 = 8;

/// Tells the other end the time, and what we have seen of its packets.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Note {
    /// When it was sent: wrapping microseconds on the sender's monotonic clock.
    pub sent: u32,
    /// Milliseconds that the sender expects it to wait in the sender's own uplink.
    pub own_queue: u8,
    /// News of a note that went the other way.
    pub echo: Option<Echo>,
    /// Asks for an echo without waiting for other traffic to carry it.
    pub wants_echo: bool,
    /// How fast the other end may send Bulk from now on, if there is a limit.
    pub cap: Option<Cap>,
    /// Whether the other end should let routers mark its packets of Bulk with ECN.
    pub wants_marks: bool,
}

/// Tells a sender how long one of its notes stood in queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// That note's [`Note::sent`].
    pub sent: u32,
    /// Microseconds by which it was slower than the fastest recent note.
    pub excess: u32,
}

impl Note {
    /// Its bytes.
    pub fn encode(&self) -> Bytes {
        let flag = |present: bool, flag: u8| if present { flag } else { 0 };
        let mut out = Vec::with_capacity(22);
        out.put_u8(
            flag(self.echo.is_some(), HAS_ECHO)
                | flag(self.wants_echo, WANTS_ECHO)
                | flag(self.cap.is_some(), HAS_CAP)
                | flag(self.wants_marks, WANTS_MARKS),
        );
        out.put_u32(self.sent);
        out.put_u8(self.own_queue);
        let echo = self.echo.map(|echo| [echo.sent, echo.excess]);
        let cap = self.cap.map(|cap| [cap.rate as u32, cap.burst as u32]);
        [echo, cap].into_iter().flatten().flatten().for_each(|word| out.put_u32(word));
        out.into()
    }

    /// Reads it back; `None` unless it is exactly one note, and any cap lets a packet through.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (flags, sent) = (bytes.try_get_u8().ok()?, bytes.try_get_u32().ok()?);
        let own_queue = bytes.try_get_u8().ok()?;
        let mut pair = |flag: u8| match flags & flag {
            0 => Some(None),
            _ => Some(Some((bytes.try_get_u32().ok()?, bytes.try_get_u32().ok()?))),
        };
        let echo = pair(HAS_ECHO)?.map(|(sent, excess)| Echo { sent, excess });
        let cap =
            pair(HAS_CAP)?.map(|(rate, burst)| Cap { rate: rate.into(), burst: burst.into() });
        let is_valid = bytes.is_empty()
            && flags & !(HAS_ECHO | WANTS_ECHO | HAS_CAP | WANTS_MARKS) == 0
            && cap.is_none_or(|cap| cap.burst >= PACKET_PAYLOAD as f64 && cap.rate >= cap.burst);
        let [wants_echo, wants_marks] = [WANTS_ECHO, WANTS_MARKS].map(|flag| flags & flag != 0);
        is_valid.then_some(Self { sent, own_queue, echo, wants_echo, cap, wants_marks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shape_of_note_round_trips_and_no_prefix_parses() {
        for shape in 0..16 {
            let note = Note {
                sent: 0xdead_beef,
                own_queue: 14,
                echo: (shape & 1 != 0).then_some(Echo { sent: 1, excess: 2 }),
                wants_echo: shape & 2 != 0,
                cap: (shape & 4 != 0).then_some(Cap { rate: 1e6, burst: 6e3 }),
                wants_marks: shape & 8 != 0,
            };
            let bytes = note.encode();
            assert_eq!(Note::decode(&bytes), Some(note));
            assert!((0..bytes.len()).all(|len| Note::decode(&bytes[..len]).is_none()));
        }
    }

    #[test]
    fn unknown_flags_and_caps_that_pass_nothing_are_refused() {
        assert_eq!(Note::decode(&[0x80, 0, 0, 0, 0, 0]), None);
        let note = Note { cap: Some(Cap { rate: 0.0, burst: 6e3 }), ..Note::default() };
        assert_eq!(Note::decode(&note.encode()), None);
    }
}
