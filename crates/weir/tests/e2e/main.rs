//! End-to-end tests that run the `weir` binary as a user would: real processes, sockets and disks.

mod administration;
mod agent_interface;
mod arguments;
mod compatibility;
mod concurrency;
mod daemon;
mod deferral;
mod disk_space;
mod documentation;
mod git;
mod handoff;
mod history_check;
mod http;
mod partitions;
mod protocol;
mod recovery;
mod retries;
mod scope;
mod secrets;
mod shared_leaf;
mod snapshots;
mod stale_membership;
mod support;
mod usage;
mod workflow;
mod working_tree;
