//! The manifests of a full leaf that the hubs have lost, as after a restore from a backup.
//!
//! Hubs fetch those by themselves only from a daemon, and only once pushes stop.

use std::collections::HashSet;

use weir_format::{Kind, Record, Reference};
use weir_history::RecordSink;
use weir_store::{Presence, Store};
use weir_sync::list_sandbox_commits;

use super::unpushed_writes::UnpushedWrites;
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::operations::tag::REPEATED_PUSH_DELAY;
use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, Leaf, Session};

const PAGE_SIZE: usize = 256;

/// Pushes the manifests that `old_leaf` showed up to `last_ordinal` and that `new_leaf` cannot pull. They pass through
/// the new outbox, so that a refusal leaves the old store as it was. The lost ones of `unpushed` are left out, since the
/// leaf's token must not push a sandbox's commit (I16).
pub(super) fn push_lost_manifests(
    new_leaf: &Leaf,
    old_leaf: &Leaf,
    last_ordinal: u64,
    unpushed: &UnpushedWrites,
    context: &Context,
) -> ApiResult<()> {
    if context.get_timeout() <= REPEATED_PUSH_DELAY {
        return Err(create_lag_error().with_hint("run the command again with a longer `--timeout`"));
    }
    std::thread::sleep(REPEATED_PUSH_DELAY);
    new_leaf.pull(context, || Ok(()))?;
    let old_store = old_leaf.node.store();
    let session = Session::new(new_leaf, &new_leaf.directory);
    let sandbox_commits = list_sandbox_commits(old_store)?;
    let sandbox_ids = HashSet::<_>::from_iter(sandbox_commits.iter().map(|commit| commit.id));
    for ordinal in (0..last_ordinal).step_by(PAGE_SIZE) {
        let mut visited = HashSet::new();
        for info in old_store.list_timeline_after(ordinal, PAGE_SIZE)? {
            if info.ordinal <= last_ordinal
                && !old_leaf.is_withheld(info.id)
                && !unpushed.is_lost(info.id)
                && !new_leaf.node.store().is_visible(info.id)?
            {
                if sandbox_ids.contains(&info.id) {
                    return Err(
                        create_lag_error().with_hint("run `weir push`, and then the command again")
                    );
                }
                if visited.is_empty() {
                    require_write_token(&session, context)?;
                }
                if session.authorize_commit(&info.branch).is_err() {
                    return Err(create_token_error());
                }
                let reference = Reference::manifest(info.id);
                copy_artifact(reference, old_store, &session, &mut visited)?;
            }
        }
        if !visited.is_empty() {
            session.sink.flush()?;
            new_leaf.push(context)?;
        }
    }
    Ok(())
}

pub(super) fn create_lag_error() -> ApiError {
    let message = "the hub is behind this leaf, so the old store is kept";
    ApiError::new(ErrorCode::Unavailable, message)
}

/// Returns the error for a manifest that the hubs lack, and that the leaf's token may not push.
fn create_token_error() -> ApiError {
    create_lag_error().with_hint(
        "run the command again; if the hubs were restored from a backup, first push the lost \
         commits from the leaves that made them, or reclone a full leaf that has a write token without limits",
    )
}

fn require_write_token(session: &Session, context: &Context) -> ApiResult<()> {
    // Only a write token may read the membership.
    match ask_hubs(session, context, HUB_TIMEOUT, HubClient::get_membership) {
        Err(error) if error.code == ErrorCode::Forbidden => Err(create_token_error()),
        result => result.map(drop),
    }
}

/// Writes the artifact `reference` to the outbox of `session`, after the contents that it needs.
fn copy_artifact(
    reference: Reference,
    old_store: &Store,
    session: &Session,
    visited: &mut HashSet<Reference>,
) -> ApiResult<()> {
    let new_store = session.leaf.node.store();
    if (reference.kind == Kind::Blob && new_store.get_presence(reference)? != Presence::Absent)
        || !visited.insert(reference)
    {
        return Ok(());
    }
    if let Some(artifact) = old_store.read_artifact(reference)? {
        for content in artifact.references() {
            if content.kind != Kind::Manifest {
                copy_artifact(content, old_store, session, visited)?;
            }
        }
        session
            .sink
            .write_record(Record::from_artifact(&artifact))?;
    }
    Ok(())
}
