//! The operations on a leaf: one module for each, with its request and its result.

pub mod blame;
pub mod blob;
pub mod branch;
mod cancellation;
pub mod cat;
pub mod check;
pub mod checkout;
pub mod clone;
pub mod close;
pub mod commit;
mod commit_and_land;
pub(crate) mod continuation;
pub mod deferred;
pub mod diff;
pub mod files;
mod frame_loss;
pub mod git;
pub mod heads;
pub mod imported_tags;
pub mod land;
mod land_wait;
pub mod log;
pub mod merge;
pub mod merge_base;
pub mod merged_files;
mod new_directory;
pub(crate) mod outcome;
mod own_pushers;
pub mod pause;
pub mod pull;
pub mod push;
pub mod reclone;
mod registry;
pub mod resolve;
pub mod restore;
pub mod revert;
pub mod scope;
pub mod show;
mod staging;
pub mod status;
pub mod store;
pub mod tag;
pub mod wait;
pub mod worktree;

use std::time::Instant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_format::Id;
use weir_node::Connectivity;

pub use self::continuation::Continuation;
pub use self::outcome::CommitResult;
pub use self::registry::{OPERATION_NAMES, OperationVisitor, visit_operation};
pub(crate) use crate::history::hub_queries::build_leaf_query_config;
use crate::leaf::commit_marker::CommitMarker;
use crate::leaf::{confirm_unlinked_commit, protect_unpushed_commits};
pub use crate::tree_state::record::{OperationRecord, get_time_microseconds};
pub use crate::tree_state::unlanded::UnlandedCommit;
use crate::{ApiError, ApiResult, Context, ErrorCode, LocalPath, Session};

/// The branch that is protected from the start, and that `clone` and `worktree add` check out.
pub(crate) const DEFAULT_BRANCH: &str = "main";

/// A request to a leaf. Its JSON form is the `parameters` of a request to the socket API.
pub trait Operation: Serialize + DeserializeOwned {
    /// The name in the socket API.
    const NAME: &str;
    /// Whether an attempt that reads a damaged artifact has streamed and committed nothing, so that
    /// it can start again once the good copy has arrived.
    const RESTARTS_AFTER_REPAIR: bool = false;
    /// The result. Its JSON form is what `--json` prints and the socket API returns.
    type Output: Serialize + DeserializeOwned + 'static;

    /// Returns what the operation uses.
    fn get_access(&self) -> Access;

    /// Returns whether a leaf that has lost a frame runs the operation, because its result does not depend on which
    /// manifests the leaf shows.
    fn tolerates_lost_frame(&self) -> bool {
        false
    }

    /// Returns whether the operation writes an [`OperationRecord`], which its caller acknowledges.
    fn keeps_record(&self) -> bool {
        false
    }

    /// Returns the files that the operation may ask its caller to read. The caller refuses others.
    fn list_input_paths(&self) -> &[LocalPath] {
        &[]
    }

    /// Returns the timings of `output` to which [`run_operation`] adds the stage `git`, if it has any.
    fn get_timings(_output: &mut Self::Output) -> Option<&mut crate::Timings> {
        None
    }

    /// Makes one attempt. Callers use [`run_operation`].
    fn run(&self, session: &Session, context: &Context) -> ApiResult<Self::Output>;
}

/// What an operation uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// It reads what the leaf holds, or asks one hub with the caller's own token.
    Query,
    /// It writes to the leaf, and needs no hub.
    Local,
    /// It may wait for the leaf's connection to a hub.
    Network,
}

/// Runs `request`.
pub fn run_operation<R: Operation>(
    request: &R,
    session: &Session,
    context: &Context,
) -> ApiResult<R::Output> {
    let mut result = run_with_repairs(request, session, context)
        .map_err(|error| frame_loss::add_reclone_hint(error, session.leaf));
    if let Some(id) = session.sink.get_last_manifest_id()
        && let Err(error) = CommitMarker(session).remove_marker(id)
    {
        tracing::warn!(%error, "cannot delete the marker of a finished commit");
    }
    let (start_time, earlier_duration) = (Instant::now(), *session.git_duration.lock());
    let may_write = request.get_access() != Access::Query;
    let link_error = may_write.then(|| protect_unpushed_commits(session.leaf).err());
    crate::leaf::finish_command(session, may_write, context);
    if let (Ok(_), Some(error)) = (&result, link_error.flatten())
        && let Some(id) = session.sink.get_last_manifest_id()
    {
        confirm_unlinked_commit(id, &error, session.leaf, context)?;
    }
    if let Some(timings) = result.as_mut().ok().and_then(R::get_timings) {
        timings.insert(
            "git".to_owned(),
            crate::to_microseconds(earlier_duration + start_time.elapsed()),
        );
    }
    result
}

/// An operation that reads a damaged artifact waits for the good copy, since without a daemon
/// nothing would fetch it afterwards.
fn run_with_repairs<R: Operation>(
    request: &R,
    session: &Session,
    context: &Context,
) -> ApiResult<R::Output> {
    if !request.tolerates_lost_frame() {
        session.leaf.require_whole_log()?;
    }
    if request.get_access() != Access::Query {
        session.leaf.write_access.clone()?;
        session.leaf.wait_for_disk_space(context);
    }
    if !session.leaf.has_lost_frame()
        && let Err(error) = outcome::record_interrupted_commit(session, context)
    {
        context.report_notice(&format!("an interrupted commit may be unlanded: {error}"));
    }
    let deadline = Instant::now() + context.get_timeout();
    loop {
        let result = continuation::resume_operation(session, context);
        let error = match result.unwrap_or_else(|| request.run(session, context)) {
            Err(error) if error.code == ErrorCode::Damaged => error,
            Err(error) if fetch_tree_manifest(&error, session, context)? => continue,
            result => return result,
        };
        if session.leaf.connectivity == Connectivity::Offline {
            return Err(error.with_hint(
                "run `weir daemon start`, so that a good copy can be fetched, and retry",
            ));
        }
        if !(session.leaf.wait_for_repairs(deadline, context) && R::RESTARTS_AFTER_REPAIR) {
            return Err(error);
        }
    }
}

/// Fetches the manifest of [`find_missing_tree_manifest`], and returns whether it did.
fn fetch_tree_manifest(error: &ApiError, session: &Session, context: &Context) -> ApiResult<bool> {
    if session.leaf.connectivity != Connectivity::Offline
        && !session.leaf.has_lost_frame()
        && let Some(id) = find_missing_tree_manifest(error, session, context)?
    {
        session.leaf.wait_until_visible(id, context)?;
        return Ok(true);
    }
    Ok(false)
}

/// Returns the manifest that `error` names, if the leaf lacks it and the working tree is at it or is merging it.
/// `reclone` drops those of a tree that was moved or copied, since it cannot find that tree.
pub fn find_missing_tree_manifest(
    error: &ApiError,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Id>> {
    let parse_id = |error: &ApiError| error.details.get("id")?.as_str()?.parse::<Id>().ok();
    let Some(id) = parse_id(error).filter(|_| error.code == ErrorCode::NotVisible) else {
        return Ok(None);
    };
    let is_needed = match session.get_tree_state(context) {
        Ok(state) => {
            state.id == Some(id) || state.merge.is_some_and(|merge| merge.parents.contains(&id))
        }
        // Opening a tree reads the manifest that it is at.
        Err(tree_error) => parse_id(&tree_error) == Some(id),
    };
    Ok((is_needed && !session.leaf.node.store().is_visible(id)?).then_some(id))
}

/// Returns the error for parameters that are incomplete or contradict each other.
fn build_usage_error(message: &str) -> ApiError {
    ApiError::new(ErrorCode::Usage, message)
}

/// Fails if `message` is blank, which is usually an unset variable, or has a credential. It could never be amended.
fn check_message(message: Option<&str>) -> ApiResult<()> {
    if message.is_some_and(|text| text.trim().is_empty()) {
        return Err(
            ApiError::new(ErrorCode::Usage, "the message of -m is blank")
                .with_hint("describe the change with `-m MESSAGE`"),
        );
    }
    if let Some(credential) = message.and_then(weir_history::find_credential) {
        return Err(ApiError::new(
            ErrorCode::CredentialsFound,
            format!("the message of -m has {credential}"),
        )
        .with_hint("every commit is replicated permanently; remove it from the message"));
    }
    Ok(())
}
