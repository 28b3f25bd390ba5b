//! Moving blocks: what we hold, what we ask for, what we serve, and the gates in between.
//!
//! # What a player requests
//!
//! It finishes the generations that it has started, and then starts those that are rarest among its
//! neighbours. Near the end it moves requests from slow senders to fast ones. A neighbour may owe a few
//! blocks, plus as many as it has lately delivered, so fast links get deep pipelines and a stranger can waste
//! little. A neighbour that does not deliver is in arrears, and all those together get only half of the
//! memory for requests. A relayed link is asked only while direct ones bring too little.
//!
//! A player decodes unchecked blocks, and goes by the hash, when timestamps have stopped or a block has
//! waited for several intervals, and in the cases of [`shortcuts`]. After a wrong hash it refetches from one
//! holder at a time, origins first and new links last.
//!
//! # Whom a peer serves
//!
//! Shares of a full uplink follow each player's [`lag`]. An origin that is repairing its copy goes first,
//! since it cannot tag what it lacks. Served last are those on probation, those who take far more than they
//! give, and those who have had more than the whole patch. After a `Cancel` a sender mixes small batches for
//! that link, so that cancelling large requests wastes little of its work.

mod allotment;
mod announce;
mod backup;
mod carrier;
mod download;
mod first_copy;
mod gate;
mod household;
mod import;
mod inventory;
pub mod lag;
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
pub(crate) use plea::Plea;
pub use upload::BUSY_LINKS;
pub(crate) use upload::Upload;

/// The rank of a whole generation.
pub(crate) const FULL: u8 = patchswarm_coding::GENERATION_BLOCKS as u8;

/// A block that nobody asked for is kept only while there are fewer spares than this.
const SPARES_MAX: usize = 3 * FULL as usize;

/// A mix reads its whole generation however few blocks it makes. So even on a slow link, this many
/// are asked for and mixed at once, while there is time and memory for them.
const BATCH_WANTED: u32 = 8;

/// Memory for blocks that are asked for, being written, or kept only to be judged.
const BUDGET_MIB: usize = 32;

/// Room besides, for blocks that are on fast and long paths. It fills 10 Gbit/s over 70 ms.
const PATHS_MIB: usize = 80;
