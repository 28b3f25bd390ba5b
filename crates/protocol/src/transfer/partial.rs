//! A generation that is being gathered: thirty-two slots, each for one independent block.

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, Span};

use super::FULL;
use crate::store::{Checked, Held};
use crate::{Arrival, Time};

pub(super) struct Partial {
    slots: [Slot; GENERATION_BLOCKS],
    /// Of every block in a slot, checked or not. It only decides what to ask for; nothing that is
    /// uploaded comes from it.
    span: Span,
    /// Blocks that are asked for and expected.
    pub(super) requested: u8,
    /// A job is reading or rewriting all the slots, so none may change.
    pub(super) locked: bool,
    /// This very set of blocks has failed the hash.
    pub(super) mismatched: bool,
}

enum Slot {
    Free,
    /// Its signature is being verified and its payload written.
    Writing(Arrival, Coefficients),
    Waiting(Box<Waiting>),
    Checked(Checked),
    /// From an earlier run. Nobody answers for it any more, and only its generation's hash can release it.
    Left(Arrival, Coefficients),
}

/// A block in quarantine.
pub(super) struct Waiting {
    pub(super) held: Held,
    pub(super) since: Time,
    /// The serial of the newest key that it has been tried against, or at first its own.
    /// Zero has it tried against a key that was out before it came.
    pub(super) tried: u64,
    /// When the newest tripwire that it has been tried against came, or at first when it did.
    pub(super) screened_at: Time,
    pub(super) on_trial: bool,
    pub(super) asked: bool,
    /// It has met a key that was secret when it came, so it waits only because we are refused.
    pub(super) is_vetted: bool,
}

impl Waiting {
    /// Whether it has met a key that came after it.
    pub(super) fn was_tried(&self) -> bool {
        self.tried > self.held.arrival()
    }

    /// A block that has come back from a job without a verdict.
    pub(super) fn again(held: Held, now: Time) -> Self {
        let tried = held.arrival();
        Self {
            tried,
            held,
            since: now,
            screened_at: now,
            on_trial: false,
            asked: true,
            is_vetted: false,
        }
    }
}

impl Slot {
    fn block(&self) -> Option<(Arrival, Coefficients)> {
        match self {
            Self::Free => None,
            Self::Writing(arrival, coefficients) | Self::Left(arrival, coefficients) => {
                Some((*arrival, *coefficients))
            }
            Self::Waiting(waiting) => {
                Some((waiting.held.arrival(), *waiting.held.header().coefficients()))
            }
            Self::Checked(checked) => Some((checked.arrival(), checked.coefficients())),
        }
    }
}

impl Partial {
    pub(super) fn new() -> Self {
        let slots = std::array::from_fn(|_| Slot::Free);
        Self { slots, span: Span::default(), requested: 0, locked: false, mismatched: false }
    }

    pub(super) fn span(&self) -> &Span {
        &self.span
    }

    pub(super) fn filled(&self) -> u8 {
        self.span.rank() as u8
    }

    /// Blocks that are here or on their way.
    pub(super) fn covered(&self) -> u8 {
        FULL.min(self.filled() + self.requested)
    }

    pub(super) fn checked(&self) -> impl Iterator<Item = &Checked> {
        self.slots.iter().filter_map(|slot| match slot {
            Slot::Checked(checked) => Some(checked),
            _ => None,
        })
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        self.slots.iter().filter_map(|slot| match slot {
            Slot::Waiting(waiting) => Some(&**waiting),
            _ => None,
        })
    }

    pub(super) fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Waiting> {
        self.slots.iter_mut().filter_map(|slot| match slot {
            Slot::Waiting(waiting) => Some(&mut **waiting),
            _ => None,
        })
    }

    /// Gives a block a slot, if it adds something.
    pub(super) fn place(&mut self, arrival: Arrival, coefficients: Coefficients) -> Option<u8> {
        let at = self.slots.iter().position(|slot| matches!(slot, Slot::Free))?;
        if self.locked || !self.span.insert(&coefficients) {
            return None;
        }
        self.slots[at] = Slot::Writing(arrival, coefficients);
        Some(at as u8)
    }

    /// Takes on a block that is in this slot already, if it adds something.
    pub(super) fn adopt(&mut self, name: Arrival, slot: u8, coefficients: Coefficients) -> bool {
        let adds = self.span.insert(&coefficients);
        if adds {
            self.slots[usize::from(slot)] = Slot::Left(name, coefficients);
        }
        adds
    }

    /// A leftover's signer has nothing more to answer for. Says whether it was in a slot.
    pub(super) fn clear(&mut self, held: &Held) -> bool {
        let same = |slot: &&mut Slot| matches!(slot, Slot::Waiting(w) if w.held.arrival() == held.arrival());
        let Some(slot) = self.slots.iter_mut().find(same) else { return false };
        *slot = Slot::Left(held.arrival(), *held.header().coefficients());
        // It may yet rot, so the senders of the rest cannot be blamed for the set as it stands.
        self.mismatched = false;
        true
    }

    pub(super) fn leftovers(&self) -> impl Iterator<Item = Arrival> {
        self.slots.iter().filter_map(|slot| match slot {
            Slot::Left(name, _) => Some(*name),
            _ => None,
        })
    }

    pub(super) fn is_being_written(&self) -> bool {
        self.locked || self.slots.iter().any(|slot| matches!(slot, Slot::Writing(..)))
    }

    /// Whether every slot is filled, and no key has anything more to say about any.
    pub(super) fn is_ripe(&self) -> bool {
        self.slots.iter().all(|slot| matches!(slot, Slot::Checked(_) | Slot::Left(..)))
    }

    pub(super) fn written(&mut self, slot: u8, waiting: Waiting) {
        self.slots[usize::from(slot)] = Slot::Waiting(Box::new(waiting));
    }

    /// Says whether the block was still in quarantine.
    pub(super) fn pass(&mut self, checked: Checked) -> bool {
        let same = |slot: &&mut Slot| matches!(slot, Slot::Waiting(w) if w.held.arrival() == checked.arrival());
        let Some(slot) = self.slots.iter_mut().find(same) else { return false };
        *slot = Slot::Checked(checked);
        // What failed the hash as a held set is worth another try, and another verdict, once checked.
        self.mismatched &= self.waiting().count() > 0;
        true
    }

    /// Frees the slots of these blocks, and says whether any was there.
    pub(super) fn remove(&mut self, arrivals: &[Arrival]) -> bool {
        let before = self.filled();
        for slot in &mut self.slots {
            if slot.block().is_some_and(|(arrival, _)| arrivals.contains(&arrival)) {
                *slot = Slot::Free;
            }
        }
        self.span = self.slots.iter().filter_map(Slot::block).map(|(_, row)| row).collect();
        let removed = self.filled() < before;
        self.mismatched &= !removed;
        removed
    }

    /// The rows to decode, once every slot is written and no check is reading one.
    pub(super) fn rows(&self) -> Option<Box<[Coefficients; GENERATION_BLOCKS]>> {
        if self.filled() < FULL || self.locked {
            return None;
        }
        let settled = |slot: &Slot| match slot {
            Slot::Waiting(waiting) if waiting.on_trial => None,
            Slot::Writing(..) => None,
            _ => slot.block().map(|(_, row)| row),
        };
        self.slots.iter().map(settled).collect::<Option<Vec<_>>>()?.try_into().ok()
    }
}
