//! Holds back a request that depends on the heads of a branch, until the leader has every acknowledged push.
//!
//! An acknowledged push is durable on two hubs (P1), so the durable vectors of all members and draining hubs but one cover it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use weir_format::{Lane, VersionVector};
use weir_protocol::{Capabilities, OrderingMessage};
use weir_store::HeadQuery;

use super::BranchJobOutput;
use super::mesh::Mesh;
use crate::job::Output;
use crate::replica::Replica;
use crate::{ErrorCode, SyncError, Time};

/// How often the leader repeats its queries, whose messages may be lost.
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// After this time, the requests of a round fail as retryable.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct CatchUp {
    /// The tickets for the next round. The vectors of the current one may be older than their requests.
    queued_tickets: Vec<u64>,
    /// The only branches whose open heads those tickets depend on, if they were added with one.
    queued_branches: BTreeSet<String>,
    round: Option<Round>,
    /// Whether a round waits only for the small pushes of the hubs that answer, so that a majority suffices.
    is_partial: bool,
    /// The hubs that have not answered since a round timed out, as a recovering one does not.
    silent_hubs: BTreeSet<Arc<str>>,
}

struct Round {
    nonce: u64,
    tickets: Vec<u64>,
    branches: Vec<String>,
    /// The first answer of each peer.
    vectors: BTreeMap<Arc<str>, VersionVector>,
    start_time: Time,
    next_query_time: Time,
}

/// A round that has finished or timed out.
pub(super) struct FinishedRound {
    pub(super) tickets: Vec<u64>,
    pub(super) result: Result<(), SyncError>,
    /// Whether the leader has all that the hubs which answer it had.
    pub(super) has_reachable_pushes: bool,
}

impl CatchUp {
    /// Returns one for requests that depend only on closing manifests, which are small.
    pub(super) fn new_partial() -> Self {
        Self {
            is_partial: true,
            ..Self::default()
        }
    }

    pub(super) fn add_ticket(&mut self, ticket: u64) {
        self.queued_tickets.push(ticket);
    }

    /// Adds a ticket that needs only the open heads of `branch`, and only those of reachable hubs. Do not mix such
    /// tickets with others.
    pub(super) fn add_branch_ticket(&mut self, ticket: u64, branch: String) {
        self.queued_tickets.push(ticket);
        self.queued_branches.insert(branch);
    }

    /// Adds a ticket that precedes all others of the next round.
    pub(super) fn add_ticket_first(&mut self, ticket: u64) {
        self.queued_tickets.insert(0, ticket);
    }

    pub(super) fn add_vector(&mut self, hub: Arc<str>, nonce: u64, vector: VersionVector) {
        self.silent_hubs.remove(&hub);
        if let Some(round) = &mut self.round
            && round.nonce == nonce
        {
            round.vectors.entry(hub).or_insert(vector);
        }
    }

    /// Queries the peers, and returns the round that has ended.
    pub(super) fn poll(&mut self, replica: &mut Replica, mesh: &mut Mesh) -> Option<FinishedRound> {
        if self.round.is_none() && !self.queued_tickets.is_empty() {
            self.round = Some(Round {
                nonce: replica.random.random(),
                tickets: std::mem::take(&mut self.queued_tickets),
                branches: Vec::from_iter(std::mem::take(&mut self.queued_branches)),
                vectors: BTreeMap::new(),
                start_time: replica.now,
                next_query_time: replica.now,
            });
        }
        let round = self.round.as_mut()?;
        let mut awaited_peers = mesh.list_holders();
        awaited_peers.retain(|hub| match round.vectors.get(hub.as_str()) {
            Some(vector) => vector.iter().any(|(origin, sequence)| {
                replica.storage.durable.get(origin) < sequence
                    && !(self.is_partial && origin.lane() == Lane::Bulk)
            }),
            None => **hub != *replica.name,
        });
        if replica.now >= round.next_query_time {
            round.next_query_time = replica.now + QUERY_INTERVAL;
            let nonce = round.nonce;
            for peer in &awaited_peers {
                let query = if round.branches.is_empty()
                    || mesh.lacks_capabilities(replica, peer, Capabilities::RELEASE_0_7)
                {
                    OrderingMessage::QueryVector { nonce }
                } else {
                    let branches = round.branches.clone();
                    OrderingMessage::QueryBranchVector { nonce, branches }
                };
                mesh.send(replica, peer, query);
            }
        }
        let is_timed_out = replica.get_age(round.start_time) >= ROUND_TIMEOUT;
        if is_timed_out {
            let hubs = awaited_peers.iter().map(|hub| Arc::from(hub.as_str()));
            self.silent_hubs
                .extend(hubs.filter(|hub| !round.vectors.contains_key(hub)));
        }
        let is_unreachable = |hub: &String| {
            self.silent_hubs.contains(hub.as_str())
                || mesh.find_responsive_route(replica, hub).is_none()
        };
        let is_promoted = replica.storage.is_fully_promoted();
        let is_complete = is_promoted && awaited_peers.len() <= 1;
        let has_reachable_pushes =
            is_complete || (is_promoted && awaited_peers.iter().all(is_unreachable));
        // An earlier round has waited for these hubs.
        let is_down = |hub: &String| {
            self.silent_hubs.contains(hub.as_str())
                && mesh.find_responsive_route(replica, hub).is_none()
        };
        let needs_only_reachable_pushes =
            self.is_partial || (!round.branches.is_empty() && awaited_peers.iter().all(is_down));
        let result = if is_complete || (needs_only_reachable_pushes && has_reachable_pushes) {
            Ok(())
        } else if is_timed_out {
            Err(make_timeout_error(&replica.name, &awaited_peers))
        } else {
            return None;
        };
        if !self.queued_tickets.is_empty() {
            replica.wake_at(replica.now);
        }
        self.round.take().map(|round| FinishedRound {
            tickets: round.tickets,
            result,
            has_reachable_pushes,
        })
    }
}

/// Starts the job that answers the [`OrderingMessage::QueryBranchVector`] of `leader`.
pub(super) fn answer_branch_query(
    replica: &mut Replica,
    leader: Arc<str>,
    nonce: u64,
    branches: Vec<String>,
) {
    let mut vector = replica.storage.durable.clone();
    replica.spawn_job(move |store| {
        let has_no_head = |branch: &String| {
            let query = HeadQuery {
                branch: Some(branch),
                open_only: true,
                after: None,
            };
            (store.list_heads(query, 1)).is_ok_and(|heads| heads.is_empty())
        };
        if branches.iter().all(has_no_head) {
            vector = (vector
                .iter()
                .filter(|(origin, _)| origin.lane() == Lane::Small))
            .collect();
        }
        Output::Branch(BranchJobOutput::BranchVector(leader, nonce, vector))
    });
}

fn make_timeout_error(leader: &str, awaited_peers: &[String]) -> SyncError {
    let cause = if awaited_peers.len() > 1 {
        format!("has not caught up with {}", awaited_peers.join(", "))
    } else {
        "has stored manifests that are not visible yet".to_owned()
    };
    let message = format!("the leader {leader} may lack a head of the branch: it {cause}");
    SyncError::new(ErrorCode::Unavailable, message)
}
