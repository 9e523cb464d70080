//! What a leaf has, as far as its request tells.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::{Entry, Id, Kind, Manifest, Record, Reference};
use weir_protocol::{DeltaFetch, DeltaTarget};
use weir_store::{Store, StoreError};

use super::blobs::skip_damage;
use super::cache::Caches;

/// The most ancestors that are searched for one that the leaf has.
const MAX_SEARCHED_ANCESTOR_COUNT: usize = 128;
/// About how many entries of a manifest can be scanned in the time of one search by path.
const SCANNED_ENTRIES_PER_SEARCH: usize = 4;

#[derive(Clone)]
pub(super) struct VisibleManifest {
    pub manifest: Manifest,
    pub record: Record,
    pub ordinal: u64,
}

/// The manifests that are visible on a leaf and on this hub.
pub(super) struct KnownManifests<'a> {
    store: &'a Store,
    caches: &'a Caches,
    /// Each before its baseline. The chain that is nearest to the requested manifest comes first.
    links: Vec<VisibleManifest>,
    /// The length of the first chain, if it is that of an ancestor of the requested manifest.
    ancestor_chain_length: Option<usize>,
}

pub(super) fn get_blob_id(entry: Entry<'_>) -> Option<Id> {
    let content = entry.file?.content;
    (content.kind == Kind::Blob).then_some(content.id)
}

impl<'a> KnownManifests<'a> {
    /// Returns those of a leaf that has none.
    pub(super) fn new(store: &'a Store, caches: &'a Caches) -> Self {
        Self {
            store,
            caches,
            links: Vec::new(),
            ancestor_chain_length: None,
        }
    }

    pub(super) fn load(
        store: &'a Store,
        caches: &'a Caches,
        fetch: &DeltaFetch,
    ) -> Result<Self, StoreError> {
        let mut known = Self::new(store, caches);
        if let DeltaTarget::Manifest(id) = fetch.target
            && !fetch.recent_prefixes.is_empty()
        {
            if let Some(ancestor) = find_known_ancestor(store, id, fetch)? {
                known.add_chain(ancestor)?;
                known.ancestor_chain_length = Some(known.links.len()).filter(|&length| length > 0);
            }
            // The baselines of a merge may be those of another parent.
            let absent = known.load_absent_chain(id, |link| {
                link.manifest.id() == id || !fetch.is_probably_known(link.manifest.id())
            })?;
            if let Some(baseline) = absent
                .last()
                .and_then(|link| link.manifest.header().baseline)
            {
                known.add_chain(baseline)?;
            }
        }
        for &id in &fetch.known {
            known.add_chain(id)?;
        }
        Ok(known)
    }

    fn add_chain(&mut self, id: Id) -> Result<(), StoreError> {
        let chain = self.load_absent_chain(id, |_| true)?;
        self.links.extend(chain);
        Ok(())
    }

    /// Returns the manifest `id` if it is visible on this hub.
    pub(super) fn load_manifest(&self, id: Id) -> Result<Option<VisibleManifest>, StoreError> {
        if let Some(cached) = self.caches.manifests.get(&id) {
            return Ok(Some(cached));
        }
        let Some(info) = self.store.get_manifest_info(id)? else {
            return Ok(None);
        };
        let Some(record) = skip_damage(self.store.read_whole_record(Reference::manifest(id)))?
        else {
            return Ok(None);
        };
        let manifest = Manifest::parse(record.decode_unverified(&[])?)?;
        let size_bytes = 2 * manifest.bytes().len() + record.payload.len();
        let loaded = VisibleManifest {
            manifest,
            record,
            ordinal: info.ordinal,
        };
        self.caches.manifests.insert(id, loaded.clone(), size_bytes);
        Ok(Some(loaded))
    }

    /// Returns `id` and its baselines, until one is known or fails `should_include`.
    pub(super) fn load_absent_chain(
        &self,
        id: Id,
        should_include: impl Fn(&VisibleManifest) -> bool,
    ) -> Result<Vec<VisibleManifest>, StoreError> {
        let (mut chain, mut next_id) = (Vec::new(), Some(id));
        while let Some(id) = next_id
            && chain.len() <= MAX_BASELINE_CHAIN_LENGTH
            && self.links.iter().all(|known| known.record.id != id)
            && let Some(link) = self.load_manifest(id)?
            && should_include(&link)
        {
            next_id = link.manifest.header().baseline;
            chain.push(link);
        }
        Ok(chain)
    }

    /// Returns the links that the requested manifest most likely builds on.
    pub(super) fn get_nearest_links(&self) -> &[VisibleManifest] {
        &self.links[..self.ancestor_chain_length.unwrap_or(self.links.len())]
    }

    /// Returns the nearest blob that the leaf has at `path`.
    pub(super) fn find_base(&self, path: &[u8]) -> Option<Id> {
        (self.links.iter()).find_map(|link| get_blob_id(link.manifest.find_entry(path)?))
    }

    /// As [`Self::find_base`] for each of `paths`. If they are adjacent in the tree, it reads few entries of each manifest.
    pub(super) fn find_bases<'b>(
        &self,
        paths: impl Iterator<Item = &'b [u8]>,
    ) -> HashMap<&'b [u8], Option<Id>> {
        let mut bases = HashMap::from_iter(paths.map(|path| (path, None)));
        let (Some(&first), Some(&last)) = (bases.keys().min(), bases.keys().max()) else {
            return bases;
        };
        for VisibleManifest { manifest, .. } in &self.links {
            let start = manifest.find_lower_bound(first);
            let entry_count = manifest.find_lower_bound(last) + 1 - start;
            if entry_count <= SCANNED_ENTRIES_PER_SEARCH * bases.len() {
                for entry in manifest.iterate_entries_from(start).take(entry_count) {
                    if let Some(base @ None) = bases.get_mut(entry.path) {
                        *base = get_blob_id(entry);
                    }
                }
            } else {
                for (path, base) in bases.iter_mut().filter(|(_, base)| base.is_none()) {
                    *base = manifest.find_entry(path).and_then(get_blob_id);
                }
            }
        }
        bases
    }

    /// Returns the ordinal of the newest manifest that the leaf is known to have.
    pub(super) fn find_last_ordinal(&self) -> Option<u64> {
        self.links.iter().map(|link| link.ordinal).max()
    }

    /// Returns the blobs of `chain`, each with its path, without those that a known manifest has at that path.
    pub(super) fn list_absent_blobs<'b>(
        &self,
        chain: &'b [VisibleManifest],
    ) -> Vec<(Id, &'b [u8])> {
        let entries = chain.iter().flat_map(|link| link.manifest.entries());
        let mut blobs: Vec<_> = entries
            .filter_map(|entry| Some((get_blob_id(entry)?, entry.path)))
            .collect();
        let mut absent_ids: HashSet<Id> = blobs.iter().map(|&(id, _)| id).collect();
        for VisibleManifest { manifest, .. } in &self.links {
            if manifest.entry_count() <= SCANNED_ENTRIES_PER_SEARCH * absent_ids.len() {
                for id in manifest.entries().filter_map(get_blob_id) {
                    absent_ids.remove(&id);
                }
                continue;
            }
            blobs.retain(|(id, _)| absent_ids.contains(id));
            for &(id, path) in &blobs {
                if manifest.find_entry(path).and_then(get_blob_id) == Some(id) {
                    absent_ids.remove(&id);
                }
            }
        }
        blobs.retain(|(id, _)| absent_ids.contains(id));
        blobs
    }
}

/// Returns the newest ancestor of `id` that the sender of `fetch` has.
fn find_known_ancestor(
    store: &Store,
    id: Id,
    fetch: &DeltaFetch,
) -> Result<Option<Id>, StoreError> {
    let (mut queue, mut parents) = (BTreeMap::new(), vec![id]);
    for _ in 0..MAX_SEARCHED_ANCESTOR_COUNT {
        for parent in parents {
            queue.extend((store.get_manifest_info(parent)?).map(|info| (info.ordinal, info)));
        }
        let Some((_, info)) = queue.pop_last() else {
            break;
        };
        if info.id != id && fetch.is_probably_known(info.id) {
            return Ok(Some(info.id));
        }
        parents = info.parents;
    }
    Ok(None)
}
