//! Divides half of the user's watches among that user's working trees, in any number of processes.
//!
//! The kernel does not report how many watches are in use. So a tree claims each block of watches by locking one
//! byte of files that every process can open. That needs no state on disk, and a claim ends with its process.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use crate::system::System;

const MIN_WATCHES_PER_BLOCK: usize = 512;
/// Every lock command walks all locks of the file, under one kernel lock. So a high limit gives larger blocks, not more.
const MAX_BLOCK_COUNT: usize = 256;

/// A watch keeps about 1.2 KB of its inode in memory, so the files' half of the marks takes at most 15% of it.
const MEMORY_BYTES_PER_MARK: usize = 4096;

/// The watches that are divided.
#[derive(Clone, Copy)]
pub(crate) enum WatchPool {
    /// `fs.inotify.max_user_watches` of them.
    Inotify,
    /// The kernel sets no limit, so there is one for each [`MEMORY_BYTES_PER_MARK`].
    Fanotify,
}

/// How many files one tree may watch. The other half of the limit is left to directories and to other programs.
pub(crate) struct WatchQuota {
    shared_files: Vec<File>,
    /// The byte offsets that stand for this user's blocks.
    block_offsets: Range<i64>,
    watches_per_block: usize,
    claimed_offsets: Vec<i64>,
    /// Where the next search begins. The blocks before it were taken when it was last moved.
    next_offset: i64,
    max_watch_count: usize,
    /// How many lock commands the tree has run. Each takes a lock that the whole kernel shares.
    lock_command_count: usize,
}

impl WatchQuota {
    pub(crate) fn open(system: &dyn System, pool: WatchPool) -> io::Result<Self> {
        let user_watch_count = match pool {
            WatchPool::Inotify => system.read_watch_limit()?,
            WatchPool::Fanotify => {
                // SAFETY: `sysconf` has no preconditions.
                let read_value = |name| unsafe { libc::sysconf(name) }.max(0) as usize;
                read_value(libc::_SC_PHYS_PAGES)
                    * (read_value(libc::_SC_PAGESIZE) / MEMORY_BYTES_PER_MARK)
            }
        };
        Ok(Self::new(
            pool,
            user_watch_count,
            system.open_shared_files()?,
        ))
    }

    fn new(pool: WatchPool, user_watch_count: usize, shared_files: Vec<File>) -> Self {
        let user_offset = i64::from(rustix::process::geteuid().as_raw()) << 24;
        let first_offset = user_offset + pool as i64 * MAX_BLOCK_COUNT as i64;
        let watches_per_block = (user_watch_count / 2 / MAX_BLOCK_COUNT).max(MIN_WATCHES_PER_BLOCK);
        let block_count = (user_watch_count / 2 / watches_per_block) as i64;
        Self {
            shared_files,
            block_offsets: first_offset..first_offset + block_count,
            watches_per_block,
            claimed_offsets: Vec::new(),
            next_offset: first_offset,
            max_watch_count: usize::MAX,
            lock_command_count: 0,
        }
    }

    /// Returns whether the tree may have `watch_count` watches, and claims a block if that takes one.
    pub(crate) fn try_reserve(&mut self, watch_count: usize) -> bool {
        watch_count <= self.max_watch_count
            && (watch_count <= self.claimed_offsets.len() * self.watches_per_block
                || self.claim_block().unwrap_or(false))
    }

    /// Refuses more than `max_watch_count` watches from now on.
    pub(crate) fn restrict(&mut self, max_watch_count: usize) {
        self.max_watch_count = max_watch_count;
    }

    fn claim_block(&mut self) -> io::Result<bool> {
        let Range { start, end } = self.block_offsets;
        for offset in (self.next_offset..end).chain(start..self.next_offset) {
            if self.claimed_offsets.contains(&offset) || self.is_locked_by_other_tree(offset)? {
                continue;
            }
            // A read-only file takes only shared locks. Testing again after locking lets no two trees keep one block.
            self.run_lock_command(libc::F_OFD_SETLK, libc::F_RDLCK, offset)?;
            if !self.is_locked_by_other_tree(offset)? {
                self.claimed_offsets.push(offset);
                self.next_offset = offset + 1;
                tracing::debug!(
                    offset,
                    self.lock_command_count,
                    "claimed a block of watches"
                );
                return Ok(true);
            }
            self.run_lock_command(libc::F_OFD_SETLK, libc::F_UNLCK, offset)?;
        }
        Ok(false)
    }

    fn is_locked_by_other_tree(&mut self, offset: i64) -> io::Result<bool> {
        self.run_lock_command(libc::F_OFD_GETLK, libc::F_WRLCK, offset)
    }

    /// Runs `command` on each file, and returns whether any of them then reports a lock.
    fn run_lock_command(
        &mut self,
        command: libc::c_int,
        lock_type: libc::c_int,
        offset: i64,
    ) -> io::Result<bool> {
        self.lock_command_count += 1;
        let mut is_locked = false;
        for file in &self.shared_files {
            let mut lock = libc::flock {
                l_type: lock_type as libc::c_short,
                l_whence: libc::SEEK_SET as libc::c_short,
                l_start: offset,
                l_len: 1,
                l_pid: 0,
            };
            // SAFETY: the file is open, and the lock commands take a pointer to one `flock`.
            if unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } != 0 {
                return Err(io::Error::last_os_error());
            }
            is_locked |= libc::c_int::from(lock.l_type) != libc::F_UNLCK;
        }
        Ok(is_locked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_up_to(quota: &mut WatchQuota, max_count: usize) -> usize {
        (1..=max_count)
            .take_while(|&count| quota.try_reserve(count))
            .count()
    }

    #[test]
    fn trees_share_half_of_the_limit_and_a_closed_tree_returns_its_blocks() {
        let shared_file = tempfile::NamedTempFile::new().unwrap();
        let limit = 8192;
        let [mut first, mut second, mut third] = [(); 3].map(|()| {
            WatchQuota::new(
                WatchPool::Inotify,
                limit,
                vec![shared_file.reopen().unwrap()],
            )
        });
        assert_eq!(reserve_up_to(&mut first, 1000), 1000);
        assert_eq!(reserve_up_to(&mut second, 10_000), 3072);
        assert_eq!(reserve_up_to(&mut third, 10_000), 0);
        drop(first);
        assert_eq!(reserve_up_to(&mut second, 3500), 3500);
        assert_eq!(reserve_up_to(&mut third, 10_000), 512);
    }

    #[test]
    fn trees_that_grow_together_each_pass_over_the_blocks_once() {
        let shared_file = tempfile::NamedTempFile::new().unwrap();
        let limit = 4_194_304;
        let mut quotas = [(); 24].map(|()| {
            WatchQuota::new(
                WatchPool::Inotify,
                limit,
                vec![shared_file.reopen().unwrap()],
            )
        });
        for watch_count in 1..=60_000 {
            assert!(
                quotas
                    .iter_mut()
                    .all(|quota| quota.try_reserve(watch_count))
            );
        }
        let command_count: usize = quotas.iter().map(|quota| quota.lock_command_count).sum();
        assert!(
            command_count <= quotas.len() * MAX_BLOCK_COUNT,
            "{command_count}"
        );
    }
}
