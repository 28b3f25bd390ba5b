//! Frames that wait to be written, under one budget that is shared by address and then by connection.
//!
//! An address may hold no more than is still free, and a connection no more than its address may still
//! take. So a crowd always leaves room for others, even for those behind its own NAT. In the same way,
//! a relay's clients at one address leave half of a receiver's queue for other senders, and
//! the senders take turns. Frames that find no room are dropped, as a full link would drop them.

use std::{
    net::IpAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::mpsc,
};

use crate::{
    fair::{Holdings, Turns},
    locks::lock,
    path::subscriber,
};

/// Bytes that all of a server's connections may hold, and likewise all of a client's.
const HELD_MAX: usize = 64 << 20;
/// Bytes that one connection may hold, beyond the system's own buffer.
const QUEUE_MAX: usize = 4 << 20;
/// What an entry takes besides its bytes: its place in a queue, and this bookkeeping.
const ENTRY_COST: usize = 128;

#[derive(Default)]
pub(super) struct Ledger {
    held: Mutex<Held>,
    accounts: AtomicU64,
}

#[derive(Default)]
struct Held {
    by_receiver: Holdings<IpAddr>,
    by_sender: Holdings<Sender>,
}

/// An account's number, and the address of a relay's client that sends to it.
type Sender = (u64, IpAddr);

/// The way in to one connection's queue.
#[derive(Clone)]
pub(super) struct Queue {
    account: Arc<Account>,
    /// Each entry has been charged, which bounds them.
    sender: mpsc::UnboundedSender<Entry>,
}

/// The way out of it.
pub(super) struct Backlog {
    arriving: mpsc::UnboundedReceiver<Entry>,
    turns: Turns<Option<Sender>, Entry>,
}

/// Whole frames, which hold their room until they are dropped.
pub(super) struct Entry {
    pub(super) frames: Vec<u8>,
    sender: Option<Sender>,
    account: Arc<Account>,
}

struct Account {
    ledger: Arc<Ledger>,
    number: u64,
    address: IpAddr,
    /// Changed only under the ledger's lock.
    held: AtomicUsize,
}

impl Ledger {
    /// A queue for a connection whose other end is at this address.
    pub(super) fn open(self: &Arc<Self>, other_end: IpAddr) -> (Queue, Backlog) {
        let (sender, arriving) = mpsc::unbounded_channel();
        let (ledger, address, held) = (self.clone(), subscriber(other_end), AtomicUsize::new(0));
        let account =
            Account { ledger, number: self.accounts.fetch_add(1, Relaxed), address, held };
        let backlog = Backlog { arriving, turns: Turns::default() };
        (Queue { account: Arc::new(account), sender }, backlog)
    }

    pub(super) fn is_empty(&self) -> bool {
        lock(&self.held).by_receiver.total() == 0
    }
}

impl Queue {
    /// `None` if there is no room, or the connection has ended.
    pub(super) fn push(&self, frames: Vec<u8>) -> Option<()> {
        self.push_for(None, frames)
    }

    /// The same, for the relay's client at this address if the frames are not our own.
    pub(super) fn push_for(&self, client: Option<IpAddr>, frames: Vec<u8>) -> Option<()> {
        let Account { ledger, number, address, held: own } = &*self.account;
        let sender = client.map(|it| (*number, subscriber(it)));
        let (mut held, cost) = (lock(&ledger.held), frames.len() + ENTRY_COST);
        let (Held { by_receiver, by_sender }, own_after) = (&mut *held, own.load(Relaxed) + cost);
        let free = QUEUE_MAX.checked_sub(own_after)?;
        (by_receiver.has_room(address, own_after, HELD_MAX - by_receiver.total())
            && sender.is_none_or(|it| by_sender.has_room(&it, 0, free)))
        .then_some(())?;
        by_receiver.add(*address, cost);
        sender.inspect(|&it| by_sender.add(it, cost));
        own.store(own_after, Relaxed);
        drop(held);
        self.sender.send(Entry { frames, sender, account: self.account.clone() }).ok()
    }

    pub(super) fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }
}

impl Backlog {
    pub(super) async fn next(&mut self) -> Option<Entry> {
        while let Ok(entry) = self.arriving.try_recv() {
            self.turns.push(entry.sender, entry);
        }
        match self.turns.pop() {
            None => self.arriving.recv().await,
            entry => entry,
        }
    }

    /// Drops all that waits.
    pub(super) fn clear(&mut self) {
        while self.arriving.try_recv().is_ok() {}
        self.turns = Turns::default();
    }

    /// Writes until the connection fails.
    pub(super) async fn write_to(&mut self, mut stream: impl AsyncWrite + Unpin) -> Option<()> {
        loop {
            stream.write_all(&self.next().await?.frames).await.ok()?;
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let Account { ledger, address, held: own, .. } = &*self.account;
        let (mut held, cost) = (lock(&ledger.held), self.frames.len() + ENTRY_COST);
        held.by_receiver.remove(address, cost);
        self.sender.inspect(|it| held.by_sender.remove(it, cost));
        own.fetch_sub(cost, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connections from these addresses take all that they can, in turns.
    fn hoard(
        ledger: &Arc<Ledger>,
        addresses: impl Iterator<Item = [u8; 4]>,
    ) -> Vec<(Queue, Backlog)> {
        let queues: Vec<_> = addresses.map(|it| ledger.open(it.into())).collect();
        while queues.iter().filter_map(|(queue, _)| queue.push(vec![0; 1_000])).count() > 0 {}
        queues
    }

    #[test]
    fn a_crowd_leaves_room_for_a_client_behind_its_own_nat_and_for_one_elsewhere() {
        let one_nat: Vec<_> = vec![[192, 0, 2, 1]; 1_000];
        let many: Vec<_> = (0..1_000).map(|it| [198, 18, (it >> 8) as u8, it as u8]).collect();
        for (crowd, honest) in [(one_nat, [192, 0, 2, 1]), (many, [192, 0, 2, 2])] {
            let ledger = Arc::<Ledger>::default();
            let _crowd = hoard(&ledger, crowd.into_iter());
            assert!((HELD_MAX / 3..HELD_MAX).contains(&lock(&ledger.held).by_receiver.total()));
            let (queue, _backlog) = ledger.open(honest.into());
            assert!(queue.push(vec![0; 15_000]).is_some());
        }
    }

    #[tokio::test]
    async fn a_frame_waits_behind_one_frame_of_each_flooder() {
        let (queue, mut backlog) = Arc::<Ledger>::default().open([192, 0, 2, 1].into());
        let push = |host| queue.push_for(Some([198, 18, 0, host].into()), vec![host]).unwrap();
        (1..=3).cycle().take(3_000).for_each(push);
        push(9);
        for sender in [1, 2, 3, 9, 1] {
            assert_eq!(backlog.next().await.unwrap().frames, [sender]);
        }
    }

    #[test]
    fn nothing_is_kept_of_clients_that_have_gone() {
        let ledger = Arc::<Ledger>::default();
        drop(hoard(&ledger, (0..10).map(|it| [192, 0, 2, it % 3])));
        let (queue, backlog) = ledger.open([192, 0, 2, 1].into());
        queue.push_for(Some([192, 0, 2, 2].into()), vec![0]).unwrap();
        drop(backlog);
        assert!(ledger.is_empty() && lock(&ledger.held).by_sender.total() == 0);
    }
}
