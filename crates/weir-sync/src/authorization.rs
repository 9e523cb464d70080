//! Applies a token's limits to manifests, wherever they enter a store, and logs what hubs change and refuse.

use std::fmt::Display;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use weir_format::{Artifact, Id, Manifest, Reference};
use weir_protocol::{Action, Token};
use weir_store::{Presence, Store, VerifiedRecords};

use crate::SyncError;

/// The most refusals that a process logs in a second, so that no client can fill a hub's disk.
const MAX_LOGGED_REFUSAL_COUNT: u64 = 200;

/// The start of the current second, and the number of refusals since.
static REFUSAL_WINDOW: Mutex<Option<(Instant, u64)>> = Mutex::new(None);

/// Fails if `token` may not write `manifest`, unless `store` holds that already, so that writing it changes nothing.
pub fn authorize_manifest(
    token: &Token,
    store: &Store,
    manifest: &Manifest,
) -> Result<(), SyncError> {
    match token.authorize(Action::from_header(manifest.header())) {
        Err(_) if store.get_presence(Reference::manifest(manifest.id()))? != Presence::Absent => {
            Ok(())
        }
        result => result,
    }
}

/// Returns the first manifest of `records` that [`authorize_manifest`] refuses to a confined `token`, with the error.
pub fn find_refused_manifest(
    token: &Token,
    store: &Store,
    records: &VerifiedRecords,
) -> Option<(Id, SyncError)> {
    if token.limits.is_empty() {
        return None;
    }
    records.artifacts().iter().find_map(|artifact| {
        let Artifact::Manifest(manifest) = artifact else {
            return None;
        };
        Some((
            manifest.id(),
            authorize_manifest(token, store, manifest).err()?,
        ))
    })
}

/// Logs a change of the tokens, the members or a policy that the token `token_name` has made.
pub(crate) fn log_change(token_name: &str, change: impl Display) {
    tracing::info!(audit = "change", token = token_name, "{change}");
}

/// Logs that a hub has refused a connection or a request. `token_name` is `None` for an unknown token.
pub fn log_refusal(token_name: Option<&str>, reason: impl Display) {
    let now = Instant::now();
    let mut window = REFUSAL_WINDOW
        .lock()
        .unwrap_or_else(PoisonError::into_inner);
    let ended_window =
        window.take_if(|(start_time, _)| now - *start_time >= Duration::from_secs(1));
    let (_, count) = window.get_or_insert((now, 0));
    *count += 1;
    if let Some((_, count)) = ended_window.filter(|&(_, count)| count > MAX_LOGGED_REFUSAL_COUNT) {
        let omitted_count = count - MAX_LOGGED_REFUSAL_COUNT;
        tracing::info!(
            audit = "omission",
            "{omitted_count} refusals of one second were not logged"
        );
    }
    if *count <= MAX_LOGGED_REFUSAL_COUNT {
        // A path or a message from a client must not pass for another line.
        let reason = reason.to_string().replace(char::is_control, " ");
        tracing::info!(audit = "refusal", token = token_name, "{reason}");
    }
}
