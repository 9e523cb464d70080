//! Asks the kernel who else has a file open or mapped. On overlayfs and network file systems the answer is
//! incomplete.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// From `<fcntl.h>`. The `libc` crate lacks them.
const F_SETSIG: libc::c_int = 10;
const DN_ACCESS: libc::c_int = 1;
const DN_MULTISHOT: libc::c_int = libc::c_int::MIN;

/// The signal that an `open` sends to the holder of a conflicting lease. The default, SIGIO, ends a process, and this
/// one is ignored unless it has a handler.
pub const LEASE_BREAK_SIGNAL: libc::c_int = libc::SIGURG;

/// Returns whether a writable descriptor or shared mapping of the read-only, regular `file` exists.
/// Fails if the kernel does not tell, as for another user's file.
///
/// The kernel refuses a read lease on such a file. A granted lease ends with the next system call.
pub fn has_writer(file: BorrowedFd<'_>) -> io::Result<bool> {
    if !try_take_lease(file, libc::F_RDLCK)? {
        return Ok(true);
    }
    release_lease(file)?;
    Ok(false)
}

/// Returns whether `file` is the only descriptor or mapping of its inode. It then stays so until it is closed.
pub fn try_take_write_lease(file: BorrowedFd<'_>) -> io::Result<bool> {
    try_take_lease(file, libc::F_WRLCK)
}

/// Makes each read of a file in `directory` send this process [`LEASE_BREAK_SIGNAL`] too. Unlike inotify, this has no
/// limit for each user.
pub fn request_signal_on_read(directory: BorrowedFd<'_>) -> io::Result<()> {
    run_fcntl(directory, libc::F_SETOWN, std::process::id() as libc::c_int)?;
    run_fcntl(directory, F_SETSIG, LEASE_BREAK_SIGNAL)?;
    run_fcntl(directory, libc::F_NOTIFY, DN_ACCESS | DN_MULTISHOT).map(drop)
}

/// Ends the lease on `file`, even if a child process has inherited the descriptor.
fn release_lease(file: BorrowedFd<'_>) -> io::Result<()> {
    run_fcntl(file, libc::F_SETLEASE, libc::F_UNLCK).map(drop)
}

/// An `open` that conflicts with the lease waits for its end, or fails with `EAGAIN` if it is non-blocking.
fn try_take_lease(file: BorrowedFd<'_>, lease_type: libc::c_int) -> io::Result<bool> {
    run_fcntl(file, F_SETSIG, LEASE_BREAK_SIGNAL)?;
    match run_fcntl(file, libc::F_SETLEASE, lease_type) {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error),
    }
}

fn run_fcntl(
    file: BorrowedFd<'_>,
    command: libc::c_int,
    argument: libc::c_int,
) -> io::Result<libc::c_int> {
    // SAFETY: `file` is open, and no command of this module takes a pointer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}
