//! Choosing the records of a reply, given what the leaf has.
//!
//! Blobs are forwarded as they are stored, without being decompressed or hashed. The leaf checks them,
//! and after a failure fetches by id, which finds the damage here.

use std::collections::HashSet;

use weir_format::delta::compose_deltas;
use weir_format::limits::{MAX_BASELINE_CHAIN_LENGTH, MAX_DECODED_BATCH_BYTES};
use weir_format::{Encoding, Id, Kind, Manifest, Record, Reference};
use weir_protocol::ManifestPatch;
use weir_store::{Store, StoreError};

use super::cache::SharedCache;

/// A leaf that follows a branch fetches each of its baselines of more entries than this. So one that is
/// older than what the leaf shows is sent only on request.
const MAX_SKIPPED_BASELINE_ENTRY_COUNT: usize = 256;
/// A smaller manifest costs less to send than its bases cost the leaf to read.
const MIN_PATCHED_BYTES: usize = 16 << 10;
/// Only damage makes a stored chain longer.
const MAX_CHAIN_LENGTH: usize = 16;
/// The content that the records of one reply may decode to, which bounds the leaf's time to verify it.
const MAX_CONTENT_BYTES: usize = 16 << 20;
const _: () = assert!(MAX_CONTENT_BYTES <= MAX_DECODED_BATCH_BYTES);

/// What is read or encoded once for all leaves.
pub(super) struct Caches {
    manifests: SharedCache<Id, VisibleManifest>,
    /// By blob and base.
    deltas: SharedCache<(Id, Id), Record>,
    /// By manifest and bases.
    patches: SharedCache<(Id, Vec<Id>), ManifestPatch>,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            manifests: SharedCache::new(64 << 20),
            deltas: SharedCache::new(32 << 20),
            patches: SharedCache::new(8 << 20),
        }
    }
}

#[derive(Clone)]
struct VisibleManifest {
    manifest: Manifest,
    record: Record,
    ordinal: u64,
}

/// The reply to one fetch.
pub(super) struct ReplyEncoder<'a> {
    store: &'a Store,
    caches: &'a Caches,
    /// The manifests that the leaf has, each before its baseline.
    known: Vec<VisibleManifest>,
    pub records: Vec<Record>,
    pub patches: Vec<ManifestPatch>,
    /// The greatest ordinal of the manifests in the reply.
    pub last_ordinal: u64,
    added: HashSet<Reference>,
    remaining_bytes: usize,
    remaining_content_bytes: usize,
}

/// A damaged artifact counts as not found, so that the leaf asks another hub.
fn skip_damage<T>(result: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result,
    }
}

/// Returns the first of `deltas`, each of which is on the next, as one delta on `base`.
fn compose_chain(deltas: &[Record], base: &Record) -> Option<Record> {
    let payloads = deltas
        .iter()
        .rev()
        .map(|delta| (&delta.payload[..], delta.content_length as usize));
    let payload = compose_deltas(base.content_length as usize, payloads)?.into();
    Some(Record {
        encoding: Encoding::Delta { base: base.id },
        payload,
        ..*deltas.first()?
    })
}

impl<'a> ReplyEncoder<'a> {
    /// Those of `known_ids` that are not visible here are ignored.
    pub(super) fn new(
        store: &'a Store,
        caches: &'a Caches,
        known_ids: &[Id],
        budget_bytes: usize,
    ) -> Result<Self, StoreError> {
        let mut encoder = Self {
            store,
            caches,
            known: Vec::new(),
            records: Vec::new(),
            patches: Vec::new(),
            last_ordinal: 0,
            added: HashSet::new(),
            remaining_bytes: budget_bytes,
            remaining_content_bytes: MAX_CONTENT_BYTES,
        };
        for &id in known_ids {
            let chain = encoder.load_unknown_chain(id, |_| true)?;
            encoder.known.extend(chain);
        }
        Ok(encoder)
    }

    fn load_manifest(&self, id: Id) -> Result<Option<VisibleManifest>, StoreError> {
        if let Some(cached) = self.caches.manifests.get(&id) {
            return Ok(Some(cached));
        }
        let Some(info) = self.store.get_manifest_info(id)? else {
            return Ok(None);
        };
        let Some(record) = skip_damage(self.store.read_whole_record(Reference::manifest(id)))?
        else {
            return Ok(None);
        };
        let manifest = Manifest::parse(record.decode_unverified(&[])?)?;
        let size_bytes = 2 * manifest.bytes().len() + record.payload.len();
        let loaded = VisibleManifest {
            manifest,
            record,
            ordinal: info.ordinal,
        };
        self.caches.manifests.insert(id, loaded.clone(), size_bytes);
        Ok(Some(loaded))
    }

    /// Returns `id` and its baselines, until one is known or fails `should_include`.
    fn load_unknown_chain(
        &self,
        id: Id,
        should_include: impl Fn(&VisibleManifest) -> bool,
    ) -> Result<Vec<VisibleManifest>, StoreError> {
        let (mut chain, mut next_id) = (Vec::new(), Some(id));
        while let Some(id) = next_id
            && chain.len() <= MAX_BASELINE_CHAIN_LENGTH
            && self.known.iter().all(|known| known.manifest.id() != id)
            && let Some(link) = self.load_manifest(id)?
            && should_include(&link)
        {
            next_id = link.manifest.header().baseline;
            chain.push(link);
        }
        Ok(chain)
    }

    /// Returns the blobs that the known manifests have at `path`, newest first.
    fn list_known_versions(&self, path: &[u8]) -> impl Iterator<Item = Id> {
        let files = self
            .known
            .iter()
            .filter_map(move |known| known.manifest.find_entry(path)?.file);
        files
            .filter(|file| file.content.kind == Kind::Blob)
            .map(|file| file.content.id)
    }

    /// Returns whether an addition fits the reply, and counts it if so. The first always fits.
    fn reserve_space(&mut self, encoded_bytes: usize, content_bytes: usize) -> bool {
        let is_first = self.records.is_empty() && self.patches.is_empty();
        if !is_first
            && (encoded_bytes > self.remaining_bytes
                || content_bytes > self.remaining_content_bytes)
        {
            return false;
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(encoded_bytes);
        self.remaining_content_bytes = self.remaining_content_bytes.saturating_sub(content_bytes);
        true
    }

    /// Adds `records` unless the reply is full, and returns whether it did.
    fn add_records(&mut self, mut records: Vec<Record>) -> bool {
        records.retain(|record| !self.added.contains(&record.reference()));
        let encoded_bytes: usize = records.iter().map(Record::get_encoded_length).sum();
        let content_bytes: usize = records
            .iter()
            .map(|record| record.content_length as usize)
            .sum();
        if !self.reserve_space(encoded_bytes, content_bytes) {
            return false;
        }
        self.added.extend(records.iter().map(Record::reference));
        self.records.extend(records);
        true
    }

    fn add_manifest_record(&mut self, link: &VisibleManifest) -> bool {
        self.last_ordinal = self.last_ordinal.max(link.ordinal);
        self.add_records(vec![link.record.clone()])
    }

    /// Returns `link` as a patch on the known manifests that it replaces, if that halves its size.
    fn encode_patch(&self, link: &VisibleManifest) -> Option<ManifestPatch> {
        if link.record.payload.len() < MIN_PATCHED_BYTES {
            return None;
        }
        // The leaf must read each base, so one that is much larger than `link` is not worth it.
        let is_replaced = |known: &&Manifest| {
            Some(known.id()) != link.manifest.header().baseline
                && known.entry_count() <= 2 * link.manifest.entry_count()
        };
        let known = self.known.iter().map(|known| &known.manifest);
        let bases: Vec<_> = known
            .filter(is_replaced)
            .take(ManifestPatch::MAX_BASE_COUNT)
            .cloned()
            .collect();
        if bases.iter().map(Manifest::entry_count).sum::<usize>() < link.manifest.entry_count() / 2
        {
            return None;
        }
        let key = (link.manifest.id(), bases.iter().map(Manifest::id).collect());
        let patch = self.caches.patches.get(&key).unwrap_or_else(|| {
            let patch = ManifestPatch::new(&link.manifest, &bases);
            self.caches
                .patches
                .insert(key, patch.clone(), patch.delta.len());
            patch
        });
        (patch.delta.len() <= link.record.payload.len() / 2).then_some(patch)
    }

    /// Adds `link` in its smaller form. Returns false if the reply is full.
    fn add_link(&mut self, link: &VisibleManifest) -> bool {
        let Some(patch) = self.encode_patch(link) else {
            return self.add_manifest_record(link);
        };
        if !self.reserve_space(patch.delta.len(), patch.length) {
            return false;
        }
        self.last_ordinal = self.last_ordinal.max(link.ordinal);
        self.patches.push(patch);
        true
    }

    /// Adds the manifest `id`, and what fits of the baselines and blobs that the known manifests lack.
    pub(super) fn add_closure(&mut self, id: Id) -> Result<(), StoreError> {
        let Some(target) = self.load_manifest(id)? else {
            return Ok(());
        };
        let known_ordinal = self.known.iter().map(|known| known.ordinal).max();
        let is_probably_absent = |link: &VisibleManifest| {
            Some(link.ordinal) > known_ordinal
                || link.manifest.entry_count() <= MAX_SKIPPED_BASELINE_ENTRY_COUNT
        };
        let baselines = match target.manifest.header().baseline {
            Some(baseline) => self.load_unknown_chain(baseline, is_probably_absent)?,
            None => Vec::new(),
        };
        // Manifests come first: with them, the leaf can request all the rest at once.
        let chain: Vec<_> = [target]
            .into_iter()
            .chain(baselines)
            .take_while(|link| self.add_link(link))
            .collect();
        for entry in chain.iter().flat_map(|link| link.manifest.entries()) {
            if let Some(file) = entry.file
                && file.content.kind == Kind::Blob
                && !self
                    .list_known_versions(entry.path)
                    .any(|id| id == file.content.id)
                && !self.add_file(file.content, entry.path)?
            {
                break;
            }
        }
        Ok(())
    }

    /// Adds the artifact if it is found. Returns false if the reply is full.
    pub(super) fn add_file(
        &mut self,
        reference: Reference,
        path: &[u8],
    ) -> Result<bool, StoreError> {
        let records = match reference.kind {
            _ if self.added.contains(&reference) => return Ok(true),
            Kind::Manifest => {
                return Ok(self
                    .load_manifest(reference.id)?
                    .is_none_or(|link| self.add_manifest_record(&link)));
            }
            Kind::Blob => self.encode_blob(reference.id, path)?,
            _ => Vec::from_iter(skip_damage(self.store.read_whole_record(reference))?),
        };
        Ok(self.add_records(records))
    }

    /// Returns a delta on the leaf's version of `path` or, without one, the blob's stored root and a delta on that.
    fn encode_blob(&self, id: Id, path: &[u8]) -> Result<Vec<Record>, StoreError> {
        if let Some(base_id) = self.list_known_versions(path).next()
            && base_id != id
            && let Some(delta) = skip_damage(self.encode_delta(id, base_id))?
        {
            return Ok(vec![delta]);
        }
        let Some(mut chain) = skip_damage(self.load_stored_chain(id, None))? else {
            return Ok(Vec::from_iter(skip_damage(
                self.store.read_whole_record(Reference::blob(id)),
            )?));
        };
        if let [deltas @ .., root] = &chain[..]
            && deltas.len() > 1
            && let Some(delta) = compose_chain(deltas, root)
        {
            return Ok(vec![root.clone(), delta]);
        }
        chain.reverse();
        Ok(chain)
    }

    /// Returns the stored records from `id` to a whole one, or to a delta on `end_id`.
    fn load_stored_chain(
        &self,
        id: Id,
        end_id: Option<Id>,
    ) -> Result<Option<Vec<Record>>, StoreError> {
        let (mut chain, mut reference) = (Vec::new(), Reference::blob(id));
        while chain.len() < MAX_CHAIN_LENGTH
            && !self.store.is_damaged(reference)
            && let Some(record) = self.store.load_record(reference)?
        {
            let base_id = record.base();
            chain.push(record);
            match base_id {
                Some(base_id) if Some(base_id) != end_id => reference = Reference::blob(base_id),
                _ => return Ok(Some(chain)),
            }
        }
        Ok(None)
    }

    fn encode_delta(&self, id: Id, base_id: Id) -> Result<Option<Record>, StoreError> {
        if let Some(cached) = self.caches.deltas.get(&(id, base_id)) {
            return Ok(Some(cached));
        }
        let record = match self.find_stored_delta(id, base_id)? {
            Some(record) => record,
            None => {
                let (Some(blob), Some(base)) = (
                    self.store.read_artifact(Reference::blob(id))?,
                    self.store.read_blob(base_id)?,
                ) else {
                    return Ok(None);
                };
                Record::from_artifact_with_base(&blob, base_id, &base)
            }
        };
        self.caches
            .deltas
            .insert((id, base_id), record.clone(), record.payload.len());
        Ok(Some(record))
    }

    /// Returns the stored delta on `base_id`, or the composition of the stored deltas that lead to it.
    fn find_stored_delta(&self, id: Id, base_id: Id) -> Result<Option<Record>, StoreError> {
        let chain = self
            .load_stored_chain(id, Some(base_id))?
            .unwrap_or_default();
        Ok(match &chain[..] {
            [delta] if delta.base() == Some(base_id) => Some(delta.clone()),
            [.., last] if last.base() == Some(base_id) => self
                .store
                .load_record(Reference::blob(base_id))?
                .and_then(|base| compose_chain(&chain, &base)),
            _ => None,
        })
    }
}
