//! The errors of a node.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use weir_store::StoreError;
use weir_sync::SyncError;

/// A failure to configure, start or operate a node.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum NodeError {
    /// A configuration file is malformed or inconsistent.
    #[error("invalid configuration file {}: {reason}", path.display())]
    InvalidConfig { path: PathBuf, reason: String },
    /// A name, address, key or certificate is unusable.
    #[error("{0}")]
    InvalidArgument(String),
    /// An operating system call failed. `operation` completes the sentence "cannot ...".
    #[error("cannot {operation}: {source}")]
    Io {
        operation: String,
        source: io::Error,
    },
    /// No hub has this name.
    #[error("there is no hub {name:?}; the hubs are {}", known_names.join(", "))]
    UnknownHub {
        name: String,
        known_names: Vec<String>,
    },
    /// The local store failed or refused the input.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// This node or a hub refused a request or a connection.
    #[error(transparent)]
    Refused(#[from] SyncError),
    /// A request did not finish in time. A push may still take effect. `detail` says what held it up.
    #[error("timed out after {:.1} s{}", timeout.as_secs_f64(), detail.iter().map(|detail| format!(": {detail}")).collect::<String>())]
    Timeout {
        timeout: Duration,
        detail: Option<String>,
    },
    /// The node has stopped, or is reopening its store after a failed write.
    #[error("the node has stopped")]
    Stopped,
}

/// Converts an [`io::Result`] to a [`NodeError`] that names the failed operation.
pub trait IoContext<T> {
    /// `describe_operation` completes the sentence "cannot ...".
    fn with_operation(self, describe_operation: impl FnOnce() -> String) -> Result<T, NodeError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_operation(self, describe_operation: impl FnOnce() -> String) -> Result<T, NodeError> {
        self.map_err(|source| NodeError::Io {
            operation: describe_operation(),
            source,
        })
    }
}
