//! Finds the landings that `git pull` has brought. This `.git` has no record of them, so they look like private commits.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;

use crate::MAIN_BRANCH;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::Record;
use crate::reflog::{Reflog, ReflogEntry};
use crate::refs::read_squashed_commit;
use crate::resets::hash_file;

const FETCH_HEAD_FILE: &str = "FETCH_HEAD";

/// A line of `FETCH_HEAD`.
struct FetchedHead {
    id: ObjectId,
    /// Whether it is `main`, or was fetched for a merge.
    is_merge_candidate: bool,
}

/// Returns the sorted paths that have changes of commits that git has fetched over HTTP.
pub(crate) fn list_pulled_paths(
    files: &Files,
    record: &Record,
    tree_root: &Path,
) -> io::Result<Vec<Vec<u8>>> {
    let Some(text) = files.read_file(FETCH_HEAD_FILE)? else {
        return Ok(Vec::new());
    };
    let heads = Vec::from_iter(text.to_str_lossy().lines().filter_map(parse_fetched_head));
    let (graph, reflog) = (
        CommitGraph::open(files, record)?,
        Reflog::read(files, record)?,
    );
    // A server may have got the user's own commits by a push.
    let local_entries = reflog.entries.iter().filter(|entry| is_local_commit(entry));
    let local_ids = HashSet::from_iter(local_entries.map(|entry| entry.new_id));
    let list_fetched_ids = |tip_ids: &[ObjectId]| -> io::Result<_> {
        let (bases, mut ids) = graph.walk_private_commits(tip_ids)?;
        // A history without weir's commits is another project's, as for `git subtree`.
        ids.retain(|id| !bases.is_empty() && !local_ids.contains(id));
        Ok(ids)
    };

    let mut head_ids = [record.head.commit.as_slice(), &record.head.merge_commits].concat();
    head_ids.extend(read_squashed_commit(files)?);
    let (_, private_ids) = graph.walk_private_commits(&head_ids)?;
    let mut paths = BTreeSet::new();
    if !private_ids.is_empty() {
        let mut ids = list_fetched_ids(&Vec::from_iter(heads.iter().map(|head| head.id)))?;
        // Each fetch replaces `FETCH_HEAD`.
        for entry in &reflog.entries {
            if entry.message.starts_with("pull ")
                && has_http_url(&entry.message)
                && private_ids.contains(&entry.new_id)
            {
                if entry.message.contains(": Merge made by ") {
                    let parent_ids = graph.list_parents(entry.new_id)?;
                    ids.extend(list_fetched_ids(parent_ids.get(1..).unwrap_or_default())?);
                } else if entry.message.ends_with(": Fast-forward")
                    || entry.message.contains("(start): ")
                {
                    ids.extend(list_fetched_ids(&[entry.new_id])?);
                }
            }
        }
        ids.retain(|id| private_ids.contains(id));
        paths = list_changed_paths(&graph, ids)?;
    }

    // A committed squash keeps no parent, so only the content shows it. A pending merge may bring the same content.
    let fetch_time = files.join(FETCH_HEAD_FILE).metadata()?.modified()?;
    let position = record.position.as_ref();
    if Some(fetch_time) >= record.move_time && position.is_some_and(|at| at.parents.len() == 1) {
        for head in heads.iter().filter(|head| head.is_merge_candidate) {
            let fetched_paths = list_changed_paths(&graph, list_fetched_ids(&[head.id])?)?;
            if !fetched_paths.is_subset(&paths)
                && let [base] = graph.find_bases(record.head.commit.as_slice())?[..]
            {
                let trees = [graph.find_tree(base.git_id)?, graph.find_tree(head.id)?];
                graph.visit_changes(trees.map(Some), |path, [_, fetched_file]| {
                    let full_path = tree_root.join(OsStr::from_bytes(path));
                    if fetched_paths.contains(path)
                        && hash_file(&full_path).is_ok_and(|file| file == fetched_file)
                    {
                        paths.insert(path.to_vec());
                    }
                    true
                })?;
            }
        }
    }
    Ok(paths.into_iter().collect())
}

/// Returns the paths in which one of `commit_ids` differs from its first parent.
fn list_changed_paths(
    graph: &CommitGraph<'_>,
    commit_ids: HashSet<ObjectId>,
) -> io::Result<BTreeSet<Vec<u8>>> {
    let mut paths = BTreeSet::new();
    for id in commit_ids {
        // A shallow fetch omits commits.
        if let Ok(tree) = graph.find_tree(id) {
            let parent_id = graph.list_parents(id)?.first().copied();
            let old_tree = parent_id.and_then(|id| graph.find_tree(id).ok());
            graph.visit_changes([old_tree, Some(tree)], |path, _| {
                paths.insert(path.to_vec());
                true
            })?;
        }
    }
    Ok(paths)
}

/// Whether the command of `entry` has created its commit.
fn is_local_commit(entry: &ReflogEntry) -> bool {
    let message = &entry.message;
    ["commit", "cherry-pick", "revert", "am:"]
        .iter()
        .any(|name| message.starts_with(name))
        || [
            "(pick): ",
            "(squash): ",
            "(fixup): ",
            "(reword): ",
            "(continue): ",
            ": Merge made by ",
        ]
        .iter()
        .any(|step| message.contains(step))
}

fn has_http_url(text: &str) -> bool {
    text.split(' ')
        .any(|word| word.starts_with("https://") || word.starts_with("http://"))
}

/// Returns `None` unless `line` names a server.
fn parse_fetched_head(line: &str) -> Option<FetchedHead> {
    let mut fields = line.split('\t');
    let (id, flag, source) = (fields.next()?, fields.next()?, fields.next()?);
    let is_main = source.starts_with(&format!("branch '{MAIN_BRANCH}' of "));
    has_http_url(source).then_some(FetchedHead {
        id: id.parse().ok()?,
        is_merge_candidate: flag.is_empty() || is_main,
    })
}
