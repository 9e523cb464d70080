//! A working tree on disk: status, commit, checkout, merge and restore. docs/reference/working-tree.md states the guarantees.
//!
//! ```
//! use weir_history::MemoryRepository;
//! use weir_worktree::{CheckoutRequest, CommitRequest, TreeContext, Description, Options, WorkingTree};
//!
//! let (repository, history) = MemoryRepository::create_with_history();
//! let context = TreeContext::new(&history, &*repository);
//! let (first_root, second_root) = (tempfile::tempdir()?, tempfile::tempdir()?);
//!
//! let first_tree = WorkingTree::create(first_root.path(), "main", Options::default())?;
//! std::fs::write(first_root.path().join("README"), "hello\n")?;
//! let description = Description { author: "agent-1", message: "Add a README", time_microseconds: 0 };
//! let commit = first_tree.commit(context, CommitRequest::new(description))?;
//!
//! let second_tree = WorkingTree::create(second_root.path(), "main", Options::default())?;
//! second_tree.checkout(context, CheckoutRequest { id: commit.id, branch: None, force: false })?;
//! assert_eq!(std::fs::read_to_string(second_root.path().join("README"))?, "hello\n");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod caller;
mod commands;
mod context;
mod disk;
mod error;
mod flush;
mod frame;
mod git;
mod git_presence;
mod index;
mod journal;
mod links;
mod maintenance;
mod monitor;
pub mod mount;
mod open_tree;
mod removal;
mod scan;
mod state_directory;
mod system;
#[cfg(test)]
mod tests;
mod tree_kind;
mod update;
mod warning;
mod working_tree;

pub use caller::Caller;
pub use commands::{
    ChangeKind, CheckoutRequest, Commit, CommitRequest, Description, MergeCommit, MergeOutcome,
    MergeRequest, MergedFile, PathChange, Status,
};
pub use context::{StageTimings, TreeContext};
pub use error::{Error, Result, list_paths};
pub use git::{GUARD_REPOSITORY, find_git_directory, protect_metadata_directory};
pub use journal::{PendingMerge, TreeState};
pub use links::{TreeRegistry, find_linked_leaf};
pub use removal::{
    NestedContent, begin_sandbox_deletion, is_in_removed_tree, is_partly_removed, remove_tree,
    resume_deletions,
};
pub use update::REPAIR_REPORT_PATH;
pub use update::StagedCheckout;
pub use warning::{Warning, WarningKind};
use weir_gitdir::{GitState, GitSubmoduleChange, HiddenKind};
pub use working_tree::{Options, WorkingTree};
