//! Records what an unfinished update has left at each path, so that a recovery can tell that from a later edit.
//!
//! The log is never synced. It survives its process, and proves nothing once the page cache may have been lost.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use weir_format::{Entry, FileState};
use weir_os::files::allow_absence;
use xxhash_rust::xxh3::xxh3_64;

use super::plan::Plan;
use crate::Result;
use crate::error::IoContext;

/// It has the inode number of its directory, so that a copy is ignored, and then a [`Record`] for each change.
const FILE_NAME: &str = "write-log";
/// The state of a path that is being written.
const UNKNOWN_STATE: u64 = 0;

/// A hash of a path, and one of what it holds.
type Record = [[u8; 8]; 2];

fn hash_state(path: &[u8], file: Option<FileState>) -> u64 {
    let mut bytes = Vec::new();
    Entry { path, file }.write_to(&mut bytes);
    xxh3_64(&bytes).max(UNKNOWN_STATE + 1)
}

fn encode_record(path: &[u8], state: u64) -> Record {
    [xxh3_64(path), state].map(u64::to_le_bytes)
}

/// The log of the writes in progress. An update needs no disk space for it: one that cannot be written is deleted.
pub(crate) struct WriteLog {
    path: PathBuf,
    file: Mutex<Option<File>>,
}

impl WriteLog {
    /// Replaces the log in `state_directory` with one that has what `plan` found.
    pub(crate) fn create(state_directory: &Path, plan: &Plan<'_>) -> Result<Self> {
        let path = state_directory.join(FILE_NAME);
        let create_file = || -> io::Result<File> {
            let mut bytes = state_directory.metadata()?.ino().to_le_bytes().to_vec();
            for action in &plan.actions {
                let state = hash_state(&action.path, action.found.get_file());
                bytes.extend(encode_record(&action.path, state).as_flattened());
            }
            let temporary_path = path.with_extension("new");
            allow_absence(fs::remove_file(&temporary_path))?;
            let mut file = File::create_new(&temporary_path)?;
            file.write_all(&bytes)?;
            fs::rename(temporary_path, &path).map(|()| file)
        };
        let file = create_file().ok();
        if file.is_none() {
            Self::delete(state_directory)?;
        }
        Ok(Self {
            path,
            file: Mutex::new(file),
        })
    }

    pub(crate) fn delete(state_directory: &Path) -> Result<()> {
        let path = state_directory.join(FILE_NAME);
        allow_absence(fs::remove_file(&path)).at_path("delete", &path)?;
        Ok(())
    }

    /// Must precede each change of `path`.
    pub(crate) fn begin_write(&self, path: &[u8]) -> Result<()> {
        self.append_record(encode_record(path, UNKNOWN_STATE))
    }

    pub(crate) fn end_write(&self, path: &[u8], file: Option<FileState>) -> Result<()> {
        self.append_record(encode_record(path, hash_state(path, file)))
    }

    fn append_record(&self, record: Record) -> Result<()> {
        let mut file = self.file.lock();
        if let Some(open_file) = &mut *file
            && open_file.write_all(record.as_flattened()).is_err()
        {
            allow_absence(fs::remove_file(&self.path)).at_path("delete", &self.path)?;
            *file = None;
        }
        Ok(())
    }
}

/// The last state of each path in a [`WriteLog`].
#[derive(Default)]
pub(crate) struct LoggedStates(HashMap<u64, u64>);

impl LoggedStates {
    pub(crate) fn load(state_directory: &Path) -> Result<Self> {
        let path = state_directory.join(FILE_NAME);
        let bytes = allow_absence(fs::read(&path))
            .at_path("read", &path)?
            .unwrap_or_default();
        let metadata = state_directory
            .metadata()
            .at_path("stat", state_directory)?;
        let records = bytes
            .strip_prefix(&metadata.ino().to_le_bytes())
            .unwrap_or_default();
        let pairs = records.as_chunks::<8>().0.as_chunks::<2>().0.iter();
        Ok(Self(
            pairs
                .map(|record| record.map(u64::from_le_bytes).into())
                .collect(),
        ))
    }

    /// Whether the update is known to have left something other than `found` at `path`.
    pub(crate) fn is_changed(&self, path: &[u8], found: Option<FileState>) -> bool {
        let state = self.0.get(&xxh3_64(path));
        state.is_some_and(|&state| state != UNKNOWN_STATE && state != hash_state(path, found))
    }
}
