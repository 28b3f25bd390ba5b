//! One budget for the frames that a relay holds, shared by address and then by client.
//!
//! An address may hold no more than is still free, and a client no more than its address may still
//! take. So a crowd always leaves room for others, even for those behind its own NAT. A frame that
//! finds no room is dropped, as a full link would drop it.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;

use crate::nat::{lock, signal::Key, subscriber};

/// What a frame takes besides its bytes: its place in a queue, and this bookkeeping.
const FRAME_COST: usize = 256;

pub(super) struct Ledger {
    held: Mutex<Held>,
    /// A key has one account, whichever of its connections gets its frames.
    accounts: Mutex<HashMap<Key, Weak<Account>>>,
}

struct Held {
    free: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// One client's part.
pub(super) struct Account {
    ledger: Arc<Ledger>,
    key: Key,
    address: IpAddr,
    /// Changed only under the ledger's lock.
    held: AtomicUsize,
}

/// Room for one frame, until this is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    cost: usize,
}

struct Charged {
    frame: Vec<u8>,
    _charge: Charge,
}

impl Ledger {
    pub(super) fn new(free: usize) -> Arc<Self> {
        let held = Mutex::new(Held { free, by_address: HashMap::new() });
        Arc::new(Self { held, accounts: Mutex::default() })
    }

    pub(super) fn open(self: &Arc<Self>, key: Key, from: IpAddr) -> Arc<Account> {
        let mut accounts = lock(&self.accounts);
        if let Some(account) = accounts.get(&key).and_then(Weak::upgrade) {
            return account;
        }
        let (ledger, address) = (self.clone(), subscriber(from));
        let account = Arc::new(Account { ledger, key, address, held: AtomicUsize::new(0) });
        accounts.insert(key, Arc::downgrade(&account));
        account
    }

    /// Where the client with this key first connected from.
    pub(super) fn address_of(&self, key: &Key) -> Option<IpAddr> {
        Some(self.account(key)?.address)
    }

    fn account(&self, key: &Key) -> Option<Arc<Account>> {
        lock(&self.accounts).get(key)?.upgrade()
    }
}

impl Account {
    pub(super) fn charge(self: &Arc<Self>, len: usize) -> Option<Charge> {
        let (mut held, cost) = (lock(&self.ledger.held), len + FRAME_COST);
        let at_address = held.by_address.get(&self.address).copied().unwrap_or(0);
        (self.held.load(Relaxed) + cost + at_address <= held.free).then_some(())?;
        held.free -= cost;
        held.by_address.insert(self.address, at_address + cost);
        self.held.fetch_add(cost, Relaxed);
        Some(Charge { account: self.clone(), cost })
    }

    /// Another client's account at the same relay.
    pub(super) fn of(&self, key: &Key) -> Option<Arc<Self>> {
        self.ledger.account(key)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut accounts = lock(&self.ledger.accounts);
        if accounts.get(&self.key).is_some_and(|newest| newest.strong_count() == 0) {
            accounts.remove(&self.key);
        }
    }
}

impl Charge {
    /// The room is then held for as long as any part of the frame is.
    pub(super) fn attach(self, frame: Vec<u8>) -> Bytes {
        Bytes::from_owner(Charged { frame, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let Account { ledger, address, held: own, .. } = &*self.account;
        let mut held = lock(&ledger.held);
        held.free += self.cost;
        own.fetch_sub(self.cost, Relaxed);
        let left = held.by_address.remove(address).unwrap_or(0).saturating_sub(self.cost);
        held.by_address.extend((left > 0).then_some((*address, left)));
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: usize = 64 << 20;
    /// The longest frame that an honest client sends.
    const BATCH: usize = 15_000;

    /// Clients at these addresses take all that they can, in turns.
    fn hoard(ledger: &Arc<Ledger>, addresses: impl Iterator<Item = [u8; 4]>) -> Vec<Charge> {
        let accounts: Vec<_> = addresses.map(|it| ledger.open(rand::random(), it.into())).collect();
        let mut charges = Vec::new();
        loop {
            let before = charges.len();
            charges.extend(accounts.iter().filter_map(|account| account.charge(1_000)));
            if charges.len() == before {
                return charges;
            }
        }
    }

    #[test]
    fn a_crowd_leaves_room_for_a_client_behind_its_own_nat_and_for_one_elsewhere() {
        let one_nat: Vec<_> = vec![[192, 0, 2, 1]; 1_000];
        let many: Vec<_> = (0..1_000).map(|it| [198, 18, (it >> 8) as u8, it as u8]).collect();
        for (crowd, honest) in [(one_nat, [192, 0, 2, 1]), (many, [192, 0, 2, 2])] {
            let ledger = Ledger::new(BUDGET);
            let charges = hoard(&ledger, crowd.into_iter());
            assert!(charges.iter().map(|it| it.cost).sum::<usize>() < BUDGET);
            assert!(ledger.open([0; 32], honest.into()).charge(BATCH).is_some());
        }
    }

    /// The relay then goes back to the older one, and the owner's frames must follow.
    #[test]
    fn a_client_keeps_its_account_when_the_newer_of_its_two_connections_ends() {
        let ledger = Ledger::new(BUDGET);
        let [owner, _older, newer] =
            [0, 1, 1].map(|it| ledger.open([it; 32], [192, 0, 2, it].into()));
        drop(newer);
        assert!(owner.of(&[1; 32]).is_some());
    }

    #[test]
    fn nothing_is_kept_of_clients_that_have_gone() {
        let ledger = Ledger::new(BUDGET);
        drop(hoard(&ledger, (0..10).map(|it| [192, 0, 2, it % 3])));
        let held = lock(&ledger.held);
        assert_eq!((held.free, held.by_address.len()), (BUDGET, 0));
        assert!(lock(&ledger.accounts).is_empty());
    }
}
