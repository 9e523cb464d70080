//! Answering [`Message::FetchDeltas`]. Nothing is compressed or encoded once for each leaf.

mod blobs;
mod cache;
mod clone_cache;
mod encoder;
mod jumps;
mod known;
mod warming;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Id, Reference};
use weir_protocol::{DeltaFetch, DeltaTarget, ManifestPatch};
use weir_store::{Presence, Store, StoreError};

use self::cache::Caches;
use self::encoder::ReplyEncoder;
use self::warming::CacheWarmer;
pub(super) use self::warming::ChainIds;
use super::HubOutput;
use super::listings::{Listings, Requester};
use crate::replica::Replica;
use crate::{JobClass, Message, Time, Tuning};

/// How long a fetch waits for a manifest that is stored here and not visible yet. A handoff can overtake this hub's fsync.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(20);

/// A manifest and the known manifests. The followers of a branch ask for the same few.
type ReplyKey = (Id, Vec<Id>);

#[derive(Default)]
pub(super) struct DeltaServer {
    caches: Arc<Caches>,
    /// The repairs before `caches` was created.
    repaired_count: u64,
    /// For each reply that a job is encoding, the leaves that have asked for it since.
    joined: BTreeMap<ReplyKey, Vec<Requester>>,
    early_fetches: Vec<EarlyFetch>,
    warmer: CacheWarmer,
}

/// A fetch of a manifest that was stored and not among the first `visible_count` visible ones.
#[derive(Debug)]
struct EarlyFetch {
    requester: Requester,
    fetch: DeltaFetch,
    visible_count: u64,
    deadline: Time,
}

#[derive(Clone, Debug)]
struct Reply {
    records: Bytes,
    patches: Vec<ManifestPatch>,
    searched_count: u64,
    last_ordinal: u64,
}

/// The result of a job that encoded a reply.
#[derive(Debug)]
pub(crate) struct EncodedReply {
    requester: Requester,
    key: Option<ReplyKey>,
    result: Result<Reply, StoreError>,
    /// If set, the result is discarded.
    early_fetch: Option<Box<EarlyFetch>>,
}

impl Reply {
    /// Sends the reply through `listings`, which holds it until its manifests are durable on two hubs.
    fn send(&self, replica: &mut Replica, listings: &mut Listings, requester: Requester) {
        let (request_id, records) = (requester.request_id, self.records.clone());
        let message = if self.patches.is_empty() {
            Message::Artifacts {
                request_id,
                searched_count: self.searched_count,
                records,
            }
        } else {
            Message::PatchedArtifacts {
                request_id,
                patches: self.patches.clone(),
                records,
            }
        };
        listings.finish_scoped_fetch(replica, requester.connection, message, self.last_ordinal);
    }
}

impl DeltaServer {
    pub(super) fn handle_fetch(
        &mut self,
        replica: &mut Replica,
        listings: &mut Listings,
        requester: Requester,
        fetch: DeltaFetch,
    ) {
        if !replica.begin_reply(requester.connection) {
            return;
        }
        // The caches hold unverified records, which may have the damage that was repaired.
        if self.repaired_count != replica.counters.repaired_artifact_count {
            self.repaired_count = replica.counters.repaired_artifact_count;
            self.caches = Arc::default();
        }
        let key = match fetch.target {
            DeltaTarget::Manifest(id) if fetch.recent_prefixes.is_empty() => {
                Some((id, fetch.known.clone()))
            }
            _ => None,
        };
        if let Some(key) = &key {
            if let Some(reply) = self.caches.replies.get(key) {
                return reply.send(replica, listings, requester);
            }
            if let Some(joined) = self.joined.get_mut(key) {
                return joined.push(requester);
            }
            self.joined.insert(key.clone(), Vec::new());
        }
        let deadline = key.is_none().then_some(replica.now + ARRIVAL_TIMEOUT);
        self.spawn_job(replica, requester, fetch, key, deadline);
    }

    /// Tries the early fetches again after the timeline has grown, and for the last time at their deadlines.
    pub(super) fn poll(&mut self, replica: &mut Replica) {
        self.warmer.poll(replica, &self.caches);
        for early in std::mem::take(&mut self.early_fetches) {
            let deadline = Some(early.deadline).filter(|&deadline| deadline > replica.now);
            if deadline.is_some() && early.visible_count == replica.store.get_visible_count() {
                replica.wake_at(early.deadline);
                self.early_fetches.push(early);
            } else {
                self.spawn_job(replica, early.requester, early.fetch, None, deadline);
            }
        }
    }

    /// With a `deadline`, the fetch may turn out to be early.
    fn spawn_job(
        &self,
        replica: &mut Replica,
        requester: Requester,
        fetch: DeltaFetch,
        key: Option<ReplyKey>,
        deadline: Option<Time>,
    ) {
        let visible_count = replica.store.get_visible_count();
        let caches = self.caches.clone();
        let tuning = replica.tuning.clone();
        // Other followers join this job, and must not wait because its first requester is over its share.
        let is_joinable = key.is_some();
        let charged_id = (fetch.known.is_empty()).then_some(requester.connection);
        let is_jump = matches!(&fetch.target, DeltaTarget::Files(files) if files.len() >= tuning.min_jump_file_count);
        // A leaf that has nothing is cloning.
        let (class, priority) = if fetch.known.is_empty() {
            (JobClass::Transfer, weir_store::Priority::Background)
        } else if is_jump {
            (JobClass::Transfer, weir_store::Priority::Interactive)
        } else {
            (JobClass::Fetch, weir_store::Priority::Interactive)
        };
        let work = move |store: &Store| {
            let result =
                store.with_priority(priority, || encode_reply(store, &caches, &fetch, &tuning));
            if let (Some(key), Ok(reply)) = (&key, &result)
                && reply.last_ordinal > 0
            {
                let patch_bytes: usize = reply.patches.iter().map(|patch| patch.delta.len()).sum();
                let size_bytes = reply.records.len() + patch_bytes;
                caches
                    .replies
                    .insert(key.clone(), reply.clone(), size_bytes);
            }
            let mut early_fetch = None;
            if let (Some(deadline), &DeltaTarget::Manifest(id)) = (deadline, &fetch.target)
                && result.as_ref().is_ok_and(|reply| reply.last_ordinal == 0)
                && let Ok(Presence::Staged | Presence::Durable) =
                    store.get_presence(Reference::manifest(id))
            {
                early_fetch = Some(Box::new(EarlyFetch {
                    requester,
                    fetch,
                    visible_count,
                    deadline,
                }));
            }
            HubOutput::DeltasEncoded(EncodedReply {
                early_fetch,
                requester,
                key,
                result,
            })
            .into()
        };
        if is_joinable {
            replica.spawn_shared_job(class, charged_id, work);
        } else {
            replica.spawn_requested_job(class, requester.connection, work);
        }
    }

    pub(super) fn finish_warming(&mut self, chain_ids: Option<ChainIds>) {
        self.warmer.finish_job(chain_ids);
    }

    pub(super) fn finish_job(
        &mut self,
        replica: &mut Replica,
        listings: &mut Listings,
        encoded: EncodedReply,
    ) {
        if let Some(early_fetch) = encoded.early_fetch {
            return self.early_fetches.push(*early_fetch);
        }
        let joined = encoded.key.and_then(|key| self.joined.remove(&key));
        for requester in std::iter::once(encoded.requester).chain(joined.unwrap_or_default()) {
            match &encoded.result {
                Ok(reply) => reply.send(replica, listings, requester),
                Err(error) => replica.refuse(requester.connection, error.clone().into()),
            }
        }
    }
}

fn encode_reply(
    store: &Store,
    caches: &Caches,
    fetch: &DeltaFetch,
    tuning: &Tuning,
) -> Result<Reply, StoreError> {
    let mut encoder = ReplyEncoder::new(store, caches, fetch, tuning)?;
    let searched_count = match &fetch.target {
        DeltaTarget::Manifest(id) => encoder.add_closure(*id).map(|()| 1)?,
        DeltaTarget::Files(files) => encoder.add_files(files)? as u64,
    };
    Ok(Reply {
        records: encoder.records.into(),
        patches: encoder.patches,
        searched_count,
        last_ordinal: encoder.last_ordinal,
    })
}
