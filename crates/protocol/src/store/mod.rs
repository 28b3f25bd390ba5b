//! Everything that touches payloads: too slow for the thread that answers the network.
//!
//! A node asks for [`Job`]s and a driver runs them on a [`Store`], on as many threads and in
//! whatever order it likes. A generation's blocks wait in the very bytes of the file that the
//! generation will occupy, one to a slot, and are decoded in place.

mod audit;
mod backup;
mod buffers;
mod check;
mod copies;
mod homes;
mod job;
mod leftovers;
mod mix;
mod page_file;
mod recent;
mod screen;
mod sealed;
mod solve;
mod source;
mod source_tags;

use std::io;
use std::sync::{Arc, OnceLock};

use patchswarm_trust::{Catalogue, Identity, Manifest, PrivateMac, VerifiedBatches};
use rand::CryptoRng;

use self::buffers::{Buffer, Pool};
use self::copies::Overlaid;
use self::homes::Homes;
use self::recent::Budget;
use self::source_tags::SourceTags;
pub(crate) use audit::{Recipe, Refuted, Subject};
pub(crate) use backup::BackedUp;
pub(crate) use check::{Checked, Finding, Trial};
pub use homes::Home;
pub(crate) use job::{Done, Source, Task};
pub use job::{Job, Outcome};
pub(crate) use leftovers::Leftover;
pub use leftovers::{LABEL_LEN, end_of_labels, label_bytes};
pub(crate) use mix::{Inputs, Mixed, Order};
pub(crate) use page_file::SLOT_PAGES;
pub(crate) use screen::Screening;
pub(crate) use sealed::{Arrived, Cover, Held, Nonce, Place, Sealed, Serials};
pub(crate) use solve::{Haste, Solved};
pub(crate) use source::Judgement;

/// The peer's one copy of the patch. It is not trusted: it may rot or roll back at any time.
pub trait Disk: Send + Sync {
    /// Fills `buffer`, with zeros for what was never written or lies past the end.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes `bytes`. The last generation's slots may reach up to 2 KiB past the patch's end.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// May show `attempt` a whole generation where it lies, with no copy. Those bytes may be wrong, and
    /// may change while they are read, so `attempt` checks what it has made and says whether it passed.
    fn try_in_place(&self, _offset: u64, _len: usize, _attempt: &mut dyn FnMut(&[u8]) -> bool) {}

    /// A hint that this range, and no more, is about to be read. Returns how many of its bytes
    /// have to come from the device and not from a cache, as far as that is known.
    fn fetch(&self, _offset: u64, _len: usize) -> usize {
        0
    }

    /// A hint that this range now holds its final bytes, and may as well be written back.
    fn settle(&self, _offset: u64, _len: usize) {}
}

/// Runs jobs. Shared by all of a peer's worker threads.
pub struct Store {
    manifest: Arc<Manifest>,
    identity: Identity,
    disk: Overlaid,
    recent: Budget,
    page_file: OnceLock<Arc<dyn Disk>>,

    /// Never leaves this process, so what passes under it needs no delay and no stamp.
    private: PrivateMac,
    source_tags: Arc<SourceTags>,
    batches: VerifiedBatches,
    pool: Arc<Pool>,
}

/// One worker thread's buffers, kept between jobs.
#[derive(Default)]
pub struct Scratch {
    /// Small enough to stay in the processor's cache between the read and the kernel.
    tile: Buffer,
}

impl Store {
    /// A store with a new private key, so nothing from an earlier run counts as checked.
    pub fn new(
        manifest: Arc<Manifest>,
        identity: Identity,
        disk: Arc<dyn Disk>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let private = PrivateMac::new(&manifest, rng);
        let disk = Overlaid::new(Homes::new(&Catalogue::new(&manifest), disk));
        Self {
            manifest,
            identity,
            disk,
            recent: Budget::default(),
            page_file: OnceLock::new(),
            private,
            source_tags: Arc::default(),
            batches: VerifiedBatches::default(),
            pool: Arc::default(),
        }
    }

    /// Keeps up to so many `bytes` of the blocks that await a key in memory too, which saves reading them back.
    pub fn with_recent_blocks(mut self, bytes: usize) -> Self {
        self.recent = Budget::new(bytes);
        self
    }

    fn slot_offset(&self, generation: u32, slot: u8) -> u64 {
        let layout = self.manifest.layout();
        layout.offset(generation) + u64::from(slot) * layout.block_len_of(generation) as u64
    }
}
