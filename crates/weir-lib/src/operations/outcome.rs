//! The result that every committing command returns, with its optional push.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};
use weir_protocol::{LandingKind, LandingRequest};

use super::land::land_or_merge;
use super::push::{LandingRecord, LandingReport, land_pushed_commit, report_unneeded_landing};
use super::status::ConflictRecord;
use crate::context::Context;
use crate::leaf::Session;
use crate::leaf::commit_marker::CommitMarker;
use crate::records::to_microseconds;
use crate::text::escape_text;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::saved::{Durability, FirstLanding};
use crate::tree_state::unlanded::{CommitStatus, UnlandedCommit, forget_commit};
use crate::{ApiError, ApiResult, ErrorCode, Timings};

/// The manifest that an operation has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitResult {
    /// The manifest.
    pub id: Id,
    /// Its branch.
    pub branch: String,
    /// The files that the operation added, changed or deleted.
    pub changed_file_count: usize,
    /// Always empty, since conflicts are an error.
    pub conflicts: Vec<ConflictRecord>,
    /// The hubs that hold the manifest, if it was pushed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acknowledged_by: Option<Vec<String>>,
    /// The landing, if the manifest was pushed to a protected branch.
    #[serde(flatten)]
    pub landing: Option<LandingReport>,
    /// The duration of each stage.
    pub timings: Timings,
}

/// A manifest that a command has made durable, or has found to exist.
#[derive(Clone, Copy)]
pub(crate) struct CommitOutcome {
    pub id: Id,
    pub changed_file_count: usize,
    /// Whether a merge ended at one of its own inputs, which may be another agent's fork.
    pub is_merge_input: bool,
    /// When the command's local work began.
    pub start_time: Instant,
}

impl CommitOutcome {
    /// Returns the result of an earlier attempt, which has recorded the commit.
    pub(super) fn describe(self, session: &Session) -> ApiResult<CommitResult> {
        let manifest = session.leaf.queries.history().read_manifest(self.id)?;
        Ok(CommitResult {
            id: self.id,
            branch: manifest.header().branch.clone(),
            changed_file_count: self.changed_file_count,
            conflicts: Vec::new(),
            acknowledged_by: None,
            landing: None,
            timings: Timings::new(),
        })
    }

    /// Adds the commit to the working tree's records.
    pub(super) fn record_commit(
        self,
        push: bool,
        session: &Session,
        context: &Context,
    ) -> ApiResult<RecordedCommit> {
        let CommitOutcome {
            id,
            is_merge_input,
            start_time,
            ..
        } = self;
        let local_duration = start_time.elapsed();
        let flush_duration = session.sink.get_flush_duration();
        context.get_caller().announce_commit(id);
        session.leaf.recent_manifests.record_use(id);
        let manifest = session.leaf.queries.history().read_manifest(id)?;
        let target = if is_merge_input && !push {
            None
        } else {
            record_unlanded(&manifest, push, session, context)
                .map_err(|error| describe_push_error(error, id))?
        };
        if !is_merge_input {
            OperationRecord::record_later_commit(Some(id), session.tree_root)
                .map_err(|error| describe_push_error(error, id))?;
        }
        let timings = session.build_timings(&[
            ("scan", local_duration.saturating_sub(flush_duration)),
            ("durable", flush_duration),
        ]);
        Ok(RecordedCommit {
            outcome: self,
            manifest,
            push,
            target,
            local_duration,
            timings,
        })
    }
}

/// A commit of which only the push and the landing remain.
pub(super) struct RecordedCommit {
    outcome: CommitOutcome,
    manifest: Manifest,
    push: bool,
    target: Option<LandingTarget>,
    local_duration: Duration,
    timings: Timings,
}

impl RecordedCommit {
    /// Waits for the acknowledgement if `push` is set, and returns the result.
    pub(super) fn finish(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        let CommitOutcome {
            id,
            changed_file_count,
            start_time,
            ..
        } = self.outcome;
        let (manifest, push, local_duration) = (&self.manifest, self.push, self.local_duration);
        let mut timings = self.timings.clone();
        let mut acknowledged_by = None;
        let mut landings = Vec::new();
        if push {
            let hubs = session
                .push_manifest(id, context)
                .map_err(|error| describe_push_error(error, id))?;
            acknowledged_by = Some(hubs);
            timings.insert(
                "acknowledged".to_owned(),
                to_microseconds(
                    (start_time.elapsed() - local_duration)
                        .saturating_sub(*session.git_duration.lock()),
                ),
            );
            // A leaf that was offline may have learned only now that the branch is protected.
            let target = match self.target.clone() {
                None if session
                    .leaf
                    .is_protected(&manifest.header().branch, context)
                    .map_err(|error| describe_push_error(error, id))? =>
                {
                    record_unlanded(manifest, push, session, context)
                        .map_err(|error| describe_push_error(error, id))?
                }
                target => target,
            };
            if let Some(target) = target {
                let landing = target.land(id, session, context);
                landings.extend(landing.map_err(|error| describe_push_error(error, id))?);
            }
        }
        Ok(CommitResult {
            id,
            branch: manifest.header().branch.clone(),
            changed_file_count,
            conflicts: Vec::new(),
            acknowledged_by,
            landing: LandingReport::from_records(landings),
            timings,
        })
    }
}

/// The protected branch into which pushing a commit lands it.
#[derive(Clone)]
enum LandingTarget {
    /// The commit's own branch. If the commit conflicts, it stays a fork.
    OwnBranch(String),
    /// The target of the `land` whose conflicts the commit resolved. A new conflict is an error, as for `land`.
    ConflictedLand { branch: String, tree_branch: String },
}

impl LandingTarget {
    fn find(manifest: &Manifest, session: &Session, context: &Context) -> ApiResult<Option<Self>> {
        let header = manifest.header();
        if header.closed {
            return Ok(None);
        }
        if header.parents.len() > 1 {
            let state = session.get_tree_state(context)?;
            if state.id == Some(manifest.id())
                && let Some(branch) = state.landing_branch
            {
                return Ok(Some(Self::ConflictedLand {
                    branch,
                    tree_branch: state.branch,
                }));
            }
        }
        let is_protected = session.leaf.is_protected(&header.branch, context)?;
        Ok(is_protected.then(|| Self::OwnBranch(header.branch.clone())))
    }

    fn land(
        self,
        id: Id,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Option<LandingRecord>> {
        match self {
            Self::OwnBranch(branch) => land_pushed_commit(
                UnlandedCommit { branch, id },
                LandingKind::Implied,
                CommitStatus::Pending,
                session,
                context,
            ),
            Self::ConflictedLand {
                branch,
                tree_branch,
            } => {
                let kind = match FirstLanding::is_resolved_by(id, &branch, session)? {
                    true => LandingKind::Explicit,
                    false => LandingKind::Implied,
                };
                let mut request = LandingRequest {
                    source: id,
                    branch: branch.clone(),
                    message: None,
                    limits: Default::default(),
                    requested_by: None,
                    kind,
                };
                let landing = match land_or_merge(&mut request, &tree_branch, session, context)? {
                    Ok(landing) => landing,
                    Err(refusal) => {
                        report_unneeded_landing(request.source, &refusal, context);
                        forget_commit(id, CommitStatus::Pending, session)?;
                        return Ok(None);
                    }
                };
                session.leaf.show_landed_tip(&branch, context);
                Ok(Some(LandingRecord::from_landing(id, branch, landing.id)))
            }
        }
    }
}

/// Records the commit of a killed command as that command would have, if the tree's recovery has kept it.
pub(super) fn record_interrupted_commit(session: &Session, context: &Context) -> ApiResult<()> {
    let marker = CommitMarker(session);
    if session.leaf.write_access.is_ok()
        && let Some(id) = marker.find_interrupted_commit()
    {
        if session.get_current_id(context)? == Some(id) {
            let manifest = session.leaf.queries.history().read_manifest(id)?;
            record_unlanded(&manifest, false, session, context)?;
        }
        marker.remove_marker(id)?;
    }
    Ok(())
}

/// Lets `manifest` replace its parents among the tree's recorded commits, and returns where pushing it lands it.
fn record_unlanded(
    manifest: &Manifest,
    push: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<LandingTarget>> {
    let (id, header, queries) = (manifest.id(), manifest.header(), &session.leaf.queries);
    let target = LandingTarget::find(manifest, session, context)?;
    let target_branch = target.as_ref().map(|target| match target {
        LandingTarget::OwnBranch(branch) | LandingTarget::ConflictedLand { branch, .. } => branch,
    });
    let (status, branch) = match target_branch {
        // A merge may fast-forward to the tip.
        Some(branch) if !push && queries.find_tip(branch)? == Some(id) => (None, branch),
        Some(branch) => (Some(CommitStatus::Pending), branch),
        None if header.closed => (None, &header.branch),
        // No leaf can be sure that it has heard of the latest protection.
        None => (Some(CommitStatus::Provisional), &header.branch),
    };
    let mut dropped_targets = Vec::new();
    let old_state = session.load_saved_state()?;
    let pending_commits = old_state.list_commits(CommitStatus::Pending);
    let has_pending_parent = pending_commits
        .iter()
        .any(|commit| header.parents.contains(&commit.id));
    let durability = match status == Some(CommitStatus::Pending) || has_pending_parent {
        true => Durability::Synced,
        false => Durability::Unsynced,
    };
    session.update_saved_state(durability, |state| {
        if status == Some(CommitStatus::Pending) {
            state.prune_commits(session)?;
        }
        state.prune_provisional_commits(session)?;
        for &parent_id in &header.parents {
            match state.find_commit(parent_id) {
                Some((CommitStatus::Pending | CommitStatus::Cancelled, parent))
                    if target_branch == Some(&parent.branch) =>
                {
                    state.insert_commit(CommitStatus::Superseded, parent)
                }
                Some((CommitStatus::Pending, parent))
                    if queries.history().read_manifest(parent_id)?.header().branch
                        == header.branch =>
                {
                    state.remove_commit(parent_id);
                    dropped_targets.push(parent.branch);
                }
                _ => {}
            }
        }
        // A repeated push of a resolution that the tree has left keeps its target.
        if let Some(status) = status
            && (status == CommitStatus::Pending || state.find_commit(id).is_none())
        {
            let branch = branch.clone();
            state.insert_commit(status, UnlandedCommit { branch, id });
        }
        Ok(())
    })?;
    // The parent resolved the conflicts of a `land`, and must not land without this commit.
    for branch in dropped_targets
        .iter()
        .filter(|_| status == Some(CommitStatus::Provisional))
    {
        context.report_notice(&escape_text(&format!(
            "{} has not landed; `weir land --into {branch}` lands it",
            header.branch
        )));
    }
    Ok(target)
}

fn describe_push_error(error: ApiError, id: Id) -> ApiError {
    let error = error
        .with_context(format!("{id:.12} is committed"))
        .with_detail("id", id);
    match error.code {
        ErrorCode::OutcomeUnknown => {
            error.with_hint("run the same command again, or `weir push`, to keep waiting")
        }
        _ => error,
    }
}
