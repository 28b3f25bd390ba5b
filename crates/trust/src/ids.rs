//! Fixed-size values: raw bytes on the wire, hexadecimal wherever a person may read them.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::{fmt, str::FromStr};

use rand::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::ParseError;

/// A peer's Ed25519 public key, which is also its endpoint id in the transport.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PeerId(pub [u8; 32]);

/// The hash of a manifest's signed body. Every other signed message names it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PatchId(pub [u8; 32]);

/// The hash of a game's first owner and its product.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GameId(pub [u8; 32]);

/// A BLAKE3 hash or subtree value, or a nonce.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature(pub [u8; 64]);

impl PeerId {
    /// The first eight digits, for logs. Anyone can make a key that shares them.
    pub fn short(&self) -> String {
        hex::encode(&self.0[..4])
    }

    #[inline]
    fn halves(&self) -> (u128, u128) {
        let halves = self.0.as_chunks().0;
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }
}

/// The order of the bytes. Keys are looked up all the time, and this spares each step a call of `memcmp`.
impl Ord for PeerId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.halves().cmp(&other.halves())
    }
}

impl PartialOrd for PeerId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for PeerId {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.halves().hash(state);
    }
}

impl Digest {
    /// The plain BLAKE3 hash of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// A nonce that nobody could have guessed.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(random_bytes(rng))
    }
}

/// Without the line end or the byte order mark that came along from a file.
pub(crate) fn trimmed(text: &str) -> &str {
    text.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}')
}

pub(crate) fn random_bytes(rng: &mut impl CryptoRng) -> [u8; 32] {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Serde's arrays stop at 32 elements, so raw bytes travel as `$parts` arrays of 32.
macro_rules! hex_or_raw {
    ($name:ident, $parts:literal, $expected:literal) => {
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                hex::FromHex::from_hex(trimmed(text))
                    .map(Self)
                    .map_err(|_| ParseError { expected: $expected })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                let mut parts = [[0; 32]; $parts];
                parts.as_flattened_mut().copy_from_slice(&self.0);
                parts.serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
                }
                let parts = <[[u8; 32]; $parts]>::deserialize(deserializer)?;
                parts.as_flattened().try_into().map(Self).map_err(de::Error::custom)
            }
        }
    };
}

hex_or_raw!(PeerId, 1, "a peer's key of 64 hexadecimal digits");
hex_or_raw!(PatchId, 1, "a patch id of 64 hexadecimal digits");
hex_or_raw!(GameId, 1, "a game's id of 64 hexadecimal digits");
hex_or_raw!(Digest, 1, "a hash of 64 hexadecimal digits");
hex_or_raw!(Signature, 2, "a signature of 128 hexadecimal digits");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_raw_on_the_wire_and_hexadecimal_in_json() {
        let signature = Signature(std::array::from_fn(|at| at as u8));
        let wire = postcard::to_stdvec(&signature).unwrap();
        assert_eq!(wire, signature.0);
        assert_eq!(postcard::from_bytes(&wire), Ok(signature));

        let peer = PeerId([0xab; 32]);
        let json = serde_json::to_string(&peer).unwrap();
        assert_eq!(json, format!("\"{}\"", "ab".repeat(32)));
        assert_eq!(serde_json::from_str::<PeerId>(&json).unwrap(), peer);
        assert_eq!(peer.short(), "abababab");
    }

    #[test]
    fn keys_sort_as_their_bytes_do() {
        let keys = (0..32).map(|one| std::array::from_fn(|at| if at == one { 200 } else { 1 }));
        for (a, b) in keys.clone().flat_map(|a| keys.clone().map(move |b| (a, b))) {
            assert_eq!(PeerId(a).cmp(&PeerId(b)), a.cmp(&b));
        }
    }

    #[test]
    fn text_must_be_exactly_the_digits() {
        for text in [String::new(), "ab".repeat(31), "ab".repeat(33), "é".repeat(32)] {
            assert!(text.parse::<Digest>().is_err(), "{text}");
        }
    }
}
