//! The queues of all branches, for the length of one leadership.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::{Id, LandingNumber, LandingTerm, Ledger};
use weir_history::History;
use weir_protocol::{
    BranchRecord, BranchState, Companion, Controls, LandingKind, LandingRequest, PauseRequest,
    Policy,
};
use weir_store::{Store, StoreError};

use crate::closing::{BranchSnapshot, Closer};
use crate::job::{JobContext, Output};
use crate::landing::Requester;
use crate::ledger::{LedgerQueue, PassedTipSearch};
use crate::queue::Queue;
use crate::{Host, JobOutput, LedgerHeads, LedgerTask};

/// The least time between two jobs that close heads, so that closing manifests share batches.
const CLOSING_INTERVAL: Duration = Duration::from_millis(100);
/// How long the idle queue of a protected branch keeps its tree and its mainline index.
const IDLE_QUEUE_TIMEOUT: Duration = Duration::from_secs(600);

/// Orders the landings of one leadership. Drop it when that ends: its unanswered requests may or may not commit.
pub struct Leader {
    context: JobContext,
    /// The committed record of each branch and ledger.
    records: BTreeMap<String, BranchRecord>,
    /// The committed companion records, by their own names.
    companions: BTreeMap<String, BranchRecord>,
    /// Each queue with the last time at which it had work.
    queues: BTreeMap<String, (Queue, Duration)>,
    /// The branches whose queues are not idle.
    active_branches: BTreeSet<String>,
    closer: Closer,
    /// Indexed by [`Ledger`].
    ledger_queues: [LedgerQueue; Ledger::ALL.len()],
    next_tick_time: Duration,
    first_poll_time: Option<Duration>,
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
        let context = JobContext {
            store,
            history: history.with_landing_cache(),
            term,
            next_sequence: Default::default(),
        };
        let (companions, records) = records
            .into_iter()
            .map(|record| (record.branch.clone(), record))
            .partition(|(_, record)| record.is_companion());
        let mut leader = Self {
            closer: Closer::new(context.clone()),
            ledger_queues: Ledger::ALL.map(LedgerQueue::new),
            context,
            records,
            companions,
            queues: BTreeMap::new(),
            active_branches: BTreeSet::new(),
            next_tick_time: Duration::ZERO,
            first_poll_time: None,
        };
        for branch in adopting_branches {
            leader.begin_adoption(branch);
        }
        leader
    }

    /// Gives the protected `branch` its first tip if it has none, and lands its other open heads.
    pub fn begin_adoption(&mut self, branch: &str) {
        self.activate_queue(branch).begin_adoption();
    }

    /// Queues a landing whose source is visible on this hub.
    pub fn land(&mut self, ticket: u64, request: LandingRequest) {
        self.activate_queue(&request.branch)
            .add_request(ticket, request);
    }

    /// Protects `branch` under `policy` or, without one, ends its protection. That happens in order with its landings.
    pub fn set_protection(&mut self, ticket: u64, branch: &str, policy: Option<Policy>) {
        self.activate_queue(branch).set_protection(ticket, policy);
    }

    /// Pauses or resumes a branch, in order with its landings.
    pub fn set_pause(&mut self, ticket: u64, request: PauseRequest) {
        self.activate_queue(&request.branch)
            .set_pause(ticket, request);
    }

    /// Whether any branch has stack checks.
    pub fn has_stack_checks(&self) -> bool {
        let mut records = self.companions.values();
        records.any(|record| !record.policy.controls().stack_checks.is_empty())
    }

    /// Returns a number above those of all landings so far. It counts once a majority has confirmed this leader.
    pub fn allocate_number(&self) -> LandingNumber {
        self.context.allocate_number()
    }

    /// Queues the cancellation of the fork of `branch` that the visible manifest `closing_id` closes.
    pub fn cancel_fork(&mut self, ticket: u64, branch: &str, closing_id: Id) {
        let tip = self.records.get(branch).and_then(BranchRecord::get_tip);
        self.add_ledger_task(ticket, LedgerTask::Cancel { closing_id, tip });
    }

    /// Says why the head `id` of `branch` is a fork.
    pub fn describe_fork(&self, branch: &str, id: Id) -> String {
        let cause = self
            .queues
            .get(branch)
            .and_then(|(queue, _)| queue.find_fork_cause(id));
        cause
            .unwrap_or(
                "the leader has no result for it; `weir land` lands it, or says why it cannot",
            )
            .to_owned()
    }

    /// Queues a request to a ledger.
    pub fn add_ledger_task(&mut self, ticket: u64, task: LedgerTask) {
        self.ledger_queues[task.get_ledger() as usize].add_task(ticket, task);
    }

    /// Takes the record of an entry of this leader's term that has committed. Records must arrive in log order.
    pub fn handle_commit(&mut self, record: BranchRecord, host: &mut dyn Host) {
        if let Some((kind, branch)) = Companion::parse_record_name(&record.branch) {
            match kind {
                Companion::Controls => {
                    self.activate_queue(branch).committed_controls =
                        record.policy.controls().clone()
                }
                Companion::PassedTip => {
                    self.ledger_queues[Ledger::Checks as usize].handle_commit(host)
                }
            }
            self.companions.insert(record.branch.clone(), record);
            return;
        }
        match record.state {
            BranchState::Ledger(head) => {
                self.ledger_queues[head.ledger as usize].handle_commit(host)
            }
            _ => {
                self.activate_queue(&record.branch);
                let (queue, _) =
                    (self.queues.get_mut(&record.branch)).expect("an active branch has a queue");
                queue.handle_commit(record.clone(), &self.records, host);
            }
        }
        self.records.insert(record.branch.clone(), record);
    }

    /// Takes the output of a job that this leader started.
    pub fn finish_job(&mut self, output: JobOutput, host: &mut dyn Host) {
        match *output.0 {
            Output::Queue(branch, output) => {
                let queue = self.activate_queue(&branch);
                queue.finish_job(output, host);
                let inclusions = queue.take_inclusions();
                self.ledger_queues[Ledger::Checks as usize].add_inclusions(inclusions);
            }
            Output::Page(output) => {
                self.ledger_queues[output.ledger as usize].finish_job(output, host)
            }
            Output::Recovered(output) => self.closer.finish_recovery_job(output, host),
            Output::Closed(output) => {
                for fork in self.closer.finish_job(output, host) {
                    self.activate_queue(&fork.branch).add_landing(
                        Requester::Recovery(fork.id),
                        fork.id,
                        None,
                        None,
                        LandingKind::Implied,
                    );
                }
            }
        }
    }

    /// Proposes the tips that have become visible, and starts jobs. Call it after every other call, when manifests
    /// become visible, and at least every 100 ms of the monotonic time `now`.
    pub fn poll(&mut self, now: Duration, host: &mut dyn Host) -> Result<(), StoreError> {
        let ledgers = self.get_ledger_heads();
        // A commit can have its results before it becomes the tip.
        if now >= self.next_tick_time && self.list_searches().iter().any(PassedTipSearch::is_due) {
            self.ledger_queues[Ledger::Checks as usize].request_search();
        }
        let leadership_duration = now.saturating_sub(*self.first_poll_time.get_or_insert(now));
        let mut result = self.advance_ledgers(ledgers, leadership_duration, host);
        let unrecorded_number =
            self.ledger_queues[Ledger::Checks as usize].get_first_unrecorded_number();
        self.active_branches.retain(|branch| {
            let (queue, active_time) = self
                .queues
                .get_mut(branch)
                .expect("an active branch has a queue");
            // A tag and a first tip of one name exclude each other, and each is checked against committed state.
            let is_paused = self.ledger_queues[Ledger::Tags as usize].is_creating_tag(branch);
            if let Err(error) =
                queue.advance(ledgers, is_paused, unrecorded_number, &self.records, host)
            {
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

    fn get_ledger_heads(&self) -> LedgerHeads {
        let get_head = |ledger| {
            self.records
                .get(BranchRecord::get_ledger_name(ledger))?
                .get_ledger_head()
        };
        LedgerHeads {
            tags: get_head(Ledger::Tags),
            checks: get_head(Ledger::Checks),
        }
    }

    fn advance_ledgers(
        &mut self,
        heads: LedgerHeads,
        leadership_duration: Duration,
        host: &mut dyn Host,
    ) -> Result<(), StoreError> {
        for ledger in Ledger::ALL {
            let queue = &mut self.ledger_queues[ledger as usize];
            queue.propose_page(&self.context.store, host)?;
            let is_becoming_protected = |name: &str| {
                let entry = self.queues.get(name);
                entry.is_some_and(|(queue, _)| queue.is_becoming_protected())
            };
            if queue.can_start_job() && !queue.iterate_queued_tag_names().any(is_becoming_protected)
            {
                let searches = match ledger {
                    Ledger::Checks => self.list_searches(),
                    Ledger::Tags => Vec::new(),
                };
                let protected = list_protected_branches(&self.records);
                self.ledger_queues[ledger as usize].start_job(
                    &self.context,
                    heads,
                    protected,
                    searches,
                    leadership_duration,
                    host,
                );
            }
        }
        Ok(())
    }

    /// Returns a search for each branch that has tip checks, or a passed tip by earlier ones.
    fn list_searches(&self) -> Vec<PassedTipSearch> {
        let names = self.companions.keys();
        let branches = BTreeSet::from_iter(names.map(|name| Companion::strip_suffix(name)));
        let searches = branches.into_iter().map(|branch| {
            let passed_record = self
                .companions
                .get(&Companion::PassedTip.get_record_name(branch));
            PassedTipSearch {
                branch: branch.to_owned(),
                tip: self.records.get(branch).and_then(BranchRecord::get_tip),
                tip_checks: get_controls(&self.companions, Companion::Controls, branch).tip_checks,
                passed_tip: passed_record.and_then(BranchRecord::get_tip),
                passed_checks: get_controls(&self.companions, Companion::PassedTip, branch)
                    .tip_checks,
                examined_tip: self.ledger_queues[Ledger::Checks as usize].get_examined_tip(branch),
            }
        });
        searches
            .filter(|search| !search.tip_checks.is_empty() || !search.passed_checks.is_empty())
            .collect()
    }

    fn tick(&mut self, now: Duration, host: &mut dyn Host) {
        self.ledger_queues[Ledger::Checks as usize].allow_retry();
        let protected = list_protected_branches(&self.records);
        self.queues.retain(|branch, (queue, active_time)| {
            queue.resume_adoption();
            !queue.is_idle()
                || (protected.contains(branch) && now < *active_time + IDLE_QUEUE_TIMEOUT)
        });
        let undecided = &self.queues.keys().cloned().collect::<BTreeSet<_>>() - &protected;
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
        let mut former_tips =
            BTreeMap::from_iter(self.records.iter().filter_map(|(branch, record)| {
                Some((branch.clone(), *record.former_tip.as_deref()?))
            }));
        former_tips.retain(|branch, _| {
            !self
                .queues
                .get(branch)
                .is_some_and(|(queue, _)| queue.is_becoming_protected())
        });
        self.closer.start_job(
            BranchSnapshot {
                protected,
                undecided,
                ever_protected: self.records.keys().cloned().collect(),
                tips,
                former_tips,
                ledgers: self.get_ledger_heads(),
                is_finalized: host.is_finalized(),
            },
            host,
        );
    }

    fn activate_queue(&mut self, branch: &str) -> &mut Queue {
        self.active_branches.insert(branch.to_owned());
        let (queue, _) = self.queues.entry(branch.to_owned()).or_insert_with(|| {
            let record = self.records.get(branch).cloned();
            let controls = get_controls(&self.companions, Companion::Controls, branch);
            (
                Queue::new(self.context.clone(), branch.to_owned(), record, controls),
                Duration::ZERO,
            )
        });
        queue
    }
}

fn get_controls(
    companions: &BTreeMap<String, BranchRecord>,
    kind: Companion,
    branch: &str,
) -> Controls {
    let record = companions.get(&kind.get_record_name(branch));
    record.map_or_else(Controls::default, |record| record.policy.controls().clone())
}

fn list_protected_branches(records: &BTreeMap<String, BranchRecord>) -> BTreeSet<String> {
    let protected_records = records.values().filter(|record| record.is_protected());
    protected_records
        .map(|record| record.branch.clone())
        .collect()
}
