//! The memory for the large frames, or HTTP bodies, that clients are sending.
//!
//! A frame is charged for the bytes that have arrived, never for those that its header announces.
//! Partial frames could then fill the pool and wait for each other, so one frame at a time may
//! finish outside it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The unit in which memory is charged. A frame that is shorter than this is free.
const STEP_BYTES: usize = 64 << 10;
/// While memory is exhausted, a frame that holds some must grow by a step within this time.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// A pool of memory that the frames of all clients share.
pub struct FrameMemory {
    /// One permit for each step.
    pool: Arc<Semaphore>,
    overflow: Arc<Semaphore>,
}

/// The memory of one frame, which is released when this is dropped.
pub struct FrameReservation {
    steps: Option<OwnedSemaphorePermit>,
    overflow: Option<OwnedSemaphorePermit>,
    step_count: usize,
    last_step_time: Instant,
}

impl Default for FrameReservation {
    fn default() -> Self {
        Self {
            steps: None,
            overflow: None,
            step_count: 0,
            last_step_time: Instant::now(),
        }
    }
}

impl FrameMemory {
    /// Creates a pool of `pool_bytes`. One frame may exceed it.
    pub fn new(pool_bytes: usize) -> Self {
        Self {
            pool: Arc::new(Semaphore::new(pool_bytes / STEP_BYTES)),
            overflow: Arc::new(Semaphore::new(1)),
        }
    }

    /// Returns once `reservation` covers the `received_bytes` of its frame.
    pub async fn grow(&self, reservation: &mut FrameReservation, received_bytes: usize) {
        while reservation.step_count < received_bytes / STEP_BYTES {
            if reservation.overflow.is_none() {
                tokio::select! {
                    biased;
                    Ok(step) = self.pool.clone().acquire_owned() => match &mut reservation.steps {
                        Some(steps) => steps.merge(step),
                        None => reservation.steps = Some(step),
                    },
                    Ok(permit) = self.overflow.clone().acquire_owned() => reservation.overflow = Some(permit),
                }
            }
            reservation.step_count += 1;
            reservation.last_step_time = Instant::now();
        }
    }

    /// Whether the frame has stalled while it holds memory that others need.
    pub fn should_evict(&self, reservation: &FrameReservation) -> bool {
        reservation.step_count > 0
            && self.pool.available_permits() == 0
            && reservation.last_step_time.elapsed() >= STEP_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn try_grow(
        memory: &FrameMemory,
        frame: &mut FrameReservation,
        step_count: usize,
    ) -> bool {
        tokio::time::timeout(Duration::ZERO, memory.grow(frame, step_count * STEP_BYTES))
            .await
            .is_ok()
    }

    #[tokio::test]
    async fn one_frame_at_a_time_finishes_when_partial_frames_fill_the_pool() {
        let memory = FrameMemory::new(4 * STEP_BYTES);
        let (mut first, mut second) = (FrameReservation::default(), FrameReservation::default());
        assert!(try_grow(&memory, &mut first, 2).await && try_grow(&memory, &mut second, 2).await);
        assert!(try_grow(&memory, &mut first, 10).await);
        assert!(!try_grow(&memory, &mut second, 10).await);
        drop(first);
        assert!(try_grow(&memory, &mut second, 10).await);
    }

    #[tokio::test]
    async fn a_stalled_frame_is_evicted_only_if_it_holds_memory_and_none_is_free() {
        let memory = FrameMemory::new(2 * STEP_BYTES);
        let [mut empty, mut stalled, mut active] = [(); 3].map(|()| FrameReservation::default());
        memory.grow(&mut stalled, STEP_BYTES).await;
        empty.last_step_time -= STEP_TIMEOUT;
        stalled.last_step_time -= STEP_TIMEOUT;
        assert!(!memory.should_evict(&stalled));
        memory.grow(&mut active, STEP_BYTES).await;
        assert_eq!(
            [&empty, &stalled, &active].map(|frame| memory.should_evict(frame)),
            [false, true, false]
        );
    }
}
