//! Secret keys, and the one place where signatures are made and checked.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use rand::CryptoRng;

use crate::domain::Message;
use crate::ids::random_bytes;
use crate::{ParseError, PeerId, Signature, VerifyError};

/// Starts a key file, so that a public key is never taken for a secret one or the reverse.
const KEY_FILE_PREFIX: &str = "patchswarm-secret-key:";

/// What stands between the digits and their check. The format's number comes after the digits, so that every
/// secret key begins alike and one search of a build finds them all.
const CHECK_MARK: &str = ":format-3:";
/// That of a derived key from an earlier program, which has no check.
const UNCHECKED_MARK: &str = ":format-2";
/// What stands before the id of a derived key's source.
const DERIVED_MARK: &str = ":derived-from:";

/// An Ed25519 secret key: a peer's, an origin's, the publisher's or the admission key.
#[derive(Clone)]
pub struct Identity {
    key: SigningKey,
    #[cfg(feature = "stand-in-signatures")]
    stand_in: Option<crate::stand_in::StandIn>,
}

impl Identity {
    /// How every key file begins.
    pub const TEXT_PREFIX: &str = KEY_FILE_PREFIX;

    /// Draws a new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(&random_bytes(rng))
    }

    /// The key with this RFC 8032 seed.
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self {
            key: SigningKey::from_bytes(secret),
            #[cfg(feature = "stand-in-signatures")]
            stand_in: None,
        }
    }

    /// For the simulator: this key signs with `scheme`, and **the whole process** from now on
    /// accepts that scheme's signatures as well as Ed25519's.
    #[cfg(feature = "stand-in-signatures")]
    pub fn with_stand_in(self, scheme: crate::stand_in::StandIn) -> Self {
        Self { stand_in: Some(crate::stand_in::adopt(scheme)), ..self }
    }

    /// The secret seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    /// The public key.
    pub fn id(&self) -> PeerId {
        PeerId(self.key.verifying_key().to_bytes())
    }

    /// The contents of a key file: one secret line.
    pub fn to_text(&self) -> String {
        format!("{KEY_FILE_PREFIX}{}\n", hex::encode(self.to_bytes()))
    }

    /// The same, with the start of the public key, by which damage shows. Any digits at all are some key.
    pub fn to_checked_text(&self) -> String {
        format!("{}{CHECK_MARK}{}\n", self.to_text().trim_end(), self.check())
    }

    fn check(&self) -> String {
        format!("{:.16}", self.id())
    }

    /// The same for a key that the holder of the `source` key can work out.
    pub fn to_text_derived_from(&self, source: PeerId) -> String {
        format!("{}{DERIVED_MARK}{source}\n", self.to_checked_text().trim_end())
    }

    /// The source that such a file names.
    pub fn derived_from(text: &str) -> Option<PeerId> {
        split_mark(text).1
    }

    /// Reads a key file, whatever white space an editor left around the line.
    pub fn from_text(text: &str) -> Result<Self, ParseError> {
        let (line, source) = split_mark(text);
        let line = line.strip_suffix(UNCHECKED_MARK).filter(|_| source.is_some()).unwrap_or(line);
        let (line, check) =
            line.split_once(CHECK_MARK).map_or((line, None), |it| (it.0, Some(it.1)));
        let key = line
            .strip_prefix(KEY_FILE_PREFIX)
            .and_then(|digits| hex::FromHex::from_hex(digits).ok())
            .map(|secret| Self::from_bytes(&secret))
            .ok_or(ParseError { expected: "`patchswarm-secret-key:` and 64 hexadecimal digits" })?;
        let is_sound = check.is_none_or(|it| it.eq_ignore_ascii_case(&key.check()));
        is_sound
            .then_some(key)
            .ok_or(ParseError { expected: "digits that match their check, but the key is damaged" })
    }

    pub(crate) fn sign(&self, message: &Message) -> Signature {
        #[cfg(feature = "stand-in-signatures")]
        if let Some(scheme) = self.stand_in {
            crate::stand_in::count_one_made();
            return (scheme.sign)(&self.id(), message.as_bytes());
        }
        self.sign_with_ed25519(message)
    }

    /// For a signature whose bytes decide something, so that no stand-in would do.
    pub(crate) fn sign_with_ed25519(&self, message: &Message) -> Signature {
        #[cfg(feature = "stand-in-signatures")]
        crate::stand_in::count_one_made();
        Signature(self.key.sign(message.as_bytes()).to_bytes())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({})", self.id())
    }
}

impl PeerId {
    /// Strict, because under a key of small order one signature fits any message: its owner
    /// could disown a bad block, and anyone could sign in its name.
    pub(crate) fn verify(
        &self,
        message: &Message,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let holds = || {
            let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
            VerifyingKey::from_bytes(&self.0)
                .is_ok_and(|key| key.verify_strict(message.as_bytes(), &signature).is_ok())
        };
        #[cfg(feature = "stand-in-signatures")]
        if let Some(holds) = crate::stand_in::verdict(self, message.as_bytes(), signature, &holds) {
            return holds.then_some(()).ok_or(VerifyError::Signature);
        }
        holds().then_some(()).ok_or(VerifyError::Signature)
    }
}

/// A key file's line without its mark, and the key that the mark names.
fn split_mark(text: &str) -> (&str, Option<PeerId>) {
    let line = crate::ids::trimmed(text);
    let marked = line
        .split_once(DERIVED_MARK)
        .and_then(|(key, source)| Some((key, Some(source.parse().ok()?))));
    marked.unwrap_or((line, None))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{identity, rng};

    #[test]
    fn key_files_round_trip_and_a_public_key_is_not_one() {
        let identity = Identity::generate(&mut rng(0));
        let edited = identity.to_text().replace('\n', "\r\n");
        assert_eq!(Identity::from_text(&edited).unwrap().id(), identity.id());
        assert!(Identity::from_text(&identity.id().to_string()).is_err());
        assert!(Identity::from_text(&identity.to_text()[..80]).is_err());
    }

    #[test]
    fn all_formats_of_a_key_file_give_the_same_key_and_a_derived_one_names_its_source() {
        let (first, source) =
            (format!("patchswarm-secret-key:{}", "ab".repeat(32)), identity(1).id());
        let second = format!("{first}:format-2:derived-from:{source}\n");
        let key = Identity::from_text(&first).unwrap();
        let third = format!("{first}:format-3:{:.16}:derived-from:{source}\n", key.id());
        assert_eq!(key.to_text_derived_from(source), third);
        for text in [&second, &third, &key.to_checked_text()] {
            assert_eq!(Identity::from_text(text).unwrap().id(), key.id());
        }
        assert_eq!(Identity::derived_from(&third), Some(source));
        assert!(Identity::from_text(&third.replacen("abab", "abac", 1)).is_err());
        assert_eq!([&first, &second].map(|it| Identity::derived_from(it)), [None, Some(source)]);
    }

    #[test]
    fn debug_output_hides_the_secret() {
        let identity = identity(0xab);
        assert_eq!(format!("{identity:?}"), format!("Identity({})", identity.id()));
    }

    #[test]
    fn a_key_of_small_order_signs_nothing() {
        let mut neutral = [0; 64];
        neutral[0] = 1;
        let key = PeerId(*neutral.first_chunk().unwrap());
        let message = Message::manifest(b"anything");

        let lax = ed25519_dalek::Verifier::verify(
            &VerifyingKey::from_bytes(&key.0).unwrap(),
            message.as_bytes(),
            &ed25519_dalek::Signature::from_bytes(&neutral),
        );
        assert!(lax.is_ok(), "this is the forgery that strict checking stops");
        assert_eq!(key.verify(&message, &Signature(neutral)), Err(VerifyError::Signature));
    }
}
