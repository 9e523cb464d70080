//! What one addition or removal of a hub changes, and whether it is allowed. Nothing here does I/O.

use weir_format::limits::MIN_HUB_COUNT;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{keep_known_addresses, validate_hubs};
use weir_sync::{AdminChange, HubAddress, NodeState, Removal};

use super::membership::{ClusterView, apply_changes};

/// Above generation 0, which is that of a configuration file.
pub(super) const ADDED_GENERATION: u64 = 1;

/// A change of hubs, with the state of the cluster before it.
pub(super) struct Planner<'a> {
    pub added: Option<&'a HubAddress>,
    pub removed_name: Option<&'a str>,
    pub force: bool,
    /// The hubs in `admin.toml`.
    pub listed_hubs: &'a [HubAddress],
    pub view: &'a ClusterView,
}

/// The result of [`Planner::make_plan`].
#[derive(Debug)]
pub(super) struct Plan {
    /// The addition, and the first step of the removal. The revocation follows later.
    pub changes: Vec<AdminChange>,
    /// The members after `changes`.
    pub members: Vec<HubAddress>,
    /// Those of `members` that may have acknowledged a push: all but a replacement that has yet to serve.
    pub holders: Vec<HubAddress>,
    /// `holders`, and the draining hubs that answer.
    pub live_peers: Vec<HubAddress>,
    /// The removed hub, if it answers. It stays listed until it has drained, so that a repeated command finds it.
    pub draining_hub: Option<HubAddress>,
    /// The removed hub, if it does not answer and its address is known.
    pub dead_hub: Option<HubAddress>,
    /// The listed hubs that other commands have left draining.
    pub other_draining_hubs: Vec<HubAddress>,
}

impl Plan {
    /// Returns the hubs to which the changes are sent.
    pub(super) fn list_recipients(&self) -> Vec<HubAddress> {
        [self.draining_hub.as_slice(), &self.members].concat()
    }

    /// Returns the hubs that `admin.toml` lists while the change runs.
    pub(super) fn list_interim_hubs(&self) -> Vec<HubAddress> {
        [self.other_draining_hubs.clone(), self.list_recipients()].concat()
    }
}

/// Returns the record for one step of the removal of `name`. The name is never used again, since its certificate has it.
pub(super) fn make_removal(name: &str, removal: Removal) -> AdminChange {
    let name = name.to_owned();
    AdminChange::RemoveHub { name, removal }
}

impl Planner<'_> {
    /// Returns the plan, or the reason for which the change could lose an acknowledged push or stop all pushes.
    pub(super) fn make_plan(&self) -> ApiResult<Plan> {
        let membership = &self.view.membership;
        let mut changes = Vec::from_iter(self.added.map(|hub| AdminChange::AddHub {
            hub: hub.clone(),
            generation: ADDED_GENERATION,
        }));
        changes.extend(
            self.removed_name
                .map(|name| make_removal(name, Removal::Draining)),
        );
        let members = self.list_members_after(&changes);
        let (mut draining_hub, mut dead_hub) = (None, None);
        if let Some(name) = self.removed_name {
            self.check_removal(name, &members)?;
            if self.is_live(name) {
                draining_hub = self.find_hub(name);
            } else {
                dead_hub = self.find_hub(name);
            }
        }
        let mut holders = members.clone();
        holders.retain(|hub| {
            !self.is_added(hub)
                || !matches!(self.get_state(hub), None | Some(NodeState::Recovering))
        });
        let mut live_peers =
            keep_known_addresses(membership.list_peers().collect(), self.listed_hubs);
        live_peers.retain(|hub| membership.is_draining(&hub.name) && self.is_live(&hub.name));
        live_peers.extend_from_slice(&holders);
        let mut other_draining_hubs = self.listed_hubs.to_vec();
        other_draining_hubs.retain(|hub| {
            let mut recipients = draining_hub.iter().chain(&members);
            membership.is_draining(&hub.name)
                && Some(hub.name.as_str()) != self.removed_name
                && recipients.all(|recipient| recipient.address != hub.address)
        });
        let plan = Plan {
            changes,
            members,
            holders,
            live_peers,
            draining_hub,
            dead_hub,
            other_draining_hubs,
        };
        validate_hubs(&plan.list_interim_hubs())?;
        Ok(plan)
    }

    /// Returns the hub `name`, if it is a member or is listed.
    pub(super) fn find_hub(&self, name: &str) -> Option<HubAddress> {
        let mut hubs = self
            .list_members()
            .into_iter()
            .chain(self.listed_hubs.to_vec());
        hubs.find(|hub| hub.name == name)
    }

    fn list_members(&self) -> Vec<HubAddress> {
        keep_known_addresses(self.view.membership.list_hubs(), self.listed_hubs)
    }

    fn list_members_after(&self, changes: &[AdminChange]) -> Vec<HubAddress> {
        let hubs = apply_changes(&self.view.membership, changes).list_hubs();
        let mut members = keep_known_addresses(hubs, self.listed_hubs);
        // A restore brings back replaced hubs, whose addresses the directory has given to others. No file can list both.
        let mut known_members = self.listed_hubs.to_vec();
        known_members.retain(|hub| members.contains(hub));
        members.retain(|hub| {
            Some(hub) == self.added
                || known_members
                    .iter()
                    .all(|known| known == hub || known.address != hub.address)
        });
        members
    }

    fn is_live(&self, name: &str) -> bool {
        self.view.states.contains_key(name)
    }

    fn is_added(&self, hub: &HubAddress) -> bool {
        self.added.is_some_and(|added| added.name == hub.name)
    }

    fn get_state(&self, hub: &HubAddress) -> Option<NodeState> {
        self.view.states.get(&hub.name).copied()
    }

    fn check_removal(&self, name: &str, remaining_hubs: &[HubAddress]) -> ApiResult<()> {
        let membership = &self.view.membership;
        if membership.get_removal(name) == Some(Removal::Revoked)
            || (membership.is_draining(name) && self.is_live(name))
        {
            return Ok(());
        }
        if remaining_hubs.len() < MIN_HUB_COUNT {
            let message =
                format!("without {name}, fewer than {MIN_HUB_COUNT} hubs could acknowledge a push");
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("run `weir cluster replace-hub`"));
        }
        if self.force {
            return Ok(());
        }
        self.check_no_hub_recovers(name, remaining_hubs)?;
        if self.is_live(name) {
            self.check_pushes_continue(name, remaining_hubs)
        } else {
            self.check_second_copies_answer(name)
        }
    }

    fn check_no_hub_recovers(&self, name: &str, remaining_hubs: &[HubAddress]) -> ApiResult<()> {
        let is_live = self.is_live(name);
        // The replacement of a dead hub has lost nothing, and waits for this removal.
        let is_recovering = |hub: &&HubAddress| {
            self.get_state(hub) == Some(NodeState::Recovering) && (is_live || !self.is_added(hub))
        };
        let Some(recovering) = remaining_hubs.iter().find(is_recovering) else {
            return Ok(());
        };
        let message = format!(
            "{} is recovering, and {name} may hold the only copy of what it lost",
            recovering.name
        );
        let hint = if is_live {
            "retry when it serves".to_owned()
        } else {
            format!("start {name}; if it is lost permanently, add `--force`")
        };
        Err(ApiError::new(ErrorCode::Recovering, message).with_hint(hint))
    }

    fn check_pushes_continue(&self, name: &str, remaining_hubs: &[HubAddress]) -> ApiResult<()> {
        let absent_hubs = remaining_hubs
            .iter()
            .filter(|hub| matches!(self.get_state(hub), None | Some(NodeState::DiskFull)));
        let absent_names = Vec::from_iter(absent_hubs.map(|hub| hub.name.as_str()));
        let mut running_names = Vec::from_iter(remaining_hubs.iter().map(|hub| hub.name.as_str()));
        running_names.retain(|name| !absent_names.contains(name));
        if self.view.links.count_largest_group(&running_names) >= MIN_HUB_COUNT {
            let Some(dependent) = self.view.links.find_dependent_hub(name, &running_names) else {
                return Ok(());
            };
            let message = format!(
                "without {name}, {dependent} would be isolated: it has a link to no other hub"
            );
            return Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint(format!(
                    "repair the network of {dependent} first, or add `--force`"
                )),
            );
        }
        if let Some(cause) = self
            .view
            .links
            .describe_missing_link(&running_names)
            .filter(|_| running_names.len() >= MIN_HUB_COUNT)
        {
            let message = format!(
                "without {name}, no {MIN_HUB_COUNT} hubs could acknowledge a push: {cause}"
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(
                "repair that network or disk first; `weir cluster status` describes each hub",
            ));
        }
        let message = format!(
            "without {name}, fewer than {MIN_HUB_COUNT} running hubs could acknowledge a push"
        );
        let hint = format!(
            "start or replace {} first, or grow a full disk",
            absent_names.join(" and ")
        );
        Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(hint))
    }

    /// Fails if a push that the dead hub `name` acknowledged may have no other copy that the members can reach.
    fn check_second_copies_answer(&self, name: &str) -> ApiResult<()> {
        let fail = |message: String, hint: String| {
            Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(hint))
        };
        let membership = &self.view.membership;
        let mut down_names = Vec::from_iter(membership.list_peers().map(|hub| hub.name));
        down_names.retain(|name| !self.is_live(name));
        if down_names.iter().any(|down| down == name) && down_names.len() > 1 {
            return fail(
                format!(
                    "{} are down, and may hold the only copies of a push",
                    down_names.join(" and ")
                ),
                format!("start the others first; if {name} is lost permanently, add `--force`"),
            );
        }
        // Only a hub that was live at its removal stays listed.
        if membership.is_draining(name) && self.listed_hubs.iter().any(|hub| hub.name == name) {
            return fail(
                format!(
                    "{name} stopped while it was draining, and may hold the only copy of a push"
                ),
                format!("start {name}; if it is lost permanently, add `--force`"),
            );
        }
        let mut working_hubs = self.list_members();
        working_hubs.retain(|hub| {
            matches!(
                self.get_state(hub),
                Some(NodeState::Serving | NodeState::Isolated)
            )
        });
        let is_isolated = |hub: &&HubAddress| self.get_state(hub) == Some(NodeState::Isolated);
        match working_hubs.iter().find(is_isolated) {
            // A sole survivor is isolated too, and a replacement gets its data.
            Some(HubAddress { name: isolated, .. }) if working_hubs.len() > 1 => fail(
                format!(
                    "{name} is down and {isolated} is isolated, and they may hold the only copies of a push"
                ),
                format!("reconnect {isolated} first, or add `--force`"),
            ),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_sync::Membership;
    use weir_sync::NodeState::{DiskFull, Isolated, Recovering, Serving};

    use super::*;

    /// Plans the removal of `hub-0` from hubs in `states`, where `None` does not answer.
    fn plan_removal(states: &[Option<NodeState>], force: bool) -> ApiResult<Plan> {
        let hubs = Vec::from_iter((0..states.len()).map(|index| HubAddress {
            name: format!("hub-{index}"),
            address: format!("127.0.0.1:{}", index + 1),
        }));
        let mut view = ClusterView::default();
        view.membership = Membership::new(&hubs, &[]);
        let named_states = hubs.iter().zip(states);
        view.states
            .extend(named_states.filter_map(|(hub, state)| Some((hub.name.clone(), (*state)?))));
        for (hub, state) in hubs.iter().zip(states) {
            if state.is_some_and(|state| state != Isolated) {
                let peers = hubs.iter().filter(|&peer| peer != hub);
                view.links
                    .add_hub(&hub.name, peers.map(|peer| peer.name.clone()));
            }
        }
        let planner = Planner {
            added: None,
            removed_name: Some("hub-0"),
            force,
            listed_hubs: &hubs,
            view: &view,
        };
        planner.make_plan()
    }

    #[test]
    fn force_waives_each_refusal_and_no_member_that_must_store_the_removal() {
        let up = Some(Serving);
        for (states, expected_code) in [
            ([up, up, up], None),
            ([None, up, up], None),
            ([up, up, None], Some(ErrorCode::Unavailable)),
            ([up, up, Some(DiskFull)], Some(ErrorCode::Unavailable)),
            ([up, up, Some(Isolated)], Some(ErrorCode::Unavailable)),
            ([None, up, None], Some(ErrorCode::Unavailable)),
            ([None, up, Some(Isolated)], Some(ErrorCode::Unavailable)),
            ([None, up, Some(Recovering)], Some(ErrorCode::Recovering)),
        ] {
            let code = plan_removal(&states, false).err().map(|error| error.code);
            assert_eq!(code, expected_code, "{states:?}");
            let plan = plan_removal(&states, true).unwrap();
            assert_eq!(plan.changes, [make_removal("hub-0", Removal::Draining)]);
            assert!(
                plan.holders
                    .iter()
                    .map(|hub| &hub.name)
                    .eq(["hub-1", "hub-2"])
            );
            assert_eq!(plan.draining_hub.is_some(), states[0].is_some());
        }
    }

    #[test]
    fn two_members_remain_even_with_force() {
        let error = plan_removal(&[None, Some(Isolated)], true).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidState);
    }
}
