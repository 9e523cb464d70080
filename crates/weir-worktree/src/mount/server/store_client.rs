//! Reads stored files from the process that owns the leaf, and has a daemon started if there is none.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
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
use super::scheduling::reset_scheduling;
use crate::mount::CONTENT_SOCKET;
use crate::mount::objects::SharedObjects;
use crate::mount::protocol::{BaseOffer, Channel, ContentError, ContentRequest};

/// A read fails with `EIO` after this long without an answer.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A new base reads the length of every file.
const BASE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A daemon is started only after this long, so that `daemon stop` sees the leaf's lock free.
const DAEMON_START_DELAY: Duration = Duration::from_millis(100);
const DAEMON_START_INTERVAL: Duration = Duration::from_secs(1);
/// Without objects: the kernel reads a large blob in several requests.
const CACHED_BLOB_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const CACHED_LAYOUT_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const MAX_LENGTHS_PER_REQUEST: usize = 4096;
/// For more lengths than this, one request is quicker than a `stat` of each object.
const MAX_EXAMINED_OBJECT_COUNT: usize = 64;

/// The blobs of a file, each with the offset at which it ends.
type Layout = Arc<[(Id, u64)]>;

pub(super) struct StoreClient {
    leaf_directory: File,
    start_daemon: Box<dyn Fn(&File) + Send + Sync>,
    last_daemon_start_time: Mutex<Option<Instant>>,
    idle_channels: Mutex<Vec<Channel>>,
    blobs: Mutex<LruCache<Id, Bytes>>,
    /// Those of the last process that answered, if it has any.
    objects: Mutex<Option<Arc<SharedObjects>>>,
    layouts: Mutex<LruCache<Id, Layout>>,
}

impl StoreClient {
    /// `start_daemon` gets `leaf_directory`, and must not block.
    pub(super) fn new(
        leaf_directory: File,
        start_daemon: impl Fn(&File) + Send + Sync + 'static,
    ) -> Self {
        Self {
            leaf_directory,
            start_daemon: Box::new(start_daemon),
            last_daemon_start_time: Mutex::default(),
            idle_channels: Mutex::default(),
            blobs: Mutex::new(LruCache::new(CACHED_BLOB_COUNT)),
            objects: Mutex::default(),
            layouts: Mutex::new(LruCache::new(CACHED_LAYOUT_COUNT)),
        }
    }

    /// Returns the length of each of `contents`.
    pub(super) fn read_sizes(
        &self,
        requester: Requester,
        contents: &[Reference],
    ) -> io::Result<Vec<u64>> {
        let blobs = contents.iter().filter(|content| content.kind == Kind::Blob);
        let ids: Vec<Id> = blobs.map(|content| content.id).collect();
        let mut lengths = self.read_lengths(requester, &ids)?.into_iter();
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

    fn read_lengths(&self, requester: Requester, ids: &[Id]) -> io::Result<Vec<u64>> {
        if ids.len() <= MAX_EXAMINED_OBJECT_COUNT
            && let Some(objects) = self.get_objects()
            && let Some(lengths) = ids.iter().map(|&id| objects.find_length(id)).collect()
        {
            return Ok(lengths);
        }
        let mut lengths = Vec::new();
        for ids in ids.chunks(MAX_LENGTHS_PER_REQUEST) {
            let request = ContentRequest::Lengths(ids.to_vec());
            lengths.extend(self.send_request::<Vec<u64>>(requester, &request)?);
        }
        Ok(lengths)
    }

    pub(super) fn get_objects(&self) -> Option<Arc<SharedObjects>> {
        self.objects.lock().clone()
    }

    /// Frees the memory of this process and the threads of the daemon that only running reads need.
    pub(super) fn release_resources(&self) {
        self.objects
            .lock()
            .take_if(|objects| objects.is_abandoned());
        self.idle_channels.lock().clear();
        self.blobs.lock().clear();
    }

    /// Returns up to `max_length` bytes of `content`, which has `size` of them, from `offset` to the end of the blob there.
    pub(super) fn read_from(
        &self,
        requester: Requester,
        content: Reference,
        size: u64,
        offset: u64,
        max_length: usize,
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
        if let Some(objects) = self.get_objects()
            && let Some(bytes) = objects.read_object(id, end - start, offset - start, max_length)
        {
            return Ok(bytes);
        }
        let cached_blob = self.blobs.lock().get(&id).cloned();
        let mut blob: Bytes = match cached_blob {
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
        let mut bytes = blob.split_off((offset - start) as usize);
        bytes.truncate(max_length);
        Ok(bytes)
    }

    /// Returns the lengths of the blobs `ids`, and makes objects of the first and the small ones. It asks once, and starts no daemon.
    pub(super) fn decode_blobs(&self, requester: Requester, ids: &[Id]) -> io::Result<Vec<u64>> {
        let deadline = Instant::now() + DAEMON_START_INTERVAL;
        let should_stop = || Instant::now() > deadline || requester.is_being_killed();
        let request = ContentRequest::DecodeBlobs(ids.to_vec());
        let reply: Result<_, ContentError> = self.exchange_messages(&request, should_stop)?;
        reply.map_err(|error| io::Error::other(error.message))
    }

    /// Returns the two files of a base near the manifest `id`.
    pub(super) fn request_base(&self, id: Id) -> io::Result<([OwnedFd; 2], BaseOffer)> {
        let mut channel = self.connect()?;
        channel.stream().set_read_timeout(Some(BASE_TIMEOUT))?;
        channel.send_message(&ContentRequest::Base(id))?;
        Ok((channel.receive_descriptors()?, channel.receive_message()?))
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
                    let message = format!("the leaf's daemon does not answer: {error}");
                    io::Error::new(ErrorKind::TimedOut, message)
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
                if self
                    .get_objects()
                    .is_none_or(|objects| objects.is_abandoned())
                {
                    let channel = self.connect()?;
                    channel.send_message(&ContentRequest::OpenObjects)?;
                    let descriptors = match channel.receive_descriptors() {
                        Err(error) if error.kind() == ErrorKind::Unsupported => None,
                        result => Some(result?),
                    };
                    *self.objects.lock() = descriptors.map(SharedObjects::new).map(Arc::new);
                }
                let channel = self.connect()?;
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

    fn connect(&self) -> io::Result<Channel> {
        let path = get_descriptor_path(&self.leaf_directory).join(CONTENT_SOCKET);
        let stream = connect_unix_socket(&path)?;
        stream.set_read_timeout(Some(DAEMON_START_INTERVAL))?;
        Ok(Channel::new(stream))
    }

    fn request_daemon(&self) {
        let mut last_time = self.last_daemon_start_time.lock();
        if last_time.is_none_or(|time| time.elapsed() > DAEMON_START_INTERVAL) {
            *last_time = Some(Instant::now());
            // This thread may be pinned for a search.
            reset_scheduling(rustix::thread::gettid());
            (self.start_daemon)(&self.leaf_directory);
        }
    }
}
