//! The lock of an unprotected branch. Its state is the latest entry of its key in the ledger of check results.

use weir_format::codec::{Reader, write_varint};
use weir_format::{FormatError, Id, Kind};
use weir_protocol::{LOCK_LEASE_SECONDS, LockAction};

/// An upper bound of the size of a lock's entry.
pub(super) const MAX_LOCK_ENTRY_BYTES: usize = 128;
/// A head that the leader still lacks this long after its release (P5) was lost in a restore.
pub(super) const REPLICATION_SECONDS: u64 = 60;
/// An entry ends with these bytes of `reserved_time` and `expired_time` if it has either. An id is twice as long.
const TIMES_BYTES: usize = 16;
/// Encodes an absent time, and precedes that of every manifest.
const ABSENT_TIME: i64 = i64::MIN;

#[derive(Clone, Copy, Default)]
pub(super) struct BranchLock {
    owner: u64,
    /// When the lease of `owner` began or was renewed, in Unix seconds, or 0 after its release.
    lease_time: u64,
    /// The last owner that released the lock. It may repeat that request after another has acquired it.
    released_owner: u64,
    /// When `head` was recorded.
    head_time: u64,
    /// The last head that an owner wrote.
    pub head: Option<Id>,
    /// The time that `owner` has reserved for its manifests, in microseconds.
    reserved_time: Option<i64>,
    /// The newest `reserved_time` of the owners whose leases expired.
    pub expired_time: Option<i64>,
}

impl BranchLock {
    /// The key is longer than a manifest's id, which is the key of a check result.
    pub(super) fn compute_key(branch: &str) -> Vec<u8> {
        [&b"L"[..], &Id::compute(Kind::Blob, branch.as_bytes()).0].concat()
    }

    /// Returns the state after `action`, or `None` if another owner prevents it.
    pub(super) fn apply_action(
        self,
        action: LockAction,
        owner: u64,
        head: Option<Id>,
        unix_time: u64,
    ) -> Option<Self> {
        // A clock that steps back must not extend the lease.
        let is_free =
            self.lease_time == 0 || unix_time.abs_diff(self.lease_time) > LOCK_LEASE_SECONDS;
        match action {
            _ if owner == self.released_owner => (action == LockAction::Release).then_some(self),
            LockAction::Release if owner == self.owner => Some(Self {
                owner,
                lease_time: 0,
                released_owner: owner,
                head_time: head.map_or(self.head_time, |_| unix_time),
                head: head.or(self.head),
                reserved_time: None,
                expired_time: self.expired_time,
            }),
            _ if owner == self.owner => Some(Self {
                lease_time: unix_time.max(1),
                reserved_time: match action {
                    LockAction::ReserveTime(time) => self.reserved_time.max(Some(time)),
                    _ => self.reserved_time,
                },
                ..self
            }),
            LockAction::Acquire if is_free => Some(Self {
                owner,
                lease_time: unix_time.max(1),
                reserved_time: None,
                expired_time: self.expired_time.max(self.reserved_time),
                ..self
            }),
            _ => None,
        }
    }

    /// Returns whether `head` may still be on its way to the leader.
    pub(super) fn is_head_recent(&self, unix_time: u64) -> bool {
        unix_time.abs_diff(self.head_time) <= REPLICATION_SECONDS
    }

    /// Returns whether an owner that has not released the lock may have written the head `id`, whose time is `time`.
    pub(super) fn is_head_unrecorded(&self, id: Id, time: i64) -> bool {
        self.head != Some(id) && Some(time) <= self.reserved_time.max(self.expired_time)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut value = Vec::new();
        for number in [
            self.owner,
            self.lease_time,
            self.released_owner,
            self.head_time,
        ] {
            write_varint(&mut value, number);
        }
        value.extend(self.head.iter().flat_map(|head| head.0));
        let times = [self.reserved_time, self.expired_time];
        if times != [None; 2] {
            value.extend(
                times
                    .map(|time| time.unwrap_or(ABSENT_TIME).to_le_bytes())
                    .concat(),
            );
        }
        value
    }

    pub(super) fn decode(value: &[u8]) -> Result<Self, FormatError> {
        let mut reader = Reader::new(value);
        let mut lock = Self {
            owner: reader.read_varint("lock owner")?,
            lease_time: reader.read_varint("lease time")?,
            released_owner: reader.read_varint("lock owner")?,
            head_time: reader.read_varint("head time")?,
            ..Self::default()
        };
        if reader.get_remaining().len() > TIMES_BYTES {
            lock.head = Some(reader.read_id("head")?);
        }
        if !reader.is_empty() {
            for time in [&mut lock.reserved_time, &mut lock.expired_time] {
                let value = i64::from_le_bytes(reader.read_array("reserved time")?);
                *time = (value != ABSENT_TIME).then_some(value);
            }
        }
        Ok(lock)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pushes_that_fail_on_a_lost_head_do_not_keep_it_recent() {
        let mut lock = BranchLock::default();
        for (owner, head, time) in [(1, Some(Id([1; 32])), 1000), (2, None, 1050)] {
            for action in [LockAction::Acquire, LockAction::Release] {
                lock = lock.apply_action(action, owner, head, time).unwrap();
            }
        }
        assert!(lock.is_head_recent(1000 + REPLICATION_SECONDS));
        assert!(!lock.is_head_recent(1001 + REPLICATION_SECONDS));
    }

    #[test]
    fn only_the_reservation_of_an_expired_lease_binds_later_owners() {
        use LockAction::{Acquire, Release, ReserveTime};
        for head in [None, Some(Id([1; 32]))] {
            let mut lock = BranchLock::default();
            for (action, owner, time, expected) in [
                (Acquire, 1, 1000, None),
                (ReserveTime(9), 1, 1000, None),
                (Release, 1, 1000, None),
                (Acquire, 2, 1000, None),
                (ReserveTime(-5), 2, 1000, None),
                (Acquire, 2, 1000, None),
                (Acquire, 3, 2000, Some(-5)),
                (ReserveTime(7), 3, 2000, Some(-5)),
                (Release, 3, 2000, Some(-5)),
                (Acquire, 4, 2000, Some(-5)),
            ] {
                let value = lock
                    .apply_action(action, owner, head, time)
                    .unwrap()
                    .encode();
                lock = BranchLock::decode(&value).unwrap();
                assert_eq!(lock.expired_time, expected, "{action:?} of {owner}");
            }
            assert_eq!(lock.head, head);
        }
    }

    #[test]
    fn an_expired_lease_is_lost_only_to_another_owner() {
        let apply =
            |lock: BranchLock, action, owner, time| lock.apply_action(action, owner, None, time);
        let lock = apply(BranchLock::default(), LockAction::Acquire, 1, 1000).unwrap();
        let end_time = 1000 + LOCK_LEASE_SECONDS;
        assert!(apply(lock, LockAction::Acquire, 2, end_time).is_none());
        assert!(apply(lock, LockAction::Renew, 1, end_time + 1).is_some());
        let lock = apply(lock, LockAction::Acquire, 2, end_time + 1).unwrap();
        for action in [LockAction::Renew, LockAction::Release] {
            assert!(apply(lock, action, 1, 2 * end_time).is_none());
        }
    }
}
