//! git's fsmonitor hook for a working tree (journal/design/fsmonitor.md).
//!
//! The hook asks the daemon which paths may have changed, and turns them into the names that invalidate exactly what
//! git's index has cached of them. It is a program of its own, since it must start in a millisecond, in a sandbox that
//! has only the tree.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod hook;
mod index;
mod mounts;
pub mod protocol;

pub use self::hook::run_hook;
pub use self::index::{UntrackedHeader, has_leading_tree_extension};
pub use self::mounts::read_mounts;

/// The executable that calls [`run_hook`].
pub const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/fsmonitor"));
/// A hash of [`PROGRAM`], which is cheaper to compare.
pub const PROGRAM_VERSION: &str = env!("PROGRAM_VERSION");
