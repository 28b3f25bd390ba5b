//! Answers the calls to an origin for any patch that has no peer there.
//!
//! Silence would leave a player to believe a stale file. So each caller is offered the game's ledger, and is given
//! the withdrawal if there is one. It is then told that the patch is not served, unless that is a live release which
//! the origin has yet to copy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use patchswarm_net::{self as net, Event, Events, Network};
use patchswarm_protocol::wire::{self, Lane, Message};
use patchswarm_trust::{Ledger, PatchId, Statement};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::workers::joined;
use crate::{GameKeeper, Keepers};

/// A caller speaks at once, so this is for a slow line.
const SILENCE_MAX: Duration = Duration::from_secs(2);

const SAVE_CHECK: Duration = Duration::from_millis(5);

struct Desk {
    network: Network,
    keepers: Keepers,
    callers: BTreeMap<u64, Caller>,
    deadlines: VecDeque<(Instant, u64)>,
    /// At most one for each link. It ends in that link, and whether the caller's withdrawal is on the disk.
    saving: JoinSet<(u64, bool)>,
}

struct Caller {
    /// The swarm that it has asked for.
    alpn: Vec<u8>,
    patch: PatchId,
    /// The one whose head it was sent.
    ledger: Option<Ledger>,
    /// It may fetch that once.
    unsent_bytes: usize,
    deadline: Instant,
    has_stated: bool,
    /// It may have yet to fetch ours.
    has_another_ledger: bool,
}

/// From now on the port takes those calls. They are answered while the result is polled.
pub(super) fn open(port: &Network, keepers: Keepers) -> impl Future<Output = ()> + use<> {
    let frame_max = [wire::CONTROL_FRAME_MAX; 3];
    let (network, events) = port.join_for_others(wire::PROTOCOL.into(), frame_max);
    let (callers, deadlines, saving) = Default::default();
    Desk { network, keepers, callers, deadlines, saving }.run(events)
}

impl Desk {
    async fn run(mut self, mut events: Events) {
        loop {
            let due = self.deadlines.front().map(|it| it.0);
            tokio::select! {
                event = events.recv() => match event {
                    Some(Event::Linked { link, .. }) => self.greet(link),
                    Some(Event::Frame { link, lane, bytes }) => self.hear(link, lane, &bytes),
                    Some(Event::Closed { link }) => _ = self.callers.remove(&link),
                    Some(_) => {}
                    None => return,
                },
                Some(saved) = self.saving.join_next() => {
                    let (link, is_saved) = joined(saved);
                    self.give_receipt(link, is_saved);
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    if let Some((due, link)) = self.deadlines.pop_front()
                        && self.callers.get(&link).is_some_and(|it| it.deadline == due)
                    {
                        self.hang_up(link);
                    }
                }
            }
        }
    }

    fn greet(&mut self, link: u64) {
        let alpn = self.network.alpn_of(link).unwrap_or_default();
        let Some((protocol, patch)) =
            alpn.split_last_chunk().map(|(start, &id)| (start, PatchId(id)))
        else {
            return self.network.close(link);
        };
        let keepers = self.keepers.all();
        let memories = Vec::from_iter(keepers.iter().map(GameKeeper::memory));
        let withdrawal = memories.iter().find_map(|it| it.withdrawal(patch));
        let ledgers = Vec::from_iter(memories.iter().filter_map(|it| it.ledger()));
        let only = ledgers.first().filter(|_| ledgers.len() == 1);
        let ledger = ledgers.iter().find(|it| it.mentions(patch)).or(only).map(|&it| it.clone());
        let mut awaited = Vec::from_iter(keepers.iter().flat_map(GameKeeper::awaited));
        awaited.retain(|&it| memories.iter().all(|memory| memory.withdrawal(it).is_none()));
        // A caller that stays stalled probes us next, and must not be told that its manifest is out of date.
        self.network.set_awaited(awaited.iter().map(|it| [protocol, &it.0].concat()).collect());
        let news = [
            ledger.as_ref().map(|it| Message::LedgerHead(it.head().into())),
            withdrawal.map(|it| Message::Statement(it.clone().into())),
            (!awaited.contains(&patch)).then_some(Message::NotServed),
        ];
        news.iter().flatten().for_each(|it| self.send(link, it));
        let unsent_bytes = ledger.as_ref().map_or(0, |it| it.head().len as usize);
        let deadline = self.set_deadline(link);
        self.callers.insert(
            link,
            Caller {
                alpn,
                patch,
                ledger,
                unsent_bytes,
                deadline,
                has_stated: false,
                has_another_ledger: false,
            },
        );
    }

    fn set_deadline(&mut self, link: u64) -> Instant {
        let deadline = Instant::now() + SILENCE_MAX;
        self.deadlines.push_back((deadline, link));
        deadline
    }

    /// Whatever else a peer sends is meant for a swarm.
    fn hear(&mut self, link: u64, lane: net::Lane, frame: &Bytes) {
        match (lane, Message::decode(Lane::Control, frame)) {
            (net::Lane::Control, Ok(Message::GetLedger { offset })) => self.send_part(link, offset),
            (net::Lane::Control, Ok(Message::Statement(statement))) => self.take(link, &statement),
            (net::Lane::Control, Ok(Message::LedgerHead(head))) => {
                let differs = |it: &Caller| it.ledger.as_ref().is_some_and(|it| it.head() != *head);
                self.callers.entry(link).and_modify(|it| it.has_another_ledger = differs(it));
            }
            (net::Lane::Control, Ok(_)) => {}
            _ => self.hang_up(link),
        }
    }

    fn send_part(&mut self, link: u64, offset: u32) {
        let Some(caller) = self.callers.get_mut(&link) else { return };
        let part = caller.ledger.as_ref().and_then(|it| Message::ledger_part(it, offset));
        let Some(part) = part.filter(|_| caller.unsent_bytes > 0) else {
            return self.hang_up(link);
        };
        caller.unsent_bytes = caller.unsent_bytes.saturating_sub(part.encode().len() / 2);
        self.send(link, &part);
        let deadline = self.set_deadline(link);
        self.callers.entry(link).and_modify(|it| it.deadline = deadline);
    }

    /// A withdrawal comes before any other statement, so only a link's first counts.
    fn take(&mut self, link: u64, statement: &Statement) {
        let Some(caller) = self.callers.get_mut(&link).filter(|it| !it.has_stated) else { return };
        caller.has_stated = true;
        let mut takers = self.keepers.all();
        takers.retain(|it| it.take_withdrawal(caller.patch, statement));
        let deadline = caller.deadline;
        if !takers.is_empty() {
            self.saving.spawn(async move {
                while takers.iter().any(|it| it.lack(None).is_some()) && Instant::now() < deadline {
                    sleep(SAVE_CHECK).await;
                }
                (link, takers.iter().all(|it| it.lack(None).is_none()))
            });
        }
    }

    /// A peer that has started meanwhile may be of another game's keeper. The caller will reach that one next.
    fn give_receipt(&mut self, link: u64, is_saved: bool) {
        if is_saved && self.callers.get(&link).is_some_and(|it| !self.network.has_swarm(&it.alpn)) {
            self.send(link, &Message::Receipt);
            // Our ledger names the release that has followed the withdrawn one.
            if self.callers[&link].has_another_ledger {
                return;
            }
        }
        self.hang_up(link);
    }

    fn hang_up(&mut self, link: u64) {
        self.callers.remove(&link);
        self.network.close(link);
    }

    fn send(&self, link: u64, message: &Message) {
        self.network.send(link, net::Lane::ALL[message.lane() as usize], message.encode());
    }
}
