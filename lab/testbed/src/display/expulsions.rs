//! How far the news of each culprit has spread.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_scenario::PeerIndex;
use patchswarm_trust::PeerId;

use crate::process::News;

#[derive(Default)]
pub(super) struct Expulsions {
    running_honest: BTreeSet<PeerIndex>,
    all: BTreeMap<PeerId, Expulsion>,
}

struct Expulsion {
    first_us: u64,
    latest_us: u64,
    /// Honest peers that ran when it began, still do, and have not acted yet.
    unaware: BTreeSet<PeerIndex>,
    aware: usize,
    announced: bool,
}

impl Expulsions {
    pub(super) fn started(&mut self, honest: PeerIndex) {
        self.running_honest.insert(honest);
    }

    pub(super) fn ended(&mut self, peer: PeerIndex) {
        self.running_honest.remove(&peer);
        self.all.values_mut().for_each(|it| _ = it.unaware.remove(&peer));
    }

    /// An honest peer has printed this. Returns the culprits that nobody had shut out before.
    ///
    /// A suspension counts, as it does for promise 4: the proof may follow minutes later.
    pub(super) fn hear(&mut self, by: PeerIndex, news: &News, now_us: u64) -> Vec<PeerId> {
        let culprits = match news {
            News::Expelled { culprit } => std::slice::from_ref(culprit),
            News::Suspended { culprits } => culprits,
            _ => &[],
        };
        let mut caught = Vec::new();
        for &culprit in culprits {
            let expulsion = self.all.entry(culprit).or_insert_with(|| {
                caught.push(culprit);
                let (first_us, latest_us, unaware) = (now_us, now_us, self.running_honest.clone());
                Expulsion { first_us, latest_us, unaware, aware: 0, announced: false }
            });
            if expulsion.unaware.remove(&by) {
                (expulsion.aware, expulsion.latest_us) = (expulsion.aware + 1, now_us);
            }
        }
        caught
    }

    pub(super) fn count(&self) -> usize {
        self.all.len()
    }

    /// The culprits that everyone has shut out since the last call: by how many, in how many µs.
    pub(super) fn take_complete(&mut self) -> Vec<(PeerId, usize, u64)> {
        let complete = self.all.iter_mut().filter(|(_, it)| it.unaware.is_empty() && !it.announced);
        let announce = |(&culprit, it): (&PeerId, &mut Expulsion)| {
            it.announced = true;
            (culprit, it.aware, it.latest_us - it.first_us)
        };
        complete.map(announce).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_has_shut_a_culprit_out_from_when_it_suspends_it() {
        let (mut expulsions, culprit) = (Expulsions::default(), PeerId([7; 32]));
        (0..2).for_each(|peer| expulsions.started(peer));
        assert_eq!(expulsions.hear(0, &News::Expelled { culprit }, 10), [culprit]);
        assert_eq!(expulsions.hear(1, &News::Suspended { culprits: vec![culprit] }, 30), []);
        expulsions.hear(1, &News::Expelled { culprit }, 90_000_000);
        assert_eq!(expulsions.take_complete(), [(culprit, 2, 20)]);
    }
}
