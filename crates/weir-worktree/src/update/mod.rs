//! Changes the files on disk as one transaction.
//!
//! 1. [`plan`] looks at every path, and refuses if uncommitted work is in the way.
//! 2. The journal records the transition, with the only fsync.
//! 3. [`write`] writes and deletes files, without syncing them.
//! 4. The journal records the end, without an fsync.
//!
//! If step 3 fails, [`recovery`] undoes it. After a crash it finishes the update, and after a power loss it also
//! checks the files of every transition that [`crate::flush`] has not made durable.

mod edit_tracking;
mod plan;
mod recovery;
mod report;
mod staged;
mod torn;
mod write;

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};

use weir_format::{FileState, Manifest, Record};
use weir_history::Change;

pub use self::plan::Overwrite;
use self::plan::{PathState, Plan, Step};
pub use self::report::REPAIR_REPORT_PATH;
pub use self::staged::{StagedCheckout, remove_abandoned_staging_directory};
use self::write::{Outcome, Prefetched, execute_plan, prefetch_content};
use crate::disk::Fingerprint;
use crate::journal::{Phase, Transition, TreeState};
use crate::open_tree::OpenTree;
use crate::parallel::run_concurrently;
use crate::{Context, Error, Result};

/// An update of at most this many files reads all their blobs first, so that a damaged one changes not even a
/// timestamp. A larger one reads most blobs as it writes them, and relies on the undo.
const MAX_SMALL_UPDATE_FILE_COUNT: usize = 24;

/// A change of the working tree.
pub struct Update<'a> {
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
    pub fn new(state: TreeState) -> Self {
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

impl OpenTree {
    /// Applies `update` whole, or leaves the tree as it was. Returns how many files were written or deleted.
    pub fn apply_update(&mut self, context: Context<'_>, update: Update<'_>) -> Result<usize> {
        if update.state == *self.state() && update.overrides.is_empty() {
            return Ok(0);
        }
        if self.state().merge.is_none() {
            self.journal
                .conflict_records
                .clone_from(&update.conflict_records);
        }
        let history = context
            .history
            .with_local_blobs(&self.journal.conflict_records);
        let (plain_context, context) = (
            context,
            Context {
                history: &history,
                ..context
            },
        );
        let (plan, mut prefetched) = context.measure("plan", || -> Result<_> {
            let plan =
                self.plan_update(context, &update.list_steps(), update.new_manifest.is_none())?;
            if update.new_manifest.is_some() {
                return Ok((plan, Prefetched::new()));
            }
            let is_small = plan.actions.len() <= MAX_SMALL_UPDATE_FILE_COUNT;
            let prefetched = if is_small {
                prefetch_content(context, &plan, || false)?
            } else {
                Prefetched::new()
            };
            Ok((plan, prefetched))
        })?;
        let transition = self.describe_transition(&update, &plan);
        let is_first_checkout = transition.from.is_none();
        self.begin_transition(update.state.clone(), transition, |previous| {
            Phase::Updating { previous }
        })?;
        context.measure("sync", || match update.new_manifest {
            Some(manifest) => self.sync_journal_and_store(context, manifest),
            None if prefetched.len() == plan.actions.len() => self.sync_saved_journal(),
            None => self
                .sync_journal_and_prefetch(context, &plan)
                .map(|blobs| prefetched = blobs),
        })?;

        let outcomes = context.measure("files", || {
            execute_plan(context, self.root.as_fd(), &plan, &prefetched)
        });
        let outcomes = outcomes.map_err(|error| self.undo_failed_update(plain_context, error))?;
        let paths = plan.actions.iter().map(|action| &*action.path);
        self.unsynced_paths
            .extend(paths.zip(outcomes.iter().map(|outcome| !outcome.was_overwritten)));
        context.measure("index", || self.update_index(&update, &plan, &outcomes));
        self.finish_transition()?;
        if is_first_checkout {
            self.clean_time = self.read_clock().ok();
        }
        Ok(plan.count_changed_files())
    }

    /// Stores `manifest`, whose `changes` are already on disk with `fingerprints`, and checks it out.
    pub fn apply_commit(
        &mut self,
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
        let merged_paths = self.state().merge.iter().flat_map(|merge| &merge.paths);
        let overrides: Vec<Change> = merged_paths
            .filter(|&path| {
                changes
                    .binary_search_by(|change| change.path.cmp(path))
                    .is_err()
            })
            .map(|path| Change {
                path: path.clone(),
                old: None,
                new: self.index.get_file(path),
            })
            .collect();
        self.unsynced_paths.extend(
            changes
                .iter()
                .chain(&overrides)
                .map(|change| (change.path.as_slice(), true)),
        );
        let replaced_paths = self.list_replaced_paths(changes);
        let transition = Transition {
            from: self.state().id,
            to: id,
            overrides,
            replaced_paths,
            ..Transition::default()
        };
        self.begin_transition(state, transition, |previous| Phase::Committing { previous })?;
        context.measure("sync", || self.sync_journal_and_store(context, manifest))?;
        self.move_index(id, changes.iter().zip(fingerprints.iter().copied()));
        self.modified_files.retain(|path, _| {
            changes
                .binary_search_by(|change| change.path.cmp(path))
                .is_err()
        });
        self.journal.repaired_file_count = 0;
        self.finish_transition()
    }

    /// Lists what recovery cannot derive from the diff of the two manifests.
    fn describe_transition(&self, update: &Update<'_>, plan: &Plan<'_>) -> Transition {
        let mut transition = Transition {
            from: self.state().id,
            to: update.state.id,
            ..Transition::default()
        };
        // A file that is not the tracked version may have been replaced by the agent.
        let modifications = plan
            .actions
            .iter()
            .filter(|action| action.old.is_some() && action.new.is_some());
        let replacements = modifications.filter(|action| {
            action.old != self.index.get_file(&action.path)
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

    /// Writes the journal, which must be fsynced before any file changes.
    /// From here until [`Self::finish_transition`], an early return leaves the rest to the next command's recovery.
    fn begin_transition(
        &mut self,
        state: TreeState,
        transition: Transition,
        make_phase: fn(TreeState) -> Phase,
    ) -> Result<()> {
        self.is_recovered = false;
        let has_merge = state.merge.is_some() || self.state().merge.is_some();
        let conflict_records = if has_merge {
            self.journal.conflict_records.clone()
        } else {
            Vec::new()
        };
        self.journal.transitions.push(Transition {
            conflict_records,
            ..transition
        });
        self.journal.phase = make_phase(std::mem::replace(&mut self.journal.state, state));
        self.save_journal()
    }

    /// The journal is written first, so a kill cannot separate the two. A power loss can keep only the manifest. The
    /// tree is then as it was, and the command has not reported success.
    fn sync_journal_and_store(&mut self, context: Context<'_>, manifest: &Manifest) -> Result<()> {
        let store_manifest = || {
            context
                .sink
                .write_manifest(manifest)
                .and_then(|()| context.sink.flush())
        };
        let (stored, synced) = run_concurrently(store_manifest, || self.sync_saved_journal());
        synced.and(Ok(stored?))
    }

    /// Reads blobs for as long as the fsync takes. If one is unreadable, writing its file reports that.
    fn sync_journal_and_prefetch(
        &mut self,
        context: Context<'_>,
        plan: &Plan<'_>,
    ) -> Result<Prefetched> {
        let is_synced = AtomicBool::new(false);
        let sync_journal = || {
            let result = self.sync_saved_journal();
            is_synced.store(true, Ordering::Relaxed);
            result
        };
        let prefetch = || prefetch_content(context, plan, || is_synced.load(Ordering::Relaxed));
        let (synced, prefetched) = run_concurrently(sync_journal, prefetch);
        synced.map(|()| prefetched.unwrap_or_default())
    }

    fn finish_transition(&mut self) -> Result<()> {
        self.journal.phase = Phase::Finished;
        if self.state().merge.is_none() {
            self.journal.conflict_records.clear();
        }
        self.save_journal()?;
        self.is_recovered = true;
        Ok(())
    }

    fn undo_failed_update(&mut self, context: Context<'_>, error: Error) -> Error {
        match self.begin_undo().and_then(|()| self.recover(context)) {
            Ok(()) => error,
            Err(_) => Error::UpdateIncomplete(Box::new(error)),
        }
    }

    /// `outcomes` has one element for each action of `plan`.
    fn update_index(&mut self, update: &Update<'_>, plan: &Plan<'_>, outcomes: &[Outcome]) {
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
        self.move_index(update.state.id, changes);
        for (action, outcome) in plan.actions.iter().zip(outcomes) {
            if let Some(file) = action
                .new
                .filter(|_| update.overrides.contains_key(&*action.path))
            {
                self.index.confirm(&action.path, file, outcome.fingerprint);
                let modified = outcome
                    .fingerprint
                    .filter(|_| self.index.get_file(&action.path) != Some(file));
                self.modified_files.extend(
                    modified.map(|fingerprint| (action.path.to_vec(), (file, fingerprint))),
                );
            }
        }
    }
}
