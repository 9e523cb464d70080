//! The signals of this process, and the exit status of the background processes that it starts.

use std::process::ExitStatus;

use weir_lib::ErrorCode;
pub(crate) use weir_os::process::{build_detached_command, unblock_signals};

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

/// Returns the code for a background process that has ended with `exit_status` while it was starting: `failure_code`
/// if it failed by itself, and a retryable one if it was killed or stopped.
pub(crate) fn classify_exit(exit_status: ExitStatus, failure_code: ErrorCode) -> ErrorCode {
    if matches!(exit_status.code(), None | Some(0)) {
        ErrorCode::Unavailable
    } else {
        failure_code
    }
}
