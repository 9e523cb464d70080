//! Reading and verifying the frames of one connection, off the state machine's task.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_format::limits::{MAX_FRAME_BYTES, MAX_HELLO_BYTES};
use weir_sync::{ConnectionId, Inbound, Input};

use super::{DriverHandle, Event};
use crate::frames::{FrameError, FrameReader};
use crate::metrics::Stage;

/// The bytes of one connection that may wait for the state machine. A larger frame waits alone.
const WINDOW_BYTES: usize = 1 << 20;
/// What a frame counts for at least, which bounds the number of queued events too.
const MIN_FRAME_COST_BYTES: usize = 1 << 10;
/// A frame up to this size is verified in the connection's task: in less time than two thread switches take.
const MAX_INLINE_FRAME_BYTES: usize = 64 << 10;
/// The same for what its records decode to: about a millisecond of work.
const MAX_INLINE_DECODED_BYTES: usize = 512 << 10;
/// A run of frames yields after this much verification. A leaf has one thread, on which commits wait meanwhile.
const MAX_UNINTERRUPTED_TIME: Duration = Duration::from_millis(1);
/// How often the state machine hears that a long frame is in progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The memory of a frame that the state machine has not finished with.
pub(super) struct ReceivePermit {
    _window: OwnedSemaphorePermit,
    _client_memory: Option<OwnedSemaphorePermit>,
}

/// Passes the frames of `stream` to the state machine until the stream fails, and returns that error.
pub(super) async fn receive_frames(
    driver: &DriverHandle,
    connection: ConnectionId,
    is_client: bool,
    stream: impl AsyncRead + Unpin,
) -> io::Error {
    let window = Arc::new(Semaphore::new(WINDOW_BYTES));
    let mut receiver = Receiver {
        driver,
        connection,
        is_client,
        window,
        frames: FrameReader::new(stream),
        uninterrupted_time: Duration::ZERO,
        last_verified_time: Instant::now(),
    };
    let Err(error) = receiver.run().await;
    match error {
        FrameError::Io(error) => error,
        FrameError::Oversized(error) => {
            // The state machine tells the sender why, and then closes the connection.
            driver.send_input(Input::Received { connection, inbound: Inbound::from_error(error) });
            std::future::pending().await
        }
    }
}

struct Receiver<'a, R> {
    driver: &'a DriverHandle,
    connection: ConnectionId,
    is_client: bool,
    window: Arc<Semaphore>,
    frames: FrameReader<R>,
    /// The verification time of the current run of frames, and when the last one was verified.
    uninterrupted_time: Duration,
    last_verified_time: Instant,
}

impl<R: AsyncRead + Unpin> Receiver<'_, R> {
    async fn run(&mut self) -> Result<Infallible, FrameError> {
        self.receive_frame(MAX_HELLO_BYTES).await?;
        // If the first frame is refused, the connection closes here, before any large frame is read.
        drop(acquire_bytes(&self.window, WINDOW_BYTES).await);
        loop {
            self.receive_frame(MAX_FRAME_BYTES).await?;
        }
    }

    async fn receive_frame(&mut self, max_body_bytes: usize) -> Result<(), FrameError> {
        let body_length = self.frames.read_header(max_body_bytes).await?;
        let client_memory = if self.is_client && body_length > MAX_INLINE_FRAME_BYTES {
            Some(acquire_bytes(self.driver.client_frame_memory(), body_length).await)
        } else {
            None
        };
        let body = self.read_body(body_length).await?;
        let start_time = Instant::now();
        let inbound = self.decode_body(body).await?;
        self.driver.metrics().observe(Stage::Verify, start_time);
        let verified_time = Instant::now();
        let window = acquire_bytes(&self.window, body_length.clamp(MIN_FRAME_COST_BYTES, WINDOW_BYTES)).await;
        let permit = ReceivePermit { _window: window, _client_memory: client_memory };
        let input = Input::Received { connection: self.connection, inbound };
        self.driver.send_event(Event::Frame { input, verified_time, permit });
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

    async fn read_body(&mut self, body_length: usize) -> io::Result<Bytes> {
        let mut report_time = None;
        loop {
            if let Some(body) = self.frames.read_body_part(body_length).await? {
                return Ok(body);
            }
            let now = Instant::now();
            if now - *report_time.get_or_insert(now) >= PROGRESS_INTERVAL {
                report_time = Some(now);
                self.driver.send_input(Input::Receiving { connection: self.connection });
            }
        }
    }

    async fn decode_body(&mut self, body: Bytes) -> io::Result<Inbound> {
        if body.len() <= MAX_INLINE_FRAME_BYTES
            && Inbound::estimate_decoded_bytes(&body) <= MAX_INLINE_DECODED_BYTES
        {
            return Ok(Inbound::decode(self.driver.store(), body));
        }
        let store = self.driver.store().clone();
        let mut task = pin!(tokio::task::spawn_blocking(move || Inbound::decode(&store, body)));
        loop {
            match tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await {
                Ok(result) => return Ok(result?),
                Err(_) => self.driver.send_input(Input::Receiving { connection: self.connection }),
            }
        }
    }
}

async fn acquire_bytes(semaphore: &Arc<Semaphore>, byte_count: usize) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(byte_count as u32).await.expect("the semaphore is never closed")
}
