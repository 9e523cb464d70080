//! Gives a scoped leaf the history that a merge needs.

use std::cell::Cell;
use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use weir_format::{Id, ManifestHeader};
use weir_history::{HistoryError, RecordSink};
use weir_node::{Connectivity, LEAF_DIRECTORY};
use weir_os::files::{allow_absence, replace_file, sync_directory};
use weir_sync::{Request, Response, Scope};
use weir_worktree::{MergeOutcome, MergeRequest, WorkingTree};

use crate::tree_state::own_landing::OwnLanding;
use crate::{ApiError, ApiResult, Context, PathContext, Session};

/// How many generations a scoped leaf first fetches for a merge. Each further attempt fetches four times as many.
const INITIAL_FETCH_DEPTH: u32 = 16;
/// This many fetches cover the 1,024 generations within which a merge verifies a virtual base.
const MAX_VERIFICATION_FETCH_COUNT: u32 = 4;
/// The file, in a tree's `.weir`, with a hub's answer for the merge in progress.
const MERGE_BASES_FILE: &str = "merge-bases";

/// Merges into the working tree. Where a scoped leaf cannot find the merge bases of two heads, it asks
/// its hub for them and fetches only those, not the history that leads to them.
pub(crate) fn merge_with_history(
    request: MergeRequest<'_>,
    session: &Session,
    context: &Context,
) -> ApiResult<MergeOutcome> {
    let previous_id = session.get_current_id(context)?;
    let heads = match (previous_id, request.others) {
        (Some(ours), &[theirs]) => Some([ours, theirs]),
        _ => None,
    };
    if let Some(heads) = heads {
        prepare_merge_bases(heads, session, context)?;
    }
    let outcome = run_with_history(session, context, |tree, tree_context| {
        tree.merge(tree_context, request)
    })?;
    if let Some(previous_id) = previous_id
        && outcome.id != previous_id
        && let Err(error) = OwnLanding(session).record_merge(previous_id, outcome.id)
    {
        tracing::warn!(%error, "cannot record the landings that the merge continues");
    }
    // Another tree has made the same merge, so nothing was written. The hubs may refuse that tree's token.
    if !outcome.is_pending && session.leaf.is_withheld(outcome.id) {
        let manifest = session.leaf.queries.history().read_manifest(outcome.id)?;
        session.sink.write_manifest(&manifest)?;
        session.sink.flush()?;
    }
    if outcome.is_pending
        && let Some(heads) = heads
        && let Some(bases) = session
            .leaf
            .queries
            .history()
            .known_merge_bases()
            .get(heads)
    {
        save_merge_bases(heads, &bases, session)?;
    }
    Ok(outcome)
}

fn prepare_merge_bases(heads: [Id; 2], session: &Session, context: &Context) -> ApiResult<()> {
    let leaf = session.leaf;
    if !leaf.node.get_config().scope.is_full()
        && let Err(HistoryError::HistoryMissing { .. }) = leaf
            .queries
            .history()
            .find_nearby_merge_bases(heads[0], heads[1])
    {
        find_distant_merge_bases(heads, session, context)?;
    }
    Ok(())
}

/// If `heads` have several merge bases, gives a scoped leaf the commits that verify their virtual base.
pub(crate) fn fetch_divergent_commits(
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    if leaf.node.get_config().scope.is_full()
        || find_or_fetch_merge_bases(heads, session, context)?.len() < 2
    {
        return Ok(());
    }
    let fetch_count = Cell::new(0);
    fetch_missing_history(session, context, || {
        if fetch_count.replace(fetch_count.get() + 1) == MAX_VERIFICATION_FETCH_COUNT {
            return Ok(Ok(()));
        }
        match leaf.queries.history().require_divergent_commits(heads) {
            Err(HistoryError::HistoryMissing { missing }) => Ok(Err(missing)),
            result => Ok(Ok(result?)),
        }
    })
}

/// Returns the merge bases of `heads`, from the hub if this leaf lacks the history.
pub(crate) fn find_or_fetch_merge_bases(
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<Id>> {
    let history = session.leaf.queries.history();
    match history.find_nearby_merge_bases(heads[0], heads[1]) {
        Err(HistoryError::HistoryMissing { .. }) => {
            find_distant_merge_bases(heads, session, context)
        }
        result => Ok(result?),
    }
}

/// Asks the hub, and walks all of this leaf's history only if that fails.
fn find_distant_merge_bases(
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<Id>> {
    let history = session.leaf.queries.history();
    fetch_merge_bases(heads, session, context).or_else(|error| {
        history
            .find_merge_bases(heads[0], heads[1])
            .map_err(|_| error)
    })
}

/// Asks the hub for the merge bases of `heads`, and fetches them.
pub(crate) fn fetch_merge_bases(
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<Id>> {
    let leaf = session.leaf;
    let response = leaf
        .run_request(Request::FindMergeBases { heads }, context)
        .map_err(|error| {
            error.with_context(
                "history is missing on this leaf, and no hub has given the merge base",
            )
        })?;
    let Response::MergeBases(bases) = response else {
        unreachable!("a request for merge bases was answered with {response:?}")
    };
    for &base in &bases {
        leaf.wait_until_visible(base, context)?;
    }
    leaf.queries
        .history()
        .known_merge_bases()
        .insert(heads, bases.clone());
    Ok(bases)
}

fn get_state_directory(session: &Session) -> PathBuf {
    session.tree_root.join(LEAF_DIRECTORY)
}

/// The commit that finishes a merge needs its bases too, and may run in another process, offline.
fn save_merge_bases(heads: [Id; 2], bases: &[Id], session: &Session) -> ApiResult<()> {
    let directory = get_state_directory(session);
    let path = directory.join(MERGE_BASES_FILE);
    let content = serde_json::to_vec(&(heads, bases)).expect("ids serialize");
    replace_file(&path, &path.with_extension("new"), 0o600, |file| {
        file.write_all(&content)
    })
    .with_path(&path)?;
    sync_directory(&directory).with_path(&directory)
}

/// Restores what [`merge_with_history`] learned from a hub about the merge of `parents`.
pub(crate) fn load_merge_bases(
    parents: &[Id],
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    load_saved_merge_bases(session)?;
    if let &[first, second] = parents {
        prepare_merge_bases([first, second], session, context)?;
    }
    Ok(())
}

fn load_saved_merge_bases(session: &Session) -> ApiResult<()> {
    let path = get_state_directory(session).join(MERGE_BASES_FILE);
    if let Some(content) = allow_absence(fs::read(&path)).with_path(&path)? {
        let (heads, bases) = serde_json::from_slice(&content)
            .map_err(io::Error::other)
            .with_path(&path)?;
        session
            .leaf
            .queries
            .history()
            .known_merge_bases()
            .insert(heads, bases);
    }
    Ok(())
}

/// Fetches the history that the commit of the pending merge of `parents` needs, so that it can run offline. The tree
/// is at `base`.
pub(crate) fn fetch_merge_history(
    parents: &[Id],
    base: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    load_saved_merge_bases(session)?;
    let header = ManifestHeader {
        parents: parents.to_vec(),
        branch: crate::operations::DEFAULT_BRANCH.to_owned(),
        ..ManifestHeader::default()
    };
    let history = session.leaf.queries.history();
    fetch_missing_history(session, context, || {
        match history.build_resolved_manifest(header.clone(), base, []) {
            Err(HistoryError::HistoryMissing { missing }) => Ok(Err(missing)),
            result => Ok(Ok(result.map(drop)?)),
        }
    })
}

/// Runs `operation`, and on a scoped leaf fetches the older history that it turns out to need.
pub(crate) fn run_with_history<T>(
    session: &Session,
    context: &Context,
    operation: impl Fn(&WorkingTree, weir_worktree::TreeContext<'_>) -> weir_worktree::Result<T>,
) -> ApiResult<T> {
    use_tree_with_history(session, context, "Writing files", operation)
}

/// Like [`run_with_history`], with another label for the progress.
pub(crate) fn use_tree_with_history<T>(
    session: &Session,
    context: &Context,
    progress_label: &'static str,
    operation: impl Fn(&WorkingTree, weir_worktree::TreeContext<'_>) -> weir_worktree::Result<T>,
) -> ApiResult<T> {
    fetch_missing_history(session, context, || {
        session.use_tree(
            context,
            progress_label,
            |tree, tree_context| match operation(tree, tree_context) {
                Err(weir_worktree::Error::History(HistoryError::HistoryMissing { missing })) => {
                    Ok(Err(missing))
                }
                result => result.map(Ok),
            },
        )
    })
}

/// Repeats `attempt` until it names no missing manifests, and fetches those that it names.
fn fetch_missing_history<T>(
    session: &Session,
    context: &Context,
    attempt: impl Fn() -> ApiResult<Result<T, Vec<Id>>>,
) -> ApiResult<T> {
    let mut depth = INITIAL_FETCH_DEPTH;
    loop {
        let missing = match attempt()? {
            Ok(outcome) => return Ok(outcome),
            Err(missing) => missing,
        };
        if session.leaf.connectivity == Connectivity::Offline {
            return Err(ApiError::from(HistoryError::HistoryMissing { missing })
                .with_hint("run `weir daemon start`, so that it can be fetched, and retry"));
        }
        let scope = Scope {
            branches: Vec::new(),
            depth: Some(depth),
            revisions: missing.clone(),
        };
        // An error keeps its code: a hub that lacks these manifests is behind the one that sent their descendants.
        session
            .leaf
            .widen_scope(scope, context)
            .and_then(|()| {
                missing
                    .iter()
                    .try_for_each(|&id| session.leaf.queries.require_visible(id))
            })
            .map_err(|error| error.with_context(HistoryError::HistoryMissing { missing }))?;
        depth = depth.saturating_mul(4);
    }
}
