//! Reconstructs an artifact from its chain of delta records, wherever those are kept.

use std::collections::BTreeSet;

use bytes::Bytes;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, Record, Reference};

use crate::StoreError;

/// Follows the bases of `record` through `load_record`, and returns the hash-checked artifact with the number of
/// deltas that were applied. [`StoreError::Damaged`] names the deepest link that is wrong or lacks its base.
pub(crate) fn reconstruct_artifact(
    record: Record,
    mut load_record: impl FnMut(Reference) -> Result<Option<Record>, StoreError>,
) -> Result<(Artifact, usize), StoreError> {
    let mut deltas = Vec::new();
    let mut visited_ids = BTreeSet::new();
    let mut link = record;
    while let Some(base) = link.base() {
        let damage = StoreError::Damaged(link.reference());
        // Only damage makes a cycle, so chains of ordinary length skip the check.
        if deltas.len() > MAX_DELTA_CHAIN_LENGTH && !visited_ids.insert(link.id) {
            return Err(damage);
        }
        deltas.push(std::mem::replace(&mut link, load_record(Reference::blob(base))?.ok_or(damage)?));
    }
    let depth = deltas.len();
    deltas.push(link);
    let (target, bases) = deltas.split_first().expect("the chain has its whole record");
    let base_content =
        bases.iter().rev().try_fold(Bytes::new(), |content, link| link.decode_unverified(&content));
    match base_content.and_then(|content| target.decode(&content)) {
        Ok(artifact) => Ok((artifact, depth)),
        Err(_) => Err(StoreError::Damaged(find_damaged_link(target, bases))),
    }
}

fn find_damaged_link(target: &Record, bases: &[Record]) -> Reference {
    let result = bases.iter().rev().try_fold(Bytes::new(), |content, link| {
        link.decode(&content).map(|artifact| artifact.content().clone()).map_err(|_| link.reference())
    });
    result.err().unwrap_or(target.reference())
}
