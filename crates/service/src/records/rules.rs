//! The facts by which every server goes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{Date, PeerId, SeederList};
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
    culprits: BTreeMap<PeerId, Conviction>,
    is_by_hand: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Conviction {
    /// The proof's, by which an amnesty finds it.
    date: Option<Date>,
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

impl Ban {
    pub(crate) fn culprits(&self) -> impl Iterator<Item = PeerId> {
        self.culprits.keys().copied()
    }

    fn holds(&self) -> bool {
        self.is_by_hand || self.culprits.values().any(|it| !it.is_lifted)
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
        self.bans.get(id).is_some_and(Ban::holds)
    }

    /// On a proof against this `culprit` with this date, or with none on the operator's word.
    pub(crate) fn ban(
        &mut self,
        id: &AccountId,
        culprit: Option<(PeerId, Option<Date>)>,
        now_ms: u64,
    ) {
        let ban = self.bans.entry(id.clone()).or_default();
        let was_banned = ban.holds();
        match culprit {
            Some((key, date)) => {
                _ = ban.culprits.entry(key).or_insert(Conviction { date, is_lifted: false })
            }
            None => ban.is_by_hand = true,
        }
        if ban.holds() && !was_banned {
            ban.at_ms = now_ms;
        }
    }

    pub(crate) fn unban(&mut self, id: &AccountId) {
        if let Some(ban) = self.bans.get_mut(id) {
            ban.is_by_hand = false;
            ban.culprits.values_mut().for_each(|it| it.is_lifted = true);
        }
    }

    /// Whether any proof that has been acted on `is_void`.
    pub(crate) fn has_proofs(&self, is_void: impl Fn(Option<Date>) -> bool) -> bool {
        self.bans.values().flat_map(|it| it.culprits.values()).any(|it| is_void(it.date))
    }

    /// Forgets those proofs. A ban that rested only on them ends, and their culprits can be banned anew.
    pub(crate) fn forget_proofs(&mut self, is_void: impl Fn(Option<Date>) -> bool) {
        self.bans.retain(|_, ban| {
            ban.culprits.retain(|_, it| !is_void(it.date));
            ban.is_by_hand || !ban.culprits.is_empty()
        });
    }

    /// Those that hold, the latest first.
    pub(crate) fn bans(&self) -> Vec<(&AccountId, &Ban)> {
        let mut bans = Vec::from_iter(self.bans.iter().filter(|(_, it)| it.holds()));
        bans.sort_by_key(|(_, it)| Reverse(it.at_ms));
        bans
    }

    /// Every key whose proof has been acted on.
    pub(crate) fn culprits(&self) -> BTreeSet<PeerId> {
        self.bans.values().flat_map(Ban::culprits).collect()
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
        let (id, [first, second]) =
            (rules.id_of("ann"), [1, 2].map(|it| Some((PeerId([it; 32]), None))));
        rules.ban(&id, first, 1);
        assert_eq!(rules.barred(), [SeederList::mark_of(&id.0)]);
        rules.unban(&id);
        rules.ban(&id, first, 2);
        assert!(!rules.is_banned(&id) && rules.barred().is_empty());
        rules.ban(&id, second, 3);
        assert!(rules.is_banned(&id) && !rules.is_banned(&rules.id_of("Ann")));
    }

    #[test]
    fn an_amnesty_ends_only_the_bans_that_rest_on_its_proofs() {
        let mut rules = Rules::new(None);
        let ids = ["framed", "forgiven", "forger", "cheat"].map(|it| rules.id_of(it));
        let proof = |key, date| Some((PeerId([key; 32]), Some(Date(date))));
        let is_void = |date| date == Some(Date(2));
        rules.ban(&ids[1], proof(10, 1), 1);
        rules.unban(&ids[1]);
        rules.ban(&ids[2], proof(11, 1), 1);
        (0..).zip(&ids).for_each(|(key, id)| rules.ban(id, proof(key, 2), 2));
        rules.ban(&ids[3], None, 3);
        assert!(rules.has_proofs(is_void));
        rules.forget_proofs(is_void);
        assert!(!rules.has_proofs(is_void));
        assert_eq!(ids.each_ref().map(|it| rules.is_banned(it)), [false, false, true, true]);
        rules.ban(&ids[0], proof(0, 3), 4);
        assert!(rules.is_banned(&ids[0]));
    }

    #[test]
    fn an_operators_least_speed_holds_until_the_settings_change() {
        let mut rules = Rules::new(None);
        rules.set_least_kbit(Some(0), 50);
        assert_eq!([50, 60].map(|it| rules.least_kbit(it)), [0, 60]);
    }
}
