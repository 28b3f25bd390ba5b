//! What a handshake weighs: at least the most that was measured in `journal/opening-a-link.md`.
//!
//! Each end's last flight stands for all that it goes on to send in the link's first seconds.

use crate::time::{MILLISECOND, Nanos};

const CALL_LEN: usize = 1_242;
const ANSWER_LEN: usize = 2_700;
const CONFIRM_LEN: usize = 1_300;
/// A call goes both to the relay and to the callee's address.
const RELAYED_CALL_LEN: usize = CALL_LEN + 1_308;

/// Bytes on the wire.
pub(super) struct Flights {
    pub(super) call: usize,
    pub(super) answer: usize,
    pub(super) confirm: usize,
}

impl Flights {
    pub(super) const DIRECT: Self =
        Self { call: CALL_LEN, answer: ANSWER_LEN, confirm: CONFIRM_LEN };

    /// Through a relay, with hole punching. Packets are repeated until they are answered, so
    /// distance costs bytes. A public caller must first join the relay.
    pub(super) fn relayed(round_trip: Nanos, caller_is_public: bool) -> Self {
        let ms = (round_trip / MILLISECOND) as usize;
        let caller = if caller_is_public { 9_500 + 64 * ms } else { 8_900 + 26 * ms };
        Self { call: RELAYED_CALL_LEN, answer: 6_600 + 21 * ms, confirm: caller - RELAYED_CALL_LEN }
    }
}
