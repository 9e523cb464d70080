//! Exact percentiles.

use serde::Serialize;

/// The distribution of a set of samples. A failed operation is an infinite sample, which JSON shows as `null`.
/// Without a sample, each figure is NaN, which JSON also shows as `null`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Summary {
    pub count: usize,
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

/// Computes nearest-rank percentiles, rounded to three decimals.
pub(crate) fn summarize_samples(samples: impl IntoIterator<Item = f64>) -> Summary {
    let mut samples: Vec<f64> = samples.into_iter().collect();
    samples.sort_by(f64::total_cmp);
    let count = samples.len();

    let round_value = |value: f64| (value * 1000.0).round() / 1000.0;
    let get_percentile = |percent: usize| match (count * percent).div_ceil(100) {
        0 => f64::NAN,
        rank => round_value(samples[rank - 1]),
    };
    Summary {
        count,
        mean: round_value(samples.iter().sum::<f64>() / count as f64),
        p50: get_percentile(50),
        p90: get_percentile(90),
        p99: get_percentile(99),
        max: get_percentile(100),
    }
}

/// Converts a duration to milliseconds.
pub(crate) fn to_milliseconds(duration: std::time::Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_sample_has_no_percentile() {
        let summary = serde_json::to_value(summarize_samples([])).unwrap();
        assert_eq!(summary["count"], 0);
        assert!(summary["p99"].is_null() && summary["max"].is_null());
    }

    #[test]
    fn failures_in_over_one_percent_of_samples_make_p99_infinite() {
        let summarize_with_failures = |failure_count| {
            summarize_samples((1..=100).map(|rank| {
                if rank > 100 - failure_count {
                    f64::INFINITY
                } else {
                    f64::from(rank)
                }
            }))
        };
        assert_eq!(
            (
                summarize_with_failures(1).p50,
                summarize_with_failures(1).p99
            ),
            (50.0, 99.0)
        );
        assert_eq!(summarize_with_failures(2).p99, f64::INFINITY);
    }
}
