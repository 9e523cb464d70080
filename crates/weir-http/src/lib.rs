//! The HTTP API of a weir hub, which docs/reference/http-api.md and openapi.yaml describe, and the server for git clients.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod git_server;
mod server;

pub use git_server::{GitServer, ServedLeaf};
pub use server::{OPENAPI_DOCUMENT, create_handler};
