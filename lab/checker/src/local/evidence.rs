//! Whom one peer shut out, and the proofs that it kept: its own part of promises 3b and 4b.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{PeerId, Proof};

use super::{Case, Findings};
use crate::Promise;
use crate::life::Life;
use crate::records::Proofs;
use crate::spans::{NEVER, Span, Spans, Time};
use crate::summary::{self, Expulsion};

/// The key intervals in which a proof that a peer says it has verified must be written, for a
/// stranger to verify.
const WRITE_INTERVALS: Time = 2;

/// Those in which it must be synced, which can take a busy disk much longer.
const SYNC_INTERVALS: Time = 16;

/// Whom a peer has expelled or suspended, across all its runs.
pub(super) struct Expulsions<'a> {
    life: &'a Life,
    culprits: BTreeMap<PeerId, File>,
}

/// What a peer has recorded about one culprit.
#[derive(Default)]
struct File {
    /// Each thing that it wrote to its disk, in order, with when the disk held it.
    writes: Vec<(Standing, Spans)>,
    /// From verifying a proof until the process ended.
    verified: Vec<Span>,
    first: Option<Time>,
    reprieves: Vec<Time>,
    vouched: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Suspended,
    Reprieved,
    Expelled,
}

impl<'a> Expulsions<'a> {
    pub(super) fn new(life: &'a Life) -> Self {
        Self { life, culprits: BTreeMap::new() }
    }

    /// A standing outlasts restarts. Only a later one, a wipe or a rollback ends it.
    pub(super) fn write(&mut self, time: Time, culprits: &[PeerId], standing: Standing) {
        for &culprit in culprits {
            let file = self.culprits.entry(culprit).or_default();
            file.first.get_or_insert(time);
            let before = file.standing(time);
            if standing == Standing::Reprieved && before == Some(Standing::Suspended) {
                file.reprieves.push(time);
            }
            if before != Some(standing) && before != Some(Standing::Expelled) {
                file.writes.push((standing, self.life.keeps(time)));
            }
        }
    }

    pub(super) fn verify(&mut self, time: Time, culprit: PeerId) {
        let end = self.life.process_at(time).map_or(time, |process| process.span.until);
        let file = self.culprits.entry(culprit).or_default();
        file.first.get_or_insert(time);
        file.verified.push(Span::new(time, end));
    }

    /// An origin may sign its word only for a proof that it has synced.
    pub(super) fn vouch(&mut self, out: &mut Findings, time: Time, culprits: &[PeerId]) {
        for culprit in culprits {
            match self.culprits.get_mut(culprit) {
                Some(file) if file.standing(time) == Some(Standing::Expelled) => {
                    file.vouched.get_or_insert(time);
                }
                _ => {
                    let what = format!("vouched for {} with no synced proof", culprit.short());
                    out.breach(Promise::ExpulsionHasProof, time, what);
                }
            }
        }
    }

    /// Finds a breach if the peer `did` something with one that it had shut out by `time`.
    pub(super) fn forbid(&self, out: &mut Findings, time: Time, peer: PeerId, did: &str) {
        let Some(file) = self.culprits.get(&peer) else { return };
        if matches!(file.standing(time), Some(Standing::Suspended | Standing::Expelled))
            || file.verified.iter().any(|span| span.contains(time))
        {
            let what = format!("{did} {}, whom it had shut out", peer.short());
            out.breach(Promise::StaysExpelled, time, what);
        }
    }

    /// Verifies the peer's proofs, as a stranger with only the manifests would.
    pub(super) fn finish(self, case: &Case, out: &mut Findings, proofs: Proofs) {
        let convicted = |proofs: Vec<Proof>| -> BTreeSet<PeerId> {
            proofs.iter().filter_map(|proof| case.releases.culprit(proof)).collect()
        };
        let (kept, erased) = (convicted(proofs.kept), convicted(proofs.erased));
        let mut all = BTreeMap::new();
        for (culprit, file) in self.culprits {
            let mut expulsion = file.into_expulsion();
            for held in expulsion.held.iter() {
                let proven = if held.until == NEVER { &kept } else { &erased };
                if !proven.contains(&culprit) {
                    let what = format!("kept no valid proof against {}", culprit.short());
                    out.breach(Promise::ExpulsionHasProof, held.from, what);
                }
            }
            for Span { from, .. } in expulsion.verified.iter() {
                let after = |intervals: Time| from + intervals * case.key_interval();
                let ran_until = self.life.running.lasts_from(from);
                let is_written = kept.contains(&culprit) || erased.contains(&culprit);
                let is_synced = expulsion.held.contains(after(SYNC_INTERVALS));
                if (ran_until > after(WRITE_INTERVALS) && !is_written)
                    || (ran_until > after(SYNC_INTERVALS) && !is_synced)
                {
                    let what = format!("did not keep its proof against {}", culprit.short());
                    out.breach(Promise::ExpulsionHasProof, from, what);
                }
            }
            // A copy of a disk takes time, so it may have caught a proof that came just after.
            if let Some(last) = expulsion.held.iter().last().filter(|_| kept.contains(&culprit)) {
                expulsion.held = expulsion.held.or(&Span::new(last.from, NEVER).into());
            }
            expulsion.suspended = expulsion.suspended.minus(&expulsion.with_proof());
            all.insert(culprit.into(), expulsion);
        }
        out.conduct.expulsions = summary::Expulsions::new(all);
        out.conduct.proofs = kept.union(&erased).map(|&culprit| culprit.into()).collect();
    }
}

impl File {
    fn standing(&self, time: Time) -> Option<Standing> {
        let on_disk = self.writes.iter().rfind(|(_, kept)| kept.contains(time));
        on_disk.map(|&(standing, _)| standing)
    }

    fn into_expulsion(self) -> Expulsion {
        let (mut held, mut suspended) = (Spans::default(), Spans::default());
        for (standing, kept) in &self.writes {
            match standing {
                Standing::Suspended => suspended = suspended.or(kept),
                Standing::Reprieved => suspended = suspended.minus(kept),
                Standing::Expelled => held = held.or(kept),
            }
        }
        let Self { first, reprieves, vouched, .. } = self;
        let verified = self.verified.into_iter().collect();
        Expulsion { first, held, verified, suspended, reprieves, vouched }
    }
}
