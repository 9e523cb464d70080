//! The queues of all branches, for the length of one leadership.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::LandingTerm;
use weir_history::History;
use weir_protocol::{BranchRecord, BranchState, LandingRequest};
use weir_store::{Store, StoreError};

use crate::closing::{BranchSnapshot, Closer};
use crate::job::{Context, Output};
use crate::landing::Requester;
use crate::queue::Queue;
use crate::{Host, JobOutput};

/// The least time between two jobs that close heads, so that closing manifests share batches.
const CLOSING_INTERVAL: Duration = Duration::from_millis(100);
/// How long the idle queue of a protected branch keeps its tree and its mainline index.
const IDLE_QUEUE_TIMEOUT: Duration = Duration::from_secs(600);

/// Orders the landings of one leadership. Drop it when that ends: its unanswered requests may or may not commit.
pub struct Leader {
    context: Context,
    /// The committed record of each branch.
    records: BTreeMap<String, BranchRecord>,
    /// Each queue with the last time at which it had work.
    queues: BTreeMap<String, (Queue, Duration)>,
    /// The branches whose queues are not idle.
    active_branches: BTreeSet<String>,
    closer: Closer,
    next_tick_time: Duration,
}

impl Leader {
    /// Starts from the committed `records`, once an entry of `term` has committed. `history` reads `store`.
    /// `adopting_branches` are those whose last [`crate::Proposal::ends_adoption`] precedes their protection.
    pub fn new(
        store: Store,
        history: History,
        term: LandingTerm,
        records: Vec<BranchRecord>,
        adopting_branches: &[String],
    ) -> Self {
        let context = Context {
            store,
            history,
            term,
        };
        let mut leader = Self {
            closer: Closer::new(context.clone()),
            context,
            records: records
                .into_iter()
                .map(|record| (record.branch.clone(), record))
                .collect(),
            queues: BTreeMap::new(),
            active_branches: BTreeSet::new(),
            next_tick_time: Duration::ZERO,
        };
        for branch in adopting_branches {
            leader.activate_queue(branch).begin_adoption();
        }
        leader
    }

    /// Queues a landing whose source is visible on this hub.
    pub fn land(&mut self, ticket: u64, request: LandingRequest) {
        self.activate_queue(&request.branch).add_landing(
            Requester::Client(ticket),
            request.source,
            request.message,
        );
    }

    /// Protects `branch` or ends its protection, in order with its landings.
    pub fn set_protection(&mut self, ticket: u64, branch: &str, is_protected: bool) {
        self.activate_queue(branch)
            .set_protection(ticket, is_protected);
    }

    /// Takes the record of an entry of this leader's term that has committed. Records must arrive in log order.
    pub fn handle_commit(&mut self, record: BranchRecord, host: &mut dyn Host) {
        self.activate_queue(&record.branch)
            .handle_commit(record.clone(), host);
        self.records.insert(record.branch.clone(), record);
    }

    /// Takes the output of a job that this leader started.
    pub fn finish_job(&mut self, output: JobOutput, host: &mut dyn Host) {
        match *output.0 {
            Output::Queue(branch, output) => self.activate_queue(&branch).finish_job(output, host),
            Output::Closed(output) => {
                for fork in self.closer.finish_job(output, host) {
                    self.activate_queue(&fork.branch).add_landing(
                        Requester::Recovery(fork.id),
                        fork.id,
                        None,
                    );
                }
            }
        }
    }

    /// Proposes the tips that have become visible, and starts jobs. Call it after every other call, when manifests
    /// become visible, and at least every 100 ms of the monotonic time `now`.
    pub fn poll(&mut self, now: Duration, host: &mut dyn Host) -> Result<(), StoreError> {
        let mut result = Ok(());
        self.active_branches.retain(|branch| {
            let (queue, active_time) = self
                .queues
                .get_mut(branch)
                .expect("an active branch has a queue");
            if let Err(error) = queue.advance(host) {
                result = Err(error);
            }
            self.closer.add_landed_sources(queue.take_landed_sources());
            self.closer.add_merged_ids(queue.take_merged_ids());
            self.closer
                .add_recovered_forks(queue.take_recovered_forks());
            *active_time = now;
            !queue.is_idle()
        });
        if now >= self.next_tick_time || self.closer.is_urgent() {
            self.next_tick_time = now + CLOSING_INTERVAL;
            self.tick(now, host);
        }
        result
    }

    fn tick(&mut self, now: Duration, host: &mut dyn Host) {
        let mut protected: BTreeSet<String> = self
            .records
            .values()
            .filter(|record| record.state != BranchState::Unprotected)
            .map(|record| record.branch.clone())
            .collect();
        self.queues.retain(|branch, (queue, active_time)| {
            queue.resume_adoption();
            !queue.is_idle()
                || (protected.contains(branch) && now < *active_time + IDLE_QUEUE_TIMEOUT)
        });
        protected.extend(self.queues.keys().cloned());
        let is_adopting = |branch| {
            self.queues
                .get(branch)
                .is_some_and(|(queue, _)| queue.is_adopting())
        };
        let tips = self
            .records
            .iter()
            .filter(|(branch, _)| !is_adopting(*branch))
            .filter_map(|(branch, record)| Some((branch.clone(), record.get_tip()?)))
            .collect();
        self.closer
            .start_job(BranchSnapshot { protected, tips }, host);
    }

    fn activate_queue(&mut self, branch: &str) -> &mut Queue {
        self.active_branches.insert(branch.to_owned());
        let (queue, _) = self.queues.entry(branch.to_owned()).or_insert_with(|| {
            let record = self.records.get(branch).cloned();
            (
                Queue::new(self.context.clone(), branch.to_owned(), record),
                Duration::ZERO,
            )
        });
        queue
    }
}
