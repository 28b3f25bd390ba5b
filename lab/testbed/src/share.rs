//! One machine's share of a launch that spans a fleet.
//!
//! Machines tell each other nothing but the time, and what a studio has pushed. All else follows from the seed.

use std::fs::{self, File};
use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use patchswarm_scenario::{Fleet, Plan, RunFolder};

use crate::launch::Launch;
use crate::mirrors::Mirrors;
use crate::net::{Hosts, KernelNet, Mode, Network, machines_of};
use crate::stage::{self, Stage};
use crate::vigil::{CommonTime, Journal, Vigil};
use crate::{Programs, sys, work_folder};

/// Which part of a launch to run, and where.
#[derive(Debug, Clone)]
pub struct Share {
    /// All the machines.
    pub fleet: Fleet,
    /// This one's number.
    pub machine: usize,
    /// [`Mode::Loopback`] puts the peers on the machines' own addresses, and imposes nothing.
    pub net: Mode,
    /// Where the records and the timeline go. This disk must not lose writes.
    pub keep: PathBuf,
    /// Where the peers' outputs and state go, if elsewhere. This disk may lose power.
    pub disks: Option<PathBuf>,
    /// Whether the share is new.
    pub begin: Begin,
}

/// How a share begins.
#[derive(Debug, Clone, Copy)]
pub enum Begin {
    /// With the release, this long after the Unix epoch.
    At(Duration),
    /// Where it was when the machine lost power.
    Resume,
}

/// Runs this machine's peers until the deadline or a signal, whichever is first. No machine knows
/// when the others' players have saved, so a signal is a proper end.
///
/// Like [`run`](crate::run), it must be called before any thread is started.
pub fn run_share(plan: &Plan, programs: &Programs, share: &Share) -> Result<RunFolder> {
    programs.check(plan)?;
    sys::raise_open_file_limit()?;
    let (machines, own) = (machines_of(&share.fleet)?, share.machine);
    ensure!(own < machines.len(), "--machine must be from 0 to {}", machines.len() - 1);
    if let Some(name) = share.fleet.stranger(plan) {
        bail!("the fleet file gives a machine to \"{name}\", and the scenario has no such peer");
    }
    ensure!(
        plan.mirrors.is_empty() || plan.channel,
        "on several machines, only a launch on a channel can have a mirror"
    );
    ensure!(
        !plan.channel || matches!(share.begin, Begin::At(_)),
        "a launch on a channel cannot be resumed"
    );
    let imposed = &share.fleet.to_impose(plan).hosts();
    let placed = share.fleet.place(imposed);
    let network: Arc<dyn Network> = match share.net {
        Mode::Loopback => Arc::new(Hosts::build(imposed, &share.fleet, &machines, own)?),
        Mode::Kernel => Arc::new(KernelNet::build_share(imposed, &machines, &placed, own)?),
    };
    let plan = &share.fleet.declare(plan);
    let disks = share.disks.as_ref().unwrap_or(&share.keep);
    let folder = RunFolder::new(&share.keep).with_disks(disks);
    let stage = Stage::new(plan, programs, folder.clone(), network.clone());

    let mut mirrors = None;
    let (journal, past, time) = match share.begin {
        Begin::At(start) => {
            work_folder::make_empty(&share.keep)?;
            work_folder::make_empty(disks)?;
            work_folder::check_room(disks, stage::disk_needed(plan, &*network))?;
            // The last of the hosts is the studio's web server.
            set(&stage, machines[placed[placed.len() - 1]], start)
                .context("cannot set up the run")?;
            mirrors = Some(Mirrors::start(plan, &folder, &*network)?);
            // What the harness furnished must not be what a power cut takes.
            rustix::fs::syncfs(File::open(disks)?)?;
            let time = CommonTime::agree(&machines, own, start)?;
            let (journal, past) = Journal::create(&folder, time.release_us())?;
            let early_us = time.release_us().checked_sub(sys::now_us());
            let early_us = early_us.context("the start has passed; give a later --start")?;
            std::thread::sleep(Duration::from_micros(early_us));
            (journal, past, time)
        }
        Begin::Resume => {
            let over = fs::exists(folder.timeline())?;
            ensure!(!over, "this share has ended; there is nothing to resume");
            let (journal, past) = Journal::reopen(&folder)?;
            let time = CommonTime::keep(&machines, own, past.timeline.release_us)?;
            (journal, past, time)
        }
    };
    let peers = (0..plan.peers.len()).filter(|&peer| network.is_here(peer)).count();
    eprintln!("machine {} of {} runs {peers} peers", share.machine, machines.len());
    let _time_servers = crate::time_servers::TimeServers::start(plan, &folder, &*network)?;
    let vigil = Vigil::new(journal, time, &past);
    let (mut timeline, _) = Launch::of_share(&stage, vigil, past)?.run()?;
    mirrors.map_or(Ok(()), |it| it.end(&mut timeline))?;
    folder.save(plan, &timeline).context("cannot write the timeline")?;
    Ok(folder)
}

/// A game on a channel is published on one machine, from which the others copy it.
fn set(stage: &Stage, publisher: SocketAddrV4, start: Duration) -> Result<()> {
    match &stage.studio {
        Some(studio) if studio.is_here() => {
            stage.set().and_then(|()| studio.bulletin.serve(publisher))
        }
        Some(studio) => studio.bulletin.follow(publisher, start).and_then(|()| stage.set()),
        None => stage.set(),
    }
}
