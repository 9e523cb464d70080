//! Branches from git that a landing has closed although no request named them, as leaders do until the cluster is
//! finalized at 0.7.0. Until then `weir land` is not told from `git push origin NAME:main` either. The next import or git push of such a branch reopens it.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_history::MAX_COMPARED_CLOSED_HEAD_COUNT;

use crate::commit::is_from_git;
use crate::import::may_be_git_push;
use crate::{Bridge, Result, TimeQuery};

impl Bridge<'_> {
    /// As [`Self::select_merge_closings`], for the newest closed heads of `branches`.
    pub(crate) fn list_merge_closings<'a>(
        &self,
        branches: impl IntoIterator<Item = &'a str>,
    ) -> Result<BTreeSet<Id>> {
        let mut closed_ids = Vec::new();
        for branch in branches {
            let heads = self.store.list_heads(Some(branch), false)?.into_iter();
            let ids = heads.filter(|head| head.closed).map(|head| head.id);
            closed_ids.extend(ids.take(MAX_COMPARED_CLOSED_HEAD_COUNT));
        }
        self.select_merge_closings(closed_ids)
    }

    /// Returns those of the closed `heads` that close a commit from git because a landing's source descends from it, or
    /// because git may have pushed it to the landing's branch. The repository must be whole.
    pub(crate) fn select_merge_closings(
        &self,
        heads: impl IntoIterator<Item = Id>,
    ) -> Result<BTreeSet<Id>> {
        let mut query = TimeQuery::default();
        let mut closing_ids = BTreeMap::new();
        for head in heads {
            let manifest = self.history.read_manifest(head)?;
            let header = manifest.header();
            if let Some((source, number)) =
                header.get_landed_source().zip(header.get_landing_number())
                && is_from_git(self.history.read_manifest(source)?.header())
            {
                // A closing manifest has the time of its landing.
                query
                    .seconds
                    .insert(header.time_microseconds.max(0) / 1_000_000);
                query.ancestors.insert(source);
                closing_ids.insert((source, number), head);
            }
        }
        if !closing_ids.is_empty() {
            for id in self.store.find_by_time(&query)? {
                let manifest = self.history.read_manifest(id)?;
                let header = manifest.header();
                if header.get_landing_term().is_some()
                    && let Some(key) = header
                        .parents
                        .last()
                        .copied()
                        .zip(header.get_landing_number())
                    && !may_be_git_push(header, &self.history.read_manifest(key.0)?.header().branch)
                {
                    closing_ids.remove(&key);
                }
            }
        }
        Ok(closing_ids.into_values().collect())
    }
}
