//! The scripted origin. It is honest, but its word reaches the node through whatever neighbour the
//! script likes, and as late.

use patchswarm_protocol::wire::{Message, StampReply};
use patchswarm_trust::{Digest, LOG_PAGE_LEN, LogId, LogPart, MacKey, NoncePath, Stamp};

use super::{Flaw, INTERVAL, Name, ORIGIN, Rig, id, identity};

/// The scripted origin's log.
pub(crate) const LOG: LogId = LogId { origin: 0, run: [1; 8], begun: None };

impl Rig {
    /// Stamps, as of now, the seals that went to this neighbour. The answers are not delivered.
    pub(crate) fn stamp_seals(&mut self, via: Name) -> Vec<Message> {
        let seals = self.take(via, |message| match message {
            Message::Seal(seal) => Some(*seal),
            _ => None,
        });
        seals.into_iter().map(|seal| self.stamp(seal, [self.now.wall_ms; 2])).collect()
    }

    pub(crate) fn stamp(&self, seal: Digest, [earliest_ms, latest_ms]: [u64; 2]) -> Message {
        let (manifest, origin) = (&self.launch.manifest, &identity(ORIGIN));
        let (chain, index) = (self.chain.id(), self.next_key);
        let stamp = Stamp::issue(manifest, origin, chain, index, seal, earliest_ms, latest_ms);
        let stamp = Stamp { logged: self.log.len() as u32, ..stamp }.signed(manifest, origin);
        Message::Stamp(Box::new(StampReply { seal, path: NoncePath::default(), stamp }))
    }

    /// Makes the next key public. The message is not delivered.
    pub(crate) fn disclose(&mut self) -> Message {
        let release = self.chain.key(self.next_key).release();
        self.next_key = (self.next_key + 1).min(self.chain.len());
        Message::Key(release)
    }

    pub(crate) fn mac_key(&self, index: u32) -> MacKey {
        self.chain.key(index).expand(&self.launch.manifest)
    }

    /// An error that passes under the three newest keys that are public.
    pub(crate) fn forgery(&self) -> Flaw {
        let public = (1..self.next_key).rev().take(3);
        Flaw::unseen_by(&public.map(|index| self.mac_key(index)).collect::<Vec<_>>())
    }

    /// Sends the pages that this neighbour was asked for, made from `bytes` of each generation.
    pub(crate) fn serve_pages_of(&mut self, via: Name, bytes: impl Fn(u32) -> Vec<u8>) {
        let (ours, indices) = (self.chain.id(), 1..=self.chain.len());
        let asked = self.take(via, |message| match message {
            Message::GetPages { chain, index, generations } => {
                (*chain == ours && indices.contains(index)).then(|| (*index, generations.clone()))
            }
            _ => None,
        });
        for (index, generations) in asked {
            let key = self.mac_key(index);
            let page = |generation| self.launch.page(&key, generation, &bytes(generation));
            self.say(via, Message::Pages(generations.into_iter().map(page).collect()));
        }
    }

    pub(crate) fn serve_pages(&mut self, via: Name) {
        let launch = self.launch.clone();
        self.serve_pages_of(via, |generation| launch.generation(generation));
    }

    /// Lets an interval pass, with every seal stamped promptly.
    pub(crate) fn stamp_for_an_interval(&mut self, via: Name) {
        for _ in 0..10 {
            self.wait(INTERVAL / 10);
            self.stamp_seals(via).into_iter().for_each(|stamp| self.say(via, stamp));
        }
    }

    /// One interval as it should be: stamps, then the key and its pages.
    pub(crate) fn key_round(&mut self, via: Name) {
        self.stamp_for_an_interval(via);
        let key = self.disclose();
        self.say(via, key);
        self.serve_pages(via);
    }

    /// Adds these peers to the scripted origin's log. The parts are not delivered.
    pub(crate) fn sign_log(&mut self, culprits: impl IntoIterator<Item = Name>) -> Vec<LogPart> {
        let (mut from, page_len) = (self.log.len(), LOG_PAGE_LEN as usize);
        self.log.extend(culprits.into_iter().map(id));
        self.referee.guilty.extend(&self.log[from..]);
        let (manifest, origin, mut parts) = (&self.launch.manifest, identity(ORIGIN), Vec::new());
        while from < self.log.len() {
            let start = from - from % page_len;
            let end = self.log.len().min(start + page_len);
            let (earlier, culprits) = (&self.log[start..from], self.log[from..end].to_vec());
            parts.push(LogPart::issue(manifest, &origin, (LOG, from as u32), earlier, culprits));
            from = end;
        }
        parts
    }

    /// The same, and this neighbour delivers them.
    pub(crate) fn list(&mut self, via: Name, culprits: impl IntoIterator<Item = Name>) {
        self.sign_log(culprits).into_iter().for_each(|part| self.say(via, Message::Log(part)));
    }
}
