//! The library is its own Node addon, with one function that takes a line of JSON and returns another.
//!
//! A worker may be terminated at any moment, after which Node's functions fail, and throwing is fatal.
//! So nothing here throws, and a job belongs to its worker from within the call that starts it.

mod calls;

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::Once;

use napi_sys::{self as napi, napi_callback_info, napi_env, napi_status, napi_value};

use self::calls::Jobs;
use crate::bugs;

/// Node calls this in each thread that loads the library, and exports what it returns.
#[unsafe(no_mangle)]
unsafe extern "C" fn napi_register_module_v1(env: napi_env, _exports: napi_value) -> napi_value {
    static SET_UP: Once = Once::new();
    let (jobs, mut function) = (Box::into_raw(Box::<Jobs>::default()).cast(), null_mut());
    // SAFETY: `env` is Node's own. Its functions are looked up before any is called, and are never unloaded.
    unsafe {
        SET_UP.call_once(|| {
            std::mem::forget(napi::setup());
            stay_loaded();
        });
        if done(napi::napi_add_env_cleanup_hook(env, Some(free_jobs), jobs)).is_some() {
            napi::napi_create_function(env, null_mut(), 0, Some(call), jobs, &mut function);
        }
    }
    function
}

unsafe extern "C" fn free_jobs(jobs: *mut c_void) {
    // SAFETY: It was made from a box, and its thread runs no more JavaScript.
    bugs::catch(|| drop(unsafe { Box::from_raw(jobs.cast::<Jobs>()) }));
}

unsafe extern "C" fn call(env: napi_env, info: napi_callback_info) -> napi_value {
    // SAFETY: Node has given us both.
    bugs::catch(|| unsafe { answer(env, info) }).flatten().unwrap_or(null_mut())
}

unsafe fn answer(env: napi_env, info: napi_callback_info) -> Option<napi_value> {
    let (mut count, mut line, mut jobs, mut len) = (1, null_mut(), null_mut(), 0);
    // SAFETY: Each buffer has the room that is stated. Only this thread uses its jobs, and never calls back.
    unsafe {
        done(napi::napi_get_cb_info(env, info, &mut count, &mut line, null_mut(), &mut jobs))?;
        done(napi::napi_get_value_string_utf8(env, line, null_mut(), 0, &mut len))?;
        let mut asked = vec![0u8; len + 1];
        let to = asked.as_mut_ptr().cast();
        done(napi::napi_get_value_string_utf8(env, line, to, asked.len(), &mut len))?;
        let said = (*jobs.cast::<Jobs>()).answer(&asked[..len])?.to_string();
        let (from, len) = (said.as_ptr().cast(), said.len().try_into().ok()?);
        done(napi::napi_create_string_utf8(env, from, len, &mut line)).map(|()| line)
    }
}

fn done(status: napi_status) -> Option<()> {
    (status == napi::Status::napi_ok).then_some(())
}

/// Node unloads an addon with its last worker, but pools of threads outlive a job. On Linux the
/// linker has seen to that.
fn stay_loaded() {
    #[cfg(windows)]
    {
        use windows_sys::Win32::System::LibraryLoader::{
            GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS, GET_MODULE_HANDLE_EX_FLAG_PIN,
            GetModuleHandleExW,
        };
        static WITHIN: u16 = 0;
        let flags = GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN;
        // SAFETY: The address lies within this library, and there is room for the handle.
        unsafe { GetModuleHandleExW(flags, &WITHIN, &mut null_mut()) };
    }
}
