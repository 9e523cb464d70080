//! Verifies one record at a time, and decides which ones need a local copy to keep their chain short.

use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::{HashMap, HashSet};
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, Encoding, Id, Kind, Record, Reference};

use super::BlobSender;
use crate::chain::{Reconstruction, compose_chain, reconstruct_artifact};
use crate::{Presence, Store, StoreError};

/// The most bytes of local copies for one batch. Past it, a chain stays too long until its next delta arrives.
const MAX_LOCAL_COPY_BYTES: usize = 128 << 20;
/// A chain's deltas are this many times smaller than the content: about half the size of a whole record. Until then,
/// versions keep sharing one cached root (journal/design/leaf-feed-cost.md).
const MIN_COMPOSED_DELTA_RATIO: usize = 8;
/// A chain's deltas may have this many bytes, however small its content is.
const MIN_CHAIN_BYTES: usize = 2048;
/// About how many times smaller than its content a whole record of source text is.
const COMPRESSION_RATIO: usize = 4;

/// What happens to a record that gets a local copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyPolicy {
    /// It is stored too, because its batch is forwarded.
    Add,
    /// It is dropped.
    Replace,
}

/// Composes the newest of `links` into one delta, so that the chain is within the limit. An older link joins them
/// while it is no larger than they are, so an edit is rewritten only a few times, as in a binomial counter.
/// The delta's base satisfies `is_usable_base`.
fn compose_newest_links(links: &[Record], is_usable_base: impl Fn(Id) -> bool) -> Option<Record> {
    let (_, deltas) = links.split_last()?;
    let count_bytes = |deltas: &[Record]| {
        deltas
            .iter()
            .map(|delta| delta.payload.len())
            .sum::<usize>()
    };
    let mut count = (deltas.len() + 1).checked_sub(MAX_DELTA_CHAIN_LENGTH)?;
    while !is_usable_base(links.get(count)?.id)
        || count < deltas.len() && deltas[count].payload.len() <= count_bytes(&deltas[..count])
    {
        count += 1;
    }
    let record = compose_chain(&links[..=count])?;
    let content_bytes = record.content_length as usize;
    let max_chain_bytes = MIN_CHAIN_BYTES.max(content_bytes / MIN_COMPOSED_DELTA_RATIO);
    let is_small = record.payload.len() < content_bytes / COMPRESSION_RATIO
        && record.payload.len() + count_bytes(&deltas[count..]) < max_chain_bytes;
    is_small.then_some(record)
}

/// What the verification of a record adds to [`super::VerifiedRecords`].
#[derive(Default)]
pub(super) struct VerifiedRecord {
    /// The decoded artifact, unless it is a blob that has no subscriber.
    pub artifact: Option<Artifact>,
    pub local_copy: Option<Record>,
    /// Whether the base came from an earlier body, which may never be appended.
    pub has_cross_batch_base: bool,
}

/// Verifies, in order, records that may be bases of each other.
pub(super) struct RecordVerifier<'a> {
    store: &'a Store,
    base_ids: &'a HashSet<Id>,
    policy: CopyPolicy,
    blob_sender: Option<&'a BlobSender>,
    /// The bases of the last delta. The next is often another version of the same file.
    last_bases: Vec<Record>,
    /// The verified records of `base_ids` that the index will use, each with the index of its body.
    earlier_records: HashMap<Id, (Record, usize)>,
}

impl<'a> RecordVerifier<'a> {
    pub(super) fn new(
        store: &'a Store,
        base_ids: &'a HashSet<Id>,
        policy: CopyPolicy,
        blob_sender: Option<&'a BlobSender>,
    ) -> Self {
        Self {
            store,
            base_ids,
            policy,
            blob_sender,
            last_bases: Vec::new(),
            earlier_records: HashMap::default(),
        }
    }

    /// `copied_bytes` counts the local copies for the body at `body_index`.
    pub(super) fn verify_record(
        &mut self,
        record: &Record,
        body_index: usize,
        copied_bytes: &AtomicUsize,
    ) -> Result<VerifiedRecord, StoreError> {
        let Some(base_id) = record.base() else {
            // Hashing a raw blob costs no more than reading the stored one.
            let is_skipped = record.kind == Kind::Blob
                && record.encoding == Encoding::Zstd
                && self.is_stored(record, self.store.get_presence(record.reference())?);
            let artifact = (!is_skipped).then(|| record.decode(&[])).transpose()?;
            if let Some(Artifact::Blob { id, content }) = &artifact
                && self.base_ids.contains(id)
            {
                self.store.shared.base_cache.insert(record, content.clone());
            }
            self.add_earlier_record(record, body_index);
            return Ok(VerifiedRecord {
                artifact: artifact.filter(|artifact| self.is_needed(artifact)),
                ..Default::default()
            });
        };
        let presence = self.store.get_presence(record.reference())?;
        if self.is_stored(record, presence)
            && self.store.get_presence(Reference::blob(base_id))? != Presence::Absent
        {
            return Ok(VerifiedRecord::default());
        }
        let has_cross_batch_base = self
            .earlier_records
            .get(&base_id)
            .is_some_and(|&(_, index)| index < body_index);
        // The hash of the result covers the whole chain, so the base needs no hash of its own.
        let reconstruction = match self.reconstruct(record.clone()) {
            Err(StoreError::Damaged(_)) => return Err(self.explain_failure(record, base_id)),
            result => result?,
        };
        self.last_bases.clear();
        self.last_bases
            .extend_from_slice(&reconstruction.links[1..]);
        let artifact =
            (self.is_needed(&reconstruction.artifact)).then(|| reconstruction.artifact.clone());
        // The index ignores a delta for an artifact that it has.
        let is_new = presence == Presence::Absent && !self.earlier_records.contains_key(&record.id);
        let needs_copy = presence == Presence::Damaged
            || (is_new && reconstruction.depth > MAX_DELTA_CHAIN_LENGTH);
        let local_copy = (needs_copy
            && copied_bytes.load(Ordering::Relaxed) < MAX_LOCAL_COPY_BYTES)
            .then(|| self.create_local_copy(reconstruction, is_new));
        if let Some(copy) = &local_copy {
            copied_bytes.fetch_add(copy.get_encoded_length(), Ordering::Relaxed);
            self.add_earlier_record(copy, body_index);
        } else if is_new {
            self.add_earlier_record(record, body_index);
        }
        Ok(VerifiedRecord {
            artifact,
            local_copy,
            has_cross_batch_base,
        })
    }

    /// Whether the decoded `artifact` is kept after its verification.
    fn is_needed(&self, artifact: &Artifact) -> bool {
        match artifact {
            Artifact::Blob { id, .. } => self
                .blob_sender
                .is_some_and(|sender| sender.is_selected(*id)),
            _ => true,
        }
    }

    /// Whether the store holds these very bytes, which it has therefore verified. Any other record of a stored blob is
    /// verified, because it will be forwarded.
    fn is_stored(&self, record: &Record, presence: Presence) -> bool {
        matches!(presence, Presence::Staged | Presence::Durable)
            && self
                .store
                .load_record(record.reference())
                .is_ok_and(|stored| stored.as_ref() == Some(record))
    }

    /// An added copy is staged before its batch, so it can be a delta only on a stored blob. Only a whole record repairs one.
    fn create_local_copy(&self, reconstruction: Reconstruction, is_new: bool) -> Record {
        let is_usable_base =
            |id| self.policy == CopyPolicy::Replace || !self.earlier_records.contains_key(&id);
        is_new
            .then(|| compose_newest_links(&reconstruction.links, is_usable_base))
            .flatten()
            .unwrap_or_else(|| Record::from_artifact(&reconstruction.artifact))
    }

    fn add_earlier_record(&mut self, record: &Record, body_index: usize) {
        if record.kind == Kind::Blob && self.base_ids.contains(&record.id) {
            self.earlier_records
                .insert(record.id, (record.clone(), body_index));
        }
    }

    fn load_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        let earlier = self
            .earlier_records
            .get(&reference.id)
            .map(|(record, _)| record);
        match earlier.or_else(|| self.last_bases.iter().find(|base| base.id == reference.id)) {
            Some(record) => Ok(Some(record.clone())),
            None => self.store.load_record(reference),
        }
    }

    fn reconstruct(&self, record: Record) -> Result<Reconstruction, StoreError> {
        reconstruct_artifact(record, Some(&self.store.shared.base_cache), |base| {
            self.load_record(base)
        })
    }

    /// Tells an invalid `delta` from a base that is absent or damaged here.
    fn explain_failure(&self, delta: &Record, base_id: Id) -> StoreError {
        let base = self.load_record(Reference::blob(base_id));
        match base.and_then(|base| self.reconstruct(base.ok_or(StoreError::MissingBase(base_id))?))
        {
            // The delta is valid if its base arrived or was repaired since the failure, and the caller tries again.
            Ok(base) => delta
                .decode(base.artifact.content())
                .map_or_else(Into::into, |_| StoreError::MissingBase(base_id)),
            Err(StoreError::Damaged(damaged_link)) => {
                // This read records the damage, so that it is repaired.
                let _ = self.store.read_artifact(damaged_link);
                StoreError::MissingBase(base_id)
            }
            Err(error) => error,
        }
    }
}
