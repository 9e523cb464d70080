//! One closing job, and how it closes the heads that have landed.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Artifact, Id, Manifest, Record};
use weir_history::HistoryError;
use weir_store::{HeadQuery, ManifestInfo};

use super::manifests::make_closing_header;
use super::{Backlog, BranchSnapshot, Closings, build_closing_manifest};
use crate::DEFAULT_BRANCH;
use crate::job::JobContext;

/// The most newly visible manifests that one job inspects.
const TIMELINE_PAGE_SIZE: usize = 16_384;
/// The most open heads of protected branches that one job inspects.
const HEAD_PAGE_SIZE: usize = 256;

/// The state of one closing job.
pub(super) struct Search<'a> {
    pub(super) context: &'a JobContext,
    pub(super) branches: &'a BranchSnapshot,
    /// The closing manifest of each closed head.
    pub(super) closing_ids: BTreeMap<Id, Id>,
    pub(super) records: Vec<Record>,
    pub(super) retired_forks: Vec<(ManifestInfo, Option<String>)>,
}

impl<'a> Search<'a> {
    pub(super) fn new(context: &'a JobContext, branches: &'a BranchSnapshot) -> Self {
        Self {
            context,
            branches,
            closing_ids: BTreeMap::new(),
            records: Vec::new(),
            retired_forks: Vec::new(),
        }
    }

    pub(super) fn run(mut self, mut backlog: Backlog) -> Result<Closings, HistoryError> {
        let (context, tips) = (self.context, &self.branches.tips);
        let protections: BTreeSet<_> = self.branches.iterate_protections().collect();
        backlog.recovered_branches = &backlog.recovered_branches & &protections;
        for protection in &protections - &backlog.recovered_branches {
            backlog.head_cursors.insert(protection.0.clone(), None);
            backlog.recovered_branches.insert(protection);
        }
        self.inspect_head_page(&mut backlog)?;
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

    /// Looks for deposed leaders' proposals and outdated restoring manifests among the next heads of the recovered branches.
    fn inspect_head_page(&mut self, backlog: &mut Backlog) -> Result<(), HistoryError> {
        let mut remaining_count = HEAD_PAGE_SIZE;
        while remaining_count > 0
            && let Some((branch, after)) = backlog.head_cursors.pop_first()
        {
            let query = HeadQuery {
                branch: Some(&branch),
                after,
                open_only: true,
            };
            let heads = self.context.store.list_heads(query, remaining_count)?;
            for head in &heads {
                let head = self.context.read_info(head.id)?;
                self.close_if_deposed(&head, backlog)?;
                self.close_if_restored_fork_landed(&head)?;
            }
            remaining_count -= heads.len();
            if remaining_count == 0 {
                backlog
                    .head_cursors
                    .insert(branch, heads.last().map(|head| head.id));
            }
        }
        Ok(())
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
}
