//! The commits at the boundary of a shallow clone, which `git fast-export` writes without their parents.

use std::collections::{HashMap, HashSet};

use super::commit_graph::CommitGraph;
use super::{Commit, ParsedStream, Revision};
use crate::commit::REF_EXTENSION;
use crate::id_map::IdMap;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

/// Gives each new commit at the boundary its parents, if the stream or weir has them. Otherwise it stays a root, which
/// is permanent, so this fails if weir may have its parents under other ids.
pub(super) fn connect_shallow_commits(
    bridge: &Bridge<'_>,
    id_map: &IdMap,
    graph: &CommitGraph,
    stream: &mut ParsedStream,
) -> Result<()> {
    let indexes: HashMap<String, usize> = (stream.commits.iter().enumerate())
        .filter_map(|(index, commit)| Some((commit.git_id.clone()?, index)))
        .collect();
    let mut root_ids = Vec::new();
    for commit in &mut stream.commits {
        let Some(git_id) = commit.git_id.as_ref().filter(|_| commit.parents.is_empty()) else {
            continue;
        };
        let parent_ids = &graph.new_commits[git_id].parent_ids;
        let mut parents = Vec::new();
        for (parent_id, imported_id) in parent_ids
            .iter()
            .zip(bridge.store.find_imported(parent_ids)?)
        {
            let id = match (imported_id, id_map.find_manifest(parent_id)?) {
                (None, Some(id)) if bridge.is_visible(id)? => Some(id),
                _ => imported_id,
            };
            let parsed = indexes.get(parent_id).copied().map(Revision::Parsed);
            parents.push(parsed.or(id.map(Revision::Existing)));
        }
        match parents.into_iter().collect() {
            Some(parents) => commit.parents = parents,
            None => root_ids.push(git_id.clone()),
        }
    }
    if let Some(git_id) = root_ids.first()
        && may_have_commits_without_git_ids(bridge)?
    {
        return Err(GitError::ShallowBoundary(git_id.clone()));
    }
    for git_id in root_ids {
        let message =
            "the clone is shallow and lacks its parents, so it is exported with another id";
        stream
            .warnings
            .insert(Warning::new(WarningKind::Commit, git_id, message));
    }
    sort_parents_first(&mut stream.commits);
    Ok(())
}

/// Only an export of its whole history tells the git id of a commit that was made in weir or came from a stream.
fn may_have_commits_without_git_ids(bridge: &Bridge<'_>) -> Result<bool> {
    let heads = bridge.store.list_heads(None, false)?;
    let mut stack = Vec::from_iter(heads.iter().map(|head| head.id));
    let mut seen_ids = HashSet::new();
    while let Some(id) = stack.pop() {
        if !seen_ids.insert(id) {
            continue;
        }
        if !bridge.is_visible(id)? {
            return Ok(true);
        }
        let manifest = bridge.history.read_manifest(id)?;
        let header = manifest.header();
        if header.get_git_id().is_none()
            && !header.closed
            && !header.extensions.contains_key(REF_EXTENSION)
        {
            return Ok(true);
        }
        stack.extend(&header.parents);
    }
    Ok(false)
}

/// Keeps the order of `commits` if each already follows its parents.
fn sort_parents_first(commits: &mut Vec<Commit>) {
    let mut remaining = Vec::from_iter(std::mem::take(commits).into_iter().map(Some));
    let mut new_indexes = vec![0; remaining.len()];
    let mut stack = Vec::from_iter((0..remaining.len()).rev());
    while let Some(&index) = stack.last() {
        let mut parents = remaining[index].iter().flat_map(|commit| &commit.parents);
        let pending_parent = parents.find_map(|&parent| match parent {
            Revision::Parsed(index) if remaining[index].is_some() => Some(index),
            _ => None,
        });
        if let Some(parent_index) = pending_parent {
            stack.push(parent_index);
            continue;
        }
        stack.pop();
        if let Some(mut commit) = remaining[index].take() {
            for parent in &mut commit.parents {
                if let Revision::Parsed(index) = parent {
                    *index = new_indexes[*index];
                }
            }
            new_indexes[index] = commits.len();
            commits.push(commit);
        }
    }
}
