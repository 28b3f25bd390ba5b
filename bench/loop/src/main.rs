//! A peer whose packet loop has no tasks, to measure before the product's is rebuilt.
//!
//! It takes the place of `patchswarm get` or `seed` among real peers; `bench/loop/README.md` says how.
//! The handshake, cipher, channel, pacer, controllers, node and jobs are the product's own. It has no NAT
//! traversal, TCP, mirrors, statements or state on disk, and is of no use to a player.

// `cargo test --bins` builds a program's tests even if its manifest says that it has none.
#![cfg(not(test))]

mod calls;
mod jobs;
mod peer;
mod socket;
mod stand_ins;
mod uplink;

/// The transport's own source, compiled here because it is private there.
#[path = "../../../crates/net/src"]
#[allow(dead_code, unreachable_pub, reason = "it serves more than the skeleton does")]
mod borrowed {
    pub(crate) mod allowance;
    pub(crate) mod budget;
    pub(crate) mod channel;
    pub(crate) mod feedback;
    pub(crate) mod locks;
    pub(crate) mod meter;
    pub(crate) mod pacer;
    pub(crate) mod path;
    pub(crate) mod room;
    pub(crate) mod route;
    pub(crate) mod throttle;
    pub(crate) mod wire;
}

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Parser};
use patchswarm_pacing::Lane;
use patchswarm_protocol::{Role, Settings, Stored};
use patchswarm_trust::{CHAIN_LEN_MAX, Identity, Manifest};

use self::borrowed::*;
use self::jobs::Patch;
use self::peer::Peer;
use self::stand_ins::{bell, event};
use self::uplink::SharedUplink;

/// Takes the command lines that the lab and `load-seeder` give to `patchswarm`.
#[derive(Parser)]
enum Cli {
    /// Download a patch, and serve it until the process is ended
    Get {
        #[command(flatten)]
        common: Common,
        #[arg(long)]
        output: PathBuf,
        #[arg(long, hide = true)]
        linger: Option<String>,
    },
    /// Serve a patch, from one shard for each core, with no origin
    Seed {
        #[command(flatten)]
        common: Common,
        patch: PathBuf,
        /// A limit that all shards share
        #[arg(long)]
        up_mbit: Option<f64>,
    },
}

#[derive(Args)]
struct Common {
    manifest: PathBuf,
    #[arg(long)]
    state: PathBuf,
    #[arg(long)]
    ticket: PathBuf,
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    record: Option<PathBuf>,
    /// A fixed period, in place of one that follows the line's speed
    #[arg(long, env = "SKELETON_PERIOD_MS")]
    period_ms: Option<u64>,
    #[arg(long, hide = true)]
    json: bool,
    #[arg(long, hide = true)]
    commands: bool,
}

fn main() -> Result<()> {
    patchswarm_runtime::reuse_freed_blocks();
    match Cli::parse() {
        Cli::Get { common, output, .. } => {
            patchswarm_runtime::share_one_heap();
            let settings = common.settings(Role::Player)?;
            let patch = Patch::download(output, &settings)?;
            Peer::new(&common, settings, patch, Arc::default())?.run()
        }
        Cli::Seed { common, patch, up_mbit } => {
            let patch = Patch::source(&patch, &common.settings(Role::Seeder)?)?;
            let uplink = Arc::new(SharedUplink::new(up_mbit));
            let shard = || {
                let settings = common.settings(Role::Seeder)?;
                Peer::new(&common, settings, patch.clone(), uplink.clone())?.run()
            };
            let cores = std::thread::available_parallelism()?.get();
            std::thread::scope(|scope| {
                let shards = Vec::from_iter((0..cores).map(|_| scope.spawn(shard)));
                shards.into_iter().try_for_each(|it| it.join().expect("a shard has panicked"))
            })
        }
    }
}

impl Common {
    fn settings(&self, role: Role) -> Result<Settings> {
        let manifest = Arc::new(Manifest::from_bytes(&fs::read(&self.manifest)?)?);
        Ok(Settings {
            identity: Identity::from_text(&fs::read_to_string(self.state.join("identity.key"))?)?,
            role,
            ticket: Some(fs::read_to_string(&self.ticket)?.parse()?),
            selection: None,
            stored: if role == Role::Player { Stored::Nothing } else { Stored::Everything },
            convicted: Vec::new(),
            convicted_late: Vec::new(),
            memos: Vec::new(),
            register: Default::default(),
            contacts: Vec::new(),
            unproven_contacts: 0,
            places: Vec::new(),
            waited: Duration::ZERO,
            linger: Duration::from_secs(3600),
            block_cost: manifest.layout().block_len(),
            chain_len: CHAIN_LEN_MAX,
            seed: rand::random(),
            manifest,
        })
    }
}
