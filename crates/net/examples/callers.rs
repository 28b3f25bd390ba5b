//! The QUIC attackers of `tools/siege`: the link tests' own callers, aimed at a real peer.
//!
//! It calls until it is killed, and prints each deed's name as it is done.

#[path = "../tests/links/quic/caller.rs"]
#[allow(dead_code, reason = "only the tests can open many paths")]
mod caller;
#[path = "../tests/links/quic/tls.rs"]
#[allow(dead_code, reason = "the tests also play a server")]
mod tls;

use std::{net::SocketAddr, thread, time::Duration};

use clap::Parser;

use self::caller::{Caller, SLOW, Victim};

#[derive(Parser)]
struct Args {
    /// The patch's id, in hex
    patch: String,
    /// Where the victim listens
    victim: SocketAddr,
    /// An address that the victim is asked to probe
    third_party: SocketAddr,
}

fn main() -> anyhow::Result<()> {
    let Args { patch, victim, third_party } = Args::parse();
    let patch = data_encoding::HEXLOWER.decode(patch.as_bytes())?;
    let victim = &Victim { address: victim, alpn: [b"patchswarm/2/", &patch[..]].concat() };
    let stall = || {
        Caller::stall(victim);
        println!("stalled handshakes");
    };
    let visit = || {
        if Caller::visit(victim, SLOW) {
            println!("links closed with a long goodbye");
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| repeat(stall));
        scope.spawn(|| repeat(|| misuse_paths(victim, third_party)));
        (0..4).for_each(|_| _ = scope.spawn(|| repeat(visit)));
    });
    Ok(())
}

/// A caller panics where a test would fail, as when the victim has no place for it.
fn repeat(attack: impl Fn() + Sync) {
    loop {
        thread::scope(|scope| scope.spawn(&attack).join().ok());
        thread::sleep(Duration::from_millis(20));
    }
}

fn misuse_paths(victim: &Victim, third_party: SocketAddr) {
    let mut caller = Caller::dial(victim, &[]);
    // A real peer answers too little for more paths to open.
    assert!(caller.finish_handshake());
    let paths = [noq_proto::PathId::ZERO];
    caller.reach_out(&[third_party]);
    for round in 0..4_000 {
        let pings = caller.pings(&paths);
        pings.iter().filter(|_| round % 70 == 0).for_each(|ping| caller.send(ping));
    }
    println!("pings with gaps, and addresses to probe");
    thread::sleep(Duration::from_secs(1));
}
