//! Network namespaces without names. Only descriptors keep them alive, so they
//! vanish with the lab however it ends, and no two runs can collide.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{getegid, geteuid};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::sys;

pub(super) struct Namespace(Arc<OwnedFd>);

impl Namespace {
    /// An empty namespace with these settings under `/proc/sys/net/ipv4`. Each
    /// costs a search, under one lock, through those of all other namespaces: so
    /// give few, and make namespaces one after another.
    pub(super) fn new(settings: &[(&str, &str)]) -> Result<Self> {
        on_own_thread(|| {
            sys::unshare_network().context(
                "cannot make a network namespace; run with CAP_SYS_ADMIN, or use --net loopback",
            )?;
            for (name, value) in settings {
                let path = format!("/proc/sys/net/ipv4/{name}");
                fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
            }
            Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?.into())))
        })
    }

    /// What `ip` accepts in place of a name.
    pub(super) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    pub(super) fn place(&self, command: &mut Command) {
        sys::start_in(command, self.0.clone());
    }

    /// Runs `work` inside. Sockets and processes that it makes stay there.
    pub(super) fn inside<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_own_thread(|| {
            move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?;
            work()
        })
    }

    pub(super) fn ip(&self, script: &str) -> Result<()> {
        self.batch("ip", &["-batch"], script)
    }

    pub(super) fn ip6(&self, script: &str) -> Result<()> {
        self.batch("ip", &["-6", "-batch"], script)
    }

    pub(super) fn tc(&self, script: &str) -> Result<()> {
        self.batch("tc", &["-batch"], script)
    }

    pub(super) fn nft(&self, script: &str) -> Result<()> {
        self.batch("nft", &["--file"], script)
    }

    fn batch(&self, tool: &str, flags: &[&str], script: &str) -> Result<()> {
        let mut input = File::from(memfd_create("script", MemfdFlags::CLOEXEC)?);
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let path = tool_path();
        let output = self.inside(|| {
            let run =
                Command::new(tool).args(flags).arg("-").env("PATH", path).stdin(input).output();
            run.with_context(|| format!("cannot run `{tool}`; install iproute2 and nftables"))
        })?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{tool}` failed: {}", complaint.trim());
        Ok(())
    }
}

/// Every wire has two ends, so all can share one hardware address and one next
/// hop. With that entry fixed there is no ARP, and no neighbour table to overflow.
pub(super) const HARDWARE_ADDRESS: &str = "02:00:00:00:00:01";

/// Users other than root often lack the system's tools in their PATH.
pub(super) fn tool_path() -> String {
    std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin"
}

/// Lets a user other than root make namespaces, by becoming the root of a user
/// namespace. Files still belong to that user.
pub(super) fn become_root() -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    if user.is_root() {
        return Ok(());
    }
    let map = || {
        sys::unshare_user()?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))
    };
    map().context("cannot make a user namespace; run as root, or use --net loopback")
}

/// A thread's namespace is its own, so the caller's stays as it was.
fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let result = std::thread::scope(|scope| scope.spawn(work).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
