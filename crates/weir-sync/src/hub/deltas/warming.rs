//! Keeps the cache of clones current as branches move, once it has served a clone or a jump. The next one then reads
//! nothing from the store (journal/design/stale-leaves.md).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashSet;
use weir_format::Id;
use weir_store::{Priority, Store, StoreError};

use super::blobs::BlobEncoder;
use super::cache::Caches;
use super::known::{KnownManifests, get_blob_id};
use crate::hub::HubOutput;
use crate::replica::{Lag, Replica};
use crate::{Time, list_branch_records};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The most blobs that one round reads, so that an import does not replace the whole cache.
const MAX_BLOB_COUNT: usize = 1 << 14;

/// The manifests of the tips' chains of baselines at the last round.
#[derive(Debug)]
pub(crate) struct ChainIds(HashSet<Id>);

#[derive(Default)]
pub(super) struct CacheWarmer {
    /// `None` before the first round, which reads no blob, and while a job has it.
    chain_ids: Option<ChainIds>,
    is_running: bool,
    next_round_time: Time,
    /// The store's count at the last round.
    visible_count: u64,
}

impl CacheWarmer {
    /// Starts a round if one is due. A hub that is behind its peers starts none.
    pub(super) fn poll(&mut self, replica: &mut Replica, caches: &Arc<Caches>) {
        if self.is_running
            || replica.now < self.next_round_time
            || !caches.has_served_bulk.load(Ordering::Relaxed)
        {
            return;
        }
        self.next_round_time = replica.now + ROUND_INTERVAL;
        let visible_count = replica.store.get_visible_count();
        if visible_count == self.visible_count || replica.get_lag() != Lag::None {
            return;
        }
        (self.is_running, self.visible_count) = (true, visible_count);
        let (caches, old_ids) = (caches.clone(), self.chain_ids.take());
        replica.spawn_job(move |store| {
            let result = store.with_priority(Priority::Background, || {
                cache_new_blobs(store, &caches, old_ids.as_ref())
            });
            // A fetch that meets the same error reports it.
            HubOutput::CloneCacheWarmed(result.ok().or(old_ids)).into()
        });
    }

    pub(super) fn finish_job(&mut self, chain_ids: Option<ChainIds>) {
        (self.is_running, self.chain_ids) = (false, chain_ids);
    }
}

/// Caches the blobs of those manifests in the tips' chains that are not among `old_ids`.
fn cache_new_blobs(
    store: &Store,
    caches: &Caches,
    old_ids: Option<&ChainIds>,
) -> Result<ChainIds, StoreError> {
    let (manifests, encoder) = (
        KnownManifests::new(store, caches),
        BlobEncoder { store, caches },
    );
    let (mut chain_ids, mut read_count) = (HashSet::default(), 0);
    for tip in (list_branch_records(store)?.iter()).filter_map(|record| record.get_tip()) {
        let links =
            manifests.load_absent_chain(tip, |link| !chain_ids.contains(&link.record.id))?;
        chain_ids.extend(links.iter().map(|link| link.record.id));
        // Oldest first: a version is then usually a delta on a cached one.
        let new_links = (links.iter().rev())
            .filter(|link| old_ids.is_some_and(|old_ids| !old_ids.0.contains(&link.record.id)));
        for id in (new_links.flat_map(|link| link.manifest.entries())).filter_map(get_blob_id) {
            if read_count < MAX_BLOB_COUNT && caches.cloned_blobs.get(id).is_none() {
                read_count += 1;
                encoder.encode_with_root(id)?;
            }
        }
    }
    Ok(ChainIds(chain_ids))
}
