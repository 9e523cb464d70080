//! Closing the heads that landing leaves behind: landed sources and forks, and the proposals of deposed leaders.
//!
//! Nothing records which of them are still open. A new leader finds them in the store, and since closing manifests are
//! deterministic, two leaders that close one head write the same manifest.

mod earlier_sources;
mod manifests;
mod proposals;
mod recovery;
mod search;

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_history::HistoryError;
use weir_protocol::{ErrorCode, LandingOutcome, SyncError};
use weir_store::{ManifestInfo, VerifiedRecords};

pub use self::manifests::build_closing_manifest;
pub(crate) use self::manifests::{
    build_reopening_manifest, build_restoring_manifest, find_restored_parent,
};
use self::recovery::{OpenHeads, Recovery};
use self::search::Search;
use crate::error::make_storage_error;
use crate::job::{JobContext, Output};
use crate::{Answer, Host, Job, LedgerHeads};

/// A fork that a deposed leader's proposal retired, and that this leader has tried to land.
#[derive(Clone, Copy)]
pub(crate) struct RecoveredFork {
    pub(crate) id: Id,
    pub(crate) is_landed: bool,
}

/// The branches as one closing job sees them.
#[derive(Clone)]
pub(crate) struct BranchSnapshot {
    /// The protected branches. Their sources stay open, since one may be a tip.
    pub(crate) protected: BTreeSet<String>,
    /// The other branches that have queued tasks, which may protect them. Their sources wait for the outcome.
    pub(crate) undecided: BTreeSet<String>,
    /// The branches that are or were protected. Only the leader that landed a source knows which of the two applied.
    pub(crate) ever_protected: BTreeSet<String>,
    /// The committed tip of each branch whose earlier heads have been adopted.
    pub(crate) tips: BTreeMap<String, Id>,
    /// The last tip of each branch whose protection has ended.
    pub(crate) former_tips: BTreeMap<String, Id>,
    pub(crate) ledgers: LedgerHeads,
    pub(crate) is_finalized: bool,
}

impl BranchSnapshot {
    /// Iterates over the branches that have or had a tip, each with whether it is still protected.
    fn iterate_protections(&self) -> impl Iterator<Item = (String, bool)> {
        let branches = self.tips.keys().chain(self.former_tips.keys());
        branches.map(|branch| (branch.clone(), self.tips.contains_key(branch)))
    }

    fn find_last_tip(&self, branch: &str) -> Option<Id> {
        self.tips
            .get(branch)
            .or(self.former_tips.get(branch))
            .copied()
    }
}

/// What remains to be inspected.
#[derive(Clone)]
struct Backlog {
    /// Each with its [`LandedSource::landing_id`] and [`LandedSource::stays_open`].
    landed_sources: Vec<(Id, Id, bool)>,
    /// The recovered branches whose open heads have not all been inspected, each with the last one that has.
    head_cursors: BTreeMap<String, Option<Id>>,
    /// Proper ancestors of the committed tips of their own branches, which may still be heads.
    merged_ids: Vec<Id>,
    /// The [`LandedSource::included_ids`] of all sources, each with its landing.
    included_ids: Vec<(Id, Id)>,
    recovered_forks: Vec<RecoveredFork>,
    /// The deposed leaders' proposals that stay open, each with the forks whose landings it waits for. If this leader
    /// fails meanwhile, the next one finds the forks through the open proposal.
    open_proposals: BTreeMap<Id, BTreeSet<Id>>,
    /// The branches that this leader has searched for what earlier ones left, each with whether it was protected.
    recovered_branches: BTreeSet<(String, bool)>,
    /// The ordinal up to which the timeline has no unclosed proposal of a recovered branch.
    ordinal: u64,
}

/// A source that is in a committed tip.
pub(crate) struct LandedSource {
    pub(crate) id: Id,
    /// The tip that brought it in.
    pub(crate) landing_id: Id,
    /// Whether its branch was protected when it landed.
    pub(crate) stays_open: bool,
    /// The heads of other branches that landed with it. Those of unprotected branches are closed.
    pub(crate) included_ids: Vec<Id>,
    /// The ticket and outcome of a request that is answered only once the source is closed.
    pub(crate) answer: Option<(u64, LandingOutcome)>,
}

pub(crate) struct ClosingOutput {
    sources: Vec<LandedSource>,
    /// The backlog before the job.
    backlog: Backlog,
    result: Result<Closings, HistoryError>,
}

pub(crate) struct RecoveryOutput {
    /// The state after the job, or before it if it failed.
    recovery: Recovery,
    result: Result<OpenHeads, HistoryError>,
}

struct Closings {
    records: Vec<VerifiedRecords>,
    /// The closing manifest of each landed source that has one.
    closing_ids: BTreeMap<Id, Id>,
    /// The commits on protected branches that only a deposed leader's proposal has as its source, each with its pusher.
    retired_forks: Vec<(ManifestInfo, Option<String>)>,
    backlog: Backlog,
}

pub(crate) struct Closer {
    context: JobContext,
    landed_sources: Vec<LandedSource>,
    merged_ids: Vec<Id>,
    recovered_forks: Vec<RecoveredFork>,
    /// `None` while a job has it.
    backlog: Option<Backlog>,
    has_failed: bool,
    /// `None` while a job has it.
    recovery: Option<Recovery>,
    /// What the last job of the recovery has found. The next one waits until a closing job has taken it.
    recovered_heads: OpenHeads,
    has_recovery_failed: bool,
}

impl Closer {
    pub(crate) fn new(context: JobContext) -> Self {
        Self {
            landed_sources: Vec::new(),
            merged_ids: Vec::new(),
            recovered_forks: Vec::new(),
            backlog: Some(Backlog {
                landed_sources: Vec::new(),
                head_cursors: BTreeMap::new(),
                merged_ids: Vec::new(),
                included_ids: Vec::new(),
                recovered_forks: Vec::new(),
                open_proposals: BTreeMap::new(),
                recovered_branches: BTreeSet::new(),
                ordinal: context.store.get_visible_count(),
            }),
            has_failed: false,
            recovery: Some(Recovery::default()),
            recovered_heads: OpenHeads::default(),
            has_recovery_failed: false,
            context,
        }
    }

    pub(crate) fn add_landed_sources(&mut self, sources: Vec<LandedSource>) {
        self.landed_sources.extend(sources);
    }

    /// Adds the commits that landed, on their own branches, as ancestors of the landed sources.
    pub(crate) fn add_merged_ids(&mut self, ids: Vec<Id>) {
        self.merged_ids.extend(ids);
    }

    pub(crate) fn add_recovered_forks(&mut self, forks: Vec<RecoveredFork>) {
        self.recovered_forks.extend(forks);
    }

    /// Whether a job can start, and an answer or the recovery waits for it.
    pub(crate) fn is_urgent(&self) -> bool {
        self.backlog.is_some()
            && (!self.recovered_heads.is_empty()
                || (self.landed_sources.iter()).any(|source| source.answer.is_some()))
    }

    /// Starts a job of the recovery, unless one is running or it has ended.
    fn start_recovery_job(&mut self, branches: &BranchSnapshot, host: &mut dyn Host) {
        let Some(mut recovery) = self.recovery.take_if(|recovery| {
            recovery.add_branches(&branches.tips);
            !recovery.is_finished() && self.recovered_heads.is_empty()
        }) else {
            return;
        };
        let (context, branches) = (self.context.clone(), branches.clone());
        let is_busy = !self.landed_sources.is_empty();
        host.run_job(Job::new(move || {
            let mut next_recovery = recovery.clone();
            let result = next_recovery.search_page(&Search::new(&context, &branches), is_busy);
            if result.is_ok() {
                recovery = next_recovery;
            }
            Output::Recovered(RecoveryOutput { recovery, result })
        }));
    }

    pub(crate) fn finish_recovery_job(&mut self, output: RecoveryOutput, host: &mut dyn Host) {
        self.recovery = Some(output.recovery);
        let had_failed = std::mem::replace(&mut self.has_recovery_failed, output.result.is_err());
        match output.result {
            Ok(heads) => self.recovered_heads = heads,
            Err(_) if had_failed => {}
            Err(error) => host.log_warning(format!(
                "the search for heads that earlier leaders left open failed, and will be retried: {error}"
            )),
        }
    }

    /// Starts a closing job and a job of the recovery, each unless one is running or nothing has changed.
    pub(crate) fn start_job(&mut self, mut branches: BranchSnapshot, host: &mut dyn Host) {
        self.start_recovery_job(&branches, host);
        let visible_count = self.context.store.get_visible_count();
        let Some(mut backlog) = self.backlog.take_if(|backlog| {
            !self.landed_sources.is_empty()
                || !backlog.landed_sources.is_empty()
                || !backlog.head_cursors.is_empty()
                || !self.recovered_heads.is_empty()
                || !backlog.included_ids.is_empty()
                || !self.recovered_forks.is_empty()
                || !backlog.recovered_forks.is_empty()
                || branches.iterate_protections().any(|protection| {
                    backlog.ordinal < visible_count
                        || !backlog.recovered_branches.contains(&protection)
                })
        }) else {
            return;
        };
        let heads = std::mem::take(&mut self.recovered_heads);
        let earlier_sources = heads.sources.into_iter();
        (backlog.landed_sources).splice(
            ..0,
            earlier_sources.map(|(id, landing_id)| (id, landing_id, false)),
        );
        backlog.included_ids.extend(heads.included_ids);
        backlog.merged_ids.extend(heads.merged_ids);
        let sources = std::mem::take(&mut self.landed_sources);
        backlog.landed_sources.extend(
            sources
                .iter()
                .map(|source| (source.id, source.landing_id, source.stays_open)),
        );
        backlog
            .included_ids
            .extend(sources.iter().flat_map(|source| {
                source
                    .included_ids
                    .iter()
                    .map(|&id| (id, source.landing_id))
            }));
        backlog.merged_ids.append(&mut self.merged_ids);
        backlog.recovered_forks.append(&mut self.recovered_forks);
        if backlog.recovered_branches.is_empty() {
            backlog.ordinal = visible_count;
        }
        let context = self.context.clone();
        host.run_job(Job::new(move || {
            // A hub that joined from a snapshot may not have a former tip yet.
            branches
                .former_tips
                .retain(|_, tip| context.store.is_visible(*tip).unwrap_or(false));
            let result = Search::new(&context, &branches).run(backlog.clone());
            Output::Closed(ClosingOutput {
                sources,
                backlog,
                result,
            })
        }));
    }

    /// Writes the closing manifests of a job. Returns the forks that must be landed again, because no list shows them.
    pub(crate) fn finish_job(
        &mut self,
        output: ClosingOutput,
        host: &mut dyn Host,
    ) -> Vec<ManifestInfo> {
        self.backlog = Some(output.backlog);
        let result = output
            .result
            .map_err(|error| error.to_string())
            .and_then(|closings| {
                for body in closings.records {
                    host.append_records(body, None)
                        .map_err(|error| error.message)?;
                }
                self.backlog = Some(closings.backlog);
                Ok((closings.closing_ids, closings.retired_forks))
            });
        for LandedSource {
            id,
            landing_id,
            answer,
            ..
        } in output.sources
        {
            let Some((ticket, outcome)) = answer else {
                continue;
            };
            match result.as_ref().map(|(closing_ids, _)| closing_ids.get(&id)) {
                Ok(Some(&closing_id)) => host.answer_after_closing(ticket, closing_id, outcome),
                // Only `already_landed` promises a closed source, so a new landing never fails for that.
                _ if matches!(
                    outcome,
                    LandingOutcome::Landed {
                        already_landed: false,
                        ..
                    }
                ) =>
                {
                    host.answer(ticket, Ok(Answer::Landing(outcome)))
                }
                Ok(None)
                    if self.backlog.as_ref().is_some_and(|backlog| {
                        backlog.landed_sources.contains(&(id, landing_id, false))
                    }) =>
                {
                    let message =
                        format!("the branch of {id:.12} may be about to become protected");
                    host.answer(ticket, Err(SyncError::new(ErrorCode::Unavailable, message)))
                }
                Ok(None) => host.answer(ticket, Ok(Answer::Landing(outcome))),
                Err(error) => host.answer(ticket, Err(make_storage_error(error))),
            }
        }
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        match result {
            Ok((_, retired_forks)) => {
                let mut forks = Vec::new();
                for (fork, pusher) in retired_forks {
                    // Nothing lands for a token after its revocation, so its commit becomes a fork again.
                    if pusher.is_some_and(|name| host.count_revocations(&name) > 0) {
                        self.recovered_forks.push(RecoveredFork {
                            id: fork.id,
                            is_landed: false,
                        });
                    } else {
                        forks.push(fork);
                    }
                }
                return forks;
            }
            Err(_) if had_failed => {}
            Err(error) => host.log_warning(format!(
                "closing landed sources failed, and will be retried: {error}"
            )),
        }
        Vec::new()
    }
}
