//! Administration commands: `cluster`, `hub`, `token` and `backup`.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod backup;
mod backup_epoch;
mod backup_pull;
mod bootstrap;
mod cluster;
mod consensus;
mod directory;
mod drain;
mod finalize;
mod forks;
mod group_report;
mod hub;
mod links;
mod membership;
mod probes;
mod process;
mod protection;
mod reconfiguration_plan;
mod reconfigure;
mod removal_lock;
mod revocations;
mod sole_copies;
mod status;
mod store_copy;
mod token;
mod token_issue;

use clap::Subcommand;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;

pub use self::process::{find_free_addresses, reserve_port};
pub use self::protection::{
    PauseArguments, PolicyArguments, ProtectionArguments, format_policy, print_pause,
    protect_branch, set_pause, set_protection,
};

/// The administration commands. They run in the calling process.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub enum AdminCommand {
    /// Create, start, inspect or change a cluster of hubs
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one hub in the foreground, until SIGTERM
    Hub(hub::HubArguments),
    /// Create, issue, list or revoke clients' tokens
    #[command(subcommand)]
    Token(token::TokenCommand),
    /// Back up a running cluster, or restore a hub from a backup
    #[command(subcommand)]
    Backup(backup::BackupCommand),
}

/// Runs `command` and prints its result through `context`.
pub fn run_command(command: AdminCommand, context: &CommandContext) -> ApiResult<()> {
    match command {
        AdminCommand::Cluster(command) => cluster::run_cluster_command(command, context),
        AdminCommand::Hub(arguments) => hub::run_hub_command(arguments, context),
        AdminCommand::Token(command) => token::run_token_command(command, context),
        AdminCommand::Backup(command) => backup::run_backup_command(command, context),
    }
}
