//! What the commands' answers have promised, and whether an update has kept to that.

use std::collections::{BTreeMap, BTreeSet};

use super::stage::{Ended, Updated};

#[derive(Clone, Debug)]
pub(super) enum Order {
    Push { version: u32, channel: &'static str },
    Promote { version: u32, channel: &'static str },
    Withdraw { version: u32 },
    Rollback { channel: &'static str },
    Repair,
    Revoke { keep: Option<u32> },
    Grant,
}

/// What may have lost a confirmed change. No design survives the loss of both.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Loss {
    Store,
    Origin,
}

pub(super) enum Outcome {
    Nothing,
    /// Every origin has given its receipt.
    Confirmed(Order),
    /// The same for a revocation, of the keys that have pushed these versions.
    Revoked(Vec<u32>),
    Installed,
    Refused,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counts {
    pub(super) confirmed_changes: usize,
    pub(super) confirmed_stops: usize,
    pub(super) installs: usize,
    pub(super) refusals: usize,
    restores: usize,
}

#[derive(Default)]
pub(super) struct Model {
    versions: u32,
    /// For each channel, the releases that it may name.
    possible: BTreeMap<&'static str, BTreeSet<u32>>,
    /// The same, by the commands of this round alone.
    of_this_round: BTreeMap<&'static str, BTreeSet<u32>>,
    /// The same, by all commands so far. A rollback chooses among these.
    ever: BTreeMap<&'static str, BTreeSet<u32>>,
    is_rollback_in_this_round: bool,
    is_revocation_in_this_round: bool,
    withdrawn: BTreeSet<u32>,
    /// What granted keys have tried to push.
    revocable: BTreeSet<u32>,
    /// What revoked keys have pushed.
    distrusted: BTreeSet<u32>,
    /// What any revocation has been told to keep.
    kept: BTreeSet<u32>,
    /// Until the next confirmed change.
    loss: Option<Loss>,
    is_loss_in_this_round: bool,
    pub(super) counts: Counts,
}

impl Outcome {
    pub(super) fn of_command(order: &Order, Ended { code, said, of_revoked_keys }: Ended) -> Self {
        // Killed, refused as it stands, cut off, or withdrawn. Anything else is a fault of the program.
        assert!(
            matches!(code, None | Some(0 | 2 | 4 | 5 | 7 | 11)),
            "{order:?} exited with {code:?}"
        );
        let is_confirmed = match order {
            Order::Push { .. } | Order::Promote { .. } => said["state"] == "live",
            Order::Withdraw { .. } | Order::Repair => code == Some(0),
            Order::Revoke { .. } if code == Some(0) => return Self::Revoked(of_revoked_keys),
            Order::Revoke { .. } | Order::Grant => false,
            Order::Rollback { .. } => {
                let version = said["version"].as_str().filter(|_| code == Some(0));
                let withdrawal =
                    version.map(|it| Order::Withdraw { version: it[1..].parse().unwrap() });
                return withdrawal.map_or(Self::Nothing, Self::Confirmed);
            }
        };
        if is_confirmed { Self::Confirmed(order.clone()) } else { Self::Nothing }
    }
}

impl Counts {
    pub(super) fn plus(self, other: &Self) -> Self {
        Self {
            confirmed_changes: self.confirmed_changes + other.confirmed_changes,
            confirmed_stops: self.confirmed_stops + other.confirmed_stops,
            installs: self.installs + other.installs,
            refusals: self.refusals + other.refusals,
            restores: self.restores + other.restores,
        }
    }
}

impl Model {
    pub(super) fn next_push(&mut self, channel: &'static str) -> Order {
        self.versions += 1;
        Order::Push { version: self.versions, channel }
    }

    /// The latest version, or one so many before it.
    pub(super) fn recent_version(&self, back: u32) -> u32 {
        self.versions.saturating_sub(back).max(1)
    }

    /// Notes the loss, unless the other copy may lack a change already.
    pub(super) fn may_lose(&mut self, loss: Loss) -> bool {
        let may = *self.loss.get_or_insert(loss) == loss;
        self.counts.restores += usize::from(may);
        self.is_loss_in_this_round |= may && loss == Loss::Origin;
        may
    }

    pub(super) fn has_lost(&self, loss: Loss) -> bool {
        self.loss == Some(loss)
    }

    /// A promotion may take effect from the moment at which its command starts.
    pub(super) fn begin(&mut self, order: &Order, is_granted: bool) {
        if let Order::Push { version, channel } | Order::Promote { version, channel } = order {
            for releases in [&mut self.possible, &mut self.of_this_round, &mut self.ever] {
                releases.entry(channel).or_default().insert(*version);
            }
        }
        match order {
            Order::Push { version, .. } if is_granted => _ = self.revocable.insert(*version),
            Order::Revoke { keep } => {
                self.kept.extend(keep);
                self.is_revocation_in_this_round = true;
            }
            Order::Rollback { .. } => self.is_rollback_in_this_round = true,
            _ => {}
        }
        // A rollback of any channel may take each other one back too. A revocation does that only from a granted key's release.
        for (&channel, ever) in &self.ever {
            let is_revocable = !self.possible[channel].is_disjoint(&self.revocable);
            if self.is_rollback_in_this_round || (self.is_revocation_in_this_round && is_revocable)
            {
                self.possible.insert(channel, ever.clone());
                self.of_this_round.insert(channel, ever.clone());
            }
        }
    }

    /// An update is held to what was confirmed before its round.
    pub(super) fn judge(&self, channel: &str, updated: &Updated) -> Outcome {
        let Updated { code, before, after, is_confirmed, has_met_a_revoked_key } = *updated;
        // The channel has gone on just as the game was changed. What it has now is judged like any other install.
        let is_overtaken = code == Some(14) && before != after;
        if code != Some(0) && !is_overtaken {
            // A restored store lets a revoked key write again, and an install that knows better refuses that.
            let is_rightly_refused = code == Some(3) && has_met_a_revoked_key;
            assert!(
                matches!(code, Some(7 | 11 | 13)) || is_rightly_refused,
                "an update exited with {code:?}"
            );
            assert_eq!(before, after, "an update that failed has changed the game");
            return Outcome::Refused;
        }
        let version = after.expect("an update exited with 0, and left no game");
        if before == after && !is_confirmed {
            return Outcome::Nothing;
        }
        assert!(!self.withdrawn.contains(&version), "{version} was installed after its withdrawal");
        let is_trusted = !self.distrusted.contains(&version) || self.kept.contains(&version);
        assert!(is_trusted, "{version} was installed after its key's revocation");
        let is_possible = self.possible.get(channel).is_some_and(|it| it.contains(&version));
        assert!(is_possible, "{channel} gave {version}, and not one of {:?}", self.possible);
        if before == after { Outcome::Nothing } else { Outcome::Installed }
    }

    pub(super) fn end_round(&mut self, outcomes: Vec<Outcome>) {
        for outcome in outcomes {
            match outcome {
                Outcome::Confirmed(order) => self.confirm(&order),
                Outcome::Revoked(versions) => {
                    self.confirm(&Order::Revoke { keep: None });
                    self.distrusted.extend(versions);
                }
                Outcome::Installed => self.counts.installs += 1,
                Outcome::Refused => self.counts.refusals += 1,
                Outcome::Nothing => {}
            }
        }
        (self.of_this_round, self.is_loss_in_this_round, self.is_rollback_in_this_round) =
            Default::default();
        self.is_revocation_in_this_round = false;
    }

    fn confirm(&mut self, order: &Order) {
        self.counts.confirmed_changes += 1;
        self.loss = self.loss.filter(|_| self.is_loss_in_this_round);
        match order {
            Order::Push { channel, .. } | Order::Promote { channel, .. } => {
                self.possible.insert(channel, self.of_this_round[channel].clone());
            }
            Order::Withdraw { version } => {
                self.counts.confirmed_stops += 1;
                self.withdrawn.insert(*version);
            }
            Order::Rollback { .. } | Order::Repair | Order::Revoke { .. } | Order::Grant => {}
        }
    }
}
