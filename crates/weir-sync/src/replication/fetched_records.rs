//! Chooses the stream in which a node stores what it has fetched by id.

use std::sync::Arc;

use weir_format::{Lane, Origin};
use weir_store::{Presence, VerifiedRecords};

use crate::ConnectionId;
use crate::replica::{NodeRole, Replica};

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
        if replica.append(origin, records, sender.clone()).is_ok() {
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
