//! The rate and latency of a hub's recent pushes and landings, from samples of its cumulative counters.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_sync::Counters;

use crate::driver::DriverHandle;
use crate::metrics::get_acknowledgement_bound;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const SAMPLE_COUNT: usize = 6;

/// The pushes or landings that a hub answered in about the last minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct RecentRequests {
    /// Acknowledged pushes a second.
    pub per_second: f64,
    /// The upper bound of the histogram bucket that holds the median. `None` without requests.
    pub p50_seconds: Option<f64>,
    /// The same for the 99th percentile.
    pub p99_seconds: Option<f64>,
}

#[derive(Default)]
pub(super) struct CounterHistory(Mutex<VecDeque<(Instant, Counters)>>);

impl CounterHistory {
    /// Samples the counters until the driver stops.
    pub(crate) async fn record_samples(&self, driver: &DriverHandle) {
        while let Ok(status) = driver.get_status().await {
            self.add_sample(status.counters);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn add_sample(&self, counters: Counters) {
        let mut samples = self.0.lock();
        if samples.len() == SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back((Instant::now(), counters));
    }

    /// Summarizes the change from the oldest sample to `current`.
    pub(crate) fn summarize(
        &self,
        current: &Counters,
        get_histogram: fn(&Counters) -> [u64; 16],
    ) -> RecentRequests {
        let Some((sample_time, oldest)) = self.0.lock().front().copied() else {
            return RecentRequests::default();
        };
        let buckets = get_histogram(current)
            .into_iter()
            .zip(get_histogram(&oldest));
        let cumulative_counts: Vec<u64> = buckets
            .scan(0, |total, (current, oldest)| {
                *total += current.saturating_sub(oldest);
                Some(*total)
            })
            .collect();
        let request_count = cumulative_counts.last().copied().unwrap_or(0);
        let get_percentile = |percent: u64| {
            let index =
                cumulative_counts.partition_point(|count| count * 100 < request_count * percent);
            (request_count > 0).then(|| get_acknowledgement_bound(index))
        };
        RecentRequests {
            per_second: request_count as f64 / sample_time.elapsed().as_secs_f64().max(1.0),
            p50_seconds: get_percentile(50),
            p99_seconds: get_percentile(99),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_cover_only_the_pushes_since_the_oldest_sample() {
        let history = CounterHistory::default();
        let mut counters = Counters::default();
        counters.acknowledgement_histogram[10] = 1000;
        history.add_sample(counters);
        assert_eq!(
            history.summarize(&counters, |counters| counters.acknowledgement_histogram),
            RecentRequests::default()
        );
        counters.acknowledgement_histogram[1] = 98;
        counters.acknowledgement_histogram[4] = 2;
        let recent = history.summarize(&counters, |counters| counters.acknowledgement_histogram);
        assert_eq!(recent.p50_seconds, Some(0.0005));
        assert_eq!(recent.p99_seconds, Some(0.004));
    }
}
