//! I10, and the durability of a committed tip. Both search the bytes of the hubs' tip logs for ids.

use std::collections::BTreeMap;

use memchr::memmem;
use weir_consensus::LOG_FILE_NAME;
use weir_format::Id;
use weir_protocol::BranchRecord;

use super::accept_read;
use crate::cluster::{Cluster, EPOCH_STEP, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};

/// Follows each hub's timeline, also while the hub is recovering, since it stores entries then too.
#[derive(Default)]
pub(super) struct TipLogChecker {
    visible_counts: BTreeMap<NodeIndex, u64>,
}

impl TipLogChecker {
    pub(super) fn handle_observation(
        &mut self,
        node: &Node,
        observation: &Observation,
    ) -> CheckResult {
        if !node.is_hub() || !matches!(observation, Observation::Started | Observation::Stepped) {
            return Ok(());
        }
        let store = node.get_store().expect("the process is running");
        let new_count = store.get_visible_count();
        if let Some(old_count) = self.visible_counts.insert(node.index, new_count)
            && matches!(observation, Observation::Stepped)
            && old_count != new_count
            && let Some(timeline) =
                accept_read(node, store.list_timeline_after(old_count, usize::MAX))?
        {
            let ids: Vec<Id> = timeline.iter().map(|info| info.id).collect();
            check_entries_follow_manifests(node, &ids)?;
        }
        Ok(())
    }
}

/// Checks that a hub has stored no entry for the manifests `ids`, which became visible there in this step.
fn check_entries_follow_manifests(node: &Node, ids: &[Id]) -> CheckResult {
    // Such a hub may be fetching again what it showed when it stored the entry.
    if node.disk_faults.may_fail_reads() {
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

/// Checks that a command has started the group of `record`, and that two hubs have synced an entry for `tip`, or a snapshot with a later tip.
pub(super) fn check_tip_is_replicated(
    cluster: &Cluster,
    record: &BranchRecord,
    tip: Id,
) -> CheckResult {
    let epoch = record.position.epoch;
    require!(
        cluster
            .min_epochs
            .iter()
            .any(|&min_epoch| (min_epoch..min_epoch + EPOCH_STEP).contains(&epoch)),
        P6,
        "{record:?} is of a group that none of the commands {:?} has started",
        cluster.min_epochs
    );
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
