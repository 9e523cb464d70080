//! Hash-checked reads of artifacts, and the record of those that failed.

use std::ops::Bound;

use bytes::Bytes;
use weir_format::{Artifact, Id, Kind, Manifest, Record, Reference};

use super::Store;
use crate::chain::{Reconstruction, reconstruct_artifact};
use crate::index::{END_KEY, Table};
use crate::log::{Extent, Part};
use crate::schema::{ArtifactLocation, SummaryCopy, make_reference_key, parse_reference_key};
use crate::{Presence, StoreError};

/// A hash-checked artifact, with its stored form.
struct LoadedArtifact {
    artifact: Artifact,
    record: Record,
    depth: usize,
}

impl Store {
    /// Returns whether the artifact is stored. It reads only the index.
    pub fn get_presence(&self, reference: Reference) -> Result<Presence, StoreError> {
        // The writer indexes a record before it unstages it, so this order misses neither.
        let is_staged = self.shared.staged_records.read().contains_key(&reference);
        Ok(match self.find_location(reference)? {
            Some(_) if self.shared.damaged.read().contains(&reference) => Presence::Damaged,
            Some(_) => Presence::Durable,
            None if is_staged => Presence::Staged,
            None => Presence::Absent,
        })
    }

    /// Reads and hash-checks a durable or staged artifact, visible or not.
    pub fn read_artifact(&self, reference: Reference) -> Result<Option<Artifact>, StoreError> {
        Ok(self.load_artifact(reference)?.map(|loaded| loaded.artifact))
    }

    /// Replaces [`crate::StoreOptions::base_cache_bytes`], and evicts what no longer fits.
    pub fn set_base_cache_capacity(&self, capacity_bytes: usize) {
        self.shared.base_cache.set_capacity(capacity_bytes);
    }

    /// Reads and hash-checks a blob.
    pub fn read_blob(&self, id: Id) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read_blob_with_depth(id)?.map(|(content, _)| content))
    }

    /// Reads a blob, with the number of deltas that it is stored behind.
    pub fn read_blob_with_depth(&self, id: Id) -> Result<Option<(Bytes, usize)>, StoreError> {
        Ok(self
            .load_artifact(Reference::blob(id))?
            .map(|loaded| (loaded.artifact.content().clone(), loaded.depth)))
    }

    /// Returns a hash-checked record that is not a delta, for a fetch by id.
    pub fn read_whole_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        Ok(self
            .load_artifact(reference)?
            .map(|loaded| match loaded.depth {
                0 => loaded.record,
                _ => Record::from_artifact(&loaded.artifact),
            }))
    }

    /// Returns the ids of all durable admin artifacts, sorted.
    pub fn list_admin_ids(&self) -> Result<Vec<Id>, StoreError> {
        self.scan_table(Table::Admins, &[]..END_KEY, usize::MAX, |key, _| {
            Some(parse_reference_key(key).id)
        })
    }

    /// Whether the artifact is among [`Store::list_damaged`]. It reads only memory.
    pub fn is_damaged(&self, reference: Reference) -> bool {
        self.shared.damaged.read().contains(&reference)
    }

    /// Returns up to `limit` artifacts that need a whole record from a peer, in order, from after `after`.
    pub fn list_damaged(&self, after: Option<Reference>, limit: usize) -> Vec<Reference> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.shared
            .damaged
            .read()
            .range((start, Bound::Unbounded))
            .take(limit)
            .copied()
            .collect()
    }

    pub(crate) fn read_manifest(&self, id: Id) -> Result<Option<Manifest>, StoreError> {
        Ok(match self.read_artifact(Reference::manifest(id))? {
            Some(Artifact::Manifest(manifest)) => Some(manifest),
            _ => None,
        })
    }

    pub(crate) fn find_location(
        &self,
        reference: Reference,
    ) -> Result<Option<ArtifactLocation>, StoreError> {
        self.get_value(
            Table::Artifacts,
            &make_reference_key(reference),
            ArtifactLocation::decode,
        )
    }

    /// Returns the unverified record that the store would use for `reference`.
    pub fn load_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        // A staged delta never overrides a durable record: its base may be a delta on this very artifact.
        // Nor does a staged manifest or chunk list, or the gate could close it before its repair is durable.
        let staged = self.shared.staged_records.read().get(&reference).cloned();
        if reference.kind == Kind::Blob
            && staged
                .as_ref()
                .is_some_and(|record| record.base().is_none())
        {
            return Ok(staged);
        }
        match self.find_location(reference)? {
            Some(location) => self
                .shared
                .segments
                .read_record(reference, Part::Log, location.extent)
                .map(Some),
            None => Ok(staged),
        }
    }

    fn load_artifact(&self, reference: Reference) -> Result<Option<LoadedArtifact>, StoreError> {
        let result = self
            .load_record(reference)
            .and_then(|record| self.reconstruct(record));
        if !matches!(result, Err(StoreError::Damaged(_))) {
            // A blob is readable again when its base was repaired, or the error was transient.
            if result.is_ok()
                && self.shared.damaged.read().contains(&reference)
                && !self.shared.staged_records.read().contains_key(&reference)
            {
                self.shared.damaged.write().remove(&reference);
            }
            return result;
        }
        // A second attempt rules out a transient error. No lock is held, since a bad sector takes seconds to fail.
        // If a repair is published meanwhile, the artifact is listed as damaged until the next read or repair.
        let result = self
            .load_record(reference)
            .and_then(|record| self.reconstruct(record));
        let Err(StoreError::Damaged(damaged_link)) = result else {
            return result;
        };
        // A whole copy of either one makes `reference` readable, and peers may lack the other.
        self.shared
            .damaged
            .write()
            .extend([damaged_link, reference]);
        match self.find_location(reference)? {
            Some(ArtifactLocation {
                extent,
                copy: Some(SummaryCopy::Whole { offset }),
            }) => self.reconstruct(Some(self.shared.segments.read_record(
                reference,
                Part::Summary,
                Extent { offset, ..extent },
            )?)),
            _ => Err(StoreError::Damaged(reference)),
        }
    }

    fn reconstruct(&self, record: Option<Record>) -> Result<Option<LoadedArtifact>, StoreError> {
        let Some(record) = record else {
            return Ok(None);
        };
        let Reconstruction {
            artifact, depth, ..
        } = reconstruct_artifact(record.clone(), Some(&self.shared.base_cache), |base| {
            self.load_record(base)
        })?;
        Ok(Some(LoadedArtifact {
            artifact,
            record,
            depth,
        }))
    }
}
