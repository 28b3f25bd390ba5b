//! The library is its own Node addon, with one function that takes a line of JSON and returns another.
//! Given a function instead, it calls that whenever there is an event to read.
//!
//! A worker may be terminated at any moment, after which Node's functions fail, and throwing is fatal.
//! So nothing here throws, and a job belongs to its worker from within the call that starts it.

mod games;
mod jobs;
mod values;
mod wake;

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::{Arc, Once};

use napi_sys::{self as napi, napi_callback_info, napi_env, napi_status, napi_value};
use serde_json::Value;

use self::games::Games;
use self::jobs::Jobs;
use self::wake::Waker;
use crate::bugs;
use crate::work::Work;

/// What one of Node's threads owns.
#[derive(Default)]
struct Addon {
    jobs: Jobs,
    games: Games,
    waker: Arc<Waker>,
}

impl Addon {
    /// The line has a function's name, the number of a job or a game, and two arguments. `None` if it is malformed.
    fn answer(&mut self, line: &[u8]) -> Option<Value> {
        let (name, id, first, second): (String, u64, Value, Value) =
            serde_json::from_slice(line).ok()?;
        let waker = self.waker.clone();
        let wake = Arc::new(move || waker.wake());
        match name.as_str() {
            "open" => self.games.open(id, &first, wake),
            "get" => self.jobs.start(Work::Get, id, &first, wake),
            "update" => self.jobs.start(Work::Update, id, &first, wake),
            "fetch" => self.jobs.start(Work::Fetch, id, &first, wake),
            "status" => self.jobs.start(Work::Status, id, &first, wake),
            name if name.starts_with("game_") => self.games.answer(name, id, [&first, &second]),
            name => self.jobs.answer(name, id, [&first, &second]),
        }
    }
}

impl Drop for Addon {
    fn drop(&mut self) {
        self.waker.clear();
    }
}

/// Node calls this in each thread that loads the library, and exports what it returns.
#[unsafe(no_mangle)]
unsafe extern "C" fn napi_register_module_v1(env: napi_env, _exports: napi_value) -> napi_value {
    static SET_UP: Once = Once::new();
    let (addon, mut function) = (Box::into_raw(Box::<Addon>::default()).cast(), null_mut());
    // SAFETY: `env` is Node's own. Its functions are looked up before any is called, and are never unloaded.
    unsafe {
        SET_UP.call_once(|| {
            std::mem::forget(napi::setup());
            stay_loaded();
        });
        if done(napi::napi_add_env_cleanup_hook(env, Some(free_addon), addon)).is_some() {
            napi::napi_create_function(env, null_mut(), 0, Some(call), addon, &mut function);
        }
    }
    function
}

unsafe extern "C" fn free_addon(addon: *mut c_void) {
    // SAFETY: It was made from a box, and its thread runs no more JavaScript.
    bugs::catch(|| drop(unsafe { Box::from_raw(addon.cast::<Addon>()) }));
}

unsafe extern "C" fn call(env: napi_env, info: napi_callback_info) -> napi_value {
    // SAFETY: Node has given us both.
    bugs::catch(|| unsafe { answer(env, info) }).flatten().unwrap_or(null_mut())
}

unsafe fn answer(env: napi_env, info: napi_callback_info) -> Option<napi_value> {
    let (mut count, mut line, mut addon, mut len) = (1, null_mut(), null_mut(), 0);
    // SAFETY: Each buffer has the room that is stated. Only this thread uses its addon, and never calls back.
    unsafe {
        done(napi::napi_get_cb_info(env, info, &mut count, &mut line, null_mut(), &mut addon))?;
        let (addon, mut kind) = (&mut *addon.cast::<Addon>(), 0);
        done(napi::napi_typeof(env, line, &mut kind))?;
        if kind == napi::ValueType::napi_function {
            return addon.waker.set(env, line).map(|()| line);
        }
        done(napi::napi_get_value_string_utf8(env, line, null_mut(), 0, &mut len))?;
        let mut asked = vec![0u8; len + 1];
        let to = asked.as_mut_ptr().cast();
        done(napi::napi_get_value_string_utf8(env, line, to, asked.len(), &mut len))?;
        let said = addon.answer(&asked[..len])?.to_string();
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
