//! Estimates of the work that the batches of each stream take a hub to store, in bytes.

use std::collections::BTreeMap;

use weir_format::{Lane, Origin, PerLane};
use weir_store::VerifiedRecords;

/// The cost of a record apart from its bytes.
const RECORD_COST: u64 = 1 << 10;
/// The assumed cost of a batch that was stored before this process started.
const DEFAULT_BATCH_COST: u64 = 8 << 10;
/// The most samples of one origin. Past that, every second one of the older half is dropped.
const MAX_SAMPLE_COUNT: usize = 4096;

pub(crate) fn compute_cost(records: &VerifiedRecords) -> u64 {
    records.body().len() as u64 + RECORD_COST * records.records().len() as u64
}

#[derive(Default)]
pub(crate) struct StreamCosts {
    /// Ascending sequence numbers, each with the cost of the origin's batches up to it.
    samples: BTreeMap<Origin, Vec<(u64, u64)>>,
    appended_costs: PerLane<u64>,
}

impl StreamCosts {
    pub(super) fn add_batch(&mut self, origin: Origin, sequence: u64, cost: u64) {
        self.appended_costs[origin.lane()] += cost;
        let previous = (sequence - 1, self.get_prefix_cost(origin, sequence - 1));
        let samples = self.samples.entry(origin).or_insert_with(|| vec![previous]);
        samples.push((sequence, previous.1 + cost));
        if samples.len() > MAX_SAMPLE_COUNT {
            let mut count = 0;
            samples.retain(|_| {
                count += 1;
                count % 2 == 1 || count > MAX_SAMPLE_COUNT / 2
            });
        }
    }

    /// Returns the cost of all the batches of `lane` that this process has appended.
    pub(crate) fn get_appended_cost(&self, lane: Lane) -> u64 {
        self.appended_costs[lane]
    }

    /// Returns the cost of the batches of `origin` up to `sequence`, which this hub must have staged.
    pub(crate) fn get_prefix_cost(&self, origin: Origin, sequence: u64) -> u64 {
        let samples = self.samples.get(&origin).map_or(&[][..], Vec::as_slice);
        let (before, after) =
            samples.split_at(samples.partition_point(|&(other, _)| other <= sequence));
        match (before.last(), after.first()) {
            (None, _) => sequence * DEFAULT_BATCH_COST,
            (Some(last), None) => last.1,
            (Some(start), Some(end)) => {
                start.1 + (end.1 - start.1) / (end.0 - start.0) * (sequence - start.0)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_of_dropped_samples_are_interpolated() {
        let (mut costs, origin) = (StreamCosts::default(), Origin::from_random(1, Lane::Small));
        for sequence in 11..=100_000 {
            costs.add_batch(origin, sequence, 7);
        }
        assert!(costs.samples[&origin].len() <= MAX_SAMPLE_COUNT);
        for sequence in 0..=100_000 {
            let expected = sequence.min(10) * DEFAULT_BATCH_COST + (sequence.max(10) - 10) * 7;
            assert_eq!(costs.get_prefix_cost(origin, sequence), expected);
        }
    }
}
