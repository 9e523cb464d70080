//! Recognizes the threads that search the tree, and decodes the files of a directory ahead of them in one request.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use weir_format::{Id, Kind};

use super::nodes::{Content, NodeId, NodeTable};
use super::requester::Requester;

/// A thread searches once it has opened this many uncached stored files for reading, without a pause or an edit.
pub(crate) const MIN_SEARCH_OPEN_COUNT: u32 = 64;
const MAX_SEARCH_PAUSE: Duration = Duration::from_secs(if cfg!(test) { 60 } else { 1 });
const MAX_FILES_PER_BATCH: usize = 64;

/// For each thread, the count of such opens and the time of the last.
#[derive(Default)]
pub(super) struct Searches(HashMap<u32, (u32, Instant)>);

impl Searches {
    /// Counts an open, and returns whether it is part of a search.
    pub(super) fn record_read(&mut self, requester: Requester) -> bool {
        let now = Instant::now();
        let (count, last_time) = self.0.entry(requester.0).or_insert((0, now));
        if now - std::mem::replace(last_time, now) > MAX_SEARCH_PAUSE {
            *count = 0;
        }
        *count = count.saturating_add(1);
        *count > MIN_SEARCH_OPEN_COUNT && requester.is_known()
    }

    pub(super) fn count_opens(&self, requester: Requester) -> u32 {
        let search = self.0.get(&requester.0).filter(|_| requester.is_known());
        search.map_or(0, |&(count, _)| count)
    }

    pub(super) fn record_edit(&mut self, requester: Requester) {
        self.0.remove(&requester.0);
    }

    pub(super) fn remove_ended(&mut self) {
        self.0
            .retain(|_, (_, last_time)| last_time.elapsed() <= MAX_SEARCH_PAUSE);
    }
}

/// Returns the blobs that a search is likely to read after the file `id`.
pub(super) fn list_next_blobs(table: &NodeTable, id: NodeId) -> Option<Vec<Id>> {
    let node = table.get(id).ok()?;
    table
        .get(node.parent)
        .ok()
        .filter(|directory| directory.was_listed)?;
    // A search may visit a directory in either order.
    let earlier_entries = table
        .iterate_entries(node.parent, 0)
        .take_while(|entry| entry.offset < node.offset);
    let entries = table
        .iterate_entries(node.parent, node.offset)
        .chain(earlier_entries);
    let blob_ids = entries.take(MAX_FILES_PER_BATCH).filter_map(|entry| {
        match table.get(entry.node).ok()?.content {
            Content::Stored(file, _) if file.content.kind == Kind::Blob => Some(file.content.id),
            _ => None,
        }
    });
    Some(blob_ids.collect())
}
