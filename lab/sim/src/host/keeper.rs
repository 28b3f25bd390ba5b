//! An origin's keeper: the product's own rules, on a simulated disk and a simulated store.

use std::sync::Arc;

use patchswarm_protocol::Input;
use patchswarm_protocol::statements::Heard;
use patchswarm_scenario::Role;
use patchswarm_scenario::timeline::Seen;
use patchswarm_trust::{Keeper, Ledger, Memory};
use rand::RngExt;

use super::Host;
use super::pending::{Due, Keeping};
use super::process::Process;
use super::statements::SYNC_TIME;
use crate::time::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// The store lies near the origins. It is read once a second.
const READ_TIME: Nanos = 20 * MILLISECOND;
const READ_EVERY: Nanos = SECOND;

impl Host {
    /// A plain patch's origin has no ledger, and so no keeper: it trusts its disk.
    pub(super) fn start_keeper(&mut self, process: &mut Process) {
        let Some(first) = self.launch.publisher.ledgers.first() else { return };
        if self.peer().role == Role::Origin {
            let kept = self.state.memory.as_deref().cloned();
            let mut memory = kept.unwrap_or_else(|| Memory::new(first.game().clone()));
            // One that follows has read the channel by now, though maybe from a cache.
            if self.launch.plan.channel {
                memory.take(&self.launch.publisher.ledgers[process.following.ledger as usize]);
            }
            let keeper = Keeper::new(memory, 1);
            let keeping =
                Keeping { told: keeper.clone(), keeper, is_syncing: false, last_read: None };
            process.statements.keeping = Some(Box::new(keeping));
            process.statements.agenda.add(self.now, Due::ReadSource);
            self.tell_node(process);
        }
    }

    pub(super) fn read_source(&mut self, process: &mut Process) {
        let (agenda, plan) = (&mut process.statements.agenda, &self.launch.plan);
        agenda.add(self.now + READ_EVERY, Due::ReadSource);
        let is_in_reach = |host| plan.uncut(self.index, host, self.now / MICROSECOND);
        if self.launch.stores_host().is_none_or(is_in_reach) {
            agenda.add(
                self.now + READ_TIME,
                Due::SourceRead(self.launch.publisher.stored_at(self.now)),
            );
        }
    }

    pub(super) fn take_read(&mut self, process: &mut Process, number: u32) {
        let Some(keeping) = &mut process.statements.keeping else { return };
        keeping.keeper.source_read(0, Some(&self.launch.publisher.ledgers[number as usize]));
        if keeping.last_read.replace(number) != Some(number) {
            self.see(Seen::ReadSource(number));
        }
        self.sync_keeper(process);
    }

    /// No simulated ledger hands the game over, so it is all one who has brought it.
    pub(super) fn offer_to_keeper(&mut self, process: &mut Process, ledger: &Ledger) {
        process.statements.keeping.iter_mut().for_each(|it| _ = it.keeper.offered(ledger));
        self.sync_keeper(process);
    }

    /// The publisher hands this ledger over at the desk. Says whether it gets its receipt.
    pub(super) fn call_desk(&mut self, process: &mut Process, number: u32) -> bool {
        let ledger = self.launch.publisher.ledgers[number as usize].clone();
        let Some(keeping) = &mut process.statements.keeping else { return false };
        keeping.keeper.offered_by_owner(&ledger);
        let has_receipt = keeping.keeper.receipt_for(&ledger).is_ok()
            && keeping.keeper.memory() == keeping.told.memory();
        if has_receipt {
            self.see(Seen::Receipt(number));
        }
        self.sync_keeper(process);
        has_receipt
    }

    /// The node hears of a change only once that is on the disk.
    pub(super) fn sync_keeper(&mut self, process: &mut Process) {
        let Some(keeping) = process.statements.keeping.as_mut().filter(|it| !it.is_syncing) else {
            return;
        };
        let (keeper, told) = (&keeping.keeper, &keeping.told);
        if keeper.memory() != told.memory() || keeper.is_sure() != told.is_sure() {
            keeping.is_syncing = true;
            let at = self.now + self.rng.random_range(SYNC_TIME);
            process.statements.agenda.add(at, Due::KeeperSynced(Box::new(keeper.clone())));
        }
    }

    pub(super) fn keeper_synced(&mut self, process: &mut Process, synced: Keeper) {
        let Some(keeping) = &mut process.statements.keeping else { return };
        self.state.memory = Some(Arc::new(synced.memory().clone()));
        (keeping.told, keeping.is_syncing) = (synced, false);
        self.tell_node(process);
        self.sync_keeper(process);
    }

    pub(super) fn tell_node(&self, process: &mut Process) {
        let Some(Keeping { told, .. }) = process.statements.keeping.as_deref() else { return };
        let heard = || Heard::Keeper { memory: told.memory().clone(), is_sure: told.is_sure() };
        let held = process.following.held.iter().map(|&it| self.launch.releases.id(it));
        let plain = (!self.launch.plan.channel).then(|| self.launch.manifest.id());
        process.net.inputs.extend(held.chain(plain).map(|it| Input::StatementsOf(it, heard())));
    }
}
