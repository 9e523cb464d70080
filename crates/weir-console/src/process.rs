//! The signals of this process.

pub use weir_lib::background::classify_exit;
pub use weir_os::process::{build_detached_command, unblock_signals};

/// Sets the signal dispositions that every command relies on, whatever its parent's were.
pub fn initialize_signals() {
    // SAFETY: neither disposition is a handler.
    unsafe {
        // A write past RLIMIT_FSIZE then fails with an error, instead of ending the process.
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        // While SIGCHLD is ignored, `wait` cannot return a child's exit status.
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
    }
}
