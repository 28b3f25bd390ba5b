//! Lets the library's threads tell Node's event loop that there is an event, so that it need not poll.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, PoisonError};

use napi_sys::{self as napi, napi_env, napi_threadsafe_function, napi_value};

use super::done;

/// The wrapper's function, from its first call until its thread ends.
#[derive(Default)]
pub(super) struct Waker(Mutex<Option<Function>>);

struct Function(napi_threadsafe_function);

// SAFETY: Node makes these to be called from any thread.
unsafe impl Send for Function {}

impl Waker {
    /// The function does not keep the event loop alive: the wrapper decides that.
    ///
    /// # Safety
    ///
    /// `env` and `function` must be Node's, and this must be [cleared](Self::clear) as their thread ends.
    pub(super) unsafe fn set(&self, env: napi_env, function: napi_value) -> Option<()> {
        let (mut name, mut made, none) = (null_mut(), null_mut(), null_mut());
        // SAFETY: The caller promises the first two, and the name is as long as it says.
        unsafe {
            done(napi::napi_create_string_utf8(env, c"patchswarm".as_ptr(), 10, &mut name))?;
            // One waiting call stands for any number of events.
            let (queue, threads) = (1, 1);
            done(napi::napi_create_threadsafe_function(
                env,
                function,
                null_mut(),
                name,
                queue,
                threads,
                none,
                None,
                none,
                Some(run),
                &mut made,
            ))?;
            done(napi::napi_unref_threadsafe_function(env, made))?;
        }
        *self.function() = Some(Function(made));
        Some(())
    }

    pub(super) fn wake(&self) {
        let mut function = self.function();
        let Some(Function(raw)) = *function else { return };
        let mode = napi::ThreadsafeFunctionCallMode::nonblocking;
        // SAFETY: Node frees the function only after its thread's cleanup hooks, one of which clears it under this lock.
        let status = unsafe { napi::napi_call_threadsafe_function(raw, null_mut(), mode) };
        if status == napi::Status::napi_closing {
            *function = None;
        }
    }

    pub(super) fn clear(&self) {
        *self.function() = None;
    }

    fn function(&self) -> MutexGuard<'_, Option<Function>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Node's own way to run the function throws if the call fails, which is fatal in a worker that is being terminated.
unsafe extern "C" fn run(env: napi_env, function: napi_value, _: *mut c_void, _: *mut c_void) {
    if !env.is_null() {
        // SAFETY: Node has given us both.
        unsafe { napi::napi_call_function(env, function, function, 0, null_mut(), null_mut()) };
    }
}
