//! The records in time order, with the indexes that several checks need.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::record::{Event, Fault, Id, Manifest, Missing, Record, Role, Time};

/// Separates a leaf's name from the number of times that it has lost its disk.
pub(super) const LOSS_SEPARATOR: char = '#';

/// What is known of one node.
#[derive(Default)]
pub(super) struct NodeHistory {
    pub role: Option<Role>,
    /// Whether it is a removed hub, or a leaf whose disk was lost.
    pub is_removed: bool,
    /// When the node first said that it shows each manifest.
    pub first_shown: HashMap<Id, Time>,
    /// When its disk was emptied or rolled back.
    pub disk_losses: Vec<Time>,
    /// When it began each complete listing that it finished.
    pub listing_starts: Vec<Time>,
    /// The branches that were added to its scope, and whether with their whole history.
    pub widened: BTreeMap<String, bool>,
}

pub(super) struct History {
    /// In order of their ends.
    pub records: Vec<Record>,
    pub nodes: BTreeMap<String, NodeHistory>,
    pub manifests: HashMap<Id, Manifest>,
    pub first_acknowledged: HashMap<Id, Time>,
    /// The references that were withheld from each deliberately incomplete manifest.
    pub withheld: HashMap<Id, BTreeSet<Missing>>,
    /// When a client began to send each withheld artifact.
    pub supply_starts: HashMap<Id, Time>,
    /// When the hubs first acknowledged each withheld artifact.
    pub supplied: HashMap<Id, Time>,
    /// When each manifest was first acknowledged as visible.
    first_acknowledged_visible: HashMap<Id, Time>,
    clock_error: Time,
}

/// A leaf works offline, so P3 does not hold across the loss of its disk. This renames the leaf after each loss,
/// and has the new node show what a saved disk had shown.
fn split_leaf_histories(records: Vec<Record>) -> Vec<Record> {
    #[derive(Default)]
    struct Leaf {
        loss_count: usize,
        visible_ids: Vec<Id>,
        saved: Vec<Id>,
    }
    let mut leaves: HashMap<String, Leaf> = HashMap::new();
    let mut output = Vec::with_capacity(records.len());
    for mut record in records {
        if let Event::Observer { node, role } = &record.event
            && *role != Role::Hub
        {
            leaves.entry(node.clone()).or_default();
        }
        let Some((node, leaf)) = record
            .event
            .get_node_mut()
            .and_then(|node| leaves.get_mut(node).map(|leaf| (node, leaf)))
        else {
            output.push(record);
            continue;
        };
        let (name, time) = (node.clone(), record.end);
        if leaf.loss_count > 0 {
            *node = format!("{name}{LOSS_SEPARATOR}{}", leaf.loss_count);
        }
        let mut inherited = Vec::new();
        match &record.event {
            Event::Listing { added, .. } => leaf.visible_ids.extend(added),
            Event::Committed { id, .. } | Event::Tree { id, .. } => leaf.visible_ids.push(*id),
            Event::Fault {
                kind: Fault::SaveDisk,
                ..
            } => leaf.saved = leaf.visible_ids.clone(),
            Event::Fault {
                kind: kind @ (Fault::EmptyDisk | Fault::OldDisk),
                ..
            } => {
                leaf.loss_count += 1;
                leaf.visible_ids = if *kind == Fault::OldDisk {
                    leaf.saved.clone()
                } else {
                    Vec::new()
                };
                let (node, added) = (
                    format!("{name}{LOSS_SEPARATOR}{}", leaf.loss_count),
                    leaf.visible_ids.clone(),
                );
                inherited.push(Event::Listing {
                    node,
                    is_complete: false,
                    added,
                    absent: Vec::new(),
                });
            }
            _ => {}
        }
        output.push(record);
        output.extend(inherited.into_iter().map(|event| Record {
            start: time,
            end: time,
            event,
        }));
    }
    output
}

impl History {
    pub(super) fn new(mut records: Vec<Record>, clock_error: Time) -> Self {
        records.sort_by_key(|record| record.end);
        let records = split_leaf_histories(records);
        let mut nodes: BTreeMap<String, NodeHistory> = BTreeMap::new();
        let (mut manifests, mut first_acknowledged) = (HashMap::new(), HashMap::new());
        let (mut withheld, mut supply_starts, mut supplied) =
            (HashMap::new(), HashMap::new(), HashMap::new());
        let mut first_acknowledged_visible = HashMap::new();
        for record in &records {
            let mut add_shown = |node: &String, ids: &[Id]| {
                let first_shown = &mut nodes.entry(node.clone()).or_default().first_shown;
                for id in ids {
                    first_shown.entry(*id).or_insert(record.end);
                }
            };
            match &record.event {
                Event::Observer { node, role } => {
                    nodes.entry(node.clone()).or_default().role = Some(*role)
                }
                Event::Manifest(manifest) => {
                    manifests.insert(manifest.id, manifest.clone());
                }
                Event::Listing {
                    node,
                    added,
                    is_complete,
                    ..
                } => {
                    add_shown(node, added);
                    let listing_starts = &mut nodes.entry(node.clone()).or_default().listing_starts;
                    listing_starts.extend(is_complete.then_some(record.start));
                }
                Event::Committed { node, id } | Event::Tree { node, id, .. } => {
                    add_shown(node, &[*id])
                }
                Event::MissingList {
                    node,
                    id,
                    missing: Some(missing),
                } if missing.is_empty() => {
                    add_shown(node, &[*id]);
                }
                Event::Acknowledged {
                    id,
                    hubs,
                    is_visible,
                } => {
                    first_acknowledged.entry(*id).or_insert(record.end);
                    if *is_visible {
                        first_acknowledged_visible.entry(*id).or_insert(record.end);
                    }
                    // With more than two names, the response does not say which two have the manifest.
                    if *is_visible && hubs.len() == 2 {
                        for hub in hubs {
                            add_shown(hub, &[*id]);
                        }
                    }
                }
                Event::Withheld { id, missing } => {
                    withheld.insert(*id, missing.clone());
                }
                Event::Supplying { id, .. } => {
                    supply_starts.insert(*id, record.start);
                }
                Event::Supplied { id, .. } => {
                    supplied.entry(*id).or_insert(record.end);
                }
                Event::Fault {
                    kind: Fault::EmptyDisk | Fault::OldDisk,
                    node: Some(node),
                } => {
                    let node = nodes.entry(node.clone()).or_default();
                    node.disk_losses.push(record.end);
                    node.is_removed |= node.role.is_some_and(|role| role != Role::Hub);
                }
                Event::Widened {
                    node,
                    branch,
                    is_whole,
                } => {
                    *nodes
                        .entry(node.clone())
                        .or_default()
                        .widened
                        .entry(branch.clone())
                        .or_default() |= is_whole;
                }
                Event::Fault {
                    kind: Fault::RemoveHub,
                    node: Some(node),
                } => {
                    nodes.entry(node.clone()).or_default().is_removed = true;
                }
                _ => {}
            }
        }
        Self {
            records,
            nodes,
            manifests,
            first_acknowledged,
            withheld,
            supply_starts,
            supplied,
            first_acknowledged_visible,
            clock_error,
        }
    }

    /// Returns the time of the last write or fault.
    pub(super) fn get_last_fault_time(&self) -> Time {
        let is_disturbance = |record: &&Record| {
            matches!(
                record.event,
                Event::Fault { .. } | Event::Damaged { .. } | Event::LoadStopped
            )
        };
        self.records
            .iter()
            .rfind(is_disturbance)
            .map_or(0, |record| record.end)
    }

    /// Returns whether `earlier` certainly precedes `later`, although different clocks may have given them.
    pub(super) fn is_before(&self, earlier: Time, later: Time) -> bool {
        earlier + self.clock_error < later
    }

    /// Returns when `id` and each of its withheld references had all been acknowledged. The acknowledgement of a
    /// deferred manifest does not cover the references that it lacks.
    fn get_complete_acknowledgement_time(&self, id: Id) -> Option<Time> {
        let mut references = self.withheld.get(&id).into_iter().flatten();
        let supplied_time = references
            .try_fold(*self.first_acknowledged.get(&id)?, |time, missing| {
                Some(time.max(*self.supplied.get(&missing.id)?))
            });
        let visible_time = self.first_acknowledged_visible.get(&id).copied();
        supplied_time.into_iter().chain(visible_time).min()
    }

    /// Returns whether `node` may have had the only copy of `id` on a disk that it lost before `time`. This is
    /// the documented limit of P3: a node gets back only what another holds.
    pub(super) fn is_lost_with_disk(&self, node: &str, id: Id, time: Time) -> bool {
        let Some(node_history) = self.nodes.get(node) else {
            return false;
        };
        let other_hubs = self
            .nodes
            .iter()
            .filter(|(name, other)| *name != node && other.role == Some(Role::Hub));
        let copy_times = other_hubs.filter_map(|(_, other)| other.first_shown.get(&id));
        let first_copy = copy_times
            .copied()
            .chain(self.get_complete_acknowledgement_time(id))
            .min();
        node_history.disk_losses.iter().any(|&loss| {
            loss <= time
                && node_history
                    .first_shown
                    .get(&id)
                    .is_some_and(|&shown_time| !self.is_before(loss, shown_time))
                && first_copy.is_none_or(|copy| copy > loss)
        })
    }

    /// Returns the references of `id` that no client had begun to send by `time`.
    pub(super) fn get_unsent(&self, id: Id, time: Time) -> BTreeSet<Missing> {
        let is_unsent = |missing: &&Missing| {
            self.supply_starts
                .get(&missing.id)
                .is_none_or(|&start| start > time)
        };
        self.withheld
            .get(&id)
            .into_iter()
            .flatten()
            .filter(is_unsent)
            .cloned()
            .collect()
    }
}
