//! Reading a peer's frames while earlier ones are verified, so that its heartbeats, votes and probes overtake them.
//! Otherwise a backlog of batches looks like a dead leader or a broken link (journal/design/push-admission.md).

use std::collections::VecDeque;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Instant;

use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use weir_format::limits::MAX_FRAME_BYTES;
use weir_sync::{ConnectionId, Inbound, Input, ParsedFrame};

use super::DriverHandle;
use super::receive::{MIN_FRAME_COST_BYTES, PROGRESS_INTERVAL};
use crate::frames::{FrameError, FrameReader};

/// Reading pauses while this much is queued. It is four credit windows of the small lane, since frames count as padded.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The most liveness messages of one connection that wait for the state machine.
const MAX_LIVENESS_FRAME_COUNT: usize = 1024;

pub(super) struct ReadAheadQueue<'a, R> {
    driver: &'a DriverHandle,
    connection: ConnectionId,
    reader: FrameReader<R>,
    frames: VecDeque<ParsedFrame>,
    queued_bytes: usize,
    liveness_window: Arc<Semaphore>,
    /// When the current frame was first found incomplete, or the state machine last heard of that.
    progress_time: Option<Instant>,
    /// It follows `frames`.
    error: Option<FrameError>,
}

fn get_frame_cost(frame: &ParsedFrame) -> usize {
    frame.body_bytes().max(MIN_FRAME_COST_BYTES)
}

impl<'a, R: AsyncRead + Unpin> ReadAheadQueue<'a, R> {
    pub(super) fn new(
        driver: &'a DriverHandle,
        connection: ConnectionId,
        reader: FrameReader<R>,
    ) -> Self {
        Self {
            driver,
            connection,
            reader,
            frames: VecDeque::new(),
            queued_bytes: 0,
            liveness_window: Arc::new(Semaphore::new(MAX_LIVENESS_FRAME_COUNT)),
            progress_time: None,
            error: None,
        }
    }

    /// Returns the next frame that is no liveness message.
    pub(super) async fn receive_frame(&mut self) -> Result<ParsedFrame, FrameError> {
        loop {
            if let Some(frame) = self.pop_frame_if(|_| true) {
                return Ok(frame);
            }
            match self.error.take() {
                Some(error) => return Err(error),
                None => self.read_frame().await?,
            }
        }
    }

    /// Removes the first queued frame, if it satisfies `predicate`.
    pub(super) fn pop_frame_if(
        &mut self,
        predicate: impl FnOnce(&ParsedFrame) -> bool,
    ) -> Option<ParsedFrame> {
        let frame = self.frames.pop_front_if(|frame| predicate(frame))?;
        self.queued_bytes -= get_frame_cost(&frame);
        Some(frame)
    }

    /// Returns the output of `future`, and reads frames while that is pending.
    pub(super) async fn read_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            output = future => output,
            () = self.read_until_full() => unreachable!("it never returns"),
        }
    }

    /// Reads the frames that have arrived, without waiting.
    pub(super) async fn read_arrived_frames(&mut self) {
        tokio::select! {
            biased;
            () = self.read_until_full() => {}
            () = ready(()) => {}
        }
    }

    /// Reads until the queue is full or the stream fails, and then stays pending. It is safe to cancel.
    async fn read_until_full(&mut self) {
        while self.error.is_none() && self.queued_bytes < MAX_QUEUED_BYTES {
            self.error = self.read_frame().await.err();
        }
        pending().await
    }

    /// Queues the next frame, or delivers it if it is a liveness message. It is safe to cancel.
    async fn read_frame(&mut self) -> Result<(), FrameError> {
        let body_length = self.reader.read_header(MAX_FRAME_BYTES).await?;
        let permit = self.liveness_window.clone().acquire_owned().await;
        let body = loop {
            if let Some(body) = self.reader.read_body_part(body_length).await? {
                break body;
            }
            let now = Instant::now();
            if now - *self.progress_time.get_or_insert(now) >= PROGRESS_INTERVAL {
                self.progress_time = Some(now);
                self.driver.send_input(Input::Receiving {
                    connection: self.connection,
                });
            }
        };
        self.progress_time = None;
        let frame = ParsedFrame::parse(body);
        if !frame.is_liveness_message() {
            self.queued_bytes += get_frame_cost(&frame);
            self.frames.push_back(frame);
        } else if let Some(inbound) = Inbound::verify_frames(self.driver.store(), vec![frame]).pop()
        {
            let input = Input::Received {
                connection: self.connection,
                inbound,
            };
            let permit = permit.expect("the semaphore is never closed");
            self.driver.send_liveness_frame(input, permit);
        }
        Ok(())
    }
}
