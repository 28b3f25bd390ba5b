//! A node that holds a withdrawal only passes it on. A player stays until its neighbours know. An
//! origin or a seeder stays until it is stopped, to tell whoever calls.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::PeerId;
use rand::RngExt;

use super::links::Links;
use super::{Order, Shared};
use crate::{Output, Role, Time};

/// How long a neighbour has to answer a withdrawal with its own copy, before its link is closed.
const ANSWER_MAX: Duration = Duration::from_secs(2);

/// A server calls each origin, since one that comes back with an empty state folder may have nobody
/// to ask. The pause is this, and a share of the time for which the origin has answered, or has not.
const PAUSE_MIN: Duration = Duration::from_secs(1);

/// For an origin that has the withdrawal, and for one that is silent: the share is one in so many,
/// and the calls end after so long.
const INFORMED: (u32, Duration) = (1, Duration::from_secs(3600));
const SILENT: (u32, Duration) = (8, Duration::from_secs(24 * 3600));

pub(super) struct Withdrawn {
    since: Time,
    is_declared: bool,
    has_left: bool,
    origins: BTreeMap<PeerId, Called>,
}

struct Called {
    /// Whether it showed the withdrawal at our last call, and since when that has been so.
    is_informed: bool,
    since: Time,
    due_at: Time,
}

impl Withdrawn {
    pub(super) fn new(cx: &mut Shared, links: &Links) -> Self {
        // A server that was started with the withdrawal may be the only one to know.
        if cx.role() != Some(Role::Player) && links.is_empty() {
            cx.outputs.extend(cx.contacts.iter().map(|it| Output::Dial(it.peer, it.address)));
        }
        Self { since: cx.now, is_declared: false, has_left: false, origins: BTreeMap::new() }
    }

    pub(super) fn note(&mut self, cx: &Shared, peer: PeerId, is_informed: bool) {
        if let Some(origin) = self.origins.get_mut(&peer).filter(|it| it.is_informed != is_informed)
        {
            *origin = Called { is_informed, since: cx.now, due_at: cx.now + PAUSE_MIN };
        }
    }

    pub(super) fn step(&mut self, cx: &mut Shared, links: &mut Links) {
        if !cx.goes_on {
            links.close_overdue(cx, ANSWER_MAX);
        }
        // Like a save, it is declared once no power cut can undo it, unless the disk has failed.
        if !links.is_writing() && !std::mem::replace(&mut self.is_declared, true) {
            cx.order(Order::Withdrawn);
        }
        if cx.role() != Some(Role::Player) {
            return if !cx.goes_on {
                self.call_origins(cx, links)
            };
        }
        let is_done = cx.goes_on
            || (links.is_empty() && !links.awaits_a_call)
            || cx.now - self.since > ANSWER_MAX;
        if self.is_declared && is_done && !std::mem::replace(&mut self.has_left, true) {
            cx.order(Order::Leave);
        }
    }

    fn call_origins(&mut self, cx: &mut Shared, links: &Links) {
        let now = cx.now;
        for key in Vec::from_iter(cx.other_origins().map(|it| it.key)) {
            let first = Called { is_informed: false, since: now, due_at: now };
            let origin = self.origins.entry(key).or_insert(first);
            let (share, end) = if origin.is_informed { INFORMED } else { SILENT };
            if origin.due_at <= now && now - origin.since < end && !links.has_origin(&key) {
                // Seeders hear of a withdrawal together, and must not all call together.
                let pause = PAUSE_MIN + (now - origin.since) / share;
                origin.due_at = now + pause.mul_f64(cx.rng.random_range(0.75..1.25));
                cx.outputs.extend(cx.manifest.origin_index(&key).map(Output::DialOrigin));
            }
        }
    }
}
