//! The records in which blobs are sent.
//!
//! They are forwarded as they are stored, without being decompressed or hashed. The leaf checks them,
//! and after a failure fetches by id, which finds the damage here.

use weir_format::{Id, Record, Reference};
use weir_store::{Store, StoreError};

use super::cache::Caches;

/// Only damage makes a stored chain longer.
const MAX_CHAIN_LENGTH: usize = 16;

pub(super) struct BlobEncoder<'a> {
    pub store: &'a Store,
    pub caches: &'a Caches,
}

/// A damaged artifact counts as not found, so that the leaf asks another hub.
pub(super) fn skip_damage<T>(
    result: Result<Option<T>, StoreError>,
) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result,
    }
}

/// Returns the records from `id` to a whole one, or to a delta on `end_id`.
fn load_chain(
    id: Id,
    end_id: Option<Id>,
    mut load_record: impl FnMut(Reference) -> Result<Option<Record>, StoreError>,
) -> Result<Option<Vec<Record>>, StoreError> {
    let (mut chain, mut reference) = (Vec::new(), Reference::blob(id));
    while chain.len() < MAX_CHAIN_LENGTH
        && let Some(record) = load_record(reference)?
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

impl BlobEncoder<'_> {
    /// Returns a delta on the leaf's `base_id` or, without one, the blob's stored root and a delta on that.
    pub(super) fn encode_blob(
        &self,
        id: Id,
        base_id: Option<Id>,
    ) -> Result<Vec<Record>, StoreError> {
        if let Some(base_id) = base_id
            && base_id != id
            && let Some(delta) = skip_damage(self.encode_delta(id, base_id))?
        {
            return Ok(vec![delta]);
        }
        self.encode_with_root(id)
    }

    /// Returns the whole record at which the blob's chain starts, and then the deltas that lead to the blob, which are
    /// nearly always composed into one. It is empty if the blob is not found.
    pub(super) fn encode_with_root(&self, id: Id) -> Result<Vec<Record>, StoreError> {
        let cache = &self.caches.cloned_blobs;
        let mut is_cached = true;
        let load_record = |reference: Reference| match cache.get(reference.id) {
            Some(record) => Ok(Some(record)),
            None => {
                is_cached = false;
                self.load_intact_record(reference)
            }
        };
        let Some(mut chain) = skip_damage(load_chain(id, None, load_record))? else {
            return Ok(Vec::from_iter(skip_damage(
                self.store.read_whole_record(Reference::blob(id)),
            )?));
        };
        if let [deltas @ .., root] = &chain[..]
            && deltas.len() > 1
            && let Some(delta) = Record::compose_chain(deltas, root)
        {
            chain = vec![delta, root.clone()];
        }
        chain.reverse();
        if !is_cached {
            for record in &chain {
                cache.insert(record.clone());
            }
        }
        Ok(chain)
    }

    fn load_intact_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        if self.store.is_damaged(reference) {
            return Ok(None);
        }
        self.store.load_record(reference)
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
        let load_record = |reference| self.load_intact_record(reference);
        let chain = load_chain(id, Some(base_id), load_record)?.unwrap_or_default();
        Ok(match &chain[..] {
            [delta] if delta.base() == Some(base_id) => Some(delta.clone()),
            [.., last] if last.base() == Some(base_id) => self
                .store
                .load_record(Reference::blob(base_id))?
                .and_then(|base| Record::compose_chain(&chain, &base)),
            _ => None,
        })
    }
}
