//! A black-box history checker for weir's promises, written from the documentation alone.
//!
//! Clients ([`machine`]) drive the `weir` binary and the HTTP API while nodes fail, and append what they
//! send and receive to files ([`record`]). A separate step ([`check`]) reads only those files.
//! [`local`] runs all of it on one machine. docs/internals/testing.md is the manual.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

pub mod check;
mod client;
pub mod damage;
pub mod disk;
mod landing_files;
mod load;
pub mod local;
pub mod machine;
mod observer;
mod process;
pub mod record;
mod sandbox;
mod tree;
