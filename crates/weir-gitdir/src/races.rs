//! Finds a `git commit` that read the index before weir's last move, and wrote it back afterwards.
//!
//! The index then undoes that move, and `git restore`, `git stash` or `git clean` carry that to the files. That
//! `git commit` fails to move `HEAD`, and leaves a loose commit on the previous one.

use std::io;
use std::time::{Duration, SystemTime};

use bstr::ByteSlice;
use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};

use crate::files::Files;
use crate::graph::{CommitGraph, iterate_parent_ids};
use crate::index_diff::IndexDiff;
use crate::input::refund_after;
use crate::record::Record;
use crate::reflog::Reflog;
use crate::resets::Reset;

/// A file's mtime can precede the clock by this much.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(1);
/// A larger loose object is taken for a file.
const MAX_COMMIT_BYTES: u64 = 64 << 10;

/// What `HEAD` was before weir's last move.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PreviousHead {
    pub commit: ObjectId,
    pub move_time: SystemTime,
}

/// Returns the last move, if a `git commit` has put back the index from before it. `diff` compares the index with `tree`,
/// which is that of the position.
pub(crate) fn find_undone_move(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    reflog: &Reflog,
    (diff, tree): (&IndexDiff<'_>, ObjectId),
) -> io::Result<Option<Reset>> {
    let Some(previous) = record.previous_head else {
        return Ok(None);
    };
    // git itself may have returned to that commit.
    let new_entries = reflog.get_new_entries();
    if diff.differences.is_empty()
        || record.has_parents_from_git
        || new_entries
            .iter()
            .any(|entry| entry.new_id == previous.commit)
        || !files.join("COMMIT_EDITMSG").try_exists()?
    {
        return Ok(None);
    }
    // The previous commit may have been pruned.
    let has_old_file = refund_after(|| {
        let trees = [graph.find_tree(previous.commit)?, tree].map(Some);
        let has_none =
            graph.visit_changes(trees, |path, [old, _]| diff.find_staged_file(path) != old)?;
        io::Result::Ok(!has_none)
    });
    if !has_old_file.unwrap_or(false) || !has_failed_commit(files, graph, reflog, previous)? {
        return Ok(None);
    }
    let old_tree = graph.find_tree(previous.commit)?;
    Ok(Some(Reset {
        ancestor_tree: old_tree,
        old_tree,
        new_tree: tree,
    }))
}

/// Whether git has written a child of `previous` after the move, which never became `HEAD`.
fn has_failed_commit(
    files: &Files,
    graph: &CommitGraph<'_>,
    reflog: &Reflog,
    previous: PreviousHead,
) -> io::Result<bool> {
    for first_byte in 0..=u8::MAX {
        let Ok(entries) = files.join(format!("objects/{first_byte:02x}")).read_dir() else {
            continue;
        };
        for entry in entries.flatten() {
            let name = format!("{first_byte:02x}{}", entry.file_name().display());
            if let (Ok(id), Ok(metadata)) = (name.parse::<ObjectId>(), entry.metadata())
                && metadata.len() <= MAX_COMMIT_BYTES
                && metadata.modified()? + MAX_CLOCK_LAG >= previous.move_time
                && reflog.entries.iter().all(|entry| entry.new_id != id)
                && let Ok(Some(object)) = refund_after(|| graph.read_object(id))
                && iterate_parent_ids(&object).eq([previous.commit])
                // `git stash` stores the index in such a commit.
                && !object.contains_str("\n\nindex on ")
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
