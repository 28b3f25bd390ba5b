//! How fast a source's TCP clients may send.
//!
//! Connections cost nothing, so a key has one account however many it opens. Keys cost nothing either,
//! so what is passed on for one address has an account too.

use std::{
    net::IpAddr,
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use crate::{fair::Debts, locks::lock, path::Key};

/// A client that has been quiet may send this much of its rate at once.
const BURST: Duration = Duration::from_millis(100);
/// One address may send as fast as this many clients, since a carrier's NAT hides many homes.
const ADDRESS_CLIENTS: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Payer {
    /// By the connection's number. Its frames go no further than the owner, as UDP's would.
    Tunnel(u64),
    Key(Key),
    /// A [`subscriber`](crate::path::subscriber)'s.
    Address(IpAddr),
}

pub(super) struct Rates {
    /// Bits a second.
    client_limit: u64,
    debts: Mutex<Debts<Payer>>,
}

impl Rates {
    /// For so many connections at once.
    pub(super) fn new(client_limit: u64, connections: usize) -> Self {
        Self { client_limit, debts: Mutex::new(Debts::new(4 * connections)) }
    }

    /// Charges these bytes, and waits until all that went before them is nearly paid for.
    pub(super) async fn pay(&self, payer: Payer, bytes: usize) {
        let wait = self.charge(payer, bytes, Instant::now());
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }

    fn charge(&self, payer: Payer, bytes: usize, now: Instant) -> Duration {
        let clients = if matches!(payer, Payer::Address(_)) { ADDRESS_CLIENTS } else { 1 };
        let seconds = bytes as f64 * 8.0 / self.client_limit.max(1) as f64;
        let mut debts = lock(&self.debts);
        let account = debts.of(payer, now);
        let wait = account.debt(now).saturating_sub(BURST);
        account.charge(now, Duration::from_secs_f64(seconds) / clients);
        wait
    }
}
