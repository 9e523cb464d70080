//! Looks up the references of a large artifact with few reads of the device.

use std::convert::Infallible;

use foldhash::HashSet;
use weir_format::{Id, Kind, Reference};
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
pub(super) fn find_open(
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
        remove_inherited(store, parent, &mut cold);
    }
    store.preload(cold.iter().copied(), is_in_layers);
    // This adds the memtable. Index damage fails the store here, so the writer does not use the result.
    let is_open = |&reference: &Reference| {
        store.contains_key(get_table(reference), &make_reference_key(reference)) != Ok(true)
    };
    unresolved.into_iter().chain(cold).filter(is_open).collect()
}

/// Removes the `references` that `parent` or its baselines list, if it is visible: they are closed (P2). A new
/// baseline or a renamed directory then costs a few sequential reads, and not one for each file.
fn remove_inherited(store: &Store, parent: Id, references: &mut Vec<Reference>) {
    if references.len() <= MAX_COLD_LOOKUP_COUNT || store.is_visible(parent) != Ok(true) {
        return;
    }
    let mut remaining: HashSet<Reference> = references.iter().copied().collect();
    let mut next_id = Some(parent);
    while remaining.len() > MAX_COLD_LOOKUP_COUNT
        && let Some(manifest) = next_id.and_then(|id| store.load_manifest(id))
    {
        for file in manifest.entries().filter_map(|entry| entry.file) {
            remaining.remove(&file.content);
        }
        next_id = manifest.header().baseline;
    }
    references.retain(|reference| remaining.contains(reference));
}
