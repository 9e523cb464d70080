//! The entry point: a repository with a cache of parsed manifests.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::{Artifact, Id, Manifest, Record, Reference};

use crate::graph::SpanCache;
use crate::local_blobs::LocalBlobRepository;
use crate::merge::landing_cache::LandingCache;
use crate::weighted_cache::WeightedCache;
use crate::{Change, GraphNode, HistoryError, KnownMergeBases, Layer, Repository, Result, Tree};

/// The cache holds this many times its largest manifest, which is the chains of a few trees, within the limits below.
/// A fixed size would fill with outdated chains on every node that follows a branch (journal/design/soak.md).
const CACHED_FULL_MANIFEST_COUNT: usize = 8;
const MIN_CACHE_BYTES: usize = 32 << 20;
const MAX_CACHE_BYTES: usize = 256 << 20;
/// The estimated size of a cached manifest's parsed header and cache entry.
const CACHE_ENTRY_BYTES: usize = 512;
/// The estimated size of an entry's part of a [`Layer`]'s filter and table.
const INDEX_BYTES_PER_ENTRY: usize = 32;

/// Queries over a repository's visible manifests. Clones share one cache, so keep one for the process's lifetime.
#[derive(Clone)]
pub struct History {
    repository: Arc<dyn Repository>,
    cache: Arc<Mutex<WeightedCache<Id, Layer>>>,
    known_merge_bases: Arc<KnownMergeBases>,
    pub(crate) spans: Arc<SpanCache>,
    pub(crate) landing_cache: Option<Arc<LandingCache>>,
}

impl History {
    /// Reads through `repository`, with an empty cache.
    pub fn new(repository: Arc<dyn Repository>) -> Self {
        Self {
            repository,
            cache: Arc::new(Mutex::new(WeightedCache::new(MIN_CACHE_BYTES))),
            known_merge_bases: Arc::new(KnownMergeBases::new()),
            spans: Arc::default(),
            landing_cache: None,
        }
    }

    /// Returns a view in which the blobs of `records` seem stored too. It is only for reading: a write through it
    /// would leave them out.
    pub fn with_local_blobs<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Self {
        let records = records
            .into_iter()
            .map(|record| (record.reference(), record.clone()))
            .collect();
        let repository = LocalBlobRepository {
            repository: self.repository.clone(),
            records,
        };
        self.with_repository(Arc::new(repository))
    }

    /// Returns a view that shares the cache and reads through `repository`, which must show the same manifests.
    pub fn with_repository(&self, repository: Arc<dyn Repository>) -> Self {
        Self {
            repository,
            cache: self.cache.clone(),
            known_merge_bases: self.known_merge_bases.clone(),
            spans: self.spans.clone(),
            landing_cache: self.landing_cache.clone(),
        }
    }

    /// Returns a view whose merges share the work of their searches for renames, in up to 32 MiB.
    pub fn with_landing_cache(&self) -> Self {
        Self {
            landing_cache: Some(Arc::new(LandingCache::new())),
            ..self.clone()
        }
    }

    /// The merge bases that need no walk of the graph.
    pub fn known_merge_bases(&self) -> &KnownMergeBases {
        &self.known_merge_bases
    }

    /// The underlying repository.
    pub fn repository(&self) -> &dyn Repository {
        &*self.repository
    }

    /// Returns the manifest `id`, or fails with `NotVisible`.
    pub fn read_manifest(&self, id: Id) -> Result<Manifest> {
        Ok(Manifest::clone(&*self.read_layer(id)?))
    }

    fn read_layer(&self, id: Id) -> Result<Layer> {
        // Only visible manifests are cached, and a visible manifest stays visible (P3).
        if let Some(manifest) = self.cache.lock().get(&id) {
            return Ok(manifest.clone());
        }
        self.get_visible_node(id)?;
        let Artifact::Manifest(manifest) =
            self.repository.read_artifact(Reference::manifest(id))?
        else {
            return Err(HistoryError::Missing(Reference::manifest(id)));
        };
        let layer = Layer::from(manifest);
        let mut cache = self.cache.lock();
        // Threads that read it at once share one layer, whose indexes are then built once.
        if let Some(cached) = cache.get(&id) {
            return Ok(cached.clone());
        }
        insert_layer(&mut cache, layer.clone());
        Ok(layer)
    }

    /// Returns the tree of the visible manifest `id`, or the empty tree for `None`.
    pub fn load_tree(&self, id: impl Into<Option<Id>>) -> Result<Tree> {
        let mut layers = Vec::new();
        let mut next_id = id.into();
        while let Some(id) = next_id {
            let layer = self.read_layer(id)?;
            next_id = layer.header().baseline;
            layers.push(layer);
            // Most of a chain is cached, and many threads load trees at once.
            let mut cache = self.cache.lock();
            while let Some(layer) = next_id.and_then(|id| cache.get(&id)) {
                next_id = layer.header().baseline;
                layers.push(layer.clone());
            }
        }
        Ok(Tree::from_layers(layers))
    }

    /// Returns the changes from the tree of `old` to that of `new`, sorted by path. `None` is the empty tree.
    pub fn diff(&self, old: Option<Id>, new: Option<Id>) -> Result<Vec<Change>> {
        Ok(self.load_tree(old)?.diff(&self.load_tree(new)?))
    }

    pub(crate) fn get_visible_node(&self, id: Id) -> Result<GraphNode> {
        self.repository
            .get_graph_node(id)?
            .ok_or(HistoryError::NotVisible(id))
    }
}

fn insert_layer(cache: &mut WeightedCache<Id, Layer>, layer: Layer) {
    let weight =
        layer.bytes().len() + layer.entry_count() * INDEX_BYTES_PER_ENTRY + CACHE_ENTRY_BYTES;
    cache.capacity_bytes =
        (weight * CACHED_FULL_MANIFEST_COUNT).clamp(cache.capacity_bytes, MAX_CACHE_BYTES);
    cache.insert(layer.id(), layer, weight);
}
