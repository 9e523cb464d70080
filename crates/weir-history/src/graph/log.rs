//! The ancestry log and a path's history.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use weir_format::path::is_within;
use weir_format::{Id, Manifest};
use weir_store::Mainline;

use super::walk_trace::WalkTrace;
use crate::baseline::{find_mainline_skip_target, find_skip_target};
use crate::tree::touches_path;
use crate::{GraphNode, History, HistoryError, Result, Tree};

/// The most heads in a log's position, which keeps a cursor under 3 KB.
const MAX_POSITION_HEAD_COUNT: usize = 64;
/// A log shortens its trace when that has doubled, and has at least this many visits.
const MIN_TRACE_LIMIT: usize = 16_384;

/// A manifest's rank, time and id. A rank exceeds those of the manifest's visible parents.
type QueueKey = (i64, i64, Id);

/// Manifests with children before their parents, read as they are requested. It ends at a scoped leaf's horizon.
#[derive(Clone)]
pub struct Log {
    history: History,
    paths: Vec<Vec<u8>>,
    filter: LogFilter,
    /// The excluded manifests whose parents have not been visited, with the keys of `queue`.
    excluded_queue: BTreeSet<QueueKey>,
    /// The first indexed mainline commit that left `excluded_queue`. Its ancestors are excluded without a visit.
    excluded_mainline: Option<Mainline>,
    queue: BTreeSet<QueueKey>,
    /// The ranks that are not stored generations.
    ranks: Arc<HashMap<Id, i64>>,
    is_truncated: bool,
    trace: WalkTrace,
    trace_limit: usize,
    /// Whether a full manifest was visited after the last change of `paths`. Only such logs gain from summaries.
    has_crossed_full_manifest: bool,
}

/// Which ancestors a [`Log`] lists.
#[derive(Clone, Debug, Default)]
pub struct LogFilter {
    /// This manifest and its ancestors are left out.
    pub excluded_id: Option<Id>,
    /// Whether to follow only the first parent of each merge, and to compare paths only with that one.
    pub first_parent: bool,
    /// Text that a manifest's author must contain.
    pub author: String,
    /// Older manifests are left out. As in git, the walk also ends at them, but only if their parents are older too, so
    /// that one wrong clock hides nothing.
    pub min_time_microseconds: Option<i64>,
}

/// The order of the manifests of a log that do not descend from each other.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LogOrder {
    Generation,
    Time,
}

impl History {
    /// Lists those of `heads` and their ancestors that change one of `paths`, which are files or directories.
    /// An empty `paths` selects every manifest.
    ///
    /// As in `git log -- PATH`, a merge that takes the paths unchanged from one parent is left out, and only the first
    /// such parent is followed.
    pub fn iterate_path_log(&self, heads: &[Id], paths: Vec<Vec<u8>>) -> Result<Log> {
        self.iterate_filtered_log(heads, paths, LogFilter::default())
    }

    /// As [`History::iterate_path_log`], with only the manifests that pass `filter`.
    pub fn iterate_filtered_log(
        &self,
        heads: &[Id],
        paths: Vec<Vec<u8>>,
        filter: LogFilter,
    ) -> Result<Log> {
        self.start_log(heads, paths, filter, LogOrder::Generation)
    }

    /// As [`History::iterate_path_log`], with the newest first where ancestry allows. Generations cannot order the
    /// separate parts of history that a scoped leaf holds. It visits every ancestor before it returns.
    pub fn iterate_log_by_time(
        &self,
        heads: &[Id],
        paths: Vec<Vec<u8>>,
        filter: LogFilter,
    ) -> Result<Log> {
        self.start_log(heads, paths, filter, LogOrder::Time)
    }

    /// A stored generation is too low if an ancestor arrived later, so this computes those that may be again.
    fn compute_ranks(&self, heads: &[Id], order: LogOrder) -> Result<HashMap<Id, i64>> {
        let mut ranks = HashMap::new();
        // An entry that has its node is waiting for the ranks of its parents.
        let mut stack: Vec<(Id, Option<GraphNode>)> = heads.iter().map(|&id| (id, None)).collect();
        while let Some((id, node)) = stack.pop() {
            if let Some(node) = node {
                let least_rank = match order {
                    LogOrder::Generation => 1,
                    LogOrder::Time => node.time_microseconds,
                };
                let parent_ranks = node.parents.iter().filter_map(|parent| ranks.get(parent));
                ranks.insert(
                    id,
                    parent_ranks.map(|rank| rank + 1).fold(least_rank, i64::max),
                );
            } else if !ranks.contains_key(&id)
                && let Some(node) = self.repository().get_graph_node(id)?
            {
                if node.has_complete_history && order == LogOrder::Generation {
                    ranks.insert(id, node.generation as i64);
                } else {
                    let parents = node.parents.clone();
                    stack.push((id, Some(node)));
                    stack.extend(parents.into_iter().map(|parent| (parent, None)));
                }
            }
        }
        Ok(ranks)
    }

    fn start_log(
        &self,
        heads: &[Id],
        paths: Vec<Vec<u8>>,
        filter: LogFilter,
        order: LogOrder,
    ) -> Result<Log> {
        let ranks = self.compute_ranks(&[heads, filter.excluded_id.as_slice()].concat(), order)?;
        let mut log = Log {
            history: self.clone(),
            paths,
            filter,
            excluded_queue: BTreeSet::new(),
            excluded_mainline: None,
            queue: BTreeSet::new(),
            ranks: Arc::new(ranks),
            is_truncated: false,
            trace: WalkTrace::default(),
            trace_limit: MIN_TRACE_LIMIT,
            has_crossed_full_manifest: false,
        };
        for &head in heads {
            self.get_visible_node(head)?;
            log.enqueue(head, i64::MAX)?;
        }
        if let Some(id) = log.filter.excluded_id {
            self.get_visible_node(id)?;
            log.excluded_queue.extend(log.find_queue_key(id)?);
        }
        Ok(log)
    }
}

/// What a manifest does to a set of paths.
enum PathEffect {
    Changed,
    /// It has the paths as this ancestor has them, with no change on the way. `None` for a root that lacks them.
    Inherited(Option<Id>),
    /// It may have the paths from a parent that is beyond a scoped leaf's horizon.
    Unknown,
}

impl History {
    /// Returns whether the manifest `id` differs from each of its parents in one of `paths`.
    pub fn changes_paths(&self, id: Id, paths: &[Vec<u8>]) -> Result<bool> {
        Ok(matches!(
            self.find_path_effect(&self.read_manifest(id)?, paths)?,
            PathEffect::Changed
        ))
    }

    fn find_path_effect(&self, manifest: &Manifest, paths: &[Vec<u8>]) -> Result<PathEffect> {
        if paths.is_empty() {
            return Ok(PathEffect::Changed);
        }
        if let Some(baseline) = find_skip_target(manifest)
            && !paths.iter().any(|path| touches_path(manifest, path))
        {
            return Ok(PathEffect::Inherited(Some(baseline)));
        }
        self.compare_with_parents(manifest, paths)
    }

    /// Returns an ancestor along first parents, on the way from which only paths with an entry in `manifest` changed.
    /// A baseline may be reached through the other parent of a merge, whose history of a path is a different one.
    pub(super) fn find_first_parent_skip(&self, manifest: &Manifest) -> Result<Option<Id>> {
        if let Some(baseline) = find_mainline_skip_target(manifest) {
            return Ok(Some(baseline));
        }
        let Some(baseline) = find_skip_target(manifest) else {
            return Ok(None);
        };
        let [mut id] = manifest.header().parents[..] else {
            return match self.find_first_parent(manifest.header()) {
                Err(HistoryError::HistoryMissing { .. }) => Ok(None),
                result => Ok(result?.filter(|&parent| parent == baseline)),
            };
        };
        // Up to the first merge there is only one way.
        while id != baseline
            && let Some(node) = self.repository().get_graph_node(id)?
            && let [parent] = node.parents[..]
        {
            id = parent;
        }
        Ok(Some(id))
    }

    fn compare_with_parents(&self, manifest: &Manifest, paths: &[Vec<u8>]) -> Result<PathEffect> {
        let tree = self.load_tree(manifest.id())?;
        let mut effect = PathEffect::Changed;
        let parents = match self.order_parents(manifest.header()) {
            Err(HistoryError::HistoryMissing { .. }) => manifest.header().parents.clone(),
            result => result?,
        };
        for parent in parents {
            if self.repository().get_graph_node(parent)?.is_none() {
                effect = PathEffect::Unknown;
            } else if !has_changes(&self.load_tree(parent)?, &tree, paths) {
                return Ok(PathEffect::Inherited(Some(parent)));
            }
        }
        let is_empty_root =
            manifest.header().parents.is_empty() && !has_changes(&Tree::default(), &tree, paths);
        Ok(if is_empty_root {
            PathEffect::Inherited(None)
        } else {
            effect
        })
    }
}

fn has_changes(old: &Tree, new: &Tree, paths: &[Vec<u8>]) -> bool {
    paths.iter().any(|path| {
        match [old, new].map(|tree| tree.iterate_directory(path).next().is_some()) {
            [false, false] => old.find_file(path) != new.find_file(path),
            [true, true] => old
                .diff(new)
                .iter()
                .any(|change| is_within(&change.path, path)),
            _ => true,
        }
    })
}

impl Log {
    /// Returns the manifest that the log visits next, unless it has ended.
    pub fn get_next_id(&self) -> Option<Id> {
        self.queue.last().map(|&(_, _, id)| id)
    }

    /// Returns heads from which a new log continues this one, after [`Log::advance_to`] the next manifest. There are
    /// at most 64, or as many as the log began with. They must have complete history on the node that continues.
    pub fn find_restart_heads(&mut self) -> Vec<Id> {
        let pending_ids = self.queue.iter().map(|&(_, _, id)| id);
        let heads = self.trace.find_heads(pending_ids, MAX_POSITION_HEAD_COUNT);
        self.trace_limit = MIN_TRACE_LIMIT.max(2 * self.trace.len());
        heads
    }

    /// Skips the manifests that precede `id` in the log's order.
    pub fn advance_to(&mut self, id: Id) -> Result<()> {
        let key = self
            .find_queue_key(id)?
            .ok_or(HistoryError::NotVisible(id))?;
        while self.queue.last().is_some_and(|&next| next > key) {
            self.visit_next()?;
        }
        Ok(())
    }

    /// Visits one manifest, and returns it if it is listed. `next` may visit any number.
    pub fn advance(&mut self) -> Result<Option<Manifest>> {
        let Some(id) = self.visit_next()? else {
            return Ok(None);
        };
        let manifest = self.history.read_manifest(id)?;
        let header = manifest.header();
        let is_listed = header.author.contains(&self.filter.author)
            && !self.is_too_old(header.time_microseconds);
        Ok(is_listed.then_some(manifest))
    }

    fn is_too_old(&self, time_microseconds: i64) -> bool {
        Some(time_microseconds) < self.filter.min_time_microseconds
    }

    /// Whether each visible parent of `id` is older than the filter allows.
    fn are_parents_too_old(&self, id: Id) -> Result<bool> {
        for parent in self.history.get_visible_node(id)?.parents {
            let node = self.history.repository().get_graph_node(parent)?;
            if node.is_some_and(|node| !self.is_too_old(node.time_microseconds)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the log has so far left out something that is beyond a scoped leaf's horizon.
    pub fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    /// Returns `None` for a manifest that the heads did not reach when the log began.
    fn find_queue_key(&self, id: Id) -> Result<Option<QueueKey>> {
        let Some(node) = self.history.repository().get_graph_node(id)? else {
            return Ok(None);
        };
        let rank = match self.ranks.get(&id) {
            Some(&rank) => rank,
            None if node.has_complete_history => node.generation as i64,
            None => return Ok(None),
        };
        Ok(Some((rank, node.time_microseconds, id)))
    }

    /// Queues `id` if it is known to follow a manifest of `child_rank`, and returns whether it is.
    fn enqueue(&mut self, id: Id, child_rank: i64) -> Result<bool> {
        let key = self
            .find_queue_key(id)?
            .filter(|&(rank, ..)| rank < child_rank);
        if let Some(key) = key {
            self.queue.insert(key);
            self.trace.add_edge(id);
        }
        Ok(key.is_some())
    }

    /// Keys must be asked for in decreasing order.
    fn is_excluded(&mut self, key: QueueKey) -> Result<bool> {
        while let Some(&excluded_key) = self.excluded_queue.last()
            && excluded_key > key
        {
            self.excluded_queue.pop_last();
            if self.excluded_mainline.is_none()
                && let Some(store) = self.history.repository().get_local_store()
            {
                self.excluded_mainline = store.find_mainline(excluded_key.2)?;
            }
            if self.is_in_excluded_mainline(excluded_key.2)? {
                continue;
            }
            for parent in self.history.get_visible_node(excluded_key.2)?.parents {
                let parent_key = self.find_queue_key(parent)?;
                self.is_truncated |= parent_key.is_none();
                self.excluded_queue.extend(parent_key);
            }
        }
        Ok(self.excluded_queue.contains(&key) || self.is_in_excluded_mainline(key.2)?)
    }

    fn is_in_excluded_mainline(&self, id: Id) -> Result<bool> {
        let store = self.history.repository().get_local_store();
        match store.zip(self.excluded_mainline.as_ref()) {
            Some((store, mainline)) => Ok(store.find_mainline_position(mainline, id)?.is_some()),
            None => Ok(false),
        }
    }

    /// Queues what follows the next manifest, and returns its id if it changes the log's paths.
    fn visit_next(&mut self) -> Result<Option<Id>> {
        if self.trace.len() >= self.trace_limit {
            self.find_restart_heads();
        }
        let Some(key @ (rank, time_microseconds, id)) = self.queue.pop_last() else {
            return Ok(None);
        };
        if self.is_excluded(key)?
            || self.is_too_old(time_microseconds) && self.are_parents_too_old(id)?
        {
            return Ok(None);
        }
        self.trace.add_visit(id);
        if self.paths.is_empty() && !self.filter.first_parent {
            for parent in self.history.get_visible_node(id)?.parents {
                self.is_truncated |= !self.enqueue(parent, rank)?;
            }
            return Ok(Some(id));
        }
        let span = self.history.spans.get(time_microseconds, id);
        if let Some(span) = &span
            && self.is_untouched(|path| span.may_touch(path))
            && self.enqueue(span.start, rank)?
        {
            self.has_crossed_full_manifest = true;
            return Ok(None);
        }
        let manifest = self.history.read_manifest(id)?;
        if self.is_untouched(|path| touches_path(&manifest, path))
            && let Some(ancestor) = self.history.find_first_parent_skip(&manifest)?
            && self.enqueue(ancestor, rank)?
        {
            return Ok(None);
        }
        let is_changed = if self.filter.first_parent {
            self.follow_first_parent(&manifest, rank)?
        } else {
            self.follow_paths(&manifest, rank)?
        };
        if is_changed {
            self.has_crossed_full_manifest = false;
        } else if manifest.header().baseline.is_none() {
            if self.has_crossed_full_manifest && span.is_none() {
                self.history.spans.add_span(&self.history, &manifest)?;
            }
            self.has_crossed_full_manifest = true;
        }
        Ok(is_changed.then_some(id))
    }

    /// Returns whether the log has paths, and `may_touch` none of them.
    fn is_untouched(&self, may_touch: impl Fn(&[u8]) -> bool) -> bool {
        !self.paths.is_empty() && !self.paths.iter().any(|path| may_touch(path))
    }

    /// Queues the parent from which `manifest` has the log's paths, or else all, and returns whether it changes them.
    fn follow_paths(&mut self, manifest: &Manifest, rank: i64) -> Result<bool> {
        let effect = self.history.compare_with_parents(manifest, &self.paths)?;
        let parents = match &effect {
            PathEffect::Inherited(parent) => parent.as_slice(),
            PathEffect::Changed | PathEffect::Unknown => &manifest.header().parents,
        };
        for &parent in parents {
            self.is_truncated |= !self.enqueue(parent, rank)?;
        }
        Ok(matches!(effect, PathEffect::Changed))
    }

    /// Queues the first parent of `manifest`, and returns whether the two differ in the log's paths.
    fn follow_first_parent(&mut self, manifest: &Manifest, rank: i64) -> Result<bool> {
        let parent = match self.history.find_first_parent(manifest.header()) {
            Ok(None) => None,
            Ok(Some(parent)) if self.enqueue(parent, rank)? => Some(parent),
            Ok(Some(_)) | Err(HistoryError::HistoryMissing { .. }) => {
                self.is_truncated = true;
                return Ok(self.paths.is_empty());
            }
            Err(error) => return Err(error),
        };
        Ok(self.paths.is_empty()
            || has_changes(
                &self.history.load_tree(parent)?,
                &self.history.load_tree(manifest.id())?,
                &self.paths,
            ))
    }
}

impl Iterator for Log {
    type Item = Result<Manifest>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.queue.is_empty() {
            if let Some(result) = self.advance().transpose() {
                return Some(result);
            }
        }
        None
    }
}
