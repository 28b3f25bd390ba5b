//! Sleeps, and the time limits of other waits.

use std::ptr::{from_ref, null};

use crate::scale::{Base, Timespec, Timeval, factor};

const TIMER_ABSTIME: i32 = 1;
const EINTR: i32 = 4;

/// A negative count means "for ever", and stays so.
fn real_count(count: i32) -> i32 {
    count.saturating_mul(factor() as i32).max(-1)
}

replace!(fn clock_nanosleep(clock: i32, flags: i32, time: *const Timespec, left: *mut Timespec) -> i32 = |next| {
    let Some(base) = Base::of(clock) else { return next(clock, flags, time, left) };
    let is_span = flags & TIMER_ABSTIME == 0;
    let result = next(clock, flags, &(*time).real(if is_span { Base::Zero } else { base }), left);
    if let (EINTR, true, Some(left)) = (result, is_span, left.as_mut()) {
        *left = left.slowed(Base::Zero);
    }
    result
});

replace!(fn nanosleep(span: *const Timespec, left: *mut Timespec) -> i32 = |next| {
    let result = next(&(*span).real(Base::Zero), left);
    if let (-1, Some(left)) = (result, left.as_mut()) {
        *left = left.slowed(Base::Zero);
    }
    result
});

replace!(fn epoll_wait(set: i32, events: *mut (), most: i32, ms: i32) -> i32 = |next| {
    next(set, events, most, real_count(ms))
});

replace!(fn poll(files: *mut (), count: usize, ms: i32) -> i32 = |next| {
    next(files, count, real_count(ms))
});

replace!(fn ppoll(files: *mut (), count: usize, span: *const Timespec, mask: *const ()) -> i32 = |next| {
    let span = span.as_ref().map(|span| span.real(Base::Zero));
    next(files, count, span.as_ref().map_or(null(), from_ref), mask)
});

replace!(fn select(count: i32, read: *mut (), write: *mut (), odd: *mut (), span: *mut Timeval) -> i32 = |next| {
    let Some(span) = span.as_mut() else { return next(count, read, write, odd, span) };
    *span = span.real(Base::Zero);
    let result = next(count, read, write, odd, span);
    *span = span.slowed(Base::Zero);
    result
});

#[cfg(target_arch = "x86_64")]
const SYS_FUTEX: i64 = 202;
#[cfg(not(target_arch = "x86_64"))]
const SYS_FUTEX: i64 = 98;
const FUTEX_WAIT: usize = 0;
const FUTEX_WAIT_BITSET: usize = 9;
const FUTEX_PRIVATE_FLAG: usize = 128;
const FUTEX_CLOCK_REALTIME: usize = 256;

replace!(
    /// Rust's locks and channels wait through this. On 64-bit Linux its variable arguments lie where these do.
    fn syscall(number: i64, a: usize, b: usize, c: usize, d: *const Timespec, e: usize, f: usize) -> i64 = |next| {
        let base = match (number, b as u32 as usize & !FUTEX_PRIVATE_FLAG) {
            (SYS_FUTEX, FUTEX_WAIT | FUTEX_WAIT_BITSET) => Base::Zero,
            (SYS_FUTEX, kind) if kind == FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME => Base::Wall,
            _ => return next(number, a, b, c, d, e, f),
        };
        let time = d.as_ref().map(|time| time.real(base));
        next(number, a, b, c, time.as_ref().map_or(null(), from_ref), e, f)
    }
);

const SOL_SOCKET: i32 = 1;
const SO_RCVTIMEO: i32 = 20;
const SO_SNDTIMEO: i32 = 21;
const SOL_TCP: i32 = 6;
const TCP_KEEPIDLE: i32 = 4;
const TCP_KEEPINTVL: i32 = 5;
const TCP_USER_TIMEOUT: i32 = 18;

replace!(fn setsockopt(socket: i32, level: i32, name: i32, value: *const (), len: u32) -> i32 = |next| {
    match (level, name, len as usize) {
        (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO, 16) => {
            let span = (*value.cast::<Timeval>()).real(Base::Zero);
            next(socket, level, name, from_ref(&span).cast(), len)
        }
        (SOL_TCP, TCP_KEEPIDLE | TCP_KEEPINTVL | TCP_USER_TIMEOUT, 4) => {
            next(socket, level, name, from_ref(&real_count(*value.cast())).cast(), len)
        }
        _ => next(socket, level, name, value, len),
    }
});
