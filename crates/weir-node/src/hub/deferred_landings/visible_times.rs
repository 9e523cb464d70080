//! When each manifest with an expiring token became visible. The token must be valid then, however late the landing is.
//!
//! The time is the value of a further entry, so it outlasts a restart and reaches each peer that connects.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_format::Id;
use weir_protocol::Membership;
use weir_store::Store;

use super::{DeferredLandings, ID_BYTES, run_blocking};
use crate::error::NodeError;
use crate::get_unix_time;
use crate::hub::HubHandle;

/// Precedes the Unix time, in seconds, in the value of an entry.
const TIME_PREFIX: &[u8] = &[0xFE; ID_BYTES - size_of::<u64>()];
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the earliest time among the `values` of one manifest's entries.
pub(super) fn find_visible_time(values: &BTreeSet<Id>) -> Option<u64> {
    let decode_time = |value: &Id| value.0.strip_prefix(TIME_PREFIX)?.try_into().ok();
    values
        .iter()
        .filter_map(decode_time)
        .map(u64::from_be_bytes)
        .min()
}

/// Runs beside the landing loop, which may be waiting for a leader. It never returns.
pub(super) async fn record_visible_times(hub: &HubHandle) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = &hub.deferred_landings.state;
        if state
            .try_lock()
            .is_some_and(|state| state.token_hashes.is_empty())
        {
            continue;
        }
        let (store, membership) = (hub.store().clone(), hub.shared().get_membership());
        let result = run_blocking(hub, move |landings| {
            landings.store_entries(build_time_entries(landings, &store, &membership)?)
        });
        if let Err(error) = result.await {
            tracing::debug!(%error, "the time at which a deferred write became visible was not stored");
        }
    }
}

fn build_time_entries(
    landings: &DeferredLandings,
    store: &Store,
    membership: &Membership,
) -> Result<Vec<[Id; 2]>, NodeError> {
    let mut state = landings.state.lock();
    state.scan_timeline(store)?;
    let unix_time = get_unix_time();
    let bytes = [TIME_PREFIX, &unix_time.to_be_bytes()].concat();
    let value = Id(bytes
        .try_into()
        .expect("the prefix and the time fill an id"));
    let is_expiring = |&hash: &Id| {
        membership
            .check_token(hash, unix_time)
            .is_ok_and(|token| token.expiry_time.is_some())
    };
    let mut entries = Vec::new();
    for &id in &state.candidates {
        if let Some(values) = state.token_hashes.get(&id)
            && find_visible_time(values).is_none()
            && values.iter().any(is_expiring)
            && store.is_visible(id)?
        {
            entries.push([id, value]);
        }
    }
    Ok(entries)
}
