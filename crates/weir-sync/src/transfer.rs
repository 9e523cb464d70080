//! The progress of a long copy, for status output.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// The rate is the mean of this many intervals.
const SAMPLE_COUNT: usize = 30;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// How far a catch-up, a restore or the rebuild of an index has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferProgress {
    /// The bytes that are finished, also by earlier processes.
    pub done_bytes: u64,
    /// An estimate of the rest.
    pub remaining_bytes: u64,
    /// The rate of the last 30 seconds.
    pub bytes_per_second: u64,
    /// The time that the rest takes at that rate, unless the rate is 0.
    pub remaining_seconds: Option<u64>,
}

impl fmt::Display for TransferProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [done, total, rate] = [
            self.done_bytes,
            self.done_bytes.saturating_add(self.remaining_bytes),
            self.bytes_per_second,
        ]
        .map(|bytes| bytes as f64 / 1e6);
        if total < 1e4 {
            write!(formatter, "{done:.0} of {total:.0} MB")?;
        } else {
            write!(formatter, "{:.1} of {:.1} GB", done / 1e3, total / 1e3)?;
        }
        let Some(seconds) = self.remaining_seconds else {
            return Ok(());
        };
        write!(formatter, " at {rate:.0} MB/s, ")?;
        match seconds {
            0..120 => write!(formatter, "{seconds} s left"),
            120..7200 => write!(formatter, "{} min left", seconds / 60),
            _ => write!(formatter, "{:.1} h left", seconds as f64 / 3600.0),
        }
    }
}

/// Computes a [`TransferProgress`] from successive counts.
#[derive(Debug, Default)]
pub struct TransferMeter {
    samples: VecDeque<(Time, u64)>,
}

impl TransferMeter {
    /// Takes the counts at `now`.
    pub fn record_progress(
        &mut self,
        now: Time,
        done_bytes: u64,
        remaining_bytes: u64,
    ) -> TransferProgress {
        if self
            .samples
            .back()
            .is_none_or(|&(time, _)| now >= time + SAMPLE_INTERVAL)
        {
            self.samples.push_back((now, done_bytes));
            if self.samples.len() > SAMPLE_COUNT {
                self.samples.pop_front();
            }
        }
        let (start_time, start_bytes) = self.samples[0];
        let milliseconds = now.saturating_sub(start_time).as_millis() as u64;
        let bytes_per_second = (done_bytes.saturating_sub(start_bytes) * 1000)
            .checked_div(milliseconds)
            .unwrap_or(0);
        TransferProgress {
            done_bytes,
            remaining_bytes,
            bytes_per_second,
            remaining_seconds: remaining_bytes.checked_div(bytes_per_second),
        }
    }
}

#[test]
fn the_estimate_follows_the_recent_rate_and_ignores_what_an_earlier_process_copied() {
    const GIGABYTE: u64 = 1_000_000_000;
    let mut meter = TransferMeter::default();
    let mut progress = meter.record_progress(Time::ZERO, 500 * GIGABYTE, 1500 * GIGABYTE);
    assert_eq!(progress.to_string(), "500.0 of 2000.0 GB");
    for second in 1..=200 {
        let step_bytes = if second <= 100 {
            GIGABYTE / 100
        } else {
            GIGABYTE / 10
        };
        progress = meter.record_progress(
            Time::from_secs(second),
            progress.done_bytes + step_bytes,
            progress.remaining_bytes - step_bytes,
        );
    }
    assert_eq!(
        progress.to_string(),
        "511.0 of 2000.0 GB at 100 MB/s, 4.1 h left"
    );
}
