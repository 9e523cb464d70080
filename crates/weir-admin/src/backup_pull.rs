//! Pulling everything that the hubs have acknowledged into a backup.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use weir_console::context::CommandContext;
use weir_format::{Id, Kind, Pusher, Reference, VersionVector};
use weir_lib::progress::{Progress, ProgressDeadline};
use weir_lib::secrets::{IGNORE_FILE, exclude_from_commits};
use weir_lib::{ApiError, ApiResult, ErrorCode, HubClient};
use weir_node::{ClientConfig, Connectivity, LEAF_CONFIG_FILE, LeafHandle, NodeError, WireClient};
use weir_protocol::BranchState;
use weir_store::{Store, StoreError, StoreStatus};
use weir_sync::{
    AdminChange, HubAddress, NodeState, PeerStatus, Request, Status, list_shown_records,
    list_stored_tags, load_membership, read_hidden_tags_record,
};

use super::backup_epoch::{Baseline, get_hub_epoch};
use super::directory::is_present;
use super::membership::{call_hub_while_reachable, may_hold_last_copy};
use super::process::POLL_INTERVAL;
use super::status::{PROBE_TIMEOUT, map_hubs};
use super::store_copy::list_files;

pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// How often an update pulls from every hub, while each round brings a new tag ahead of its commit.
const MAX_ROUND_COUNT: usize = 10;
const MAX_ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A backup that no leaf has open.
pub(super) struct UpdatedBackup {
    pub status: StoreStatus,
    pub epoch: u64,
    /// The hubs that answered a pull.
    pub hub_names: Vec<String>,
    /// Why the tags could not be read. New ones are then still hidden.
    pub tag_damage: Option<StoreError>,
}

/// Repeats `attempt` a few times while it fails as unavailable, since a hub may have been silent only briefly.
pub(super) fn retry_while_unavailable<T>(
    context: &CommandContext,
    attempt: impl Fn() -> ApiResult<T>,
) -> ApiResult<T> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match attempt() {
            Err(error)
                if error.code == ErrorCode::Unavailable
                    && context.get_timeout() > RETRY_DELAY + 2 * PROBE_TIMEOUT =>
            {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
    attempt()
}

/// Pulls every push that is acknowledged now, and the commit of every tag that comes with them.
pub(super) fn update_backup(
    directory: &Path,
    config: &ClientConfig,
    context: &CommandContext,
) -> ApiResult<UpdatedBackup> {
    let baseline = match open_backup(directory, config)? {
        Some(leaf) => Baseline::update(directory, leaf.store())?,
        None => Baseline::default(),
    };
    let mut earlier_targets = BTreeSet::new();
    for _ in 0..MAX_ROUND_COUNT {
        let (hub_names, known_hubs) =
            pull_from_serving_hubs(directory, config, &baseline, context)?;
        // A read-only store could not discard an index that these reads find damaged.
        let leaf = LeafHandle::open(directory, Connectivity::Offline, Some(&config.token))?;
        let round_result = check_absent_hubs(leaf.store(), config, &known_hubs, &hub_names);
        let (targets, tag_damage) = match list_absent_tag_targets(leaf.store()) {
            Err(error @ StoreError::Damaged(_)) => (BTreeSet::new(), Some(error)),
            result => (result?, None),
        };
        // A commit that is absent after a whole round is absent on the hubs too.
        let has_targets =
            targets.is_empty() || (round_result.is_ok() && targets.is_subset(&earlier_targets));
        if has_targets && tag_damage.is_none() && read_hidden_tags_record(leaf.store())?.is_some() {
            leaf.begin_request(Request::ShowHiddenTags)
                .wait(context.get_timeout())?;
        }
        let epoch = Baseline::update(directory, leaf.store())?.epoch;
        // An update by an earlier release may have stored a later epoch.
        for record in list_shown_records(leaf.store())? {
            baseline.check_epoch(record.position.epoch)?;
        }
        drop(leaf);
        round_result?;
        if has_targets {
            let leaf = LeafHandle::open_read_only(directory, Some(&config.token))?;
            let status = leaf.store().get_status();
            return Ok(UpdatedBackup {
                status,
                epoch,
                hub_names,
                tag_damage,
            });
        }
        earlier_targets = targets;
    }
    let message = format!("each of {MAX_ROUND_COUNT} pulls brought a new tag without its commit");
    Err(ApiError::new(ErrorCode::Unavailable, message).with_hint("run the same command again"))
}

/// Opens the backup in `directory`, unless it is new.
pub(super) fn open_backup(
    directory: &Path,
    config: &ClientConfig,
) -> ApiResult<Option<LeafHandle>> {
    if !is_present(&directory.join(LEAF_CONFIG_FILE))? {
        return Ok(None);
    }
    Ok(Some(LeafHandle::open(
        directory,
        Connectivity::Offline,
        Some(&config.token),
    )?))
}

/// An acknowledged push is on two hubs, which need not include any given one, so this pulls from each, including
/// those that `config` does not list. Returns the names of the hubs that answered, and all hubs that it asked.
fn pull_from_serving_hubs(
    directory: &Path,
    config: &ClientConfig,
    baseline: &Baseline,
    context: &CommandContext,
) -> ApiResult<(Vec<String>, Vec<HubAddress>)> {
    let mut pending_hubs = find_serving_hubs(config, &config.hubs)?;
    let mut asked_hubs = config.hubs.clone();
    let vector = &baseline.vector;
    let (mut pulled_names, mut refused_name) = (Vec::new(), None);
    let (mut serving_count, mut has_pulled) = (0, false);
    // The hubs that lack batches of the backup come last, when `merged_vector` has those of every hub.
    let (mut incomplete_hubs, mut merged_vector) = (Vec::new(), VersionVector::default());
    while !pending_hubs.is_empty() || !incomplete_hubs.is_empty() {
        let is_incomplete = pending_hubs.is_empty();
        let status = if is_incomplete {
            incomplete_hubs.remove(0)
        } else {
            pending_hubs.remove(0)
        };
        baseline.check_epoch(get_hub_epoch(&status))?;
        let Status { name, peers, .. } = status.clone();
        serving_count += usize::from(!is_incomplete);
        let leaf_config = ClientConfig {
            token: String::new(),
            preferred_hub: Some(name.clone()),
            hubs: asked_hubs.clone(),
            ..config.clone()
        };
        LeafHandle::create(directory, &leaf_config)?;
        exclude_backup_from_commits(directory)?;
        let hub = leaf_config.find_hub(&name)?;
        let timeout = context.get_timeout();
        // It is `None` if the hub has failed since it reported its status.
        let can_pull = if !wait_until_shown(config, hub, &status, timeout) {
            None
        } else if is_incomplete {
            if merged_vector.includes(vector)
                || are_missing_batches_client_pushes(directory, config, &merged_vector, vector)?
            {
                call_hub_while_reachable(config, hub, timeout, async |client| {
                    preserves_records(client, &status, baseline).await
                })?
            } else {
                Some(false)
            }
        } else {
            call_hub_while_reachable(config, hub, timeout, async |client| {
                client.fetch_vector().await
            })?
            .map(|hub_vector| {
                merged_vector.merge(&hub_vector);
                hub_vector.includes(vector)
            })
        };
        let mut new_hubs = Vec::new();
        if can_pull.is_none() {
            serving_count -= 1;
        } else if can_pull == Some(true) {
            has_pulled = true;
            let connectivity = Connectivity::Backup {
                epoch: baseline.epoch,
            };
            let leaf = LeafHandle::open(directory, connectivity, Some(&config.token))?;
            pull_while_progressing(&leaf, context)?;
            // The leaf fails over by itself, and may be returning to the preferred hub as its pull ends.
            let hub = leaf.get_status()?.hub;
            pull_while_progressing(&leaf, context)?;
            if hub == leaf.get_status()?.hub {
                pulled_names.extend(hub.filter(|name| !pulled_names.contains(name)));
            }
            leaf.begin_request(Request::Flush)
                .wait(context.get_timeout())?;
            new_hubs = leaf.get_config().hubs;
        } else if is_incomplete {
            refused_name = Some(name);
        } else {
            incomplete_hubs.push(status);
        }

        for PeerStatus { name, address, .. } in peers {
            if !address.is_empty() && new_hubs.iter().all(|hub| hub.name != name) {
                new_hubs.push(HubAddress { name, address });
            }
        }
        new_hubs.retain(|hub| asked_hubs.iter().all(|asked| asked.name != hub.name));
        pending_hubs.extend(find_serving_hubs(config, &new_hubs).unwrap_or_default());
        // A new hub may have the address of a removed one.
        asked_hubs.retain(|asked| new_hubs.iter().all(|hub| hub.address != asked.address));
        asked_hubs.extend(new_hubs);
    }
    if let Some(name) = refused_name.filter(|_| !has_pulled) {
        let message = format!(
            "{name} and its peers lack data that this backup holds, and an update could replace its tips"
        );
        if serving_count < asked_hubs.len() {
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(
                "a hub that does not serve may have that data: start it, and run the same command again",
            ));
        }
        return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(
            "if the hubs have lost landings, stop and empty every hub, and restore this backup; to keep them as they are, use a new directory, or run `weir cluster rebuild --force` and accept its epoch",
        ));
    }
    Ok((pulled_names, asked_hubs))
}

/// Waits until `hub` shows the branch records that it had only stored in `status`. They may have been acknowledged, and a
/// pull brings only shown ones. Returns `false` if the hub stops serving, stalls or needs longer than `timeout`.
fn wait_until_shown(
    config: &ClientConfig,
    hub: &HubAddress,
    status: &Status,
    timeout: Duration,
) -> bool {
    let list_unshown = |status: &Status| {
        let group = status.consensus.as_ref();
        group
            .map(|group| group.unshown_records.clone())
            .unwrap_or_default()
    };
    let mut awaited_records = list_unshown(status);
    let deadline = Instant::now() + timeout;
    while !awaited_records.is_empty() {
        std::thread::sleep(POLL_INTERVAL);
        let Ok(statuses) = find_serving_hubs(config, std::slice::from_ref(hub)) else {
            return false;
        };
        if statuses[0].is_stalled || Instant::now() >= deadline {
            return false;
        }
        let unshown_records = list_unshown(&statuses[0]);
        awaited_records.retain(|name, awaited| {
            unshown_records
                .get(name)
                .is_some_and(|record| record.shown < awaited.stored)
        });
    }
    true
}

/// Whether each batch of the backup's `vector` that `hub_vector` lacks is a client's push. Each entry of the tip log has
/// a batch of the leader, so such hubs have lost no entry.
fn are_missing_batches_client_pushes(
    directory: &Path,
    config: &ClientConfig,
    hub_vector: &VersionVector,
    vector: &VersionVector,
) -> ApiResult<bool> {
    let leaf = LeafHandle::open(directory, Connectivity::Offline, Some(&config.token))?;
    for (origin, last_sequence) in vector.iter() {
        for sequence in hub_vector.get(origin) + 1..=last_sequence {
            let batch = match leaf.store().read_batch(origin, sequence) {
                Err(StoreError::Damaged(_) | StoreError::UnreadableBatch { .. }) => None,
                result => result?,
            };
            let records = batch.as_ref().and_then(|batch| batch.parse_records().ok());
            if records
                .iter()
                .flatten()
                .any(|record| record.kind == Kind::Admin)
            {
                return Ok(false);
            }
            let pushed_by = batch.and_then(|batch| batch.pushed_by).unwrap_or_default();
            // A landing has no time, and neither has any batch of 0.4.0, whose entries may have no batch.
            let pusher = Pusher::parse(&pushed_by);
            if pusher.unix_time == 0 || pusher.token_name.is_empty() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Whether the hub of `client` and `status` is in the epoch of `baseline`, and has the tip or page of each record or is too far
/// behind to replace it. In a partition, this tells a hub that only lacks pushes from one that was rolled back.
async fn preserves_records(
    client: &mut WireClient,
    status: &Status,
    baseline: &Baseline,
) -> Result<bool, NodeError> {
    let group = status.consensus.clone().unwrap_or_default();
    if get_hub_epoch(status) != baseline.epoch {
        return Ok(false);
    }
    let stored_index = match group.newest_record.last() {
        Some(&(epoch, index)) if epoch == baseline.epoch => index,
        _ => 0,
    };
    for record in &baseline.records {
        let reference = match record.state {
            BranchState::Tip(id) => Reference::manifest(id),
            BranchState::Ledger(head) => Reference::ledger_page(head.id),
            BranchState::Unprotected | BranchState::AwaitingFirstTip => continue,
        };
        // With a leader, the hub could pass the record's index during the pull.
        let is_behind =
            group.leader.is_none() && stored_index.max(group.commit_index) < record.position.index;
        if !is_behind && !client.has_artifact(reference).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Fails if two of `known_hubs`, without those that `store` has as removed, are not among `pulled_names`, or
/// one that is not serving and may have shared a push only with a removed hub.
fn check_absent_hubs(
    store: &Store,
    config: &ClientConfig,
    known_hubs: &[HubAddress],
    pulled_names: &[String],
) -> ApiResult<()> {
    let membership = load_membership(store, known_hubs);
    let mut names: Vec<_> = membership.list_peers().map(|hub| hub.name).collect();
    names.retain(|name| !pulled_names.contains(name));
    let peers = Vec::from_iter(membership.list_peers());
    // A restarted hub overestimates its last copies, which only a removal can cause.
    let has_removal = membership
        .list_hub_changes()
        .iter()
        .any(|change| matches!(change, AdminChange::RemoveHub { .. }));
    let is_withholding = |status: &Status| match status.state {
        NodeState::Isolated | NodeState::Draining => true,
        NodeState::Recovering | NodeState::DiskFull => has_removal,
        _ => false,
    };
    if let [name] = &names[..]
        && let Some(hub) = known_hubs.iter().find(|hub| hub.name == *name)
        && let Ok(client) = HubClient::connect_to_address(config, hub.clone(), PROBE_TIMEOUT)
        && let Ok(status) = client.get_status()
        && is_withholding(&status.node)
        && may_hold_last_copy(&status.node, &peers)
        && !status
            .node
            .vector
            .is_some_and(|vector| store.get_vector().includes(&vector.into_iter().collect()))
    {
        let message = format!("{name} does not serve, and may hold the only copy of a push");
        return Err(ApiError::new(ErrorCode::Unavailable, message)
            .with_hint("reconnect it to its peers, then run the same command again"));
    }
    if names.len() < 2 {
        return Ok(());
    }
    let message = format!(
        "the hubs {} do not serve, and may hold the only copies of a push",
        names.join(", ")
    );
    Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(
        "run `weir cluster status`; start those hubs or remove them, then run the same command again",
    ))
}

/// A page of tags does not reference their commits, so it can arrive first.
fn list_absent_tag_targets(store: &Store) -> Result<BTreeSet<Id>, StoreError> {
    let mut targets = BTreeSet::new();
    for tag in list_stored_tags(store)? {
        if !store.is_visible(tag.target)? {
            targets.insert(tag.target);
        }
    }
    Ok(targets)
}

/// Makes a working tree around `directory` ignore it, unless the backup has ignore rules already.
fn exclude_backup_from_commits(directory: &Path) -> ApiResult<()> {
    match list_files(directory)?.get(IGNORE_FILE) {
        // An interrupted attempt may have left an empty file.
        None | Some((0, _)) => exclude_from_commits(directory),
        Some(_) => Ok(()),
    }
}

/// Returns the status of each of `hubs` that serves. Fails if none does.
pub(super) fn find_serving_hubs(
    config: &ClientConfig,
    hubs: &[HubAddress],
) -> ApiResult<Vec<Status>> {
    let results = map_hubs(hubs, |hub| {
        HubClient::connect_to_address(config, hub.clone(), PROBE_TIMEOUT)?.get_status()
    });
    let serving = results
        .iter()
        .flatten()
        .filter(|status| status.node.state == NodeState::Serving);
    let statuses: Vec<_> = serving.map(|status| status.node.clone()).collect();
    if statuses.is_empty() {
        let error = results.into_iter().find_map(Result::err);
        return Err(
            error.unwrap_or_else(|| ApiError::new(ErrorCode::Unavailable, "no hub is serving"))
        );
    }
    Ok(statuses)
}

/// The default timeout bounds a stall, and an explicit one the whole command.
pub(super) fn pull_while_progressing(leaf: &LeafHandle, context: &CommandContext) -> ApiResult<()> {
    let progress = Progress::start(context, "Copying megabytes");
    let mut request = leaf.begin_request(Request::Pull);
    let mut log_bytes = 0;
    let mut deadline = ProgressDeadline::start(context.get_timeout(), context);
    loop {
        let detail = match request.wait(PROGRESS_INTERVAL) {
            Err(NodeError::Timeout { detail, .. }) => detail,
            result => return Ok(result.map(drop)?),
        };
        if std::mem::replace(&mut log_bytes, leaf.store().get_status().log_bytes) != log_bytes {
            deadline.record_progress();
        }
        deadline.record_frame_progress(leaf);
        progress.update(log_bytes / 1_000_000, 0);
        if deadline.get_remaining_time().is_zero() {
            let cause = detail
                .map(|detail| format!(": {detail}"))
                .unwrap_or_default();
            return Err(
                ApiError::new(ErrorCode::Timeout, format!("the backup timed out{cause}"))
                    .with_hint("run the same command again; it continues where it stopped"),
            );
        }
    }
}
