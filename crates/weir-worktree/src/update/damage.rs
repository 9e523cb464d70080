//! Decides, without changing anything, whether each file of some transitions is intact, damaged or edited
//! (journal/design/working-tree-durability.md).

use std::collections::BTreeMap;
use std::os::fd::AsFd;

use rustix::io::Errno;
use weir_format::FileState;
use weir_format::path::{iterate_ancestors, split_path};
use weir_history::History;

use super::plan::{PathState, Planner, inspect_path};
use super::torn::{Tear, ZeroCheck, find_tear, has_zeroed_sector};
use super::write_log::LoggedStates;
use crate::Result;
use crate::disk::{
    CacheState, DirectoryCursor, FileStat, FileSystem, Timestamp, evict_pages, open_for_reading,
};
use crate::error::IoContext;
use crate::journal::{Transition, WriteProgress};

/// What the transitions did to one path.
#[derive(Default)]
pub(crate) struct PathHistory {
    /// Every file that the path has held, or was about to.
    versions: Vec<FileState>,
    /// The versions whose write may have stopped at any byte.
    partial_versions: Vec<FileState>,
    pub target: Option<FileState>,
    /// Whether a transition created, replaced or deleted the file, so that a crash can leave the path without one.
    pub is_entry_changed: bool,
    /// What the agent was seen to leave at the path after its last transition.
    edit: Option<Option<FileState>>,
    /// When its last transition ended, or `None` if it has not.
    pub end_time: Option<Timestamp>,
}

/// What may have happened to the files of finished transitions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exposure {
    pub cache_state: CacheState,
    pub has_failed_sync: bool,
}

impl Exposure {
    pub(crate) fn is_loss_known(self) -> bool {
        self.cache_state == CacheState::Lost || self.has_failed_sync
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Intact,
    /// An unfinished update had not written the file, or not all of it.
    Incomplete,
    /// A write was lost or cut short. The user is told of the repair.
    Damaged,
    Edited,
    /// A lost write and an edit would both have left this. It is neither repaired nor, without confirmation, committed.
    Ambiguous,
}

/// Returns the history of each path of `transitions`, in path order.
pub(crate) fn collect_path_histories(
    history: &History,
    transitions: &[Transition],
    cache_state: CacheState,
) -> Result<Vec<(Vec<u8>, PathHistory)>> {
    let mut histories: BTreeMap<Vec<u8>, PathHistory> = BTreeMap::new();
    for transition in transitions {
        let mut changes = history.diff(transition.from, transition.to)?;
        changes.extend_from_slice(&transition.overrides);
        let end_time = transition.progress.get_end_time();
        for change in changes {
            let is_replaced = transition.replaced_paths.may_contain(&change.path);
            let history = histories.entry(change.path).or_default();
            // The unfinished update began with the result of the earlier ones, which is still in the cache.
            if end_time.is_none() && history.end_time.is_some() && cache_state == CacheState::Intact
            {
                *history = PathHistory::default();
            }
            history
                .versions
                .extend([change.old, change.new].into_iter().flatten());
            match transition.progress {
                WriteProgress::Writing { .. } => history.partial_versions.extend(change.new),
                WriteProgress::Reversed => history.partial_versions.extend(change.old),
                WriteProgress::Repairing => history.partial_versions.clone_from(&history.versions),
                WriteProgress::Finished { .. } => {}
            }
            history.is_entry_changed |= is_replaced || change.old.is_none() || change.new.is_none();
            history.target = change.new;
            history.edit = None;
            history.end_time = end_time;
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
        // A repair records its replacements in the last transition, whichever they belong to.
        if history.end_time.is_some() || cache_state != CacheState::Intact {
            history.is_entry_changed |= transitions
                .iter()
                .any(|transition| transition.replaced_paths.may_contain(path));
        } else if let Some(transition) = transitions.last() {
            history.is_entry_changed |= transition.replaced_paths.may_contain(path);
        }
        history.versions.sort_unstable();
        history.versions.dedup();
    }
    Ok(histories.into_iter().collect())
}

/// Examines the files of transitions.
pub(crate) struct DamageDetector<'a> {
    pub planner: &'a Planner<'a>,
    pub exposure: Exposure,
    /// Empty if they may be wrong.
    pub logged_states: LoggedStates,
}

impl DamageDetector<'_> {
    /// Returns what is at `path`, and how it got there.
    pub(crate) fn examine(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        history: &PathHistory,
    ) -> Result<(PathState, Verdict)> {
        if let Some(end_time) = history.end_time {
            evict_unchanged_file(cursor, path, end_time)?;
        }
        // An inode can reach the disk without its data, so no fingerprint is trusted.
        let found = inspect_path(cursor, path, self.planner.read_time, |_| None)?;
        let mut verdict = self.classify(cursor, path, found, history)?;
        // The file may be another unsynced one, which was renamed to `path` and has lost its pages.
        if verdict == Verdict::Edited
            && self.exposure.is_loss_known()
            && found.get_file().is_some()
            && history.edit != Some(found.get_file())
        {
            verdict = Verdict::Ambiguous;
        }
        Ok((found, verdict))
    }

    fn classify(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        found: PathState,
        history: &PathHistory,
    ) -> Result<Verdict> {
        let tear = match found {
            PathState::File { file: None, .. } => return Ok(Verdict::Edited),
            _ if found.get_file() == history.target => return Ok(Verdict::Intact),
            _ if history.edit == Some(found.get_file()) => {
                // After a failed writeback, what was seen may itself have been damaged.
                if self.exposure.has_failed_sync {
                    return self.classify_edit(cursor, path, history);
                }
                return Ok(Verdict::Edited);
            }
            _ if history.end_time.is_some()
                && self.planner.disk.file_system == FileSystem::Memory =>
            {
                return Ok(Verdict::Edited);
            }
            PathState::File {
                file: Some(file),
                stat,
                file_system,
                ..
            } => {
                let entry = self.planner.index.get(path);
                if file_system.has_reliable_timestamps()
                    && entry.is_some_and(|entry| entry.matches(&stat) && entry.file != file)
                {
                    return Ok(Verdict::Damaged);
                }
                if history.versions.contains(&file) {
                    Some(Tear::AtSectors)
                } else if history
                    .versions
                    .iter()
                    .any(|version| version.mode == file.mode)
                {
                    self.find_tear(cursor, path, history)?
                } else {
                    // A `chmod` can reach the disk before the data that it followed.
                    if self.exposure.is_loss_known()
                        && history
                            .target
                            .is_some_and(|target| target.content != file.content)
                        && self.find_tear(cursor, path, history)?.is_some()
                    {
                        return Ok(Verdict::Ambiguous);
                    }
                    None
                }
            }
            _ => history.is_entry_changed.then_some(Tear::AtSectors),
        };
        match (tear, history.end_time) {
            (None, _) => self.classify_edit(cursor, path, history),
            (Some(_), None) if self.logged_states.is_changed(path, found.get_file()) => {
                match self.exposure.cache_state {
                    CacheState::Intact => self.classify_edit(cursor, path, history),
                    _ => Ok(Verdict::Ambiguous),
                }
            }
            (Some(Tear::AtSectors), None) if self.exposure.cache_state != CacheState::Lost => {
                Ok(Verdict::Incomplete)
            }
            (Some(_), None) => Ok(Verdict::Damaged),
            (Some(_), Some(end_time)) => {
                self.classify_possible_loss(cursor, path, found, end_time, history)
            }
        }
    }

    fn find_tear(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        history: &PathHistory,
    ) -> Result<Option<Tear>> {
        find_tear(
            self.planner.history,
            cursor,
            path,
            &history.versions,
            &history.partial_versions,
        )
    }

    /// A lost write of a finished transition would leave what was `found`. So would a deletion, truncation or revert.
    fn classify_possible_loss(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        found: PathState,
        end_time: Timestamp,
        history: &PathHistory,
    ) -> Result<Verdict> {
        let Exposure {
            cache_state,
            has_failed_sync,
        } = self.exposure;
        let is_absent = found.get_file().is_none();
        if is_absent && cache_state == CacheState::Intact {
            Ok(Verdict::Edited)
        } else if !has_metadata_changed(cursor, path, found, end_time)? {
            if !self.exposure.is_loss_known() && may_have_moved(cursor, path, end_time)? {
                return Ok(Verdict::Ambiguous);
            }
            Ok(Verdict::Damaged)
        } else if cache_state != CacheState::Intact || has_failed_sync && !is_absent {
            // A later ctime does not prove an edit: a `touch` can reach the disk before the data that it followed.
            Ok(Verdict::Ambiguous)
        } else {
            self.classify_edit(cursor, path, history)
        }
    }

    /// The agent has changed the file, which may have been damaged before.
    fn classify_edit(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        history: &PathHistory,
    ) -> Result<Verdict> {
        let check = if self.exposure.is_loss_known() {
            ZeroCheck::AnyContent
        } else {
            ZeroCheck::TextOnly
        };
        if let Some(target) = history.target
            && has_zeroed_sector(self.planner.history, cursor, path, target, check)?
        {
            return Ok(Verdict::Ambiguous);
        }
        Ok(Verdict::Edited)
    }
}

/// Returns whether a timestamp shows that `path` may have been written, moved or deleted since `end_time`.
fn has_metadata_changed(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    found: PathState,
    end_time: Timestamp,
) -> Result<bool> {
    let mut nearest_stat = cursor.stat(b".")?;
    for ancestor in iterate_ancestors(path) {
        let Some(stat) = cursor.stat(ancestor)?.filter(FileStat::is_directory) else {
            break;
        };
        // Renaming a directory changes its ctime alone, and no timestamp of its files.
        if stat.changed >= end_time && stat.changed != stat.modified {
            return Ok(true);
        }
        nearest_stat = Some(stat);
    }
    if let PathState::File { stat, .. } = found {
        nearest_stat = Some(stat);
    }
    Ok(nearest_stat.is_some_and(|stat| stat.is_changed_since(end_time)))
}

/// Returns whether a directory above `path` has changed after `end_time`. A new entry hides an earlier rename of it.
fn may_have_moved(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    end_time: Timestamp,
) -> Result<bool> {
    for ancestor in iterate_ancestors(path) {
        if cursor
            .stat(ancestor)?
            .is_some_and(|stat| stat.changed > end_time)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// After a failed writeback that another process was told of, the cache has pages that the device lacks.
fn evict_unchanged_file(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    end_time: Timestamp,
) -> Result<()> {
    let (prefix, name) = split_path(path);
    if let Some(stat) = cursor.stat(path)?
        && stat.get_mode().is_some()
        && !stat.is_changed_since(end_time)
        && let Some(directory) = cursor.find(prefix)?
    {
        match open_for_reading(directory, name).and_then(|file| evict_pages(file.as_fd())) {
            Err(Errno::NOENT | Errno::LOOP) => {}
            result => result.in_operation("drop the cached pages of", path)?,
        }
    }
    Ok(())
}
