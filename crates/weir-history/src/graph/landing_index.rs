//! Merge bases with a landing, in a time that does not depend on how many landings followed the other head
//! (journal/design/landing-index.md).

use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use weir_format::Id;

use super::copies::MICROSECONDS_PER_SECOND;
use crate::{CopyIndex, GraphNode, History, HistoryError, Result};

/// The first heads whose generations differ by this much create the index, so a quiet repository needs none.
const MIN_GENERATION_DIFFERENCE: u64 = 64;
/// A new chain covers this many generations. It is replaced when it covers three times as many.
const CHAIN_GENERATION_COUNT: u64 = 3 * CopyIndex::MAX_GENERATION_OFFSET;
/// The most manifests outside a chain that a query visits before it falls back to the walk.
const MAX_VISITED_COUNT: usize = 1024;

/// For the recent history of each protected branch, the first landing that contains each manifest.
#[derive(Default)]
pub struct LandingIndex {
    chains_by_branch: RwLock<HashMap<String, Chain>>,
}

impl LandingIndex {
    /// Returns what [`History::find_merge_bases`] returns.
    pub fn find_merge_bases(&self, history: &History, left: Id, right: Id) -> Result<Vec<Id>> {
        let nodes = [load_node(history, left)?, load_node(history, right)?];
        if nodes.iter().all(|node| node.has_complete_history)
            && (nodes[0].generation.abs_diff(nodes[1].generation) >= MIN_GENERATION_DIFFERENCE
                || !self.chains_by_branch.read().is_empty())
        {
            // The newer head comes first, since a chain that ends at the older one might be replaced at once.
            let mut heads = [(nodes[0].generation, left), (nodes[1].generation, right)];
            heads.sort_unstable();
            for (_, id) in heads.into_iter().rev() {
                self.add_landing(history, id)?;
            }
            for chain in self.chains_by_branch.read().values() {
                for (landing_id, other_id) in [(left, right), (right, left)] {
                    if let Some(bases) = chain.find_merge_bases(history, landing_id, other_id)? {
                        return Ok(bases);
                    }
                }
            }
        }
        history.find_merge_bases(left, right)
    }

    /// Extends the chain of its branch to `id`, if that is a newer landing.
    fn add_landing(&self, history: &History, id: Id) -> Result<()> {
        let is_indexed = |chain: &Chain| chain.positions.contains_key(&id);
        if self.chains_by_branch.read().values().any(is_indexed) {
            return Ok(());
        }
        // The walk reads no manifest, so a damaged one must not fail the query.
        let manifest = history.read_manifest(id).ok();
        let Some(manifest) =
            manifest.filter(|manifest| manifest.header().get_landing_term().is_some())
        else {
            return Ok(());
        };
        let (branch, generation) = (
            &manifest.header().branch,
            load_node(history, id)?.generation,
        );
        let mut chains = self.chains_by_branch.write();
        if chains
            .get(branch)
            .is_some_and(|chain| chain.last_generation >= generation)
        {
            return Ok(());
        }
        // A chain that an error leaves incomplete is not put back.
        if let Some(mut chain) = chains.remove(branch)
            && generation - chain.min_generation <= 3 * CHAIN_GENERATION_COUNT
            && chain.extend(history, id)?
        {
            chains.insert(branch.clone(), chain);
            return Ok(());
        }
        let mut chain = Chain {
            min_generation: generation.saturating_sub(CHAIN_GENERATION_COUNT),
            ..Chain::default()
        };
        chain.extend(history, id)?;
        chains.insert(branch.clone(), chain);
        Ok(())
    }
}

#[derive(Default)]
struct Chain {
    /// Each is the first parent of the next.
    ids: Vec<Id>,
    last_generation: u64,
    min_generation: u64,
    /// For each ancestor of the last id from `min_generation` on, the index of the first of `ids` that contains it.
    positions: HashMap<Id, usize>,
    /// The times of those that have a whole second, and so may be a copy of another manifest of that second.
    whole_second_times: HashSet<i64>,
}

impl Chain {
    /// Appends `last_id` and its first parents. Returns false, and changes nothing, if they pass by the chain's end.
    fn extend(&mut self, history: &History, last_id: Id) -> Result<bool> {
        let (mut new_ids, mut next_id) = (Vec::new(), Some(last_id));
        while let Some(id) = next_id {
            let node = load_node(history, id)?;
            if node.generation < self.min_generation
                || (!self.ids.is_empty() && node.generation <= self.last_generation)
            {
                break;
            }
            new_ids.push(id);
            next_id = node.parents.first().copied();
        }
        if !self.ids.is_empty() && next_id.as_ref() != self.ids.last() {
            return Ok(false);
        }
        for id in new_ids.into_iter().rev() {
            let mut pending_ids = vec![id];
            while let Some(ancestor_id) = pending_ids.pop() {
                if self.positions.contains_key(&ancestor_id) {
                    continue;
                }
                let node = load_node(history, ancestor_id)?;
                if node.generation >= self.min_generation {
                    self.last_generation = self.last_generation.max(node.generation);
                    self.positions.insert(ancestor_id, self.ids.len());
                    if get_whole_second(&node) == node.time_microseconds {
                        self.whole_second_times.insert(node.time_microseconds);
                    }
                    pending_ids.extend(node.parents);
                }
            }
            self.ids.push(id);
        }
        Ok(true)
    }

    fn find_index(&self, id: Id) -> Option<usize> {
        let position = self.positions.get(&id).copied();
        position.filter(|&position| self.ids[position] == id)
    }

    /// Returns `None` if only the walk can tell: `landing_id` is not on the chain, or `other_id` has older history, a
    /// possible copy, or several bases.
    fn find_merge_bases(
        &self,
        history: &History,
        landing_id: Id,
        other_id: Id,
    ) -> Result<Option<Vec<Id>>> {
        let Some(landing_index) = self.find_index(landing_id) else {
            return Ok(None);
        };
        let (mut pending_ids, mut visited_ids) = (vec![other_id], HashSet::default());
        let mut common_ids = Vec::new();
        while let Some(id) = pending_ids.pop() {
            if !visited_ids.insert(id) {
                continue;
            }
            if self.find_index(id) >= Some(landing_index) {
                return Ok(Some(vec![landing_id]));
            }
            if (self.positions.get(&id)).is_some_and(|&position| position <= landing_index) {
                common_ids.push(id);
                continue;
            }
            let node = load_node(history, id)?;
            let whole_second = get_whole_second(&node);
            if visited_ids.len() > MAX_VISITED_COUNT
                || node
                    .generation
                    .saturating_sub(CopyIndex::MAX_GENERATION_OFFSET)
                    < self.min_generation
                || whole_second == node.time_microseconds
                || self.whole_second_times.contains(&whole_second)
            {
                return Ok(None);
            }
            pending_ids.extend(node.parents);
        }
        if let Some(index) = common_ids
            .iter()
            .filter_map(|&id| self.find_index(id))
            .max()
        {
            common_ids.retain(|id| *id == self.ids[index] || self.positions[id] > index);
        }
        Ok((common_ids.len() <= 1).then_some(common_ids))
    }
}

fn load_node(history: &History, id: Id) -> Result<GraphNode> {
    let node = history.repository().get_graph_node(id)?;
    node.ok_or(HistoryError::NotVisible(id))
}

fn get_whole_second(node: &GraphNode) -> i64 {
    node.time_microseconds - node.time_microseconds.rem_euclid(MICROSECONDS_PER_SECOND)
}
