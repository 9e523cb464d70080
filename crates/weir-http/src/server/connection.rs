//! The state that the requests of one connection share with its stream.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use weir_node::tls::ServerStream;

use super::access::ResponseToken;
use super::arrival::ArrivalTracker;

tokio::task_local! {
    /// The connection that this task serves.
    pub(super) static CONNECTION: Mutex<ConnectionState>;
}

pub(super) struct ConnectionState {
    pub arrivals: ArrivalTracker,
    /// The token of the latest response that had one.
    pub token: Option<ResponseToken>,
}

/// The stream of [`CONNECTION`]. It dates its reads, and fails a blocked write once the response's token is invalid.
pub(super) struct TrackedStream<'a>(pub &'a mut ServerStream);

fn record_write() {
    CONNECTION.with(|state| state.lock().arrivals.record_write());
}

fn check_blocked_write<T>(
    result: Poll<io::Result<T>>,
    task: &mut Context<'_>,
) -> Poll<io::Result<T>> {
    if result.is_ready() {
        return result;
    }
    CONNECTION.with(|state| match &mut state.lock().token {
        Some(token) => token
            .poll_invalidation(task)
            .map(|error| Err(io::Error::other(error))),
        None => Poll::Pending,
    })
}

impl AsyncRead for TrackedStream<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start_time = Instant::now();
        let result = Pin::new(&mut self.0).poll_read(task, buffer);
        CONNECTION.with(|state| match result {
            Poll::Ready(_) => state.lock().arrivals.record_completed_read(),
            Poll::Pending => state.lock().arrivals.record_pending_read(start_time),
        });
        result
    }
}

impl AsyncWrite for TrackedStream<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        record_write();
        check_blocked_write(Pin::new(&mut self.0).poll_write(task, bytes), task)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        record_write();
        check_blocked_write(
            Pin::new(&mut self.0).poll_write_vectored(task, slices),
            task,
        )
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        check_blocked_write(Pin::new(&mut self.0).poll_flush(task), task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        check_blocked_write(Pin::new(&mut self.0).poll_shutdown(task), task)
    }
}
