//! The requests that wait until a manifest is visible.

use std::collections::BTreeMap;

use weir_format::Id;

#[derive(Default)]
pub(crate) struct VisibilityWaiters {
    request_ids: BTreeMap<Id, Vec<u64>>,
}

impl VisibilityWaiters {
    pub(super) fn contains(&self, id: Id) -> bool {
        self.request_ids.contains_key(&id)
    }

    pub(super) fn add_request(&mut self, id: Id, request_id: u64) {
        self.request_ids.entry(id).or_default().push(request_id);
    }

    pub(crate) fn cancel_request(&mut self, request_id: u64) {
        self.request_ids.retain(|_, request_ids| {
            request_ids.retain(|&other| other != request_id);
            !request_ids.is_empty()
        });
    }

    pub(super) fn take_requests(&mut self, id: Id) -> Vec<u64> {
        self.request_ids.remove(&id).unwrap_or_default()
    }

    pub(super) fn list_manifests(&self) -> impl ExactSizeIterator<Item = Id> + '_ {
        self.request_ids.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_is_awaited_until_its_last_request_ends() {
        let [first, second] = [Id([1; 32]), Id([2; 32])];
        let mut waiters = VisibilityWaiters::default();
        waiters.add_request(first, 1);
        waiters.add_request(second, 2);
        waiters.add_request(second, 3);
        waiters.cancel_request(1);
        waiters.cancel_request(2);
        assert_eq!(Vec::from_iter(waiters.list_manifests()), [second]);
        assert_eq!(waiters.take_requests(second), [3]);
        assert_eq!(waiters.list_manifests().len(), 0);
    }
}
