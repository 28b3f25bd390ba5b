//! Reads the body of a `patchswarm ledger 1`, which stores, servers and installs may hold for ever.
//!
//! The ledger keeps its bytes, and so its id and signatures. The game's next change is signed in today's format.
//! The types here must never change.

use serde::Deserialize;

use super::channel::{ChannelState, Imported};
use super::entries::{Entries, OpenPush};
use super::error::LedgerError;
use super::history::History;
use super::reader::Reader;
use super::releases::{Releases, WayBack};
use super::signed::Body;
use super::table::Table;
use crate::PatchId;

pub(super) const FILE_LABEL: &[u8] = b"patchswarm ledger 1\n";

#[derive(Clone, Deserialize)]
struct Channel {
    live: Option<PatchId>,
    next: Option<PatchId>,
    percent: u8,
    way_back: Option<WayBack>,
    earlier: Vec<PatchId>,
    former: Vec<PatchId>,
    highest_rank: u64,
    promoted_ms: u64,
    promotions: u64,
    valid_ms: Option<u64>,
    site: Option<[u8; 8]>,
    imported: Option<Imported>,
}

#[derive(Clone, Deserialize)]
struct Push {
    version: String,
    base: Option<PatchId>,
    began_ms: u64,
}

pub(super) fn read_body(reader: &mut Reader) -> Result<Body, LedgerError> {
    let (game, keys, change) = reader.value()?;
    let (history, withdrawals) = (History::read(reader)?, reader.value()?);
    let (channels, releases) = (reader.value::<Table<_, Channel>>()?, Releases::read(reader)?);
    let (servers, deadlines, unlocks) = reader.value()?;
    let pushes = reader.value::<Table<_, Push>>()?;
    let (signer, signed_ms) = reader.value()?;
    let (channels, pushes) = (channels.map(Channel::converted), pushes.map(Push::converted));
    let entries = Entries { channels, releases, servers, deadlines, unlocks, pushes };
    let (withdrawn_builds, earlier_dates) = Default::default();
    Ok(Body {
        game,
        keys,
        change,
        history,
        withdrawals,
        withdrawn_builds,
        entries,
        earlier_dates,
        signer,
        signed_ms,
    })
}

impl Channel {
    fn converted(self) -> ChannelState {
        ChannelState {
            live: self.live,
            next: self.next,
            percent: self.percent,
            ways_back: Vec::from_iter(self.way_back),
            earlier: self.earlier,
            former: self.former,
            highest_rank: self.highest_rank,
            promoted_ms: self.promoted_ms,
            promotions: self.promotions,
            valid_ms: self.valid_ms,
            site: self.site,
            imported: self.imported,
        }
    }
}

impl Push {
    fn converted(self) -> OpenPush {
        OpenPush { version: self.version, base: self.base, began_ms: self.began_ms }
    }
}
