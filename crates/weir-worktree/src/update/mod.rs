//! Changes the files on disk as one transaction.
//!
//! 1. [`plan`] looks at every path, and refuses if uncommitted work is in the way.
//! 2. The journal records the transition, with the only fsync.
//! 3. [`write`] writes and deletes files, without syncing them.
//! 4. The journal records the end, without an fsync.
//!
//! If step 3 fails, [`recovery`] undoes it. After a crash it finishes the update, and after a power loss it also
//! checks the files of every transition that [`crate::flush`] has not made durable.

mod plan;
mod recovery;
mod report;
mod staged;
mod torn;
mod write;

use std::collections::BTreeMap;

use weir_format::path::{iterate_ancestors, split_path};
use weir_format::{FileState, Manifest, Record};
use weir_history::{Change, History};

pub(crate) use self::plan::Overwrite;
use self::plan::{PathState, Plan, Planner, Step};
pub(crate) use self::recovery::recover;
pub use self::report::REPAIR_REPORT_PATH;
pub use self::staged::StagedCheckout;
pub(crate) use self::staged::{adopt_checkout, remove_abandoned_staging_directory};
use self::write::{Outcome, Prefetched, execute_plan, prefetch_content};
use crate::disk::Fingerprint;
use crate::journal::{Phase, ReplacedPaths, Transition, TreeState};
use crate::open_tree::OpenTree;
use crate::{Context, Error, Result};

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
    /// The manifest of `state`, if it must be stored first.
    pub new_manifest: Option<&'a Manifest>,
    /// The content of `overrides` that the repository lacks, if the update begins a pending merge.
    pub conflict_records: Vec<Record>,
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
            conflict_records: Vec::new(),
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
                overwrite: self.overwrite,
            })
            .chain(self.overrides.iter().map(|(path, &(new, overwrite))| Step {
                path,
                new,
                overwrite,
            }))
            .collect();
        steps.sort_by_key(|step| step.path);
        steps
    }
}

/// Applies `update` whole, or leaves the tree as it was. Returns how many files were written or deleted.
pub(crate) fn apply_update(
    tree: &mut OpenTree,
    context: Context<'_>,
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
    let context = Context {
        history: &history,
        ..context
    };
    let (plan, prefetched) = context.measure("plan", || -> Result<_> {
        let plan = create_planner(tree, &history)?
            .plan_update(&update.list_steps(), update.new_manifest.is_none())?;
        let prefetched =
            if update.new_manifest.is_none() && plan.actions.len() <= MAX_SMALL_UPDATE_FILE_COUNT {
                prefetch_content(context, &tree.disk, &plan)?
            } else {
                Prefetched::new()
            };
        Ok((plan, prefetched))
    })?;
    let transition = Transition {
        conflict_records,
        ..describe_transition(tree, &update, &plan)
    };
    let is_first_checkout = transition.from.is_none();
    context.measure("sync", || {
        tree.journal
            .begin_transition(update.state.clone(), transition, |previous| {
                Phase::Updating { previous }
            })?;
        update
            .new_manifest
            .map_or(Ok(()), |manifest| store_manifest(context, manifest))
    })?;

    let outcomes = context.measure("files", || {
        execute_plan(context, &tree.disk, &plan, &prefetched)
    });
    let outcomes = outcomes.map_err(|error| undo_failed_update(tree, plain_context, error))?;
    let paths = plan.actions.iter().map(|action| &*action.path);
    tree.unsynced_files
        .extend(paths.zip(outcomes.iter().map(|outcome| !outcome.was_overwritten)));
    context.measure("index", || update_index(tree, &update, &plan, &outcomes));
    tree.journal.finish_transition()?;
    if is_first_checkout {
        tree.unsynced_files.clean_time = tree.state_directory.read_clock().ok();
    }
    Ok(plan.count_changed_files())
}

/// Stores `manifest`, whose `changes` are already on disk with `fingerprints`, and checks it out.
pub(crate) fn apply_commit(
    tree: &mut OpenTree,
    context: Context<'_>,
    manifest: &Manifest,
    changes: &[Change],
    fingerprints: &[Option<Fingerprint>],
) -> Result<()> {
    let id = Some(manifest.id());
    let state = TreeState {
        id,
        branch: manifest.header().branch.clone(),
        merge: None,
    };
    // A merged file that the agent reset is in no diff, and a recovery must not bring the merge's version back.
    let merged_paths = tree.state().merge.iter().flat_map(|merge| &merge.paths);
    let overrides: Vec<Change> = merged_paths
        .filter(|&path| {
            changes
                .binary_search_by(|change| change.path.cmp(path))
                .is_err()
        })
        .map(|path| Change {
            path: path.clone(),
            old: None,
            new: tree.cache.index().get_file(path),
        })
        .collect();
    tree.unsynced_files.extend(
        changes
            .iter()
            .chain(&overrides)
            .map(|change| (change.path.as_slice(), true)),
    );
    let replaced_paths = list_replaced_paths(tree, changes);
    let transition = Transition {
        from: tree.state().id,
        to: id,
        overrides,
        replaced_paths,
        conflict_records: tree.journal.conflict_records().to_vec(),
        ..Transition::default()
    };
    context.measure("sync", || {
        tree.journal
            .begin_transition(state, transition, |previous| Phase::Committing { previous })?;
        store_manifest(context, manifest)
    })?;
    tree.move_index(id, changes.iter().zip(fingerprints.iter().copied()));
    tree.journal.finish_transition()
}

/// Lists what recovery cannot derive from the diff of the two manifests.
fn describe_transition(tree: &OpenTree, update: &Update<'_>, plan: &Plan<'_>) -> Transition {
    let mut transition = Transition {
        from: tree.state().id,
        to: update.state.id,
        ..Transition::default()
    };
    // A file that is not the tracked version may have been replaced by the agent.
    let modifications = plan
        .actions
        .iter()
        .filter(|action| action.old.is_some() && action.new.is_some());
    let replacements = modifications.filter(|action| {
        action.old != tree.cache.index().get_file(&action.path)
            || action.is_needed() && !action.must_overwrite()
    });
    transition
        .replaced_paths
        .extend(replacements.map(|action| &*action.path));
    let mut changes = update.changes.iter().peekable();
    for action in &plan.actions {
        let is_override = match changes.next_if(|change| *change.path == *action.path) {
            Some(change) => (change.old, change.new) != (action.old, action.new),
            None => action.is_needed(),
        };
        if is_override {
            transition.overrides.push(Change {
                path: action.path.to_vec(),
                old: action.old,
                new: action.new,
            });
        }
        if let PathState::File {
            file: Some(file), ..
        } = action.found
            && action.old != Some(file)
        {
            transition.discarded.push((action.path.to_vec(), file));
        }
    }
    transition
}

fn undo_failed_update(tree: &mut OpenTree, context: Context<'_>, error: Error) -> Error {
    match tree
        .journal
        .begin_undo()
        .and_then(|()| recover(tree, context))
    {
        Ok(()) => error,
        Err(_) => Error::UpdateIncomplete(Box::new(error)),
    }
}

/// `outcomes` has one element for each action of `plan`.
fn update_index(tree: &mut OpenTree, update: &Update<'_>, plan: &Plan<'_>, outcomes: &[Outcome]) {
    let mut results = plan.actions.iter().zip(outcomes);
    let changes = update.changes.iter().map(|change| {
        let result = results.find(|(action, _)| *action.path == *change.path);
        (
            change,
            result.and_then(|(action, outcome)| {
                outcome.fingerprint.filter(|_| action.new == change.new)
            }),
        )
    });
    tree.move_index(update.state.id, changes);
    for (action, outcome) in plan.actions.iter().zip(outcomes) {
        if let Some(file) = action.new
            && update.overrides.contains_key(&*action.path)
        {
            tree.cache
                .record_file(&action.path, file, outcome.fingerprint);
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

fn store_manifest(context: Context<'_>, manifest: &Manifest) -> Result<()> {
    context.sink.write_manifest(manifest)?;
    Ok(context.sink.flush()?)
}

/// Returns the modified paths of a commit that the agent may have replaced instead of overwritten: those in a
/// directory that has changed since the tree was last without changes.
fn list_replaced_paths(tree: &OpenTree, changes: &[Change]) -> ReplacedPaths {
    let mut cursor = tree.disk.create_cursor();
    let mut is_unchanged = |directory: &[u8]| {
        // A directory that cannot be examined counts as changed.
        let stat = cursor.stat(directory).ok().flatten();
        stat.zip(tree.unsynced_files.clean_time)
            .is_some_and(|(stat, clean_time)| stat.changed < clean_time)
    };
    let mut is_entry_unchanged = |path: &[u8]| match split_path(path).0 {
        b"" => is_unchanged(b"."),
        // Renaming a directory changes its own ctime.
        _ => iterate_ancestors(path).all(&mut is_unchanged),
    };
    let modifications = changes
        .iter()
        .filter(|change| change.old.is_some() && change.new.is_some());
    let mut replaced_paths = ReplacedPaths::default();
    replaced_paths.extend(
        modifications
            .map(|change| &*change.path)
            .filter(|path| !is_entry_unchanged(path)),
    );
    replaced_paths
}
