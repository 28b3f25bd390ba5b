//! The URL that gave a manifest, in a form that may be kept in the game's folder.

use std::path::{Path, PathBuf};

use patchswarm_runtime::{Options, is_url};
use patchswarm_trust::{Digest, WebUrl};
use serde::{Deserialize, Serialize};

const SALT_CONTEXT: &str = "patchswarm kept manifest salt";
const MASK_CONTEXT: &str = "patchswarm kept manifest mask";

/// Where a manifest came from. A URL may hold a password or a token, and a game's folder may be
/// read by anyone, or lie on a disk that has no modes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WebPlace {
    /// The hash of the URL that was given, without its login and its query. Earlier programs hashed all of it.
    given: Digest,
    /// Where that led, and so where a withdrawal may lie.
    led_to: LedTo,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum LedTo {
    Itself,
    /// Only earlier programs write this: so many bytes of the given URL, then these.
    Plain(usize, String),
    /// Readable only with the given URL, with which anyone could have asked for it.
    Masked {
        salt: [u8; 32],
        url: Vec<u8>,
    },
}

impl WebPlace {
    /// For a manifest that was given as a file, or in memory.
    pub(super) const NOWHERE: Self = Self { given: Digest([0; 32]), led_to: LedTo::Itself };

    pub(crate) fn of(options: &Options) -> Option<Self> {
        let (given, found) = match options.manifest.followed() {
            // Even as a file, a channel may have expired or gone on by the next run.
            Some(followed) => (&followed.location, followed.manifest_at.last()),
            None => (options.location.as_ref().filter(|it| is_url(it))?, options.found_at.as_ref()),
        };
        let (given, found) = (given.to_str()?, found.and_then(|it| it.to_str()));
        let led_to = found.map_or(LedTo::Itself, |found| {
            // No two URLs get the same mask.
            let salt = salt_of(given, found);
            LedTo::Masked { salt, url: masked(found.as_bytes(), given, &salt) }
        });
        Some(Self { given: lasting_hash(given), led_to })
    }

    pub(super) fn is_at(&self, location: &Path) -> bool {
        let hashes = |it: &str| [lasting_hash(it), Digest::of(it.as_bytes())];
        location.to_str().is_some_and(|it| hashes(it).contains(&self.given))
    }

    pub(super) fn found_at(&self, location: &Path) -> Option<PathBuf> {
        let given = location.to_str()?;
        Some(match &self.led_to {
            LedTo::Itself => return None,
            LedTo::Plain(shared, rest) => [given.get(..*shared)?, rest].concat().into(),
            LedTo::Masked { salt, url } => {
                // Another token does not lift the mask.
                let found = String::from_utf8(masked(url, given, salt)).ok();
                found.filter(|it| salt_of(given, it) == *salt)?.into()
            }
        })
    }
}

/// A launcher may have a new token or password at each start.
fn lasting_hash(location: &str) -> Digest {
    let url = WebUrl::parse(location).map(|it| it.bare().to_string());
    Digest::of(url.as_deref().unwrap_or(location).as_bytes())
}

fn salt_of(given: &str, found: &str) -> [u8; 32] {
    blake3::derive_key(SALT_CONTEXT, [given, found].concat().as_bytes())
}

/// Its own inverse.
fn masked(bytes: &[u8], given: &str, salt: &[u8; 32]) -> Vec<u8> {
    let (mut hasher, mut mask) = (blake3::Hasher::new_derive_key(MASK_CONTEXT), bytes.to_vec());
    hasher.update(salt).update(given.as_bytes()).finalize_xof().fill(&mut mask);
    bytes.iter().zip(mask).map(|(byte, mask)| byte ^ mask).collect()
}
