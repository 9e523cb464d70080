//! The group that orders landings, summarized from the hubs' own views.

use std::collections::BTreeSet;

use serde::Serialize;
use weir_consensus::Role;

use super::status::{HubReport, HubState};

/// The consensus group of a [`ClusterStatus`](super::status::ClusterStatus).
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct GroupReport {
    /// The hub that leads, and that a majority of the voters follows.
    pub leader: Option<String>,
    /// The hub that a majority of the voters follows, if it has not answered this machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreachable_leader: Option<String>,
    pub epoch: u64,
    pub term: u64,
    pub voters: Vec<String>,
    /// The hubs that others wait for, before they can vote or form a group.
    pub awaited_hubs: BTreeSet<String>,
    /// Whether only `weir cluster rebuild` can bring a leader back.
    pub needs_rebuild: bool,
    /// Whether no hub has a tip log, so that the hubs wait for `weir cluster bootstrap`.
    pub needs_bootstrap: bool,
    /// The landings of about the last minute, through all hubs.
    pub landings_per_second: f64,
    /// An upper bound of their p99 latency on the slowest hub.
    pub landing_p99_seconds: Option<f64>,
}

impl GroupReport {
    pub(super) fn new(hubs: &[HubReport]) -> Self {
        let groups = || hubs.iter().filter_map(|hub| hub.consensus.as_ref());
        let newest = groups().max_by_key(|group| {
            (
                group.epoch,
                group.term,
                group.role == Role::Leader,
                group.commit_index,
            )
        });
        let Some(newest) = newest else {
            return Self::default();
        };
        let followers = groups().filter(|group| {
            matches!(group.role, Role::Leader | Role::Follower) && group.leader == newest.leader
        });
        let follower_count = followers.count();
        let has_leader = newest.role == Role::Leader && 2 * follower_count > newest.voters.len();
        let is_unreachable = |name: &String| {
            hubs.iter().any(|hub| {
                hub.name == *name && hub.consensus.is_none() && hub.state != HubState::Stopped
            })
        };
        let landings = hubs.iter().map(|hub| hub.recent_landings);
        Self {
            leader: if has_leader {
                newest.leader.clone()
            } else {
                None
            },
            // The leader is one of the voters.
            unreachable_leader: (newest.leader.clone()).filter(|name| {
                is_unreachable(name) && 2 * (follower_count + 1) > newest.voters.len()
            }),
            epoch: newest.epoch,
            term: newest.term,
            voters: newest.voters.clone(),
            awaited_hubs: groups()
                .flat_map(|group| group.awaited_hubs.clone())
                .collect(),
            needs_rebuild: !has_leader && groups().any(|group| group.needs_rebuild),
            needs_bootstrap: newest.epoch == 0 && groups().any(|group| group.needs_bootstrap),
            landings_per_second: landings.clone().map(|recent| recent.per_second).sum(),
            landing_p99_seconds: landings
                .filter_map(|recent| recent.p99_seconds)
                .reduce(f64::max),
        }
    }

    /// Says why there is no leader.
    pub(super) fn describe_outage(&self) -> String {
        if let Some(leader) = &self.unreachable_leader {
            return format!("the voters follow {leader}, which does not answer this machine");
        }
        let cause = if self.needs_bootstrap {
            "no hub has a tip log; run `weir cluster bootstrap`, after `weir backup restore` if every hub has lost its disk".to_owned()
        } else if self.needs_rebuild {
            "too many voters have lost their logs; run `weir cluster rebuild`".to_owned()
        } else if !self.awaited_hubs.is_empty() {
            let names = Vec::from_iter(self.awaited_hubs.iter().map(String::as_str));
            format!("the hubs wait for {}", names.join(", "))
        } else if self.voters.is_empty() {
            "the voters are chosen once every hub serves".to_owned()
        } else {
            format!("an election needs a majority of {}", self.voters.join(", "))
        };
        format!("no leader, because {cause}")
    }

    pub(super) fn format_line(&self) -> String {
        let Some(leader) = &self.leader else {
            return format!("Landings: {}\n", self.describe_outage());
        };
        let activity = match self.landing_p99_seconds {
            Some(seconds) => format!(
                "; {:.0} a minute, p99 at most {} ms",
                self.landings_per_second * 60.0,
                seconds * 1000.0
            ),
            None => String::new(),
        };
        format!(
            "Landings: leader {leader}; voters {}{activity}\n",
            self.voters.join(", ")
        )
    }
}
