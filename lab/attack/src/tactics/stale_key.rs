//! `stale-key`: forgeries that every disclosed key and tripwire accepts, sent at the worst moments.
//!
//! Just after a disclosure, a victim may not have heard of the key that the forgery was built on.
//! Just before one, the forgery misses the seal, and so puts off its verdict the longest.
//! Just after a tripwire, it has the longest wait for the next.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{LinkId, Time};
use rand::RngExt;

use super::inject::unwilling_victim;
use super::{Service, Tactic, spoil};
use crate::pace::Pace;
use crate::stage::{Deed, Stage};

/// An edge is this fraction of an interval wide.
const EDGES_PER_INTERVAL: u32 = 10;

pub(super) struct StaleKey {
    pace: Pace,
    keys_known: usize,
    /// When the coven last learned a key.
    disclosed_at: Time,
    /// Which edge of the present interval is aimed at.
    aims_at_start: bool,
    tripwires_known: usize,
    /// When the coven last learned a tripwire, if that is aimed at.
    tripwire_at: Option<Time>,
    /// A victim that is kept waiting, so that there is a request to answer at the edge.
    reserved: Option<LinkId>,
}

impl StaleKey {
    pub(super) fn new(pace: Pace, stage: &Stage) -> Self {
        let keys_known = stage.coven.lore().keys.len();
        let tripwires_known = stage.coven.lore().tripwires.len();
        Self {
            pace,
            keys_known,
            tripwires_known,
            tripwire_at: None,
            disclosed_at: stage.time(),
            aims_at_start: false,
            reserved: None,
        }
    }

    /// The edge that we are at, if it is the one aimed at. Without keys, any time will do.
    fn edge(&mut self, stage: &mut Stage) -> Option<Deed> {
        let keys_known = stage.coven.lore().keys.len();
        if std::mem::replace(&mut self.keys_known, keys_known) < keys_known {
            self.disclosed_at = stage.time();
            // With several origins, the next key comes before the interval's end.
            self.aims_at_start = stage.manifest.terms().origins.len() > 1 || stage.rng.random();
        }
        let tripwires_known = stage.coven.lore().tripwires.len();
        if std::mem::replace(&mut self.tripwires_known, tripwires_known) < tripwires_known {
            // A forger is expelled for its first try, and the keys must get their share of those.
            self.tripwire_at = stage.rng.random_ratio(1, 4).then(|| stage.time());
        }
        let (age, width) =
            (stage.time() - self.disclosed_at, stage.interval() / EDGES_PER_INTERVAL);
        if self.aims_at_start && age <= width {
            return Some("stale-key: just after a disclosure");
        }
        if self.tripwire_at.is_some_and(|at| stage.time() - at <= width) {
            return Some("stale-key: just after a tripwire");
        }
        let end =
            if self.aims_at_start { stage.interval() + width } else { stage.interval() - width };
        (age >= end).then_some("stale-key: just before a disclosure")
    }

    fn forge(&mut self, stage: &mut Stage, id: LinkId, generation: u32, deed: Deed) {
        self.pace.spend(stage.time());
        let block = spoil::stale(stage, generation);
        stage.commit(id, (deed, Message::Block(block)));
    }
}

impl Tactic for StaleKey {
    fn serve(&mut self, stage: &mut Stage, id: LinkId, generation: u32) -> Service {
        let edge = self.edge(stage);
        if !self.pace.is_due(stage.time()) {
            return Service::Honest;
        }
        if let Some(deed) = edge {
            self.forge(stage, id, generation, deed);
            self.reserved = None;
            return Service::Done;
        }
        let is_waiting = |id: &LinkId| stage.links.get(id).is_some_and(|it| !it.wanted.is_empty());
        self.reserved = self.reserved.filter(is_waiting).or(Some(id));
        if self.reserved == Some(id) { Service::Later } else { Service::Honest }
    }

    fn act(&mut self, stage: &mut Stage) {
        if let Some(deed) = self.edge(stage)
            && self.pace.is_overdue(stage.time())
            && stage.links.values().all(|link| link.wanted.is_empty())
            && let Some((id, generation)) = unwilling_victim(stage)
        {
            self.forge(stage, id, generation, deed);
            stage.count("bad block pushed unrequested");
        }
    }
}
