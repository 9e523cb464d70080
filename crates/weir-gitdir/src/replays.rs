//! Finds the private commits that git has replayed from an unrelated history (journal/design/local-commit-ids.md).
//!
//! A rebase needs no merge base and drops weir's headers, but it keeps each commit's author, author time and subject.

use std::io;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;

use crate::files::Files;
use crate::graph::{CommitGraph, iterate_parent_ids};
use crate::record::Record;
use crate::reflog::{Reflog, ReflogEntry, parse_reflog_entry};

/// Returns a private ancestor of `start_ids` that is a copy of a commit in an unrelated history to which `HEAD` has moved.
pub(crate) fn find_replayed_commit(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    start_ids: &[ObjectId],
) -> io::Result<Option<ObjectId>> {
    let private_ids = graph.walk_private_commits(start_ids)?.1;
    if private_ids.is_empty() {
        return Ok(None);
    }
    let entries = Reflog::read(files, record)?.entries;
    // The migration has made the commits that only earlier entries name unrelated.
    let last_old_entry =
        (record.last_migrated_reflog_entry.as_deref()).and_then(parse_reflog_entry);
    let first_index = (entries.iter())
        .position(|entry| Some(entry) == last_old_entry.as_ref())
        .map_or(0, |index| index + 1);
    let mut identities = HashSet::default();
    for id in list_unrelated_commits(graph, &record.directory_id, &entries, first_index)? {
        identities.extend(graph.read_identity(id)?);
    }
    for id in private_ids {
        if !identities.is_empty()
            && graph
                .read_identity(id)?
                .is_some_and(|identity| identities.contains(&identity))
        {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Returns a commit of an unrelated history that `start_ids` have merged, if weir has written a copy of it. That history
/// is an export of this repository, or its source.
pub(crate) fn find_merged_copy(
    record: &Record,
    graph: &CommitGraph<'_>,
    start_ids: &[ObjectId],
) -> io::Result<Option<ObjectId>> {
    let (mut relations, mut unrelated_ids) = (HashMap::default(), HashMap::default());
    for id in graph.walk_private_commits(start_ids)?.1 {
        if !is_related(graph, &record.directory_id, id, &mut relations)? {
            unrelated_ids.extend(graph.read_identity(id)?.map(|identity| (identity, id)));
        }
    }
    for commit in record.commits.iter().filter(|_| !unrelated_ids.is_empty()) {
        let identity = graph.read_identity(commit.git_id)?;
        if let Some(&id) = identity.and_then(|identity| unrelated_ids.get(&identity)) {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Returns the commits of each unrelated history to which one of `entries[first_index..]` moved from a related one.
/// Those that an earlier entry names are omitted, since they are either returned for that entry or the user's own.
fn list_unrelated_commits(
    graph: &CommitGraph<'_>,
    directory_id: &str,
    entries: &[ReflogEntry],
    first_index: usize,
) -> io::Result<HashSet<ObjectId>> {
    let mut relations = HashMap::default();
    let (mut unrelated_ids, mut visited_ids) = (HashSet::default(), HashSet::default());
    for (index, entry) in entries.iter().enumerate() {
        if index >= first_index
            && !is_related(graph, directory_id, entry.new_id, &mut relations)?
            && is_related(graph, directory_id, entry.old_id, &mut relations)?
        {
            let ancestor_ids = graph.walk_private_commits(&[entry.new_id])?.1;
            unrelated_ids.extend(ancestor_ids.difference(&visited_ids));
        }
        visited_ids.insert(entry.new_id);
    }
    Ok(unrelated_ids)
}

/// Whether the first parents of `id` lead to a commit that weir wrote. `relations` caches the result for each of them.
fn is_related(
    graph: &CommitGraph<'_>,
    directory_id: &str,
    id: ObjectId,
    relations: &mut HashMap<ObjectId, bool>,
) -> io::Result<bool> {
    let (mut next_id, mut walked_ids) = (Some(id), Vec::new());
    let result = loop {
        let Some(id) = next_id else { break false };
        if graph.find_record(id).is_some() {
            break true;
        }
        if let Some(&result) = relations.get(&id) {
            break result;
        }
        walked_ids.push(id);
        next_id = iterate_parent_ids(&graph.read_object(id)?.unwrap_or_default()).next();
        // An amended root has no parent, and stands for its original. Another tree's root may name the same manifest.
        if next_id.is_none() {
            break !graph.find_bases(&[id])?.is_empty()
                && graph.find_foreign_commit(&[id], directory_id)?.is_none();
        }
    };
    relations.extend(walked_ids.into_iter().map(|id| (id, result)));
    Ok(result)
}
