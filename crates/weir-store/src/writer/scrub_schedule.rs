//! How many steps of the scrub are due, and where the next one starts.

use super::scrub::{ScrubPosition, ScrubProgress};
use crate::StoreError;
use crate::checkpoint::CheckpointState;

/// The steps after which a checkpoint saves the position, even if nothing was written.
const CHECKPOINT_STEP_COUNT: u64 = 4096;

#[derive(Debug)]
pub(super) struct ScrubSchedule {
    /// `None` while a step runs.
    position: Option<ScrubPosition>,
    due_step_count: u64,
    /// Whether steps follow each other without a delay until the pass ends.
    is_pass_requested: bool,
    unsaved_step_count: u64,
}

impl ScrubSchedule {
    pub(super) fn new(state: &CheckpointState) -> Self {
        Self {
            position: Some(ScrubPosition::Log(state.scrub_cursor)),
            due_step_count: 0,
            is_pass_requested: false,
            unsaved_step_count: 0,
        }
    }

    /// Replaces the due steps, so that a slow disk accumulates no backlog.
    pub(super) fn set_due_steps(&mut self, step_count: u64) {
        self.due_step_count = step_count;
    }

    /// Returns where a step starts, if one is due and none is running.
    pub(super) fn begin_step(&mut self) -> Option<ScrubPosition> {
        if self.due_step_count == 0 {
            return None;
        }
        let position = self.position.take()?;
        self.due_step_count -= 1;
        Some(position)
    }

    pub(super) fn finish_step(
        &mut self,
        state: &mut CheckpointState,
        result: Result<ScrubProgress, StoreError>,
    ) -> Result<(), StoreError> {
        let position = match result {
            Ok(ScrubProgress::PassRequested) => {
                self.is_pass_requested = true;
                ScrubPosition::START
            }
            Ok(ScrubProgress::Advanced(ScrubPosition::START)) => {
                self.is_pass_requested = false;
                state.scrub_pass_count += 1;
                ScrubPosition::START
            }
            Ok(ScrubProgress::Advanced(position)) => position,
            Err(error) => {
                self.position = Some(ScrubPosition::Log(state.scrub_cursor));
                self.due_step_count = 0;
                return Err(error);
            }
        };
        if let ScrubPosition::Log(cursor) = position {
            state.scrub_cursor = cursor;
        }
        if self.is_pass_requested {
            self.due_step_count = 1;
        }
        self.position = Some(position);
        self.unsaved_step_count += 1;
        Ok(())
    }

    pub(super) fn needs_checkpoint(&self) -> bool {
        self.unsaved_step_count >= CHECKPOINT_STEP_COUNT
    }

    pub(super) fn record_checkpoint(&mut self) {
        self.unsaved_step_count = 0;
    }
}
