//! The pushes of one lane that wait for its [`RateLimiter`] or its [`VoterWindow`]. Their senders take turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use super::AdmittedPush;
use super::rate_limiter::RateLimiter;
use super::voter_window::VoterWindow;
use crate::inbound::PreparedPush;
use crate::replica::compute_cost;

pub(super) type PushQueue = VecDeque<(AdmittedPush, PreparedPush)>;

#[derive(Default)]
pub(super) struct Throttle {
    pub(super) limiter: RateLimiter,
    /// Only that of the small lane limits anything.
    pub(super) window: VoterWindow,
    /// No queue is empty.
    by_sender: BTreeMap<Arc<str>, PushQueue>,
    last_sender: Arc<str>,
}

impl Throttle {
    pub(super) fn count_pushes(&self) -> usize {
        self.by_sender.values().map(VecDeque::len).sum()
    }

    /// Iterates over the push that has waited longest of each sender.
    pub(super) fn iterate_first_pushes(&self) -> impl Iterator<Item = &AdmittedPush> {
        self.by_sender.values().map(|queue| &queue[0].0)
    }

    pub(super) fn add_push(&mut self, admitted: AdmittedPush, push: PreparedPush) {
        let queue = self.by_sender.entry(admitted.sender.clone()).or_default();
        queue.push_back((admitted, push));
    }

    /// Returns the index of the first push in `queue` that the limiter allows. A leaf's pushes stay in order.
    /// Those without a connection need not, since all HTTP clients of a token are one sender.
    fn find_allowed_push(&self, queue: &PushQueue) -> Option<usize> {
        queue
            .iter()
            .enumerate()
            .position(|(index, (admitted, push))| {
                (index == 0 || admitted.caller.connection.is_none())
                    && self.limiter.allows_push(compute_cost(&push.new_records))
            })
    }

    /// Moves as many pushes to `output` as the limiter allows.
    pub(super) fn release_pushes(&mut self, output: &mut PushQueue) {
        while self.limiter.allows_push(0) && self.window.allows_push() {
            let later = (Bound::Excluded(&*self.last_sender), Bound::Unbounded);
            let mut senders = self.by_sender.range::<str, _>(later).chain(&self.by_sender);
            let Some((sender, index)) =
                senders.find_map(|(sender, queue)| Some((sender, self.find_allowed_push(queue)?)))
            else {
                return;
            };
            self.last_sender = sender.clone();
            let queue = self
                .by_sender
                .get_mut(&self.last_sender)
                .expect("the sender was just found");
            let (admitted, push) = queue.remove(index).expect("the push was just found");
            if queue.is_empty() {
                self.by_sender.remove(&self.last_sender);
            }
            let cost = compute_cost(&push.new_records);
            self.limiter.charge_push(cost);
            self.window.charge_push(cost);
            output.push_back((admitted, push));
        }
    }

    pub(super) fn extract_pushes(
        &mut self,
        predicate: impl Fn(&AdmittedPush) -> bool,
    ) -> Vec<AdmittedPush> {
        let mut extracted = Vec::new();
        self.by_sender.retain(|_, queue| {
            extracted.extend(extract_queued_pushes(queue, &predicate));
            !queue.is_empty()
        });
        extracted
    }
}

/// Removes the pushes that match `predicate` from `queue`.
pub(super) fn extract_queued_pushes(
    queue: &mut PushQueue,
    predicate: impl Fn(&AdmittedPush) -> bool,
) -> Vec<AdmittedPush> {
    let mut pushes = Vec::from(std::mem::take(queue));
    let matches = pushes.extract_if(.., |(admitted, _)| predicate(admitted));
    let extracted = matches.map(|(admitted, _)| admitted).collect();
    *queue = pushes.into();
    extracted
}
