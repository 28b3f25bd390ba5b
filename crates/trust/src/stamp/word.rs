//! The release status in a stamp: whether the release stands, and under which ledger.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ChangeId, Ledger, LedgerHead, LedgerId, PatchId};

/// Where the flags lie in the status's first number. They share it with `speaks_for`, so that the stamps
/// of a patch that has no ledger, which every peer forwards, pay nothing for them.
const REPLACED_BIT: u32 = 16;
const LEDGER_BIT: u32 = 17;
const RELEASES_BIT: u32 = 18;

/// An origin's word on whether the release may be installed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Word {
    /// A bit for each origin, by its index, of which the signer says that it knows of no withdrawal and
    /// no later ledger. Zero from one that cannot say so of itself.
    pub speaks_for: u16,
    /// The signer serves this release only as an earlier one, beside another that has replaced it.
    pub is_replaced: bool,
    /// The ledger that the signer holds, if it has one.
    pub ledger: Option<LedgerMark>,
    /// In a game's swarm, each release that the signer holds. These then replace the first two fields.
    pub releases: Vec<ReleaseWord>,
}

/// The start of a release's id. It tells apart the releases of one swarm, all of which the studio has signed.
pub type ReleaseTag = [u8; 8];

/// An origin's word on one release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseWord {
    /// Which release.
    pub release: ReleaseTag,
    /// See [`Word::speaks_for`].
    pub speaks_for: u16,
    /// See [`Word::is_replaced`].
    pub is_replaced: bool,
}

impl PatchId {
    /// How stamps and lists of releases name it.
    pub fn tag(&self) -> ReleaseTag {
        std::array::from_fn(|at| self.0[at])
    }
}

impl Word {
    /// What it says of this release. `None` if the signer does not hold that.
    pub fn on(&self, release: PatchId) -> Option<ReleaseWord> {
        let (release, &Self { speaks_for, is_replaced, .. }) = (release.tag(), self);
        match self.releases.is_empty() {
            true => Some(ReleaseWord { release, speaks_for, is_replaced }),
            false => self.releases.iter().find(|it| it.release == release).copied(),
        }
    }
}

/// How a stamp names a ledger. A renewal leaves it as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerMark {
    /// Binds the ledger's contents.
    pub id: LedgerId,
    /// Lets the holder of a later ledger tell that the signer has nothing new.
    pub change: ChangeId,
}

impl Ledger {
    /// What a stamp must name in order to confirm this ledger.
    pub fn mark(&self) -> LedgerMark {
        LedgerMark { id: self.id(), change: self.change() }
    }
}

impl LedgerHead {
    /// The mark of the ledger that is announced.
    pub fn mark(&self) -> LedgerMark {
        LedgerMark { id: self.id, change: self.change }
    }
}

impl Serialize for Word {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let head = u32::from(self.speaks_for)
            | u32::from(self.is_replaced) << REPLACED_BIT
            | u32::from(self.ledger.is_some()) << LEDGER_BIT
            | u32::from(!self.releases.is_empty()) << RELEASES_BIT;
        let mut fields =
            serializer.serialize_tuple(1 + (head >> LEDGER_BIT).count_ones() as usize)?;
        fields.serialize_element(&head)?;
        self.ledger.iter().try_for_each(|mark| fields.serialize_element(mark))?;
        if !self.releases.is_empty() {
            fields.serialize_element(&self.releases)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Word {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Word", &["head", "ledger", "releases"], WordVisitor)
    }
}

struct WordVisitor;

impl<'de> Visitor<'de> for WordVisitor {
    type Value = Word;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a release's status")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Word, A::Error> {
        let head: u32 = next(&mut fields)?;
        if head >> RELEASES_BIT > 1 {
            return Err(A::Error::custom("a release's status has unknown flags"));
        }
        let flags = [REPLACED_BIT, LEDGER_BIT, RELEASES_BIT];
        let [is_replaced, has_ledger, has_releases] = flags.map(|bit| head >> bit & 1 == 1);
        let ledger = fields.next_element_seed(FieldIf(has_ledger, PhantomData))?.flatten();
        let releases: Option<Vec<_>> =
            fields.next_element_seed(FieldIf(has_releases, PhantomData))?.flatten();
        if releases.as_ref().is_some_and(Vec::is_empty) {
            return Err(A::Error::custom("a status lists no release"));
        }
        Ok(Word {
            speaks_for: head as u16,
            is_replaced,
            ledger,
            releases: releases.unwrap_or_default(),
        })
    }
}

/// Reads a field that has no tag of its own, if the flag has announced one.
struct FieldIf<T>(bool, PhantomData<T>);

impl<'de, T: Deserialize<'de>> DeserializeSeed<'de> for FieldIf<T> {
    type Value = Option<T>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_tuple(self.0.into(), self)
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for FieldIf<T> {
    type Value = Option<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a field of a status")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut field: A) -> Result<Self::Value, A::Error> {
        self.0.then(|| next(&mut field)).transpose()
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a release's status is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_is_read_back_whole_and_has_one_byte_with_no_ledger() {
        let mark = LedgerMark { id: LedgerId([1; 16]), change: ChangeId([2; 16]) };
        for (is_replaced, ledger, len) in
            [(false, None, 1), (true, None, 3), (false, Some(mark), 35)]
        {
            let word = Word { speaks_for: 0b111, is_replaced, ledger, releases: Vec::new() };
            let bytes = postcard::to_stdvec(&word).unwrap();
            assert_eq!((bytes.len(), postcard::from_bytes(&bytes)), (len, Ok(word)));
            assert!(postcard::from_bytes::<Word>(&bytes[..len - 1]).is_err());
        }
    }

    #[test]
    fn unknown_flags_are_refused() {
        let bytes = postcard::to_stdvec(&(1_u32 << (LEDGER_BIT + 1))).unwrap();
        assert!(postcard::from_bytes::<Word>(&bytes).is_err());
    }
}
