//! The HTTP API of a weir hub, and a blocking client of its queries. docs/http-api.md and openapi.yaml describe it.

mod client;
mod server;

pub use client::HubClient;
pub use server::{OPENAPI_DOCUMENT, create_handler};
