//! Tells the machine where its time comes from, and an origin's operator if nothing keeps that time.

use patchswarm_protocol::{Input, Role};

use super::Driver;
use crate::time_servers::TimeServers;
use crate::{Error, Options, Report};

pub(super) fn time_servers(options: &Options) -> Result<TimeServers, Error> {
    match &options.host {
        Some(host) => host.time_servers(options.own_time_servers()),
        None => TimeServers::start(options.own_time_servers()),
    }
}

impl Driver {
    pub(super) fn tell_of_clocks(&mut self, options: &Options) {
        let servers = options.own_time_servers().len();
        self.inputs
            .extend([Input::TimeServers(servers), Input::ClockPolicy(options.clock_policy())]);
        self.own_clock_is_synchronised =
            (self.role == Role::Origin && servers == 0).then_some(true);
        self.mind_time_service();
    }

    pub(super) fn mind_time_service(&mut self) {
        let Some(was_synchronised) = self.own_clock_is_synchronised else { return };
        let is_synchronised = self.clock.is_synchronised();
        self.inputs.push(Input::ClockIsSynchronised(is_synchronised));
        if is_synchronised != was_synchronised {
            self.own_clock_is_synchronised = Some(is_synchronised);
            self.news.push(Report::OwnClock { is_synchronised });
        }
    }
}
