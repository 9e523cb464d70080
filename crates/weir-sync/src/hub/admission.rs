//! Which connections and pushes a [`Hub`] admits, given its state, its membership and its limits.

use std::time::Duration;

use bytes::Bytes;
use weir_format::{Id, Kind, Lane, Pusher, Record};
use weir_protocol::{Action, TOKEN_FLUSH_TIMEOUT};
use weir_store::{StoreError, VerifiedRecords};

use super::Hub;
use super::peers::Peer;
use super::pushes::{AdmittedPush, Caller};
use crate::authorization::{find_refused_manifest, log_refusal};
use crate::inbound::{PreparedPush, WirePush, make_backlog_error};
use crate::replica::Role;
use crate::{AdminChange, ConnectionId, ErrorCode, Hello, Message, NodeState, Removal, SyncError};

/// An isolation shorter than this only delays pushes, since it is usually a burst of load.
const ISOLATION_GRACE_PERIOD: Duration = Duration::from_millis(2500);

impl Hub {
    pub(super) fn handle_hello(
        &mut self,
        id: ConnectionId,
        hello: &Hello,
    ) -> Result<(), SyncError> {
        let certified_hub = self.replica.check_hello(id, hello)?;
        if let Some(secret) = &hello.token {
            return self.admit_client(id, hello, secret);
        }
        let name = &hello.name;
        let reason = if certified_hub.as_ref() != Some(name) {
            format!("the connection has no token, and no certificate for the hub {name:?}")
        } else if self.should_request_hub_records(name) {
            if let Some(connection) = self.replica.connections.get_mut(&id) {
                connection.role = Role::UnknownHub;
                connection.name = name.as_str().into();
            }
            self.replica.send(id, &Message::RequestAdminRecords);
            return Ok(());
        } else if !self.peers.get(name).is_some_and(Peer::may_connect) {
            self.administration
                .send_hub_revocation(&mut self.replica, id, name);
            format!("the hub {name:?} is not a member of this cluster")
        } else {
            self.check_peer_release(name, hello.release)?;
            self.replica
                .send_welcome(id, Role::Peer, name.as_str().into(), hello);
            self.attach_peer(id);
            return Ok(());
        };
        Err(SyncError::new(ErrorCode::Unauthenticated, reason))
    }

    /// Whether `name` may have been added unknown to every member, or may have replaced them. A revoked hub could
    /// withhold its revocation, so the members' records come first.
    fn should_request_hub_records(&self, name: &str) -> bool {
        let membership = &self.administration.membership;
        !membership.is_member(name)
            && membership.get_removal(name).is_none()
            && (self.peers.are_all_unreachable(&self.replica)
                || self.peers.list_members().all(|peer| peer.state.is_some()))
    }

    /// Applies the signed records that another hub has sent. An unknown hub then connects again, as a member.
    pub(super) fn handle_hub_records(&mut self, id: ConnectionId, records: &[Bytes]) {
        let connection = &self.replica.connections[&id];
        let (name, role) = (connection.name.clone(), connection.role.clone());
        if !matches!(role, Role::Peer | Role::Dialing | Role::UnknownHub) {
            return self.replica.refuse_message(id);
        }
        let mut result = self.apply_signed_records(records);
        if role == Role::UnknownHub {
            self.peers.mark_self_introduced(&name);
            let message = "the records are applied; connect again";
            result = result.and(Err(SyncError::new(ErrorCode::Unavailable, message)));
        }
        if let Err(error) = result {
            self.replica.refuse(id, error);
        }
    }

    /// Applies `records` in memory, ahead of their copies in the store.
    pub(super) fn apply_signed_records(&mut self, records: &[Bytes]) -> Result<(), SyncError> {
        let previous_changes = self.administration.membership.list_hub_changes();
        let result = records
            .iter()
            .try_for_each(|content| self.administration.apply_record(content));
        self.apply_membership(&previous_changes);
        result
    }

    fn admit_client(
        &mut self,
        id: ConnectionId,
        hello: &Hello,
        secret: &str,
    ) -> Result<(), SyncError> {
        // A recovering hub takes nothing from a client but signed admin records, which is how an operator
        // removes the peer that it is waiting for. It may not know a new token yet, so its refusal is retryable.
        let token = self.administration.membership.authenticate_on_hub(
            secret,
            self.replica.unix_time,
            self.replica.get_state(),
            self.replica
                .storage
                .get_flush_start_time()
                .is_some_and(|time| self.replica.get_age(time) >= TOKEN_FLUSH_TIMEOUT),
        );
        let token = match (self.replica.get_state(), token) {
            (NodeState::Recovering, Ok(token)) => token,
            (_, token) if self.is_answering_clients() => token.inspect_err(|error| {
                if !error.code.is_retryable() {
                    let name = self.administration.membership.find_token_name(secret);
                    log_refusal(
                        name.as_deref(),
                        format_args!("a connection of {:?}: {error}", hello.name),
                    );
                }
            })?,
            _ => return Err(self.make_state_error()),
        };
        let name = format!("{}/{}", Pusher::escape_name(&token.name), hello.name);
        let role = Role::Client {
            access: token.access,
            token: Some(token.into_owned().into()),
        };
        self.replica.send_welcome(id, role, name.into(), hello);
        if hello.lane == Lane::Small {
            self.branches.attach_connection(&mut self.replica, id);
            if self.is_answering_clients() {
                self.administration.send_hub_changes(&mut self.replica, id);
                self.replication
                    .restart_missing_fetches(&mut self.replica, id);
            }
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
        let mut refusals = Vec::new();
        for (&id, connection) in &self.replica.connections {
            let Some(token) = connection.get_token() else {
                continue;
            };
            if let Some(error) = &state_error
                && (!is_recovering || connection.is_following)
            {
                refusals.push((id, error.clone()));
            } else if let Err(error) = self
                .administration
                .membership
                .check_validity(token, self.replica.unix_time)
            {
                log_refusal(Some(&token.name), &error);
                refusals.push((id, error));
            }
        }
        for (id, error) in refusals {
            self.replica.refuse(id, error);
        }
    }

    pub(super) fn apply_admin_records(&mut self, ids: &[Id]) {
        let previous_changes = self.administration.membership.list_hub_changes();
        self.administration.apply_records(&mut self.replica, ids);
        self.apply_membership(&previous_changes);
    }

    /// Tells everything that depends on the membership that it may have changed.
    fn apply_membership(&mut self, previous_changes: &[AdminChange]) {
        self.mark_store_finalized();
        let membership = self.administration.membership.clone();
        self.replica.shared.set_membership(membership.clone());
        self.pushes.reject_revoked(&mut self.replica);
        self.branches.set_membership(&membership);
        self.peers.apply_membership(&self.replica, &membership);
        self.disconnect_outdated_peers();
        self.recovery
            .set_hub_records(self.administration.list_hub_records());
        self.administration
            .send_new_records(&mut self.replica, &self.peers);
        self.disconnect_invalid_clients();
        if membership.list_hub_changes() != previous_changes {
            for id in self.replica.list_connections(Role::is_established) {
                if self.replica.connections[&id].is_small_client() {
                    self.administration.send_hub_changes(&mut self.replica, id);
                }
            }
        }
    }

    pub(super) fn handle_wire_push(
        &mut self,
        id: ConnectionId,
        push: WirePush,
        result: Result<PreparedPush, StoreError>,
    ) {
        let Some(connection) = self.replica.connections.get(&id) else {
            return;
        };
        let Some(token) = connection.get_token().cloned() else {
            return self.replica.refuse_message(id);
        };
        let caller = Caller {
            connection: Some(id),
            request_id: push.request_id,
        };
        let backlog_result = match self.replica.shared.has_push_backlog(id) {
            true => Err(make_backlog_error(&self.replica.name)),
            false => self.branches.check_backlog(&self.replica, id),
        };
        let admitted = self.pushes.limits.register_push(
            &self.replica,
            caller,
            connection.name.clone(),
            connection.lane,
            push.body.len(),
        );
        let is_query = |prepared| self.is_visibility_query(prepared);
        // A push with nothing new only asks for an acknowledgement.
        let has_new_records = |prepared: &PreparedPush| !prepared.new_records.records().is_empty();
        if result.as_ref().is_ok_and(has_new_records)
            && let Err(error) = backlog_result
        {
            admitted.reject(&mut self.replica, error)
        } else if let Err(error) = token.authorize(Action::Write)
            && !result.as_ref().is_ok_and(is_query)
        {
            admitted.reject(&mut self.replica, error)
        } else {
            self.finish_push_verification(admitted, push, result)
        }
    }

    /// Whether `push` has only manifests that this hub shows already. It stores nothing: a leaf sends it to learn which
    /// hubs hold them, and keeps it in its outbox until it is acknowledged.
    fn is_visibility_query(&self, push: &PreparedPush) -> bool {
        let ids = &push.condition.visible;
        !ids.is_empty()
            && ids.len() == push.condition.durable.len()
            && push.new_records.records().is_empty()
            && ids
                .iter()
                .all(|&id| matches!(self.replica.store.is_visible(id), Ok(true)))
    }

    pub(super) fn handle_local_push(
        &mut self,
        request_id: u64,
        records: VerifiedRecords,
        require_visible: bool,
        sender: &str,
    ) {
        let caller = Caller {
            connection: None,
            request_id,
        };
        let admitted = self.pushes.limits.register_push(
            &self.replica,
            caller,
            sender.into(),
            Lane::Small,
            records.body().len(),
        );
        match PreparedPush::new(&self.replica.store, records, require_visible) {
            Ok(prepared) => self.admit_push(admitted, prepared),
            Err(error) => admitted.reject(&mut self.replica, error.into()),
        }
    }

    pub(super) fn finish_push_verification(
        &mut self,
        admitted: AdmittedPush,
        push: WirePush,
        result: Result<PreparedPush, StoreError>,
    ) {
        // A client that has left sends its push again.
        let Some(token) = admitted.find_token(&self.replica) else {
            return;
        };
        let (awaited_id, refusal) = match result {
            Ok(prepared) => {
                match find_refused_manifest(token, &self.replica.store, &prepared.new_records) {
                    None => return self.admit_push(admitted, prepared),
                    Some((id, error)) => (id, Some(error)),
                }
            }
            Err(StoreError::MissingBase(base)) => (base, None),
            Err(error) => return admitted.reject(&mut self.replica, error.into()),
        };
        match self.check_capacity(&admitted) {
            Ok(()) => {
                self.pushes
                    .wait_for_base(&mut self.replica, admitted, push, awaited_id, refusal)
            }
            Err(error) => admitted.reject(&mut self.replica, error),
        }
    }

    fn admit_push(&mut self, mut admitted: AdmittedPush, prepared: PreparedPush) {
        self.replica.token_counters.record_push(
            self.replica.now,
            &Pusher::parse_name(&admitted.sender),
            prepared.new_records.body().len(),
        );
        admitted.is_administrative = prepared.is_administrative();
        match self.check_push(&admitted, &prepared.new_records) {
            Ok(()) => self.pushes.queue_push(admitted, prepared),
            Err(error) => admitted.reject(&mut self.replica, error),
        }
    }

    fn check_push(
        &self,
        admitted: &AdmittedPush,
        records: &VerifiedRecords,
    ) -> Result<(), SyncError> {
        self.check_capacity(admitted)?;
        let mut quota_result = Ok(());
        for artifact in records.artifacts() {
            if artifact.reference().kind == Kind::Admin {
                self.check_admin_change(&self.administration.verify_record(artifact.content())?)?;
            } else if artifact.reference().kind == Kind::LedgerPage {
                let message = "only the leader writes ledger pages";
                return Err(SyncError::new(ErrorCode::PermissionDenied, message));
            } else if quota_result.is_ok() {
                quota_result = self.quotas.check_sender(&self.replica, &admitted.sender);
            }
        }
        // A token that is over its quota must be able to supply what its manifests lack.
        let is_watched = |record: &Record| self.replica.store.is_watched(record.reference());
        if quota_result.is_err() && records.records().iter().any(is_watched) {
            return Ok(());
        }
        quota_result
    }

    fn check_capacity(&self, admitted: &AdmittedPush) -> Result<(), SyncError> {
        if !self.is_accepting_pushes(admitted.is_administrative) {
            return Err(self.make_state_error());
        }
        admitted.check_limits(&self.replica)
    }

    pub(super) fn is_accepting_pushes(&self, is_administrative: bool) -> bool {
        match self.replica.get_state() {
            NodeState::Serving => true,
            NodeState::Isolated | NodeState::Recovering if is_administrative => {
                self.replica.storage.get_fault().is_none()
            }
            NodeState::Isolated => self.replica.get_state_age() < ISOLATION_GRACE_PERIOD,
            _ => false,
        }
    }

    /// Returns the error for a client that the hub's state keeps it from serving.
    pub(super) fn make_state_error(&self) -> SyncError {
        // A hub's full disk is not the client's, which should try another hub.
        let code = match self.replica.storage.get_fault() {
            Some(_) => ErrorCode::StorageFailure,
            None => ErrorCode::Unavailable,
        };
        SyncError::new(
            code,
            self.describe_state()
                .unwrap_or_else(|| "the hub cannot write".to_owned()),
        )
    }

    /// Says why the hub is not serving.
    pub(super) fn describe_state(&self) -> Option<String> {
        let replica = &self.replica;
        let description = match replica.get_state() {
            NodeState::Serving => return None,
            NodeState::Recovering => format!("is recovering: {}", self.describe_recovery()),
            NodeState::Isolated
                if self
                    .peers
                    .values()
                    .any(|peer| peer.is_stalled && peer.is_responsive(replica)) =>
            {
                "reaches no peer whose disk works, and cannot acknowledge a push alone".into()
            }
            NodeState::Isolated => format!(
                "lost its peers {} seconds ago, and cannot acknowledge a push alone",
                replica.get_state_age().as_secs()
            ),
            NodeState::DiskFull | NodeState::Failed => format!(
                "cannot write: {}",
                replica.storage.describe_fault().unwrap_or_default()
            ),
            NodeState::Draining => "was removed, and is copying its data to two other hubs".into(),
            NodeState::Removed => "was removed from the cluster".into(),
        };
        Some(format!("{} {description}", replica.name))
    }

    fn describe_recovery(&self) -> String {
        let membership = &self.administration.membership;
        if membership.get_removal(&self.replica.name) == Some(Removal::Revoked) {
            return "it was removed from the cluster, and no member admits it".to_owned();
        }
        match self.administration.get_unreadable_id() {
            Some(id) => {
                format!("the admin record {id} is damaged, and is being fetched from a peer")
            }
            None => self.recovery.describe_wait(
                &self.replica,
                &self.peers,
                self.catch_up.get_progress(),
            ),
        }
    }
}
