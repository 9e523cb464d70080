//! Conditions that do not hold yet, indexed by the one thing that each is waiting for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::{Id, Origin};
use weir_store::{Presence, Published, Store, StoreError};

use crate::hub::HubOutput;
use crate::replica::Replica;
use crate::{BatchHash, BatchIdentity, Condition, ConnectionId, Message, Time};

/// The push that a condition belongs to: the asking peer's connection (`None` for this hub), and its number there.
pub(super) type ConditionKey = (Option<ConnectionId>, u64);

/// How long a condition is kept unless its hub repeats it.
pub(super) const CONDITION_LIFETIME: Duration = Duration::from_secs(5);

const FIRST_KEY: ConditionKey = (None, 0);
const LAST_KEY: ConditionKey = (Some(ConnectionId::Inbound(u64::MAX)), u64::MAX);

struct Waiter {
    condition: Condition,
    expiry_time: Time,
}

#[derive(Default)]
pub(super) struct Conditions {
    by_position: BTreeMap<(Origin, u64, ConditionKey), Waiter>,
    by_id: BTreeMap<(Id, ConditionKey), Waiter>,
    /// The batches that jobs are hashing.
    hashing: BTreeSet<(Origin, u64)>,
}

fn hash_stored_batch(
    store: &Store,
    origin: Origin,
    sequence: u64,
) -> Result<BatchHash, StoreError> {
    let batch = store
        .read_batch(origin, sequence)?
        .ok_or(StoreError::UnreadableBatch { origin, sequence })?;
    Ok(BatchHash::from_records(&batch.parse_records()?))
}

/// Removes the parts of `condition` that hold, up to the first that does not, and returns its id.
fn find_awaited_id(store: &Store, condition: &mut Condition) -> Result<Option<Id>, StoreError> {
    while let Some(&reference) = condition.durable.last() {
        if store.get_presence(reference)? != Presence::Durable {
            return Ok(Some(reference.id));
        }
        condition.durable.pop();
    }
    while let Some(&id) = condition.visible.last() {
        if !store.is_visible(id)? {
            return Ok(Some(id));
        }
        condition.visible.pop();
    }
    Ok(None)
}

impl Conditions {
    /// Returns true if `condition` holds. Otherwise keeps it until it holds or expires.
    pub(super) fn check(
        &mut self,
        replica: &mut Replica,
        key: ConditionKey,
        condition: Condition,
    ) -> bool {
        let expiry_time = replica.now + CONDITION_LIFETIME;
        self.check_waiter(
            replica,
            key,
            Waiter {
                condition,
                expiry_time,
            },
        )
    }

    fn check_waiter(
        &mut self,
        replica: &mut Replica,
        key: ConditionKey,
        mut waiter: Waiter,
    ) -> bool {
        if let Some(BatchIdentity {
            origin,
            sequence,
            hash,
        }) = waiter.condition.batch
        {
            let is_durable = replica.storage.durable.get(origin) >= sequence;
            match replica.batch_hashes.get(origin, sequence) {
                Some(stored_hash) if stored_hash != hash => {
                    // A lost batch is stored without records, and says nothing about its writer.
                    if let Some(id) = key.0
                        && stored_hash != BatchHash::from_records(&[])
                    {
                        replica.send(id, &Message::BatchMismatch { origin, sequence });
                    }
                    return false;
                }
                Some(_) if is_durable => waiter.condition.batch = None,
                _ => {
                    if is_durable && self.hashing.insert((origin, sequence)) {
                        replica.spawn_job(move |store| {
                            HubOutput::BatchHashed {
                                origin,
                                sequence,
                                result: hash_stored_batch(store, origin, sequence),
                            }
                            .into()
                        });
                    }
                    self.by_position.insert((origin, sequence, key), waiter);
                    return false;
                }
            }
        }
        match find_awaited_id(&replica.store, &mut waiter.condition) {
            Ok(None) => return true,
            Ok(Some(id)) => {
                self.by_id.insert((id, key), waiter);
            }
            // The push's hub repeats the condition.
            Err(error) => replica.stop_if_failed(&error),
        }
        false
    }

    /// Returns the conditions that `published` has made true.
    pub(super) fn wake(
        &mut self,
        replica: &mut Replica,
        published: &Published,
    ) -> Vec<ConditionKey> {
        let mut woken = Vec::new();
        for &(origin, sequence) in &published.batches {
            woken.extend(self.take_batch_waiters(origin, 0, sequence));
        }
        if !self.by_id.is_empty() {
            let artifact_ids = published.artifacts.iter().map(|reference| &reference.id);
            for &id in artifact_ids.chain(&published.visible) {
                let waiters = self
                    .by_id
                    .extract_if((id, FIRST_KEY)..=(id, LAST_KEY), |_, _| true);
                woken.extend(waiters.map(|((_, key), waiter)| (key, waiter)));
            }
        }
        self.check_waiters(replica, woken)
    }

    /// Takes the hash of an old batch, and returns the conditions that hold with it.
    pub(super) fn finish_hash(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        sequence: u64,
        result: Result<BatchHash, StoreError>,
    ) -> Vec<ConditionKey> {
        self.hashing.remove(&(origin, sequence));
        let woken = self
            .take_batch_waiters(origin, sequence, sequence)
            .collect();
        match result {
            Ok(hash) => {
                // A replacement that was staged meanwhile has recorded the current hash.
                if replica.batch_hashes.get(origin, sequence).is_none() {
                    replica.batch_hashes.insert(origin, sequence, hash);
                }
                self.check_waiters(replica, woken)
            }
            Err(error) => {
                replica.stop_if_failed(&error);
                Vec::new()
            }
        }
    }

    fn take_batch_waiters(
        &mut self,
        origin: Origin,
        first: u64,
        last: u64,
    ) -> impl Iterator<Item = (ConditionKey, Waiter)> {
        self.by_position
            .extract_if(
                (origin, first, FIRST_KEY)..=(origin, last, LAST_KEY),
                |_, _| true,
            )
            .map(|((.., key), waiter)| (key, waiter))
    }

    fn check_waiters(
        &mut self,
        replica: &mut Replica,
        waiters: Vec<(ConditionKey, Waiter)>,
    ) -> Vec<ConditionKey> {
        let mut satisfied = Vec::new();
        for (key, waiter) in waiters {
            if self.check_waiter(replica, key, waiter) {
                satisfied.push(key);
            }
        }
        satisfied
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        self.by_position
            .retain(|_, waiter| waiter.expiry_time > now);
        self.by_id.retain(|_, waiter| waiter.expiry_time > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::Output;
    use crate::replica::Role;
    use crate::replica::fixture::{
        add_connection, append_blob, create_hub_replica, flush, run_jobs, take_messages,
    };

    fn require_batch(batch: BatchIdentity) -> Condition {
        Condition {
            batch: Some(batch),
            ..Condition::default()
        }
    }

    #[test]
    fn a_batch_is_confirmed_once_it_is_durable_and_only_with_its_hash() {
        let (mut replica, mut conditions) = (create_hub_replica(), Conditions::default());
        let id = add_connection(&mut replica, "hub-b", Role::Peer);
        let batch = append_blob(&mut replica, b"content");
        let other = BatchIdentity {
            hash: BatchHash([0; 16]),
            ..batch
        };
        assert!(!conditions.check(&mut replica, (Some(id), 1), require_batch(batch)));
        let published = flush(&mut replica);
        assert_eq!(conditions.wake(&mut replica, &published), [(Some(id), 1)]);
        assert!(!conditions.check(&mut replica, (Some(id), 2), require_batch(other)));
        assert_eq!(
            take_messages(&mut replica),
            [(
                id,
                Message::BatchMismatch {
                    origin: batch.origin,
                    sequence: 1
                }
            )]
        );
    }

    #[test]
    fn an_old_batch_is_hashed_from_the_log_by_one_job() {
        let (mut replica, mut conditions) = (create_hub_replica(), Conditions::default());
        let batch = append_blob(&mut replica, b"content");
        flush(&mut replica);
        replica.batch_hashes = Default::default();
        let keys = [(None, 1), (None, 2)];
        for key in keys {
            assert!(!conditions.check(&mut replica, key, require_batch(batch)));
        }
        let Ok([Output::Hub(HubOutput::BatchHashed { result, .. })]) =
            <[_; 1]>::try_from(run_jobs(&mut replica))
        else {
            panic!("expected one job");
        };
        assert_eq!(
            conditions.finish_hash(&mut replica, batch.origin, 1, result),
            keys
        );
    }
}
