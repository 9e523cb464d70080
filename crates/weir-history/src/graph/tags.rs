//! The tag that `git describe` names for a manifest.

use std::cmp::Reverse;

use foldhash::HashSet;
use weir_format::Id;
use weir_store::{ManifestInfo, Store};

use crate::{AncestorSet, History, HistoryError, Result};

/// git compares no more tags either.
const MAX_CANDIDATE_COUNT: usize = 10;

impl History {
    /// Returns the one of `tagged_ids` that is a proper ancestor of `id` on any branch, and has the most ancestors. If that
    /// manifest only gives a branch a head, the manifest that is its git commit follows it.
    ///
    /// It fails with `HistoryMissing` unless the store has the whole history of `id`.
    pub fn find_nearest_tag(
        &self,
        store: &Store,
        id: Id,
        tagged_ids: impl IntoIterator<Item = Id>,
    ) -> Result<Vec<Id>> {
        let head = (store.get_manifest_info(id)?).ok_or(HistoryError::NotVisible(id))?;
        if !head.has_complete_history {
            let missing = head.parents;
            return Err(HistoryError::HistoryMissing { missing });
        }
        let mut tags = Vec::new();
        for tagged_id in HashSet::from_iter(tagged_ids) {
            tags.extend(store.get_manifest_info(tagged_id)?);
        }
        tags.sort_unstable_by_key(|tag| (Reverse(tag.generation), tag.id));
        let (mut ancestors, mut candidates) = (AncestorSet::new(store, [id])?, Vec::new());
        for tag in tags.into_iter().filter(|tag| tag.id != id) {
            if candidates.len() == MAX_CANDIDATE_COUNT {
                break;
            } else if ancestors.contains(&tag)? {
                candidates.push((tag.id, tag));
            } else if let [parent_id] = tag.parents[..]
                && let Some(parent) = store.get_manifest_info(parent_id)?
                && ancestors.contains(&parent)?
                && self.skip_ref_manifests(tag.id)? != tag.id
            {
                candidates.push((tag.id, parent));
            }
        }
        let mut candidates = candidates.into_iter();
        let Some(mut nearest) = candidates.next() else {
            return Ok(Vec::new());
        };
        for candidate in candidates {
            // The exclusive ancestors of an ancestor take no walk, and those of a release branch a short one.
            let count = count_exclusive_ancestors(store, &candidate.1, &nearest.1, usize::MAX)?;
            let other_count =
                count_exclusive_ancestors(store, &nearest.1, &candidate.1, count + 1)?;
            if (count, candidate.1.time_microseconds) > (other_count, nearest.1.time_microseconds) {
                nearest = candidate;
            }
        }
        let mut ids = vec![nearest.0, nearest.1.id];
        ids.dedup();
        Ok(ids)
    }
}

/// Counts `head` and its ancestors that `other` does not contain, up to `max_count`.
fn count_exclusive_ancestors(
    store: &Store,
    head: &ManifestInfo,
    other: &ManifestInfo,
    max_count: usize,
) -> Result<usize> {
    let mut excluded = AncestorSet::new(store, [other.id])?;
    let (mut stack, mut visited_ids, mut count) = (vec![head.id], HashSet::default(), 0);
    while count < max_count
        && let Some(id) = stack.pop()
    {
        if visited_ids.insert(id)
            && let Some(info) = store.get_manifest_info(id)?
            && !excluded.contains(&info)?
        {
            count += 1;
            stack.extend(info.parents);
        }
    }
    Ok(count)
}
