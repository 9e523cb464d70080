//! Decides which conflicts of a pending merge are resolved, and lets the user declare that.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read};

use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::path::is_within;
use weir_format::{FileState, Id};
use weir_history::{Conflict, ConflictKind, History, is_conflict_marker};

use crate::disk::{DirectoryCursor, Timestamp, hash_path, open_file};
use crate::error::IoContext;
use crate::index::Index;
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scope};
use crate::{Error, PendingMerge, Result, TreeContext};

/// Marker lines are compared up to this length.
const MAX_MARKER_BYTES: u64 = 256;

/// Returns the conflicts that keep the pending merge from being committed.
pub(crate) fn list_unresolved_conflicts(
    tree: &OpenTree,
    history: &History,
) -> Result<Vec<Conflict>> {
    let Some(merge) = &tree.state().merge else {
        return Ok(Vec::new());
    };
    let mut checker = ConflictChecker::new(tree, history);
    let mut unresolved = Vec::new();
    for conflict in &merge.conflicts {
        if !checker.is_resolved(merge, conflict)? {
            unresolved.push(conflict.clone());
        }
    }
    Ok(unresolved)
}

fn list_conflicted_paths(tree: &OpenTree) -> Scope {
    let conflicts = tree.state().merge.iter().flat_map(|merge| &merge.conflicts);
    conflicts.map(|conflict| conflict.path.clone()).collect()
}

/// Returns the conflicts of git's own commands that are still as git left them, or still have markers.
pub(crate) fn list_git_conflicts(
    tree: &OpenTree,
    context: TreeContext<'_>,
) -> Result<Vec<Conflict>> {
    let own_paths = list_conflicted_paths(tree);
    let mut checker = ConflictChecker::new(tree, context.history);
    let mut unresolved = Vec::new();
    for (conflict, kept_content) in context.git.iter().flat_map(|git| &git.conflicts) {
        if own_paths.contains(&conflict.path) {
            continue;
        }
        let found = hash_path(&mut checker.cursor, &conflict.path, Timestamp::MIN)?;
        if found.is_some_and(|(file, _)| Some(file.content.id) == *kept_content)
            || !checker.count_markers(&conflict.path)?.is_empty()
        {
            unresolved.push(conflict.clone());
        }
    }
    Ok(unresolved)
}

/// Fails if git made the pending merge, and one of `candidates` has markers. After `git add`, its index no longer
/// lists the conflict.
pub(crate) fn check_git_merge_markers(
    tree: &OpenTree,
    history: &History,
    candidates: &[Candidate],
    allowed: &Scope,
) -> Result<()> {
    if !tree
        .state()
        .merge
        .as_ref()
        .is_some_and(PendingMerge::is_made_by_git)
    {
        return Ok(());
    }
    let paths = candidates.iter().map(|candidate| &*candidate.path);
    check_new_markers(tree, history, paths, allowed)
}

/// Fails if one of `paths` has markers that no parent has. The pending merge's own conflicts are not examined.
pub(crate) fn check_new_markers<'a>(
    tree: &OpenTree,
    history: &History,
    paths: impl Iterator<Item = &'a [u8]>,
    allowed: &Scope,
) -> Result<()> {
    let own_paths = list_conflicted_paths(tree);
    let mut checker = ConflictChecker::new(tree, history);
    let mut conflicts = Vec::new();
    for path in paths.filter(|path| !own_paths.contains(path)) {
        let counts = checker.count_markers(path)?;
        if !allowed.contains(path) && checker.has_new_markers(counts, path)? {
            conflicts.push(Conflict {
                path: path.to_vec(),
                kind: ConflictKind::Content,
            });
        }
    }
    if conflicts.is_empty() {
        Ok(())
    } else {
        Err(Error::GitConflicts(conflicts))
    }
}

/// Fails if a conflicted file is gone, and one of `added_paths` has markers: it was moved, not resolved.
pub(crate) fn check_moved_conflicts<'a>(
    tree: &OpenTree,
    history: &History,
    added_paths: impl Iterator<Item = &'a Vec<u8>>,
) -> Result<()> {
    let Some(merge) = &tree.state().merge else {
        return Ok(());
    };
    let mut checker = ConflictChecker::new(tree, history);
    let mut absent_conflicts = Vec::new();
    for conflict in &merge.conflicts {
        if conflict.kind.has_markers()
            && !merge.resolved_paths.contains(&conflict.path)
            && open_file(&mut checker.cursor, &conflict.path)?.is_none()
        {
            absent_conflicts.push(conflict);
        }
    }
    if absent_conflicts.is_empty() {
        return Ok(());
    }
    for path in added_paths.filter(|path| merge.paths.binary_search(path).is_err()) {
        let counts = checker.count_markers(path)?;
        if counts.is_empty() {
            continue;
        }
        for &conflict in &absent_conflicts {
            if checker.has_new_markers(counts.clone(), &conflict.path)? {
                return Err(Error::MovedConflict {
                    conflict: conflict.clone(),
                    new_path: path.clone(),
                });
            }
        }
    }
    Ok(())
}

/// Durably marks the conflicts at and below `paths` as resolved, and returns their paths.
/// A file that may have markers must be named itself.
pub(crate) fn resolve_conflicts(tree: &mut OpenTree, paths: &[Vec<u8>]) -> Result<Vec<Vec<u8>>> {
    let mut merge = tree.state().merge.clone().ok_or(Error::NoMergeInProgress)?;
    let mut resolved_paths = Vec::new();
    for path in paths {
        let is_selected = |conflict: &&Conflict| {
            path.is_empty() || is_within(&conflict.path, path) || is_moved_file(conflict, path)
        };
        let conflicts: Vec<&Conflict> = merge.conflicts.iter().filter(is_selected).collect();
        if conflicts.is_empty() {
            return Err(Error::NoConflict(path.clone()));
        }
        for conflict in conflicts {
            if conflict.path == *path || !conflict.kind.has_markers() {
                resolved_paths.push(conflict.path.clone());
            }
        }
    }
    resolved_paths.sort();
    resolved_paths.dedup();
    merge.resolved_paths.extend(resolved_paths.iter().cloned());
    tree.journal
        .update_state(|state| state.merge = Some(merge))?;
    Ok(resolved_paths)
}

/// Whether `path` is where the merge put the file that a directory displaced.
fn is_moved_file(conflict: &Conflict, path: &[u8]) -> bool {
    conflict.kind == ConflictKind::FileDirectory
        && path
            .strip_prefix(&*conflict.path)
            .is_some_and(|suffix| suffix.starts_with(b"~conflict"))
}

struct ConflictChecker<'a> {
    /// Those of the next commit.
    parents: &'a [Id],
    history: &'a History,
    index: &'a Index,
    cursor: DirectoryCursor<'a>,
}

impl<'a> ConflictChecker<'a> {
    fn new(tree: &'a OpenTree, history: &'a History) -> Self {
        let state = tree.state();
        Self {
            parents: state
                .merge
                .as_ref()
                .map_or(state.id.as_slice(), |merge| &merge.parents),
            history,
            index: tree.cache.index(),
            cursor: tree.disk.create_cursor(),
        }
    }

    fn is_resolved(&mut self, merge: &PendingMerge, conflict: &Conflict) -> Result<bool> {
        if merge.resolved_paths.contains(&conflict.path) {
            return Ok(true);
        }
        if conflict.kind.has_markers() {
            let counts = self.count_markers(&conflict.path)?;
            return Ok(!self.has_new_markers(counts, &conflict.path)?);
        }
        let moved_prefix = [&conflict.path, &b"~"[..]].concat();
        let start = merge.paths.partition_point(|path| *path < moved_prefix);
        let similar_paths = merge.paths[start..]
            .iter()
            .take_while(|path| path.starts_with(&moved_prefix));
        for path in similar_paths
            .filter(|path| is_moved_file(conflict, path))
            .chain([&conflict.path])
        {
            if self.is_edited(merge, path)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `path` differs from what the merge left there.
    fn is_edited(&mut self, merge: &PendingMerge, path: &[u8]) -> Result<bool> {
        let found = hash_path(&mut self.cursor, path, Timestamp::MIN)?.map(|(file, _)| file);
        match merge.find_result(path, self.index) {
            Some(merged) => Ok(found != merged),
            // A conflict without markers keeps the file of a parent.
            None => Ok(!self.list_parent_files(path)?.contains(&found)),
        }
    }

    fn count_markers(&mut self, path: &[u8]) -> Result<HashMap<Vec<u8>, usize>> {
        match open_file(&mut self.cursor, path)? {
            Some(file) => count_marker_lines(file).in_operation("read", path),
            None => Ok(HashMap::new()),
        }
    }

    /// Returns whether `counts` has a marker line more often than every parent's `path`. A file may document markers.
    fn has_new_markers(&self, mut counts: HashMap<Vec<u8>, usize>, path: &[u8]) -> Result<bool> {
        if counts.is_empty() {
            return Ok(false);
        }
        for file in self.list_parent_files(path)?.into_iter().flatten() {
            if let Some(content) = self
                .history
                .read_content(file.content, MAX_TEXT_MERGE_BYTES)?
            {
                let parent_counts = count_marker_lines(&*content).in_operation("read", path)?;
                counts.retain(|line, count| parent_counts.get(line) < Some(count));
            }
        }
        Ok(!counts.is_empty())
    }

    fn list_parent_files(&self, path: &[u8]) -> Result<Vec<Option<FileState>>> {
        let find_file = |&parent| Ok(self.history.load_tree(parent)?.find_file(path));
        self.parents.iter().map(find_file).collect()
    }
}

/// Returns how often each marker line occurs. `=======` is not counted, since it also underlines headings.
fn count_marker_lines(source: impl Read) -> std::io::Result<HashMap<Vec<u8>, usize>> {
    let mut reader = BufReader::new(source);
    let mut counts = HashMap::new();
    let mut line = Vec::new();
    while reader
        .by_ref()
        .take(MAX_MARKER_BYTES)
        .read_until(b'\n', &mut line)?
        > 0
    {
        if is_conflict_marker(&line) {
            *counts.entry(line.trim_ascii_end().to_vec()).or_default() += 1;
        }
        if !line.ends_with(b"\n") {
            reader.skip_until(b'\n')?;
        }
        line.clear();
    }
    Ok(counts)
}
