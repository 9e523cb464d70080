//! Finds the files that git left behind when it moved `HEAD` to a newer commit, as `git reset --soft` does.
//!
//! Committing them would undo the changes of the commits in between. git does not record the mode of a reset, so the
//! reflog gives the paths at risk, and their content decides.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use gix_index::entry::Mode;
use gix_object::Kind;
use serde::{Deserialize, Serialize};
use weir_os::files::allow_absence;

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::index_state::TreePath;
use crate::objects::hash_object;
use crate::record::Record;
use crate::reverts::list_reverted_paths;
use crate::tree::GitFile;

const REFLOG_FILE: &str = "logs/HEAD";
/// How the reflog entries of the commands start that never move `HEAD` without the files.
const FILE_MOVING_COMMANDS: [&str; 8] = [
    "am:",
    "checkout:",
    "cherry-pick",
    "commit",
    "merge ",
    "pull",
    "rebase",
    "revert",
];
/// The lines of a larger file are not compared.
const MAX_COMPARED_BYTES: u64 = 4 << 20;

/// A path that weir's commits changed between the two sides of a move of `HEAD`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ResetFile {
    pub path: TreePath,
    /// In the common ancestor of the two sides.
    ancestor: Option<GitFile>,
    /// Before the move.
    old: Option<GitFile>,
    /// In the checked-out manifest, or in the merged one whose change a revert has undone.
    current: Option<GitFile>,
    /// Whether any difference from `current` counts, since the index has the old version.
    is_old_staged: bool,
    /// Whether it was kept through a move of the tree. `current` may then be out of date.
    #[serde(default)]
    is_stashed: bool,
    /// Whether `current` is the merged manifest's version, and differs from the checked-out one.
    #[serde(default)]
    pub(crate) is_merged: bool,
}

/// Returns the newest entry of the reflog of `HEAD`.
pub(crate) fn read_last_reflog_entry(files: &Files) -> io::Result<Option<String>> {
    let reflog = files.read_file(REFLOG_FILE)?.unwrap_or_default();
    let line = reflog.lines().next_back();
    Ok(line.map(|line| line.to_str_lossy().into()))
}

struct ReflogEntry<'a> {
    old_id: ObjectId,
    new_id: ObjectId,
    message: &'a str,
}

fn parse_reflog_entry(line: &str) -> Option<ReflogEntry<'_>> {
    let (header, message) = line.split_once('\t').unwrap_or((line, ""));
    let mut ids = header.split(' ').map(|word| word.parse().ok());
    Some(ReflogEntry {
        old_id: ids.next()??,
        new_id: ids.next()??,
        message,
    })
}

/// Returns the paths at risk from the moves since weir last replaced the index, and from those that the private commits
/// of `HEAD` followed or that they revert.
pub(crate) fn list_reset_files(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    current_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Vec<ResetFile>> {
    let reflog = files.read_file(REFLOG_FILE)?.unwrap_or_default();
    let reflog = reflog.to_str_lossy();
    let last_seen_index = reflog
        .lines()
        .position(|line| Some(line) == record.last_reflog_entry.as_deref());
    let entries = Vec::from_iter(reflog.lines().map(parse_reflog_entry));
    let (bases, private_ids) = graph.walk_private_commits(record.head.commit.as_slice())?;
    let contained_commits = graph.find_reachable_commits(&bases);
    let mut reset_files = Vec::new();
    let mut seen_moves = HashSet::new();
    for (entry_index, entry) in entries.iter().enumerate() {
        let Some(entry) = entry else { continue };
        let is_committed = || {
            let mut commits = entries[entry_index + 1..]
                .iter()
                .flatten()
                .take_while(|next| {
                    next.message.starts_with("commit") || next.old_id == next.new_id
                });
            commits.any(|commit| private_ids.contains(&commit.new_id))
        };
        let is_rebase = entry.message.contains("(start): checkout ");
        let is_reset = !FILE_MOVING_COMMANDS
            .iter()
            .any(|name| entry.message.starts_with(name));
        if !is_reset && !is_rebase
            || Some(entry_index) <= last_seen_index && !is_committed()
            || !seen_moves.insert((entry.old_id, entry.new_id, is_rebase))
        {
            continue;
        }
        let old_bases = graph.find_bases(&[entry.old_id])?;
        for new_base in graph.find_bases(&[entry.new_id])? {
            let ancestor = graph.find_common_ancestor(&old_bases, new_base);
            // Without a common ancestor, a rebase applies all files of the old side's fork point again.
            if let Some(base) = ancestor.or_else(|| graph.find_newest_boundary(&old_bases))
                && base.manifest_id != new_base.manifest_id
                && contained_commits.contains_key(&new_base.git_id)
                && (is_reset || ancestor.is_none())
            {
                let old_files = graph.list_files(Some(graph.find_tree(entry.old_id)?), b"")?;
                let trees = [
                    graph.find_tree(base.git_id)?,
                    graph.find_tree(new_base.git_id)?,
                ];
                graph.visit_changes(trees.map(Some), |path, [ancestor, _]| {
                    let (old, current) = (old_files.get(path), current_files.get(path));
                    if old != current {
                        reset_files.push(ResetFile {
                            path: TreePath(path.to_vec()),
                            ancestor,
                            old: old.copied(),
                            current: current.copied(),
                            is_old_staged: staged_files.get(path) == old,
                            is_stashed: false,
                            is_merged: false,
                        });
                    }
                    true
                })?;
            }
        }
    }
    for (path, current) in list_reverted_paths(files, record, graph, current_files, staged_files)? {
        reset_files.push(ResetFile {
            ancestor: None,
            old: staged_files.get(&path).copied(),
            current,
            is_old_staged: true,
            is_merged: current != current_files.get(&path).copied(),
            is_stashed: false,
            path: TreePath(path),
        });
    }
    let stashed_files = record
        .index
        .reset_files
        .iter()
        .filter(|file| file.is_stashed);
    reset_files.extend(stashed_files.cloned());
    Ok(reset_files)
}

/// Returns those of `reset_files` whose old version a stash holds, and can bring back after weir has moved the tree.
pub(crate) fn list_stashed_files(files: &Files, record: &Record) -> io::Result<Vec<ResetFile>> {
    let mut stashed_files = Vec::new();
    if record.index.reset_files.is_empty() {
        return Ok(stashed_files);
    }
    let graph = CommitGraph::open(files, record)?;
    let reflog = files.read_file("logs/refs/stash")?.unwrap_or_default();
    for entry in reflog.to_str_lossy().lines().filter_map(parse_reflog_entry) {
        let stash = graph.list_files(Some(graph.find_tree(entry.new_id)?), b"")?;
        for file in &record.index.reset_files {
            if stash.get(&file.path.0) == file.old.as_ref() {
                stashed_files.push(ResetFile {
                    ancestor: None,
                    is_old_staged: false,
                    is_stashed: true,
                    is_merged: false,
                    ..file.clone()
                });
            }
        }
    }
    stashed_files.sort_by(|left, right| left.path.cmp(&right.path));
    stashed_files.dedup();
    Ok(stashed_files)
}

impl ResetFile {
    /// Whether the file below `tree_root` lacks the change of the newer commits.
    pub(crate) fn is_stale(&self, tree_root: &Path, graph: &CommitGraph<'_>) -> io::Result<bool> {
        let path = tree_root.join(OsStr::from_bytes(&self.path.0));
        let found = hash_file(&path)?;
        if self.is_stashed {
            return Ok(found == self.old);
        }
        if found == self.current || found == self.old || self.is_old_staged {
            return Ok(found != self.current);
        }
        let (Some(ancestor), Some(current), Some(found)) = (self.ancestor, self.current, found)
        else {
            return Ok(self.current.is_none() && self.old.is_some());
        };
        if found.mode == Mode::SYMLINK || path.metadata()?.len() > MAX_COMPARED_BYTES {
            return Ok(false);
        }
        let read_blob = |file: GitFile| graph.read_object(file.id).map(Option::unwrap_or_default);
        let contents = [read_blob(ancestor)?, read_blob(current)?, fs::read(path)?];
        let [ancestor, current, found] = contents
            .each_ref()
            .map(|content| content.lines().collect::<HashSet<_>>());
        let mut changed_lines = ancestor.symmetric_difference(&current);
        Ok(ancestor != current
            && changed_lines.all(|line| found.contains(line) == ancestor.contains(line)))
    }
}

/// Returns the regular file or symlink at `path`, as git would stage it.
pub(crate) fn hash_file(path: &Path) -> io::Result<Option<GitFile>> {
    let Some(metadata) = allow_absence(path.symlink_metadata())? else {
        return Ok(None);
    };
    if metadata.is_symlink() {
        let id = hash_object(Kind::Blob, &path.read_link()?.into_os_string().into_vec())?;
        let mode = Mode::SYMLINK;
        return Ok(Some(GitFile { mode, id }));
    }
    if !metadata.is_file() {
        return Ok(None);
    }
    let mut hasher = gix_hash::io::Write::new(io::sink(), HASH_KIND);
    let header = gix_object::encode::loose_header(Kind::Blob, metadata.len());
    hasher.hash.update(&header);
    io::copy(&mut File::open(path)?, &mut hasher)?;
    Ok(Some(GitFile {
        mode: match metadata.mode() & 0o100 {
            0 => Mode::FILE,
            _ => Mode::FILE_EXECUTABLE,
        },
        id: hasher.hash.try_finalize().map_err(convert_error)?,
    }))
}
