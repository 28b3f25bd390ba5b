//! Counts each thread's memory. A victim runs on its test's thread and in its packet loop, which count as one.
//! Its attackers run on others.
#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[derive(Default)]
struct Held {
    now: AtomicIsize,
    most: AtomicIsize,
}

thread_local! {
    static HELD: Cell<Option<&'static Held>> = const { Cell::new(None) };
}

fn count(change: isize) {
    if let Some(Held { now, most }) = HELD.get() {
        most.fetch_max(now.fetch_add(change, Relaxed) + change, Relaxed);
    }
}

/// Starts counting this thread's bytes, if need be.
fn held() -> &'static Held {
    let held = HELD.get().unwrap_or_else(|| Box::leak(Box::default()));
    HELD.set(Some(held));
    held
}

/// Another thread that calls the result is counted as part of this one.
#[allow(dead_code, reason = "the protocol's tests share this file, and have no second thread")]
pub(crate) fn invitation() -> impl FnOnce() + Send {
    let held = held();
    move || HELD.set(Some(held))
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
        let now = held().now.load(Relaxed);
        held().most.store(now, Relaxed);
        Self(now)
    }

    pub(crate) fn kib(&self) -> isize {
        (held().now.load(Relaxed) - self.0) >> 10
    }

    pub(crate) fn peak_mib(&self) -> isize {
        (held().most.load(Relaxed) - self.0) >> 20
    }
}
