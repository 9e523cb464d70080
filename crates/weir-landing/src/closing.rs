//! Closing the heads that landing leaves behind: landed sources and forks, and the proposals of deposed leaders.
//!
//! Nothing records which of them are still open. A new leader finds them in the store, and since closing manifests are
//! deterministic, two leaders that close one head write the same manifest.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Artifact, FormatError, Id, Manifest, ManifestHeader, Record};
use weir_history::HistoryError;
use weir_protocol::{ErrorCode, LandingOutcome, SyncError};
use weir_store::{ManifestInfo, VerifiedRecords};

use crate::error::make_storage_error;
use crate::heads::{find_merged_heads, is_abandoned, list_newest_heads, list_open_heads};
use crate::job::{JobContext, Output};
use crate::mainline::{MainlineIndex, Relation};
use crate::tip::is_from_git;
use crate::{Answer, DEFAULT_BRANCH, Host, Job};

/// The author of every closing or restoring manifest that a leader writes.
const CLOSING_AUTHOR: &str = "weir";
/// The search for open sources ends after this many consecutive landings without one. Sources are closed in order,
/// so the open ones are the newest.
const CLOSED_RUN_LENGTH: usize = 1024;
/// The most newly visible manifests that one job inspects.
const TIMELINE_PAGE_SIZE: usize = 16_384;

/// Builds the manifest with which a leader closes `head`, unless it has a number. It depends on `head` alone.
///
/// With `is_landed`, `head` still counts as the last commit of its branch.
pub fn build_closing_manifest(
    head: &ManifestInfo,
    is_landed: bool,
) -> Result<Manifest, FormatError> {
    Manifest::build(&make_closing_header(head, is_landed), [])
}

fn make_closing_header(head: &ManifestInfo, is_landed: bool) -> ManifestHeader {
    let mut header = ManifestHeader {
        parents: vec![head.id],
        baseline: Some(head.id),
        closed: true,
        branch: head.branch.clone(),
        author: CLOSING_AUTHOR.to_owned(),
        time_microseconds: head.time_microseconds,
        message: format!("Close the uncommitted landing {:.12}", head.id),
        extensions: BTreeMap::new(),
    };
    if is_landed {
        header.message = format!("Close the landed {:.12}", head.id);
        header.mark_source_landed();
    }
    header
}

/// Builds the open head that represents `fork`, which no list shows: it is a landing manifest, or has a deposed leader's
/// proposal as a child. It has the tree of `fork`, and depends on `fork` alone.
pub(crate) fn build_restoring_manifest(fork: &ManifestInfo) -> Result<Manifest, FormatError> {
    build_empty_child(fork, format!("Restore the fork {:.12}", fork.id))
}

/// Builds the open head that represents `tip`, which has been closed, once its branch is unprotected.
pub(crate) fn build_reopening_manifest(tip: &ManifestInfo) -> Result<Manifest, FormatError> {
    build_empty_child(tip, format!("Reopen the tip {:.12}", tip.id))
}

/// Returns the parent of `id` if `id` is its restoring or reopening manifest, and so has its tree.
pub(crate) fn find_restored_parent(
    context: &JobContext,
    id: Id,
) -> Result<Option<Id>, HistoryError> {
    let [parent_id] = context.read_info(id)?.parents[..] else {
        return Ok(None);
    };
    let parent = context.read_info(parent_id)?;
    let is_restored = build_restoring_manifest(&parent)?.id() == id
        || build_reopening_manifest(&parent)?.id() == id;
    Ok(is_restored.then_some(parent_id))
}

/// Builds an open head with the tree of `parent`.
fn build_empty_child(parent: &ManifestInfo, message: String) -> Result<Manifest, FormatError> {
    let header = ManifestHeader {
        parents: vec![parent.id],
        baseline: Some(parent.id),
        branch: parent.branch.clone(),
        author: CLOSING_AUTHOR.to_owned(),
        time_microseconds: parent.time_microseconds,
        message,
        ..ManifestHeader::default()
    };
    Manifest::build(&header, [])
}

/// A fork that a deposed leader's proposal retired, and that this leader has tried to land.
#[derive(Clone, Copy)]
pub(crate) struct RecoveredFork {
    pub(crate) id: Id,
    pub(crate) is_landed: bool,
}

/// The branches as one closing job sees them.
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
    /// Its ancestors on other branches that landed with it. The heads of unprotected branches among them are closed.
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
}

impl Closer {
    pub(crate) fn new(context: JobContext) -> Self {
        Self {
            landed_sources: Vec::new(),
            merged_ids: Vec::new(),
            recovered_forks: Vec::new(),
            backlog: Some(Backlog {
                landed_sources: Vec::new(),
                merged_ids: Vec::new(),
                included_ids: Vec::new(),
                recovered_forks: Vec::new(),
                open_proposals: BTreeMap::new(),
                recovered_branches: BTreeSet::new(),
                ordinal: context.store.get_visible_count(),
            }),
            has_failed: false,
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

    /// Whether a job can start, and an answer waits for it.
    pub(crate) fn is_urgent(&self) -> bool {
        self.backlog.is_some()
            && self
                .landed_sources
                .iter()
                .any(|source| source.answer.is_some())
    }

    /// Starts a job, unless one is running or nothing has changed.
    pub(crate) fn start_job(&mut self, mut branches: BranchSnapshot, host: &mut dyn Host) {
        let visible_count = self.context.store.get_visible_count();
        let Some(mut backlog) = self.backlog.take_if(|backlog| {
            !self.landed_sources.is_empty()
                || !backlog.landed_sources.is_empty()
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
            let search = Search {
                context: &context,
                branches: &branches,
                closing_ids: BTreeMap::new(),
                records: Vec::new(),
                retired_forks: Vec::new(),
            };
            let result = search.run(backlog.clone());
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

/// The state of one closing job.
struct Search<'a> {
    context: &'a JobContext,
    branches: &'a BranchSnapshot,
    /// The closing manifest of each closed head.
    closing_ids: BTreeMap<Id, Id>,
    records: Vec<Record>,
    retired_forks: Vec<(ManifestInfo, Option<String>)>,
}

impl Search<'_> {
    fn run(mut self, mut backlog: Backlog) -> Result<Closings, HistoryError> {
        let (context, tips) = (self.context, &self.branches.tips);
        let protections = self.branches.iterate_protections().collect();
        backlog.recovered_branches = &backlog.recovered_branches & &protections;
        for branch in self.branches.former_tips.keys() {
            if backlog.recovered_branches.insert((branch.clone(), false)) {
                for head in list_open_heads(context, branch)? {
                    self.close_if_deposed(&context.read_info(head)?, &mut backlog)?;
                }
            }
        }
        for (branch, &tip) in tips {
            if backlog.recovered_branches.insert((branch.clone(), true)) {
                let landings = self.list_earlier_landings(tip)?;
                if self.branches.is_finalized && branch == DEFAULT_BRANCH {
                    for (landing, source) in self.list_merges_without_open_source(tip)? {
                        backlog
                            .included_ids
                            .extend(self.list_included_commits(&landing, source)?);
                    }
                }
                let sources = landings
                    .into_iter()
                    .map(|(landing, source)| (source, landing.id, false));
                backlog.landed_sources.splice(..0, sources);
                let mut heads = Vec::new();
                for head in list_open_heads(context, branch)? {
                    let head = context.read_info(head)?;
                    self.close_if_deposed(&head, &mut backlog)?;
                    self.close_if_restored_fork_landed(&head)?;
                    heads.push(head);
                }
                backlog
                    .merged_ids
                    .extend(find_merged_heads(context, tip, &heads)?);
            }
        }
        self.finish_recoveries(&mut backlog)?;
        for id in backlog.merged_ids.drain(..) {
            let commit = context.read_info(id)?;
            self.close_if_fork(&commit)?;
            self.close_restoring_manifest(&commit)?;
        }
        // A repeated landing can close an earlier leader's source before the search above has run.
        for &(source, landing_id, stays_open) in &backlog.landed_sources {
            if !self.branches.is_finalized || stays_open || !self.is_earlier_landing(landing_id)? {
                continue;
            }
            let landing = context.read_info(landing_id)?;
            let closing = self.build_source_closing(&context.read_info(source)?, landing_id)?;
            if landing.branch == DEFAULT_BRANCH && !context.store.is_visible(closing.id())? {
                backlog
                    .included_ids
                    .extend(self.list_included_commits(&landing, source)?);
            }
        }
        // These precede the sources, so a later leader finds any that are open through an open source.
        for (id, landing_id) in std::mem::take(&mut backlog.included_ids) {
            if !context.store.is_head(id)? {
                continue;
            }
            let head = context.read_info(id)?;
            if self.branches.undecided.contains(&head.branch) {
                backlog.included_ids.push((id, landing_id));
            } else {
                self.close_source(&head, landing_id, false)?;
            }
        }
        for (source, landing_id, stays_open) in std::mem::take(&mut backlog.landed_sources) {
            let source = context.read_info(source)?;
            if !stays_open && self.branches.undecided.contains(&source.branch) {
                backlog.landed_sources.push((source.id, landing_id, false));
                continue;
            }
            if tips.contains_key(&source.branch) {
                self.close_restoring_manifest(&source)?;
            }
            self.close_source(&source, landing_id, stays_open)?;
        }
        // A deposed leader's proposals may arrive at any time, such as when a partition ends.
        for info in context
            .store
            .list_timeline_after(backlog.ordinal, TIMELINE_PAGE_SIZE)?
        {
            self.close_if_deposed(&info, &mut backlog)?;
            self.close_if_restored_fork_landed(&info)?;
            backlog.ordinal = info.ordinal;
        }
        Ok(Closings {
            records: context.verify_records(&self.records)?,
            closing_ids: self.closing_ids,
            retired_forks: self.retired_forks,
            backlog,
        })
    }

    fn close_head(&mut self, head: &ManifestInfo, is_landed: bool) -> Result<(), HistoryError> {
        let manifest = build_closing_manifest(head, is_landed)?;
        if self.closing_ids.insert(head.id, manifest.id()).is_none() {
            self.records
                .push(Record::from_artifact(&Artifact::Manifest(manifest)));
        }
        Ok(())
    }

    /// Closes `commit`, a proper ancestor of its branch's tip, if it is an open head: its children are on other branches.
    fn close_if_fork(&mut self, commit: &ManifestInfo) -> Result<(), HistoryError> {
        let id = commit.id;
        if !commit.closed
            && self.context.store.is_head(id)?
            && !self.is_proposal(id)?
            && !self.is_mainline_landing(commit)?
        {
            self.close_head(commit, true)?;
        }
        Ok(())
    }

    /// Restores each recovered fork that did not land, and then closes the proposals that wait for no other.
    fn finish_recoveries(&mut self, backlog: &mut Backlog) -> Result<(), HistoryError> {
        let mut restored_ids = BTreeSet::new();
        for fork in backlog.recovered_forks.drain(..) {
            if !fork.is_landed && restored_ids.insert(fork.id) {
                let manifest = build_restoring_manifest(&self.context.read_info(fork.id)?)?;
                self.records
                    .push(Record::from_artifact(&Artifact::Manifest(manifest)));
            }
            for fork_ids in backlog.open_proposals.values_mut() {
                fork_ids.remove(&fork.id);
            }
        }
        for (id, _) in backlog
            .open_proposals
            .extract_if(.., |_, fork_ids| fork_ids.is_empty())
        {
            self.close_head(&self.context.read_info(id)?, false)?;
        }
        Ok(())
    }

    /// Closes the restoring manifest of `fork`, if there is one and `fork` has landed on its own branch.
    fn close_restoring_manifest(&mut self, fork: &ManifestInfo) -> Result<(), HistoryError> {
        let id = build_restoring_manifest(fork)?.id();
        match self.context.store.get_manifest_info(id)? {
            Some(head) => self.close_if_restored_fork_landed(&head),
            None => Ok(()),
        }
    }

    /// Closes `head` if it is the restoring manifest of a commit that is in the tip.
    fn close_if_restored_fork_landed(&mut self, head: &ManifestInfo) -> Result<(), HistoryError> {
        let context = self.context;
        if let Some(&tip) = self.branches.tips.get(&head.branch)
            && let [fork] = head.parents[..]
            && head.id != tip
            && context.store.is_head(head.id)?
            && build_restoring_manifest(&context.read_info(fork)?)?.id() == head.id
            && let Relation::Landed(_) = MainlineIndex::search_exhaustively(context, tip, fork)?
        {
            self.close_head(head, true)?;
        }
        Ok(())
    }

    /// Builds the manifest that closes `source`, with the number and the time of the landing that brought it in.
    fn build_source_closing(
        &self,
        source: &ManifestInfo,
        landing_id: Id,
    ) -> Result<Manifest, HistoryError> {
        let context = self.context;
        let landing = context.history.read_manifest(landing_id)?;
        let mut number = landing.header().get_landing_number();
        // A fast-forward has no number. Only an open head gets a new one, so that no head is numbered twice.
        if number.is_none() && self.branches.is_finalized && context.store.is_head(source.id)? {
            number = Some(context.allocate_number());
        }
        let mut header = make_closing_header(source, true);
        if let Some(number) = number {
            header.set_landing_number(number);
            header.time_microseconds = landing.header().time_microseconds;
        }
        Ok(Manifest::build(&header, [])?)
    }

    /// Closes the landed `source`, also if it has children. Once those are all abandoned, the closing manifest makes
    /// the branch's name mean `source`, and not one of them.
    fn close_source(
        &mut self,
        source: &ManifestInfo,
        landing_id: Id,
        stays_open: bool,
    ) -> Result<(), HistoryError> {
        let manifest = self.build_source_closing(source, landing_id)?;
        let closing_id = manifest.id();
        if self.context.store.is_visible(closing_id)? {
            self.closing_ids.insert(source.id, closing_id);
        } else if !stays_open
            && !source.closed
            && !self.branches.protected.contains(&source.branch)
            && self.closing_ids.insert(source.id, closing_id) != Some(closing_id)
        {
            self.records
                .push(Record::from_artifact(&Artifact::Manifest(manifest)));
        }
        Ok(())
    }

    /// Returns the recent tips up to `tip` whose source is on a protected branch and may have brought in other branches,
    /// each with its source. Such a source is never closed, so nothing shows whether their heads have been.
    fn list_merges_without_open_source(
        &self,
        tip: Id,
    ) -> Result<Vec<(ManifestInfo, Id)>, HistoryError> {
        let context = self.context;
        let mut merges = Vec::new();
        let mut next_id = Some(tip);
        for _ in 0..CLOSED_RUN_LENGTH {
            let Some(id) = next_id else { break };
            let commit = context.read_info(id)?;
            let [_, .., source] = commit.parents[..] else {
                next_id = commit.parents.first().copied();
                continue;
            };
            let manifest = context.history.read_manifest(id)?;
            let header = manifest.header();
            next_id = context.history.find_first_parent(header)?;
            if header.get_landing_number().is_some() {
                let source_branch = context.read_info(source)?.branch;
                if self.branches.ever_protected.contains(&source_branch) {
                    merges.push((commit, source));
                }
            } else if header.get_landing_term().is_none() && !is_from_git(header) {
                // A fast-forward is its own source. An import's merges never landed, and look like those of a git push.
                merges.push((commit, id));
            }
        }
        Ok(merges)
    }

    /// Returns the proper ancestors of `source` that `landing` brought in from branches that were never protected, each
    /// with `landing`.
    fn list_included_commits(
        &self,
        landing: &ManifestInfo,
        source: Id,
    ) -> Result<Vec<(Id, Id)>, HistoryError> {
        let history = &self.context.history;
        let manifest = history.read_manifest(landing.id)?;
        let [previous_tip, _, ..] = history.order_parents(manifest.header())?[..] else {
            return Ok(Vec::new());
        };
        Ok(
            match MainlineIndex::search_exhaustively(self.context, previous_tip, source)? {
                Relation::Diverged(divergence) => Vec::from_iter(
                    divergence.commits[1..]
                        .iter()
                        .filter(|commit| !self.branches.ever_protected.contains(&commit.branch))
                        .map(|commit| (commit.id, landing.id)),
                ),
                Relation::Landed(_) => Vec::new(),
            },
        )
    }

    /// Returns the landings up to `tip` whose sources earlier leaders left open, each with its source, oldest first.
    fn list_earlier_landings(&self, tip: Id) -> Result<Vec<(ManifestInfo, Id)>, HistoryError> {
        let mut open_sources = Vec::new();
        let mut landing = self.context.read_info(tip)?;
        let mut run_length = 0;
        while run_length < CLOSED_RUN_LENGTH
            && let Some(&source) = landing.parents.last()
        {
            run_length += 1;
            let source = self.context.read_info(source)?;
            if !self.branches.ever_protected.contains(&source.branch)
                && !source.closed
                && self.is_earlier_landing(landing.id)?
                && !self
                    .context
                    .store
                    .is_visible(self.build_source_closing(&source, landing.id)?.id())?
            {
                open_sources.push((landing.clone(), source.id));
                run_length = 0;
            }
            landing = self.context.read_info(landing.parents[0])?;
        }
        open_sources.reverse();
        Ok(open_sources)
    }

    /// Whether an earlier leader, of any epoch, wrote `id` as a landing.
    fn is_earlier_landing(&self, id: Id) -> Result<bool, HistoryError> {
        let term = self
            .context
            .history
            .read_manifest(id)?
            .header()
            .get_landing_term();
        let own = self.context.term;
        Ok(term.is_some_and(|term| (term.epoch, term.term) < (own.epoch, own.term)))
    }

    /// Whether a leader of an earlier term of this epoch proposed `id`.
    fn is_proposal(&self, id: Id) -> Result<bool, HistoryError> {
        let manifest = self.context.history.read_manifest(id)?;
        let own = self.context.term;
        Ok(manifest
            .header()
            .get_landing_term()
            .is_some_and(|landing| landing.epoch == own.epoch && landing.term < own.term))
    }

    /// Whether `head` is a landing of this epoch on the mainline of its branch's tip. Such a landing is still a head
    /// if the first tip descends from it through another branch.
    fn is_mainline_landing(&self, head: &ManifestInfo) -> Result<bool, HistoryError> {
        let context = self.context;
        let Some(tip) = self.branches.find_last_tip(&head.branch) else {
            return Ok(false);
        };
        let manifest = context.history.read_manifest(head.id)?;
        Ok(manifest.header().is_proposal(context.term.epoch)
            && MainlineIndex::search_exhaustively(context, tip, head.id)?
                == Relation::Landed(head.id))
    }

    /// Closes `head` if it is an earlier leader's proposal. An entry of this term has committed, so such a proposal
    /// never will, unless it is on the tip's mainline. The forks that it retired are recovered first.
    fn close_if_deposed(
        &mut self,
        head: &ManifestInfo,
        backlog: &mut Backlog,
    ) -> Result<(), HistoryError> {
        let context = self.context;
        let Some(tip) = self.branches.find_last_tip(&head.branch) else {
            return Ok(());
        };
        if head.id == tip
            || head.closed
            || self.closing_ids.contains_key(&head.id)
            || backlog.open_proposals.contains_key(&head.id)
            || !context.store.is_head(head.id)?
            || !self.is_proposal(head.id)?
            || self.is_mainline_landing(head)?
        {
            return Ok(());
        }
        let forks = self.list_retired_forks(tip, head)?;
        if self.branches.former_tips.contains_key(&head.branch) {
            self.replace_proposal(head, tip, &forks)?;
        } else if forks.is_empty() {
            self.close_head(head, false)?;
        } else {
            let fork_ids = forks.iter().map(|fork| fork.id).collect();
            backlog.open_proposals.insert(head.id, fork_ids);
            for fork in forks {
                let pusher = context.store.find_pusher(fork.id)?;
                self.retired_forks.push((fork, pusher));
            }
        }
        Ok(())
    }

    /// Closes `proposal` on an unprotected branch, which consists only of its heads. So the `forks` that it retired get
    /// empty children, and so does the last `tip` unless another head contains it.
    fn replace_proposal(
        &mut self,
        proposal: &ManifestInfo,
        tip: Id,
        forks: &[ManifestInfo],
    ) -> Result<(), HistoryError> {
        let context = self.context;
        let mut heads = list_open_heads(context, &proposal.branch)?;
        heads.retain(|id| *id != proposal.id && !self.closing_ids.contains_key(id));
        for id in list_newest_heads(context, &proposal.branch)? {
            let manifest = context.history.read_manifest(id)?;
            heads.extend(manifest.header().get_landed_source());
        }
        let is_in_any = |id: Id, descendants: &[Id]| -> Result<bool, HistoryError> {
            for &descendant in descendants {
                if descendant == id
                    || context.history.find_independent_heads(&[id, descendant])? == [descendant]
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let mut children = Vec::new();
        for fork in forks.iter().rev() {
            if !is_in_any(fork.id, &heads)? {
                children.push(build_restoring_manifest(fork)?);
                heads.push(fork.id);
            }
        }
        if !is_in_any(tip, &heads)? && !is_abandoned(&context.store, tip, None)? {
            children.push(build_reopening_manifest(&context.read_info(tip)?)?);
        }
        for child in children {
            if self.records.iter().all(|record| record.id != child.id()) {
                self.records
                    .push(Record::from_artifact(&Artifact::Manifest(child)));
            }
        }
        self.close_head(proposal, false)
    }

    /// Returns the open commits on the branch of `tip` that the uncommitted proposals up to `head` retired, oldest first.
    fn list_retired_forks(
        &self,
        tip: Id,
        head: &ManifestInfo,
    ) -> Result<Vec<ManifestInfo>, HistoryError> {
        let context = self.context;
        let mut forks = Vec::new();
        let Relation::Diverged(divergence) =
            MainlineIndex::search_exhaustively(context, tip, head.id)?
        else {
            return Ok(forks);
        };
        let unlanded_ids = BTreeSet::from_iter(divergence.commits.iter().map(|commit| commit.id));
        for commit in divergence.commits.iter().rev() {
            let [previous_tip, source] = commit.parents[..] else {
                continue;
            };
            if commit.branch != head.branch || !self.is_proposal(commit.id)? {
                continue;
            }
            // The previous tip may be the source of an uncommitted fast-forward.
            let is_fork =
                unlanded_ids.contains(&previous_tip) && !self.is_proposal(previous_tip)?;
            for id in is_fork.then_some(previous_tip).into_iter().chain([source]) {
                let fork = context.read_info(id)?;
                if fork.branch == head.branch && !is_abandoned(&context.store, id, None)? {
                    forks.push(fork);
                }
            }
        }
        Ok(forks)
    }
}
