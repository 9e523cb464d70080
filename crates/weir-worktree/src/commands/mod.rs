//! The commands, each built from a scan, an update, or both.

mod checkout;
mod commit;
mod markers;
mod merge;
mod merge_output;
mod status;

pub use checkout::CheckoutRequest;
pub use commit::{Commit, CommitRequest, Description};
pub use merge::{MergeCommit, MergeOutcome, MergeRequest};
pub use status::{ChangeKind, PathChange, Status};
