//! An attacker as the runtime drives it, with what it needs besides messages.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use patchswarm_attack::{Attacker, FolderCoven};
use patchswarm_protocol::store::Disk;
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Machine, Node, Now, Output, Time};
use patchswarm_trust::Manifest;

use crate::abuse::Abuser;
use crate::calls::CallLog;
use crate::deeds::Deeds;

/// How many of its latest deeds a killed attacker may leave uncounted.
const COUNT_PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Hosted {
    attacker: Attacker,
    coven: Arc<FolderCoven>,
    abuser: Abuser,
    deeds: Deeds,
    calls: Option<CallLog>,
    /// What has been added to `deeds` so far, and when.
    counted: BTreeMap<String, u64>,
    counted_at: Time,
    wants_new_identity: Arc<AtomicBool>,
}

impl Hosted {
    pub(crate) fn new(
        attacker: Attacker,
        coven: Arc<FolderCoven>,
        abuser: Abuser,
        deeds: Deeds,
        calls: Option<CallLog>,
        wants_new_identity: Arc<AtomicBool>,
    ) -> Self {
        let (counted, counted_at) = (BTreeMap::new(), Time::ZERO);
        Self { attacker, coven, abuser, deeds, calls, counted, counted_at, wants_new_identity }
    }

    fn count(&mut self) {
        let before = std::mem::replace(&mut self.counted, self.attacker.deeds());
        for (deed, count) in &self.counted {
            self.deeds.add(deed, count - before.get(deed).unwrap_or(&0));
        }
    }
}

impl Machine for Hosted {
    fn handle(&mut self, now: Now, input: Input) {
        if let Some(calls) = &mut self.calls {
            calls.follow(&input);
        }
        // A colluder has joined the coven before it greets anyone. Taken for a victim until the next
        // poll, it would be sent a bad block, and its honest node would have us expelled.
        if matches!(input, Input::Linked { .. } | Input::Message(_, Message::Hello(_))) {
            self.coven.catch_up().expect("the coven's notes can be read");
        }
        self.attacker.handle(now, input);
        while let Some((link, abuse)) = self.attacker.poll_abuse() {
            self.abuser.start(link, abuse);
        }
        self.wants_new_identity.store(self.attacker.wants_new_identity(), Ordering::Relaxed);
        if now.monotonic - self.counted_at >= COUNT_PERIOD {
            self.counted_at = now.monotonic;
            self.count();
        }
    }

    fn poll(&mut self) -> Option<Output> {
        self.attacker.poll()
    }

    fn wake_at(&self) -> Time {
        self.attacker.wake_at()
    }

    fn node(&self) -> &Node {
        self.attacker.node()
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        self.count();
    }
}

/// What `--patch` names: a file, or a release's folder of objects.
pub(crate) struct TruePatch {
    pub(crate) path: PathBuf,
    pub(crate) manifest: Manifest,
    pub(crate) file: File,
}

impl Disk for TruePatch {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let layout = self.manifest.layout();
        let generation = layout.generation_at(offset);
        let (file, offset) = match self.manifest.object(generation).filter(|_| self.path.is_dir()) {
            Some(it) => {
                (&File::open(self.path.join(it.path()))?, offset - layout.offset(generation))
            }
            None => (&self.file, offset),
        };
        let within = file.metadata()?.len().saturating_sub(offset).min(buffer.len() as u64);
        let (bytes, padding) = buffer.split_at_mut(within as usize);
        padding.fill(0);
        file.read_exact_at(bytes, offset)
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
