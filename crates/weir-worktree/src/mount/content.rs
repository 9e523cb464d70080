//! Supplies the servers of a leaf's mounts with the content of stored files.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use lru::LruCache;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use serde::Serialize;
use weir_format::{Id, Kind, Reference};
use weir_history::{History, HistoryError};
use weir_os::memory::read_memory_limit;

use super::CONTENT_SOCKET;
use super::leaf_base::LeafBase;
use super::listener::Listener;
use super::objects::ObjectDirectory;
use super::protocol::{Channel, ContentError, ContentRequest, MAX_SMALL_BLOB_BYTES};
use super::server::get_descriptor_path;
use crate::Result;
use crate::error::IoContext;

/// Exists in a leaf that has run a service. Unlike the socket, it is in every copy of the leaf.
const MARKER_FILE: &str = "has-mounts";
/// A paused server must not keep the leaf from closing. It asks again when it resumes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// The objects take at most one part in this many of the memory, and at most [`MAX_OBJECT_BYTES`].
const OBJECT_MEMORY_DIVISOR: u64 = 6;
const MAX_OBJECT_BYTES: u64 = 4 << 30;
/// The kernel cannot reclaim an object, so one that nobody reads is deleted after this long.
const MAX_UNREAD_OBJECT_AGE: Duration = Duration::from_secs(30 * 60);
const EVICTION_INTERVAL: Duration = Duration::from_secs(10);
const INTERVALS_PER_AGE_CHECK: u64 = 30;
const MAX_CACHED_LENGTH_COUNT: usize = 1 << 17;

/// Runs in the process that owns the leaf, until it is dropped.
pub struct ContentService {
    contents: Arc<Contents>,
    _listener: Listener,
    /// Dropping it ends the thread that evicts objects.
    _stop_sender: Sender<()>,
}

struct Contents {
    history: RwLock<History>,
    base: LeafBase,
    /// The paths of `base` lead through it, since the first tree may be mounted or unmounted meanwhile.
    _leaf_directory: File,
    /// `None` if this process may not create a tmpfs. Each server then receives the bytes.
    objects: Option<ObjectDirectory>,
    /// Each tree asks for those of the files that change on the branch that all follow.
    lengths: Mutex<LruCache<Id, u64>>,
}

impl ContentService {
    /// Returns whether a service has ever run in `leaf_directory`, so that a mount may be waiting for one.
    pub fn is_expected(leaf_directory: &Path) -> Result<bool> {
        let exists = |name| {
            let path = leaf_directory.join(name);
            path.try_exists().at_path("stat", &path)
        };
        // 0.5.0 left only the socket.
        Ok(exists(MARKER_FILE)? || exists(CONTENT_SOCKET)?)
    }

    /// Serves the blobs of `history` on a socket in `leaf_directory`.
    pub fn start(leaf_directory: &Path, history: History) -> Result<Self> {
        let capacity_bytes = MAX_OBJECT_BYTES.min(read_memory_limit() / OBJECT_MEMORY_DIVISOR);
        let objects = ObjectDirectory::create(capacity_bytes)
            .inspect_err(|error| tracing::info!(%error, "mounted trees share no content"));
        let leaf_directory_file = File::open(leaf_directory).at_path("open", leaf_directory)?;
        let contents = Arc::new(Contents {
            history: RwLock::new(history),
            base: LeafBase::new(&get_descriptor_path(&leaf_directory_file)),
            _leaf_directory: leaf_directory_file,
            objects: objects.ok(),
            lengths: Mutex::new(LruCache::unbounded()),
        });
        let path = leaf_directory.join(CONTENT_SOCKET);
        // Mounts must be served on a full disk too.
        let _ = File::create_new(leaf_directory.join(MARKER_FILE));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let weak_contents = Arc::downgrade(&contents);
        let evict_objects = move || {
            let mut interval_count = 0_u64;
            while stop_receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if let Some(Contents {
                    objects: Some(objects),
                    ..
                }) = weak_contents.upgrade().as_deref()
                {
                    objects.evict_ahead();
                    interval_count += 1;
                    if interval_count.is_multiple_of(INTERVALS_PER_AGE_CHECK) {
                        objects.evict_unread(MAX_UNREAD_OBJECT_AGE);
                    }
                }
            }
        };
        let thread = std::thread::Builder::new().name("mount-objects".to_owned());
        thread
            .spawn(evict_objects)
            .at_path("start a thread for", &path)?;
        let served = contents.clone();
        let listener = Listener::start(&path, Default::default(), move |channel| {
            served.answer_request(channel)
        });
        Ok(Self {
            contents,
            _listener: listener.at_path("listen on", &path)?,
            _stop_sender: stop_sender,
        })
    }

    /// Returns the source of the blobs, for its replacement. Reads of it wait meanwhile, and the objects stay.
    pub fn lock_history(&self) -> RwLockWriteGuard<'_, History> {
        self.contents.history.write()
    }
}

impl Contents {
    fn answer_request(&self, channel: &mut Channel) -> io::Result<()> {
        channel.stream().set_write_timeout(Some(WRITE_TIMEOUT))?;
        match channel.receive_message()? {
            ContentRequest::Lengths(ids) => {
                let lengths = ids.into_iter().map(|id| self.read_length(id));
                send_result(channel, lengths.collect::<Result<Vec<_>, _>>())
            }
            ContentRequest::SmallBlobs(ids) => {
                let blobs = ids.into_iter().map(|id| {
                    let length = self.read_length(id)?;
                    let read_blob = || self.history.read_recursive().read_blob(id).ok();
                    Ok((
                        length,
                        (length <= MAX_SMALL_BLOB_BYTES).then(read_blob).flatten(),
                    ))
                });
                send_result(channel, blobs.collect::<Result<Vec<_>, _>>())
            }
            ContentRequest::Artifact(reference) => {
                send_result(channel, self.read_artifact(reference))
            }
            ContentRequest::OpenObjects => {
                let objects = self.objects.as_ref().ok_or(io::ErrorKind::Unsupported)?;
                channel.send_descriptors(&objects.get_descriptors())
            }
            ContentRequest::Base(id) => {
                let result = self
                    .base
                    .prepare_offer(&self.history.read_recursive(), id, |id| {
                        self.read_length(id)
                    });
                let (files, offer) = result
                    .inspect_err(|error| tracing::info!(%error, %id, "cannot prepare a base"))
                    .map_err(io::Error::other)?;
                channel.send_descriptors(&files.each_ref().map(AsFd::as_fd))?;
                channel.send_message(&offer)
            }
            ContentRequest::DecodeBlobs(ids) => {
                let lengths = ids.iter().map(|&id| {
                    let length = self.read_length(id)?;
                    let is_absent = |objects: &ObjectDirectory| !objects.contains(id);
                    if (length <= MAX_SMALL_BLOB_BYTES || id == ids[0])
                        && self.objects.as_ref().is_some_and(is_absent)
                    {
                        // The read of a damaged blob reports its own error.
                        let _ = self.read_artifact(Reference::blob(id));
                    }
                    Ok(length)
                });
                send_result(channel, lengths.collect::<Result<Vec<_>, _>>())
            }
        }
    }

    /// Also makes an object of a blob.
    fn read_artifact(&self, reference: Reference) -> Result<bytes::Bytes, HistoryError> {
        let artifact = self
            .history
            .read_recursive()
            .repository()
            .read_artifact(reference)?;
        let (id, content) = (reference.id, artifact.content());
        if reference.kind == Kind::Blob {
            // An earlier length may have come from a damaged record.
            self.record_length(id, content.len() as u64);
            if let Some(objects) = self
                .objects
                .as_ref()
                .filter(|objects| !objects.contains(id))
                && let Err(error) = objects.insert(id, content)
            {
                tracing::debug!(%error, %id, "cannot share a blob");
            }
        }
        Ok(content.clone())
    }

    fn read_length(&self, id: Id) -> Result<u64, HistoryError> {
        if let Some(&length) = self.lengths.lock().get(&id) {
            return Ok(length);
        }
        let length = self
            .history
            .read_recursive()
            .repository()
            .read_blob_length(id)? as u64;
        self.record_length(id, length);
        Ok(length)
    }

    fn record_length(&self, id: Id, length: u64) {
        let mut lengths = self.lengths.lock();
        lengths.put(id, length);
        // A bounded cache would allocate its whole table at once.
        if lengths.len() > MAX_CACHED_LENGTH_COUNT {
            lengths.pop_lru();
        }
    }
}

fn send_result(channel: &Channel, result: Result<impl Serialize, HistoryError>) -> io::Result<()> {
    channel.send_message(&result.map_err(|error| ContentError {
        message: error.to_string(),
        is_being_repaired: matches!(error, HistoryError::Damaged(_)),
    }))
}
