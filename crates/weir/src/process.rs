//! Starting this program again as a background process.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};

use weir_lib::ErrorCode;

/// Builds a command that runs this executable in a new session, with no stdin, and without the caller's
/// current directory or descriptors: an inherited pipe would keep whoever reads it waiting.
pub(crate) fn build_detached_command() -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.current_dir("/").stdin(Stdio::null());
    // SAFETY: between fork and exec, the closure makes three system calls and allocates nothing.
    unsafe {
        command.pre_exec(|| {
            rustix::process::setsid()?;
            unblock_signals();
            // Kernels before 5.11 lack this call, and the descriptors are then inherited.
            libc::syscall(
                libc::SYS_close_range,
                3,
                libc::c_uint::MAX,
                libc::CLOSE_RANGE_CLOEXEC,
            );
            Ok(())
        });
    }
    Ok(command)
}

/// Sets the signal dispositions that every command relies on, whatever its parent's were.
pub(crate) fn initialize_signals() {
    // SAFETY: neither disposition is a handler.
    unsafe {
        // A write past RLIMIT_FSIZE then fails with an error, instead of ending the process.
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        // While SIGCHLD is ignored, `wait` cannot return a child's exit status.
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
    }
}

/// Clears this thread's signal mask. A parent that uses `sigwait` or `signalfd` passes on a mask
/// that blocks SIGTERM.
pub(crate) fn unblock_signals() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes the set before it is read. Both calls are async-signal-safe.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, signals.as_ptr(), std::ptr::null_mut());
    }
}

/// Returns the code for a background process that has ended with `exit_status` while it was starting: `failure_code`
/// if it failed by itself, and a retryable one if it was killed or stopped.
pub(crate) fn classify_exit(exit_status: ExitStatus, failure_code: ErrorCode) -> ErrorCode {
    if matches!(exit_status.code(), None | Some(0)) {
        ErrorCode::Unavailable
    } else {
        failure_code
    }
}
