//! Verification of arriving records (I1, I2). It runs on any thread, so the writer hashes nothing.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use weir_format::limits::{MAX_DECODED_BATCH_BYTES, MAX_DELTA_CHAIN_LENGTH};
use weir_format::{Artifact, FormatError, Id, Kind, Record, Reference, encode_records, parse_records};

use crate::chain::reconstruct_artifact;
use crate::{Presence, Store, StoreError};

/// The most bytes of whole copies for one batch. Past it, a chain stays too long until its next delta arrives.
const MAX_WHOLE_COPY_BYTES: usize = 128 << 20;

/// Records that were reconstructed and hash-checked: the only input that [`crate::StoreWriter::append`] takes.
#[derive(Clone, Debug, Default)]
pub struct VerifiedRecords {
    pub(crate) body: Bytes,
    pub(crate) records: Vec<Record>,
    pub(crate) artifacts: Vec<Artifact>,
    /// A whole record for each delta that would make its chain too long here, or whose stored copy is damaged.
    pub(crate) whole_copies: Vec<Record>,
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

    /// Returns the size of [`VerifiedRecords::artifacts`]. Receivers refuse a batch past [`MAX_DECODED_BATCH_BYTES`].
    pub fn get_decoded_bytes(&self) -> usize {
        self.artifacts.iter().map(|artifact| artifact.content().len()).sum()
    }

    /// Keeps the records for which `predicate` is true. The base of a kept delta must be kept or stored.
    pub fn retain(&mut self, predicate: impl FnMut(&Record) -> bool) {
        let old_count = self.records.len();
        self.records.retain(predicate);
        if self.records.len() < old_count {
            let kept: HashSet<Reference> = self.records.iter().map(Record::reference).collect();
            self.artifacts.retain(|artifact| kept.contains(&artifact.reference()));
            self.whole_copies.retain(|record| kept.contains(&record.reference()));
            self.body = encode_records(&self.records);
        }
    }

    /// Concatenates `parts`.
    pub fn concatenate(mut parts: Vec<Self>) -> Self {
        if parts.len() <= 1 {
            return parts.pop().unwrap_or_default();
        }
        let mut result = Self::default();
        let mut body = Vec::with_capacity(parts.iter().map(|part| part.body.len()).sum());
        for part in parts {
            body.extend_from_slice(&part.body);
            result.records.extend(part.records);
            result.artifacts.extend(part.artifacts);
            result.whole_copies.extend(part.whole_copies);
        }
        Self { body: body.into(), ..result }
    }
}

impl Store {
    /// Decodes, reconstructs and hash-checks concatenated records. A delta's base is stored, staged or earlier in
    /// `body`.
    pub fn verify_body(&self, body: Bytes) -> Result<VerifiedRecords, StoreError> {
        let records = parse_records(body.clone())?;
        let decoded_sizes =
            records.iter().filter(|record| record.kind != Kind::Blob).map(|record| record.content_length);
        FormatError::check_limit(
            "decoded batch size",
            decoded_sizes.map(u64::from).sum(),
            MAX_DECODED_BATCH_BYTES,
        )?;
        let mut verifier = Verifier {
            store: self,
            base_ids: records.iter().filter_map(Record::base).collect(),
            earlier_records: HashMap::default(),
            whole_copies: Vec::new(),
            whole_copy_bytes: 0,
        };
        let mut artifacts = Vec::new();
        for record in &records {
            let artifact = verifier.verify_record(record)?;
            if record.kind != Kind::Blob {
                artifacts.push(artifact);
            }
        }
        Ok(VerifiedRecords { body, records, artifacts, whole_copies: verifier.whole_copies })
    }

    /// Like [`Store::verify_body`], for records that are not yet concatenated.
    pub fn verify_records(&self, records: &[Record]) -> Result<VerifiedRecords, StoreError> {
        self.verify_body(encode_records(records))
    }
}

/// The state of the verification of one body.
struct Verifier<'a> {
    store: &'a Store,
    base_ids: HashSet<Id>,
    /// The verified records of `base_ids` that the index will use.
    earlier_records: HashMap<Id, Record>,
    whole_copies: Vec<Record>,
    whole_copy_bytes: usize,
}

impl Verifier<'_> {
    fn verify_record(&mut self, record: &Record) -> Result<Artifact, StoreError> {
        let Some(base_id) = record.base() else {
            let artifact = record.decode(&[])?;
            self.add_earlier_record(record);
            return Ok(artifact);
        };
        // The hash of the result covers the whole chain, so the base needs no hash of its own.
        let (artifact, depth) = match self.reconstruct(record.clone()) {
            Err(StoreError::Damaged(_)) => return Err(self.explain_failure(record, base_id)),
            result => result?,
        };
        let presence = self.store.get_presence(record.reference())?;
        // The index ignores a delta for an artifact that it has.
        let is_new = presence == Presence::Absent && !self.earlier_records.contains_key(&record.id);
        let needs_whole_copy = presence == Presence::Damaged || (is_new && depth > MAX_DELTA_CHAIN_LENGTH);
        if needs_whole_copy && self.whole_copy_bytes < MAX_WHOLE_COPY_BYTES {
            let copy = Record::from_artifact(&artifact);
            self.add_earlier_record(&copy);
            self.whole_copy_bytes += copy.get_encoded_length();
            self.whole_copies.push(copy);
        } else if is_new {
            self.add_earlier_record(record);
        }
        Ok(artifact)
    }

    fn add_earlier_record(&mut self, record: &Record) {
        if record.kind == Kind::Blob && self.base_ids.contains(&record.id) {
            self.earlier_records.insert(record.id, record.clone());
        }
    }

    fn load_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        match self.earlier_records.get(&reference.id) {
            Some(record) => Ok(Some(record.clone())),
            None => self.store.load_record(reference),
        }
    }

    fn reconstruct(&self, record: Record) -> Result<(Artifact, usize), StoreError> {
        reconstruct_artifact(record, Some(&self.store.shared.base_cache), |base| self.load_record(base))
    }

    /// Tells an invalid `delta` from a base that is absent or damaged here.
    fn explain_failure(&self, delta: &Record, base_id: Id) -> StoreError {
        let base = self.load_record(Reference::blob(base_id));
        match base.and_then(|base| self.reconstruct(base.ok_or(StoreError::MissingBase(base_id))?)) {
            // The delta is valid if its base arrived or was repaired since the failure, and the caller tries again.
            Ok((base, _)) => {
                delta.decode(base.content()).map_or_else(Into::into, |_| StoreError::MissingBase(base_id))
            }
            Err(StoreError::Damaged(damaged_link)) => {
                // This read records the damage, so that it is repaired.
                let _ = self.store.read_artifact(damaged_link);
                StoreError::MissingBase(base_id)
            }
            Err(error) => error,
        }
    }
}
