//! The frames that a connection has yet to send.
//!
//! One future writes them, and either of two threads may poll it: the connection's task, or an idle driver.
//! The second saves a thread switch for each message (journal/design/small-push-throughput.md).

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::frames::write_parts;

const MAX_PARTS_PER_WRITE: usize = 256;
/// The driver leaves a longer queue to the task, since encrypting it takes longer than a thread switch.
const MAX_DIRECT_WRITE_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub(super) struct SendQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    parts: VecDeque<Bytes>,
    /// Includes the parts that are being written.
    queued_bytes: usize,
    /// When the queue was last empty, or the stream took some of it.
    progress_time: Option<Instant>,
    is_closed: bool,
    /// The task owns the writer, so that the stream closes when the task ends.
    writer: Weak<Mutex<Writer>>,
    task_waker: Option<Waker>,
}

enum Writer {
    Running(Pin<Box<dyn Future<Output = io::Result<()>> + Send>>),
    /// The task takes the result.
    Finished(Option<io::Result<()>>),
}

impl Writer {
    /// Writes until the queue is empty or the stream is full. Returns whether the writer has finished.
    fn advance(&mut self, task_waker: &Waker) -> bool {
        if let Self::Running(future) = self
            && let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(task_waker))
        {
            *self = Self::Finished(Some(result));
        }
        matches!(self, Self::Finished(_))
    }
}

impl SendQueue {
    /// Adds `frames`, and returns how many bytes were queued before. [`Self::write_directly`] or
    /// [`Self::wake_task`] must follow.
    pub(super) fn push_frames(&self, frames: Bytes) -> usize {
        let mut state = self.0.lock();
        let previous_bytes = state.queued_bytes;
        if previous_bytes == 0 {
            state.progress_time = Some(Instant::now());
        }
        state.queued_bytes += frames.len();
        state.parts.push_back(frames);
        previous_bytes
    }

    /// Returns the queued bytes, and since when the stream has taken none of them.
    pub(super) fn get_backlog(&self) -> Option<(usize, Instant)> {
        let state = self.0.lock();
        Some((state.queued_bytes, state.progress_time?))
    }

    /// Frees all that is queued, and makes [`Self::send_frames`] fail with `reason`.
    pub(super) fn abort(&self, reason: String) {
        let writer = self.0.lock().writer.upgrade();
        if let Some(writer) = writer {
            *writer.lock() = Writer::Finished(Some(Err(io::Error::other(reason))));
            let mut state = self.0.lock();
            (state.parts, state.queued_bytes) = (VecDeque::new(), 0);
        }
        self.wake_task();
    }

    /// Writes a short queue on this thread, without blocking. The task writes whatever remains.
    pub(super) fn write_directly(&self) {
        let state = self.0.lock();
        let (Some(writer), Some(waker)) = (state.writer.upgrade(), state.task_waker.clone()) else {
            return;
        };
        let is_short = state.queued_bytes <= MAX_DIRECT_WRITE_BYTES;
        drop(state);
        // A task that holds the writer may already have found the queue empty.
        if !is_short
            || writer
                .try_lock()
                .is_none_or(|mut writer| writer.advance(&waker))
        {
            waker.wake();
        }
    }

    pub(super) fn wake_task(&self) {
        let waker = self.0.lock().task_waker.clone();
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Makes [`Self::send_frames`] shut the stream down once the queue is empty.
    pub(super) fn close(&self) {
        self.0.lock().is_closed = true;
        self.wake_task();
    }

    /// Writes all that is queued in one call, so the number of writes falls as the load rises. `observe_write`
    /// gets the start time of each.
    pub(super) async fn send_frames(
        &self,
        mut stream: impl AsyncWrite + Unpin + Send + 'static,
        observe_write: impl Fn(Instant) + Send + 'static,
    ) -> io::Result<()> {
        let queue = self.clone();
        let writer = Arc::new(Mutex::new(Writer::Running(Box::pin(async move {
            while let Some(parts) = poll_fn(|_| queue.take_parts()).await {
                let start_time = Instant::now();
                let record_progress = || queue.0.lock().progress_time = Some(Instant::now());
                write_parts(&mut stream, &parts, record_progress).await?;
                observe_write(start_time);
                queue.0.lock().queued_bytes -= parts.iter().map(Bytes::len).sum::<usize>();
            }
            stream.shutdown().await
        }))));
        self.0.lock().writer = Arc::downgrade(&writer);
        poll_fn(|context| {
            self.0.lock().task_waker = Some(context.waker().clone());
            let mut writer = writer.lock();
            writer.advance(context.waker());
            match &mut *writer {
                Writer::Running(_) => Poll::Pending,
                Writer::Finished(result) => Poll::Ready(result.take().expect("it is taken once")),
            }
        })
        .await
    }

    fn take_parts(&self) -> Poll<Option<Vec<Bytes>>> {
        let mut state = self.0.lock();
        let part_count = state.parts.len().min(MAX_PARTS_PER_WRITE);
        if part_count > 0 {
            Poll::Ready(Some(state.parts.drain(..part_count).collect()))
        } else if state.is_closed {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, DuplexStream, duplex};
    use tokio::task::JoinHandle;

    use super::*;

    fn start_queue(buffer_bytes: usize) -> (SendQueue, DuplexStream, JoinHandle<io::Result<()>>) {
        let (stream, other_end) = duplex(buffer_bytes);
        let queue = SendQueue::default();
        let task_queue = queue.clone();
        let task = tokio::spawn(async move { task_queue.send_frames(stream, |_| ()).await });
        (queue, other_end, task)
    }

    #[tokio::test]
    async fn a_direct_write_needs_no_task_and_its_error_ends_the_task() {
        let (queue, other_end, task) = start_queue(100);
        tokio::task::yield_now().await;
        queue.push_frames(Bytes::from_static(b"first"));
        queue.write_directly();
        drop(other_end);
        assert_eq!(queue.push_frames(Bytes::from_static(b"second")), 0);
        queue.write_directly();
        let error = task.await.unwrap().unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::BrokenPipe);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn frames_arrive_in_order_whichever_thread_writes_them() {
        let (queue, mut other_end, task) = start_queue(1000);
        let frames = Vec::from_iter((0..20_000).map(|index| vec![index as u8; index * 7 % 300]));
        let expected = frames.concat();
        let mut received = vec![0; expected.len()];
        let reader = tokio::spawn(async move {
            other_end.read_exact(&mut received).await.unwrap();
            (received, other_end)
        });
        for (index, frame) in frames.into_iter().enumerate() {
            queue.push_frames(frame.into());
            if index % 5 == 0 {
                queue.wake_task();
            } else {
                queue.write_directly();
            }
        }
        let (received, mut other_end) = reader.await.unwrap();
        assert!(received == expected);
        queue.close();
        task.await.unwrap().unwrap();
        assert_eq!(other_end.read(&mut [0]).await.unwrap(), 0);
    }
}
