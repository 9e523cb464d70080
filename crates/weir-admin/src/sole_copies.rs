//! Waiting for second copies. Under load a hub is always the only holder of its newest batches, so only those of its
//! first report count.

use std::collections::BTreeMap;

use weir_format::Origin;

/// An origin, with the first and the last sequence number of the batches that only one hub holds.
pub(super) type SoleCopyRange = (Origin, u64, u64);

#[derive(Default)]
pub(super) struct SoleCopyTracker {
    /// By hub, the ranges of its first report that still have such a batch.
    awaited_ranges: BTreeMap<String, Vec<SoleCopyRange>>,
}

impl SoleCopyTracker {
    /// Takes the `ranges` that the hub `name` reports now. Returns whether all of its first report have a second copy.
    pub(super) fn add_report(&mut self, name: &str, ranges: &[SoleCopyRange]) -> bool {
        let entry = self.awaited_ranges.entry(name.to_owned());
        let awaited_ranges = entry.or_insert_with(|| ranges.to_vec());
        awaited_ranges.retain(|&(origin, _, last)| {
            ranges
                .iter()
                .any(|&(other, first, _)| other == origin && first <= last)
        });
        awaited_ranges.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_that_always_has_new_batches_passes_once_those_of_its_first_report_are_copied() {
        let (small, bulk) = (Origin(2), Origin(3));
        let mut tracker = SoleCopyTracker::default();
        assert!(!tracker.add_report("a", &[(small, 5, 9), (bulk, 1, 2)]));
        assert!(!tracker.add_report("a", &[(small, 10, 14), (bulk, 2, 4)]));
        assert!(!tracker.add_report("b", &[(small, 15, 19)]));
        assert!(tracker.add_report("a", &[(small, 15, 19), (bulk, 3, 4)]));
        assert!(tracker.add_report("b", &[]));
    }
}
