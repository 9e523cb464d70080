//! Bounds the memory of the large responses that clients have yet to read.
//!
//! A response that finds no memory is dropped, and its request runs again once there is some, so a waiting request holds
//! none. Meanwhile the responses whose clients have stopped reading are aborted.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const POOL_BYTES: usize = 768 << 20;
/// A shorter response is free.
const MIN_CHARGED_BYTES: usize = 64 << 10;
/// What a stream counts for: it holds two pieces of usually 1 to 2 MiB.
const STREAM_BYTES: usize = 4 << 20;
/// A body is sent in slices of this size, each of which shows that its client is reading.
const SLICE_BYTES: usize = 256 << 10;
/// How long a request waits for memory.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// While requests wait, a response whose client has read no slice for this long is aborted.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const EVICTION_INTERVAL: Duration = Duration::from_millis(500);

pub(in crate::server) struct ResponseMemory {
    pool: Arc<Semaphore>,
    reservations: Mutex<Vec<Weak<Reservation>>>,
}

/// The memory of one response, which is released when its last slice has been sent.
pub(super) struct Reservation {
    _permit: OwnedSemaphorePermit,
    progress_time: Mutex<Instant>,
    /// Ends the response's connection.
    eviction: Arc<Notify>,
}

struct Slice {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for Slice {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Default for ResponseMemory {
    fn default() -> Self {
        Self {
            pool: Arc::new(Semaphore::new(POOL_BYTES)),
            reservations: Mutex::default(),
        }
    }
}

/// Returns the bytes that `response` holds while its client does not read, unless they are negligible.
pub(super) fn estimate_response_bytes(response: &Response) -> Option<u32> {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let byte_count = match response.body().size_hint().exact() {
        Some(length) => length.min(POOL_BYTES as u64) as usize,
        None if content_type.is_some_and(|value| value == "text/event-stream") => 0,
        None => STREAM_BYTES,
    };
    (byte_count >= MIN_CHARGED_BYTES).then_some(byte_count as u32)
}

impl ResponseMemory {
    /// Returns `None` if `byte_count` bytes are not free, or another request is waiting for them.
    pub(super) fn try_reserve_bytes(
        &self,
        byte_count: u32,
        eviction: &Arc<Notify>,
    ) -> Option<Arc<Reservation>> {
        let permit = self.pool.clone().try_acquire_many_owned(byte_count).ok()?;
        Some(self.register_permit(permit, eviction))
    }

    /// Returns `None` if `byte_count` bytes are not free in time.
    pub(super) async fn reserve_bytes(
        &self,
        byte_count: u32,
        eviction: &Arc<Notify>,
    ) -> Option<Arc<Reservation>> {
        let evict_responses = async {
            for _ in 0..WAIT_TIMEOUT.div_duration_f64(EVICTION_INTERVAL) as u32 {
                self.evict_stalled_response();
                tokio::time::sleep(EVICTION_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            permit = self.pool.clone().acquire_many_owned(byte_count) => {
                Some(self.register_permit(permit.ok()?, eviction))
            }
            () = evict_responses => None,
        }
    }

    fn register_permit(
        &self,
        permit: OwnedSemaphorePermit,
        eviction: &Arc<Notify>,
    ) -> Arc<Reservation> {
        let reservation = Arc::new(Reservation {
            _permit: permit,
            progress_time: Mutex::new(Instant::now()),
            eviction: eviction.clone(),
        });
        let mut reservations = self.reservations.lock();
        reservations.retain(|other| other.strong_count() > 0);
        reservations.push(Arc::downgrade(&reservation));
        reservation
    }

    fn evict_stalled_response(&self) {
        let mut reservations = self.reservations.lock();
        let stalled = reservations.iter().enumerate().find_map(|(index, weak)| {
            let reservation = weak.upgrade()?;
            let is_stalled = reservation.progress_time.lock().elapsed() >= STALL_TIMEOUT;
            is_stalled.then_some((index, reservation))
        });
        if let Some((index, reservation)) = stalled {
            reservations.remove(index);
            reservation.eviction.notify_one();
        }
    }
}

/// Makes `response` hold `reservation` until its client has read it.
pub(super) fn attach_reservation(
    mut response: Response,
    reservation: Arc<Reservation>,
) -> Response {
    if let Some(length) = response.body().size_hint().exact() {
        (response.headers_mut()).insert(header::CONTENT_LENGTH, length.into());
    }
    let split_piece = move |mut piece: Bytes| {
        let reservation = reservation.clone();
        stream::iter(std::iter::from_fn(move || {
            *reservation.progress_time.lock() = Instant::now();
            (!piece.is_empty()).then(|| {
                Ok::<_, axum::Error>(Bytes::from_owner(Slice {
                    bytes: piece.split_to(piece.len().min(SLICE_BYTES)),
                    _reservation: reservation.clone(),
                }))
            })
        }))
    };
    response
        .map(|body| Body::from_stream(body.into_data_stream().map_ok(split_piece).try_flatten()))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn memory_is_held_until_the_last_slice_is_dropped_and_only_a_stalled_response_is_evicted()
    {
        let (memory, eviction) = (ResponseMemory::default(), Arc::default());
        let reservation = memory.try_reserve_bytes(POOL_BYTES as u32, &eviction);
        let (content, reservation) = (vec![7; SLICE_BYTES + 1], reservation.unwrap());
        let response = attach_reservation(Response::new(content.clone().into()), reservation);
        let slices = response.into_body().into_data_stream();
        let mut slices: Vec<Bytes> = slices.try_collect().await.unwrap();
        assert_eq!((slices.len(), slices.concat()), (2, content));
        slices.remove(0);
        let is_evicted = || {
            assert!(memory.reserve_bytes(1, &eviction).now_or_never().is_none());
            eviction.notified().now_or_never().is_some()
        };
        let reservation = memory.reservations.lock()[0].upgrade().unwrap();
        *reservation.progress_time.lock() = Instant::now() + STALL_TIMEOUT;
        assert!(!is_evicted());
        *reservation.progress_time.lock() = Instant::now() - STALL_TIMEOUT;
        assert!(is_evicted());
        drop((reservation, slices));
        assert!(memory.try_reserve_bytes(1, &eviction).is_some());
    }
}
