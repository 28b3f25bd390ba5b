//! Only Linux maps the files that it serves. On Windows a mapping would lock the file.

use std::fs::File;

pub(crate) enum Mapping {}

pub(crate) fn allow_mappings() {}

impl Mapping {
    pub(crate) fn new(_file: &File, _offset: u64, _len: usize) -> Option<Self> {
        None
    }

    pub(crate) fn read(&self, _reader: &mut dyn FnMut(&[u8])) {
        match *self {}
    }
}
