//! Where sockets and connections hand in what they have read.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use crate::path::Path;

/// One sender's datagrams, end to end.
pub(crate) struct Run<'a> {
    pub(crate) from: Path,
    pub(crate) datagrams: &'a mut [u8],
    /// The length of each, but for the last.
    pub(crate) each_len: usize,
    /// Whether a router has marked them with ECN. The system joins only datagrams that agree in that.
    pub(crate) is_marked: bool,
    /// When the system had them, if it says.
    pub(crate) arrived: Option<Instant>,
}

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

    /// For a connection. The side thread reads it soon enough to date its datagrams.
    pub(crate) fn take(&self, from: &Path, datagrams: &mut [u8], each_len: usize) {
        self.take_all(
            [Run {
                from: from.clone(),
                datagrams,
                each_len,
                is_marked: false,
                arrived: Some(Instant::now()),
            }]
            .into_iter(),
        );
    }

    /// Takes all that one system call has read.
    pub(crate) fn take_all<'a>(&self, runs: impl Iterator<Item = Run<'a>>) {
        if let Some(take) = self.0.get() {
            take(&mut runs.filter(|run| run.each_len > 0));
        }
    }
}
