//! When a request reached this machine. A paused or overloaded hub reads it later.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::Request;
use parking_lot::Mutex;
use weir_os::tcp::{get_last_data_age, has_unread_data};

use super::connection::CONNECTION;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer time between two ticks is a pause.
const MAX_TICK_GAP: Duration = Duration::from_millis(250);
/// For this many ticks after a pause, a connection may still be reading what arrived during it.
const RETAINED_TICK_COUNT: usize = 20;
/// The least time between two queries of an idle socket's queue.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// After this time, the client of a check result, a pause or a landing may have given up without closing its connection.
pub(super) const MAX_REQUEST_DELAY: Duration = Duration::from_millis(250);

/// The earliest time at which the kernel may have received the request, or at which its client may have given it up if
/// that is earlier. TCP can retransmit a request for minutes, and only the connection's previous response bounds its age.
#[derive(Clone, Copy)]
pub(super) struct ArrivalTime(pub Instant);

/// Adds the [`ArrivalTime`] to `request`.
pub(super) async fn add_arrival_time(mut request: Request) -> Request {
    let time = CONNECTION.with(|state| state.lock().arrivals.get_arrival_time());
    request.extensions_mut().insert(ArrivalTime(time));
    request
}

/// Detects the periods in which the runtime did not run its tasks.
#[derive(Default)]
pub(crate) struct PauseDetector {
    tick_times: Mutex<VecDeque<Instant>>,
}

impl PauseDetector {
    /// Spawns a task that ticks until the detector is dropped.
    pub(super) fn start() -> Arc<Self> {
        let detector = Arc::new(Self {
            tick_times: Mutex::new([Instant::now()].into()),
        });
        let reference = Arc::downgrade(&detector);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(TICK_INTERVAL).await;
                let Some(detector) = reference.upgrade() else {
                    return;
                };
                let mut tick_times = detector.tick_times.lock();
                if tick_times.len() == RETAINED_TICK_COUNT {
                    tick_times.pop_front();
                }
                tick_times.push_back(Instant::now());
            }
        });
        detector
    }

    /// Returns the first moment after `min_time` that is in a recent pause, or else `now`.
    fn find_pause_start(&self, min_time: Instant, now: Instant) -> Instant {
        let tick_times = self.tick_times.lock();
        let mut gaps = tick_times
            .iter()
            .zip(tick_times.iter().skip(1).chain([&now]));
        gaps.find(|&(&start, &end)| end > min_time && end - start > MAX_TICK_GAP)
            .map_or(now, |(&start, _)| start.max(min_time))
    }
}

/// Dates the input of one connection. The kernel dates only the last bytes, which may be those of a later request.
pub(super) struct ArrivalTracker {
    socket: RawFd,
    pauses: Arc<PauseDetector>,
    /// The last time at which no request was waiting, if nothing has been read since.
    idle_time: Option<Instant>,
    /// When the first bytes after the last idle time may have arrived.
    first_data_time: Instant,
    /// The time of the last write, or of the connection's start.
    write_time: Instant,
}

impl ArrivalTracker {
    pub(super) fn new(socket: RawFd, pauses: Arc<PauseDetector>, accept_time: Instant) -> Self {
        Self {
            socket,
            pauses,
            idle_time: Some(accept_time),
            first_data_time: accept_time,
            write_time: accept_time,
        }
    }

    /// Records that a read which began at `start_time` is pending. The server reads only if it has buffered no request.
    pub(super) fn record_pending_read(&mut self, start_time: Instant) {
        // After a pause, the runtime may not know yet that the socket is readable.
        if self
            .idle_time
            .is_none_or(|time| start_time - time >= IDLE_CHECK_INTERVAL)
            && matches!(has_unread_data(self.socket), Ok(false))
        {
            self.idle_time = Some(start_time);
        }
    }

    pub(super) fn record_completed_read(&mut self) {
        if let Some(idle_time) = self.idle_time.take() {
            self.first_data_time = self.pauses.find_pause_start(idle_time, Instant::now());
        }
    }

    pub(super) fn record_write(&mut self) {
        self.write_time = Instant::now();
    }

    fn get_arrival_time(&self) -> Instant {
        let now = Instant::now();
        let age = get_last_data_age(self.socket).unwrap_or_default();
        now.checked_sub(age)
            .unwrap_or(now)
            .min(self.first_data_time)
            .min(self.write_time + MAX_REQUEST_DELAY)
    }
}
