//! Puts a program, and all that it starts, on a clock that runs several times slower. Linux only.
//!
//! A preloaded library stands in for the C library's clocks and waits, so the programs themselves
//! have no switch. What the kernel times by itself, such as a shaper's rate, is for the caller to
//! scale by [`factor`]. `journal/a-slower-clock.md` has the reasons and the measurements.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

/// A launch of five minutes then takes over eight hours.
pub const FACTOR_MAX: u32 = 100;

/// Tells the library the factor and the anchor. Without the library it does nothing.
const SETTING: &str = "PATCHSWARM_LAB_SLOWER";

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));

static FACTOR: AtomicU32 = AtomicU32::new(1);

/// Starts this program again, with the same arguments, on a clock `factor` times slower. There the
/// same call returns. The wall clock is right only at `anchor`, which counts from the Unix epoch.
pub fn enter(factor: u32, anchor: Duration) -> Result<()> {
    if std::env::var_os(SETTING).is_none() {
        return if factor == 1 { Ok(()) } else { start_again(factor, anchor) };
    }
    #[expect(clippy::disallowed_methods, reason = "this one must pass the library by")]
    let real = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Monotonic));
    let (before, read, after) = (real()?, monotonic(), real()?);
    ensure!(
        (before / factor..=after / factor).contains(&read),
        "the clock is not {factor} times slower; unset {SETTING}, and see that LD_PRELOAD works here"
    );
    FACTOR.store(factor, Ordering::Relaxed);
    Ok(())
}

fn start_again(factor: u32, anchor: Duration) -> Result<()> {
    // Every descendant inherits the descriptor, so no file is left, whatever ends the program.
    let mut library = File::from(memfd_create("slower", MemfdFlags::empty())?);
    library.write_all(LIBRARY)?;
    let others = std::env::var("LD_PRELOAD").unwrap_or_default();
    let mut again = Command::new(std::env::current_exe()?);
    again.args(std::env::args_os().skip(1));
    again.env("LD_PRELOAD", format!("/proc/self/fd/{} {others}", library.as_raw_fd()));
    again.env(SETTING, format!("{factor} {}", anchor.as_nanos()));
    Err(again.exec()).context("cannot start again on the slower clock")
}

/// How many times slower this program's clock runs than the kernel's.
pub fn factor() -> u32 {
    FACTOR.load(Ordering::Relaxed)
}

/// The same for a record, which says nothing of real time.
pub fn setting() -> Option<u32> {
    Some(factor()).filter(|&factor| factor > 1)
}

/// How long `span` really lasts. That is what to tell the kernel, except through the C library.
pub fn real(span: Duration) -> Duration {
    span * factor()
}

/// `CLOCK_MONOTONIC`, which all processes of a run on one machine read alike.
#[allow(unsafe_code, reason = "rustix passes the C library by, and `Instant` hides its value")]
pub fn monotonic() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes one `timespec`, which outlives it.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
