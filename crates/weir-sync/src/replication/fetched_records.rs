//! Chooses the stream in which a node stores what it has fetched by id.

use std::sync::Arc;

use weir_format::{Artifact, Lane, Origin, Pusher, Reference};
use weir_store::{Presence, VerifiedRecords};

use crate::replica::{FetchPurpose, NodeRole, Replica};
use crate::{ConnectionId, Token, authorize_manifest, log_refusal};

/// Removes the new manifests that the client on the connection `id` could not have pushed, if it is confined or a
/// confined token has asked for them. Any other client may supply what a manifest of an unconfined one references.
pub(super) fn remove_refused_manifests(
    replica: &Replica,
    id: ConnectionId,
    purpose: &FetchPurpose,
    records: &mut VerifiedRecords,
) {
    let token = match replica.connections.get(&id) {
        Some(connection) => connection.get_token(),
        // Nothing says any more who has sent them.
        None if replica.is_hub() => {
            return records.retain(|record| record.kind != weir_format::Kind::Manifest);
        }
        None => None,
    };
    let Some(token) =
        token.filter(|token| !token.limits.is_empty() || has_confined_pusher(replica, purpose))
    else {
        return;
    };
    let mut refused = Vec::new();
    for artifact in records.artifacts() {
        if let Artifact::Manifest(manifest) = artifact
            && let Err(error) = authorize_manifest(token, &replica.store, manifest)
        {
            log_refusal(
                Some(&token.name),
                format_args!("the fetched manifest {}: {error}", manifest.id()),
            );
            refused.push(Reference::manifest(manifest.id()));
        }
    }
    records.retain(|record| !refused.contains(&record.reference()));
}

/// Whether a token that may have limits has pushed a deferred manifest for which a fetch with `purpose` was sent.
fn has_confined_pusher(replica: &Replica, purpose: &FetchPurpose) -> bool {
    let FetchPurpose::MissingArtifacts { deferred, .. } = purpose else {
        return false;
    };
    let membership = replica.shared.get_membership();
    let entries = deferred
        .iter()
        .filter_map(|&reference| replica.store.get_deferred(reference));
    (entries.filter_map(|entry| entry.arrival.pushed_by.clone()))
        .any(|text| membership.may_be_confined(&Pusher::parse_name(&text)))
}

/// Returns the pusher to record for what `token` has supplied. Without one, the leader would ignore its limits.
fn describe_confined_pusher(replica: &Replica, token: &Token) -> Option<Arc<str>> {
    let pusher = Pusher {
        unix_time: replica.unix_time,
        token_name: token.name.as_str().into(),
        revocation_count: 0,
    };
    (!token.limits.is_empty()).then(|| pusher.to_string().into())
}

/// Appends the fetched records that are still needed, and returns whether there were any.
///
/// A hub appends new artifacts to its own stream, or they could outlive every stream that holds them. A repair
/// stays local, because its artifact is already in a stream.
pub(crate) fn store_fetched(
    replica: &mut Replica,
    id: ConnectionId,
    records: VerifiedRecords,
) -> bool {
    let sender = replica
        .connections
        .get(&id)
        .map_or_else(Arc::default, |connection| connection.name.clone());
    let pushed_by = (replica.connections.get(&id))
        .and_then(|connection| describe_confined_pusher(replica, connection.get_token()?));
    let lane = if records.body().len() > replica.tuning.bulk_threshold_bytes {
        Lane::Bulk
    } else {
        Lane::Small
    };
    let new_origin = match replica.role {
        NodeRole::Hub(origins) => origins[lane],
        NodeRole::FullLeaf | NodeRole::ScopedLeaf => Origin::LOCAL,
    };
    let mut has_progress = false;
    let presences: Vec<_> = records
        .records()
        .iter()
        .map(|record| replica.store.get_presence(record.reference()).ok())
        .collect();
    for (presence, origin) in [
        (Presence::Damaged, Origin::LOCAL),
        (Presence::Absent, new_origin),
    ] {
        if !presences.contains(&Some(presence)) {
            continue;
        }
        let (mut records, mut presences) = (records.clone(), presences.iter());
        records.retain(|_| presences.next() == Some(&Some(presence)));
        let record_count = records.records().len() as u64;
        let pushed_by = pushed_by.clone().filter(|_| presence == Presence::Absent);
        if replica
            .append_pushed(origin, records, sender.clone(), pushed_by)
            .is_ok()
        {
            replica.counters.fetched_artifact_count += record_count;
            if presence == Presence::Damaged {
                replica.counters.repaired_artifact_count += record_count;
                replica.log_info(format!(
                    "repaired {record_count} damaged artifacts with copies from {sender:?}"
                ));
            }
            has_progress = true;
        }
    }
    has_progress
}
