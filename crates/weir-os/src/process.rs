//! Attributes of this process, and starting its program again in the background.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

/// Returns the umask that this process had at the first call.
pub fn get_umask() -> u32 {
    static UMASK: LazyLock<u32> = LazyLock::new(|| read_umask().unwrap_or_else(exchange_umask));
    *UMASK
}

fn read_umask() -> Option<u32> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let digits = status
        .lines()
        .find_map(|line| line.strip_prefix("Umask:"))?;
    u32::from_str_radix(digits.trim(), 8).ok()
}

/// Without `/proc`, the umask is read by setting it. A file that another thread creates meanwhile is private.
fn exchange_umask() -> u32 {
    let umask = rustix::process::umask(0o077.into());
    rustix::process::umask(umask);
    umask.bits()
}

/// Is set for a process that is to detach itself. A command that clears its environment must set it.
pub const DETACH_VARIABLE: &str = "WEIR_DETACH";

/// Builds a command that runs this executable in a new session, with no stdin, and without the caller's
/// current directory or descriptors: an inherited pipe would keep whoever reads it waiting.
///
/// The child detaches itself. With `pre_exec` the standard library would fork instead of calling posix_spawn(3), and so
/// stall every thread of a large daemon (journal/design/many-trees.md).
pub fn build_detached_command() -> io::Result<Command> {
    let mut command = Command::new(find_executable()?);
    command.current_dir("/").stdin(Stdio::null());
    command.env(DETACH_VARIABLE, "1");
    Ok(command)
}

/// Completes the start of a process from [`build_detached_command`].
///
/// # Safety
///
/// The process must have no other thread, and must have opened no descriptor.
pub unsafe fn detach_if_requested() {
    if std::env::var_os(DETACH_VARIABLE).is_none() {
        return;
    }
    // SAFETY: no other thread reads the environment, and no value owns an inherited descriptor.
    unsafe {
        std::env::remove_var(DETACH_VARIABLE);
        // Kernels before 5.9 lack this call, and the descriptors then stay open.
        libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, 0);
    }
    // It fails only for the leader of a process group, which a new child is not.
    let _ = rustix::process::setsid();
    unblock_signals();
}

/// Returns the path that this process was started from, which holds a newer build after an upgrade.
fn find_executable() -> io::Result<PathBuf> {
    let path = std::env::current_exe()?;
    // The kernel appends this to the path of a replaced executable: see proc_pid_exe(5).
    Ok(
        match path.as_os_str().as_bytes().strip_suffix(b" (deleted)") {
            Some(original_path) => OsStr::from_bytes(original_path).into(),
            None => path,
        },
    )
}

/// Clears this thread's signal mask. A parent that uses `sigwait` or `signalfd` passes on a mask
/// that blocks SIGTERM.
pub fn unblock_signals() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes the set before it is read. Both calls are async-signal-safe.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, signals.as_ptr(), std::ptr::null_mut());
    }
}

/// Gives this thread, and those that it starts, a descriptor table with only the standard streams.
///
/// # Safety
///
/// They must use no other descriptor that is open now.
pub unsafe fn unshare_descriptors() -> io::Result<()> {
    // SAFETY: the call takes only integers, and closes nothing in another thread's table.
    let status = unsafe {
        libc::syscall(
            libc::SYS_close_range,
            3,
            libc::c_uint::MAX,
            libc::CLOSE_RANGE_UNSHARE,
        )
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn the_umask_is_what_a_new_directory_lacks() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("directory");
        std::fs::create_dir(&path).unwrap();
        let mode = path.metadata().unwrap().permissions().mode();
        assert_eq!(super::get_umask(), !mode & 0o777);
    }
}
