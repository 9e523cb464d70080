//! `push`, and the landing that an explicit push to a protected branch requests.

use serde::{Deserialize, Serialize};
use weir_format::{Id, escape_path};
use weir_protocol::{LandingKind, LandingOutcome, LandingRequest};

use super::branch::has_name_collision;
use super::cancellation::{SandboxCancellations, cancel_forks, list_pending_cancellations};
use super::continuation::run_resumably;
use super::imported_tags::create_queued_tags;
use super::worktree::read_token_file;
use super::{Access, Operation, build_usage_error};
use crate::leaf::WithoutMajority;
use crate::text::{escape_text, format_count};
use crate::tree_state::landing_log::{log_landing, queue_lost_landings};
use crate::tree_state::lost_commit::check_commit_is_stored;
use crate::tree_state::own_landing::OwnLanding;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::saved::{Durability, FirstLanding, LandingMessage};
use crate::tree_state::unlanded::{
    CommitStatus, UnlandedCommit, forget_commit, list_imports, list_landing_candidates,
};
use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, LocalPath, Session};

/// Waits until every local commit is acknowledged by two hubs. Then lands the commits that this working
/// tree, or an import on this leaf, made on protected branches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushRequest {
    /// The caller's file with a token for the writes of removed sandboxes that their own tokens cannot send.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_file: Option<LocalPath>,
    /// The ids or prefixes of the commits for which that token is, or else it is for all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub commits: Vec<String>,
}

/// The result of a [`PushRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushResult {
    /// The hubs that hold the latest write. Empty if there was nothing to push.
    pub acknowledged_by: Vec<String>,
    /// The landings, if any was requested.
    #[serde(flatten)]
    pub landing: Option<LandingReport>,
}

/// What became of the commits that a push sent to protected branches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LandingReport {
    /// `false` if one of them did not land, `None` if an outcome is unknown, and otherwise `true`.
    pub landed: Option<bool>,
    /// The tip that the last successful landing made.
    pub landing_id: Option<Id>,
    /// For a command with `land`, whether an earlier request made that tip.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub already_landed: Option<bool>,
    /// The outcome for each commit.
    pub landings: Vec<LandingRecord>,
}

/// The outcome of one landing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LandingRecord {
    /// The pushed commit.
    pub source: Id,
    /// The protected branch.
    pub branch: String,
    /// Whether the commit is in the branch, or `None` if no majority of the hubs answered.
    pub landed: Option<bool>,
    /// The first tip that contained the commit.
    pub landing_id: Option<Id>,
    /// Why the commit is not known to have landed.
    pub reason: Option<String>,
}

impl Operation for PushRequest {
    const NAME: &str = "push";
    type Output = PushResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn list_input_paths(&self) -> &[LocalPath] {
        self.token_file.as_slice()
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PushResult> {
        self.assign_token(session.leaf, context)?;
        let records = OperationRecord::list_awaiting_push(session.tree_root)?;
        let cancellations = list_pending_cancellations(session);
        let mut progress = PushProgress::default();
        run_resumably(session, context, move |session, context| {
            let was_dropped = push_dropped_commit(session, context)?;
            let mut result = push_and_land(PushScope::Tree, &mut progress, session, context)?;
            check_commit_is_stored(session, context)?;
            // Another tree's push may have got the report meanwhile.
            if !was_dropped {
                push_dropped_commit(session, context)?;
            }
            let landings = result.landing.iter().flat_map(|report| &report.landings);
            let landed = landings.filter(|landing| landing.landed == Some(true));
            let landed_ids = Vec::from_iter(landed.map(|landing| landing.source));
            OperationRecord::remove_attempts_of(&landed_ids, session.tree_root)?;
            (cancellations.clone())
                .and_then(|cancellations| cancel_forks(&cancellations, session, context))
                .map_err(|error| error.with_detail("pushed", &result))?;
            for record in &records {
                record.remove_attempt()?;
            }
            let add_result = |error: ApiError| error.with_detail("pushed", &result);
            let sandbox_cancellations = SandboxCancellations::load(session.leaf.sandboxes.list());
            let sandbox_push = session
                .leaf
                .push_sandbox_writes(context)
                .map_err(add_result)?;
            let cancellation_result = sandbox_cancellations.complete(context);
            sandbox_push
                .require_success(session.leaf)
                .and(cancellation_result)
                .map_err(add_result)?;
            if result.acknowledged_by.is_empty() {
                result.acknowledged_by = sandbox_push.acknowledged_by;
            }
            session
                .require_no_private_changes(context)
                .map_err(|error| {
                    let error = error.with_context("weir's commits are pushed, but git's are not");
                    error.with_detail("pushed", &result)
                })?;
            Ok(result)
        })
    }
}

impl PushRequest {
    /// Gives the token of `token_file`, if there is one, to the writes of removed sandboxes.
    fn assign_token(&self, leaf: &Leaf, context: &Context) -> ApiResult<()> {
        let token_path = match &self.token_file {
            Some(path) => path,
            None if self.commits.is_empty() => return Ok(()),
            None => return Err(build_usage_error("a commit's id needs `--token-file`")),
        };
        if leaf.is_sandboxed() {
            let message = "a sandbox pushes only its own writes, under its own token";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        // As for `worktree set-token`, the caller shows that it may write the leaf.
        context.get_caller().check_new_directory(&leaf.directory)?;
        let secret = read_token_file(token_path, context)?;
        let ids = self
            .commits
            .iter()
            .map(|text| leaf.queries.resolve_id(text));
        let ids = ids.collect::<ApiResult<_>>()?;
        (leaf.push_sandbox_writes(context)?).assign_token(&secret, &ids, leaf)
    }
}

/// Pushes the tree's commit again, and returns true, if the outbox has dropped it. Only that tells whether its history is back.
fn push_dropped_commit(session: &Session, context: &Context) -> ApiResult<bool> {
    let unresolvable_ids = session.leaf.list_unresolvable_commits()?;
    if !unresolvable_ids.is_empty()
        && let Some(id) = session.get_current_id(context)?
        && unresolvable_ids.contains(&id)
    {
        session.push_manifest(id, context)?;
        return Ok(true);
    }
    Ok(false)
}

/// Whose commits a push lands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PushScope {
    Imports,
    /// Those of the working tree, and the imports.
    Tree,
}

/// What a push has decided and done, which outlasts an exchange of the store.
#[derive(Default)]
pub(super) struct PushProgress {
    /// The commits to land that existed at its start.
    commits: Option<Vec<(CommitStatus, UnlandedCommit)>>,
    landings: Vec<LandingRecord>,
}

/// Pushes everything, lands the commits of `scope`, and creates the tags of imports.
pub(super) fn push_and_land(
    scope: PushScope,
    progress: &mut PushProgress,
    session: &Session,
    context: &Context,
) -> ApiResult<PushResult> {
    let commits = match (progress.commits.take(), scope) {
        (Some(commits), _) => Ok(commits),
        (None, PushScope::Tree) => list_landing_candidates(None, session, context),
        (None, PushScope::Imports) => list_imports(session).map(|commits| {
            Vec::from_iter(
                commits
                    .into_iter()
                    .map(|commit| (CommitStatus::Imported, commit)),
            )
        }),
    };
    progress.commits = commits.as_ref().ok().cloned();
    // A damaged `.git` must not keep commits on one disk.
    let acknowledged_by = session.leaf.push(context)?;
    let mut commits = commits
        .map_err(|error| error.with_context("weir's commits are pushed, but none is landed"))?;
    // The landing of a lost commit would use the whole timeout.
    for (_, commit) in &commits {
        if !session.leaf.node.store().is_visible(commit.id)? {
            check_commit_is_stored(session, context)?;
        }
    }
    if scope == PushScope::Tree {
        let lost_commits = queue_lost_landings(session, context)?;
        commits.retain(|(_, commit)| !lost_commits.contains(commit));
        let lost_commits = lost_commits.into_iter();
        commits.splice(
            ..0,
            lost_commits.map(|commit| (CommitStatus::Pending, commit)),
        );
    }
    let unresolvable_ids = session.leaf.list_unresolvable_commits()?;
    let unconfirmed_commits =
        Vec::from_iter(commits.extract_if(.., |(status, _)| *status == CommitStatus::Unconfirmed));
    let landings = &mut progress.landings;
    commits.retain(|(_, commit)| {
        !(landings.iter())
            .any(|record| record.source == commit.id && record.branch == commit.branch)
    });
    for (status, commit) in commits {
        let is_provisional = status == CommitStatus::Provisional;
        let mut kind = LandingKind::Delayed;
        if FirstLanding::is_resolved_by(commit.id, &commit.branch, session)?
            && !session.leaf.is_protected(&commit.branch, context)?
        {
            kind = LandingKind::Explicit;
            // The leader takes an explicit landing's source even if it has been closed.
            session.leaf.pull(context, || Ok(()))?;
        }
        if commit.is_obsolete(status, session)? {
            forget_commit(commit.id, status, session)?;
            if !is_provisional {
                context.report_notice(&format!(
                    "{:.12} is not landed: it has been closed",
                    commit.id
                ));
            }
        } else if is_provisional && !session.leaf.is_protected(&commit.branch, context)? {
            continue;
        } else if unresolvable_ids.contains(&commit.id) {
            let reason = "the hubs lacked its history when it was pushed";
            landings.push(LandingRecord::from_refusal(
                commit.id,
                commit.branch,
                reason,
            ));
        } else {
            landings.extend(land_pushed_commit(commit, kind, status, session, context)?);
        }
    }
    create_queued_tags(session, context)?;
    let result = PushResult {
        acknowledged_by,
        landing: LandingReport::from_records(landings.clone()),
    };
    for (_, commit) in unconfirmed_commits {
        commit
            .require_no_landing(session, context)
            .map_err(|error| error.with_detail("pushed", &result))?;
    }
    Ok(result)
}

/// Requests the landing of an acknowledged commit, which has `status`, and forgets it if it lands. The push has
/// succeeded whatever becomes of the request. Returns `None` if the leader finds that it needs no landing.
pub(super) fn land_pushed_commit(
    commit: UnlandedCommit,
    kind: LandingKind,
    status: CommitStatus,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<LandingRecord>> {
    let UnlandedCommit { branch, id: source } = commit;
    if status != CommitStatus::Imported && has_name_collision(source, &branch, session, context)? {
        let reason = "its new branch has the name of a protected one with other history";
        return Ok(Some(LandingRecord::from_refusal(source, branch, reason)));
    }
    let request = LandingRequest {
        source,
        branch: branch.clone(),
        message: LandingMessage::find(source, &branch, session)?,
        limits: Default::default(),
        requested_by: None,
        kind,
    };
    let result = match session.leaf.land(request, WithoutMajority::Fail, context) {
        Err(error) if crate::leaf::is_caused_by_exchange(&error) => return Err(error),
        result => result,
    };
    if let Ok(outcome) = &result
        && report_unneeded_landing(source, outcome, context)
    {
        forget_commit(source, status, session)?;
        return Ok(None);
    }
    if let Ok(outcome) = &result
        && let Err(error) = log_landing(source, outcome, session)
    {
        tracing::warn!(%error, %source, "cannot log a landing");
    }
    if let Ok(LandingOutcome::Landed {
        id, already_landed, ..
    }) = result
        && status != CommitStatus::Imported
        && let Err(error) = OwnLanding(session).record_landing(source, &branch, id, already_landed)
    {
        tracing::warn!(%error, %source, "cannot record the tree's landing");
    }
    let record = LandingRecord::from_result(source, branch, result);
    if record.landed == Some(true) {
        if status == CommitStatus::Imported {
            forget_commit(source, status, session)?;
        }
        session.update_saved_state(Durability::Unsynced, |state| {
            state.own_branches.retain(|name| *name != record.branch);
            state.remove_landed_commits(source, &record.branch, session)
        })?;
        session.leaf.show_landed_tip(&record.branch, context);
    }
    Ok(Some(record))
}

/// Returns whether `outcome` says that `source` needs no landing, and if so tells the caller why.
pub(super) fn report_unneeded_landing(
    source: Id,
    outcome: &LandingOutcome,
    context: &Context,
) -> bool {
    if let LandingOutcome::Refused { message, .. } = outcome
        && outcome.is_unneeded()
    {
        context.report_notice(&escape_text(&format!(
            "{source:.12} is not landed: {message}"
        )));
    }
    outcome.is_unneeded()
}

impl LandingRecord {
    /// Describes the `result` of a request to land `source` on `branch`.
    pub fn from_result(source: Id, branch: String, result: ApiResult<LandingOutcome>) -> Self {
        let (landed, reason) = match result {
            Ok(LandingOutcome::Landed { id, .. }) => return Self::from_landing(source, branch, id),
            Ok(LandingOutcome::Conflicted { conflicts, .. }) => {
                let mut reason = format!(
                    "it conflicts with the tip in {}",
                    format_count(conflicts.len(), "file")
                );
                if let Some(first) = conflicts.first() {
                    reason += &format!(", starting with {}", escape_path(&first.path));
                }
                (Some(false), reason)
            }
            Ok(LandingOutcome::Refused { message, .. }) => (Some(false), message),
            Err(error) => (None, error.message),
        };
        Self {
            source,
            branch,
            landed,
            landing_id: None,
            reason: Some(reason),
        }
    }

    fn from_refusal(source: Id, branch: String, reason: &str) -> Self {
        Self {
            source,
            branch,
            landed: Some(false),
            landing_id: None,
            reason: Some(reason.to_owned()),
        }
    }

    /// Describes a `source` that the tip `landing_id` of `branch` contains.
    pub fn from_landing(source: Id, branch: String, landing_id: Id) -> Self {
        Self {
            source,
            branch,
            landed: Some(true),
            landing_id: Some(landing_id),
            reason: None,
        }
    }
}

impl LandingReport {
    /// Returns `None` if `landings` is empty.
    pub fn from_records(landings: Vec<LandingRecord>) -> Option<Self> {
        let landed = [Some(false), None, Some(true)]
            .into_iter()
            .find(|&landed| landings.iter().any(|landing| landing.landed == landed))?;
        let landing_id = landings.iter().rev().find_map(|landing| landing.landing_id);
        Some(Self {
            landed,
            landing_id,
            already_landed: None,
            landings,
        })
    }
}
