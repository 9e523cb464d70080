//! End-to-end tests that run the `weir` binary as a user would: real processes, sockets and disks.

mod support;
mod usage;
