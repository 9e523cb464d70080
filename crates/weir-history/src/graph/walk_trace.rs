//! The recent steps of a log, from which a few heads are found that lead to all of its pending manifests.

use std::collections::VecDeque;

use smallvec::SmallVec;
use weir_format::Id;

/// Each visited manifest with the ancestors that it queued, in the order of the visits.
#[derive(Clone, Default)]
pub(super) struct WalkTrace(VecDeque<(Id, SmallVec<[Id; 2]>)>);

impl WalkTrace {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn add_visit(&mut self, id: Id) {
        self.0.push_back((id, SmallVec::new()));
    }

    /// Records that the last visit, if there is one, queued `ancestor`.
    pub(super) fn add_edge(&mut self, ancestor: Id) {
        if let Some((_, ancestors)) = self.0.back_mut() {
            ancestors.push(ancestor);
        }
    }

    /// Undoes the latest visits until at most `max_count` manifests lead to all of `pending_ids`, and returns those.
    /// No later call with that `max_count` needs an earlier visit, so those are dropped.
    pub(super) fn find_heads(
        &mut self,
        pending_ids: impl Iterator<Item = Id>,
        max_count: usize,
    ) -> Vec<Id> {
        let mut heads = foldhash::HashSet::from_iter(pending_ids);
        let mut index = self.0.len();
        while heads.len() > max_count && index > 0 {
            index -= 1;
            let (id, ancestors) = &self.0[index];
            let head_count = heads.len();
            for ancestor in ancestors {
                heads.remove(ancestor);
            }
            if heads.len() < head_count {
                heads.insert(*id);
            }
        }
        self.0.drain(..index);
        let mut heads = Vec::from_iter(heads);
        heads.sort_unstable();
        heads
    }
}
