//! Tells a server's operator what is wrong with how it is reached.

use patchswarm_net::PortFault;
use patchswarm_protocol::Role;

use super::Driver;
use crate::Report;

impl Driver {
    pub(super) fn mind_port(&mut self) {
        if self.role == Role::Player {
            return;
        }
        let network = self.links.network();
        let mut faults = network.port_faults();
        // Players call a listed seeder where the list says, whatever it makes of its NAT.
        faults.retain(|&it| {
            it != PortFault::BehindNat
                || !super::seeders::is_listed(self.links.manifest(), network.id())
        });
        if faults != self.port_faults {
            self.port_faults.clone_from(&faults);
            self.news.push(Report::PortFaults { faults });
        }
    }
}
