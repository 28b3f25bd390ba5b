//! A segment makes a few pieces of the new build from a few ranges of the old one, its *reference*.
//!
//! The idea is bsdiff's: recompiled code is the old code with its addresses changed, so a copy need
//! not be exact, and the few bytes that differ are corrected. A segment that would be no shorter
//! than what it makes is stored as it is. docs/spec/formats.md gives the bytes.

use super::{FormatError, ensure};

/// The most that one segment makes, and reads. These bound a player's memory.
pub const MADE_MAX: usize = 8 << 20;
/// See [`MADE_MAX`].
pub const READS_MAX: usize = 24 << 20;

/// Nothing is gained by compressing harder what a quick try shrinks by less than one part in this.
const WORTH_COMPRESSING: usize = 500;

const GARBLED: FormatError = FormatError::Malformed("a segment is garbled");

/// Bytes of the output that are taken from the reference, and then corrected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cover {
    /// Where it starts in the output.
    pub new: usize,
    /// Where it starts in the reference.
    pub old: usize,
    /// Its length.
    pub len: usize,
}

/// Each kind of number has a stream of its own, since like compresses best with like.
#[derive(Default)]
struct Streams {
    /// Before each cover, this many literal bytes.
    literal_lens: Vec<u8>,
    cover_lens: Vec<u8>,
    /// How much further on in the reference a cover starts than if it had continued the last.
    seeks: Vec<u8>,
    /// Pairs of a count of covered bytes that are right, and a count that are corrected.
    runs: Vec<u8>,
    /// Added to the bytes that are corrected.
    corrections: Vec<u8>,
    literals: Vec<u8>,
}

/// `covers` rise through `made` without overlapping. `level` is zstd's.
pub fn encode(made: &[u8], reference: &[u8], covers: &[Cover], level: i32) -> Vec<u8> {
    let mut streams = Streams::default();
    let (mut new_end, mut old_end, mut right) = (0, 0, 0);
    for &Cover { new, old, len } in covers {
        streams.literals.extend(&made[new_end..new]);
        put(&mut streams.literal_lens, (new - new_end) as u64);
        put(&mut streams.cover_lens, len as u64);
        let seek = old as i64 - (old_end + new - new_end) as i64;
        put(&mut streams.seeks, ((seek << 1) ^ (seek >> 63)) as u64);
        let (mut ours, mut theirs) = (&made[new..][..len], &reference[old..][..len]);
        while !ours.is_empty() {
            let same = common_len(ours, theirs);
            let differing = ours[same..].iter().zip(&theirs[same..]).take_while(|(a, b)| a != b);
            let before = streams.corrections.len();
            streams.corrections.extend(differing.map(|(a, b)| a.wrapping_sub(*b)));
            let wrong = streams.corrections.len() - before;
            right += same;
            if wrong > 0 {
                put(&mut streams.runs, std::mem::take(&mut right) as u64);
                put(&mut streams.runs, wrong as u64);
            }
            (ours, theirs) = (&ours[same + wrong..], &theirs[same + wrong..]);
        }
        (new_end, old_end) = (new + len, old + len);
    }
    streams.literals.extend(&made[new_end..]);

    let unpacked: usize = streams.all().iter().map(|stream| stream.len()).sum();
    let mut body = Vec::new();
    streams.all().into_iter().for_each(|stream| pack(&mut body, stream, level));
    if body.len() < made.len() && unpacked <= 2 * made.len() { body } else { made.into() }
}

/// Makes `len` bytes. The caller checks them against the pieces' hashes.
pub fn decode(body: &[u8], reference: &[u8], len: usize) -> Result<Vec<u8>, FormatError> {
    let mut made = Vec::new();
    decode_into(body, reference, len, &mut made).map(|()| made)
}

/// The same, into a buffer that is used again. Fresh memory costs as much as decompressing does.
pub(crate) fn decode_into(
    mut body: &[u8],
    reference: &[u8],
    len: usize,
    made: &mut Vec<u8>,
) -> Result<(), FormatError> {
    ensure(len <= MADE_MAX, "a segment is too long")?;
    made.clear();
    made.reserve_exact(len);
    if body.len() == len {
        made.extend(body);
        return Ok(());
    }
    let (mut streams, mut room) = (Streams::default(), 2 * len);
    let [numbers @ .., _] = streams.all();
    for stream in numbers {
        unpack(&mut body, room, stream)?;
        room -= stream.len();
    }
    // With no covers, the literals are all that it makes.
    let literals = if streams.cover_lens.is_empty() { &mut *made } else { &mut streams.literals };
    unpack(&mut body, room, literals)?;
    ensure(body.is_empty(), "a segment has bytes left over")?;

    let [mut literal_lens, mut cover_lens, mut seeks, runs, corrections, mut literals] =
        streams.all().map(|stream| &stream[..]);
    let mut corrector = Corrector { runs, corrections, right: 0, wrong: 0 };
    let mut old_end = 0_usize;
    while !cover_lens.is_empty() {
        let (literal_len, cover_len) = (take(&mut literal_lens)?, take(&mut cover_lens)?);
        ensure(made.len() + literal_len + cover_len <= len, "a segment makes too much")?;
        made.extend(literals.split_off(..literal_len).ok_or(GARBLED)?);
        let seek = take(&mut seeks)?;
        let seek = (seek >> 1) as isize ^ -((seek & 1) as isize);
        let old = (old_end + literal_len).checked_add_signed(seek).ok_or(GARBLED)?;
        old_end = old + cover_len;
        let start = made.len();
        made.extend(reference.get(old..old_end).ok_or(GARBLED)?);
        corrector.correct(&mut made[start..])?;
    }
    ensure(made.len() + literals.len() == len, "a segment makes the wrong length")?;
    made.extend(literals);
    Ok(())
}

/// How many bytes the two start with alike.
pub(crate) fn common_len(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

impl Streams {
    fn all(&mut self) -> [&mut Vec<u8>; 6] {
        let Self { literal_lens, cover_lens, seeks, runs, corrections, literals } = self;
        [literal_lens, cover_lens, seeks, runs, corrections, literals]
    }
}

/// Goes through the runs, which carry on from one cover to the next.
struct Corrector<'a> {
    runs: &'a [u8],
    corrections: &'a [u8],
    right: usize,
    wrong: usize,
}

impl Corrector<'_> {
    fn correct(&mut self, mut bytes: &mut [u8]) -> Result<(), FormatError> {
        while !bytes.is_empty() {
            if self.right + self.wrong == 0 {
                if self.runs.is_empty() {
                    break;
                }
                (self.right, self.wrong) = (take(&mut self.runs)?, take(&mut self.runs)?);
            }
            let right = self.right.min(bytes.len());
            let wrong = self.wrong.min(bytes.len() - right);
            let corrections = self.corrections.split_off(..wrong).ok_or(GARBLED)?;
            for (byte, correction) in bytes[right..].iter_mut().zip(corrections) {
                *byte = byte.wrapping_add(*correction);
            }
            (self.right, self.wrong) = (self.right - right, self.wrong - wrong);
            bytes = &mut bytes[right + wrong..];
        }
        Ok(())
    }
}

/// Its length, its stored length, and its bytes: compressed, unless the two lengths are equal.
fn pack(body: &mut Vec<u8>, stream: &[u8], level: i32) {
    let compress = |level| zstd::bulk::compress(stream, level).expect("it is all in memory");
    let mut packed = compress(3);
    if packed.len() + stream.len() / WORTH_COMPRESSING < stream.len() && level > 3 {
        packed = compress(level);
    }
    let stored = if packed.len() < stream.len() { &packed } else { stream };
    put(body, stream.len() as u64);
    put(body, stored.len() as u64);
    body.extend(stored);
}

/// `stream` is empty.
fn unpack(body: &mut &[u8], room: usize, stream: &mut Vec<u8>) -> Result<(), FormatError> {
    let (len, stored_len) = (take(body)?, take(body)?);
    let stored = body.split_off(..stored_len).filter(|_| len <= room).ok_or(GARBLED)?;
    stream.reserve_exact(len);
    if len == stored_len {
        stream.extend(stored);
    } else {
        zstd::zstd_safe::decompress(stream, stored).map_err(|_| GARBLED)?;
    }
    if stream.len() == len { Ok(()) } else { Err(GARBLED) }
}

/// Seven bits to a byte, the lowest first.
fn put(stream: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        stream.push(number as u8 | 0x80);
        number >>= 7;
    }
    stream.push(number as u8);
}

/// At most 28 bits, so that no sum of a few can overflow.
fn take(stream: &mut &[u8]) -> Result<usize, FormatError> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *stream.split_off_first().ok_or(GARBLED)?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(GARBLED)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Vec<u8>, Vec<u8>, Vec<u8>) {
        let reference: Vec<u8> = (0..2000_u32).map(|at| (at * at / 7) as u8).collect();
        let mut made = [b"head", &reference[1000..], b"gap", &reference[..900], b"tail"].concat();
        [4, 5, 500, 1003, 1007, 1906].into_iter().for_each(|at| made[at] ^= 0x55);
        let covers =
            [Cover { new: 4, old: 1000, len: 1000 }, Cover { new: 1007, old: 0, len: 900 }];
        (encode(&made, &reference, &covers, 19), reference, made)
    }

    #[test]
    fn inexact_covers_and_literals_come_back() {
        let (body, reference, made) = sample();
        assert!(body.len() < 70, "{}", body.len());
        assert_eq!(decode(&body, &reference, made.len()), Ok(made));
    }

    #[test]
    fn no_damage_causes_a_panic_or_another_length() {
        let (body, reference, made) = sample();
        for at in 0..body.len() {
            assert!(decode(&body[..at], &reference, made.len()).is_err());
            for byte in 0..=255 {
                let mut body = body.clone();
                body[at] = byte;
                let decoded = decode(&body, &reference, made.len());
                assert!(decoded.map_or(true, |decoded| decoded.len() == made.len()));
            }
        }
    }
}
