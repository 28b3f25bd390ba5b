//! Here whoever holds a download's lock is taken for one of our processes. On Windows that is so,
//! since the lock is on a file of our own.

use std::path::Path;

#[derive(Debug)]
pub(crate) enum Presence {}

impl Presence {
    pub(crate) fn at(_path: &Path) -> Option<Self> {
        None
    }

    pub(crate) fn is_alone(&self) -> Option<bool> {
        match *self {}
    }

    pub(crate) fn show(&self) {
        match *self {}
    }
}
