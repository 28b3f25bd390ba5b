//! Keeps a bug of ours from ending the launcher.
//!
//! The `patchswarm` program aborts on a panic, since a peer that has broken an invariant must not
//! go on signing blocks, and tokio would let it go on. A library must not abort, so here a panic
//! stops every job and game instead. The library has its own copy of Rust's standard library, so its panic
//! hook is not the launcher's, even if that is written in Rust too.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::{Arc, Mutex, Once, OnceLock, PoisonError, Weak};
use std::thread;

use patchswarm_runtime::is_contained_panic;

/// The jobs and games that a panic must stop. Nothing says which of them a thread works for.
static FUSES: Mutex<Vec<Weak<Fuse>>> = Mutex::new(Vec::new());

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Lets any panic stop a job or a game.
pub(crate) struct Fuse {
    stop: Box<dyn Fn() + Send + Sync>,
    panic: OnceLock<String>,
}

impl Fuse {
    pub(crate) fn new(stop: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        let fuse = Arc::new(Self { stop: Box::new(stop), panic: OnceLock::new() });
        let mut fuses = FUSES.lock().unwrap_or_else(PoisonError::into_inner);
        fuses.retain(|it| it.strong_count() > 0);
        fuses.push(Arc::downgrade(&fuse));
        fuse
    }

    /// What the first panic since the fuse was made said.
    pub(crate) fn panic(&self) -> Option<&str> {
        self.panic.get().map(String::as_str)
    }
}

/// Every call from C, and every job, runs within this. It returns `None` after a panic.
pub(crate) fn catch<T>(call: impl FnOnce() -> T) -> Option<T> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| panic::set_hook(Box::new(on_panic)));
    let result = panic::catch_unwind(AssertUnwindSafe(call));
    HAS_PANICKED.set(false);
    result.ok()
}

fn on_panic(panic: &PanicHookInfo) {
    #[cfg(test)]
    eprintln!("{panic}");
    if is_contained_panic() {
        return;
    }
    let fuses = FUSES.lock().unwrap_or_else(PoisonError::into_inner).clone();
    for fuse in fuses.iter().filter_map(Weak::upgrade) {
        fuse.panic.get_or_init(|| panic.to_string());
        (fuse.stop)();
    }
    // A second panic may come from a destructor, as from one that finds a lock poisoned, and Rust
    // would then abort. Losing one thread is the lesser harm.
    while HAS_PANICKED.replace(true) {
        thread::park();
    }
}
