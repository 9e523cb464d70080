//! The read-only queries, as both a local store and a remote hub answer them.

use std::io::Write;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_format::limits::{DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE};

use crate::{
    ApiError, ApiResult, DeferredPage, ErrorCode, FilesPage, HeadsPage, LogPage, Revision,
};

/// Which page of a list to return.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRequest {
    /// The most records, from 1. A page may be shorter although more follow. A value over [`MAX_PAGE_SIZE`] means
    /// that size, and `None` means [`DEFAULT_PAGE_SIZE`].
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

impl PageRequest {
    /// Returns the effective limit.
    pub fn get_limit(&self) -> ApiResult<usize> {
        match self.limit {
            None => Ok(DEFAULT_PAGE_SIZE),
            Some(0) => Err(ApiError::new(
                ErrorCode::InvalidInput,
                "limit is 0, and must be at least 1",
            )),
            Some(limit) => Ok(limit.min(MAX_PAGE_SIZE)),
        }
    }
}

/// Which manifests [`Queries::list_manifests`] returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogQuery {
    /// Only this manifest and its ancestors. `None` means every visible manifest.
    pub start: Option<Id>,
    /// Only manifests that change this file or directory, in the text form of [`weir_format::escape_path`].
    pub path: Option<String>,
    /// Not this manifest or its ancestors. It needs `start`.
    pub exclude: Option<Id>,
    /// Whether to follow only the first parent of each merge. It needs `start`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_parent: bool,
    /// Only manifests whose author contains this text.
    pub author: Option<String>,
    /// Only manifests whose token has this name, or matches this glob.
    pub pushed_by: Option<String>,
    /// Only manifests of this time or later.
    pub since: Option<jiff::Timestamp>,
    /// Only manifests whose message has a match of this regular expression.
    pub grep: Option<String>,
}

/// Which heads [`Queries::list_heads`] returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadsQuery {
    /// Only the heads of this branch.
    pub branch: Option<String>,
    /// Whether to leave out closed heads.
    #[serde(default)]
    pub open: bool,
    /// Only the heads whose unlanded work changes this file or directory, in the text form of
    /// [`weir_format::escape_path`].
    pub path: Option<String>,
    /// Whether each record has its [`crate::HeadDetails`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub long: bool,
}

/// Which manifests [`Queries::list_deferred`] returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredQuery {
    /// Only this manifest, by id or unique prefix. The list is empty if the manifest is visible.
    pub id: Option<String>,
}

/// The queries of `log`, `leaves`, `files`, `cat` and `deferred`. They read visible manifests only: a deferred one
/// fails with [`ErrorCode::NotVisible`], and an absent one with [`ErrorCode::UnknownId`].
pub trait Queries {
    /// Resolves an id, a branch or a unique id prefix, in that order of precedence, to a visible manifest.
    fn resolve_revision(&self, revision: &str) -> ApiResult<Revision>;

    /// Whether the answers come from this node's store.
    fn is_local(&self) -> bool {
        false
    }

    /// Lists manifests, newest first.
    fn list_manifests(&self, query: &LogQuery, page: &PageRequest) -> ApiResult<LogPage>;

    /// Lists heads.
    fn list_heads(&self, query: &HeadsQuery, page: &PageRequest) -> ApiResult<HeadsPage>;

    /// Lists the files in the tree of `manifest_id`.
    fn list_files(&self, manifest_id: Id, page: &PageRequest) -> ApiResult<FilesPage>;

    /// Lists deferred manifests, each with everything that it is missing.
    fn list_deferred(&self, query: &DeferredQuery, page: &PageRequest) -> ApiResult<DeferredPage>;

    /// Writes the content of `path` in the tree of `manifest_id` to `output`, in bounded memory.
    fn write_file(&self, manifest_id: Id, path: &[u8], output: &mut dyn Write) -> ApiResult<()>;
}
