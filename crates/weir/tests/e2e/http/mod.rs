//! The HTTP API, through a stock HTTPS client. Every response is checked against the OpenAPI document.

mod access;
mod client;
mod credentials;
mod cursors;
mod deferred_landings;
mod deletions;
pub mod events;
mod invalid_files;
mod invalid_input;
mod landings;
mod many_lines;
mod mutation;
mod openapi;
mod repository;
mod status_page;
mod transfers;

use serde_json::{Value, json};
use weir_format::{Id, Kind};

pub use client::{Api, connect_tls};
pub use credentials::format_token_line;
pub use events::EventStream;

/// Returns a manifest document that is a delta on its first parent.
pub fn build_manifest(parents: &[&str], message: &str, entries: Value) -> Value {
    json!({
        "parents": parents, "baseline": parents.first(), "branch": "main", "author": "agent-17",
        "time": "2027-01-08T09:30:00Z", "message": message, "entries": entries,
    })
}

/// Returns the id of the blob `content`.
pub fn hash_blob(content: impl AsRef<[u8]>) -> String {
    Id::compute(Kind::Blob, content.as_ref()).to_string()
}
