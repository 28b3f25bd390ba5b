//! `tag-pollution`: altered, replayed and invented tag pages, keys and stamps.
//!
//! The attacker poses as the best way to an origin. Besides spoiling what it forwards, it plays an
//! origin of its own, with a key chain, pages and stamps that all agree with one another.

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{Message, StampReply};
use patchswarm_trust::{CHAIN_LEN_MAX, Chain, Digest, KeyRelease, NoncePath, Stamp, TagPage};
use rand::RngExt;

use super::{Tactic, lure_seals};
use crate::pace::Pace;
use crate::stage::{Deed, Stage};

/// Keys in the invented chain. Its index wraps, which no victim that believed it would get to see.
const CHAIN_LEN: u32 = 256;

/// Invented pages in one answer; each costs the attacker a pass over a generation.
const INVENTED_PAGES_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Pages,
    Keys,
    Stamps,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Alter,
    /// A true one, under the name of the one that is wanted.
    Relabel,
    /// A true one as it is, but old.
    Replay,
    Invent,
}

pub(super) struct TagPollution {
    pace: Pace,
    chain: Chain,
    /// The first true ones that we saw.
    old_page: Option<TagPage>,
    old_stamp: Option<StampReply>,
    /// The latest true page or stamp, to spoil where nothing is asked of us.
    latest: Option<Message>,
}

impl TagPollution {
    pub(super) fn new(pace: Pace, stage: &mut Stage) -> Self {
        let chain = Chain::new(&stage.manifest, 0, CHAIN_LEN, &mut stage.rng);
        Self { pace, chain, old_page: None, old_stamp: None, latest: None }
    }

    /// How this subject is polluted on this link, if it is and a turn is due.
    fn way(&mut self, stage: &Stage, id: LinkId, subject: Subject) -> Option<Way> {
        // Three and four have no common factor, so every pair comes up.
        let chosen = stage.variant(id, &[Subject::Pages, Subject::Keys, Subject::Stamps]);
        let way = stage.variant(id, &[Way::Alter, Way::Relabel, Way::Replay, Way::Invent]);
        ((chosen == subject || way == Way::Invent) && self.pace.take(stage.time())).then_some(way)
    }

    fn own_index(stage: &Stage) -> u32 {
        stage.coven.lore().keys.len() as u32 % (CHAIN_LEN - 1) + 1
    }

    fn spoil_key(&self, stage: &mut Stage, way: Way, key: &mut KeyRelease) -> Deed {
        let oldest = stage.coven.lore().keys.first().cloned();
        match (way, oldest) {
            (Way::Invent, _) => {
                *key = self.chain.key(Self::own_index(stage)).release();
                "tag-pollution: invented key"
            }
            (Way::Replay, Some(oldest)) => {
                *key = oldest;
                "tag-pollution: replayed key"
            }
            (Way::Relabel, _) => {
                // The last index costs the most hashing to refute.
                key.index = if stage.rng.random() { key.index + 1 } else { CHAIN_LEN_MAX };
                "tag-pollution: relabelled key"
            }
            _ => {
                stage.flip_a_bit(&mut key.secret);
                "tag-pollution: altered key"
            }
        }
    }

    fn spoil_page(&self, stage: &mut Stage, way: Way, page: &mut TagPage) -> Deed {
        match (way, self.old_page.clone().filter(|old| old != page)) {
            (Way::Invent, _) => {
                *page = self.invent_page(stage, page.id.generation);
                "tag-pollution: invented page"
            }
            (Way::Replay, Some(old)) => {
                *page = old;
                "tag-pollution: replayed page"
            }
            (Way::Relabel, Some(old)) => {
                *page = TagPage { id: page.id, ..old };
                "tag-pollution: relabelled page"
            }
            _ => {
                let source = stage.rng.random_range(0..page.masked.len());
                stage.flip_a_bit(&mut page.masked[source].0);
                "tag-pollution: altered page"
            }
        }
    }

    fn spoil_stamp(&self, stage: &mut Stage, way: Way, reply: &mut StampReply) -> Deed {
        match (way, self.old_stamp.clone().filter(|old| old.stamp != reply.stamp)) {
            (Way::Invent, _) => {
                *reply = self.invent_stamp(stage, reply.seal);
                "tag-pollution: invented stamp"
            }
            (Way::Replay, Some(old)) => {
                *reply = StampReply { seal: reply.seal, ..old };
                "tag-pollution: replayed stamp"
            }
            (Way::Relabel, Some(old)) => {
                reply.stamp = Stamp { root: reply.stamp.root, ..old.stamp };
                "tag-pollution: relabelled stamp"
            }
            _ => {
                // It would vouch for a key that is already public.
                reply.stamp.index = reply.stamp.index.saturating_sub(1);
                "tag-pollution: altered stamp"
            }
        }
    }

    fn invent_page(&self, stage: &mut Stage, generation: u32) -> TagPage {
        let key = self.chain.key(Self::own_index(stage) + 1).expand(&stage.manifest);
        let bytes = stage.patch.generation(generation);
        TagPage::issue(&stage.manifest, &stage.identity, &key, generation, bytes).signed().clone()
    }

    fn invent_stamp(&self, stage: &Stage, seal: Digest) -> StampReply {
        let (chain, index, ms) = (self.chain.id(), Self::own_index(stage) + 1, stage.now.wall_ms);
        let stamp = Stamp::issue(&stage.manifest, &stage.identity, chain, index, seal, ms, ms);
        StampReply { seal, path: NoncePath::default(), stamp }
    }

    /// Something to spoil on a link where nothing is asked of us.
    fn specimen(&self, stage: &mut Stage) -> Message {
        let key = stage.coven.lore().keys.last().cloned();
        let key = Message::Key(key.unwrap_or_else(|| self.chain.key(1).release()));
        self.latest.clone().filter(|_| stage.rng.random()).unwrap_or(key)
    }

    /// Returns `None`, and changes nothing, if the message is not to be spoiled.
    fn spoil(&mut self, stage: &mut Stage, id: LinkId, message: &mut Message) -> Option<Deed> {
        Some(match message {
            Message::Key(key) => {
                let way = self.way(stage, id, Subject::Keys)?;
                self.spoil_key(stage, way, key)
            }
            Message::Tripwire(tripwire) => {
                match self.way(stage, id, Subject::Keys)? {
                    Way::Relabel => tripwire.index += 1,
                    _ => stage.flip_a_bit(&mut tripwire.secret),
                }
                "tag-pollution: altered tripwire"
            }
            Message::Status(status) => {
                lure_seals(status);
                let key = status.key.as_mut()?;
                let way = self.way(stage, id, Subject::Keys)?;
                self.spoil_key(stage, way, key)
            }
            Message::Pages(pages) => {
                let page = pages.last_mut()?;
                let way = self.way(stage, id, Subject::Pages)?;
                self.spoil_page(stage, way, page)
            }
            Message::Stamp(reply) => {
                let way = self.way(stage, id, Subject::Stamps)?;
                self.spoil_stamp(stage, way, reply)
            }
            _ => return None,
        })
    }
}

impl Tactic for TagPollution {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        let is_adopted = stage.links[&id].adopted;
        match &message {
            Message::Pages(pages) => {
                self.old_page = self.old_page.take().or(pages.first().cloned());
                self.latest = Some(Message::Pages(pages.last().into_iter().cloned().collect()));
            }
            Message::Stamp(reply) => {
                self.old_stamp.get_or_insert_with(|| *reply.clone());
                self.latest = Some(message.clone());
            }
            // No honest node stands behind an adopted link to fetch true answers.
            Message::Seal(seal) if is_adopted && self.pace.take(stage.time()) => {
                let reply = Box::new(self.invent_stamp(stage, *seal));
                stage.commit(id, ("tag-pollution: invented stamp", Message::Stamp(reply)));
            }
            Message::GetPages { generations, .. } if is_adopted && self.pace.take(stage.time()) => {
                let wanted = generations.iter().take(INVENTED_PAGES_MAX);
                let pages = wanted.map(|&it| self.invent_page(stage, it)).collect();
                stage.commit(id, ("tag-pollution: invented page", Message::Pages(pages)));
            }
            _ => {}
        }
        Some(message)
    }

    fn say(&mut self, stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
        if let Some(deed) = self.spoil(stage, id, &mut message) {
            stage.count(deed);
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        // Half of the links are left in peace, so that victims come to rely on us there.
        if self.pace.is_overdue(stage.time())
            && let Some(id) = stage.target(|link| link.whim > u32::MAX / 2)
        {
            let mut message = self.specimen(stage);
            if let Some(deed) = self.spoil(stage, id, &mut message) {
                stage.commit(id, (deed, message));
            }
        }
    }
}
