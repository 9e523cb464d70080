//! Passes the content of fetched blobs from their verification to a reader that would otherwise decode them again.
//!
//! A leaf gets a chain of manifests newest first, and requests their blobs afterwards. So the first entry that it sees
//! for a path is the version that a checkout will write, and the others are superseded.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::{Condvar, Mutex};
use weir_format::{Entry, Id, Kind, Record};

use crate::Store;

/// The most fetches whose blobs wait for the subscriber. The verification of the next one then waits too.
const MAX_QUEUED_FETCH_COUNT: usize = 8;
/// The selection is cleared after its last blob, or when no manifest or blob has changed it for this long.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A hash-checked blob, which may not be stored yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchedBlob {
    /// The record that the hub sent.
    pub record: Record,
    /// What `record` decodes to.
    pub content: Bytes,
}

/// The settings of [`Store::subscribe_to_blobs`].
#[derive(Clone, Copy, Debug)]
pub struct SubscriptionOptions {
    /// The manifests of a reply are ignored if fewer of their entries than this are unresolved.
    pub min_entry_count: usize,
    /// How long a fetch waits for room in the queue. Fetches then drop their blobs until the subscriber receives again.
    pub send_timeout: Duration,
}

#[derive(Default)]
struct Selection {
    /// The hash of each path that has had an entry. A collision only omits a blob.
    path_hashes: HashSet<u64>,
    /// The blobs that are yet to be passed on.
    ids: HashSet<Id>,
    change_time: Option<Instant>,
}

#[derive(Default)]
struct Queue {
    fetches: VecDeque<Vec<FetchedBlob>>,
    has_timed_out: bool,
    is_closed: bool,
}

pub(crate) struct BlobSender {
    options: SubscriptionOptions,
    /// All subscriptions share it: a clone subscribes after its daemon has begun to fetch.
    selection: Arc<Mutex<Selection>>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

impl BlobSender {
    /// Selects the blobs of the unresolved `entries` of one reply, which has `entry_count` of them.
    pub(super) fn select_blobs<'a>(
        &self,
        entry_count: usize,
        entries: impl Iterator<Item = Entry<'a>>,
    ) {
        if entry_count == 0 || entry_count < self.options.min_entry_count {
            return;
        }
        let selection = &mut *self.selection.lock();
        for Entry { path, file } in entries {
            let path_hash = selection.path_hashes.hasher().hash_one(path);
            if selection.path_hashes.insert(path_hash)
                && let Some(file) = file.filter(|file| file.content.kind == Kind::Blob)
            {
                selection.ids.insert(file.content.id);
            }
        }
        selection.change_time = Some(Instant::now());
    }

    pub(super) fn is_selected(&self, id: Id) -> bool {
        self.selection.lock().ids.contains(&id)
    }

    pub(super) fn send_blobs(&self, blobs: Vec<FetchedBlob>) {
        if blobs.is_empty() {
            return;
        }
        let mut selection = self.selection.lock();
        for blob in &blobs {
            selection.ids.remove(&blob.record.id);
        }
        selection.change_time = Some(Instant::now());
        if selection.ids.is_empty() {
            *selection = Selection::default();
        }
        drop(selection);

        let must_wait = |queue: &mut Queue| {
            queue.fetches.len() >= MAX_QUEUED_FETCH_COUNT && !queue.has_timed_out
        };
        let mut queue = self.queue.lock();
        (self.queue_changed).wait_while_for(&mut queue, must_wait, self.options.send_timeout);
        if queue.fetches.len() >= MAX_QUEUED_FETCH_COUNT {
            queue.has_timed_out = true;
        } else if !queue.is_closed {
            queue.fetches.push_back(blobs);
        }
        self.queue_changed.notify_all();
    }
}

/// The result of [`Store::subscribe_to_blobs`]. Dropping it ends the subscription.
pub struct BlobSubscription(Arc<BlobSender>);

impl BlobSubscription {
    /// Returns the blobs that have been verified since the last call. It returns `None` if there is none for `timeout`,
    /// and at once after [`Self::close`].
    pub fn receive_blobs(&self, timeout: Duration) -> Option<Vec<FetchedBlob>> {
        let sender = &*self.0;
        let must_wait = |queue: &mut Queue| queue.fetches.is_empty() && !queue.is_closed;
        let mut queue = sender.queue.lock();
        (sender.queue_changed).wait_while_for(&mut queue, must_wait, timeout);
        let fetches = std::mem::take(&mut queue.fetches);
        queue.has_timed_out = false;
        drop(queue);
        sender.queue_changed.notify_all();
        if fetches.is_empty() {
            let mut selection = sender.selection.lock();
            if (selection.change_time).is_some_and(|time| time.elapsed() >= SELECTION_TIMEOUT) {
                *selection = Selection::default();
            }
            return None;
        }
        Some(fetches.into_iter().flatten().collect())
    }

    /// Ends the subscription, and wakes the threads that wait for it.
    pub fn close(&self) {
        *self.0.queue.lock() = Queue {
            is_closed: true,
            ..Queue::default()
        };
        self.0.queue_changed.notify_all();
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.0.queue.lock().is_closed
    }
}

impl Drop for BlobSubscription {
    fn drop(&mut self) {
        self.close();
    }
}

impl Store {
    /// Passes on the newest absent blob at each path of the manifests that [`Store::verify_fetched`] gets from now on,
    /// when it decodes that. A blob may come twice, or never. Earlier subscriptions get nothing while this one exists.
    pub fn subscribe_to_blobs(&self, options: SubscriptionOptions) -> BlobSubscription {
        let sender = Arc::new(BlobSender {
            options,
            selection: (self
                .get_blob_sender()
                .map(|sender| sender.selection.clone()))
            .unwrap_or_default(),
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
        });
        let mut senders = self.shared.blob_senders.lock();
        senders.retain(|sender| sender.strong_count() > 0);
        senders.push(Arc::downgrade(&sender));
        BlobSubscription(sender)
    }

    pub(super) fn get_blob_sender(&self) -> Option<Arc<BlobSender>> {
        (self.shared.blob_senders.lock().iter().rev()).find_map(Weak::upgrade)
    }
}
