//! The commands, each built from a scan, an update, or both.

mod ambiguous_deletions;
pub(crate) mod candidates;
mod checkout;
mod commit;
mod conflicts;
mod content_check;
mod git_checks;
mod git_filters;
mod git_submodules;
mod hidden_rules;
mod lost_commit;
mod lost_pages;
mod merge;
mod merge_output;
mod merge_results;
mod status;

pub(crate) use ambiguous_deletions::mark_deletions_ambiguous;
pub use checkout::CheckoutRequest;
pub(crate) use checkout::{checkout, reset_state, restore, set_branch};
pub use commit::{Commit, CommitRequest, Description};
pub(crate) use commit::{commit, preview_commit};
pub(crate) use conflicts::{list_git_conflicts, list_unresolved_conflicts, resolve_conflicts};
pub(crate) use git_checks::{check_git_state, list_forced_files};
pub(crate) use lost_commit::leave_lost_commit;
pub(crate) use lost_pages::{list_changed_files, read_marks};
pub use merge::{MergeCommit, MergeOutcome, MergeRequest};
pub(crate) use merge::{abort_merge, merge, pick_changes, revert_all};
pub use merge_results::MergedFile;
pub(crate) use merge_results::list_merged_files;
pub use status::{ChangeKind, PathChange, Status};
pub(crate) use status::{get_status, list_changes, record_recent_edits};
