//! Reads the mounts of one working tree in a time that hardly depends on the others (journal/design/many-trees.md).
//!
//! A host has six mounts for each sandbox, and the kernel takes 5 µs or more to print each line of its table. The
//! structures are those of statx(2), listmount(2) and statmount(2), for which the standard library has no binding.

use std::ffi::{CStr, CString, c_long};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

const MOUNT_TABLE_PATH: &str = "/proc/thread-self/mountinfo";
/// A table below this size is read whole. So a sandbox makes no recent system call, for which its filter may kill it.
const MAX_WHOLE_TABLE_BYTES: u64 = 32 << 10;
/// With this many mounts below the directory's own, the whole table is cheaper.
const MAX_SUBTREE_MOUNT_COUNT: usize = 256;

const STATX_NUMBER: Option<c_long> = if cfg!(target_arch = "x86_64") {
    Some(332)
} else if cfg!(any(target_arch = "aarch64", target_arch = "riscv64")) {
    Some(291)
} else {
    None
};
const STATMOUNT_NUMBER: c_long = 457;
const LISTMOUNT_NUMBER: c_long = 458;
const AT_FDCWD: c_long = -100;
/// `AT_NO_AUTOMOUNT` and `AT_STATX_DONT_SYNC`.
const STATX_FLAGS: c_long = 0x800 | 0x4000;
const STATX_MNT_ID_UNIQUE: u32 = 0x4000;
/// `STATMOUNT_SB_BASIC`, `STATMOUNT_MNT_BASIC`, `STATMOUNT_MNT_ROOT` and `STATMOUNT_MNT_POINT`.
const STATMOUNT_MASK: u64 = 0x1 | 0x2 | 0x8 | 0x10;
const MOUNT_ATTR_RDONLY: u64 = 1;

unsafe extern "C" {
    fn syscall(number: c_long, ...) -> c_long;
}

#[repr(C)]
#[derive(Default)]
struct FileStatus {
    mask: u32,
    _before_mount_id: [u64; 17],
    mount_id: u64,
    _after_mount_id: [u64; 13],
}

#[repr(C)]
struct MountRequest {
    size: u32,
    _spare: u32,
    mount_id: u64,
    parameter: u64,
}

impl MountRequest {
    fn new(mount_id: u64, parameter: u64) -> Self {
        Self {
            size: size_of::<Self>() as u32,
            _spare: 0,
            mount_id,
            parameter,
        }
    }
}

#[repr(C)]
struct MountStatus {
    _size: u64,
    mask: u64,
    device: [u32; 2],
    _before_short_ids: [u64; 4],
    /// The ids of the mount and of its parent, as the table has them.
    short_ids: [u32; 2],
    attributes: u64,
    _propagation: [u64; 4],
    /// Where the mount's root and its mount point start in `strings`.
    path_offsets: [u32; 2],
    _before_strings: [u64; 50],
    strings: [u8; 8192],
}

const _: () = assert!(size_of::<FileStatus>() == 256);
const _: () = assert!(std::mem::offset_of!(MountStatus, strings) == 512);

/// Returns lines of proc_pid_mountinfo(5), with at least their first six fields. They include the mount that holds
/// `directory`, and every mount that a path below it can reach.
pub fn read_mounts(directory: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut text) = (File::open(MOUNT_TABLE_PATH)?, Vec::new());
    let length = (&mut file)
        .take(MAX_WHOLE_TABLE_BYTES)
        .read_to_end(&mut text)?;
    if length as u64 == MAX_WHOLE_TABLE_BYTES
        && let Some(subtree) = format_subtree(directory)
    {
        return Ok(subtree);
    }
    file.read_to_end(&mut text).map(|_| text)
}

/// Returns `None` before Linux 6.8, or if a mount disappears meanwhile.
fn format_subtree(directory: &Path) -> Option<Vec<u8>> {
    let path = CString::new(directory.as_os_str().as_bytes()).ok()?;
    let mut status = FileStatus::default();
    let mask = c_long::from(STATX_MNT_ID_UNIQUE as i32);
    // SAFETY: `path` ends with a zero byte, and `status` has the size of `struct statx`.
    let result = unsafe {
        let status = &raw mut status;
        syscall(
            STATX_NUMBER?,
            AT_FDCWD,
            path.as_ptr(),
            STATX_FLAGS,
            mask,
            status,
        )
    };
    if result != 0 || status.mask & STATX_MNT_ID_UNIQUE == 0 {
        return None;
    }
    let request = MountRequest::new(status.mount_id, 0);
    let mut ids = [0_u64; MAX_SUBTREE_MOUNT_COUNT];
    // SAFETY: the kernel reads `request`, and writes at most `ids.len()` ids.
    let result = unsafe {
        let (request, flags) = (&raw const request, 0_usize);
        syscall(
            LISTMOUNT_NUMBER,
            request,
            ids.as_mut_ptr(),
            MAX_SUBTREE_MOUNT_COUNT,
            flags,
        )
    };
    let count = usize::try_from(result).ok()?;
    if count >= ids.len() {
        return None;
    }
    let mut text = Vec::new();
    for &id in [status.mount_id].iter().chain(&ids[..count]) {
        append_line(&mut text, id)?;
    }
    Some(text)
}

fn append_line(text: &mut Vec<u8>, mount_id: u64) -> Option<()> {
    let request = MountRequest::new(mount_id, STATMOUNT_MASK);
    // SAFETY: every field is an integer or an array of them.
    let mut status: MountStatus = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel reads `request`, and writes at most the size of `status`.
    let result = unsafe {
        let (request, status, flags) = (&raw const request, &raw mut status, 0_usize);
        let size = size_of::<MountStatus>();
        syscall(STATMOUNT_NUMBER, request, status, size, flags)
    };
    if result != 0 || status.mask & STATMOUNT_MASK != STATMOUNT_MASK {
        return None;
    }
    let ([id, parent_id], [major, minor]) = (status.short_ids, status.device);
    text.extend(format!("{id} {parent_id} {major}:{minor} ").bytes());
    for offset in status.path_offsets {
        let path = CStr::from_bytes_until_nul(status.strings.get(offset as usize..)?).ok()?;
        // A mount point outside the process's root has no path.
        if path.is_empty() {
            return None;
        }
        for &byte in path.to_bytes() {
            match byte {
                b' ' | b'\t' | b'\n' | b'\\' => text.extend(format!("\\{byte:03o}").bytes()),
                _ => text.push(byte),
            }
        }
        text.push(b' ');
    }
    let is_read_only = status.attributes & MOUNT_ATTR_RDONLY != 0;
    text.extend(if is_read_only { b"ro\n" } else { b"rw\n" });
    Some(())
}
