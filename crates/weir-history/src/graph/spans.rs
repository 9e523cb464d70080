//! Summaries of the history between two full manifests, over which a path's log jumps (journal/design/log-at-any-age.md).
//!
//! Skip deltas jump only within one baseline chain. Crossing a full manifest means reading it and its parent's whole
//! chain, which is several megabytes for a large tree, so the paths that they change are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::path::iterate_ancestors;
use weir_format::{Id, Manifest};

use crate::{History, HistoryError, Result};

/// The memory for summaries, of which the oldest are dropped first. A changed path takes about 5 bytes.
const MAX_CACHE_BYTES: usize = 64 << 20;
/// The estimated size of a summary without its keys.
const SPAN_BYTES: usize = 160;

/// The paths that changed along first parents from the full manifest `start` to a later one.
pub(super) struct Span {
    pub(super) start: Id,
    /// Sorted hashes of the paths, and of their directories.
    keys: Box<[u32]>,
}

impl Span {
    /// Returns false only if nothing changed at, above or below `path`.
    pub(super) fn may_touch(&self, path: &[u8]) -> bool {
        let contains = |key| self.keys.binary_search(&key).is_ok();
        contains(hash_file(path))
            || contains(hash_directory(path))
            || iterate_ancestors(path).any(|ancestor| contains(hash_file(ancestor)))
    }

    fn count_bytes(&self) -> usize {
        SPAN_BYTES + size_of_val(&*self.keys)
    }
}

fn hash_file(path: &[u8]) -> u32 {
    std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::default(), path) as u32
}

fn hash_directory(path: &[u8]) -> u32 {
    !hash_file(path)
}

/// The spans that logs have crossed.
#[derive(Default)]
pub(crate) struct SpanCache(Mutex<Spans>);

#[derive(Default)]
struct Spans {
    /// By the time and id of the full manifest that ends each. A log scans from new to old, which would defeat an LRU.
    by_end: BTreeMap<(i64, Id), Arc<Span>>,
    used_bytes: usize,
}

impl SpanCache {
    /// Returns the span that ends at the manifest `id` of `time_microseconds`.
    pub(super) fn get(&self, time_microseconds: i64, id: Id) -> Option<Arc<Span>> {
        self.0.lock().by_end.get(&(time_microseconds, id)).cloned()
    }

    /// Summarizes the way to the full manifest `end`, unless its first parent's chain is absent or leaves first parents.
    pub(super) fn add_span(&self, history: &History, end: &Manifest) -> Result<()> {
        let Some(span) = build_span(history, end)? else {
            return Ok(());
        };
        let spans = &mut *self.0.lock();
        spans.used_bytes += span.count_bytes();
        let key = (end.header().time_microseconds, end.id());
        if let Some(replaced) = spans.by_end.insert(key, Arc::new(span)) {
            spans.used_bytes -= replaced.count_bytes();
        }
        while spans.used_bytes > MAX_CACHE_BYTES
            && let Some((_, evicted)) = spans.by_end.pop_first()
        {
            spans.used_bytes -= evicted.count_bytes();
        }
        Ok(())
    }
}

fn build_span(history: &History, end: &Manifest) -> Result<Option<Span>> {
    let parent = match history.find_first_parent(end.header()) {
        Ok(Some(parent)) => parent,
        Ok(None) | Err(HistoryError::HistoryMissing { .. }) => return Ok(None),
        Err(error) => return Err(error),
    };
    if history.repository().get_graph_node(parent)?.is_none() {
        return Ok(None);
    }
    let parent_tree = history.load_tree(parent)?;
    let (start, deltas) = parent_tree
        .layers()
        .split_last()
        .expect("a manifest is a layer");
    for delta in deltas {
        if history.find_first_parent_skip(delta)? != delta.header().baseline {
            return Ok(None);
        }
    }
    let changes = parent_tree.diff(&history.load_tree(end.id())?);
    let delta_paths = deltas
        .iter()
        .flat_map(|delta| delta.entries().map(|entry| entry.path));
    let mut keys = foldhash::HashSet::default();
    let mut previous_path = &[][..];
    for path in delta_paths.chain(changes.iter().map(|change| &change.path[..])) {
        keys.insert(hash_file(path));
        for directory in iterate_ancestors(path) {
            if !previous_path.starts_with(&path[..=directory.len()]) {
                keys.insert(hash_directory(directory));
            }
        }
        previous_path = path;
    }
    let mut keys = Box::from_iter(keys);
    keys.sort_unstable();
    Ok(Some(Span {
        start: start.id(),
        keys,
    }))
}
