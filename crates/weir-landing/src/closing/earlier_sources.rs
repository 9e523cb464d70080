//! Finds the landed sources that earlier leaders left open, a bounded number in each job.

use weir_format::Id;
use weir_history::HistoryError;

use super::search::Search;
use crate::tip::is_from_git;

/// The first search ends after this many consecutive landings without an open source. Sources are closed in order, so the
/// open ones are usually the newest.
const CLOSED_RUN_LENGTH: usize = 1024;
/// The most landings that one job inspects on a branch, and the most sources that it takes.
const PAGE_SIZE: usize = 2 * CLOSED_RUN_LENGTH;

/// The search along the mainline of one branch.
#[derive(Clone)]
pub(super) struct EarlierSources {
    /// The next landing to inspect, or `None` after the root.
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
        self.find_next_landing().is_none() && self.open_sources.is_empty()
    }

    fn find_next_landing(&self) -> Option<Id> {
        self.next_landing_id
            .filter(|_| self.closed_run_length < CLOSED_RUN_LENGTH)
    }

    /// Returns the newest landing that the search has not inspected.
    pub(super) fn get_older_landing(&self) -> Option<Id> {
        self.next_landing_id
    }

    /// Continues the search. Once it has ended, removes and returns the oldest open sources, each with its landing, so
    /// that the next leader finds the others if this one fails.
    pub(super) fn take_page(&mut self, search: &Search) -> Result<Vec<(Id, Id)>, HistoryError> {
        for _ in 0..PAGE_SIZE {
            let Some(landing_id) = self.find_next_landing() else {
                let start_index = self.open_sources.len().saturating_sub(PAGE_SIZE);
                return Ok(self.open_sources.drain(start_index..).rev().collect());
            };
            let open_count = self.open_sources.len();
            self.next_landing_id = inspect_landing(search, landing_id, &mut self.open_sources)?;
            self.closed_run_length += 1;
            if self.open_sources.len() > open_count {
                self.closed_run_length = 0;
            }
        }
        Ok(Vec::new())
    }
}

/// Appends the source of `landing_id` to `open_sources` if it was left open. Returns the previous tip.
pub(super) fn inspect_landing(
    search: &Search,
    landing_id: Id,
    open_sources: &mut Vec<(Id, Id)>,
) -> Result<Option<Id>, HistoryError> {
    let parents = search.context.read_info(landing_id)?.parents;
    if let Some(&source_id) = parents.last()
        && is_left_open(search, source_id, landing_id)?
    {
        open_sources.push((source_id, landing_id));
    }
    Ok(parents.first().copied())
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
