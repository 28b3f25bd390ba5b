//! The facts by which every server goes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{PeerId, SeederList};
use serde::{Deserialize, Serialize};

/// What a ticket calls its holder, in hexadecimal digits. Other peers see it, so it hides the account's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AccountId(#[serde(with = "hex")] pub(crate) Vec<u8>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rules {
    #[serde(with = "hex")]
    pub(super) salt: [u8; 32],
    bans: BTreeMap<AccountId, Ban>,
    least_speed: Option<LeastSpeed>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Ban {
    pub(crate) at_ms: u64,
    /// The keys that proofs have convicted. They stay after an unban, so that the same proofs ban nobody again.
    pub(crate) culprits: BTreeSet<PeerId>,
    is_lifted: bool,
}

/// The operator's, in kbit/s.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LeastSpeed {
    kbit: u32,
    /// It holds only while the settings say this, or a later edit of them would do nothing.
    in_place_of: u32,
}

impl AccountId {
    const LEN: usize = 16;

    /// A seeder is an account of its own, so that one can be revoked.
    pub(crate) fn of_seeder(key: &PeerId) -> Self {
        Self(key.0[..Self::LEN].into())
    }
}

impl Rules {
    pub(super) fn new(salt: Option<[u8; 32]>) -> Self {
        Self { salt: salt.unwrap_or_else(rand::random), bans: BTreeMap::new(), least_speed: None }
    }

    pub(crate) fn id_of(&self, account: &str) -> AccountId {
        AccountId(
            blake3::keyed_hash(&self.salt, account.as_bytes()).as_bytes()[..AccountId::LEN].into(),
        )
    }

    pub(crate) fn is_banned(&self, id: &AccountId) -> bool {
        self.bans.get(id).is_some_and(|it| !it.is_lifted)
    }

    /// On a proof against this `culprit`, or with none on the operator's word.
    pub(crate) fn ban(&mut self, id: &AccountId, culprit: Option<PeerId>, now_ms: u64) {
        let was_banned = self.is_banned(id);
        let ban = self.bans.entry(id.clone()).or_default();
        if culprit.is_none_or(|it| ban.culprits.insert(it)) && !was_banned {
            (ban.at_ms, ban.is_lifted) = (now_ms, false);
        }
    }

    pub(crate) fn unban(&mut self, id: &AccountId) {
        self.bans.entry(id.clone()).and_modify(|it| it.is_lifted = true);
    }

    /// Those that hold, the latest first.
    pub(crate) fn bans(&self) -> Vec<(&AccountId, &Ban)> {
        let mut bans = Vec::from_iter(self.bans.iter().filter(|(_, it)| !it.is_lifted));
        bans.sort_by_key(|(_, it)| Reverse(it.at_ms));
        bans
    }

    /// Every key whose proof has been acted on.
    pub(crate) fn culprits(&self) -> BTreeSet<PeerId> {
        self.bans.values().flat_map(|it| it.culprits.iter().copied()).collect()
    }

    /// What the list of seeders bars.
    pub(crate) fn barred(&self) -> Vec<[u8; 8]> {
        self.bans()
            .iter()
            .take(SeederList::BARRED_MAX)
            .map(|(id, _)| SeederList::mark_of(&id.0))
            .collect()
    }

    /// The least speed in kbit/s, at a server whose settings give `configured`.
    pub(crate) fn least_kbit(&self, configured: u32) -> u32 {
        self.least_speed.filter(|it| it.in_place_of == configured).map_or(configured, |it| it.kbit)
    }

    /// `None` goes back to the settings.
    pub(crate) fn set_least_kbit(&mut self, kbit: Option<u32>, configured: u32) {
        self.least_speed = kbit.map(|kbit| LeastSpeed { kbit, in_place_of: configured });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_proof_undoes_an_unban() {
        let mut rules = Rules::new(None);
        let (id, [first, second]) = (rules.id_of("ann"), [1, 2].map(|it| Some(PeerId([it; 32]))));
        rules.ban(&id, first, 1);
        assert_eq!(rules.barred(), [SeederList::mark_of(&id.0)]);
        rules.unban(&id);
        rules.ban(&id, first, 2);
        assert!(!rules.is_banned(&id) && rules.barred().is_empty());
        rules.ban(&id, second, 3);
        assert!(rules.is_banned(&id) && !rules.is_banned(&rules.id_of("Ann")));
    }

    #[test]
    fn an_operators_least_speed_holds_until_the_settings_change() {
        let mut rules = Rules::new(None);
        rules.set_least_kbit(Some(0), 50);
        assert_eq!([50, 60].map(|it| rules.least_kbit(it)), [0, 60]);
    }
}
