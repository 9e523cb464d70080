//! Reading and verifying the frames of one connection, off the state machine's task.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use weir_format::Lane;
use weir_format::limits::{MAX_FRAME_BYTES, MAX_HELLO_BYTES};
use weir_sync::{ConnectionId, Inbound, Input, JobClass, Message, ParsedFrame, SyncError};

use super::connection::ClientCell;
use super::frame_cost::estimate_request_cost;
use super::frame_memory::{FrameReservation, STEP_TIMEOUT};
use super::read_ahead::ReadAheadQueue;
use super::{DriverHandle, Event, get_unix_time};
use crate::frames::{FrameError, FrameReader};
use crate::metrics::Stage;

/// The bytes of one connection that may wait for the state machine. A larger frame waits alone.
const WINDOW_BYTES: usize = 1 << 20;
/// What a frame counts for at least, which bounds the number of queued events too.
pub(super) const MIN_FRAME_COST_BYTES: usize = 1 << 10;
/// Frames up to this size are verified in the connection's task: in less time than two thread switches take.
const MAX_INLINE_FRAME_BYTES: usize = 64 << 10;
/// The same for what their records decode to: about a millisecond of work.
const MAX_INLINE_DECODED_BYTES: usize = 1536 << 10;
/// The most bytes of frames that are verified together.
const MAX_GROUP_BYTES: usize = WINDOW_BYTES / 2;
/// No frame joins a group that decodes to this much, which bounds how long the first one waits for the others.
const MAX_GROUP_DECODED_BYTES: usize = 16 << 20;
/// A run of frames yields after this much verification. A leaf has one thread, on which commits wait meanwhile.
const MAX_UNINTERRUPTED_TIME: Duration = Duration::from_millis(1);
/// How often the state machine hears that a long frame is in progress.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// How often a client hears from a hub that delays its pings, and from a busy one to which it sends other frames.
const DELAY_REPORT_INTERVALS: (Duration, Duration) =
    (Duration::from_millis(40), Duration::from_millis(400));

/// The memory of a frame that the state machine has not finished with.
pub(super) struct ReceivePermit {
    _window: OwnedSemaphorePermit,
    _client_memory: Option<FrameReservation>,
}

/// Passes the frames of `stream` to the state machine until the stream fails, and returns that error.
pub(super) async fn receive_frames(
    driver: &DriverHandle,
    connection: ConnectionId,
    client: Option<ClientCell>,
    stream: impl AsyncRead + Unpin,
) -> io::Error {
    let window = Arc::new(Semaphore::new(WINDOW_BYTES));
    let mut receiver = Receiver {
        driver,
        connection,
        client,
        lane: Lane::Small,
        window,
        is_synchronized: false,
        uninterrupted_time: Duration::ZERO,
        last_verified_time: Instant::now(),
        delay_report_time: None,
    };
    let Err(error) = receiver.run(FrameReader::new(stream)).await;
    match error {
        FrameError::Io(error) => error,
        FrameError::Oversized(error) => refuse_connection(driver, connection, error).await,
    }
}

/// Has the state machine tell the sender of `error`, and then close the connection.
async fn refuse_connection<T>(
    driver: &DriverHandle,
    connection: ConnectionId,
    error: SyncError,
) -> T {
    driver.send_input(Input::Received {
        connection,
        inbound: Inbound::from_error(error),
    });
    std::future::pending().await
}

struct Receiver<'a> {
    driver: &'a DriverHandle,
    connection: ConnectionId,
    /// `None` if the other side is a hub.
    client: Option<ClientCell>,
    lane: Lane,
    window: Arc<Semaphore>,
    /// Whether the other side is a peer that has sent its [`Message::Synchronize`].
    is_synchronized: bool,
    /// The verification time of the current run of frames, and when the last one was verified.
    uninterrupted_time: Duration,
    last_verified_time: Instant,
    /// When the client was last told that its frames wait for a backlog.
    delay_report_time: Option<Instant>,
}

/// Consecutive frames that are verified together.
#[derive(Default)]
struct FrameGroup {
    frames: Vec<ParsedFrame>,
    body_bytes: usize,
    decoded_bytes: usize,
}

impl FrameGroup {
    fn add_frame(&mut self, frame: ParsedFrame) {
        self.body_bytes += frame.body_bytes();
        self.decoded_bytes += frame.estimate_decoded_bytes();
        self.frames.push(frame);
    }

    fn is_full(&self) -> bool {
        self.decoded_bytes >= MAX_GROUP_DECODED_BYTES
            || self.frames.len() >= MAX_GROUP_BYTES / MIN_FRAME_COST_BYTES
    }
}

impl Receiver<'_> {
    async fn run(
        &mut self,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
    ) -> Result<Infallible, FrameError> {
        self.receive_frames(&mut reader, MAX_HELLO_BYTES).await?;
        // If the first frame is refused, the connection closes here, before any large frame is read.
        self.wait_for_state_machine().await;
        while !self.is_synchronized {
            self.receive_frames(&mut reader, MAX_FRAME_BYTES).await?;
        }
        // That message may show that this hub runs on an old disk (I9), so nothing overtakes it.
        self.wait_for_state_machine().await;
        let mut queue = ReadAheadQueue::new(self.driver, self.connection, reader);
        loop {
            self.receive_peer_frames(&mut queue).await?;
        }
    }

    /// As [`Self::receive_frames`], but keeps reading meanwhile.
    async fn receive_peer_frames(
        &mut self,
        queue: &mut ReadAheadQueue<'_, impl AsyncRead + Unpin>,
    ) -> Result<(), FrameError> {
        let frame = queue.receive_frame().await?;
        let is_grouped = frame.is_delta_batch();
        let mut group = FrameGroup::default();
        group.add_frame(frame);
        if is_grouped {
            queue.read_during(self.wait_for_state_machine()).await;
        }
        queue.read_arrived_frames().await;
        while is_grouped
            && !group.is_full()
            && let Some(frame) =
                queue.pop_frame_if(|frame| group.body_bytes + frame.body_bytes() <= MAX_GROUP_BYTES)
        {
            group.add_frame(frame);
        }
        Ok(queue.read_during(self.deliver_group(group, None)).await?)
    }

    /// Returns once the state machine has handled every frame that it was given.
    async fn wait_for_state_machine(&self) {
        drop(acquire_bytes(&self.window, WINDOW_BYTES).await);
    }

    /// Receives one frame and, after a batch of deltas, those that have arrived behind it.
    async fn receive_frames(
        &mut self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        max_body_bytes: usize,
    ) -> Result<(), FrameError> {
        let body_length = reader.read_header(max_body_bytes).await?;
        let is_charged = self.client.is_some() && body_length > MAX_INLINE_FRAME_BYTES;
        let mut client_memory = is_charged.then(FrameReservation::default);
        let frame = ParsedFrame::parse(
            self.read_body(reader, body_length, &mut client_memory)
                .await?,
        );
        self.admit_frame(&frame).await;
        self.is_synchronized =
            self.client.is_none() && matches!(frame.get_message(), Some(Message::Synchronize(_)));
        let is_grouped = self.client.is_none() && frame.is_delta_batch();
        let mut group = FrameGroup::default();
        group.add_frame(frame);
        let mut read_result = Ok(());
        if is_grouped {
            // A base is found only once its batch is staged. Without it, the batch would be verified twice.
            self.wait_for_state_machine().await;
            read_result = Self::read_arrived_frames(reader, &mut group, max_body_bytes).await;
        }
        self.deliver_group(group, client_memory).await?;
        read_result
    }

    /// Waits while the sender of `frame` is over its share of a hub. A relay knows no token, and so has no shares.
    async fn admit_frame(&mut self, frame: &ParsedFrame) {
        let Some(cell) = &self.client else { return };
        let driver = self.driver;
        if let Some(client) = cell.get() {
            let (now, (short_interval, long_interval)) = (Instant::now(), DELAY_REPORT_INTERVALS);
            let interval = match frame.get_message() {
                Some(Message::Ping { .. }) => short_interval,
                _ => long_interval,
            };
            if (self.delay_report_time).is_none_or(|time| now >= time + interval)
                && driver.has_backlog(now)
            {
                self.delay_report_time = Some(now);
                driver.report_delay(self.connection);
            }
            let Some(cost) = estimate_request_cost(frame, self.lane) else {
                return;
            };
            // The client's pings are behind this frame.
            let mut admission = pin!(client.admit_request(cost));
            loop {
                match tokio::time::timeout(2 * short_interval, &mut admission).await {
                    Ok(Ok(())) => return,
                    Ok(Err(error)) => refuse_connection(driver, self.connection, error).await,
                    Err(_) => driver.report_delay(self.connection),
                }
            }
        } else if let Some(Message::Hello(hello)) = frame.get_message()
            && let Some(secret) = &hello.token
            && let Ok(token) = driver
                .shared()
                .get_membership()
                .authenticate_token(secret, get_unix_time())
        {
            self.lane = hello.lane;
            cell.get_or_init(|| {
                driver
                    .scheduler()
                    .get_client(&token.name, &hello.name, hello.lane)
            });
        }
    }

    /// Adds the frames that can be read without waiting. A partial one stays in the reader.
    async fn read_arrived_frames(
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        group: &mut FrameGroup,
        max_body_bytes: usize,
    ) -> Result<(), FrameError> {
        let mut read = pin!(async {
            while !group.is_full() {
                let body_length = reader.read_header(max_body_bytes).await?;
                if group.body_bytes + body_length > MAX_GROUP_BYTES {
                    break;
                }
                if let Some(body) = reader.read_body_part(body_length).await? {
                    group.add_frame(ParsedFrame::parse(body));
                }
            }
            Ok(())
        });
        match poll_fn(|context| Poll::Ready(read.as_mut().poll(context))).await {
            Poll::Ready(result) => result,
            Poll::Pending => Ok(()),
        }
    }

    async fn deliver_group(
        &mut self,
        group: FrameGroup,
        mut client_memory: Option<FrameReservation>,
    ) -> io::Result<()> {
        let start_time = Instant::now();
        let inbounds = self.verify_group(group).await?;
        self.driver.metrics().observe(Stage::Verify, start_time);
        let verified_time = Instant::now();
        for inbound in inbounds {
            let cost_bytes = inbound
                .frame_bytes()
                .clamp(MIN_FRAME_COST_BYTES, WINDOW_BYTES);
            let window = acquire_bytes(&self.window, cost_bytes).await;
            let permit = ReceivePermit {
                _window: window,
                _client_memory: client_memory.take(),
            };
            let input = Input::Received {
                connection: self.connection,
                inbound,
            };
            self.driver.send_event(Event::Frame {
                input,
                verified_time,
                permit,
            });
        }
        self.yield_after_long_run(start_time, verified_time).await;
        Ok(())
    }

    async fn yield_after_long_run(&mut self, start_time: Instant, verified_time: Instant) {
        if start_time - std::mem::replace(&mut self.last_verified_time, verified_time)
            > MAX_UNINTERRUPTED_TIME
        {
            self.uninterrupted_time = Duration::ZERO;
        }
        self.uninterrupted_time += verified_time - start_time;
        if self.uninterrupted_time >= MAX_UNINTERRUPTED_TIME {
            self.uninterrupted_time = Duration::ZERO;
            tokio::task::yield_now().await;
        }
    }

    /// Reads once, and charges what has arrived to `reservation`.
    async fn read_charged_part(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        body_length: usize,
        reservation: &mut FrameReservation,
    ) -> io::Result<Option<Bytes>> {
        let memory = self.driver.client_frame_memory();
        while !memory.should_evict(reservation) {
            if let Ok(result) =
                tokio::time::timeout(STEP_TIMEOUT / 4, reader.read_body_part(body_length)).await
            {
                let body = result?;
                let received_bytes = body.as_ref().map_or(reader.count_body_bytes(), Bytes::len);
                memory.grow(reservation, received_bytes).await;
                return Ok(body);
            }
        }
        Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "the client stalled in a frame whose memory others need",
        ))
    }

    async fn read_body(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        body_length: usize,
        client_memory: &mut Option<FrameReservation>,
    ) -> io::Result<Bytes> {
        let mut report_time = None;
        loop {
            let body = match client_memory {
                Some(reservation) => {
                    self.read_charged_part(reader, body_length, reservation)
                        .await?
                }
                None => reader.read_body_part(body_length).await?,
            };
            if let Some(body) = body {
                return Ok(body);
            }
            let now = Instant::now();
            if now - *report_time.get_or_insert(now) >= PROGRESS_INTERVAL {
                report_time = Some(now);
                self.driver.send_input(Input::Receiving {
                    connection: self.connection,
                });
            }
        }
    }

    async fn verify_group(&mut self, group: FrameGroup) -> io::Result<Vec<Inbound>> {
        let FrameGroup {
            mut frames,
            body_bytes,
            decoded_bytes,
        } = group;
        if let [frame] = &frames[..]
            && self.client.is_some()
            && self.driver.shared().is_backlogged(self.connection)
            && let Some(refusal) = Inbound::refuse_new_push(self.driver.store(), frame)
        {
            return Ok(vec![refusal]);
        }
        if body_bytes <= MAX_INLINE_FRAME_BYTES && decoded_bytes <= MAX_INLINE_DECODED_BYTES {
            // Other connections share this thread, and must not wait for the disk (I13).
            match Inbound::verify_cached_frames(self.driver.store(), frames) {
                Ok(inbounds) => return Ok(inbounds),
                Err(cold_frames) => frames = cold_frames,
            }
        }
        let store = self.driver.store().clone();
        let (sender, mut task) = oneshot::channel();
        let verify = move || {
            if !sender.is_closed() {
                drop(sender.send(Inbound::verify_frames(&store, frames)));
            }
        };
        let job_threads = &self.driver.scheduler().job_threads;
        match (&self.client, self.lane) {
            (None, _) => drop(tokio::task::spawn_blocking(verify)),
            (Some(_), Lane::Small) => job_threads.spawn_job(JobClass::Fetch, verify),
            (Some(_), Lane::Bulk) => job_threads.spawn_job(JobClass::Transfer, verify),
        }
        loop {
            match tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await {
                Ok(result) => return result.map_err(io::Error::other),
                Err(_) => self.driver.send_input(Input::Receiving {
                    connection: self.connection,
                }),
            }
        }
    }
}

async fn acquire_bytes(semaphore: &Arc<Semaphore>, byte_count: usize) -> OwnedSemaphorePermit {
    semaphore
        .clone()
        .acquire_many_owned(byte_count as u32)
        .await
        .expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use weir_format::{Artifact, Batch, Kind, Origin, Record};
    use weir_protocol::OrderingMessage;
    use weir_store::disk::MemoryDisk;
    use weir_store::{StoreOptions, StoreWriter};

    use super::*;
    use crate::driver::event_queue::EventQueue;

    fn make_version(blob_bytes: usize, version: u64) -> Artifact {
        let content = [&vec![7; blob_bytes][..], &version.to_le_bytes()].concat();
        Artifact::parse(Kind::Blob, content.into()).unwrap()
    }

    /// Returns a first frame, then frames of batches in each of which a blob is a delta on the one before.
    fn encode_chain(batch_count: u64, blob_bytes: usize) -> Vec<u8> {
        let make_version = |version| make_version(blob_bytes, version);
        let mut frames = Message::Unsubscribe.encode().to_vec();
        for sequence in 1..=batch_count {
            let base = make_version(sequence - 1);
            let delta = Record::from_artifact_with_base(
                &make_version(sequence),
                base.reference().id,
                base.content(),
            );
            let records = [Record::from_artifact(&base), delta];
            let records = &records[usize::from(sequence > 1)..];
            Message::Batch(Batch::from_records(Origin(1 << 63), sequence, records))
                .write_frame(&mut frames);
        }
        frames
    }

    /// Returns a description of each frame that the state machine gets from `bytes`. Nothing is ever staged.
    async fn describe_received_frames(bytes: &[u8], options: StoreOptions) -> Vec<String> {
        let (writer, _) = StoreWriter::open(Arc::new(MemoryDisk::new(0)), options).unwrap();
        describe_frames_for_store(bytes, writer.store()).await
    }

    async fn describe_frames_for_store(bytes: &[u8], store: &weir_store::Store) -> Vec<String> {
        let (event_senders, mut queue) = EventQueue::new();
        let driver = DriverHandle::new(store.clone(), Default::default(), event_senders);
        let (mut sender, stream) = tokio::io::duplex(bytes.len());
        sender.write_all(bytes).await.unwrap();
        drop(sender);
        let receive =
            async move { receive_frames(&driver, ConnectionId::Outbound(1), None, stream).await };
        let collect = async {
            let (mut descriptions, mut events) = (Vec::new(), Default::default());
            loop {
                queue.receive_events(&mut events).await;
                if events.is_empty() {
                    return descriptions;
                }
                for event in events.drain(..) {
                    if let Event::Frame { input, .. } = event {
                        descriptions.push(format!("{input:?}"));
                    }
                }
            }
        };
        let (error, descriptions) = tokio::join!(receive, collect);
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        descriptions
    }

    #[tokio::test]
    async fn batches_that_arrive_together_find_their_bases_in_each_other_and_precede_a_later_error()
    {
        for blob_bytes in [1_000, 300_000] {
            let frames = encode_chain(20, blob_bytes);
            let descriptions =
                describe_received_frames(&frames[..frames.len() - 1], StoreOptions::for_leaf())
                    .await;
            assert_eq!(descriptions.len(), 20);
            for (sequence, description) in descriptions.iter().enumerate().skip(1) {
                assert!(
                    description.contains(&format!("sequence: {sequence},")),
                    "{description:.200}"
                );
                assert!(
                    !description.contains("MissingBase"),
                    "batch {sequence} was verified alone"
                );
            }
        }
    }

    /// Returns a Raft message whose type has the tag `raft_tag`, and which ends with `suffix`.
    fn make_raft_message(raft_tag: u8, suffix: &[u8]) -> OrderingMessage {
        let fields = [3, 1, 1, 1, 0, 0, raft_tag, 1, 2, 1, 1, 1, 0, 0, 0, 0, 0];
        let payload = [&fields, suffix].concat();
        weir_consensus::get_message_kind(&payload).unwrap();
        OrderingMessage::Consensus(payload.into())
    }

    /// Returns how many liveness messages and other frames a state machine gets, if it finishes the frames up to the
    /// peer's `Synchronize` and no later one. `message` follows a backlog of batches.
    async fn count_frames_of_stalled_machine(
        message: OrderingMessage,
        is_synchronized: bool,
    ) -> [usize; 2] {
        let (writer, _) =
            StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_leaf()).unwrap();
        let (event_senders, mut queue) = EventQueue::new();
        let driver = DriverHandle::new(writer.store().clone(), Default::default(), event_senders);
        let mut frames = Message::Unsubscribe.encode().to_vec();
        if is_synchronized {
            let state = weir_sync::PeerState {
                state: Default::default(),
                origins: [Origin(1 << 63), Origin(1 << 63 | 1)],
                durable: Default::default(),
                remembered: Default::default(),
            };
            Message::Synchronize(state).write_frame(&mut frames);
        }
        frames.extend(encode_chain(2000, 1000));
        Message::Ordering(message.encode()).write_frame(&mut frames);
        let stream = &frames[..];
        let mut receive = pin!(receive_frames(
            &driver,
            ConnectionId::Outbound(1),
            None,
            stream
        ));
        let (mut events, mut finished_count) = (std::collections::VecDeque::new(), 0);
        for _ in 0..1000 {
            let _ = poll_fn(|context| Poll::Ready(receive.as_mut().poll(context))).await;
            tokio::task::yield_now().await;
            queue.take_events(&mut events);
            while finished_count <= usize::from(is_synchronized) && events.pop_front().is_some() {
                finished_count += 1;
            }
        }
        let index = events.partition_point(|event| matches!(event, Event::LivenessFrame { .. }));
        [index, events.len() - index]
    }

    #[tokio::test]
    async fn heartbeats_votes_and_probes_overtake_the_batches_of_a_synchronized_peer() {
        let probe = OrderingMessage::LinkProbe {
            send_time: Duration::ZERO,
            needs_report: false,
        };
        let [heartbeat, vote] = [2, 7].map(|tag| make_raft_message(tag, &[]));
        for message in [probe.clone(), heartbeat, vote] {
            assert_eq!(count_frames_of_stalled_machine(message, true).await, [1, 1]);
        }
        let append = make_raft_message(0, &[0]);
        assert_eq!(count_frames_of_stalled_machine(append, true).await, [0, 1]);
        assert_eq!(count_frames_of_stalled_machine(probe, false).await, [0, 1]);
    }

    #[test]
    fn only_a_hub_verifies_a_delta_on_a_cold_base_off_the_thread_of_its_connection() {
        for (options, is_cold, expected) in [
            (StoreOptions::for_hub(), true, true),
            (StoreOptions::for_hub(), false, false),
            (StoreOptions::for_leaf(), true, false),
        ] {
            let disk = MemoryDisk::new(0);
            let (mut writer, _) = StoreWriter::open(Arc::new(disk.clone()), options).unwrap();
            let base = Record::from_artifact(&make_version(100_000, 0));
            let records = writer.store().verify_records(&[base]).unwrap();
            writer
                .append(Origin::LOCAL, 0, records, Default::default())
                .unwrap();
            writer.flush().unwrap();
            writer
                .store()
                .read_artifact(make_version(100_000, 0).reference())
                .unwrap();
            if is_cold {
                disk.evict_cache();
            }
            let (sender, started_threads) = std::sync::mpsc::channel();
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_time()
                .on_thread_start(move || sender.send(()).unwrap())
                .build()
                .unwrap();
            runtime.block_on(describe_frames_for_store(
                &encode_chain(1, 100_000),
                writer.store(),
            ));
            assert_eq!(started_threads.try_recv().is_ok(), expected);
        }
    }

    #[tokio::test]
    async fn a_group_ends_at_its_decoded_size() {
        let descriptions =
            describe_received_frames(&encode_chain(20, 1 << 20), StoreOptions::for_leaf()).await;
        // The first batch has two blobs.
        let expected_index = MAX_GROUP_DECODED_BYTES >> 20;
        let actual_index = descriptions
            .iter()
            .position(|description| description.contains("MissingBase"));
        assert_eq!(
            (descriptions.len(), actual_index),
            (21, Some(expected_index))
        );
    }
}
