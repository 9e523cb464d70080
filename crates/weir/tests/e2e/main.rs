//! End-to-end tests that run the `weir` binary as a user would: real processes, sockets and disks.

mod agent_interface;
mod concurrency;
mod daemon;
mod deferral;
mod documentation;
mod git;
mod handoff;
mod http;
mod scope;
mod snapshots;
mod support;
mod usage;
mod workflow;
