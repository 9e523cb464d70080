//! Chooses the stream and the pusher with which a node stores what it has fetched by id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_format::{Artifact, Id, Kind, Lane, Origin, Pusher, Record, Reference};
use weir_protocol::Action;
use weir_store::{Presence, Store, VerifiedRecords};

use crate::hub::RevokedNames;
use crate::replica::{FetchPurpose, NodeRole, Replica, Role};
use crate::{ConnectionId, authorize_manifest, log_refusal};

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
            return records.retain(|record| record.kind != Kind::Manifest);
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

/// The pushers to record for the artifacts of one reply.
#[derive(Default)]
pub(super) struct FetchedPushers {
    by_manifest: BTreeMap<Id, Arc<str>>,
    /// The supplier, if it is confined. It counts for every other new artifact, or the leader would ignore its limits.
    confined_supplier: Option<Arc<str>>,
}

/// Returns what a hub may record of the `pushers` in a reply on the connection `id`. It believes a peer. A client speaks
/// only for its own token, and only if that may push.
pub(super) fn authenticate_pushers(
    replica: &Replica,
    revoked_names: &mut RevokedNames,
    id: ConnectionId,
    pushers: Vec<(Id, String)>,
) -> FetchedPushers {
    let Some(connection) = replica.connections.get(&id) else {
        return FetchedPushers::default();
    };
    let pushers = pushers.into_iter();
    let Some(token) = connection.get_token() else {
        let pushers = pushers.filter(|(_, text)| connection.role == Role::Peer && !text.is_empty());
        return FetchedPushers {
            by_manifest: pushers.map(|(id, text)| (id, text.into())).collect(),
            confined_supplier: None,
        };
    };
    let pusher = Pusher {
        unix_time: replica.unix_time,
        token_name: token.name.as_str().into(),
        revocation_count: revoked_names.count_revocations(replica, Some(&token.name)),
    };
    let text: Arc<str> = pusher.to_string().into();
    let supplier = Pusher {
        unix_time: Pusher::SUPPLIER_TIME,
        ..pusher
    };
    let may_push = token.authorize(Action::Write).is_ok();
    let pushers = pushers.filter(|_| may_push);
    FetchedPushers {
        by_manifest: pushers.map(|(id, _)| (id, text.clone())).collect(),
        confined_supplier: (!token.limits.is_empty()).then(|| supplier.to_string().into()),
    }
}

/// Appends the records that a leaf has fetched and still needs, and returns whether there were any.
pub(crate) fn store_fetched(
    replica: &mut Replica,
    id: ConnectionId,
    records: VerifiedRecords,
) -> bool {
    store_attributed(replica, id, records, &FetchedPushers::default())
}

/// Why a fetched record is appended. Records with equal values share a batch.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Addition {
    /// It stays local, because its artifact is already in a stream.
    Repair,
    /// A hub appends it to its own stream, with this pusher, or it could outlive every stream that holds it.
    New(Option<Arc<str>>),
}

fn classify_record(store: &Store, record: &Record, pushers: &FetchedPushers) -> Option<Addition> {
    let pusher = (pushers.by_manifest.get(&record.id)).filter(|_| record.kind == Kind::Manifest);
    match store.get_presence(record.reference()).ok()? {
        Presence::Damaged => Some(Addition::Repair),
        Presence::Absent => Some(Addition::New(
            pusher.or(pushers.confined_supplier.as_ref()).cloned(),
        )),
        // Several nodes are asked at once, and one that knows no pusher may have answered first.
        _ => pusher
            .filter(|text| match store.find_pusher_text(record.id) {
                Ok(Some(known)) => {
                    Pusher::parse(&known).is_supplier() && !Pusher::parse(text).is_supplier()
                }
                result => result.is_ok(),
            })
            .map(|text| Addition::New(Some(text.clone()))),
    }
}

/// Appends the fetched records that are still needed, with their `pushers`, and returns whether there were any.
pub(super) fn store_attributed(
    replica: &mut Replica,
    id: ConnectionId,
    records: VerifiedRecords,
    pushers: &FetchedPushers,
) -> bool {
    let sender = replica
        .connections
        .get(&id)
        .map_or_else(Arc::default, |connection| connection.name.clone());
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
    let additions = Vec::from_iter(
        (records.records().iter()).map(|record| classify_record(&replica.store, record, pushers)),
    );
    for addition in BTreeSet::from_iter(additions.iter().flatten()) {
        let (mut records, mut additions) = (records.clone(), additions.iter().map(Option::as_ref));
        records.retain(|_| additions.next() == Some(Some(addition)));
        let record_count = records.records().len() as u64;
        let (origin, pushed_by) = match addition {
            Addition::Repair => (Origin::LOCAL, None),
            Addition::New(pushed_by) => (new_origin, pushed_by.clone()),
        };
        if replica
            .append_pushed(origin, records, sender.clone(), pushed_by)
            .is_ok()
        {
            replica.counters.fetched_artifact_count += record_count;
            if *addition == Addition::Repair {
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
