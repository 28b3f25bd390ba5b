//! What a callee's thread spends on a handshake, sockets and tasks included. It needs Linux.
//!
//! Callers on loopback each open a link and close it, as an origin's newcomers do.

#[path = "../tests/links/handshakes/caller.rs"]
#[allow(dead_code, reason = "the tests' callers also misbehave")]
mod caller;

use std::thread;

use anyhow::Context;
use patchswarm_net::{Config, Event, Network};

use self::caller::Victim;

/// Callers at once, and how many links each opens.
const CALLERS: (usize, usize) = (16, 250);

fn main() -> anyhow::Result<()> {
    patchswarm_net::runtime()?.block_on(async {
        let alpn = b"a benchmark".to_vec();
        let (network, mut events) = Network::bind(Config {
            secret: rand::random(),
            alpn: alpn.clone(),
            listen: "127.0.0.1:0".parse()?,
            up_limit: None,
            down_limit: None,
            frame_max: [1 << 16; 3],
            links_max: 1_000,
            fills_wide_links: true,
            relays: Vec::new(),
            serve_relay: None,
            public_address: None,
            seeders: Default::default(),
        })
        .await?;
        network.assume_uplink(1_000_000_000);
        let victim = Victim { address: network.local_addr(), key: network.id(), alpn };
        let before = thread_nanos()?;
        let mut calling = tokio::task::spawn_blocking(move || {
            thread::scope(|scope| {
                for _ in 0..CALLERS.0 {
                    scope.spawn(|| (0..CALLERS.1).for_each(|_| _ = caller::visit(&victim)));
                }
            })
        });
        let mut links = 0;
        loop {
            tokio::select! {
                event = events.recv() => links += u64::from(matches!(event, Some(Event::Linked { .. }))),
                ended = &mut calling => break ended?,
            }
        }
        println!("{links} handshakes, at {} µs each", (thread_nanos()? - before) / links.max(1) / 1_000);
        Ok(())
    })
}

fn thread_nanos() -> anyhow::Result<u64> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(figures.split(' ').next().context("schedstat is empty")?.parse()?)
}
