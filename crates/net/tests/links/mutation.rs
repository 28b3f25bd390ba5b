//! Spoils valid input, so that it gets as far into a parser as it can.

use rand::{RngExt, rngs::StdRng};

/// Bytes that mean something in HTTP, XML or a length.
const TELLING: &[u8] = b"\0\r\n :/<>&=\"A\x7e\x7f\x80\x82\x88\x89\xfe\xff";

/// Makes up to three changes.
pub(crate) fn mutate(rng: &mut StdRng, valid: &[u8]) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let Some(last) = bytes.len().checked_sub(1) else { break };
        let (at, telling) =
            (rng.random_range(0..=last), TELLING[rng.random_range(0..TELLING.len())]);
        let end = rng.random_range(at..=last.min(at + 40));
        match rng.random_range(0..6) {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes[at] = telling,
            2 => _ = bytes.splice(at..at, vec![telling; 1 << rng.random_range(0..8)]),
            3 => _ = bytes.splice(at..at, bytes[at..=end].to_vec()),
            4 => _ = bytes.drain(at..=end),
            _ => bytes[at] = rng.random(),
        }
    }
    bytes
}
