//! Wanting other generations, when releases come and go.

use std::num::NonZero;

use super::{Generation, Inventory, State};
use crate::Stored;
use crate::context::Context;
use crate::store::Task;
use crate::transfer::partial::Partial;

/// What we want of a generation.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wish {
    Fetch,
    /// It is served if it is whole.
    Keep,
    /// No release that we hold lists it, so it may be deleted.
    Forget,
}

impl Inventory {
    /// Takes a wish for each generation of the catalogue. `stored` says what the disk has of those that we begin to fetch,
    /// and the `kept` are said to be there too. Nothing is looked for while an earlier run's blocks are `unlisted`.
    pub(crate) fn wish(
        &mut self,
        cx: &mut Context,
        wishes: &[Wish],
        (stored, kept): (Stored, &[u32]),
        unlisted: bool,
    ) {
        let new =
            Generation { state: State::Unwanted, wish: Wish::Forget, epoch: 0, presumed: false };
        self.generations.resize(wishes.len(), new);
        for (generation, &wish) in (0..).zip(wishes) {
            let it = &mut self.generations[generation as usize];
            let is_new =
                std::mem::replace(&mut it.wish, wish) != Wish::Fetch && wish == Wish::Fetch;
            let is_busy =
                self.vacating.contains(&generation) || self.borrowed.contains(&generation);
            let state = match (it.state, wish) {
                (_, Wish::Fetch) if self.retired.contains_key(&generation) => {
                    let partial = self.retired.remove(&generation).expect("it is retired");
                    self.open.insert(generation, partial);
                    State::Lacking
                }
                _ if is_busy => continue,
                (State::Unwanted, _) if is_new => stored.into(),
                // What was only kept has never been hashed, and its new owner waits to hear of that.
                (State::Whole, _) if is_new && it.presumed && stored != Stored::Everything => {
                    State::Unread
                }
                (State::Whole, Wish::Forget) | (State::Freed, Wish::Keep | Wish::Forget) => {
                    State::Unwanted
                }
                (State::Lacking | State::Unread | State::Importing, Wish::Keep | Wish::Forget) => {
                    self.retiring.insert(generation);
                    continue;
                }
                _ => continue,
            };
            self.begin_as(generation, state);
            self.unread.extend((state == State::Unread && !unlisted).then_some(generation));
        }
        for &generation in kept {
            if self.is_idle(generation) && wishes[generation as usize] == Wish::Keep {
                self.begin_as(generation, State::Whole);
            }
        }
        self.recount(cx);
        self.inspect_more(cx);
    }

    /// A player begins another download, with room for so many generations. What it has freed is gone.
    pub(crate) fn start_over(&mut self, held_max: Option<NonZero<u32>>) {
        self.held_max = held_max;
        for it in self.generations.iter_mut().filter(|it| it.state == State::Freed) {
            (it.state, it.wish) = (State::Unwanted, Wish::Keep);
        }
    }

    /// Gives up a generation that has been in memory, or has waited for room there. It may be fetched to the disk after that.
    pub(in crate::transfer) fn stop_carrying(&mut self, cx: &mut Context, generation: u32) -> bool {
        let is_done = self.vacate(cx, generation, true);
        if is_done {
            self.borrowed.remove(&generation);
            self.recount(cx);
        }
        is_done
    }

    /// Closes the generations that are no longer fetched, as soon as no job is at work on them.
    pub(crate) fn retire(&mut self, cx: &mut Context) {
        let is_judged = |it: &Partial| it.waiting().next().is_none();
        let judged =
            Vec::from_iter(self.retired.iter().filter(|it| is_judged(it.1)).map(|it| *it.0));
        judged.iter().for_each(|it| drop(self.retired.remove(it)));
        if self.retiring.is_empty() {
            return;
        }
        for generation in std::mem::take(&mut self.retiring) {
            let Generation { state, wish, .. } = self.generations[generation as usize];
            let is_done = match (state, wish) {
                (_, Wish::Fetch)
                | (State::Unwanted | State::Freed, _)
                | (State::Whole, Wish::Keep) => true,
                (State::Lacking | State::Whole, _) => self.vacate(cx, generation, false),
                (State::Unread | State::Importing, _) => false,
            };
            self.retiring.extend((!is_done).then_some(generation));
        }
        self.recount(cx);
    }

    /// Its blocks that await a verdict are [retired](super::retired). If it `is_carried` they lie in memory, and become spares.
    fn vacate(&mut self, cx: &mut Context, generation: u32, is_carried: bool) -> bool {
        if self.open.get(&generation).is_some_and(Partial::is_being_written)
            || self.is_being_read(generation)
        {
            return false;
        }
        let partial = self.open.remove(&generation);
        if is_carried {
            let blocks =
                partial.iter().flat_map(Partial::waiting).map(|it| it.held.clone()).collect();
            self.vacating.insert(generation);
            cx.work(Task::Vacate { generation, blocks });
        } else if let Some(mut partial) = partial.filter(|it| it.waiting().next().is_some()) {
            // What is still on its way finds no slot.
            partial.requested = 0;
            self.retired.insert(generation, partial);
        }
        self.begin_as(generation, State::Unwanted);
        true
    }

    pub(crate) fn vacated(&mut self, cx: &Context, generation: u32) {
        self.vacating.remove(&generation);
        if self.generations[generation as usize].wish == Wish::Fetch {
            self.begin_as(generation, State::Lacking);
            self.recount(cx);
        }
    }

    /// A generation that is only kept is never mended. Says whether this was one.
    pub(crate) fn lose_if_kept(&mut self, cx: &Context, generation: u32) -> bool {
        let is_kept = self.is_kept(generation);
        if is_kept {
            self.begin_as(generation, State::Unwanted);
            self.recount(cx);
        }
        is_kept
    }

    /// Whether it is whole, and that has been seen in this run.
    pub(crate) fn is_verified(&self, generation: u32) -> bool {
        self.is_whole(generation) && !self.generations[generation as usize].presumed
    }

    fn is_kept(&self, generation: u32) -> bool {
        self.is_whole(generation)
            && self.generations[generation as usize].wish != Wish::Fetch
            && !self.is_borrowed(generation)
            && !self.retiring.contains(&generation)
    }

    fn is_idle(&self, generation: u32) -> bool {
        self.state(generation) == Some(State::Unwanted)
            && !self.is_borrowed(generation)
            && !self.vacating.contains(&generation)
            && !self.retired.contains_key(&generation)
    }

    fn begin_as(&mut self, generation: u32, state: State) {
        let it = &mut self.generations[generation as usize];
        (it.state, it.presumed, it.epoch) = (state, state == State::Whole, it.epoch + 1);
        self.changed.insert(generation);
        self.reopened.insert(generation);
    }

    pub(super) fn recount(&mut self, cx: &Context) {
        (self.wanted, self.whole, self.freed, self.verified_bytes, self.kept) = Default::default();
        for generation in 0..self.generations.len() as u32 {
            let Generation { state, wish, .. } = self.generations[generation as usize];
            let bytes = cx.manifest.layout().file_len(generation) as u64;
            self.wanted += u32::from(
                state != State::Unwanted || wish == Wish::Fetch || self.is_borrowed(generation),
            );
            self.freed += u32::from(state == State::Freed);
            if matches!(state, State::Whole | State::Freed) {
                (self.whole, self.verified_bytes) = (self.whole + 1, self.verified_bytes + bytes);
            }
            if self.is_kept(generation) {
                self.kept = (self.kept.0 + 1, self.kept.1 + bytes);
            }
        }
    }
}
