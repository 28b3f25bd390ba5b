//! Bounds on the lists in an index.

use std::marker::PhantomData;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// The most patterns of one option.
pub(crate) const PATTERNS_MAX: usize = 4096;

/// Refuses a long list before it is read. An entry takes forty times more room in memory than in an
/// index, and a few compressed bytes could list millions.
pub(super) fn at_most<'de, const MAX: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct List<const MAX: usize, T>(PhantomData<T>);
    impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for List<MAX, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            match items.size_hint() {
                Some(len) if len <= MAX => {
                    std::iter::from_fn(|| items.next_element().transpose()).collect()
                }
                len => Err(de::Error::invalid_length(len.unwrap_or(usize::MAX), &self)),
            }
        }
    }
    deserializer.deserialize_seq(List::<MAX, T>(PhantomData))
}
