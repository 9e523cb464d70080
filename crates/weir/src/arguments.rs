//! The command-line grammar.
//!
//! With `defer`, a process builds the options of its own subcommand only, which saves 0.2 ms at each start
//! (journal/command-line.md). A doc comment on a subcommand's type would then replace its help summary, so those
//! types have none, here and in `admin` and `commands::git`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Parser, Subcommand};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;

use crate::admin::AdminCommand;
use crate::commands::git::GitCommand;

const EXIT_STATUS_HELP: &str = "\
Exit status: 0 success; 1 error; 2 usage; 3 merge conflicts; 4 not yet (safe to retry).
Environment: WEIR_AUTHOR names the author; WEIR_TOKEN overrides the configured token.";

/// Version control for fleets of coding agents.
#[derive(Debug, Parser)]
#[command(name = "weir", version, after_help = EXIT_STATUS_HELP)]
pub struct Arguments {
    #[command(flatten)]
    pub global: GlobalOptions,
    #[command(subcommand)]
    pub command: Command,
}

/// Options that every command accepts, before or after its name.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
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
    const MAX_TIMEOUT_SECONDS: f64 = 365.0 * 24.0 * 3600.0;
    match text.parse::<f64>() {
        Ok(seconds) if (0.0..=MAX_TIMEOUT_SECONDS).contains(&seconds) => {
            Ok(Duration::from_secs_f64(seconds))
        }
        _ => Err(format!(
            "expected a number of seconds from 0 to {MAX_TIMEOUT_SECONDS}"
        )),
    }
}

/// Every command.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub enum Command {
    /// Show a handoff, a deferral and a hub crash on a temporary cluster
    Demo,
    /// Create a leaf, check out `main` and start the leaf's daemon
    Clone(CloneArguments),
    #[command(flatten)]
    Leaf(LeafCommand),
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

/// The commands that operate on a leaf. They run in its daemon, or in this process if none is running.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub enum LeafCommand {
    /// Show working tree changes, the connection, and unacknowledged and deferred counts
    Status(HubOption),
    /// Record the working tree's changes as a new manifest
    Commit(CommitArguments),
    /// Wait until every local commit is acknowledged by two hubs
    Push,
    /// Wait until this leaf has all that its hub has now; the working tree is not changed
    Pull,
    /// Wait until a manifest is visible on this leaf
    Wait {
        /// The manifest's full id
        id: String,
    },
    /// Update the working tree to a revision, or name the branch of the next commits
    Checkout(CheckoutArguments),
    /// Merge revisions into the working tree, and commit if there is no conflict
    Merge(MergeArguments),
    /// Merge this branch with the open heads of `main`, commit on `main`, and push
    Land(LandArguments),
    /// Commit the inverse of a revision's changes
    Revert(RevertArguments),
    /// Discard the working tree's changes to paths, or take them from another revision
    Restore(RestoreArguments),
    /// Retire a head, so that it is no longer open
    Close(CloseArguments),
    /// Show the timeline
    Log(LogArguments),
    /// Print a revision's whole message and its changes
    Show(ShowArguments),
    /// List the heads
    Leaves(LeavesArguments),
    /// List a revision's files
    Files(FilesArguments),
    /// Print a file of a revision
    Cat(CatArguments),
    /// Print a unified diff that `git apply` accepts
    Diff(DiffArguments),
    /// List deferred manifests with exactly what each is missing
    Deferred(DeferredArguments),
    /// Operate on blobs
    #[command(subcommand)]
    Blob(BlobCommand),
    /// Manage the working trees that share this leaf's store
    #[command(subcommand)]
    Worktree(WorktreeCommand),
    /// Change the part of the repository that a scoped leaf holds
    #[command(subcommand)]
    Scope(ScopeCommand),
    /// Import from or export to git
    #[command(subcommand)]
    Git(GitCommand),
}

// Selects a hub to answer a query instead of the local store.
#[derive(Debug, Args)]
pub struct HubOption {
    /// Ask this hub, and no other
    #[arg(long = "hub", value_name = "NAME")]
    pub hub_name: Option<String>,
}

#[derive(Debug, Args)]
pub struct CloneArguments {
    /// The cluster's client.toml
    #[arg(value_name = "CLIENT_TOML")]
    pub client_config: PathBuf,
    /// The directory to create; it must be empty if it exists
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// Prefer this hub while it is healthy
    #[arg(long = "hub", value_name = "NAME")]
    pub hub_name: Option<String>,
    #[command(flatten)]
    pub scope: ScopeOptions,
    /// Follow the feed of this leaf on the same machine instead of a hub's
    #[arg(long, value_name = "LEAF_DIRECTORY")]
    pub relay: Option<PathBuf>,
    /// Do not write the working tree's files
    #[arg(long)]
    pub no_checkout: bool,
    /// Do not leave a daemon running
    #[arg(long)]
    pub no_daemon: bool,
}

// Limits what a leaf holds.
#[derive(Debug, Args)]
pub struct ScopeOptions {
    /// Hold the branches that match GLOB; may be repeated
    #[arg(long = "branch", value_name = "GLOB")]
    pub branches: Vec<String>,
    /// Hold N generations of history below each head
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub depth: Option<u32>,
    /// Hold this manifest, whatever its branch
    #[arg(long = "rev", value_name = "ID")]
    pub revision: Option<Id>,
}

#[derive(Debug, Subcommand)]
pub enum ScopeCommand {
    /// Add branches or history to a scoped leaf
    Widen(ScopeOptions),
}

#[derive(Debug, Subcommand)]
pub enum DaemonCommand {
    /// Start the daemon in the background unless it is running
    Start,
    /// Stop the daemon if it is running
    Stop,
    /// Run the daemon in the foreground
    Run,
}

// The message of a new commit.
#[derive(Debug, Args)]
pub struct MessageOption {
    /// The commit message, or with several -m its paragraphs; merges and reverts have a default
    #[arg(
        id = "message",
        short,
        long,
        value_name = "MESSAGE",
        allow_hyphen_values = true
    )]
    paragraphs: Vec<String>,
}

impl MessageOption {
    /// Returns the message, if one was given. A blank one is usually an unset variable, and could never be amended.
    pub fn join_paragraphs(&self) -> ApiResult<Option<String>> {
        let paragraphs = self
            .paragraphs
            .iter()
            .map(String::as_str)
            .filter(|text| !text.trim().is_empty());
        match paragraphs.collect::<Vec<_>>().join("\n\n") {
            _ if self.paragraphs.is_empty() => Ok(None),
            message if message.is_empty() => Err(ApiError::new(
                ErrorCode::Usage,
                "the message of -m is blank",
            )
            .with_hint("describe the change with `-m MESSAGE`")),
            message => Ok(Some(message)),
        }
    }
}

#[derive(Debug, Args)]
pub struct CommitArguments {
    #[command(flatten)]
    pub message: MessageOption,
    /// Commit on this branch, and stay on it
    #[arg(long, value_name = "NAME")]
    pub branch: Option<String>,
    /// Wait until two hubs have acknowledged the commit
    #[arg(long)]
    pub push: bool,
    /// List what would be committed, and store nothing
    #[arg(long, conflicts_with = "push")]
    pub dry_run: bool,
    /// Commit only these files or directories
    #[arg(value_name = "PATH")]
    pub paths: Vec<PathBuf>,
}

#[derive(Debug, Args)]
pub struct CheckoutArguments {
    /// An id, a unique id prefix or a branch; a full id is waited for
    #[arg(value_name = "REV", required_unless_present = "new_branch")]
    pub revision: Option<String>,
    /// Name the branch of the next commits
    #[arg(long, short = 'b', value_name = "NAME")]
    pub new_branch: Option<String>,
    /// Discard uncommitted changes
    #[arg(long, short, requires = "revision")]
    pub force: bool,
}

#[derive(Debug, Args)]
pub struct MergeArguments {
    /// Ids, unique id prefixes or branches; a full id is waited for
    #[arg(value_name = "REV", required_unless_present_any = ["all_heads", "abort"])]
    pub revisions: Vec<String>,
    /// Merge every open head of the current branch
    #[arg(long)]
    pub all_heads: bool,
    #[command(flatten)]
    pub message: MessageOption,
    /// Leave the result in the working tree for `commit`
    #[arg(long, conflicts_with = "message")]
    pub no_commit: bool,
    /// Wait until two hubs have acknowledged the merge
    #[arg(long, conflicts_with = "no_commit")]
    pub push: bool,
    /// Abandon the merge in progress and restore the files that it changed
    #[arg(long, conflicts_with_all = ["revisions", "all_heads", "message", "no_commit", "push"])]
    pub abort: bool,
}

#[derive(Debug, Args)]
pub struct LandArguments {
    /// The branch to land on
    #[arg(long = "into", value_name = "BRANCH", default_value = "main")]
    pub target_branch: String,
    #[command(flatten)]
    pub message: MessageOption,
}

#[derive(Debug, Args)]
pub struct RevertArguments {
    /// The revision whose changes to undo; for a merge, what it took from other branches
    #[arg(value_name = "REV")]
    pub revision: String,
    #[command(flatten)]
    pub message: MessageOption,
}

#[derive(Debug, Args)]
pub struct RestoreArguments {
    /// The files or directories to restore
    #[arg(value_name = "PATH", required = true)]
    pub paths: Vec<PathBuf>,
    /// Take the content from this revision instead of the checked-out one
    #[arg(long = "from", value_name = "REV")]
    pub revision: Option<String>,
}

#[derive(Debug, Args)]
pub struct CloseArguments {
    /// The head to close
    #[arg(value_name = "REV")]
    pub revision: String,
    /// Wait until two hubs have acknowledged the closing manifest
    #[arg(long)]
    pub push: bool,
}

// Selects one page of a list.
#[derive(Debug, Args)]
pub struct PageOptions {
    /// Print at most N entries
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub limit: Option<u64>,
    /// Continue from the `next_cursor` of an earlier call
    #[arg(long, allow_hyphen_values = true)]
    pub cursor: Option<String>,
}

#[derive(Debug, Args)]
pub struct LogArguments {
    /// Show this revision and its ancestors [default: the checked-out revision]
    #[arg(value_name = "REV")]
    pub revision: Option<String>,
    /// Show every visible manifest, on all branches
    #[arg(long, conflicts_with = "revision")]
    pub all: bool,
    #[command(flatten)]
    pub page: PageOptions,
    #[command(flatten)]
    pub hub: HubOption,
    /// Show only the manifests that changed this file or directory
    #[arg(value_name = "PATH", last = true)]
    pub path: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct LeavesArguments {
    /// List only the heads of this branch
    #[arg(long, value_name = "NAME")]
    pub branch: Option<String>,
    /// Omit closed heads
    #[arg(long)]
    pub open: bool,
    #[command(flatten)]
    pub page: PageOptions,
    #[command(flatten)]
    pub hub: HubOption,
}

#[derive(Debug, Args)]
pub struct FilesArguments {
    /// An id, a unique id prefix or a branch
    #[arg(value_name = "REV")]
    pub revision: String,
    #[command(flatten)]
    pub page: PageOptions,
    #[command(flatten)]
    pub hub: HubOption,
}

#[derive(Debug, Args)]
pub struct CatArguments {
    /// An id, a unique id prefix or a branch
    #[arg(value_name = "REV")]
    pub revision: String,
    /// The file's path from the repository root
    #[arg(value_name = "PATH")]
    pub path: OsString,
    #[command(flatten)]
    pub hub: HubOption,
}

#[derive(Debug, Args)]
pub struct DiffArguments {
    /// The old side [default: the checked-out revision]
    #[arg(value_name = "REV")]
    pub old_revision: Option<String>,
    /// The new side [default: the working tree]
    #[arg(value_name = "REV")]
    pub new_revision: Option<String>,
    #[command(flatten)]
    pub options: DiffOptions,
}

#[derive(Debug, Args)]
pub struct ShowArguments {
    /// An id, a unique id prefix or a branch [default: the checked-out revision]
    #[arg(value_name = "REV")]
    pub revision: Option<String>,
    #[command(flatten)]
    pub options: DiffOptions,
}

// Selects what is printed of a difference.
#[derive(Debug, Args)]
pub struct DiffOptions {
    /// List the changed files instead of printing a patch
    #[arg(long)]
    pub name_only: bool,
    /// Compare only these files or directories
    #[arg(value_name = "PATH", last = true)]
    pub paths: Vec<PathBuf>,
}

#[derive(Debug, Args)]
pub struct DeferredArguments {
    /// Show only this manifest
    pub id: Option<String>,
    #[command(flatten)]
    pub page: PageOptions,
    #[command(flatten)]
    pub hub: HubOption,
}

#[derive(Debug, Subcommand)]
pub enum BlobCommand {
    /// Store files' content and push it, to supply what a deferred manifest is missing
    Put {
        /// The files whose content to store; `-` is stdin
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(Debug, Subcommand)]
pub enum WorktreeCommand {
    /// Create another working tree on this leaf's store
    Add {
        /// The directory to create; it must be empty if it exists
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The revision to check out [default: main]
        #[arg(value_name = "REV")]
        revision: Option<String>,
    },
    /// List this leaf's working trees
    List,
    /// Delete a working tree that `worktree add` created
    Remove {
        /// The working tree's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Delete it even if it has uncommitted changes or contains another leaf
        #[arg(long, short)]
        force: bool,
    },
}
