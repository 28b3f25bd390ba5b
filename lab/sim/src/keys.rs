//! The keys of simulated peers, and the hash that stands in for their signatures.
//!
//! Only the holder of a key can have this hash computed for it, because attackers' code cannot
//! reach this module. Whatever does not match the hash goes on to the real Ed25519 check. Every
//! verdict is therefore the one that Ed25519 would give; `tests/launches.rs` compares the two.

use std::sync::LazyLock;

use patchswarm_trust::{Identity, PeerId, Signature, StandIn};
use rand_chacha::ChaCha8Rng;

use crate::Options;

/// A hash of each key, message and signature that Ed25519 has accepted. They are tickets, and each
/// is shown to many peers.
static ACCEPTED: LazyLock<papaya::HashSet<blake3::Hash>> = LazyLock::new(Default::default);

/// Draws a key. A kept run is judged again by another process, which knows only Ed25519.
pub(crate) fn generate(options: &Options, rng: &mut ChaCha8Rng) -> Identity {
    let identity = Identity::generate(rng);
    if options.real_signatures || options.keep.is_some() {
        return identity;
    }
    #[expect(clippy::disallowed_methods, reason = "no simulated peer meets a real one")]
    identity.with_stand_in(StandIn { sign: hash, verify })
}

fn hash(signer: &PeerId, message: &[u8]) -> Signature {
    let half = *blake3::keyed_hash(&signer.0, message).as_bytes();
    Signature(std::array::from_fn(|at| half[at % half.len()]))
}

fn verify(
    signer: &PeerId,
    message: &[u8],
    signature: &Signature,
    ed25519: &dyn Fn() -> bool,
) -> bool {
    let stand_in = hash(signer, message);
    if stand_in == *signature {
        return true;
    }
    let (accepted, whole) =
        (ACCEPTED.pin(), blake3::hash([stand_in.0, signature.0].as_flattened()));
    accepted.contains(&whole) || ed25519().then(|| accepted.insert(whole)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_ed25519_accepted_is_remembered_and_only_for_that_key_and_message() {
        let ([key, other], signature) = ([1, 2].map(|it| PeerId([it; 32])), Signature([3; 64]));
        let holds = |key, message: &[u8], signature, is_true: bool| {
            verify(&key, message, &signature, &|| is_true)
        };
        assert!(!holds(key, b"ticket", signature, false) && holds(key, b"ticket", signature, true));
        assert!(holds(key, b"ticket", signature, false));
        assert!(!holds(other, b"ticket", signature, false) && !holds(key, b"", signature, false));
        assert!(!holds(key, b"ticket", Signature([4; 64]), false));
    }
}
