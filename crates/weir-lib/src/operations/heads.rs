//! `heads`.

use serde::{Deserialize, Serialize};
use weir_format::escape_path;
use weir_sync::select_landed_manifests;

use super::branch::{refresh_branch, refresh_tips};
use super::own_pushers::fill_own_pushers;
use super::{Access, DEFAULT_BRANCH, Operation};
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::tree_state::unlanded::build_hub_context;
use crate::{ApiResult, Context, HeadsPage, HeadsQuery, LocalPath, PageRequest, Queries, Session};

/// Lists one page of the heads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeadsRequest {
    /// List only the heads of this branch.
    pub branch: Option<String>,
    /// Whether to leave out closed heads.
    #[serde(default)]
    pub open: bool,
    /// List only the heads whose unlanded work changes this file or directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub path: Option<LocalPath>,
    /// Whether to add each head's author, token, time, subject and checks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub long: bool,
    /// The most records in the page.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

impl Operation for HeadsRequest {
    const NAME: &str = "heads";
    type Output = HeadsPage;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<HeadsPage> {
        let paths = session.to_tree_paths(self.path.as_slice(), context)?;
        let query = HeadsQuery {
            branch: self.branch.clone(),
            open: self.open,
            // The root has no tree path.
            path: self.path.as_ref().map(|_| {
                paths
                    .first()
                    .map_or(".".into(), |path| escape_path(path).into_owned())
            }),
            long: self.long,
        };
        let page = PageRequest {
            limit: self.limit,
            cursor: self.cursor.clone(),
        };
        let mut heads = self.list_heads(&query, &page, session, context)?;
        if self.hub.is_none() {
            let pushers = (heads.leaves.iter_mut())
                .filter_map(|head| Some((head.id, &mut head.details.as_mut()?.pushed_by)));
            fill_own_pushers(pushers, session, context)?;
        }
        if heads.leaves.is_empty() && heads.next_cursor.is_none() && self.cursor.is_none() {
            session.refuse_patterns(&paths)?;
        }
        Ok(heads)
    }
}

impl HeadsRequest {
    fn list_heads(
        &self,
        query: &HeadsQuery,
        page: &PageRequest,
        session: &Session,
        context: &Context,
    ) -> ApiResult<HeadsPage> {
        if self.hub.is_none() {
            if (self.long || self.path.is_some()) && session.leaf.queries.store().is_scoped() {
                return ask_hubs(session, context, HUB_TIMEOUT, |hub| {
                    hub.list_heads(query, page)
                });
            }
            match &self.branch {
                Some(branch) => refresh_branch(branch, session, context)?,
                None if session.leaf.queries.store().is_scoped() => {
                    return list_scoped_heads(query, page, session, context);
                }
                None => refresh_tips(session, context)?,
            }
        }
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        queries.list_heads(query, page)
    }
}

/// Lists the heads of a scoped leaf, which learns only from a pull what has become of those outside its scope.
fn list_scoped_heads(
    query: &HeadsQuery,
    page: &PageRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<HeadsPage> {
    let (leaf, queries) = (session.leaf, &session.leaf.queries);
    refresh_tips(session, context)?;
    let patterns = leaf.node.get_status()?.scope.unwrap_or_default().branches;
    let mut heads = queries.list_heads(query, page)?;
    if patterns.iter().any(|pattern| pattern == "*") {
        return Ok(heads);
    }
    if page.cursor.is_none() {
        context.report_notice(
            "this leaf has only the heads of its scope, and those that it has made or fetched; `--long` asks a hub for all",
        );
    }
    let mut unfollowed_heads = Vec::new();
    for head in heads.leaves.iter().filter(|head| !head.closed) {
        if !leaf.is_followed(&head.branch)? && !queries.is_protected(&head.branch)? {
            unfollowed_heads.extend(queries.store().get_manifest_info(head.id)?);
        }
    }
    if unfollowed_heads.is_empty() {
        return Ok(heads);
    }
    if leaf.pull(&build_hub_context(context), || Ok(())).is_ok() {
        return queries.list_heads(query, page);
    }
    if let Some(tip) = queries.find_tip(DEFAULT_BRANCH)?.filter(|_| query.open) {
        let manifests = Vec::from_iter(&unfollowed_heads);
        let landed_ids = select_landed_manifests(queries.store(), tip, &manifests)?;
        heads.leaves.retain(|head| !landed_ids.contains(&head.id));
    }
    Ok(heads)
}
