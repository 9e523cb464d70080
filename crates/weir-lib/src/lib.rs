//! The operations, queries and errors behind weir's command line, socket API and HTTP API.
//!
//! An [`operations::Operation`] is a typed request. It runs in a [`Session`] on an open [`Leaf`],
//! for the caller that a [`Context`] describes, and returns a serializable result. Nothing in this
//! crate prints, or uses the process's current directory or environment variables.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

pub mod background;
mod catalog;
mod context;
mod conversions;
mod diff;
mod error;
mod history;
mod hub_client;
mod json_content;
mod leaf;
mod local;
mod local_path;
pub mod location;
pub mod operations;
pub mod progress;
mod queries;
mod records;
pub mod secrets;
pub mod text;
mod tree_state;
mod worktree_errors;

pub use self::leaf::stored_token::read_leaf_config;
pub use catalog::StoreCatalog;
pub use context::{Caller, CallerView, Context, DEFAULT_TIMEOUT, Environment};
pub use diff::{Diff, DiffFormat, DiffResult, DiffSource, FileChangeRecord, NewMode};
pub use error::{ApiError, ApiResult, ErrorCode, ErrorDocument, PathContext, is_absent};
pub use hub_client::HubClient;
pub use json_content::Encoding;
pub use leaf::{ConfinedThread, EXCHANGE_NOTICE_PERIOD, Leaf, SandboxedTree, Session};
pub use local::{
    BlameResult, LandingStatus, LineRecord, LocalQueries, MergeBaseResult, Task, TimelinePosition,
    parse_time,
};
pub use local_path::{LocalPath, refuse_url};
pub use queries::{DeferredQuery, HeadsQuery, LogQuery, PageRequest, Queries};
pub use records::{
    BranchList, DeferredPage, DeferredRecord, FileRecord, FilesPage, HeadDetails, HeadRecord,
    HeadsPage, HubStatus, LogPage, ManifestRecord, MissingRecord, Page, ProtectedBranch, Revision,
    TagList, TagRecord, Timings, VisibleSummary, to_microseconds,
};
