//! Storing a stream's blobs as deltas.
//!
//! A stream gives a blob before the commit that gives its path, so a blob waits in memory until then.

use std::collections::{HashMap, HashSet};
use std::io::Read;

use bytes::Bytes;
use lru::LruCache;
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_history::{CredentialCheckingReader, RecordSink};

use crate::lfs::{LfsStore, Pointer, is_pointer};
use crate::{Bridge, Result};

/// Past this, the oldest waiting blob is stored whole.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// Past this, the least recently changed path forgets its content, and its next version is stored whole.
const MAX_BASE_BYTES: usize = 256 << 20;
/// The limits of a batch, for which the repository is asked once which blobs it has.
const MAX_BATCH_BLOB_COUNT: usize = 512;
const MAX_BATCH_BYTES: usize = 8 << 20;

struct BatchedBlob {
    id: Id,
    content: Bytes,
    base: Option<(Id, Bytes)>,
}

pub(super) struct BlobWriter<'a> {
    bridge: Bridge<'a>,
    sink: &'a dyn RecordSink,
    waiting_blobs: LruCache<Id, Bytes>,
    waiting_bytes: usize,
    /// The last stored blob of each path.
    bases: LruCache<Vec<u8>, (Id, Bytes)>,
    base_bytes: usize,
    written_ids: HashSet<Id>,
    /// In order, so that a delta follows its base.
    batch: Vec<BatchedBlob>,
    batch_bytes: usize,
    lfs_store: Option<&'a LfsStore>,
    /// The object of each blob that is a Git LFS pointer.
    lfs_objects: HashMap<Id, LfsObject>,
    /// The stored commits that the stream continues, if new credentials are refused.
    checked_parents: Option<Vec<Id>>,
}

/// The content that a Git LFS pointer names.
#[derive(Clone, Copy)]
pub(super) enum LfsObject {
    Stored(Reference),
    Absent,
    /// The pointer does not follow from its content alone, so an export could not write it again.
    Irregular,
}

impl<'a> BlobWriter<'a> {
    pub(super) fn new(
        bridge: Bridge<'a>,
        sink: &'a dyn RecordSink,
        lfs_store: Option<&'a LfsStore>,
        checked_parents: Option<Vec<Id>>,
    ) -> Self {
        Self {
            bridge,
            sink,
            waiting_blobs: LruCache::unbounded(),
            waiting_bytes: 0,
            bases: LruCache::unbounded(),
            base_bytes: 0,
            written_ids: HashSet::new(),
            batch: Vec::new(),
            batch_bytes: 0,
            lfs_store,
            lfs_objects: HashMap::new(),
            checked_parents,
        }
    }

    /// Reads a file of `length` bytes. It is batched at the latest when [`BlobWriter::assign_path`] names it.
    pub(super) fn read_file(&mut self, source: &mut dyn Read, length: u64) -> Result<Reference> {
        if length > MAX_BLOB_BYTES as u64 {
            let history = self.bridge.history;
            return Ok(if self.checked_parents.is_some() {
                history.write_file(CredentialCheckingReader::new(source), None, self.sink)?
            } else {
                history.write_file(source, None, self.sink)?
            });
        }
        let mut content = vec![0; length as usize];
        source.read_exact(&mut content)?;
        let id = Id::compute(Kind::Blob, &content);
        if is_pointer(&content) && !self.lfs_objects.contains_key(&id) {
            let object = self.import_lfs_object(&content)?;
            self.lfs_objects.insert(id, object);
        }
        if self.waiting_blobs.put(id, content.into()).is_none() {
            self.waiting_bytes += length as usize;
        }
        while self.waiting_bytes > MAX_WAITING_BYTES
            && let Some((id, content)) = self.waiting_blobs.pop_lru()
        {
            self.write_blob(b"", id, content, None)?;
        }
        Ok(Reference::blob(id))
    }

    fn import_lfs_object(&self, pointer_text: &[u8]) -> Result<LfsObject> {
        let Some(pointer) = Pointer::parse(pointer_text) else {
            return Ok(LfsObject::Irregular);
        };
        let Some(store) = self.lfs_store else {
            return Ok(LfsObject::Absent);
        };
        let content = match store.import_object(&pointer, self.bridge.history, self.sink)? {
            None => self.bridge.find_lfs_upload(&pointer)?,
            content => content,
        };
        Ok(content.map_or(LfsObject::Absent, LfsObject::Stored))
    }

    /// Returns the object of `content`, if that is a Git LFS pointer.
    pub(super) fn find_lfs_object(&self, content: Reference) -> Option<LfsObject> {
        self.lfs_objects.get(&content.id).copied()
    }

    pub(super) fn assign_path(&mut self, content: Reference, path: &[u8]) -> Result<()> {
        if let Some(parents) = &self.checked_parents {
            self.bridge.history.check_path_credentials(path, parents)?;
        }
        let Some(bytes) = self.waiting_blobs.pop(&content.id) else {
            return Ok(());
        };
        self.base_bytes += bytes.len();
        let base = self.bases.put(path.to_vec(), (content.id, bytes.clone()));
        self.base_bytes -= base.as_ref().map_or(0, |(_, base)| base.len());
        while self.base_bytes > MAX_BASE_BYTES
            && let Some((_, (_, evicted))) = self.bases.pop_lru()
        {
            self.base_bytes -= evicted.len();
        }
        self.write_blob(path, content.id, bytes, base)
    }

    /// `path` is empty if it is unknown.
    fn write_blob(
        &mut self,
        path: &[u8],
        id: Id,
        content: Bytes,
        base: Option<(Id, Bytes)>,
    ) -> Result<()> {
        self.waiting_bytes -= content.len();
        if !self.written_ids.insert(id) {
            return Ok(());
        }
        if let Some(parents) = &self.checked_parents {
            let history = self.bridge.history;
            history.check_content_credentials(path, &content, Reference::blob(id), parents)?;
        }
        self.batch_bytes += content.len();
        self.batch.push(BatchedBlob { id, content, base });
        if self.batch.len() >= MAX_BATCH_BLOB_COUNT || self.batch_bytes >= MAX_BATCH_BYTES {
            self.write_batch()?;
        }
        Ok(())
    }

    /// Sends the batched blobs that the repository lacks to the sink. Call it at the end of the stream too.
    pub(super) fn write_batch(&mut self) -> Result<()> {
        let ids: Vec<Id> = self.batch.iter().map(|blob| blob.id).collect();
        let presences = self.bridge.history.repository().contains_blobs(&ids)?;
        assert_eq!(presences.len(), ids.len());
        self.batch_bytes = 0;
        for (BatchedBlob { id, content, base }, is_stored) in self.batch.drain(..).zip(presences) {
            if is_stored {
                continue;
            }
            let artifact = Artifact::Blob { id, content };
            self.sink.write_record(match base {
                Some((base_id, base)) => Record::from_artifact_with_base(&artifact, base_id, &base),
                None => Record::from_artifact(&artifact),
            })?;
        }
        Ok(())
    }
}
