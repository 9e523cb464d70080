//! Tells clients the records that this hub shows.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Ledger;
use weir_protocol::{BranchMessage, BranchRecord, EncodedMessage};

use super::records::StoredBranchRecords;
use crate::hub::slots::{SLOT_COUNT, get_next_slot_time, get_slot_index};
use crate::replica::Replica;
use crate::tips::TipTable;
use crate::{ConnectionId, ListingQuery, Message, NodeState, Time};

/// The group of the quiet connections, which get only the first record of each branch in each epoch. An identity's
/// audit depends on the epoch of its own hub.
const QUIET_GROUP_INDEX: usize = SLOT_COUNT + 1;

#[derive(Default)]
pub(super) struct RecordFeed {
    /// The scoped leaves of each slot, then full leaves and other clients, and then the quiet connections.
    groups: [Group; SLOT_COUNT + 2],
    /// The epoch of each branch's last record in this feed.
    epochs: BTreeMap<String, u64>,
    /// The clients that connected during the recovery, which get no answer until it ends (I9).
    early_clients: Vec<ConnectionId>,
    /// The branches whose last record in this feed was protected.
    protected_branches: BTreeSet<String>,
}

/// Clients that get the same messages.
#[derive(Default)]
struct Group {
    subscribers: BTreeSet<ConnectionId>,
    /// The newest unsent record of each branch.
    changes: BTreeMap<String, BranchRecord>,
    next_send_time: Time,
}

fn send_epoch(replica: &mut Replica, tips: &TipTable, ids: impl IntoIterator<Item = ConnectionId>) {
    if let Some((epoch, names)) = tips.get_epoch() {
        send_to_clients(replica, ids, BranchMessage::Epoch { epoch, names });
    }
}

/// Sends `message` to each client of `ids`, in the form that its release decodes.
pub(super) fn send_to_clients(
    replica: &mut Replica,
    ids: impl IntoIterator<Item = ConnectionId>,
    message: BranchMessage,
) {
    let mut message = Message::Branch(message);
    let frame = EncodedMessage::from(&message);
    let mut downgraded_frame = None;
    for id in ids {
        if replica.has_capabilities(id, frame.required_capabilities) {
            replica.send_encoded(id, &frame);
            continue;
        }
        let frame = downgraded_frame.get_or_insert_with(|| {
            if let Message::Branch(message) = &mut message {
                message.downgrade();
            }
            EncodedMessage::from(&message)
        });
        replica.send_encoded(id, frame);
    }
}

impl RecordFeed {
    /// Sends all records on a new connection, and from then on those that change.
    pub(super) fn attach_connection(
        &mut self,
        replica: &mut Replica,
        records: &StoredBranchRecords,
        id: ConnectionId,
    ) {
        if replica.get_state() == NodeState::Recovering {
            self.early_clients.push(id);
            return;
        }
        let missing_ledgers = records.list_missing_ledgers();
        if !missing_ledgers.is_empty() {
            let message = BranchMessage::MissingLedgers(missing_ledgers);
            replica.send(id, &Message::Branch(message));
        }
        let tips = records.shown();
        send_to_clients(replica, [id], BranchMessage::Records(tips.list_durable()));
        send_epoch(replica, tips, [id]);
        let index = match replica.connections.get(&id) {
            Some(client) if client.is_quiet() => QUIET_GROUP_INDEX,
            Some(client) if client.is_scoped => get_slot_index(id),
            _ => SLOT_COUNT,
        };
        self.groups[index].subscribers.insert(id);
    }

    /// Tells every client of a new group.
    pub(super) fn announce_epoch(&self, replica: &mut Replica, tips: &TipTable) {
        let ids = self.groups.iter().flat_map(|group| &group.subscribers);
        send_epoch(replica, tips, ids.copied());
    }

    pub(super) fn detach_connection(&mut self, id: ConnectionId) {
        for group in &mut self.groups {
            group.subscribers.remove(&id);
        }
        self.early_clients.retain(|&other| other != id);
    }

    /// A pull and a lookup of a name wait for the records that the hub has sent before its answer.
    pub(super) fn send_queried_records(
        &self,
        replica: &mut Replica,
        id: ConnectionId,
        query: &ListingQuery,
    ) {
        for group in &self.groups {
            let is_queried = match query {
                ListingQuery::Timeline { should_wait, .. } => {
                    !should_wait && !group.changes.is_empty()
                }
                ListingQuery::Branch { branch, .. } => group.changes.contains_key(branch),
                _ => false,
            };
            if is_queried && group.subscribers.contains(&id) {
                let records = group.changes.values().cloned().collect();
                send_to_clients(replica, [id], BranchMessage::Records(records));
            }
        }
    }

    /// Sends the changes: to a scoped leaf at most once for each of its slots, and to other clients at most once
    /// in a heartbeat interval. A new protection goes out at once, since it decides whether the next push lands,
    /// and so does a new tag, whose name may be handed to an agent.
    pub(super) fn poll(
        &mut self,
        replica: &mut Replica,
        records: &StoredBranchRecords,
        shown_records: Vec<BranchRecord>,
    ) {
        if replica.get_state() != NodeState::Recovering {
            for id in std::mem::take(&mut self.early_clients) {
                self.attach_connection(replica, records, id);
            }
        }
        let tags_name = BranchRecord::get_ledger_name(Ledger::Tags);
        let mut is_urgent = shown_records
            .iter()
            .any(|record| record.branch == tags_name);
        for record in shown_records.iter().filter(|record| !record.is_companion()) {
            if !record.is_protected() {
                self.protected_branches.remove(&record.branch);
            } else if !self.protected_branches.contains(&record.branch) {
                self.protected_branches.insert(record.branch.clone());
                is_urgent = true;
            }
        }
        for (index, group) in self.groups.iter_mut().enumerate() {
            for record in &shown_records {
                let epoch = record.position.epoch;
                if index != QUIET_GROUP_INDEX
                    || self.epochs.insert(record.branch.clone(), epoch) != Some(epoch)
                {
                    group.changes.insert(record.branch.clone(), record.clone());
                }
            }
            if group.subscribers.is_empty() {
                group.changes.clear();
            }
            if group.changes.is_empty() {
                continue;
            }
            if replica.now < group.next_send_time && !is_urgent {
                replica.wake_at(group.next_send_time);
                continue;
            }
            group.next_send_time = if index < SLOT_COUNT {
                get_next_slot_time(index, replica)
            } else {
                replica.now + replica.tuning.heartbeat_interval
            };
            let records = std::mem::take(&mut group.changes).into_values().collect();
            let ids = group.subscribers.iter().copied();
            send_to_clients(replica, ids, BranchMessage::Records(records));
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_protocol::{BranchState, TipPosition};

    use super::*;
    use crate::replica::fixture::{create_hub_replica, take_messages};
    use crate::replica::{Role, fixture::add_connection};

    #[test]
    fn a_scoped_leaf_gets_a_record_of_the_tags_before_its_next_slot() {
        let replica = &mut create_hub_replica();
        let records = StoredBranchRecords::load(replica).unwrap();
        let id = add_connection(replica, "leaf", Role::Peer);
        let mut feed = RecordFeed::default();
        feed.groups[get_slot_index(id)].subscribers.insert(id);
        let tags_name = BranchRecord::get_ledger_name(Ledger::Tags);
        for (index, (name, expected_count)) in (1..).zip([("task", 1), ("task", 0), (tags_name, 1)])
        {
            let record = BranchRecord {
                branch: name.to_owned(),
                position: TipPosition { epoch: 1, index },
                state: BranchState::Unprotected,
                policy: Default::default(),
                is_adopting: false,
                former_tip: None,
            };
            feed.poll(replica, &records, vec![record]);
            assert_eq!(take_messages(replica).len(), expected_count, "{index}");
        }
    }
}
