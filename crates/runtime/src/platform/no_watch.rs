//! Only Linux is asked whose writes a file has had. `watch.rs` says what each function is for.

#![allow(missing_docs, reason = "watch.rs has them")]

use std::fs::File;
use std::path::Path;

pub(crate) fn allow_watches() {}

pub enum Watch {}

impl Watch {
    pub fn new() -> Option<Self> {
        None
    }

    pub fn add(&mut self, _: &File, _: &Path) -> Option<()> {
        match *self {}
    }

    pub fn is_disturbed(&mut self) -> bool {
        match *self {}
    }

    pub fn vouches(self) -> bool {
        match self {}
    }
}
