//! Schedules the merges and searches that run outside a [`Queue`]'s sequencer.

use weir_store::StoreError;

use super::Queue;
use crate::job::QueueOutput;
use crate::landing::{Landing, SlowWork};
use crate::{Host, Job};

/// The most concurrent jobs of one branch for slow work. Searches and large merges, which may take seconds, get
/// only half of them.
pub(super) const MAX_SLOW_JOB_COUNT: usize = 32;
/// The jobs that those get while small merges wait.
const RESERVED_LONG_JOB_COUNT: usize = 2;
/// Queued small merges share this many jobs, since each job costs two thread switches and threads contend for locks.
const SHARED_JOB_COUNT: usize = 4;
/// The most small merges in one job. Its first landing waits for its last.
const MAX_JOB_LANDING_COUNT: usize = 16;

impl Queue {
    pub(super) fn add_slow_landing(&mut self, landing: Box<Landing>, work: SlowWork) {
        if !landing.is_long_work(&work) {
            self.slow_landings.push_back((landing, work));
        } else if landing.preparation_count > 0 {
            // It has reserved paths, for which small landings may be waiting.
            self.long_landings.push_front((landing, work));
        } else {
            self.long_landings.push_back((landing, work));
        }
    }

    pub(super) fn start_slow_jobs(&mut self, host: &mut dyn Host) -> Result<(), StoreError> {
        let max_long_job_count = match self.slow_landings.is_empty() {
            true => MAX_SLOW_JOB_COUNT / 2,
            false => RESERVED_LONG_JOB_COUNT,
        };
        let mut index = 0;
        while self.long_job_count < max_long_job_count
            && self.slow_job_count < MAX_SLOW_JOB_COUNT
            && let Some((_, work)) = self.long_landings.get(index)
        {
            if let Some(tip) = work.get_required_tip()
                && !host.is_visible(tip)?
            {
                index += 1;
                continue;
            }
            let landing = self.long_landings.remove(index);
            self.start_slow_job(Vec::from_iter(landing), true, host);
        }
        let job_size =
            (self.slow_landings.len().div_ceil(SHARED_JOB_COUNT)).min(MAX_JOB_LANDING_COUNT);
        while self.slow_job_count < MAX_SLOW_JOB_COUNT && !self.slow_landings.is_empty() {
            let landing_count = job_size.min(self.slow_landings.len());
            let landings = self.slow_landings.drain(..landing_count).collect();
            self.start_slow_job(landings, false, host);
        }
        Ok(())
    }

    fn start_slow_job(
        &mut self,
        landings: Vec<(Box<Landing>, SlowWork)>,
        was_long: bool,
        host: &mut dyn Host,
    ) {
        let (context, view) = (self.context.clone(), self.view.clone());
        self.slow_job_count += 1;
        self.long_job_count += usize::from(was_long);
        self.running_landing_count += landings.len();
        host.run_job(Job::for_queue(&self.branch, move || {
            let prepare_landing = |(mut landing, work): (Box<Landing>, SlowWork)| {
                let unfinished_work = landing.prepare(&context, view.clone(), work);
                (landing, unfinished_work)
            };
            let landings = landings.into_iter().map(prepare_landing).collect();
            QueueOutput::Prepared { landings, was_long }
        }));
    }
}
