//! The handshake's attackers of `tools/siege`: the link tests' own callers, aimed at a real peer.
//!
//! It calls until it is killed, and prints each deed's name as it is done.

#[path = "../tests/links/handshakes/caller.rs"]
mod caller;

use std::{net::SocketAddr, thread, time::Duration};

use clap::Parser;
use hex::FromHex;
use patchswarm_net::{handshake::VERSION, wire::Part};

use self::caller::{Answered, Caller, Victim, visit};

#[derive(Parser)]
struct Args {
    /// The patch's id, in hex
    patch: String,
    /// Where the victim listens
    victim: SocketAddr,
    /// The victim's peer id, in hex
    key: String,
}

fn main() -> anyhow::Result<()> {
    let Args { patch, victim, key } = Args::parse();
    let alpn = [format!("patchswarm/{VERSION}/").into_bytes(), hex::decode(patch)?].concat();
    let victim = &Victim { address: victim, key: FromHex::from_hex(key)?, alpn };
    thread::scope(|scope| {
        scope.spawn(|| repeat("stalled handshakes", || Caller::new(victim).stall()));
        scope.spawn(|| repeat("calls that are repeated", || repeat_call(victim)));
        scope.spawn(|| repeat("pings with gaps", || leave_gaps(victim)));
        for _ in 0..4 {
            scope.spawn(|| repeat("links closed at once", || visit(victim).then_some(())));
        }
    });
    Ok(())
}

fn repeat(deed: &str, attack: impl Fn() -> Option<()>) {
    loop {
        attack().inspect(|()| println!("{deed}"));
        thread::sleep(Duration::from_millis(20));
    }
}

fn repeat_call(victim: &Victim) -> Option<()> {
    let Answered { caller, .. } = Caller::new(victim).call()?;
    (0..20).try_for_each(|_| caller.socket.send(&caller.call).ok().map(drop))
}

fn leave_gaps(victim: &Victim) -> Option<()> {
    let mut linked = Caller::new(victim).call().filter(Answered::finish)?;
    for round in 0..4_000 {
        let ping = linked.packet(&Part::Ping(0));
        if round % 70 == 0 {
            linked.caller.socket.send(&ping).ok()?;
        }
    }
    thread::sleep(Duration::from_secs(1));
    Some(())
}
