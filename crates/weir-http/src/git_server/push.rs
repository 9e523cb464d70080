//! A push: its commits go to the hubs, and then its landings and tags to their leader.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::Duration;

use weir_format::Id;
use weir_git::{
    ImportedPush, PushOrder, PushRequest, RefChange, Warning, build_push_landing_message,
};
use weir_history::HistoryError;
use weir_lib::operations::push::LandingRecord;
use weir_lib::operations::tag::CreateTagResult;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_protocol::{
    Action, BranchRequest, BranchResponse, LandingKind, LandingOutcome, LandingRequest,
    RefusalReason, Tag,
};

use super::GitServer;
use super::branch_locks::BranchLocks;
use super::hub_session::HubSession;
use super::hub_sink::HubSink;

/// How long a push goes on sending uploads of an earlier release.
const MAX_OLD_UPLOAD_DURATION: Duration = Duration::from_secs(2);

/// Carries out the push in `body`, and returns its report.
pub(super) fn receive_push(
    server: &GitServer,
    session: &HubSession<'_>,
    mut body: File,
) -> ApiResult<Vec<u8>> {
    let request = PushRequest::read(&mut body)?;
    if request.updates.is_empty() {
        return Ok(Vec::new());
    }
    let push = match store_commits(server, session, &request, body) {
        Ok(push) => push,
        // git prints the reason for a ref, but not the body of an error response.
        Err(error) => {
            let outcomes = vec![Err(describe_error(error)); request.updates.len()];
            return Ok(request.encode_report(&outcomes, &[]));
        }
    };
    let mut messages = Vec::new();
    for Warning { name, message, .. } in push.warnings {
        messages.push(format!("warning: {name}: {message}"));
    }
    let mut outcomes = Vec::new();
    for (update, change) in request.updates.iter().zip(push.changes) {
        let outcome = match change {
            RefChange::Finished => Ok(()),
            RefChange::Landing { branch, sources } => {
                land_commit(server, session, &branch, &sources)
                    .map(|message| messages.push(message))
            }
            RefChange::Tag(tag) => create_tag(server, session, tag).map_err(describe_error),
            RefChange::Refused(reason) => Err(reason),
        };
        tracing::info!(
            name = update.name,
            new_id = update.new_id,
            ?outcome,
            "git push"
        );
        outcomes.push(outcome);
    }
    server
        .old_uploads
        .send_objects(server, session, Some(MAX_OLD_UPLOAD_DURATION));
    Ok(request.encode_report(&outcomes, &messages))
}

/// Stores the commits of `request`, and moves their unprotected branches under the locks of those.
fn store_commits(
    server: &GitServer,
    session: &HubSession<'_>,
    request: &PushRequest,
    pack: File,
) -> ApiResult<ImportedPush> {
    if let Some(option) = &request.unknown_option {
        let message =
            format!("the push option {option:.100?} is unknown; expected allow-credentials");
        return Err(ApiError::new(ErrorCode::InvalidInput, message));
    }
    let updates = &request.updates;
    // The commits of a tag would be stored before the leader refuses it.
    if session.find_confined_token().is_some()
        && updates
            .iter()
            .any(|update| update.name.starts_with("refs/tags/"))
    {
        session.ask_leader(&BranchRequest::CreateTags(Vec::new()))?;
    }
    let (mirror, leaf) = (&server.mirror, &*server.leaf);
    let objects = mirror.index_pack(updates, pack)?;
    // git cannot hold `a` beside `a/b`, so the creation of `a/b` takes the lock of `a` too.
    let directories = mirror.list_new_branch_directories(updates);
    let mut branches = mirror.list_unprotected_branches(updates);
    branches.extend(directories.iter().map(|(directory, _)| directory.clone()));
    let (locks, earlier_heads) = BranchLocks::acquire(session, branches)?;
    let sink = HubSink::new(session, leaf, Some(&locks));
    let result = leaf.wait_until_visible(&earlier_heads).and_then(|()| {
        let has_deletion = updates.iter().any(|update| update.new_id.is_none());
        let number = if has_deletion {
            locks.allocate_number()?
        } else {
            None
        };
        let order = PushOrder {
            deletion_number: number,
            reserve_time: &|time| {
                (locks.reserve_time(time)).map_err(|error| HistoryError::Storage(error.into()))
            },
        };
        Ok(mirror.import_push(&leaf.get_bridge(), request, &objects, order, &sink)?)
    });
    match &result {
        Ok(push) => {
            let mut heads = push.heads.clone();
            for (directory, branch) in directories {
                if let Some(&head) = push.heads.get(&branch) {
                    heads.entry(directory).or_insert(head);
                }
            }
            locks.release(&heads)?;
        }
        // A manifest that is still in transit could move a branch under the next owner, so the lease must run out.
        // Whatever the error, a branch may have moved, so it is no refusal.
        Err(error) if sink.has_sent_manifests() => {
            return Err(ApiError::new(ErrorCode::OutcomeUnknown, &error.message));
        }
        Err(_) => drop(locks.release(&BTreeMap::new())),
    }
    result
}

/// Lands the first of `sources` whose checks are not pending, and describes the outcome.
fn land_commit(
    server: &GitServer,
    session: &HubSession<'_>,
    branch: &str,
    sources: &[Id],
) -> Result<String, String> {
    let bridge = server.leaf.get_bridge();
    let sink = HubSink::new(session, &*server.leaf, None);
    let mut pending_reason = String::new();
    let token = session.find_confined_token();
    let is_own = |&id: &Id| match (&token, bridge.history.read_manifest(id)) {
        (Some(token), Ok(manifest)) => token
            .authorize(Action::LandSource(&manifest.header().branch))
            .is_ok(),
        _ => true,
    };
    // A confined token lands another's commit through its own branch, if that points at it.
    let has_own_source = token.is_some() && sources.iter().any(is_own);
    for source in sources
        .iter()
        .copied()
        .filter(|id| !has_own_source || is_own(id))
    {
        let manifest =
            (bridge.history.read_manifest(source)).map_err(|error| describe_error(error.into()))?;
        let request = LandingRequest {
            source,
            branch: branch.to_owned(),
            message: Some(build_push_landing_message(
                source,
                &manifest.header().branch,
                branch,
            )),
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Implied,
        };
        let outcome = match session
            .ask_leader(&BranchRequest::Land(request))
            .map_err(describe_error)?
        {
            BranchResponse::Landing(outcome) => outcome,
            response => unreachable!("a landing was answered with {response:?}"),
        };
        if let LandingOutcome::Landed {
            already_landed: false,
            ..
        } = outcome
            && let Err(error) = bridge.close_forks(branch, sources, source, &sink)
        {
            tracing::warn!(%error, branch, "a fork that points at a landed commit stays open");
        }
        match outcome {
            LandingOutcome::Landed {
                already_landed: true,
                ..
            } => {
                return Ok(format!(
                    "{branch} already contains this commit, and never moves back"
                ));
            }
            LandingOutcome::Landed { id, .. } if id == source => {
                return Ok(format!("landed on {branch}"));
            }
            LandingOutcome::Landed { id, .. } => {
                // The landing has succeeded, with or without its git id.
                let name = match find_git_id(server, id) {
                    Ok(git_id) => format!("the merge {git_id:.12}"),
                    Err(_) => "a merge".to_owned(),
                };
                return Ok(format!(
                    "landed on {branch} with {name}, which `git pull` fetches"
                ));
            }
            LandingOutcome::Refused {
                reason: RefusalReason::ChecksPending,
                message,
            } => {
                pending_reason =
                    format!("{message}; the commit is stored, so push again when they have passed");
            }
            LandingOutcome::Refused {
                reason: RefusalReason::BranchPaused,
                message,
            } => {
                pending_reason =
                    format!("{message}; the commit is stored, so push again after the pause");
            }
            outcome => {
                let record = LandingRecord::from_result(source, branch.to_owned(), Ok(outcome));
                return Err(record.reason.unwrap_or_default());
            }
        }
    }
    // A confined token's commit stays on its own branch.
    if token.is_none_or(|token| token.authorize(Action::Commit(branch)).is_ok()) {
        bridge
            .open_fork(branch, sources, &sink)
            .map_err(|error| describe_error(error.into()))?;
    }
    Err(pending_reason)
}

fn find_git_id(server: &GitServer, id: Id) -> ApiResult<String> {
    server.leaf.wait_until_visible(&[id])?;
    Ok(server.mirror.export_commit(&server.leaf.get_bridge(), id)?)
}

fn create_tag(server: &GitServer, session: &HubSession<'_>, tag: Tag) -> ApiResult<()> {
    let response = session.ask_leader(&BranchRequest::CreateTags(vec![tag.clone()]))?;
    if !CreateTagResult::from_response(tag.clone(), response)?.already_tagged {
        return Ok(());
    }
    // A concurrent push may have created the tag with another annotation, and so with another git id.
    let tags = server.pull_leaf()?.store.list_tags()?;
    if tags
        .iter()
        .any(|other| other.name == tag.name && other.annotation != tag.annotation)
    {
        let message = "the tag exists with another annotation, and a tag never moves";
        return Err(ApiError::new(ErrorCode::AlreadyExists, message));
    }
    Ok(())
}

fn describe_error(error: ApiError) -> String {
    if error.retryable {
        format!("not confirmed, so push again: {}", error.message)
    } else if error.code == ErrorCode::CredentialsFound {
        format!(
            "{}; remove it from every pushed commit and ref, or push with `-o allow-credentials` if it is not secret",
            error.message
        )
    } else {
        error.message
    }
}
