//! The consensus group as an operator sees it, through the hubs' status.

use weir_consensus::{MAX_VOTER_COUNT, Role};

use crate::cluster::Cluster;
use crate::node::{Node, NodeIndex};

/// Returns the running hub that leads the highest term.
pub(crate) fn find_leader(cluster: &Cluster) -> Option<NodeIndex> {
    let get_leadership = |node_index| {
        let status = cluster.get_consensus_status(node_index)?;
        (status.role == Role::Leader).then_some((status.epoch, status.term, node_index))
    };
    let leaderships = cluster
        .select_nodes(Node::is_hub)
        .into_iter()
        .filter_map(get_leadership);
    leaderships.max().map(|(_, _, node_index)| node_index)
}

/// Whether there is a leader, every hub has reached its bound (I12), and all agree on a full set of live voters.
pub(crate) fn is_group_settled(cluster: &Cluster) -> bool {
    are_hubs_settled(cluster, &cluster.select_nodes(Node::is_hub))
}

/// Like [`is_group_settled`], for a group that must consist of `hubs` alone.
pub(crate) fn are_hubs_settled(cluster: &Cluster, hubs: &[NodeIndex]) -> bool {
    let statuses: Option<Vec<_>> = hubs
        .iter()
        .map(|&index| cluster.get_consensus_status(index))
        .collect();
    let Some(statuses) = statuses else {
        return false;
    };
    let is_voter = |role| matches!(role, Role::Follower | Role::Leader);
    let mut voters: Vec<_> = hubs
        .iter()
        .zip(&statuses)
        .filter(|(_, status)| is_voter(status.role))
        .map(|(&index, _)| cluster.nodes[index].name.clone())
        .collect();
    voters.sort();
    voters.len() == hubs.len().min(MAX_VOTER_COUNT)
        && statuses.iter().any(|status| status.role == Role::Leader)
        && statuses.iter().all(|status| {
            status.has_reached_bound
                && !status.is_reconfiguring
                && status.voters == voters
                && status.epoch == statuses[0].epoch
        })
}

/// Whether the running hubs include a majority of voters that have reached their bounds. Without
/// one, I12 stops landings until every voter has returned or is removed.
pub(crate) fn has_majority(cluster: &Cluster) -> bool {
    let mut configurations = Vec::new();
    let mut ready_names = Vec::new();
    for node_index in cluster.select_nodes(Node::is_hub) {
        let Some(status) = cluster.get_consensus_status(node_index) else {
            continue;
        };
        if status.is_reconfiguring {
            return false;
        }
        let node = &cluster.nodes[node_index];
        if status.has_reached_bound && matches!(status.role, Role::Follower | Role::Leader) {
            ready_names.push(&node.name);
            configurations.push(status.voters);
        }
    }
    let has_majority = |voters: &Vec<String>| {
        2 * voters
            .iter()
            .filter(|name| ready_names.contains(name))
            .count()
            > voters.len()
    };
    !configurations.is_empty() && configurations.iter().all(has_majority)
}
