//! Stands in for `time_servers.rs` in a build without the feature `time-servers`.

use std::time::Duration;

use patchswarm_protocol::Input;

use crate::Error;

pub(crate) struct TimeServers;

impl TimeServers {
    pub(crate) fn start(names: &[String]) -> Result<Self, Error> {
        check_time_servers(names).map(|()| Self)
    }

    pub(crate) fn another(&self) -> Self {
        Self
    }

    pub(crate) fn ask(&self, _: u64, _: Duration, _: Duration) {}

    pub(crate) async fn answer(&mut self) -> Option<Input> {
        None
    }
}

/// Refuses any time server, since this build cannot ask one.
pub fn check_time_servers(names: &[String]) -> Result<(), Error> {
    let Some(name) = names.first() else { return Ok(()) };
    let reason = "build patchswarm-runtime with the feature `time-servers`".into();
    Err(Error::BadTimeServer { name: crate::without_password(name), reason })
}
