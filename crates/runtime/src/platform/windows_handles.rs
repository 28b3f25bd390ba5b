//! The calls of Windows that start from an open folder or file, and not from a path.

#![allow(unsafe_code, reason = "the standard library wraps none of these calls")]

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::offset_of;
use std::os::windows::ffi::{OsStrExt, OsStringExt};
use std::os::windows::io::{AsRawHandle, FromRawHandle};
use std::path::PathBuf;
use std::ptr;

use windows_sys::Wdk::Foundation::OBJECT_ATTRIBUTES;
use windows_sys::Wdk::Storage::FileSystem::{
    FILE_DISPOSITION_DELETE, FILE_DISPOSITION_FORCE_IMAGE_SECTION_CHECK,
    FILE_DISPOSITION_IGNORE_READONLY_ATTRIBUTE, FILE_DISPOSITION_POSIX_SEMANTICS,
    FILE_INFORMATION_CLASS, FILE_OPEN_REPARSE_POINT, FILE_RENAME_INFORMATION,
    FILE_RENAME_POSIX_SEMANTICS, FILE_RENAME_REPLACE_IF_EXISTS, FILE_SYNCHRONOUS_IO_NONALERT,
    FileDispositionInformation, FileDispositionInformationEx, FileRenameInformation,
    FileRenameInformationEx, NtCreateFile, NtSetInformationFile,
};
use windows_sys::Win32::Foundation::{
    ERROR_INVALID_PARAMETER, ERROR_NO_MORE_FILES, NTSTATUS, OBJ_CASE_INSENSITIVE, OBJ_DONT_REPARSE,
    RtlNtStatusToDosError, UNICODE_STRING,
};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_ATTRIBUTE_NORMAL, FILE_ID_BOTH_DIR_INFO, FILE_READ_ATTRIBUTES, FileIdBothDirectoryInfo,
    GetFileInformationByHandleEx, GetFinalPathNameByHandleW, SYNCHRONIZE,
};
use windows_sys::Win32::System::IO::IO_STATUS_BLOCK;

/// The system's own limits, in units of UTF-16.
const NAME_LEN_MAX: usize = 255;
const PATH_LEN_MAX: usize = 1 << 15;

/// A folder is listed in parts of this many bytes.
const LISTING_LEN: usize = 16 << 10;

/// The arguments of `NtCreateFile` that vary.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    pub(super) access: u32,
    pub(super) sharing: u32,
    pub(super) disposition: u32,
    pub(super) options: u32,
}

/// `FILE_RENAME_INFORMATION`, with room for a name of `N` units.
#[repr(C)]
struct Renaming<const N: usize> {
    flags: u32,
    folder: usize,
    name_len: u32,
    name: [u16; N],
}

const _: () =
    assert!(offset_of!(Renaming<1>, name) == offset_of!(FILE_RENAME_INFORMATION, FileName));

/// Follows no link. It fails on one, or else opens the link itself.
pub(super) fn open(folder: &File, name: &OsStr, opening: Opening) -> io::Result<File> {
    match open_as(folder, name, opening, OBJ_DONT_REPARSE) {
        // The first builds of Windows 10 lack that.
        Err(error) if error.raw_os_error() == Some(ERROR_INVALID_PARAMETER as i32) => {
            let options = opening.options | FILE_OPEN_REPARSE_POINT;
            open_as(folder, name, Opening { options, ..opening }, 0)
        }
        opened => opened,
    }
}

fn open_as(folder: &File, name: &OsStr, opening: Opening, flags: u32) -> io::Result<File> {
    let (mut name, len) = wide::<{ NAME_LEN_MAX + 1 }>(name)?;
    let name = UNICODE_STRING { Length: len, MaximumLength: len, Buffer: name.as_mut_ptr() };
    let object = OBJECT_ATTRIBUTES {
        Length: size_of::<OBJECT_ATTRIBUTES>() as u32,
        RootDirectory: folder.as_raw_handle(),
        ObjectName: &name,
        Attributes: OBJ_CASE_INSENSITIVE | flags,
        ..Default::default()
    };
    let (mut handle, mut outcome) = (ptr::null_mut(), IO_STATUS_BLOCK::default());
    // SAFETY: all that is pointed to outlives the call, and a handle that it gives is ours alone.
    unsafe {
        check(NtCreateFile(
            &mut handle,
            opening.access | FILE_READ_ATTRIBUTES | SYNCHRONIZE,
            &object,
            &mut outcome,
            ptr::null(),
            FILE_ATTRIBUTE_NORMAL,
            opening.sharing,
            opening.disposition,
            opening.options | FILE_SYNCHRONOUS_IO_NONALERT,
            ptr::null(),
            0,
        ))?;
        Ok(File::from_raw_handle(handle))
    }
}

/// `file` is open with the right to delete it.
pub(super) fn rename(file: &File, folder: &File, name: &OsStr, replaces: bool) -> io::Result<()> {
    match rename_to::<{ NAME_LEN_MAX + 1 }>(file, folder.as_raw_handle() as usize, name, replaces) {
        // MS-FSCC, FileRenameInformation: over a network the folder's handle must be zero, and the name a whole path.
        Err(error) if error.raw_os_error() == Some(ERROR_INVALID_PARAMETER as i32) => {
            let mut path = Vec::from_iter(path_of(folder)?.join(name).as_os_str().encode_wide());
            // The kernel spells `\\?\` as `\??\`.
            path[1] = b'?'.into();
            rename_to::<PATH_LEN_MAX>(file, 0, &OsString::from_wide(&path), replaces)
        }
        renamed => renamed,
    }
}

fn rename_to<const N: usize>(
    file: &File,
    folder: usize,
    name: &OsStr,
    replaces: bool,
) -> io::Result<()> {
    let (name, len) = wide::<N>(name)?;
    let flags = if replaces { FILE_RENAME_REPLACE_IF_EXISTS } else { 0 };
    let mut renaming = Renaming { flags, folder, name_len: len.into(), name };
    // SAFETY: both classes take this structure. The older reads only the first byte of the flags.
    unsafe {
        set(file, FileRenameInformation, &renaming).or_else(|error| {
            if !replaces {
                return Err(error);
            }
            // This replaces even a file that somebody is reading, but FAT and older systems lack it.
            renaming.flags |= FILE_RENAME_POSIX_SEMANTICS;
            set(file, FileRenameInformationEx, &renaming).or(Err(error))
        })
    }
}

/// `file` is open with the right to. On FAT and older systems its name stays until nobody has it open.
pub(super) fn delete(file: &File) -> io::Result<()> {
    let at_once = FILE_DISPOSITION_DELETE
        | FILE_DISPOSITION_POSIX_SEMANTICS
        | FILE_DISPOSITION_FORCE_IMAGE_SECTION_CHECK
        | FILE_DISPOSITION_IGNORE_READONLY_ATTRIBUTE;
    // SAFETY: the one class takes 32 bits of flags, and the other one byte.
    unsafe {
        set(file, FileDispositionInformationEx, &at_once)
            .or_else(|_| set(file, FileDispositionInformation, &true))
    }
}

/// `folder` has just been opened to be listed.
pub(super) fn names_in(folder: &File) -> io::Result<Vec<OsString>> {
    let (mut names, mut buffer) = (Vec::new(), vec![0_u64; LISTING_LEN / 8]);
    loop {
        let (handle, to) = (folder.as_raw_handle(), buffer.as_mut_ptr().cast());
        // SAFETY: the buffer is aligned, has the length that the call is told, and outlives it.
        let listed = unsafe {
            GetFileInformationByHandleEx(handle, FileIdBothDirectoryInfo, to, LISTING_LEN as u32)
        };
        if listed == 0 {
            let error = io::Error::last_os_error();
            let is_done = error.raw_os_error() == Some(ERROR_NO_MORE_FILES as i32);
            return if is_done { Ok(names) } else { Err(error) };
        }
        let bytes: Vec<u8> = buffer.iter().flat_map(|word| word.to_le_bytes()).collect();
        let listed = read_listing(&bytes).ok_or(ErrorKind::InvalidData)?;
        names.extend(listed.into_iter().filter(|name| name != "." && name != ".."));
    }
}

/// A chain of `FILE_ID_BOTH_DIR_INFO`.
fn read_listing(mut entry: &[u8]) -> Option<Vec<OsString>> {
    let mut names = Vec::new();
    loop {
        let number = |at| Some(u32::from_le_bytes(*entry.get(at..)?.first_chunk()?) as usize);
        let len = number(offset_of!(FILE_ID_BOTH_DIR_INFO, FileNameLength))?;
        let name = entry.get(offset_of!(FILE_ID_BOTH_DIR_INFO, FileName)..)?.get(..len)?;
        let name: Vec<_> = name.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
        names.push(OsString::from_wide(&name));
        match number(offset_of!(FILE_ID_BOTH_DIR_INFO, NextEntryOffset))? {
            0 => return Some(names),
            next => entry = entry.get(next..)?,
        }
    }
}

/// Where it is now, with no link on the way.
pub(super) fn path_of(file: &File) -> io::Result<PathBuf> {
    let (handle, mut path) = (file.as_raw_handle(), vec![0; PATH_LEN_MAX]);
    // SAFETY: the buffer has the length that the call is told, and outlives it.
    match unsafe { GetFinalPathNameByHandleW(handle, path.as_mut_ptr(), path.len() as u32, 0) } {
        0 => Err(io::Error::last_os_error()),
        len => {
            let path = path.get(..len as usize).ok_or(ErrorKind::InvalidFilename)?;
            Ok(OsString::from_wide(path).into())
        }
    }
}

/// # Safety
///
/// `T` must be the structure that belongs to `class`.
unsafe fn set<T>(file: &File, class: FILE_INFORMATION_CLASS, value: &T) -> io::Result<()> {
    let (value, len) = (ptr::from_ref(value).cast(), size_of::<T>() as u32);
    let mut outcome = IO_STATUS_BLOCK::default();
    // SAFETY: the value has the length that the call is told. The file is synchronous, so the call
    // is over when it returns.
    check(unsafe { NtSetInformationFile(file.as_raw_handle(), &mut outcome, value, len, class) })
}

/// A name of fewer than `N` units, with its length in bytes.
fn wide<const N: usize>(name: &OsStr) -> io::Result<([u16; N], u16)> {
    let (units, mut wide): (Vec<_>, _) = (name.encode_wide().collect(), [0; N]);
    let room = wide[..N - 1].get_mut(..units.len()).ok_or(ErrorKind::InvalidFilename)?;
    room.copy_from_slice(&units);
    Ok((wide, 2 * units.len() as u16))
}

fn check(status: NTSTATUS) -> io::Result<()> {
    if status >= 0 {
        return Ok(());
    }
    // SAFETY: the call takes one integer.
    Err(io::Error::from_raw_os_error(unsafe { RtlNtStatusToDosError(status) } as i32))
}
