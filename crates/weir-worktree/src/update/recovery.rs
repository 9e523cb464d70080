//! Brings the files in line with the journal after a crash, a power loss, a failed update or a failed writeback.
//!
//! Recovery is idempotent, and keeps every transition in the journal.

use std::collections::HashMap;
use std::fs::File;
use std::io::ErrorKind;

use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_format::FileState;
use weir_format::path::split_path;

use super::create_planner;
use super::damage::{DamageDetector, Exposure, PathHistory, Verdict, collect_path_histories};
use super::plan::{Action, PathState, Plan, Planner};
use super::report::report_repairs;
use super::write::Writer;
use super::write_log::{LoggedStates, WriteLog};
use crate::commands::{list_changed_files, read_marks};
use crate::disk::{CacheIdentity, CacheState, DirectoryCursor, Timestamp, mark_pages_dirty};
use crate::error::IoContext;
use crate::flush::{
    FlushPriority, InodeChange, SyncOutcome, UNKNOWN_INODE, UnsyncedFile, sync_files,
};
use crate::journal::{Findings, Phase, Readiness};
use crate::open_tree::OpenTree;
use crate::{Error, Result, TreeContext};

const PATHS_PER_THREAD: usize = 32;

/// Finishes the last transition or else undoes it, and repairs whatever was lost of the others.
pub(crate) fn recover(tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
    let identity = CacheIdentity::read(&tree.disk);
    if tree.journal.transitions().is_empty() {
        tree.catch_up_index(context.history)?;
        tree.journal.skip_recovery(identity);
        return Ok(());
    }
    tree.journal.begin_recovery()?;
    let mut recovery = Recovery::new(tree, context, identity);
    recovery.cancel_unstored_transition()?;
    let is_abort = matches!(recovery.tree.journal.phase(), Phase::Updating { previous } if previous.merge.is_some());
    let mut undo_cause = None;
    let mut result = recovery.repair_files();
    if matches!(recovery.tree.journal.phase(), Phase::Updating { .. }) && result.is_err() {
        undo_cause = result.err();
        recovery.tree.journal.begin_undo()?;
        result = recovery.repair_files();
    }
    result
        .and_then(|repair| recovery.finish(repair))
        .map_err(|error| Error::UpdateIncomplete(Box::new(error)))?;
    recovery.tree.has_recovered_abort = is_abort && recovery.tree.state().merge.is_none();
    match undo_cause {
        // A killed update never reported success. One whose end was lost with the power may have.
        Some(cause) if recovery.cache_state == CacheState::Lost => {
            Err(Error::UpdateUndone(Box::new(cause)))
        }
        _ => Ok(()),
    }
}

/// Undoes the unfinished update, which failed with `error`, and returns the error of the command.
pub(crate) fn undo_failed_update(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    error: Error,
) -> Error {
    let identity = tree.journal.cache_identity();
    let mut recovery = Recovery::new(tree, context, identity);
    if let Error::ConcurrentModification(path) = &error {
        recovery.edited_path = Some(path);
    }
    match recovery
        .tree
        .journal
        .begin_undo()
        .and_then(|()| recovery.repair_files())
        .and_then(|repair| recovery.finish(repair))
    {
        Ok(()) => error,
        Err(_) => Error::UpdateIncomplete(Box::new(error)),
    }
}

struct Recovery<'a> {
    tree: &'a mut OpenTree,
    context: TreeContext<'a>,
    identity: CacheIdentity,
    cache_state: CacheState,
    /// Whether the finished transitions are examined too.
    should_verify: bool,
    /// A path that another process is known to have written, whatever it looks like.
    edited_path: Option<&'a [u8]>,
}

/// The result of repairing the files of the transitions.
struct Repair {
    exposure: Exposure,
    /// The paths that were examined, sorted.
    paths: Vec<Vec<u8>>,
    end_time: Timestamp,
}

/// The verdicts on all paths.
struct Assessment<'a> {
    /// Makes every file that is not the agent's work hold its target.
    plan: Plan<'a>,
    /// The paths of `plan` that the user is told of, sorted.
    damaged_paths: Vec<&'a [u8]>,
    findings: Findings,
    /// The agent's work that conflicts with the unfinished update.
    conflicting_paths: Vec<Vec<u8>>,
}

impl<'a> Recovery<'a> {
    fn new(tree: &'a mut OpenTree, context: TreeContext<'a>, identity: CacheIdentity) -> Self {
        let should_verify = tree.journal.readiness() == Readiness::NeedsVerification;
        let cache_state = if should_verify {
            identity.compare_with(tree.journal.cache_identity())
        } else {
            CacheState::Intact
        };
        Self {
            tree,
            context,
            identity,
            cache_state,
            should_verify,
            edited_path: None,
        }
    }

    /// Notes the end of an update that only the journal missed, and cancels a transition whose manifest is not stored.
    fn cancel_unstored_transition(&mut self) -> Result<()> {
        if matches!(self.tree.journal.phase(), Phase::Finished | Phase::Undoing) {
            return Ok(());
        }
        if !self.tree.is_manifest_stored(self.context)? {
            return self.tree.journal.cancel_transition();
        }
        let journal = &mut self.tree.journal;
        if let Some(tag) = journal.get_unfinished_update_tag()
            && let Some(end_time) = self.tree.state_directory.read_update_end(tag)?
        {
            journal.end_transition(end_time);
        }
        Ok(())
    }

    fn repair_files(&mut self) -> Result<Repair> {
        let transitions = self.tree.journal.transitions();
        // The log of a finished update must not be taken for that of the repairs.
        if transitions
            .iter()
            .all(|transition| transition.progress.get_end_time().is_some())
        {
            WriteLog::delete(&self.tree.state_directory.path)?;
        }
        let start_index = if self.should_verify {
            0
        } else {
            transitions
                .iter()
                .take_while(|transition| transition.progress.get_end_time().is_some())
                .count()
        };
        let transitions = &transitions[start_index..];
        let conflict_records = transitions
            .iter()
            .flat_map(|transition| &transition.conflict_records);
        let history = self.context.history.with_local_blobs(conflict_records);
        let context = TreeContext {
            history: &history,
            ..self.context
        };
        let histories = collect_path_histories(&history, transitions, self.cache_state)?;
        let exposure = self.sync_finished_files(&histories)?;
        let assessment =
            self.assess(&create_planner(self.tree, &history)?, exposure, &histories)?;
        let Assessment {
            plan, mut findings, ..
        } = assessment;

        // An edit after the kill may be based on the old version. On top of the new manifest it would revert others'
        // changes, so the update is refused, as it would have been if the edit had come first.
        if matches!(self.tree.journal.phase(), Phase::Updating { .. })
            && self.cache_state != CacheState::Lost
            && !assessment.conflicting_paths.is_empty()
        {
            return Err(Error::UncommittedChanges(assessment.conflicting_paths));
        }
        if !assessment.damaged_paths.is_empty() {
            let is_damaged = |action: &&Action<'_>| {
                assessment
                    .damaged_paths
                    .binary_search(&&*action.path)
                    .is_ok()
            };
            let actions = plan.actions.iter().filter(is_damaged);
            findings.repaired_file_count = Some(report_repairs(self.tree, self.context, actions)?);
        }
        self.tree.journal.add_findings(findings);
        let mut log = None;
        if plan.count_changed_files() > 0 || exposure.has_failed_sync {
            let actions = plan.actions.iter().filter(|action| action.is_needed());
            self.tree
                .journal
                .begin_repairs(start_index, actions.map(|action| &*action.path))?;
            log = Some(WriteLog::create(&self.tree.state_directory.path, &plan)?);
        }
        let outcomes = Writer::new(context, &self.tree.disk)
            .with_log(log.as_ref())
            .execute_plan(&plan, &[])?;
        if exposure.has_failed_sync {
            self.tree.disk.map_with_cursors(
                &histories,
                PATHS_PER_THREAD,
                |cursor, (path, _)| schedule_rewrite(cursor, path),
            )?;
        }
        tracing::info!(
            file_count = plan.count_changed_files(),
            ?exposure,
            "recovered the working tree"
        );

        self.tree.catch_up_index(self.context.history)?;
        let mut inodes = HashMap::new();
        for (action, outcome) in plan.actions.iter().zip(outcomes) {
            inodes.insert(&*action.path, outcome.get_inodes(action.found));
            if let Some(file) = action.new {
                self.tree
                    .cache
                    .record_file(&action.path, file, outcome.get_fingerprint());
            }
        }
        let end_time = self.tree.state_directory.read_clock()?;
        // The journal does not say which inodes an earlier process has left in the cache.
        let has_unknown_inodes = self.should_verify && self.cache_state != CacheState::Lost;
        self.tree
            .unsynced_files
            .extend(histories.iter().map(|(path, _)| {
                let mut inodes = inodes.get(&**path).copied().unwrap_or_default();
                if has_unknown_inodes {
                    inodes.new = Some(UNKNOWN_INODE);
                }
                UnsyncedFile {
                    path: path.as_slice().into(),
                    is_entry_changed: true,
                    inodes,
                    expected: plan
                        .find_action(path)
                        .and_then(|action| Some((action.new?, end_time))),
                }
            }));
        let paths = histories.iter().map(|(path, _)| path.clone()).collect();
        Ok(Repair {
            exposure,
            paths,
            end_time,
        })
    }

    /// Ends the recovery. After lost pages, it marks every other changed or new file: a damaged one may have been
    /// renamed or copied to any path.
    fn finish(&mut self, repair: Repair) -> Result<()> {
        if repair.exposure.is_loss_known() {
            let files = list_changed_files(self.tree, self.context)?.into_iter();
            let paths = files
                .map(|file| file.path)
                .filter(|path| repair.paths.binary_search(path).is_err());
            let mut ambiguous_files = read_marks(self.tree, paths.collect())?;
            let (state, index) = (self.tree.state(), self.tree.cache.index());
            ambiguous_files.retain(|(path, file)| {
                *file != index.get_file(path)
                    && Some(*file) != state.find_expected_file(path, index)
            });
            self.tree.journal.add_findings(Findings {
                ambiguous_files,
                ..Findings::default()
            });
        }
        self.tree
            .journal
            .finish_recovery(self.identity, repair.end_time)
    }

    /// Writes back what is still in the cache, so that the files can be read from the device.
    fn sync_finished_files(&mut self, histories: &[(Vec<u8>, PathHistory)]) -> Result<Exposure> {
        let finished = histories
            .iter()
            .filter(|(_, history)| history.end_time.is_some());
        let files: Vec<UnsyncedFile> = finished
            .map(|(path, _)| UnsyncedFile {
                path: path.as_slice().into(),
                is_entry_changed: false,
                expected: None,
                inodes: InodeChange::default(),
            })
            .collect();
        if let SyncOutcome::Failed(error) =
            sync_files(&self.tree.disk, files.iter(), || FlushPriority::Awaited)?
        {
            tracing::warn!(%error, "an earlier write to the working tree failed");
            self.tree.journal.record_failed_sync()?;
        }
        Ok(Exposure {
            cache_state: self.cache_state,
            has_failed_sync: self.tree.journal.has_failed_sync(),
        })
    }

    fn assess<'path>(
        &self,
        planner: &Planner<'_>,
        exposure: Exposure,
        histories: &'path [(Vec<u8>, PathHistory)],
    ) -> Result<Assessment<'path>> {
        let mut logged_states = LoggedStates::default();
        if exposure.cache_state != CacheState::Lost && !exposure.has_failed_sync {
            logged_states = LoggedStates::load(&self.tree.state_directory.path)?;
        }
        let detector = DamageDetector {
            planner,
            exposure,
            logged_states,
        };
        let results = planner.disk.map_with_cursors(
            histories,
            PATHS_PER_THREAD,
            |cursor, (path, history)| detector.examine(cursor, path, history),
        )?;
        let mut assessment = Assessment {
            plan: Plan {
                actions: Vec::new(),
            },
            damaged_paths: Vec::new(),
            findings: Findings::default(),
            conflicting_paths: Vec::new(),
        };
        for ((path, history), (found, mut verdict)) in histories.iter().zip(results) {
            if self.edited_path == Some(path) {
                verdict = Verdict::Edited;
            }
            assessment.add_path(path, history, found, verdict);
        }

        // A file cannot be written where the agent has put a directory, or below a file of the agent's.
        let mut obstructed_paths = Vec::new();
        for action in &assessment.plan.actions {
            let paths = planner.list_conflicting_paths(&assessment.plan, action)?;
            if !paths.is_empty() {
                if assessment
                    .damaged_paths
                    .binary_search(&&*action.path)
                    .is_ok()
                {
                    assessment
                        .findings
                        .ambiguous_files
                        .push((action.path.to_vec(), None));
                }
                obstructed_paths.push(action.path.clone());
                assessment.conflicting_paths.extend(paths);
            }
        }
        assessment
            .plan
            .actions
            .retain(|action| obstructed_paths.binary_search(&action.path).is_err());
        Ok(assessment)
    }
}

impl<'a> Assessment<'a> {
    fn add_path(
        &mut self,
        path: &'a [u8],
        history: &PathHistory,
        found: PathState,
        verdict: Verdict,
    ) {
        let found_file: Option<FileState> = found.get_file();
        match verdict {
            Verdict::Damaged => self.damaged_paths.push(path),
            Verdict::Ambiguous => self
                .findings
                .ambiguous_files
                .push((path.to_vec(), found_file)),
            Verdict::Intact | Verdict::Incomplete | Verdict::Edited => {}
        }
        if matches!(verdict, Verdict::Edited | Verdict::Ambiguous) {
            self.findings.edits.push((path.to_vec(), found_file));
            if history.end_time.is_none() {
                self.conflicting_paths.push(path.to_vec());
            }
        } else {
            self.plan.actions.push(Action {
                path: path.into(),
                found,
                old: None,
                new: history.target,
            });
        }
    }
}

/// Marks the pages of `path` dirty. A failed writeback left them clean, and those of an edited or mapped file were
/// not evicted, so reading it has proved nothing.
fn schedule_rewrite(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<()> {
    let (prefix, name) = split_path(path);
    if cursor
        .stat(path)?
        .is_none_or(|stat| stat.get_mode().is_none())
    {
        return Ok(());
    }
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(());
    };
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = match rustix::fs::openat(directory, name, flags, 0.into()) {
        Err(Errno::NOENT | Errno::LOOP | Errno::ACCESS | Errno::TXTBSY) => return Ok(()),
        result => File::from(result.in_operation("open", path)?),
    };
    match mark_pages_dirty(&file) {
        // Linux before 5.14 cannot do it.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        result => result.in_operation("rewrite", path),
    }
}
