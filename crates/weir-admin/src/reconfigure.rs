//! `weir cluster add-hub`, `remove-hub` and `replace-hub`.
//!
//! All three are one operation with an optional addition and an optional removal. Every step is idempotent,
//! so after a timeout or a crash the same command continues.

use std::path::{Path, PathBuf};
use std::slice;

use weir_console::context::CommandContext;
use weir_format::limits::MIN_HUB_COUNT;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::validate_hubs;
use weir_sync::{AdminChange, HubAddress, NodeState, Removal};

use super::cluster::{parse_hub, spawn_stopped_hubs, stop_hubs, wait_until_serving};
use super::consensus::{
    VoterRemoval, plan_voter_removal, wait_for_leader, wait_until_voter_removed,
};
use super::directory::{ClusterDirectory, check_file_name, is_present};
use super::drain::{publish_removal, wait_until_drained, wait_until_replicated};
use super::membership::{ClusterView, apply_changes, publish_changes};
use super::process::find_free_addresses;
use super::removal_lock::RemovalLock;
use super::status::ClusterStatus;

/// Above generation 0, which is that of a configuration file.
const ADDED_GENERATION: u64 = 1;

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
}

impl Reconfiguration {
    /// Applies the change to the cluster in `path`. Returns once a live removed hub has drained, and an added
    /// loopback hub serves.
    pub(crate) fn apply(&self, path: &Path, context: &CommandContext) -> ApiResult<ClusterStatus> {
        let mut cluster = ClusterDirectory::open_locked(path, context)?;
        let result = ClusterView::fetch(&cluster)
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
        let is_live =
            |name: &String| view.states.contains_key(name) && view.membership.is_member(name);
        if let Some(added) = self
            .added
            .as_ref()
            .filter(|_| self.removed_name.as_ref().is_some_and(is_live))
        {
            let hub = self.resolve_added_hub(added, &cluster, &view)?;
            let addition = Self {
                added: Some(added.clone()),
                ..Self::default()
            };
            addition.apply_step(&mut cluster, &view, None, context)?;
            let hub = cluster.admin.client.find_hub(&hub.name)?;
            wait_until_serving(&cluster, slice::from_ref(hub), Vec::new(), context)?;
            view = ClusterView::fetch(&cluster)?;
        }
        // Two removals of live hubs could each count the other's hub as one that remains.
        let mut lock = None;
        if let (Some(name), false) = (&self.removed_name, self.force)
            && let Some(state) = view.states.get(name)
            // No other removal counts on such a hub, and its replacement must not wait for a leader.
            && !(self.added.is_some() && matches!(state, NodeState::DiskFull | NodeState::Recovering))
            && view.membership.is_member(name)
        {
            let members = cluster.list_members(&view.membership);
            let remaining_hubs =
                Vec::from_iter(members.iter().filter(|hub| hub.name != *name).cloned());
            // A refusal needs no leader.
            self.check_removal(name, &cluster, &view, &remaining_hubs)?;
            lock = Some(RemovalLock::acquire(
                cluster.admin.client.clone(),
                members,
                context,
            )?);
            view = ClusterView::fetch(&cluster)?;
        }
        self.apply_step(&mut cluster, &view, lock, context)?;
        let mut status = wait_for_leader(&cluster, context)?;
        // A hub may still list the removed one as a peer.
        status
            .hubs
            .retain(|hub| Some(&hub.name) != self.removed_name.as_ref());
        Ok(status)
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

    fn apply_step(
        &self,
        cluster: &mut ClusterDirectory,
        view: &ClusterView,
        lock: Option<RemovalLock>,
        context: &CommandContext,
    ) -> ApiResult<()> {
        let added = self
            .added
            .as_ref()
            .map(|hub| self.resolve_added_hub(hub, cluster, view))
            .transpose()?;
        let mut changes = Vec::new();
        changes.extend(added.clone().map(|hub| AdminChange::AddHub {
            hub,
            generation: ADDED_GENERATION,
        }));
        // The name is never used again, because the old certificate still has it.
        let make_removal = |removal| {
            self.removed_name
                .clone()
                .map(|name| AdminChange::RemoveHub { name, removal })
        };
        let is_live = self
            .removed_name
            .as_ref()
            .is_some_and(|name| view.states.contains_key(name));
        changes.extend(make_removal(Removal::Draining));
        let mut members = cluster.list_members(&apply_changes(&view.membership, &changes));
        // A restore brings back replaced hubs, whose addresses this directory has given to others. No file can list both.
        let mut known_members = cluster.get_hubs().to_vec();
        known_members.retain(|hub| members.contains(hub));
        members.retain(|hub| {
            Some(hub) == added.as_ref()
                || known_members
                    .iter()
                    .all(|known| known == hub || known.address != hub.address)
        });
        let removed = self
            .removed_name
            .as_ref()
            .map(|name| self.check_removal(name, cluster, view, &members));
        let removed = removed.transpose()?.flatten();
        let draining = removed.clone().filter(|_| is_live);
        let mut voter_removal = VoterRemoval::Commit;
        if let (Some(name), false) = (&self.removed_name, is_live) {
            voter_removal =
                plan_voter_removal(cluster, &view.membership, name, self.force, context)?;
        }
        if voter_removal != VoterRemoval::Commit {
            changes.extend(make_removal(Removal::Revoked));
        }
        // A draining hub stays listed, so that `cluster status` shows it and a repeated command finds it.
        let listed_hubs: Vec<_> = draining.iter().chain(&members).cloned().collect();
        let mut other_draining_hubs = cluster.get_hubs().to_vec();
        other_draining_hubs.retain(|hub| {
            view.membership.is_draining(&hub.name)
                && Some(&hub.name) != self.removed_name.as_ref()
                && listed_hubs
                    .iter()
                    .all(|listed| listed.address != hub.address)
        });
        let saved_hubs = [&other_draining_hubs[..], &listed_hubs].concat();
        validate_hubs(&saved_hubs)?;

        if let Some(hub) = added.as_ref().filter(|hub| !has_config(cluster, hub)) {
            cluster.write_hub_config(&hub.name, &members)?;
        }
        if draining.is_none() {
            stop_hubs(cluster, removed.as_slice())?;
        }
        cluster.save_listed_hubs(saved_hubs)?;
        // The new hub starts first, because it may be the second hub that the acknowledgement needs.
        let local_hub =
            added.filter(|_| self.added.as_ref().is_some_and(|hub| hub.address.is_none()));
        let spawned_hubs = spawn_stopped_hubs(cluster, local_hub.as_slice())?;
        if let Some(NewHub {
            name,
            address: Some(address),
        }) = &self.added
            && !view.states.contains_key(name)
        {
            let config_path = cluster.get_hub_config_path(name);
            context.print_notice(&format!(
                "Copy {} to {address}, and run `weir hub --config` on it",
                config_path.display()
            ));
        }
        let guarded_name = self.removed_name.as_ref().filter(|name| {
            !self.force && (view.membership.is_member(name) || view.membership.is_draining(name))
        });
        let holders = self.list_holders(&members, view);
        let mut draining_peers = weir_node::keep_known_addresses(
            view.membership.list_peers().collect(),
            cluster.get_hubs(),
        );
        draining_peers.retain(|hub| {
            view.membership.is_draining(&hub.name) && view.states.contains_key(&hub.name)
        });
        let live_peers = [&holders[..], &draining_peers].concat();
        let wait_for_second_copies = || match guarded_name.filter(|_| !is_live) {
            Some(name) => wait_until_replicated(cluster, name, &live_peers, &members, context),
            None => Ok(()),
        };
        // Until its revocation, backups and other removals count a dead hub as absent. A sole survivor has a peer
        // only once `changes` have added one.
        if voter_removal != VoterRemoval::Commit && holders.len() >= MIN_HUB_COUNT {
            wait_for_second_copies()?;
        }
        match guarded_name {
            Some(name) => {
                publish_removal(cluster, &listed_hubs, &changes, name, &holders, context)?
            }
            None => drop(publish_changes(cluster, &listed_hubs, &changes, context)?),
        }
        drop(lock);
        cluster.update_configs(&members)?;
        wait_for_second_copies()?;
        if let Some(hub) = &draining {
            wait_until_drained(cluster, hub, &members, self.force, context)?;
        }
        if let (Some(name), VoterRemoval::Commit) = (&self.removed_name, voter_removal) {
            wait_until_voter_removed(cluster, name, &members, self.force, context)?;
            publish_changes(
                cluster,
                &members,
                make_removal(Removal::Revoked).as_slice(),
                context,
            )?;
        }
        stop_hubs(cluster, draining.as_slice())?;
        wait_until_serving(cluster, local_hub.as_slice(), spawned_hubs, context)?;
        cluster.save_listed_hubs([other_draining_hubs, members].concat())
    }

    /// Returns those of `members` that may have acknowledged a push: all but a replacement that has yet to serve.
    fn list_holders(&self, members: &[HubAddress], view: &ClusterView) -> Vec<HubAddress> {
        let mut holders = members.to_vec();
        if let Some(NewHub { name, .. }) = &self.added
            && matches!(view.states.get(name), None | Some(NodeState::Recovering))
        {
            holders.retain(|hub| hub.name != *name);
        }
        holders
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

    /// Returns the hub to remove, or `None` if an earlier command has removed it completely.
    fn check_removal(
        &self,
        name: &str,
        cluster: &ClusterDirectory,
        view: &ClusterView,
        remaining_hubs: &[HubAddress],
    ) -> ApiResult<Option<HubAddress>> {
        let members = cluster.list_members(&view.membership);
        let hub = members
            .iter()
            .chain(cluster.get_hubs())
            .find(|hub| hub.name == name)
            .cloned();
        let is_draining = view.membership.is_draining(name);
        if view.membership.get_removal(name) == Some(Removal::Revoked)
            || (is_draining && view.states.contains_key(name))
        {
            return Ok(hub);
        }
        if hub.is_none() && !is_draining {
            view.check_complete()?;
            // A restore can have lost every record of a hub whose certificate is still valid.
            if !self.force && !matches!(cluster.load_hub_config(name), Ok(Some(_))) {
                let hint = "to revoke the certificate of a former hub, add `--force`";
                cluster
                    .admin
                    .client
                    .find_hub(name)
                    .map_err(|error| ApiError::from(error).with_hint(hint))?;
            }
        }
        if remaining_hubs.len() < MIN_HUB_COUNT {
            let message =
                format!("without {name}, fewer than {MIN_HUB_COUNT} hubs could acknowledge a push");
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("run `weir cluster replace-hub`"));
        }
        let is_live = view.states.contains_key(name);
        // The replacement of a dead hub has lost nothing, and waits for this removal.
        let is_recovering = |hub: &&HubAddress| {
            view.states.get(&hub.name) == Some(&NodeState::Recovering)
                && (is_live
                    || self
                        .added
                        .as_ref()
                        .is_none_or(|added| added.name != hub.name))
        };
        if let Some(recovering) = remaining_hubs
            .iter()
            .find(is_recovering)
            .filter(|_| !self.force)
        {
            let message = format!(
                "{} is recovering, and {name} may hold the only copy of what it lost",
                recovering.name
            );
            let hint = if is_live {
                "retry when it serves".to_owned()
            } else {
                format!("start {name}; if it is lost permanently, add `--force`")
            };
            return Err(ApiError::new(ErrorCode::Recovering, message).with_hint(hint));
        }
        let (running_names, absent_names): (Vec<_>, Vec<_>) = remaining_hubs
            .iter()
            .map(|hub| hub.name.as_str())
            .partition(|name| !matches!(view.states.get(*name), None | Some(NodeState::DiskFull)));
        if is_live && running_names.len() < MIN_HUB_COUNT && !self.force {
            let message = format!(
                "without {name}, fewer than {MIN_HUB_COUNT} running hubs could acknowledge a push"
            );
            let hint = format!(
                "start or replace {} first, or grow a full disk",
                absent_names.join(" and ")
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(hint));
        }
        let peers = Vec::from_iter(view.membership.list_peers());
        let down_names: Vec<_> = peers
            .iter()
            .map(|hub| hub.name.as_str())
            .filter(|name| !view.states.contains_key(*name))
            .collect();
        if down_names.contains(&name) && down_names.len() > 1 && !self.force {
            let message = format!(
                "{} are down, and may hold the only copies of a push",
                down_names.join(" and ")
            );
            return Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint(format!(
                    "start the others first; if {name} is lost permanently, add `--force`"
                )),
            );
        }
        // Only a hub that was live at its removal stays listed.
        if is_draining && !self.force && cluster.get_hubs().iter().any(|hub| hub.name == name) {
            let message = format!(
                "{name} stopped while it was draining, and may hold the only copy of a push"
            );
            let hint = format!("start {name}; if it is lost permanently, add `--force`");
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(hint));
        }
        let get_state = |hub: &HubAddress| view.states.get(&hub.name).copied();
        let working_hubs = members.iter().filter(|hub| {
            matches!(
                get_state(hub),
                Some(NodeState::Serving | NodeState::Isolated)
            )
        });
        // A sole survivor is isolated too, and a replacement gets its data.
        if !is_live
            && !self.force
            && working_hubs.count() > 1
            && let Some(isolated) = members
                .iter()
                .find(|hub| get_state(hub) == Some(NodeState::Isolated))
        {
            let message = format!(
                "{name} is down and {} is isolated, and they may hold the only copies of a push",
                isolated.name
            );
            let hint = format!("reconnect {} first, or add `--force`", isolated.name);
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(hint));
        }
        Ok(hub)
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
