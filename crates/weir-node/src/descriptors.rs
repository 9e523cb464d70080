//! The budget of file descriptors. Clients must never exhaust it, or the store could not open its files.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_format::limits::{MAX_CLIENT_CONNECTION_COUNT, MAX_HANDSHAKE_COUNT};

/// The pause after a failed `accept`, which would otherwise fail again at once.
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Returns the most client connections: half of the descriptors at most.
pub(crate) fn get_client_connection_limit() -> usize {
    MAX_CLIENT_CONNECTION_COUNT.min(raise_descriptor_limit() / 2)
}

/// Returns the most concurrent TLS handshakes: a quarter of the descriptors at most.
pub(crate) fn get_handshake_limit() -> usize {
    MAX_HANDSHAKE_COUNT.min(raise_descriptor_limit() / 4)
}

/// Raises the soft limit, which is commonly 1,024, to the hard limit, and returns the limit in force.
fn raise_descriptor_limit() -> usize {
    let limit = getrlimit(Resource::Nofile);
    let is_raised = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )
    .is_ok();
    let descriptor_count = if is_raised {
        limit.maximum
    } else {
        limit.current
    };
    descriptor_count
        .and_then(|count| count.try_into().ok())
        .unwrap_or(usize::MAX)
}
