//! Asks the kernel who else has a file open or mapped. Only [`super::FileSystem::reveals_open_files`] makes the
//! answer complete.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// From `<fcntl.h>`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Returns whether a writable descriptor or shared mapping of the read-only, regular `file` exists.
/// Fails if the kernel does not tell, as for another user's file.
///
/// The kernel refuses a read lease on such a file. A granted lease ends with the next system call.
pub(crate) fn has_writer(file: BorrowedFd<'_>) -> io::Result<bool> {
    if !try_take_lease(file, libc::F_RDLCK)? {
        return Ok(true);
    }
    run_fcntl(file, libc::F_SETLEASE, libc::F_UNLCK)?;
    Ok(false)
}

/// Returns whether `file` is the only descriptor or mapping of its inode. It then stays so until it is closed.
pub(crate) fn try_take_write_lease(file: BorrowedFd<'_>) -> io::Result<bool> {
    try_take_lease(file, libc::F_WRLCK)
}

/// An `open` that conflicts with the lease waits for its end, or fails with `EAGAIN` if it is non-blocking.
fn try_take_lease(file: BorrowedFd<'_>, lease_type: libc::c_int) -> io::Result<bool> {
    // Such an `open` signals the lease's holder. The default, SIGIO, ends a process, and SIGURG is ignored.
    run_fcntl(file, F_SETSIG, libc::SIGURG)?;
    match run_fcntl(file, libc::F_SETLEASE, lease_type) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error),
    }
}

fn run_fcntl(file: BorrowedFd<'_>, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: `file` is open, and both commands of this module take an integer argument.
    if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
