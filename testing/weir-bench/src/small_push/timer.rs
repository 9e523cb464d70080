//! A timer with the kernel's resolution. Tokio's fires up to 2 ms late, which would count as the hub's latency.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

pub(super) struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub(super) fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: the `AsyncFd` owns `descriptor`, and nothing replaces or closes it.
        Ok(Self(unsafe {
            AsyncFd::register_with_interest(descriptor, Interest::READABLE)
        }?))
    }

    pub(super) async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        let delay = deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            return Ok(());
        }
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::empty(),
            &Itimerspec {
                it_interval: Timespec::default(),
                it_value,
            },
        )?;
        let read_expiration = |descriptor: &OwnedFd| Ok(rustix::io::read(descriptor, &mut [0; 8])?);
        self.0
            .async_io(Interest::READABLE, read_expiration)
            .await
            .map(drop)
    }
}
