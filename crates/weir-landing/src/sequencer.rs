//! Orders the tasks of one branch, each on the tip that the one before it proposed.
//!
//! It runs as one job at a time. Work that could be slow leaves the sequence, runs as a job of its own, and returns.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::Id;
use weir_history::{HistoryError, Tree};
use weir_protocol::{
    Action, BranchRecord, BranchState, Companion, Controls, LandingKind, Membership, PauseRequest,
    Policy, RefusalReason,
};
use weir_store::ManifestInfo;

use crate::adoption::{list_retired_heads, read_adopted_head};
use crate::batch::{AdoptedHead, Batch, Decision, Progress, Run, SourceState, Step, Task};
use crate::closing::{build_reopening_manifest, build_restoring_manifest};
use crate::error::LandingError;
use crate::heads::{
    has_commits, list_open_heads, resolve_branch, resolve_branch_before, select_valid_commit,
};
use crate::job::JobContext;
use crate::landing::{Landing, Requester, validate_new_files};
use crate::limits::has_confined_pusher;
use crate::policy::{apply_pause_request, enforce_policy, list_ancestors};
use crate::tip::{Tip, is_from_git};
use crate::view::ProposalView;
use crate::{CompanionChange, LedgerHeads, Proposal};

pub(crate) struct Sequencer {
    context: JobContext,
    branch: String,
    /// The state and the policy after every step so far.
    state: BranchState,
    policy: Policy,
    controls: Controls,
    /// Whether the next proposal must carry `controls`.
    are_controls_changed: bool,
    /// Whether the branch is unprotected, and has been protected before.
    has_ended_protection: bool,
    /// The tree and the ancestors of the tip, once a landing has needed them.
    tip: Option<Tip>,
    /// While the branch is unprotected, the heads on which landings are being tried.
    candidate_tips: BTreeMap<Id, Tip>,
    /// The tip when the branch's protection last ended.
    last_tip: Option<Id>,
    /// The tokens when the running job started.
    pub(crate) membership: Arc<Membership>,
}

impl Sequencer {
    /// Starts from the committed `record`, whose tip is visible.
    pub(crate) fn new(
        context: JobContext,
        branch: String,
        record: Option<&BranchRecord>,
        controls: Controls,
    ) -> Self {
        Self {
            controls,
            are_controls_changed: false,
            context,
            branch,
            state: record.map_or(BranchState::Unprotected, |record| record.state),
            policy: record
                .map(|record| record.policy.clone())
                .unwrap_or_default(),
            has_ended_protection: record
                .is_some_and(|record| record.state == BranchState::Unprotected),
            tip: None,
            candidate_tips: BTreeMap::new(),
            last_tip: record.and_then(|record| record.former_tip.as_deref().copied()),
            membership: Arc::default(),
        }
    }

    /// Runs `tasks` in order, and adds their merged content to `view`.
    pub(crate) fn run_tasks(
        &mut self,
        tasks: Vec<Task>,
        view: Arc<ProposalView>,
        unix_time: u64,
        ledgers: LedgerHeads,
        is_idle: bool,
        is_finalized: bool,
    ) -> Batch {
        let mut run = Run {
            batch: Batch::default(),
            view,
            unix_time,
            ledgers,
            is_idle,
            is_finalized,
            is_finalized_at_0_7: self.membership.is_finalized(),
        };
        for task in tasks {
            if self.needs_stored_tip() && !run.batch.steps.is_empty() {
                run.batch.returned_tasks.push(task);
                continue;
            }
            match task {
                Task::Land(landing) => self.run_landing(landing, &mut run),
                Task::SetProtection { ticket, policy } => {
                    let result = self.set_protection(policy, &mut run);
                    let step = Step::Answer(Requester::Client(ticket), result);
                    run.batch.steps.push(step);
                }
                Task::SetPause(ticket, request) => {
                    let result = self.set_pause(&request, &mut run);
                    let step = Step::Answer(Requester::Client(ticket), result);
                    run.batch.steps.push(step);
                }
                Task::BeginAdoption => {
                    run.batch.adopted_heads = Some(self.begin_adoption(&mut run))
                }
                Task::EndAdoption => run.batch.steps.push(Step::Propose(Proposal {
                    state: self.state,
                    policy: self.policy.clone(),
                    ends_adoption: true,
                    has_new_artifact: false,
                    companions: Vec::new(),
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
        run.batch.has_released_paths |= !std::mem::take(&mut self.candidate_tips).is_empty();
        self.has_ended_protection = state == BranchState::Unprotected;
        let last_manifest = run.batch.artifacts.manifests.last();
        let has_new_artifact =
            last_manifest.is_some_and(|(manifest, _)| state == BranchState::Tip(manifest.id()));
        let controls = std::mem::take(&mut self.are_controls_changed).then(|| CompanionChange {
            record_name: Companion::Controls.get_record_name(&self.branch),
            state: BranchState::Unprotected,
            controls: self.controls.clone(),
        });
        run.batch.steps.push(Step::Propose(Proposal {
            state,
            policy: self.policy.clone(),
            ends_adoption: false,
            has_new_artifact,
            companions: Vec::from_iter(controls),
        }));
    }

    /// Whether a head may become the first tip without a landing of its own.
    fn admits_any_head(&self) -> bool {
        self.policy.is_empty() && self.controls.paused_by.is_none()
    }

    /// Chooses among `heads` the one that becomes the tip unchecked, and so may not be a confined token's commit.
    fn select_first_tip(&self, heads: &[Id]) -> Result<Option<Id>, HistoryError> {
        select_valid_commit(&self.context, heads, |id| {
            Ok(Some(id) != self.last_tip
                && has_confined_pusher(&self.context.store, &self.membership, id)?)
        })
    }

    fn set_controls(&mut self, controls: Controls) {
        self.are_controls_changed |= controls != self.controls;
        self.controls = controls;
    }

    fn set_pause(
        &mut self,
        request: &PauseRequest,
        run: &mut Run,
    ) -> Result<Decision, LandingError> {
        if self.state == BranchState::Unprotected {
            let message = format!(
                "{} is not protected, so it has no landings to pause",
                self.branch
            );
            return Err(LandingError::Refused(RefusalReason::NotProtected, message));
        }
        self.set_controls(apply_pause_request(&self.controls, request)?);
        if self.are_controls_changed {
            self.propose(self.state, run);
        }
        Ok(Decision::ProtectionSet)
    }

    fn set_protection(
        &mut self,
        policy: Option<Policy>,
        run: &mut Run,
    ) -> Result<Decision, LandingError> {
        let was_protected = self.state != BranchState::Unprotected;
        // A request without conditions keeps the present ones, so that repeating a plain `branch protect` is safe.
        let controls = match &policy {
            Some(policy) if policy.is_empty() => self.controls.clone(),
            Some(policy) => Controls {
                paused_by: self.controls.paused_by.clone(),
                ..policy.controls().clone()
            },
            None => Controls::default(),
        };
        let policy = policy.map(|policy| match policy.allowed_tokens() {
            _ if policy.is_empty() => self.policy.clone(),
            [pattern] if pattern == "*" && policy.required_checks().is_empty() => Policy::default(),
            _ => policy.with_controls(Controls::default()),
        });
        match policy {
            Some(policy)
                if !was_protected || policy != self.policy || controls != self.controls =>
            {
                self.refuse_tag_name(run)?;
                let mut state = self.state;
                if !matches!(state, BranchState::Tip(_)) && self.admits_any_head() {
                    let mut heads = list_open_heads(&self.context, &self.branch)?;
                    if heads.is_empty() {
                        heads.extend(resolve_branch(&self.context, &self.branch)?);
                    }
                    let head = self.select_first_tip(&heads)?;
                    if let Some(head) = head {
                        self.restore_former_tips(head, run)?;
                    }
                    state = head.map_or(BranchState::AwaitingFirstTip, BranchState::Tip);
                }
                self.policy = policy;
                self.set_controls(controls);
                self.propose(state, run);
            }
            None if was_protected => {
                self.reopen_closed_tip(run)?;
                if let BranchState::Tip(id) = self.state {
                    self.last_tip = Some(id);
                }
                self.tip = None;
                self.policy = Policy::default();
                self.set_controls(controls);
                run.batch.has_released_paths = true;
                self.propose(BranchState::Unprotected, run);
            }
            _ => {}
        }
        Ok(Decision::ProtectionSet)
    }

    /// Gives the tip an empty child unless an open head contains it. An unprotected branch consists only of its heads.
    fn reopen_closed_tip(&self, run: &mut Run) -> Result<(), LandingError> {
        let context = &self.context;
        let BranchState::Tip(id) = self.state else {
            return Ok(());
        };
        // A tip that is not stored yet has no child.
        let Some(tip) = context.store.get_manifest_info(id)? else {
            return Ok(());
        };
        for head in list_open_heads(context, &self.branch)? {
            if head == id || context.history.find_independent_heads(&[id, head])? == [head] {
                return Ok(());
            }
        }
        let manifest = build_reopening_manifest(&tip).map_err(HistoryError::from)?;
        // The tip has landed, so the limits of a token that only supplied it no longer apply.
        let pusher = context.store.find_reported_pusher(id)?.map(Arc::from);
        run.batch.steps.push(Step::AwaitManifest(manifest.id()));
        run.batch.artifacts.manifests.push((manifest, pusher));
        Ok(())
    }

    /// A protected branch would hide the tag of its name, so no such branch becomes protected.
    fn refuse_tag_name(&self, run: &Run) -> Result<(), LandingError> {
        if self.state == BranchState::Unprotected
            && run
                .ledgers
                .find_tag(&self.context.store, &self.branch)?
                .is_some()
        {
            let message = format!(
                "{} is a tag, so it cannot be a protected branch",
                self.branch
            );
            return Err(LandingError::Refused(RefusalReason::Forbidden, message));
        }
        Ok(())
    }

    fn begin_adoption(&mut self, run: &mut Run) -> Result<Vec<AdoptedHead>, LandingError> {
        if self.state == BranchState::Unprotected {
            return Ok(Vec::new());
        }
        let mut heads = list_open_heads(&self.context, &self.branch)?;
        if self.state == BranchState::AwaitingFirstTip
            && self.admits_any_head()
            && let Some(newest) = self.select_first_tip(&heads)?
        {
            self.propose(BranchState::Tip(newest), run);
        }
        heads.retain(|&head| self.state != BranchState::Tip(head));
        // A landing manifest has no check results, so its sources must land by their own.
        if let BranchState::Tip(tip) = self.state
            && !self.policy.required_checks().is_empty()
        {
            for head in heads.clone() {
                heads.extend(list_retired_heads(&self.context, tip, head)?);
            }
        }
        let heads = heads
            .into_iter()
            .map(|id| read_adopted_head(&self.context, id));
        Ok(heads.collect::<Result<_, _>>()?)
    }

    fn run_landing(&mut self, mut landing: Box<Landing>, run: &mut Run) {
        let result = match self.advance_landing(&mut landing, run) {
            Ok(Progress::Decided(decision)) => Ok(decision),
            Ok(Progress::Slow(work)) => return run.batch.slow_landings.push((landing, work)),
            Ok(Progress::Blocked) => return run.batch.blocked_tasks.push(Task::Land(landing)),
            Ok(Progress::Returned) => return run.batch.returned_tasks.push(Task::Land(landing)),
            Err(error) => Err(error),
        };
        for tip in self.tip.iter_mut().chain(self.candidate_tips.values_mut()) {
            run.batch.has_released_paths |= tip.release_landing(landing.number);
        }
        run.batch
            .steps
            .push(Step::Answer(landing.requester, result));
    }

    /// Gives a restoring child to each head that is a landing from an earlier protection, unless `first_tip` contains it.
    /// Once the branch is protected again, that would pass for an uncommitted proposal, which lists omit and the next leader closes.
    fn restore_former_tips(&self, first_tip: Id, run: &mut Run) -> Result<(), LandingError> {
        if !self.has_ended_protection {
            return Ok(());
        }
        let context = &self.context;
        for head in list_open_heads(context, &self.branch)? {
            let manifest = context.history.read_manifest(head)?;
            if head != first_tip
                && manifest.header().is_proposal(context.term.epoch)
                && context.history.find_independent_heads(&[head, first_tip])? != [first_tip]
            {
                let child = build_restoring_manifest(&context.read_info(head)?)
                    .map_err(HistoryError::from)?;
                let pusher = context.store.find_pusher(head)?.map(Arc::from);
                run.batch.steps.push(Step::AwaitManifest(child.id()));
                run.batch.artifacts.manifests.push((child, pusher));
            }
        }
        Ok(())
    }

    fn advance_landing(
        &mut self,
        landing: &mut Landing,
        run: &mut Run,
    ) -> Result<Progress, LandingError> {
        if let Some(error) = landing.failure.take() {
            return Err(error);
        }
        if !matches!(landing.requester, Requester::Client(_)) {
            landing.token_name = self
                .context
                .store
                .find_pusher(landing.source)?
                .map(Arc::from);
            landing.refuse_confined_pusher(&self.membership)?;
        }
        let source_branch = self.context.read_info(landing.source)?.branch;
        let is_from_git = source_branch != self.branch
            && is_from_git(self.context.history.read_manifest(landing.source)?.header());
        // `git push origin NAME:main` does not end the branch NAME.
        let is_kept_by_git = is_from_git && landing.kind == LandingKind::Implied;
        let source_state = SourceState {
            id: landing.source,
            is_from_git,
            may_close: !run.is_finalized_at_0_7
                || !is_kept_by_git && landing.authorize(Action::Close(&source_branch)).is_ok(),
            branch: source_branch,
            has_child: !self.context.store.is_head(landing.source)?,
        };
        let mut progress = match self.state {
            BranchState::Tip(tip_id) => self.land_on_tip(tip_id, landing, run),
            BranchState::Unprotected if landing.kind != LandingKind::Explicit => {
                let message = format!("{} is no longer protected", self.branch);
                Err(LandingError::Refused(RefusalReason::NotProtected, message))
            }
            _ => self.set_first_tip(landing, run),
        }?;
        if let Progress::Decided(Decision::Landed { source, .. }) = &mut progress {
            *source = Some(source_state);
        }
        Ok(progress)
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

    /// Refuses the commit `id` if it has a file that no working tree can use.
    fn validate_tree(&self, id: Id) -> Result<(), LandingError> {
        let history = &self.context.history;
        validate_new_files(history, &Tree::default().diff(&history.load_tree(id)?))
    }

    fn set_first_tip(
        &mut self,
        landing: &mut Landing,
        run: &mut Run,
    ) -> Result<Progress, LandingError> {
        let source = self.read_source_info(landing.source)?;
        landing.refuse_abandoned_source(&self.context, run)?;
        self.refuse_tag_name(run)?;
        if self.state == BranchState::Unprotected {
            landing.authorize(Action::Protect(&self.branch))?;
        }
        landing.authorize(Action::LandSource(&source.branch))?;
        let has_path_limits = !landing.limits.paths.is_empty();
        if has_path_limits {
            landing.authorize_first_tip(&self.context.history)?;
        }
        let mut ancestors = Vec::new();
        if !self.controls.stack_checks.is_empty() {
            ancestors = list_ancestors(&self.context, source.clone())?;
        }
        enforce_policy(
            (&self.policy, &self.controls),
            &self.branch,
            landing,
            &ancestors,
            &self.context,
            &run.ledgers,
        )?;
        let own_head = (source.branch == self.branch).then_some(source.id);
        let mut head = if !self.admits_any_head() || has_path_limits {
            // No other head has passed the policy, the pause or the limits.
            own_head
        } else if source.branch == self.branch {
            Some(resolve_branch_before(&self.context, &source)?)
        } else {
            resolve_branch(&self.context, &self.branch)?
        };
        if head.is_some() {
            self.validate_tree(source.id)?;
        }
        if let Some(other_head) = head.filter(|&head| head != source.id) {
            head = self.select_first_tip(&[other_head])?;
            if head.is_none() {
                let mut heads = Vec::new();
                for id in list_open_heads(&self.context, &self.branch)? {
                    // A descendant of the source is no part of this request.
                    if self
                        .context
                        .history
                        .find_independent_heads(&[id, source.id])?
                        != [id]
                    {
                        heads.push(id);
                    }
                }
                head = self.select_first_tip(&heads)?.or(own_head);
            }
            let first_tip = head.filter(|&head| head != source.id).unwrap_or(other_head);
            // The refusal must come before the branch is protected.
            if self.state == BranchState::Unprotected
                && self
                    .context
                    .history
                    .find_merge_bases(first_tip, source.id)?
                    .is_empty()
            {
                return Err(LandingError::from_unrelated_source(source.id, &self.branch));
            }
        }
        let id = match head {
            Some(head)
                if head != source.id
                    && self.state == BranchState::Unprotected
                    && run.is_finalized =>
            {
                return self.land_on_head(head, landing, run);
            }
            Some(head) if head != source.id => {
                self.restore_former_tips(head, run)?;
                self.propose(BranchState::Tip(head), run);
                return Ok(Progress::Returned);
            }
            Some(head) => {
                self.restore_former_tips(head, run)?;
                head
            }
            None if self.state == BranchState::Unprotected
                && !has_commits(&self.context, &self.branch)? =>
            {
                let message = format!("the branch {} does not exist", self.branch);
                return Err(LandingError::Refused(RefusalReason::UnknownBranch, message));
            }
            // A tip must be on its branch, so the source gets a landing manifest without a previous tip.
            None => {
                self.validate_tree(source.id)?;
                let tree = self.context.history.load_tree(source.id)?;
                let header =
                    landing.make_header(&self.context, &self.branch, None, &tree.layers()[0], run);
                let manifest = tree.build_child_manifest(header, &[])?;
                run.batch
                    .artifacts
                    .manifests
                    .push((manifest.clone(), landing.token_name.clone()));
                manifest.id()
            }
        };
        self.propose(BranchState::Tip(id), run);
        Ok(Progress::Decided(Decision::Landed {
            source: None,
            id,
            already_landed: false,
            merged_ids: Vec::new(),
            included_ids: Vec::new(),
        }))
    }

    /// Lands on `head` of the unprotected branch, which becomes protected only if that succeeds.
    fn land_on_head(
        &mut self,
        head: Id,
        landing: &mut Landing,
        run: &mut Run,
    ) -> Result<Progress, LandingError> {
        let mut tip = match self.candidate_tips.remove(&head) {
            Some(tip) => tip,
            None => Tip::load(&self.context, head)?,
        };
        let result = tip.land(
            &self.context,
            &self.branch,
            (&self.policy, &self.controls),
            landing,
            run,
        );
        if let Ok(Progress::Decided(Decision::Landed {
            id, already_landed, ..
        })) = result
        {
            self.restore_former_tips(head, run)?;
            self.propose(BranchState::Tip(head), run);
            if !already_landed {
                self.propose(BranchState::Tip(id), run);
            }
            self.tip = Some(tip);
            return result;
        }
        self.candidate_tips.insert(head, tip);
        Ok(match result? {
            Progress::Decided(Decision::Conflicted(conflicts)) => {
                Progress::Decided(Decision::ConflictedWithHead(head, conflicts))
            }
            progress => progress,
        })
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
        let progress = tip.land(
            &self.context,
            &self.branch,
            (&self.policy, &self.controls),
            landing,
            run,
        )?;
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
