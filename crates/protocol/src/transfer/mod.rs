//! Moving blocks: what we hold, what we ask for, what we serve, and the gates in between.

mod allotment;
mod announce;
mod backup;
mod carrier;
mod download;
mod first_copy;
mod gate;
mod hash_gate;
mod household;
mod import;
mod inventory;
pub mod lag;
mod leftovers;
mod mac_gate;
mod meter;
mod overdue;
pub mod pace;
mod partial;
mod picker;
mod plea;
mod ranks;
mod recent;
mod shares;
mod shelf;
mod shortcuts;
mod supplier;
mod tripwires;
mod upload;
mod warm;

pub(crate) use announce::Announcer;
pub(crate) use backup::Backup;
pub(crate) use carrier::Carrier;
pub(crate) use download::Download;
pub(crate) use gate::{Consequence, Gate, Sender};
pub(crate) use inventory::{Inventory, Wish};
pub(crate) use plea::{Plea, WANTED_MAX};
pub use upload::BUSY_LINKS;
pub(crate) use upload::Upload;
pub(crate) use warm::WARM_MAX;

/// The rank of a whole generation.
pub(crate) const FULL: u8 = patchswarm_coding::GENERATION_BLOCKS as u8;

/// A mix reads its whole generation however few blocks it makes. So even on a slow link, this many
/// are asked for and mixed at once, while there is time and memory for them.
const BATCH_WANTED: u32 = 8;

/// Memory for blocks that are asked for, being written, or kept only to be judged.
const BUDGET_MIB: usize = 32;

/// Room besides, for blocks that are on fast and long paths. It fills 10 Gbit/s over 70 ms.
const PATHS_MIB: usize = 80;
