//! The clocks, and the times that the kernel puts on files and packets.

use std::ptr::{from_ref, null, null_mut};

use crate::scale::{Base, Timespec, Timeval};

replace!(fn clock_gettime(clock: i32, time: *mut Timespec) -> i32 = |next| {
    let result = next(clock, time);
    if let (0, Some(base)) = (result, Base::of(clock)) {
        *time = (*time).slowed(base);
    }
    result
});

replace!(fn gettimeofday(time: *mut Timeval, zone: *mut ()) -> i32 = |next| {
    let result = next(time, zone);
    if let (0, Some(time)) = (result, time.as_mut()) {
        *time = time.slowed(Base::Wall);
    }
    result
});

replace!(fn time(copy: *mut i64) -> i64 = |_next| {
    let mut now = Timeval { seconds: 0, part: 0 };
    gettimeofday(&mut now, null_mut());
    if let Some(copy) = copy.as_mut() {
        *copy = now.seconds;
    }
    now.seconds
});

/// The start of `struct timex`.
#[repr(C)]
struct Timex {
    _modes_to_error: [i64; 5],
    status: i32,
    _constant_to_tolerance: [i64; 3],
    time: Timespec,
}

const STA_NANO: i32 = 0x2000;

replace!(fn adjtimex(state: *mut Timex) -> i32 = |next| {
    let result = next(state);
    if result >= 0 {
        let Timex { status, time, .. } = &mut *state;
        let unit = if *status & STA_NANO == 0 { 1000 } else { 1 };
        let slowed = Timespec { part: time.part * unit, ..*time }.slowed(Base::Wall);
        *time = Timespec { part: slowed.part / unit, ..slowed };
    }
    result
});

/// The start of `struct statx`. Each time's padding is zero, so it reads as a `timespec`.
#[repr(C)]
struct Statx {
    _mask_to_attributes: [u64; 8],
    times: [Timespec; 4],
}

replace!(
    /// Files from before the run keep their times.
    fn statx(folder: i32, path: *const u8, flags: i32, mask: u32, found: *mut Statx) -> i32 = |next| {
        let result = next(folder, path, flags, mask, found);
        if result == 0 {
            for time in (*found).times.iter_mut().filter(|time| time.is_after_anchor()) {
                *time = time.slowed(Base::Wall);
            }
        }
        result
    }
);

replace!(fn futimens(file: i32, times: *const [Timespec; 2]) -> i32 = |next| {
    // A larger part of a second means "now", or "as it is".
    let is_scaled = |time: Timespec| time.part < 1_000_000_000 && time.is_after_anchor();
    let real = |time: Timespec| if is_scaled(time) { time.real(Base::Wall) } else { time };
    let times = times.as_ref().map(|times| times.map(real));
    next(file, times.as_ref().map_or(null(), from_ref))
});

/// `struct msghdr`.
#[repr(C)]
struct Message {
    _name_and_data: [usize; 4],
    control: *mut u8,
    control_len: usize,
    _flags: i32,
}

/// `struct mmsghdr`.
#[repr(C)]
struct Received {
    message: Message,
    _len: u32,
}

/// `struct cmsghdr`.
#[repr(C)]
struct Control {
    len: usize,
    level: i32,
    kind: i32,
}

const SOL_SOCKET: i32 = 1;
const SCM_TIMESTAMP: i32 = 29;
const SCM_TIMESTAMPNS: i32 = 35;
const SCM_TIMESTAMPING: i32 = 37;

unsafe fn slow_arrival_time(message: &Message) {
    let mut offset = 0;
    while offset + size_of::<Control>() <= message.control_len {
        unsafe {
            let Control { len, level, kind } =
                message.control.add(offset).cast::<Control>().read_unaligned();
            let data = message.control.add(offset + size_of::<Control>());
            let (micros, nanos) = (data.cast::<Timeval>(), data.cast::<Timespec>());
            match (level, kind) {
                _ if len < size_of::<Control>() + size_of::<Timespec>() => {}
                (SOL_SOCKET, SCM_TIMESTAMP) => {
                    micros.write_unaligned(micros.read_unaligned().slowed(Base::Wall))
                }
                (SOL_SOCKET, SCM_TIMESTAMPNS | SCM_TIMESTAMPING) => {
                    nanos.write_unaligned(nanos.read_unaligned().slowed(Base::Wall));
                }
                _ => {}
            }
            offset += len.max(1).next_multiple_of(size_of::<usize>());
        }
    }
}

replace!(fn recvmsg(socket: i32, message: *mut Message, flags: i32) -> isize = |next| {
    let result = next(socket, message, flags);
    if result >= 0 {
        slow_arrival_time(&*message);
    }
    result
});

replace!(fn recvmmsg(socket: i32, all: *mut Received, most: u32, flags: i32, wait: *mut ()) -> i32 = |next| {
    let count = next(socket, all, most, flags, wait);
    (0..count.max(0) as usize).for_each(|index| slow_arrival_time(&(*all.add(index)).message));
    count
});
