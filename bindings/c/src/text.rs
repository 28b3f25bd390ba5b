//! Strings, to and from C.

use std::ffi::{CStr, c_char};

use crate::failure::Failure;

/// NULL means that it is left out. An empty string is a mistake, such as a key that failed to load.
///
/// # Safety
///
/// `text` must be NULL, or end in a zero byte.
pub(crate) unsafe fn optional(name: &str, text: *const c_char) -> Result<Option<String>, Failure> {
    if text.is_null() {
        return Ok(None);
    }
    // SAFETY: The caller promises it.
    match unsafe { CStr::from_ptr(text) }.to_str() {
        Ok("") => Err(Failure::usage(format!("`{name}` is empty; give NULL to leave it out"))),
        Ok(text) => Ok(Some(text.into())),
        Err(_) => Err(Failure::usage(format!("`{name}` is not UTF-8"))),
    }
}

/// # Safety
///
/// As for [`optional`].
pub(crate) unsafe fn required(name: &str, text: *const c_char) -> Result<String, Failure> {
    // SAFETY: The caller promises the same.
    unsafe { optional(name, text) }?.ok_or_else(|| Failure::usage(format!("`{name}` is missing")))
}

/// For text that the library judges later, and so must not be refused here.
///
/// # Safety
///
/// As for [`optional`].
pub(crate) unsafe fn lossy(text: *const c_char) -> Option<String> {
    // SAFETY: The caller promises it.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into())
}

/// As many whole characters as fit before a zero byte.
pub(crate) fn to_array<const N: usize>(text: &str) -> [c_char; N] {
    let kept = &text.as_bytes()[..text.floor_char_boundary(N - 1)];
    std::array::from_fn(|at| kept.get(at).map_or(0, |&byte| byte as c_char))
}
