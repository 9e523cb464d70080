//! The locks that order the pushes to an unprotected branch, across all servers. The leader keeps them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::{Id, LandingNumber};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_protocol::{
    BranchRequest, BranchResponse, LOCK_LEASE_SECONDS, LockAction, LockOutcome, LockRequest,
    MAX_LOCK_BRANCH_COUNT,
};

use super::hub_session::HubSession;

/// A write begins with at least the rest of the lease before it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(LOCK_LEASE_SECONDS / 4);
/// Outlasts the lease of a server that was killed.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(LOCK_LEASE_SECONDS + 5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The locks of one push.
pub(super) struct BranchLocks<'a> {
    session: &'a HubSession<'a>,
    owner: u64,
    /// Sorted, so that two pushes never wait for each other.
    branches: Vec<String>,
    renewal_time: Mutex<Instant>,
}

impl<'a> BranchLocks<'a> {
    /// Waits for the locks of `branches`. Also returns the heads that their earlier owners wrote.
    pub(super) fn acquire(
        session: &'a HubSession<'a>,
        branches: BTreeSet<String>,
    ) -> ApiResult<(Self, Vec<Id>)> {
        Self::acquire_within(session, branches, ACQUIRE_TIMEOUT)
    }

    /// As [`Self::acquire`], but fails at once if another owner has the lock of one of `branches`.
    pub(super) fn try_acquire(
        session: &'a HubSession<'a>,
        branches: BTreeSet<String>,
    ) -> ApiResult<(Self, Vec<Id>)> {
        Self::acquire_within(session, branches, Duration::ZERO)
    }

    fn acquire_within(
        session: &'a HubSession<'a>,
        branches: BTreeSet<String>,
        timeout: Duration,
    ) -> ApiResult<(Self, Vec<Id>)> {
        let locks = Self {
            session,
            owner: rand::random_range(1..=u64::MAX),
            branches: Vec::from_iter(branches),
            renewal_time: Instant::now().into(),
        };
        let deadline = Instant::now() + timeout;
        let mut heads = Vec::new();
        for branches in locks.branches.chunks(MAX_LOCK_BRANCH_COUNT) {
            let mut delay = MIN_RETRY_DELAY;
            heads.extend(loop {
                match locks.send_request(LockAction::Acquire, branches, &BTreeMap::new())? {
                    LockOutcome::Taken(_) if Instant::now() < deadline => {}
                    outcome => break convert_outcome(outcome)?,
                }
                std::thread::sleep(delay);
                delay = MAX_RETRY_DELAY.min(2 * delay);
            });
        }
        Ok((locks, heads))
    }

    /// Extends the lease unless that was done recently. Fails if another push has taken a lock.
    pub(super) fn renew(&self) -> ApiResult<()> {
        let mut renewal_time = self.renewal_time.lock();
        let start_time = Instant::now();
        if start_time - *renewal_time >= RENEWAL_INTERVAL {
            self.apply_action(LockAction::Renew, &BTreeMap::new())?;
            *renewal_time = start_time;
        }
        Ok(())
    }

    /// Returns the number for this push's deletions, or `None` until the cluster is finalized.
    pub(super) fn allocate_number(&self) -> ApiResult<Option<LandingNumber>> {
        match self.send_request(LockAction::AllocateNumber, &[], &BTreeMap::new()) {
            Ok(LockOutcome::Numbered(number)) => Ok(Some(number)),
            Ok(outcome) => unreachable!("a request for a number was answered with {outcome:?}"),
            Err(error) if error.code == ErrorCode::Incompatible => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Records that this push writes no manifest after `time`, and returns the time of [`LockOutcome::Reserved`]. Until
    /// the cluster is finalized, nothing is recorded.
    pub(super) fn reserve_time(&self, time: i64) -> ApiResult<Option<i64>> {
        let mut expired_time = None;
        for branches in self.branches.chunks(MAX_LOCK_BRANCH_COUNT) {
            match self.send_request(LockAction::ReserveTime(time), branches, &BTreeMap::new()) {
                Ok(LockOutcome::Reserved(time)) => expired_time = expired_time.max(time),
                Err(error) if error.code == ErrorCode::Incompatible => break,
                result => drop(convert_outcome(result?)?),
            }
        }
        Ok(expired_time)
    }

    /// Records the `heads` that were written. Fails if another push has taken a lock, and so may not have seen them.
    pub(super) fn release(&self, heads: &BTreeMap<String, Id>) -> ApiResult<()> {
        self.apply_action(LockAction::Release, heads)
    }

    fn apply_action(&self, action: LockAction, heads: &BTreeMap<String, Id>) -> ApiResult<()> {
        for branches in self.branches.chunks(MAX_LOCK_BRANCH_COUNT) {
            convert_outcome(self.send_request(action, branches, heads)?)?;
        }
        Ok(())
    }

    fn send_request(
        &self,
        action: LockAction,
        branches: &[String],
        heads: &BTreeMap<String, Id>,
    ) -> ApiResult<LockOutcome> {
        let request = LockRequest {
            owner: self.owner,
            action,
            branches: branches
                .iter()
                .map(|branch| (branch.clone(), heads.get(branch).copied()))
                .collect(),
        };
        match self.session.ask_leader(&BranchRequest::Lock(request))? {
            BranchResponse::Lock(outcome) => Ok(outcome),
            response => unreachable!("a request for locks was answered with {response:?}"),
        }
    }
}

fn convert_outcome(outcome: LockOutcome) -> ApiResult<Vec<Id>> {
    let message = match outcome {
        LockOutcome::Applied(heads) => return Ok(heads),
        LockOutcome::Numbered(_) | LockOutcome::Reserved(_) => {
            unreachable!("a request for locks was answered with {outcome:?}")
        }
        LockOutcome::Taken(branch) => format!("another push has the lock of the branch {branch}"),
        LockOutcome::Protected(branch) => format!("the branch {branch} has become protected"),
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}
