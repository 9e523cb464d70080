//! What a scoped leaf fetches. It is never forwarded and two hubs have it, so it is stored in its smallest form.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use weir_format::{Artifact, Entry, Manifest, Record, encode_records};

use super::record::CopyPolicy;
use super::{UnverifiedRecords, VerifiedRecords};
use crate::{Store, StoreError};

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
        let (mut unresolved, mut unresolved_contents) = (HashMap::default(), Vec::new());
        for manifest in verified.list_manifests() {
            let mut indexes = Vec::new();
            for (index, entry) in manifest.entries().enumerate() {
                if let Some(file) = entry.file
                    && !self.has_content(file.content)?
                {
                    indexes.push(index);
                    unresolved_contents.push(file.content);
                }
            }
            unresolved.insert(manifest.id(), indexes);
        }
        let entry_count = unresolved_contents.len();
        verified.unresolved_contents = Some(unresolved_contents);
        verified.unresolved_entries = UnresolvedEntries(Some(Arc::new(unresolved)));
        if let Some(blob_sender) = blob_sender {
            let entries = verified
                .list_manifests()
                .flat_map(|manifest| verified.unresolved_entries.list_entries(manifest));
            blob_sender.select_blobs(entry_count, entries);
            blob_sender.send_blobs(std::mem::take(&mut verified.subscribed_blobs));
        }
        Ok(verified)
    }
}
