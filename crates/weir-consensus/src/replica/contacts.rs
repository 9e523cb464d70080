//! When each node last sent a Raft message.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::message::RaftEnvelope;
use crate::state::{Nodes, RaftId};

struct Contact {
    name: String,
    time: Time,
    /// The time of the last message which said that the node can lead.
    healthy_time: Option<Time>,
    can_lead: bool,
    flush_duration: Duration,
    disconnected_voters: Vec<RaftId>,
}

pub(super) struct Contacts {
    timeout: Duration,
    by_id: BTreeMap<RaftId, Contact>,
}

impl Contacts {
    pub(super) fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            by_id: BTreeMap::new(),
        }
    }

    pub(super) fn record_message(&mut self, now: Time, name: &str, envelope: &RaftEnvelope) {
        let (id, can_lead) = (envelope.message.from, envelope.can_lead);
        let contact = self.by_id.entry(id).or_insert_with(|| Contact {
            name: name.to_owned(),
            time: now,
            healthy_time: None,
            can_lead,
            flush_duration: Duration::ZERO,
            disconnected_voters: Vec::new(),
        });
        contact.time = now;
        contact.can_lead = can_lead;
        contact.flush_duration = envelope.flush_duration;
        contact
            .disconnected_voters
            .clone_from(&envelope.disconnected_voters);
        if can_lead {
            contact.healthy_time = Some(now);
        }
    }

    pub(super) fn get_name(&self, id: RaftId) -> Option<&str> {
        Some(&self.by_id.get(&id)?.name)
    }

    pub(super) fn get_healthy_time(&self, id: RaftId) -> Option<Time> {
        self.by_id.get(&id)?.healthy_time
    }

    pub(super) fn get_flush_duration(&self, id: RaftId) -> Option<Duration> {
        Some(self.by_id.get(&id)?.flush_duration)
    }

    pub(super) fn has_sent_after(&self, id: RaftId, time: Time) -> bool {
        self.by_id
            .get(&id)
            .is_some_and(|contact| contact.time > time)
    }

    pub(super) fn is_reachable(&self, now: Time, id: RaftId) -> bool {
        let contact = self.by_id.get(&id);
        contact.is_some_and(|contact| now < contact.time + self.timeout)
    }

    /// Whether each reachable one of `voters` reports that it has no connection to the voter `id`.
    pub(super) fn is_disconnected_from_all(&self, now: Time, id: RaftId, voters: &Nodes) -> bool {
        voters.keys().all(|&sender| {
            !self.is_reachable(now, sender) || self.by_id[&sender].disconnected_voters.contains(&id)
        })
    }

    pub(super) fn can_lead(&self, now: Time, id: RaftId) -> bool {
        self.is_reachable(now, id) && self.by_id[&id].can_lead
    }
}
