//! Runs a patchswarm peer on a real network and a real disk. Launchers use this crate.
//!
//! ```no_run
//! use std::{path::Path, time::Duration};
//! use patchswarm_runtime::{Ending, Options, Part, Peer, Report, files, load_manifest};
//!
//! # const STUDIO_KEY: &str = "";
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let publisher = Some(STUDIO_KEY.parse()?);
//! let manifest = load_manifest(Path::new("patch.manifest"), publisher)?;
//! let linger = Duration::from_secs(600);
//! let part = Part::Player { output: "game".into(), linger, repair: false };
//! let mut options = Options::new(manifest, part, "state".into());
//! options.publisher = publisher;
//! options.ticket = Some(files::read_ticket(Path::new("ticket"))?);
//!
//! let mut peer = Peer::start(options)?;
//! while let Some(report) = peer.next_report() {
//!     match report {
//!         Report::Progress(at) => println!("{} of {} bytes", at.done_bytes, at.total_bytes),
//!         Report::Saved { .. } => println!("ready to play"),
//!         _ => {}
//!     }
//! }
//! assert_eq!(peer.wait()?, Ending::Saved);
//! # Ok(())
//! # }
//! ```
//!
//! | to | use |
//! | --- | --- |
//! | learn the key that a ticket must name | [`peer_key`] |
//! | trust only the studio's manifests | [`Options::publisher`] |
//! | start, or resume after any interruption | [`Peer::start`] |
//! | follow progress | [`Peer::next_report`], or [`Peer::report`] in async code |
//! | pause, limit the rates, stop uploading, cancel | [`Controls`], from any thread |
//! | learn how it ended | [`Peer::wait`] |
//!
//! `examples/launcher.rs` does all of this, and `docs/guide/launchers.md` is the guide.
//!
//! A peer has one thread for the network and the protocol, and a few for everything that touches
//! payloads. Whatever waits for the disk to sync runs on a thread of its own.

#![cfg_attr(
    test,
    allow(clippy::disallowed_methods, reason = "a test may take a failed look for an absent file")
)]

mod changes;
mod clock;
mod code;
mod controls;
mod copying;
mod desk;
mod driver;
mod early_hashes;
mod early_reads;
mod error;
pub mod files;
mod host;
mod keeper;
mod listen;
pub mod listing;
mod location;
mod login;
mod lone_desk;
mod opened;
mod options;
mod orders;
mod patch;
mod paths;
mod peer;
pub mod places;
mod platform;
mod read_place;
mod record;
mod report;
mod seeder_list;
pub mod service;
mod service_error;
mod shared_proofs;
mod stall;
mod start;
mod state;
mod statements;
mod swarms;
mod tickets;
#[cfg_attr(not(feature = "time-servers"), path = "no_time_servers.rs")]
mod time_servers;
mod totals;
mod watched_file;
mod web;
mod workers;

pub use changes::{Bell, Changes};
pub use code::Code;
pub use controls::{Controls, on_stop_signal};
pub use copying::{copy_patch, count_beside_copies};
pub use desk::{Answer, OriginCalls};
pub use driver::backlog::Backlog;
pub use driver::{
    ask_without_a_peer, exchange_statements, exchange_unless_stopped, open_port, report_failure,
};
pub use early_hashes::EarlyHashes;
pub use early_reads::{EarlyReads, Standing};
pub use error::Error;
pub use host::Host;
pub use keeper::{
    GameKeeper, KeeperSetup, KeeperStatus, Keepers, Lack, Offer, OriginReport, Receipt, Source,
    SourceKind, SourceRead,
};
pub use location::{
    ChannelCopy, Loaded, Loader, Trust, check_pin, file_name_of, load_manifest,
    load_manifest_as_published, load_manifest_unless_stopped, resolve_hint,
};
pub use lone_desk::LoneDesk;
pub use options::{
    Limits, Manners, Options, Part, RATES, bits_per_second, check_mirror, check_rates,
};
pub use patch::{PARTIAL, Selected, cancel_download, ensure_room};
pub use patchswarm_mirror::{Miss, Reason as MirrorReason, without_password};
pub use patchswarm_net::PortFault;
pub use patchswarm_net::{abort_on_fatal_panics, is_contained_panic, raise_descriptor_limit};
pub use patchswarm_protocol::statements::{Act, Cleared, Exchange, Why as UnconfirmedReason};
pub use patchswarm_protocol::store::{LABEL_LEN, label_bytes};
pub use patchswarm_protocol::{ClockPolicy, Goal};
pub use patchswarm_trust::{Manifest, PeerId, Ticket};
pub use paths::is_url;
pub use peer::Peer;
pub use read_place::{glance_at, read_place};
pub use report::{Ending, Report, Status, Tell, serialize_path};
pub use seeder_list::{read_seeder_list, seeder_list_location};
pub use shared_proofs::{SharedProofs, Sharer};
pub use stall::Stall;
pub use state::{
    amended_manifest, claim_state, holds_unlisted_proof, inherited_lot_in, keep_lot, lot_in,
    move_records, peer_identity, peer_key, proofs, remember_ticket, remember_withdrawal,
    remembered_contacts, remembered_ticket, retire_state, settle_identity, share_identity,
};
pub use statements::{
    Asker, NOTE, read_statements, read_with_servers, statement_location, withdrawal_location,
};
pub use swarms::Swarms;
pub use tickets::may_use_the_cdn_without_a_ticket;
pub use time_servers::check_time_servers;
pub use totals::Totals;
pub use watched_file::{Sighting, WatchedFile};
pub use web::mirrors_offer;

/// The system's Unix time, in milliseconds.
pub fn unix_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Makes the choices that hold for a whole process, and so are left to a program that runs nothing but such peers.
/// Call it before starting any thread. It may fork a child, so the process may get a `SIGCHLD`.
pub fn tune_process(role: patchswarm_protocol::Role) {
    use patchswarm_protocol::Role;

    allow_a_child();
    match role {
        Role::Player => {
            share_one_heap();
            watch_downloads();
        }
        Role::Seeder => map_served_files(),
        Role::Origin => {}
    }
}

/// Saves a player about 5 MiB, by having its few threads allocate from one heap.
fn share_one_heap() {
    platform::limit_heaps(1);
}

/// Limits the heaps of a server whose releases come and go, for the whole process. Their threads would wander over eight heaps for each
/// core, and leave a peak in every one.
pub fn share_a_few_heaps() {
    platform::limit_heaps(4);
}

/// Saves processor time, by having the allocator keep freed blocks for the next ones. This
/// holds for the whole process.
pub fn reuse_freed_blocks() {
    platform::reuse_freed_blocks();
}

/// Gives the system what [`reuse_freed_blocks`] has kept, as once a release has been dropped.
pub fn return_freed_memory() {
    platform::return_freed_memory();
}

/// Lets origins under a filter of system calls learn whether a time service keeps the clock. The filter may kill
/// whoever asks, so a forked child tries that first. Without this, such a clock counts as not synchronised.
fn allow_a_child() {
    platform::allow_a_child();
}

/// Lets a download on Linux do its last hashing while its last bytes come, which saves 80 s of 40 GB on a disk of 500 MB/s.
///
/// The system tells other processes' writes from ours, but not those of other threads. So this is off until a program
/// calls it, and thereby says that none of its own code writes to a download. `journal/after-the-last-byte.md` has the figures.
pub fn watch_downloads() {
    platform::allow_watches();
}

/// Saves a busy seeder on Linux a fifth or more of its processor time, by letting it read its patch in the page
/// cache with no copy. That part of the cache then shows as the process's shared memory.
///
/// This takes over `SIGBUS` for the whole process, so it is off until a program that only seeds calls this.
/// `journal/a-cheaper-seeder.md` has the figures.
pub fn map_served_files() {
    platform::allow_mappings();
}
