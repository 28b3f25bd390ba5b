//! Windows' access lists. A new file would inherit its folder's, and every user may read a game's folder.

#![allow(unsafe_code, reason = "the standard library does not wrap access lists")]

use std::fs::File;
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr;

use windows_sys::Win32::Foundation::{GENERIC_READ, GENERIC_WRITE};
use windows_sys::Win32::Security::{
    ACL_REVISION, AddAccessAllowedAce, DACL_SECURITY_INFORMATION, GetTokenInformation,
    InitializeAcl, InitializeSecurityDescriptor, SE_DACL_PROTECTED, SetKernelObjectSecurity,
    SetSecurityDescriptorControl, SetSecurityDescriptorDacl, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_ALL_ACCESS, FILE_SHARE_DELETE, READ_CONTROL, WRITE_DAC,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

const DESCRIPTOR_REVISION: u32 = 1;

/// Aligned for any of the system's structures, and larger than one with the longest name of a user.
type Buffer = [u64; 32];

pub(crate) fn create_private(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create_new(true);
    // Nobody can open it to read before it has its own list.
    options.access_mode(GENERIC_READ | GENERIC_WRITE | READ_CONTROL | WRITE_DAC);
    let file = options.share_mode(FILE_SHARE_DELETE).open(path)?;
    // FAT and some network shares keep no lists, and there nothing is private.
    if let Err(error) = admit_only_this_user(&file) {
        tracing::debug!(%error, path = %path.display(), "other users may be able to read this");
    }
    Ok(file)
}

fn admit_only_this_user(file: &File) -> io::Result<()> {
    let check = |result| if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    let [mut user, mut list, mut descriptor]: [Buffer; 3] = [[0; _]; _];
    let (len, mut token, mut used) = (size_of::<Buffer>() as u32, ptr::null_mut(), 0);
    let (list, descriptor) = (list.as_mut_ptr().cast(), descriptor.as_mut_ptr().cast());
    // SAFETY: each buffer has the length that the calls are told, and outlives them. Each is read
    // only after the call that fills it has succeeded, and the token is closed once.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let _closes = OwnedHandle::from_raw_handle(token);
        check(GetTokenInformation(token, TokenUser, user.as_mut_ptr().cast(), len, &mut used))?;
        let name = (*user.as_ptr().cast::<TOKEN_USER>()).User.Sid;
        check(InitializeAcl(list, len, ACL_REVISION))?;
        check(AddAccessAllowedAce(list, ACL_REVISION, FILE_ALL_ACCESS, name))?;
        check(InitializeSecurityDescriptor(descriptor, DESCRIPTOR_REVISION))?;
        check(SetSecurityDescriptorDacl(descriptor, 1, list, 0))?;
        // Or a later change to the folder's list would reach it.
        check(SetSecurityDescriptorControl(descriptor, SE_DACL_PROTECTED, SE_DACL_PROTECTED))?;
        check(SetKernelObjectSecurity(file.as_raw_handle(), DACL_SECURITY_INFORMATION, descriptor))
    }
}
