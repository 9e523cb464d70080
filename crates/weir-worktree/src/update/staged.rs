//! A first checkout whose files are written while its blobs still arrive.
//!
//! The files go into a directory inside the state directory, where nothing takes them for a checkout. Once the
//! manifest is visible, an ordinary journaled update moves that directory's entries into the root.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::Builder;

use bytes::Bytes;
use weir_format::path::is_reserved;
use weir_format::{Id, Kind, Reference};
use weir_history::{Change, HistoryError};

use super::plan::{Action, PathState, Plan};
use super::write::{Outcome, Writer};
use super::{finish_update, recover};
use crate::disk::Disk;
use crate::error::IoContext;
use crate::index::{Index, IndexEntry};
use crate::journal::{Phase, Transition, TreeState, WriteProgress};
use crate::open_tree::OpenTree;
use crate::state_directory::UpdateTag;
use crate::system::{Linux, System};
use crate::{Error, Result, TreeContext};

const STAGING_DIRECTORY: &str = ".weir/worktree/staging";

/// The files of a manifest, waiting for [`crate::WorkingTree::adopt_checkout`]. Dropping it deletes them.
pub struct StagedCheckout {
    directory: StagingDirectory,
    state: TreeState,
    index: Index,
    changes: Vec<Change>,
    /// One for each of `changes`.
    outcomes: Vec<Outcome>,
}

impl StagedCheckout {
    /// Writes the files of `id` for the working tree at `root`. `subscribe` gets the ids of its blobs, and returns groups
    /// of them as they arrive. The other files are read from the repository of `context`, with no presence check, so
    /// that may block until an artifact arrives.
    pub fn write<Groups: Iterator<Item = Vec<(Id, Bytes)>>>(
        root: &Path,
        context: TreeContext<'_>,
        id: Id,
        subscribe: impl FnOnce(HashSet<Id>) -> Groups,
    ) -> Result<Self> {
        Self::write_on_system(&Linux, root, context, id, subscribe)
    }

    pub(crate) fn write_on_system<Groups: Iterator<Item = Vec<(Id, Bytes)>>>(
        system: &'static dyn System,
        root: &Path,
        context: TreeContext<'_>,
        id: Id,
        subscribe: impl FnOnce(HashSet<Id>) -> Groups,
    ) -> Result<Self> {
        let directory = StagingDirectory::create(root)?;
        let branch = context.history.read_manifest(id)?.header().branch.clone();
        let changes = context.history.diff(None, Some(id))?;
        let disk = Disk::open(&directory.path, system)?;
        let outcomes = write_changes(&Writer::new(context, &disk), &changes, subscribe)?;
        let entries = changes
            .iter()
            .zip(&outcomes)
            .filter_map(|(change, outcome)| {
                Some((
                    change.path.as_slice(),
                    IndexEntry {
                        file: change.new?,
                        fingerprint: outcome.get_fingerprint(),
                    },
                ))
            });
        let index = Index::from_entries(id, entries);
        Ok(Self {
            directory,
            state: TreeState::new(Some(id), branch),
            index,
            changes,
            outcomes,
        })
    }
}

/// Creates the file of each of `changes`, and returns their outcomes.
fn write_changes<Groups: Iterator<Item = Vec<(Id, Bytes)>>>(
    writer: &Writer<'_>,
    changes: &[Change],
    subscribe: impl FnOnce(HashSet<Id>) -> Groups,
) -> Result<Vec<Outcome>> {
    let write_files = |indexes: Vec<usize>, contents: &[Option<Bytes>]| {
        let actions = indexes.iter().map(|&index| Action {
            path: (&changes[index].path).into(),
            found: PathState::Absent,
            old: None,
            new: changes[index].new,
        });
        let actions = actions.collect();
        let outcomes = writer.execute_plan(&Plan { actions }, contents)?;
        Ok::<_, Error>(Vec::from_iter(indexes.into_iter().zip(outcomes)))
    };
    let (mut unwritten, mut chunked_indexes) = (HashMap::<Id, Vec<usize>>::new(), Vec::new());
    for (index, change) in changes.iter().enumerate() {
        match change.new.map(|file| file.content) {
            Some(Reference {
                id,
                kind: Kind::Blob,
            }) => unwritten.entry(id).or_default().push(index),
            _ => chunked_indexes.push(index),
        }
    }
    let write_blobs = || {
        let mut outcomes = Vec::with_capacity(changes.len());
        for blobs in subscribe(unwritten.keys().copied().collect()) {
            let mut files = Vec::new();
            for (id, content) in blobs {
                let indexes = unwritten.remove(&id).into_iter().flatten();
                files.extend(indexes.map(|index| (index, Some(content.clone()))));
            }
            files.sort_unstable_by_key(|&(index, _)| index);
            let (indexes, contents): (Vec<_>, Vec<_>) = files.into_iter().unzip();
            outcomes.extend(write_files(indexes, &contents)?);
        }
        let mut indexes = Vec::from_iter(unwritten.into_values().flatten());
        indexes.sort_unstable();
        outcomes.extend(write_files(indexes, &[])?);
        Ok::<_, Error>(outcomes)
    };
    // A chunked file waits for the download, and the download waits until its groups are taken.
    let mut outcomes = std::thread::scope(|scope| {
        let chunked_files = (!chunked_indexes.is_empty())
            .then(|| Builder::new().spawn_scoped(scope, || write_files(chunked_indexes, &[])))
            .transpose()
            .in_operation("start a thread for", STAGING_DIRECTORY.as_bytes())?;
        let mut outcomes = write_blobs()?;
        if let Some(thread) = chunked_files {
            let result = thread.join().unwrap_or_else(|panic| resume_unwind(panic));
            outcomes.extend(result?);
        }
        Ok::<_, Error>(outcomes)
    })?;
    outcomes.sort_unstable_by_key(|&(index, _)| index);
    Ok(outcomes.into_iter().map(|(_, outcome)| outcome).collect())
}

/// It is locked for as long as it is in use.
struct StagingDirectory {
    path: PathBuf,
    file: File,
}

impl StagingDirectory {
    fn create(root: &Path) -> Result<Self> {
        remove_abandoned_staging_directory(root);
        let path = root.join(STAGING_DIRECTORY);
        let file = fs::create_dir(&path).and_then(|()| lock_directory(&path));
        Ok(Self {
            file: file.in_operation("create", STAGING_DIRECTORY.as_bytes())?,
            path,
        })
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        // What remains is removed when the tree is next opened.
        let _ = fs::remove_dir_all(&self.path);
    }
}

fn lock_directory(path: &Path) -> std::io::Result<File> {
    let directory = File::open(path)?;
    directory.try_lock()?;
    Ok(directory)
}

/// Deletes what a killed process had staged for the working tree at `root`.
pub(crate) fn remove_abandoned_staging_directory(root: &Path) {
    let path = root.join(STAGING_DIRECTORY);
    drop(lock_directory(&path).map(|file| StagingDirectory { path, file }));
}

fn list_names(directory_path: &Path) -> Result<Vec<Vec<u8>>> {
    fs::read_dir(directory_path)
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.file_name().as_bytes().to_vec()))
                .collect()
        })
        .in_operation("list directory", directory_path.as_os_str().as_bytes())
}

pub(crate) fn adopt_checkout(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    staged: StagedCheckout,
) -> Result<Option<usize>> {
    let StagedCheckout {
        directory,
        state,
        index,
        changes,
        outcomes,
    } = staged;
    let is_visible =
        |id| Ok::<_, HistoryError>(context.history.repository().get_graph_node(id)?.is_some());
    if tree.state().id.is_some()
        || tree.state().merge.is_some()
        || !list_names(&tree.disk.root_path)?
            .iter()
            .all(|name| is_reserved(name))
        || !state.id.map_or(Ok(false), is_visible)?
    {
        return Ok(None);
    }
    let names = list_names(&directory.path)?;
    let tag = UpdateTag::generate();
    let transition = Transition {
        progress: WriteProgress::Writing { tag },
        to: state.id,
        ..Transition::default()
    };
    tree.journal
        .begin_transition(state, transition, |previous| Phase::Updating { previous })?;
    let move_entry = |name: &Vec<u8>| {
        tree.disk
            .system
            .move_entry(directory.file.as_fd(), tree.disk.root(), name)
            .in_operation("create", name)
    };
    if names.iter().try_for_each(move_entry).is_err() {
        // Recovery writes the remaining files or undoes the update. Some file systems have no `NOREPLACE`.
        drop(directory);
        recover(tree, context)?;
        return Ok(tree.state().id.map(|_| changes.len()));
    }
    tree.cache.replace_index(index);
    tree.detector.mark_dirty(b"");
    let files = changes
        .iter()
        .zip(outcomes)
        .map(|(change, outcome)| (&*change.path, PathState::Absent, change.new, outcome));
    finish_update(tree, tag, files, |_| true)?;
    Ok(Some(changes.len()))
}
