//! Asks a hub for the heads of a branch that a scoped leaf does not follow, and fetches them.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::Id;
use weir_format::limits::MAX_MESSAGE_REFERENCE_COUNT;
use weir_history::{History, MAX_COMPARED_CLOSED_HEAD_COUNT};
use weir_store::{HeadQuery, ScopeRecord, Store, StoreError};

use super::ScopeOutput;
use super::heads::are_all_visible;
use crate::leaf::fetch::{Closure, Target};
use crate::replica::Replica;
use crate::{ConnectionId, Listing, ListingQuery, Message, SyncError};

/// The unanswered queries on a connection at which further lookups wait. With the leaf's fetches, they stay below the
/// 32 unanswered requests at which a hub closes the connection.
const MAX_PENDING_QUERY_COUNT: usize = 12;

enum Stage {
    Unsent,
    Sent {
        query_id: u64,
    },
    Fetching {
        heads: Vec<Id>,
        retired_heads: Vec<Id>,
    },
}

#[derive(Default)]
pub(super) struct Lookups {
    /// The unanswered lookups, by request id, each with its branch.
    pending: BTreeMap<u64, (String, Stage)>,
}

fn build_query(store: &Store, branch: &str) -> Result<ListingQuery, StoreError> {
    let query = HeadQuery {
        branch: Some(branch),
        open_only: true,
        after: None,
    };
    let heads = store.list_heads(query, MAX_MESSAGE_REFERENCE_COUNT)?;
    let open_ids = heads.iter().map(|head| head.id);
    Ok(ListingQuery::Branch {
        branch: branch.to_owned(),
        unchecked_heads: open_ids
            .chain(list_closed_heads(store, branch)?)
            .take(MAX_MESSAGE_REFERENCE_COUNT)
            .collect(),
    })
}

/// Returns the closed heads among which the name of `branch` is resolved, newest first.
fn list_closed_heads(store: &Store, branch: &str) -> Result<Vec<Id>, StoreError> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    let heads = store.list_heads(query, MAX_COMPARED_CLOSED_HEAD_COUNT)?;
    Ok(heads
        .iter()
        .filter(|head| head.closed)
        .map(|head| head.id)
        .collect())
}

/// Returns the open ones of `retired_heads`, and the closed ones that the name of `branch` would otherwise mean.
/// Any other closed head stays, since a repeated `close` looks for it.
fn select_retirements(
    store: &Store,
    branch: &str,
    retired_heads: &[Id],
) -> Result<Vec<Id>, StoreError> {
    let mut closed_heads = list_closed_heads(store, branch)?;
    let (closed_candidates, mut retirements): (Vec<Id>, Vec<Id>) = retired_heads
        .iter()
        .partition(|id| closed_heads.contains(id));
    if closed_candidates.is_empty() {
        return Ok(retirements);
    }
    let history = History::new(Arc::new(store.clone()));
    // The command that resolves the name reports any error.
    while let Ok(Some(id)) = history.select_last_closed_head(closed_heads.iter().copied())
        && closed_candidates.contains(&id)
    {
        closed_heads.retain(|&head| head != id);
        retirements.push(id);
    }
    Ok(retirements)
}

impl Lookups {
    pub(super) fn begin(&mut self, request_id: u64, branch: String) {
        self.pending.insert(request_id, (branch, Stage::Unsent));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(super) fn cancel(&mut self, request_id: u64) {
        self.pending.remove(&request_id);
    }

    pub(super) fn fail_all(&mut self, replica: &mut Replica, error: &SyncError) {
        for request_id in std::mem::take(&mut self.pending).into_keys() {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    pub(super) fn restart(&mut self) {
        for (_, stage) in self.pending.values_mut() {
            *stage = Stage::Unsent;
        }
    }

    /// Returns the request that waits for the query `expected_query_id`.
    pub(super) fn find_request_id(&self, expected_query_id: u64) -> Option<u64> {
        let (&request_id, _) = self.pending.iter().find(|(_, (_, stage))| matches!(stage, Stage::Sent { query_id } if *query_id == expected_query_id))?;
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
        let (branch, stage) = self
            .pending
            .get_mut(&request_id)
            .expect("the lookup is pending");
        let ids: Vec<Id> = listing.entries.iter().map(|&(id, _)| id).collect();
        let boundary = closure.epoch_boundary;
        let lost_heads = match boundary.list_earlier_heads(&replica.store, Some(branch)) {
            Ok(heads) => heads.into_iter().map(|head| head.id),
            Err(error) => {
                self.pending.remove(&request_id);
                replica.stop_if_failed(&error);
                return replica.reply(request_id, Err(error.into()));
            }
        };
        let mut retired_heads = listing.retired_heads;
        retired_heads.extend(lost_heads.filter(|id| !ids.contains(id)));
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
            retired_heads,
        };
    }

    /// Sends the queries that are due, and appends the branches that have been fetched to `outputs`.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        closure: &Closure,
        outputs: &mut Vec<ScopeOutput>,
    ) {
        self.pending.retain(|&request_id, (branch, stage)| {
            match advance_lookup(replica, connection, closure, branch, stage) {
                Ok(false) => true,
                Ok(true) => {
                    outputs.push(ScopeOutput::BranchFetched {
                        request_id,
                        branch: std::mem::take(branch),
                    });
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

/// Whether further lookups must wait until `connection` has answered some.
pub(super) fn is_at_query_limit(replica: &Replica, connection: ConnectionId) -> bool {
    replica
        .connections
        .get(&connection)
        .is_some_and(|connection| {
            connection.queries.len() + connection.optional_query_ids.len()
                >= MAX_PENDING_QUERY_COUNT
        })
}

/// Returns whether the lookup has fetched all its heads.
fn advance_lookup(
    replica: &mut Replica,
    connection: ConnectionId,
    closure: &Closure,
    branch: &str,
    stage: &mut Stage,
) -> Result<bool, SyncError> {
    match stage {
        Stage::Unsent if is_at_query_limit(replica, connection) => {}
        Stage::Unsent => {
            let query = build_query(&replica.store, branch)?;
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
                for id in select_retirements(&replica.store, branch, retired_heads)? {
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
