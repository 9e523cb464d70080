//! What a scoped leaf fetches. It is never forwarded and two hubs have it, so it is stored in its smallest form.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use weir_format::{Artifact, Entry, Kind, Manifest, Record, Reference, encode_records};

use super::record::CopyPolicy;
use super::{UnverifiedRecords, VerifiedRecords};
use crate::gate::Lookup;
use crate::{Presence, Store, StoreError};

/// For each manifest of a fetch, the indexes of the entries whose content was not stored when it was verified.
#[derive(Clone, Debug, Default)]
pub struct UnresolvedEntries(Option<Arc<HashMap<weir_format::Id, Vec<usize>>>>);

impl UnresolvedEntries {
    /// Returns the entries of `manifest` whose content may be absent or damaged.
    pub fn list_entries<'a>(&self, manifest: &'a Manifest) -> Vec<Entry<'a>> {
        match self
            .0
            .as_ref()
            .and_then(|indexes| indexes.get(&manifest.id()))
        {
            Some(indexes) => indexes
                .iter()
                .filter_map(|&index| manifest.get_entry(index))
                .collect(),
            None => manifest.entries().collect(),
        }
    }
}

impl Store {
    /// Like [`Store::verify_body`], followed by `manifests`, for records that no other node will get from this one.
    /// A delta that would make its chain too long is replaced.
    pub fn verify_fetched(
        &self,
        body: Bytes,
        manifests: Vec<Manifest>,
    ) -> Result<VerifiedRecords, StoreError> {
        let bodies = vec![UnverifiedRecords::parse(body)];
        let blob_sender = self.get_blob_sender();
        let mut verified = self
            .verify_with_policy(bodies, CopyPolicy::Replace, blob_sender.as_deref())
            .pop()
            .expect("each body has a result")?;
        let copies = std::mem::take(&mut verified.local_copies);
        let mut copies: HashMap<_, _> = copies
            .into_iter()
            .rev()
            .map(|copy| (copy.reference(), copy))
            .collect();
        let has_changed = !copies.is_empty() || !manifests.is_empty();
        for record in &mut verified.records {
            if let Some(copy) = copies.remove(&record.reference()) {
                *record = copy;
            }
        }
        for artifact in manifests.into_iter().map(Artifact::Manifest) {
            verified.records.push(Record::from_artifact(&artifact));
            verified.artifacts.push(artifact);
        }
        if has_changed {
            verified.body = encode_records(&verified.records);
        }
        let mut unresolved = HashMap::default();
        for manifest in list_manifests(&verified) {
            let mut indexes = Vec::new();
            for (index, entry) in manifest.entries().enumerate() {
                if let Some(file) = entry.file
                    && !self.has_content(file.content)?
                {
                    indexes.push(index);
                }
            }
            unresolved.insert(manifest.id(), indexes);
        }
        let entry_count = unresolved.values().map(Vec::len).sum();
        verified.unresolved_entries = UnresolvedEntries(Some(Arc::new(unresolved)));
        if let Some(blob_sender) = blob_sender {
            let entries = list_manifests(&verified)
                .flat_map(|manifest| verified.unresolved_entries.list_entries(manifest));
            blob_sender.select_blobs(entry_count, entries);
            blob_sender.send_blobs(std::mem::take(&mut verified.subscribed_blobs));
        }
        Ok(verified)
    }

    /// Whether the summary may keep only outlines of the manifests among `records`.
    pub(crate) fn can_outline(&self, records: &VerifiedRecords) -> Result<bool, StoreError> {
        if records.unresolved_entries.0.is_none() || list_manifests(records).next().is_none() {
            return Ok(false);
        }
        let blobs = records
            .records
            .iter()
            .filter(|record| record.kind == Kind::Blob);
        let blobs: HashSet<Reference> = blobs.map(Record::reference).collect();
        for manifest in list_manifests(records) {
            // The gate may be in the middle of a stored manifest's references.
            if self.get_presence(Reference::manifest(manifest.id()))? != Presence::Absent {
                return Ok(false);
            }
            for entry in records.unresolved_entries.list_entries(manifest) {
                if let Some(file) = entry.file
                    && !blobs.contains(&file.content)
                    && !self.has_content(file.content)?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether the log has all of a file's `content`, once what is staged is durable.
    fn has_content(&self, content: Reference) -> Result<bool, StoreError> {
        let is_stored = matches!(
            self.get_presence(content)?,
            Presence::Staged | Presence::Durable
        );
        Ok(is_stored && (content.kind == Kind::Blob || self.is_complete(content)))
    }
}

fn list_manifests(records: &VerifiedRecords) -> impl Iterator<Item = &Manifest> {
    records
        .artifacts
        .iter()
        .filter_map(|artifact| match artifact {
            Artifact::Manifest(manifest) => Some(manifest),
            _ => None,
        })
}
