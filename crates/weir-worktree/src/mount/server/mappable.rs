//! The files that may have a writable mapping. The kernel drops their dirty pages if the server is killed, so their
//! ids are also in a log, which the next server turns into a [report](crate::mount::lost_stores). A failed writeback
//! leads to such a report too.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use weir_os::files::allow_absence;

use super::nodes::{NodeId, NodeTable};
use super::state::State;
use crate::mount::lost_stores::{MappedFile, write_report};

/// An array of little-endian node ids. It need only survive its process, so it is never fsynced.
const LOG_NAME: &str = "mappable";
/// The id in a free slot of the log.
const NO_NODE: NodeId = 0;

/// The files that are open for reading and writing, which a writable mapping needs. The kernel releases a file only
/// after its last mapping is gone and written back.
pub(super) struct MappableFiles {
    log_path: PathBuf,
    state: Mutex<OpenFiles>,
}

#[derive(Default)]
struct OpenFiles {
    files: HashMap<NodeId, OpenFile>,
    free_slots: Vec<u64>,
    /// The files with a failed writeback that no report has yet. Each counts as open, so that it stays in the log.
    failed_ids: HashSet<NodeId>,
    /// It is created on first use, since a tree must mount on a full disk.
    log: Option<File>,
}

struct OpenFile {
    open_count: usize,
    slot: u64,
}

impl MappableFiles {
    /// Reports the files in the log of a server that did not exit cleanly. `table` is that server's.
    pub(super) fn load(directory: &Path, table: &NodeTable) -> io::Result<Self> {
        let log_path = directory.join(LOG_NAME);
        let bytes = allow_absence(fs::read(&log_path))?.unwrap_or_default();
        let ids = bytes
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(NodeId::from_le_bytes);
        let files = describe_files(table, ids);
        if !files.is_empty() {
            tracing::warn!(
                file_count = files.len(),
                "the last server may have lost stores through mappings"
            );
            write_report(directory, &files)?;
        }
        let files = Self {
            log_path,
            state: Mutex::default(),
        };
        files.delete_log().map(|()| files)
    }

    /// Must succeed before the `open` does.
    pub(super) fn record_open(&self, id: NodeId) -> io::Result<()> {
        let OpenFiles {
            files,
            free_slots,
            log,
            ..
        } = &mut *self.state.lock();
        let slot = free_slots.last().copied().unwrap_or(files.len() as u64);
        match files.entry(id) {
            Entry::Occupied(mut entry) => entry.get_mut().open_count += 1,
            Entry::Vacant(entry) => {
                let log = match log {
                    Some(log) => log,
                    None => log.insert(File::create(&self.log_path)?),
                };
                write_slot(log, slot, id)?;
                free_slots.pop();
                entry.insert(OpenFile {
                    open_count: 1,
                    slot,
                });
            }
        }
        Ok(())
    }

    pub(super) fn record_release(&self, id: NodeId) {
        let OpenFiles {
            files,
            free_slots,
            log,
            ..
        } = &mut *self.state.lock();
        if let (Entry::Occupied(mut entry), Some(log)) = (files.entry(id), log) {
            entry.get_mut().open_count -= 1;
            if entry.get().open_count == 0 {
                let slot = entry.remove().slot;
                // An id that stays costs one confirmation after a kill.
                let _ = write_slot(log, slot, NO_NODE);
                free_slots.push(slot);
            }
        }
    }

    /// Notes that the kernel has dropped a dirty page of the open file `id`. It needs no disk space.
    pub(super) fn record_failed_writeback(&self, id: NodeId) {
        let state = &mut *self.state.lock();
        if let Some(file) = state.files.get_mut(&id)
            && state.failed_ids.insert(id)
        {
            file.open_count += 1;
        }
    }

    /// Durably reports the files with a failed writeback since the last call. Returns whether there are any.
    pub(super) fn report_failed_writebacks(&self, volume_state: &Mutex<State>) -> io::Result<bool> {
        let ids = std::mem::take(&mut self.state.lock().failed_ids);
        if ids.is_empty() {
            return Ok(false);
        }
        let files = describe_files(&volume_state.lock().table, ids.iter().copied());
        let directory = self.log_path.parent().expect("the log is in a directory");
        let result = write_report(directory, &files);
        for id in ids {
            if result.is_err() {
                self.record_failed_writeback(id);
            }
            self.record_release(id);
        }
        result.map(|()| true)
    }

    pub(super) fn list_ids(&self) -> Vec<NodeId> {
        self.state.lock().files.keys().copied().collect()
    }

    /// Records that no store is unaccounted for, unless a writeback has failed.
    pub(super) fn delete_log(&self) -> io::Result<()> {
        if !self.state.lock().failed_ids.is_empty() {
            return Ok(());
        }
        allow_absence(fs::remove_file(&self.log_path)).map(drop)
    }
}

fn describe_files(table: &NodeTable, ids: impl Iterator<Item = NodeId>) -> Vec<MappedFile> {
    let describe = |inode| MappedFile {
        inode,
        path: table.find_path(inode),
    };
    ids.filter(|&id| table.get(id).is_ok())
        .map(describe)
        .collect()
}

fn write_slot(log: &File, slot: u64, id: NodeId) -> io::Result<()> {
    log.write_all_at(&id.to_le_bytes(), slot * size_of::<NodeId>() as u64)
}
