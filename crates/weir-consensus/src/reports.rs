//! The newest report from each hub.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::{LogSummary, Report};
use crate::state::{LogPosition, Nodes, RaftId};
use crate::{Membership, Time};

/// The answers to the probes with one nonce.
#[derive(Debug)]
pub(crate) struct Reports {
    nonce: u64,
    min_probe_time: Time,
    by_name: BTreeMap<String, Report>,
}

impl Reports {
    pub(crate) fn new(nonce: u64) -> Self {
        Self {
            nonce,
            min_probe_time: Time::ZERO,
            by_name: BTreeMap::new(),
        }
    }

    pub(crate) fn get_nonce(&self) -> u64 {
        self.nonce
    }

    /// Keeps `report` unless it answers another nonce, or an earlier probe than the last report from `name` did.
    pub(crate) fn insert(&mut self, name: &str, report: Report) {
        let previous = self.by_name.get(name);
        if report.probe_nonce == self.nonce
            && report.probe_time >= self.min_probe_time
            && previous.is_none_or(|previous| previous.probe_time < report.probe_time)
        {
            self.by_name.insert(name.to_owned(), report);
        }
    }

    /// Discards present and future answers to the probes up to `time`, which may predate the hub's new group.
    pub(crate) fn ignore_probes_until(&mut self, time: Time) {
        self.min_probe_time = time + Time::from_nanos(1);
        self.by_name.clear();
    }

    /// Discards the answers to probes that were sent before `time`.
    pub(crate) fn remove_older(&mut self, time: Time) {
        self.by_name.retain(|_, report| report.probe_time >= time);
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Report> {
        self.by_name.get(name)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&String, &Report)> {
        self.by_name.iter()
    }

    pub(crate) fn list_logs(&self) -> impl Iterator<Item = &LogSummary> {
        self.by_name
            .values()
            .filter_map(|report| report.log.as_ref())
    }

    /// Returns the newest of `own_log` and the reported logs of its epoch.
    pub(crate) fn find_newest_log<'a>(&'a self, own_log: &'a LogSummary) -> &'a LogSummary {
        let mut newest_log = own_log;
        for log in self.list_logs().filter(|log| log.epoch == own_log.epoch) {
            if log.last_position > newest_log.last_position {
                newest_log = log;
            }
        }
        newest_log
    }

    /// Whether every reported log that reaches `position` still lists all of `voters`.
    pub(crate) fn are_voters_current(&self, voters: &Nodes, position: LogPosition) -> bool {
        let mut logs = self.list_logs().filter(|log| log.last_position >= position);
        logs.all(|log| {
            voters
                .keys()
                .all(|id| log.required_reporters.contains_key(id))
        })
    }

    /// Returns how many of `voters` are lost or revoked.
    pub(crate) fn count_lost(&self, voters: &Nodes, membership: &Membership) -> usize {
        let lost_voters = voters
            .iter()
            .filter(|&(&id, name)| self.is_lost(id, name) || membership.revoked.contains(name));
        lost_voters.count()
    }

    /// Whether so many of `voters` are lost or revoked that the others are no majority.
    pub(crate) fn is_majority_lost(&self, voters: &Nodes, membership: &Membership) -> bool {
        !voters.is_empty() && 2 * self.count_lost(voters, membership) >= voters.len()
    }

    /// Returns the hubs whose logs reach `position`.
    pub(crate) fn list_holders(&self, position: LogPosition) -> BTreeSet<String> {
        let is_holder = |report: &Report| {
            report
                .log
                .as_ref()
                .is_some_and(|log| log.last_position >= position)
        };
        let holders = self.iter().filter(|(_, report)| is_holder(report));
        holders.map(|(name, _)| name.clone()).collect()
    }

    /// Whether the hub `name` has reported under another id than `id`, whose log it therefore no longer has.
    pub(crate) fn is_lost(&self, id: RaftId, name: &str) -> bool {
        self.get(name).is_some_and(|report| report.raft_id != id)
    }
}
