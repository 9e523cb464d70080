//! `status`, of a leaf or of a hub.

use serde::{Deserialize, Serialize};
use weir_format::{Id, escape_path};
use weir_history::{Conflict, ConflictKind};
use weir_node::Connectivity;
use weir_sync::{NodeState, Scope};
use weir_worktree::{PathChange, Status, Warning, WarningKind};

use super::{Access, Operation};
use crate::text::{escape_text, format_count};
use crate::tree_state::unlanded::{UnlandedCommit, list_unlanded_commits};
use crate::{ApiError, ApiResult, Context, ErrorCode, HubStatus, Session, VisibleSummary};

/// Describes the working tree, the leaf's store and its connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatusRequest {}

/// The result of a [`StatusRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusResult {
    /// The checked-out manifest.
    pub id: Option<Id>,
    /// The branch of the next commit.
    pub branch: String,
    /// Whether git has detached `HEAD`, so that a commit must name its branch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub detached: bool,
    /// The uncommitted changes.
    pub changes: Vec<ChangeRecord>,
    /// The parents of the merge in progress, if there is one.
    pub merge_parents: Option<Vec<Id>>,
    /// The conflicts of that merge, and the unresolved ones of a git command.
    pub conflicts: Vec<ConflictRecord>,
    /// Those of them that keep it from being committed.
    pub unresolved_conflicts: Vec<ConflictRecord>,
    /// The paths that a commit would leave out or refuse, apart from ignored ones and credentials.
    pub warnings: Vec<WarningRecord>,
    /// The commits that this tree or an import made on protected branches, and that have not landed.
    pub unlanded: Vec<UnlandedCommit>,
    /// The files that were repaired after a power loss or a failed write, since the last commit.
    pub repaired_file_count: usize,
    /// The leaf's visible and deferred sets.
    #[serde(flatten)]
    pub summary: VisibleSummary,
    /// The writes that are on no hub: in a sandbox its own, and elsewhere all of the leaf's.
    pub unacknowledged_count: u64,
    /// The artifacts that failed a hash check and await a good copy.
    pub damaged_count: u64,
    /// What a scoped leaf holds.
    pub scope: Option<Scope>,
    /// The leaf's link to the cluster.
    pub connection: ConnectionStatus,
}

/// A leaf's link to the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionStatus {
    /// The daemon's process id, if one is running.
    pub daemon_pid: Option<u32>,
    /// Whether the leaf follows a feed.
    pub state: NodeState,
    /// How long it has been in `state`.
    pub state_age_seconds: f64,
    /// The hub that it is connected to.
    pub hub: Option<String>,
    /// Whether its feed comes from a relay.
    pub uses_relay: bool,
    /// The batches that it is known to lack. A scoped leaf counts artifacts.
    pub backlog_batch_count: u64,
    /// Whether another node keeps a different visible set although no batch arrives.
    pub digest_alarm: bool,
    /// What last went wrong.
    pub detail: Option<String>,
}

/// An uncommitted change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRecord {
    /// The path from the root of the tree.
    pub path: String,
    /// `added`, `modified` or `deleted`.
    pub kind: String,
}

impl From<&PathChange> for ChangeRecord {
    fn from(change: &PathChange) -> Self {
        ChangeRecord {
            path: escape_path(&change.path).into_owned(),
            kind: change.kind.as_str().to_owned(),
        }
    }
}

/// A path that a commit leaves out or refuses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarningRecord {
    /// The path from the root of the tree.
    pub path: String,
    /// The cause.
    pub kind: WarningKind,
}

impl From<&Warning> for WarningRecord {
    fn from(warning: &Warning) -> Self {
        WarningRecord {
            path: escape_path(&warning.path).into_owned(),
            kind: warning.kind,
        }
    }
}

/// A conflict of a merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictRecord {
    /// The path from the root of the tree.
    pub path: String,
    /// How the sides conflict.
    pub kind: ConflictKind,
}

impl From<&Conflict> for ConflictRecord {
    fn from(conflict: &Conflict) -> Self {
        ConflictRecord {
            path: escape_path(&conflict.path).into_owned(),
            kind: conflict.kind,
        }
    }
}

/// Returns an indented line for each conflict.
pub fn format_conflicts(conflicts: &[ConflictRecord]) -> String {
    let format_line = |conflict: &ConflictRecord| {
        format!(
            "  {} ({})\n",
            escape_text(&conflict.path),
            conflict.kind.as_str()
        )
    };
    conflicts.iter().map(format_line).collect()
}

impl Operation for StatusRequest {
    const NAME: &str = "status";
    type Output = StatusResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn tolerates_lost_frame(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<StatusResult> {
        let Status { state, changes } = read_tree_status(session, context)?;
        let node = session.leaf.node.get_status()?;
        let store_status = session.leaf.node.store().get_status();
        let has_daemon = session.leaf.connectivity == Connectivity::Daemon;
        let (mut unresolved, git_conflicts) =
            session.read_tree(context, |tree, tree_context| {
                let unresolved = tree.list_unresolved_conflicts(tree_context)?;
                Ok((unresolved, tree.list_git_conflicts(tree_context)?))
            })?;
        unresolved.extend_from_slice(&git_conflicts);
        let conflicts = state.merge.iter().flat_map(|merge| &merge.conflicts);
        let conflicts = conflicts.chain(&git_conflicts);
        Ok(StatusResult {
            id: state.id,
            branch: state.branch,
            detached: session.is_detached().unwrap_or(false),
            changes: changes.iter().map(ChangeRecord::from).collect(),
            conflicts: conflicts.map(ConflictRecord::from).collect(),
            unresolved_conflicts: unresolved.iter().map(ConflictRecord::from).collect(),
            warnings: session
                .list_warnings()
                .iter()
                .map(WarningRecord::from)
                .collect(),
            merge_parents: state.merge.map(|merge| merge.parents),
            unlanded: list_unlanded_commits(None, session, context)?,
            repaired_file_count: session.get_repaired_file_count(),
            summary: VisibleSummary::from(&store_status),
            unacknowledged_count: node.unacknowledged_count
                + session.leaf.count_unpushed_sandbox_writes(context)?,
            damaged_count: store_status.damaged_count,
            scope: node.scope,
            connection: ConnectionStatus {
                daemon_pid: has_daemon.then(std::process::id),
                state: node.state,
                state_age_seconds: node.state_age_seconds,
                hub: node.hub,
                uses_relay: node.uses_relay,
                backlog_batch_count: node.backlog_batch_count,
                digest_alarm: node.digest_alarm,
                detail: node.detail,
            },
        })
    }
}

/// Asks a hub about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubStatusRequest {
    /// The hub's name.
    pub hub: String,
}

impl Operation for HubStatusRequest {
    const NAME: &str = "hub_status";
    type Output = HubStatus;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn tolerates_lost_frame(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<HubStatus> {
        session
            .leaf
            .connect_to_hub(&self.hub, context)?
            .get_status()
    }
}

fn read_tree_status(session: &Session, context: &Context) -> ApiResult<Status> {
    session.read_tree(context, |tree, tree_context| tree.get_status(tree_context))
}

/// Fails with `hint` if the working tree has uncommitted changes or a pending merge.
pub(super) fn require_clean_tree(
    session: &Session,
    hint: &str,
    context: &Context,
) -> ApiResult<()> {
    let Status { state, changes } = session.read_tree(context, |tree, tree_context| {
        tree.check_git_state(tree_context)?;
        tree.get_status(tree_context)
    })?;
    if state.merge.is_some() {
        return Err(weir_worktree::Error::MergeInProgress("do this").into());
    }
    let Some(first) = changes.first() else {
        return Ok(());
    };
    let count = format_count(changes.len(), "uncommitted change");
    let message = format!(
        "the working tree has {count}, starting with {}",
        escape_path(&first.path)
    );
    Err(ApiError::new(ErrorCode::UncommittedChanges, message).with_hint(hint))
}
