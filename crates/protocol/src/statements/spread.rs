//! Ledgers go from neighbour to neighbour: a small head first, and the rest in parts on request.
//!
//! A head is its sender's own word. Whatever it says, we hold one unfinished ledger at most, ask one
//! neighbour at a time, and give up on one that wastes its turns. An origin has at least every other turn.
//! Those who ask us take turns for a share of our uplink. With no ledger, nothing is sent or held.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use patchswarm_trust::{Ledger, LedgerHead};

use super::Shared;
use crate::time::Allowance;
use crate::wire::{LEDGER_PART_LEN, LedgerPart, Message};
use crate::{LinkId, Output, Time};

/// A neighbour's first turn, while another is waiting. It doubles with each turn that was wasted.
const TURN: Duration = Duration::from_secs(2);

/// An origin may have thousands to serve, who can also serve each other. While another is waiting, it has
/// this long for each part, which doubles likewise.
const ORIGINS_TURN: Duration = Duration::from_millis(500);

/// With nobody else to ask, a part is waited for this long. A sender may have thousands to serve.
const PART_WAIT_MAX: Duration = Duration::from_secs(20);

/// After so many wasted turns, a neighbour that is no origin is asked no more.
const WASTED_TURNS_MAX: u32 = 4;

/// Each turn may end in signatures to check, so only this many begin in a second, besides origins'.
const TURNS_PER_SECOND: u32 = 4;

/// Parts take a quarter of an uplink, which counts as being within these bounds, in bits a second.
const UPLINKS: (u64, u64) = (256_000, 1_000_000_000);

/// So much of that share may be used at once.
const BURST: Duration = Duration::from_millis(500);

/// A link gets each part of a ledger so many times on average: enough for every turn that it may give us.
const COPIES_MAX: usize = 5;

#[derive(Default)]
pub(super) struct Spread {
    announced: BTreeMap<LinkId, Announced>,
    /// The links whose heads we want. A source may have thousands, and anyone can make us look for the next.
    wanted: BTreeSet<Rank>,
    fetch: Option<Fetch>,
    turns: Allowance,
    /// The last turn was not an origin's, and brought nothing.
    is_origins_turn: bool,
    askers: BTreeMap<LinkId, Asker>,
    /// The askers that wait for a part, in the order of their turns.
    queue: VecDeque<LinkId>,
    uplink: Allowance,
}

struct Announced {
    head: LedgerHead,
    is_origin: bool,
    wasted_turns: u32,
    /// The ledger of this head has come whole.
    is_fetched: bool,
}

/// A link's place among those that we could ask. The oldest goes first among equals, so nobody gets
/// ahead by calling again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_no_origin: bool,
    wasted_turns: u32,
    link: LinkId,
}

struct Fetch {
    link: LinkId,
    began_at: Time,
    asked_at: Time,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Asker {
    /// The offset of the part that it waits for.
    awaits: Option<u32>,
    /// The parts that it has had of our present ledger.
    parts: usize,
    served_at: Time,
}

/// What a part has brought.
pub(super) enum Fetched {
    /// The ledger is not whole yet, or the part was not asked for.
    Nothing,
    Whole(Ledger),
    /// The bytes are not the ledger that the sender announced.
    Forgery,
}

impl Spread {
    /// Notes a neighbour's head. What it has sent of an earlier one is of no more use.
    pub(super) fn heard_head(
        &mut self,
        cx: &Shared,
        link: LinkId,
        head: LedgerHead,
        is_origin: bool,
    ) {
        if self.head_of(link) == Some(&head) {
            return;
        }
        self.set_aside(link);
        let wasted_turns = self.announced.get(&link).map_or(0, |it| it.wasted_turns);
        self.announced.insert(link, Announced { head, is_origin, wasted_turns, is_fetched: false });
        self.review(cx, link);
    }

    pub(super) fn head_of(&self, link: LinkId) -> Option<&LedgerHead> {
        self.announced.get(&link).map(|it| &it.head)
    }

    /// Whether this neighbour has announced a ledger that we have yet to fetch.
    pub(super) fn wants_from(&self, link: LinkId) -> bool {
        self.rank(link).is_some_and(|it| self.wanted.contains(&it))
    }

    pub(super) fn wants_any(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Fetches this origin's ledger though ours seems to follow it. A thief can claim any history.
    pub(super) fn insist_on(&mut self, cx: &Shared, link: LinkId) {
        let is_new = self.head_of(link).is_some_and(|it| !cx.has_examined(it));
        self.wanted.extend(self.rank(link).filter(|_| is_new));
    }

    /// When this neighbour last sent or was sent a part. One that waits for its turn counts as doing so now.
    pub(super) fn last_traded(&self, cx: &Shared, link: LinkId) -> Option<Time> {
        let fetched = self.fetch.as_ref().filter(|it| it.link == link).map(|it| it.asked_at);
        let served = |it: &Asker| if it.awaits.is_some() { cx.now } else { it.served_at };
        self.askers.get(&link).map(served).max(fetched)
    }

    /// Our own ledger has changed. Those who were fetching the former one begin again at its head.
    pub(super) fn start_over(&mut self, cx: &Shared) {
        (self.askers, self.queue, self.is_origins_turn) = Default::default();
        self.wanted.clear();
        self.announced.values_mut().for_each(|it| it.wasted_turns = 0);
        Vec::from_iter(self.announced.keys().copied())
            .into_iter()
            .for_each(|it| self.review(cx, it));
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.set_aside(link);
        self.announced.remove(&link);
        if self.askers.remove(&link).is_some_and(|it| it.awaits.is_some()) {
            self.queue.retain(|it| *it != link);
        }
    }

    /// A neighbour wants the part of our ledger at this offset. A new request replaces its last.
    ///
    /// One that has begun goes before those that have not, so that it can soon pass the whole ledger on.
    pub(super) fn asked(&mut self, cx: &mut Shared, link: LinkId, offset: u32, is_origin: bool) {
        let Some(ledger) = cx.manifest.ledger() else { return };
        let parts_max = (ledger.head().len as usize).div_ceil(LEDGER_PART_LEN) * COPIES_MAX;
        let asker = self.askers.entry(link).or_default();
        if (asker.parts < parts_max || is_origin) && asker.awaits.replace(offset).is_none() {
            let has_begun = offset > 0 && offset as usize == asker.parts * LEDGER_PART_LEN;
            match is_origin || has_begun {
                true => self.queue.push_front(link),
                false => self.queue.push_back(link),
            }
        }
        self.serve(cx);
    }

    pub(super) fn received(&mut self, cx: &mut Shared, link: LinkId, part: &LedgerPart) -> Fetched {
        let is_awaited =
            |it: &&mut Fetch| it.link == link && it.bytes.len() == part.offset as usize;
        let Some(fetch) = self.fetch.as_mut().filter(is_awaited) else { return Fetched::Nothing };
        let left = self.announced[&link].head.len as usize - fetch.bytes.len();
        if part.bytes.len() != left.min(LEDGER_PART_LEN) {
            return Fetched::Forgery;
        }
        fetch.bytes.extend_from_slice(&part.bytes);
        if left > LEDGER_PART_LEN {
            fetch.ask(cx);
            return Fetched::Nothing;
        }
        let ledger = Ledger::from_bytes(&fetch.bytes).ok();
        self.set_aside(link);
        let Some(announced) = self.announced.get_mut(&link) else { return Fetched::Nothing };
        announced.is_fetched = true;
        ledger.filter(|it| it.head() == announced.head).map_or(Fetched::Forgery, Fetched::Whole)
    }

    pub(super) fn step(&mut self, cx: &mut Shared) {
        if !cx.leads {
            self.fetch = None;
            return;
        }
        self.serve(cx);
        if let Some(link) = self.fetch.as_ref().filter(|it| self.is_over(cx, it)).map(|it| it.link)
        {
            self.set_aside(link);
            self.review(cx, link);
        }
        if self.fetch.is_none()
            && let Some(link) = self.next_sender()
            && (self.announced[&link].is_origin
                || self.turns.take(cx.now, TURNS_PER_SECOND, Duration::from_secs(1)))
        {
            let fetch = Fetch { link, began_at: cx.now, asked_at: cx.now, bytes: Vec::new() };
            self.fetch.insert(fetch).ask(cx);
        }
    }

    fn review(&mut self, cx: &Shared, link: LinkId) {
        let Some(it) = self.announced.get(&link) else { return };
        let is_worth_a_turn =
            it.is_origin || (!it.is_fetched && it.wasted_turns < WASTED_TURNS_MAX);
        if is_worth_a_turn && cx.lacks(&it.head) && !cx.has_examined(&it.head) {
            self.wanted.extend(self.rank(link));
        } else {
            self.fetch.take_if(|it| it.link == link);
        }
    }

    fn rank(&self, link: LinkId) -> Option<Rank> {
        let it = self.announced.get(&link)?;
        Some(Rank { is_no_origin: !it.is_origin, wasted_turns: it.wasted_turns, link })
    }

    /// Ends any turn of this link's, and wants nothing from it until it is reviewed.
    fn set_aside(&mut self, link: LinkId) {
        self.rank(link).inspect(|it| _ = self.wanted.remove(it));
        if self.fetch.take_if(|it| it.link == link).is_some()
            && let Some(sender) = self.announced.get_mut(&link)
        {
            sender.wasted_turns += 1;
            self.is_origins_turn = !sender.is_origin;
        }
    }

    /// Whoever has wasted the fewest turns, and of those an origin, unless it is an origin's turn anyway.
    fn next_sender(&self) -> Option<LinkId> {
        let others = Rank { is_no_origin: true, wasted_turns: 0, link: LinkId(0) };
        let (origin, other) =
            (self.wanted.range(..others).next(), self.wanted.range(others..).next());
        let is_due = |origin: &&Rank| {
            self.is_origins_turn || other.is_none_or(|it| origin.wasted_turns <= it.wasted_turns)
        };
        origin.filter(is_due).or(other).map(|it| it.link)
    }

    fn is_over(&self, cx: &Shared, fetch: &Fetch) -> bool {
        let sender = &self.announced[&fetch.link];
        let has_untried_origin =
            self.wanted.first().is_some_and(|it| !it.is_no_origin && it.wasted_turns == 0);
        // An origin is honest, so it keeps its turn for as long as its parts come.
        let (since, turn) =
            if sender.is_origin { (fetch.asked_at, ORIGINS_TURN) } else { (fetch.began_at, TURN) };
        let turn = turn * (1 << sender.wasted_turns.min(WASTED_TURNS_MAX));
        cx.now - fetch.asked_at > PART_WAIT_MAX
            || (self.wanted.len() > 1 && cx.now - since > turn)
            || (!sender.is_origin && fetch.bytes.is_empty() && has_untried_origin)
    }

    fn serve(&mut self, cx: &mut Shared) {
        let bits_per_second = cx.uplink.clamp(UPLINKS.0, UPLINKS.1) / 4;
        while self.uplink.debt(cx.now) <= BURST
            && let Some(link) = self.queue.pop_front()
            && let Some(asker) = self.askers.get_mut(&link)
        {
            let asked = cx.manifest.ledger().zip(asker.awaits.take());
            let Some(part) = asked.and_then(|(it, offset)| Message::ledger_part(it, offset)) else {
                continue;
            };
            (asker.parts, asker.served_at) = (asker.parts + 1, cx.now);
            let bits = 8 * part.encoded_len() as u64;
            self.uplink.charge(cx.now, Duration::from_micros(bits * 1_000_000 / bits_per_second));
            cx.outputs.push_back(Output::Send(link, part));
        }
    }
}

impl Fetch {
    fn ask(&mut self, cx: &mut Shared) {
        self.asked_at = cx.now;
        let request = Message::GetLedger { offset: self.bytes.len() as u32 };
        cx.outputs.push_back(Output::Send(self.link, request));
    }
}
