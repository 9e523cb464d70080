//! The pipeline of one branch: tasks wait for the sequencer, and its steps for visibility and then for their commit.

mod answers;
mod slow_jobs;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_format::{Id, LandingNumber, Reference};
use weir_protocol::{
    BranchRecord, BranchState, Controls, LandingKind, LandingRequest, PauseRequest, Policy,
    RefusalReason, SyncError, TipPosition,
};
use weir_store::{Presence, StoreError};

use self::slow_jobs::MAX_SLOW_JOB_COUNT;
use crate::batch::{AdoptedHead, Batch, Step, Task};
use crate::closing::{LandedSource, RecoveredFork};
use crate::error::LandingError;
use crate::job::{JobContext, QueueOutput};
use crate::landing::{Landing, Requester, SlowWork};
use crate::ledger::Inclusion;
use crate::sequencer::Sequencer;
use crate::view::ProposalView;
use crate::writer::Writer;
use crate::{Host, Job, LedgerHeads};

/// The most tasks in one job of the sequencer. Its first landing waits for its last.
const MAX_BATCH_TASK_COUNT: usize = 128;
/// The uncommitted steps at which the sequencer pauses.
const MAX_STEP_COUNT: usize = 4096;

/// How far the leader is in landing the heads that the branch had when it became protected.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Adoption {
    Inactive,
    /// A task that begins or ends it is queued, running or uncommitted.
    Changing,
    /// This many heads are unanswered.
    Landing {
        head_count: usize,
        has_failed: bool,
    },
    /// A storage error interrupted it, and it starts again at the next tick.
    Interrupted,
}

enum SequencerSlot {
    /// A new one starts from the committed record, once no step is left.
    Empty,
    Idle(Box<Sequencer>),
    Running,
}

pub(crate) struct Queue {
    context: JobContext,
    branch: String,
    /// The committed record, unless the branch was never protected.
    record: Option<BranchRecord>,
    pub(crate) committed_controls: Controls,
    sequencer: SequencerSlot,
    view: Arc<ProposalView>,
    /// An error stops the queue, until it has dropped the steps whose manifests will never be stored.
    writer: Result<Writer, SyncError>,
    tasks: VecDeque<Task>,
    blocked_tasks: Vec<Task>,
    /// The landings whose merge has not started, and is not known to be large.
    slow_landings: VecDeque<(Box<Landing>, SlowWork)>,
    /// Those whose search or large merge has not started.
    long_landings: VecDeque<(Box<Landing>, SlowWork)>,
    slow_job_count: usize,
    /// How many of those jobs are long.
    long_job_count: usize,
    /// The landings in those jobs.
    running_landing_count: usize,
    /// The steps from the first one whose tip is not visible yet.
    unproposed_steps: VecDeque<Step>,
    /// The earlier steps, each proposal with its position in the log.
    proposed_steps: VecDeque<(Step, Option<TipPosition>)>,
    adoption: Adoption,
    last_number: u64,
    /// The inclusions of the landings that have been decided since [`Self::take_inclusions`].
    inclusions: Vec<Inclusion>,
    /// The sources whose landings have committed since [`Self::take_landed_sources`].
    landed_sources: Vec<LandedSource>,
    /// The commits on this branch that have landed as ancestors of sources since [`Self::take_merged_ids`].
    merged_ids: Vec<Id>,
    /// The forks whose second landings have ended since [`Self::take_recovered_forks`].
    recovered_forks: Vec<RecoveredFork>,
    /// Why each head that the leader has tried to land since the last adoption began stays a fork.
    fork_causes: BTreeMap<Id, String>,
}

impl Queue {
    pub(crate) fn new(
        context: JobContext,
        branch: String,
        record: Option<BranchRecord>,
        committed_controls: Controls,
    ) -> Self {
        Self {
            view: Arc::new(ProposalView::new(context.store.clone())),
            writer: Ok(Writer::default()),
            context,
            branch,
            record,
            committed_controls,
            sequencer: SequencerSlot::Empty,
            tasks: VecDeque::new(),
            blocked_tasks: Vec::new(),
            slow_landings: VecDeque::new(),
            long_landings: VecDeque::new(),
            slow_job_count: 0,
            long_job_count: 0,
            running_landing_count: 0,
            unproposed_steps: VecDeque::new(),
            proposed_steps: VecDeque::new(),
            adoption: Adoption::Inactive,
            last_number: 0,
            inclusions: Vec::new(),
            landed_sources: Vec::new(),
            merged_ids: Vec::new(),
            recovered_forks: Vec::new(),
            fork_causes: BTreeMap::new(),
        }
    }

    pub(crate) fn add_request(&mut self, ticket: u64, request: LandingRequest) {
        let token_name = request.requested_by.map(Arc::from);
        self.add_landing(
            Requester::Client(ticket),
            request.source,
            token_name,
            request.message,
            request.kind,
        );
        if let Some(Task::Land(landing)) = self.tasks.back_mut() {
            landing.limits = request.limits;
        }
    }

    pub(crate) fn add_landing(
        &mut self,
        requester: Requester,
        source: Id,
        token_name: Option<Arc<str>>,
        message: Option<String>,
        kind: LandingKind,
    ) {
        self.last_number += 1;
        let landing = Landing::new(
            self.last_number,
            requester,
            source,
            token_name,
            message,
            kind,
        );
        self.tasks.push_back(Task::Land(Box::new(landing)));
    }

    pub(crate) fn set_protection(&mut self, ticket: u64, policy: Option<Policy>) {
        self.tasks.push_back(Task::SetProtection { ticket, policy });
    }

    pub(crate) fn set_pause(&mut self, ticket: u64, request: PauseRequest) {
        self.tasks.push_back(Task::SetPause(ticket, request));
    }

    pub(crate) fn begin_adoption(&mut self) {
        if matches!(self.adoption, Adoption::Inactive | Adoption::Interrupted) {
            self.adoption = Adoption::Changing;
            self.fork_causes.clear();
            self.tasks.push_back(Task::BeginAdoption);
        }
    }

    pub(crate) fn resume_adoption(&mut self) {
        if self.adoption == Adoption::Interrupted {
            self.begin_adoption();
        }
    }

    pub(crate) fn find_fork_cause(&self, id: Id) -> Option<&str> {
        self.fork_causes.get(&id).map(String::as_str)
    }

    pub(crate) fn is_adopting(&self) -> bool {
        self.adoption != Adoption::Inactive
    }

    /// Whether the queue holds nothing but caches.
    pub(crate) fn is_idle(&self) -> bool {
        !matches!(self.sequencer, SequencerSlot::Running)
            && self.writer.is_ok()
            && self.tasks.is_empty()
            && self.blocked_tasks.is_empty()
            && self.slow_landings.is_empty()
            && self.long_landings.is_empty()
            && self.slow_job_count == 0
            && self.count_steps() == 0
            && !self.is_adopting()
    }

    pub(crate) fn take_inclusions(&mut self) -> Vec<Inclusion> {
        std::mem::take(&mut self.inclusions)
    }

    pub(crate) fn take_landed_sources(&mut self) -> Vec<LandedSource> {
        std::mem::take(&mut self.landed_sources)
    }

    pub(crate) fn take_merged_ids(&mut self) -> Vec<Id> {
        std::mem::take(&mut self.merged_ids)
    }

    pub(crate) fn take_recovered_forks(&mut self) -> Vec<RecoveredFork> {
        std::mem::take(&mut self.recovered_forks)
    }

    /// Takes the next committed record of the branch. `records` are those of all branches before it.
    pub(crate) fn handle_commit(
        &mut self,
        record: BranchRecord,
        records: &BTreeMap<String, BranchRecord>,
        host: &mut dyn Host,
    ) {
        let was_protected = self.get_committed_state() != BranchState::Unprotected;
        let position = Some(record.position);
        self.record = Some(record);
        if let Some((Step::Propose(proposal), _)) = self
            .proposed_steps
            .pop_front_if(|(_, proposed)| *proposed == position)
            && proposal.ends_adoption
        {
            self.adoption = Adoption::Inactive;
        }
        if !was_protected && self.get_committed_state() != BranchState::Unprotected {
            self.begin_adoption();
        }
        self.send_answers(records, host);
    }

    /// Whether the branch is unprotected, and tasks that may change that have started.
    pub(crate) fn is_becoming_protected(&self) -> bool {
        self.get_committed_state() == BranchState::Unprotected
            && (matches!(self.sequencer, SequencerSlot::Running) || self.count_steps() > 0)
    }

    /// Proposes what has become visible, and starts the jobs that are due. With `is_paused`, no further task starts.
    /// The landings from `first_unrecorded_number` on wait for their inclusions.
    pub(crate) fn advance(
        &mut self,
        ledgers: LedgerHeads,
        is_paused: bool,
        first_unrecorded_number: Option<LandingNumber>,
        records: &BTreeMap<String, BranchRecord>,
        host: &mut dyn Host,
    ) -> Result<(), StoreError> {
        if let Err(error) = &self.writer {
            if matches!(self.sequencer, SequencerSlot::Running) {
                return Ok(());
            }
            self.drop_unwritten_steps(&error.clone(), host)?;
        }
        self.propose_steps(first_unrecorded_number, host)?;
        self.send_answers(records, host);
        if !is_paused {
            self.start_sequencer(ledgers, host);
        }
        if !self.is_awaiting_protection()
            && let Ok(writer) = &mut self.writer
        {
            writer.start_job(&self.context, &self.branch, host);
        }
        self.start_slow_jobs(host)
    }

    pub(crate) fn finish_job(&mut self, output: QueueOutput, host: &mut dyn Host) {
        match output {
            QueueOutput::Sequenced(sequencer, batch) => {
                self.sequencer = SequencerSlot::Idle(sequencer);
                self.add_batch(batch, host);
            }
            QueueOutput::Prepared { landings, was_long } => {
                self.slow_job_count -= 1;
                self.long_job_count -= usize::from(was_long);
                self.running_landing_count -= landings.len();
                for (landing, unfinished_work) in landings {
                    if let Some(work) = unfinished_work {
                        self.add_slow_landing(landing, work);
                        continue;
                    }
                    // The sooner it runs, the likelier its merged contents are still current.
                    let is_older = |task: &&Task| matches!(task, Task::Land(other) if other.number < landing.number);
                    let index = self.tasks.iter().take_while(is_older).count();
                    self.tasks.insert(index, Task::Land(landing));
                }
            }
            QueueOutput::Encoded(bodies) => {
                if let Ok(writer) = &mut self.writer
                    && let Err(error) = writer.finish_job(bodies, &self.view, host)
                {
                    self.writer = Err(error);
                }
            }
        }
    }

    /// Fails every step from the first whose manifest is not stored, and starts again from the last tip that is.
    fn drop_unwritten_steps(
        &mut self,
        error: &SyncError,
        host: &mut dyn Host,
    ) -> Result<(), StoreError> {
        let mut written_count = 0;
        for step in &self.unproposed_steps {
            if let Some(id) = step.get_required_id()
                && self.context.store.get_presence(Reference::manifest(id))? == Presence::Absent
            {
                break;
            }
            written_count += 1;
        }
        for step in self.unproposed_steps.split_off(written_count) {
            match step {
                Step::Answer(requester, _) => self.send_answer(requester, Err(error.clone()), host),
                Step::Propose(proposal) if proposal.ends_adoption => {
                    self.adoption = Adoption::Interrupted
                }
                Step::Propose(_) | Step::AwaitManifest(_) | Step::AwaitInclusions(_) => {}
            }
        }
        self.sequencer = SequencerSlot::Empty;
        self.view = Arc::new(ProposalView::new(self.context.store.clone()));
        self.writer = Ok(Writer::default());
        self.tasks.extend(self.blocked_tasks.drain(..));
        self.tasks.extend(
            self.slow_landings
                .drain(..)
                .chain(self.long_landings.drain(..))
                .map(|(landing, _)| Task::Land(landing)),
        );
        Ok(())
    }

    fn add_batch(&mut self, mut batch: Batch, host: &mut dyn Host) {
        if let Ok(writer) = &mut self.writer {
            writer.add_artifacts(batch.artifacts);
        }
        self.unproposed_steps.extend(batch.steps);
        self.inclusions.append(&mut batch.inclusions);
        for (landing, work) in batch.slow_landings {
            self.add_slow_landing(landing, work);
        }
        self.blocked_tasks.append(&mut batch.blocked_tasks);
        if batch.has_released_paths {
            batch.returned_tasks.append(&mut self.blocked_tasks);
        }
        for task in batch.returned_tasks.into_iter().rev() {
            self.tasks.push_front(task);
        }
        match batch.adopted_heads {
            None => {}
            Some(Ok(heads)) => {
                for AdoptedHead {
                    id,
                    pusher,
                    revocation_count,
                } in &heads
                {
                    self.add_landing(
                        Requester::Adoption(*id, *revocation_count),
                        *id,
                        pusher.clone(),
                        None,
                        LandingKind::Implied,
                    );
                }
                self.update_adoption(heads.len(), false);
            }
            Some(Err(error)) => {
                host.log_warning(format!("cannot list the heads of {}: {error}", self.branch));
                self.adoption = Adoption::Interrupted;
            }
        }
    }

    fn get_committed_state(&self) -> BranchState {
        self.record
            .as_ref()
            .map_or(BranchState::Unprotected, |record| record.state)
    }

    /// Whether an entry that needs no new manifest is about to protect the branch. The landings after it are written only
    /// once it has committed: no leader closes an uncommitted landing on a branch that was never protected.
    fn is_awaiting_protection(&self) -> bool {
        let mut proposed_steps = self.proposed_steps.iter();
        self.get_committed_state() == BranchState::Unprotected
            && (proposed_steps.any(|(step, _)| matches!(step, Step::Propose(_)))
                || matches!(self.unproposed_steps.front(), Some(Step::Propose(proposal)) if !proposal.has_new_artifact))
    }

    fn count_steps(&self) -> usize {
        self.unproposed_steps.len() + self.proposed_steps.len()
    }

    /// Returns how many of the first tasks the sequencer takes next.
    ///
    /// A slow merge uses the tip of the time at which it was queued, and is repeated if its files have changed since.
    /// So while many small ones are queued, no new landing starts: each would cost more the longer the backlog is.
    fn count_ready_tasks(&self) -> usize {
        let merge_count = self.slow_landings.len() + self.running_landing_count;
        let is_backlogged = merge_count > MAX_BATCH_TASK_COUNT + MAX_SLOW_JOB_COUNT;
        let is_new =
            |task: &Task| matches!(task, Task::Land(landing) if landing.relation.is_none());
        let tasks = self.tasks.iter().take(MAX_BATCH_TASK_COUNT);
        tasks
            .take_while(|task| !(is_backlogged && is_new(task)))
            .count()
    }

    fn start_sequencer(&mut self, ledgers: LedgerHeads, host: &mut dyn Host) {
        let max_step_count = match &self.sequencer {
            SequencerSlot::Running => return,
            SequencerSlot::Idle(sequencer) if !sequencer.needs_stored_tip() => MAX_STEP_COUNT,
            SequencerSlot::Idle(_) | SequencerSlot::Empty => 0,
        };
        let task_count = self.count_ready_tasks();
        if task_count == 0 || self.count_steps() > max_step_count {
            return;
        }
        let mut sequencer = match std::mem::replace(&mut self.sequencer, SequencerSlot::Running) {
            SequencerSlot::Idle(sequencer) => sequencer,
            _ => Box::new(Sequencer::new(
                self.context.clone(),
                self.branch.clone(),
                self.record.as_ref(),
                self.committed_controls.clone(),
            )),
        };
        let is_idle = task_count == 1 && self.slow_job_count == 0 && self.count_steps() == 0;
        let mut tasks: Vec<Task> = self.tasks.drain(..task_count).collect();
        for task in &mut tasks {
            if let Task::Land(landing) = task
                && let Some(name) = &landing.token_name
                && (host.is_name_revoked(name, landing.requester.get_ticket())
                    || matches!(landing.requester, Requester::Adoption(_, Some(count)) if count < host.count_revocations(name)))
            {
                let mut message = format!("the token {name:?} is revoked");
                if matches!(landing.requester, Requester::Adoption(..)) {
                    message +=
                        ", or an earlier token of that name is, which may have pushed this head";
                }
                landing.failure = Some(LandingError::Refused(RefusalReason::Forbidden, message));
            }
        }
        let unix_time = host.get_unix_time();
        let (is_finalized, membership) = (host.is_finalized(), host.get_membership());
        let view = self.view.clone();
        host.run_job(Job::for_queue(&self.branch, move || {
            sequencer.membership = membership;
            let batch = sequencer.run_tasks(tasks, view, unix_time, ledgers, is_idle, is_finalized);
            QueueOutput::Sequenced(sequencer, batch)
        }));
    }

    fn propose_steps(
        &mut self,
        first_unrecorded_number: Option<LandingNumber>,
        host: &mut dyn Host,
    ) -> Result<(), StoreError> {
        while let Some(step) = self.unproposed_steps.front() {
            // I10: the leader, too, stores an entry only once its manifest is visible there.
            if let Some(id) = step.get_required_id()
                && !host.is_visible(id)?
            {
                break;
            }
            if let Step::AwaitInclusions(number) = *step
                && first_unrecorded_number.is_some_and(|first| first <= number)
            {
                break;
            }
            let mut position = None;
            if let Step::Propose(proposal) = step {
                position = host.propose(&self.branch, proposal.clone());
                if position.is_none() {
                    break;
                }
            }
            let step = self
                .unproposed_steps
                .pop_front()
                .expect("there is a first step");
            if !matches!(step, Step::AwaitManifest(_) | Step::AwaitInclusions(_)) {
                self.proposed_steps.push_back((step, position));
            }
        }
        Ok(())
    }

    fn update_adoption(&mut self, head_count: usize, has_failed: bool) {
        self.adoption = if head_count > 0 {
            Adoption::Landing {
                head_count,
                has_failed,
            }
        } else if has_failed {
            Adoption::Interrupted
        } else {
            self.tasks.push_back(Task::EndAdoption);
            Adoption::Changing
        };
    }
}
