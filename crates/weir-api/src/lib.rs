//! The queries, JSON records and errors that the weir CLI and HTTP API share.

mod conversions;
mod error;
mod local;
mod queries;
mod records;
mod worktree_errors;

pub use error::{ApiError, ApiResult, ErrorCode, ErrorDocument};
pub use local::{LocalQueries, TimelinePosition};
pub use queries::{DeferredQuery, HeadsQuery, LogQuery, PageRequest, Queries};
pub use records::{
    DeferredPage, DeferredRecord, FileRecord, FilesPage, HeadRecord, HeadsPage, HubStatus, LogPage,
    ManifestRecord, MissingRecord, Page, Revision, VisibleSummary,
};
