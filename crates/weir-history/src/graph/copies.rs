//! Copies: manifests that are one commit in git (journal/bugs/git-bridge/one-git-commit-as-two-manifests.md).
//!
//! A manifest has a branch and a git commit has none, so two nodes that import one commit independently can store
//! two manifests. A commit of which both sides of a merge have a copy counts as a common ancestor.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use weir_format::{GIT_HEADERS_EXTENSION, Id, Manifest, ManifestHeader};

use crate::{History, HistoryError, REF_EXTENSION, Result, find_submodules};

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
/// The difference in generation up to which all manifests of one second are candidates.
const MAX_NEAR_GENERATION_OFFSET: u64 = 32;
/// How many other manifests of that second are candidates. A rebase gives many commits one second.
const MAX_DISTANT_CANDIDATE_COUNT: usize = 256;
/// How many of their nearest commits two histories must share to count as one. It bounds the time of a landing.
const MAX_COMPARED_PAIR_COUNT: usize = 1024;

/// A manifest, with what [`CopyIndex`] compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyKey {
    /// Its header's time.
    pub time_microseconds: i64,
    /// Its generation, or 0 in every key if generations are not exact.
    pub generation: u64,
    /// Its id.
    pub id: Id,
}

/// Finds possible copies without reading a manifest.
#[derive(Default)]
pub struct CopyIndex(BTreeSet<CopyKey>);

impl CopyIndex {
    /// The difference in generation up to which searches look for a copy. Each manifest that only stands for a git
    /// ref, among the ancestors of just one of them, adds at most 1.
    pub const MAX_GENERATION_OFFSET: u64 = 4096;

    /// Adds a manifest.
    pub fn insert(&mut self, key: CopyKey) {
        self.0.insert(key);
    }

    /// Removes the manifests for which `is_kept` is false.
    pub fn retain(&mut self, is_kept: impl Fn(Id) -> bool) {
        self.0.retain(|key| is_kept(key.id));
    }

    /// Iterates over the manifests that may be copies of `key`'s, nearest in generation first.
    pub fn iterate_candidates(&self, key: CopyKey) -> impl Iterator<Item = Id> {
        let make_bound = |time_microseconds, generation| CopyKey {
            time_microseconds,
            generation,
            id: Id([0; 32]),
        };
        // One of two copies is imported, so its time is in whole seconds.
        let fraction = key.time_microseconds.rem_euclid(MICROSECONDS_PER_SECOND);
        let start_time = key.time_microseconds - fraction;
        let start = make_bound(
            start_time,
            key.generation.saturating_sub(MAX_NEAR_GENERATION_OFFSET),
        );
        let end = make_bound(start_time, key.generation + MAX_NEAR_GENERATION_OFFSET + 1);
        let fraction_start = make_bound(start_time + 1, 0);
        let lower = self.0.range(make_bound(start_time, 0)..start).rev();
        let higher = self.0.range(end..fraction_start);
        let mut candidates = Vec::from_iter(self.0.range(start..end));
        candidates.extend(lower.take(MAX_DISTANT_CANDIDATE_COUNT));
        candidates.extend(higher.take(MAX_DISTANT_CANDIDATE_COUNT));
        if fraction == 0 {
            let end = make_bound(start_time + MICROSECONDS_PER_SECOND, 0);
            candidates.extend(self.0.range(fraction_start..end));
        }
        let get_offset = |other: &&CopyKey| other.generation.abs_diff(key.generation);
        candidates.sort_by_key(get_offset);
        let near_count =
            candidates.partition_point(|other| get_offset(other) <= MAX_NEAR_GENERATION_OFFSET);
        candidates.truncate(near_count + MAX_DISTANT_CANDIDATE_COUNT);
        candidates.into_iter().map(|other| other.id)
    }
}

impl History {
    /// Returns the manifest that is `id` in git: `id` itself, unless that only stands for a ref.
    pub fn skip_ref_manifests(&self, mut id: Id) -> Result<Id> {
        let convert_error = |error| match error {
            HistoryError::NotVisible(id) => HistoryError::HistoryMissing { missing: vec![id] },
            error => error,
        };
        loop {
            let manifest = self.read_manifest(id).map_err(convert_error)?;
            let header = manifest.header();
            match header.parents[..] {
                [parent]
                    if header.extensions.contains_key(REF_EXTENSION)
                        && self
                            .diff(Some(parent), Some(id))
                            .map_err(convert_error)?
                            .is_empty() =>
                {
                    id = parent
                }
                _ => return Ok(id),
            }
        }
    }

    /// Returns the parents of `header` in git, with the mainline first.
    pub fn list_git_parents(&self, header: &ManifestHeader) -> Result<Vec<Id>> {
        let mut parents = Vec::new();
        for parent in self.order_parents(header)? {
            let git_parent = self.skip_ref_manifests(parent)?;
            if !parents.contains(&git_parent) {
                parents.push(git_parent);
            }
        }
        Ok(parents)
    }
}

/// Compares the candidates of one search for copies.
pub struct CopyMatcher<'a> {
    history: &'a History,
    /// The pairs whose histories differ. A search goes on with their parents, and would otherwise take quadratic time.
    different_pairs: HashSet<[Id; 2]>,
}

impl<'a> CopyMatcher<'a> {
    /// Returns a matcher for the manifests of `history`.
    pub fn new(history: &'a History) -> Self {
        Self {
            history,
            different_pairs: HashSet::default(),
        }
    }

    /// Returns the first of the visible `candidates`, which a [`CopyIndex`] has found, that is a copy of `id`.
    pub fn find_copy(
        &mut self,
        id: Id,
        candidates: impl Iterator<Item = Id>,
    ) -> Result<Option<Id>> {
        for candidate in candidates {
            if self.have_equal_text([id, candidate])? && self.have_equal_history([id, candidate])? {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    fn have_equal_text(&self, ids: [Id; 2]) -> Result<bool> {
        let manifests = self.read_manifests(ids)?;
        let headers = manifests.each_ref().map(|manifest| manifest.header());
        let git_headers = headers.map(|header| header.extensions.get(GIT_HEADERS_EXTENSION));
        Ok(git_headers != [None, None]
            && are_equal_if_present(git_headers)
            && are_equal_if_present(headers.map(|header| header.get_git_id()))
            && headers[0].message.trim_end() == headers[1].message.trim_end())
    }

    /// Whether `ids` and their ancestors in git have pairwise equal times and content, down to common manifests or git
    /// ids. A commit from a stream has no git id, and any writer can claim one, so the content decides.
    fn have_equal_history(&mut self, ids: [Id; 2]) -> Result<bool> {
        let mut children = HashMap::from_iter([(ids, None)]);
        let mut pending_pairs = VecDeque::from([ids]);
        for _ in 0..MAX_COMPARED_PAIR_COUNT {
            let Some(pair) = pending_pairs.pop_front() else {
                break;
            };
            let Some(parent_pairs) = self.compare_commits(pair, children[&pair])? else {
                let descendants = std::iter::successors(Some(pair), |pair| children[pair]);
                self.different_pairs.extend(descendants);
                return Ok(false);
            };
            for parent_pair in parent_pairs {
                if let Entry::Vacant(entry) = children.entry(parent_pair) {
                    entry.insert(Some(pair));
                    pending_pairs.push_back(parent_pair);
                }
            }
        }
        Ok(true)
    }

    /// Returns the pairs of parents that remain to be compared, or `None` if the commits `ids` differ. Parents beyond a
    /// scoped leaf's horizon count as equal. `child_ids` have equal files.
    fn compare_commits(
        &self,
        ids: [Id; 2],
        child_ids: Option<[Id; 2]>,
    ) -> Result<Option<Vec<[Id; 2]>>> {
        if self.different_pairs.contains(&ids) {
            return Ok(None);
        }
        let manifests = self.read_manifests(ids)?;
        let headers = manifests.each_ref().map(|manifest| manifest.header());
        let diff = |old_id, new_id| self.history.diff(Some(old_id), Some(new_id));
        // A commit shares most of its baseline chain with its child, and none of it with its copy.
        let has_equal_files = match child_ids {
            Some([left, right]) => diff(ids[0], left)? == diff(ids[1], right)?,
            None => diff(ids[0], ids[1])?.is_empty(),
        };
        if !has_equal_files || !are_equal_if_present(headers.map(find_submodules)) {
            return Ok(None);
        }
        if let [Some(left), Some(right)] = headers.map(|header| header.get_git_id())
            && left == right
        {
            return Ok(Some(Vec::new()));
        }
        match headers.map(|header| self.list_parent_seconds(header)) {
            [Err(HistoryError::HistoryMissing { .. }), _]
            | [_, Err(HistoryError::HistoryMissing { .. })] => Ok(Some(Vec::new())),
            [left, right] => Ok(pair_parents([&left?, &right?])),
        }
    }

    /// Returns the parents that `header` has in git, each with its time in seconds.
    fn list_parent_seconds(&self, header: &ManifestHeader) -> Result<Vec<(Id, i64)>> {
        let mut parents = Vec::new();
        for id in self.history.list_git_parents(header)? {
            let time_microseconds = self.history.get_visible_node(id)?.time_microseconds;
            parents.push((id, time_microseconds.max(0) / MICROSECONDS_PER_SECOND));
        }
        Ok(parents)
    }

    fn read_manifests(&self, [left, right]: [Id; 2]) -> Result<[Manifest; 2]> {
        Ok([
            self.history.read_manifest(left)?,
            self.history.read_manifest(right)?,
        ])
    }
}

/// Pairs each parent that only one side has with one of its second on the other side, preferably at the same index.
/// Returns `None` if one has none. The counts may differ, since two copies that were merged are one parent in git.
fn pair_parents(sides: [&[(Id, i64)]; 2]) -> Option<Vec<[Id; 2]>> {
    let mut pairs = Vec::new();
    for side in 0..2 {
        let others = sides[1 - side];
        for (index, parent @ (id, seconds)) in sides[side].iter().enumerate() {
            if !others.contains(parent) {
                let mut candidates = others.get(index).into_iter().chain(others);
                let (other_id, _) = candidates.find(|other| other.1 == *seconds)?;
                let mut pair = [*id, *other_id];
                pair.rotate_left(side);
                pairs.push(pair);
            }
        }
    }
    Some(pairs)
}

fn are_equal_if_present<T: PartialEq>([left, right]: [Option<T>; 2]) -> bool {
    left.zip(right).is_none_or(|(left, right)| left == right)
}
