//! Administration of the group that orders landings: waiting for it, asking its leader, and removing a voter.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use weir_consensus::{ConsensusStatus, MIN_VOTER_COUNT, Role};
use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::NodeError;
use weir_protocol::{BranchRequest, BranchResponse};
use weir_sync::{HubAddress, Membership, NodeState};

use super::cluster::create_timeout_error;
use super::directory::ClusterDirectory;
use super::membership::call_any_hub;
use super::sole_copies::SoleCopyTracker;
use super::status::{ClusterStatus, HubReport, HubState};

/// How long a command that has done its work waits for the group to settle.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(5);
/// A group that confirms no read for this long has no majority. It is longer than an election, and than the time for
/// which a hub with an intact disk waits for an absent peer (I9).
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);
/// Each poll costs every hub a TLS handshake.
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// How a dead hub leaves the group.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum VoterRemoval {
    /// The group commits the change of voters, and then the hub is revoked.
    Commit,
    /// The hub is revoked at once, which waives its report (I12).
    Revoke,
}

/// Calls `collect_status` until `condition` holds or `timeout` has passed, and returns the last status.
fn poll_status(
    collect_status: impl Fn() -> ApiResult<ClusterStatus>,
    timeout: Duration,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ApiResult<ClusterStatus> {
    let deadline = Instant::now() + timeout;
    loop {
        let status = collect_status()?;
        if condition(&status) || Instant::now() >= deadline {
            return Ok(status);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Waits a few seconds for a leader that every running hub follows, and prints a notice if there is none.
pub(super) fn wait_for_leader(
    cluster: &ClusterDirectory,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let timeout = SETTLING_TIMEOUT.min(context.get_timeout());
    let status = poll_status(
        || ClusterStatus::collect(cluster),
        timeout,
        |status| status.describe_instability().is_none(),
    )?;
    if status.consensus.leader.is_none() {
        context.print_notice(&format!(
            "Landings wait, and pushes do not: {}",
            status.consensus.describe_outage()
        ));
    }
    Ok(status)
}

/// `weir cluster wait`: returns once any one hub may be stopped, or may lose its disk.
pub(super) fn wait_until_stable(
    cluster: &ClusterDirectory,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let tracker = RefCell::new(SoleCopyTracker::default());
    let find_obstacle = |status: &ClusterStatus| {
        let mut tracker = tracker.borrow_mut();
        if let Some(description) = status.describe_absent_hubs() {
            *tracker = SoleCopyTracker::default();
            return Some(description);
        }
        let mut sole_holder = None;
        for hub in &status.hubs {
            if !tracker.add_report(&hub.name, &hub.sole_copy_ranges) {
                sole_holder = Some(&hub.name);
            }
        }
        status
            .describe_instability()
            .or_else(|| status.describe_uneven_spread())
            .or_else(|| status.describe_critical_link())
            .or(sole_holder.map(|name| format!("{name} has the only copy of a push")))
    };
    let status = poll_status(
        || ClusterStatus::collect(cluster),
        context.get_timeout(),
        |status| find_obstacle(status).is_none(),
    )?;
    match find_obstacle(&status) {
        None => Ok(status),
        Some(obstacle) => Err(create_timeout_error(format!("timed out: {obstacle}"))),
    }
}

/// Sends `request` to every hub as the administrator, and returns the first answer from a leader.
pub(super) fn ask_leader(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    request: &BranchRequest,
    timeout: Duration,
) -> Result<BranchResponse, NodeError> {
    call_any_hub(&cluster.admin.client, hubs, timeout, async |client| {
        client.ask_leader(request.clone()).await
    })
}

pub(super) fn has_majority(
    cluster: &ClusterDirectory,
    context: &CommandContext,
) -> ApiResult<bool> {
    match ask_leader(
        cluster,
        cluster.get_hubs(),
        &BranchRequest::ConfirmTips,
        MAJORITY_TIMEOUT.min(context.get_timeout() / 2),
    ) {
        Ok(_) => Ok(true),
        Err(NodeError::Timeout { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Decides how to remove the hub `name`, which does not answer. Without a majority that needs `force`.
pub(super) fn plan_voter_removal(
    cluster: &ClusterDirectory,
    membership: &Membership,
    name: &str,
    force: bool,
    context: &CommandContext,
) -> ApiResult<VoterRemoval> {
    if !membership.is_member(name) && !membership.is_draining(name) {
        return Ok(VoterRemoval::Revoke);
    }
    if has_majority(cluster, context)? {
        // If the majority includes a draining hub, the second acknowledgement may need a replacement that waits for this revocation.
        if membership.is_draining(name) && is_voter_removed(&ClusterStatus::collect(cluster)?, name)
        {
            return Ok(VoterRemoval::Revoke);
        }
        return Ok(VoterRemoval::Commit);
    }
    let status = ClusterStatus::collect(cluster)?;
    if !status
        .list_groups()
        .any(|group| is_required_reporter(group, name))
    {
        return Ok(VoterRemoval::Revoke);
    }
    // Two voters can commit nothing without both, so one that knows itself intact replaces a revoked one alone.
    let is_intact_voter_of_two = |group: &ConsensusStatus| {
        group.voters.len() == MIN_VOTER_COUNT
            && group.has_reached_bound
            && matches!(group.role, Role::Leader | Role::Follower)
    };
    if force || status.list_groups().any(is_intact_voter_of_two) {
        return Ok(VoterRemoval::Revoke);
    }
    let message = format!(
        "the voters cannot commit the removal of {name}: {}",
        status.consensus.describe_outage()
    );
    Err(
        ApiError::new(ErrorCode::Unavailable, message).with_hint(format!(
            "start the absent hubs; if {name} is lost permanently, add `--force`, which gives up any landing that only it has"
        )),
    )
}

/// Returns the status of `members` if revoking the hubs `names` could let the voters continue in their epoch without a
/// committed entry. A revocation waives a voter's report (I12), which is safe only if the other voters' logs are intact.
pub(super) fn detect_unsafe_waiver(
    cluster: &ClusterDirectory,
    members: &[HubAddress],
    names: &[String],
    context: &CommandContext,
) -> ApiResult<Option<ClusterStatus>> {
    let collect_unsafe_status = || -> ApiResult<Option<ClusterStatus>> {
        let status = ClusterStatus::collect_from(cluster, members)?;
        Ok(has_unverified_voter(&status, names).then_some(status))
    };
    // A leader has every committed entry. The wait for one also lets an intact hub end its recovery.
    if collect_unsafe_status()?.is_none() || has_majority(cluster, context)? {
        return Ok(None);
    }
    collect_unsafe_status()
}

/// Whether one of the hubs `names` is a voter, beside one that may have been rolled back: that one does not answer, or
/// cannot end its recovery without them. A hub without a log has a new Raft id, so the voters count it as lost themselves.
fn has_unverified_voter(status: &ClusterStatus, names: &[String]) -> bool {
    let is_voter = |name: &String| {
        let mut groups = status.list_groups();
        groups.any(|group| is_required_reporter(group, name))
    };
    let is_unverified = |hub: &HubReport| {
        hub.consensus.as_ref().is_none_or(|group| {
            group.epoch > 0 && hub.awaited_peers.iter().any(|peer| names.contains(peer))
        })
    };
    let mut hubs = status.hubs.iter();
    names.iter().any(is_voter) && hubs.any(|hub| is_voter(&hub.name) && is_unverified(hub))
}

/// Returns once no restart would wait for the removed hub `name`. With `force` it gives up after a few seconds.
pub(super) fn wait_until_voter_removed(
    cluster: &ClusterDirectory,
    name: &str,
    members: &[HubAddress],
    force: bool,
    context: &CommandContext,
) -> ApiResult<()> {
    let is_removed = |status: &ClusterStatus| is_voter_removed(status, name);
    let timeout = if force {
        SETTLING_TIMEOUT.min(context.get_timeout() / 2)
    } else {
        context.get_timeout()
    };
    let status = poll_status(
        || ClusterStatus::collect_from(cluster, members),
        timeout,
        is_removed,
    )?;
    if force || is_removed(&status) {
        return Ok(());
    }
    let message = format!(
        "timed out while the voters commit the removal of {name}, which needs a majority of those that remain"
    );
    Err(ApiError::new(ErrorCode::Timeout, message).with_hint(
        "`weir cluster status` gives the cause; then run the same command again, or add `--force`",
    ))
}

/// Whether no voter in `status` would wait for the hub `name` after a restart.
fn is_voter_removed(status: &ClusterStatus, name: &str) -> bool {
    // A voter that is cut off from a leader counts as a dead one does.
    let is_cut_off = |hub: &HubReport| {
        status.consensus.leader.is_some()
            && hub.state == HubState::Reported(NodeState::Isolated)
            && hub.consensus.iter().all(|group| group.leader.is_none())
    };
    let mut voters = status
        .hubs
        .iter()
        .filter(|hub| !is_cut_off(hub))
        .filter_map(|hub| hub.consensus.as_ref())
        .filter(|group| !matches!(group.role, Role::Joining | Role::Learner));
    status.list_groups().next().is_some() && voters.all(|group| !is_required_reporter(group, name))
}

fn is_required_reporter(group: &ConsensusStatus, name: &str) -> bool {
    group
        .required_reporters
        .iter()
        .any(|reporter| reporter == name)
}
