//! Reconstructs an artifact from its chain of delta records, wherever those are kept.

use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, Encoding, FormatError, Record, Reference};

use crate::StoreError;
use crate::base_cache::BaseCache;

type Links = SmallVec<[Record; MAX_DELTA_CHAIN_LENGTH + 2]>;

/// A hash-checked artifact, with how it was reconstructed.
pub(crate) struct Reconstruction {
    pub artifact: Artifact,
    /// The number of deltas in its chain.
    pub depth: usize,
    /// The artifact's record, and then each base down to the whole record.
    pub links: Links,
}

/// Follows the bases of `record` through `load_record`, and hash-checks the result. [`StoreError::Damaged`] names the
/// deepest link that is wrong or lacks its base.
pub(crate) fn reconstruct_artifact(
    record: Record,
    cache: Option<&BaseCache>,
    mut load_record: impl FnMut(Reference) -> Result<Option<Record>, StoreError>,
) -> Result<Reconstruction, StoreError> {
    let mut links = Links::new();
    let mut visited_ids = BTreeSet::new();
    let mut link = record;
    while let Some(base) = link.base() {
        let damage = StoreError::Damaged(link.reference());
        // Only damage makes a cycle, so chains of ordinary length skip the check.
        if links.len() > MAX_DELTA_CHAIN_LENGTH && !visited_ids.insert(link.id) {
            return Err(damage);
        }
        links.push(std::mem::replace(
            &mut link,
            load_record(Reference::blob(base))?.ok_or(damage)?,
        ));
    }
    let depth = links.len();
    links.push(link);
    let (target, bases) = links.split_first().expect("the chain has its whole record");
    let result = match compose_chain(&links) {
        Some(record) => {
            decode_bases(&links[depth..], cache).and_then(|content| record.decode(&content))
        }
        None if let Some(artifact) = cache.and_then(|cache| cache.find_blob(target)) => {
            Ok(artifact)
        }
        None => decode_bases(bases, cache).and_then(|content| target.decode(&content)),
    };
    match result {
        Ok(artifact) => Ok(Reconstruction {
            artifact,
            depth,
            links,
        }),
        Err(_) => Err(StoreError::Damaged(find_damaged_link(target, bases))),
    }
}

/// Returns the first of `links` as one delta on the last, so that no version in between is built.
pub(crate) fn compose_chain(links: &[Record]) -> Option<Record> {
    let (root, deltas) = links.split_last().filter(|(_, deltas)| deltas.len() > 1)?;
    Record::compose_chain(deltas, root)
}

/// Returns the unverified content of the first of `bases`, each of which is a delta on the next.
fn decode_bases(bases: &[Record], cache: Option<&BaseCache>) -> Result<Bytes, FormatError> {
    let Some((root, deltas)) = bases.split_last() else {
        return Ok(Bytes::new());
    };
    let root_content = match cache {
        Some(cache) if root.encoding == Encoding::Zstd => cache.decompress(root)?,
        _ => root.decode_unverified(&[])?,
    };
    deltas
        .iter()
        .rev()
        .try_fold(root_content, |content, delta| {
            delta.decode_unverified(&content)
        })
}

fn find_damaged_link(target: &Record, bases: &[Record]) -> Reference {
    let result = bases.iter().rev().try_fold(Bytes::new(), |content, link| {
        link.decode(&content)
            .map(|artifact| artifact.content().clone())
            .map_err(|_| link.reference())
    });
    result.err().unwrap_or(target.reference())
}
