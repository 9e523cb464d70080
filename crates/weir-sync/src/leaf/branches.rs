//! A leaf's side of protected branches: its requests to the hubs, and the tips that it learns.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_format::Ledger;
use weir_protocol::{BranchMessage, BranchRecord, BranchRequest, BranchResponse};
use weir_store::{Store, StoreError};

use super::tag_pages::TagPageFetcher;
use crate::missing_ledgers::{clear_dropped_ledgers, record_missing_ledger};
use crate::replica::{Replica, compute_backoff};
use crate::tips::{RecordStage, TipTable, is_lost_ledger};
use crate::{ConnectionId, ErrorCode, Identity, Message, Response, SyncError, Time};

/// The first and the greatest delay before a rejected landing is requested again.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// How long a request may stay unanswered before the leaf tries another hub. Each attempt doubles
/// it, since a large landing is slow on every hub.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the leaf looks for another hub after its own reached no majority.
const HUB_SEARCH_DURATION: Duration = Duration::from_millis(500);
/// The least time between two such searches. Without any majority, every one is in vain.
const HUB_SEARCH_INTERVAL: Duration = Duration::from_secs(2);

/// Sends [`BranchRequest`]s to the current hub, and shows the tips that hubs announce.
pub(super) struct BranchClient {
    tips: TipTable,
    tag_pages: TagPageFetcher,
    /// For each connection, the newest record of each branch that its hub has sent.
    announced: BTreeMap<ConnectionId, BTreeMap<String, BranchRecord>>,
    requests: BTreeMap<u64, HubRequest>,
    waiters: BTreeMap<u64, TipWaiter>,
    /// For each identity whose hub has reached no majority, the end of its search and the earliest time of the next.
    hub_searches: BTreeMap<Identity, (Time, Time)>,
}

struct HubRequest {
    /// Whose connection carries it.
    identity: Identity,
    request: BranchRequest,
    delivery: Delivery,
    attempt_count: u32,
}

enum Delivery {
    Unsent { due_time: Time },
    Sent { wire_id: u64, deadline: Time },
}

/// A request that is answered with `response` once the leaf shows `records`, or newer ones.
struct TipWaiter {
    records: Vec<BranchRecord>,
    response: Response,
}

impl BranchClient {
    pub(super) fn load(store: &Store, stage: RecordStage) -> Result<Self, StoreError> {
        Ok(Self {
            tips: TipTable::load(store, stage)?,
            tag_pages: TagPageFetcher::default(),
            announced: BTreeMap::new(),
            requests: BTreeMap::new(),
            waiters: BTreeMap::new(),
            hub_searches: BTreeMap::new(),
        })
    }

    pub(super) fn tips(&self) -> &TipTable {
        &self.tips
    }

    pub(super) fn begin_request(
        &mut self,
        request_id: u64,
        identity: Identity,
        request: BranchRequest,
    ) {
        // Every token reads everything, and the leaf's own hub is the one that brings it the tips.
        let identity = match request {
            BranchRequest::ConfirmTips | BranchRequest::ListChecks(_) => Identity::LEAF,
            _ => identity,
        };
        let delivery = Delivery::Unsent {
            due_time: Time::ZERO,
        };
        self.requests.insert(
            request_id,
            HubRequest {
                identity,
                request,
                delivery,
                attempt_count: 0,
            },
        );
    }

    /// Replies `response` once the leaf shows `records`, or newer ones.
    pub(super) fn reply_when_shown(
        &mut self,
        request_id: u64,
        records: Vec<BranchRecord>,
        response: Response,
    ) {
        self.waiters
            .insert(request_id, TipWaiter { records, response });
    }

    /// Replies once the leaf shows the newest record of `branch` that it knows of now.
    pub(super) fn reply_when_newest_shown(&mut self, request_id: u64, branch: &str) {
        let records = Vec::from_iter(self.tips.get_newest(branch).cloned());
        self.reply_when_shown(request_id, records, Response::Done);
    }

    /// Returns the records that the hub of `connection` has sent.
    pub(super) fn list_announced(
        &self,
        connection: Option<ConnectionId>,
    ) -> impl Iterator<Item = &BranchRecord> {
        connection
            .and_then(|id| self.announced.get(&id))
            .into_iter()
            .flat_map(BTreeMap::values)
    }

    /// Returns the records for which a request is waiting.
    pub(super) fn list_awaited(&self) -> impl Iterator<Item = &BranchRecord> {
        self.waiters
            .values()
            .flat_map(|waiter| &waiter.records)
            .filter(|record| !self.tips.includes(record))
    }

    pub(super) fn has_requests(&self) -> bool {
        !self.requests.is_empty() || !self.waiters.is_empty()
    }

    /// Whether an unanswered request needs the hubs to hold a commit, which may be one of those of `identity`.
    pub(super) fn has_commit_request(&self, identity: Identity) -> bool {
        let mut requests = self.iterate_requests(identity);
        requests.any(|pending| needs_commit(&pending.request))
    }

    pub(super) fn has_hub_requests(&self, identity: Identity) -> bool {
        self.iterate_requests(identity).next().is_some()
    }

    fn iterate_requests(&self, identity: Identity) -> impl Iterator<Item = &HubRequest> {
        (self.requests.values()).filter(move |pending| pending.identity == identity)
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        self.requests.remove(&request_id);
        self.waiters.remove(&request_id);
    }

    /// Fails every request that needs the leaf's own connection.
    pub(super) fn fail_requests(&mut self, replica: &mut Replica, error: &SyncError) {
        self.fail_hub_requests(replica, Identity::LEAF, error);
        for request_id in std::mem::take(&mut self.waiters).into_keys() {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    /// Fails the requests of `identity` that no hub has answered.
    pub(super) fn fail_hub_requests(
        &mut self,
        replica: &mut Replica,
        identity: Identity,
        error: &SyncError,
    ) {
        let requests = &mut self.requests;
        for (request_id, _) in requests.extract_if(.., |_, pending| pending.identity == identity) {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.announced.remove(&connection);
    }

    /// Sends every request of `identity` again, to its next hub. Each kind of request is idempotent.
    pub(super) fn reset_hub(&mut self, identity: Identity) {
        if identity == Identity::LEAF {
            self.tag_pages.reset_hub();
        }
        if let Some((end_time, _)) = self.hub_searches.get_mut(&identity) {
            *end_time = Time::ZERO;
        }
        for request in self
            .requests
            .values_mut()
            .filter(|pending| pending.identity == identity)
        {
            request.delivery = Delivery::Unsent {
                due_time: Time::ZERO,
            };
        }
    }

    /// Whether another hub may reach a majority that the current one of `identity` does not.
    pub(super) fn is_hub_suspect(&self, now: Time, identity: Identity) -> bool {
        let is_overdue = |request: &HubRequest| matches!(request.delivery, Delivery::Sent { deadline, .. } if deadline <= now);
        (self.hub_searches.get(&identity)).is_some_and(|&(end_time, _)| now < end_time)
            || self.iterate_requests(identity).any(is_overdue)
            || (identity == Identity::LEAF && self.tag_pages.is_overdue())
    }

    /// `is_followed` says whether a branch is in the leaf's scope.
    pub(super) fn handle_message(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        message: BranchMessage,
        is_followed: impl Fn(&str) -> bool,
    ) {
        match message {
            BranchMessage::Records(records) => self.add_records(replica, connection, &records),
            BranchMessage::Epoch { epoch, names } => {
                self.tips.set_epoch(epoch, &names);
                clear_dropped_ledgers(replica, epoch, &names);
            }
            BranchMessage::MissingLedgers(records) => {
                for record in records {
                    if is_stored(replica, &record) && !self.tips.includes(&record) {
                        record_missing_ledger(replica, &record);
                    }
                }
            }
            BranchMessage::Pages(records) => {
                self.tag_pages.handle_pages(replica, connection, records)
            }
            BranchMessage::Response {
                request_id: wire_id,
                response: BranchResponse::Fence(fence),
            } => {
                let request_id = self.find_request_id(wire_id);
                if let Some(pending) = request_id.and_then(|id| self.requests.get_mut(&id)) {
                    pending.request.set_fence(fence);
                    pending.delivery = Delivery::Unsent {
                        due_time: Time::ZERO,
                    };
                }
            }
            BranchMessage::Response {
                request_id: wire_id,
                response,
            } => {
                self.add_records(replica, connection, response.list_records());
                let mut awaited = match &response {
                    BranchResponse::Landing(_) | BranchResponse::Checks { .. } => Vec::new(),
                    _ => response.list_records().to_vec(),
                };
                awaited.retain(|record| match record.get_ledger_head() {
                    Some(_) => is_stored(replica, record),
                    None => {
                        is_followed(&record.branch)
                            || self.tips.get_durable(&record.branch).is_some()
                    }
                });
                if let BranchResponse::ConfirmedTips(records) = &response {
                    awaited.extend(self.end_lost_records(records));
                }
                if let Some(request_id) = self.find_request_id(wire_id) {
                    self.requests.remove(&request_id);
                    match self.check_epoch(&response) {
                        Ok(()) => {
                            self.reply_when_shown(request_id, awaited, Response::Branch(response))
                        }
                        Err(error) => replica.reply(request_id, Err(error)),
                    }
                }
            }
            BranchMessage::Rejected {
                request_id: wire_id,
                error,
            } => {
                if let Some(request_id) = self.find_request_id(wire_id) {
                    self.handle_rejection(replica, request_id, error);
                }
            }
            BranchMessage::Request { .. } | BranchMessage::FetchPages { .. } => {
                replica.refuse_message(connection)
            }
        }
    }

    /// Fails if `response` has tips or tags that the leaf will never show, because it has those of a later epoch.
    fn check_epoch(&self, response: &BranchResponse) -> Result<(), SyncError> {
        if !matches!(
            response,
            BranchResponse::ConfirmedTips(_) | BranchResponse::Tags { .. }
        ) {
            return Ok(());
        }
        for record in response.list_records() {
            if let Some(newest) = self.tips.get_newest(&record.branch)
                && newest.position.epoch > record.position.epoch
            {
                let message = format!(
                    "the hubs answer in epoch {}, and this leaf has seen epoch {}. If they were restored from a backup, \
                     run `weir cluster rebuild --force --min-epoch {}`, or clone again",
                    record.position.epoch,
                    newest.position.epoch,
                    newest.position.epoch + 1
                );
                return Err(SyncError::new(ErrorCode::Unavailable, message));
            }
        }
        Ok(())
    }

    /// Takes every record of a group, and returns the unshown records that end those which it has lost.
    fn end_lost_records(&mut self, records: &[BranchRecord]) -> Vec<BranchRecord> {
        let names: Vec<_> = records.iter().map(|record| record.branch.clone()).collect();
        let epoch = records.first().map_or(0, |record| record.position.epoch);
        self.tips.set_epoch(epoch, &names);
        let unshown = self.tips.list_unshown();
        unshown
            .filter(|record| record.position.index == 0)
            .cloned()
            .collect()
    }

    fn find_request_id(&self, expected_wire_id: u64) -> Option<u64> {
        let (&request_id, _) = self.requests.iter().find(|(_, request)| matches!(request.delivery, Delivery::Sent { wire_id, .. } if wire_id == expected_wire_id))?;
        Some(request_id)
    }

    fn add_records(
        &mut self,
        replica: &Replica,
        connection: ConnectionId,
        records: &[BranchRecord],
    ) {
        let announced = self.announced.entry(connection).or_default();
        for record in records.iter().filter(|record| is_stored(replica, record)) {
            if announced
                .get(&record.branch)
                .is_none_or(|previous| previous.position < record.position)
            {
                announced.insert(record.branch.clone(), record.clone());
                self.tips.offer(record.clone());
            }
        }
    }

    fn handle_rejection(&mut self, replica: &mut Replica, request_id: u64, error: SyncError) {
        let pending = self
            .requests
            .get_mut(&request_id)
            .expect("the request is pending");
        if error.code == ErrorCode::Unavailable
            && let (end_time, next_time) = self.hub_searches.entry(pending.identity).or_default()
            && replica.now >= *next_time
        {
            *end_time = replica.now + HUB_SEARCH_DURATION;
            *next_time = replica.now + HUB_SEARCH_INTERVAL;
        }
        if error.code.is_retryable() && pending.request.is_retried() {
            let delay =
                compute_backoff(MIN_RETRY_DELAY, pending.attempt_count - 1, MAX_RETRY_DELAY);
            pending.delivery = Delivery::Unsent {
                due_time: replica.now + delay,
            };
        } else {
            self.requests.remove(&request_id);
            replica.reply(request_id, Err(error));
        }
    }

    /// Sends the requests of `identity` that are due to the hub of its `connection`.
    pub(super) fn send_requests(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        identity: Identity,
    ) {
        if replica.is_scoped() && identity == Identity::LEAF {
            self.tag_pages.send_request(replica, connection, &self.tips);
        }
        // A hub of the previous release proves that the cluster is not finalized.
        let is_unsupported = |request: &BranchRequest| {
            let capabilities = request.get_required_capabilities();
            capabilities.get_required_release() > crate::Release::UNANNOUNCED
                && replica.is_established(connection)
                && !replica.has_capabilities(connection, capabilities)
        };
        let unsupported_requests: Vec<_> = self
            .requests
            .extract_if(.., |_, pending| {
                pending.identity == identity && is_unsupported(&pending.request)
            })
            .collect();
        for (request_id, _) in unsupported_requests {
            replica.reply(request_id, Err(SyncError::not_finalized("this request")));
        }
        for pending in self
            .requests
            .values_mut()
            .filter(|pending| pending.identity == identity)
        {
            let Delivery::Unsent { due_time } = pending.delivery else {
                continue;
            };
            if due_time > replica.now {
                replica.wake_at(due_time);
                continue;
            }
            let wire_id = replica.allocate_number();
            let timeout = compute_backoff(
                MIN_ANSWER_TIMEOUT,
                pending.attempt_count,
                MAX_ANSWER_TIMEOUT,
            );
            pending.delivery = Delivery::Sent {
                wire_id,
                deadline: replica.now + timeout,
            };
            pending.attempt_count = pending.attempt_count.saturating_add(1);
            let message = BranchMessage::Request {
                request_id: wire_id,
                request: pending.request.clone(),
            };
            replica.send(connection, &Message::Branch(message));
        }
    }

    /// Stores the records whose tips have become visible, and returns those that are newly shown.
    pub(super) fn advance_tips(&mut self, replica: &mut Replica) -> Vec<BranchRecord> {
        // An awaited record may have arrived after a newer one, whose tip the leaf does not fetch.
        for record in self.waiters.values().flat_map(|waiter| &waiter.records) {
            self.tips.offer(record.clone());
        }
        let mut records = self.tips.advance(replica);
        records.retain(|record| !is_lost_ledger(record));
        records
    }

    /// Answers the requests whose records are shown. If the leaf `is_cut_off` from every serving hub, it
    /// fails those that wait for a tip which the hub of `connection` lacks.
    pub(super) fn answer_waiters(
        &mut self,
        replica: &mut Replica,
        connection: Option<ConnectionId>,
        is_cut_off: bool,
    ) {
        for (request_id, mut waiter) in std::mem::take(&mut self.waiters) {
            waiter.records.retain(|record| !self.tips.includes(record));
            let Some(record) = waiter.records.first() else {
                match waiter.response {
                    // The flush publishes the scope records that restore and retire heads.
                    Response::Done if replica.is_scoped() => replica.request_flush(request_id),
                    response => replica.reply(request_id, Ok(response)),
                }
                continue;
            };
            let is_available = self.list_announced(connection).any(|announced| {
                announced.branch == record.branch && announced.position >= record.position
            });
            if let Some(reason) = replica.storage.describe_fault() {
                replica.reply(
                    request_id,
                    Err(SyncError::new(ErrorCode::StorageFailure, reason)),
                );
            } else if is_cut_off && !is_available {
                let message = format!(
                    "no reachable hub has the newest known tip of {}",
                    record.branch
                );
                replica.reply(
                    request_id,
                    Err(SyncError::new(ErrorCode::Unavailable, message)),
                );
            } else {
                self.waiters.insert(request_id, waiter);
            }
        }
    }
}

fn needs_commit(request: &BranchRequest) -> bool {
    match request {
        BranchRequest::Fenced(_, request) => needs_commit(request),
        BranchRequest::Land(_)
        | BranchRequest::CreateTag(_)
        | BranchRequest::CreateTags(_)
        | BranchRequest::SetCheck(..) => true,
        BranchRequest::ConfirmTips
        | BranchRequest::SetProtection { .. }
        | BranchRequest::SetPause(_)
        | BranchRequest::ListChecks(_)
        | BranchRequest::Lock(_) => false,
    }
}

/// Whether the leaf stores such a record. Only the leader reads check results, and only a full leaf can be a backup.
fn is_stored(replica: &Replica, record: &BranchRecord) -> bool {
    !replica.is_scoped() || record.branch != BranchRecord::get_ledger_name(Ledger::Checks)
}
