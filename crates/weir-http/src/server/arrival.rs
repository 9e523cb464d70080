//! When a request reached this machine. A paused or overloaded hub reads it later.

use std::os::fd::RawFd;
use std::time::Instant;

use axum::extract::Request;

tokio::task_local! {
    /// The socket of the connection that this task serves.
    pub(super) static SOCKET: RawFd;
}

/// When the kernel received the request.
#[derive(Clone, Copy)]
pub(super) struct ArrivalTime(pub Instant);

/// Adds the [`ArrivalTime`] to `request`.
pub(super) async fn add_arrival_time(mut request: Request) -> Request {
    let now = Instant::now();
    let age = weir_os::tcp::get_last_data_age(SOCKET.get()).unwrap_or_default();
    let time = now.checked_sub(age).unwrap_or(now);
    request.extensions_mut().insert(ArrivalTime(time));
    request
}
