//! Reads whole directories ahead of a process that searches the tree.
//!
//! A first read waits for the server, and the server for the daemon. Those wakeups cost more than the decoding.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use weir_format::{Id, Kind, Mode};

use super::Shared;
use super::mounting::{is_isolated_thread, start_isolated};
use super::nodes::{Content, NodeId, NodeTable};
use super::requester::Requester;
use crate::mount::protocol::MAX_SMALL_BLOB_BYTES;

/// This many first reads in listed directories, without a pause, are a search.
const MIN_SEARCH_READ_COUNT: usize = 32;
const MAX_SEARCH_PAUSE: Duration = Duration::from_millis(200);
const MAX_FILES_PER_BATCH: usize = 64;
const MAX_QUEUED_BATCH_COUNT: usize = 4;

pub(super) struct ReadAhead {
    /// The count of such reads, and the time of the last.
    recent_reads: Mutex<(usize, Instant)>,
    path_sender: SyncSender<Vec<PathBuf>>,
}

impl ReadAhead {
    pub(super) fn start() -> io::Result<Self> {
        let (path_sender, receiver) = mpsc::sync_channel::<Vec<PathBuf>>(MAX_QUEUED_BATCH_COUNT);
        // The kernel asks for the pages. Storing them by a notification could overwrite one that a process has written.
        start_isolated(move || {
            for path in receiver.into_iter().flatten() {
                if let Ok(file) = File::options()
                    .read(true)
                    .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
                    .open(path)
                {
                    let _ = fadvise(file, 0, None, Advice::WillNeed);
                }
            }
            Ok(())
        })?;
        Ok(Self {
            recent_reads: Mutex::new((0, Instant::now())),
            path_sender,
        })
    }

    /// Notes that `requester` is about to read the start of the file `id`. In a search, it reads the next files too.
    pub(super) fn handle_read(&self, shared: &Shared, requester: Requester, id: NodeId) {
        let batch = self.select_batch(&mut shared.volume.state.lock().table, requester, id);
        if let Some((directory, files)) = batch
            && let Ok(root) = shared.find_root()
        {
            let directory = root.join(OsStr::from_bytes(&directory));
            // If this fails, each read reports its own error.
            let _ = shared
                .volume
                .store
                .prefetch_blobs(requester, &Vec::from_iter(files.iter().map(|&(_, id)| id)));
            let paths = files
                .iter()
                .map(|(name, _)| directory.join(OsStr::from_bytes(name)));
            // If the queue is full, the search's own reads find the blobs.
            let _ = self.path_sender.try_send(paths.collect());
        }
    }

    fn select_batch(
        &self,
        table: &mut NodeTable,
        requester: Requester,
        id: NodeId,
    ) -> Option<Batch> {
        let node = table.get_mut(id).ok()?;
        let parent = node.parent;
        if std::mem::replace(&mut node.is_read_ahead, false)
            || is_isolated_thread(requester)
            || !table.get(parent).ok()?.was_listed
        {
            return None;
        }
        let (count, last_time) = &mut *self.recent_reads.lock();
        *count = if last_time.elapsed() < MAX_SEARCH_PAUSE {
            *count + 1
        } else {
            0
        };
        *last_time = Instant::now();
        if *count < MIN_SEARCH_READ_COUNT {
            return None;
        }
        let Content::Stored(_, read_attributes) = table.get(id).ok()?.content else {
            return None;
        };
        let (mut files, mut ids) = (Vec::new(), Vec::new());
        let entries = table.get(parent).ok()?.iterate_entries();
        for entry in entries
            .skip_while(|entry| entry.node != id)
            .skip(1)
            .take(MAX_FILES_PER_BATCH)
        {
            let node = table.get(entry.node).ok()?;
            // A file that is older than this one is likely to be cached since the last search.
            if let (Content::Stored(file, attributes), Some(1..=MAX_SMALL_BLOB_BYTES)) =
                (node.content, node.size)
                && file.mode != Mode::Symlink
                && file.content.kind == Kind::Blob
                && attributes.changed >= read_attributes.changed
                && !node.is_read_ahead
            {
                files.push((entry.name.to_vec(), file.content.id));
                ids.push(entry.node);
            }
        }
        for &id in &ids {
            table.get_mut(id).ok()?.is_read_ahead = true;
        }
        Some((table.find_path(parent)?, files)).filter(|_| !ids.is_empty())
    }
}

/// A directory's path, and the name and the blob of some of its files.
type Batch = (Vec<u8>, Vec<(Vec<u8>, Id)>);
