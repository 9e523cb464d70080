//! The command-line grammar.
//!
//! With `defer`, a process builds the options of its own subcommand only, which saves 0.2 ms at each start
//! (journal/design/command-line.md). A doc comment on a subcommand's type would then replace its help summary, so those
//! types have none, here and in `admin` and `commands`.

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use weir_admin::AdminCommand;
use weir_console::options::GlobalOptions;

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
