//! Finds the landed sources that earlier leaders left open, a bounded number in each job.

use weir_format::Id;
use weir_history::HistoryError;

use super::search::Search;
use crate::tip::is_from_git;

/// The search ends after this many consecutive landings without an open source. Sources are closed in order, so the open
/// ones are usually the newest.
const CLOSED_RUN_LENGTH: usize = 1024;
/// The most landings that one job inspects on a branch, and the most sources that it takes.
const PAGE_SIZE: usize = 2 * CLOSED_RUN_LENGTH;

/// The search along the mainline of one branch.
#[derive(Clone)]
pub(super) struct EarlierSources {
    /// The next landing to inspect, or `None` once the search has ended.
    next_landing_id: Option<Id>,
    closed_run_length: usize,
    /// Each with its landing, newest first.
    open_sources: Vec<(Id, Id)>,
}

impl EarlierSources {
    pub(super) fn new(tip: Id) -> Self {
        Self {
            next_landing_id: Some(tip),
            closed_run_length: 0,
            open_sources: Vec::new(),
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.next_landing_id.is_none() && self.open_sources.is_empty()
    }

    /// Continues the search. Once it has ended, removes and returns the oldest open sources, each with its landing, so
    /// that the next leader finds the others if this one fails.
    pub(super) fn take_page(&mut self, search: &Search) -> Result<Vec<(Id, Id)>, HistoryError> {
        for _ in 0..PAGE_SIZE {
            let Some(landing_id) = self.next_landing_id.take() else {
                let start_index = self.open_sources.len().saturating_sub(PAGE_SIZE);
                return Ok(self.open_sources.drain(start_index..).rev().collect());
            };
            let parents = search.context.read_info(landing_id)?.parents;
            let Some(&source_id) = parents.last() else {
                continue;
            };
            self.closed_run_length += 1;
            if is_left_open(search, source_id, landing_id)? {
                self.open_sources.push((source_id, landing_id));
                self.closed_run_length = 0;
            }
            self.next_landing_id =
                (self.closed_run_length < CLOSED_RUN_LENGTH).then_some(parents[0]);
        }
        Ok(Vec::new())
    }
}

/// Whether an earlier leader, of any epoch, wrote `landing_id` as a landing, and not the manifest that closes `source_id`.
pub(super) fn is_left_open(
    search: &Search,
    source_id: Id,
    landing_id: Id,
) -> Result<bool, HistoryError> {
    let context = search.context;
    let source = context.read_info(source_id)?;
    if search.branches.ever_protected.contains(&source.branch) || source.closed {
        return Ok(false);
    }
    let landing = context.history.read_manifest(landing_id)?;
    let is_earlier = (landing.header().get_landing_term())
        .is_some_and(|term| (term.epoch, term.term) < (context.term.epoch, context.term.term));
    Ok(is_earlier
        && !context
            .store
            .is_visible(search.build_source_closing(&source, landing_id)?.id())?
        // A git push leaves its source open, and only the leader that landed it knows the request.
        && !is_from_git(context.history.read_manifest(source_id)?.header()))
}
