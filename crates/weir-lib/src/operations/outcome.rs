//! The result that every committing command returns, with its optional push.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};
use weir_protocol::{LandingKind, LandingRequest};

use super::land::land_or_merge;
use super::push::{LandingRecord, LandingReport, land_pushed_commit};
use super::status::ConflictRecord;
use crate::context::Context;
use crate::leaf::Session;
use crate::leaf::commit_marker::CommitMarker;
use crate::records::to_microseconds;
use crate::text::escape_text;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::unlanded::{UnlandedCommit, UnlandedSet};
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

    /// Waits for the acknowledgement if `push` is set, and returns the result.
    pub(crate) fn finish(
        self,
        push: bool,
        session: &Session,
        context: &Context,
    ) -> ApiResult<CommitResult> {
        let CommitOutcome {
            id,
            changed_file_count,
            is_merge_input,
            start_time,
        } = self;
        let local_duration = start_time.elapsed();
        let flush_duration = session.sink.get_flush_duration();
        context.get_caller().announce_commit(id);
        let manifest = session.leaf.queries.history().read_manifest(id)?;
        let unlanded = UnlandedSet::of_tree(session);
        let target = if is_merge_input && !push {
            None
        } else {
            record_unlanded(&manifest, &unlanded, push, session, context)
                .map_err(|error| describe_push_error(error, id))?
        };
        if !is_merge_input {
            OperationRecord::record_later_commit(Some(id), session.tree_root)
                .map_err(|error| describe_push_error(error, id))?;
        }
        let mut timings = session.build_timings(&[
            ("scan", local_duration.saturating_sub(flush_duration)),
            ("durable", flush_duration),
        ]);
        let mut acknowledged_by = None;
        let mut landings = Vec::new();
        if push {
            let hubs = session
                .push_manifest(id, context)
                .map_err(|error| describe_push_error(error, id))?;
            acknowledged_by = Some(hubs);
            timings.insert(
                "acknowledged".to_owned(),
                to_microseconds(start_time.elapsed() - local_duration),
            );
            // A leaf that was offline may have learned only now that the branch is protected.
            let target = match target {
                Some(target) => Some(target),
                None => record_unlanded(&manifest, &unlanded, push, session, context)
                    .map_err(|error| describe_push_error(error, id))?,
            };
            if let Some(target) = target {
                let landing = target.land(id, &unlanded, session, context);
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
        unlanded: &UnlandedSet,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Option<LandingRecord>> {
        match self {
            Self::OwnBranch(branch) => land_pushed_commit(
                UnlandedCommit { branch, id },
                LandingKind::Implied,
                unlanded,
                session,
                context,
            ),
            Self::ConflictedLand {
                branch,
                tree_branch,
            } => {
                let request = LandingRequest {
                    source: id,
                    branch: branch.clone(),
                    message: None,
                    requested_by: None,
                    kind: LandingKind::Implied,
                };
                let Some(landing) = land_or_merge(request, &tree_branch, session, context)? else {
                    unlanded.remove(id)?;
                    return Ok(None);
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
            record_unlanded(
                &manifest,
                &UnlandedSet::of_tree(session),
                false,
                session,
                context,
            )?;
        }
        marker.remove_marker(id)?;
    }
    Ok(())
}

/// Lets `manifest` replace its parents in `unlanded`, and returns where pushing it lands it.
fn record_unlanded(
    manifest: &Manifest,
    unlanded: &UnlandedSet,
    push: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<LandingTarget>> {
    let target = LandingTarget::find(manifest, session, context)?;
    let superseded = UnlandedSet::of_superseded_commits(session);
    let mut needs_sync = false;
    // A merge may fast-forward to the tip.
    if let Some(LandingTarget::OwnBranch(branch) | LandingTarget::ConflictedLand { branch, .. }) =
        &target
        && (push || session.leaf.queries.find_tip(branch)? != Some(manifest.id()))
    {
        if unlanded.list()?.is_empty() {
            crate::tree_state::rewound_commits::prune_superseded_commits(session)?;
        }
        unlanded.insert(manifest.id(), branch)?;
        needs_sync = true;
    }
    let header = manifest.header();
    let is_ordinary_commit = target.is_none() && !header.closed;
    let offline_commits = UnlandedSet::of_offline_commits(session);
    // No leaf can be sure that it has heard of the latest protection.
    if is_ordinary_commit {
        offline_commits.insert(manifest.id(), &header.branch)?;
    } else if push {
        offline_commits.remove(manifest.id())?;
    }
    for &parent in &header.parents {
        // A child on another branch leaves its parent a head.
        if !session.leaf.queries.store().is_head(parent)? {
            offline_commits.remove(parent)?;
        }
    }
    for parent in unlanded.list()? {
        if !header.parents.contains(&parent.id) {
            continue;
        }
        let lands_parent = matches!(
            &target,
            Some(LandingTarget::OwnBranch(branch) | LandingTarget::ConflictedLand { branch, .. }) if *branch == parent.branch
        );
        if lands_parent {
            superseded.insert(parent.id, &parent.branch)?;
        } else {
            let parent_manifest = session.leaf.queries.history().read_manifest(parent.id)?;
            if parent_manifest.header().branch != header.branch {
                continue;
            }
        }
        if is_ordinary_commit {
            // The parent resolved the conflicts of a `land`, and must not land without this commit.
            context.report_notice(&escape_text(&format!(
                "{} has not landed; `weir land --into {}` lands it",
                header.branch, parent.branch
            )));
        }
        needs_sync |= unlanded.remove(parent.id)?;
    }
    if needs_sync {
        unlanded.sync()?;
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
