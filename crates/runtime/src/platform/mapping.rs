//! Reads a file where it lies in the page cache, with no copy.
//!
//! If the file is cut short or its disk fails, reading a mapping raises `SIGBUS`. Our handler then
//! lays zeros over the mapping, and the read goes on. So whatever is made from these bytes must be
//! checked afterwards. It must be anyway, since another program may write to the file meanwhile.

#![allow(unsafe_code, reason = "mappings and signal handlers have no safe form")]

use std::cell::Cell;
use std::fs::File;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering, compiler_fence};

use libc::{c_int, c_void, siginfo_t};
use memmap2::{Mmap, MmapOptions};
use rustix::process::{Resource, getrlimit};

/// With generations of 8 MiB this is 64 GiB, for which the system keeps 128 MiB of page tables.
/// The allocator needs mappings too, and Linux allows a process 65,530.
const MAPPINGS_MAX: usize = 8_192;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);
/// The handler that ours has replaced. Nothing is mapped until this is set.
static FORMER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    /// The first and last addresses of the pages that this thread is reading.
    static READING: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
}

pub(crate) struct Mapping(Mmap);

/// Does nothing where addresses are scarce, since the allocator could then run out of them.
pub(crate) fn allow_mappings() {
    if usize::BITS < 64 || getrlimit(Resource::As).current.is_some() {
        return;
    }
    // SAFETY: zeros are a valid `sigaction`, and the handler has the form that `SA_SIGINFO` calls for.
    FORMER_HANDLER.get_or_init(|| unsafe {
        let (mut ours, mut former): (libc::sigaction, _) = std::mem::zeroed();
        ours.sa_sigaction = on_bus_error as *const () as usize;
        ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &ours, &mut former);
        former
    });
}

impl Mapping {
    pub(crate) fn new(file: &File, offset: u64, len: usize) -> Option<Self> {
        FORMER_HANDLER.get().filter(|_| MAPPINGS.load(Ordering::Relaxed) < MAPPINGS_MAX)?;
        // SAFETY: the bytes are reached only through `read`, where they stay readable whatever
        // becomes of the file. They may change, so no length or index is ever taken from them.
        let map =
            unsafe { MmapOptions::new().offset(offset).len(len).populate().map(file) }.ok()?;
        MAPPINGS.fetch_add(1, Ordering::Relaxed);
        Some(Self(map))
    }

    /// `reader` must keep the bytes to this thread.
    pub(crate) fn read(&self, reader: &mut dyn FnMut(&[u8])) {
        let (start, page) = (self.0.as_ptr() as usize, rustix::param::page_size());
        READING.set(Some((start / page * page, start + self.0.len() - 1)));
        compiler_fence(Ordering::SeqCst);
        reader(&self.0);
        compiler_fence(Ordering::SeqCst);
        READING.set(None);
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPINGS.fetch_sub(1, Ordering::Relaxed);
    }
}

extern "C" fn on_bus_error(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the system passes a valid `info`. The pages that are replaced belong to a mapping that
    // this thread has borrowed, and each call here is a bare system call, as a handler requires.
    unsafe {
        if let Some((first, last)) = READING.get()
            && (first..=last).contains(&((*info).si_addr() as usize))
        {
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            let zeros = libc::mmap(first as _, last + 1 - first, libc::PROT_READ, flags, -1, 0);
            if zeros != libc::MAP_FAILED {
                return;
            }
        }
        if let Some(former) = FORMER_HANDLER.get() {
            libc::sigaction(signal, former, std::ptr::null_mut());
            libc::raise(signal);
        }
    }
}
