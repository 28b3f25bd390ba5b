//! Tells whether a pak is mapped, on a system where no handle shows it.
//!
//! Windows refuses to shorten a mapped file, and has no other way to ask. So the pak, which lies in
//! the stage by now, loses its last byte for a moment. A note holds that byte meanwhile.

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::reading;
use crate::Error;

const NOTE: &str = "rewrite/last-byte";

/// The pak's listed path, and the offset and value of its last byte.
type LastByte = (String, u64, u8);

pub(super) fn is_mapped(disk: &Disk, path: &str, len: u64) -> Result<bool, Error> {
    let (staged, mut byte) = (disk.staged(path), [0]);
    let Some(offset) = len.checked_sub(1) else { return Ok(false) };
    reading::read_from(&staged, offset, &mut byte).to("read", &staged)?;
    disk.keep::<LastByte>(NOTE, &(path.into(), offset, byte[0]))?;
    match disk.open(&staged, offset).map(drop) {
        Err(error) if error.is_held() => disk.forget(NOTE).map(|()| true),
        shortened => shortened.and_then(|()| put_back_last_byte(disk)).map(|()| false),
    }
}

/// Also after a crash in [`is_mapped`].
pub(super) fn put_back_last_byte(disk: &Disk) -> Result<(), Error> {
    let Some((path, offset, byte)) = disk.recall::<LastByte>(NOTE)? else { return Ok(()) };
    let staged = disk.staged(&path);
    disk.write((&disk.open(&staged, offset.saturating_add(1))?, &staged), offset, &[byte])?;
    disk.sync(&staged)?;
    disk.forget(NOTE)
}
