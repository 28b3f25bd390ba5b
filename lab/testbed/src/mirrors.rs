//! A plan's web mirrors: real nginx, with one process for each two thousand peers.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{SocketAddrV4, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{AttackKind, Patch, Peer, PeerIndex, Plan, RunFolder, Timeline};

use crate::disk::unless_missing;
use crate::net::Network;
use crate::studio::Studio;
use crate::sys;

/// Only a very busy machine takes this long to start nginx.
const START_MAX: Duration = Duration::from_secs(30);

/// Bytes a second from a mirror that withholds.
const TRICKLE: u32 = 200;

/// What one process of a mirror takes, to stay within its descriptors, and about twice what an `update` keeps open.
const CONNECTIONS_MAX: usize = 16_384;
const CONNECTIONS_OF_A_PEER: usize = 8;

/// Running mirrors, which end when this is dropped.
pub struct Mirrors {
    children: Vec<Child>,
    /// Each has a line for each answer, with its length first.
    logs: Vec<PathBuf>,
}

/// What the manifest says of them. They are the hosts after the peers in [`Plan::hosts`].
pub fn urls(plan: &Plan, network: &dyn Network) -> Vec<String> {
    let hosts = plan.peers.len()..plan.peers.len() + plan.mirrors.len();
    hosts.map(|host| format!("http://{}/patch.bin", network.public_address(host))).collect()
}

impl Mirrors {
    /// Returns once they all listen.
    pub fn start(plan: &Plan, folder: &RunFolder, network: &dyn Network) -> Result<Self> {
        let mut mirrors = Self { children: Vec::new(), logs: Vec::new() };
        for (host, mirror) in
            (plan.peers.len()..).zip(&plan.mirrors).filter(|&(host, _)| network.is_here(host))
        {
            let home = std::path::absolute(folder.root().join("mirrors").join(&mirror.name))?;
            fs::create_dir_all(&home)?;
            let address = network.listen_address(host);
            let listen = match network.shapes_rates() {
                true => address,
                false => limit_rate(address, mirror.up_mbit)?,
            };
            furnish(&home, mirror, plan, folder, listen)?;

            mirrors.logs.push(home.join("access.log"));
            for _ in 0..(plan.peers.len() * CONNECTIONS_OF_A_PEER).div_ceil(CONNECTIONS_MAX) {
                mirrors.start_process(&home, host, network)?;
            }
        }
        Ok(mirrors)
    }

    fn start_process(&mut self, home: &Path, host: PeerIndex, network: &dyn Network) -> Result<()> {
        let mut command = Command::new("nginx");
        // Users other than root often lack this folder in their PATH.
        command.env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin");
        command.args(["-e", "error.log", "-c", "nginx.conf", "-p"]).arg(home);
        command.stdin(Stdio::null()).process_group(0);
        network.place(host, &mut command);
        sys::start_tethered(&mut command, rustix::process::getpriority_process(None)?);
        self.children.push(command.spawn().context("a mirror needs nginx; install it")?);
        // It writes this file once it listens.
        let (began, pid, log) = (Instant::now(), home.join("nginx.pid"), home.join("error.log"));
        while unless_missing(fs::remove_file(&pid))?.is_none() {
            ensure!(began.elapsed() < START_MAX, "nginx did not start; see {}", log.display());
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// The bytes of all answers that have ended, whole or not.
    pub fn sent_bytes(&self) -> io::Result<u64> {
        let sum = |log: String| {
            log.lines().filter_map(|line| line.split(' ').next()?.parse::<u64>().ok()).sum::<u64>()
        };
        self.logs.iter().map(|log| fs::read_to_string(log).map(sum)).sum()
    }

    /// Stops them, and adds to the timeline what they have sent and used.
    pub(crate) fn end(mut self, timeline: &mut Timeline) -> Result<()> {
        timeline.mirror_bytes = self.sent_bytes().context("cannot read the mirrors' logs")?;
        while let Some(mut child) = self.children.pop() {
            child.kill()?;
            let cpu_us = sys::reap(rustix::process::Pid::from_child(&child))?.cpu_us;
            timeline.machine.iter_mut().for_each(|it| it.mirror_cpu_us += cpu_us);
        }
        Ok(())
    }
}

impl Drop for Mirrors {
    fn drop(&mut self) {
        for child in &mut self.children {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

fn furnish(
    home: &Path,
    mirror: &Peer,
    plan: &Plan,
    folder: &RunFolder,
    listen: SocketAddrV4,
) -> io::Result<()> {
    let (attack, patch) = (mirror.attack.map(|attack| attack.kind), home.join("patch.bin"));
    let root = if plan.channel { std::path::absolute(Studio::store(folder))? } else { ".".into() };
    if attack == Some(AttackKind::Corrupt) {
        let other = Patch::new(!plan.seed, plan.patch_bytes);
        io::copy(&mut other.reader(), &mut File::create(patch)?)?;
    } else if !plan.channel {
        fs::hard_link(folder.patch(), patch)?;
    }
    let limit = if attack == Some(AttackKind::Withhold) { TRICKLE } else { 0 };
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path temporary;")).concat();
    // Without a master process, it does not change its user, and ends with the one signal.
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; user root;
         events {{ worker_connections {CONNECTIONS_MAX}; }}
         http {{
             {temporary} log_format sent '$bytes_sent $status $uri'; access_log access.log sent; sendfile on; log_not_found off;
             server {{ listen {listen} backlog=4096 reuseport; root {root:?}; limit_rate {limit}; }}
         }}\n"
    );
    fs::write(home.join("nginx.conf"), config)
}

/// nginx limits only single connections. So where the network imposes no rates, it listens at the
/// address that this returns, behind threads that pass on its answers at the mirror's rate.
fn limit_rate(public: SocketAddrV4, mbit: f64) -> io::Result<SocketAddrV4> {
    let listener = TcpListener::bind(public)?;
    let port = TcpListener::bind((*public.ip(), 0))?.local_addr()?.port();
    let (behind, free_at) =
        (SocketAddrV4::new(*public.ip(), port), Arc::new(Mutex::new(Instant::now())));
    let relay = move |player: TcpStream| -> io::Result<()> {
        let (nginx, free_at) = (TcpStream::connect(behind)?, free_at.clone());
        let (mut requests, mut to_nginx) = (player.try_clone()?, nginx.try_clone()?);
        player.set_nodelay(true)?;
        thread::spawn(move || {
            io::copy(&mut requests, &mut to_nginx).ok();
            to_nginx.shutdown(std::net::Shutdown::Both)
        });
        thread::spawn(move || pass_on(&nginx, &player, &free_at, mbit));
        Ok(())
    };
    thread::spawn(move || listener.incoming().for_each(|player| _ = player.and_then(&relay)));
    Ok(behind)
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, free_at: &Mutex<Instant>, mbit: f64) {
    /// A sleep that overruns is made up for, as far as this.
    const BURST: Duration = Duration::from_millis(10);
    let mut buffer = vec![0; 64 << 10];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        let mut free_at = free_at.lock().unwrap_or_else(PoisonError::into_inner);
        let cost = Duration::from_secs_f64(count as f64 * 8e-6 / mbit);
        *free_at = (*free_at).max(Instant::now() - BURST) + cost;
        let wait = free_at.saturating_duration_since(Instant::now());
        drop(free_at);
        thread::sleep(wait);
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    to.shutdown(std::net::Shutdown::Both).ok();
}
