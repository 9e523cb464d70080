//! The timeouts of a command's requests to single hubs.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode, HubClient};
use weir_node::ClientConfig;
use weir_sync::HubAddress;

use super::status::PROBE_TIMEOUT;

/// A hub that has not been silent gets this long even after `--timeout`, so that the last report names the right hubs.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the probes of one command by its `--timeout`.
pub(crate) struct Prober {
    deadline: Option<Instant>,
    /// The first error of each hub whose last connection timed out.
    timeout_errors: Mutex<BTreeMap<String, ApiError>>,
}

impl Prober {
    pub(super) fn new(context: &CommandContext) -> Self {
        Self {
            deadline: (context.explicit_timeout)
                .and_then(|_| Instant::now().checked_add(context.get_timeout())),
            timeout_errors: Mutex::default(),
        }
    }

    fn get_remaining_time(&self) -> Duration {
        self.deadline.map_or(Duration::MAX, |deadline| {
            deadline.saturating_duration_since(Instant::now())
        })
    }

    /// Shortens `timeout` to the rest of `--timeout`, but not below [`MIN_PROBE_TIMEOUT`].
    pub(super) fn limit_timeout(&self, timeout: Duration) -> Duration {
        timeout.min(self.get_remaining_time().max(MIN_PROBE_TIMEOUT))
    }

    /// Whether `--timeout` has passed. A hub that did not answer may then have had less than [`PROBE_TIMEOUT`].
    pub(super) fn has_expired(&self) -> bool {
        self.get_remaining_time().is_zero()
    }

    /// Connects to the HTTP API of `hub`. If its last connection timed out, it gets only the rest of `--timeout`.
    pub(super) fn connect_to_hub(
        &self,
        config: &ClientConfig,
        hub: &HubAddress,
    ) -> ApiResult<HubClient> {
        let lock_errors = || self.timeout_errors.lock().expect("no holder panics");
        let timeout = if lock_errors().contains_key(&hub.name) {
            PROBE_TIMEOUT.min(self.get_remaining_time())
        } else {
            self.limit_timeout(PROBE_TIMEOUT)
        };
        match HubClient::connect_to_address(config, hub.clone(), timeout) {
            Err(error) if error.code == ErrorCode::Timeout => Err(lock_errors()
                .entry(hub.name.clone())
                .or_insert(error)
                .clone()),
            result => {
                lock_errors().remove(&hub.name);
                result
            }
        }
    }
}
