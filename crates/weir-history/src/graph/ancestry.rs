//! Merge bases and independent heads.
//!
//! Both walks propagate marks from heads to ancestors, highest generation first, and visit a node again when its
//! marks change. So their results are right in any order, and generations only decide how early they can stop.
//! With exact generations they stop at the commits of an indexed mainline, so they visit only the heads' own commits.

use std::collections::BinaryHeap;

use foldhash::{HashMap, HashSet};
use weir_format::Id;

use super::mainline_marks::MainlineMarks;
use crate::{
    AncestorSet, CopyIndex, CopyKey, CopyMatcher, GraphNode, History, HistoryError, Result,
};

const LEFT: u8 = 1;
const RIGHT: u8 = 2;
/// Marks the ancestors of a common ancestor.
const STALE: u8 = 4;
/// A walk of this many vertices takes about as long as asking a hub.
const MAX_NEARBY_VERTEX_COUNT: usize = 2048;

impl History {
    /// Returns those of `heads` that are not ancestors of another, sorted.
    pub fn find_independent_heads(&self, heads: &[Id]) -> Result<Vec<Id>> {
        Ancestry::new(self).find_independent_heads(heads)
    }

    /// Returns the common ancestors of `left` and `right` that are not ancestors of another one, sorted. A git commit
    /// of which each has its own manifest counts as one, and is returned as either manifest.
    pub fn find_merge_bases(&self, left: Id, right: Id) -> Result<Vec<Id>> {
        Ancestry::new(self).find_bases_of_pair(left, right)
    }

    /// As [`History::find_merge_bases`], but a long walk fails with `HistoryMissing` as soon as it has met any absent
    /// history. On a scoped leaf such a walk usually visits all that the leaf has, and then fails anyway.
    pub fn find_nearby_merge_bases(&self, left: Id, right: Id) -> Result<Vec<Id>> {
        let mut ancestry = Ancestry::new(self);
        ancestry.max_vertex_count = MAX_NEARBY_VERTEX_COUNT;
        ancestry.find_bases_of_pair(left, right)
    }
}

/// The part of the graph that the walks of one operation have read.
pub(crate) struct Ancestry<'a> {
    history: &'a History,
    indexes: HashMap<Id, usize>,
    vertices: Vec<Vertex>,
    /// A walk fails at this many vertices, if one of them is `absent_id`.
    max_vertex_count: usize,
    absent_id: Option<Id>,
}

/// What a walk does about the absent vertices that only some heads reach.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AbsentVertices {
    Ignored,
    /// It goes on, since the other heads may reach them too. They leave the queue last, so that visits all history.
    Minimized,
}

struct Vertex {
    id: Id,
    /// `None` beyond a scoped leaf's horizon.
    node: Option<GraphNode>,
    parent_indexes: Option<Vec<usize>>,
}

impl<'a> Ancestry<'a> {
    pub(crate) fn new(history: &'a History) -> Self {
        Self {
            history,
            indexes: HashMap::default(),
            vertices: Vec::new(),
            max_vertex_count: usize::MAX,
            absent_id: None,
        }
    }

    fn find_bases_of_pair(&mut self, left: Id, right: Id) -> Result<Vec<Id>> {
        match self.find_independent_heads(&[left, right])?[..] {
            [head] => Ok(vec![if head == left { right } else { left }]),
            _ => self.find_merge_bases(&[left], &[right]),
        }
    }

    /// Returns those of `heads` that are not ancestors of another, sorted.
    ///
    /// On a scoped leaf it may keep a head whose descent passes through absent history.
    pub(crate) fn find_independent_heads(&mut self, heads: &[Id]) -> Result<Vec<Id>> {
        if let &[first, second] = heads
            && first != second
            && let Some(bases) = self.history.known_merge_bases().get([first, second])
        {
            let mut independent = vec![first.min(second), first.max(second)];
            independent.retain(|head| !bases.contains(head));
            return Ok(independent);
        }
        Ok(self.reduce_heads(heads, AbsentVertices::Ignored)?.0)
    }

    /// Returns the independent heads, and the absent vertices that could show one of them not to be.
    fn reduce_heads(
        &mut self,
        heads: &[Id],
        absent_vertices: AbsentVertices,
    ) -> Result<(Vec<Id>, Vec<Id>)> {
        let mut heads = heads.to_vec();
        heads.sort_unstable();
        heads.dedup();
        let indexes = self.load_heads(&heads)?;
        let is_exact = self.has_exact_generations(&indexes);
        let mut mainline_marks = self.create_mainline_marks::<Vec<u64>>(is_exact);
        let min_generation = if is_exact {
            indexes
                .iter()
                .map(|&index| self.get_generation(index))
                .min()
                .unwrap_or(0)
        } else {
            0
        };
        // Each vertex has the set of heads that reach it. One that all heads reach cannot lead to a head.
        let count_heads = |bits: &[u64]| {
            bits.iter()
                .map(|word| word.count_ones() as usize)
                .sum::<usize>()
        };
        let word_count = heads.len().div_ceil(64);
        let mut reaching_heads: HashMap<usize, Vec<u64>> = HashMap::default();
        let mut queue = WalkQueue::default();
        for (position, &index) in indexes.iter().enumerate() {
            reaching_heads.entry(index).or_insert(vec![0; word_count])[position / 64] |=
                1 << (position % 64);
            queue.push(index, self.get_generation(index), [heads.len() > 1]);
        }
        while queue.active_counts[0] > 0
            && let Some(index) = queue.pop()
            && self.get_generation(index) >= min_generation
        {
            let position = mainline_marks.find_position(self.vertices[index].id)?;
            let bits = reaching_heads.get_mut(&index).expect("it was queued");
            let inherited_bits = mainline_marks.get_marks(position).into_iter().flatten();
            for (word, inherited_word) in bits.iter_mut().zip(inherited_bits) {
                *word |= inherited_word;
            }
            let bits = bits.clone();
            if let Some(position) = position.filter(|position| position.is_mainline_commit) {
                mainline_marks.add_commit(position, bits);
                continue;
            }
            for parent in self.load_parents(index)? {
                let parent_bits = reaching_heads
                    .entry(parent)
                    .or_insert_with(|| vec![0; word_count]);
                if parent_bits
                    .iter()
                    .zip(&bits)
                    .any(|(parent_word, word)| word & !parent_word != 0)
                {
                    for (parent_word, word) in parent_bits.iter_mut().zip(&bits) {
                        *parent_word |= word;
                    }
                    let is_relevant = self.vertices[parent].node.is_some()
                        || absent_vertices == AbsentVertices::Minimized;
                    queue.push(
                        parent,
                        self.get_generation(parent),
                        [is_relevant && count_heads(parent_bits) < heads.len()],
                    );
                }
            }
        }
        let independent = indexes
            .iter()
            .filter(|index| count_heads(&reaching_heads[index]) == 1);
        let independent: Vec<Id> = independent.map(|&index| self.vertices[index].id).collect();
        if independent.len() <= 1 {
            return Ok((independent, Vec::new()));
        }
        let partly_reached = reaching_heads
            .iter()
            .filter(|(_, bits)| count_heads(bits) < heads.len());
        let absent = partly_reached
            .map(|(&index, _)| &self.vertices[index])
            .filter(|vertex| vertex.node.is_none());
        let missing = absent.map(|vertex| vertex.id).collect();
        Ok((independent, missing))
    }

    /// Returns the best common ancestors of two sets of heads, sorted. No head may be an ancestor of another.
    pub(crate) fn find_merge_bases(&mut self, left: &[Id], right: &[Id]) -> Result<Vec<Id>> {
        if let (&[left], &[right]) = (left, right)
            && let Some(bases) = self.history.known_merge_bases().get([left, right])
        {
            return Ok(bases);
        }
        let sides = [
            (self.load_heads(left)?, LEFT),
            (self.load_heads(right)?, RIGHT),
        ];
        let is_exact = sides
            .iter()
            .all(|(indexes, _)| self.has_exact_generations(indexes));
        let get_activity = |marks: u8| [LEFT, RIGHT].map(|side| marks & (side | STALE) == side);
        let mut marks: HashMap<usize, u8> = HashMap::default();
        let mut queue = WalkQueue::default();
        for (indexes, side) in sides {
            for index in indexes {
                marks.insert(index, side);
                queue.push(index, self.get_generation(index), get_activity(side));
            }
        }
        let mut candidates = Vec::new();
        let mut min_copy_generation = 0;
        let mut mainline_marks = self.create_mainline_marks::<u8>(is_exact);
        // Whether each side has active ancestors below a mainline commit, which are not queued.
        let mut mainline_activity = [false; 2];
        loop {
            // In exact order, a new base needs an active vertex of each side. That spares the walk down an old
            // branch that one side has merged, except for the generations in which it may have a copy.
            if queue.active_counts == [0; 2] {
                break;
            }
            let are_both_active =
                (0..2).all(|side| queue.active_counts[side] > 0 || mainline_activity[side]);
            let index = queue.pop().expect("an active vertex is queued");
            let generation = self.get_generation(index);
            if are_both_active {
                min_copy_generation = generation.saturating_sub(CopyIndex::MAX_GENERATION_OFFSET);
            } else if is_exact && generation <= min_copy_generation {
                break;
            }
            let position = mainline_marks.find_position(self.vertices[index].id)?;
            if let Some(inherited) = mainline_marks.get_marks(position) {
                *marks.entry(index).or_default() |= inherited;
            }
            let is_common = marks[&index] == LEFT | RIGHT;
            if is_common || self.vertices[index].node.is_none() {
                candidates.push(index);
            }
            let inherited = marks[&index] | if is_common { STALE } else { 0 };
            if let Some(position) = position.filter(|position| position.is_mainline_commit) {
                mainline_marks.add_commit(position, inherited);
                for (is_active, is_added) in
                    mainline_activity.iter_mut().zip(get_activity(inherited))
                {
                    *is_active |= is_added;
                }
                continue;
            }
            for parent in self.load_parents(index)? {
                let parent_marks = marks.entry(parent).or_default();
                if inherited & !*parent_marks != 0 {
                    *parent_marks |= inherited;
                    queue.push(
                        parent,
                        self.get_generation(parent),
                        get_activity(*parent_marks),
                    );
                }
            }
        }
        // An absent vertex that is not known to precede a base could be, or lead to, a better one.
        let (mut bases, mut missing) = (Vec::new(), Vec::new());
        for index in candidates
            .into_iter()
            .filter(|index| marks[index] & STALE == 0)
        {
            let Vertex { id, node, .. } = &self.vertices[index];
            if node.is_some() {
                bases.push(*id);
            } else {
                missing.push(*id);
            }
        }
        if missing.is_empty() && !is_exact {
            (bases, missing) = self.reduce_heads(&bases, AbsentVertices::Minimized)?;
        }
        if !missing.is_empty() {
            missing.sort_unstable();
            missing.dedup();
            return Err(HistoryError::HistoryMissing { missing });
        }
        bases.sort_unstable();
        self.mark_possible_copies(&mainline_marks, &bases, &mut marks)?;
        // The result must depend neither on which side is the left one, nor on how much of a side was visited.
        let [left_key, right_key] = [left, right].map(|heads| {
            let keys = heads
                .iter()
                .map(|id| (self.get_generation(self.indexes[id]), *id));
            keys.max()
        });
        let sides = if left_key < right_key {
            [LEFT, RIGHT]
        } else {
            [RIGHT, LEFT]
        };
        let copies = self.find_copies(&marks, sides, is_exact)?;
        if copies.is_empty() {
            return Ok(bases);
        }
        self.add_copies_to_bases(bases, copies, &[left, right].concat())
    }

    fn create_mainline_marks<Marks>(&self, is_exact: bool) -> MainlineMarks<'a, Marks> {
        let store = self.history.repository().get_local_store();
        MainlineMarks::new(store.filter(|_| is_exact))
    }

    /// Adds to `marks` the unvisited ancestors of just one side that may be copies of a vertex of just the other.
    fn mark_possible_copies(
        &mut self,
        mainline_marks: &MainlineMarks<'_, u8>,
        bases: &[Id],
        marks: &mut HashMap<usize, u8>,
    ) -> Result<()> {
        let Some((store, mainline, &side @ (LEFT | RIGHT))) = mainline_marks.get_newest_commit()
        else {
            return Ok(());
        };
        let other_entries = marks
            .iter()
            .filter(|&(_, &marks)| marks == side ^ (LEFT | RIGHT));
        let other_commits = other_entries.filter_map(|(&index, _)| {
            let Vertex { id, node, .. } = &self.vertices[index];
            Some((*id, node.as_ref()?.time_microseconds))
        });
        let candidates = store.list_possible_copies(mainline, other_commits)?;
        if candidates.is_empty() {
            return Ok(());
        }
        let mut common_ancestors = AncestorSet::new(store, bases.iter().copied())?;
        for candidate in candidates {
            if !common_ancestors.contains(&candidate)? {
                marks.entry(self.load_vertex(candidate.id)?).or_insert(side);
            }
        }
        Ok(())
    }

    /// Returns the pairs of copies among the vertices that only one side reaches, without most ancestors of a pair.
    /// `sides` has the side with the lower head first, and each pair has it last.
    fn find_copies(
        &self,
        marks: &HashMap<usize, u8>,
        sides: [u8; 2],
        is_exact: bool,
    ) -> Result<Vec<[Id; 2]>> {
        let [lower_side, mut higher_side] = sides.map(|side| {
            let entries = marks.iter().filter(|&(_, &marks)| marks == side);
            let vertices = entries.map(|(&index, _)| &self.vertices[index]);
            Vec::from_iter(vertices.filter_map(|vertex| Some((vertex.id, vertex.node.as_ref()?))))
        });
        let make_key = |id, node: &GraphNode| CopyKey {
            generation: if is_exact { node.generation } else { 0 },
            time_microseconds: node.time_microseconds,
            id,
        };
        let mut index = CopyIndex::default();
        let mut unread_keys = HashMap::default();
        for (id, node) in lower_side {
            index.insert(make_key(id, node));
            unread_keys.insert(id, make_key(id, node));
        }
        // Thousands of commits may have one time, so the candidates are divided by message.
        let mut indexes_by_message = HashMap::<String, CopyIndex>::default();
        let mut read_times = HashSet::default();
        let read_message = |id| -> Result<String> {
            Ok(self
                .history
                .read_manifest(id)?
                .header()
                .message
                .trim_end()
                .to_owned())
        };
        let mut matcher = CopyMatcher::new(self.history);
        higher_side.sort_unstable_by_key(|&(id, node)| (node.generation, id));
        let (mut copies, mut earlier_ids) = (Vec::new(), HashSet::<Id>::default());
        for (id, node) in higher_side.into_iter().rev() {
            if !earlier_ids.contains(&id) {
                let key = make_key(id, node);
                if index.iterate_candidates(key).next().is_none() {
                    continue;
                }
                if read_times.insert((key.generation, key.time_microseconds)) {
                    for other in index
                        .iterate_candidates(key)
                        .filter_map(|id| unread_keys.remove(&id))
                    {
                        indexes_by_message
                            .entry(read_message(other.id)?)
                            .or_default()
                            .insert(other);
                    }
                }
                let Some(message_index) = indexes_by_message.get(&read_message(id)?) else {
                    continue;
                };
                let candidates = message_index.iterate_candidates(key);
                let Some(copy) = matcher.find_copy(id, candidates)? else {
                    continue;
                };
                copies.push([id, copy]);
            }
            earlier_ids.extend(&node.parents);
        }
        Ok(copies)
    }

    /// Returns those of `bases` and of the pairs `copies` that precede no other on either side, sorted.
    fn add_copies_to_bases(
        &mut self,
        mut bases: Vec<Id>,
        mut copies: Vec<[Id; 2]>,
        heads: &[Id],
    ) -> Result<Vec<Id>> {
        for side in 0..2 {
            let ids = Vec::from_iter(copies.iter().map(|pair| pair[side]).chain(bases.clone()));
            let (independent, _) = self.reduce_heads(&ids, AbsentVertices::Ignored)?;
            bases.retain(|base| independent.contains(base));
            copies.retain(|pair| independent.contains(&pair[side]));
        }
        // A head among the bases would seem to be an ancestor of the other head.
        let side = usize::from(copies.iter().any(|pair| heads.contains(&pair[0])));
        bases.extend(copies.iter().map(|pair| pair[side]));
        bases.sort_unstable();
        bases.dedup();
        Ok(bases)
    }

    fn load_heads(&mut self, heads: &[Id]) -> Result<Vec<usize>> {
        let load_head = |&id: &Id| {
            let index = self.load_vertex(id)?;
            self.vertices[index]
                .node
                .as_ref()
                .map(|_| index)
                .ok_or(HistoryError::NotVisible(id))
        };
        heads.iter().map(load_head).collect()
    }

    fn load_vertex(&mut self, id: Id) -> Result<usize> {
        if let Some(&index) = self.indexes.get(&id) {
            return Ok(index);
        }
        let node = self.history.repository().get_graph_node(id)?;
        if node.is_none() {
            self.absent_id = Some(id);
        }
        if let Some(absent_id) = self.absent_id
            && self.vertices.len() >= self.max_vertex_count
        {
            return Err(HistoryError::HistoryMissing {
                missing: vec![absent_id],
            });
        }
        self.indexes.insert(id, self.vertices.len());
        self.vertices.push(Vertex {
            id,
            node,
            parent_indexes: None,
        });
        Ok(self.vertices.len() - 1)
    }

    fn load_parents(&mut self, index: usize) -> Result<Vec<usize>> {
        let vertex = &self.vertices[index];
        if let Some(parent_indexes) = &vertex.parent_indexes {
            return Ok(parent_indexes.clone());
        }
        let parents = vertex
            .node
            .as_ref()
            .map(|node| node.parents.clone())
            .unwrap_or_default();
        let parent_indexes = parents
            .into_iter()
            .map(|id| self.load_vertex(id))
            .collect::<Result<Vec<_>>>()?;
        Ok(self.vertices[index]
            .parent_indexes
            .insert(parent_indexes)
            .clone())
    }

    fn get_generation(&self, index: usize) -> u64 {
        self.vertices[index]
            .node
            .as_ref()
            .map_or(0, |node| node.generation)
    }

    fn has_exact_generations(&self, indexes: &[usize]) -> bool {
        indexes.iter().all(|&index| {
            self.vertices[index]
                .node
                .as_ref()
                .is_some_and(|node| node.has_complete_history)
        })
    }
}

/// The vertices to visit, each at most once, with a count of those that keep the walk going for each of `N` reasons.
struct WalkQueue<const N: usize> {
    heap: BinaryHeap<(u64, usize)>,
    activities: HashMap<usize, [bool; N]>,
    active_counts: [usize; N],
}

impl<const N: usize> Default for WalkQueue<N> {
    fn default() -> Self {
        Self {
            heap: BinaryHeap::new(),
            activities: HashMap::default(),
            active_counts: [0; N],
        }
    }
}

impl<const N: usize> WalkQueue<N> {
    fn push(&mut self, index: usize, generation: u64, activity: [bool; N]) {
        match self.activities.insert(index, activity) {
            Some(previous) => self.add_activity(previous, -1),
            None => self.heap.push((generation, index)),
        }
        self.add_activity(activity, 1);
    }

    fn pop(&mut self) -> Option<usize> {
        let (_, index) = self.heap.pop()?;
        let activity = self.activities.remove(&index)?;
        self.add_activity(activity, -1);
        Some(index)
    }

    fn add_activity(&mut self, activity: [bool; N], sign: isize) {
        for (count, is_active) in self.active_counts.iter_mut().zip(activity) {
            *count = count.strict_add_signed(sign * isize::from(is_active));
        }
    }
}
