//! The waits that keep every acknowledged push on two hubs when one is removed.

use std::time::{Duration, Instant};

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_sync::{AdminChange, HubAddress, NodeState, PeerStatus, Removal, Status};

use super::cluster::CONTINUE_HINT;
use super::directory::ClusterDirectory;
use super::membership::{connect_as_admin, may_hold_last_copy, offer_changes};
use super::process::POLL_INTERVAL;
use super::reconfiguration_plan::Plan;
use super::sole_copies::SoleCopyTracker;
use super::status::{PROBE_TIMEOUT, map_hubs};

/// How long the first push of a removal waits for an acknowledgement. Each further one waits twice as long.
const FIRST_PUSH_TIMEOUT: Duration = Duration::from_millis(250);

fn fetch_status(cluster: &ClusterDirectory, hub: &HubAddress) -> Option<Status> {
    let status = connect_as_admin(cluster, hub).and_then(|client| client.get_status());
    Some(status.ok()?.node)
}

/// Sends `changes`, which remove the hubs `names`, until each of the plan's holders has stored them. One that has not
/// would count those hubs as copies of a push, after the others have stopped waiting for their data.
///
/// It needs no acknowledgement, since a recovering member may wait for the revocation before it gives one.
pub(super) fn publish_removal(
    cluster: &ClusterDirectory,
    plan: &Plan,
    changes: &[AdminChange],
    names: &[String],
    context: &CommandContext,
) -> ApiResult<()> {
    let deadline = Instant::now() + context.get_timeout();
    let mut pending_hubs = plan.holders.clone();
    let mut recipients = [plan.draining_hub.as_slice(), &plan.holders].concat();
    let mut push_timeout = FIRST_PUSH_TIMEOUT;
    loop {
        map_hubs(&recipients, |hub| {
            offer_changes(cluster, hub, changes, push_timeout)
        });
        let mut results = map_hubs(&pending_hubs, |hub| {
            has_stored_removals(cluster, hub, names) == Ok(true)
        })
        .into_iter();
        pending_hubs.retain(|_| results.next() != Some(true));
        if pending_hubs.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let pending_names = Vec::from_iter(pending_hubs.iter().map(|hub| hub.name.as_str()));
            let message = format!(
                "{} is not revoked yet, because {} has not stored its removal, and would count it as a copy of a push",
                names[0],
                pending_names.join(" or ")
            );
            return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(format!(
                "start or reconnect {}, free its disk, or remove it too; then run the same command again. If the key of {} has leaked, add `--revoke-now`",
                pending_names.join(" and "),
                names[0]
            )));
        }
        recipients.clone_from(&pending_hubs);
        push_timeout = (push_timeout * 2).min(PROBE_TIMEOUT);
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn has_stored_removals(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
    names: &[String],
) -> ApiResult<bool> {
    let client = connect_as_admin(cluster, hub)?;
    let status = client.get_status()?.node;
    if let Some(stored_names) = &status.stored_removals {
        return Ok(names.iter().all(|name| stored_names.contains(name)));
    }
    // 0.5.0 reports only what it has applied, which a working disk stores next.
    let membership = client.get_membership()?;
    Ok(status.state != NodeState::DiskFull
        && !status.is_stalled
        && names
            .iter()
            .all(|name| membership.get_removal(name) >= Some(Removal::Draining)))
}

/// Returns once all that each of `holders` may have shared only with the dead hub `name` is on another of `members`.
pub(super) fn wait_until_replicated(
    cluster: &ClusterDirectory,
    name: &str,
    holders: &[HubAddress],
    members: &[HubAddress],
    context: &CommandContext,
) -> ApiResult<()> {
    // A recovering replacement counts, since it serves only after the revocation.
    let has_every_batch = |peer: &PeerStatus| {
        peer.connected
            && peer.lag_batch_count == 0
            && members.iter().any(|hub| hub.name == peer.name)
    };
    let mut tracker = SoleCopyTracker::default();
    let mut is_replicated = |status: Status| {
        tracker.add_report(&status.name, &status.sole_copy_ranges)
            || status.peers.iter().any(has_every_batch)
    };
    let deadline = Instant::now() + context.get_timeout();
    let mut holders = holders.to_vec();
    loop {
        holders.retain(|hub| !fetch_status(cluster, hub).is_some_and(&mut is_replicated));
        let Some(holder) = holders.first() else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            let message = format!(
                "timed out while {} may hold the only copy of a push that it shared with {name}",
                holder.name
            );
            return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(CONTINUE_HINT));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns once stopping the removed `hub` leaves two copies of every acknowledged push. `force` gives up what
/// only `hub` holds, if it is down or cut off.
pub(super) fn wait_until_drained(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
    plan: &Plan,
    force: bool,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut tracker = SoleCopyTracker::default();
    let mut is_replicated = |member: &HubAddress| {
        fetch_status(cluster, member).is_some_and(|status| {
            // While the member has a connection to `hub`, it may count that as a holder.
            let is_disconnected =
                (status.peers.iter()).all(|peer| peer.name != hub.name || peer.state.is_none());
            let mut peers = status.peers.iter().filter(|peer| peer.name != hub.name);
            status.state == NodeState::Serving
                && (peers.any(|peer| peer.connected && peer.lag_batch_count == 0)
                    || (is_disconnected
                        && tracker.add_report(&status.name, &status.sole_copy_ranges)))
        })
    };
    let deadline = Instant::now() + context.get_timeout();
    // A replacement that waits for `hub` has acknowledged nothing.
    let mut unreplicated_members = plan.holders.clone();
    // It keeps its value while the hub does not answer.
    let mut has_last_copy = !force;
    loop {
        let status = fetch_status(cluster, hub);
        // A hub that has restarted on a full disk recovers for ever, so it never reports the end of its drain.
        let is_connected = status
            .iter()
            .filter(|status| status.state != NodeState::Recovering)
            .flat_map(|status| &status.peers)
            .any(|peer| peer.connected);
        if let Some(status) = &status {
            has_last_copy = !force && may_hold_last_copy(status, &plan.members);
        }
        match status {
            Some(status) if status.state == NodeState::Removed => return Ok(()),
            _ if is_connected || has_last_copy => {}
            // It is down or cut off, without a last copy. Each push that it confirmed is on a member too, so it is
            // enough that every member's log is on another.
            _ => unreplicated_members.retain(|member| !is_replicated(member)),
        }
        if unreplicated_members.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            if has_last_copy && !is_connected {
                let message = format!(
                    "{} reaches no peer, and may hold the only copy of an acknowledged push",
                    hub.name
                );
                return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(
                    "start or reconnect it, and run the same command again; to give up its data, add `--force`",
                ));
            }
            let message = format!(
                "timed out while {} is copying its data to two other hubs",
                hub.name
            );
            return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(CONTINUE_HINT));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
