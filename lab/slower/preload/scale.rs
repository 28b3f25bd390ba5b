//! Between the kernel's time and the program's.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

static FACTOR: AtomicI64 = AtomicI64::new(1);
/// The one time at which the two wall clocks agree.
static ANCHOR_NS: AtomicI64 = AtomicI64::new(0);

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = read_setting;

extern "C" fn read_setting() {
    let setting = std::env::var("PATCHSWARM_LAB_SLOWER").unwrap_or_default();
    for (number, place) in setting.split(' ').flat_map(str::parse).zip([&FACTOR, &ANCHOR_NS]) {
        place.store(number, Relaxed);
    }
}

/// Seconds, and a part of one of which there are `PARTS`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(crate) struct Time<const PARTS: i64> {
    pub(crate) seconds: i64,
    pub(crate) part: i64,
}

pub(crate) type Timespec = Time<1_000_000_000>;
pub(crate) type Timeval = Time<1_000_000>;

/// What a time counts from.
#[derive(Clone, Copy)]
pub(crate) enum Base {
    /// A span, or a reading of a monotonic clock.
    Zero,
    Wall,
}

impl Base {
    /// `None` for the clocks of processor time, which stay as they are.
    pub(crate) fn of(clock: i32) -> Option<Self> {
        match clock {
            // REALTIME, its COARSE and ALARM forms, and TAI.
            0 | 5 | 8 | 11 => Some(Self::Wall),
            // MONOTONIC, its RAW and COARSE forms, BOOTTIME and its ALARM form.
            1 | 4 | 6 | 7 | 9 => Some(Self::Zero),
            _ => None,
        }
    }
}

pub(crate) fn factor() -> i64 {
    FACTOR.load(Relaxed)
}

impl<const PARTS: i64> Time<PARTS> {
    /// What the program should see, for this time of the kernel's.
    pub(crate) fn slowed(self, base: Base) -> Self {
        self.map(base, |parts| parts.div_euclid(factor().into()))
    }

    /// What the kernel should be told, for this time of the program's.
    pub(crate) fn real(self, base: Base) -> Self {
        self.map(base, |parts| parts * i128::from(factor()))
    }

    pub(crate) fn is_after_anchor(self) -> bool {
        self.parts() > Self::anchor()
    }

    fn map(self, base: Base, scale: impl Fn(i128) -> i128) -> Self {
        let from = if let Base::Wall = base { Self::anchor() } else { 0 };
        let parts = from + scale(self.parts() - from);
        // A wait "for ever" stays one.
        let seconds = parts.div_euclid(PARTS.into()).try_into().unwrap_or(i64::MAX);
        Self { seconds, part: parts.rem_euclid(PARTS.into()) as i64 }
    }

    fn parts(self) -> i128 {
        i128::from(self.seconds) * i128::from(PARTS) + i128::from(self.part)
    }

    fn anchor() -> i128 {
        (ANCHOR_NS.load(Relaxed) / (1_000_000_000 / PARTS)).into()
    }
}
