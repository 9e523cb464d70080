//! `commit`.

use std::convert::identity;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_format::path::is_within;
use weir_gitdir::settings::{COMMIT_HOOK_NAMES, GitConfig};

use super::branch::{check_branch_choice, check_branch_name};
use super::commit_and_land::Delivery;
use super::new_directory::is_incomplete;
use super::outcome::{CommitOutcome, CommitResult};
use super::status::ChangeRecord;
use super::{Access, Operation, check_message};
use crate::context::Context;
use crate::history::fetch::{load_merge_bases, use_tree_with_history};
use crate::leaf::commit_marker::CommitMarker;
use crate::leaf::{Session, TreeAccess};
use crate::tree_state::record::{Attempt, OperationRecord};
use crate::tree_state::repeat::{is_result_in_use, load_outcome};
use crate::tree_state::saved::PickDescription;
use crate::{ApiError, ApiResult, ErrorCode, LocalPath};

/// Lists what a [`CommitRequest`] would commit, and stores nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PreviewCommitRequest(pub CommitRequest);

/// The result of a [`PreviewCommitRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitPreview {
    /// The changes that would be committed.
    pub changes: Vec<ChangeRecord>,
    /// The message of the commit, if it concludes a merge, a revert or a cherry-pick.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge_message: Option<String>,
    /// The target of the `land` whose conflicts the commit resolves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub landing_branch: Option<String>,
}

impl Operation for PreviewCommitRequest {
    const NAME: &str = "preview_commit";
    type Output = CommitPreview;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitPreview> {
        let request = &self.0;
        if let Some(branch) = &request.branch {
            check_branch_name(branch, session)?;
        }
        let paths = session.to_tree_paths(&request.paths, context)?;
        let allowed_paths = session.convert_paths(&request.allowed_paths, context)?;
        let changes = session.access_tree(
            context,
            "Reading files",
            TreeAccess::Preview,
            |tree, tree_context| tree.preview_commit(tree_context, &paths, &allowed_paths),
        )?;
        if request.branch.is_none() {
            session.require_branch(context)?;
        }
        session.check_partial_commit(&paths, context)?;
        let state = session.get_tree_state(context)?;
        session.authorize_commit(request.branch.as_ref().unwrap_or(&state.branch))?;
        let description = state
            .merge
            .map(|merge| describe_resolution(request, &merge.parents, session, context));
        Ok(CommitPreview {
            merge_message: description.transpose()?.map(|(_, message)| message),
            landing_branch: state.landing_branch,
            changes: changes.iter().map(ChangeRecord::from).collect(),
        })
    }
}

/// Records the working tree's changes as a new manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitRequest {
    /// The commit message. The commit that concludes a merge has a default.
    pub message: Option<String>,
    /// The branch to commit on, and to stay on.
    pub branch: Option<String>,
    /// Whether to wait until two hubs have acknowledged the commit.
    #[serde(default)]
    pub push: bool,
    /// Whether to land the commit, as a [`super::land::LandRequest`] does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub land: bool,
    /// The target of `land`, or else that of the `land` whose conflicts the commit resolves, or else `main`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub into: Option<String>,
    /// The files or directories to commit. Empty means all.
    #[serde(default)]
    pub paths: Vec<LocalPath>,
    /// Files to take even if they are ignored or seem to hold credentials.
    #[serde(default)]
    pub allowed_paths: Vec<LocalPath>,
    /// Whether to commit although git has hooks, which only the caller's process can run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_verify: bool,
}

impl Operation for CommitRequest {
    const NAME: &str = "commit";
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        if self.push || self.land || self.branch.is_some() {
            Access::Network
        } else {
            Access::Local
        }
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn get_timings(output: &mut CommitResult) -> Option<&mut crate::Timings> {
        Some(&mut output.timings)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        check_message(self.message.as_deref())?;
        let record = &OperationRecord::locate(self, session.tree_root, context);
        let delivery = Delivery {
            push: self.push,
            land: self.land,
            into: self.into.as_deref(),
        };
        // Without changes, a new command would have nothing to commit.
        if let Some(result) =
            delivery.resume_landing(record, |_, _| Ok(true), identity, session, context)?
        {
            return Ok(result);
        }
        if !self.push && !self.land {
            crate::leaf::require_store_links(session.leaf)?;
        }
        let start_time = Instant::now();
        let state = session.get_tree_state(context)?;
        // A repeated `--land` finds the tree on its target.
        if let Err(error) = session.authorize_commit(self.branch.as_ref().unwrap_or(&state.branch))
            && !(self.land && find_repeated_commit(self, Vec::new(), session, context)?.is_some())
        {
            return Err(error);
        }
        match &self.branch {
            None => session.require_branch(context)?,
            Some(branch) if *branch == state.branch && !session.is_detached()? => {}
            // The first run has left the branch, whose closing may not have reached this leaf.
            Some(_)
                if self.land
                    && find_repeated_commit(self, Vec::new(), session, context)?.is_some() => {}
            Some(branch) => {
                check_branch_choice(branch, state.id, session, context)?;
                session.check_replaced_branch(branch)?;
            }
        }
        if let Err(error) = delivery.check_target(self.branch.as_deref(), session, context)
            && find_repeated_commit(self, Vec::new(), session, context)?.is_none()
        {
            return Err(error);
        }
        if let Some(merge) = &state.merge {
            load_merge_bases(&merge.parents, session, context)?;
        }
        let paths = session.to_tree_paths(&self.paths, context)?;
        session.check_partial_commit(&paths, context)?;
        // With `--push` or `--land`, a repeat always has work to do, so it needs no record to be told from a new command.
        let earlier = record.read_attempt()?;
        let is_repeatable = self.push || self.land || earlier.is_some();
        let (id, changed_file_count) = record.run_attempt(&[], session, context, |attempt| {
            // The manifest reaches a hub before it is durable here, so its time must survive a power loss.
            CommitMarker(session).begin_directory_sync()?;
            match commit_tree(self, &paths, attempt, session, context) {
                Ok(commit) => Ok((commit.id, commit.changes.len())),
                Err(error)
                    if is_repeatable
                        && matches!(
                            error.code,
                            ErrorCode::NothingToCommit | ErrorCode::NotFound | ErrorCode::Usage
                        ) =>
                {
                    if let Some(commit) = find_repeated_commit(self, paths, session, context)? {
                        return Ok(commit);
                    }
                    if error.code == ErrorCode::NothingToCommit
                        && let Some(earlier) = &earlier
                        && let Some(id) = earlier.result_id
                        && is_result_in_use(id, self.push, session, context)?
                    {
                        return Ok((id, load_outcome(earlier, id, session)?.changed_file_count));
                    }
                    if self.land && error.code == ErrorCode::NothingToCommit {
                        let into = self.into.as_ref().map(|branch| format!(" --into {branch}"));
                        return Err(error.with_hint(format!(
                            "`weir land{}` lands the checked-out commit",
                            into.unwrap_or_default()
                        )));
                    }
                    Err(error)
                }
                Err(error) => Err(error),
            }
        })?;
        record.record_result(id)?;
        let outcome = CommitOutcome {
            id,
            changed_file_count,
            is_merge_input: false,
            start_time,
        };
        delivery.finish(outcome, identity, session, context)
    }
}

fn commit_tree(
    request: &CommitRequest,
    paths: &[Vec<u8>],
    attempt: &Attempt,
    session: &Session,
    context: &Context,
) -> ApiResult<weir_worktree::Commit> {
    let (author, message) = select_description(request, session, context)?;
    if !request.no_verify && !context.environment.tree_caller.runs_hooks {
        require_no_hooks(session)?;
    }
    // The commit would be a new root with none of the repository's files, and the newest head of its branch.
    if attempt.start_id.is_none() && is_incomplete(session.tree_root)? {
        return Err(ApiError::new(
            ErrorCode::InvalidState,
            "this working tree's first checkout has not finished",
        )
        .with_hint("run the `weir clone` or `weir worktree add` that was interrupted again"));
    }
    let request = weir_worktree::CommitRequest {
        description: weir_worktree::Description {
            author: &author,
            ..attempt.describe_commit(&message, context)
        },
        branch: request.branch.as_deref(),
        paths,
        allowed_paths: &session.convert_paths(&request.allowed_paths, context)?,
    };
    use_tree_with_history(session, context, "Reading files", |tree, tree_context| {
        tree.commit(tree_context, request)
    })
}

/// Fails if `git commit` may run a hook. The daemon never runs one.
fn require_no_hooks(session: &Session) -> ApiResult<()> {
    let config = GitConfig::read(session.tree_root)?;
    for name in COMMIT_HOOK_NAMES {
        let message = match config.list_hooks(name) {
            Ok(hooks) if hooks.is_empty() => continue,
            Ok(_) => format!("git has a {name} hook, and the daemon runs none"),
            Err(error) => format!("git may have a {name} hook: {error}"),
        };
        return Err(ApiError::new(ErrorCode::HookFailed, message)
            .with_hint("run `weir commit`, which runs the hooks, or pass `no_verify`"));
    }
    Ok(())
}

/// Returns the author and the message of the next commit.
fn select_description(
    request: &CommitRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<(String, String)> {
    // The attempt has just followed git.
    let tree = session.leaf.trees.open_tree(session.tree_root)?;
    match (tree.get_last_state().merge, &request.message) {
        (Some(merge), _) => describe_resolution(request, &merge.parents, session, context),
        (None, Some(message)) => Ok((context.environment.author.clone(), message.clone())),
        (None, None) => Err(ApiError::new(ErrorCode::Usage, "a commit needs a message")
            .with_hint("run `weir commit -m MESSAGE`")),
    }
}

/// Returns the author and the message of a commit with `parents` that concludes a merge, a revert or a cherry-pick.
fn describe_resolution(
    request: &CommitRequest,
    parents: &[Id],
    session: &Session,
    context: &Context,
) -> ApiResult<(String, String)> {
    let (author, default_message) = match PickDescription::find(parents, session)? {
        Some(pick) => (pick.author, pick.message),
        None => (None, format_resolution_message(parents)),
    };
    Ok((
        author.unwrap_or_else(|| context.environment.author.clone()),
        request.message.clone().unwrap_or(default_message),
    ))
}

/// Returns the default message of the commit that concludes a merge or a revert.
fn format_resolution_message(parents: &[Id]) -> String {
    match parents {
        // A pending merge has its parents sorted, and its commit may have the mainline first.
        [first, second] => format!(
            "Merge {:.12} and {:.12}",
            first.min(second),
            first.max(second)
        ),
        [_, _, ..] => format!("Merge {} heads", parents.len()),
        _ => "Resolve conflicts".to_owned(),
    }
}

/// Returns the checked-out commit and its number of changed files, if this same command made it and nothing has
/// changed since. That makes `commit --push` safe to repeat after any failure, with no state of its own.
fn find_repeated_commit(
    request: &CommitRequest,
    mut paths: Vec<Vec<u8>>,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<(Id, usize)>> {
    let Some(mut id) = session.get_current_id(context)? else {
        return Ok(None);
    };
    let history = session.leaf.queries.history();
    let mut manifest = history.read_manifest(id)?;
    // The first run has checked out its landing.
    if request.land
        && manifest.header().get_landing_term().is_some()
        && let [_, source] = manifest.header().parents[..]
        && session.leaf.queries.store().is_visible(source)?
    {
        (id, manifest) = (source, history.read_manifest(source)?);
    }
    let header = manifest.header();
    let (author, message) = describe_resolution(request, &header.parents, session, context)?;
    if header.message != message
        || ![&author, &context.environment.author].contains(&&header.author)
        || request
            .branch
            .as_ref()
            .is_some_and(|branch| *branch != header.branch)
    {
        return Ok(None);
    }
    let changes = history.diff(header.parents.first().copied(), Some(id))?;
    let is_unchanged = session.read_tree(context, |tree, tree_context| {
        loop {
            match tree.preview_commit(tree_context, &paths, &[]) {
                Err(weir_worktree::Error::NothingToCommit) => return Ok(true),
                // The first run committed this path's deletion.
                Err(weir_worktree::Error::PathNotFound(path))
                    if changes.iter().any(|change| is_within(&change.path, &path)) =>
                {
                    paths.retain(|other| *other != path);
                    if paths.is_empty() {
                        return Ok(true);
                    }
                }
                _ => return Ok(false),
            }
        }
    })?;
    Ok(is_unchanged.then_some((id, changes.len())))
}
