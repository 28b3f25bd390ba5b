//! Counts each thread's memory. A victim runs on its test's thread, and its attackers on others.
#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    /// The bytes that this thread holds now, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count(change: isize) {
    let (now, most) = HELD.get();
    HELD.set((now + change, most.max(now + change)));
}

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: our caller's duties are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: our caller's duties are the same.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: our caller's duties are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// What this thread has gained since the gauge was made.
pub(crate) struct Gauge(isize);

impl Gauge {
    pub(crate) fn new() -> Self {
        let (now, _) = HELD.get();
        HELD.set((now, now));
        Self(now)
    }

    pub(crate) fn kib(&self) -> isize {
        (HELD.get().0 - self.0) >> 10
    }

    pub(crate) fn peak_mib(&self) -> isize {
        (HELD.get().1 - self.0) >> 20
    }
}
