//! syncfs(2), which waits for the writes of every process, for minutes on a busy disk. No signal ends it.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

/// How often a running call's timeout is read again.
const TIMEOUT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls syncfs(2), on a thread whose only descriptor is `directory` if that is possible. A killed process keeps the
/// descriptors of that thread until the call returns, and with them their locks and connections.
///
/// Once the call has lasted for `get_timeout()`, it fails with [`io::ErrorKind::TimedOut`], and leaves that thread running.
/// Unless the timeout is [`Duration::MAX`], it fails at once while such a thread of any process runs for `directory`.
pub fn sync_file_system(
    directory: BorrowedFd<'_>,
    get_timeout: &dyn Fn() -> Duration,
) -> io::Result<()> {
    if get_timeout() != Duration::MAX && is_sync_running(directory) {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let descriptor = directory.as_raw_fd();
    let sync = move || {
        // Other threads may lock the same open file description.
        let offset = rustix::thread::gettid().as_raw_pid().into();
        run_lock_command(descriptor, libc::F_OFD_SETLK, libc::F_RDLCK, offset, 1);
        // SAFETY: `directory` keeps the descriptor open until this function returns, and after that the thread's own table does.
        let result = match unsafe { libc::syncfs(descriptor) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        run_lock_command(descriptor, libc::F_OFD_SETLK, libc::F_UNLCK, offset, 1);
        result
    };
    let ((isolation_sender, isolation), (result_sender, result)) = (channel(), channel());
    let isolate_and_sync = move || {
        let (last, flags) = (libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE);
        // SAFETY: the call gives this thread its own table, and the thread uses no other descriptor.
        let is_isolated =
            unsafe { libc::syscall(libc::SYS_close_range, descriptor + 1, last, flags) } == 0;
        if is_isolated && descriptor > 0 {
            // SAFETY: the table is this thread's own.
            unsafe { libc::syscall(libc::SYS_close_range, 0, descriptor - 1, 0) };
        }
        let _ = isolation_sender.send(is_isolated);
        let _ = result_sender.send(sync());
    };
    if std::thread::Builder::new().spawn(isolate_and_sync).is_err() {
        return sync();
    }
    let is_isolated = isolation.recv() == Ok(true);
    let start_time = Instant::now();
    loop {
        match result.recv_timeout(TIMEOUT_POLL_INTERVAL) {
            Ok(result) => return result,
            Err(RecvTimeoutError::Timeout)
                if !is_isolated || start_time.elapsed() < get_timeout() => {}
            Err(_) => return Err(io::ErrorKind::TimedOut.into()),
        }
    }
}

/// Whether a thread of [`sync_file_system`] holds its read lock on `directory`. It is false if that cannot be told.
fn is_sync_running(directory: BorrowedFd<'_>) -> bool {
    // An open file description does not see its own locks.
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::openat(directory, ".", flags, Mode::empty()).is_ok_and(|file| {
        run_lock_command(file.as_raw_fd(), libc::F_OFD_GETLK, libc::F_WRLCK, 0, 0)
    })
}

/// Runs fcntl(2)'s `command`, and returns whether it succeeds and reports a lock. A `length` of 0 has no end.
fn run_lock_command(
    descriptor: RawFd,
    command: libc::c_int,
    lock_type: libc::c_int,
    offset: libc::off_t,
    length: libc::off_t,
) -> bool {
    let mut lock = libc::flock {
        l_type: lock_type as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: offset,
        l_len: length,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and `lock` outlives the call.
    let is_success = unsafe { libc::fcntl(descriptor, command, &mut lock) } == 0;
    is_success && lock.l_type != libc::F_UNLCK as libc::c_short
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn call_with_a_timeout_fails_while_another_description_has_the_lock() {
        let root = tempfile::tempdir().unwrap();
        let [directory, other] = [(); 2].map(|()| File::open(root.path()).unwrap());
        assert!(!is_sync_running(directory.as_fd()));
        run_lock_command(other.as_raw_fd(), libc::F_OFD_SETLK, libc::F_RDLCK, 7, 1);
        let result = sync_file_system(directory.as_fd(), &|| Duration::from_secs(3600));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        run_lock_command(other.as_raw_fd(), libc::F_OFD_SETLK, libc::F_UNLCK, 7, 1);
        assert!(!is_sync_running(directory.as_fd()));
    }
}
