//! Tells whether a pak is mapped, on a system where no handle shows it.
//!
//! Windows refuses to shorten a mapped file, and has no other way to ask. So the pak, which has left
//! its path by now, loses its last byte for a moment. A note holds that byte meanwhile.

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::reading::{self, Patience, is_present};
use crate::Error;
use crate::format::is_listable;

const NOTE: &str = "rewrite/last-byte";

/// The pak's listed path, and the offset and value of its last byte.
type LastByte = (String, u64, u8);

/// The pak lies unjudged, under a name that is synced, and has just proved to be the game's.
pub(super) fn is_mapped(disk: &Disk, path: &str, len: u64) -> Result<bool, Error> {
    let (pak, mut byte) = (disk.unjudged(path), [0]);
    let Some(offset) = len.checked_sub(1) else { return Ok(false) };
    let read = || reading::read_from(&disk.place(&pak), offset, &mut byte);
    Patience::default().insist(read).to("read", &pak)?;
    disk.keep::<LastByte>(NOTE, &(path.into(), offset, byte[0]))?;
    match disk.open(&pak, offset).map(drop) {
        Err(error) if error.is_held() => disk.forget(NOTE).map(|()| true),
        shortened => shortened.and_then(|()| put_back_last_byte(disk)).map(|()| false),
    }
}

/// Also after a crash in [`is_mapped`].
pub(super) fn put_back_last_byte(disk: &Disk) -> Result<(), Error> {
    let note = disk.recall_vital::<LastByte>(NOTE)?.filter(|(path, ..)| is_listable(path));
    let Some((path, offset, byte)) = note else { return Ok(()) };
    let pak = disk.unjudged(&path);
    if is_present(&pak)? {
        disk.write((&disk.open(&pak, offset.saturating_add(1))?, &pak), offset, &[byte])?;
        disk.sync(&pak)?;
    }
    disk.forget(NOTE)
}
