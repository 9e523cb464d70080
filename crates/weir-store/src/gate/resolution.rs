//! Looks up the references of a large artifact with few reads of the device.

use std::convert::Infallible;

use foldhash::HashSet;
use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::{Id, Kind, ManifestHeader, Reference};
use weir_os::threads::map_on_threads;

use super::Lookup;
use crate::index::Table;
use crate::schema::make_reference_key;
use crate::{Store, try_without_waiting};

/// The lookups that justify a thread, and that one takes at a time.
const LOOKUPS_PER_THREAD: usize = 1024;
/// More uncached lookups than this cost more than reading a parent's baseline chain.
const MAX_COLD_LOOKUP_COUNT: usize = 128;
/// A merge lists the files of two parents.
const MAX_SEARCHED_PARENT_COUNT: usize = 2;

fn get_table(reference: Reference) -> Table {
    match reference.kind {
        Kind::Manifest | Kind::ChunkList | Kind::LedgerPage => Table::Complete,
        Kind::Blob | Kind::Admin => Table::Artifacts,
    }
}

/// Returns those of `references` that have not been published as closed. `parents` are those of their manifest.
pub(crate) fn find_open(
    store: &Store,
    references: &[Reference],
    parents: &[Id],
) -> HashSet<Reference> {
    // The threads take no lock, since the writer would wait for any that is preempted while it holds one.
    let layers = store.shared.state.read().layers.clone();
    let is_in_layers = |&reference: &Reference| {
        matches!(
            layers.get(get_table(reference), &make_reference_key(reference)),
            Ok(Some(_))
        )
    };
    let chunks: Vec<_> = references.chunks(LOOKUPS_PER_THREAD).collect();
    let Ok(lookups) = map_on_threads(
        &chunks,
        store.shared.options.verification_thread_count,
        |chunk| {
            let lookups = chunk
                .iter()
                .map(|reference| (*reference, try_without_waiting(|| is_in_layers(reference))));
            Ok::<Vec<_>, Infallible>(
                lookups
                    .filter(|(_, result)| *result != Some(true))
                    .collect(),
            )
        },
    );
    let (mut unresolved, mut cold) = (Vec::new(), Vec::new());
    for (reference, result) in lookups.into_iter().flatten() {
        match result {
            Some(_) => unresolved.push(reference),
            None => cold.push(reference),
        }
    }
    for &parent in parents.iter().take(MAX_SEARCHED_PARENT_COUNT) {
        remove_inherited(store, parent, None, &mut cold);
    }
    store.preload(cold.iter().copied(), is_in_layers);
    // This adds the memtable. Index damage fails the store here, so the writer does not use the result.
    let is_open = |&reference: &Reference| {
        store.contains_key(get_table(reference), &make_reference_key(reference)) != Ok(true)
    };
    unresolved.into_iter().chain(cold).filter(is_open).collect()
}

/// Removes the `references` that a collapse has copied: those in the links of its first parent's chain above its
/// own baseline. Reading these links is faster even than cached lookups, and a branch's landings wait
/// meanwhile (journal/design/landing-queue.md).
pub(crate) fn remove_collapsed(
    store: &Store,
    header: &ManifestHeader,
    references: &mut Vec<Reference>,
) {
    let is_plain_delta = header
        .baseline
        .is_some_and(|id| header.parents.contains(&id));
    if references.len() <= LOOKUPS_PER_THREAD || is_plain_delta {
        return;
    }
    if let Some(&parent) = header.parents.first() {
        remove_inherited(store, parent, header.baseline, references);
    }
}

/// Removes the `references` that the visible links of the chain of `parent` list above `end_id`: they are closed (P2).
/// A new baseline or a renamed directory then costs a few sequential reads, and not one for each file.
fn remove_inherited(
    store: &Store,
    parent: Id,
    end_id: Option<Id>,
    references: &mut Vec<Reference>,
) {
    let mut remaining: HashSet<Reference> = references.iter().copied().collect();
    let mut next_id = Some(parent);
    // A landing's parent may be waiting for a scan of its own. A long deferred chain is not worth reading.
    let mut deferred_count = 0;
    while remaining.len() > MAX_COLD_LOOKUP_COUNT
        && next_id != end_id
        && deferred_count < MAX_BASELINE_CHAIN_LENGTH
        && let Some(manifest) = next_id.and_then(|id| store.load_manifest(id))
    {
        if store.is_visible(manifest.id()) == Ok(true) {
            for file in manifest.entries().filter_map(|entry| entry.file) {
                remaining.remove(&file.content);
            }
        } else {
            deferred_count += 1;
        }
        next_id = manifest.header().baseline;
    }
    references.retain(|reference| remaining.contains(reference));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use weir_format::{Artifact, Entry, FileState, Manifest, Mode, Origin, Record};

    use super::*;
    use crate::disk::MemoryDisk;
    use crate::{Arrival, StoreOptions, StoreWriter};

    fn make_header(parent: Option<Id>, baseline: Option<Id>) -> ManifestHeader {
        ManifestHeader {
            parents: Vec::from_iter(parent),
            baseline,
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        }
    }

    fn make_delta(parent: Option<Id>, blobs: &[Record]) -> Record {
        let entries = blobs.iter().map(|blob| Entry {
            path: &blob.payload,
            file: Some(FileState {
                mode: Mode::File,
                content: blob.reference(),
            }),
        });
        let manifest = Manifest::build(&make_header(parent, parent), entries).unwrap();
        Record::from_artifact(&Artifact::Manifest(manifest))
    }

    #[test]
    fn only_the_entries_of_visible_links_need_no_lookup() {
        let blobs: Vec<Record> = (0..2000)
            .map(|index| Record::from_content(Kind::Blob, index.to_string()).unwrap())
            .collect();
        let visible = make_delta(None, &blobs[..1000]);
        let deferred = make_delta(Some(visible.id), &blobs[1000..1500]);
        let header = make_header(Some(deferred.id), None);
        let (mut writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(1)), StoreOptions::for_leaf()).unwrap();
        let records = [&blobs[..1000], &[visible, deferred]].concat();
        let records = writer.store().verify_records(&records).unwrap();
        writer
            .append(Origin::LOCAL, 0, records, Arrival::default())
            .unwrap();
        writer.flush().unwrap();

        let mut references: Vec<Reference> = blobs.iter().map(Record::reference).collect();
        let expected = references[1000..].to_vec();
        remove_collapsed(writer.store(), &header, &mut references);
        assert_eq!(references, expected);
    }
}
