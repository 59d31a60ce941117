//! The Windows equivalent of mode 0600.
#![expect(unsafe_code, reason = "the standard library cannot set a security descriptor")]

use std::fs::File;
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{AsRawHandle, HandleOrInvalid, HandleOrNull, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::GENERIC_WRITE;
use windows_sys::Win32::Security::{
    ACL_REVISION, AddAccessAllowedAce, GetTokenInformation, InitializeAcl,
    InitializeSecurityDescriptor, SE_DACL_PROTECTED, SECURITY_ATTRIBUTES, SECURITY_DESCRIPTOR,
    SetSecurityDescriptorControl, SetSecurityDescriptorDacl, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateFileW, FILE_ALL_ACCESS, FILE_ATTRIBUTE_NORMAL, FILE_SHARE_DELETE,
    FILE_SHARE_READ, FILE_SHARE_WRITE,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

const SECURITY_DESCRIPTOR_REVISION: u32 = 1;

/// Aligned storage for a structure with one SID, which has at most 68 bytes.
type SidBuffer = [u64; 16];
const SID_BUFFER_BYTES: u32 = size_of::<SidBuffer>() as u32;

/// Creates `path` with an access control list that names only this process's user, and that
/// inherits nothing from the directory. Fails if `path` exists.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    let wide_path = Vec::from_iter(path.as_os_str().encode_wide().chain([0]));
    let (mut user_buffer, mut acl_buffer) = (SidBuffer::default(), SidBuffer::default());
    let (user, acl) =
        (user_buffer.as_mut_ptr().cast::<TOKEN_USER>(), acl_buffer.as_mut_ptr().cast());
    let mut security_descriptor = SECURITY_DESCRIPTOR::default();
    let descriptor = (&raw mut security_descriptor).cast();
    let attributes = SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor,
        bInheritHandle: 0,
    };
    let token = open_process_token()?;
    // SAFETY: Each pointer is to a local variable of the stated size, which a successful earlier
    // call has initialized before it is read. Nothing else owns the new handle.
    let handle = unsafe {
        let token = token.as_raw_handle();
        check_result(GetTokenInformation(token, TokenUser, user.cast(), SID_BUFFER_BYTES, &mut 0))?;
        check_result(InitializeAcl(acl, SID_BUFFER_BYTES, ACL_REVISION))?;
        check_result(AddAccessAllowedAce(acl, ACL_REVISION, FILE_ALL_ACCESS, (*user).User.Sid))?;
        check_result(InitializeSecurityDescriptor(descriptor, SECURITY_DESCRIPTOR_REVISION))?;
        check_result(SetSecurityDescriptorDacl(descriptor, 1, acl, 0))?;
        check_result(SetSecurityDescriptorControl(
            descriptor,
            SE_DACL_PROTECTED,
            SE_DACL_PROTECTED,
        ))?;
        HandleOrInvalid::from_raw_handle(CreateFileW(
            wide_path.as_ptr(),
            GENERIC_WRITE,
            FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
            &attributes,
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL,
            null_mut(),
        ))
    };
    OwnedHandle::try_from(handle).map(File::from).map_err(|_| io::Error::last_os_error())
}

fn open_process_token() -> io::Result<OwnedHandle> {
    let mut token = null_mut();
    // SAFETY: `token` is writable, and nothing else owns the handle that it receives.
    let token = unsafe {
        check_result(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        HandleOrNull::from_raw_handle(token)
    };
    token.try_into().map_err(io::Error::other)
}

fn check_result(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
