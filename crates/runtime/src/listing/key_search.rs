//! Finds the text of a secret key or a token at any place in a file.

use std::io::{self, Read};

use memchr::memmem;
use patchswarm_trust::Identity;

/// How much is read at a time.
const STEP: u64 = 256 << 10;

/// More than the longest key takes in UTF-16, so that one which spans two reads is seen whole.
const OVERLAP: usize = 256;

/// The hexadecimal digits of a key. The prefix alone is no secret: a game that embeds our library has it.
pub(super) const DIGITS: usize = 64;

/// The words that may stand between the prefix and the digits, and tell the kind of secret.
const KINDS: [&[u8]; 2] = [b"unlock:", b"token:"];

/// Whether the bytes have a key or one of these `tokens`, in UTF-8 or in UTF-16 of either order.
pub(super) fn finds_one(mut file: impl Read, tokens: &[String]) -> io::Result<bool> {
    let narrow = Identity::TEXT_PREFIX.as_bytes();
    let wide = widened(narrow);
    // The start of a longer token is enough to tell it by, and fits in the overlap.
    let starts = tokens.iter().map(|it| &it.as_bytes()[..it.len().min(OVERLAP / 2)]);
    let tokens = Vec::from_iter(starts.flat_map(|it| [it.to_vec(), widened(it)]));
    let mut bytes = Vec::with_capacity(OVERLAP + STEP as usize);
    while file.by_ref().take(STEP).read_to_end(&mut bytes)? > 0 {
        for (prefix, width) in [(narrow, 1), (&wide[..], 2)] {
            let after = |at: usize| bytes[at..].iter().copied().step_by(width).skip(narrow.len());
            if memmem::find_iter(&bytes, prefix).any(|at| is_rest_of_a_key(after(at))) {
                return Ok(true);
            }
        }
        if tokens.iter().any(|token| memmem::find(&bytes, token).is_some()) {
            return Ok(true);
        }
        bytes.drain(..bytes.len().saturating_sub(OVERLAP));
    }
    Ok(false)
}

/// ASCII text as it lies within UTF-16 of either order.
fn widened(text: &[u8]) -> Vec<u8> {
    text.iter().flat_map(|&byte| [0, byte]).skip(1).collect()
}

fn is_rest_of_a_key(text: impl Iterator<Item = u8>) -> bool {
    let text = Vec::from_iter(text.take(2 * DIGITS));
    let digits = KINDS.iter().find_map(|it| text.strip_prefix(*it)).unwrap_or(&text).get(..DIGITS);
    digits.is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit))
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::UnlockKey;

    use super::*;

    #[test]
    fn a_key_is_found_in_any_encoding_and_across_reads_but_a_part_of_one_is_not() {
        let tokens = ["5a".repeat(32)];
        let marked = format!("{}token:{}", Identity::TEXT_PREFIX, "6b".repeat(32));
        let keys = [Identity::from_bytes(&[7; 32]).to_text(), UnlockKey([7; 32]).to_text()];
        for text in keys.iter().chain(&tokens).chain([&marked]) {
            let units = || text.trim().encode_utf16();
            let forms: [Vec<u8>; 3] = [
                text.trim().into(),
                units().flat_map(u16::to_le_bytes).collect(),
                units().flat_map(u16::to_be_bytes).collect(),
            ];
            for (key, before) in forms.iter().flat_map(|it| (0..OVERLAP).map(move |n| (it, n))) {
                let file = [&vec![b'x'; STEP as usize - before], &key[..]].concat();
                assert!(finds_one(&file[..], &tokens).unwrap());
                assert!(!finds_one(&file[..file.len() - 2], &tokens).unwrap());
            }
        }
    }
}
