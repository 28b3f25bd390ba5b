//! The facts by which every server goes. They only move forward: any two copies [merge](Rules::merge) into one that has
//! the later word on each account, so no earlier copy and no late write undoes anything.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{Date, PeerId, SeederList};
use serde::{Deserialize, Serialize};

/// What a ticket calls its holder, in hexadecimal digits. Other peers see it, so it hides the account's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AccountId(#[serde(with = "hex")] pub(crate) Vec<u8>);

/// The number of an order, which is its id and its place among all orders. Zero is none.
///
/// It is also no less than the Unix time in milliseconds, so that records which have gone back give no number twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Order(pub(crate) u64);

/// Another server's numbers may be ahead of ours by its clock's error, which is less than these ten years.
const AHEAD_MS_MAX: u64 = 3650 * 24 * 3_600_000;

/// A proof's culprit, and the date by which an amnesty finds it. A key that forges after its proof has lapsed gets
/// one with a later date.
pub(crate) type ProofId = (PeerId, Option<Date>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rules {
    pub(super) version: u32,
    /// There are several only if lost records were begun again. An account has an id under each.
    pub(super) salts: BTreeSet<Salt>,
    /// The last number that has been given out.
    #[serde(default)]
    pub(super) serial: Order,
    #[serde(default)]
    pub(super) bans: BTreeMap<AccountId, Ban>,
    #[serde(default)]
    pub(super) least_speed: LeastSpeed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Salt(#[serde(with = "hex")] [u8; 32]);

/// All that has been ordered for one account. It stays after an unban, which an earlier copy would otherwise undo.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Ban {
    /// The operator's last ban.
    pub(super) banned: Order,
    /// The operator's last unban, which lifts all before it.
    pub(super) unbanned: Order,
    /// In the order of their proofs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) convictions: Vec<Conviction>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Conviction {
    pub(super) proof: ProofId,
    /// When a server first acted on it.
    pub(super) order: Order,
    pub(super) is_pardoned: bool,
}

/// The operator's. Of two, the greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LeastSpeed {
    pub(super) order: Order,
    /// The settings have changed since.
    pub(super) has_ended: bool,
    /// `None` goes by the settings.
    pub(super) kbit: Option<u32>,
    /// It holds only while the settings say this, or a later edit of them would do nothing.
    pub(super) in_place_of: u32,
}

impl AccountId {
    const LEN: usize = 16;

    /// A seeder is an account of its own, so that one can be revoked.
    pub(crate) fn of_seeder(key: &PeerId) -> Self {
        Self(key.0[..Self::LEN].into())
    }
}

impl Conviction {
    /// The blocks of a release from before ledgers have no date, so the time of the ban stands in.
    fn date(&self) -> Option<Date> {
        self.proof.1.or(Some(Date(self.order.0)))
    }
}

impl Ban {
    pub(crate) fn culprits(&self) -> BTreeSet<PeerId> {
        self.convictions.iter().filter(|it| !it.is_pardoned).map(|it| it.proof.0).collect()
    }

    /// The first order that still bans the account.
    pub(crate) fn since(&self) -> Option<Order> {
        let by_proof = self.convictions.iter().filter(|it| !it.is_pardoned).map(|it| it.order);
        by_proof.chain([self.banned]).filter(|&it| it > self.unbanned).min()
    }

    fn enter(&mut self, new: Conviction) {
        match self.convictions.binary_search_by_key(&new.proof, |it| it.proof) {
            Ok(at) => {
                let known = &mut self.convictions[at];
                known.order = known.order.min(new.order);
                known.is_pardoned |= new.is_pardoned;
            }
            Err(at) => self.convictions.insert(at, new),
        }
    }
}

impl Rules {
    pub(super) const VERSION: u32 = 2;

    pub(super) fn merge(&mut self, other: &Self) {
        self.salts.extend(&other.salts);
        self.serial = self.serial.max(other.serial);
        self.least_speed = self.least_speed.max(other.least_speed);
        for (id, theirs) in &other.bans {
            let ours = self.bans.entry(id.clone()).or_default();
            ours.banned = ours.banned.max(theirs.banned);
            ours.unbanned = ours.unbanned.max(theirs.unbanned);
            theirs.convictions.iter().for_each(|&it| ours.enter(it));
        }
    }

    /// Gives out the next number.
    pub(crate) fn next_order(&mut self, now_ms: u64) -> Order {
        self.serial = Order(self.serial.0.saturating_add(1).max(now_ms));
        self.serial
    }

    /// Whether some server may have given this number out. Later numbers follow any that is used, so a wild one would
    /// use up all that JSON's readers keep exactly.
    pub(crate) fn may_have_given(&self, order: Order, now_ms: u64) -> bool {
        (1..=self.serial.0.max(now_ms).saturating_add(AHEAD_MS_MAX)).contains(&order.0)
    }

    /// To be called for each try at an order. The rules then differ from any that a failed write has left unsynced.
    pub(crate) fn note_order(&mut self, order: Order) {
        self.serial = Order(self.serial.max(order).0.saturating_add(1));
    }

    /// The id for its new tickets.
    pub(crate) fn id_of(&self, account: &str) -> AccountId {
        self.ids_of(account).swap_remove(0)
    }

    /// Every id that its tickets may have.
    pub(crate) fn ids_of(&self, account: &str) -> Vec<AccountId> {
        let hash = |Salt(salt): &_| blake3::keyed_hash(salt, account.as_bytes());
        self.salts
            .iter()
            .map(|it| AccountId(hash(it).as_bytes()[..AccountId::LEN].into()))
            .collect()
    }

    pub(crate) fn is_banned(&self, id: &AccountId) -> bool {
        self.bans.get(id).is_some_and(|it| it.since().is_some())
    }

    pub(crate) fn has_ever_banned(&self, id: &AccountId) -> bool {
        self.bans.get(id).is_some_and(|it| it.banned > Order(0) || !it.convictions.is_empty())
    }

    pub(crate) fn ban(&mut self, id: &AccountId, order: Order) {
        let ban = self.bans.entry(id.clone()).or_default();
        ban.banned = ban.banned.max(order);
    }

    pub(crate) fn unban(&mut self, id: &AccountId, order: Order) {
        let ban = self.bans.entry(id.clone()).or_default();
        ban.unbanned = ban.unbanned.max(order);
    }

    /// A proof that has been acted on before changes nothing.
    pub(crate) fn convict(&mut self, id: &AccountId, proof: ProofId, order: Order) {
        self.bans.entry(id.clone()).or_default().enter(Conviction {
            proof,
            order,
            is_pardoned: false,
        });
    }

    pub(crate) fn has_acted_on(&self, id: &AccountId, proof: ProofId) -> bool {
        self.bans.get(id).is_some_and(|it| it.convictions.iter().any(|it| it.proof == proof))
    }

    /// Whether any proof that still counts `is_void`.
    pub(crate) fn has_proofs(&self, is_void: impl Fn(Option<Date>) -> bool) -> bool {
        let mut all = self.bans.values().flat_map(|it| &it.convictions);
        all.any(|it| !it.is_pardoned && is_void(it.date()))
    }

    /// A ban that rested only on those proofs ends.
    pub(crate) fn pardon(&mut self, is_void: impl Fn(Option<Date>) -> bool) {
        let all = self.bans.values_mut().flat_map(|it| &mut it.convictions);
        all.for_each(|it| it.is_pardoned |= is_void(it.date()));
    }

    /// Those that hold, the latest first.
    pub(crate) fn bans(&self) -> Vec<(&AccountId, &Ban)> {
        let mut bans = Vec::from_iter(self.bans.iter().filter(|(_, it)| it.since().is_some()));
        bans.sort_by_cached_key(|(_, it)| Reverse(it.since()));
        bans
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
        let LeastSpeed { has_ended, kbit, in_place_of, .. } = self.least_speed;
        kbit.filter(|_| !has_ended && in_place_of == configured).unwrap_or(configured)
    }

    /// `None` goes back to the settings.
    pub(crate) fn set_least_kbit(&mut self, kbit: Option<u32>, configured: u32, order: Order) {
        let new = LeastSpeed { order, has_ended: false, kbit, in_place_of: configured };
        self.least_speed = self.least_speed.max(new);
    }

    /// The order for a least speed that was given under other settings than these, and has yet to be ended.
    pub(crate) fn outdated_least_speed(&self, configured: u32) -> Option<Order> {
        let LeastSpeed { order, has_ended, kbit, in_place_of } = self.least_speed;
        (kbit.is_some() && !has_ended && in_place_of != configured).then_some(order)
    }

    pub(crate) fn end_least_speed(&mut self, order: Order) {
        self.least_speed.has_ended |= self.least_speed.order == order;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn begun(salt: u8) -> Rules {
        let salts = [Salt([salt; 32])].into();
        let (serial, bans, least_speed) = Default::default();
        Rules { version: Rules::VERSION, salts, serial, bans, least_speed }
    }

    fn proof(key: u8, date: u64) -> ProofId {
        (PeerId([key; 32]), Some(Date(date)))
    }

    #[test]
    fn only_a_new_proof_undoes_an_unban() {
        for new in [proof(2, 1), proof(1, 2)] {
            let mut rules = begun(1);
            let id = rules.id_of("ann");
            rules.convict(&id, proof(1, 1), Order(1));
            assert_eq!(rules.barred(), [SeederList::mark_of(&id.0)]);
            rules.unban(&id, Order(2));
            rules.convict(&id, proof(1, 1), Order(3));
            assert!(!rules.is_banned(&id) && rules.barred().is_empty());
            rules.convict(&id, new, Order(4));
            assert!(rules.is_banned(&id) && !rules.is_banned(&rules.id_of("Ann")));
        }
    }

    #[test]
    fn an_amnesty_ends_only_the_bans_that_rest_on_its_proofs() {
        let mut rules = begun(1);
        let ids = ["framed", "forgiven", "forger", "cheat"].map(|it| rules.id_of(it));
        let is_void = |date| date == Some(Date(2));
        rules.convict(&ids[1], proof(10, 1), Order(1));
        rules.unban(&ids[1], Order(2));
        rules.convict(&ids[2], proof(11, 1), Order(3));
        (0..).zip(&ids).for_each(|(key, id)| rules.convict(id, proof(key, 2), Order(4)));
        rules.ban(&ids[3], Order(5));
        assert!(rules.has_proofs(is_void));
        let backup = rules.clone();
        rules.pardon(is_void);
        rules.merge(&backup);
        assert!(!rules.has_proofs(is_void));
        assert_eq!(ids.each_ref().map(|it| rules.is_banned(it)), [false, false, true, true]);
        rules.convict(&ids[0], proof(0, 3), Order(6));
        assert!(rules.is_banned(&ids[0]));
    }

    #[test]
    fn an_amnesty_finds_a_proof_with_no_date_by_the_time_of_its_ban() {
        let mut rules = begun(1);
        let ids = ["before", "during", "after"].map(|it| rules.id_of(it));
        for (key, id) in (1..).zip(&ids) {
            rules.convict(id, (PeerId([key; 32]), None), Order(u64::from(key) * 100));
        }
        let is_void = |date: Option<Date>| date.is_some_and(|it| (150..250).contains(&it.0));
        assert!(rules.has_proofs(is_void));
        rules.pardon(is_void);
        assert_eq!(ids.each_ref().map(|it| rules.is_banned(it)), [true, false, true]);
    }

    #[test]
    fn an_operators_least_speed_ends_for_good_once_the_settings_change() {
        let mut rules = begun(1);
        rules.set_least_kbit(Some(0), 50, Order(2));
        rules.set_least_kbit(Some(7), 50, Order(1));
        assert_eq!([50, 60].map(|it| rules.least_kbit(it)), [0, 60]);
        assert_eq!([50, 60].map(|it| rules.outdated_least_speed(it)), [None, Some(Order(2))]);
        let backup = rules.clone();
        rules.end_least_speed(Order(2));
        rules.merge(&backup);
        assert_eq!(rules.least_kbit(50), 50);
    }

    #[test]
    fn records_that_are_begun_again_free_nobody() {
        let (mut lost, mut again) = (begun(2), begun(1));
        lost.ban(&lost.id_of("ann"), Order(1));
        again.merge(&lost);
        assert!(again.ids_of("ann").iter().any(|it| again.is_banned(it)));
    }

    #[test]
    fn the_last_order_holds_however_late_the_others_come_and_however_copies_merge() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let orders =
                (1..30).map(|it| (Order(it), rng.random_range(0..4_u8), rng.random::<bool>()));
            let mut orders = Vec::from_iter(orders);
            let expected =
                BTreeMap::from_iter(orders.iter().map(|&(_, who, is_ban)| (who, is_ban)));
            orders.extend_from_within(..10);
            orders.shuffle(&mut rng);
            let mut copies = [begun(1), begun(1), begun(1)];
            for (order, who, is_ban) in orders {
                let [at, other] = [(); 2].map(|()| rng.random_range(0..copies.len()));
                let act = if is_ban { Rules::ban } else { Rules::unban };
                act(&mut copies[at], &AccountId(vec![who]), order);
                let other = copies[other].clone();
                copies[at].merge(&other);
            }
            let merged = [[0, 1, 2], [2, 0, 1]].map(|places| {
                let mut all = begun(1);
                places.iter().for_each(|&it: &usize| all.merge(&copies[it]));
                all
            });
            assert_eq!(merged[0], merged[1]);
            for (who, is_ban) in expected {
                assert_eq!(merged[0].is_banned(&AccountId(vec![who])), is_ban, "seed {seed}");
            }
        }
    }
}
