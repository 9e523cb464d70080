//! Changes the files on disk as one transaction.
//!
//! 1. [`plan`] looks at every path, and refuses if uncommitted work conflicts with it.
//! 2. The journal records the transition, with the only fsync.
//! 3. [`write`] writes and deletes files, without syncing them.
//! 4. A new manifest is stored, and so published, only now that nothing else can fail.
//! 5. The journal records the end, without an fsync.
//!
//! If step 3 or 4 fails, [`recovery`] undoes the update. After a crash it finishes or undoes it, and checks the files
//! of every transition that [`crate::flush`] has not made durable.

mod commit;
mod damage;
mod plan;
mod recovery;
mod report;
mod rule_changes;
mod staged;
mod torn;
mod write;
mod write_log;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use weir_format::{FileState, Id, Manifest, Record};
use weir_history::{Change, History};

pub(crate) use self::commit::{apply_commit, store_commit};
pub(crate) use self::plan::{Action, Overwrite, PathState};
use self::plan::{Plan, Planner, Step};
pub(crate) use self::recovery::recover;
use self::recovery::undo_failed_update;
pub use self::report::REPAIR_REPORT_PATH;
use self::rule_changes::list_exposed_paths;
pub use self::staged::StagedCheckout;
pub(crate) use self::staged::{adopt_checkout, remove_abandoned_staging_directory};
pub(crate) use self::torn::{ZeroCheck, has_zeroed_sector};
use self::write::{Outcome, Writer};
use self::write_log::WriteLog;
use crate::disk::FileSystem;
use crate::flush::UnsyncedFile;
use crate::journal::{Journal, Phase, Transition, TreeState, WriteProgress};
use crate::open_tree::OpenTree;
use crate::scan::{Exception, Scope, check_is_uncovered, check_is_unmasked};
use crate::state_directory::UpdateTag;
use crate::{Error, Result, TreeContext};

/// An update of at most this many files reads all their blobs first, so that a damaged one changes not even a
/// timestamp. A larger one reads most blobs as it writes them, and relies on the undo.
const MAX_SMALL_UPDATE_FILE_COUNT: usize = 24;

/// A change of the working tree.
pub(crate) struct Update<'a> {
    pub state: TreeState,
    /// The diff from the checked-out manifest to that of `state`.
    pub changes: Vec<Change>,
    /// What may be overwritten at the paths of `changes`.
    pub overwrite: Overwrite,
    /// Further paths to write or delete, with what may be overwritten there. They take precedence over `changes`.
    pub overrides: BTreeMap<Vec<u8>, (Option<FileState>, Overwrite)>,
    /// The manifest of `state`, if it must be stored. Its blobs already are.
    pub new_manifest: Option<&'a Manifest>,
    /// Whether each blob to write is known to be in the repository or in `conflict_records`.
    pub has_intact_blobs: bool,
    /// The content of `overrides` that the repository lacks, if the update begins a pending merge.
    pub conflict_records: Vec<Record>,
    /// The untracked paths of `overrides` that the next commit takes even if they are ignored.
    pub included_paths: Vec<Vec<u8>>,
    /// The mounted directories that may be written although they show none of their tracked files.
    pub emptied_volumes: Scope,
}

impl Update<'_> {
    /// Returns an update to `state` that changes no file.
    pub(crate) fn new(state: TreeState) -> Self {
        let overrides = BTreeMap::new();
        Self {
            state,
            changes: Vec::new(),
            overwrite: Overwrite::Nothing,
            overrides,
            new_manifest: None,
            has_intact_blobs: false,
            conflict_records: Vec::new(),
            included_paths: Vec::new(),
            emptied_volumes: Scope::default(),
        }
    }

    fn list_steps(&self) -> Vec<Step<'_>> {
        let changes = self
            .changes
            .iter()
            .filter(|change| !self.overrides.contains_key(&change.path));
        let mut steps: Vec<Step<'_>> = changes
            .map(|change| Step {
                path: &change.path,
                new: change.new,
                tracked: Some(change.old),
                overwrite: self.overwrite,
                is_referenced: self.new_manifest.is_none() || self.has_intact_blobs,
            })
            .chain(self.overrides.iter().map(|(path, &(new, overwrite))| Step {
                path,
                new,
                tracked: None,
                overwrite,
                is_referenced: self.has_intact_blobs,
            }))
            .collect();
        steps.sort_by_key(|step| step.path);
        steps
    }
}

/// An update that conflicts with no uncommitted work.
pub(crate) struct PlannedUpdate<'a> {
    pub update: &'a Update<'a>,
    pub plan: &'a Plan<'a>,
    /// Also reads the conflicted files that the repository lacks.
    pub history: &'a History,
    /// That of the transition, which the journal has durably begun.
    pub tag: UpdateTag,
    /// Empty, or the content of some actions of `plan`.
    prefetched: Vec<Option<Bytes>>,
    /// `None` in a mounted tree, whose updates are atomic.
    log: Option<WriteLog>,
}

/// Applies `update` whole, or leaves the tree as it was. Returns how many files were written or deleted.
pub(crate) fn apply_update(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    update: Update<'_>,
) -> Result<usize> {
    if update.state == *tree.state() && update.overrides.is_empty() {
        return Ok(0);
    }
    let conflict_records = match tree.state().merge {
        Some(_) => tree.journal.conflict_records(),
        None => &update.conflict_records,
    }
    .to_vec();
    let history = context.history.with_local_blobs(&conflict_records);
    let plain_context = context;
    let context = TreeContext {
        history: &history,
        ..context
    };
    let disk = Arc::clone(&tree.disk);
    let mut steps = update.list_steps();
    let mut cursor = disk.create_cursor();
    for step in &mut steps {
        context.check_is_shared(step.path)?;
        // The absence of a file outside a sparse checkout is no deletion.
        if step.overwrite == Overwrite::Nothing
            && context.is_hidden_by_git(step.path)
            && cursor.stat(step.path)?.is_none()
        {
            step.overwrite = Overwrite::File;
        }
    }
    drop(cursor);
    let paths = steps.iter().map(|step| step.path);
    context.measure("masks", || {
        check_is_unmasked(
            tree.create_scanner().0,
            paths.filter(|path| !update.emptied_volumes.contains(path)),
        )
    })?;
    let (plan, prefetched) = context.measure("plan", || -> Result<_> {
        let dirty_paths = tree.kind.list_dirty_paths(tree)?;
        let plan = create_planner(tree, &history)?.plan_update(&steps, &dirty_paths)?;
        // A forced update also deletes what conflicts with its steps.
        for action in &plan.actions {
            context.check_is_shared(&action.path)?;
        }
        check_is_uncovered(&disk, plan.iterate_paths())?;
        let mut prefetched = Vec::new();
        if plan.actions.len() <= MAX_SMALL_UPDATE_FILE_COUNT {
            prefetched = Writer::new(context, &disk).prefetch_content(&plan)?;
        }
        Ok((plan, prefetched))
    })?;

    if let Some(announce_move) = context.announce_move
        && let Some(new_id) = update.state.id
        && let merged_ids = list_new_merge_parents(tree, &update)
        && (update.state.id != tree.state().id || !merged_ids.is_empty())
    {
        announce_move(weir_gitdir::TreeMove {
            old_id: tree.state().id,
            new_id,
            unstored_manifest: update.new_manifest.cloned(),
            merged_ids,
            changes: update.changes[..].into(),
        });
    }
    // If the update does not happen, the next scan drops these exceptions.
    let exposed_paths = context.measure("plan", || list_exposed_paths(tree, context, &plan))?;
    tree.exceptions
        .insert_paths(exposed_paths, Exception::Excluded)?;
    tree.exceptions
        .insert_paths(update.included_paths.clone(), Exception::Included)?;

    // A manifest that is not stored gives no diff, so its transition lists every path.
    let mut transition = match update.new_manifest {
        Some(_) => describe_transition(tree, tree.state().id, &[], &plan),
        None => describe_transition(tree, update.state.id, &update.changes, &plan),
    };
    let log = (disk.file_system != FileSystem::MountedTree)
        .then(|| WriteLog::create(&tree.state_directory.path, &plan))
        .transpose()?;
    let tag = UpdateTag::generate();
    transition.progress = WriteProgress::Writing { tag };
    transition.conflict_records = conflict_records;
    context.measure("sync", || {
        tree.journal
            .begin_transition(update.state.clone(), transition, |previous| {
                Phase::Updating { previous }
            })
    })?;

    if let Some(change_log) = tree.detector.get_change_log() {
        // After a move git gets a new index, with a new token.
        match update.changes.is_empty() {
            true => change_log.lock().record_changes(plan.iterate_paths()),
            false => change_log.lock().forget_positions(),
        }
    }
    let planned = PlannedUpdate {
        update: &update,
        plan: &plan,
        history: &history,
        tag,
        prefetched,
        log,
    };
    if let Some(files) = context.written_files {
        files
            .lock()
            .rewritten_paths
            .extend(update.overrides.keys().cloned());
    }
    Arc::clone(&tree.kind).execute_update(tree, plain_context, planned)?;
    Ok(plan.count_changed_files())
}

/// Returns the parents, other than the checked-out manifest, of the pending merge that `update` begins.
fn list_new_merge_parents(tree: &OpenTree, update: &Update<'_>) -> Vec<Id> {
    let merge = (update.state.merge.as_ref()).filter(|_| tree.state().merge.is_none());
    let parents = merge.into_iter().flat_map(|merge| &merge.parents).copied();
    parents.filter(|&id| Some(id) != update.state.id).collect()
}

/// Carries out the steps of an update from the third on, for plain files.
pub(crate) fn write_update(
    tree: &mut OpenTree,
    plain_context: TreeContext<'_>,
    planned: PlannedUpdate<'_>,
) -> Result<()> {
    let PlannedUpdate {
        update,
        plan,
        history,
        tag,
        prefetched,
        log,
    } = planned;
    let context = TreeContext {
        history,
        ..plain_context
    };
    let disk = Arc::clone(&tree.disk);
    let outcomes = context
        .measure("files", || {
            let detector = Mutex::new(&mut *tree.detector);
            let drain_events = || detector.lock().drain_events();
            let writer = Writer::new(context, &disk)
                .with_event_drain(&drain_events)
                .with_log(log.as_ref());
            write_files(&writer, &mut tree.journal, plan, &prefetched)
        })
        .map_err(|error| undo_failed_update(tree, plain_context, error))?;
    if let Some(manifest) = update.new_manifest {
        if let Err(error) = context.measure("sync", || store_manifest(context, manifest)) {
            // The manifest may be stored all the same. If it is not, the recovery undoes the update.
            return match recover(tree, plain_context) {
                Ok(()) if *tree.state() == update.state => Ok(()),
                Ok(()) => Err(error),
                Err(_) => Err(Error::UpdateIncomplete(Box::new(error))),
            };
        }
        tree.journal
            .compact_transition(list_overrides(&update.changes, plan));
    }
    context.measure("index", || update_index(tree, update, plan, &outcomes));
    let files = plan
        .actions
        .iter()
        .zip(outcomes)
        .map(|(action, outcome)| (&*action.path, action.found, action.new, outcome));
    finish_update(tree, tag, files, |path| plan.find_action(path).is_some())
}

/// Carries out `plan`. A file that is in use costs a second fsync, since the journal says that it is overwritten.
fn write_files(
    writer: &Writer<'_>,
    journal: &mut Journal,
    plan: &Plan<'_>,
    prefetched: &[Option<Bytes>],
) -> Result<Vec<Outcome>> {
    let mut outcomes = writer.execute_plan(plan, prefetched)?;
    let (actions, slots): (Vec<_>, Vec<_>) = plan
        .actions
        .iter()
        .zip(&mut outcomes)
        .filter(|(_, outcome)| **outcome == Outcome::InUse)
        .unzip();
    if !actions.is_empty() {
        journal.record_replacements(actions.iter().map(|action| &*action.path))?;
        for (slot, outcome) in slots.into_iter().zip(writer.replace_files(&actions)?) {
            *slot = outcome;
        }
    }
    Ok(outcomes)
}

/// Ends the update with `tag`. Each of `files` is a path, what was found there, its content, and how that was written.
fn finish_update<'a>(
    tree: &mut OpenTree,
    tag: UpdateTag,
    files: impl Iterator<Item = (&'a [u8], PathState, Option<FileState>, Outcome)>,
    is_updated: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let to_incomplete = |error| Error::UpdateIncomplete(Box::new(error));
    let marked_time = tree.state_directory.mark_update_end(tag);
    let is_marked = marked_time.is_ok();
    let end_time = marked_time
        .or_else(|_| tree.state_directory.read_clock())
        .map_err(to_incomplete)?;
    tree.unsynced_files
        .extend(files.map(|(path, found, file, outcome)| UnsyncedFile {
            path: path.into(),
            is_entry_changed: !matches!(outcome, Outcome::Overwritten(_)),
            inodes: outcome.get_inodes(found),
            expected: file.map(|file| (file, end_time)),
        }));
    if matches!(tree.journal.phase(), Phase::Updating { previous } if previous.id.is_none()) {
        tree.unsynced_files.clean_time = Some(end_time);
    }
    // Either record of the end keeps a recovery from undoing the update.
    match tree.journal.finish_transition(end_time, is_updated) {
        Err(error) if is_marked => tracing::warn!(%error, "cannot record the end of an update"),
        result => result.map_err(to_incomplete)?,
    }
    Ok(())
}

/// Returns the transition of `plan` to the manifest `to`, whose diff from the checked-out one is `changes`.
fn describe_transition(
    tree: &OpenTree,
    to: Option<Id>,
    changes: &[Change],
    plan: &Plan<'_>,
) -> Transition {
    let mut transition = Transition {
        from: tree.state().id,
        to,
        overrides: list_overrides(changes, plan),
        ..Transition::default()
    };
    // A file that is not the tracked version may have been replaced by the agent.
    let modifications = plan
        .actions
        .iter()
        .filter(|action| action.old.is_some() && action.new.is_some());
    let replacements = modifications.filter(|action| {
        !matches!(action.found, PathState::Unmodified(_))
            && action.old != tree.cache.index().get_file(&action.path)
            || action.is_needed() && !action.is_in_place()
    });
    transition
        .replaced_paths
        .extend(replacements.map(|action| &*action.path));
    for action in &plan.actions {
        if let Some(file) = action.found.get_file()
            && action.old != Some(file)
        {
            transition.discarded.push((action.path.to_vec(), file));
        }
    }
    transition
}

/// Lists what recovery cannot derive from the diff `changes`.
pub(crate) fn list_overrides(changes: &[Change], plan: &Plan<'_>) -> Vec<Change> {
    let mut overrides = Vec::new();
    let mut changes = changes.iter().peekable();
    for action in &plan.actions {
        let is_override = match changes.next_if(|change| *change.path == *action.path) {
            Some(change) => (change.old, change.new) != (action.old, action.new),
            None => action.is_needed(),
        };
        if is_override {
            overrides.push(Change {
                path: action.path.to_vec(),
                old: action.old,
                new: action.new,
            });
        }
    }
    overrides
}

/// `outcomes` has one element for each action of `plan`.
fn update_index(tree: &mut OpenTree, update: &Update<'_>, plan: &Plan<'_>, outcomes: &[Outcome]) {
    let mut results = plan.actions.iter().zip(outcomes);
    let changes = update.changes.iter().map(|change| {
        let result = results.find(|(action, _)| *action.path == *change.path);
        let result = result.filter(|(action, _)| action.new == change.new);
        (
            change,
            result.and_then(|(_, outcome)| outcome.get_fingerprint()),
        )
    });
    tree.move_index(update.state.id, changes);
    for (action, outcome) in plan.actions.iter().zip(outcomes) {
        if let Some(file) = action.new
            && update.overrides.contains_key(&*action.path)
        {
            tree.cache
                .record_file(&action.path, file, outcome.get_fingerprint());
        }
    }
}

fn create_planner<'a>(tree: &'a OpenTree, history: &'a History) -> Result<Planner<'a>> {
    Ok(Planner {
        disk: &tree.disk,
        index: tree.cache.index(),
        history,
        read_time: tree.state_directory.read_clock()?,
    })
}

pub(crate) fn store_manifest(context: TreeContext<'_>, manifest: &Manifest) -> Result<()> {
    context.sink.write_manifest(manifest)?;
    Ok(context.sink.flush()?)
}
