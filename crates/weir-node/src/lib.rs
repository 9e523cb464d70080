//! The hub and leaf runtime of weir: configuration, TLS, sockets and threads around the state machines of
//! [`weir_sync`].
//!
//! [`run_hub`] runs a hub on the caller's tokio runtime. [`LeafHandle`] runs a leaf on a thread of its own and
//! has blocking methods. [`WireClient`] talks to a hub without a store.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod certificates;
mod client;
mod config;
mod descriptors;
mod driver;
mod error;
pub mod fairness;
mod feed_socket;
mod files;
mod frame_progress;
mod frames;
pub mod https;
mod hub;
mod identities;
mod leaf;
mod metrics;
pub mod provision;
mod secret_files;
mod storage;
mod store_replacement;
mod tcp;
pub mod tls;
mod unix_socket;

pub use certificates::{CertifiedKey, validate_certificate_name};
pub use client::{WireClient, WireReceiver, WireSender};
pub use config::{
    AdminConfig, ClientConfig, HubConfig, ScopeConfig, keep_known_addresses,
    remove_configured_token, update_configured_hubs, validate_hubs,
};
pub use driver::frame_memory;
pub use driver::{PendingRequest, StopReason, get_unix_time};
pub use error::{IoContext, NodeError};
pub use files::write_private_file;
pub use hub::{
    DeferredLandings, HttpHandler, HubHandle, RecentRequests, TIP_LOG_DIRECTORY, run_hub,
    select_landing_sources,
};
pub use leaf::{Connectivity, LEAF_CONFIG_FILE, LEAF_DIRECTORY, LEAF_STORE_DIRECTORY, LeafHandle};
pub use secret_files::{hide_secret_file, read_secret_file, write_secret_file};
pub use storage::lock_directory;
pub use store_replacement::{locate_leaf_store, replace_leaf_store};
