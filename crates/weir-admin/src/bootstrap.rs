//! `weir cluster bootstrap` and `rebuild`, which start a group that orders landings.
//!
//! Both sign a least epoch, which lets the hubs form one group. journal/design/explicit-bootstrap.md has the reasons.

use std::path::Path;
use std::time::Instant;

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{IoContext, write_private_file};
use weir_os::files::allow_absence;
use weir_sync::{AdminChange, Membership};

use super::consensus::{has_majority, wait_until_stable};
use super::directory::ClusterDirectory;
use super::finalize::{FINALIZE_CHANGE, check_releases};
use super::membership::{ClusterView, publish_changes};
use super::process::{LocalHub, POLL_INTERVAL};
use super::reconfiguration_plan::ADDED_GENERATION;
use super::reconfigure::Reconfiguration;
use super::revocations::{list_lost_tokens, list_missing_revocations, list_removed_hubs};
use super::status::ClusterStatus;

/// The file in the cluster's directory with the last `min_epoch` that a command there has chosen.
const EPOCH_FILE: &str = "epoch";
/// The least difference between two such values. The hubs add under 1,000 for each attempt to form a group.
const EPOCH_STEP: u64 = 10_000;
/// JSON readers keep integers exact below this value.
pub(super) const MAX_EPOCH: u64 = 1 << 53;

/// `weir cluster bootstrap`. It leaves a group that exists alone, so it can be repeated.
pub(super) fn bootstrap_group(path: &Path, context: &CommandContext) -> ApiResult<ClusterStatus> {
    let cluster = ClusterDirectory::open_locked(path, context)?;
    let status = wait_for_reports(&cluster, &mut [], context)?;
    if !has_group(&status) {
        start_missing_group(&cluster, &status, context)?;
    } else if status.consensus.needs_rebuild {
        let message = format!(
            "the cluster has voters already, and {}",
            status.consensus.describe_outage()
        );
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    } else {
        repeat_revocations(&cluster, &ClusterView::fetch(&cluster)?.membership, context)?;
        context.print_notice("The cluster has voters already, so they were not changed");
    }
    let status = wait_until_stable(&cluster, context)?;
    repeat_removals(cluster, status, context)
}

/// Signs the recorded revocations that `membership` lacks.
pub(super) fn repeat_revocations(
    cluster: &ClusterDirectory,
    membership: &Membership,
    context: &CommandContext,
) -> ApiResult<()> {
    let changes = list_missing_revocations(cluster, membership)?;
    if !changes.is_empty() {
        publish_changes(
            cluster,
            &cluster.list_members(membership),
            &changes,
            context,
        )?;
    }
    Ok(())
}

/// Removes the hubs again that a restore has made members, which needs a group. Returns `status` if there are none.
fn repeat_removals(
    cluster: ClusterDirectory,
    mut status: ClusterStatus,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let mut names = list_removed_hubs(&cluster)?;
    if !names.is_empty() {
        let membership = ClusterView::fetch(&cluster)?.membership;
        names.retain(|name| membership.is_member(name) || membership.is_draining(name));
    }
    let path = cluster.path.clone();
    // Each removal takes the directory's lock.
    drop(cluster);
    for name in names {
        context.print_notice(&format!(
            "Repeating the removal of {name}, which the hubs have lost"
        ));
        let removal = Reconfiguration {
            removed_name: Some(name.clone()),
            ..Reconfiguration::default()
        };
        status = removal.apply(&path, context).map_err(|error| {
            error.with_context(format!(
                "the hubs have voters, but the removed hub {name} is still a member"
            ))
        })?;
    }
    Ok(status)
}

/// The same for `weir cluster up`, which has started `local_hubs`. That also restarts a cluster, so it does not
/// replace a lost repository with an empty one.
pub(super) fn bootstrap_local_group(
    cluster: &ClusterDirectory,
    local_hubs: &mut [LocalHub],
    context: &CommandContext,
) -> ApiResult<()> {
    let status = wait_for_reports(cluster, local_hubs, context)?;
    if has_group(&status) {
        return Ok(());
    }
    if find_known_epoch(&status) > 0 && are_all_hubs_empty(&status) {
        let message = "the hubs' position files show that the cluster has run, and every data directory is empty";
        return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(
            "run `weir cluster down` and `weir backup restore`; to go on with an empty repository, run `weir cluster bootstrap`",
        ));
    }
    start_missing_group(cluster, &status, context)
}

/// `weir cluster rebuild`. Without `force` it leaves a group that has a majority alone, so it can be repeated.
pub(super) fn rebuild_group(
    path: &Path,
    force: bool,
    min_epoch: Option<u64>,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let cluster = ClusterDirectory::open_locked(path, context)?;
    let view = ClusterView::fetch(&cluster)?;
    let status = ClusterStatus::collect(&cluster)?;
    if !force && has_group(&status) && has_majority(&cluster, context)? {
        repeat_revocations(&cluster, &view.membership, context)?;
        context.print_notice("The voters have a leader, so nothing was rebuilt");
        let status = ClusterStatus::collect(&cluster)?;
        return repeat_removals(cluster, status, context);
    }
    check_every_hub_answers(&cluster, &view, &status)?;
    let mut membership = view.membership.clone();
    membership.apply_change(AdminChange::RebuildGroup {
        min_epoch: min_epoch.unwrap_or(0),
    });
    let min_epoch = allocate_rebuild_epoch(&cluster, &membership, &status)?;
    publish_start(&cluster, &view, &status, min_epoch, context)?;
    let status = wait_until_stable(&cluster, context)?;
    repeat_removals(cluster, status, context)
}

/// Returns a `min_epoch` that replaces every group in `status`, and any that `membership` has requested.
pub(super) fn allocate_rebuild_epoch(
    cluster: &ClusterDirectory,
    membership: &Membership,
    status: &ClusterStatus,
) -> ApiResult<u64> {
    let known_epoch = find_known_epoch(status).max(membership.get_min_epoch());
    allocate_epoch(cluster, known_epoch)
}

/// Polls the hubs until one has a tip log, all have reported that they have none, or the timeout has passed.
fn wait_for_reports(
    cluster: &ClusterDirectory,
    local_hubs: &mut [LocalHub],
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let deadline = Instant::now() + context.get_timeout();
    loop {
        let status = ClusterStatus::collect(cluster)?;
        if has_group(&status)
            || status.list_groups().count() == status.hubs.len()
            || Instant::now() >= deadline
        {
            return Ok(status);
        }
        local_hubs
            .iter_mut()
            .try_for_each(LocalHub::ensure_running)?;
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn has_group(status: &ClusterStatus) -> bool {
    status.list_groups().any(|group| group.epoch > 0)
}

fn are_all_hubs_empty(status: &ClusterStatus) -> bool {
    let mut groups = status.hubs.iter().map(|hub| hub.consensus.as_ref());
    groups.all(|group| group.is_some_and(|group| group.newest_record.is_empty()))
}

/// Returns the highest epoch of any hub's log, store or position file.
fn find_known_epoch(status: &ClusterStatus) -> u64 {
    let epochs = status.list_groups().map(|group| group.known_epoch);
    epochs.max().unwrap_or(0)
}

/// Starts a group on hubs that have none in `status`.
fn start_missing_group(
    cluster: &ClusterDirectory,
    status: &ClusterStatus,
    context: &CommandContext,
) -> ApiResult<()> {
    let view = ClusterView::fetch(cluster)?;
    check_every_hub_answers(cluster, &view, status)?;
    let known_epoch = find_known_epoch(status);
    let min_epoch = match view.membership.get_min_epoch() {
        // The group of an earlier command may have formed since `status`, and a higher value would replace it.
        min_epoch if min_epoch > known_epoch => min_epoch,
        _ => allocate_epoch(cluster, known_epoch)?,
    };
    publish_start(cluster, &view, status, min_epoch, context)
}

/// Fails unless each hub that `cluster` or `view` knows has answered, and has described its group in `status`.
fn check_every_hub_answers(
    cluster: &ClusterDirectory,
    view: &ClusterView,
    status: &ClusterStatus,
) -> ApiResult<()> {
    // Hubs that have lost their disks may not know of those that were added later.
    let mut membership = Membership::new(cluster.get_hubs(), &[]);
    membership.merge(&view.membership);
    let has_answered = |name: &String| {
        let mut reports = status.hubs.iter();
        view.states.contains_key(name)
            && reports.any(|hub| hub.name == *name && hub.consensus.is_some())
    };
    let mut names = membership.list_peers().map(|peer| peer.name);
    let Some(name) = names.find(|name| !has_answered(name)) else {
        return Ok(());
    };
    let message = format!("{name} does not answer, and may hold landings that the others lack");
    Err(
        ApiError::new(ErrorCode::Unavailable, message).with_hint(format!(
            "start it; if it is lost permanently, run `weir cluster remove-hub {name} --force`"
        )),
    )
}

/// Signs `min_epoch`, and returns once two hubs have stored it.
fn publish_start(
    cluster: &ClusterDirectory,
    view: &ClusterView,
    status: &ClusterStatus,
    min_epoch: u64,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut changes = vec![AdminChange::RebuildGroup { min_epoch }];
    // A new cluster has no earlier release to go back to (I18).
    if find_known_epoch(status) == 0 && check_releases(status).is_ok() {
        changes.push(FINALIZE_CHANGE);
    }
    // The hubs apply one push at once, so they never serve without these.
    changes.extend(list_missing_revocations(cluster, &view.membership)?);
    // Empty hubs may yet be restored, and the backup's tokens are then still in use.
    if !are_all_hubs_empty(status) {
        for (hash, _) in list_lost_tokens(cluster, &view.membership)? {
            if !view.membership.is_revoked(hash) {
                changes.push(AdminChange::RevokeToken { hash });
            }
        }
    }
    // Hubs that do not list a member would form a group without its data.
    for hub in view.membership.list_hubs() {
        if !view.is_member_everywhere(&hub.name) {
            changes.push(AdminChange::AddHub {
                hub,
                generation: ADDED_GENERATION,
            });
        }
    }
    let members = cluster.list_members(&view.membership);
    publish_changes(cluster, &members, &changes, context).map(drop)
}

/// Returns a `min_epoch` above `known_epoch` and every earlier one of this directory, and stores it first. The clock
/// covers a directory that has lost the file, or is an old copy.
fn allocate_epoch(cluster: &ClusterDirectory, known_epoch: u64) -> ApiResult<u64> {
    let path = cluster.path.join(EPOCH_FILE);
    let text = allow_absence(std::fs::read_to_string(&path))
        .with_operation(|| format!("read {}", path.display()))?;
    let last_epoch = text.map_or(Ok(0), |text| text.trim().parse::<u64>());
    let next_epoch = last_epoch
        .ok()
        .and_then(|epoch| epoch.checked_add(EPOCH_STEP));
    let Some(next_epoch) = next_epoch.filter(|&epoch| epoch < MAX_EPOCH) else {
        let message = format!("{} does not hold an epoch", path.display());
        return Err(ApiError::new(ErrorCode::InvalidConfig, message)
            .with_hint("check this machine's clock, then delete the file"));
    };
    let unix_milliseconds = jiff::Timestamp::now().as_millisecond().unsigned_abs();
    let min_epoch = next_epoch.max(known_epoch + 1).max(unix_milliseconds);
    write_private_file(&path, format!("{min_epoch}\n").as_bytes())?;
    Ok(min_epoch)
}
