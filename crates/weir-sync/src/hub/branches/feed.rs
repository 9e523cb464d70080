//! Tells clients the records that this hub shows.

use std::collections::{BTreeMap, BTreeSet};

use weir_protocol::{BranchMessage, BranchRecord};

use crate::replica::Replica;
use crate::tips::TipTable;
use crate::{ConnectionId, Message, NodeState, Time};

#[derive(Default)]
pub(super) struct RecordFeed {
    subscribers: BTreeSet<ConnectionId>,
    /// The clients that connected during the recovery, which get no answer until it ends (I9).
    early_clients: Vec<ConnectionId>,
    /// The newest unsent record of each branch.
    changes: BTreeMap<String, BranchRecord>,
    next_send_time: Time,
}

impl RecordFeed {
    /// Sends all records on a new connection, and from then on those that change.
    pub(super) fn attach_connection(
        &mut self,
        replica: &mut Replica,
        tips: &TipTable,
        id: ConnectionId,
    ) {
        if replica.get_state() == NodeState::Recovering {
            self.early_clients.push(id);
            return;
        }
        replica.send(
            id,
            &Message::Branch(BranchMessage::Records(tips.list_durable())),
        );
        self.subscribers.insert(id);
    }

    pub(super) fn detach_connection(&mut self, id: ConnectionId) {
        self.subscribers.remove(&id);
        self.early_clients.retain(|&other| other != id);
    }

    /// Sends the changes, at most once in a heartbeat interval and encoded once for all subscribers.
    pub(super) fn poll(
        &mut self,
        replica: &mut Replica,
        tips: &TipTable,
        shown_records: Vec<BranchRecord>,
    ) {
        if replica.get_state() != NodeState::Recovering {
            for id in std::mem::take(&mut self.early_clients) {
                self.attach_connection(replica, tips, id);
            }
        }
        for record in shown_records {
            self.changes.insert(record.branch.clone(), record);
        }
        if self.changes.is_empty() {
            return;
        }
        if replica.now < self.next_send_time {
            return replica.wake_at(self.next_send_time);
        }
        self.next_send_time = replica.now + replica.tuning.heartbeat_interval;
        let records = std::mem::take(&mut self.changes).into_values().collect();
        let frame = Message::Branch(BranchMessage::Records(records)).encode();
        for &id in &self.subscribers {
            replica.send_frames(id, frame.clone());
        }
    }
}
