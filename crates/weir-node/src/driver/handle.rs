//! Access to a running state machine from other tasks and threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use weir_format::limits::{MAX_CLIENT_FRAME_MEMORY_BYTES, MAX_FRAME_BYTES};
use weir_store::Store;
use weir_sync::{
    ConnectionId, HubAddress, Identity, Input, Request, Response, SharedState, Status, SyncError,
};

use super::event_queue::EventSenders;
use super::frame_memory::FrameMemory;
use super::stall::StallTimer;
use super::{Callback, Event, StopReason};
use crate::error::NodeError;
use crate::fairness::FairScheduler;
use crate::metrics::StageMetrics;

/// For how long after a backlog the clients' frames are expected to wait.
const BACKLOG_DURATION: Duration = Duration::from_millis(500);

/// A cloneable handle to a driver.
#[derive(Clone)]
pub(crate) struct DriverHandle(Arc<DriverHandleInner>, EventSource);

/// Selects the queue of a handle's events. Events in different queues may overtake each other.
#[derive(Clone, Copy)]
enum EventSource {
    Internal,
    Client,
}

struct DriverHandleInner {
    store: Store,
    shared: SharedState,
    events: EventSenders,
    metrics: StageMetrics,
    scheduler: Arc<FairScheduler>,
    client_frame_memory: FrameMemory,
    flush_timer: StallTimer,
    tip_log_timer: StallTimer,
    machine_timer: StallTimer,
    /// When the state machine's thread last found a backlog.
    backlog_time: Mutex<Option<Instant>>,
    /// Numbers requests and inbound connections.
    next_id: AtomicU64,
    visible_count: watch::Sender<u64>,
    stop_reason: watch::Sender<Option<StopReason>>,
    learned_hubs: Mutex<Option<Vec<HubAddress>>>,
}

impl DriverHandle {
    pub(super) fn new(store: Store, shared: SharedState, events: EventSenders) -> Self {
        let metrics = StageMetrics::default();
        let inner = DriverHandleInner {
            visible_count: watch::Sender::new(store.get_visible_count()),
            store,
            shared,
            events,
            scheduler: FairScheduler::new(
                weir_os::threads::get_core_count(),
                metrics.fairness.clone(),
            ),
            metrics,
            client_frame_memory: FrameMemory::new(MAX_CLIENT_FRAME_MEMORY_BYTES - MAX_FRAME_BYTES),
            flush_timer: StallTimer::default(),
            tip_log_timer: StallTimer::default(),
            machine_timer: StallTimer::default(),
            backlog_time: Mutex::new(None),
            next_id: AtomicU64::new(0),
            stop_reason: watch::Sender::new(None),
            learned_hubs: Mutex::new(None),
        };
        Self(Arc::new(inner), EventSource::Internal)
    }

    /// Returns a handle whose events wait behind those of peers and of the node itself.
    pub(super) fn create_client_handle(&self) -> Self {
        Self(self.0.clone(), EventSource::Client)
    }

    pub(crate) fn store(&self) -> &Store {
        &self.0.store
    }

    pub(crate) fn shared(&self) -> &SharedState {
        &self.0.shared
    }

    pub(crate) fn metrics(&self) -> &StageMetrics {
        &self.0.metrics
    }

    pub(crate) fn scheduler(&self) -> &Arc<FairScheduler> {
        &self.0.scheduler
    }

    pub(crate) fn subscribe_visible_count(&self) -> watch::Receiver<u64> {
        self.0.visible_count.subscribe()
    }

    pub(crate) fn get_learned_hubs(&self) -> Option<Vec<HubAddress>> {
        self.0.learned_hubs.lock().clone()
    }

    pub(crate) async fn get_status(&self) -> Result<Status, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.send_event(Event::GetStatus(Box::new(|status| {
            drop(sender.send(status))
        })));
        receiver.await.map_err(|_| NodeError::Stopped)
    }

    /// Returns after the state machine has applied everything that was sent to it before.
    pub(crate) fn get_status_blocking(&self) -> Result<Status, NodeError> {
        let (sender, receiver) = sync_channel(1);
        self.send_event(Event::GetStatus(Box::new(move |status| {
            drop(sender.send(status))
        })));
        receiver.recv().map_err(|_| NodeError::Stopped)
    }

    /// As [`Self::get_status_blocking`], with the outbox of a leaf's `identity`.
    pub(crate) fn get_identity_status(&self, identity: Identity) -> Result<Status, NodeError> {
        let mut status = self.get_status_blocking()?;
        if let Some(own) = self.shared().get_identity_status(identity) {
            status.unacknowledged_count = own.unacknowledged_count;
            status.detail = own.detail.or(status.detail);
        }
        Ok(status)
    }

    /// Runs `request` for at most `timeout`. Dropping the future cancels it.
    pub(crate) async fn run_request(
        &self,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, NodeError> {
        let (sender, receiver) = oneshot::channel();
        let mut guard = self.send_request(request, Box::new(|result| drop(sender.send(result))));
        match tokio::time::timeout(timeout, receiver).await {
            Ok(result) => guard.finish(result.ok()),
            Err(_) => Err(NodeError::Timeout {
                timeout,
                detail: self.get_status().await?.detail,
            }),
        }
    }

    /// Starts `request`, for a thread that waits by blocking.
    pub(crate) fn begin_request(&self, request: Request) -> PendingRequest {
        let identity = match request {
            Request::AsIdentity { identity, .. } => identity,
            _ => Identity::LEAF,
        };
        let (sender, receiver) = sync_channel(1);
        let guard = self.send_request(request, Box::new(move |result| drop(sender.send(result))));
        PendingRequest {
            guard,
            identity,
            receiver,
        }
    }

    pub(crate) fn request_stop(&self) {
        self.send_event(Event::Stop(StopReason::Requested));
    }

    pub(crate) fn get_stop_reason(&self) -> Option<StopReason> {
        self.0.stop_reason.borrow().clone()
    }

    pub(crate) async fn wait_until_stopped(&self) -> StopReason {
        let mut receiver = self.0.stop_reason.subscribe();
        let reason = receiver
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|reason| reason.clone());
        reason.expect("the handle keeps the sender, and the value is set")
    }

    fn send_request(
        &self,
        request: Request,
        reply: Callback<Result<Response, SyncError>>,
    ) -> RequestGuard {
        let request_id = self.0.next_id.fetch_add(1, Ordering::Relaxed);
        self.send_event(Event::Request {
            request_id,
            request,
            reply,
        });
        RequestGuard {
            handle: self.clone(),
            request_id,
            is_finished: false,
        }
    }

    /// After a stop the event is dropped, which fails its callback's receiver.
    pub(super) fn send_event(&self, event: Event) {
        let _ = match self.1 {
            EventSource::Internal => self.0.events.internal.send(event),
            EventSource::Client => self.0.events.client.send(event),
        };
    }

    /// Sends an [`Event::LivenessFrame`], ahead of all other events.
    pub(super) fn send_liveness_frame(&self, input: Input, permit: OwnedSemaphorePermit) {
        let _ = (self.0.events.liveness).send(Event::LivenessFrame {
            input,
            _permit: permit,
        });
    }

    pub(super) fn send_input(&self, input: Input) {
        self.send_event(Event::Input(input));
    }

    /// Makes the state machine show the client on `connection` that it is alive, ahead of all clients' events.
    pub(super) fn report_delay(&self, connection: ConnectionId) {
        let _ = (self.0.events.internal).send(Event::Input(Input::Delayed { connection }));
    }

    pub(super) fn record_backlog(&self, now: Instant) {
        *self.0.backlog_time.lock() = Some(now);
    }

    pub(super) fn has_backlog(&self, now: Instant) -> bool {
        (self.0.backlog_time.lock()).is_some_and(|time| now < time + BACKLOG_DURATION)
    }

    pub(super) fn allocate_inbound_id(&self) -> ConnectionId {
        ConnectionId::Inbound(self.0.next_id.fetch_add(1, Ordering::Relaxed))
    }

    pub(super) fn client_frame_memory(&self) -> &FrameMemory {
        &self.0.client_frame_memory
    }

    pub(super) fn flush_timer(&self) -> &StallTimer {
        &self.0.flush_timer
    }

    pub(super) fn tip_log_timer(&self) -> &StallTimer {
        &self.0.tip_log_timer
    }

    pub(super) fn machine_timer(&self) -> &StallTimer {
        &self.0.machine_timer
    }

    /// Whether the state machine is blocked, so that it applies no message of a peer.
    pub(crate) fn is_machine_stalled(&self) -> bool {
        let now = std::time::Instant::now();
        self.0.machine_timer.get_stall_duration(now).is_some()
    }

    /// Returns the duration of the running write to the log.
    pub(crate) fn get_flush_duration(&self) -> Option<Duration> {
        self.0
            .flush_timer
            .get_step_duration(std::time::Instant::now())
    }

    /// Says which thread is blocked, or why reads fail. It does not wait for the state machine.
    pub(crate) fn describe_stall(&self) -> Option<String> {
        [
            (&self.0.flush_timer, "a write to its log"),
            (&self.0.tip_log_timer, "a write to its tip log"),
            (&self.0.machine_timer, "a step of its state machine"),
        ]
        .into_iter()
        .find_map(|(timer, step)| {
            let seconds = timer
                .get_stall_duration(std::time::Instant::now())?
                .as_secs();
            Some(format!("{step} has not finished for {seconds} seconds"))
        })
        .or_else(|| self.0.shared.get_read_fault())
    }

    pub(super) fn publish_visible_count(&self) {
        self.0
            .visible_count
            .send_replace(self.0.store.get_visible_count());
    }

    pub(super) fn set_learned_hubs(&self, hubs: Vec<HubAddress>) {
        *self.0.learned_hubs.lock() = Some(hubs);
    }

    pub(super) fn set_stopped(&self, reason: StopReason) {
        self.0.stop_reason.send_replace(Some(reason));
    }
}

/// Cancels its request when dropped, unless the request has finished.
struct RequestGuard {
    handle: DriverHandle,
    request_id: u64,
    is_finished: bool,
}

impl RequestGuard {
    /// `result` is `None` if the driver dropped the request.
    fn finish(
        &mut self,
        result: Option<Result<Response, SyncError>>,
    ) -> Result<Response, NodeError> {
        self.is_finished = true;
        Ok(result.ok_or(NodeError::Stopped)??)
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        if !self.is_finished {
            self.handle.send_input(Input::CancelRequest {
                request_id: self.request_id,
            });
        }
    }
}

/// A request that a leaf is working on. Dropping it stops the wait; a write may still take effect.
#[must_use]
pub struct PendingRequest {
    guard: RequestGuard,
    identity: Identity,
    receiver: Receiver<Result<Response, SyncError>>,
}

impl PendingRequest {
    /// Blocks until the request finishes. After [`NodeError::Timeout`] it may be called again.
    pub fn wait(&mut self, timeout: Duration) -> Result<Response, NodeError> {
        match self.receiver.recv_timeout(timeout) {
            Err(RecvTimeoutError::Timeout) => {
                // The status takes a round trip through the state machine, so a zero timeout gets one poll too.
                let detail = self.guard.handle.get_identity_status(self.identity)?.detail;
                match self.receiver.try_recv() {
                    Ok(result) => self.guard.finish(Some(result)),
                    Err(_) => Err(NodeError::Timeout { timeout, detail }),
                }
            }
            result => self.guard.finish(result.ok()),
        }
    }
}
