//! Everything that differs between operating systems.

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
pub(crate) use unix::*;
#[cfg(unix)]
pub use unix::{is_executable, set_executable};
#[cfg(windows)]
pub(crate) use windows::*;
#[cfg(windows)]
pub use windows::{is_executable, set_executable};
