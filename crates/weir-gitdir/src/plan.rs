//! Chooses the manifests that become git commits: a task's, back to its fork points.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use weir_format::{GIT_HEADERS_EXTENSION, Id, ManifestHeader};
use weir_git::{GitError, list_git_parents};
use weir_history::HistoryError;

use crate::record::{Ancestry, CommitRecord};
use crate::{MAIN_BRANCH, Result, Target};

/// Beyond this many commits, no further parents are added.
const MAX_COMMIT_COUNT: usize = 1000;
/// The same limit for the parents of a commit that was made directly on `main`, which may or may not have landed.
const MAX_MAIN_COMMIT_COUNT: usize = 100;
/// A history grows by this many commits beyond its limit before it is cut again, since a new cut changes every commit's id.
const MAX_EXTRA_COMMIT_COUNT: usize = 1000;

pub(crate) struct Plan {
    /// Each manifest after its parents. `None` in place of those marks a boundary, where the history is cut.
    pub commits: Vec<(Id, Option<Vec<Id>>)>,
    /// Whether an ancestor could not be fetched.
    pub lacks_history: bool,
}

/// A plan's newest commit on `main`, which has not landed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UnlandedFork {
    pub id: Id,
    /// The newest landed commit that the plan's heads contain.
    pub landed_id: Id,
    /// Whether `landed_id` is an ancestor of `id`.
    pub contains_landed: bool,
}

/// What is proven about a plan's newest commit on `main`.
pub(crate) enum MainState {
    /// It has landed, or there is none.
    Landed,
    /// Only an earlier commit has landed.
    Unlanded(UnlandedFork),
    /// No commit of the plan has landed.
    NoneLanded,
    /// Neither a landing, a tip of the leaf nor a hub shows which commits have landed.
    Unknown,
}

/// Whether `header` is certain to be in the history of a protected branch.
pub fn is_landed(header: &ManifestHeader) -> bool {
    header.get_landing_term().is_some()
        || header.branch == MAIN_BRANCH && header.extensions.contains_key(GIT_HEADERS_EXTENSION)
}

/// Whether a task can have forked from `header`.
pub fn is_fork_point(header: &ManifestHeader) -> bool {
    header.branch == MAIN_BRANCH || is_landed(header)
}

impl Plan {
    /// Walks breadth first from `head_ids`, so that a limit keeps the nearest commits.
    /// Imported commits of a later generation than `landed_id` do not end the history. The cuts of `records` stay.
    pub(crate) fn build(
        target: &Target<'_>,
        head_ids: &[Id],
        landed_id: Option<Id>,
        records: &[CommitRecord],
    ) -> Result<Self> {
        let ancestries = HashMap::from_iter(
            records
                .iter()
                .map(|record| (record.manifest_id, record.ancestry)),
        );
        let get_generation = |id| -> Result<_> {
            Ok(target
                .history
                .repository()
                .get_graph_node(id)?
                .map(|node| node.generation))
        };
        let landed_generation = landed_id.map(get_generation).transpose()?.flatten();
        let mut parents_by_id = HashMap::default();
        let mut queue = VecDeque::from_iter(head_ids.iter().copied().chain(landed_id));
        let mut queued_ids = HashSet::from_iter(queue.iter().copied());
        let (mut lacks_history, mut new_count) = (false, 0);
        while let Some(id) = queue.pop_front() {
            if parents_by_id.contains_key(&id) {
                continue;
            }
            let manifest = target.history.read_manifest(id)?;
            let header = manifest.header();
            let max_count = if is_fork_point(header) {
                MAX_MAIN_COMMIT_COUNT
            } else {
                MAX_COMMIT_COUNT
            };
            let is_within_limit = match ancestries.get(&id) {
                Some(Ancestry::Complete) => true,
                Some(_) => parents_by_id.len() < max_count,
                None => new_count < max_count,
            };
            new_count += usize::from(!ancestries.contains_key(&id));
            if parents_by_id.len() >= max_count + MAX_EXTRA_COMMIT_COUNT
                && !records.is_empty()
                && !is_landed(header)
            {
                return Self::build(target, head_ids, landed_id, &[]);
            }
            let mut parents = None;
            let adds_commits = !header.parents.iter().all(|id| queued_ids.contains(id));
            let is_unlanded = landed_generation.is_some()
                && header.get_landing_term().is_none()
                && get_generation(id)? > landed_generation;
            if header.parents.is_empty()
                || (is_unlanded || !is_landed(header)) && (is_within_limit || !adds_commits)
            {
                if (!is_fork_point(header) || is_landed(header)) && !lacks_history {
                    lacks_history = !header
                        .parents
                        .iter()
                        .all(|&parent| (target.fetch_manifest)(parent));
                }
                parents = allow_missing_history(list_git_parents(target.history, header))?;
            }
            queue.extend(parents.iter().flatten());
            queued_ids.extend(parents.iter().flatten());
            parents_by_id.insert(id, parents);
        }
        Ok(Self {
            commits: sort_commits(target, &parents_by_id)?,
            lacks_history,
        })
    }

    /// `previous_id` is known to have landed, and `previous_fork` is from the last result.
    pub(crate) fn find_main_state(
        &self,
        target: &Target<'_>,
        previous_id: Option<Id>,
        previous_fork: Option<UnlandedFork>,
    ) -> Result<MainState> {
        let (history, mut is_unknown) = (target.history, false);
        let (mut fork_id, mut fork_ancestor_ids) = (None, HashSet::default());
        // The ancestors of the commits whose merge bases with the leaf's tip, and with the current tip, are known.
        let (mut compared_ids, mut resolved_ids) = (HashSet::default(), HashSet::default());
        // Each landed commit, with whether the fork contains it.
        let mut landed_commits = HashMap::<Id, bool>::default();
        for &(id, ref parents) in self.commits.iter().rev() {
            let manifest = history.read_manifest(id)?;
            if manifest.header().branch == MAIN_BRANCH {
                fork_ancestor_ids.insert(*fork_id.get_or_insert(id));
                let mut bases = Vec::new();
                if manifest.header().get_landing_term().is_some() || Some(id) == previous_id {
                    bases.push(id);
                } else if let Some(tip) = target.main_tip
                    && !resolved_ids.contains(&id)
                    && compared_ids.insert(id)
                {
                    bases = history.find_nearby_merge_bases(tip, id).unwrap_or_default();
                }
                let is_landed = bases == [id];
                if is_landed || !(target.is_awaiting_landing)(id) {
                    if resolved_ids.insert(id) && !is_landed {
                        let landed_ids = find_landed_ancestors(target, id, previous_fork);
                        is_unknown |= landed_ids.is_none();
                        bases = landed_ids.unwrap_or_default();
                    }
                } else {
                    resolved_ids.extend(&bases);
                }
                for base in bases {
                    *landed_commits.entry(base).or_default() |= fork_ancestor_ids.contains(&id);
                }
            }
            for ids in [&mut fork_ancestor_ids, &mut compared_ids, &mut resolved_ids] {
                if ids.contains(&id) {
                    ids.extend(parents.iter().flatten());
                }
            }
        }
        Ok(
            match (fork_id, sort_by_age(target, landed_commits.keys())?.pop()) {
                (fork_id, landed_id) if fork_id == landed_id => MainState::Landed,
                _ if is_unknown => MainState::Unknown,
                (Some(id), Some(landed_id)) => MainState::Unlanded(UnlandedFork {
                    id,
                    landed_id,
                    contains_landed: landed_commits[&landed_id],
                }),
                _ => MainState::NoneLanded,
            },
        )
    }
}

/// Returns the merge bases of `id` and the current tip, if they are known. The leaf's own tip may be outdated, so it
/// proves only that `id` has landed.
fn find_landed_ancestors(
    target: &Target<'_>,
    id: Id,
    previous_fork: Option<UnlandedFork>,
) -> Option<Vec<Id>> {
    let find_bases = |tip: Option<Id>| (target.find_merge_bases)([id, tip?]);
    let fork = previous_fork.filter(|fork| fork.id == id && fork.contains_landed);
    find_bases((target.find_current_main_tip)())
        .or_else(|| find_bases(target.main_tip).filter(|bases| *bases == [id]))
        .or(fork.map(|fork| vec![fork.landed_id]))
        .filter(|bases| bases.iter().all(|&base| (target.fetch_manifest)(base)))
}

pub(crate) fn allow_missing_history<T>(result: Result<T, GitError>) -> Result<Option<T>> {
    match result {
        Err(GitError::History(HistoryError::HistoryMissing { .. })) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Sorts `ids` by generation and time, or by time first if a scoped leaf's generations are only hints. A clean merge
/// has the time of its later parent.
fn sort_by_age<'a>(target: &Target<'_>, ids: impl Iterator<Item = &'a Id>) -> Result<Vec<Id>> {
    let mut nodes = Vec::new();
    for &id in ids {
        nodes.push((target.history.repository().get_graph_node(id)?, id));
    }
    let mut present_nodes = nodes.iter().filter_map(|(node, _)| node.as_ref());
    let is_exact = present_nodes.all(|node| node.has_complete_history);
    nodes.sort_by_key(|(node, id)| {
        let key = node.as_ref().map(|node| {
            let exact_generation = is_exact.then_some(node.generation);
            (exact_generation, node.time_microseconds, node.generation)
        });
        (key, *id)
    });
    Ok(nodes.into_iter().map(|(_, id)| id).collect())
}

/// Sorts parents before children, and otherwise by age, so that a fork point follows the earlier ones.
fn sort_commits(
    target: &Target<'_>,
    parents_by_id: &HashMap<Id, Option<Vec<Id>>>,
) -> Result<Vec<(Id, Option<Vec<Id>>)>> {
    let mut stack = sort_by_age(target, parents_by_id.keys())?;
    stack.reverse();
    let (mut commits, mut sorted_ids) = (Vec::new(), HashSet::default());
    while let Some(id) = stack.pop() {
        let parents = &parents_by_id[&id];
        if let Some(&parent) = parents
            .iter()
            .flatten()
            .find(|&parent| !sorted_ids.contains(parent))
        {
            stack.extend([id, parent]);
        } else if sorted_ids.insert(id) {
            commits.push((id, parents.clone()));
        }
    }
    Ok(commits)
}
