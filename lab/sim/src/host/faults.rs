//! What the plan does to a host.

use std::sync::Arc;

use patchswarm_scenario::timeline::{Ending, Event, Moment};
use patchswarm_scenario::{Action, Role, Stop};

use super::Host;
use super::disk::State;
use super::process::Halt;
use crate::file::File;
use crate::time::MICROSECOND;

impl Host {
    pub(super) fn suffer(&mut self, action: Action) {
        match action {
            Action::Start(_) => self.start(),
            Action::Stop(_, how) => self.kill(how),
            Action::Snapshot(_, number) => {
                self.snapshots.insert(number, (self.now, self.state.clone(), self.file.to_vec()));
            }
            Action::Rot(_, seed) => {
                if self.file.rot(seed) {
                    self.process.iter_mut().for_each(|process| process.saving.disturb());
                    self.witness(Event::Rot {
                        saved_output: self.state.saved && !self.launch.plan.channel,
                    });
                }
            }
            Action::Pause(_) => self.halt(false),
            Action::Freeze(_) => self.halt(true),
            Action::Resume(_) => self.resume(),
            Action::StepClock(_, by_us) => {
                self.clocks.step(by_us);
                self.witness(Event::Clock { error_us: self.clocks.error_us });
            }
            Action::NewPort(_) => self.process.iter_mut().for_each(|it| it.net.change_port()),
            Action::Cut(_) | Action::Heal(_) => unreachable!("cuts are on the map, not on a host"),
        }
    }

    fn kill(&mut self, how: Stop) {
        self.stop(if how == Stop::Leave { Ending::Left } else { Ending::Killed });
        self.look_at_output(Moment::Killed);
        if matches!(how, Stop::Wipe | Stop::Rollback(_)) {
            self.audit.erased(how == Stop::Wipe);
            self.record.erased_proofs.extend(self.state.proofs.iter().cloned());
        }
        match how {
            Stop::Leave | Stop::Crash => {}
            Stop::Wipe => {
                self.state = State::empty(&self.launch.culprits);
                // An origin's or a seeder's copy was not downloaded.
                if self.peer().role == Role::Player {
                    self.file.set_len(0);
                    self.drive.iter().for_each(|drive| drive.wipe());
                }
                self.witness(Event::Wiped);
            }
            Stop::Rollback(number) => {
                let (taken, state, bytes) =
                    self.snapshots.remove(&number).expect("a plan takes its snapshots first");
                (self.state, self.file) = (state, Arc::new(File::new(&self.launch.patch, &bytes)));
                self.witness(Event::RolledBack { to_us: taken / MICROSECOND });
            }
        }
    }

    fn halt(&mut self, frozen: bool) {
        let Some(process) = &mut self.process else { return };
        process.halt = Some(Halt { since: self.now, frozen });
        self.witness(Event::Paused { frozen });
    }

    fn resume(&mut self) {
        let Some(process) = &mut self.process else { return };
        let Some(Halt { since, frozen }) = process.halt.take() else { return };
        if frozen {
            process.thaw(self.now - since);
            self.clocks.lose(self.now - since);
            self.witness(Event::Clock { error_us: self.clocks.error_us });
        }
        self.witness(Event::Resumed);
    }
}
