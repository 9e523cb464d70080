//! Compresses, verifies and appends what the sequencer has made, while the sequencer goes on.

use weir_format::{Artifact, Manifest, Record};
use weir_protocol::SyncError;
use weir_store::{StoreError, VerifiedRecords};

use crate::error::make_storage_error;
use crate::job::{Context, QueueOutput};
use crate::view::ProposalView;
use crate::{Host, Job};

/// The artifacts of some landings, in order.
#[derive(Default)]
pub(crate) struct Artifacts {
    pub(crate) contents: Vec<Record>,
    pub(crate) manifests: Vec<Manifest>,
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
    pub(crate) fn start_job(&mut self, context: &Context, branch: &str, host: &mut dyn Host) {
        if self.is_running || self.queued.manifests.is_empty() {
            return;
        }
        self.is_running = true;
        let Artifacts {
            contents,
            manifests,
        } = std::mem::take(&mut self.queued);
        let context = context.clone();
        host.run_job(Job::for_queue(branch, move || {
            let mut records = contents;
            for manifest in manifests {
                records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
            }
            QueueOutput::Encoded(context.verify_records(&records))
        }));
    }

    /// Appends the output of the job.
    pub(crate) fn finish_job(
        &mut self,
        bodies: Result<Vec<VerifiedRecords>, StoreError>,
        view: &ProposalView,
        host: &mut dyn Host,
    ) -> Result<(), SyncError> {
        self.is_running = false;
        for body in bodies.map_err(make_storage_error)? {
            let references = Vec::from_iter(body.records().iter().map(Record::reference));
            host.append_records(body).map_err(make_storage_error)?;
            view.remove_records(&references);
        }
        Ok(())
    }
}
