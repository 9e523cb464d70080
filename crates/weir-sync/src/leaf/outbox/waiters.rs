//! The requests that wait for the acknowledgement of the outbox's writes.

use std::collections::VecDeque;
use std::ops::RangeBounds;

use weir_format::Id;

/// How many acknowledged manifests are remembered for requests that come just after the acknowledgement.
const RECENT_MANIFEST_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct OutboxWaiters {
    waiters: Vec<Waiter>,
    /// The latest acknowledged manifests, with their hubs.
    recent_manifests: VecDeque<(Id, [String; 2])>,
}

struct Waiter {
    request_id: u64,
    /// It is answered once this write and all earlier ones are acknowledged,
    sequence: u64,
    /// or as soon as this manifest is.
    manifest_id: Option<Id>,
}

impl OutboxWaiters {
    pub(super) fn add_waiter(&mut self, request_id: u64, sequence: u64, manifest_id: Option<Id>) {
        self.waiters.push(Waiter {
            request_id,
            sequence,
            manifest_id,
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        self.waiters
            .retain(|waiter| waiter.request_id != request_id);
    }

    /// Removes the requests whose last write is in `sequences`, and returns their ids.
    pub(super) fn take_requests(&mut self, sequences: impl RangeBounds<u64>) -> Vec<u64> {
        let waiters = self
            .waiters
            .extract_if(.., |waiter| sequences.contains(&waiter.sequence));
        waiters.map(|waiter| waiter.request_id).collect()
    }

    /// Remembers that `hubs` have acknowledged the manifest `id`, and returns the requests that waited for it.
    pub(super) fn acknowledge_manifest(&mut self, id: Id, hubs: [String; 2]) -> Vec<u64> {
        self.recent_manifests.truncate(RECENT_MANIFEST_COUNT - 1);
        self.recent_manifests.push_front((id, hubs));
        self.take_manifest_requests(id)
    }

    /// Makes every request wait for the write `sequence` too.
    pub(super) fn extend_requests(&mut self, sequence: u64) {
        for waiter in &mut self.waiters {
            waiter.sequence = sequence;
        }
    }

    /// Removes the requests that wait for the manifest `id`, and returns their ids.
    pub(super) fn take_manifest_requests(&mut self, id: Id) -> Vec<u64> {
        let waiters = self
            .waiters
            .extract_if(.., |waiter| waiter.manifest_id == Some(id));
        waiters.map(|waiter| waiter.request_id).collect()
    }

    /// Returns the hubs that have recently acknowledged the manifest `id`.
    pub(super) fn find_recent_hubs(&self, id: Id) -> Option<&[String; 2]> {
        let (_, hubs) = self
            .recent_manifests
            .iter()
            .find(|(other, _)| *other == id)?;
        Some(hubs)
    }

    pub(super) fn forget_all_manifests(&mut self) {
        self.recent_manifests.clear();
    }

    pub(super) fn forget_manifest(&mut self, id: Id) {
        self.recent_manifests.retain(|(other, _)| *other != id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_ends_once_by_its_manifest_its_sequence_or_its_cancellation() {
        let (id, hubs) = (Id([1; 32]), ["hub-a", "hub-b"].map(str::to_owned));
        let mut waiters = OutboxWaiters::default();
        waiters.add_waiter(1, 5, None);
        waiters.add_waiter(2, 6, Some(id));
        waiters.add_waiter(3, 6, None);
        waiters.add_waiter(4, 7, None);
        waiters.cancel_request(3);
        assert_eq!(waiters.acknowledge_manifest(id, hubs.clone()), [2]);
        assert_eq!(waiters.take_requests(..7), [1]);
        assert_eq!(waiters.take_requests(..), [4]);

        assert_eq!(waiters.find_recent_hubs(id), Some(&hubs));
        waiters.forget_manifest(id);
        assert_eq!(waiters.find_recent_hubs(id), None);
    }
}
