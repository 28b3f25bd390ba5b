//! Tells a peer whether a time service keeps its clock, and an origin's operator if none does.

use patchswarm_protocol::{Input, Role};

use super::Driver;

impl Driver {
    /// The machine hears at once, and with this turn's time, so a yes cannot vouch for a later step.
    pub(super) fn mind_time_service(&mut self) {
        let input = self.ask_time_service();
        self.machine.handle(self.at.now, input);
    }

    pub(super) fn ask_time_service(&mut self) -> Input {
        let is_synchronised = self.clock.is_synchronised();
        match (std::mem::replace(&mut self.is_unsynchronised, !is_synchronised), is_synchronised) {
            _ if self.role != Role::Origin => {}
            (false, false) => tracing::warn!(
                "the system does not call its clock synchronised, so players' clocks can dispute it; check NTP"
            ),
            (true, true) => tracing::info!("the clock is synchronised"),
            _ => {}
        }
        Input::Synchronised(is_synchronised)
    }
}
