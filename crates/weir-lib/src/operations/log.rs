//! `log`.

use serde::{Deserialize, Serialize};
use weir_format::escape_path;

use super::revision::resolve_revision;
use super::{Access, Operation};
use crate::{ApiResult, Context, LocalPath, LogPage, LogQuery, PageRequest, Revision, Session};

/// Lists one page of the timeline.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogRequest {
    /// The revision whose ancestry to list, or else the checked-out one.
    pub revision: Option<String>,
    /// Whether to list every visible manifest if `revision` is absent.
    #[serde(default)]
    pub all: bool,
    /// List only the manifests that changed this file or directory.
    pub path: Option<LocalPath>,
    /// The most records in the page.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

/// The result of a [`LogRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogResult {
    /// The manifests.
    #[serde(flatten)]
    pub page: LogPage,
    /// Where the list starts. Pass its id as the `revision` of later pages.
    #[serde(flatten)]
    pub revision: Option<Revision>,
}

impl Operation for LogRequest {
    const NAME: &str = "log";
    type Output = LogResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<LogResult> {
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let revision = match &self.revision {
            Some(text) => Some(resolve_revision(text, &*queries, session, context)?),
            None if self.all => None,
            None => session.get_current_id(context)?.map(|id| Revision {
                id,
                head_count: None,
            }),
        };
        let paths = session.to_tree_paths(self.path.as_slice(), context)?;
        if revision.is_none() && !self.all {
            return Ok(LogResult {
                page: LogPage::default(),
                revision,
            });
        }
        let query = LogQuery {
            start: revision.as_ref().map(|revision| revision.id),
            path: paths.first().map(|path| escape_path(path).into_owned()),
        };
        let read_page = |cursor| {
            queries.list_manifests(
                &query,
                &PageRequest {
                    limit: self.limit,
                    cursor,
                },
            )
        };
        let mut page = read_page(self.cursor.clone())?;
        while page.manifests.is_empty() && page.next_cursor.is_some() {
            session.leaf.check_caller(context)?;
            page = read_page(page.next_cursor)?;
        }
        if page.manifests.is_empty() && self.cursor.is_none() {
            session.refuse_patterns(&paths)?;
        }
        Ok(LogResult { page, revision })
    }
}
