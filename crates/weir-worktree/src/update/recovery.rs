//! Brings the files in line with the journal after a crash, a power loss or a failed update.
//!
//! Recovery is idempotent, and keeps every transition in the journal.

use std::collections::BTreeMap;

use rustix::fs::{AtFlags, StatxFlags};
use weir_format::FileState;

use super::create_planner;
use super::plan::{Action, PathState, Plan, Planner, inspect_path};
use super::report::report_repairs;
use super::torn::is_torn;
use super::write::execute_plan;
use crate::disk::{DirectoryCursor, Disk};
use crate::journal::{Phase, Transition};
use crate::open_tree::OpenTree;
use crate::{Context, Error, Result};

const PATHS_PER_THREAD: usize = 32;
/// `STATX_MNT_ID_UNIQUE` (Linux 6.8): a mount id that is never reused.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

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

/// Finishes the last transition or else undoes it, and repairs whatever a power loss damaged.
pub(crate) fn recover(tree: &mut OpenTree, context: Context<'_>) -> Result<()> {
    let cache_epoch = read_cache_epoch(&tree.disk);
    let was_cache_lost =
        tree.journal.cache_epoch() != cache_epoch && !tree.journal.transitions().is_empty();
    let needs_save = *tree.journal.phase() != Phase::Finished || was_cache_lost;
    if needs_save {
        tree.journal.begin_recovery()?;
    }
    drop_unstored_transition(tree, context)?;
    if !tree.journal.transitions().is_empty() {
        tree.unsynced_files.invalidate();
    }
    let mut undo_cause = None;
    let mut result = repair_files(tree, context, was_cache_lost);
    if matches!(tree.journal.phase(), Phase::Updating { .. }) && result.is_err() {
        undo_cause = result.err();
        tree.journal.begin_undo()?;
        result = repair_files(tree, context, was_cache_lost);
    }
    result.map_err(|error| Error::UpdateIncomplete(Box::new(error)))?;
    tree.catch_up_index(context.history)?;
    tree.journal.finish_recovery(cache_epoch, needs_save)?;
    // A killed update never reported success. One whose end was lost with the power may have.
    undo_cause
        .filter(|_| was_cache_lost)
        .map_or(Ok(()), |cause| Err(Error::UpdateUndone(Box::new(cause))))
}

/// Returns a number that changes whenever unsynced writes may have been lost: at each boot and each mount.
fn read_cache_epoch(disk: &Disk) -> u64 {
    let mask = StatxFlags::MNT_ID | UNIQUE_MOUNT_ID;
    let mount_id = rustix::fs::statx(disk.root(), "", AtFlags::EMPTY_PATH, mask)
        .map_or(0, |stat| stat.stx_mnt_id);
    // Without a boot id, every process must assume a reboot.
    let boot_id = disk
        .system
        .read_boot_id()
        .unwrap_or_else(|_| format!("{:?}", std::time::SystemTime::now()).into_bytes());
    xxhash_rust::xxh3::xxh3_64_with_seed(&boot_id, mount_id)
}

/// A manifest is stored before any file is written for it. So if it is not visible, nothing has happened.
fn drop_unstored_transition(tree: &mut OpenTree, context: Context<'_>) -> Result<()> {
    if let Phase::Committing { .. } | Phase::Updating { .. } = tree.journal.phase()
        && let Some(id) = tree.journal.state().id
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
            tree.journal.drop_unfinished_transition();
        }
    }
    Ok(())
}

fn repair_files(tree: &mut OpenTree, context: Context<'_>, was_cache_lost: bool) -> Result<()> {
    let transitions = match tree.journal.phase() {
        _ if was_cache_lost => tree.journal.transitions(),
        Phase::Updating { .. } | Phase::Undoing => tree
            .journal
            .transitions()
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
    let (plan, edited_paths) = create_planner(tree, &history)?.plan_repairs(&histories)?;
    // An edit after the kill may be based on the old version. On top of the new manifest it would revert others'
    // changes, so the update is refused, as it would have been if the edit had come first.
    if matches!(tree.journal.phase(), Phase::Updating { .. })
        && !was_cache_lost
        && !edited_paths.is_empty()
    {
        return Err(Error::UncommittedChanges(edited_paths));
    }
    if plan.count_changed_files() > 0 {
        begin_repairs(tree, plain_context, &plan, was_cache_lost)?;
    }
    let outcomes = execute_plan(context, &tree.disk, &plan, &[])?;
    tracing::info!(
        file_count = plan.count_changed_files(),
        was_cache_lost,
        "repaired the working tree"
    );
    tree.catch_up_index(context.history)?;
    for (action, outcome) in plan.actions.iter().zip(outcomes) {
        if let Some(file) = action.new {
            tree.cache
                .record_file(&action.path, file, outcome.fingerprint);
        }
    }
    Ok(())
}

/// Durably records that `plan` replaces its files. After a power loss it also reports them.
fn begin_repairs(
    tree: &mut OpenTree,
    context: Context<'_>,
    plan: &Plan<'_>,
    was_cache_lost: bool,
) -> Result<()> {
    let repaired_file_count = if was_cache_lost {
        report_repairs(tree, context, plan)?
    } else {
        tree.journal.repaired_file_count()
    };
    let paths = plan
        .actions
        .iter()
        .filter(|action| action.is_needed())
        .map(|action| &*action.path);
    tree.journal.begin_repairs(paths, repaired_file_count)
}

impl Planner<'_> {
    /// Returns the plan, and the paths that it leaves out because the agent's work is in the way.
    fn plan_repairs<'a>(
        &self,
        histories: &'a [(Vec<u8>, PathHistory)],
    ) -> Result<(Plan<'a>, Vec<Vec<u8>>)> {
        let plan_repair = |cursor: &mut DirectoryCursor<'_>, (path, history): &'a (Vec<u8>, _)| {
            self.plan_repair(cursor, path, history)
        };
        let actions = self
            .disk
            .map_with_cursors(histories, PATHS_PER_THREAD, plan_repair)?;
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
        cursor: &mut DirectoryCursor<'_>,
        path: &'a [u8],
        history: &PathHistory,
    ) -> Result<Option<Action<'a>>> {
        // An inode can reach the disk without its data, so no fingerprint is trusted.
        let found = inspect_path(cursor, path, self.read_time, |_| None)?;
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
                    || is_torn(self.history, cursor, path, &history.versions)?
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
            if let Some(history) = histories.get_mut(path) {
                history.edit = Some(*file);
            }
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
