//! The commands, each built from a scan, an update, or both.

mod checkout;
mod commit;
mod markers;
mod merge;
mod merge_output;
mod status;

pub use checkout::CheckoutRequest;
pub(crate) use checkout::{checkout, restore, set_branch};
pub use commit::{Commit, CommitRequest, Description};
pub(crate) use commit::{commit, preview_commit};
pub use merge::{MergeCommit, MergeOutcome, MergeRequest};
pub(crate) use merge::{abort_merge, merge, revert};
pub use status::{ChangeKind, PathChange, Status};
pub(crate) use status::{get_status, list_changes, record_recent_edits};
