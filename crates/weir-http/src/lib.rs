//! The HTTP API of a weir hub. docs/http-api.md and openapi.yaml describe it.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod server;

pub use server::{OPENAPI_DOCUMENT, create_handler};
