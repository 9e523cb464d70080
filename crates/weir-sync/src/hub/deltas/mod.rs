//! Answering [`Message::FetchDeltas`]. Nothing is compressed or encoded once for each leaf.

mod cache;
mod encoder;

use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Id, encode_records};
use weir_protocol::{DeltaFetch, DeltaTarget, ManifestPatch};
use weir_store::{Store, StoreError};

use self::cache::SharedCache;
use self::encoder::{Caches, ReplyEncoder};
use super::listings::Listings;
use crate::job::Output;
use crate::replica::Replica;
use crate::{ConnectionId, Message};

#[derive(Clone)]
pub(super) struct DeltaServer {
    caches: Arc<Caches>,
    /// By manifest and known manifests. The followers of a branch ask for the same few.
    replies: Arc<SharedCache<(Id, Vec<Id>), Reply>>,
}

#[derive(Clone)]
struct Reply {
    records: Bytes,
    patches: Vec<ManifestPatch>,
    searched_count: u64,
    last_ordinal: u64,
}

impl Reply {
    fn to_message(&self, request_id: u64) -> Message {
        if !self.patches.is_empty() {
            return Message::PatchedArtifacts {
                request_id,
                patches: self.patches.clone(),
                records: self.records.clone(),
            };
        }
        Message::Artifacts {
            request_id,
            searched_count: self.searched_count,
            records: self.records.clone(),
        }
    }
}

impl DeltaServer {
    pub(super) fn new() -> Self {
        Self {
            caches: Arc::default(),
            replies: Arc::new(SharedCache::new(32 << 20)),
        }
    }

    /// The reply goes through `listings`, which holds it until its manifests are durable on two hubs.
    pub(super) fn handle_fetch(
        &self,
        replica: &mut Replica,
        listings: &mut Listings,
        connection: ConnectionId,
        request_id: u64,
        fetch: DeltaFetch,
    ) {
        if !replica.begin_reply(connection) {
            return;
        }
        if let DeltaTarget::Manifest(id) = fetch.target
            && let Some(reply) = self.replies.get(&(id, fetch.known.clone()))
        {
            return listings.finish_scoped_fetch(
                replica,
                connection,
                reply.to_message(request_id),
                reply.last_ordinal,
            );
        }
        let server = self.clone();
        let budget_bytes = replica.tuning.bulk_threshold_bytes;
        replica.spawn_job(
            move |store| match server.encode_reply(store, fetch, budget_bytes) {
                Ok(reply) => Output::ScopedReplyRead {
                    connection,
                    message: reply.to_message(request_id),
                    last_ordinal: reply.last_ordinal,
                },
                Err(error) => Output::ReplyRead {
                    connection,
                    message: Message::Refused(error.into()),
                },
            },
        );
    }

    fn encode_reply(
        &self,
        store: &Store,
        fetch: DeltaFetch,
        budget_bytes: usize,
    ) -> Result<Reply, StoreError> {
        let mut encoder = ReplyEncoder::new(store, &self.caches, &fetch.known, budget_bytes)?;
        let mut searched_count = 0;
        match &fetch.target {
            DeltaTarget::Manifest(id) => {
                encoder.add_closure(*id)?;
                searched_count = 1;
            }
            DeltaTarget::Files(files) => {
                for (reference, path) in files {
                    if !encoder.add_file(*reference, path)? {
                        break;
                    }
                    searched_count += 1;
                }
            }
        }
        let reply = Reply {
            records: encode_records(&encoder.records),
            patches: encoder.patches,
            searched_count,
            last_ordinal: encoder.last_ordinal,
        };
        if let DeltaTarget::Manifest(id) = fetch.target
            && reply.last_ordinal > 0
        {
            let patch_bytes: usize = reply.patches.iter().map(|patch| patch.delta.len()).sum();
            self.replies.insert(
                (id, fetch.known),
                reply.clone(),
                reply.records.len() + patch_bytes,
            );
        }
        Ok(reply)
    }
}
