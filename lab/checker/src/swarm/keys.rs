//! Compares what peers did with keys to what origins disclosed: promises 2d and 2g.

use patchswarm_trust::{Digest, KeyRelease, Manifest};

use crate::Promise;
use crate::spans::{Time, seconds};
use crate::summary::{KeyId, Keys};
use crate::violation::Breaches;

/// Returns the least time by which any passed block arrived ahead of its key.
///
/// A key crosses a fast network in less than `time_error`, so it may seem to have been accepted
/// that much too early. A block's arrival gets no such allowance.
pub(crate) fn judge(
    manifest: &Manifest,
    keys: &Keys,
    time_error: Time,
    out: &mut Breaches,
) -> Option<Time> {
    for (&(key, secret), &(time, peer)) in &keys.first_accepted {
        let problem = match public_from(keys, key).map(|public| public - time_error) {
            Some(public) if public <= time && is_true(manifest, keys, key, secret) => continue,
            Some(public) if public <= time => "is false",
            _ => "its origin had not disclosed",
        };
        let what = format!("accepted a key {} of chain {} that {problem}", key.1, key.0);
        out.add(Promise::KeysAreTrue, peer, time, what);
    }

    // A tripwire's verdict names the key that is still to come.
    for (&key, &(time, peer)) in &keys.first_pass {
        if public_from(keys, key).is_some_and(|public| time < public - time_error) {
            let what = format!("passed a block before key {} of chain {} was out", key.1, key.0);
            out.add(Promise::KeyWasSecret, peer, time, what);
        }
    }

    let mut margins = Vec::new();
    for (&key, &(arrived, peer)) in &keys.last_arrival {
        let margin = public_from(keys, key).map(|public| public - arrived);
        margins.extend(margin);
        let problem = match margin {
            Some(1..) => continue,
            Some(late) => format!("had been public for {} s when it arrived", seconds(-late)),
            None => "no origin ever disclosed".into(),
        };
        let what =
            format!("passed a block under key {} of chain {}, which {problem}", key.1, key.0);
        out.add(Promise::KeyWasSecret, peer, arrived, what);
    }
    margins.into_iter().min()
}

/// When anyone could first know the key, which any later key of its chain gives away.
fn public_from(keys: &Keys, (chain, index): KeyId) -> Option<Time> {
    let later = keys.disclosed.range((chain, index)..=(chain, u32::MAX));
    later.map(|(_, &((time, _), _))| time).min()
}

fn is_true(manifest: &Manifest, keys: &Keys, (chain, index): KeyId, secret: Digest) -> bool {
    match keys.disclosed.get(&(chain, index)) {
        Some(&(_, disclosed)) => disclosed == secret,
        None => KeyRelease { chain, index, secret: secret.0 }.verify(manifest, None).is_ok(),
    }
}
