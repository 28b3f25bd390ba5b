//! A plan's time servers: real chronyd, three beside each origin, on a loopback address in its namespace.
//!
//! They serve this machine's clock, which is the run's true time. They have no source and ask nobody, and they
//! cannot set the clock: `-x` tells them not to, and they lack the capability.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use patchswarm_scenario::{PeerIndex, Plan, RunFolder, TIME_SERVERS};

use crate::net::Network;
use crate::sys;

/// Only a very busy machine takes this long to start chronyd.
const START_MAX: Duration = Duration::from_secs(30);

const FIRST_PORT: usize = 12_300;

/// Running servers, which end when this is dropped.
pub(crate) struct TimeServers(Vec<Child>);

/// Those that this origin names. The address is named after the lab's process, so that runs never meet.
pub(crate) fn addresses(plan: &Plan, origin: PeerIndex) -> impl Iterator<Item = SocketAddrV4> {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let first = FIRST_PORT + TIME_SERVERS * plan.origins().take_while(|&it| it != origin).count();
    let ports = first..first + if plan.time_service { TIME_SERVERS } else { 0 };
    ports.map(move |port| SocketAddrV4::new(Ipv4Addr::new(127, 1 + high, middle, low), port as u16))
}

impl TimeServers {
    /// Returns once they have all started.
    pub(crate) fn start(plan: &Plan, folder: &RunFolder, network: &dyn Network) -> Result<Self> {
        let mut servers = Self(Vec::new());
        for origin in plan.origins().filter(|&origin| network.is_here(origin)) {
            for address in addresses(plan, origin) {
                let (ip, port) = (address.ip(), address.port());
                let home = std::path::absolute(folder.root().join(format!("time-servers/{port}")))?;
                fs::create_dir_all(&home)?;
                let (log, pid) = (home.join("log"), home.join("pid"));
                // A share that is resumed finds the last run's.
                fs::remove_file(&pid).ok();
                let mut command = Command::new("chronyd");
                // Users other than root often lack these folders in their PATH.
                let path = std::env::var("PATH").unwrap_or_default();
                command.env("PATH", path + ":/usr/sbin:/usr/local/sbin");
                // Directives on the command line replace the system's configuration.
                command.args(["-x", "-d", "-4", "-U", "-u", "root", "local stratum 1"]);
                command.args(["allow 127.0.0.0/8", "cmdport 0", "bindcmdaddress /", "pidfile pid"]);
                command.args([format!("bindaddress {ip}"), format!("port {port}")]);
                command.current_dir(&home).stdin(Stdio::null()).stderr(File::create(&log)?);
                network.place(origin, command.process_group(0));
                sys::start_unable_to_set_the_clock(&mut command);
                sys::start_tethered(&mut command, rustix::process::getpriority_process(None)?);
                let missing = "a time server needs chronyd; scripts/test unpacks it";
                servers.0.push(command.spawn().context(missing)?);
                let began = Instant::now();
                while !pid.exists() {
                    let is_in_time = began.elapsed() < START_MAX;
                    ensure!(is_in_time, "chronyd did not start; see {}", log.display());
                    thread::sleep(Duration::from_millis(10));
                }
            }
        }
        Ok(servers)
    }
}

impl Drop for TimeServers {
    fn drop(&mut self) {
        for child in &mut self.0 {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
