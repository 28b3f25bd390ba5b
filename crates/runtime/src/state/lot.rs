//! An install's own lot in every rollout. It is noted with its [home](super::home), so that a copy draws another.

use std::io;
use std::path::Path;

use super::home::Home;
use crate::files::{self, FileContext, Place, Readers};
use crate::{Error, platform};

const LOT: &str = "lot";

/// The lot that this state folder has, wherever it was drawn.
pub fn lot_in(state: &Path) -> Result<Option<[u8; 16]>, Error> {
    Ok(read(&Place::named_folder(state))?.first_chunk().copied())
}

/// That lot if it was drawn elsewhere, so that the folder has been moved or is a copy.
pub fn inherited_lot_in(state: &Path) -> Result<Option<[u8; 16]>, Error> {
    inherited(&Place::named_folder(state))
}

fn inherited(state: &Place) -> Result<Option<[u8; 16]>, Error> {
    let noted = read(state)?;
    let Some((lot, drawn_at)) = noted.split_first_chunk() else { return Ok(None) };
    let is_here =
        Home::from_bytes(drawn_at).zip(Home::of(state)).is_some_and(|(was, is)| was.may_be(&is));
    Ok((!is_here).then_some(*lot))
}

/// Keeps this lot for the folder as it is now. An inherited one stays inherited. Only for whoever holds the install's lock.
pub fn keep_lot(state: &Place, lot: [u8; 16]) -> Result<(), Error> {
    let note = || Home::of(state).map(|home| [&lot[..], &home.to_bytes()].concat());
    if note() == Some(read(state)?) || inherited(state)? == Some(lot) {
        return Ok(());
    }
    let folder = files::create_own_folder(state.clone())?;
    let note = note().ok_or(io::Error::from(io::ErrorKind::NotFound)).to("read", state)?;
    files::write_durably(folder.join(LOT), &note, Readers::Anyone)
}

/// Empty if it is absent, or the disk has lost it.
fn read(state: &Place) -> Result<Vec<u8>, Error> {
    let path = state.join(LOT);
    match files::persistently(|| files::read_own(&path)) {
        Err(error) if platform::is_unreadable(&error) => Ok(Vec::new()),
        read => Ok(read.to("read", &path)?.unwrap_or_default()),
    }
}
