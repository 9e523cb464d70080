//! `branch list`, and the steps that bring a branch up to date before its name is used.

use serde::{Deserialize, Serialize};
use weir_format::limits::MIN_ID_PREFIX_LENGTH;
use weir_format::{FormatError, Id, validate_branch};
use weir_node::Connectivity;
use weir_protocol::{BranchRecord, BranchRequest, Companion, PASSED_SUFFIX};

use super::{Access, DEFAULT_BRANCH, Operation};
use crate::history::fetch::find_or_fetch_merge_bases;
use crate::history::published_heads::{list_published_heads, replace_withheld_head};
use crate::history::revision::{CURRENT_REVISION, split_ancestor_suffix};
use crate::local::{is_qualified_tag, strip_branch_prefix};
use crate::text::{escape_text, format_count};
use crate::tree_state::saved::{Durability, SavedTreeState};
use crate::{ApiError, ApiResult, BranchList, Context, ErrorCode, Session};

/// How many of the names that a tree has chosen it may use again.
const OWN_BRANCH_COUNT: usize = 64;
/// The most heads in an error's message. Its `candidates` field has all of them.
const LISTED_HEAD_COUNT: usize = 10;

/// Lists the protected branches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListBranchesRequest {}

impl Operation for ListBranchesRequest {
    const NAME: &str = "list_branches";
    type Output = BranchList;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<BranchList> {
        for record in session.leaf.list_known_records(None, context)? {
            refresh_branch(&record.branch, session, context)?;
            refresh_passed_tip(&record.branch, session, context)?;
        }
        session.leaf.queries.list_branches()
    }
}

/// Fetches the newest known tip of each branch that the leaf follows, as naming the branch does.
pub(super) fn refresh_tips(session: &Session, context: &Context) -> ApiResult<()> {
    for record in session.leaf.list_known_records(None, context)? {
        if record.is_protected() && session.leaf.is_followed(&record.branch)? {
            refresh_branch(&record.branch, session, context)?;
        }
    }
    Ok(())
}

/// Fetches what the leaf needs to answer for `branch`: its newest known tip or, on a scoped leaf, the
/// hub's heads. Without a hub, a leaf that has some of the branch says that it may be outdated, and
/// one that has none of it fails.
pub(crate) fn refresh_branch(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    let leaf = session.leaf;
    if validate_branch(branch).is_err() {
        return Ok(());
    }
    let error = match leaf.fetch_branch(branch, context) {
        Err(error) if is_connection_error(&error) => error,
        result => return result.inspect(|()| leaf.report_stale_hub(branch, context)),
    };
    let is_followed = leaf.is_followed(branch)?;
    let has_head = leaf.queries.find_branch_head(branch)?.is_some();
    if leaf.connectivity == Connectivity::Offline && (is_followed || !has_head) {
        return Ok(());
    }
    if !is_followed && !has_head {
        return Err(error.with_context(format!("cannot ask a hub about the branch {branch:?}")));
    }
    context.report_notice(&escape_text(&format!(
        "{branch} may be outdated on this leaf: {error}"
    )));
    Ok(())
}

/// As [`refresh_passed_tip`]. Without a daemon nothing else brings the first passed tip, so the leaf asks the leader for it.
pub(crate) fn fetch_passed_tip(
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    refresh_passed_tip(branch, session, context)?;
    let Err(error) = leaf
        .queries
        .find_passed_tip(&format!("{branch}{PASSED_SUFFIX}"))
    else {
        return Ok(());
    };
    match leaf.connectivity {
        Connectivity::Client => {
            leaf.ask_leader(BranchRequest::ConfirmTips, context)?;
            refresh_passed_tip(branch, session, context)
        }
        Connectivity::Offline => Err(error
            .with_context("as far as this leaf knows")
            .with_hint("no daemon is running, so run `weir pull` first; outside the scope, run `weir daemon start`")),
        Connectivity::Backup { .. } | Connectivity::Daemon => Ok(()),
    }
}

/// Fetches the newest known controls and passed tip of `branch`. Without a hub, the leaf says that they may be outdated.
fn refresh_passed_tip(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    for kind in [Companion::PassedTip, Companion::Controls] {
        match session
            .leaf
            .fetch_branch(&kind.get_record_name(branch), context)
        {
            Err(error) if is_connection_error(&error) => {
                context.report_notice(&escape_text(&format!(
                    "{branch}{PASSED_SUFFIX} may be outdated on this leaf: {error}"
                )));
                break;
            }
            result => result?,
        }
    }
    Ok(())
}

/// Whether `error` says that the leaf has no hub, because it reaches none or they refuse it.
fn is_connection_error(error: &ApiError) -> bool {
    matches!(
        error.code,
        ErrorCode::Unavailable | ErrorCode::Unauthenticated | ErrorCode::Incompatible
    ) && !crate::leaf::is_caused_by_exchange(error)
}

/// Returns what a new working tree of `branch` checks out. Only `main` may have no commit yet.
pub(super) fn find_start_revision(
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Id>> {
    refresh_branch(branch, session, context)?;
    let head = session.leaf.queries.find_branch_head(branch)?;
    if head.is_none() && branch != DEFAULT_BRANCH {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            format!("there is no branch {branch:?}"),
        )
        .with_hint(
            "to follow a branch that does not exist yet, add `--branch main` or `--no-checkout`",
        ));
    }
    let Some(head) = head else { return Ok(None) };
    let id = replace_withheld_head(branch, head, session, context)?.id;
    session.leaf.wait_until_published(id, context)?;
    Ok(Some(id))
}

/// As [`check_branch_choice`], for a `branch` that the caller takes for new.
pub(super) fn check_new_branch(
    branch: &str,
    start_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    validate_branch(branch)?;
    session.authorize_commit(branch)?;
    check_branch_has_no_tip(branch, session, context)?;
    check_branch_choice(branch, start_id, session, context)
}

/// Fails if `branch` is protected and has a tip. A push would land the commit there, with all of its history.
fn check_branch_has_no_tip(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    if find_known_tip(branch, session, context)?.is_none() {
        return Ok(());
    }
    let message = format!("the branch {branch:?} exists, and is protected");
    Err(ApiError::new(ErrorCode::AlreadyExists, message).with_hint(format!(
        "choose another name, and land with `weir land --into {branch}`; or continue it with `weir checkout {branch}`"
    )))
}

/// Returns the newest tip of `branch` that the leaf has heard of. It need not be visible.
pub(crate) fn find_known_tip(
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Id>> {
    let records = session.leaf.list_known_records(Some(branch), context)?;
    Ok(records.first().and_then(BranchRecord::get_tip))
}

/// Returns whether the tree made `id` on a new `branch`, whose name has turned out to be that of other, protected work.
pub(crate) fn has_name_collision(
    id: Id,
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    if !is_own_branch(branch, session)? {
        return Ok(false);
    }
    let Some(tip) = find_known_tip(branch, session, context)? else {
        return Ok(false);
    };
    session.leaf.wait_until_visible(tip, context)?;
    Ok(!has_merge_base_on(branch, [id, tip], session, context)?)
}

/// Older common ancestors do not count: they may be a landed task that had the same name.
fn has_merge_base_on(
    branch: &str,
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let history = session.leaf.queries.history();
    for base in find_or_fetch_merge_bases(heads, session, context)? {
        if history.read_manifest(base)?.header().branch == branch {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the tree has chosen `branch` as the name of a new branch. `main` is never new.
fn is_own_branch(branch: &str, session: &Session) -> ApiResult<bool> {
    let own_branches = session.load_saved_state()?.own_branches;
    Ok(branch != DEFAULT_BRANCH && own_branches.iter().any(|name| name == branch))
}

/// Fails unless commits on top of `start_id` may go to `branch`, which the caller has named.
///
/// A new name must not read as another revision. A name in use must not belong to unrelated work, which
/// `merge --all-heads` and `land` would then take along.
pub(crate) fn check_branch_choice(
    branch: &str,
    start_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    validate_branch(branch)?;
    let leaf = session.leaf;
    if let Some(id) = start_id
        && leaf.queries.history().read_manifest(id)?.header().branch == branch
    {
        return Ok(());
    }
    if is_own_branch(branch, session)? {
        return check_branch_has_no_tip(branch, session, context);
    }
    check_branch_is_free(branch, start_id, session, context)?;
    // Without the record, `check_heads_are_related` would accept the head of another tree that chose the same name.
    session.update_saved_state(Durability::Synced, |state| {
        state.own_branches.insert(0, branch.to_owned());
        state.own_branches.truncate(OWN_BRANCH_COUNT);
        Ok(())
    })
}

/// Fails if the tree chose the name `branch` itself, and one of `heads` did not fork from the tree's work on that
/// branch. Another tree has then chosen the same name before either could see the other's commit.
pub(super) fn check_heads_are_related(
    branch: &str,
    heads: impl Iterator<Item = Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    if !is_own_branch(branch, session)? {
        return Ok(());
    }
    let current_id = session.get_current_id(context)?;
    let mut unrelated_heads = Vec::new();
    for head in heads {
        match current_id {
            Some(id) if has_merge_base_on(branch, [id, head], session, context)? => {}
            _ => unrelated_heads.push(head),
        }
    }
    if unrelated_heads.is_empty() {
        return Ok(());
    }
    let listed_heads = unrelated_heads.iter().take(LISTED_HEAD_COUNT);
    let ids: Vec<_> = listed_heads.map(|id| format!("{id:.12}")).collect();
    let message = format!(
        "the branch {branch:?} has {} that did not fork from this working tree's commits on it: {}",
        format_count(unrelated_heads.len(), "head"),
        ids.join(", ")
    );
    Err(ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("another agent may have chosen the same name; to merge its work anyway, run `weir merge ID`")
        .with_detail("candidates", unrelated_heads))
}

impl SavedTreeState {
    /// Forgets that the tree chose the branch of `head_id`, which it has landed or closed, unless that branch has another
    /// open head. Any agent may choose the name next.
    pub(super) fn release_branch_name(&mut self, head_id: Id, session: &Session) -> ApiResult<()> {
        let queries = &session.leaf.queries;
        let manifest = queries.history().read_manifest(head_id)?;
        let branch = &manifest.header().branch;
        if self.own_branches.contains(branch)
            && queries
                .list_open_heads(branch)?
                .iter()
                .all(|&id| id == head_id)
        {
            self.own_branches.retain(|name| name != branch);
        }
        Ok(())
    }
}

fn check_branch_is_free(
    branch: &str,
    start_id: Option<Id>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    // Work goes on without a hub. The name may then collide, as it may with a concurrent choice.
    if let Err(error) = leaf.fetch_branch(branch, context)
        && !is_connection_error(&error)
    {
        return Err(error);
    }
    check_branch_name(branch, session)?;
    check_branch_has_no_tip(branch, session, context)?;
    let mut heads = leaf.queries.list_open_heads(branch)?;
    // The hubs may refuse another tree's commit for good.
    if heads.iter().any(|&id| leaf.is_withheld(id)) {
        heads = list_published_heads(branch, session, context)?;
    }
    if heads.is_empty() || leaf.is_protected(branch, context)? {
        return Ok(());
    }
    if let Some(start_id) = start_id {
        for &head in &heads {
            if is_ancestor(head, start_id, session, context)? {
                return Ok(());
            }
        }
    }
    let message = format!(
        "the branch {branch:?} is in use: its head {:.12} has other work",
        heads[0]
    );
    Err(ApiError::new(ErrorCode::AlreadyExists, message)
        .with_hint("choose another name, or check that branch out to continue it"))
}

/// Returns whether `branch` is protected, and its tip contains `id`. A scoped leaf need not follow the branch.
pub(super) fn is_in_protected_branch(
    id: Id,
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let leaf = session.leaf;
    if let Some(tip) = leaf.queries.find_tip(branch)?
        && tip == id
    {
        return Ok(true);
    }
    let Some(tip) = find_known_tip(branch, session, context)? else {
        return Ok(false);
    };
    leaf.wait_until_visible(tip, context)?;
    is_ancestor(id, tip, session, context)
}

/// Returns whether `id` is `ancestor` or descends from it.
pub(crate) fn is_ancestor(
    ancestor: Id,
    id: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let bases = find_or_fetch_merge_bases([ancestor, id], session, context)?;
    Ok(bases == [ancestor])
}

/// Fails unless `branch` exists, or is a valid name for a new branch.
pub(super) fn check_branch_name(branch: &str, session: &Session) -> ApiResult<()> {
    validate_branch(branch)?;
    match session.leaf.queries.find_branch_head(branch)? {
        Some(_) => Ok(()),
        None if session.leaf.queries.find_tagged_id(branch)?.is_some() => Err(ApiError::new(
            ErrorCode::AlreadyExists,
            format!("{branch:?} is the name of a tag"),
        )
        .with_hint("choose another name for the branch")),
        None => {
            weir_format::validate_literal_branch(branch)?;
            check_new_name(branch)
        }
    }
}

/// Fails if `name`, of a new branch or tag as `noun` says, contains a token or a key.
pub fn check_name_has_no_credential(noun: &str, name: &str) -> ApiResult<()> {
    if let Some(credential) = weir_history::find_credential(name) {
        return Err(ApiError::new(
            ErrorCode::CredentialsFound,
            format!("the {noun} name has {credential}"),
        )
        .with_hint("it would be replicated permanently; choose another name"));
    }
    Ok(())
}

fn check_new_name(branch: &str) -> ApiResult<()> {
    check_name_has_no_credential("branch", branch)?;
    let reason = if branch == CURRENT_REVISION {
        "as a revision it means a manifest, not a branch"
    } else if split_ancestor_suffix(branch).0 != branch {
        "as a revision it means an ancestor, not a branch"
    } else if branch.ends_with(PASSED_SUFFIX) {
        "as a revision it means the newest tip that has passed its checks"
    } else if branch.contains("..") {
        "as a revision it means a range, not a branch"
    } else if strip_branch_prefix(branch).is_some() || is_qualified_tag(branch) {
        "as a revision it means the branch or tag without that prefix"
    } else if branch.len() >= MIN_ID_PREFIX_LENGTH
        && branch.bytes().all(|byte| byte.is_ascii_hexdigit())
    {
        "as a revision it could be the start of an id; add a prefix such as `task-`"
    } else {
        return Ok(());
    };
    Err(FormatError::InvalidBranch {
        branch: branch.to_owned(),
        reason,
    }
    .into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_name_must_not_read_as_another_revision() {
        for name in [
            "HEAD",
            "HEAD~1",
            "main~1",
            "main^",
            "main@passed",
            "main~",
            "1234",
            "CAFE",
            &"a".repeat(64),
        ] {
            assert!(check_new_name(name).is_err(), "{name}");
        }
        for name in ["123", "task-1234", "a~b", "head"] {
            assert!(check_new_name(name).is_ok(), "{name}");
        }
    }
}
