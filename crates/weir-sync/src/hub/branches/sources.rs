//! Holds back a landing until a majority of the voters shows its source (I10). A proposal with a source that is still
//! in transit would delay every later entry. The manifests of tags and check results are awaited in the same way.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_consensus::Consensus;
use weir_format::Id;
use weir_landing::LedgerTask;
use weir_protocol::{LandingOutcome, LandingRequest, OrderingMessage};

use super::mesh::Mesh;
use crate::replica::Replica;
use crate::{ErrorCode, SyncError, Time};

/// How often the leader repeats its watches, whose messages may be lost.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// Asks the voters to report `sources` to `leader`, half a round trip before it could ask them itself.
pub(super) fn request_early_reports(
    replica: &mut Replica,
    consensus: &Consensus,
    mesh: &mut Mesh,
    leader: &str,
    sources: &[Id],
) {
    let mut voters = consensus.list_voters();
    let voter_count = voters.len();
    voters.retain(|voter| voter != leader && **voter != *replica.name);
    // Otherwise this hub and the leader are a majority.
    if 2 * voters.len() >= voter_count {
        for voter in voters {
            mesh.send(
                replica,
                &voter,
                OrderingMessage::WatchVisible(sources.to_vec()),
            );
        }
    }
}

/// A voter's side: the sources that the leader waits for, and that are not visible here yet.
#[derive(Default)]
pub(super) struct SourceWatches {
    /// The leader at the time of the last watch.
    leader: Arc<str>,
    /// Each source with the time at which its watch expires.
    expiry_times: BTreeMap<Id, Time>,
    next_expiry_time: Time,
}

impl SourceWatches {
    pub(super) fn add_watches(
        &mut self,
        replica: &mut Replica,
        mesh: &mut Mesh,
        leader: Arc<str>,
        ids: Vec<Id>,
    ) {
        self.leader = leader;
        let mut visible_ids = Vec::new();
        for id in ids {
            self.expiry_times
                .insert(id, replica.now + 4 * WATCH_INTERVAL);
            match replica
                .closures
                .is_known_closed(weir_format::Reference::manifest(id))
            {
                Ok(true) => visible_ids.push(id),
                Ok(false) => {}
                // The leader asks again.
                Err(error) => replica.stop_if_failed(&error),
            }
        }
        self.report_visible(replica, mesh, &visible_ids);
    }

    pub(super) fn report_visible(&mut self, replica: &mut Replica, mesh: &mut Mesh, ids: &[Id]) {
        let mut watched_ids = Vec::new();
        for id in ids {
            if self.expiry_times.remove(id).is_some() {
                watched_ids.push(*id);
            }
        }
        if !watched_ids.is_empty() {
            mesh.send(replica, &self.leader, OrderingMessage::Visible(watched_ids));
        }
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + WATCH_INTERVAL;
            self.expiry_times
                .retain(|_, expiry_time| *expiry_time > now);
        }
    }
}

/// What a request does next, once a majority of the voters shows its manifests.
pub(super) enum Continuation {
    /// The manifest is the source.
    Land(LandingRequest),
    /// The manifest closes a source that was already landed.
    Answer(Id, LandingOutcome),
    /// The manifests are the targets of tags, or have been checked.
    Record(LedgerTask),
}

/// The leader's side: the requests that wait for manifests which too few voters have reported.
#[derive(Default)]
pub(super) struct SourceQuorum {
    sources: BTreeMap<Id, AwaitedSource>,
    /// By ticket, each with the number of manifests that it still waits for.
    requests: BTreeMap<u64, (Continuation, usize)>,
    /// The sources that are new or have gained a holder since the last poll, in that order.
    changed_ids: Vec<Id>,
    next_repeat_time: Time,
}

struct AwaitedSource {
    tickets: Vec<u64>,
    holders: BTreeSet<Arc<str>>,
    start_time: Time,
    is_watched: bool,
}

impl SourceQuorum {
    pub(super) fn add_request(
        &mut self,
        now: Time,
        ticket: u64,
        ids: &[Id],
        continuation: Continuation,
    ) {
        self.requests.insert(ticket, (continuation, ids.len()));
        for &id in ids {
            self.changed_ids.push(id);
            let source = self.sources.entry(id).or_insert(AwaitedSource {
                tickets: Vec::new(),
                holders: BTreeSet::new(),
                start_time: now,
                is_watched: false,
            });
            source.tickets.push(ticket);
        }
    }

    pub(super) fn add_holder(&mut self, hub: &Arc<str>, id: Id) {
        if let Some(source) = self.sources.get_mut(&id) {
            source.holders.insert(hub.clone());
            self.changed_ids.push(id);
        }
    }

    /// Asks the voters, and returns the tickets whose requests may continue or have timed out.
    pub(super) fn poll(
        &mut self,
        replica: &mut Replica,
        consensus: &Consensus,
        mesh: &mut Mesh,
    ) -> Vec<(u64, Result<Continuation, SyncError>)> {
        if replica.now >= self.next_repeat_time {
            self.next_repeat_time = replica.now + WATCH_INTERVAL;
            for (&id, source) in &mut self.sources {
                source.is_watched = false;
                self.changed_ids.push(id);
            }
        }
        let mut results = Vec::new();
        if self.changed_ids.is_empty() {
            return results;
        }
        let voters = consensus.list_voters();
        let mut watches: BTreeMap<&str, Vec<Id>> = BTreeMap::new();
        for id in std::mem::take(&mut self.changed_ids) {
            let Some(source) = self.sources.get_mut(&id) else {
                continue;
            };
            let lacking_voters: Vec<&str> = voters
                .iter()
                .map(String::as_str)
                .filter(|voter| !source.holders.contains(*voter))
                .collect();
            let is_visible_here = source.holders.contains(&replica.name);
            let result = if is_visible_here && 2 * lacking_voters.len() < voters.len() {
                Ok(())
            } else if replica.get_age(source.start_time) >= replica.tuning.connection_timeout {
                Err(make_timeout_error(id, source, &lacking_voters))
            } else {
                if !std::mem::replace(&mut source.is_watched, true) {
                    for voter in lacking_voters {
                        watches.entry(voter).or_default().push(id);
                    }
                }
                continue;
            };
            for &ticket in &source.tickets {
                // The timeout of another manifest may have ended the request.
                if let Entry::Occupied(mut request) = self.requests.entry(ticket) {
                    request.get_mut().1 -= 1;
                    if request.get().1 == 0 || result.is_err() {
                        let (continuation, _) = request.remove();
                        results.push((ticket, result.clone().map(|()| continuation)));
                    }
                }
            }
            self.sources.remove(&id);
        }
        for (voter, ids) in watches {
            mesh.send(replica, voter, OrderingMessage::WatchVisible(ids));
        }
        results
    }
}

fn make_timeout_error(id: Id, source: &AwaitedSource, lacking_voters: &[&str]) -> SyncError {
    let code = if source.holders.is_empty() {
        ErrorCode::NotFound
    } else {
        ErrorCode::Unavailable
    };
    let message = format!(
        "the manifest {id} is not visible on {} yet",
        lacking_voters.join(", ")
    );
    SyncError::new(code, message)
}
