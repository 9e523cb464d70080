//! The command-line grammar.
//!
//! With `defer`, a process builds the options of its own subcommand only, which saves 0.2 ms at each start
//! (journal/command-line.md). A doc comment on a subcommand's type would then replace its help summary, so those
//! types have none, here and in `admin` and `commands`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Parser, Subcommand};

use crate::admin::AdminCommand;
use crate::commands::LeafCommand;
use crate::commands::clone::CloneArguments;

const EXIT_STATUS_HELP: &str = "\
Exit status: 0 success; 1 error; 2 usage; 3 merge conflicts; 4 not yet (safe to retry).
Environment: WEIR_AUTHOR names the author; WEIR_TOKEN overrides the configured token.";

/// Version control for fleets of coding agents.
#[derive(Debug, Parser)]
#[command(name = "weir", version, after_help = EXIT_STATUS_HELP)]
pub(crate) struct Arguments {
    #[command(flatten)]
    pub global: GlobalOptions,
    #[command(subcommand)]
    pub command: Command,
}

/// Options that every command accepts, before or after its name.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct GlobalOptions {
    /// Run as if started in DIR
    #[arg(
        short = 'C',
        id = "working_directory",
        value_name = "DIR",
        global = true
    )]
    pub working_directory: Option<PathBuf>,
    /// Print one JSON document on stdout, for errors too
    #[arg(long, global = true)]
    pub json: bool,
    /// Wait at most this long for hubs, locks and manifests [default: 30]
    #[arg(long, value_name = "SECONDS", global = true, value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
}

fn parse_seconds(text: &str) -> Result<Duration, String> {
    convert_seconds(text.parse().unwrap_or(f64::NAN))
}

/// Converts a timeout, which may be up to a year.
pub(crate) fn convert_seconds(seconds: f64) -> Result<Duration, String> {
    const MAX_TIMEOUT_SECONDS: f64 = 365.0 * 24.0 * 3600.0;
    if (0.0..=MAX_TIMEOUT_SECONDS).contains(&seconds) {
        Ok(Duration::from_secs_f64(seconds))
    } else {
        Err(format!(
            "expected a number of seconds from 0 to {MAX_TIMEOUT_SECONDS}"
        ))
    }
}

/// Every command.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub(crate) enum Command {
    /// Show a handoff, a deferral and a hub crash on a temporary cluster
    Demo,
    /// Create a leaf, check out `main` and start the leaf's daemon
    Clone(CloneArguments),
    #[command(flatten)]
    Leaf(LeafCommand),
    /// Make a store's node check its log and index against the disk now, and repair any damage
    Scrub {
        /// Scrub this data directory of a hub or leaf instead of the current leaf
        #[arg(long, value_name = "DIR")]
        data_directory: Option<PathBuf>,
    },
    /// Rehash every artifact and recompute the closure from the log, without the indexes
    Verify {
        /// Verify this data directory of a hub or leaf instead of the current leaf
        #[arg(long, value_name = "DIR")]
        data_directory: Option<PathBuf>,
    },
    /// Control the daemon that keeps this leaf in sync
    #[command(subcommand)]
    Daemon(DaemonCommand),
    #[command(flatten)]
    Admin(AdminCommand),
    /// Print a completion script for a shell
    Completions {
        /// The shell to generate the script for
        shell: clap_complete::Shell,
    },
}

#[derive(Debug, Subcommand)]
pub(crate) enum DaemonCommand {
    /// Start the daemon in the background unless it is running
    Start,
    /// Stop the daemon if it is running
    Stop,
    /// Run the daemon in the foreground
    Run,
}
