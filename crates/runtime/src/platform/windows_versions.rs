//! Tells one state of one file from every other, without reading it.

#![allow(unsafe_code, reason = "the standard library wraps none of these calls")]

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::windows::fs::MetadataExt;
use std::os::windows::io::AsRawHandle;
use std::ptr;

use patchswarm_trust::Digest;
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, GetFileInformationByHandle,
};
use windows_sys::Win32::System::IO::DeviceIoControl;
use windows_sys::Win32::System::Ioctl::{FSCTL_READ_FILE_USN_DATA, USN_RECORD_V2};

/// Differs for a copy, on this disk or another, and after a write. `None` on FAT, which gives a new
/// file the number of a deleted one, and keeps no change time.
pub fn version_of(file: &File) -> io::Result<Option<Digest>> {
    let (found, mut numbers) = (file.metadata()?, BY_HANDLE_FILE_INFORMATION::default());
    // SAFETY: the structure is the call's own, and outlives it.
    if unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut numbers) } == 0 {
        return Err(io::Error::last_os_error());
    }
    let changed = super::marks_of(file, &found)?.changed.0 as u64;
    let identity = [numbers.dwVolumeSerialNumber, numbers.nFileIndexHigh, numbers.nFileIndexLow];
    let state = [found.len(), found.creation_time(), found.last_write_time(), changed];
    let parts = identity.map(u64::from).into_iter().chain(state).chain([last_change(file)]);
    let bytes: Vec<_> = parts.flat_map(u64::to_le_bytes).collect();
    Ok((changed != 0).then(|| Digest::of(&bytes)))
}

/// Its latest entry in the volume's journal of changes, which unlike a time cannot be put back. It
/// is 0 on a volume that keeps none.
fn last_change(file: &File) -> u64 {
    // Room for the record with the longest name.
    let (mut record, mut returned) = ([0_u64; 80], 0);
    let (output, len) = (record.as_mut_ptr().cast(), size_of_val(&record) as u32);
    // SAFETY: the output has the length that the call is told, and the call ends before it does.
    unsafe {
        DeviceIoControl(
            file.as_raw_handle(),
            FSCTL_READ_FILE_USN_DATA,
            ptr::null(),
            0,
            output,
            len,
            &mut returned,
            ptr::null_mut(),
        );
    }
    record[offset_of!(USN_RECORD_V2, Usn) / 8]
}
