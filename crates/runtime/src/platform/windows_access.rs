//! Windows' owners and access lists. A new file would inherit its folder's, and every user may read a game's folder.

#![allow(unsafe_code, reason = "the standard library does not wrap access lists")]

use std::fs::File;
use std::io;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::{ptr, slice};

use windows_sys::Win32::Foundation::{ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED};
use windows_sys::Win32::Security::{
    ACL_REVISION, AddAccessAllowedAce, DACL_SECURITY_INFORMATION, EqualSid,
    GetKernelObjectSecurity, GetLengthSid, GetSecurityDescriptorOwner, GetTokenInformation,
    InitializeAcl, InitializeSecurityDescriptor, IsWellKnownSid, OWNER_SECURITY_INFORMATION, PSID,
    SE_DACL_PROTECTED, SetKernelObjectSecurity, SetSecurityDescriptorControl,
    SetSecurityDescriptorDacl, TOKEN_QUERY, TOKEN_USER, TokenUser, WinBuiltinAdministratorsSid,
    WinLocalSystemSid,
};
use windows_sys::Win32::Storage::FileSystem::FILE_ALL_ACCESS;
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

const DESCRIPTOR_REVISION: u32 = 1;

/// Aligned for any of the system's structures, and larger than one with the longest name of a user.
type Buffer = [u64; 32];

const BUFFER_LEN: u32 = size_of::<Buffer>() as u32;

/// FAT and some network shares keep no lists, and there nothing is private.
pub(super) fn make_private(file: &File) {
    if let Err(error) = admit_only_this_user(file) {
        tracing::debug!(%error, "other users may be able to read a new secret");
    }
}

/// An owner may always change the list, so it is never enough to read that.
pub(crate) fn stranger(file: &File) -> io::Result<Option<Vec<u8>>> {
    let [mut user, mut descriptor]: [Buffer; 2] = [[0; _]; _];
    let (user, descriptor) = (this_user(&mut user)?, descriptor.as_mut_ptr().cast());
    let (handle, wanted) = (file.as_raw_handle(), OWNER_SECURITY_INFORMATION);
    let (mut used, mut owner, mut is_default) = (0, ptr::null_mut(), 0);
    let has_no_owners = [ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED].map(|it| Some(it as i32));
    // SAFETY: the buffer has the length that the call is told. The owner's name lies within it, and
    // is read only if there is one.
    unsafe {
        match check(GetKernelObjectSecurity(handle, wanted, descriptor, BUFFER_LEN, &mut used)) {
            Err(error) if has_no_owners.contains(&error.raw_os_error()) => return Ok(None),
            read => read?,
        }
        check(GetSecurityDescriptorOwner(descriptor, &mut owner, &mut is_default))?;
        let administrators = [WinBuiltinAdministratorsSid, WinLocalSystemSid];
        let is_stranger = !owner.is_null()
            && EqualSid(owner, user) == 0
            && administrators.into_iter().all(|kind| IsWellKnownSid(owner, kind) == 0);
        let name = || slice::from_raw_parts(owner.cast(), GetLengthSid(owner) as usize).to_vec();
        Ok(is_stranger.then(name))
    }
}

/// The name that it returns lies in `buffer`.
fn this_user(buffer: &mut Buffer) -> io::Result<PSID> {
    let (mut token, mut used, user) = (ptr::null_mut(), 0, buffer.as_mut_ptr());
    // SAFETY: the buffer has the length that the call is told, and is read only once that has
    // filled it. The token is closed once.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let _closes = OwnedHandle::from_raw_handle(token);
        check(GetTokenInformation(token, TokenUser, user.cast(), BUFFER_LEN, &mut used))?;
        Ok((*user.cast::<TOKEN_USER>()).User.Sid)
    }
}

fn check(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn admit_only_this_user(file: &File) -> io::Result<()> {
    let [mut user, mut list, mut descriptor]: [Buffer; 3] = [[0; _]; _];
    let name = this_user(&mut user)?;
    let (list, descriptor) = (list.as_mut_ptr().cast(), descriptor.as_mut_ptr().cast());
    // SAFETY: each buffer has the length that the calls are told, and outlives them. Each is read
    // only after the call that fills it has succeeded.
    unsafe {
        check(InitializeAcl(list, BUFFER_LEN, ACL_REVISION))?;
        check(AddAccessAllowedAce(list, ACL_REVISION, FILE_ALL_ACCESS, name))?;
        check(InitializeSecurityDescriptor(descriptor, DESCRIPTOR_REVISION))?;
        check(SetSecurityDescriptorDacl(descriptor, 1, list, 0))?;
        // Or a later change to the folder's list would reach it.
        check(SetSecurityDescriptorControl(descriptor, SE_DACL_PROTECTED, SE_DACL_PROTECTED))?;
        check(SetKernelObjectSecurity(file.as_raw_handle(), DACL_SECURITY_INFORMATION, descriptor))
    }
}
