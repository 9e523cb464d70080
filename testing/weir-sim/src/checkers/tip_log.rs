//! I10, and the durability of a committed tip. Both search the bytes of the hubs' tip logs for ids.

use memchr::memmem;
use weir_consensus::LOG_FILE_NAME;
use weir_format::Id;
use weir_protocol::BranchRecord;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::report::{CheckResult, require};

/// Checks that a hub has stored no entry for the manifests `ids`, which became visible there in this step.
pub(super) fn check_entries_follow_manifests(node: &Node, ids: &[Id]) -> CheckResult {
    // Such a hub may be fetching again what it showed when it stored the entry.
    if !node.is_hub() || node.disk_faults.may_fail_reads() {
        return Ok(());
    }
    let log = node.disk.read_file(LOG_FILE_NAME).unwrap_or_default();
    for id in ids {
        require!(
            memmem::find(&log, &id.0).is_none(),
            I10,
            "{} stored an entry for {id:?} before that was visible",
            node.name
        );
    }
    Ok(())
}

/// Checks that two hubs have synced an entry for `tip`, or a snapshot with a later tip.
pub(super) fn check_tip_is_replicated(
    cluster: &Cluster,
    record: &BranchRecord,
    tip: Id,
) -> CheckResult {
    let tips = cluster.model.list_branch_descendants(tip);
    let may_hold = |node: &&Node| {
        let has_lost_data = node.is_degraded || node.repair_time.is_some();
        node.is_hub()
            && (has_lost_data || {
                let log = node
                    .disk
                    .snapshot(0)
                    .read_file(LOG_FILE_NAME)
                    .unwrap_or_default();
                tips.iter().any(|id| memmem::find(&log, &id.0).is_some())
            })
    };
    let holder_count = cluster.nodes.iter().filter(may_hold).take(2).count();
    require!(
        holder_count == 2,
        P6,
        "{record:?} is taken for committed, and is in {holder_count} synced tip logs"
    );
    Ok(())
}
