//! The HTTP API of a weir hub. docs/http-api.md and openapi.yaml describe it.

mod server;

pub use server::{OPENAPI_DOCUMENT, create_handler};
