//! Questions that a scoped leaf puts to its hub for one request, because it holds only a part.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_format::Id;
use weir_format::limits::MAX_MESSAGE_REFERENCE_COUNT;
use weir_history::{History, MAX_COMPARED_CLOSED_HEAD_COUNT};
use weir_store::{HeadQuery, ScopeRecord, Store, StoreError};

use super::ScopeOutput;
use super::heads::are_all_visible;
use crate::leaf::fetch::{Closure, Fetcher, Target};
use crate::replica::Replica;
use crate::{
    ConnectionId, ErrorCode, Listing, ListingQuery, Message, NodeState, Response, SyncError, Time,
};

/// The delay before a hub is asked again about a manifest that it does not show yet.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The unanswered queries on a connection at which further lookups wait. With the leaf's fetches, they stay below the
/// 32 unanswered requests at which a hub closes the connection.
const MAX_PENDING_QUERY_COUNT: usize = 12;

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

#[derive(Default)]
pub(super) struct Lookups {
    /// The unanswered lookups, by request id.
    pending: BTreeMap<u64, (Lookup, Stage)>,
    /// The hub that is asked for merge bases, which are the same on all that have both heads.
    source: Option<ConnectionId>,
    /// How often in a row it has lacked a head.
    miss_count: u32,
}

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
                let open_ids = heads.iter().map(|head| head.id);
                ListingQuery::Branch {
                    branch: branch.clone(),
                    unchecked_heads: open_ids
                        .chain(list_closed_heads(store, branch)?)
                        .take(MAX_MESSAGE_REFERENCE_COUNT)
                        .collect(),
                }
            }
            Self::MergeBases(heads) => ListingQuery::MergeBases(*heads),
        })
    }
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
    pub(super) fn begin(&mut self, request_id: u64, lookup: Lookup) {
        self.pending.insert(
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
        self.pending.is_empty()
    }

    /// Returns how often the source has lacked a head, if merge bases are outstanding.
    pub(super) fn get_miss_count(&self) -> Option<u32> {
        let mut lookups = self.pending.values();
        lookups
            .any(|(lookup, _)| matches!(lookup, Lookup::MergeBases(_)))
            .then_some(self.miss_count)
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
            *stage = Stage::Unsent {
                due_time: Time::ZERO,
            };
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
        let (lookup, stage) = self
            .pending
            .get_mut(&request_id)
            .expect("the lookup is pending");
        let ids: Vec<Id> = listing.entries.iter().map(|&(id, _)| id).collect();
        match lookup {
            Lookup::Branch(branch) => {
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
            // The head is on its way to a hub that is serving, or another hub has it.
            Lookup::MergeBases(_)
                if listing.last_id.is_some() && replica.get_state() == NodeState::Serving =>
            {
                self.miss_count += 1;
                *stage = Stage::Unsent {
                    due_time: replica.now + RETRY_DELAY,
                };
            }
            Lookup::MergeBases(_) => {
                self.pending.remove(&request_id);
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

    /// Sends the queries that are due, and appends the branches that have been fetched to `outputs`. Unless the hub
    /// `is_readable`, it is asked only for merge bases, and only while its lack of a head is not final.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        is_readable: bool,
        fetcher: &Fetcher,
        outputs: &mut Vec<ScopeOutput>,
    ) {
        let source = fetcher.get_source(connection);
        let is_new_source = self.source.replace(source) != Some(source);
        if is_new_source || self.get_miss_count().is_none() {
            self.miss_count = 0;
        }
        self.pending.retain(|&request_id, (lookup, stage)| {
            let connection = match lookup {
                Lookup::Branch(_) if !is_readable => return true,
                Lookup::MergeBases(_)
                    if !is_readable && replica.get_state() != NodeState::Serving =>
                {
                    return true;
                }
                Lookup::Branch(_) => connection,
                Lookup::MergeBases(_) if is_new_source => {
                    *stage = Stage::Unsent {
                        due_time: Time::ZERO,
                    };
                    source
                }
                Lookup::MergeBases(_) => source,
            };
            match advance_lookup(replica, connection, &fetcher.closure, lookup, stage) {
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
    let is_at_query_limit = (replica.connections.get(&connection))
        .is_some_and(|connection| connection.queries.len() >= MAX_PENDING_QUERY_COUNT);
    match stage {
        Stage::Unsent { due_time } if *due_time > replica.now => replica.wake_at(*due_time),
        Stage::Unsent { .. } if is_at_query_limit => {}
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
            if let Lookup::Branch(branch) = lookup
                && !closure.has_unexamined_targets()
                && are_all_visible(&replica.store, heads)
            {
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
