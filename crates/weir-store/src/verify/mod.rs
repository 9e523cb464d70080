//! Verification of arriving records (I1, I2). It runs on any thread, so the writer hashes nothing.

mod fetched;
mod outlining;
mod record;
mod schedule;
mod subscription;

use bytes::Bytes;
use foldhash::HashSet;
use weir_format::limits::MAX_DECODED_BATCH_BYTES;
use weir_format::{
    Artifact, FormatError, Id, Kind, Manifest, Record, Reference, encode_records, parse_records,
};

pub use self::fetched::UnresolvedEntries;
use self::record::{CopyPolicy, VerifiedRecord};
use self::schedule::Outcome;
pub(crate) use self::subscription::BlobSender;
pub use self::subscription::{BlobSubscription, FetchedBlob, SubscriptionOptions};
use crate::{Store, StoreError};

/// The records of a body, parsed and not yet verified.
#[derive(Debug)]
pub struct UnverifiedRecords {
    body: Bytes,
    records: Result<Vec<Record>, FormatError>,
}

impl UnverifiedRecords {
    /// Splits concatenated records. Verification reports a malformed `body`.
    pub fn parse(body: Bytes) -> Self {
        let records = parse_records(body.clone()).and_then(|records| {
            let decoded_sizes = records
                .iter()
                .filter(|record| record.kind != Kind::Blob)
                .map(|record| record.content_length);
            let decoded_bytes = decoded_sizes.map(u64::from).sum();
            FormatError::check_limit("decoded batch size", decoded_bytes, MAX_DECODED_BATCH_BYTES)?;
            Ok(records)
        });
        Self { body, records }
    }

    /// The records, or none if the body is malformed.
    pub fn records(&self) -> &[Record] {
        self.records.as_deref().unwrap_or_default()
    }
}

/// Records that were reconstructed and hash-checked: the only input that [`crate::StoreWriter::append`] takes.
#[derive(Clone, Debug, Default)]
pub struct VerifiedRecords {
    pub(crate) body: Bytes,
    pub(crate) records: Vec<Record>,
    pub(crate) artifacts: Vec<Artifact>,
    /// Another record for each delta that would make its chain too long here, or whose stored copy is damaged.
    pub(crate) local_copies: Vec<Record>,
    pub(crate) cross_batch_bases: Vec<Id>,
    /// Whether [`VerifiedRecords::retain`] has removed a record, which may be a base.
    pub(crate) has_removed_records: bool,
    pub(crate) unresolved_entries: UnresolvedEntries,
    /// The manifests' file contents that were not stored when they were verified. `None` rules out outlines.
    pub(crate) unresolved_contents: Option<Vec<Reference>>,
    /// The blobs that a [`BlobSubscription`] is to get.
    pub(crate) subscribed_blobs: Vec<FetchedBlob>,
}

impl VerifiedRecords {
    /// The concatenated records: the body of their batch.
    pub fn body(&self) -> &Bytes {
        &self.body
    }

    /// The records, in order.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The decoded manifests, chunk lists and admin artifacts among the records, in order.
    pub fn artifacts(&self) -> &[Artifact] {
        &self.artifacts
    }

    /// What [`Store::verify_fetched`] has found of the manifests' files.
    pub fn unresolved_entries(&self) -> &UnresolvedEntries {
        &self.unresolved_entries
    }

    /// The delta bases that came from earlier bodies of [`Store::verify_bodies`]. They must be appended first.
    pub fn cross_batch_bases(&self) -> &[Id] {
        &self.cross_batch_bases
    }

    /// Returns the size of [`VerifiedRecords::artifacts`]. Receivers refuse a batch past [`MAX_DECODED_BATCH_BYTES`].
    pub fn get_decoded_bytes(&self) -> usize {
        self.artifacts
            .iter()
            .map(|artifact| artifact.content().len())
            .sum()
    }

    fn list_manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.artifacts.iter().filter_map(|artifact| match artifact {
            Artifact::Manifest(manifest) => Some(manifest),
            _ => None,
        })
    }

    /// Returns the artifacts whose references the writer of `store` scans itself, or else the others.
    fn list_artifacts_by_scan(
        &self,
        store: &Store,
        is_inline: bool,
    ) -> impl Iterator<Item = &Artifact> {
        let records = self
            .records
            .iter()
            .filter(|record| record.kind != Kind::Blob);
        records
            .zip(&self.artifacts)
            .filter(move |(record, _)| {
                store.is_scanned_inline(record.get_encoded_length()) == is_inline
            })
            .map(|(_, artifact)| artifact)
    }

    /// Keeps the records for which `predicate` is true. The base of a kept delta must be kept or stored.
    pub fn retain(&mut self, predicate: impl FnMut(&Record) -> bool) {
        let old_count = self.records.len();
        self.records.retain(predicate);
        if self.records.len() < old_count {
            let kept: HashSet<Reference> = self.records.iter().map(Record::reference).collect();
            self.artifacts
                .retain(|artifact| kept.contains(&artifact.reference()));
            self.local_copies
                .retain(|record| kept.contains(&record.reference()));
            self.body = encode_records(&self.records);
            self.has_removed_records = true;
        }
    }

    /// Concatenates `parts`.
    pub fn concatenate(mut parts: Vec<Self>) -> Self {
        if parts.len() <= 1 {
            return parts.pop().unwrap_or_default();
        }
        let mut result = Self {
            records: Vec::with_capacity(parts.iter().map(|part| part.records.len()).sum()),
            artifacts: Vec::with_capacity(parts.iter().map(|part| part.artifacts.len()).sum()),
            unresolved_contents: (parts.iter_mut())
                .map(|part| part.unresolved_contents.take())
                .collect::<Option<Vec<_>>>()
                .map(|contents| contents.concat()),
            ..Self::default()
        };
        let mut body = Vec::with_capacity(parts.iter().map(|part| part.body.len()).sum());
        for part in parts {
            body.extend_from_slice(&part.body);
            result.records.extend(part.records);
            result.artifacts.extend(part.artifacts);
            result.local_copies.extend(part.local_copies);
            result.cross_batch_bases.extend(part.cross_batch_bases);
            result.has_removed_records |= part.has_removed_records;
        }
        Self {
            body: body.into(),
            ..result
        }
    }
}

impl Store {
    /// Decodes, reconstructs and hash-checks concatenated records. A delta's base is stored, staged or earlier in
    /// `body`. It uses several threads if the records decode to megabytes.
    pub fn verify_body(&self, body: Bytes) -> Result<VerifiedRecords, StoreError> {
        self.verify_parsed_body(UnverifiedRecords::parse(body))
    }

    /// Like [`Store::verify_body`], for a body that is parsed already.
    pub fn verify_parsed_body(
        &self,
        records: UnverifiedRecords,
    ) -> Result<VerifiedRecords, StoreError> {
        self.verify_bodies(vec![records])
            .pop()
            .expect("each body has a result")
    }

    /// Like [`Store::verify_body`], for records that are not yet concatenated.
    pub fn verify_records(&self, records: &[Record]) -> Result<VerifiedRecords, StoreError> {
        self.verify_body(encode_records(records))
    }

    /// Like [`Store::verify_body`] for each of `bodies`, except that a base may also be in an earlier one of them.
    pub fn verify_bodies(
        &self,
        bodies: Vec<UnverifiedRecords>,
    ) -> Vec<Result<VerifiedRecords, StoreError>> {
        let mut results = self.verify_with_policy(bodies, CopyPolicy::Add, None);
        for verified in results.iter_mut().flatten() {
            verified.unresolved_contents = self.find_unresolved_contents(verified);
            if verified.unresolved_contents.is_some() {
                // The writer scans an outline itself, however large its manifest is.
                for artifact in verified.list_artifacts_by_scan(self, false) {
                    self.preload_closure(artifact);
                }
            }
        }
        results
    }

    fn verify_with_policy(
        &self,
        bodies: Vec<UnverifiedRecords>,
        policy: CopyPolicy,
        blob_sender: Option<&BlobSender>,
    ) -> Vec<Result<VerifiedRecords, StoreError>> {
        let records: Vec<_> = bodies.iter().map(UnverifiedRecords::records).collect();
        let mut outcomes = schedule::verify_all(self, &records, policy, blob_sender)
            .into_iter()
            .peekable();
        let collect_body = |(body_index, UnverifiedRecords { body, records })| {
            let mut verified = VerifiedRecords {
                body,
                records: records?,
                ..Default::default()
            };
            let mut first_error = None;
            while let Some(Outcome { address, result }) =
                outcomes.next_if(|next| next.address.0 == body_index)
            {
                match result {
                    Ok(VerifiedRecord {
                        artifact,
                        local_copy,
                        has_cross_batch_base,
                    }) => {
                        match artifact {
                            Some(Artifact::Blob { content, .. }) => {
                                let record = verified.records[address.1].clone();
                                verified
                                    .subscribed_blobs
                                    .push(FetchedBlob { record, content })
                            }
                            artifact => verified.artifacts.extend(artifact),
                        }
                        verified.local_copies.extend(local_copy);
                        if has_cross_batch_base {
                            let base = verified.records[address.1].base();
                            verified.cross_batch_bases.extend(base);
                        }
                    }
                    Err(error) => first_error = first_error.or(Some(error)),
                }
            }
            first_error.map_or(Ok(verified), Err)
        };
        let results: Vec<_> = bodies.into_iter().enumerate().map(collect_body).collect();
        let verified = || results.iter().flatten();
        self.preload_publication(
            verified()
                .flat_map(VerifiedRecords::records)
                .map(Record::reference),
            verified().flat_map(|records| records.list_artifacts_by_scan(self, true)),
        );
        results
    }
}
