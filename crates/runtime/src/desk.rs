//! Answers the calls to an origin for any patch that has no peer there.
//!
//! Silence would leave a player to believe a stale file, and the publisher unable to withdraw a release
//! that the origin has dropped. So each caller gets the withdrawal or else the channels, and then a no.
//! A live release that the origin has yet to copy gets no such no, since that would overrule the web's yes.

mod calls;
mod line;
mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use patchswarm_net::{self as net, Event, Events, Network};
use patchswarm_protocol::wire::{Lane, Message};
use patchswarm_trust::{PatchId, Statement};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::calls::{Answer, OriginCalls, OriginReport};
pub use self::wire::{Lack, Offer, Receipt};
use crate::Archive;
use crate::workers::joined;

/// A caller sends its statements at once, so this is for a slow line.
const CALL_MAX: Duration = Duration::from_secs(2);

/// How often the archive tries what it could not read.
const READ_AGAIN_EVERY: Duration = Duration::from_secs(1);

struct Desk {
    network: Network,
    archive: Archive,
    /// The links that have yet to speak, with the swarm that each has asked for.
    silent: BTreeMap<u64, (Vec<u8>, PatchId)>,
    deadlines: VecDeque<(Instant, u64)>,
    /// At most one for each link. It ends in that, its swarm, and whether the withdrawal is on the disk.
    keeping: JoinSet<(u64, Vec<u8>, bool)>,
}

/// From now on the port takes those calls. They are answered while the result is polled. `config` is that
/// of any one patch.
pub(crate) fn open(
    port: &Network,
    config: &net::Config,
    archive: Archive,
) -> impl Future<Output = ()> + use<> {
    let protocol = &config.alpn[..config.alpn.len() - size_of::<PatchId>()];
    let (network, events) = port.join_for_others(protocol.into(), config.frame_max);
    let (silent, deadlines, keeping) = Default::default();
    let desk = Desk { network, archive: archive.clone(), silent, deadlines, keeping };
    async move {
        tokio::select! {
            () = desk.run(events) => {}
            never = keep_reading(archive) => match never {},
        }
    }
}

async fn keep_reading(archive: Archive) -> Infallible {
    loop {
        sleep(READ_AGAIN_EVERY).await;
        if archive.has_unread() {
            let archive = archive.clone();
            joined(spawn_blocking(move || archive.read_again()).await);
        }
    }
}

impl Desk {
    async fn run(mut self, mut events: Events) {
        loop {
            let due = self.deadlines.front().map(|it| it.0);
            tokio::select! {
                event = events.recv() => match event {
                    Some(Event::Linked { link, .. }) => self.greet(link),
                    Some(Event::Frame { link, lane: net::Lane::Control, bytes }) => self.hear(link, &bytes),
                    Some(_) => {}
                    None => return,
                },
                Some(kept) = self.keeping.join_next() => self.confirm(joined(kept)),
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    if let Some((_, link)) = self.deadlines.pop_front()
                        && self.silent.remove(&link).is_some()
                    {
                        self.network.close(link);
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
        let channels = self.archive.channels();
        let news = match self.archive.withdrawal(patch) {
            Some(withdrawal) => vec![Message::Statement(withdrawal.into())],
            None => Vec::new(),
        };
        let mut live = Vec::from_iter(channels.iter().map(|it| it.live().patch));
        live.retain(|&it| self.archive.is_live(it, crate::unix_ms()));
        // A caller that stays stalled probes us next, and must not be told that its manifest is out of date.
        self.network.set_awaited(live.iter().map(|it| [protocol, &it.0].concat()).collect());
        let no = (!live.contains(&patch)).then_some(Message::NotServed);
        news.iter().chain(&no).for_each(|it| self.send(link, it));
        self.silent.insert(link, (alpn, patch));
        self.deadlines.push_back((Instant::now() + CALL_MAX, link));
    }

    /// A withdrawal comes before anything else, so only a link's first message counts.
    fn hear(&mut self, link: u64, frame: &[u8]) {
        let Some((alpn, patch)) = self.silent.remove(&link) else { return };
        let Ok(Message::Statement(statement)) = Message::decode(Lane::Control, frame) else {
            return self.network.close(link);
        };
        let archive = self.archive.clone();
        self.keeping.spawn_blocking(move || (link, alpn, keep(&archive, patch, &statement)));
    }

    fn confirm(&self, (link, alpn, is_kept): (u64, Vec<u8>, bool)) {
        // A peer that has started meanwhile may not have seen it. The caller will reach that one next.
        if is_kept && self.archive.has_store() && !self.network.has_swarm(&alpn) {
            self.send(link, &Message::Receipt);
        }
        self.network.close(link);
    }

    fn send(&self, link: u64, message: &Message) {
        self.network.send(link, net::Lane::Control, message.encode());
    }
}

fn keep(archive: &Archive, patch: PatchId, statement: &Statement) -> bool {
    archive.take(patch, statement).unwrap_or_else(|error| {
        tracing::warn!(%patch, %error, "the publisher's withdrawal is not saved");
        false
    })
}
