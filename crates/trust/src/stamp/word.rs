//! What a stamp says of the release itself.

use std::fmt;

use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Channel;
use crate::domain::Derive;

/// The most channels of one product that a stamp tells of.
pub const GRANTS_MAX: usize = 255;

/// Where the flags and the count of grants lie in a word's first number. They share it with
/// `speaks_for`, so that the stamps of a patch that has no channel, which every peer forwards, pay nothing.
const REPLACED_BIT: u32 = 16;
const COUNT_SHIFT: u32 = 17;

/// An origin's word on whether the release may be installed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Word {
    /// A bit for each origin, by its index, of which the signer says that it knows of no withdrawal.
    /// Zero from one that cannot say so of itself.
    pub speaks_for: u16,
    /// The signer serves this release only as an earlier one, beside another that has replaced it.
    pub is_replaced: bool,
    /// The newest grant that the signer has of each channel that it follows. At most [`GRANTS_MAX`].
    pub grants: Vec<GrantMark>,
}

/// Tells one grant of a channel from any other, and shows none of its places. A renewal leaves it as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantMark {
    /// A hash of the channel's product.
    pub product: [u8; 4],
    /// A hash of its name.
    pub name: [u8; 4],
    /// A hash of its product, name and id.
    pub channel: [u8; 8],
    /// A hash of the grant and of its keys.
    pub grant: [u8; 16],
    /// A hash of the live release's id.
    pub live: [u8; 4],
    /// The grant's serial.
    pub serial: u64,
}

impl GrantMark {
    /// The mark of this channel's grant.
    pub fn of(channel: &Channel) -> Self {
        let grant = channel.grant();
        Self {
            product: short_hash(&grant.product),
            name: short_hash(&grant.name),
            channel: short_hash(&(&grant.product, &grant.name, channel.id())),
            grant: short_hash(&(channel.lineage(), grant)),
            live: short_hash(&channel.live().patch),
            serial: grant.serial,
        }
    }

    /// Whether it is of a channel with this name.
    pub fn is_named(&self, name: &str) -> bool {
        self.name == short_hash(&name)
    }

    /// Whether this release is live in it.
    pub fn has_live(&self, patch: crate::PatchId) -> bool {
        self.live == short_hash(&patch)
    }

    /// Whether this grant may be a stale copy of a channel that has had another id since. None of those
    /// that are `known` has its id, and a namesake has been promoted to another release after it.
    pub fn may_be_stale<'a>(&self, known: impl IntoIterator<Item = &'a Self>) -> bool {
        let named = Vec::from_iter(
            known.into_iter().filter(|it| (it.product, it.name) == (self.product, self.name)),
        );
        named.iter().all(|it| it.channel != self.channel)
            && named.iter().any(|it| it.serial > self.serial && it.live != self.live)
    }
}

fn short_hash<const LEN: usize>(fields: &impl Serialize) -> [u8; LEN] {
    let bytes = postcard::to_stdvec(fields).expect("a channel is plain data");
    *Derive::GrantMark.hash(&[&bytes]).first_chunk().expect("it is shorter than a hash")
}

impl Serialize for Word {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let head = u32::from(self.speaks_for)
            | u32::from(self.is_replaced) << REPLACED_BIT
            | (self.grants.len() as u32) << COUNT_SHIFT;
        let mut fields = serializer.serialize_tuple(1 + self.grants.len())?;
        fields.serialize_element(&head)?;
        self.grants.iter().try_for_each(|mark| fields.serialize_element(mark))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Word {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Word", &["head", "grants"], WordVisitor)
    }
}

struct WordVisitor;

impl<'de> Visitor<'de> for WordVisitor {
    type Value = Word;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an origin's word with at most {GRANTS_MAX} grants")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Word, A::Error> {
        let head: u32 = next(&mut fields)?;
        let count = (head >> COUNT_SHIFT) as usize;
        if count > GRANTS_MAX {
            return Err(A::Error::invalid_length(count, &self));
        }
        let grants = fields.next_element_seed(Marks(count))?.unwrap_or_default();
        let is_replaced = head >> REPLACED_BIT & 1 == 1;
        Ok(Word { speaks_for: head as u16, is_replaced, grants })
    }
}

/// Reads so many marks, which have no count of their own.
struct Marks(usize);

impl<'de> DeserializeSeed<'de> for Marks {
    type Value = Vec<GrantMark>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_tuple(self.0, self)
    }
}

impl<'de> Visitor<'de> for Marks {
    type Value = Vec<GrantMark>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} marks", self.0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut marks: A) -> Result<Self::Value, A::Error> {
        (0..self.0).map(|_| next(&mut marks)).collect()
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("an origin's word is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_is_read_back_whole_unless_it_has_too_many_grants() {
        for count in [0, 1, GRANTS_MAX, GRANTS_MAX + 1] {
            let grants = vec![
                GrantMark {
                    product: [3; 4],
                    name: [4; 4],
                    channel: [1; 8],
                    grant: [2; 16],
                    live: [5; 4],
                    serial: 6
                };
                count
            ];
            let word = Word { speaks_for: u16::MAX, is_replaced: count == 1, grants };
            let read = postcard::from_bytes(&postcard::to_stdvec(&word).unwrap()).ok();
            assert_eq!(read, (count <= GRANTS_MAX).then_some(word));
        }
    }
}
