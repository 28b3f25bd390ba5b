//! Errors, as a code and a message.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fmt::Display;

use patchswarm_runtime::{Code, without_password};

use crate::bugs;

thread_local! {
    static LAST_MESSAGE: RefCell<CString> = RefCell::default();
}

#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub(crate) code: Code,
    pub(crate) message: String,
}

impl Failure {
    pub(crate) fn new(code: Code, message: impl Display) -> Self {
        Self { code, message: without_password(&message.to_string()) }
    }

    pub(crate) fn usage(message: impl Display) -> Self {
        Self::new(Code::Usage, message)
    }

    pub(crate) fn bug(what: &str) -> Self {
        let advice = "start the launcher again, which keeps what was downloaded, and report this";
        Self::new(Code::Bug, format!("patchswarm has a bug; {advice}: {what}"))
    }
}

impl From<patchswarm_runtime::Error> for Failure {
    fn from(error: patchswarm_runtime::Error) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<patchswarm_update::Error> for Failure {
    fn from(error: patchswarm_update::Error) -> Self {
        Self::new(error.code(), error)
    }
}

/// Runs a call that returns a code, and keeps its message for `patchswarm_last_error`.
pub(crate) fn answer(call: impl FnOnce() -> Result<(), Failure>) -> Code {
    let result = bugs::catch(call).unwrap_or_else(|| Err(Failure::bug("a call panicked")));
    let Failure { code, message } = result.err().unwrap_or(Failure::new(Code::Ok, ""));
    // It is gone if the launcher calls while its thread is ending.
    LAST_MESSAGE.try_with(|last| last.replace(for_c(&message))).ok();
    code
}

pub(crate) fn last_message() -> *const c_char {
    LAST_MESSAGE.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// A message may quote a publisher, whose words may hold a zero byte.
pub(crate) fn for_c(message: &str) -> CString {
    CString::new(message.replace('\0', " ")).unwrap_or_default()
}
