//! What the game's channels offer as a launch's hotfixes come out.

use crate::{
    Effect, Hotfix, Peer, Plan, PlannedLedger, Release, Scenario, ScenarioError, Turn, micros,
};

/// How many earlier releases a channel keeps serving, as `push` does by default.
const EARLIER: usize = 2;

/// What the channels say under one ledger.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Offer {
    /// What players get, unless one of the next two is for them.
    pub live: Release,
    /// A release that so many of each hundred players get.
    pub rollout: Option<(Release, u8)>,
    /// A release that only the beta channel names.
    pub beta: Option<Release>,
    /// Those that were live before and are still served, the latest first.
    pub earlier: Vec<Release>,
    /// Those that are withdrawn.
    pub withdrawn: Vec<Release>,
}

impl Offer {
    /// Whether this player may install the release. A rollout's lot is the player's own secret.
    pub fn names(&self, release: Release, player: &Peer) -> bool {
        match self.beta.filter(|_| player.beta) {
            Some(beta) => release == beta,
            None => release == self.live || self.rollout.is_some_and(|(next, _)| next == release),
        }
    }

    /// Whether servers carry the release.
    pub fn serves(&self, release: Release) -> bool {
        let trial = self.rollout.map(|(next, _)| next).or(self.beta);
        release == self.live || trial == Some(release) || self.earlier.contains(&release)
    }

    fn after(&self, release: Release, turn: Turn) -> Self {
        let mut next = Self { rollout: None, beta: None, ..self.clone() };
        match turn {
            Turn::Promotion => {
                next.earlier.insert(0, std::mem::replace(&mut next.live, release));
                next.earlier.truncate(EARLIER);
            }
            Turn::Rollout(percent) => next.rollout = Some((release, percent)),
            Turn::Beta => next.beta = Some(release),
            Turn::Rollback => {
                next.withdrawn.push(release);
                if next.live == release {
                    next.live = next.earlier.remove(0);
                }
            }
        }
        next
    }
}

impl Plan {
    /// The hotfixes' part of [`Plan::later_ledgers`]. Each is in the store from the start.
    pub(crate) fn hotfix_ledgers(&self) -> impl Iterator<Item = PlannedLedger> {
        (1..).zip(&self.hotfixes).flat_map(|(release, hotfix)| {
            hotfix.turns().map(move |(at_s, turn)| PlannedLedger {
                at_us: micros(at_s),
                origins: hotfix.origins,
                store_us: Some(micros(at_s)),
                effect: Effect::Hotfix(release, turn),
            })
        })
    }

    /// What each ledger offers, by its number.
    pub fn offers(&self) -> Vec<Offer> {
        let mut offers = vec![Offer::default()];
        for ledger in self.later_ledgers() {
            let last = offers.last().expect("there is a first");
            offers.push(match ledger.effect {
                Effect::Hotfix(release, turn) => last.after(release, turn),
                _ => last.clone(),
            });
        }
        offers
    }

    /// The release that this one is built on, which is the live one as it comes out.
    pub fn base_of(&self, release: Release) -> Option<Release> {
        let brings_it =
            |it: &PlannedLedger| matches!(it.effect, Effect::Hotfix(its, _) if its == release);
        Some(self.offers()[self.later_ledgers().iter().position(brings_it)?].live)
    }

    /// The new bytes of a hotfix.
    pub fn hotfix_bytes(&self, release: Release) -> u64 {
        (self.hotfixes[release - 1].percent / 100.0 * self.patch_bytes as f64).ceil() as u64
    }
}

impl Scenario {
    /// The same launch with these hotfixes in place of its own, unless there are none.
    pub fn with_hotfixes(mut self, hotfixes: &[Hotfix]) -> Result<Self, ScenarioError> {
        if !hotfixes.is_empty() {
            self.hotfixes = hotfixes.into();
        }
        self.validate().map(|()| self)
    }

    /// The same launch of a game on a channel, in which no hotfix comes out.
    pub fn without_hotfixes(self) -> Self {
        Self { channel: self.has_channel(), hotfixes: Vec::new(), ..self }
    }

    pub(crate) fn has_channel(&self) -> bool {
        self.channel || self.service || !self.hotfixes.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example;

    #[test]
    fn each_turn_changes_what_the_channels_offer() {
        let hotfixes = "[[hotfix]]\nat_s = 1\npercent = 1
            [[hotfix]]\nat_s = 2\npercent = 1\nrollout_percent = 30\ncomplete_s = 3\nrollback_s = 4
            [[hotfix]]\nat_s = 5\npercent = 1\nbeta = true";
        let plan = Plan::draw(&example(hotfixes).parse().unwrap());
        let (player, offers) = (plan.peers[1].clone(), plan.offers());
        let named = |player: &Peer| {
            let of = |offer: &Offer| Vec::from_iter((0..4).filter(|&it| offer.names(it, player)));
            Vec::from_iter(offers.iter().map(of))
        };
        assert_eq!(named(&player), [&[0][..], &[1], &[1, 2], &[2], &[1], &[1]]);
        assert_eq!(named(&Peer { beta: true, ..player })[5], [3]);
        assert_eq!((&offers[3].earlier[..], &offers[5].earlier[..]), (&[1, 0][..], &[0][..]));
        assert_eq!(offers[5].withdrawn, [2]);
        assert_eq!([0, 1, 2, 3].map(|it| plan.base_of(it)), [None, Some(0), Some(1), Some(1)]);
    }
}
