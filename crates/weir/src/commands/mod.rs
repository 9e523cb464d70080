//! The commands that operate on a leaf. Each module has one command's arguments, turns them into a
//! request of `weir_lib::operations`, and prints the result.

mod blame;
mod blob;
mod branch;
mod cat;
mod check;
mod checkout;
pub(crate) mod clone;
mod close;
mod commit;
mod deferred;
mod diff;
mod files;
mod git;
mod git_serve;
mod heads;
mod hooks;
mod land;
mod listing;
mod log;
mod merge;
mod merge_base;
mod options;
mod pull;
mod push;
mod reclone;
mod resolve;
mod restore;
mod revert;
mod scope;
mod show;
mod status;
mod tag;
pub(crate) mod verify;
mod wait;
mod worktree;

use clap::Subcommand;
use weir_admin::{protect_branch, set_pause, set_protection};
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::location::Location;

use self::branch::BranchCommand;
use crate::client::LeafClient;

/// The commands that operate on a leaf. They run in its daemon, or in this process if none is running.
#[derive(Debug, Subcommand)]
#[command(defer = true)]
pub(crate) enum LeafCommand {
    /// Show working tree changes, the connection, and unacknowledged and deferred counts
    Status(options::HubOption),
    /// Record the working tree's changes as a new manifest
    Commit(commit::CommitArguments),
    /// Wait until every local commit is acknowledged by two hubs, and land those on protected branches
    Push(push::PushArguments),
    /// Wait until this leaf has all that its hub has now; the working tree is not changed
    Pull,
    /// Wait until a manifest is visible on this leaf
    Wait(wait::WaitArguments),
    /// Update the working tree to a revision, or name the branch of the next commits
    Checkout(checkout::CheckoutArguments),
    /// Merge revisions into the working tree, and commit if there is no conflict
    Merge(merge::MergeArguments),
    /// Push, and have the hubs merge this commit into the tip of `main`
    Land(land::LandArguments),
    /// Commit the inverse of a revision's changes
    Revert(revert::PickArguments),
    /// Commit a revision's changes again, here
    CherryPick(revert::PickArguments),
    /// Mark conflicts as resolved where no edit can show it, or where marker text is intended
    Resolve(resolve::ResolveArguments),
    /// Discard the working tree's changes to paths, or take them from another revision
    Restore(restore::RestoreArguments),
    /// Retire a head, so that it is no longer open
    Close(close::CloseArguments),
    /// Show the timeline
    Log(log::LogArguments),
    /// Print a revision's whole message and its changes
    Show(show::ShowArguments),
    /// List the heads, with the tip of a protected branch first; also named `leaves`
    #[command(alias = "leaves")]
    Heads(heads::HeadsArguments),
    /// Operate on protected branches
    #[command(subcommand)]
    Branch(branch::BranchCommand),
    /// Give a revision a name that never moves, or list the tags
    Tag(tag::TagArguments),
    /// Record or list the results of checks, which a protected branch may require
    #[command(subcommand)]
    Check(check::CheckCommand),
    /// List a revision's files
    Files(files::FilesArguments),
    /// Print a file of a revision
    Cat(cat::CatArguments),
    /// Print a unified diff that `git apply` accepts
    Diff(diff::DiffArguments),
    /// Print the commit that last changed each line of a file
    Blame(blame::BlameArguments),
    /// Print the best common ancestor of two revisions
    MergeBase(merge_base::MergeBaseArguments),
    /// List deferred manifests with exactly what each is missing
    Deferred(deferred::DeferredArguments),
    /// Operate on blobs
    #[command(subcommand)]
    Blob(blob::BlobCommand),
    /// Manage the working trees that share this leaf's store
    #[command(subcommand)]
    Worktree(worktree::WorktreeCommand),
    /// Free disk space: replace the store with a new one of the same scope, keeping all work
    Reclone(reclone::RecloneArguments),
    /// Change the part of the repository that a scoped leaf holds
    #[command(subcommand)]
    Scope(scope::ScopeCommand),
    /// Import from git, export to git, or serve git clients
    #[command(subcommand)]
    Git(git::GitCommand),
}

/// Runs `command` on the leaf of the current directory, prints its outcome, and returns the exit
/// status.
pub(crate) fn run_leaf_command(command: LeafCommand, context: &CommandContext) -> ApiResult<u8> {
    // These are administration, and need no leaf.
    match command {
        LeafCommand::Branch(BranchCommand::Protect(arguments)) => {
            return protect_branch(arguments, context).map(|()| 0);
        }
        LeafCommand::Branch(BranchCommand::Unprotect(arguments)) => {
            return set_protection(&arguments, None, context).map(|()| 0);
        }
        LeafCommand::Branch(BranchCommand::Pause(arguments)) if arguments.directory.is_some() => {
            return set_pause(&arguments, true, context).map(|()| 0);
        }
        LeafCommand::Branch(BranchCommand::Resume(arguments)) if arguments.directory.is_some() => {
            return set_pause(&arguments, false, context).map(|()| 0);
        }
        // No leaf can be found through a dead mount.
        LeafCommand::Worktree(worktree::WorktreeCommand::Mount {
            dead_mount: Some(root),
            ..
        }) => return worktree::serve_tree(&root, context).map(|()| 0),
        _ => {}
    }
    let location = Location::find(&context.environment.working_directory)?;
    let client = LeafClient::new(&location, context)?;
    let exit_status = match dispatch_command(command, &client, context) {
        Ok(()) => 0,
        Err(error) => context.report_error(&error),
    };
    client.acknowledge_outcome()?;
    Ok(exit_status)
}

fn dispatch_command(
    command: LeafCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    match command {
        LeafCommand::Status(arguments) => status::run_status(arguments, client, context),
        LeafCommand::Commit(arguments) => commit::run_commit(arguments, client, context),
        LeafCommand::Push(arguments) => push::run_push(arguments, client, context),
        LeafCommand::Pull => pull::run_pull(client, context),
        LeafCommand::Wait(arguments) => wait::run_wait(arguments, client, context),
        LeafCommand::Checkout(arguments) => checkout::run_checkout(arguments, client, context),
        LeafCommand::Merge(arguments) => merge::run_merge(arguments, client, context),
        LeafCommand::Land(arguments) => land::run_land(arguments, client, context),
        LeafCommand::Revert(arguments) => revert::run_pick::<true>(arguments, client, context),
        LeafCommand::CherryPick(arguments) => revert::run_pick::<false>(arguments, client, context),
        LeafCommand::MergeBase(arguments) => merge_base::run_merge_base(arguments, client, context),
        LeafCommand::Resolve(arguments) => resolve::run_resolve(arguments, client, context),
        LeafCommand::Restore(arguments) => restore::run_restore(arguments, client, context),
        LeafCommand::Close(arguments) => close::run_close(arguments, client, context),
        LeafCommand::Log(arguments) => log::run_log(arguments, client, context),
        LeafCommand::Show(arguments) => show::run_show(arguments, client, context),
        LeafCommand::Branch(command) => branch::run_branch(command, client, context),
        LeafCommand::Tag(arguments) => tag::run_tag(arguments, client, context),
        LeafCommand::Check(command) => check::run_check(command, client, context),
        LeafCommand::Heads(arguments) => heads::run_heads(arguments, client, context),
        LeafCommand::Files(arguments) => files::run_files(arguments, client, context),
        LeafCommand::Blame(arguments) => blame::run_blame(arguments, client, context),
        LeafCommand::Cat(arguments) => cat::run_cat(arguments, client, context),
        LeafCommand::Diff(arguments) => diff::run_diff(arguments, client, context),
        LeafCommand::Deferred(arguments) => deferred::run_deferred(arguments, client, context),
        LeafCommand::Blob(arguments) => blob::run_blob(arguments, client, context),
        LeafCommand::Worktree(arguments) => worktree::run_worktree(arguments, client, context),
        LeafCommand::Reclone(arguments) => reclone::run_reclone(arguments, client, context),
        LeafCommand::Scope(arguments) => scope::run_scope(arguments, client, context),
        LeafCommand::Git(arguments) => git::run_git(arguments, client, context),
    }
}
