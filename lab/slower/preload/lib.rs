//! Stands in for each of the C library's calls that tells the time or waits for it.
//!
//! The build script compiles this without any crate, so it declares what it needs of 64-bit Linux.
#![allow(unsafe_code, reason = "it is nothing but the C library's interface")]
#![allow(
    clippy::undocumented_unsafe_blocks,
    reason = "each call follows the pointers that the call which it replaces would"
)]

/// Defines a call in place of the C library's, which the body reaches by the name given last.
macro_rules! replace {
    ($(#[$note:meta])* fn $name:ident($($arg:ident: $kind:ty),*) -> $result:ty = |$next:ident| $body:block) => {
        $(#[$note])*
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($arg: $kind),*) -> $result {
            use std::sync::atomic::{AtomicPtr, Ordering};
            // No `OnceLock`, which waits through one of these very calls.
            static FOUND: AtomicPtr<()> = AtomicPtr::new(std::ptr::null_mut());
            type Call = unsafe extern "C" fn($($kind),*) -> $result;
            unsafe {
                if FOUND.load(Ordering::Relaxed).is_null() {
                    let name = concat!(stringify!($name), "\0").as_ptr();
                    FOUND.store(crate::dlsym(crate::RTLD_NEXT, name), Ordering::Relaxed);
                }
                let $next = std::mem::transmute::<*mut (), Call>(FOUND.load(Ordering::Relaxed));
                $body
            }
        }
    };
}

mod readings;
mod scale;
mod waits;

const RTLD_NEXT: isize = -1;

unsafe extern "C" {
    fn dlsym(library: isize, name: *const u8) -> *mut ();
}
