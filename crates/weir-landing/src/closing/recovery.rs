//! Finds the landed heads that earlier leaders left open. Its jobs only read, each a bounded amount, and no answer
//! waits for one (journal/design/leader-recovery.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_format::Id;
use weir_history::HistoryError;
use weir_store::{Head, HeadQuery, Mainline};

use super::earlier_sources::{EarlierSources, inspect_landing, is_left_open};
use super::search::Search;
use crate::DEFAULT_BRANCH;

/// The most open heads that one job inspects.
const HEAD_PAGE_SIZE: usize = 2048;
/// The same while tasks are landing. On a large store, each head costs several random reads of the index.
const BUSY_HEAD_PAGE_SIZE: usize = 256;
/// How many heads can be listed in the time that one takes to inspect.
const LISTED_HEADS_PER_INSPECTION: usize = 64;
/// The last pass reads the whole mainline, so a job inspects this many times fewer landings than heads.
const LANDING_PAGE_DIVISOR: usize = 4;
/// A first pass inspects only the heads that are at most this much older than the tips.
const RECENT_HEAD_AGE_MICROSECONDS: i64 = 3600 * 1_000_000;

/// What remains to be searched.
#[derive(Clone, Default)]
pub(super) struct Recovery {
    /// The protected branches whose searches have begun.
    branches: BTreeSet<String>,
    /// These find most sources at once, also those that are no heads.
    earlier_sources: Vec<EarlierSources>,
    /// These find every head, whatever the order in which earlier leaders closed others.
    head_scans: VecDeque<HeadScan>,
    /// The next landings of the last pass, which finds the remaining sources that are no heads.
    older_landing_ids: Vec<Id>,
}

/// One pass over open heads, which looks each up in the store's mainline index.
#[derive(Clone)]
struct HeadScan {
    /// The protected branch whose forks it inspects, or `None` for the heads of all other branches.
    branch: Option<String>,
    tips: BTreeMap<String, Id>,
    last_head_id: Option<Id>,
    /// Whether it skips old heads, which a later pass inspects.
    is_recent_only: bool,
}

/// The input that one job gives to the next closing job.
#[derive(Default)]
pub(super) struct OpenHeads {
    /// Each with its landing, oldest first.
    pub(super) sources: Vec<(Id, Id)>,
    /// The heads of other branches that landed with a source, each with its landing.
    pub(super) included_ids: Vec<(Id, Id)>,
    /// Proper ancestors of the tips of their own branches.
    pub(super) merged_ids: Vec<Id>,
}

impl OpenHeads {
    pub(super) fn is_empty(&self) -> bool {
        self.sources.is_empty() && self.included_ids.is_empty() && self.merged_ids.is_empty()
    }
}

impl Recovery {
    /// Begins the searches of those of `tips` whose branches are new.
    pub(super) fn add_branches(&mut self, tips: &BTreeMap<String, Id>) {
        self.branches.retain(|branch| tips.contains_key(branch));
        for (branch, &tip) in tips {
            if self.branches.contains(branch) {
                continue;
            }
            self.branches.insert(branch.clone());
            self.earlier_sources.push(EarlierSources::new(tip));
            let create_scan = |own_branch, is_recent_only| HeadScan {
                branch: own_branch,
                tips: BTreeMap::from([(branch.clone(), tip)]),
                last_head_id: None,
                is_recent_only,
            };
            self.head_scans
                .push_front(create_scan(Some(branch.clone()), false));
            for is_recent_only in [true, false] {
                let unstarted_scan = self.head_scans.iter_mut().find(|scan| {
                    scan.branch.is_none()
                        && scan.last_head_id.is_none()
                        && scan.is_recent_only == is_recent_only
                });
                match unstarted_scan {
                    Some(scan) => drop(scan.tips.insert(branch.clone(), tip)),
                    None => self.head_scans.push_back(create_scan(None, is_recent_only)),
                }
            }
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.earlier_sources.is_empty()
            && self.head_scans.is_empty()
            && self.older_landing_ids.is_empty()
    }

    /// Does the work of one job, and less of it if the leader `is_busy`.
    pub(super) fn search_page(
        &mut self,
        search: &Search,
        is_busy: bool,
    ) -> Result<OpenHeads, HistoryError> {
        let mut open_heads = OpenHeads::default();
        for earlier_sources in &mut self.earlier_sources {
            open_heads
                .sources
                .extend(earlier_sources.take_page(search)?);
        }
        let finished = (self.earlier_sources).extract_if(.., |sources| sources.is_finished());
        (self.older_landing_ids).extend(finished.filter_map(|sources| sources.get_older_landing()));
        let mut remaining_count = if is_busy {
            BUSY_HEAD_PAGE_SIZE
        } else {
            HEAD_PAGE_SIZE
        };
        while remaining_count > 0
            && self.earlier_sources.is_empty()
            && let Some(scan) = self.head_scans.front_mut()
            && let Some(mainlines) = scan.find_mainlines(search)?
        {
            let query = HeadQuery {
                branch: scan.branch.as_deref(),
                after: scan.last_head_id,
                open_only: true,
            };
            let heads = search.context.store.list_heads(query, remaining_count)?;
            let min_time = scan.compute_min_time(search)?;
            let mut inspected_count = 0;
            for head in heads
                .iter()
                .filter(|head| head.time_microseconds >= min_time)
            {
                scan.inspect_head(search, head, &mainlines, &mut open_heads)?;
                inspected_count += 1;
            }
            scan.last_head_id = heads.last().map(|head| head.id);
            if heads.len() < remaining_count {
                self.head_scans.pop_front();
            }
            remaining_count -=
                inspected_count.max(heads.len().div_ceil(LISTED_HEADS_PER_INSPECTION));
        }
        if self.earlier_sources.is_empty() && self.head_scans.is_empty() && open_heads.is_empty() {
            for _ in 0..remaining_count / LANDING_PAGE_DIVISOR {
                let Some(landing_id) = self.older_landing_ids.pop() else {
                    break;
                };
                let previous_tip = inspect_landing(search, landing_id, &mut open_heads.sources)?;
                self.older_landing_ids.extend(previous_tip);
            }
            open_heads.sources.reverse();
        }
        Ok(open_heads)
    }
}

impl HeadScan {
    /// Returns the mainline of each of its tips, or `None` until the store has indexed them all.
    fn find_mainlines(&self, search: &Search) -> Result<Option<Vec<Mainline>>, HistoryError> {
        let find_mainline = |&tip| search.context.store.find_mainline(tip);
        Ok((self.tips.values().map(find_mainline)).collect::<Result<_, _>>()?)
    }

    /// Returns the time of the oldest head to inspect.
    fn compute_min_time(&self, search: &Search) -> Result<i64, HistoryError> {
        let mut tip_time = i64::MIN;
        for &tip in self.tips.values().filter(|_| self.is_recent_only) {
            tip_time = tip_time.max(search.context.read_info(tip)?.time_microseconds);
        }
        Ok(tip_time.saturating_sub(RECENT_HEAD_AGE_MICROSECONDS))
    }

    fn inspect_head(
        &self,
        search: &Search,
        head: &Head,
        mainlines: &[Mainline],
        open_heads: &mut OpenHeads,
    ) -> Result<(), HistoryError> {
        let (context, store) = (search.context, &search.context.store);
        if self.branch.is_none() && search.branches.ever_protected.contains(&head.branch)
            || mainlines.len() > 1 && !store.is_in_any_mainline(head.id)?
        {
            return Ok(());
        }
        for ((branch, &tip), mainline) in self.tips.iter().zip(mainlines) {
            let Some(position) = store.find_mainline_position(mainline, head.id)? else {
                continue;
            };
            if self.branch.is_some() {
                let landing = context
                    .history
                    .read_manifest(store.get_mainline_commit(position)?)?;
                if head.id != tip && !landing.header().has_dropped_fork(head.id) {
                    open_heads.merged_ids.push(head.id);
                }
                continue;
            }
            if branch == DEFAULT_BRANCH
                && let Some(inclusion) = search.branches.ledgers.find_inclusion(store, head.id)?
                && (store.find_mainline_position(mainline, inclusion.landing_id)?).is_some()
            {
                open_heads
                    .included_ids
                    .push((head.id, inclusion.landing_id));
                continue;
            }
            let landing_id = store.get_mainline_commit(position)?;
            if context.read_info(landing_id)?.parents.last() == Some(&head.id)
                && !open_heads.sources.contains(&(head.id, landing_id))
                && is_left_open(search, head.id, landing_id)?
            {
                open_heads.sources.push((head.id, landing_id));
            }
        }
        Ok(())
    }
}
