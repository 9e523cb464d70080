//! `files`.

use serde::{Deserialize, Serialize};

use super::frame_loss::is_full_id;
use super::{Access, Operation};
use crate::history::revision::resolve_revision;
use crate::{ApiResult, Context, FilesPage, PageRequest, Revision, Session};

/// Lists one page of a revision's files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FilesRequest {
    /// The revision.
    pub revision: String,
    /// The most records in the page.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

/// The result of a [`FilesRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilesResult {
    /// The files.
    #[serde(flatten)]
    pub page: FilesPage,
    /// The manifest. Pass its id as the `revision` of later pages.
    #[serde(flatten)]
    pub revision: Revision,
}

impl Operation for FilesRequest {
    const NAME: &str = "files";
    type Output = FilesResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn tolerates_lost_frame(&self) -> bool {
        is_full_id(&self.revision)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<FilesResult> {
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let revision = resolve_revision(&self.revision, &*queries, session, context)?;
        let page = PageRequest {
            limit: self.limit,
            cursor: self.cursor.clone(),
        };
        Ok(FilesResult {
            page: queries.list_files(revision.id, &page)?,
            revision,
        })
    }
}
