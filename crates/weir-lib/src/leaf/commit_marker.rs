//! Names a command's commit from before it is stored until the command ends, so that the next process can list it as
//! unlanded after a kill or a power loss.

use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::LazyLock;

use weir_format::{Id, Manifest, Record};
use weir_history::{HistoryError, RecordSink};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, sync_directory};

use super::Session;
use crate::{ApiResult, PathContext};

/// The symlink, in a tree's `.weir`, to `ID:PROCESS_KEY`.
const MARKER_FILE: &str = "running-commit";
/// Identifies this process. A restarted container repeats process ids.
static PROCESS_KEY: LazyLock<String> = LazyLock::new(|| {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    time.as_nanos().to_string()
});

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

    fn write_marker(&self, manifest: &Manifest) -> ApiResult<()> {
        let path = self.get_path();
        allow_absence(fs::remove_file(&path))
            .and_then(|_| symlink(format!("{}:{}", manifest.id(), *PROCESS_KEY), &path))
            .with_path(&path)?;
        // Only these commits can await a landing: a merge may resolve the conflicts of a `land`.
        let header = manifest.header();
        if header.parents.len() > 1 || self.0.leaf.queries.is_protected(&header.branch)? {
            let directory = self.0.tree_root.join(LEAF_DIRECTORY);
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
