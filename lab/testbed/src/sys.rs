//! The few Linux calls that have no safe wrapper, and the machine's clock.
#![allow(unsafe_code, reason = "every unsafe call of the test bed is gathered here")]

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Context;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use rustix::thread::{self, LinkNameSpaceType, UnshareFlags};

/// `CLOCK_MONOTONIC`, which all processes on the machine share.
pub(crate) fn now_us() -> u64 {
    patchswarm_slower::monotonic().as_micros() as u64
}

/// The wall clock minus the monotonic one. It changes only when the wall clock is set.
pub(crate) fn wall_lead_us() -> i64 {
    let monotonic_us = now_us() as i64;
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64 - monotonic_us
}

/// When a file was last written, on the clock of [`now_us`].
pub(crate) fn written_us(file: &Path) -> io::Result<u64> {
    let written = file.metadata()?.modified()?;
    let age = SystemTime::now().duration_since(written).unwrap_or_default();
    Ok(now_us().saturating_sub(age.as_micros() as u64))
}

/// Changes the calling thread's niceness, if that is allowed. It only sharpens
/// the harness's timing, so a refusal is no error.
pub(crate) fn set_thread_niceness(niceness: i32) {
    let _ = process::setpriority_process(Some(thread::gettid()), niceness);
}

/// The harness holds a few descriptors for each peer: more than the usual 1,024.
pub(crate) fn raise_open_file_limit() -> io::Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    Ok(process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Moves the calling thread into a new network namespace.
pub(crate) fn unshare_network() -> io::Result<()> {
    // SAFETY: only unsharing the descriptor table can break Rust's assumptions.
    Ok(unsafe { thread::unshare_unsafe(UnshareFlags::NEWNET) }?)
}

/// Moves this process, which must have one thread, into a new user namespace.
pub(crate) fn unshare_user() -> io::Result<()> {
    // SAFETY: as above.
    Ok(unsafe { thread::unshare_unsafe(UnshareFlags::NEWUSER) }?)
}

/// Makes `command` start in this network namespace.
pub(crate) fn start_in(command: &mut Command, namespace: Arc<OwnedFd>) {
    let kind = Some(LinkNameSpaceType::Network);
    let enter = move || Ok(thread::move_into_link_name_space(namespace.as_fd(), kind)?);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(enter) };
}

/// Makes `command` start without the capability to set the clock, even as root.
pub(crate) fn start_unable_to_set_the_clock(command: &mut Command) {
    let forbid = || match process::geteuid().is_root() {
        true => Ok(thread::remove_capability_from_bounding_set(thread::CapabilitySet::SYS_TIME)?),
        false => Ok(()),
    };
    // SAFETY: the closure makes only system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(forbid) };
}

/// Makes `command` start at this niceness, and die with the thread that spawns it.
pub(crate) fn start_tethered(command: &mut Command, niceness: i32) {
    let parent = process::getpid();
    let tether = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if process::getppid() != Some(parent) {
            // The parent died before the signal was armed.
            return Err(io::ErrorKind::Interrupted.into());
        }
        Ok(process::setpriority_process(None, niceness)?)
    };
    // SAFETY: the closure makes only system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(tether) };
}

/// What is left of a process.
pub(crate) struct Remains {
    pub(crate) status: ExitStatus,
    pub(crate) peak_rss_bytes: u64,
    pub(crate) cpu_us: u64,
}

/// Waits for a child to end.
pub(crate) fn reap(pid: Pid) -> io::Result<Remains> {
    let (mut status, mut usage) = (0, std::mem::MaybeUninit::<libc::rusage>::zeroed());
    // SAFETY: both pointers are valid for writing during the call.
    if unsafe { libc::wait4(pid.as_raw_pid(), &mut status, 0, usage.as_mut_ptr()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: it holds only integers, and was zeroed.
    let usage = unsafe { usage.assume_init() };
    let micros = |time: libc::timeval| time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64;
    Ok(Remains {
        status: ExitStatus::from_raw(status),
        peak_rss_bytes: usage.ru_maxrss as u64 * 1024,
        cpu_us: micros(usage.ru_utime) + micros(usage.ru_stime),
    })
}

/// Opens one more queue of the TUN device `name`, without blocking, in the
/// calling thread's network namespace. The device lasts as long as its queues.
pub(crate) fn open_tun_queue(name: &str) -> anyhow::Result<File> {
    open_device(name, libc::IFF_TUN | libc::IFF_MULTI_QUEUE)
}

/// The same for a TAP device, which has one queue, of Ethernet frames.
pub(crate) fn open_tap(name: &str) -> anyhow::Result<File> {
    open_device(name, libc::IFF_TAP)
}

fn open_device(name: &str, kind: libc::c_int) -> anyhow::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let file = options.open("/dev/net/tun").map_err(tun_error)?;
    // SAFETY: it holds only integers and pointers, for which zero is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (slot, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *slot = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (kind | libc::IFF_NO_PI) as i16;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) } < 0 {
        return Err(io::Error::last_os_error()).context(format!("cannot make the device {name}"));
    }
    Ok(file)
}

/// Tests skip a launch on the first of these messages, so it is kept for a machine that has no
/// such device for us.
fn tun_error(error: io::Error) -> anyhow::Error {
    let message = match error.raw_os_error() {
        Some(libc::ENOENT | libc::ENODEV | libc::ENXIO | libc::EACCES | libc::EPERM) => {
            "delay and loss need /dev/net/tun"
        }
        _ => "cannot open /dev/net/tun",
    };
    anyhow::Error::new(error).context(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_or_forbidden_device_is_said_to_be_needed() {
        let needed =
            |code| tun_error(io::Error::from_raw_os_error(code)).to_string().contains("need");
        assert_eq!([libc::ENOENT, libc::EACCES, libc::EMFILE].map(needed), [true, true, false]);
    }
}
