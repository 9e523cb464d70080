//! Recognizes the threads that search the tree, and decodes the files of a directory ahead of them in one request.

use std::time::Duration;

use foldhash::HashMap;
use weir_format::{Id, Kind};

use super::nodes::{Content, NodeId, NodeTable};
use super::requester::Requester;
use crate::mount::protocol::read_monotonic_time;

/// A thread searches once it has opened this many stored files for reading, without a pause or an edit. That guess
/// affects only time.
pub(crate) const MIN_SEARCH_OPEN_COUNT: u32 = 64;
/// A compiler opens fewer headers than this.
const MIN_THROTTLED_OPEN_COUNT: u32 = 1024;
const MAX_SEARCH_PAUSE: Duration = Duration::from_secs(if cfg!(test) { 60 } else { 1 });
const MAX_FILES_PER_BATCH: usize = 64;
/// The kernel evicts files in the order in which they were read, and does not report it. So after a `read` request,
/// this many of a search's next files are taken to be evicted too.
const REFILLS_PER_MISS: u32 = 32;

/// One thread's run of such opens, with the monotonic times of the first and the last.
#[derive(Clone, Copy)]
pub(super) struct Search {
    open_count: u32,
    /// What remains of [`REFILLS_PER_MISS`].
    refill_count: u32,
    pub start_time: u64,
    last_time: u64,
}

impl Search {
    fn has_ended(&self, now: u64) -> bool {
        Duration::from_nanos(now - self.last_time) > MAX_SEARCH_PAUSE
    }
}

/// By thread id.
#[derive(Default)]
pub(super) struct Searches(HashMap<u32, Search>);

impl Searches {
    /// Counts an open, and returns whether it is part of a search.
    pub(super) fn record_read(&mut self, requester: Requester) -> bool {
        let now = read_monotonic_time();
        let new_search = Search {
            open_count: 0,
            refill_count: 0,
            start_time: now,
            last_time: now,
        };
        let search = self.0.entry(requester.0).or_insert(new_search);
        if search.has_ended(now) {
            *search = new_search;
        }
        (search.open_count, search.last_time) = (search.open_count.saturating_add(1), now);
        search.open_count > MIN_SEARCH_OPEN_COUNT && requester.is_known()
    }

    /// Returns the search that an `open` by `requester` continues, if that may be delayed. A delay does not end it.
    pub(super) fn continue_search(&mut self, requester: Requester) -> Option<Search> {
        let now = read_monotonic_time();
        let search = self.0.get_mut(&requester.0);
        let search = search.filter(|search| requester.is_known() && !search.has_ended(now))?;
        if search.open_count >= MIN_THROTTLED_OPEN_COUNT {
            search.last_time = now;
            return Some(*search);
        }
        None
    }

    /// Notes that the page cache lacked the start of a file that the search of `requester` has opened.
    pub(super) fn record_miss(&mut self, requester: Requester) {
        if let Some(search) = self.0.get_mut(&requester.0) {
            search.refill_count = REFILLS_PER_MISS;
        }
    }

    /// Returns whether the next file of the search of `requester` is likely to be evicted.
    pub(super) fn take_refill(&mut self, requester: Requester) -> bool {
        let search = self.0.get_mut(&requester.0);
        let search = search.filter(|search| search.refill_count > 0);
        search.map(|search| search.refill_count -= 1).is_some()
    }

    pub(super) fn record_edit(&mut self, requester: Requester) {
        self.0.remove(&requester.0);
    }

    pub(super) fn remove_ended(&mut self) {
        let now = read_monotonic_time();
        self.0.retain(|_, search| !search.has_ended(now));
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
