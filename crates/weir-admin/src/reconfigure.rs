//! `weir cluster add-hub`, `remove-hub` and `replace-hub`.
//!
//! All three are one operation with an optional addition and an optional removal. Every step is idempotent,
//! so after a timeout or a crash the same command continues.

use std::path::{Path, PathBuf};
use std::slice;
use std::time::{Duration, Instant};

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_sync::{AdminChange, HubAddress, NodeState, Removal};

use super::bootstrap::allocate_rebuild_epoch;
use super::cluster::{parse_hub, spawn_stopped_hubs, stop_hubs, wait_until_serving};
use super::consensus::{
    VoterRemoval, detect_unsafe_waiver, plan_voter_removal, wait_for_leader,
    wait_until_voter_removed,
};
use super::directory::{ClusterDirectory, check_file_name, is_present};
use super::drain::{publish_removal, wait_until_drained, wait_until_replicated};
use super::membership::{ClusterView, publish_changes};
use super::process::find_free_addresses;
use super::reconfiguration_plan::{Plan, Planner, make_removal};
use super::removal_lock::RemovalLock;
use super::revocations::{
    list_lost_hubs, list_missing_revocations, record_lost_hub, record_removed_hub,
};
use super::status::ClusterStatus;

/// How long a broken link must last to refuse a removal. After a partition, two hubs can dial each other at once, and
/// then close both connections and dial again.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Each poll costs every hub a TLS handshake.
const RECONNECT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A hub to add. Without an address it gets a free loopback port, and is started.
#[derive(Clone, Debug)]
pub struct NewHub {
    name: String,
    address: Option<String>,
}

/// Parses `NAME` or `NAME=HOST:PORT`.
pub(crate) fn parse_new_hub(text: &str) -> Result<NewHub, String> {
    if !text.contains('=') {
        return Ok(NewHub {
            name: text.to_owned(),
            address: None,
        });
    }
    parse_hub(text).map(|hub| NewHub {
        name: hub.name,
        address: Some(hub.address),
    })
}

/// One change to the list of hubs.
#[derive(Default)]
pub(crate) struct Reconfiguration {
    pub added: Option<NewHub>,
    pub removed_name: Option<String>,
    /// Whether to remove the hub although another one is down or recovering.
    pub force: bool,
    /// Whether to revoke the hub before the members have stored its removal. It needs `force`.
    pub revokes_at_once: bool,
}

/// The removal of the hub `name` by `plan`, which was made from `cluster` and `view`.
struct HubRemoval<'a> {
    name: &'a str,
    voter_removal: VoterRemoval,
    plan: &'a Plan,
    cluster: &'a ClusterDirectory,
    view: &'a ClusterView,
}

impl Reconfiguration {
    /// Applies the change to the cluster in `path`. Returns once a live removed hub has drained, and an added
    /// loopback hub serves.
    pub(crate) fn apply(&self, path: &Path, context: &CommandContext) -> ApiResult<ClusterStatus> {
        let mut cluster = ClusterDirectory::open_locked(path, context)?;
        let result = self
            .fetch_view(&cluster, context)
            .and_then(|view| self.check_listed_hubs(&cluster, &view).map(|()| view));
        let mut view = match result {
            Ok(view) => view,
            Err(error) => {
                return Err(match self.reissue_config(&cluster)? {
                    Some(path) => error.with_context(format!(
                        "wrote {}, but cannot check that its hub is a member",
                        path.display()
                    )),
                    None => error,
                });
            }
        };
        // A live hub is removed only after its replacement has caught up. A dead one must go at once, because
        // the replacement would wait for it (I9).
        // With `force`, so must one that is cut off from hubs that serve.
        let has_serving_hub = view
            .states
            .values()
            .any(|&state| state == NodeState::Serving);
        let is_live = |name: &String| {
            let state = view.states.get(name);
            state.is_some_and(|&state| {
                !(self.force && has_serving_hub && state == NodeState::Isolated)
            }) && view.membership.is_member(name)
        };
        if let Some(added) = self
            .added
            .as_ref()
            .filter(|_| !self.revokes_at_once && self.removed_name.as_ref().is_some_and(is_live))
        {
            let hub = self.resolve_added_hub(added, &cluster, &view)?;
            let addition = Self {
                added: Some(added.clone()),
                ..Self::default()
            };
            addition.apply_step(&mut cluster, &view, None, context)?;
            let hub = cluster.admin.client.find_hub(&hub.name)?;
            wait_until_serving(&cluster, slice::from_ref(hub), Vec::new(), context)?;
            view = self.fetch_view(&cluster, context)?;
        }
        // Two removals of live hubs could each count the other's hub as one that remains.
        let mut lock = None;
        if let (Some(name), false) = (&self.removed_name, self.force)
            && let Some(state) = view.states.get(name)
            // No other removal counts on such a hub, and its replacement must not wait for a leader.
            && !(self.added.is_some() && matches!(state, NodeState::DiskFull | NodeState::Recovering))
            && view.membership.is_member(name)
        {
            // A refusal needs no leader.
            self.make_plan(&cluster, &view)?;
            lock = Some(RemovalLock::acquire(
                cluster.admin.client.clone(),
                cluster.list_members(&view.membership),
                context,
            )?);
            view = self.fetch_view(&cluster, context)?;
        }
        self.apply_step(&mut cluster, &view, lock, context)?;
        let mut status = wait_for_leader(&cluster, context)?;
        // A hub may still list the removed one as a peer.
        status
            .hubs
            .retain(|hub| Some(&hub.name) != self.removed_name.as_ref());
        Ok(status)
    }

    /// Fetches the cluster's state, repeatedly for up to [`RECONNECT_TIMEOUT`] while a broken link refuses the change.
    fn fetch_view(
        &self,
        cluster: &ClusterDirectory,
        context: &CommandContext,
    ) -> ApiResult<ClusterView> {
        let deadline = Instant::now() + RECONNECT_TIMEOUT.min(context.get_timeout());
        loop {
            let view = ClusterView::fetch(cluster)?;
            let names = Vec::from_iter(view.states.keys().map(String::as_str));
            let is_refused = view.links.describe_missing_link(&names).is_some()
                && self
                    .make_plan(cluster, &view)
                    .is_err_and(|error| error.code == ErrorCode::Unavailable);
            if !is_refused || Instant::now() >= deadline {
                return Ok(view);
            }
            std::thread::sleep(RECONNECT_POLL_INTERVAL);
        }
    }

    /// Fails an addition if only recovering hubs answer, and they know nothing of another hub that `cluster` lists. An
    /// emptied hub knows only its configuration, which must not replace that list.
    fn check_listed_hubs(&self, cluster: &ClusterDirectory, view: &ClusterView) -> ApiResult<()> {
        let is_unknown = |hub: &HubAddress| {
            self.added
                .as_ref()
                .is_some_and(|added| added.name != hub.name)
                && !view.membership.is_member(&hub.name)
                && view.membership.get_removal(&hub.name).is_none()
        };
        if self.removed_name.is_none()
            && view
                .states
                .values()
                .all(|&state| state == NodeState::Recovering)
            && cluster.get_hubs().iter().any(is_unknown)
        {
            view.check_complete()?;
        }
        Ok(())
    }

    /// Writes the lost configuration of an added hub that `cluster` already lists, and returns its path. This needs no
    /// running hub, since none can start without one.
    fn reissue_config(&self, cluster: &ClusterDirectory) -> ApiResult<Option<PathBuf>> {
        let (Some(NewHub { name, address }), None) = (&self.added, &self.removed_name) else {
            return Ok(None);
        };
        let is_listed = cluster.get_hubs().iter().any(|hub| {
            hub.name == *name
                && address
                    .as_ref()
                    .is_none_or(|address| *address == hub.address)
        });
        let path = cluster.get_hub_config_path(name);
        if !is_listed || is_present(&path)? {
            return Ok(None);
        }
        cluster.write_hub_config(name, cluster.get_hubs())?;
        Ok(Some(path))
    }

    fn make_plan(&self, cluster: &ClusterDirectory, view: &ClusterView) -> ApiResult<Plan> {
        let added = self.added.as_ref();
        let added = added
            .map(|hub| self.resolve_added_hub(hub, cluster, view))
            .transpose()?;
        let planner = Planner {
            added: added.as_ref(),
            removed_name: self.removed_name.as_deref(),
            force: self.force,
            listed_hubs: cluster.get_hubs(),
            view,
        };
        if let Some(name) = planner.removed_name
            && planner.find_hub(name).is_none()
            && view.membership.get_removal(name) < Some(Removal::Draining)
        {
            view.check_complete()?;
            // A restore can have lost every record of a hub whose certificate is still valid.
            if !self.force && !matches!(cluster.load_hub_config(name), Ok(Some(_))) {
                let hint = "to revoke the certificate of a former hub, add `--force`";
                let result = cluster.admin.client.find_hub(name);
                result.map_err(|error| ApiError::from(error).with_hint(hint))?;
            }
        }
        planner.make_plan()
    }

    fn apply_step(
        &self,
        cluster: &mut ClusterDirectory,
        view: &ClusterView,
        lock: Option<RemovalLock>,
        context: &CommandContext,
    ) -> ApiResult<()> {
        let plan = self.make_plan(cluster, view)?;
        if let Some(hub) = &plan.dead_hub
            && cluster.prober.has_expired()
        {
            let message = format!("timed out while waiting for {} to answer", hub.name);
            return Err(ApiError::new(ErrorCode::Timeout, message)
                .with_hint("run the same command again, with a longer `--timeout`"));
        }
        let voter_removal = match &self.removed_name {
            Some(_) if self.revokes_at_once => VoterRemoval::Revoke,
            Some(name) if !view.states.contains_key(name) => {
                plan_voter_removal(cluster, &view.membership, name, self.force, context)?
            }
            _ => VoterRemoval::Commit,
        };
        let added_name = self.added.as_ref().map(|hub| &hub.name);
        let added = plan
            .members
            .iter()
            .find(|hub| Some(&hub.name) == added_name);
        if let Some(hub) = added.filter(|hub| !has_config(cluster, hub)) {
            cluster.write_hub_config(&hub.name, &plan.members)?;
        }
        stop_hubs(cluster, plan.dead_hub.as_slice())?;
        cluster.save_listed_hubs(plan.list_interim_hubs())?;
        // The new hub starts first, because it may be the second hub that the acknowledgement needs.
        let is_local = self.added.as_ref().is_some_and(|hub| hub.address.is_none());
        let local_hub = added.filter(|_| is_local).cloned();
        let spawned_hubs = spawn_stopped_hubs(cluster, local_hub.as_slice())?;
        if let Some(hub) = added.filter(|hub| !is_local && !view.states.contains_key(&hub.name)) {
            context.print_notice(&format!(
                "Copy {} to {}, and run `weir hub --config` on it",
                cluster.get_hub_config_path(&hub.name).display(),
                hub.address
            ));
        }
        match &self.removed_name {
            Some(name) => {
                let removal = HubRemoval {
                    name,
                    voter_removal,
                    plan: &plan,
                    cluster,
                    view,
                };
                self.remove_hub(&removal, lock, context)?
            }
            None => {
                publish_changes(cluster, &plan.members, &plan.changes, context)?;
                cluster.update_configs(&plan.members)?;
            }
        }
        stop_hubs(cluster, plan.draining_hub.as_slice())?;
        wait_until_serving(cluster, local_hub.as_slice(), spawned_hubs, context)?;
        cluster.save_listed_hubs([plan.other_draining_hubs, plan.members].concat())
    }

    /// Publishes the plan's changes, waits until nothing depends on the removed hub, and revokes it.
    fn remove_hub(
        &self,
        &HubRemoval {
            name,
            voter_removal,
            plan,
            cluster,
            view,
        }: &HubRemoval,
        lock: Option<RemovalLock>,
        context: &CommandContext,
    ) -> ApiResult<()> {
        let membership = &view.membership;
        let is_revoked = membership.get_removal(name) == Some(Removal::Revoked);
        let is_guarded = !self.revokes_at_once && !is_revoked;
        let mut names = vec![name.to_owned()];
        let mut changes = plan.changes.clone();
        if self.force {
            if plan.draining_hub.is_none() {
                record_lost_hub(cluster, name)?;
            }
            // The revocation of such a hub may have waited for this one, and a replacement waits for both.
            for lost_name in list_lost_hubs(cluster)? {
                if is_guarded
                    && lost_name != name
                    && membership.is_draining(&lost_name)
                    && !view.states.contains_key(&lost_name)
                {
                    changes.push(make_removal(&lost_name, Removal::Draining));
                    names.push(lost_name);
                }
            }
            changes.extend(list_missing_revocations(cluster, membership)?);
        }
        if is_guarded {
            publish_removal(cluster, plan, &changes, &names, context)?;
        }
        drop(lock);
        cluster.update_configs(&plan.members)?;
        match &plan.draining_hub {
            Some(hub) if !self.revokes_at_once => {
                wait_until_drained(cluster, hub, plan, self.force, context)?
            }
            // Until its revocation, backups and other removals count a dead hub as absent.
            None if !self.force && (membership.is_member(name) || membership.is_draining(name)) => {
                wait_until_replicated(cluster, name, &plan.live_peers, &plan.members, context)?
            }
            _ => {}
        }
        if voter_removal == VoterRemoval::Commit {
            wait_until_voter_removed(cluster, name, &plan.members, self.force, context)?;
        }
        // One push has both, so the voters never commit another entry at the position of a lost one.
        if self.force
            && !is_revoked
            && let Some(status) = detect_unsafe_waiver(cluster, &plan.members, &names, context)?
        {
            context.print_notice("Another voter may have lost data too, so the voters are rebuilt");
            let min_epoch = allocate_rebuild_epoch(cluster, membership, &status)?;
            changes.push(AdminChange::RebuildGroup { min_epoch });
        }
        changes.extend(
            names
                .iter()
                .map(|name| make_removal(name, Removal::Revoked)),
        );
        for name in &names {
            record_removed_hub(cluster, name)?;
        }
        publish_changes(cluster, &plan.members, &changes, context).map(drop)
    }

    fn resolve_added_hub(
        &self,
        hub: &NewHub,
        cluster: &ClusterDirectory,
        view: &ClusterView,
    ) -> ApiResult<HubAddress> {
        let name = &hub.name;
        check_file_name(name)?;
        check_config_is_replaceable(cluster, name)?;
        if view.membership.get_removal(name) >= Some(Removal::Draining)
            || self.removed_name.as_ref() == Some(name)
        {
            let message = format!(
                "the name {name} cannot be used again: the removed hub's certificate has it"
            );
            return Err(
                ApiError::new(ErrorCode::InvalidInput, message).with_hint("choose a new name")
            );
        }
        let members = cluster.list_members(&view.membership);
        let known_hub = members
            .iter()
            .chain(cluster.get_hubs())
            .find(|known| known.name == *name);
        let address = match (&hub.address, known_hub) {
            (Some(address), Some(known))
                if *address != known.address && view.membership.is_member(name) =>
            {
                return Err(ApiError::new(
                    ErrorCode::AlreadyExists,
                    format!("{name} is a member at {}", known.address),
                )
                .with_hint("to move it, run `weir cluster replace-hub` with a new name"));
            }
            (Some(address), _) | (None, Some(HubAddress { address, .. })) => address.clone(),
            (None, None) if members.iter().all(is_loopback) => find_free_addresses(1)?.remove(0),
            (None, None) => {
                return Err(ApiError::new(
                    ErrorCode::InvalidInput,
                    "the cluster is not on loopback",
                )
                .with_hint(format!("give the new hub's address: {name}=HOST:PORT")));
            }
        };
        Ok(HubAddress {
            name: name.clone(),
            address,
        })
    }
}

/// Fails if the configuration of the hub `name` would replace a file of another kind, such as a token's.
fn check_config_is_replaceable(cluster: &ClusterDirectory, name: &str) -> ApiResult<()> {
    match cluster.load_hub_config(name) {
        Err(error) if error.code == ErrorCode::InvalidConfig => {
            let path = cluster.get_hub_config_path(name);
            let message = format!(
                "{} exists, and is not a hub's configuration",
                path.display()
            );
            Err(ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("choose another name for the hub, or move that file"))
        }
        result => result.map(drop),
    }
}

/// Whether an earlier run of the command has written the configuration of `hub`.
fn has_config(cluster: &ClusterDirectory, hub: &HubAddress) -> bool {
    matches!(cluster.load_hub_config(&hub.name), Ok(Some(config)) if config.hubs.contains(hub))
}

fn is_loopback(hub: &HubAddress) -> bool {
    hub.address
        .parse::<std::net::SocketAddr>()
        .is_ok_and(|address| address.ip().is_loopback())
}
