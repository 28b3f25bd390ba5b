//! Every way that a datagram can leave by, behind one call.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use ed25519_dalek::SigningKey;
use mio::Registry;
use tokio::{net::TcpListener, task::JoinSet, time::sleep};

use crate::{
    config::Config,
    error::BindError,
    inlet::Inlet,
    path::{Key, Path, Source},
    relay::{Clients, Server},
    socket::{Form, Sockets, TooLarge},
};

/// How many of the system's free UDP ports are tried for one that is free on TCP too.
const PORT_TRIES: usize = 32;
/// How often shutting down looks whether all has been written.
const FLUSH_CHECK: Duration = Duration::from_millis(2);

pub(crate) struct Transport {
    pub(crate) sockets: Arc<Sockets>,
    pub(crate) clients: Clients,
    /// Only sources have one.
    server: Option<Arc<Server>>,
    pub(crate) secret: Arc<SigningKey>,
}

impl Transport {
    /// Also takes the TCP port of the same number, for a peer that serves a relay. The address `beside`
    /// the configured one is taken only if it can be had.
    pub(crate) async fn bind(
        config: &Config,
        beside: Option<SocketAddr>,
        (inlet, registry): (&Inlet, &Registry),
    ) -> Result<Self, BindError> {
        let (sockets, listeners) = bind_ports(config, beside, registry).await?;
        let secret = Arc::new(SigningKey::from_bytes(&config.secret));
        let owner = secret.verifying_key().to_bytes();
        let service = config.serve_relay.clone().filter(|_| !listeners.is_empty());
        let server = service.map(|service| Server::start(service, owner, inlet.clone(), listeners));
        Ok(Self {
            sockets: Arc::new(sockets),
            clients: Clients::new(secret.clone(), inlet.clone()),
            server,
            secret,
        })
    }

    pub(crate) fn id(&self) -> Key {
        self.secret.verifying_key().to_bytes()
    }

    pub(crate) fn send(&self, path: &Path, datagram: &[u8]) {
        self.send_all(path, datagram, Form::of(datagram));
    }

    /// Sends datagrams end to end. It never waits. What cannot be
    /// sent is lost.
    pub(crate) fn send_all(&self, path: &Path, datagrams: &[u8], form: Form) -> Option<TooLarge> {
        let each_len = form.each_len;
        match *path {
            _ if datagrams.is_empty() => None,
            Path::Udp { .. } | Path::Scanned { .. } => {
                return self.sockets.send(path, datagrams, form);
            }
            Path::Tunnel(_) | Path::Relayed { .. } => self.clients.send(path, datagrams, each_len),
            Path::Visitor { number, .. } => {
                self.server.as_ref().and_then(|it| it.send(number, datagrams, each_len))
            }
        };
        None
    }

    /// See [`Server::on_turned_away`].
    pub(crate) fn on_turned_away(&self, only: Option<Source>) {
        self.server.iter().for_each(|server| server.on_turned_away(only));
    }

    pub(crate) fn take_relayed_bytes(&self) -> u64 {
        self.server.as_ref().map_or(0, |server| server.take_relayed_bytes())
    }

    /// Waits until the system has been given all that is to go by TCP.
    pub(crate) async fn flush(&self) {
        while !(self.clients.has_written_all() && self.server.iter().all(|it| it.has_written_all()))
        {
            sleep(FLUSH_CHECK).await;
        }
    }

    /// The ports are free once the tasks that this returns have been shut down or dropped.
    pub(crate) fn close(&self) -> Vec<JoinSet<()>> {
        self.clients.close();
        self.server.iter().map(|server| server.close()).chain([self.sockets.close()]).collect()
    }
}

async fn bind_ports(
    config: &Config,
    beside: Option<SocketAddr>,
    registry: &Registry,
) -> Result<(Sockets, Vec<TcpListener>), BindError> {
    let mut tries = 1..if config.listen.port() == 0 { PORT_TRIES } else { 1 };
    loop {
        let sockets = Sockets::bind(config.listen, beside, registry).map_err(|error| {
            BindError::Listen { address: config.listen, reason: error.to_string() }
        })?;
        let bound = sockets.bound();
        let error = match config.serve_relay.as_ref().map(|_| Server::listen(bound[0], false)) {
            None => return Ok((sockets, Vec::new())),
            Some(Ok(listener)) => {
                let beside = bound.get(1).and_then(|&it| Server::listen(it, true).ok());
                return Ok((sockets, [listener].into_iter().chain(beside).collect()));
            }
            Some(Err(error)) => BindError::Listen {
                address: bound[0],
                reason: format!("the relay's TCP port: {error}"),
            },
        };
        let is_last_try = tries.next().is_none();
        if is_last_try && !config.is_origin() {
            tracing::warn!("players without UDP cannot use this seeder: {error}");
            return Ok((sockets, Vec::new()));
        }
        sockets.close().shutdown().await;
        if is_last_try {
            return Err(error);
        }
    }
}
