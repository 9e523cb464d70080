//! Admitting connections: authentication, and the quota of deferred artifacts.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Lane;
use weir_store::Store;

use super::Hub;
use crate::job::Output;
use crate::replica::Role;
use crate::{ConnectionId, ErrorCode, Hello, NodeState, SyncError, Time};

/// The tokens that are past their quota. Quotas apply only to pushes: replication is never refused.
#[derive(Default)]
pub(super) struct Quotas {
    exceeded_tokens: BTreeSet<String>,
    next_check_time: Time,
    is_counting: bool,
}

impl Quotas {
    pub fn finish_count(&mut self, exceeded_tokens: BTreeSet<String>) {
        (self.exceeded_tokens, self.is_counting) = (exceeded_tokens, false);
    }
}

/// Returns the token's part of a sender's name, which is `TOKEN` or `TOKEN/LABEL`.
pub(super) fn get_token_name(sender: &str) -> &str {
    sender.split_once('/').map_or(sender, |(token, _)| token)
}

fn find_exceeded_tokens(store: &Store, max_deferred_count: usize) -> BTreeSet<String> {
    let (mut counts, mut cursor) = (BTreeMap::<String, usize>::new(), 0);
    loop {
        let page = store.list_deferred(cursor, 4096);
        let Some(last) = page.last() else { break };
        cursor = last.sequence;
        for run in page.chunk_by(|first, second| first.arrival.sender == second.arrival.sender) {
            *counts
                .entry(get_token_name(&run[0].arrival.sender).to_owned())
                .or_default() += run.len();
        }
    }
    counts
        .into_iter()
        .filter(|&(_, count)| count > max_deferred_count)
        .map(|(token, _)| token)
        .collect()
}

impl Hub {
    pub(super) fn handle_hello(&mut self, id: ConnectionId, hello: Hello) -> Result<(), SyncError> {
        let certified_hub = self.replica.check_hello(id, &hello)?;
        let Some(secret) = &hello.token else {
            let reason = if certified_hub.as_ref() != Some(&hello.name) {
                format!(
                    "the connection has no token, and no certificate for the hub {:?}",
                    hello.name
                )
            } else if !self
                .peers
                .get(hello.name.as_str())
                .is_some_and(|peer| peer.may_connect())
            {
                format!("the hub {:?} is not a member of this cluster", hello.name)
            } else {
                self.replica
                    .send_welcome(id, Role::Peer, hello.name.as_str().into(), &hello);
                self.attach_peer(id);
                return Ok(());
            };
            return Err(SyncError::new(ErrorCode::Unauthenticated, reason));
        };
        // A recovering hub takes nothing from a client but signed admin records, which is how an operator removes
        // the peer that it is waiting for. It may not know a new token yet, so its refusal is retryable.
        let token = self
            .administration
            .membership
            .authenticate_token(secret, self.replica.unix_time);
        let token = match (self.replica.get_state(), token) {
            (NodeState::Recovering, Ok(token)) => token,
            (_, token) if self.is_answering_clients() => token?,
            _ => return Err(self.make_state_error()),
        };
        let role = Role::Client {
            access: token.access,
            token_hash: Some(token.hash),
        };
        self.replica.send_welcome(
            id,
            role,
            format!("{}/{}", token.name, hello.name).into(),
            &hello,
        );
        if hello.lane == Lane::Small {
            self.branches.attach_connection(&mut self.replica, id);
        }
        if hello.lane == Lane::Small && self.is_answering_clients() {
            self.send_hub_changes(id);
            self.replica.restart_missing_fetches(id);
        }
        Ok(())
    }

    fn is_answering_clients(&self) -> bool {
        matches!(
            self.replica.get_state(),
            NodeState::Serving | NodeState::Isolated | NodeState::DiskFull
        )
    }

    /// Closes the connections of clients that would be refused if they connected now.
    pub(super) fn disconnect_invalid_clients(&mut self) {
        let state_error = (!self.is_answering_clients()).then(|| self.make_state_error());
        let is_recovering = self.replica.get_state() == NodeState::Recovering;
        let membership = &self.administration.membership;
        let invalid = self
            .replica
            .connections
            .iter()
            .filter_map(|(&id, connection)| match connection.role {
                Role::Client {
                    token_hash: Some(hash),
                    ..
                } => {
                    let error = state_error
                        .clone()
                        .filter(|_| !is_recovering || connection.is_following)
                        .or_else(|| membership.check_token(hash, self.replica.unix_time).err());
                    error.map(|error| (id, error))
                }
                _ => None,
            });
        invalid
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|(id, error)| self.replica.refuse(id, error));
    }

    pub(super) fn check_quota(&self, sender: &str) -> Result<(), SyncError> {
        let token = get_token_name(sender);
        if !self.quotas.exceeded_tokens.contains(token) {
            return Ok(());
        }
        let limit = self.replica.tuning.max_deferred_count_per_token;
        let message = format!(
            "the token {token:?} has more than {limit} deferred manifests: supply what they lack"
        );
        Err(SyncError::new(ErrorCode::QuotaExceeded, message))
    }

    /// Applies token expiry and quotas.
    pub(super) fn tick_clients(&mut self) {
        if self.replica.now < self.quotas.next_check_time {
            return;
        }
        self.quotas.next_check_time = self.replica.now + self.replica.tuning.connection_timeout / 5;
        self.disconnect_invalid_clients();
        let limit = self.replica.tuning.max_deferred_count_per_token;
        if self.replica.store.get_status().deferred_count <= limit as u64 {
            self.quotas.exceeded_tokens.clear();
        } else if !std::mem::replace(&mut self.quotas.is_counting, true) {
            self.replica
                .spawn_job(move |store| Output::QuotasCounted(find_exceeded_tokens(store, limit)));
        }
    }
}
