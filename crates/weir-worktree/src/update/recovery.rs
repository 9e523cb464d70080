//! Brings the files in line with the journal after a crash, a power loss or a failed update.
//!
//! Recovery is idempotent, and keeps every transition in the journal.

use std::collections::BTreeMap;
use std::os::fd::AsFd;

use weir_format::FileState;

use super::plan::{Action, PathState, Plan, inspect_path};
use super::torn::is_torn;
use super::write::execute_plan;
use crate::disk::{DirectoryCursor, Timestamp};
use crate::journal::{Phase, Transition};
use crate::open_tree::OpenTree;
use crate::parallel::map_parallel;
use crate::{Context, Error, Result};

const PATHS_PER_THREAD: usize = 32;

/// What the unsynced transitions did to one path.
#[derive(Default)]
struct PathHistory {
    /// Every file that the path has held, or was about to.
    versions: Vec<FileState>,
    target: Option<FileState>,
    /// Whether a transition created, replaced or deleted the file, so that a crash can leave the path without one.
    is_entry_changed: bool,
    /// What the agent was seen to leave at the path after its last transition.
    edit: Option<Option<FileState>>,
}

impl OpenTree {
    /// Finishes the last transition or else undoes it, and repairs whatever a power loss damaged.
    pub fn recover(&mut self, context: Context<'_>) -> Result<()> {
        if self.is_recovered {
            return Ok(());
        }
        let cache_epoch = self.read_cache_epoch();
        let was_cache_lost =
            self.journal.cache_epoch != cache_epoch && !self.journal.transitions.is_empty();
        let needs_save = self.journal.phase != Phase::Finished || was_cache_lost;
        if needs_save {
            self.sync_opened_journal()?;
        }
        self.drop_unstored_transition(context)?;
        if !self.journal.transitions.is_empty() {
            self.unsynced_paths.invalidate();
        }
        let mut undo_cause = None;
        let mut result = self.repair_files(context, was_cache_lost);
        if matches!(self.journal.phase, Phase::Updating { .. }) && result.is_err() {
            undo_cause = result.err();
            self.begin_undo()?;
            result = self.repair_files(context, was_cache_lost);
        }
        result.map_err(|error| Error::UpdateIncomplete(Box::new(error)))?;
        (self.journal.phase, self.journal.cache_epoch) = (Phase::Finished, cache_epoch);
        if needs_save {
            self.save_journal()?;
        }
        self.catch_up_index(context)?;
        self.is_recovered = true;
        // A killed update never reported success. One whose end was lost with the power may have.
        undo_cause
            .filter(|_| was_cache_lost)
            .map_or(Ok(()), |cause| Err(Error::UpdateUndone(Box::new(cause))))
    }

    /// Durably replaces the unfinished update with its reverse.
    pub(super) fn begin_undo(&mut self) -> Result<()> {
        if let Phase::Updating { previous } =
            std::mem::replace(&mut self.journal.phase, Phase::Undoing)
        {
            self.journal.state = previous;
            self.journal
                .transitions
                .last_mut()
                .into_iter()
                .for_each(Transition::reverse);
        }
        self.save_journal_durably()
    }

    /// A manifest is stored before any file is written for it. So if it is not visible, nothing has happened.
    fn drop_unstored_transition(&mut self, context: Context<'_>) -> Result<()> {
        if let Phase::Committing { previous } | Phase::Updating { previous } = &self.journal.phase
            && let Some(id) = self.journal.state.id
        {
            let is_visible = || {
                context
                    .history
                    .repository()
                    .get_graph_node(id)
                    .map(|node| node.is_some())
            };
            // The manifest may still be on its way to the disk, if the command that wrote it timed out.
            if !is_visible()? && !context.sink.flush().and_then(|()| is_visible())? {
                self.journal.state = previous.clone();
                self.journal.transitions.pop();
                self.journal.phase = Phase::Finished;
            }
        }
        Ok(())
    }

    fn repair_files(&mut self, context: Context<'_>, was_cache_lost: bool) -> Result<()> {
        let transitions = match self.journal.phase {
            _ if was_cache_lost => &self.journal.transitions[..],
            Phase::Updating { .. } | Phase::Undoing => self
                .journal
                .transitions
                .rchunks(1)
                .next()
                .unwrap_or_default(),
            Phase::Finished | Phase::Committing { .. } => return Ok(()),
        };
        let conflict_records = transitions
            .iter()
            .flat_map(|transition| &transition.conflict_records);
        let history = context.history.with_local_blobs(conflict_records);
        let (plain_context, context) = (
            context,
            Context {
                history: &history,
                ..context
            },
        );
        let histories: Vec<_> = collect_path_histories(context, transitions)?
            .into_iter()
            .collect();
        let (plan, edited_paths) = self.plan_repairs(context, &histories)?;
        // An edit after the kill may be based on the old version. On top of the new manifest it would revert others'
        // changes, so the update is refused, as it would have been if the edit had come first.
        if matches!(self.journal.phase, Phase::Updating { .. })
            && !was_cache_lost
            && !edited_paths.is_empty()
        {
            return Err(Error::UncommittedChanges(edited_paths));
        }
        if plan.count_changed_files() > 0 {
            self.begin_repairs(plain_context, &plan, was_cache_lost)?;
        }
        let outcomes = execute_plan(context, self.root.as_fd(), &plan, &[])?;
        tracing::info!(
            file_count = plan.count_changed_files(),
            was_cache_lost,
            "repaired the working tree"
        );
        self.catch_up_index(context)?;
        for (action, outcome) in plan.actions.iter().zip(outcomes) {
            action
                .new
                .into_iter()
                .for_each(|file| self.index.confirm(&action.path, file, outcome.fingerprint));
        }
        Ok(())
    }

    /// Durably records that `plan` replaces its files. After a power loss it also reports them.
    fn begin_repairs(
        &mut self,
        context: Context<'_>,
        plan: &Plan<'_>,
        was_cache_lost: bool,
    ) -> Result<()> {
        if was_cache_lost {
            self.report_repairs(context, plan)?;
        }
        let paths = plan
            .actions
            .iter()
            .filter(|action| action.is_needed())
            .map(|action| &*action.path);
        if let Some(transition) = self.journal.transitions.last_mut() {
            transition.replaced_paths.extend(paths);
        }
        self.save_journal_durably()
    }

    /// Returns the plan, and the paths that it leaves out because the agent's work is in the way.
    fn plan_repairs<'a>(
        &self,
        context: Context<'_>,
        histories: &'a [(Vec<u8>, PathHistory)],
    ) -> Result<(Plan<'a>, Vec<Vec<u8>>)> {
        let read_time = self.read_clock()?;
        let plan_repair = |cursor: &mut _, (path, history): &'a (Vec<u8>, _)| {
            self.plan_repair(context, cursor, path, history, read_time)
        };
        let actions = map_parallel(
            histories,
            PATHS_PER_THREAD,
            || self.create_cursor(),
            plan_repair,
        )?;
        let edited = histories
            .iter()
            .zip(&actions)
            .filter(|(_, action)| action.is_none());
        let mut edited_paths: Vec<Vec<u8>> = edited.map(|((path, _), _)| path.clone()).collect();
        let mut plan = Plan {
            actions: actions.into_iter().flatten().collect(),
        };
        let conflicting_paths = plan
            .actions
            .iter()
            .map(|action| self.list_conflicting_paths(&plan, action));
        let conflicting_paths = conflicting_paths.collect::<Result<Vec<_>>>()?;
        let mut is_unobstructed = conflicting_paths.iter().map(Vec::is_empty);
        plan.actions
            .retain(|_| is_unobstructed.next() == Some(true));
        edited_paths.extend(conflicting_paths.into_iter().flatten());
        Ok((plan, edited_paths))
    }

    /// Returns `None` if the agent has edited the file.
    fn plan_repair<'a>(
        &self,
        context: Context<'_>,
        cursor: &mut DirectoryCursor<'_>,
        path: &'a [u8],
        history: &PathHistory,
        read_time: Timestamp,
    ) -> Result<Option<Action<'a>>> {
        // An inode can reach the disk without its data, so no fingerprint is trusted.
        let found = inspect_path(cursor, path, read_time, |_| None)?;
        let is_repairable = match found {
            PathState::File { file: None, .. } => false,
            _ if found.get_file() == history.target => true,
            _ if history.edit == Some(found.get_file()) => false,
            PathState::File {
                file: Some(file),
                stat,
                ..
            } => {
                history.versions.contains(&file)
                    || self
                        .index
                        .get(path)
                        .is_some_and(|entry| entry.matches(&stat))
                    || is_torn(context.history, cursor, path, &history.versions)?
            }
            _ => history.is_entry_changed,
        };
        Ok(is_repairable.then_some(Action {
            path: path.into(),
            found,
            old: None,
            new: history.target,
        }))
    }
}

fn collect_path_histories(
    context: Context<'_>,
    transitions: &[Transition],
) -> Result<BTreeMap<Vec<u8>, PathHistory>> {
    let mut histories: BTreeMap<Vec<u8>, PathHistory> = BTreeMap::new();
    for transition in transitions {
        let changes = context.history.diff(transition.from, transition.to)?;
        for change in changes
            .into_iter()
            .chain(transition.overrides.iter().cloned())
        {
            let history = histories.entry(change.path).or_default();
            history
                .versions
                .extend([change.old, change.new].into_iter().flatten());
            history.is_entry_changed |= change.old.is_none() || change.new.is_none();
            (history.target, history.edit) = (change.new, None);
        }
        for (path, file) in &transition.edits {
            histories
                .get_mut(path)
                .into_iter()
                .for_each(|history| history.edit = Some(*file));
        }
        for (path, file) in &transition.discarded {
            histories
                .entry(path.clone())
                .or_default()
                .versions
                .push(*file);
        }
    }
    for (path, history) in &mut histories {
        history.is_entry_changed |= transitions
            .iter()
            .any(|transition| transition.replaced_paths.may_contain(path));
        history.versions.sort_unstable();
        history.versions.dedup();
    }
    Ok(histories)
}
