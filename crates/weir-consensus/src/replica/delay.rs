//! Delays appends and snapshots until their manifests are visible (I10).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use raft::prelude::Message;
use weir_format::Id;
use weir_store::StoreError;

use crate::message::list_manifests;
use crate::{Host, Output, Time};

/// Further messages are dropped, and the leader sends their entries again.
const MAX_MESSAGE_COUNT: usize = 1024;
const MAX_REPORTED_MANIFEST_COUNT: usize = 256;
const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// The messages of one term's leader, in order of arrival.
#[derive(Default)]
pub(super) struct DelayQueue {
    term: u64,
    sender: String,
    /// Each message, with its manifests that are not yet known to be visible.
    messages: VecDeque<(Message, Vec<Id>)>,
    report_time: Time,
}

impl DelayQueue {
    pub(super) fn push(&mut self, now: Time, sender: &str, message: Message) {
        self.advance_term(message.term);
        if message.term < self.term || self.messages.len() == MAX_MESSAGE_COUNT {
            return;
        }
        if self.messages.is_empty() {
            sender.clone_into(&mut self.sender);
            self.report_time = now + REPORT_INTERVAL;
        }
        let manifests = list_manifests(&message);
        self.messages.push_back((message, manifests));
    }

    /// Drops the messages of terms before `term`, whose manifests may never arrive.
    pub(super) fn advance_term(&mut self, term: u64) {
        if term > self.term {
            self.term = term;
            self.messages.clear();
        }
    }

    /// Removes the first message if all its manifests are visible.
    pub(super) fn pop_visible(
        &mut self,
        now: Time,
        host: &dyn Host,
    ) -> Result<Option<Message>, StoreError> {
        let Some((_, manifests)) = self.messages.front_mut() else {
            return Ok(None);
        };
        while let Some(&manifest) = manifests.last() {
            if !host.is_visible(manifest)? {
                return Ok(None);
            }
            manifests.pop();
        }
        self.report_time = now + REPORT_INTERVAL;
        Ok(self.messages.pop_front().map(|(message, _)| message))
    }

    /// Names the missing manifests if the queue has not advanced for [`REPORT_INTERVAL`].
    pub(super) fn report_missing(
        &mut self,
        now: Time,
        host: &dyn Host,
        outputs: &mut Vec<Output>,
    ) -> Result<(), StoreError> {
        if self.messages.is_empty() || now < self.report_time {
            return Ok(());
        }
        self.report_time = now + REPORT_INTERVAL;
        let mut missing = BTreeSet::new();
        for &manifest in self.messages.iter().flat_map(|(_, manifests)| manifests) {
            if missing.len() == MAX_REPORTED_MANIFEST_COUNT {
                break;
            }
            if !missing.contains(&manifest) && !host.is_visible(manifest)? {
                missing.insert(manifest);
            }
        }
        outputs.push(Output::ManifestsMissing {
            from: self.sender.clone(),
            manifests: missing.into_iter().collect(),
        });
        Ok(())
    }
}
