//! Passes the content of fetched blobs from their verification to a reader that would otherwise decode them again.

use std::collections::HashSet;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use weir_format::Id;

use crate::Store;

/// The most fetches whose blobs wait for the subscriber. The verification of the next one then waits too.
const MAX_QUEUED_FETCH_COUNT: usize = 8;

/// Hash-checked blobs, which may not be stored yet.
pub type BlobContents = Vec<(Id, Bytes)>;

pub(crate) struct BlobSender {
    pub(super) ids: HashSet<Id>,
    pub(super) sender: SyncSender<BlobContents>,
}

/// The result of [`Store::subscribe_to_blobs`]. Dropping it ends the subscription.
pub struct BlobSubscription {
    receiver: Receiver<BlobContents>,
    _sender: Arc<BlobSender>,
}

impl BlobSubscription {
    /// Returns the blobs that have been verified since the last call, or `None` if there is none for `timeout`.
    pub fn receive_blobs(&self, timeout: Duration) -> Option<BlobContents> {
        let mut blobs = self.receiver.recv_timeout(timeout).ok()?;
        let later_fetches = self.receiver.try_iter().take(MAX_QUEUED_FETCH_COUNT);
        blobs.extend(later_fetches.flatten());
        Some(blobs)
    }
}

impl Store {
    /// Passes on those of the blobs `ids` that [`Store::verify_fetched`] decodes from now on, in place of any earlier
    /// subscription. A blob may come twice, or never. Fetches wait for the subscriber, so it must not wait for them.
    pub fn subscribe_to_blobs(&self, ids: HashSet<Id>) -> BlobSubscription {
        let (sender, receiver) = sync_channel(MAX_QUEUED_FETCH_COUNT);
        let sender = Arc::new(BlobSender { ids, sender });
        *self.shared.blob_sender.lock() = Arc::downgrade(&sender);
        BlobSubscription {
            receiver,
            _sender: sender,
        }
    }

    pub(super) fn get_blob_sender(&self) -> Option<Arc<BlobSender>> {
        Weak::upgrade(&self.shared.blob_sender.lock())
    }
}
