//! Reading a running cluster's hubs and tokens, and publishing signed changes to them.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::select_ok;
use weir_console::context::CommandContext;
use weir_format::{Lane, Record};
use weir_lib::HubClient;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::provision::ADMIN_TOKEN_NAME;
use weir_node::{ClientConfig, IoContext, NodeError, WireClient};
use weir_sync::{AdminChange, AdminKey, HubAddress, Membership, NodeState, Removal, Status};

use super::directory::ClusterDirectory;
use super::links::Links;
use super::process::POLL_INTERVAL;
use super::status::{PROBE_TIMEOUT, map_hubs};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The cluster's hubs and tokens, as far as the hubs that answer know.
#[derive(Default)]
pub(crate) struct ClusterView {
    pub membership: Membership,
    /// The state of each hub that answered.
    pub states: BTreeMap<String, NodeState>,
    pub links: Links,
    /// The hubs that may hold changes which `membership` lacks: those that did not answer, or are recovering.
    absent_names: BTreeSet<String>,
    /// For each hub, how many of those that answered list it as a member.
    listing_counts: BTreeMap<String, usize>,
}

impl ClusterView {
    /// Merges what every hub knows, including hubs that another copy of the directory has added.
    pub(crate) fn fetch(cluster: &ClusterDirectory) -> ApiResult<Self> {
        let mut view = Self::default();
        let mut hubs = cluster.get_hubs().to_vec();
        let (mut asked_names, mut errors) = (Vec::new(), Vec::new());
        while !hubs.is_empty() {
            for (hub, result) in hubs
                .iter()
                .zip(map_hubs(&hubs, |hub| fetch_membership(cluster, hub)))
            {
                asked_names.push(hub.name.clone());
                match result {
                    Ok((membership, status)) => {
                        view.links.add_status(&status);
                        view.membership.merge(&membership);
                        for member in membership.list_hubs() {
                            *view.listing_counts.entry(member.name).or_default() += 1;
                        }
                        view.states.insert(hub.name.clone(), status.state);
                    }
                    Err(error) => errors.push(error),
                }
            }
            hubs = view.membership.list_hubs();
            hubs.retain(|hub| !asked_names.contains(&hub.name));
        }
        asked_names.retain(|name| {
            view.states
                .get(name)
                .is_none_or(|&state| state == NodeState::Recovering)
                && view.membership.get_removal(name) != Some(Removal::Revoked)
        });
        view.absent_names.extend(asked_names);
        match errors.first() {
            Some(error) if view.states.is_empty() => Err(ApiError::new(
                ErrorCode::Unavailable,
                format!("no hub answers: {error}"),
            )
            .with_hint("run `weir cluster status`, and start the hubs")),
            _ => Ok(view),
        }
    }

    /// Whether each hub that answered lists the hub `name` as a member.
    pub(crate) fn is_member_everywhere(&self, name: &str) -> bool {
        self.listing_counts.get(name) == Some(&self.states.len())
    }

    /// Fails, retryably, unless `membership` has every acknowledged change. Two hubs hold each, so one may be absent.
    pub(crate) fn check_complete(&self) -> ApiResult<()> {
        if self.absent_names.len() < 2 {
            return Ok(());
        }
        let is_recovering = self
            .states
            .values()
            .all(|&state| state == NodeState::Recovering);
        let code = if is_recovering {
            ErrorCode::Recovering
        } else {
            ErrorCode::Unavailable
        };
        let names = Vec::from_iter(self.absent_names.iter().map(String::as_str)).join(", ");
        let message = format!(
            "the hubs {names} are down or recovering, and may hold changes that the others lack"
        );
        Err(ApiError::new(code, message).with_hint(
            "run `weir cluster status`; start those hubs or remove them, then run the same command again",
        ))
    }

    /// Returns the cluster's hubs and tokens with every acknowledged change, or fails retryably.
    pub(crate) fn fetch_complete(cluster: &ClusterDirectory) -> ApiResult<Membership> {
        let view = Self::fetch(cluster)?;
        view.check_complete().map(|()| view.membership)
    }
}

/// Connects to the HTTP API of `hub` with the administrator's token.
pub(crate) fn connect_as_admin(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
) -> ApiResult<HubClient> {
    cluster.prober.connect_to_hub(&cluster.admin.client, hub)
}

fn fetch_membership(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
) -> ApiResult<(Membership, Status)> {
    let client = connect_as_admin(cluster, hub)?;
    let status = client.get_status()?.node;
    Ok((client.get_membership()?, status))
}

/// Signs `changes` and returns once two of `hubs` hold them durably and every one that answers has applied
/// them. Returns the names of the others, which apply them when they catch up.
///
/// Every hub gets them directly: one that is recovering may be waiting for exactly these changes.
pub(crate) fn publish_changes(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    changes: &[AdminChange],
    context: &CommandContext,
) -> ApiResult<Vec<String>> {
    let records = sign_changes(cluster, changes)?;
    let push = async |client: &mut WireClient| client.push(&records, false).await;
    call_any_hub(&cluster.admin.client, hubs, context.get_timeout(), push).map_err(|error| {
        match error {
            NodeError::Timeout { .. } => ApiError::new(
                ErrorCode::OutcomeUnknown,
                "two hubs did not acknowledge the change in time",
            )
            .with_hint(
                "run `weir cluster status`; once two hubs serve, run the same command again",
            ),
            error => error.into(),
        }
    })?;
    Ok(list_hubs_without_changes(cluster, hubs, changes))
}

/// Waits briefly until each of `hubs` has applied `changes`. Returns the names of the others.
pub(super) fn list_hubs_without_changes(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    changes: &[AdminChange],
) -> Vec<String> {
    list_pending_hubs(cluster, hubs, |client| {
        Ok(has_changes(&client.get_membership()?, changes))
    })
}

/// Whether `membership` includes `changes`. Only `min_epoch` shows a rebuild, since 0.6.0 reports nothing else of it.
fn has_changes(membership: &Membership, changes: &[AdminChange]) -> bool {
    let mut changes = changes.to_vec();
    changes.retain(|change| match *change {
        AdminChange::RebuildGroup { min_epoch }
        | AdminChange::RebuildAfterRemoval { min_epoch } => min_epoch > membership.get_min_epoch(),
        _ => true,
    });
    apply_changes(membership, &changes) == *membership
}

/// Returns the names of the removed hubs that answer in a state other than `draining` or `removed`. No change reaches them.
pub(super) fn list_running_removed_hubs(
    cluster: &ClusterDirectory,
    membership: &Membership,
) -> Vec<String> {
    // The members' configurations drop a removed hub's address, and its own keeps it.
    let hubs = Vec::from_iter(membership.list_removed_hubs().map(|hub| {
        let config = cluster.load_hub_config(&hub.name).ok().flatten();
        let mut known_hubs = config.into_iter().flat_map(|config| config.hubs);
        (known_hubs.find(|known| known.name == hub.name)).unwrap_or(hub)
    }));
    // Their keys may have leaked, so they get no token.
    let config = ClientConfig {
        token: String::new(),
        ..cluster.admin.client.clone()
    };
    let results = map_hubs(&hubs, |hub| {
        let client = cluster.prober.connect_to_hub(&config, hub).ok()?;
        let error = client.check_health().err();
        let state = error.and_then(|mut error| error.details.remove("state"));
        let state = state.and_then(|state| serde_json::from_value(state).ok());
        (!matches!(state, Some(NodeState::Draining | NodeState::Removed))).then(|| hub.name.clone())
    });
    results.into_iter().flatten().collect()
}

fn sign_changes(cluster: &ClusterDirectory, changes: &[AdminChange]) -> ApiResult<Vec<Record>> {
    let key = AdminKey::from_seed(&cluster.admin.admin_private_key);
    let records = changes
        .iter()
        .map(|change| key.sign_change(change))
        .collect::<Result<Vec<_>, _>>()?;
    Ok(records)
}

/// Whether `hub` acknowledges `changes` as durable on its own disk. It applies them before its flush ends.
pub(super) fn has_stored_changes(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
    changes: &[AdminChange],
) -> bool {
    offer_changes(cluster, hub, changes, FLUSH_TIMEOUT)
        .is_some_and(|names| names.contains(&hub.name))
}

/// Pushes `changes` to `hub`. Returns the two hubs that have acknowledged them, if that takes less than `timeout`.
pub(super) fn offer_changes(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
    changes: &[AdminChange],
    timeout: Duration,
) -> Option<[String; 2]> {
    let records = sign_changes(cluster, changes).ok()?;
    let push = async |client: &mut WireClient| client.push(&records, false).await;
    call_any_hub(
        &cluster.admin.client,
        std::slice::from_ref(hub),
        cluster.prober.limit_timeout(timeout),
        push,
    )
    .ok()
}

/// Waits briefly until `is_applied` holds on each of `hubs`. Returns the names of the others.
pub(super) fn list_pending_hubs(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    is_applied: impl Fn(&HubClient) -> ApiResult<bool> + Sync,
) -> Vec<String> {
    let wait_until_applied = |hub: &HubAddress| -> ApiResult<bool> {
        let client = connect_as_admin(cluster, hub)?;
        let deadline = Instant::now() + cluster.prober.limit_timeout(PROBE_TIMEOUT);
        while Instant::now() < deadline {
            if is_applied(&client)? {
                return Ok(true);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(false)
    };
    let results = hubs.iter().zip(map_hubs(hubs, wait_until_applied));
    results
        .filter(|(_, is_applied)| *is_applied != Ok(true))
        .map(|(hub, _)| hub.name.clone())
        .collect()
}

/// Whether the hub with `status` may hold an acknowledged push that no other of `members` has. If it has missed a
/// removal, its count takes the removed hub for a holder.
pub(super) fn may_hold_last_copy(status: &Status, members: &[HubAddress]) -> bool {
    let mut peers = status.peers.iter();
    status.last_copy_batch_count > 0
        || peers.any(|peer| members.iter().all(|member| member.name != peer.name))
}

/// Returns `membership` as it is after `changes`.
pub(crate) fn apply_changes(membership: &Membership, changes: &[AdminChange]) -> Membership {
    let mut membership = membership.clone();
    for change in changes {
        membership.apply_change(change.clone());
    }
    membership
}

/// Runs `call` on a connection to each of `hubs`, with retries. Returns at the first success, when every hub has refused
/// permanently, or after `timeout`.
pub(super) fn call_any_hub<T>(
    config: &ClientConfig,
    hubs: &[HubAddress],
    timeout: Duration,
    call: impl AsyncFn(&mut WireClient) -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    call_hubs_until(config, hubs, timeout, call, std::future::pending())
}

/// As [`call_any_hub`] with only `hub`, but returns `None` once that hub has failed to accept two connections in a row.
pub(super) fn call_hub_while_reachable<T>(
    config: &ClientConfig,
    hub: &HubAddress,
    timeout: Duration,
    call: impl AsyncFn(&mut WireClient) -> Result<T, NodeError>,
) -> Result<Option<T>, NodeError> {
    let failure = async {
        let mut failure_count = 0;
        while failure_count < 2 {
            tokio::time::sleep(PROBE_TIMEOUT / 2).await;
            let connection = WireClient::connect(config, hub, ADMIN_TOKEN_NAME, Lane::Small);
            failure_count = match tokio::time::timeout(PROBE_TIMEOUT, connection).await {
                Ok(Ok(_)) => 0,
                _ => failure_count + 1,
            };
        }
        None
    };
    let call = async |client: &mut WireClient| call(client).await.map(Some);
    call_hubs_until(config, std::slice::from_ref(hub), timeout, call, failure)
}

/// Runs [`call_any_hub`], but returns the value of `fallback` if that is ready first.
fn call_hubs_until<T>(
    config: &ClientConfig,
    hubs: &[HubAddress],
    timeout: Duration,
    call: impl AsyncFn(&mut WireClient) -> Result<T, NodeError>,
    fallback: impl Future<Output = T>,
) -> Result<T, NodeError> {
    let last_failure = Cell::new(None);
    let call_hub = async |hub| loop {
        let attempt = async {
            let (mut client, _) =
                WireClient::connect(config, hub, ADMIN_TOKEN_NAME, Lane::Small).await?;
            call(&mut client).await
        };
        match attempt.await {
            Ok(value) => return Ok(value),
            Err(NodeError::Refused(error)) if !error.code.is_retryable() => {
                return Err(NodeError::Refused(error));
            }
            Err(error) => last_failure.set(Some(error.to_string())),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    };
    let calls = async {
        tokio::select! {
            result = select_ok(hubs.iter().map(|hub| Box::pin(call_hub(hub)))) => result.map(|(value, _)| value),
            value = fallback => Ok(value),
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .with_operation(|| "start a runtime".into())?;
    let result = runtime.block_on(async { tokio::time::timeout(timeout, calls).await });
    runtime.shutdown_background();
    let detail = last_failure.take();
    result.map_err(|_| NodeError::Timeout { timeout, detail })?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_counts_as_applied_on_a_hub_that_omits_first_min_epoch() {
        let rebuild = |min_epoch| [AdminChange::RebuildGroup { min_epoch }];
        let mut value =
            serde_json::to_value(apply_changes(&Membership::default(), &rebuild(7))).unwrap();
        value
            .as_object_mut()
            .unwrap()
            .remove("first_min_epoch")
            .unwrap();
        let membership: Membership = serde_json::from_value(value).unwrap();
        assert_ne!(apply_changes(&membership, &rebuild(7)), membership);
        assert!(has_changes(&membership, &rebuild(7)));
        assert!(!has_changes(&membership, &rebuild(8)));
    }
}
