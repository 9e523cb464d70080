//! The references of one artifact, and the order in which the gate scans them.

use weir_format::{ChunkList, Id, LedgerHead, LedgerPage, Manifest, Reference};

use super::{Lookup, WATCH_WINDOW_SIZE};

/// Everything that a manifest, chunk list or ledger page references. A reference may repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct References {
    /// A manifest's parents, which a scoped leaf may exempt.
    pub parents: Vec<Id>,
    /// The baseline (even if it is a parent) and the entries' content, or the chunks.
    pub required: Vec<Reference>,
}

impl References {
    /// Collects the references of `manifest`.
    pub fn of_manifest(manifest: &Manifest) -> Self {
        let header = manifest.header();
        let mut required = Vec::with_capacity(manifest.entry_count() + 1);
        required.extend(header.baseline.map(Reference::manifest));
        required.extend(
            manifest
                .entries()
                .filter_map(|entry| Some(entry.file?.content)),
        );
        Self {
            parents: header.parents.clone(),
            required,
        }
    }

    /// Collects the references of `chunk_list`.
    pub fn of_chunk_list(chunk_list: &ChunkList) -> Self {
        Self {
            parents: Vec::new(),
            required: chunk_list.chunk_ids().map(Reference::blob).collect(),
        }
    }

    /// Collects the references of `page`.
    pub fn of_ledger_page(page: &LedgerPage) -> Self {
        Self {
            parents: Vec::new(),
            required: Vec::from_iter(page.get_previous().map(LedgerHead::reference)),
        }
    }

    pub(super) fn get_count(&self) -> usize {
        self.parents.len() + self.required.len()
    }

    /// Returns the reference at `index`, or `None` if it is a parent that `owner` is exempt from.
    pub(super) fn get_needed(
        &self,
        index: usize,
        owner: Id,
        lookup: &impl Lookup,
    ) -> Option<Reference> {
        match self.parents.get(index) {
            Some(&parent) => {
                (!lookup.is_parent_exempt(owner, parent)).then(|| Reference::manifest(parent))
            }
            None => Some(self.required[index - self.parents.len()]),
        }
    }

    /// Iterates over the references that `owner` cannot close without.
    pub(super) fn iterate_needed(
        &self,
        owner: Id,
        lookup: &impl Lookup,
    ) -> impl Iterator<Item = Reference> {
        (0..self.get_count()).filter_map(move |index| self.get_needed(index, owner, lookup))
    }

    /// Returns the distance between consecutive indexes of a scan, which is coprime with the count.
    ///
    /// A stride near the golden section spreads each window evenly over the list. Then a window
    /// empties only when most of the missing references have arrived, whether they arrive in
    /// order, reversed or shuffled, and the number of loads is logarithmic in the count.
    pub(super) fn get_scan_stride(&self) -> usize {
        let count = self.get_count();
        if count <= WATCH_WINDOW_SIZE {
            return 1;
        }
        (count * 618 / 1000..count)
            .find(|&stride| are_coprime(stride, count))
            .expect("count - 1 is coprime")
    }
}

fn are_coprime(mut left: usize, mut right: usize) -> bool {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left == 1
}
