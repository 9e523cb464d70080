//! `weir cluster status`: what each hub is doing.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use serde::Serialize;
use weir_consensus::{ConsensusStatus, Role, are_voters_spread, compute_voter_count};
use weir_console::output::{escape_local_path, format_busiest_tokens, format_variant};
use weir_format::limits::MIN_HUB_COUNT;
use weir_lib::text::escape_text;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::RecentRequests;
use weir_os::threads::map_on_threads;
use weir_sync::{HubAddress, NodeState, PeerStatus, Release, TokenActivity, select_busiest_tokens};

use super::directory::ClusterDirectory;
use super::group_report::GroupReport;
use super::links::Links;
use super::membership::connect_as_admin;
use super::process::{HubProcess, find_hub_process};
use super::sole_copies::SoleCopyRange;

/// How long a hub gets to report its status.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of the `cluster` commands.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct ClusterStatus {
    pub hubs: Vec<HubReport>,
    pub consensus: GroupReport,
    /// Whether any hub that answered knows of the finalization. It is `None` if none answered.
    pub finalized: Option<bool>,
    /// The leaves and other wire clients of the hubs that answered. A hub of 0.5.0 counts its own as `unknown`.
    pub leaves_by_release: BTreeMap<String, u64>,
    /// The sums of the hubs' lists.
    pub busiest_tokens: Vec<TokenActivity>,
    /// The file to pass to `weir clone`.
    pub client_config: String,
}

/// One hub of a [`ClusterStatus`].
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct HubReport {
    pub name: String,
    pub state: HubState,
    /// The release that the hub runs, if it answered.
    pub release: Option<Release>,
    #[serde(skip)]
    pub is_finalized: bool,
    #[serde(skip)]
    pub leaves_by_release: BTreeMap<String, u64>,
    /// Why the hub is not serving.
    pub detail: Option<String>,
    /// The batches that a peer has and this hub lacks: the progress of a catch-up.
    pub backlog_batch_count: Option<u64>,
    /// The bytes, rate and remaining time of a long catch-up.
    pub catch_up: Option<weir_sync::TransferProgress>,
    /// The hub's process, if it runs on this machine.
    pub pid: Option<i32>,
    pub api_url: String,
    pub config: String,
    /// `None` if the configuration is no longer in the cluster's directory.
    pub data_directory: Option<String>,
    /// The hub's view of the group that orders landings, if it answered.
    pub consensus: Option<ConsensusStatus>,
    /// The peers that a recovering hub waits for (I9).
    #[serde(skip)]
    pub awaited_peers: Vec<String>,
    /// The hub's peers whose addresses it knows.
    #[serde(skip)]
    pub peers: Vec<HubAddress>,
    #[serde(skip)]
    pub links: Links,
    #[serde(skip)]
    pub sole_copy_ranges: Vec<SoleCopyRange>,
    /// Whether its disk blocks, so that it acknowledges nothing whatever its state is.
    #[serde(skip)]
    pub is_stalled: bool,
    #[serde(skip)]
    pub recent_landings: RecentRequests,
    #[serde(skip)]
    pub busiest_tokens: Vec<TokenActivity>,
}

/// A hub's state as seen from outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum HubState {
    /// A loopback hub without a process.
    #[default]
    Stopped,
    /// It did not answer.
    Unreachable,
    /// What the hub says of itself.
    #[serde(untagged)]
    Reported(NodeState),
}

impl ClusterStatus {
    /// Asks every hub of `cluster`, and the peers that another copy of its directory has added.
    pub(super) fn collect(cluster: &ClusterDirectory) -> ApiResult<Self> {
        let mut reports = Vec::new();
        let mut hubs = cluster.get_hubs().to_vec();
        while !hubs.is_empty() {
            reports.extend(report_hubs(cluster, &hubs)?);
            hubs = reports.iter().flat_map(|hub| hub.peers.clone()).collect();
            hubs.retain(|peer| reports.iter().all(|hub| hub.name != peer.name));
            hubs.sort();
            hubs.dedup_by(|a, b| a.name == b.name);
        }
        Ok(Self::new(cluster, reports))
    }

    pub(super) fn collect_from(cluster: &ClusterDirectory, hubs: &[HubAddress]) -> ApiResult<Self> {
        Ok(Self::new(cluster, report_hubs(cluster, hubs)?))
    }

    fn new(cluster: &ClusterDirectory, mut hubs: Vec<HubReport>) -> Self {
        // Such a hub only knows that no peer admits it.
        if hubs.iter().any(|hub| hub.is_finalized) {
            for hub in &mut hubs {
                if hub.release.is_some_and(|release| release < Release::FORMAT) {
                    hub.detail = Some(format!(
                        "the cluster is finalized, so it cannot join: install {} or later there, and restart it",
                        Release::FORMAT
                    ));
                }
            }
        }
        let mut leaves_by_release = BTreeMap::new();
        for (release, count) in hubs.iter().flat_map(|hub| &hub.leaves_by_release) {
            *leaves_by_release.entry(release.clone()).or_default() += count;
        }
        let answering_hubs = hubs.iter().filter(|hub| hub.release.is_some());
        Self {
            finalized: answering_hubs.map(|hub| hub.is_finalized).max(),
            leaves_by_release,
            consensus: GroupReport::new(&hubs),
            busiest_tokens: select_busiest_tokens(
                hubs.iter().flat_map(|hub| hub.busiest_tokens.clone()),
            ),
            hubs,
            client_config: escape_local_path(&cluster.get_client_config_path()),
        }
    }

    /// Returns the view of the consensus group of each hub that answered.
    pub(super) fn list_groups(&self) -> impl Iterator<Item = &ConsensusStatus> {
        self.hubs.iter().filter_map(|hub| hub.consensus.as_ref())
    }

    /// Returns the name of the leader, or else of a hub that follows one, or else of any hub that answered.
    pub(super) fn choose_hub(&self) -> ApiResult<&String> {
        let answering_hubs = self
            .hubs
            .iter()
            .filter_map(|hub| Some((&hub.name, hub.consensus.as_ref()?)));
        let best_hub = answering_hubs.min_by_key(|(_, group)| group.leader.is_none());
        let name = (self.consensus.leader.as_ref()).or(best_hub.map(|(name, _)| name));
        name.ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, "no hub answers")
                .with_hint("run `weir cluster status`, and start the hubs")
        })
    }

    /// Describes the hubs that do not serve, if there are any. It omits those that another copy of the directory has removed.
    pub(super) fn describe_absent_hubs(&self) -> Option<String> {
        let is_serving = |hub: &HubReport| hub.state == HubState::Reported(NodeState::Serving);
        let is_removed = |hub: &HubReport| {
            let mut peers = self.hubs.iter().flat_map(|hub| &hub.peers);
            self.hubs.iter().any(is_serving) && peers.all(|peer| peer.name != hub.name)
        };
        let absent_hubs = self
            .hubs
            .iter()
            .filter(|hub| hub.is_stalled || !(is_serving(hub) || is_removed(hub)));
        absent_hubs
            .map(HubReport::describe_state)
            .reduce(|text, state| format!("{text}, {state}"))
    }

    /// Describes a broken link through which the loss of one hub would stop pushes or landings.
    pub(super) fn describe_critical_link(&self) -> Option<String> {
        let mut links = Links::default();
        self.hubs.iter().for_each(|hub| links.merge(&hub.links));
        let serving_hubs = self
            .hubs
            .iter()
            .filter(|hub| hub.state == HubState::Reported(NodeState::Serving));
        let serving_names = Vec::from_iter(serving_hubs.map(|hub| hub.name.as_str()));
        let voters = Vec::from_iter(self.consensus.voters.iter().map(String::as_str));
        let groups = [
            (&serving_names, MIN_HUB_COUNT),
            (&voters, voters.len() / 2 + 1),
        ];
        serving_names.iter().find_map(|stopped| {
            groups.iter().find_map(|&(names, min_count)| {
                let others = Vec::from_iter(names.iter().copied().filter(|name| name != stopped));
                let cause = links.describe_missing_link(&others)?;
                (links.count_largest_group(&others) < min_count)
                    .then(|| format!("{stopped} cannot be stopped, because {cause}"))
            })
        })
    }

    /// Says what the consensus group has yet to do with the hubs that serve, if anything.
    pub(super) fn describe_instability(&self) -> Option<String> {
        if self.consensus.leader.is_none() {
            return Some(self.consensus.describe_outage());
        }
        let voters = &self.consensus.voters;
        for hub in &self.hubs {
            let (HubState::Reported(NodeState::Serving), Some(group)) = (hub.state, &hub.consensus)
            else {
                continue;
            };
            if !group.has_reached_bound || group.leader != self.consensus.leader {
                return Some(format!("{} has not caught up with the leader", hub.name));
            }
            if let Some(error) = &group.flush_error {
                return Some(format!("{} cannot write its tip log: {error}", hub.name));
            }
            let voter_count = compute_voter_count(
                group
                    .voters
                    .iter()
                    .chain(&group.learners)
                    .chain([&hub.name]),
            );
            let awaits_promotion = group.role == Role::Learner
                && (voters.len() < voter_count || voters.contains(&hub.name));
            if awaits_promotion || group.is_reconfiguring || group.voters != *voters {
                return Some("the voters are changing".to_owned());
            }
        }
        None
    }

    /// Says so if the leader has yet to spread the voters over the sites. All hubs must be serving.
    pub(super) fn describe_uneven_spread(&self) -> Option<String> {
        let mut groups = self.hubs.iter().filter_map(|hub| hub.consensus.as_ref());
        let is_uneven = self.finalized == Some(true)
            && groups.any(|group| !are_voters_spread(&group.voters, &group.learners));
        is_uneven.then(|| "the voters are being spread over the sites".to_owned())
    }

    /// Formats one line for each hub, and one for the consensus group if any hub answered.
    pub(super) fn format_table(&self) -> String {
        let name_width = self
            .hubs
            .iter()
            .map(|hub| hub.name.len())
            .max()
            .unwrap_or(0);
        let format_line = |hub: &HubReport| {
            let pid = hub
                .pid
                .map(|pid| format!("  pid {pid}"))
                .unwrap_or_default();
            let release = hub
                .release
                .map(|release| match release {
                    // No hub before 0.6.0 reports its release.
                    Release::UNANNOUNCED => format!("  weir {release} or earlier"),
                    _ => format!("  weir {release}"),
                })
                .unwrap_or_default();
            let detail = hub
                .detail
                .as_deref()
                .map(|detail| format!("  {}", escape_text(detail)))
                .unwrap_or_default();
            format!(
                "{:name_width$}  {:11}  {}{release}{pid}{detail}\n",
                hub.name,
                format_variant(hub.state),
                hub.api_url
            )
        };
        let mut table: String = self.hubs.iter().map(format_line).collect();
        table += &self.format_upgrade();
        table += &format_busiest_tokens(&self.busiest_tokens);
        if self.list_groups().next().is_some() {
            table += &self.consensus.format_line();
        }
        table
    }

    /// Formats a line for each step of an upgrade that remains.
    fn format_upgrade(&self) -> String {
        let mut text = String::new();
        if self.finalized == Some(false) {
            text += &format!(
                "Not finalized: once every hub runs weir {}, run `weir cluster finalize`\n",
                Release::FORMAT
            );
        }
        let own_release = Release::CURRENT.to_string();
        if self
            .leaves_by_release
            .keys()
            .any(|release| *release != own_release)
        {
            let counts = self.leaves_by_release.iter();
            let counts =
                Vec::from_iter(counts.map(|(release, count)| format!("{count} on {release}")));
            text += &format!("Leaves by release: {}\n", counts.join(", "));
        }
        text
    }
}

impl HubReport {
    /// Describes the hub's state in a clause, for an error message.
    pub(super) fn describe_state(&self) -> String {
        let detail = self
            .detail
            .as_ref()
            .map(|detail| format!(" ({detail})"))
            .unwrap_or_default();
        format!("{} is {}{detail}", self.name, format_variant(self.state))
    }
}

/// Calls `operation` for each of `hubs` on a thread of its own, so that dead hubs cost one timeout in all.
pub(super) fn map_hubs<T: Send>(
    hubs: &[HubAddress],
    operation: impl Fn(&HubAddress) -> T + Sync,
) -> Vec<T> {
    let Ok(results) = map_on_threads(hubs, hubs.len(), |hub| Ok::<_, Infallible>(operation(hub)));
    results
}

/// Asks each of `hubs` for its status, concurrently.
pub(super) fn report_hubs(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
) -> ApiResult<Vec<HubReport>> {
    let reports = map_hubs(hubs, |hub| report_hub(cluster, hub));
    reports.into_iter().collect()
}

fn report_hub(cluster: &ClusterDirectory, hub: &HubAddress) -> ApiResult<HubReport> {
    let config = cluster.load_hub_config(&hub.name)?;
    // The hub may answer although the disk of its pid file has failed.
    let process = config.as_ref().map_or(Ok(None), find_hub_process);
    let is_stopped = matches!(process, Ok(None));
    let is_loopback = config
        .as_ref()
        .is_some_and(|config| config.listen.ip().is_loopback());
    let mut report = HubReport {
        name: hub.name.clone(),
        pid: process
            .unwrap_or_default()
            .and_then(HubProcess::get_pid)
            .map(|pid| pid.as_raw_pid()),
        api_url: format!("https://{}", hub.address),
        config: escape_local_path(&cluster.get_hub_config_path(&hub.name)),
        data_directory: config.map(|config| escape_local_path(&config.data_directory)),
        ..HubReport::default()
    };
    match connect_as_admin(cluster, hub).and_then(|client| client.get_status()) {
        Ok(status) => {
            report.state = HubState::Reported(status.node.state);
            report.links.add_status(&status.node);
            report.release = Some(status.node.release);
            report.is_finalized = status.node.finalized == Some(true);
            report.leaves_by_release = count_leaves_by_release(&status.node);
            report.detail = status.node.detail;
            report.backlog_batch_count = Some(status.node.backlog_batch_count);
            report.catch_up = status.node.catch_up;
            report.consensus = status.node.consensus;
            report.awaited_peers = status.node.waiting_for;
            report.sole_copy_ranges = status.node.sole_copy_ranges;
            report.is_stalled = status.node.is_stalled;
            for PeerStatus { name, address, .. } in status.node.peers {
                if !address.is_empty() {
                    report.peers.push(HubAddress { name, address });
                }
            }
            report.recent_landings = status.recent_landings;
            report.busiest_tokens = status.node.busiest_tokens;
        }
        // A hub that runs from a copy of its configuration has no process here, so it was asked first.
        Err(error) if is_loopback && is_stopped && error.code != ErrorCode::Recovering => {}
        Err(error) => {
            report.state = match error.code {
                // It is rebuilding its index.
                ErrorCode::Recovering => HubState::Reported(NodeState::Recovering),
                _ => HubState::Unreachable,
            };
            report.detail = Some(error.message);
        }
    }
    Ok(report)
}

fn count_leaves_by_release(status: &weir_sync::Status) -> BTreeMap<String, u64> {
    let known = &status.clients_by_release;
    let unknown_count = status.client_count.saturating_sub(known.values().sum());
    let counts = known
        .iter()
        .map(|(release, &count)| (release.to_string(), count));
    counts
        .chain([("unknown".to_owned(), unknown_count)])
        .filter(|&(_, count)| count > 0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_hub_is_absent_although_it_serves() {
        let make_report = |name: &str, is_stalled| HubReport {
            name: name.to_owned(),
            state: HubState::Reported(NodeState::Serving),
            is_stalled,
            ..HubReport::default()
        };
        let status = ClusterStatus {
            hubs: vec![make_report("hub-1", false), make_report("hub-2", true)],
            consensus: GroupReport::default(),
            finalized: None,
            leaves_by_release: BTreeMap::new(),
            busiest_tokens: Vec::new(),
            client_config: String::new(),
        };
        assert_eq!(status.describe_absent_hubs().unwrap(), "hub-2 is serving");
    }
}
