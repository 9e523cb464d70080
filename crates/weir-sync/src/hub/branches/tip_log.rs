//! Hosts the tip log: answers its queries about the store, and performs its outputs.

use weir_consensus::Leadership;
use weir_format::{Id, Reference};
use weir_protocol::{BranchRecord, OrderingMessage, TipPosition};
use weir_store::StoreError;

use super::leading::Leading;
use super::records::StoredBranchRecords;
use super::{BranchJobOutput, Branches, find_newest_position};
use crate::job::Output;
use crate::replica::Replica;
use crate::{Action, Job, JobKind};

impl Branches {
    /// Performs the outputs of the consensus group. Returns whether any of them may have caused further work.
    pub(super) fn poll_consensus(&mut self, replica: &mut Replica) -> bool {
        use weir_consensus::Output as Event;

        let mut events = Vec::new();
        let host = ConsensusHost {
            closures: &replica.closures,
            records: &self.records,
            recorded_commit: self.recorded_commit,
        };
        if let Err(error) = self.consensus.poll(replica.now, &host, &mut events) {
            replica.stop_if_failed(&error);
        }
        let mut has_work = false;
        for event in events {
            has_work |= !matches!(event, Event::Send { .. } | Event::Flush(_));
            match event {
                // The manifests precede the entry in the leader's stream, and replication brings those that a hub lacks.
                Event::Send { to, payload, .. } => {
                    self.mesh
                        .send(replica, &to, OrderingMessage::Consensus(payload))
                }
                Event::ManifestsMissing { .. } => {}
                Event::Flush(job) => {
                    let work = move || Output::Branch(BranchJobOutput::LogFlushed(job.run()));
                    replica.push_action(Action::RunJob(Job::new(JobKind::TipLogFlush, work)));
                }
                Event::Committed { term, records } => {
                    self.update_last_commit(&records);
                    self.begin_epoch(replica, &records);
                    for record in records {
                        if let Some(leading) = self.leading.as_mut().or(self.suspended.as_mut()) {
                            leading.handle_commit(
                                replica,
                                &mut self.consensus,
                                term,
                                record.clone(),
                            );
                        }
                        self.records.add_committed(record);
                    }
                }
                Event::LeadershipChanged(leadership) => self.change_leadership(replica, leadership),
                Event::ReadFinished { read_id, result } => {
                    if let Some(leading) = &mut self.leading {
                        leading.finish_read(
                            replica,
                            &self.consensus,
                            &mut self.mesh,
                            read_id,
                            result,
                        );
                    }
                }
                Event::Log {
                    is_warning: true,
                    message,
                } => replica.log_warning(message),
                Event::Log { message, .. } => replica.log_info(message),
            }
        }
        if self.consensus.get_leader() != Some(&replica.name) {
            self.suspended = None;
        }
        has_work
    }

    /// Ends the records that a new group lacks. Its first committed `records` are all that it has.
    fn begin_epoch(&mut self, replica: &mut Replica, records: &[BranchRecord]) {
        let epoch = records.first().map_or(0, |record| record.position.epoch);
        if epoch > self.committed_epoch {
            self.committed_epoch = epoch;
            let names: Vec<_> = records.iter().map(|record| record.branch.clone()).collect();
            self.records.set_epoch(epoch, &names);
            self.feed.announce_epoch(replica, self.records.shown());
        }
    }

    fn change_leadership(&mut self, replica: &mut Replica, leadership: Option<Leadership>) {
        if let Some(mut leading) = self.leading.take() {
            leading.redirect_requests(replica, &mut self.mesh);
            self.suspended = Some(leading);
        }
        if let Some(leadership) = leadership {
            self.leading = match self.suspended.take() {
                Some(leading) if leading.get_leadership() == leadership => Some(leading),
                _ => Some(Leading::new(
                    replica,
                    &self.consensus,
                    &self.history,
                    leadership,
                )),
            };
        }
    }
}

pub(super) struct ConsensusHost<'a> {
    pub(super) closures: &'a crate::replica::ClosureLookups,
    pub(super) records: &'a StoredBranchRecords,
    pub(super) recorded_commit: TipPosition,
}

impl weir_consensus::Host for ConsensusHost<'_> {
    fn is_visible(&self, id: Id) -> Result<bool, StoreError> {
        // Each kind has its own hash domain, so no id is that of both.
        Ok(self.closures.is_known_closed(Reference::manifest(id))?
            || self.closures.is_known_closed(Reference::ledger_page(id))?)
    }

    fn list_stored_records(&self) -> Vec<BranchRecord> {
        self.records.list_stored()
    }

    /// A hub that has lost data reports the commit in its position file, so that no group goes on without that.
    fn get_stored_position(&self) -> TipPosition {
        let stored_position = find_newest_position(&self.records.list_stored());
        let mut recorded_commit = self.recorded_commit;
        if recorded_commit.epoch > stored_position.epoch {
            // The founding records are stored only once the next entry has committed.
            recorded_commit.index = recorded_commit.index.max(2);
        }
        stored_position.max(recorded_commit)
    }
}
