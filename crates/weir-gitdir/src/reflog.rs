//! The reflog of `HEAD`, which is the only record of the git commands that ran between two weir commands.

use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use weir_format::Id;

use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::{CommittedMerge, Record};
use crate::refs::{BRANCH_PREFIX, is_valid_ref_name};

const REFLOG_FILE: &str = "logs/HEAD";
/// How many of a branch's latest moves [`find_branch_rewind`] examines.
const MAX_EXAMINED_MOVE_COUNT: usize = 100;

pub(crate) struct ReflogEntry {
    pub old_id: ObjectId,
    pub new_id: ObjectId,
    pub message: String,
}

pub(crate) struct Reflog {
    pub entries: Vec<ReflogEntry>,
    /// The index of the first entry since weir last replaced git's index.
    pub first_new_index: usize,
}

impl Reflog {
    pub(crate) fn read(files: &Files, record: &Record) -> io::Result<Self> {
        let text = files.read_file(REFLOG_FILE)?.unwrap_or_default();
        let (mut entries, mut first_new_index) = (Vec::new(), None);
        for line in text.to_str_lossy().lines() {
            entries.extend(parse_reflog_entry(line));
            if Some(line) == record.last_reflog_entry.as_deref() {
                first_new_index.get_or_insert(entries.len());
            }
        }
        Ok(Self {
            entries,
            first_new_index: first_new_index.unwrap_or(0),
        })
    }

    pub(crate) fn get_new_entries(&self) -> &[ReflogEntry] {
        &self.entries[self.first_new_index..]
    }

    /// Whether git has moved `HEAD` since weir last replaced the index, and first did so without a `MERGE_HEAD`.
    pub(crate) fn has_moved_without_merge(&self) -> bool {
        self.find_first_move()
            .is_some_and(|entry| !entry.message.starts_with("commit (merge)"))
    }

    fn find_first_move(&self) -> Option<&ReflogEntry> {
        let mut entries = self.get_new_entries().iter();
        entries.find(|entry| entry.old_id != entry.new_id)
    }

    /// Returns the last merge by weir that git has committed.
    pub(crate) fn find_committed_merge(&self, record: &Record) -> Option<CommittedMerge> {
        if !record.has_parents_from_git
            && let Some(position) = &record.position
            && position.parents.len() > 1
            && !self.has_moved_without_merge()
            && let Some(entry) = self.find_first_move()
        {
            return Some(CommittedMerge {
                git_id: entry.new_id,
                parents: position.parents.clone(),
            });
        }
        record.committed_merge.clone()
    }
}

/// Returns the newest entry of the reflog of `HEAD`.
pub(crate) fn read_last_reflog_entry(files: &Files) -> io::Result<Option<String>> {
    let reflog = files.read_file(REFLOG_FILE)?.unwrap_or_default();
    let line = reflog.lines().next_back();
    Ok(line.map(|line| line.to_str_lossy().into()))
}

/// Lists the commits to which git has moved the existing `branch`, or at which another branch got its name.
pub(crate) fn list_branch_targets(files: &Files, branch: &str) -> io::Result<Vec<ObjectId>> {
    let reflog = files.read_file(format!("logs/{BRANCH_PREFIX}{branch}"))?;
    let reflog = reflog.unwrap_or_default();
    let text = reflog.to_str_lossy();
    let entries = text.lines().filter_map(parse_reflog_entry);
    let moves = entries.filter(|entry| {
        !entry.old_id.is_null() && entry.old_id != entry.new_id
            || ["Branch: renamed ", "Branch: copied "]
                .iter()
                .any(|prefix| entry.message.starts_with(prefix))
    });
    Ok(moves.map(|entry| entry.new_id).collect())
}

/// See [`crate::GitDirectory::find_branch_rewind`].
pub(crate) fn find_branch_rewind(
    files: &Files,
    record: &Record,
    branch: &str,
    id: Id,
    find_target: impl Fn(&str) -> io::Result<Option<ObjectId>>,
) -> io::Result<Option<Vec<Id>>> {
    let name = format!("{BRANCH_PREFIX}{branch}");
    let Some(mut entries) = read_branch_reflog(files, &name)? else {
        return Ok(None);
    };
    // `git reflog expire` leaves an empty file.
    if entries.is_empty()
        && let Some((&old_id, new_id)) = record.refs.get(&name).zip(find_target(&name)?)
    {
        entries.push(ReflogEntry {
            old_id,
            new_id,
            message: String::new(),
        });
    }
    let graph = CommitGraph::open(files, record)?;
    let contains_manifest = |git_id| -> io::Result<bool> {
        let commits = graph.find_reachable_commits(&graph.find_bases(&[git_id])?);
        Ok(commits.values().any(|commit| commit.manifest_id == id))
    };
    let (mut later_old_id, mut final_id) = (None, None);
    for entry in entries.iter().rev().take(MAX_EXAMINED_MOVE_COUNT) {
        // weir does not log its own moves, so one of them lies between two entries that do not join.
        if later_old_id.replace(entry.old_id) != Some(entry.new_id) {
            final_id = Some(entry.new_id);
            if contains_manifest(entry.new_id)? {
                return Ok(Some(vec![id]));
            }
        }
        if contains_manifest(entry.old_id)? {
            let bases = graph.find_bases(final_id.as_slice())?;
            return Ok(Some(bases.iter().map(|base| base.manifest_id).collect()));
        }
    }
    Ok(None)
}

/// Returns the entries of the ref `name`. If git has renamed it, they are those before that.
fn read_branch_reflog(files: &Files, name: &str) -> io::Result<Option<Vec<ReflogEntry>>> {
    let read_entries = |path: &str| -> io::Result<Option<Vec<ReflogEntry>>> {
        // git has no reflog for a name that the file system refuses.
        if !is_valid_ref_name(path) || !files.join(path).is_file() {
            return Ok(None);
        }
        let text = files.read_file(path)?.unwrap_or_default();
        let text = text.to_str_lossy();
        Ok(Some(text.lines().filter_map(parse_reflog_entry).collect()))
    };
    if let Some(entries) = read_entries(&format!("logs/{name}"))? {
        return Ok(Some(entries));
    }
    let prefix = format!("Branch: renamed {name} to ");
    let is_rename = |entry: &ReflogEntry| entry.message.starts_with(&prefix);
    if let Some(rename) = read_entries(REFLOG_FILE)?
        .into_iter()
        .flatten()
        .rfind(is_rename)
        && let Some(mut entries) =
            read_entries(&format!("logs/{}", &rename.message[prefix.len()..]))?
    {
        entries.truncate(entries.iter().rposition(is_rename).unwrap_or(0));
        return Ok(Some(entries));
    }
    Ok(None)
}

pub(crate) fn parse_reflog_entry(line: &str) -> Option<ReflogEntry> {
    let (header, message) = line.split_once('\t').unwrap_or((line, ""));
    let mut ids = header.split(' ').map(|word| word.parse().ok());
    Some(ReflogEntry {
        old_id: ids.next()??,
        new_id: ids.next()??,
        message: message.to_owned(),
    })
}
