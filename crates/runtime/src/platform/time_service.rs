//! Whether a time service, such as chrony, keeps the system's clock. The kernel knows, so nothing is sent.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Pid, WaitOptions, waitpid};

/// The kernel's error bound stops at this, and starts there after a boot or a step. As in systemd, any less
/// shows a time service. The flag `STA_UNSYNC` does not, since chrony clears it only with `rtcsync`.
const ERROR_MAX: Duration = Duration::from_secs(16);

/// A child would run a launcher's handlers of `fork`, and send it a signal.
static MAY_FORK: AtomicBool = AtomicBool::new(false);

pub(crate) fn allow_a_child() {
    MAY_FORK.store(true, Ordering::Relaxed);
}

/// The kernel's Unix time, if its error bound is small. A step ends that.
pub(crate) fn synchronised_time() -> Option<Duration> {
    static MAY_ASK: LazyLock<bool> = LazyLock::new(may_ask);
    MAY_ASK.then(ask)?
}

fn may_ask() -> bool {
    !is_filtered() || (MAY_FORK.load(Ordering::Relaxed) && a_child_survives(ask))
}

#[allow(unsafe_code, reason = "neither the standard library nor rustix wraps this call")]
fn ask() -> Option<Duration> {
    // SAFETY: `timex` holds only integers, so zeros are valid, and it outlives the call. With no
    // mode set, the call only reads.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut clock), clock)
    };
    vouched_time(state, &clock)
}

fn vouched_time(state: i32, clock: &libc::timex) -> Option<Duration> {
    let error = Duration::from_micros(clock.maxerror.try_into().ok()?);
    let unit = if clock.status & libc::STA_NANO == 0 {
        Duration::from_micros
    } else {
        Duration::from_nanos
    };
    let time = Duration::from_secs(clock.time.tv_sec.try_into().ok()?)
        + unit(clock.time.tv_usec.try_into().ok()?);
    (state != -1 && error < ERROR_MAX).then_some(time)
}

fn is_filtered() -> bool {
    let status = std::fs::read_to_string("/proc/thread-self/status");
    !status.is_ok_and(|status| status.lines().any(|line| line == "Seccomp:\t0"))
}

/// The same call can set the clock, so a sandbox's filter may kill whoever makes it.
#[allow(unsafe_code, reason = "the standard library cannot fork")]
fn a_child_survives(call: fn() -> Option<Duration>) -> bool {
    // SAFETY: the child makes only system calls, takes no lock, and never returns.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::prctl(libc::PR_SET_DUMPABLE, 0_usize);
            call();
            libc::_exit(0);
        }
        child
    };
    let wait = |child| rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
    let ended = Pid::from_raw(child.max(0)).and_then(|child| wait(child).ok()?);
    ended.is_some_and(|(_, status)| status.exit_status() == Some(0))
}

#[cfg(test)]
#[allow(unsafe_code, reason = "`timex` has private fields, and a filter's signal has no wrapper")]
mod tests {
    use super::*;

    #[test]
    fn only_the_error_bound_shows_a_time_service() {
        // SAFETY: it holds only integers.
        let mut clock: libc::timex = unsafe { std::mem::zeroed() };
        (clock.time.tv_sec, clock.time.tv_usec, clock.maxerror) = (7, 5000, 1_024_000);
        assert_eq!(vouched_time(libc::TIME_OK, &clock), Some(Duration::from_millis(7005)));
        clock.status = libc::STA_NANO;
        assert_eq!(vouched_time(libc::TIME_INS, &clock), Some(Duration::new(7, 5000)));
        // As chrony leaves it without `rtcsync`.
        clock.status |= libc::STA_UNSYNC;
        assert_eq!(vouched_time(libc::TIME_ERROR, &clock), Some(Duration::new(7, 5000)));
        assert_eq!(vouched_time(-1, &clock), None);
        clock.maxerror = 16_000_000;
        assert_eq!(vouched_time(libc::TIME_OK, &clock), None);
    }

    #[test]
    fn under_a_filter_only_a_program_that_allows_a_child_has_one() {
        thread_local!(static FORKS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
        extern "C" fn count() {
            FORKS.set(FORKS.get() + 1);
        }
        let filtered = || {
            let (code, k) = ((libc::BPF_RET | libc::BPF_K) as u16, libc::SECCOMP_RET_ALLOW);
            let mut allow_all = libc::sock_filter { code, jt: 0, jf: 0, k };
            let program = libc::sock_fprog { len: 1, filter: &raw mut allow_all };
            // SAFETY: the program outlives its call, and binds only this thread.
            unsafe {
                libc::pthread_atfork(Some(count), None, None);
                libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize);
                let mode = libc::SECCOMP_MODE_FILTER as usize;
                assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program), 0);
            }
            assert_eq!((may_ask(), FORKS.get()), (false, 0));
            allow_a_child();
            may_ask();
            assert_eq!(FORKS.get(), 1);
        };
        std::thread::spawn(filtered).join().unwrap();
    }

    #[test]
    fn a_call_that_kills_takes_only_the_child() {
        // SAFETY: the call takes one integer.
        let killed = || (unsafe { libc::raise(libc::SIGSYS) } == 0).then_some(Duration::ZERO);
        assert!(a_child_survives(|| None) && !a_child_survives(killed));
    }
}
