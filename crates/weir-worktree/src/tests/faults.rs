//! Fault injection. The state is per thread: a simulated tree is small enough to be processed on the test's thread.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::UNIX_EPOCH;

use rustix::io::Errno;

use crate::disk::Timestamp;

pub const PAGE_BYTES: usize = 4096;

/// What happens at a fault point.
pub enum Fault {
    /// Unwinds with [`Killed`], so that no error handling runs.
    Kill,
    /// Fails as a full disk does.
    DiskFull,
    /// Runs the function, as another process would.
    Run(Box<dyn FnOnce()>),
}

/// The panic payload of [`Fault::Kill`].
pub struct Killed;

#[derive(Default)]
pub struct Faults {
    /// Whether syncs are recorded here instead of reaching the disk.
    pub is_simulating: bool,
    /// A fault, and how many fault points pass before it.
    pub scheduled: Option<(usize, Fault)>,
    pub boot_count: u64,
    /// How many more directories and files can be watched.
    pub remaining_watch_count: Option<usize>,
    /// The granularity of file timestamps.
    pub tick_nanoseconds: Option<Timestamp>,
    /// The content of each journal file at its last fsync.
    pub synced_journals: BTreeMap<&'static str, Vec<u8>>,
}

thread_local! {
    pub static FAULTS: RefCell<Faults> = RefCell::default();
}

pub fn reach_fault_point() -> io::Result<()> {
    let fault = FAULTS.with_borrow_mut(|faults| match &mut faults.scheduled {
        Some((0, _)) => faults.scheduled.take(),
        Some((remaining_count, _)) => {
            *remaining_count -= 1;
            None
        }
        None => None,
    });
    match fault {
        None => Ok(()),
        Some((_, Fault::Kill)) => std::panic::resume_unwind(Box::new(Killed)),
        Some((_, Fault::DiskFull)) => Err(Errno::NOSPC.into()),
        Some((_, Fault::Run(function))) => {
            function();
            Ok(())
        }
    }
}

/// Splits a write at its first page, with a fault point before each part. Returns the second part.
pub fn write_first_page<'a>(output: &mut File, content: &'a [u8]) -> io::Result<&'a [u8]> {
    let offset = io::Seek::stream_position(output)? as usize;
    let (first_page, rest) = content.split_at(content.len().min(PAGE_BYTES - offset % PAGE_BYTES));
    reach_fault_point()?;
    output.write_all(first_page)?;
    reach_fault_point()?;
    Ok(rest)
}

pub fn sync_journal(file: &File, name: &'static str) -> io::Result<()> {
    if !is_simulating() {
        return file.sync_data();
    }
    // A failed fsync leaves the pages clean, so no later one writes them until the file is written again. The
    // modification time marks that state.
    reach_fault_point().inspect_err(|_| file.set_modified(UNIX_EPOCH).unwrap())?;
    if file.metadata()?.modified()? == UNIX_EPOCH {
        return Ok(());
    }
    let mut content = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut content, 0)?;
    FAULTS.with_borrow_mut(|faults| faults.synced_journals.insert(name, content));
    reach_fault_point()
}

pub fn is_simulating() -> bool {
    FAULTS.with_borrow(|faults| faults.is_simulating)
}

pub fn get_boot_count() -> u64 {
    FAULTS.with_borrow(|faults| faults.boot_count)
}

pub fn consume_watch() -> rustix::io::Result<()> {
    FAULTS.with_borrow_mut(|faults| {
        if let Some(count) = &mut faults.remaining_watch_count {
            *count = count.checked_sub(1).ok_or(Errno::NOSPC)?;
        }
        Ok(())
    })
}

/// Returns a private copy, so that the machine's other working trees take nothing from a test's quota.
pub fn copy_watch_limit_file(mut limit_file: File) -> io::Result<File> {
    let mut copy = File::from(rustix::fs::memfd_create(
        "watch-limit",
        rustix::fs::MemfdFlags::CLOEXEC,
    )?);
    copy.write_all(io::read_to_string(&mut limit_file)?.as_bytes())?;
    io::Seek::rewind(&mut copy)?;
    Ok(copy)
}

pub fn round_timestamp(timestamp: Timestamp) -> Timestamp {
    FAULTS
        .with_borrow(|faults| faults.tick_nanoseconds)
        .map_or(timestamp, |tick| timestamp - timestamp % tick)
}
