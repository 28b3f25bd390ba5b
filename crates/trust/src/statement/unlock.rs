//! The secret that opens a sealed release.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::notice::Notice;
use crate::ParseError;

/// It begins as every key file does, so a build that holds one is refused.
const FILE_PREFIX: &str = "patchswarm-secret-key:unlock:";

/// Drawn at random for one release. It is a secret until the publisher signs it as a [`Notice`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlockKey(pub [u8; 32]);

impl Notice for UnlockKey {
    const KIND: u32 = 1;
}

/// The same notice, with when it was first given. That of an earlier program has only the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unlocking {
    /// What opens the release.
    pub key: UnlockKey,
    /// The Unix time, in milliseconds, by the publisher's clock.
    pub at_ms: u64,
}

impl Notice for Unlocking {
    const KIND: u32 = UnlockKey::KIND;
}

impl UnlockKey {
    /// The contents of its file.
    pub fn to_text(&self) -> String {
        format!("{FILE_PREFIX}{}\n", hex::encode(self.0))
    }

    /// Reads that file, whatever white space an editor left around the line.
    pub fn from_text(text: &str) -> Result<Self, ParseError> {
        let digits = crate::ids::trimmed(text).strip_prefix(FILE_PREFIX);
        let key = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok()).map(Self);
        key.ok_or(ParseError {
            expected: "`patchswarm-secret-key:unlock:` and 64 hexadecimal digits",
        })
    }
}

impl fmt::Debug for UnlockKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("UnlockKey(..)")
    }
}
