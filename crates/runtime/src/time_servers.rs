//! An origin's time servers. Launchers run no origin, so the client is built only with the feature
//! `time-servers`, and `no_time_servers.rs` stands in for this file otherwise.

use std::time::Duration;

use patchswarm_protocol::{Input, TimeAnswer};
use patchswarm_time::{Answer, Client, Server};

use crate::Error;

pub(crate) struct TimeServers(Client);

impl TimeServers {
    pub(crate) fn start(names: &[String]) -> Result<Self, Error> {
        Ok(Self(Client::start(parse(names)?)))
    }

    /// For another release's peer, which shares our requests.
    pub(crate) fn another(&self) -> Self {
        Self(self.0.another())
    }

    pub(crate) fn ask(&self, query: u64, pause: Duration, patience: Duration) {
        self.0.ask(query, pause, patience);
    }

    /// Safe to cancel.
    pub(crate) async fn answer(&mut self) -> Option<Input> {
        let Answer { query, server, unix_ms } = self.0.answer().await?;
        Some(Input::Time(TimeAnswer { query, server, unix_ms }))
    }
}

/// Refuses a list that no origin takes as its [`time_servers`](crate::Options::time_servers).
pub fn check_time_servers(names: &[String]) -> Result<(), Error> {
    parse(names).map(drop)
}

fn parse(names: &[String]) -> Result<Vec<Server>, Error> {
    let mut servers = Vec::new();
    for name in names {
        let refusal = |reason| Error::BadTimeServer { name: crate::without_password(name), reason };
        let server = name.parse::<Server>().map_err(|error| refusal(error.to_string()))?;
        if servers.contains(&server) {
            return Err(refusal(
                "it is named twice, and would outvote another; name it once".into(),
            ));
        }
        servers.push(server);
    }
    Ok(servers)
}
