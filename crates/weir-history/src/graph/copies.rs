//! Copies: manifests that are one commit in git (journal/one-git-commit-as-two-manifests.md).
//!
//! A manifest has a branch and a git commit has none, so two nodes that import one commit independently can store
//! two manifests. A commit of which both sides of a merge have a copy counts as a common ancestor.

use std::collections::BTreeSet;

use weir_format::{GIT_HEADERS_EXTENSION, Id};

use crate::{History, HistoryError, REF_EXTENSION, Result, find_submodules};

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
/// How many manifests of one second beyond [`CopyIndex::MAX_GENERATION_OFFSET`] are candidates.
const MAX_DISTANT_CANDIDATE_COUNT: usize = 16;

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
    /// The difference in generation up to which two copies are always found. Each manifest that only stands for a git
    /// ref, among the ancestors of just one of them, adds at most 1.
    pub const MAX_GENERATION_OFFSET: u64 = 32;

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
            key.generation.saturating_sub(Self::MAX_GENERATION_OFFSET),
        );
        let end = make_bound(start_time, key.generation + Self::MAX_GENERATION_OFFSET + 1);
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
            candidates.partition_point(|other| get_offset(other) <= Self::MAX_GENERATION_OFFSET);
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

    /// Returns the first of the visible `candidates`, which a [`CopyIndex`] has found, that is a copy of `id`.
    pub fn find_copy(&self, id: Id, candidates: impl Iterator<Item = Id>) -> Result<Option<Id>> {
        for candidate in candidates {
            if self.are_copies(id, candidate)? {
                return Ok(Some(candidate));
            }
        }
        Ok(None)
    }

    /// A commit from a stream has no git id, and any writer can claim one, so the content decides.
    fn are_copies(&self, left: Id, right: Id) -> Result<bool> {
        let manifests = [self.read_manifest(left)?, self.read_manifest(right)?];
        let headers = manifests.each_ref().map(|manifest| manifest.header());
        let git_headers = headers.map(|header| header.extensions.get(GIT_HEADERS_EXTENSION));
        Ok(git_headers != [None, None]
            && are_equal_if_present(git_headers)
            && are_equal_if_present(headers.map(|header| header.get_git_id()))
            && headers[0].message.trim_end() == headers[1].message.trim_end()
            && are_equal_if_present(headers.map(find_submodules))
            && self.diff(Some(left), Some(right))?.is_empty()
            && self.have_matching_ancestry([left, right])?)
    }

    /// Whether the generations of `ids` differ only by manifests that stand for a git ref, and the parents have equal
    /// times, if the generations are exact.
    fn have_matching_ancestry(&self, mut ids: [Id; 2]) -> Result<bool> {
        loop {
            let nodes = [
                self.get_visible_node(ids[0])?,
                self.get_visible_node(ids[1])?,
            ];
            let seconds = (nodes.each_ref())
                .map(|node| node.time_microseconds.max(0) / MICROSECONDS_PER_SECOND);
            if seconds[0] != seconds[1] {
                return Ok(false);
            }
            if ids[0] == ids[1] || nodes.iter().any(|node| !node.has_complete_history) {
                return Ok(true);
            }
            if nodes[0].generation == nodes[1].generation {
                return Ok(self.list_parent_seconds(ids[0])? == self.list_parent_seconds(ids[1])?);
            }
            match (self.find_git_parent(ids[0])?, self.find_git_parent(ids[1])?) {
                (Some(left), Some(right)) => ids = [left, right],
                _ => return Ok(false),
            }
        }
    }

    /// Returns the times, in seconds, of the parents that `id` has in git.
    fn list_parent_seconds(&self, id: Id) -> Result<BTreeSet<i64>> {
        let mut pending_ids = self.get_visible_node(id)?.parents.to_vec();
        let mut seconds = BTreeSet::new();
        while let Some(parent) = pending_ids.pop() {
            let manifest = self.read_manifest(parent)?;
            let header = manifest.header();
            match header.parents[..] {
                [commit] if header.extensions.contains_key(REF_EXTENSION) => {
                    pending_ids.push(commit)
                }
                _ => _ = seconds.insert(header.time_microseconds.max(0) / MICROSECONDS_PER_SECOND),
            }
        }
        Ok(seconds)
    }

    /// Returns the first parent that `id` has in git.
    fn find_git_parent(&self, mut id: Id) -> Result<Option<Id>> {
        while let Some(&parent) = self
            .order_parents(self.read_manifest(id)?.header())?
            .first()
        {
            if !self
                .read_manifest(parent)?
                .header()
                .extensions
                .contains_key(REF_EXTENSION)
            {
                return Ok(Some(parent));
            }
            id = parent;
        }
        Ok(None)
    }
}

fn are_equal_if_present<T: PartialEq>([left, right]: [Option<T>; 2]) -> bool {
    left.zip(right).is_none_or(|(left, right)| left == right)
}
