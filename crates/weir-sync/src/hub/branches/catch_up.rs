//! Holds back a request that depends on the heads of a branch, until the leader has every acknowledged push.
//!
//! An acknowledged push is durable on two hubs (P1), so the durable vectors of all members but one cover it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use weir_format::VersionVector;
use weir_protocol::OrderingMessage;

use super::mesh::Mesh;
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
    round: Option<Round>,
}

struct Round {
    nonce: u64,
    tickets: Vec<u64>,
    /// The first answer of each peer.
    vectors: BTreeMap<Arc<str>, VersionVector>,
    start_time: Time,
    next_query_time: Time,
}

/// A round that has finished or timed out.
pub(super) struct FinishedRound {
    pub(super) tickets: Vec<u64>,
    pub(super) result: Result<(), SyncError>,
    /// Whether the leader has all that the hubs which it hears had.
    pub(super) has_reachable_pushes: bool,
}

impl CatchUp {
    pub(super) fn add_ticket(&mut self, ticket: u64) {
        self.queued_tickets.push(ticket);
    }

    /// Adds a ticket that precedes all others of the next round.
    pub(super) fn add_ticket_first(&mut self, ticket: u64) {
        self.queued_tickets.insert(0, ticket);
    }

    pub(super) fn add_vector(&mut self, hub: Arc<str>, nonce: u64, vector: VersionVector) {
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
                vectors: BTreeMap::new(),
                start_time: replica.now,
                next_query_time: replica.now,
            });
        }
        let round = self.round.as_mut()?;
        let mut awaited_peers = mesh.list_members().to_vec();
        awaited_peers.retain(|hub| match round.vectors.get(hub.as_str()) {
            Some(vector) => !replica.storage.durable.includes(vector),
            None => **hub != *replica.name,
        });
        let result = if awaited_peers.len() <= 1 && replica.storage.is_fully_promoted() {
            Ok(())
        } else if replica.get_age(round.start_time) >= ROUND_TIMEOUT {
            Err(make_timeout_error(&replica.name, &awaited_peers))
        } else {
            if replica.now >= round.next_query_time {
                round.next_query_time = replica.now + QUERY_INTERVAL;
                let nonce = round.nonce;
                for peer in &awaited_peers {
                    mesh.send(replica, peer, OrderingMessage::QueryVector { nonce });
                }
            }
            return None;
        };
        if !self.queued_tickets.is_empty() {
            replica.wake_at(replica.now);
        }
        let is_unreachable = |hub: &String| mesh.find_responsive_route(replica, hub).is_none();
        let has_reachable_pushes = result.is_ok()
            || awaited_peers.iter().all(is_unreachable) && replica.storage.is_fully_promoted();
        self.round.take().map(|round| FinishedRound {
            tickets: round.tickets,
            result,
            has_reachable_pushes,
        })
    }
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
