//! Keeps a scoped leaf's open heads equal to its hub's, although it skips the manifests between them.

use std::collections::{BTreeSet, VecDeque};

use weir_format::Id;
use weir_store::{HeadQuery, ScopeRecord, Store, StoreError};

use crate::Listing;
use crate::leaf::fetch::{Closure, is_local_head, write_record};
use crate::replica::Replica;

/// The most heads that one query asks about.
const MAX_QUERY_HEAD_COUNT: usize = 4096;

/// Tracks which of the leaf's heads the hub has confirmed, and retires those that it has retired.
#[derive(Default)]
pub(super) struct HeadTracker {
    /// The open heads that the current hub has listed. Its timeline reports when they are retired.
    listed: BTreeSet<Id>,
    /// Heads that the hub may have retired before the leaf's timeline cursor.
    unchecked: BTreeSet<Id>,
    /// The scope's heads from an earlier epoch. The hubs have lost those that the first complete list omits.
    earlier_heads: Vec<Id>,
    /// The omitted heads that this process has retired. That takes effect only with the next flush.
    retired_omissions: BTreeSet<Id>,
    /// Listed heads that such a retirement, or a child from an earlier epoch, may hide.
    hidden_candidates: Vec<Id>,
    /// The pages of a list that has not ended.
    partial: Retirement,
    complete: VecDeque<Retirement>,
}

/// Heads that are retired once their successors are visible, so that no branch is ever without a head.
#[derive(Default)]
struct Retirement {
    retired_heads: Vec<Id>,
    successors: Vec<Id>,
    /// Those of `retired_heads` that the hub only did not list. It may merely be behind.
    omitted_heads: BTreeSet<Id>,
}

/// Removes visible manifests from the end of `ids`, and returns whether none remains.
pub(super) fn are_all_visible(store: &Store, ids: &mut Vec<Id>) -> bool {
    while ids.pop_if(|id| store.is_visible(*id) == Ok(true)).is_some() {}
    ids.is_empty()
}

impl HeadTracker {
    /// Forgets what the previous hub confirmed.
    pub(super) fn restart(
        &mut self,
        store: &Store,
        earlier_heads: Vec<Id>,
    ) -> Result<(), StoreError> {
        self.earlier_heads = earlier_heads;
        self.unchecked.append(&mut self.listed);
        self.partial = Retirement::default();
        self.complete.clear();
        let query = HeadQuery {
            open_only: true,
            ..HeadQuery::default()
        };
        self.unchecked.extend(
            store
                .list_heads(query, usize::MAX)?
                .iter()
                .map(|head| head.id),
        );
        Ok(())
    }

    /// Records a page of the scope's heads or of its timeline.
    pub(super) fn add_listing(&mut self, listing: &Listing) {
        for &(id, _) in &listing.entries {
            self.unchecked.remove(&id);
            self.listed.insert(id);
            self.partial.successors.push(id);
            self.hidden_candidates
                .extend(self.retired_omissions.take(&id));
            for retirement in &mut self.complete {
                if retirement.omitted_heads.remove(&id) {
                    retirement.retired_heads.retain(|&head| head != id);
                }
            }
        }
        self.partial.retired_heads.extend(&listing.retired_heads);
    }

    /// Records that the pages so far reach the end of the hub's timeline.
    pub(super) fn finish_listing(&mut self) {
        let earlier_heads = std::mem::take(&mut self.earlier_heads).into_iter();
        self.partial.omitted_heads = earlier_heads
            .filter(|id| !self.listed.contains(id))
            .collect();
        self.partial
            .retired_heads
            .extend(&self.partial.omitted_heads);
        self.complete.push_back(std::mem::take(&mut self.partial));
    }

    pub(super) fn handle_visible(&mut self, replica: &mut Replica, id: Id) {
        match (self.listed.contains(&id), is_local_head(replica, id)) {
            (false, true) => _ = self.unchecked.insert(id),
            (true, false) => self.hidden_candidates.push(id),
            _ => {}
        }
    }

    pub(super) fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Returns the heads for the next query to ask about.
    pub(super) fn take_unchecked(&mut self) -> Vec<Id> {
        std::iter::from_fn(|| self.unchecked.pop_first())
            .take(MAX_QUERY_HEAD_COUNT)
            .collect()
    }

    /// Reopens the listed heads that are hidden by what the hubs have lost.
    pub(super) fn reopen_heads(
        &mut self,
        replica: &mut Replica,
        closure: &mut Closure,
    ) -> Result<(), StoreError> {
        while let Some(&id) = self.hidden_candidates.last() {
            // If it is still a head, its retirement is staged.
            if self.listed.contains(&id)
                && let Some(info) = replica.store.get_manifest_info(id)?
                && (replica.store.is_head(id)? || closure.should_reopen(&replica.store, &info)?)
                && !write_record(replica, ScopeRecord::ReopenHead(id))
            {
                break;
            }
            self.hidden_candidates.pop();
        }
        Ok(())
    }

    /// Writes the retirements that are due, in the order of their listings.
    pub(super) fn retire_heads(&mut self, replica: &mut Replica) {
        while let Some(retirement) = self.complete.front_mut()
            && are_all_visible(&replica.store, &mut retirement.successors)
        {
            while let Some(&id) = retirement.retired_heads.last() {
                let is_head = self.listed.contains(&id) || is_local_head(replica, id);
                if is_head && !write_record(replica, ScopeRecord::RetireHead(id)) {
                    return;
                }
                self.listed.remove(&id);
                self.retired_omissions
                    .extend(retirement.omitted_heads.take(&id));
                retirement.retired_heads.pop();
            }
            self.complete.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_head_that_a_lagging_hub_lists_late_is_not_retired() {
        let [late, lost, retired] = [1, 2, 3].map(|byte| Id([byte; 32]));
        let mut tracker = HeadTracker {
            earlier_heads: vec![late, lost],
            ..HeadTracker::default()
        };
        tracker.add_listing(&Listing {
            retired_heads: vec![retired],
            ..Listing::default()
        });
        tracker.finish_listing();
        tracker.add_listing(&Listing {
            entries: vec![(late, 1), (retired, 1)],
            ..Listing::default()
        });
        assert_eq!(tracker.complete[0].retired_heads, [retired, lost]);
    }
}
