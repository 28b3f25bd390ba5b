//! Asks Linux which of a file's blocks another file or a snapshot shares. See `linux/fiemap.h`.

use std::fs::File;
use std::os::fd::AsRawFd;

/// Its size is that of a [`Map`] with no extents.
const FS_IOC_FIEMAP: libc::Ioctl = libc::_IOWR::<[u64; 4]>(b'f' as u32, 11);
const SHARED: u32 = 0x2000;
const EXTENTS_PER_CALL: usize = 32;

#[repr(C)]
#[derive(Default)]
struct Map {
    start: u64,
    len: u64,
    flags: u32,
    filled: u32,
    capacity: u32,
    reserved: u32,
    extents: [Extent; EXTENTS_PER_CALL],
}

#[repr(C)]
#[derive(Default)]
struct Extent {
    start: u64,
    physical: u64,
    len: u64,
    reserved: [u64; 2],
    flags: u32,
    padding: [u32; 3],
}

/// Zero on a file system that does not tell.
#[allow(unsafe_code, reason = "neither the standard library nor rustix wraps FIEMAP")]
pub(crate) fn bytes_shared(file: &File) -> u64 {
    let (mut start, mut shared) = (0, 0);
    loop {
        let capacity = EXTENTS_PER_CALL as u32;
        let mut map = Map { start, len: u64::MAX - start, capacity, ..Map::default() };
        // SAFETY: `map` has the kernel's layout, and room for as many extents as it says.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, &raw mut map) } != 0 {
            return shared;
        }
        let extents = || map.extents.iter().take(map.filled as usize);
        shared += extents().filter(|it| it.flags & SHARED != 0).map(|it| it.len).sum::<u64>();
        match extents().map(|it| it.start.saturating_add(it.len)).max() {
            Some(end) if end > start => start = end,
            _ => return shared,
        }
    }
}
