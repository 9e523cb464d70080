//! The faults that destroy durable data, kept within what two copies can survive.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use weir_consensus::LOG_FILE_NAME;
use weir_format::Reference;
use weir_store::Presence;
use weir_store::disk::{Disk, MemoryDisk};
use weir_sync::NodeState;

use super::{FaultKind, list_file_sizes};
use crate::cluster::{Cluster, Observation};
use crate::group::is_group_settled;
use crate::node::{DiskFaults, DurablePosition, FrameFlips, Node, NodeIndex, has_durable_copy};
use crate::report::{CheckResult, require};

const FRAME_MAGIC: &[u8] = b"\xf5WF1";

/// A copy of a node's disk from an earlier time.
pub(super) struct OldDisk {
    pub disk: MemoryDisk,
    pub position: DurablePosition,
    pub has_flipped_bit: bool,
    pub has_lost_frame: bool,
    pub frame_flips: FrameFlips,
    pub recorded_position: Option<(Bytes, DurablePosition)>,
}

/// Returns the index of the frame that contains `offset`. An earlier flip may have changed one bit of a frame's magic.
fn find_frame_index(content: &[u8], offset: usize) -> Option<usize> {
    let is_magic = |window: &&[u8]| {
        window
            .iter()
            .zip(FRAME_MAGIC)
            .map(|(actual, expected)| (actual ^ expected).count_ones())
            .sum::<u32>()
            <= 1
    };
    content
        .windows(FRAME_MAGIC.len())
        .take(offset + 1)
        .filter(is_magic)
        .count()
        .checked_sub(1)
}

fn has_unrepaired_flip(node: &Node, name: &str, frame_index: usize) -> bool {
    let content = node.disk.read_file(name).unwrap_or_default();
    node.disk_faults
        .frame_flips
        .iter()
        .any(|((flip_name, offset), &(index, original_byte))| {
            (flip_name.as_str(), index) == (name, frame_index)
                && content
                    .get(*offset)
                    .is_some_and(|&byte| byte != original_byte)
        })
}

/// Whether the cluster can take a loss of data on `node_index`. P1 keeps two copies, so only
/// one hub may lack data at a time.
fn can_lose_data(cluster: &Cluster, node_index: NodeIndex) -> bool {
    let others = cluster
        .select_nodes(Node::is_hub)
        .into_iter()
        .filter(|&index| index != node_index);
    others
        .into_iter()
        .all(|index| !cluster.nodes[index].is_degraded)
}

/// Returns the artifacts of which the faults must leave a sound copy.
fn list_protected_artifacts(cluster: &Cluster) -> Vec<Reference> {
    let artifacts = cluster.model.list_artifacts().iter();
    artifacts.chain(&cluster.ledger_pages).copied().collect()
}

/// Clears `is_degraded` on each serving hub that holds a sound copy of all that any hub has, once the
/// consensus group has settled: P6 allows no second loss before the first hub has reached its bound (I12).
pub(crate) fn detect_repairs(cluster: &mut Cluster) {
    let hubs = cluster.select_nodes(Node::is_hub);
    if !hubs.iter().any(|&index| cluster.nodes[index].is_degraded) || !is_group_settled(cluster) {
        return;
    }
    let stores: Option<Vec<_>> = hubs
        .iter()
        .map(|&index| cluster.nodes[index].get_store())
        .collect();
    let Some(stores) = stores else { return };
    let artifacts = list_protected_artifacts(cluster);
    for (&index, store) in hubs.iter().zip(&stores) {
        let is_repaired = |&reference: &Reference| {
            stores
                .iter()
                .all(|other| other.get_presence(reference) == Ok(Presence::Absent))
                || has_durable_copy(store, reference) && store.read_artifact(reference).is_ok()
        };
        let node = &mut cluster.nodes[index];
        if node.is_degraded
            && node.get_state() == Some(NodeState::Serving)
            && artifacts.iter().all(is_repaired)
        {
            node.is_degraded = false;
            node.repair_time = Some(cluster.scheduler.now);
        }
    }
}

/// Whether two other hubs, or all of them, hold everything that a running node has.
fn can_repair(cluster: &Cluster, node_index: NodeIndex) -> bool {
    let Some(store) = cluster.nodes[node_index].get_store() else {
        return false;
    };
    let others = cluster
        .select_nodes(Node::is_hub)
        .into_iter()
        .filter(|&index| index != node_index);
    let others: Vec<_> = others
        .map(|index| cluster.nodes[index].get_store())
        .collect();
    let has_other_copies = |&reference: &Reference| {
        let holders = others
            .iter()
            .flatten()
            .filter(|other| has_durable_copy(other, reference));
        store.get_presence(reference) == Ok(Presence::Absent)
            || holders.count() >= others.len().min(2)
    };
    can_lose_data(cluster, node_index)
        && list_protected_artifacts(cluster)
            .iter()
            .all(has_other_copies)
}

pub(super) fn destroy_frame(
    cluster: &mut Cluster,
    node_index: NodeIndex,
    downtime: Duration,
) -> bool {
    if !can_repair(cluster, node_index) {
        return false;
    }
    let (node, random) = (
        &mut cluster.nodes[node_index],
        &mut cluster.scheduler.random,
    );
    let list_frames = |name: &str| {
        let content = node.disk.read_file(name).unwrap_or_default();
        let starts =
            (0..content.len()).filter(|&offset| content[offset..].starts_with(FRAME_MAGIC));
        let end = content
            .iter()
            .rposition(|&byte| byte != 0)
            .map_or(0, |offset| offset + 1);
        let bounds: Vec<_> = starts.chain([end]).collect();
        bounds
            .windows(2)
            .map(|pair| (name.to_owned(), pair[0]..pair[1]))
            .collect::<Vec<_>>()
    };
    let names = node.disk.list().expect("listing never fails");
    let frames = names
        .iter()
        .filter_map(|name| name.strip_suffix(".log"))
        .flat_map(|segment| {
            list_frames(&format!("{segment}.log"))
                .into_iter()
                .zip(list_frames(&format!("{segment}.summary")))
        });
    let frames: Vec<_> = frames.collect();
    let Some(copies) = frames.choose(random).cloned() else {
        return false;
    };
    let is_last = frames.last() == Some(&copies);
    // A running node has recorded its last frame in `log-end`, unless an earlier fault has met that file.
    let may_lack_end_marker = node.get_store().is_none()
        || node.disk_faults.has_flipped_bit
        || node.disk_faults.has_returned_error;
    node.disk.write_back();
    for (name, range) in <[_; 2]>::from(copies) {
        for offset in range {
            node.disk
                .flip_bit(&name, offset as u64, 0)
                .expect("the frame is in the file");
        }
    }
    // Without its index, the store finds the gap at once instead of at a read.
    let is_index_lost = random.random_bool(0.5);
    node.disk_faults.has_flipped_bit = true;
    node.has_had_disk_fault = true;
    node.disk_faults.has_lost_frame = true;
    node.is_degraded = true;
    if is_last || is_index_lost || random.random() {
        cluster.stop_node(node_index, false, downtime);
    }
    if is_index_lost {
        for name in names.iter().filter(|name| name.ends_with(".run")) {
            let _ = cluster.nodes[node_index].disk.remove(name);
        }
    }
    let node = &mut cluster.nodes[node_index];
    if is_last && may_lack_end_marker && !node.is_loss_evident() {
        cluster.push_observation(node_index, Observation::LastFrameLost);
    }
    true
}

/// Flips one bit of any file.
pub(super) fn flip_bit(cluster: &mut Cluster, node_index: NodeIndex, downtime: Duration) -> bool {
    if !can_repair(cluster, node_index) {
        return false;
    }
    let (node, random) = (
        &mut cluster.nodes[node_index],
        &mut cluster.scheduler.random,
    );
    // Bits decay on the device, so the cache has been written back by then.
    node.disk.write_back();
    // Most of a pre-written segment is zeros, where a flip has no effect.
    let mut used_sizes = list_file_sizes(&node.disk);
    for (name, size) in &mut used_sizes {
        let content = node.disk.read_file(name).expect("the file was listed");
        *size = content
            .iter()
            .rposition(|&byte| byte != 0)
            .map_or(0, |offset| offset as u64 + 1);
    }
    let Ok((name, size)) = used_sizes.choose_weighted(random, |file| file.1) else {
        return false;
    };
    // The store survives damage to the log or to its summary, not to both copies of a frame.
    let (extension, flipped) = (
        name.rsplit('.').next().unwrap_or_default(),
        &mut node.disk_faults.flipped_extensions,
    );
    if extension == "log" && flipped.contains("summary")
        || extension == "summary" && flipped.contains("log")
    {
        return false;
    }
    flipped.insert(extension.to_owned());
    let offset = random.random_range(0..*size);
    let content = node.disk.read_file(name).expect("the file was listed");
    node.disk
        .flip_bit(name, offset, random.random_range(0..8))
        .expect("the offset is within the file");
    if let Some(frame_index) = find_frame_index(&content, offset as usize) {
        let flip = node
            .disk_faults
            .frame_flips
            .entry((name.clone(), offset as usize));
        flip.or_insert((frame_index, content[offset as usize]));
        // A restored disk may already have a flip in the frame's other copy.
        let segment = name.split('.').next().unwrap_or_default();
        let is_damaged =
            |extension| has_unrepaired_flip(node, &format!("{segment}.{extension}"), frame_index);
        node.disk_faults.has_lost_frame |= is_damaged("log") && is_damaged("summary");
    }
    node.disk_faults.has_flipped_bit = true;
    node.has_had_disk_fault = true;
    node.is_degraded = true;
    cluster.trace(format_args!(
        "flipped a bit of {name} at offset {offset} of {size}"
    ));
    // Only a start reads the tip log, so without one this loss could coincide with a later one.
    if cluster.scheduler.random.random() || name.starts_with(LOG_FILE_NAME) {
        cluster.stop_node(node_index, false, downtime / 4);
    }
    true
}

/// Gives each leaf that reports a lost frame an empty store, as `weir reclone` does. Nothing else ends that state.
pub(crate) fn reclone_damaged_leaves(cluster: &mut Cluster) -> CheckResult {
    let is_damaged =
        |node: &Node| !node.is_hub() && node.get_state() == Some(NodeState::Recovering);
    for node_index in cluster.select_nodes(is_damaged) {
        let node = &cluster.nodes[node_index];
        require!(
            node.disk_faults.has_lost_frame,
            P5,
            "{} asks for a reclone, and has lost no frame",
            node.name
        );
        replace_disk(
            cluster,
            FaultKind::EmptyDisk,
            node_index,
            &mut None,
            Duration::ZERO,
        );
        cluster
            .statistics
            .count("reclones of leaves that lost a frame");
    }
    Ok(())
}

/// Gives a node an old or empty disk.
pub(super) fn replace_disk(
    cluster: &mut Cluster,
    kind: FaultKind,
    node_index: NodeIndex,
    old_disk: &mut Option<OldDisk>,
    downtime: Duration,
) -> bool {
    let node = &cluster.nodes[node_index];
    let (disk, is_evident) = match (kind, &*old_disk) {
        _ if node.is_hub() && !can_lose_data(cluster, node_index) => return false,
        (FaultKind::EmptyDisk, _) => (MemoryDisk::new(cluster.scheduler.random.random()), true),
        (_, Some(old)) => {
            let is_evident = kind == FaultKind::OldDisk
                && node
                    .recorded_position
                    .as_ref()
                    .is_some_and(|recorded| old.position.is_behind(&recorded.1));
            (
                old.disk.snapshot(cluster.scheduler.random.random()),
                is_evident,
            )
        }
        _ => return false,
    };
    cluster.stop_node(node_index, true, downtime);
    cluster.push_observation(node_index, Observation::DiskReplaced { is_evident });
    let node = &mut cluster.nodes[node_index];
    if kind == FaultKind::EmptyDisk && cluster.scheduler.random.random() {
        node.recorded_position = None;
    }

    node.disk_faults = DiskFaults::default();
    if let Some(old) = old_disk.take()
        && kind != FaultKind::EmptyDisk
    {
        node.disk_faults.has_flipped_bit = old.has_flipped_bit;
        node.disk_faults.has_lost_frame = old.has_lost_frame;
        node.disk_faults.frame_flips = old.frame_flips;
        if kind == FaultKind::OldMachine {
            node.recorded_position = old.recorded_position;
        }
    }
    node.disk = disk;
    node.is_degraded = true;
    true
}
