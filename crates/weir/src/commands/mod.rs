//! The commands that operate on a leaf, one module for each group.

mod checkout;
pub mod clone;
mod close;
mod commit;
mod diff;
pub mod git;
mod heads;
mod intent;
mod listing;
mod merge;
mod new_directory;
mod outcome;
mod query;
mod retry;
mod revert;
mod revision;
mod show;
mod staging;
mod status;
mod sync;
pub mod verify;
mod worktree;

use std::ffi::OsString;
use std::time::Instant;

use weir_api::{ApiResult, ErrorCode};
use weir_node::Connectivity;

pub use self::intent::get_time_microseconds;
use self::retry::RetryRecord;
use crate::arguments::{BlobCommand, LeafCommand, ScopeCommand};
use crate::context::Context;
use crate::daemon::client::{Dispatch, forward_or_lock};
use crate::leaf::{Leaf, Session};
use crate::location::Location;

/// The branch that `clone` and `worktree add` check out.
const DEFAULT_BRANCH: &str = "main";

/// Sends `command_line` to the leaf's daemon. If there is none, opens the leaf with `connectivity` and calls
/// `run_locally`, which does what the daemon would. Returns the exit status.
fn run_on_leaf(
    location: &Location,
    connectivity: Connectivity,
    context: &Context,
    command_line: &[OsString],
    run_locally: impl FnOnce(&Session) -> ApiResult<()>,
) -> ApiResult<u8> {
    match forward_or_lock(location, context, command_line)? {
        Dispatch::Finished { exit_status } => Ok(exit_status),
        Dispatch::Locked(lock) => {
            let leaf = Leaf::open(&lock, connectivity, context)?;
            let result = run_locally(&Session::new(&leaf, &location.tree_root));
            leaf.close();
            result.map(|()| 0)
        }
    }
}

/// Runs `command` for this process's user, in the daemon or here. Prints its outcome and returns its exit status.
pub fn submit_leaf_command(
    command: LeafCommand,
    context: &Context,
    command_line: &[OsString],
) -> ApiResult<u8> {
    let location = Location::find(&context.environment.working_directory)?;
    let record = RetryRecord::is_kept_by(&command)
        .then(|| RetryRecord::locate(&command, &location.tree_root, context));
    let exit_status = run_on_leaf(
        &location,
        select_connectivity(&command),
        context,
        command_line,
        |session| run_leaf_command(command, session, context),
    )
    .unwrap_or_else(|error| context.report_error(&error));
    if [0, ErrorCode::MergeConflict.get_exit_status()].contains(&exit_status) {
        record.inspect(|record| record.remove());
    }
    Ok(exit_status)
}

/// Returns whether `command` only reads what the leaf holds, or what the hub of its `--hub` option answers.
pub fn is_query(command: &LeafCommand) -> bool {
    use LeafCommand::*;
    matches!(
        command,
        Status(_) | Log(_) | Show(_) | Leaves(_) | Files(_) | Cat(_) | Diff(_) | Deferred(_)
    )
}

/// Returns whether `command` may need a hub when there is no daemon. The others connect to nothing.
fn select_connectivity(command: &LeafCommand) -> Connectivity {
    use LeafCommand::*;
    match command {
        Commit(arguments) if !arguments.push => Connectivity::Offline,
        Close(arguments) if !arguments.push => Connectivity::Offline,
        _ if is_query(command) => Connectivity::Offline,
        _ => Connectivity::Client,
    }
}

/// Runs `command` and prints its result.
///
/// A command that reads a damaged artifact waits for the good copy, since without a daemon nothing would fetch it
/// afterwards. It then runs again if a failed attempt prints and commits nothing.
pub fn run_leaf_command(
    command: LeafCommand,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    use LeafCommand::{Checkout, Land, Merge, Restore, Worktree};
    let is_repeatable = matches!(
        command,
        Checkout(_) | Restore(_) | Merge(_) | Land(_) | Worktree(_)
    );
    let deadline = Instant::now() + context.get_timeout();
    loop {
        let error = match dispatch_command(&command, session, context) {
            Err(error) if error.code == ErrorCode::Damaged => error,
            result => return result,
        };
        if session.leaf.connectivity == Connectivity::Offline {
            return Err(error.with_hint(
                "run `weir daemon start`, so that a good copy can be fetched, and retry",
            ));
        }
        if !(session.leaf.wait_for_repairs(deadline, context) && is_repeatable) {
            return Err(error);
        }
    }
}

fn dispatch_command(command: &LeafCommand, session: &Session, context: &Context) -> ApiResult<()> {
    let locate_record = || RetryRecord::locate(command, session.tree_root, context);
    match command {
        LeafCommand::Status(hub) => status::run_status(hub, session, context),
        LeafCommand::Commit(arguments) => {
            commit::run_commit(arguments, &locate_record(), session, context)
        }
        LeafCommand::Push => sync::run_push(session, context),
        LeafCommand::Pull => sync::run_pull(session, context),
        LeafCommand::Wait { id } => sync::run_wait(id, session, context),
        LeafCommand::Checkout(arguments) => {
            checkout::run_checkout(arguments, &locate_record(), session, context)
        }
        LeafCommand::Merge(arguments) => {
            merge::run_merge(arguments, &locate_record(), session, context)
        }
        LeafCommand::Land(arguments) => {
            merge::run_land(arguments, &locate_record(), session, context)
        }
        LeafCommand::Revert(arguments) => {
            revert::run_revert(arguments, &locate_record(), session, context)
        }
        LeafCommand::Restore(arguments) => checkout::run_restore(arguments, session, context),
        LeafCommand::Close(arguments) => {
            close::run_close(arguments, &locate_record(), session, context)
        }
        LeafCommand::Log(arguments) => query::run_log(arguments, session, context),
        LeafCommand::Show(arguments) => show::run_show(arguments, session, context),
        LeafCommand::Leaves(arguments) => query::run_leaves(arguments, session, context),
        LeafCommand::Files(arguments) => query::run_files(arguments, session, context),
        LeafCommand::Cat(arguments) => query::run_cat(arguments, session, context),
        LeafCommand::Diff(arguments) => diff::run_diff(arguments, session, context),
        LeafCommand::Deferred(arguments) => query::run_deferred(arguments, session, context),
        LeafCommand::Blob(BlobCommand::Put { files }) => {
            sync::run_blob_put(files, session, context)
        }
        LeafCommand::Worktree(command) => worktree::run_worktree(command, session, context),
        LeafCommand::Scope(ScopeCommand::Widen(options)) => {
            sync::run_scope_widen(options, session, context)
        }
        LeafCommand::Git(command) => git::run_command(command.clone(), session, context),
    }
}
