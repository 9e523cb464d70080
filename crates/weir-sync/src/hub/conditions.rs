//! Conditions that do not hold yet, indexed by the one thing that each is waiting for.

use std::collections::BTreeMap;

use weir_format::{Id, Origin, Reference, VersionVector};
use weir_store::{Presence, Published, Store};

use crate::{Condition, ConnectionId, Time};

/// The push that a condition belongs to: the asking peer's connection (`None` for this hub), and its number there.
pub(super) type ConditionKey = (Option<ConnectionId>, u64);

struct Waiter {
    condition: Condition,
    expiry_time: Time,
}

#[derive(Default)]
pub(super) struct Conditions {
    by_position: BTreeMap<(Origin, u64, ConditionKey), Waiter>,
    by_id: BTreeMap<(Id, ConditionKey), Waiter>,
}

const FIRST_KEY: ConditionKey = (None, 0);

impl Conditions {
    /// Returns true if `condition` holds. Otherwise keeps it until it holds or until `expiry_time`.
    pub fn check(
        &mut self,
        store: &Store,
        durable: &VersionVector,
        key: ConditionKey,
        mut condition: Condition,
        expiry_time: Time,
    ) -> bool {
        if let Some((origin, sequence)) = condition
            .position
            .filter(|&(origin, sequence)| durable.get(origin) < sequence)
        {
            self.by_position.insert(
                (origin, sequence, key),
                Waiter {
                    condition,
                    expiry_time,
                },
            );
            return false;
        }
        let is_durable =
            |reference: &mut Reference| store.get_presence(*reference) == Ok(Presence::Durable);
        while condition.durable.pop_if(is_durable).is_some() {}
        while condition
            .visible
            .pop_if(|id| store.is_visible(*id) == Ok(true))
            .is_some()
        {}
        match condition
            .durable
            .last()
            .map(|reference| reference.id)
            .or(condition.visible.last().copied())
        {
            Some(id) => {
                self.by_id.insert(
                    (id, key),
                    Waiter {
                        condition,
                        expiry_time,
                    },
                );
                false
            }
            None => true,
        }
    }

    /// Returns the conditions that `published` has made true.
    pub fn wake(
        &mut self,
        store: &Store,
        durable: &VersionVector,
        published: &Published,
    ) -> Vec<ConditionKey> {
        let mut woken = Vec::new();
        for &(origin, sequence) in &published.batches {
            let range = (origin, 0, FIRST_KEY)..(origin, sequence + 1, FIRST_KEY);
            woken.extend(
                self.by_position
                    .extract_if(range, |_, _| true)
                    .map(|((.., key), waiter)| (key, waiter)),
            );
        }
        if !self.by_id.is_empty() {
            for &id in published
                .artifacts
                .iter()
                .map(|reference| &reference.id)
                .chain(&published.visible)
            {
                while let Some((&(_, key), _)) = self
                    .by_id
                    .range((id, FIRST_KEY)..)
                    .next()
                    .filter(|((next_id, _), _)| *next_id == id)
                {
                    woken.extend(self.by_id.remove(&(id, key)).map(|waiter| (key, waiter)));
                }
            }
        }
        woken
            .into_iter()
            .filter_map(|(key, waiter)| {
                self.check(store, durable, key, waiter.condition, waiter.expiry_time)
                    .then_some(key)
            })
            .collect()
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.by_position
            .retain(|_, waiter| waiter.expiry_time > now);
        self.by_id.retain(|_, waiter| waiter.expiry_time > now);
    }
}
