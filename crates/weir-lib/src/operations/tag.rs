//! `tag` and `tag --list`.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_node::Connectivity;
use weir_protocol::{BranchRequest, BranchResponse, Tag, TagOutcome};

use super::branch::{check_name_has_no_credential, refresh_branch};
use super::reclone::list_unpushed_manifests;
use super::{Access, Operation};
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::history::revision::{CURRENT_REVISION, wait_for_revision};
use crate::tree_state::record::OperationRecord;
use crate::tree_state::repeat::run_with_first_target;
use crate::{
    ApiError, ApiResult, Context, ErrorCode, HubClient, LocalQueries, Queries, Session, TagList,
};

/// Pushes a revision, and gives it a name that never moves. Repeating it with the same revision is safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateTagRequest {
    /// The name.
    pub name: String,
    /// The revision, or else the checked-out one.
    pub revision: Option<String>,
}

/// A tag that a majority of the hubs has recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateTagResult {
    /// The name.
    pub name: String,
    /// The manifest that it means.
    pub id: Id,
    /// Whether an earlier request, or an earlier attempt of this one, created the tag.
    pub already_tagged: bool,
}

/// Lists the tags that this leaf knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListTagsRequest {}

impl Operation for CreateTagRequest {
    const NAME: &str = "create_tag";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = CreateTagResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        self.get_revision().parse::<Id>().is_err()
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CreateTagResult> {
        check_name_has_no_credential("tag", &self.name)?;
        let request = self.clone();
        let create_tag = move |id, session: &Session, context: &Context| {
            request.create_tag(id, session, context)
        };
        if !self.keeps_record() {
            let id = wait_for_revision(self.get_revision(), session, context)?.id;
            return create_tag(id, session, context);
        }
        let record = OperationRecord::locate(self, session.tree_root, context);
        run_with_first_target(record, self.get_revision(), session, context, create_tag)
    }
}

impl CreateTagRequest {
    fn get_revision(&self) -> &str {
        self.revision.as_deref().unwrap_or(CURRENT_REVISION)
    }

    fn create_tag(
        &self,
        id: Id,
        session: &Session,
        context: &Context,
    ) -> ApiResult<CreateTagResult> {
        let tag = Tag::new(self.name.clone(), id, Vec::new())?;
        refresh_branch(&tag.name, session, context)?;
        check_tag_hides_no_branch(&tag.name, &session.leaf.queries)?;
        if needs_new_push(id, session, context) {
            session.push_manifest(id, context)?;
        } else {
            session.leaf.push_manifest(id, context)?;
        }
        let request = BranchRequest::CreateTag(tag.clone());
        CreateTagResult::from_response(tag, session.leaf.ask_leader(request, context)?)
    }
}

/// How long a hub must lack a commit before a tag pushes it again. The hub may only be lagging, and hubs order the pushes
/// of a commit by a clock that they read once a second, so a quicker push could replace its `pushed_by`.
pub(super) const REPEATED_PUSH_DELAY: Duration = Duration::from_secs(3);

/// Returns whether a hub says that it lacks `id`, and that the token may write. With a read-only token, a write would
/// never leave the outbox.
fn needs_new_push(id: Id, session: &Session, context: &Context) -> bool {
    let query = |hub: &HubClient| match hub.resolve_revision(&id.to_string()) {
        // Only a write token may read the membership.
        Err(_) => hub.get_membership().map(|_| true),
        Ok(_) => Ok(false),
    };
    let deadline = Instant::now() + REPEATED_PUSH_DELAY.min(context.get_timeout() / 2);
    while ask_hubs(session, context, HUB_TIMEOUT, query).unwrap_or(false) {
        if Instant::now() >= deadline
            || list_unpushed_manifests(session.leaf).is_ok_and(|ids| ids.contains(&id))
        {
            return true;
        }
        std::thread::sleep(REPEATED_PUSH_DELAY / 30);
    }
    false
}

impl CreateTagResult {
    /// Interprets the `response` to a request for `tag` alone.
    pub fn from_response(tag: Tag, response: BranchResponse) -> ApiResult<Self> {
        let Tag {
            name, target: id, ..
        } = tag;
        let BranchResponse::Tags { outcomes, .. } = response else {
            unreachable!("a request for a tag was answered with {response:?}");
        };
        match outcomes[0] {
            outcome @ (TagOutcome::Created | TagOutcome::Unchanged) => Ok(Self {
                name,
                id,
                already_tagged: outcome == TagOutcome::Unchanged,
            }),
            TagOutcome::Taken(other_id) => {
                let message = format!("the tag {name:?} exists, at {other_id:.12}");
                Err(ApiError::new(ErrorCode::AlreadyExists, message)
                    .with_hint("a tag never moves; choose another name")
                    .with_detail("id", other_id))
            }
            TagOutcome::ProtectedBranch if name.contains('/') => {
                let message = format!(
                    "{name:?} is the name of a protected branch, or git's name for one as REMOTE/BRANCH"
                );
                Err(ApiError::new(ErrorCode::AlreadyExists, message)
                    .with_hint("choose another name for the tag"))
            }
            TagOutcome::ProtectedBranch | TagOutcome::OpenBranch => {
                Err(create_branch_exists_error(&name))
            }
            TagOutcome::PrefixConflict => {
                let message = format!(
                    "git cannot hold the tag {name:?} beside an existing tag, because one name is a directory of the other"
                );
                Err(ApiError::new(ErrorCode::AlreadyExists, message)
                    .with_hint("choose another name for the tag"))
            }
        }
    }
}

impl Operation for ListTagsRequest {
    const NAME: &str = "list_tags";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = TagList;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<TagList> {
        let store = session.leaf.queries.store();
        for tag in weir_sync::list_tags(store)? {
            if !store.is_scoped()
                && !store.is_visible(tag.target)?
                && (session.leaf.connectivity == Connectivity::Offline
                    || session
                        .leaf
                        .wait_until_visible(tag.target, context)
                        .is_err())
            {
                context.report_notice("this list omits tags whose commits have not arrived");
                break;
            }
        }
        session.leaf.report_stale_hub("the list of tags", context);
        session.leaf.queries.list_tags()
    }
}

/// Fails if a new tag `name` would take precedence over a branch with an open head, or has a reserved suffix.
pub fn check_tag_hides_no_branch(name: &str, queries: &LocalQueries) -> ApiResult<()> {
    if name.ends_with(weir_protocol::PASSED_SUFFIX) {
        let message =
            format!("as a revision, {name:?} means the newest tip that has passed its checks");
        return Err(ApiError::new(ErrorCode::InvalidInput, message)
            .with_hint("choose another name for the tag"));
    }
    if !queries.list_open_heads(name)?.is_empty() && queries.find_tagged_id(name)?.is_none() {
        return Err(create_branch_exists_error(name));
    }
    Ok(())
}

fn create_branch_exists_error(name: &str) -> ApiError {
    ApiError::new(
        ErrorCode::AlreadyExists,
        format!("{name:?} is the name of a branch"),
    )
    .with_hint("choose another name for the tag")
}
