//! `weir cluster`: creating, starting and stopping a cluster.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use clap::{Args, Subcommand};
use serde_json::json;
use weir_console::context::CommandContext;
use weir_console::output::escape_local_path;
use weir_format::limits::{MAX_HUB_COUNT, MIN_HUB_COUNT};
use weir_lib::progress::Progress;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_sync::{HubAddress, NodeState};

use super::bootstrap::{MAX_EPOCH, bootstrap_group, bootstrap_local_group, rebuild_group};
use super::consensus::{wait_for_leader, wait_until_stable};
use super::directory::{ClusterDirectory, DirectoryOption};
use super::finalize::finalize_cluster;
use super::process::{LocalHub, POLL_INTERVAL, find_free_addresses, stop_hub_processes};
use super::reconfigure::{NewHub, Reconfiguration, parse_new_hub};
use super::status::{ClusterStatus, HubState, report_hubs};

const DEFAULT_HUB_COUNT: usize = 3;
/// Each poll costs a hub a TLS handshake.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const CONTINUE_HINT: &str =
    "the hubs continue by themselves; run the same command again to keep waiting";

// The subcommands of `cluster`.
#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Create a loopback cluster, or restart its stopped hubs; return when they serve
    Up {
        #[command(flatten)]
        directory: DirectoryOption,
        /// The number of hubs of a new cluster [default: 3]
        #[arg(long = "hubs", value_name = "N", value_parser = parse_hub_count)]
        hub_count: Option<usize>,
    },
    /// Start a new or restored cluster once all its hubs run; never replaces voters that exist
    Bootstrap(DirectoryOption),
    /// Show the state of each hub, and the leader that orders landings
    Status(DirectoryOption),
    /// Wait until every hub serves and has caught up with a leader, so that any one may be restarted
    Wait(DirectoryOption),
    /// Choose new voters after a majority has lost its data; keeps the newest tips that any hub has
    Rebuild {
        #[command(flatten)]
        directory: DirectoryOption,
        /// Rebuild although there is a leader, as is needed after most hubs were restored from snapshots
        #[arg(long)]
        force: bool,
        /// Start an epoch of at least N, which a leaf names if it has seen a later one than the hubs
        #[arg(long, value_name = "N", requires = "force", value_parser = clap::value_parser!(u64).range(1..MAX_EPOCH / 2))]
        min_epoch: Option<u64>,
    },
    /// End an upgrade once every hub runs this release: enable its formats, and exclude earlier releases
    Finalize(DirectoryOption),
    /// Stop the hubs that run on this machine, and keep their data
    Down(DirectoryOption),
    /// Write keys and a configuration for each hub, for real machines
    Init {
        #[command(flatten)]
        directory: DirectoryOption,
        /// A hub, and the address at which clients and other hubs reach it; give at least two
        #[arg(long = "hub", value_name = "NAME=HOST:PORT", required = true, num_args = 1.., value_parser = parse_hub)]
        hubs: Vec<HubAddress>,
        /// A further DNS name or IP address for every hub's certificate, such as a load balancer's
        #[arg(long = "certificate-name", value_name = "HOST", value_parser = parse_certificate_name)]
        certificate_names: Vec<String>,
    },
    /// Add a hub to a running cluster, and write its configuration
    AddHub {
        /// The new hub; without an address it is started on a free loopback port
        #[arg(value_name = "NAME[=HOST:PORT]", value_parser = parse_new_hub)]
        hub: NewHub,
        #[command(flatten)]
        directory: DirectoryOption,
    },
    /// Remove a hub permanently; a live one first hands all that it has to two others
    RemoveHub {
        #[command(flatten)]
        removal: RemovalArguments,
    },
    /// Remove a hub and add one with a new name, in one step
    ReplaceHub {
        #[command(flatten)]
        removal: RemovalArguments,
        /// The new hub; without an address it is started on a free loopback port
        #[arg(value_name = "NEW_NAME[=HOST:PORT]", value_parser = parse_new_hub)]
        hub: NewHub,
    },
}

#[derive(Debug, Args)]
pub struct RemovalArguments {
    /// The hub to remove
    #[arg(value_parser = parse_hub_name)]
    name: String,
    #[command(flatten)]
    directory: DirectoryOption,
    /// Remove it although another hub is down or recovering, which can lose pushes that only those two hold, or
    /// although the voters have no majority, which can lose a landing
    #[arg(long)]
    force: bool,
    /// For a leaked key: revoke it before every member has stored its removal, and without a drain; implies --force
    #[arg(long)]
    revoke_now: bool,
}

impl RemovalArguments {
    fn apply(self, added: Option<NewHub>, context: &CommandContext) -> ApiResult<ClusterStatus> {
        Reconfiguration {
            added,
            removed_name: Some(self.name),
            force: self.force || self.revoke_now,
            revokes_at_once: self.revoke_now,
        }
        .apply(&self.directory.resolve(context), context)
    }
}

fn parse_certificate_name(text: &str) -> Result<String, weir_node::NodeError> {
    weir_node::validate_certificate_name(text)?;
    Ok(text.to_owned())
}

fn parse_hub_name(text: &str) -> Result<String, String> {
    // Any valid address will do.
    parse_hub(&format!("{text}=localhost:1")).map(|hub| hub.name)
}

fn parse_hub_count(text: &str) -> Result<usize, String> {
    let count = text
        .parse()
        .ok()
        .filter(|count| (MIN_HUB_COUNT..=MAX_HUB_COUNT).contains(count));
    count.ok_or_else(|| {
        format!("expected {MIN_HUB_COUNT} to {MAX_HUB_COUNT}; an acknowledgement needs two hubs")
    })
}

pub(super) fn parse_hub(text: &str) -> Result<HubAddress, String> {
    let (name, address) = text.split_once('=').ok_or("expected NAME=HOST:PORT")?;
    let hub = HubAddress {
        name: name.to_owned(),
        address: address.to_owned(),
    };
    weir_node::validate_hubs(std::slice::from_ref(&hub)).map_err(|error| error.to_string())?;
    if address
        .parse::<SocketAddr>()
        .is_ok_and(|address| address.ip().is_unspecified())
    {
        return Err(format!(
            "other machines cannot connect to {address}; give the address at which they reach {name}"
        ));
    }
    Ok(hub)
}

pub(super) fn run_cluster_command(
    command: ClusterCommand,
    context: &CommandContext,
) -> ApiResult<()> {
    let status = match command {
        ClusterCommand::Up {
            directory,
            hub_count,
        } => {
            let status = start_local_cluster(&directory.resolve(context), hub_count, context)?;
            let next_step = format!("Next: weir clone {} DIR", status.client_config);
            return context.print_result(&status, || status.format_table() + &next_step);
        }
        ClusterCommand::Status(directory) => ClusterStatus::collect(&ClusterDirectory::open(
            &directory.resolve(context),
            context,
        )?)?,
        ClusterCommand::Wait(directory) => wait_until_stable(
            &ClusterDirectory::open(&directory.resolve(context), context)?,
            context,
        )?,
        ClusterCommand::Bootstrap(directory) => {
            bootstrap_group(&directory.resolve(context), context)?
        }
        ClusterCommand::Rebuild {
            directory,
            force,
            min_epoch,
        } => rebuild_group(&directory.resolve(context), force, min_epoch, context)?,
        ClusterCommand::Finalize(directory) => {
            finalize_cluster(&directory.resolve(context), context)?
        }
        ClusterCommand::Down(directory) => {
            stop_local_cluster(&directory.resolve(context), context)?
        }
        ClusterCommand::Init {
            directory,
            hubs,
            certificate_names,
        } => {
            return run_init(
                &directory.resolve(context),
                hubs,
                certificate_names,
                context,
            );
        }
        ClusterCommand::AddHub { hub, directory } => Reconfiguration {
            added: Some(hub),
            ..Default::default()
        }
        .apply(&directory.resolve(context), context)?,
        ClusterCommand::RemoveHub { removal } => removal.apply(None, context)?,
        ClusterCommand::ReplaceHub { removal, hub } => removal.apply(Some(hub), context)?,
    };
    context.print_result(&status, || status.format_table())
}

fn run_init(
    path: &Path,
    hubs: Vec<HubAddress>,
    certificate_names: Vec<String>,
    context: &CommandContext,
) -> ApiResult<()> {
    let cluster = ClusterDirectory::create(path, hubs, certificate_names, context)?;
    let describe_hub = |hub: &HubAddress| {
        let config = escape_local_path(&cluster.get_hub_config_path(&hub.name));
        json!({ "name": hub.name, "address": hub.address, "config": config })
    };
    let hubs: Vec<_> = cluster.get_hubs().iter().map(describe_hub).collect();
    let client_config = escape_local_path(&cluster.get_client_config_path());
    context.print_result(
        &json!({ "hubs": hubs, "client_config": client_config }),
        || {
            format!(
                "Wrote the cluster's files to {0}.\n\
             NAME.toml    copy to that hub's machine, and run `weir hub --config NAME.toml`\n\
             client.toml  give to agents, for `weir clone`\n\
             admin.toml   the root keys; keep it secret, and keep a copy\n\
             Once every hub runs: weir cluster bootstrap --directory {0}",
                path.display()
            )
        },
    )
}

/// Creates a loopback cluster in `path` or restarts its stopped hubs, and returns when all serve. It waits only a few seconds
/// for a leader.
pub(crate) fn start_local_cluster(
    path: &Path,
    hub_count: Option<usize>,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let cluster = open_or_create_cluster(path, hub_count.unwrap_or(DEFAULT_HUB_COUNT), context)?;
    let actual_count = cluster.get_hubs().len();
    if let Some(hub_count) = hub_count.filter(|&hub_count| hub_count != actual_count) {
        let message = format!(
            "the cluster in {} has {actual_count} hubs, not {hub_count}",
            path.display()
        );
        return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(
            "omit `--hubs`; `weir cluster add-hub` and `remove-hub` change the number",
        ));
    }
    let mut local_hubs = spawn_stopped_hubs(&cluster, cluster.get_hubs())?;
    bootstrap_local_group(&cluster, &mut local_hubs, context)?;
    wait_until_serving(&cluster, cluster.get_hubs(), local_hubs, context)?;
    wait_for_leader(&cluster, context)
}

/// Stops the hubs of the cluster in `path` that run on this machine.
pub(crate) fn stop_local_cluster(
    path: &Path,
    context: &CommandContext,
) -> ApiResult<ClusterStatus> {
    let cluster = ClusterDirectory::open_locked(path, context)?;
    stop_hubs(&cluster, cluster.get_hubs())?;
    ClusterStatus::collect(&cluster)
}

fn open_or_create_cluster(
    path: &Path,
    hub_count: usize,
    context: &CommandContext,
) -> ApiResult<ClusterDirectory> {
    if !ClusterDirectory::exists(path)? {
        let addresses = find_free_addresses(hub_count)?.into_iter().zip(1..);
        let hubs = addresses.map(|(address, number)| HubAddress {
            name: format!("hub-{number}"),
            address,
        });
        match ClusterDirectory::create(path, hubs.collect(), Vec::new(), context) {
            // A concurrent command created it first.
            Err(error)
                if error.code == ErrorCode::AlreadyExists && ClusterDirectory::exists(path)? => {}
            result => return result,
        }
    }
    ClusterDirectory::open_locked(path, context)?.finish_creation()
}

/// Starts those of `hubs` that have no process. All must be loopback hubs.
pub(super) fn spawn_stopped_hubs(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
) -> ApiResult<Vec<LocalHub>> {
    let mut configs = Vec::new();
    for hub in hubs {
        let config = cluster
            .load_hub_config(&hub.name)?
            .filter(|config| config.listen.ip().is_loopback());
        let Some(config) = config else {
            let message = format!(
                "{} at {} has no loopback configuration here",
                hub.name, hub.address
            );
            return Err(
                ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
                    "run `weir hub --config {}.toml` on its machine",
                    hub.name
                )),
            );
        };
        configs.push((config, cluster.get_hub_config_path(&hub.name)));
    }
    configs
        .into_iter()
        .map(|(config, path)| LocalHub::start(config, path))
        .collect()
}

pub(super) fn stop_hubs(cluster: &ClusterDirectory, hubs: &[HubAddress]) -> ApiResult<()> {
    let configs = hubs
        .iter()
        .filter_map(|hub| cluster.load_hub_config(&hub.name).transpose());
    stop_hub_processes(&configs.collect::<ApiResult<Vec<_>>>()?)
}

/// Returns once each of `hubs` has served, or reports that it was removed. Fails early if one of `local_hubs` exits.
/// The default timeout bounds a stall, not a catch-up that advances.
pub(super) fn wait_until_serving(
    cluster: &ClusterDirectory,
    hubs: &[HubAddress],
    mut local_hubs: Vec<LocalHub>,
    context: &CommandContext,
) -> ApiResult<()> {
    let progress = Progress::start(context, "Catching up");
    let mut deadline = Instant::now() + context.get_timeout();
    let (mut last_backlog, mut largest_backlog, mut last_copied_bytes) = (0, 0, 0);
    let mut remaining_hubs = hubs.to_vec();
    loop {
        let mut reports = report_hubs(cluster, &remaining_hubs)?;
        reports.retain(|report| {
            !matches!(
                report.state,
                HubState::Reported(NodeState::Serving | NodeState::Draining | NodeState::Removed)
            )
        });
        remaining_hubs.retain(|hub| reports.iter().any(|report| report.name == hub.name));
        if reports.is_empty() {
            return Ok(());
        }
        local_hubs
            .iter_mut()
            .try_for_each(LocalHub::ensure_running)?;
        let backlog: u64 = reports
            .iter()
            .filter_map(|report| report.backlog_batch_count)
            .sum();
        // New pushes can add batches faster than large ones are copied.
        let copied_bytes: u64 = reports
            .iter()
            .filter_map(|report| Some(report.catch_up?.done_bytes))
            .sum();
        let has_copied = copied_bytes > std::mem::replace(&mut last_copied_bytes, copied_bytes);
        if backlog < std::mem::replace(&mut last_backlog, backlog) || has_copied {
            deadline = Instant::now() + context.get_timeout();
        }
        largest_backlog = largest_backlog.max(backlog);
        progress.update(largest_backlog - backlog, largest_backlog);
        if Instant::now() >= deadline {
            let states: Vec<_> = reports
                .iter()
                .map(|report| report.describe_state())
                .collect();
            return Err(create_timeout_error(format!(
                "timed out while {}",
                states.join(", ")
            )));
        }
        std::thread::sleep(if backlog > 0 {
            CATCH_UP_POLL_INTERVAL
        } else {
            POLL_INTERVAL
        });
    }
}

/// Returns the error of a wait for the hubs. `message` has their reports, which name the command that they wait for, if any.
pub(super) fn create_timeout_error(message: String) -> ApiError {
    let hint = if message.contains("`weir cluster rebuild")
        || message.contains("`weir cluster bootstrap")
    {
        "waiting may not suffice: start the missing hubs, or take a step that the message names"
    } else {
        CONTINUE_HINT
    };
    ApiError::new(ErrorCode::Timeout, message).with_hint(hint)
}
