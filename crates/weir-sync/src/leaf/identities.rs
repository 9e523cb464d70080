//! The tokens of a leaf's trees, each with an outbox and connections of its own (I16).
//!
//! An identity connects when it is used, first to the leaf's hub, and fails over by itself. So a token that is refused or
//! throttled delays no other. Only the identities that have work cost time in a poll.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use super::branches::BranchClient;
use super::failover::{HubLinks, HubUsage};
use super::outbox::Outbox;
use crate::replica::{Replica, Role, compute_backoff};
use crate::{
    ConnectionId, ErrorCode, Identity, IdentityStatus, LeafOptions, Message, Response, SyncError,
    Time,
};

/// How long an identity keeps its connections after its last use. Meanwhile it learns of a revocation at once.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The first and the longest delay before a refused token is tried again. A new one may not have reached the hubs yet.
const REFUSAL_DELAYS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));

/// Every identity but [`Identity::LEAF`].
pub(super) struct Identities {
    /// The leaf's own, from which each identity's connections are configured.
    options: LeafOptions,
    entries: BTreeMap<Identity, Entry>,
    /// The identities that the next poll advances.
    active: BTreeSet<Identity>,
    /// The identity of each of their connections, until its end has been handled.
    owners: BTreeMap<ConnectionId, Identity>,
    next_idle_check_time: Time,
}

struct Entry {
    token: String,
    outbox: Outbox,
    /// `None` while it has no connection, and is making none.
    hubs: Option<HubLinks>,
    last_use_time: Time,
    /// Whether it is to connect although it has nothing to send.
    is_connection_due: bool,
    /// The requests that wait for a hub's verdict on the token.
    connection_waiters: Vec<u64>,
    refusal: Option<SyncError>,
    refusal_count: u32,
    next_attempt_time: Time,
}

impl Entry {
    fn new(token: String, outbox: Outbox, now: Time) -> Self {
        Self {
            token,
            outbox,
            hubs: None,
            last_use_time: now,
            is_connection_due: false,
            connection_waiters: Vec::new(),
            refusal: None,
            refusal_count: 0,
            next_attempt_time: now,
        }
    }

    fn answer_connection_waiters(&mut self, replica: &mut Replica, result: Result<(), SyncError>) {
        self.is_connection_due = false;
        for request_id in self.connection_waiters.drain(..) {
            replica.reply(request_id, result.clone().map(|()| Response::Done));
        }
    }

    fn publish_status(&self, replica: &Replica, identity: Identity) {
        let refusal = self.refusal.as_ref().map(SyncError::to_string);
        let status = IdentityStatus {
            unacknowledged_count: self.outbox.count_unacknowledged() as u64,
            detail: refusal
                .or_else(|| self.hubs.as_ref()?.describe_problem())
                .or_else(|| self.outbox.describe_problem()),
            refusal: self.refusal.clone(),
        };
        replica.shared.set_identity_status(identity, Some(status));
    }
}

impl Identities {
    pub(super) fn new(options: &LeafOptions) -> Self {
        Self {
            options: options.clone(),
            entries: BTreeMap::new(),
            active: BTreeSet::new(),
            owners: BTreeMap::new(),
            next_idle_check_time: Time::ZERO,
        }
    }

    /// Resumes an identity of an earlier process.
    pub(super) fn restore(&mut self, replica: &mut Replica, identity: Identity, token: String) {
        let outbox = Outbox::load(replica, identity);
        self.insert(replica, identity, token, outbox);
    }

    /// Resumes an identity whose token is lost, and returns true, if it has unacknowledged writes.
    pub(super) fn restore_without_token(
        &mut self,
        replica: &mut Replica,
        identity: Identity,
    ) -> bool {
        let outbox = Outbox::load(replica, identity);
        let has_writes = outbox.count_unacknowledged() > 0;
        if has_writes {
            self.insert(replica, identity, String::new(), outbox);
        }
        has_writes
    }

    /// Gives `token` the lowest number whose outbox holds no write of an earlier token.
    pub(super) fn add(&mut self, replica: &mut Replica, token: String) -> Option<Identity> {
        let mut unused = (1..).map(Identity);
        let identity = unused.find(|&identity| {
            !self.entries.contains_key(&identity)
                && Outbox::load(replica, identity).count_unacknowledged() == 0
        })?;
        let outbox = Outbox::create(replica, identity)?;
        self.insert(replica, identity, token, outbox);
        Some(identity)
    }

    fn insert(&mut self, replica: &Replica, identity: Identity, token: String, mut outbox: Outbox) {
        outbox.begin_tracking(replica);
        let entry = Entry::new(token, outbox, replica.now);
        entry.publish_status(replica, identity);
        self.entries.insert(identity, entry);
        self.active.insert(identity);
    }

    /// Fails, and keeps `identity`, while it has unacknowledged writes.
    pub(super) fn remove(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        identity: Identity,
    ) -> Result<(), SyncError> {
        let entry =
            (self.entries.get_mut(&identity)).ok_or_else(|| make_unknown_error(identity))?;
        if entry.outbox.count_unacknowledged() > 0 || Outbox::create(replica, identity).is_none() {
            let message = format!("the identity {} has unacknowledged writes", identity.0);
            return Err(SyncError::new(ErrorCode::Unavailable, message));
        }
        self.fail_requests(replica, branches, identity, &make_unknown_error(identity));
        self.entries.remove(&identity);
        replica.shared.set_identity_status(identity, None);
        Ok(())
    }

    /// Closes the connections of `identity`, whose next ones use `token`. Its requests and writes are sent again there.
    pub(super) fn replace_token(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        identity: Identity,
        token: String,
    ) {
        self.disconnect(replica, identity);
        branches.reset_hub(identity);
        let entry = self
            .entries
            .get_mut(&identity)
            .expect("its use is recorded");
        (entry.token, entry.refusal, entry.refusal_count) = (token, None, 0);
        entry.publish_status(replica, identity);
    }

    /// Records a use of `identity`, and fails if there is none.
    pub(super) fn record_use(&mut self, now: Time, identity: Identity) -> Result<(), SyncError> {
        let entry =
            (self.entries.get_mut(&identity)).ok_or_else(|| make_unknown_error(identity))?;
        entry.last_use_time = now;
        self.active.insert(identity);
        Ok(())
    }

    /// Calls `work` with the outbox of `identity` and with whether its hub is serving, unless it has been removed.
    pub(super) fn use_outbox<T>(
        &mut self,
        replica: &mut Replica,
        identity: Identity,
        work: impl FnOnce(&mut Outbox, &mut Replica, bool) -> T,
    ) -> Option<T> {
        let entry = self.entries.get_mut(&identity)?;
        let is_serving = entry.hubs.as_ref().is_some_and(HubLinks::is_serving);
        let result = work(&mut entry.outbox, replica, is_serving);
        entry.publish_status(replica, identity);
        self.active.insert(identity);
        Some(result)
    }

    /// Answers `request_id` once a hub has accepted the token of `identity`, or none does.
    pub(super) fn connect(&mut self, replica: &mut Replica, identity: Identity, request_id: u64) {
        let entry = self
            .entries
            .get_mut(&identity)
            .expect("its use is recorded");
        entry.is_connection_due = true;
        match &entry.refusal {
            Some(error) if replica.now < entry.next_attempt_time => {
                replica.reply(request_id, Err(error.clone()))
            }
            _ => entry.connection_waiters.push(request_id),
        }
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        for identity in &self.active {
            if let Some(entry) = self.entries.get_mut(identity) {
                entry.outbox.cancel_wait(request_id);
                entry.connection_waiters.retain(|&id| id != request_id);
            }
        }
    }

    /// Makes every identity check that the hubs still hold its writes.
    pub(super) fn schedule_audits(&mut self) {
        for (&identity, entry) in &mut self.entries {
            entry.outbox.is_audit_due = true;
            self.active.insert(identity);
        }
    }

    pub(super) fn is_active(&self) -> bool {
        !self.active.is_empty()
    }

    pub(super) fn find_owner(&self, connection: ConnectionId) -> Option<Identity> {
        self.owners.get(&connection).copied()
    }

    pub(super) fn send_hello(&self, replica: &mut Replica, identity: Identity, id: ConnectionId) {
        if let Some(entry) = self.entries.get(&identity) {
            replica.send_hello(id, Some(entry.token.clone()));
        }
    }

    /// Calls [`HubLinks::record_slow_frame`] for each identity.
    pub(super) fn record_slow_frame(&mut self, replica: &Replica, now: Time, id: ConnectionId) {
        for hubs in (self.entries.values_mut()).filter_map(|entry| entry.hubs.as_mut()) {
            hubs.record_slow_frame(replica, now, id);
        }
    }

    /// Handles `message` of the hub on the connection `id` of `identity`, or returns it if it concerns the whole leaf.
    pub(super) fn handle_message(
        &mut self,
        replica: &mut Replica,
        identity: Identity,
        id: ConnectionId,
        message: Message,
    ) -> Option<Message> {
        let entry = self.entries.get_mut(&identity)?;
        let hubs = entry.hubs.as_mut()?;
        match message {
            Message::Welcome(welcome) => {
                if replica.accept_welcome(id, Role::Upstream, &welcome) {
                    hubs.set_state(id, welcome.state, welcome.is_lagging);
                }
            }
            // A heartbeat is no reason to advance an idle identity.
            Message::Progress(progress) => {
                hubs.set_state(id, progress.state, progress.is_lagging);
                return None;
            }
            // The leaf's own connection brings these too, and `advance_identity` copies the result.
            Message::HubChanges(_) => return None,
            message => {
                // An answer restarts the backoff of the pings.
                set_awaited(replica, id, false);
                match entry
                    .outbox
                    .handle_message(replica, hubs, (id, &entry.token), message)
                {
                    None | Some(Message::Listing { .. }) => {}
                    message => return message,
                }
            }
        }
        entry.publish_status(replica, identity);
        self.active.insert(identity);
        None
    }

    pub(super) fn handle_closed(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        id: ConnectionId,
        reason: &SyncError,
    ) {
        let identity = self
            .owners
            .remove(&id)
            .expect("the connection has an owner");
        let Some(entry) = self.entries.get_mut(&identity) else {
            return;
        };
        let Some(hubs) = &mut entry.hubs else {
            return;
        };
        self.active.insert(identity);
        if hubs.get_connections().contains(&Some(id)) {
            entry.outbox.reset_hub(replica);
            branches.reset_hub(identity);
            // A second hub must confirm that the token is revoked or has expired.
            entry.is_connection_due |= !reason.code.is_retryable();
        }
        if hubs.handle_closed(replica, id, reason) {
            let (min_delay, max_delay) = REFUSAL_DELAYS;
            let delay = compute_backoff(min_delay, entry.refusal_count, max_delay);
            entry.refusal = Some(reason.clone());
            entry.refusal_count = entry.refusal_count.saturating_add(1);
            entry.next_attempt_time = replica.now + delay;
            entry.publish_status(replica, identity);
            self.fail_requests(replica, branches, identity, reason);
        }
    }

    /// Disconnects `identity`, and fails each of its requests that needs a hub.
    fn fail_requests(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        identity: Identity,
        error: &SyncError,
    ) {
        self.disconnect(replica, identity);
        let entry = self.entries.get_mut(&identity).expect("it exists");
        entry.outbox.fail_waiters(replica, 0, error);
        entry.answer_connection_waiters(replica, Err(error.clone()));
        branches.fail_hub_requests(replica, identity, error);
    }

    fn disconnect(&mut self, replica: &mut Replica, identity: Identity) {
        if let Some(entry) = self.entries.get_mut(&identity)
            && entry.hubs.take().is_some()
        {
            entry.outbox.reset_hub(replica);
            let connections = self.owners.iter().filter(|(_, owner)| **owner == identity);
            for (&id, _) in connections {
                let reason = SyncError::new(ErrorCode::Unavailable, "the connection is unused");
                replica.close(id, reason);
            }
        }
    }

    /// Sends what the identities have to send. They use the hubs that `leaf_hubs` knows, and try its current one first.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        leaf_hubs: &HubLinks,
        epoch: Option<u64>,
    ) {
        for identity in std::mem::take(&mut self.active) {
            let last_number = replica.allocate_number();
            if self.advance_identity(replica, branches, identity, leaf_hubs, epoch) {
                self.active.insert(identity);
            }
            let new_ids = (
                Bound::Excluded(ConnectionId::Outbound(last_number)),
                Bound::Included(ConnectionId::Outbound(u64::MAX)),
            );
            for (&id, connection) in replica.connections.range_mut(new_ids) {
                connection.identity = identity;
                self.owners.insert(id, identity);
            }
        }
        if replica.now >= self.next_idle_check_time {
            self.next_idle_check_time = replica.now + IDLE_CHECK_INTERVAL;
            let idle_entries = self.entries.iter().filter(|(identity, entry)| {
                entry.hubs.is_some()
                    && !self.active.contains(identity)
                    && replica.get_age(entry.last_use_time) >= IDLE_TIMEOUT
            });
            for identity in Vec::from_iter(idle_entries.map(|(&identity, _)| identity)) {
                self.disconnect(replica, identity);
            }
            if let Some(name) = leaf_hubs.get_settled_name(replica) {
                self.gather_at_hub(replica, name);
            }
        }
    }

    /// Reconnects the idle identities that use another hub than `name`, which keeps their spread as even as the leaves'.
    fn gather_at_hub(&mut self, replica: &mut Replica, name: &str) {
        let scattered_entries = self.entries.iter().filter(|(identity, entry)| {
            let current_name = entry.hubs.as_ref().and_then(HubLinks::get_current_name);
            !self.active.contains(identity) && current_name.is_some_and(|other| other != name)
        });
        for identity in Vec::from_iter(scattered_entries.map(|(&identity, _)| identity)) {
            self.disconnect(replica, identity);
            let entry = self.entries.get_mut(&identity).expect("it was just found");
            entry.is_connection_due = true;
            self.active.insert(identity);
        }
    }

    /// Returns whether `identity` still has work.
    fn advance_identity(
        &mut self,
        replica: &mut Replica,
        branches: &mut BranchClient,
        identity: Identity,
        leaf_hubs: &HubLinks,
        epoch: Option<u64>,
    ) -> bool {
        let Some(entry) = self.entries.get_mut(&identity) else {
            return false;
        };
        let has_work = entry.is_connection_due
            || entry.outbox.has_work()
            || branches.has_hub_requests(identity);
        if !has_work {
            if let Some(hubs) = &mut entry.hubs {
                hubs.cancel_search(replica);
            }
            match entry.hubs.as_ref().map(HubLinks::get_connections) {
                Some([Some(id), _]) => set_awaited(replica, id, false),
                _ => self.disconnect(replica, identity),
            }
            return false;
        }
        if let Some(error) = entry.refusal.clone()
            && replica.now < entry.next_attempt_time
        {
            self.fail_requests(replica, branches, identity, &error);
            return true;
        }
        let hubs = entry.hubs.get_or_insert_with(|| {
            let mut options = self.options.clone();
            let leaf_hub = leaf_hubs.get_current_name();
            options.preferred_hub = leaf_hub.map(str::to_owned).or(options.preferred_hub);
            let mut hubs = HubLinks::new(replica, &options);
            hubs.is_identity = true;
            hubs
        });
        hubs.copy_membership(replica, leaf_hubs);
        let [connection, _] = hubs.get_connections();
        if let Some(id) = connection {
            set_awaited(replica, id, true);
        }
        let usage = HubUsage {
            outbox: &entry.outbox,
            monitored_connection: connection,
            is_awaited: true,
            oldest_pull_time: None,
            lacks_majority: branches.is_hub_suspect(replica.now, identity),
            is_stalled: false,
        };
        if hubs.update(replica, &usage) {
            entry.outbox.reset_hub(replica);
            branches.reset_hub(identity);
        }
        if let Some(epoch) = epoch {
            entry.outbox.epoch.set_current(replica, epoch);
        }
        entry.outbox.is_audit_due |= branches.has_commit_request(identity);
        // Most identities never push in the bulk lane.
        if entry.outbox.has_unsent_bulk_writes() {
            hubs.open_bulk_connection(replica);
        }
        entry.outbox.send_to_hub(replica, hubs);
        if let Some(connection) = hubs.get_readable_connection(replica) {
            branches.send_requests(replica, connection, identity);
        }
        if hubs.get_current_name().is_some() {
            (entry.refusal, entry.refusal_count) = (None, 0);
            entry.answer_connection_waiters(replica, Ok(()));
        } else if hubs.is_cut_off() {
            let error = hubs.make_cut_off_error();
            entry.answer_connection_waiters(replica, Err(error));
        }
        entry.publish_status(replica, identity);
        true
    }
}

/// A hub sends few heartbeats on a connection without a feed, so the leaf pings it while it waits.
fn set_awaited(replica: &mut Replica, id: ConnectionId, is_awaited: bool) {
    if let Some(connection) = replica.connections.get_mut(&id) {
        connection.set_awaited(replica.now, is_awaited);
    }
}

fn make_unknown_error(identity: Identity) -> SyncError {
    let message = format!("the leaf has no identity {}", identity.0);
    SyncError::new(ErrorCode::InvalidInput, message)
}
