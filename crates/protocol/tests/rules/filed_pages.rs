//! An origin of a large patch keeps the pages of far keys in a file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::store::Disk;
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{PageId, Terms};

use crate::TAKER;
use crate::rig::{Launch, MemoryDisk, Rig};

/// With keys this close, 64 MiB is read as often as 30 GB is with the usual ones, and is tagged as far ahead.
const INTERVAL: Duration = Duration::from_millis(10);
const KEYS: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Full,
    Rot,
    /// A slot keeps the pages that it was first given.
    LostWrites,
}

struct PageFile {
    disk: MemoryDisk,
    fault: Fault,
    /// Slots that were written, and the end of the furthest.
    writes: AtomicUsize,
    len: AtomicUsize,
}

impl Disk for PageFile {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(offset, buffer)?;
        buffer[1000] ^= u8::from(self.fault == Fault::Rot);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writes.fetch_add(1, Relaxed);
        let end = offset as usize + bytes.len();
        match (self.fault, self.len.fetch_max(end, Relaxed) >= end) {
            (Fault::Full, _) => Err(io::ErrorKind::StorageFull.into()),
            (Fault::LostWrites, true) => Ok(()),
            _ => self.disk.write(offset, bytes),
        }
    }
}

/// Asks for two generations' pages under every key, and fails unless the right ones come at once.
fn serve_with(launch: &Launch, fault: Fault) -> Arc<PageFile> {
    let (disk, (writes, len)) = (MemoryDisk::holding(&[]), Default::default());
    let file = Arc::new(PageFile { disk, fault, writes, len });
    let mut rig = Rig::new(launch, Role::Origin);
    rig.store.set_page_file(file.clone());
    rig.link(TAKER);
    for key in 0..KEYS {
        let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 2);
        rig.holds_jobs = key > 0;
        rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0, 1] });
        let pages = rig.take(TAKER, |message| match message {
            Message::Pages(pages) => Some(pages.clone()),
            _ => None,
        });
        let ids = pages.concat().into_iter().map(|it| it.verify(&launch.manifest).unwrap().id());
        let wanted = [0, 1].map(|generation| PageId { chain, index, generation });
        assert_eq!(Vec::from_iter(ids), wanted, "{fault:?}, key {key}");
        rig.holds_jobs = false;
        rig.finish_jobs();
        rig.wait(INTERVAL / 2);
    }
    file
}

fn launch_of(size: usize) -> Launch {
    let launch = Launch::new(size, 4096, false);
    let terms = Terms { key_interval: INTERVAL, ..launch.manifest.terms().clone() };
    launch.under(terms)
}

#[test]
fn most_pages_of_a_large_patch_wait_in_a_file_whose_faults_cost_no_page() {
    let launch = launch_of(64 << 20);
    let file = serve_with(&launch, Fault::None);
    assert!(file.writes.load(Relaxed) * 7 > 2 * KEYS * 3 / 4, "most pages stayed in memory");
    assert!(file.len.load(Relaxed) <= 24 * 4096, "slots are not used again");
    for fault in [Fault::Full, Fault::Rot, Fault::LostWrites] {
        assert!(serve_with(&launch, fault).writes.load(Relaxed) > 0);
    }
}

#[test]
fn a_small_patch_has_no_page_file() {
    assert_eq!(serve_with(&launch_of(1 << 20), Fault::None).writes.load(Relaxed), 0);
}
