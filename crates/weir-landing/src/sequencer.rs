//! Orders the tasks of one branch, each on the tip that the one before it proposed.
//!
//! It runs as one job at a time. Work that could be slow leaves the sequence, runs as a job of its own, and returns.

use std::sync::Arc;

use weir_format::Id;
use weir_protocol::{BranchState, RefusalReason};
use weir_store::ManifestInfo;

use crate::Proposal;
use crate::batch::{Batch, Decision, Progress, Run, Step, Task};
use crate::error::LandingError;
use crate::heads::{list_open_heads, resolve_branch, resolve_branch_before};
use crate::job::Context;
use crate::landing::{Landing, Requester};
use crate::tip::Tip;
use crate::view::ProposalView;

pub(crate) struct Sequencer {
    context: Context,
    branch: String,
    /// The state after every step so far.
    state: BranchState,
    /// The tree and the ancestors of the tip, once a landing has needed them.
    tip: Option<Tip>,
}

impl Sequencer {
    /// Starts from the committed `state`, whose tip is visible.
    pub(crate) fn new(context: Context, branch: String, state: BranchState) -> Self {
        Self {
            context,
            branch,
            state,
            tip: None,
        }
    }

    /// Runs `tasks` in order, and adds their merged content to `view`.
    pub(crate) fn run_tasks(
        &mut self,
        tasks: Vec<Task>,
        view: Arc<ProposalView>,
        unix_time: u64,
    ) -> Batch {
        let mut run = Run {
            batch: Batch::default(),
            view,
            unix_time,
            is_idle: tasks.len() == 1,
        };
        for task in tasks {
            if self.needs_stored_tip() && !run.batch.steps.is_empty() {
                run.batch.returned_tasks.push(task);
                continue;
            }
            match task {
                Task::Land(landing) => self.run_landing(landing, &mut run),
                Task::SetProtection {
                    ticket,
                    is_protected,
                } => {
                    let result = self.set_protection(is_protected, &mut run);
                    let step = Step::Answer(Requester::Client(ticket), result);
                    run.batch.steps.push(step);
                }
                Task::BeginAdoption => {
                    run.batch.adopted_heads = Some(self.begin_adoption(&mut run))
                }
                Task::EndAdoption => run.batch.steps.push(Step::Propose(Proposal {
                    state: self.state,
                    ends_adoption: true,
                })),
            }
        }
        run.batch
    }

    /// Whether the next landing reads the tip from the store, so that the steps so far must take effect first.
    pub(crate) fn needs_stored_tip(&self) -> bool {
        self.tip.is_none()
    }

    fn propose(&mut self, state: BranchState, run: &mut Run) {
        self.state = state;
        run.batch.steps.push(Step::Propose(Proposal {
            state,
            ends_adoption: false,
        }));
    }

    fn set_protection(
        &mut self,
        is_protected: bool,
        run: &mut Run,
    ) -> Result<Decision, LandingError> {
        let was_protected = self.state != BranchState::Unprotected;
        if is_protected && !was_protected {
            let head = resolve_branch(&self.context, &self.branch)?;
            self.propose(
                head.map_or(BranchState::AwaitingFirstTip, BranchState::Tip),
                run,
            );
        } else if was_protected && !is_protected {
            self.tip = None;
            run.batch.has_released_paths = true;
            self.propose(BranchState::Unprotected, run);
        }
        Ok(Decision::ProtectionSet)
    }

    fn begin_adoption(&mut self, run: &mut Run) -> Result<Vec<Id>, LandingError> {
        if self.state == BranchState::Unprotected {
            return Ok(Vec::new());
        }
        let mut heads = list_open_heads(&self.context, &self.branch)?;
        if let (BranchState::AwaitingFirstTip, Some(&newest)) = (self.state, heads.first()) {
            self.propose(BranchState::Tip(newest), run);
        }
        heads.retain(|&head| self.state != BranchState::Tip(head));
        Ok(heads)
    }

    fn run_landing(&mut self, mut landing: Box<Landing>, run: &mut Run) {
        let progress = match (landing.failure.take(), self.state) {
            (Some(error), _) => Err(error),
            (None, BranchState::Tip(tip_id)) => self.land_on_tip(tip_id, &mut landing, run),
            (None, _) => self.set_first_tip(&landing, run),
        };
        let result = match progress {
            Ok(Progress::Decided(decision)) => Ok(decision),
            Ok(Progress::Slow(work)) => return run.batch.slow_landings.push((landing, work)),
            Ok(Progress::Blocked) => return run.batch.blocked_tasks.push(Task::Land(landing)),
            Ok(Progress::Returned) => return run.batch.returned_tasks.push(Task::Land(landing)),
            Err(error) => Err(error),
        };
        if let Some(tip) = &mut self.tip {
            run.batch.has_released_paths |= tip.release_landing(landing.number);
        }
        run.batch
            .steps
            .push(Step::Answer(landing.requester, result));
    }

    fn read_source_info(&self, source: Id) -> Result<ManifestInfo, LandingError> {
        let info = self.context.read_info(source)?;
        if info.closed {
            let message = format!("{source:.12} closes a head, so it cannot be landed");
            return Err(LandingError::Refused(
                RefusalReason::ClosingManifest,
                message,
            ));
        }
        Ok(info)
    }

    fn set_first_tip(
        &mut self,
        landing: &Landing,
        run: &mut Run,
    ) -> Result<Progress, LandingError> {
        let source = self.read_source_info(landing.source)?;
        let head = if source.branch == self.branch {
            Some(resolve_branch_before(&self.context, &source)?)
        } else {
            resolve_branch(&self.context, &self.branch)?
        };
        let id = match head {
            Some(head) if head != source.id => {
                self.propose(BranchState::Tip(head), run);
                return Ok(Progress::Returned);
            }
            Some(head) => head,
            None if self.state == BranchState::Unprotected => {
                let message = format!("the branch {} does not exist", self.branch);
                return Err(LandingError::Refused(RefusalReason::UnknownBranch, message));
            }
            // A tip must be on its branch, so the source gets a landing manifest without a previous tip.
            None => {
                let tree = self.context.history.load_tree(source.id)?;
                let header = landing.make_header(
                    &self.context,
                    &self.branch,
                    None,
                    &tree.layers()[0],
                    run.unix_time,
                );
                let manifest = tree.build_child_manifest(header, &[])?;
                run.batch.artifacts.manifests.push(manifest.clone());
                manifest.id()
            }
        };
        self.propose(BranchState::Tip(id), run);
        Ok(Progress::Decided(Decision::Landed {
            source: source.id,
            id,
            already_landed: false,
            merged_ids: Vec::new(),
        }))
    }

    fn land_on_tip(
        &mut self,
        tip_id: Id,
        landing: &mut Landing,
        run: &mut Run,
    ) -> Result<Progress, LandingError> {
        self.read_source_info(landing.source)?;
        let tip = match &mut self.tip {
            Some(tip) => tip,
            None => self.tip.insert(Tip::load(&self.context, tip_id)?),
        };
        let progress = tip.land(&self.context, &self.branch, landing, run)?;
        if let Progress::Decided(Decision::Landed {
            id,
            already_landed: false,
            ..
        }) = progress
        {
            self.propose(BranchState::Tip(id), run);
        }
        Ok(progress)
    }
}
