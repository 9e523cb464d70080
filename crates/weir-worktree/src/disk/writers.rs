//! Tells whether any process can still write a file without opening it again.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::io::Errno;

/// The `statfs` types whose every writer is a descriptor or a mapping that this kernel counts on the inode: ext2 to
/// ext4, XFS, Btrfs, tmpfs, F2FS, ZFS and bcachefs. NFS, FUSE, 9p and virtiofs are changed from elsewhere. On
/// overlayfs a mapping belongs to the upper file, so neither a lease nor inotify reveals it.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 7] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x0102_1994,
    0xf2f5_2010,
    0x2fc1_2fc1,
    0xca45_1a4e,
];
/// From `<fcntl.h>`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Fails with `ENOTSUP` unless leases and inotify reveal every writer on the file system of `file`.
pub(crate) fn check_file_system_is_local(file: BorrowedFd<'_>) -> rustix::io::Result<()> {
    let file_system_type = rustix::fs::fstatfs(file)?.f_type as u32;
    LOCAL_FILE_SYSTEM_TYPES
        .contains(&file_system_type)
        .then_some(())
        .ok_or(Errno::NOTSUP)
}

/// Returns whether a writable descriptor or shared mapping of the read-only, regular `file` exists.
/// Fails if the kernel does not tell, as for another user's file.
///
/// The kernel refuses a read lease on such a file. A granted lease ends with the next system call: a writer's
/// `open` in between waits for that, or fails with `EAGAIN` if it is non-blocking.
pub(crate) fn has_writer(file: BorrowedFd<'_>) -> io::Result<bool> {
    let run_fcntl = |command, argument: libc::c_int| {
        // SAFETY: `file` is open, and both commands take an integer argument.
        let status = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
        if status == 0 {
            Ok(())
        } else {
            Err(io::Error::last_os_error())
        }
    };
    // Such an `open` signals the lease's holder. The default, SIGIO, ends a process, and SIGURG is ignored.
    run_fcntl(F_SETSIG, libc::SIGURG)?;
    match run_fcntl(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => run_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| false),
        // NFS and SMB also give this error for a file that the server has not delegated.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            Ok(check_file_system_is_local(file).map(|()| true)?)
        }
        Err(error) => Err(error),
    }
}
