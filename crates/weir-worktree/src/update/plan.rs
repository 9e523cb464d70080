//! Decides, without changing anything, what an update does at each path and whether it may.

use std::borrow::Cow;
use std::collections::BTreeSet;

use weir_format::path::{is_reserved, split_path, to_prefix};
use weir_format::{FileState, Kind, Mode, Reference};
use weir_history::{History, HistoryError};

use crate::disk::{
    DirectoryCursor, Disk, FileStat, FileSystem, Fingerprint, Lookup, Timestamp, hash_path,
    list_subtree,
};
use crate::error::IoContext;
use crate::index::Index;
use crate::scan::Scope;
use crate::{Error, Result};

const STEPS_PER_THREAD: usize = 64;

/// The uncommitted work that a step may destroy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Overwrite {
    Nothing,
    /// The file at the step's own path.
    File,
    /// Also files in place of its directories, and a directory in its place unless that holds a repository.
    Anything,
}

/// A path and what it must hold.
pub(crate) struct Step<'a> {
    pub path: &'a [u8],
    pub new: Option<FileState>,
    /// The checked-out manifest's file at `path`, if a diff has looked that up already.
    pub tracked: Option<Option<FileState>>,
    pub overwrite: Overwrite,
    /// Whether a visible manifest or a merge has `new`, which proves that its content has been stored.
    pub is_referenced: bool,
}

/// What is on disk at a path.
#[derive(Clone, Copy)]
pub(crate) enum PathState {
    Absent,
    /// The first `path_length` bytes of the path name something that is not a directory.
    Blocked {
        path_length: usize,
    },
    Directory,
    /// The tracked file, which was not examined since it is known to be unmodified.
    Unmodified(FileState),
    /// Anything else. `file` is `None` for a special file.
    File {
        stat: FileStat,
        file: Option<FileState>,
        fingerprint: Option<Fingerprint>,
        file_system: FileSystem,
    },
}

pub(crate) struct Action<'a> {
    pub path: Cow<'a, [u8]>,
    pub found: PathState,
    /// What undoing the action writes: the file that was found if the repository has it, or else the tracked one.
    pub old: Option<FileState>,
    pub new: Option<FileState>,
}

impl PathState {
    /// Returns the regular file or symlink that was found.
    pub(crate) fn get_file(&self) -> Option<FileState> {
        match *self {
            Self::File { file, .. } => file,
            Self::Unmodified(file) => Some(file),
            _ => None,
        }
    }
}

impl Action<'_> {
    /// Whether the disk differs from [`Self::new`].
    pub(crate) fn is_needed(&self) -> bool {
        match self.found {
            PathState::File { file, .. } => file.is_none() || file != self.new,
            PathState::Unmodified(file) => self.new != Some(file),
            _ => self.new.is_some(),
        }
    }

    /// Whether the file is overwritten in place, unless another process turns out to have it open or mapped.
    ///
    /// Overwriting frees no blocks and no inode, which makes it 3 to 25 times faster than replacing
    /// (journal/design/checkout-writes.md). Another hard link would see it, so such a file is replaced.
    /// So is content that the repository lacks, since recovery could not recognize its remains.
    pub(crate) fn is_in_place(&self) -> bool {
        let (
            PathState::File {
                stat,
                file: Some(found),
                file_system,
                ..
            },
            Some(new),
        ) = (self.found, self.new)
        else {
            return false;
        };
        let is_plain =
            new.mode == Mode::File && found.mode == Mode::File && new.content.kind == Kind::Blob;
        let is_private = file_system.reveals_open_files()
            && stat.is_writable_as_owner()
            && !stat.is_hard_linked();
        is_plain && is_private && self.old == Some(found)
    }
}

pub(crate) struct Plan<'a> {
    /// In path order.
    pub actions: Vec<Action<'a>>,
}

impl<'a> Plan<'a> {
    /// Whether the plan leaves a file below the directory `path`.
    pub(crate) fn writes_below(&self, path: &[u8]) -> bool {
        let prefix = to_prefix(path);
        let start = self
            .actions
            .partition_point(|action| *action.path < *prefix);
        let mut below = self.actions[start..]
            .iter()
            .take_while(|action| action.path.starts_with(&prefix));
        below.any(|action| action.new.is_some())
    }

    pub(crate) fn iterate_paths(&self) -> impl Iterator<Item = &[u8]> {
        self.actions.iter().map(|action| &*action.path)
    }

    pub(crate) fn find_action(&self, path: &[u8]) -> Option<&Action<'a>> {
        let index = self
            .actions
            .binary_search_by(|action| (*action.path).cmp(path))
            .ok()?;
        Some(&self.actions[index])
    }

    pub(crate) fn count_changed_files(&self) -> usize {
        self.actions
            .iter()
            .filter(|action| action.is_needed())
            .count()
    }
}

pub(crate) fn check_is_stored(history: &History, content: Reference) -> Result<(), HistoryError> {
    let repository = history.repository();
    if content.kind == Kind::Blob && repository.contains_artifact(content)? {
        return Ok(());
    }
    // Reading a blob tells whether it is missing or damaged.
    repository
        .read_artifact(content)?
        .references()
        .try_for_each(|chunk| check_is_stored(history, chunk))
}

/// Compares the files with the index.
pub(crate) struct Planner<'a> {
    pub disk: &'a Disk,
    pub index: &'a Index,
    pub history: &'a History,
    /// A reading of the file system's clock from before any file is read.
    pub read_time: Timestamp,
}

impl Planner<'_> {
    /// Plans `steps`, which are in path order, or fails with every path at which uncommitted work is in the way.
    /// It also fails if the repository lacks content that the plan writes, other than a blob of a visible manifest.
    /// Files outside `dirty_paths` are taken to equal the index.
    pub(super) fn plan_update<'a>(
        &self,
        steps: &[Step<'a>],
        dirty_paths: &Scope,
    ) -> Result<Plan<'a>> {
        // Every tree has `.weir`, and a step has no reserved name. An empty scope is tested in constant time.
        let mut roots = dirty_paths.iterate_roots();
        let is_clean = roots.all(is_reserved);
        let dirty_paths = if is_clean {
            &Scope::default()
        } else {
            dirty_paths
        };
        let plan_step = |cursor: &mut DirectoryCursor<'_>, step: &Step<'a>| {
            let (action, is_allowed) = self.plan_step(cursor, step, dirty_paths)?;
            if let Some(file) = action.new
                && is_allowed
                && action.is_needed()
                && !(step.is_referenced && file.content.kind == Kind::Blob)
            {
                check_is_stored(self.history, file.content)
                    .map_err(|error| Error::from_content(&action.path, error))?;
            }
            Ok((action, is_allowed))
        };
        let planned = self
            .disk
            .map_with_cursors(steps, STEPS_PER_THREAD, plan_step)?;
        let mut refused_paths: BTreeSet<Vec<u8>> = planned
            .iter()
            .filter(|(_, is_allowed)| !is_allowed)
            .map(|(action, _)| action.path.to_vec())
            .collect();
        let mut plan = Plan {
            actions: planned.into_iter().map(|(action, _)| action).collect(),
        };

        let mut forced_paths = BTreeSet::new();
        for (action, step) in plan.actions.iter().zip(steps) {
            for path in self.list_conflicting_paths(&plan, action)? {
                let may_delete =
                    step.overwrite == Overwrite::Anything && !is_reserved(split_path(&path).1);
                if may_delete {
                    forced_paths.insert(path);
                } else {
                    refused_paths.insert(path);
                }
            }
        }
        if !refused_paths.is_empty() {
            return Err(Error::UncommittedChanges(
                refused_paths.into_iter().collect(),
            ));
        }
        if !forced_paths.is_empty() {
            let mut cursor = self.disk.create_cursor();
            for path in forced_paths {
                let found = inspect_path(&mut cursor, &path, self.read_time, |_| None)?;
                plan.actions.push(Action {
                    path: path.into(),
                    found,
                    old: None,
                    new: None,
                });
            }
            plan.actions
                .sort_by(|left, right| left.path.cmp(&right.path));
        }
        Ok(plan)
    }

    /// Returns the action, and whether it destroys only what the step may overwrite.
    fn plan_step<'a>(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        step: &Step<'a>,
        dirty_paths: &Scope,
    ) -> Result<(Action<'a>, bool)> {
        let tracked = (step.tracked).unwrap_or_else(|| self.index.get_file(step.path));
        debug_assert_eq!(tracked, self.index.get_file(step.path));
        let identify = |stat: &FileStat| {
            (self.index.get(step.path))
                .filter(|entry| entry.matches(stat))
                .map(|entry| entry.file)
        };
        let is_dirty = dirty_paths.overlaps(step.path);
        let found = match tracked {
            Some(file) if !is_dirty => PathState::Unmodified(file),
            None if !is_dirty && self.is_path_free(step.path) => PathState::Absent,
            _ => inspect_path(cursor, step.path, self.read_time, identify)?,
        };
        let (old, is_clean) = match found {
            PathState::Unmodified(file) => (Some(file), true),
            PathState::File { file: None, .. } => (tracked, false),
            PathState::File {
                file: Some(file), ..
            } => {
                let is_clean = [tracked, step.new].contains(&Some(file));
                let is_stored = is_clean || check_is_stored(self.history, file.content).is_ok();
                (if is_stored { Some(file) } else { tracked }, is_clean)
            }
            // Writing a tracked file that was deleted would undo the deletion.
            _ => (None, tracked.is_none() || step.new.is_none()),
        };
        let action = Action {
            path: step.path.into(),
            found,
            old,
            new: step.new,
        };
        Ok((action, is_clean || step.overwrite != Overwrite::Nothing))
    }

    /// Whether the index has no file at, above or below `path`.
    fn is_path_free(&self, path: &[u8]) -> bool {
        !self.index.is_tracked(path)
            && self
                .index
                .find_untracked_ancestor(path)
                .is_none_or(|ancestor| self.index.get(ancestor).is_none())
    }

    /// Returns the files above or below the path of `action` that prevent it and that `plan` does not delete.
    pub(super) fn list_conflicting_paths(
        &self,
        plan: &Plan<'_>,
        action: &Action<'_>,
    ) -> Result<Vec<Vec<u8>>> {
        let mut paths = match (action.new, action.found) {
            (Some(_), PathState::Blocked { path_length }) => {
                vec![action.path[..path_length].to_vec()]
            }
            (Some(_), PathState::Directory) => {
                list_subtree(&mut self.disk.create_cursor(), &action.path, usize::MAX)?.file_paths
            }
            _ => Vec::new(),
        };
        paths.retain(|path| {
            plan.find_action(path)
                .is_none_or(|other| other.new.is_some())
        });
        Ok(paths)
    }
}

/// Finds what `path` holds. The content is hashed unless `identify` knows it from the metadata.
pub(crate) fn inspect_path(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    read_time: Timestamp,
    identify: impl FnOnce(&FileStat) -> Option<FileState>,
) -> Result<PathState> {
    let disk = cursor.disk;
    let (prefix, name) = split_path(path);
    let directory = match cursor.look_up(prefix)? {
        Lookup::Found(directory) => directory,
        Lookup::Absent => return Ok(PathState::Absent),
        Lookup::Blocked { path_length } => return Ok(PathState::Blocked { path_length }),
    };
    let Some(stat) = disk
        .system
        .stat_at(directory, name)
        .in_operation("stat", path)?
    else {
        return Ok(PathState::Absent);
    };
    if stat.is_directory() {
        return Ok(PathState::Directory);
    }
    let file_system = disk.get_file_system(directory, path, &stat)?;
    let observation = if file_system.has_reliable_timestamps()
        && let Some(file) = identify(&stat)
    {
        Some((file, Some(stat.get_fingerprint())))
    } else if stat.get_mode().is_some() {
        hash_path(cursor, path, read_time)?
    } else {
        None
    };
    let (file, fingerprint) = observation.unzip();
    Ok(PathState::File {
        stat,
        file,
        fingerprint: fingerprint.flatten(),
        file_system,
    })
}
