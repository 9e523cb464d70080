//! The waits that keep every acknowledged push on two hubs when one is removed.

use std::time::Instant;

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_sync::{AdminChange, HubAddress, NodeState, PeerStatus, Status};

use super::cluster::CONTINUE_HINT;
use super::directory::ClusterDirectory;
use super::membership::{connect_as_admin, may_hold_last_copy, publish_changes};
use super::process::POLL_INTERVAL;
use super::sole_copies::SoleCopyTracker;

fn fetch_status(cluster: &ClusterDirectory, hub: &HubAddress) -> Option<Status> {
    let status = connect_as_admin(cluster, hub).and_then(|client| client.get_status());
    Some(status.ok()?.node)
}

/// Publishes `changes`, which remove the hub `name`, to `hubs` until either that hub or each of `holders` has applied
/// them. Two hubs that have both missed them would go on acknowledging pushes together.
pub(super) fn publish_removal(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    changes: &[AdminChange],
    name: &str,
    holders: &[HubAddress],
    context: &CommandContext,
) -> ApiResult<()> {
    let deadline = Instant::now() + context.get_timeout();
    loop {
        let pending_names = publish_changes(cluster, hubs, changes, context)?;
        let is_pending = |hub: &&HubAddress| pending_names.contains(&hub.name);
        let has_applied = hubs.iter().any(|hub| hub.name == name && !is_pending(&hub));
        let Some(holder) = holders.iter().find(is_pending).filter(|_| !has_applied) else {
            return Ok(());
        };
        if Instant::now() >= deadline {
            let message = format!(
                "{} has not applied the removal of {name}, and would count it as a copy of a push",
                holder.name
            );
            return Err(ApiError::new(ErrorCode::Timeout, message)
                .with_hint("start or reconnect it, and run the same command again"));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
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
    members: &[HubAddress],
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
    let mut unreplicated_members = members.to_vec();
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
            has_last_copy = !force && may_hold_last_copy(status, members);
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
