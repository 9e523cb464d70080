//! Extends one ledger, a page at a time. The requests that arrive meanwhile share the next page.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use weir_format::limits::MAX_TAG_REQUEST_BYTES;
use weir_format::{Id, LandingNumber, Ledger, LedgerHead};
use weir_protocol::{BranchRecord, BranchState, Policy};
use weir_store::{Store, StoreError};

use super::inclusion::MAX_PAGE_INCLUSION_COUNT;
use super::page::{Answers, PageBuilder};
use super::tag_names::TagNames;
use super::{Inclusion, LedgerHeads, LedgerTask, PageOutput, PassedTipSearch};
use crate::error::make_storage_error;
use crate::job::{JobContext, Output};
use crate::{CompanionChange, Host, Job, Proposal};

pub(crate) struct LedgerQueue {
    ledger: Ledger,
    tasks: VecDeque<(u64, LedgerTask)>,
    /// The inclusions that no proposed page has, in the order of their landings.
    inclusions: VecDeque<Inclusion>,
    /// How many of those the current page has.
    page_inclusion_count: usize,
    /// Whether a page could not be written since [`Self::allow_retry`].
    has_failed: bool,
    stage: Stage,
    /// The answers that wait for the current page's commit.
    answers: Answers,
    /// The requested tags of the current page.
    page_tag_names: BTreeSet<String>,
    /// Only the job of the current page uses it.
    tag_names: Arc<Mutex<TagNames>>,
    /// The passed tips that commit with the current page.
    passed_tips: Vec<CompanionChange>,
    /// The tip of each branch in the last search for passed tips, unless that has failed.
    examined_tips: BTreeMap<String, Id>,
    /// Whether a job is to search for passed tips although there is no task.
    is_search_due: bool,
}

/// How far the current page is.
#[derive(PartialEq, Eq)]
enum Stage {
    Idle,
    Building,
    /// Without a page, only passed tips change.
    Flushing(Option<LedgerHead>),
    Committing,
}

impl LedgerQueue {
    pub(crate) fn new(ledger: Ledger) -> Self {
        Self {
            ledger,
            tasks: VecDeque::new(),
            inclusions: VecDeque::new(),
            page_inclusion_count: 0,
            has_failed: false,
            stage: Stage::Idle,
            answers: Vec::new(),
            page_tag_names: BTreeSet::new(),
            tag_names: Arc::default(),
            passed_tips: Vec::new(),
            examined_tips: BTreeMap::new(),
            is_search_due: false,
        }
    }

    pub(crate) fn add_task(&mut self, ticket: u64, task: LedgerTask) {
        self.tasks.push_back((ticket, task));
    }

    pub(crate) fn add_inclusions(&mut self, inclusions: Vec<Inclusion>) {
        self.inclusions.extend(inclusions);
    }

    /// Returns the number of the first landing that has an inclusion in no proposed page.
    pub(crate) fn get_first_unrecorded_number(&self) -> Option<LandingNumber> {
        self.inclusions.front().map(|inclusion| inclusion.number)
    }

    /// Lets the inclusions of a page that could not be written start another.
    pub(crate) fn allow_retry(&mut self) {
        self.has_failed = false;
    }

    pub(crate) fn can_start_job(&self) -> bool {
        let has_inclusions = !self.inclusions.is_empty() && !self.has_failed;
        self.stage == Stage::Idle
            && (has_inclusions || !self.tasks.is_empty() || self.is_search_due)
    }

    pub(crate) fn request_search(&mut self) {
        self.is_search_due = true;
    }

    pub(crate) fn get_examined_tip(&self, branch: &str) -> Option<Id> {
        self.examined_tips.get(branch).copied()
    }

    /// Returns the names of the requested tags that no page has taken yet.
    pub(crate) fn iterate_queued_tag_names(&self) -> impl Iterator<Item = &str> {
        let tags = self.tasks.iter().flat_map(|(_, task)| task.get_tags());
        tags.map(|tag| tag.name.as_str())
    }

    /// Whether the uncommitted page may have the tag `name`.
    pub(crate) fn is_creating_tag(&self, name: &str) -> bool {
        self.page_tag_names.contains(name)
    }

    /// Starts to build the page that follows the committed `heads`.
    pub(crate) fn start_job(
        &mut self,
        context: &JobContext,
        heads: LedgerHeads,
        protected_branches: BTreeSet<String>,
        searches: Vec<PassedTipSearch>,
        leadership_duration: Duration,
        host: &mut dyn Host,
    ) {
        assert!(self.can_start_job());
        self.stage = Stage::Building;
        self.is_search_due = false;
        self.examined_tips = (searches.iter())
            .filter_map(|search| Some((search.branch.clone(), search.tip?)))
            .collect();
        let mut tasks = Vec::new();
        let mut page_bytes = 0;
        while let Some((ticket, task)) = self.tasks.pop_front_if(|(_, task)| {
            tasks.is_empty() || page_bytes + task.get_max_bytes() <= MAX_TAG_REQUEST_BYTES
        }) {
            page_bytes += task.get_max_bytes();
            let names = task.get_tags().iter().map(|tag| tag.name.clone());
            self.page_tag_names.extend(names);
            tasks.push((ticket, task));
        }
        let ledger = self.ledger;
        let mut builder = PageBuilder::new(
            context.store.clone(),
            heads,
            protected_branches,
            self.tag_names.clone(),
            host.get_unix_time(),
            leadership_duration,
        );
        self.page_inclusion_count = self.inclusions.len().min(MAX_PAGE_INCLUSION_COUNT);
        for inclusion in self.inclusions.range(..self.page_inclusion_count) {
            builder.add_inclusion(inclusion);
        }
        let context = context.clone();
        host.run_job(Job::new(move || {
            Output::Page(builder.run_tasks(&context, ledger, tasks, &searches))
        }));
    }

    pub(crate) fn finish_job(&mut self, output: PageOutput, host: &mut dyn Host) {
        self.answers = output.answers;
        let result = output
            .passed_tips
            .map_err(make_storage_error)
            .and_then(|passed_tips| {
                self.passed_tips = passed_tips;
                let Some((head, records)) = output.page.map_err(make_storage_error)? else {
                    return Ok(None);
                };
                host.append_records(records, None)
                    .map_err(make_storage_error)?;
                Ok(Some(head))
            });
        match result {
            Ok(None) if self.passed_tips.is_empty() => self.send_answers(host),
            Ok(head) => self.stage = Stage::Flushing(head),
            Err(error) => {
                self.has_failed = true;
                self.examined_tips.clear();
                for (_, answer) in &mut self.answers {
                    *answer = Err(error.clone());
                }
                self.send_answers(host);
            }
        }
    }

    /// Proposes the current page once it is durable on this hub (I10).
    pub(crate) fn propose_page(
        &mut self,
        store: &Store,
        host: &mut dyn Host,
    ) -> Result<(), StoreError> {
        let position = match self.stage {
            Stage::Flushing(Some(head)) if store.has_closure(head.reference())? => {
                let proposal = Proposal {
                    state: BranchState::Ledger(head),
                    policy: Policy::default(),
                    ends_adoption: false,
                    has_new_artifact: true,
                    companions: self.passed_tips.clone(),
                };
                host.propose(BranchRecord::get_ledger_name(self.ledger), proposal)
            }
            Stage::Flushing(None) => {
                let (first, others) = (self.passed_tips.split_first()).expect("a passed tip moves");
                let proposal = Proposal {
                    companions: others.to_vec(),
                    ..first.to_proposal()
                };
                host.propose(&first.record_name, proposal)
            }
            _ => None,
        };
        if position.is_some() {
            self.stage = Stage::Committing;
            self.inclusions.drain(..self.page_inclusion_count);
        }
        Ok(())
    }

    /// Takes the commit of a page or a passed tip that this leader proposed.
    pub(crate) fn handle_commit(&mut self, host: &mut dyn Host) {
        if self.stage == Stage::Committing {
            self.send_answers(host);
        }
    }

    fn send_answers(&mut self, host: &mut dyn Host) {
        self.stage = Stage::Idle;
        self.page_tag_names.clear();
        for (ticket, answer) in self.answers.drain(..) {
            host.answer(ticket, answer);
        }
    }
}
