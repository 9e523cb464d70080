//! The ancestors of a tip, which the successive landings of an export share.

use std::collections::{BinaryHeap, HashSet};

use weir_format::Id;
use weir_history::{GraphNode, History, HistoryError};

use crate::Result;

/// The set is kept if its tip is at most this many first parents behind the next one.
const MAX_TIP_DISTANCE: usize = 64;

/// It reads ancestors only as far back as queries need.
#[derive(Default)]
pub(crate) struct AncestorSet {
    tip: Option<Id>,
    ids: HashSet<Id>,
    /// The members whose parents have not been added, by generation.
    frontier: BinaryHeap<(u64, Vec<Id>)>,
}

impl AncestorSet {
    /// Returns the commits of `id` that `tip` lacks, or `None` if the history of either is incomplete.
    pub(crate) fn list_new_commits(
        &mut self,
        history: &History,
        tip: Id,
        id: Id,
    ) -> Result<Option<HashSet<Id>>> {
        if !read_node(history, tip)?.has_complete_history
            || !read_node(history, id)?.has_complete_history
        {
            return Ok(None);
        }
        self.set_tip(history, tip)?;
        let mut new_ids = HashSet::new();
        let mut stack = vec![id];
        while let Some(id) = stack.pop() {
            let node = read_node(history, id)?;
            while self
                .frontier
                .peek()
                .is_some_and(|(generation, _)| *generation > node.generation)
            {
                let (_, parents) = self.frontier.pop().expect("the frontier is not empty");
                for parent in parents {
                    self.insert(history, parent)?;
                }
            }
            if !self.ids.contains(&id) && new_ids.insert(id) {
                stack.extend(node.parents);
            }
        }
        Ok(Some(new_ids))
    }

    fn set_tip(&mut self, history: &History, tip: Id) -> Result<()> {
        let mut ancestor = Some(tip);
        for _ in 0..MAX_TIP_DISTANCE {
            let Some(id) = ancestor.filter(|_| self.tip.is_some() && ancestor != self.tip) else {
                break;
            };
            ancestor = history.find_first_parent(history.read_manifest(id)?.header())?;
        }
        if ancestor != self.tip {
            *self = Self::default();
        }
        self.tip = Some(tip);
        self.insert(history, tip)
    }

    fn insert(&mut self, history: &History, id: Id) -> Result<()> {
        if self.ids.insert(id) {
            let node = read_node(history, id)?;
            self.frontier.push((node.generation, node.parents.to_vec()));
        }
        Ok(())
    }
}

fn read_node(history: &History, id: Id) -> Result<GraphNode> {
    Ok(history
        .repository()
        .get_graph_node(id)?
        .ok_or(HistoryError::NotVisible(id))?)
}
