//! What `/proc` tells about the thread that waits for a request.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// A thread id, or 0 if the thread is outside the server's PID namespace.
#[derive(Clone, Copy)]
pub(super) struct Requester(pub u32);

/// The system calls that fail on a mount point, and those that precede them in a recursive deletion.
pub(super) enum SystemCall {
    Unlink,
    /// An `rmdir` or a `rename`, with its path arguments.
    RemoveOrRename(Vec<Vec<u8>>),
    Other,
}

impl Requester {
    pub(super) fn is_being_killed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).unwrap_or_default();
        // Any fatal signal makes SIGKILL pending in each thread.
        status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok())
            .is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
    }

    /// Reads proc_pid_syscall(5). A thread that may not be examined counts as [`SystemCall::Other`].
    pub(super) fn read_system_call(self) -> SystemCall {
        let text = fs::read_to_string(format!("/proc/{}/syscall", self.0)).unwrap_or_default();
        let mut fields = text.split_whitespace();
        let number = fields.next().and_then(|field| field.parse().ok());
        let arguments: Vec<u64> = fields
            .filter_map(|field| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok())
            .collect();
        let addresses = match (number, &arguments[..]) {
            (Some(libc::SYS_unlinkat), &[_, _, 0, ..]) => return SystemCall::Unlink,
            (Some(libc::SYS_unlinkat), &[_, path, ..]) => vec![path],
            (Some(libc::SYS_renameat | libc::SYS_renameat2), &[_, old, _, new, ..]) => {
                vec![old, new]
            }
            #[cfg(target_arch = "x86_64")]
            (Some(libc::SYS_unlink), _) => return SystemCall::Unlink,
            #[cfg(target_arch = "x86_64")]
            (Some(libc::SYS_rmdir), &[path, ..]) => vec![path],
            #[cfg(target_arch = "x86_64")]
            (Some(libc::SYS_rename), &[old, new, ..]) => vec![old, new],
            _ => return SystemCall::Other,
        };
        let paths = addresses
            .into_iter()
            .filter_map(|address| self.read_path(address));
        SystemCall::RemoveOrRename(paths.collect())
    }

    fn read_path(self, address: u64) -> Option<Vec<u8>> {
        let mut path = vec![0; libc::PATH_MAX as usize];
        let memory = File::open(format!("/proc/{}/mem", self.0)).ok()?;
        memory.read_at(&mut path, address).ok()?;
        path.truncate(memchr::memchr(0, &path)?);
        Some(path)
    }
}
