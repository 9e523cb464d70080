//! One closing job, and how it closes the heads that have landed.

use std::collections::BTreeMap;

use weir_format::{Artifact, Id, Manifest, Record};
use weir_history::HistoryError;
use weir_store::{HeadQuery, ManifestInfo};

use super::earlier_sources::EarlierSources;
use super::manifests::make_closing_header;
use super::{Backlog, BranchSnapshot, Closings, build_closing_manifest};
use crate::DEFAULT_BRANCH;
use crate::heads::{find_merged_heads, list_open_heads};
use crate::job::JobContext;
use crate::mainline::{MainlineIndex, Relation};

/// The most newly visible manifests that one job inspects.
const TIMELINE_PAGE_SIZE: usize = 16_384;

/// The state of one closing job.
pub(super) struct Search<'a> {
    pub(super) context: &'a JobContext,
    pub(super) branches: &'a BranchSnapshot,
    /// The closing manifest of each closed head.
    pub(super) closing_ids: BTreeMap<Id, Id>,
    pub(super) records: Vec<Record>,
    pub(super) retired_forks: Vec<(ManifestInfo, Option<String>)>,
}

impl Search<'_> {
    pub(super) fn run(mut self, mut backlog: Backlog) -> Result<Closings, HistoryError> {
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
                if branch == DEFAULT_BRANCH {
                    backlog.included_ids.extend(self.list_included_heads(tip)?);
                }
                backlog.earlier_sources.push(EarlierSources::new(tip));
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
        for earlier_sources in &mut backlog.earlier_sources {
            let landings = earlier_sources.take_page(&self)?.into_iter();
            let sources = landings.map(|(source, landing_id)| (source, landing_id, false));
            backlog.landed_sources.splice(..0, sources);
        }
        backlog
            .earlier_sources
            .retain(|sources| !sources.is_finished());
        self.finish_recoveries(&mut backlog)?;
        for id in backlog.merged_ids.drain(..) {
            let commit = context.read_info(id)?;
            self.close_if_fork(&commit)?;
            self.close_restoring_manifest(&commit)?;
        }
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

    pub(super) fn close_head(
        &mut self,
        head: &ManifestInfo,
        is_landed: bool,
    ) -> Result<(), HistoryError> {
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

    /// Builds the manifest that closes `source`, with the number and the time of the landing that brought it in.
    pub(super) fn build_source_closing(
        &self,
        source: &ManifestInfo,
        landing_id: Id,
    ) -> Result<Manifest, HistoryError> {
        let context = self.context;
        let mut landing = context.history.read_manifest(landing_id)?;
        let mut number = landing.header().get_landing_number();
        if number.is_none()
            && landing.header().branch == DEFAULT_BRANCH
            && source.branch != DEFAULT_BRANCH
            && let Some(inclusion) = self
                .branches
                .ledgers
                .find_inclusion(&context.store, source.id)?
            && context.store.is_visible(inclusion.landing_id)?
        {
            landing = context.history.read_manifest(inclusion.landing_id)?;
            number = Some(inclusion.number);
        }
        // No other fast-forward has a number. Only an open head gets a new one, so that no head is numbered twice.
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

    /// Returns the open heads of branches that were never protected which the landings up to `tip` of `main` included,
    /// each with its landing.
    fn list_included_heads(&self, tip: Id) -> Result<Vec<(Id, Id)>, HistoryError> {
        let store = &self.context.store;
        let query = HeadQuery {
            open_only: true,
            ..HeadQuery::default()
        };
        let mut heads = Vec::new();
        for head in store.list_heads(query, usize::MAX)? {
            if !self.branches.ever_protected.contains(&head.branch)
                && let Some(inclusion) = self.branches.ledgers.find_inclusion(store, head.id)?
                && store.is_visible(inclusion.landing_id)?
                && let Relation::Landed(_) =
                    MainlineIndex::search_exhaustively(self.context, tip, inclusion.landing_id)?
            {
                heads.push((head.id, inclusion.landing_id));
            }
        }
        Ok(heads)
    }
}
