//! Keeps a slow reader of stdout from holding up the leaf.
//!
//! Without a daemon, a command holds the leaf's lock while it produces output. Its reader may be
//! waiting for that lock, as in `weir files HEAD | while read ...; do weir cat ...; done`. Output
//! that the reader does not take goes to a temporary file until the lock is released.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// How long stdout may be full before output is spooled.
const WRITE_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};
/// Beyond this size, the command waits for its reader and keeps the lock.
const MAX_SPOOL_BYTES: u64 = 1 << 30;

static SPOOL: Mutex<Spool> = Mutex::new(Spool {
    directory: None,
    file: None,
    byte_count: 0,
});

struct Spool {
    /// Where to create `file`. It is set while this process holds a leaf's lock.
    directory: Option<PathBuf>,
    file: Option<File>,
    byte_count: u64,
}

/// Allows spooling for as long as it exists. The next write after that delivers what was spooled.
pub struct SpoolGuard(());

impl SpoolGuard {
    /// Spools to an unnamed file in `directory`.
    pub fn new(directory: &Path) -> Self {
        SPOOL.lock().directory = Some(directory.to_owned());
        SpoolGuard(())
    }

    /// Returns whether output is waiting for the reader.
    pub fn has_output(&self) -> bool {
        SPOOL.lock().file.is_some()
    }
}

impl Drop for SpoolGuard {
    fn drop(&mut self) {
        SPOOL.lock().directory = None;
    }
}

/// Writes `bytes` to stdout, or to the spool, after all earlier output.
pub fn write_output(mut bytes: &[u8]) -> io::Result<()> {
    let mut spool = SPOOL.lock();
    // `io::Stdout` would split a write at its last newline.
    let mut stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if let Some(directory) = spool.directory.clone()
        && !stdout.metadata()?.is_file()
    {
        while !bytes.is_empty() && spool.file.is_none() && wait_until_writable(&stdout)? {
            // A writable pipe takes this much without blocking.
            let (chunk, rest) = bytes.split_at(bytes.len().min(libc::PIPE_BUF));
            stdout.write_all(chunk)?;
            bytes = rest;
        }
        // Without space for the spool, waiting for the reader still gives the right output.
        if bytes.is_empty() || spool.append_bytes(&directory, bytes).is_ok() {
            return Ok(());
        }
    }
    if let Some(mut file) = spool.file.take() {
        file.rewind()?;
        let byte_count = std::mem::take(&mut spool.byte_count);
        io::copy(&mut file.take(byte_count), &mut stdout)?;
    }
    stdout.write_all(bytes)
}

impl Spool {
    fn append_bytes(&mut self, directory: &Path, bytes: &[u8]) -> io::Result<()> {
        if self.byte_count >= MAX_SPOOL_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(directory)?),
        };
        file.write_all(bytes)?;
        self.byte_count += bytes.len() as u64;
        Ok(())
    }
}

fn wait_until_writable(file: &File) -> io::Result<bool> {
    let mut descriptors = [PollFd::new(file, PollFlags::OUT)];
    Ok(rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&WRITE_TIMEOUT)))? > 0)
}
