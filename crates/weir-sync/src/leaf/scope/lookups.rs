//! Questions that a scoped leaf puts to its hub for one request, because it holds only a part.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_format::Id;
use weir_format::limits::MAX_MESSAGE_REFERENCE_COUNT;
use weir_store::{HeadQuery, ScopeRecord, Store, StoreError};

use super::ScopeOutput;
use super::heads::are_all_visible;
use crate::leaf::fetch::{Closure, Target};
use crate::replica::Replica;
use crate::{
    ConnectionId, ErrorCode, Listing, ListingQuery, Message, NodeState, Response, SyncError, Time,
};

/// The delay before a hub is asked again about a manifest that it does not show yet.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// A question to a hub.
pub(in crate::leaf) enum Lookup {
    /// The heads of a branch, which the leaf then fetches.
    Branch(String),
    MergeBases([Id; 2]),
}

enum Stage {
    Unsent {
        due_time: Time,
    },
    Sent {
        query_id: u64,
    },
    Fetching {
        heads: Vec<Id>,
        retired_heads: Vec<Id>,
    },
}

/// The unanswered lookups, by request id.
#[derive(Default)]
pub(super) struct Lookups(BTreeMap<u64, (Lookup, Stage)>);

impl Lookup {
    fn build_query(&self, store: &Store) -> Result<ListingQuery, StoreError> {
        Ok(match self {
            Self::Branch(branch) => {
                let query = HeadQuery {
                    branch: Some(branch),
                    open_only: true,
                    after: None,
                };
                let heads = store.list_heads(query, MAX_MESSAGE_REFERENCE_COUNT)?;
                ListingQuery::Branch {
                    branch: branch.clone(),
                    unchecked_heads: heads.iter().map(|head| head.id).collect(),
                }
            }
            Self::MergeBases(heads) => ListingQuery::MergeBases(*heads),
        })
    }
}

impl Lookups {
    pub(super) fn begin(&mut self, request_id: u64, lookup: Lookup) {
        self.0.insert(
            request_id,
            (
                lookup,
                Stage::Unsent {
                    due_time: Time::ZERO,
                },
            ),
        );
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn cancel(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    pub(super) fn fail_all(&mut self, replica: &mut Replica, error: &SyncError) {
        for request_id in std::mem::take(&mut self.0).into_keys() {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    pub(super) fn restart(&mut self) {
        for (_, stage) in self.0.values_mut() {
            *stage = Stage::Unsent {
                due_time: Time::ZERO,
            };
        }
    }

    /// Returns the request that waits for the query `expected_query_id`.
    pub(super) fn find_request_id(&self, expected_query_id: u64) -> Option<u64> {
        let (&request_id, _) = self.0.iter().find(|(_, (_, stage))| matches!(stage, Stage::Sent { query_id } if *query_id == expected_query_id))?;
        Some(request_id)
    }

    /// Takes the hub's answer for `request_id`. Heads are fetched to `depth`.
    pub(super) fn handle_listing(
        &mut self,
        replica: &mut Replica,
        closure: &mut Closure,
        request_id: u64,
        listing: Listing,
        depth: u32,
    ) {
        let (lookup, stage) = self.0.get_mut(&request_id).expect("the lookup is pending");
        let ids: Vec<Id> = listing.entries.iter().map(|&(id, _)| id).collect();
        match lookup {
            Lookup::Branch(_) => {
                for &id in &ids {
                    closure.add_target(
                        id,
                        Target {
                            depth,
                            is_head: true,
                            is_required: true,
                        },
                    );
                }
                *stage = Stage::Fetching {
                    heads: ids,
                    retired_heads: listing.retired_heads,
                };
            }
            // The head is on its way to a hub that is serving.
            Lookup::MergeBases(_)
                if listing.last_id.is_some() && replica.get_state() == NodeState::Serving =>
            {
                *stage = Stage::Unsent {
                    due_time: replica.now + RETRY_DELAY,
                };
            }
            Lookup::MergeBases(_) => {
                self.0.remove(&request_id);
                let result = match listing.last_id {
                    Some(id) => Err(SyncError::new(
                        ErrorCode::NotFound,
                        format!("the hub has no manifest {id}"),
                    )),
                    None => Ok(Response::MergeBases(ids)),
                };
                replica.reply(request_id, result);
            }
        }
    }

    /// Sends the queries that are due, and appends the branches that have been fetched to `outputs`.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        closure: &Closure,
        outputs: &mut Vec<ScopeOutput>,
    ) {
        self.0.retain(|&request_id, (lookup, stage)| {
            match advance_lookup(replica, connection, closure, lookup, stage) {
                Ok(false) => true,
                Ok(true) => {
                    if let Lookup::Branch(branch) = lookup {
                        outputs.push(ScopeOutput::BranchFetched {
                            request_id,
                            branch: std::mem::take(branch),
                        });
                    }
                    false
                }
                Err(error) => {
                    replica.reply(request_id, Err(error));
                    false
                }
            }
        });
    }
}

/// Returns whether the lookup has fetched all its heads.
fn advance_lookup(
    replica: &mut Replica,
    connection: ConnectionId,
    closure: &Closure,
    lookup: &Lookup,
    stage: &mut Stage,
) -> Result<bool, SyncError> {
    match stage {
        Stage::Unsent { due_time } if *due_time > replica.now => replica.wake_at(*due_time),
        Stage::Unsent { .. } => {
            let query = lookup.build_query(&replica.store)?;
            let query_id = replica.allocate_number();
            replica.send(
                connection,
                &Message::List {
                    request_id: query_id,
                    query,
                },
            );
            *stage = Stage::Sent { query_id };
        }
        Stage::Sent { .. } => {}
        Stage::Fetching {
            heads,
            retired_heads,
        } => {
            if !closure.has_unexamined_targets() && are_all_visible(&replica.store, heads) {
                for &id in retired_heads.iter() {
                    replica.write_entry(|writer| {
                        writer.append_scope_record(ScopeRecord::RetireHead(id))
                    })?;
                }
                return Ok(true);
            }
        }
    }
    Ok(false)
}
