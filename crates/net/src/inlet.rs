//! Where sockets and connections hand in what they have read.

use std::sync::{Arc, OnceLock};

use crate::path::Path;

/// One sender's datagrams, end to end: all of the given length, but for the last.
pub(crate) type Run<'a> = (Path, &'a mut [u8], usize);

type Take = dyn Fn(&mut dyn Iterator<Item = Run>) + Send + Sync;

/// Clones lead to the same place. Until that is set, datagrams are dropped.
#[derive(Clone, Default)]
pub(crate) struct Inlet(Arc<OnceLock<Box<Take>>>);

impl Inlet {
    pub(crate) fn lead_to(
        &self,
        take: impl Fn(&mut dyn Iterator<Item = Run>) + Send + Sync + 'static,
    ) {
        self.0.get_or_init(|| Box::new(take));
    }

    pub(crate) fn take(&self, from: &Path, datagrams: &mut [u8], each_len: usize) {
        self.take_all([(from.clone(), datagrams, each_len)].into_iter());
    }

    /// Takes all that one system call has read.
    pub(crate) fn take_all<'a>(&self, runs: impl Iterator<Item = Run<'a>>) {
        if let Some(take) = self.0.get() {
            take(&mut runs.filter(|&(.., each_len)| each_len > 0));
        }
    }
}
