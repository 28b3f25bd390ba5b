use std::collections::VecDeque;

use patchswarm_trust::{ChangeId, ChannelState};

use super::*;

/// What becomes of one swap.
#[derive(Clone, Copy)]
enum Fault {
    /// Another command swaps first.
    Overtaken,
    /// The write lands, another command follows it, and a repeat of the write is refused.
    RefusedAfterLanding,
    FailsAfterLanding,
    FailsBeforeLanding,
}

struct Flaky {
    ledger: Ledger,
    faults: VecDeque<Fault>,
}

fn owner() -> Identity {
    Identity::from_bytes(&[1; 32])
}

fn with_channel(mut draft: Draft, name: &str) -> Ledger {
    draft.set_channel(name, ChannelState::default());
    draft.sign(&owner(), 1).unwrap()
}

impl Flaky {
    fn new(faults: &[Fault]) -> Self {
        let draft = Draft::new(Game::new(owner().id(), "sky"), ChangeId([0; 16]));
        Self { ledger: with_channel(draft, "first"), faults: faults.iter().copied().collect() }
    }

    fn let_another_command_swap(&mut self) {
        let change = ChangeId([self.ledger.change_count() as u8; 16]);
        self.ledger = with_channel(Draft::after(&self.ledger, change), "other");
    }

    /// Adds a channel, and returns how often the edit has run.
    fn add_a_channel(&mut self) -> Result<u32, Error> {
        let mut runs = 0;
        let changed = change(self, &Request::new(&owner(), Delivery::AtOnce), |draft, _| {
            draft.set_channel("ours", ChannelState::default());
            runs += 1;
            Ok(runs)
        })?;
        assert!(self.ledger.follows(&changed.ledger));
        Ok(changed.value)
    }

    fn channels(&self) -> Vec<&str> {
        self.ledger.channels().map(|(name, _)| name).collect()
    }
}

impl Home for Flaky {
    fn read(&mut self) -> Result<Copies, Error> {
        let (game, ledgers) = (self.ledger.game().clone(), vec![self.ledger.clone()]);
        Ok(Copies { game, ledgers, withdrawals: Vec::new(), origins: Vec::new() })
    }

    fn swap(&mut self, next: &Ledger) -> Result<Swap, Error> {
        let fault = self.faults.pop_front();
        if !matches!(fault, Some(Fault::Overtaken | Fault::FailsBeforeLanding)) {
            self.ledger = next.clone();
        }
        match fault {
            None => Ok(Swap::Done),
            Some(Fault::Overtaken | Fault::RefusedAfterLanding) => {
                self.let_another_command_swap();
                Ok(Swap::Lost)
            }
            Some(_) => Err(patchswarm_store::Error::NoFolder("www".into()).into()),
        }
    }

    fn publish(&mut self, _: &Ledger) -> Result<(), Error> {
        Ok(())
    }
}

#[test]
fn a_command_that_is_overtaken_starts_over_and_keeps_the_others_change() {
    let mut home = Flaky::new(&[Fault::Overtaken; 2]);
    assert_eq!(home.add_a_channel().unwrap(), 3);
    assert_eq!(home.channels(), ["first", "other", "ours"]);
}

#[test]
fn a_change_that_has_landed_is_not_made_again() {
    for fault in [Fault::RefusedAfterLanding, Fault::FailsAfterLanding] {
        assert_eq!(Flaky::new(&[fault]).add_a_channel().unwrap(), 1);
    }
}

#[test]
fn a_change_that_can_be_read_but_was_never_synced_is_an_error() {
    let mut home = Flaky::new(&[Fault::FailsAfterLanding; 2]);
    assert!(matches!(home.add_a_channel(), Err(Error::InDoubt(_))));
}

#[test]
fn a_swap_that_fails_without_landing_is_an_error() {
    let mut home = Flaky::new(&[Fault::FailsBeforeLanding]);
    assert!(matches!(home.add_a_channel(), Err(Error::Store(_))));
    assert_eq!(home.channels(), ["first"]);
}

#[test]
fn a_renewal_that_is_overtaken_undoes_nothing() {
    let mut home = Flaky::new(&[Fault::Overtaken]);
    renew(&mut home, &Request::new(&owner(), Delivery::AtOnce), |_, _| Ok(())).unwrap();
    assert_eq!(home.channels(), ["first", "other"]);
    assert!(home.ledger.renewed_ms() > home.ledger.signed_ms());
}
