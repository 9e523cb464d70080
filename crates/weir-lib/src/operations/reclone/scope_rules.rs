//! The scope that a new store takes over from the old one.

use std::fs;
use std::io::Write;

use parking_lot::Mutex;
use weir_format::Id;
use weir_os::files::{allow_absence, replace_file, sync_directory};
use weir_store::Store;
use weir_sync::{EpochBoundary, Request, Scope, read_scope_rules};

use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, PathContext};

/// The rules as of the last `scope widen`, in the leaf's directory. The store has them in one frame, which can be lost.
const SCOPE_COPY_FILE: &str = "scope.json";

/// Makes the rules of `leaf` durable, in its store and in [`SCOPE_COPY_FILE`].
pub(crate) fn save_scope_copy(leaf: &Leaf) -> ApiResult<()> {
    static WRITE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = WRITE_LOCK.lock();
    leaf.wait_until_durable(leaf.node.begin_request(Request::Flush))?;
    let rules = read_scope_rules(leaf.node.store())?.unwrap_or_default();
    let content = serde_json::to_vec(&rules).expect("a scope serializes");
    let path = leaf.directory.join(SCOPE_COPY_FILE);
    let write_content = |file: &mut fs::File| file.write_all(&content);
    replace_file(&path, &path.with_extension("new"), 0o600, write_content)
        .and_then(|()| sync_directory(&leaf.directory))
        .with_path(&path)
}

fn read_scope_copy(leaf: &Leaf) -> ApiResult<Vec<Scope>> {
    let path = leaf.directory.join(SCOPE_COPY_FILE);
    let rules = fs::read(&path).and_then(|content| Ok(serde_json::from_slice(&content)?));
    Ok(allow_absence(rules).with_path(&path)?.unwrap_or_default())
}

/// Whether the leaf of `store` got the manifest `id` before the hubs may have been restored from a backup.
pub(super) fn is_from_earlier_epoch(store: &Store, id: Id) -> ApiResult<bool> {
    let info = store.get_manifest_info(id)?;
    Ok(info.is_some_and(|info| EpochBoundary::load(store).is_from_earlier_epoch(&info)))
}

/// Returns the clone's rule and then the widenings. A revision of the clone that the hubs may have lost becomes a
/// widening, which can be left out, if the clone has branches too.
pub(super) fn list_scope_rules(leaf: &Leaf) -> ApiResult<Vec<Scope>> {
    let store = leaf.node.store();
    let mut rules = read_scope_rules(store)?.unwrap_or_default();
    if leaf.has_lost_frame() {
        for rule in read_scope_copy(leaf)? {
            if !rules.contains(&rule) {
                rules.push(rule);
            }
        }
    }
    if let Some(first) = rules.first_mut()
        && !first.branches.is_empty()
        && let Some(&id) = first.revisions.first()
        && is_from_earlier_epoch(store, id)?
    {
        let revision_rule = Scope {
            branches: Vec::new(),
            depth: first.depth,
            revisions: std::mem::take(&mut first.revisions),
        };
        rules.insert(1, revision_rule);
    }
    Ok(rules)
}

/// Makes `error` final if it is about the revision that the leaf was cloned at, and restored hubs have lost that.
pub(super) fn explain_lost_revision(error: ApiError, old_store: &Store) -> ApiResult<ApiError> {
    let rules = read_scope_rules(old_store)?.unwrap_or_default();
    if error.code == ErrorCode::UnknownId
        && let Some(&id) = rules.first().and_then(|rule| rule.revisions.first())
        && is_from_earlier_epoch(old_store, id)?
    {
        let message = format!(
            "this leaf was cloned at {id}, which the hubs no longer show, so the old store is kept"
        );
        return Ok(ApiError::new(ErrorCode::HistoryMissing, message)
            .with_hint("push this leaf's commits, and replace it with a new clone")
            .with_detail("id", id));
    }
    Ok(error)
}

/// Adds `rule` to the scope of `new_leaf`, without the revisions that restored hubs have lost.
pub(super) fn repeat_widening(
    new_leaf: &Leaf,
    old_store: &Store,
    mut rule: Scope,
    context: &Context,
) -> ApiResult<()> {
    for id in std::mem::take(&mut rule.revisions) {
        let may_be_lost = is_from_earlier_epoch(old_store, id)? || !old_store.is_visible(id)?;
        if may_be_lost && !new_leaf.node.store().is_visible(id)? {
            let revision_rule = Scope {
                branches: Vec::new(),
                depth: rule.depth,
                revisions: vec![id],
            };
            match new_leaf.widen_scope(revision_rule, context) {
                Err(error) if error.code == ErrorCode::UnknownId => continue,
                result => result?,
            }
        }
        rule.revisions.push(id);
    }
    if rule.branches.is_empty() && rule.revisions.is_empty() {
        return Ok(());
    }
    new_leaf.widen_scope(rule, context)
}
