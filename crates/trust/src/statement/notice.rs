//! The kinds of statement that travel as a [`Change::Other`]: its body is a serial, and then the fields.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Change;
use crate::Deadline;

/// The kinds that a peer keeps and passes on: 1 unlocks a release, 2 sets a pace, and 3 lists seeders.
const KINDS: std::ops::RangeInclusive<u32> = 1..=3;

/// So that one of each kind fits a statement's file, beside the longest list of servers.
pub(super) const NOTICE_LEN_MAX: usize = 2048;

/// The fields of one such kind. Of each kind, the statement with the highest serial holds.
pub trait Notice: Serialize + DeserializeOwned {
    /// Its number, which no other type has.
    const KIND: u32;
}

/// Replaces the manifest's deadline, or ends it.
impl Notice for Option<Deadline> {
    const KIND: u32 = Deadline::TAG;
}

impl Change {
    /// Take the `serial` from [`Manifest::next_serial`](crate::Manifest::next_serial).
    pub fn notice<N: Notice>(serial: u64, notice: &N) -> Self {
        let body = postcard::to_stdvec(&(serial, notice)).expect("a notice is plain data");
        Self::Other { kind: N::KIND, body }
    }

    /// The fields, if this is such a notice. A later program may have added more after them.
    pub(crate) fn as_notice<N: Notice>(&self) -> Option<N> {
        match self {
            Self::Other { kind, body } if *kind == N::KIND => {
                postcard::from_bytes::<(u64, N)>(body).ok().map(|(_, notice)| notice)
            }
            _ => None,
        }
    }

    /// What ranks a list of servers, or a notice that peers keep, among those of its kind.
    pub fn serial(&self) -> Option<u64> {
        match self {
            Self::Servers { serial, .. } => Some(*serial),
            Self::Other { kind, body } if KINDS.contains(kind) => postcard::from_bytes(body).ok(),
            _ => None,
        }
    }

    pub(crate) fn is_of_the_kind_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Other { kind, .. }, Self::Other { kind: theirs, .. }) => kind == theirs,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}
