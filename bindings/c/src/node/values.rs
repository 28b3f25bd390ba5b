//! Values on their way between JSON and C.

use std::ffi::{CStr, CString, c_char};
use std::ptr;

use patchswarm_runtime::Code;
use serde_json::{Value, json};

/// Owns the strings that are lent to C.
#[derive(Default)]
pub(super) struct Strings(Vec<CString>);

impl Strings {
    /// NULL for what is no string, and `None` for one with a zero in it.
    pub(super) fn lend(&mut self, value: &Value) -> Option<*const c_char> {
        let Some(text) = value.as_str() else { return Some(ptr::null()) };
        self.0.push(CString::new(text).ok()?);
        self.0.last().map(|it| it.as_ptr())
    }
}

/// The answer to a call that has just returned `code`.
pub(super) fn outcome(code: Code, value: Value) -> Value {
    // SAFETY: It lasts until this thread's next call.
    let message = unsafe { string(crate::patchswarm_last_error()) };
    json!({ "code": code as u8, "message": message, "value": value })
}

pub(super) unsafe fn string(text: *const c_char) -> Value {
    // SAFETY: The caller promises that it ends in a zero byte.
    unsafe { CStr::from_ptr(text) }.to_string_lossy().into()
}
