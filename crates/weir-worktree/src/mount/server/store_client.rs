//! Reads stored files from the process that owns the leaf, and has a daemon started if there is none.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use weir_format::{ChunkList, Id, Kind, Reference};
use weir_os::unix_socket::connect_unix_socket;

use super::backing::get_descriptor_path;
use super::requester::Requester;
use crate::mount::CONTENT_SOCKET;
use crate::mount::protocol::{Channel, ContentError, ContentRequest};

/// A read fails with `EIO` after this long without an answer.
const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A daemon is started only after this long, so that `daemon stop` sees the leaf's lock free.
const DAEMON_START_DELAY: Duration = Duration::from_millis(100);
const DAEMON_START_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel reads a large blob in several requests.
const CACHED_BLOB_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const PREFETCHED_BLOB_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const CACHED_LAYOUT_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const MAX_LENGTHS_PER_REQUEST: usize = 256;

/// The blobs of a file, each with the offset at which it ends.
type Layout = Arc<[(Id, u64)]>;

pub(super) struct StoreClient {
    leaf_directory: File,
    start_daemon: fn(&Path),
    last_daemon_start_time: Mutex<Option<Instant>>,
    idle_channels: Mutex<Vec<Channel>>,
    blobs: Mutex<LruCache<Id, Bytes>>,
    prefetched_blobs: Mutex<LruCache<Id, Bytes>>,
    layouts: Mutex<LruCache<Id, Layout>>,
}

impl StoreClient {
    /// `start_daemon` must not block.
    pub(super) fn new(leaf_directory: File, start_daemon: fn(&Path)) -> Self {
        Self {
            leaf_directory,
            start_daemon,
            last_daemon_start_time: Mutex::default(),
            idle_channels: Mutex::default(),
            blobs: Mutex::new(LruCache::new(CACHED_BLOB_COUNT)),
            prefetched_blobs: Mutex::new(LruCache::new(PREFETCHED_BLOB_COUNT)),
            layouts: Mutex::new(LruCache::new(CACHED_LAYOUT_COUNT)),
        }
    }

    /// Returns the length of each of `contents`.
    pub(super) fn read_sizes(
        &self,
        requester: Requester,
        contents: &[Reference],
    ) -> io::Result<Vec<u64>> {
        // A file that is looked up on its own is usually read next.
        if let [
            Reference {
                id,
                kind: Kind::Blob,
            },
        ] = contents
        {
            return self.prefetch_blobs(requester, &[*id]);
        }
        let blobs = contents.iter().filter(|content| content.kind == Kind::Blob);
        let ids: Vec<Id> = blobs.map(|content| content.id).collect();
        let mut lengths = Vec::new();
        for ids in ids.chunks(MAX_LENGTHS_PER_REQUEST) {
            let request = ContentRequest::Lengths(ids.to_vec());
            lengths.extend(self.send_request::<Vec<u64>>(requester, &request)?);
        }
        let mut lengths = lengths.into_iter();
        let mut sizes = Vec::new();
        for &content in contents {
            let size = match content.kind {
                Kind::Blob => lengths.next(),
                _ => self
                    .read_layout(requester, content)?
                    .last()
                    .map(|&(_, end)| end),
            };
            sizes.push(size.ok_or(Errno::IO)?);
        }
        Ok(sizes)
    }

    /// Returns the bytes of `content`, which has `size` of them, from `offset` to the end of the blob there.
    pub(super) fn read_from(
        &self,
        requester: Requester,
        content: Reference,
        size: u64,
        offset: u64,
    ) -> io::Result<Bytes> {
        if offset >= size {
            return Ok(Bytes::new());
        }
        let layout = match content.kind {
            Kind::Blob => [(content.id, size)].into(),
            _ => self.read_layout(requester, content)?,
        };
        let index = layout.partition_point(|&(_, end)| end <= offset);
        let start = layout[..index].last().map_or(0, |&(_, end)| end);
        let &(id, end) = layout.get(index).ok_or(Errno::IO)?;
        let cached_blob = self.blobs.lock().get(&id).cloned();
        let blob: Bytes = match cached_blob.or_else(|| self.prefetched_blobs.lock().pop(&id)) {
            Some(blob) => blob,
            None => self.send_request(requester, &ContentRequest::Artifact(Reference::blob(id)))?,
        };
        // Unlike its bytes, the length of a blob has not been checked against its hash.
        if blob.len() as u64 != end - start {
            self.layouts.lock().pop(&content.id);
            return Err(io::Error::other(format!(
                "the stored length of {id} is wrong"
            )));
        }
        self.blobs.lock().put(id, blob.clone());
        Ok(blob.slice((offset - start) as usize..))
    }

    /// Returns the lengths of the blobs `ids`, and keeps the small ones for their next read.
    pub(super) fn prefetch_blobs(&self, requester: Requester, ids: &[Id]) -> io::Result<Vec<u64>> {
        let request = ContentRequest::SmallBlobs(ids.to_vec());
        let replies: Vec<(u64, Option<Bytes>)> = self.send_request(requester, &request)?;
        let mut lengths = Vec::new();
        for (&id, (length, blob)) in ids.iter().zip(replies) {
            lengths.push(length);
            if let Some(blob) = blob {
                self.prefetched_blobs.lock().put(id, blob);
            }
        }
        Ok(lengths)
    }

    pub(super) fn is_prefetched(&self, id: Id) -> bool {
        self.prefetched_blobs.lock().contains(&id)
    }

    fn read_layout(&self, requester: Requester, content: Reference) -> io::Result<Layout> {
        if let Some(layout) = self.layouts.lock().get(&content.id) {
            return Ok(Arc::clone(layout));
        }
        let bytes = self.send_request(requester, &ContentRequest::Artifact(content))?;
        let chunk_list = ChunkList::parse(bytes).map_err(io::Error::other)?;
        let chunks: Vec<_> = chunk_list.chunk_ids().map(Reference::blob).collect();
        let mut layout = Vec::new();
        let mut end = 0;
        for (chunk, size) in chunks.iter().zip(self.read_sizes(requester, &chunks)?) {
            end += size;
            layout.push((chunk.id, end));
        }
        let layout = Layout::from(layout);
        self.layouts.lock().put(content.id, Arc::clone(&layout));
        Ok(layout)
    }

    fn send_request<T: DeserializeOwned>(
        &self,
        requester: Requester,
        request: &ContentRequest,
    ) -> io::Result<T> {
        let start_time = Instant::now();
        // A killed daemon cannot close its socket while one of its own threads waits for the mount.
        let should_stop = || start_time.elapsed() > TIMEOUT || requester.is_being_killed();
        loop {
            let error = match self.exchange_messages(request, should_stop) {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(ContentError {
                    message,
                    is_being_repaired: true,
                })) => io::Error::other(message),
                Ok(Err(ContentError { message, .. })) => return Err(io::Error::other(message)),
                Err(error) => {
                    if start_time.elapsed() > DAEMON_START_DELAY {
                        self.request_daemon();
                    }
                    io::Error::other(format!("the leaf's daemon does not answer: {error}"))
                }
            };
            if should_stop() {
                return Err(error);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn exchange_messages<T: DeserializeOwned>(
        &self,
        request: &ContentRequest,
        should_stop: impl Fn() -> bool,
    ) -> io::Result<T> {
        let idle_channel = self.idle_channels.lock().pop();
        let mut channel = match idle_channel {
            Some(channel) if channel.send_message(request).is_ok() => channel,
            _ => {
                let path = get_descriptor_path(&self.leaf_directory).join(CONTENT_SOCKET);
                let channel = Channel::new(connect_unix_socket(&path)?);
                channel
                    .stream()
                    .set_read_timeout(Some(DAEMON_START_INTERVAL))?;
                channel.send_message(request)?;
                channel
            }
        };
        let interval = Timespec::try_from(POLL_INTERVAL).expect("the interval is small");
        while poll(
            &mut [PollFd::new(channel.stream(), PollFlags::IN)],
            Some(&interval),
        )? == 0
        {
            if should_stop() {
                return Err(ErrorKind::TimedOut.into());
            }
        }
        let reply = channel.receive_message()?;
        self.idle_channels.lock().push(channel);
        Ok(reply)
    }

    fn request_daemon(&self) {
        let mut last_time = self.last_daemon_start_time.lock();
        if last_time.is_none_or(|time| time.elapsed() > DAEMON_START_INTERVAL) {
            *last_time = Some(Instant::now());
            if let Ok(mut path) = fs::read_link(get_descriptor_path(&self.leaf_directory)) {
                path.pop();
                (self.start_daemon)(&path);
            }
        }
    }
}
