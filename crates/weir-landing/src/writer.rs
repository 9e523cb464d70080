//! Compresses, verifies and appends what the sequencer has made, while the sequencer goes on.

use std::sync::Arc;

use weir_format::{Artifact, Manifest, Record};
use weir_protocol::SyncError;
use weir_store::{StoreError, VerifiedRecords};

use crate::error::make_storage_error;
use crate::job::{JobContext, QueueOutput};
use crate::view::ProposalView;
use crate::{Host, Job};

/// The artifacts of some landings, in order.
#[derive(Default)]
pub(crate) struct Artifacts {
    pub(crate) contents: Vec<Record>,
    /// Each with the token that requested it.
    pub(crate) manifests: Vec<(Manifest, Option<Arc<str>>)>,
}

/// One batch of the hub's stream, with the token that it names.
pub(crate) type Body = (VerifiedRecords, Option<Arc<str>>);

impl Artifacts {
    /// A batch names one token, so each change of requester starts another.
    fn encode_bodies(self, context: &JobContext) -> Result<Vec<Body>, StoreError> {
        let mut records = self.contents;
        let mut bodies = Vec::new();
        for group in self.manifests.chunk_by(|left, right| left.1 == right.1) {
            for (manifest, _) in group {
                records.push(Record::from_artifact(&Artifact::Manifest(manifest.clone())));
            }
            for body in context.verify_records(&std::mem::take(&mut records))? {
                bodies.push((body, group[0].1.clone()));
            }
        }
        Ok(bodies)
    }
}

/// Runs one job at a time, because a delta's base must be appended before the delta is verified.
#[derive(Default)]
pub(crate) struct Writer {
    queued: Artifacts,
    is_running: bool,
}

impl Writer {
    pub(crate) fn add_artifacts(&mut self, artifacts: Artifacts) {
        self.queued.contents.extend(artifacts.contents);
        self.queued.manifests.extend(artifacts.manifests);
    }

    /// Starts a job for the queued artifacts, unless one is running.
    pub(crate) fn start_job(&mut self, context: &JobContext, branch: &str, host: &mut dyn Host) {
        if self.is_running || self.queued.manifests.is_empty() {
            return;
        }
        self.is_running = true;
        let artifacts = std::mem::take(&mut self.queued);
        let context = context.clone();
        host.run_job(Job::for_queue(branch, move || {
            QueueOutput::Encoded(artifacts.encode_bodies(&context))
        }));
    }

    /// Appends the output of the job.
    pub(crate) fn finish_job(
        &mut self,
        bodies: Result<Vec<Body>, StoreError>,
        view: &ProposalView,
        host: &mut dyn Host,
    ) -> Result<(), SyncError> {
        self.is_running = false;
        for (body, token_name) in bodies.map_err(make_storage_error)? {
            let references = Vec::from_iter(body.records().iter().map(Record::reference));
            host.append_records(body, token_name)
                .map_err(make_storage_error)?;
            view.remove_records(&references);
        }
        Ok(())
    }
}
