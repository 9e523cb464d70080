//! Delays TLS handshakes while the hub is short of CPU (journal/design/overload.md).
//!
//! A handshake never blocks, so the time that it takes beyond its CPU time is spent waiting for a processor. Later
//! handshakes wait for a multiple of that. So they are unlimited on a hub with spare CPU, and get about a quarter of one
//! that has none.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// The delay for each unit of time that a handshake has waited for a processor.
const DELAY_FACTOR: u32 = 3;
/// The first delays up to this total are waived, so an occasional preemption delays no failover.
const MAX_WAIVED_DELAY: Duration = Duration::from_millis(100);
/// The longest delay, which a hub reaches if it is paused during a handshake.
const MAX_DELAY: Duration = Duration::from_millis(300);

pub(super) struct HandshakePacer {
    /// When the delays so far have passed.
    end_time: Mutex<Instant>,
    /// First in, first out: tokio's mutex is fair.
    queue: tokio::sync::Mutex<()>,
}

impl HandshakePacer {
    pub(super) fn new() -> Self {
        Self {
            end_time: Mutex::new(Instant::now()),
            queue: Default::default(),
        }
    }

    /// Returns once the next handshake may start.
    pub(super) async fn wait_for_turn(&self) {
        let _first = self.queue.lock().await;
        while let start_time = self.get_start_time()
            && start_time > Instant::now()
        {
            tokio::time::sleep_until(start_time).await;
        }
    }

    /// Runs `handshake`, and charges the time for which its thread is descheduled during it.
    pub(super) async fn measure_handshake<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        std::future::poll_fn(|context| {
            let (start_time, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
            let poll = handshake.as_mut().poll(context);
            let cpu_time = get_thread_cpu_time() - start_cpu_time;
            let now = Instant::now();
            self.charge_waiting_time(now, (now - start_time).saturating_sub(cpu_time));
            poll
        })
        .await
    }

    fn get_start_time(&self) -> Instant {
        *self.end_time.lock() - MAX_WAIVED_DELAY
    }

    fn charge_waiting_time(&self, now: Instant, waiting_time: Duration) {
        let mut end_time = self.end_time.lock();
        *end_time = (now.max(*end_time) + waiting_time * DELAY_FACTOR)
            .min(now + MAX_WAIVED_DELAY + MAX_DELAY);
    }
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_delays_are_waived_and_a_pause_causes_a_bounded_one() {
        let pacer = HandshakePacer::new();
        let now = Instant::now();
        for (waiting_milliseconds, expected_milliseconds) in [(30, 0), (70, 200), (60_000, 300)] {
            pacer.charge_waiting_time(now, Duration::from_millis(waiting_milliseconds));
            let delay = pacer.get_start_time() - now;
            assert_eq!(delay.as_millis(), expected_milliseconds);
        }
    }

    #[tokio::test]
    async fn a_descheduled_handshake_delays_the_next() {
        let (pacer, creation_time) = (HandshakePacer::new(), Instant::now());
        let handshake = async { std::thread::sleep(Duration::from_millis(100)) };
        pacer.measure_handshake(handshake).await;
        pacer.wait_for_turn().await;
        assert!(creation_time.elapsed() >= Duration::from_millis(250));
    }
}
