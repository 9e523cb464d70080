//! The leader's side of landing: a queue for each protected branch. docs/reference/landing.md has the rules.
//!
//! A [`Leader`] lives for one leadership. It does no I/O and reads no clock: whatever reads the store is a [`Job`],
//! and whatever writes, proposes or answers goes through its [`Host`].

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod adoption;
mod batch;
mod closing;
mod error;
mod foreign_commits;
mod heads;
mod host;
mod job;
mod landing;
mod leader;
mod ledger;
mod limits;
mod mainline;
mod policy;
mod prepared;
mod queue;
mod reverted;
mod sequencer;
mod submodules;
mod tip;
mod view;
mod writer;

pub use closing::build_closing_manifest;
pub use heads::{is_abandoned, select_landed_manifests};
pub use host::{Answer, CompanionChange, Host, Proposal};
pub use job::{Job, JobOutput};
pub use leader::Leader;
pub use ledger::{LedgerHeads, LedgerTask};

/// The branch whose landings close the heads of other branches that they include.
const DEFAULT_BRANCH: &str = "main";
