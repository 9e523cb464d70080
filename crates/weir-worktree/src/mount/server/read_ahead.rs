//! Decodes the files of a directory in one request, ahead of a process that searches the tree.
//!
//! A first read waits for the server, and the server for the daemon. Those wakeups cost more than the decoding.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::{Id, Kind};

use super::nodes::{Content, NodeId, NodeTable};
use super::requester::Requester;
use super::volume::Volume;

/// This many reads in listed directories, without a pause, are a search.
const MIN_SEARCH_READ_COUNT: usize = 32;
const MAX_SEARCH_PAUSE: Duration = Duration::from_millis(200);
const MAX_FILES_PER_BATCH: usize = 64;

/// The count of such reads, and the time of the last.
#[derive(Default)]
pub(super) struct ReadAhead(Mutex<(usize, Option<Instant>)>);

impl ReadAhead {
    /// Notes that `requester` is about to read the start of the file `id`. In a search, it decodes the next files too.
    pub(super) fn handle_read(&self, volume: &Volume, requester: Requester, id: NodeId) {
        let blob_ids = self.select_blobs(volume, &volume.state.lock().table, id);
        if let Some(blob_ids) = blob_ids {
            // If this fails, each read reports its own error.
            let _ = volume.store.decode_small_blobs(requester, &blob_ids);
        }
    }

    fn select_blobs(&self, volume: &Volume, table: &NodeTable, id: NodeId) -> Option<Vec<Id>> {
        let node = table.get(id).ok()?;
        let directory = table.get(node.parent).ok()?;
        let Content::Stored(read_file, _) = node.content else {
            return None;
        };
        if !directory.was_listed
            || self.count_read() < MIN_SEARCH_READ_COUNT
            || volume
                .store
                .get_objects()?
                .find_length(read_file.content.id)
                .is_some()
        {
            return None;
        }
        let mut blob_ids = Vec::new();
        // A search may visit a directory in either order.
        let earlier_entries = directory
            .iterate_entries()
            .take_while(|entry| entry.offset < node.offset);
        let entries = directory
            .iterate_entries_after(node.offset - 1)
            .chain(earlier_entries);
        for entry in entries.take(MAX_FILES_PER_BATCH) {
            if let Content::Stored(file, _) = table.get(entry.node).ok()?.content
                && file.content.kind == Kind::Blob
            {
                blob_ids.push(file.content.id);
            }
        }
        Some(blob_ids)
    }

    fn count_read(&self) -> usize {
        let (count, last_time) = &mut *self.0.lock();
        if last_time
            .replace(Instant::now())
            .is_none_or(|time| time.elapsed() > MAX_SEARCH_PAUSE)
        {
            *count = 0;
        }
        *count += 1;
        *count
    }
}
