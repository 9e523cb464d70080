//! `deferred`.

use serde::{Deserialize, Serialize};

use super::{Access, Operation};
use crate::{ApiResult, Context, DeferredPage, DeferredQuery, PageRequest, Session};

/// Lists one page of the deferred manifests, with what each is missing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeferredRequest {
    /// List only this manifest, by id or unique prefix.
    pub id: Option<String>,
    /// The most records in the page.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

impl Operation for DeferredRequest {
    const NAME: &str = "deferred";
    type Output = DeferredPage;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<DeferredPage> {
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let query = DeferredQuery {
            id: self.id.clone(),
        };
        let page = PageRequest {
            limit: self.limit,
            cursor: self.cursor.clone(),
        };
        queries.list_deferred(&query, &page)
    }
}
