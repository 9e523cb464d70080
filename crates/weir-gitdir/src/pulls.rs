//! Finds the landings that `git pull` has brought. This `.git` has no record of them, so they look like private commits.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use walkdir::WalkDir;
use weir_os::files::allow_absence;

use crate::HASH_KIND;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::Record;
use crate::reflog::{Reflog, ReflogEntry, parse_reflog_entry};
use crate::refs::read_squashed_commit;
use crate::resets::ResetFile;

/// Returns the sorted paths that have changes of commits that git has fetched over HTTP.
pub(crate) fn list_pulled_paths(
    files: &Files,
    record: &Record,
    [tree_root, index_path]: [&Path; 2],
) -> io::Result<Vec<Vec<u8>>> {
    let Some(text) = files.read_file("FETCH_HEAD")? else {
        return Ok(Vec::new());
    };
    let fetched_ids = Vec::from_iter(text.to_str_lossy().lines().filter_map(parse_fetched_head));
    let (graph, reflog) = (
        CommitGraph::open(files, record)?,
        Reflog::read(files, record)?,
    );
    let head_ids = [record.head.commit.as_slice(), &record.head.merge_commits].concat();
    let squashed_id = read_squashed_commit(files)?;
    let (_, merged_ids) = graph.walk_private_commits(&head_ids)?;
    let (squash_bases, mut private_ids) = graph.walk_private_commits(squashed_id.as_slice())?;
    private_ids.extend(&merged_ids);
    if private_ids.is_empty() {
        return Ok(Vec::new());
    }
    // A server may have got the user's own commits by a push.
    let local_ids = list_local_commits(files, &reflog)?;
    let list_fetched_ids = |tip_ids: &[ObjectId]| -> io::Result<_> {
        let (bases, mut ids) = graph.walk_private_commits(tip_ids)?;
        // A history without weir's commits is another project's, as for `git subtree`.
        ids.retain(|id| !bases.is_empty() && !local_ids.contains(id));
        Ok(ids)
    };
    let mut ids = list_fetched_ids(&fetched_ids)?;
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
    let (mut paths, mut squashed_paths) = (BTreeSet::new(), BTreeSet::new());
    for id in ids {
        let paths = if merged_ids.contains(&id) {
            &mut paths
        } else {
            &mut squashed_paths
        };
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
    // `SQUASH_MSG` remains after `git restore`, so only the index and the files show what is left of a squash.
    if let Some(id) = squashed_id.filter(|_| !squashed_paths.is_empty()) {
        let index = gix_index::File::at(index_path, HASH_KIND, true, Default::default()).ok();
        let head_tree = record
            .head
            .commit
            .map(|id| graph.find_tree(id))
            .transpose()?;
        let head_files = graph.list_files(head_tree, b"")?;
        let is_unstaged = |path: &[u8]| {
            index.as_ref().is_some_and(|index| {
                index.entry_by_path(path.into()).map(|entry| entry.id)
                    == head_files.get(path).map(|file| file.id)
            })
        };
        for base in squash_bases {
            let trees = [graph.find_tree(base.git_id)?, graph.find_tree(id)?];
            let mut changes = Vec::new();
            graph.visit_changes(trees.map(Some), |path, versions| {
                if squashed_paths.contains(path) {
                    changes.push(ResetFile::from_change(path, versions));
                }
                true
            })?;
            for change in changes {
                if !is_unstaged(&change.path.0) || !change.is_stale(tree_root, &graph)? {
                    paths.insert(change.path.0);
                }
            }
        }
    }
    Ok(paths.into_iter().collect())
}

/// Returns the commits that git has created here or in a linked tree. A branch's reflog outlives such a tree.
fn list_local_commits(files: &Files, reflog: &Reflog) -> io::Result<HashSet<ObjectId>> {
    let branch_logs = WalkDir::new(files.join("logs/refs/heads"))
        .into_iter()
        .flatten();
    let branch_paths = branch_logs.filter(|entry| entry.file_type().is_file());
    let linked_trees = WalkDir::new(files.join("worktrees"))
        .min_depth(1)
        .max_depth(1)
        .into_iter()
        .flatten();
    let mut entries = Vec::new();
    for path in branch_paths
        .map(|entry| entry.into_path())
        .chain(linked_trees.map(|entry| entry.path().join("logs/HEAD")))
    {
        let text = allow_absence(std::fs::read(path))?.unwrap_or_default();
        entries.extend(text.to_str_lossy().lines().filter_map(parse_reflog_entry));
    }
    let entries = entries.iter().chain(&reflog.entries);
    Ok(entries
        .filter(|entry| is_local_commit(entry))
        .map(|entry| entry.new_id)
        .collect())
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

/// Returns the commit of a `line` of `FETCH_HEAD`, if that names a server.
fn parse_fetched_head(line: &str) -> Option<ObjectId> {
    let mut fields = line.split('\t');
    let (id, source) = (fields.next()?, fields.nth(1)?);
    id.parse().ok().filter(|_| has_http_url(source))
}
