//! Finds a `git commit` that read the index before weir's last move, and wrote it back afterwards.
//!
//! The index then undoes that move, and `git restore`, `git stash` or `git clean` carry that to the files. That
//! `git commit` fails to move `HEAD`, and leaves a loose commit on the previous one, which nothing references.

use std::fs::Metadata;
use std::io;
use std::time::SystemTime;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};
use weir_os::files::allow_absence;

use crate::files::Files;
use crate::graph::{CommitGraph, iterate_parent_ids};
use crate::input::refund_after;
use crate::prune::{is_index, iterate_hexadecimal_ids, list_state_files};
use crate::record::Record;
use crate::reflog::Reflog;
use crate::resets::Reset;

/// Each `git commit` of this working tree writes its message here, also if it then fails.
const MESSAGE_FILE: &str = "COMMIT_EDITMSG";
/// A larger loose object is taken for a file.
const MAX_COMMIT_BYTES: u64 = 64 << 10;

/// What `HEAD` was before weir last changed its commit, and when weir last replaced the index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PreviousHead {
    pub commit: ObjectId,
    pub move_time: SystemTime,
}

impl PreviousHead {
    fn precedes_write(&self, metadata: &Metadata) -> bool {
        metadata.modified().is_ok_and(|time| time >= self.move_time)
    }
}

/// What ties a loose commit to a `git commit` of this working tree. Other tools and linked worktrees write such commits too.
enum Evidence {
    /// git has not moved `HEAD` since the move, and the last `git commit` had this message.
    Message(Vec<u8>),
    /// git's first move of `HEAD` was a commit of this tree, which has a file from before weir's move.
    RetryTree(ObjectId),
}

/// Returns the last move, if a `git commit` has failed because of it. `tree` is that of the position.
pub(crate) fn find_undone_move(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    reflog: &Reflog,
    tree: ObjectId,
) -> io::Result<Option<Reset>> {
    let Some(previous) = record.previous_head else {
        return Ok(None);
    };
    // git itself may have returned to that commit.
    let new_entries = reflog.get_new_entries();
    if record.has_parents_from_git
        || (new_entries.iter()).any(|entry| entry.new_id == previous.commit)
        || !allow_absence(files.join(MESSAGE_FILE).metadata())?
            .is_some_and(|metadata| previous.precedes_write(&metadata))
    {
        return Ok(None);
    }
    // The previous commit may have been pruned.
    let Ok(old_tree) = graph.find_tree(previous.commit) else {
        return Ok(None);
    };
    let first_move = (new_entries.iter()).find(|entry| entry.old_id != entry.new_id);
    let evidence = match first_move {
        None => Evidence::Message(files.read_file(MESSAGE_FILE)?.unwrap_or_default()),
        Some(entry) if !entry.message.starts_with("commit") => return Ok(None),
        Some(entry) => match graph.find_tree(entry.new_id) {
            Ok(id)
                if refund_after(|| has_old_file(graph, [old_tree, tree], id)).unwrap_or(false) =>
            {
                Evidence::RetryTree(id)
            }
            _ => return Ok(None),
        },
    };
    let has_failed = has_failed_commit(files, record, graph, previous, &evidence)?;
    Ok(has_failed.then_some(Reset {
        ancestor_tree: old_tree,
        old_tree,
        new_tree: tree,
    }))
}

/// Whether `retry_tree` has some file as `old_tree` does, and not as `new_tree` does.
fn has_old_file(
    graph: &CommitGraph<'_>,
    [old_tree, new_tree]: [ObjectId; 2],
    retry_tree: ObjectId,
) -> io::Result<bool> {
    let mut changed_files = foldhash::HashMap::default();
    graph.visit_changes([new_tree, retry_tree].map(Some), |path, [_, file]| {
        changed_files.insert(path.to_vec(), file);
        true
    })?;
    let has_none = graph.visit_changes([old_tree, new_tree].map(Some), |path, [old, _]| {
        changed_files.get(path) != Some(&old)
    })?;
    Ok(!has_none)
}

/// Whether git has written a child or an amendment of `previous` after the move, which fits `evidence` and is unreferenced.
fn has_failed_commit(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    previous: PreviousHead,
    evidence: &Evidence,
) -> io::Result<bool> {
    let (old_tree, old_parent_ids) = (
        graph.find_tree(previous.commit)?,
        graph.list_parents(previous.commit)?,
    );
    let matches_evidence = |id, object: &[u8]| {
        let parent_ids = Vec::from_iter(iterate_parent_ids(object));
        let is_child = parent_ids == [previous.commit];
        match evidence {
            Evidence::Message(text) => {
                (is_child || parent_ids == old_parent_ids)
                    && (object.split_once_str("\n\n"))
                        .and_then(|(_, message)| message.lines().next())
                        .is_some_and(|subject| text.lines().any(|line| line.trim_end() == subject))
            }
            // A commit without changes has the tree of a deliberate revert of the move.
            Evidence::RetryTree(tree) => {
                is_child && *tree != old_tree && graph.find_tree(id).is_ok_and(|id| id == *tree)
            }
        }
    };
    for first_byte in 0..=u8::MAX {
        let Ok(entries) = files.join(format!("objects/{first_byte:02x}")).read_dir() else {
            continue;
        };
        for entry in entries.flatten() {
            let name = format!("{first_byte:02x}{}", entry.file_name().display());
            if let (Ok(id), Ok(metadata)) = (name.parse::<ObjectId>(), entry.metadata())
                && metadata.len() <= MAX_COMMIT_BYTES
                && previous.precedes_write(&metadata)
                && let Ok(Some(object)) = refund_after(|| graph.read_object(id))
                && object.starts_with(b"tree ")
                && matches_evidence(id, &object)
                && !refund_after(|| is_referenced(files, record, graph, id)).unwrap_or(true)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether a ref, a reflog, `FETCH_HEAD` or a linked worktree reaches the commit `id`.
fn is_referenced(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    id: ObjectId,
) -> io::Result<bool> {
    let mut root_ids = Vec::new();
    let mut paths = list_state_files(files)?;
    paths.retain(|path| !is_index(files, path));
    for path in paths.into_iter().chain([files.join("packed-refs")]) {
        let text = files.read_file(path)?.unwrap_or_default();
        root_ids.extend(iterate_hexadecimal_ids(&text));
    }
    let is_known = |id| graph.find_record(id).is_some() || record.unrelated_ids.contains(&id);
    let (reachable_ids, _) = graph.find_reachable_ids(root_ids, false, is_known)?;
    Ok(reachable_ids.contains(&id))
}
