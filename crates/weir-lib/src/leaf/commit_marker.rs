//! Names a command's commit from before it is stored until the command ends, so that the next process can list it as
//! unlanded after a kill or a power loss.

use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::thread;

use weir_format::{Id, Manifest, Record};
use weir_history::{HistoryError, RecordSink};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, sync_directory};

use super::Session;
use crate::{ApiResult, PathContext};

/// The symlink, in a tree's `.weir`, to `ID:PROCESS_KEY`.
const MARKER_FILE: &str = "running-commit";
/// The symlink, in a tree's `.weir`, to the id of its latest commit on a protected branch. If the tree also made that
/// commit's parent, `:ID` follows, so that a retry builds the same manifest.
const OWN_COMMITS_FILE: &str = "own-commits";
/// Identifies this process. A restarted container repeats process ids.
static PROCESS_KEY: LazyLock<String> = LazyLock::new(|| {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    time.as_nanos().to_string()
});

/// Atomically makes `path` a symlink to `target`.
pub(crate) fn replace_symlink(path: &Path, target: &str) -> ApiResult<()> {
    let new_path = path.with_extension("new");
    allow_absence(fs::remove_file(&new_path))
        .and_then(|_| symlink(target, &new_path))
        .and_then(|()| fs::rename(&new_path, path))
        .with_path(path)
}

/// The marker of a session's tree. As a sink, it marks each manifest before it passes it to the session's.
pub(crate) struct CommitMarker<'a>(pub &'a Session<'a>);

impl CommitMarker<'_> {
    fn get_path(&self) -> PathBuf {
        self.0.tree_root.join(LEAF_DIRECTORY).join(MARKER_FILE)
    }

    /// Returns the commit, and whether this process marked it.
    fn read_marker(&self) -> Option<(Id, bool)> {
        let target = fs::read_link(self.get_path()).ok()?;
        let (id, key) = target.to_str()?.split_once(':')?;
        Some((id.parse().ok()?, key == *PROCESS_KEY))
    }

    /// Returns the commit that an earlier process was making when it ended.
    pub(crate) fn find_interrupted_commit(&self) -> Option<Id> {
        let (id, is_own) = self.read_marker()?;
        (!is_own).then_some(id)
    }

    /// Returns whether `id` is the tree's latest commit on a protected branch, or an own parent of it.
    pub(crate) fn is_own_commit(&self, id: Id) -> bool {
        fs::read_link(self.get_path().with_file_name(OWN_COMMITS_FILE))
            .is_ok_and(|target| target.to_string_lossy().contains(&id.to_string()))
    }

    fn record_own_commit(&self, manifest: &Manifest) -> ApiResult<()> {
        let target = match manifest.header().parents[..] {
            [parent] if self.is_own_commit(parent) => format!("{}:{parent}", manifest.id()),
            _ => manifest.id().to_string(),
        };
        replace_symlink(&self.get_path().with_file_name(OWN_COMMITS_FILE), &target)
    }

    /// Starts an fsync of `.weir`, which runs beside the scan. The next manifest is written only after it has succeeded.
    pub(crate) fn begin_directory_sync(&self) -> ApiResult<()> {
        let directory = self.0.tree_root.join(LEAF_DIRECTORY);
        let path = directory.clone();
        match thread::Builder::new().spawn(move || sync_directory(&path)) {
            Ok(thread) => *self.0.directory_sync.lock() = Some(thread),
            Err(_) => sync_directory(&directory).with_path(&directory)?,
        }
        Ok(())
    }

    fn write_marker(&self, manifest: &Manifest) -> ApiResult<()> {
        let directory = self.0.tree_root.join(LEAF_DIRECTORY);
        if let Some(thread) = self.0.directory_sync.lock().take() {
            let result = thread.join().unwrap_or_else(|panic| resume_unwind(panic));
            result.with_path(&directory)?;
        }
        let path = self.get_path();
        allow_absence(fs::remove_file(&path))
            .and_then(|_| symlink(format!("{}:{}", manifest.id(), *PROCESS_KEY), &path))
            .with_path(&path)?;
        let header = manifest.header();
        let is_protected = self.0.leaf.queries.is_protected(&header.branch)?;
        if is_protected {
            self.record_own_commit(manifest)?;
        }
        // Only these commits can await a landing: a merge may resolve the conflicts of a `land`.
        if header.parents.len() > 1 || is_protected {
            sync_directory(&directory).with_path(&directory)?;
        }
        Ok(())
    }

    /// Deletes the marker, if it names `id`.
    pub(crate) fn remove_marker(&self, id: Id) -> io::Result<()> {
        if self
            .read_marker()
            .is_some_and(|(marked_id, _)| marked_id == id)
        {
            allow_absence(fs::remove_file(self.get_path()))?;
        }
        Ok(())
    }
}

impl RecordSink for CommitMarker<'_> {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        self.0.sink.write_record(record)
    }

    fn write_manifest(&self, manifest: &Manifest) -> Result<(), HistoryError> {
        self.write_marker(manifest)
            .map_err(|error| HistoryError::Storage(error.into()))?;
        self.0.sink.write_manifest(manifest)
    }

    fn begin_flush(&self) -> Result<(), HistoryError> {
        self.0.sink.begin_flush()
    }

    fn flush(&self) -> Result<(), HistoryError> {
        self.0.sink.flush()
    }
}
