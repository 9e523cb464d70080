//! `heads`.

use serde::{Deserialize, Serialize};

use super::branch::{refresh_branch, refresh_tips};
use super::{Access, Operation};
use crate::{ApiResult, Context, HeadsPage, HeadsQuery, PageRequest, Session};

/// Lists one page of the heads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeadsRequest {
    /// List only the heads of this branch.
    pub branch: Option<String>,
    /// Whether to leave out closed heads.
    #[serde(default)]
    pub open: bool,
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
        if self.hub.is_none() {
            match &self.branch {
                Some(branch) => refresh_branch(branch, session, context)?,
                None => refresh_tips(session, context)?,
            }
        }
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let query = HeadsQuery {
            branch: self.branch.clone(),
            open: self.open,
        };
        let page = PageRequest {
            limit: self.limit,
            cursor: self.cursor.clone(),
        };
        queries.list_heads(&query, &page)
    }
}
