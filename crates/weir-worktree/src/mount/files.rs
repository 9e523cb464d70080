//! Updates, commits and recoveries of a mounted tree.
//!
//! The server applies an update as one durable record with a marker. So a recovery needs to examine no file: the marker
//! tells whether the journal's unfinished transition has happened.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::path::is_reserved;
use weir_format::{FileState, Id, Reference};
use weir_history::{Change, HistoryError, Tree};
use weir_os::process::get_umask;
use weir_os::threads::run_concurrently;

use super::connection::ServerConnection;
use super::lost_stores::{list_damaged_ignored_files, mark_reported_files};
use super::protocol::{ControlRequest, ExpectedFile, FileChange, Marker, NewFile, UpdateRequest};
use super::stats::{MountedStat, read_stats};
use crate::disk::{CacheIdentity, CacheState, Disk, Timestamp, hash_path};
use crate::flush::{FlushPriority, InodeChange, SyncOutcome, UnsyncedFile, sync_files};
use crate::index::Index;
use crate::journal::{Findings, Phase, Transition, WriteProgress};
use crate::open_tree::OpenTree;
use crate::scan::{ChangeDetector, ScanResult, Scanner, Scope};
use crate::state_directory::UpdateTag;
use crate::tree_kind::{PreparedCommit, TreeKind};
use crate::update::{
    Action, PathState, PlannedUpdate, list_overrides, store_commit, store_manifest,
};
use crate::{Error, Result, TreeContext, TreeState};

pub(crate) struct MountedFiles {
    connection: Arc<ServerConnection>,
}

impl TreeKind for MountedFiles {
    fn is_disconnected(&self) -> bool {
        self.connection.is_closed()
    }

    fn list_referenced_contents(&self, tree: &OpenTree) -> Result<Vec<Reference>> {
        let files = self
            .connection
            .list_untracked_stored_files(tree.cache.index())?;
        let mut contents = Vec::from_iter(files.into_iter().map(|(_, file)| file.content));
        if self.connection.version >= 2 {
            let request = ControlRequest::ListUnlistedContents;
            contents.extend(self.connection.send_request::<Vec<Reference>>(&request)?);
        }
        Ok(contents)
    }

    fn remove_lost_files(
        &self,
        tree: &OpenTree,
        context: TreeContext<'_>,
        target_id: Id,
        back_up: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let target_tree = context.history.load_tree(target_id)?;
        self.create_detector().mark_dirty(b"");
        let files = self
            .connection
            .list_untracked_stored_files(&Index::default());
        // The listing has replaced the dirty paths with those of an empty index.
        self.create_detector().mark_dirty(b"");
        let mut changes = Vec::new();
        for (path, file) in files? {
            if Some(file) == target_tree.find_file(&path) {
                continue;
            }
            match context.history.compute_content_length(file.content) {
                Err(HistoryError::Missing(_)) => {
                    back_up(&path)?;
                    changes.push(FileChange {
                        path,
                        expected: ExpectedFile::File(file),
                        new: None,
                    });
                }
                result => _ = result?,
            }
        }
        self.send_update(&ControlRequest::Update(UpdateRequest {
            changes,
            ..create_update_request(tree, context)
        }))
    }

    fn list_damaged_ignored_paths(&self, tree: &OpenTree) -> Result<Vec<Vec<u8>>> {
        Ok(list_damaged_ignored_files(tree)?.into_keys().collect())
    }

    fn list_dirty_paths(&self, tree: &OpenTree) -> Result<Scope> {
        self.connection
            .list_dirty_paths(&tree.disk, tree.cache.index())
    }

    fn scan_beside_merge(&self, scanner: Scanner<'_>) -> Result<Option<(ScanResult, Vec<Change>)>> {
        self.connection.scan_beside_merge(scanner)
    }

    fn list_merged_deletions(&self, tree: &OpenTree) -> Result<Vec<Vec<u8>>> {
        (self.connection).list_merged_deletions(&tree.disk, tree.cache.index())
    }

    fn read_mounted_stats(
        &self,
        tree: &OpenTree,
        paths: &[&[u8]],
    ) -> Result<Option<Vec<Option<MountedStat>>>> {
        read_stats(&self.connection, &tree.disk, paths)
    }

    fn populate(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        state: &TreeState,
    ) -> Result<Option<usize>> {
        let (Some(id), None, None) = (state.id, tree.state().id, &tree.state().merge) else {
            return Ok(None);
        };
        let is_metadata = |path: &[u8]| {
            path.split(|&byte| byte == b'/')
                .next()
                .is_some_and(is_reserved)
        };
        if self.connection.version == 0
            || !context.foreign_paths.iter().all(|path| is_metadata(path))
            || !self
                .list_dirty_paths(tree)?
                .iterate_roots()
                .all(is_metadata)
        {
            return Ok(None);
        }
        let files = context.history.load_tree(id)?;
        let build_index = || {
            let Some(announce_move) = context.announce_move else {
                return Index::from_tree(files);
            };
            let changes: Arc<[Change]> = Tree::default().diff(&files).into();
            announce_move(weir_gitdir::TreeMove {
                old_id: None,
                new_id: id,
                unstored_manifest: None,
                merged_ids: Vec::new(),
                changes: changes.clone(),
            });
            Index::from_paths(files, changes.iter().map(|change| &*change.path))
        };
        let tag = UpdateTag::generate();
        let transition = Transition {
            to: Some(id),
            progress: WriteProgress::Writing { tag },
            ..Transition::default()
        };
        context.measure("sync", || {
            tree.journal
                .begin_transition(state.clone(), transition, |previous| Phase::Updating {
                    previous,
                })
        })?;
        let request = UpdateRequest {
            marker: Marker::Update(tag.0),
            ..create_update_request(tree, context)
        };
        let request = ControlRequest::Populate(id, request);
        let (index, result) = run_concurrently(
            || context.measure("index", build_index),
            || context.measure("files", || self.connection.send_request(&request)),
        );
        let result = result.and_then(|file_count| {
            tree.cache.replace_index(index);
            let end_time = tree.state_directory.read_clock()?;
            tree.journal.finish_transition(end_time, |_| true)?;
            Ok(file_count)
        });
        let Err(error) = result else {
            return result.map(Some);
        };
        match self.recover(tree, context) {
            Ok(()) if tree.state() == state => {
                Ok(Some(context.history.load_tree(id)?.iterate_files().count()))
            }
            // An update needs no base, and reports its own errors.
            Ok(()) => Ok(None),
            Err(_) => Err(Error::UpdateIncomplete(Box::new(error))),
        }
    }

    fn execute_update(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        planned: PlannedUpdate<'_>,
    ) -> Result<()> {
        let Err(error) = self.switch_files(tree, context, &planned) else {
            return Ok(());
        };
        match self.recover(tree, context) {
            Ok(()) if self.sync_marker()? == Marker::Update(planned.tag.0) => Ok(()),
            Ok(()) => Err(error),
            Err(_) => Err(Error::UpdateIncomplete(Box::new(error))),
        }
    }

    fn apply_commit(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        commit: PreparedCommit<'_>,
    ) -> Result<()> {
        let transition = Transition {
            from: tree.state().id,
            to: Some(commit.manifest.id()),
            progress: WriteProgress::Finished {
                end_time: commit.read_time,
            },
            conflict_records: tree.journal.conflict_records().to_vec(),
            ..Transition::default()
        };
        store_commit(tree, context, &commit, transition)?;
        self.move_index(tree, context, &commit);
        let is_examined = |change: &&Change| {
            (commit.examined_paths).is_none_or(|paths| paths.contains(&change.path))
        };
        let edits = commit.changes.iter().filter(is_examined);
        let result = context
            .measure("files", || {
                self.release_edits(tree, commit.manifest.id(), edits)
            })
            .and_then(|()| {
                tree.journal
                    .finish_transition(commit.read_time, |path| commit.changes_path(path))
            });
        // The commit exists and is being pushed, so the command must not fail. A recovery finishes the transition.
        if let Err(error) = result {
            tracing::warn!(%error, "cannot record the end of a commit");
        }
        Ok(())
    }

    fn recover(&self, tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
        self.recover_transition(tree, context)?;
        mark_reported_files(tree, context).inspect_err(|_| tree.journal.mark_stale())
    }
}

impl MountedFiles {
    pub(crate) fn connect(root: &Path) -> Result<Self> {
        let connection =
            ServerConnection::open_with_version(root).map_err(Error::MountDisconnected)?;
        // The directory beneath the mount is empty, so each edit would count as a deletion.
        if !super::server::is_attached(root).map_err(Error::MountDisconnected)? {
            // A stopping server closes its socket before it unmounts.
            ServerConnection::open(root).map_err(Error::MountDisconnected)?;
            return Err(Error::MountedInOtherNamespace);
        }
        Ok(Self {
            connection: Arc::new(connection),
        })
    }

    pub(crate) fn create_detector(&self) -> Box<dyn ChangeDetector> {
        Box::new(Arc::clone(&self.connection))
    }

    fn sync_marker(&self) -> Result<Marker> {
        self.connection.send_request(&ControlRequest::SyncMarker)
    }

    /// Makes the index list the stored manifest of `commit`.
    fn move_index(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        commit: &PreparedCommit<'_>,
    ) {
        let id = commit.manifest.id();
        // Applying the changes one by one would decode each of their directories, and make each path dirty.
        if let Some(paths) = commit.examined_paths
            && let Ok(files) = context.history.load_tree(id)
        {
            tree.cache.move_to_tree(files, commit.changes);
            self.connection.clear_merged_changes();
            for path in paths.iterate_paths() {
                tree.detector.mark_dirty(path);
            }
        } else {
            self.connection.replace_merged_changes(Vec::new());
            tree.move_index(Some(id), commit.iterate_changes());
        }
    }

    fn switch_files(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        planned: &PlannedUpdate<'_>,
    ) -> Result<()> {
        let PlannedUpdate { update, plan, .. } = planned;
        let begins_merge = update.state.merge.is_some()
            && matches!(tree.journal.phase(), Phase::Updating { previous } if previous.merge.is_none());
        if begins_merge || update.state.merge.is_none() || !update.changes.is_empty() {
            self.connection.replace_merged_changes(Vec::new());
        }
        let absent_files = plan
            .actions
            .iter()
            .filter(|action| action.new.is_none() && !action.is_needed());
        let request = UpdateRequest {
            marker: Marker::Update(planned.tag.0),
            changes: list_file_changes(tree, planned)?,
            absent_paths: absent_files
                .map(|action| Bytes::copy_from_slice(&action.path))
                .collect(),
            ..create_update_request(tree, context)
        };
        let request = match self.connection.version {
            0 => ControlRequest::Update(request),
            _ => ControlRequest::UpdateSince(tree.command_start_time, request),
        };
        // No path of `changes` becomes dirty. If the server fails, the recovery moves the index back.
        let new_files = update
            .new_manifest
            .is_none()
            .then(|| context.history.load_tree(update.state.id));
        let new_files = new_files.transpose()?;
        let move_index = || {
            if let Some(files) = new_files {
                context.measure("index", || tree.cache.move_to_tree(files, &update.changes));
            }
        };
        let ((), result) = run_concurrently(move_index, || {
            context.measure("files", || self.send_update(&request))
        });
        result?;
        let mut merged_changes = Vec::new();
        if begins_merge {
            merged_changes = list_stored_merge_changes(tree, planned);
        }
        let mut merged_paths = merged_changes.iter().map(|change| &change.path).peekable();
        for path in update.overrides.keys() {
            if merged_paths.next_if_eq(&path).is_none() {
                tree.detector.mark_dirty(path);
            }
        }
        if begins_merge {
            self.connection.replace_merged_changes(merged_changes);
        }
        if let Some(manifest) = update.new_manifest {
            context.measure("sync", || store_manifest(context, manifest))?;
            // Applying the changes one by one would decode each of their directories.
            context.measure("index", || {
                match context.history.load_tree(update.state.id) {
                    Ok(files) => tree.cache.move_to_tree(files, &update.changes),
                    Err(_) => {
                        let changes = update.changes.iter().map(|change| (change, None));
                        tree.cache.apply_changes(update.state.id, changes, |_| {})
                    }
                }
            });
            tree.journal
                .compact_transition(list_overrides(&update.changes, plan));
        }
        let end_time = tree.state_directory.read_clock()?;
        tree.journal
            .finish_transition(end_time, |path| plan.find_action(path).is_some())
    }

    fn send_update(&self, request: &ControlRequest) -> Result<()> {
        match self.connection.send_request::<Option<Bytes>>(request)? {
            Some(path) => Err(Error::ConcurrentModification(path.into())),
            None => Ok(()),
        }
    }

    /// Makes the committed `changes` durable in the mount, and frees their copies on disk.
    fn release_edits<'a>(
        &self,
        tree: &OpenTree,
        id: Id,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Result<()> {
        let files = changes.filter_map(|change| Some((change.path.clone().into(), change.new?)));
        let request = ControlRequest::ReleaseEdits(Marker::Commit(id), files.collect());
        let mut kept_files = Vec::new();
        for path in self.connection.send_request::<Vec<Bytes>>(&request)? {
            kept_files.push(UnsyncedFile {
                path: (*path).into(),
                is_entry_changed: true,
                expected: None,
                inodes: InodeChange::default(),
            });
        }
        match sync_files(&tree.disk, kept_files.iter(), || FlushPriority::Background)? {
            SyncOutcome::Failed(error) => Err(error),
            _ => Ok(()),
        }
    }

    fn recover_transition(&self, tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
        let identity =
            CacheIdentity::read(&Disk::open(&tree.state_directory.path, tree.disk.system)?);
        let mut findings = Findings::default();
        match tree.journal.phase() {
            Phase::Finished => {
                tree.catch_up_index(context.history)?;
                tree.journal.skip_recovery(identity);
                return Ok(());
            }
            Phase::Updating { .. } => {
                tree.journal.begin_recovery()?;
                self.recover_update(tree, context)?;
            }
            Phase::Committing { .. } => {
                tree.journal.begin_recovery()?;
                let cache_state = identity.compare_with(tree.journal.cache_identity());
                findings.ambiguous_files = self.recover_commit(tree, context, cache_state)?;
            }
            Phase::Undoing => {}
        }
        tree.detector.mark_dirty(b"");
        tree.catch_up_index(context.history)?;
        tree.journal.add_findings(findings);
        let end_time = tree.state_directory.read_clock()?;
        tree.journal.finish_recovery(identity, end_time)
    }

    /// Undoes the unfinished update, unless the mount has applied it and its manifest is stored.
    fn recover_update(&self, tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
        let tag = tree.journal.get_unfinished_update_tag();
        if Some(self.sync_marker()?) == tag.map(|tag| Marker::Update(tag.0)) {
            if tree.is_manifest_stored(context)? {
                return Ok(());
            }
            // The transition to a manifest that is not stored lists every path.
            let mut changes = Vec::new();
            for change in &tree.journal.last_transition().overrides {
                changes.push(FileChange {
                    path: change.path.clone().into(),
                    expected: change.new.map_or(ExpectedFile::Absent, ExpectedFile::File),
                    new: change.old.map(NewFile::Stored),
                });
            }
            self.send_update(&ControlRequest::Update(UpdateRequest {
                skips_conflicts: true,
                changes,
                ..create_update_request(tree, context)
            }))?;
        }
        tree.journal.begin_undo()
    }

    /// Finishes or cancels the unfinished commit, and returns its files that a power loss may have damaged.
    fn recover_commit(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        cache_state: CacheState,
    ) -> Result<Vec<(Vec<u8>, Option<FileState>)>> {
        let &Transition { from, to, .. } = tree.journal.last_transition();
        let id = to.expect("a commit has a manifest");
        let mut ambiguous_files = Vec::new();
        if !tree.is_manifest_stored(context)? {
            tree.journal.cancel_transition()?;
            return Ok(ambiguous_files);
        }
        if self.sync_marker()? == Marker::Commit(id) {
            return Ok(ambiguous_files);
        }
        let changes = context.history.diff(from, to)?;
        if cache_state == CacheState::Lost {
            let mut cursor = tree.disk.create_cursor();
            for change in &changes {
                let file = hash_path(&mut cursor, &change.path, Timestamp::MIN)?;
                let file = file.map(|(file, _)| file);
                if file != change.new {
                    ambiguous_files.push((change.path.clone(), file));
                }
            }
        }
        // The marker would end a repeated recovery before it has found the same files.
        if ambiguous_files.is_empty() {
            self.release_edits(tree, id, changes.iter())?;
        }
        Ok(ambiguous_files)
    }
}

/// Returns a request without changes, for the caller of `context`.
fn create_update_request(tree: &OpenTree, context: TreeContext<'_>) -> UpdateRequest {
    let current_directory = context.caller.and_then(|caller| caller.current_directory);
    let umask = context.caller.and_then(|caller| caller.umask);
    UpdateRequest {
        marker: Marker::None,
        umask: umask.unwrap_or_else(get_umask),
        kept_directory: current_directory
            .and_then(|(device, inode)| (device == tree.disk.device).then_some(inode)),
        skips_conflicts: false,
        changes: Vec::new(),
        absent_paths: Vec::new(),
    }
}

/// Returns the changes that the merge of `planned` makes without a conflict, at paths that had no edit.
fn list_stored_merge_changes(tree: &OpenTree, planned: &PlannedUpdate<'_>) -> Vec<Change> {
    let conflicts = (planned.update.state.merge.iter()).flat_map(|merge| &merge.conflicts);
    let conflicted_paths = HashSet::<&[u8]>::from_iter(conflicts.map(|conflict| &*conflict.path));
    let records = tree.journal.conflict_records().iter();
    let unstored_ids = HashSet::<Id>::from_iter(records.map(|record| record.id));
    let actions = planned.plan.actions.iter().filter(|action| {
        let was_unedited = match action.found {
            PathState::Unmodified(_) => true,
            PathState::Absent => tree.cache.index().get(&action.path).is_none(),
            _ => false,
        };
        was_unedited
            && action.is_needed()
            && !conflicted_paths.contains(&*action.path)
            && (action.new).is_none_or(|file| !unstored_ids.contains(&file.content.id))
    });
    let to_change = |action: &Action<'_>| Change {
        path: action.path.to_vec(),
        old: action.found.get_file(),
        new: action.new,
    };
    actions.map(to_change).collect()
}

fn list_file_changes(tree: &OpenTree, planned: &PlannedUpdate<'_>) -> Result<Vec<FileChange>> {
    let conflict_records = tree.journal.conflict_records();
    let mut changes = Vec::with_capacity(planned.plan.actions.len());
    for action in planned
        .plan
        .actions
        .iter()
        .filter(|action| action.is_needed())
    {
        let new = match action.new {
            Some(file)
                if conflict_records
                    .iter()
                    .any(|record| record.id == file.content.id) =>
            {
                let content = planned.history.read_blob(file.content.id)?;
                Some(NewFile::Inline(file.mode, content))
            }
            file => file.map(NewFile::Stored),
        };
        let expected = match action.found {
            PathState::File { file: None, .. } => ExpectedFile::Special,
            found => found
                .get_file()
                .map_or(ExpectedFile::Absent, ExpectedFile::File),
        };
        changes.push(FileChange {
            path: Bytes::copy_from_slice(&action.path),
            expected,
            new,
        });
    }
    Ok(changes)
}
