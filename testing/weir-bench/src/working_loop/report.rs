//! Named series of timings.

use std::fmt;
use std::time::Instant;

use crate::statistics::{summarize_samples, to_milliseconds};
use anyhow::Result;

/// Samples by name, in the order of each name's first sample.
#[derive(Default)]
pub(super) struct Report(Vec<(String, Vec<f64>)>);

impl Report {
    pub(super) fn add_sample(&mut self, name: &str, sample: f64) {
        match self.0.iter_mut().find(|(other, _)| other == name) {
            Some((_, samples)) => samples.push(sample),
            None => self.0.push((name.to_owned(), vec![sample])),
        }
    }

    /// Runs `operation`, and adds its duration in milliseconds.
    pub(super) fn measure<T>(
        &mut self,
        name: &str,
        operation: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let start_time = Instant::now();
        let result = operation()?;
        self.add_sample(name, to_milliseconds(start_time.elapsed()));
        Ok(result)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "name: p50, p99, max (sample count), in ms unless the name has a unit"
        )?;
        self.0.iter().try_for_each(|(name, samples)| {
            let summary = summarize_samples(samples.iter().copied());
            write!(
                formatter,
                "\n{name}: {:.1}, {:.1}, {:.1} ({})",
                summary.p50, summary.p99, summary.max, summary.count
            )
        })
    }
}
