//! Choosing the records of a reply, given what the leaf has.

use std::sync::atomic::Ordering;

use foldhash::HashSet;
use weir_format::limits::MAX_DECODED_BATCH_BYTES;
use weir_format::{Id, Kind, Manifest, Record, Reference};
use weir_protocol::{DeltaFetch, ManifestPatch};
use weir_store::{Store, StoreError};

use super::blobs::{BlobEncoder, skip_damage};
use super::cache::Caches;
use super::jumps::JumpEncoder;
use super::known::{KnownManifests, VisibleManifest};
use crate::Tuning;

/// The content that the records of one reply may decode to, which bounds the leaf's time to verify it.
const MAX_CONTENT_BYTES: usize = 16 << 20;
const _: () = assert!(MAX_CONTENT_BYTES <= MAX_DECODED_BATCH_BYTES);

/// The manifests of a jump have this many times [`Tuning::min_jump_file_count`] entries.
const MIN_JUMP_REQUEST_COUNT: usize = 16;

/// The reply to one fetch.
pub(super) struct ReplyEncoder<'a> {
    store: &'a Store,
    caches: &'a Caches,
    tuning: &'a Tuning,
    known: KnownManifests<'a>,
    /// The concatenated records.
    pub records: Vec<u8>,
    pub patches: Vec<ManifestPatch>,
    /// The greatest ordinal of the manifests in the reply.
    pub last_ordinal: u64,
    added: HashSet<Reference>,
    remaining_bytes: usize,
    remaining_content_bytes: usize,
}

impl<'a> ReplyEncoder<'a> {
    pub(super) fn new(
        store: &'a Store,
        caches: &'a Caches,
        fetch: &DeltaFetch,
        tuning: &'a Tuning,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            store,
            caches,
            tuning,
            known: KnownManifests::load(store, caches, fetch)?,
            records: Vec::new(),
            patches: Vec::new(),
            last_ordinal: 0,
            added: HashSet::default(),
            remaining_bytes: tuning.bulk_threshold_bytes,
            remaining_content_bytes: MAX_CONTENT_BYTES,
        })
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
    fn add_records<'b>(&mut self, records: impl IntoIterator<Item = &'b Record>) -> bool {
        let is_new = |record: &&Record| !self.added.contains(&record.reference());
        let records = Vec::from_iter(records.into_iter().filter(is_new));
        let encoded_bytes = records.iter().map(|record| record.get_encoded_length());
        let content_bytes = records.iter().map(|record| record.content_length as usize);
        if !self.reserve_space(encoded_bytes.sum(), content_bytes.sum()) {
            return false;
        }
        for record in records {
            self.added.insert(record.reference());
            record.write_to(&mut self.records);
        }
        true
    }

    fn add_manifest_record(&mut self, link: &VisibleManifest) -> bool {
        self.last_ordinal = self.last_ordinal.max(link.ordinal);
        self.add_records([&link.record])
    }

    /// Returns `link` as a patch on the known manifests that it replaces, if that halves its size.
    fn encode_patch(&self, link: &VisibleManifest) -> Option<ManifestPatch> {
        if link.record.payload.len() < self.tuning.min_patched_bytes {
            return None;
        }
        // The leaf must read each base, so one that is much larger than `link` is not worth it.
        let is_replaced = |known: &&Manifest| {
            Some(known.id()) != link.manifest.header().baseline
                && known.entry_count() <= 2 * link.manifest.entry_count()
        };
        let known = self
            .known
            .get_nearest_links()
            .iter()
            .map(|known| &known.manifest);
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

    /// Whether one of the absent `links` is much newer or older than what the leaf has, as for a stale leaf or an old
    /// task. That alone makes no jump, since the leaf of a quiet branch is as many ordinals behind.
    fn is_distant(&self, links: &[VisibleManifest]) -> bool {
        self.known.find_last_ordinal().is_some_and(|ordinal| {
            (links.iter())
                .any(|link| link.ordinal.abs_diff(ordinal) >= self.tuning.min_jump_manifest_count)
        })
    }

    /// Adds the manifest `id`, and what fits of the baselines and blobs that the known manifests lack.
    pub(super) fn add_closure(&mut self, id: Id) -> Result<(), StoreError> {
        let nearest_links = self.known.get_nearest_links();
        let known_ordinal = nearest_links.iter().map(|known| known.ordinal).max();
        let links = self.known.load_absent_chain(id, |link| {
            link.manifest.id() == id
                || Some(link.ordinal) > known_ordinal
                || link.manifest.entry_count() <= self.tuning.max_skipped_baseline_entry_count
        })?;
        let entry_count: usize = links.iter().map(|link| link.manifest.entry_count()).sum();
        let (is_distant, min_file_count) =
            (self.is_distant(&links), self.tuning.min_jump_file_count);
        // Such a leaf requests its files itself, with the versions of each together, and no other could use its patches.
        if known_ordinal.is_none()
            || is_distant && entry_count >= MIN_JUMP_REQUEST_COUNT * min_file_count
        {
            links.iter().all(|link| self.add_manifest_record(link));
            return Ok(());
        }
        // Manifests come first: with them, the leaf can request all the rest at once.
        let chain = Vec::from_iter(links.into_iter().take_while(|link| self.add_link(link)));
        let blobs = self.known.list_absent_blobs(&chain);
        // It may have many of them, and no other leaf could use their deltas.
        if is_distant && blobs.len() >= min_file_count {
            return Ok(());
        }
        for (id, path) in blobs {
            if !self.add_file(Reference::blob(id), path)? {
                break;
            }
        }
        Ok(())
    }

    /// Adds those of `files` that are found until the reply is full, and returns how many were searched for.
    pub(super) fn add_files(
        &mut self,
        files: &[(Reference, Vec<u8>)],
    ) -> Result<usize, StoreError> {
        if files.len() >= self.tuning.min_jump_file_count {
            self.caches.has_served_bulk.store(true, Ordering::Relaxed);
            if !self.known.get_nearest_links().is_empty() {
                return self.add_jump_files(files);
            }
        }
        let mut count = 0;
        loop {
            if self.known.get_nearest_links().is_empty() {
                count += self.add_cloned_blobs(&files[count..]);
            }
            match files.get(count) {
                Some((reference, path)) if self.add_file(*reference, path)? => count += 1,
                _ => return Ok(count),
            }
        }
    }

    /// As [`Self::add_files`], without reading the content of any blob.
    fn add_jump_files(&mut self, files: &[(Reference, Vec<u8>)]) -> Result<usize, StoreError> {
        let bases = (self.known).find_bases(files.iter().map(|(_, path)| &path[..]));
        let mut encoder = JumpEncoder::new(BlobEncoder {
            store: self.store,
            caches: self.caches,
        });
        for (count, (reference, path)) in files.iter().enumerate() {
            let is_added = if reference.kind == Kind::Blob {
                self.add_records(&encoder.encode_blob(reference.id, bases[&path[..]])?)
            } else {
                self.add_file(*reference, path)?
            };
            if !is_added {
                return Ok(count);
            }
        }
        Ok(files.len())
    }

    /// Adds the first of `files` for as long as they are blobs that an earlier clone got, and returns their count.
    fn add_cloned_blobs(&mut self, files: &[(Reference, Vec<u8>)]) -> usize {
        let ids = files
            .iter()
            .map_while(|(file, _)| (file.kind == Kind::Blob).then_some(file.id));
        self.caches.cloned_blobs.read_with_roots(ids, |found| {
            let lengths = found
                .iter()
                .flatten()
                .flatten()
                .map(|record| record.get_encoded_length());
            self.records
                .reserve(self.remaining_bytes.min(lengths.sum()));
            self.added.reserve(2 * found.len());
            let added = found
                .into_iter()
                .take_while(|records| self.add_records(records.iter().copied().flatten()));
            added.count()
        })
    }

    /// Adds the artifact if it is found. Returns false if the reply is full.
    fn add_file(&mut self, reference: Reference, path: &[u8]) -> Result<bool, StoreError> {
        let records = match reference.kind {
            _ if self.added.contains(&reference) => return Ok(true),
            Kind::Manifest => {
                return Ok(self
                    .known
                    .load_manifest(reference.id)?
                    .is_none_or(|link| self.add_manifest_record(&link)));
            }
            Kind::Blob => {
                let encoder = BlobEncoder {
                    store: self.store,
                    caches: self.caches,
                };
                encoder.encode_blob(reference.id, self.known.find_base(path))?
            }
            _ => Vec::from_iter(skip_damage(self.store.read_whole_record(reference))?),
        };
        Ok(self.add_records(&records))
    }
}
