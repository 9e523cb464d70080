//! Runs a hub's or a leaf's state machine on real sockets, threads and clocks.
//!
//! One task owns the state machine, on a thread of its own unless the runtime has just one. Everything else sends it
//! [`Event`]s: a task for each connection, which also decrypts and verifies; the flush thread; background jobs; and
//! [`DriverHandle`]s. It applies all queued events before it polls for actions, so batches and writes grow with the
//! load and nothing waits for a timer when there is none.

mod backlog;
mod connection;
mod dialer;
mod event_queue;
mod frame_cost;
pub mod frame_memory;
mod handle;
mod jobs;
pub(crate) mod peer_runtime;
mod read_ahead;
mod receive;
mod reply_memory;
mod send_queue;
mod stall;
mod thread;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::runtime::{Handle, RuntimeFlavor};
use weir_sync::{
    Action, ConnectionId, Input, LogLevel, Request, Response, StateMachine, Status, StopCause,
    SyncError,
};

pub(crate) use dialer::Dialer;
pub(crate) use handle::DriverHandle;
pub use handle::PendingRequest;

use crate::error::{IoContext, NodeError};
use crate::hub::position::PositionSink;
use crate::metrics::Stage;
use backlog::BacklogMonitor;
use connection::ConnectionHandle;
use event_queue::EventQueue;
use jobs::JobRunner;
use receive::ReceivePermit;
use thread::spawn_on_thread;

/// A hub polls for actions after it has applied events for this long, so that its heartbeats leave in time.
const MAX_EVENT_DURATION: Duration = Duration::from_millis(20);

/// Why a node stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// It was asked to.
    Requested,
    /// A write or fsync failed. No job is running, so the store may be opened again.
    StoreFailed(String),
    /// A hub's process was resumed from a snapshot of its memory. It must start again with new origins.
    RolledBack(String),
    /// A bug. Jobs may still be running, so the process must exit.
    Panicked,
}

type Callback<T> = Box<dyn FnOnce(T) + Send>;

enum Event {
    Input(Input),
    Frame {
        input: Input,
        verified_time: Instant,
        permit: ReceivePermit,
    },
    /// A peer's frame that has overtaken its others.
    LivenessFrame {
        input: Input,
        _permit: tokio::sync::OwnedSemaphorePermit,
    },
    Accepted {
        connection: ConnectionId,
        certified_hub: Option<String>,
        handle: ConnectionHandle,
    },
    Request {
        request_id: u64,
        request: Request,
        reply: Callback<Result<Response, SyncError>>,
    },
    GetStatus(Callback<Status>),
    Stop(StopReason),
}

/// Starts to drive `machine`, whose clock began at `start_time`, for as long as the current runtime runs.
/// Only a hub has a `position_sink`.
pub(crate) fn start_driver(
    machine: impl StateMachine + 'static,
    start_time: Instant,
    dialer: Dialer,
    position_sink: Option<PositionSink>,
) -> Result<DriverHandle, NodeError> {
    let (event_senders, events) = EventQueue::new();
    let handle = DriverHandle::new(
        machine.store().clone(),
        machine.shared().clone(),
        event_senders,
    );
    let runtime = Handle::current();
    let dialing_runtime = match position_sink {
        Some(_) => peer_runtime::get_peer_runtime()
            .with_operation(|| "start the threads of the peers' connections".into())?,
        None => &runtime,
    };
    let driver = Driver {
        runtime: runtime.clone(),
        dialing_runtime: dialing_runtime.clone(),
        machine,
        start_time,
        unix_time: 0,
        durable_position: 0,
        jobs: JobRunner::start(handle.clone(), position_sink.is_some())?,
        handle: handle.clone(),
        dialer: Arc::new(dialer),
        backlog_monitor: BacklogMonitor::new(),
        next_reply_check_time: start_time,
        position_sink,
        connections: HashMap::new(),
        replies: HashMap::new(),
        status_replies: Vec::new(),
        permits: Vec::new(),
        unwritten_queues: Vec::new(),
        stop_reason: None,
    };
    let stopped_handle = handle.clone();
    let task = match runtime.runtime_flavor() {
        RuntimeFlavor::CurrentThread => tokio::spawn(async { Some(driver.run(events).await) }),
        _ => tokio::spawn(spawn_on_thread("weir-machine", driver.run(events))?),
    };
    tokio::spawn(async move {
        stopped_handle.set_stopped(task.await.ok().flatten().unwrap_or(StopReason::Panicked))
    });
    Ok(handle)
}

/// Returns the wall clock in seconds since the Unix epoch.
pub fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_secs())
}

struct Driver<M> {
    /// Runs the background jobs.
    runtime: Handle,
    /// Runs the outbound connections.
    dialing_runtime: Handle,
    machine: M,
    start_time: Instant,
    /// The wall clock as the state machine last heard it.
    unix_time: u64,
    durable_position: u64,
    handle: DriverHandle,
    jobs: JobRunner,
    dialer: Arc<Dialer>,
    backlog_monitor: BacklogMonitor,
    next_reply_check_time: Instant,
    position_sink: Option<PositionSink>,
    connections: HashMap<ConnectionId, ConnectionHandle>,
    replies: HashMap<u64, Callback<Result<Response, SyncError>>>,
    status_replies: Vec<Callback<Status>>,
    /// Held for the frames of this iteration until their actions have been performed.
    permits: Vec<ReceivePermit>,
    /// The queues that were empty before this iteration, in the order of their first frames.
    unwritten_queues: Vec<send_queue::SendQueue>,
    stop_reason: Option<StopReason>,
}

impl<M: StateMachine> Driver<M> {
    async fn run(mut self, mut events: EventQueue) -> StopReason {
        let mut received = VecDeque::new();
        let mut actions = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.start_time.into()));
        loop {
            events.take_liveness_events(&mut received);
            self.run_iteration(&mut received, &mut actions);
            self.start_writes(&events);
            // A hub publishes a frame in the poll after the one that starts the next flush. Its acknowledgements
            // must not wait for the connections' tasks and new events (journal/design/small-push-throughput.md).
            if self.machine.get_next_timeout() <= self.start_time.elapsed() {
                events.take_liveness_events(&mut received);
                self.run_iteration(&mut received, &mut actions);
                self.start_writes(&events);
            }
            if !received.is_empty() {
                continue;
            }
            if let Some(reason) = self.stop_reason.clone() {
                self.connections.clear();
                self.replies.clear();
                if reason == StopReason::Panicked || self.jobs.is_idle() {
                    return reason;
                }
                events.receive_events(&mut received).await;
                continue;
            }
            let timeout = self.machine.get_next_timeout();
            if timeout <= self.start_time.elapsed() {
                // The timer would round this up to the next millisecond.
                tokio::task::yield_now().await;
                events.take_events(&mut received);
                continue;
            }
            let deadline = self
                .start_time
                .checked_add(timeout)
                .map(tokio::time::Instant::from_std);
            if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
                // `reset` would still wake the thread at the old deadline, doubling an idle leaf's wake-ups.
                timer.set(tokio::time::sleep_until(deadline));
            }
            tokio::select! {
                biased;
                () = events.receive_events(&mut received) => {}
                () = &mut timer, if deadline.is_some() => {}
            }
        }
    }

    fn run_iteration(&mut self, events: &mut VecDeque<Event>, actions: &mut Vec<Action>) {
        if !self.handle.store().expects_cold_reads() {
            return self.run_step(events, actions);
        }
        let read_count = weir_store::count_blocking_reads(|| self.run_step(events, actions));
        self.handle.metrics().count_blocking_reads(read_count);
    }

    fn run_step(&mut self, events: &mut VecDeque<Event>, actions: &mut Vec<Action>) {
        let iteration_start = Instant::now();
        self.handle.machine_timer().begin_step(iteration_start);
        let unix_time = get_unix_time();
        if std::mem::replace(&mut self.unix_time, unix_time) != unix_time {
            self.apply_input(Input::WallClock { unix_time });
        }
        let is_hub = self.position_sink.is_some();
        while let Some(event) = events.pop_front() {
            self.handle_event(event);
            if is_hub && iteration_start.elapsed() >= MAX_EVENT_DURATION {
                break;
            }
        }
        if is_hub && (self.backlog_monitor).check_backlog(iteration_start, &self.handle) {
            self.handle.record_backlog(iteration_start);
            self.apply_input(Input::Busy);
        }
        // A requested stop still polls, so that a checkpoint in progress is completed.
        if !self.has_failed() {
            self.machine
                .poll_actions(self.start_time.elapsed(), actions);
        }
        let runtime = self.runtime.clone();
        let _runtime_guard = runtime.enter();
        for action in actions.drain(..) {
            self.perform_action(action);
        }
        if is_hub && self.stop_reason.is_none() {
            self.limit_reply_memory();
        }
        let durable_position = self.handle.store().get_durable_position();
        if std::mem::replace(&mut self.durable_position, durable_position) != durable_position {
            // The flush may have moved a tip.
            self.handle.publish_visible_count();
        }
        self.permits.clear();
        for reply in self.status_replies.drain(..) {
            reply(self.machine.get_status(self.start_time.elapsed()));
        }
        self.handle.machine_timer().end_step();
        self.handle
            .metrics()
            .observe(Stage::StateMachine, iteration_start);
    }

    fn limit_reply_memory(&mut self) {
        let unsent_bytes = self.handle.shared().get_unsent_reply_bytes();
        if unsent_bytes <= reply_memory::PAUSE_THRESHOLD_BYTES {
            return;
        }
        let now = Instant::now();
        (self.handle.scheduler().job_threads).pause_transfers(now + reply_memory::PAUSE_DURATION);
        if now >= self.next_reply_check_time {
            self.next_reply_check_time = now + reply_memory::CHECK_INTERVAL;
            let clients = (self.connections.values())
                .filter_map(|handle| Some((handle.client.get()?.get_number(), &handle.queue)));
            reply_memory::evict_clients(now, unsent_bytes, clients.clone().map(|(_, queue)| queue));
            (self.handle.scheduler().job_threads)
                .exempt_clients(reply_memory::list_exempt_clients(unsent_bytes, clients));
        }
    }

    /// Writes the new frames on this thread for as long as it has no other work, and leaves the rest to the tasks.
    fn start_writes(&mut self, events: &EventQueue) {
        let timeout = self.machine.get_next_timeout();
        for queue in self.unwritten_queues.drain(..) {
            if events.is_empty() && timeout > self.start_time.elapsed() {
                queue.write_directly();
            } else {
                queue.wake_task();
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Input(input) => {
                match &input {
                    Input::Disconnected { connection, .. } => {
                        self.connections.remove(connection);
                    }
                    Input::CancelRequest { request_id } => {
                        self.replies.remove(request_id);
                    }
                    Input::JobFinished(_) => self.jobs.count_finished_job(),
                    _ => {}
                }
                self.apply_input(input);
            }
            Event::Frame {
                input,
                verified_time,
                permit,
            } => {
                self.handle.metrics().observe(Stage::Queue, verified_time);
                self.backlog_monitor.record_frame(verified_time.elapsed());
                self.permits.push(permit);
                self.apply_input(input);
            }
            Event::LivenessFrame { input, .. } => self.apply_input(input),
            Event::Accepted {
                connection,
                certified_hub,
                handle,
            } => {
                self.connections.insert(connection, handle);
                self.apply_input(Input::Accepted {
                    connection,
                    certified_hub,
                });
            }
            Event::Request {
                request_id,
                request,
                reply,
            } => {
                if self.stop_reason.is_none() {
                    self.replies.insert(request_id, reply);
                    self.apply_input(Input::Request {
                        request_id,
                        request,
                    });
                }
            }
            Event::GetStatus(reply) => self.status_replies.push(reply),
            Event::Stop(reason) => self.begin_stop(reason),
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect {
                connection,
                endpoint,
            } => {
                let _runtime_guard = self.dialing_runtime.enter();
                let handle =
                    self.dialer
                        .clone()
                        .start_connection(&self.handle, connection, endpoint);
                self.connections.insert(connection, handle);
            }
            Action::Send { connection, frames } => {
                let Some(ConnectionHandle { queue, client, .. }) =
                    self.connections.get(&connection)
                else {
                    return;
                };
                if let Some(cost) = frame_cost::estimate_reply_cost(frames.len())
                    && let Some(client) = client.get()
                {
                    client.charge_time(cost);
                }
                let queued_bytes = queue.push_frames(frames);
                if queued_bytes == 0 {
                    self.unwritten_queues.push(queue.clone());
                } else if queued_bytes > weir_format::limits::MAX_SEND_QUEUE_BYTES {
                    self.connections.remove(&connection);
                    let reason =
                        "the other side does not read, and the send queue is full".to_owned();
                    self.handle
                        .send_input(Input::Disconnected { connection, reason });
                }
            }
            Action::Close { connection } => {
                self.connections.remove(&connection);
            }
            Action::RunJob(job) => {
                let requester = job.requester().and_then(|id| self.connections.get(&id));
                let client = requester.and_then(|connection| connection.client.get().cloned());
                self.jobs.start_job(job, client);
            }
            Action::Reply { request_id, result } => {
                if let Some(reply) = self.replies.remove(&request_id) {
                    reply(result);
                }
            }
            Action::Visible(ids) => {
                for id in ids {
                    tracing::debug!("manifest {id} is visible");
                }
                self.handle.publish_visible_count();
            }
            Action::RecordPosition(position) => {
                if let Some(sink) = &self.position_sink {
                    sink.send_replace(position);
                }
            }
            Action::HubsChanged(hubs) => self.handle.set_learned_hubs(hubs),
            Action::Log { level, message } => {
                // The message may quote a client, which must not be able to forge a line.
                let message = message.replace(char::is_control, " ");
                match level {
                    LogLevel::Info => tracing::info!("{message}"),
                    LogLevel::Warning => tracing::warn!("{message}"),
                }
            }
            Action::Stop {
                cause: StopCause::RolledBack,
                reason,
            } => {
                tracing::error!("{reason}; restarting with new origins");
                self.begin_stop(StopReason::RolledBack(reason));
            }
            Action::Stop {
                cause: StopCause::StoreFailed,
                reason,
            } => {
                tracing::error!(reason, "the store failed");
                self.begin_stop(StopReason::StoreFailed(reason));
            }
        }
    }

    fn apply_input(&mut self, input: Input) {
        if !self.has_failed() {
            self.machine.handle_input(self.start_time.elapsed(), input);
        }
    }

    fn has_failed(&self) -> bool {
        self.stop_reason
            .as_ref()
            .is_some_and(|reason| *reason != StopReason::Requested)
    }

    fn begin_stop(&mut self, reason: StopReason) {
        if reason == StopReason::Requested {
            // The stop waits for the job that this starts, so the reply is not needed.
            self.apply_input(Input::Request {
                request_id: u64::MAX,
                request: Request::Flush,
            });
        }
        if !self.has_failed() || reason == StopReason::Panicked {
            self.stop_reason = Some(reason);
        }
    }
}
