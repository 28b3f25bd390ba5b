//! One safe place for whoever has waited longest, while a download gets nowhere.
//!
//! A holder gets its turn in bounded time if it stays linked, but callers can take its place first.
//! Anyone can claim to be a holder, so not all can be spared. Instead each key has a number, which it
//! keeps only while it is we who have no room for it. The lowest is let in, and is safe until it has had
//! its turn. It then goes to the back, so those ahead of an honest holder only get fewer.

use std::num::NonZeroUsize;

use lru::LruCache;
use patchswarm_trust::PeerId;

use super::Mesh;
use super::closing::SLACK;
use crate::LinkId;
use crate::context::Context;

/// More than the attackers of a full launch have tickets. Past it, the one that has not called for
/// longest is forgotten.
const ABSENT_MAX: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

pub(super) struct Line {
    is_open: bool,
    issued: u64,
    /// The numbers of those that we had no room for. Nothing loops over it, so a seed still replays.
    absent: LruCache<PeerId, u64>,
    pub(super) spared: Option<LinkId>,
}

impl Line {
    pub(super) fn new() -> Self {
        Self { is_open: false, issued: 0, absent: LruCache::sparse(ABSENT_MAX), spared: None }
    }

    pub(super) fn number_for(&mut self, peer: &PeerId) -> u64 {
        self.absent.pop(peer).unwrap_or_else(|| self.last_number())
    }

    fn last_number(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    pub(super) fn keep_number(&mut self, peer: PeerId, number: u64) {
        if self.is_open {
            self.absent.put(peer, number);
        }
    }
}

impl Mesh {
    /// Whether this link should have the safe place, if it may be a holder.
    pub(super) fn is_first_in_line(&self, id: LinkId) -> bool {
        let spared = self.line.spared.and_then(|id| self.links.get(&id));
        self.line.is_open && spared.is_none_or(|it| self.links[&id].number < it.number)
    }

    /// Gives the safe place to the first that `waits` for a turn, if the download `is_held_up`.
    pub(crate) fn spare_first_in_line(
        &mut self,
        cx: &Context,
        is_held_up: bool,
        waits: impl Fn(LinkId) -> bool,
    ) {
        self.line.is_open = is_held_up;
        self.end_turn(cx, &waits);
        if !is_held_up {
            self.line.spared = None;
        }
        let ahead = self.admitted().filter(|&(id, _)| self.is_first_in_line(id) && waits(id));
        if let Some((id, _)) = ahead.min_by_key(|(_, link)| link.number) {
            self.line.spared = Some(id);
        }
    }

    /// Sends the spared link to the back unless it still `waits`. This follows every input, or a link
    /// could step aside for just the moment in which it would be asked.
    pub(crate) fn end_turn(&mut self, cx: &Context, waits: impl Fn(LinkId) -> bool) {
        let Some(id) = self.line.spared else { return };
        // A new link has yet to say what it holds.
        let link = self.links.get_mut(&id).filter(|it| cx.now - it.opened_at > cx.interval + SLACK);
        if let Some(link) = link.filter(|_| !waits(id)) {
            (link.number, self.line.spared) = (self.line.last_number(), None);
        }
    }
}
