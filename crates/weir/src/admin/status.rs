//! `weir cluster status`: what each hub is doing.

use std::convert::Infallible;
use std::time::Duration;

use serde::Serialize;
use weir_api::ApiResult;
use weir_os::threads::map_on_threads;
use weir_sync::{HubAddress, NodeState};

use super::directory::ClusterDirectory;
use super::membership::connect_as_admin;
use super::process::{HubProcess, find_hub_process};
use crate::output::{escape_local_path, format_variant};
use crate::terminal::escape_text;

/// How long a hub gets to report its status.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of the `cluster` commands.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub hubs: Vec<HubReport>,
    /// The file to pass to `weir clone`.
    pub client_config: String,
}

/// One hub of a [`ClusterStatus`].
#[derive(Clone, Debug, Serialize)]
pub struct HubReport {
    pub name: String,
    pub state: HubState,
    /// Why the hub is not serving.
    pub detail: Option<String>,
    /// The batches that a peer has and this hub lacks: the progress of a catch-up.
    pub backlog_batch_count: Option<u64>,
    /// The hub's process, if it runs on this machine.
    pub pid: Option<i32>,
    pub api_url: String,
    pub config: String,
    /// `None` if the configuration is no longer in the cluster's directory.
    pub data_directory: Option<String>,
}

/// A hub's state as seen from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HubState {
    /// A loopback hub without a process.
    Stopped,
    /// It did not answer.
    Unreachable,
    /// What the hub says of itself.
    #[serde(untagged)]
    Reported(NodeState),
}

impl ClusterStatus {
    /// Asks every hub of `cluster`, concurrently.
    pub(super) fn collect(cluster: &ClusterDirectory) -> ApiResult<Self> {
        let hubs = map_hubs(cluster.get_hubs(), |hub| report_hub(cluster, hub));
        Ok(Self {
            hubs: hubs.into_iter().collect::<ApiResult<_>>()?,
            client_config: escape_local_path(&cluster.get_client_config_path()),
        })
    }

    /// Formats one line for each hub.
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
            let detail = hub
                .detail
                .as_deref()
                .map(|detail| format!("  {}", escape_text(detail)))
                .unwrap_or_default();
            format!(
                "{:name_width$}  {:11}  {}{pid}{detail}\n",
                hub.name,
                format_variant(hub.state),
                hub.api_url
            )
        };
        self.hubs.iter().map(format_line).collect()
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

pub(super) fn report_hub(cluster: &ClusterDirectory, hub: &HubAddress) -> ApiResult<HubReport> {
    let config = cluster.load_hub_config(&hub.name)?;
    let process = config.as_ref().map_or(Ok(None), find_hub_process)?;
    let is_loopback = config
        .as_ref()
        .is_some_and(|config| config.listen.ip().is_loopback());
    let (state, detail, backlog_batch_count) = if is_loopback && process.is_none() {
        (HubState::Stopped, None, None)
    } else {
        match connect_as_admin(cluster, hub).and_then(|client| client.get_status()) {
            Ok(status) => (
                HubState::Reported(status.node.state),
                status.node.detail,
                Some(status.node.backlog_batch_count),
            ),
            Err(error) => (HubState::Unreachable, Some(error.message), None),
        }
    };
    Ok(HubReport {
        name: hub.name.clone(),
        state,
        detail,
        backlog_batch_count,
        pid: process
            .and_then(HubProcess::get_pid)
            .map(|pid| pid.as_raw_pid()),
        api_url: format!("https://{}", hub.address),
        config: escape_local_path(&cluster.get_hub_config_path(&hub.name)),
        data_directory: config.map(|config| escape_local_path(&config.data_directory)),
    })
}
