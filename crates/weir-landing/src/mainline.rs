//! An index of a tip's ancestors, which finds a source's merge bases by visiting only the source's own commits.
//!
//! Each ancestor is labelled with the first mainline commit that contains it. The index starts with the tip alone and
//! grows at both ends: upwards with each landing, and downwards as far as the oldest fork point that was asked for,
//! or as far as the store's own index, which has the labels below.

use std::collections::{BTreeMap, BinaryHeap};

use foldhash::{HashMap, HashSet};
use weir_format::Id;
use weir_history::{CopyIndex, CopyKey, CopyMatcher, HistoryError};
use weir_store::{Mainline, ManifestInfo};

use crate::job::JobContext;

/// The mainline commits that [`MainlineIndex::trim`] keeps: half an hour of landings at 500 a minute.
const RETAINED_TIP_COUNT: i64 = 16_384;
/// The manifests that one search may look up on the sequencer's thread: about 10 ms.
const MAX_INLINE_LOOKUP_COUNT: usize = 4096;
/// How many generations above each commit of a source an exhaustive search keeps as possible copies.
const MAX_SKIPPED_GENERATION_COUNT: u64 = 16_384;

/// How a source is related to a tip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    /// The source is in the tip's history, since this mainline commit.
    Landed(Id),
    Diverged(Divergence),
}

/// The part of a source's history that a tip lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Divergence {
    /// The source and its ancestors that the tip lacks, children before parents.
    pub(crate) commits: Vec<ManifestInfo>,
    /// The merge bases, sorted. Unrelated histories have none. One may be the tip's copy of one of `commits`.
    pub(crate) bases: Vec<Id>,
    /// The landings whose work the source continues: those that brought in a commit on which it builds, and the
    /// earlier ones of its own branch.
    pub(crate) continued_landings: Vec<Id>,
    /// The commits of the source's branch, landed or not, whose only parent is a mainline commit.
    pub(crate) mainline_children: Vec<Id>,
}

/// The first mainline commit that contains a manifest. Its `number` is one more than its first parent's, or any
/// amount more in the store's index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Label {
    number: i64,
    id: Id,
}

/// How much a search may do.
enum Effort {
    /// It gives up after this many lookups, and labels all that it visits.
    Limited(usize),
    /// It always finishes, and keeps only the labels that it needs, so a long history takes no memory.
    Exhaustive,
}

impl Effort {
    /// Counts one lookup, and returns whether it is allowed.
    fn try_spend(&mut self) -> bool {
        match self {
            Self::Limited(0) => false,
            Self::Limited(remaining_count) => {
                *remaining_count -= 1;
                true
            }
            Self::Exhaustive => true,
        }
    }
}

pub(crate) struct MainlineIndex {
    labels: HashMap<Id, Label>,
    /// The manifests of `labels`, except the landings that were appended, which may not be stored yet.
    copies: CopyIndex,
    /// What an exhaustive search has passed within [`MAX_SKIPPED_GENERATION_COUNT`] of a source's commit.
    skipped_labels: Vec<(CopyKey, Label)>,
    /// By generation: the manifests from which every ancestor without a label descends, each with the least label of
    /// its visited children.
    frontier: BTreeMap<(u64, Id), (Label, ManifestInfo)>,
    /// The first commit of the store's index that the frontier has reached, with its number. No other field has its
    /// ancestors, except that `frontier` may.
    stored_mainline: Option<(Mainline, i64)>,
    tip_number: i64,
    /// The least number in `labels`.
    oldest_number: i64,
}

impl MainlineIndex {
    /// Starts an index at the visible manifest `tip`.
    pub(crate) fn new(tip: ManifestInfo) -> Self {
        let mut index = Self {
            labels: HashMap::default(),
            copies: CopyIndex::default(),
            skipped_labels: Vec::new(),
            frontier: BTreeMap::new(),
            stored_mainline: None,
            tip_number: 0,
            oldest_number: 0,
        };
        let id = tip.id;
        index.add_to_frontier(tip, Label { number: 0, id });
        index
    }

    /// Returns the number of the tip, which [`Self::trim`] takes as a pin.
    pub(crate) fn get_tip_number(&self) -> i64 {
        self.tip_number
    }

    /// Relates `source` to the tip, or returns `None` if that takes [`Self::search_exhaustively`].
    pub(crate) fn search(
        &mut self,
        context: &JobContext,
        source: Id,
    ) -> Result<Option<Relation>, HistoryError> {
        self.search_with_effort(context, source, Effort::Limited(MAX_INLINE_LOOKUP_COUNT))
    }

    /// Relates `source` to the visible manifest `tip`, however long that takes.
    pub(crate) fn search_exhaustively(
        context: &JobContext,
        tip: Id,
        source: Id,
    ) -> Result<Relation, HistoryError> {
        let mut index = Self::new(context.read_info(tip)?);
        let relation = index.search_with_effort(context, source, Effort::Exhaustive)?;
        Ok(relation.expect("an exhaustive search finishes"))
    }

    /// Whether `relation`, which was found at a pinned tip, also holds at the present one.
    pub(crate) fn is_current(&self, relation: &Relation) -> bool {
        match relation {
            Relation::Landed(_) => true,
            Relation::Diverged(Divergence { commits, .. }) => commits
                .iter()
                .all(|commit| !self.labels.contains_key(&commit.id)),
        }
    }

    /// Whether a copy of a commit of `relation` has landed after the tip `pinned_number`, which outdates its bases.
    pub(crate) fn has_new_copy(
        &self,
        context: &JobContext,
        relation: &Relation,
        pinned_number: i64,
    ) -> Result<bool, HistoryError> {
        if let Relation::Diverged(Divergence { commits, .. }) = relation {
            let mut matcher = CopyMatcher::new(&context.history);
            for commit in commits {
                if self
                    .find_copy(&mut matcher, commit, pinned_number + 1)?
                    .is_some()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns a copy of `commit` whose label has at least `min_number`.
    fn find_copy(
        &self,
        matcher: &mut CopyMatcher<'_>,
        commit: &ManifestInfo,
        min_number: i64,
    ) -> Result<Option<Id>, HistoryError> {
        let candidates = self.copies.iterate_candidates(make_copy_key(commit));
        let candidates = candidates.filter(|id| self.labels[id].number >= min_number);
        matcher.find_copy(commit.id, candidates)
    }

    /// Returns the label of `id`, once the index has been extended to its generation.
    fn find_label(&self, context: &JobContext, id: Id) -> Result<Option<Label>, HistoryError> {
        match self.labels.get(&id) {
            Some(&label) => Ok(Some(label)),
            None => self.find_stored_label(context, id),
        }
    }

    fn find_stored_label(
        &self,
        context: &JobContext,
        id: Id,
    ) -> Result<Option<Label>, HistoryError> {
        let Some((mainline, number)) = &self.stored_mainline else {
            return Ok(None);
        };
        let Some(position) = context.store.find_mainline_position(mainline, id)? else {
            return Ok(None);
        };
        let distance = mainline.get_tip_position().ordinal - position.ordinal;
        Ok(Some(Label {
            number: number - distance as i64,
            id: context.store.get_mainline_commit(position)?,
        }))
    }

    /// Returns the manifests in the store's index that may be copies of `commits`, or `None` if `effort` runs out.
    fn find_stored_candidates(
        &self,
        context: &JobContext,
        commits: &[ManifestInfo],
        effort: &mut Effort,
    ) -> Result<Option<CopyIndex>, HistoryError> {
        let mut candidates = CopyIndex::default();
        if let Some((mainline, _)) = &self.stored_mainline {
            let commits = commits
                .iter()
                .map(|commit| (commit.id, commit.time_microseconds));
            for info in context.store.list_possible_copies(mainline, commits)? {
                if !effort.try_spend() {
                    return Ok(None);
                }
                candidates.insert(make_copy_key(&info));
            }
        }
        Ok(Some(candidates))
    }

    /// Returns each of `commits`, children first, of which the tip has a copy, with that copy. Leaves out their ancestors.
    fn list_copies(
        &self,
        context: &JobContext,
        commits: &[ManifestInfo],
        stored_candidates: &CopyIndex,
    ) -> Result<Vec<(Id, Id)>, HistoryError> {
        let mut matcher = CopyMatcher::new(&context.history);
        let (mut copies, mut copied_ids) = (Vec::new(), HashSet::<Id>::default());
        for commit in commits {
            if !copied_ids.contains(&commit.id) {
                let candidates = [&self.copies, stored_candidates]
                    .into_iter()
                    .flat_map(|index| index.iterate_candidates(make_copy_key(commit)));
                let Some(copy) = matcher.find_copy(commit.id, candidates)? else {
                    continue;
                };
                copies.push((commit.id, copy));
            }
            copied_ids.extend(&commit.parents);
        }
        Ok(copies)
    }

    /// Extends the mainline by `chain`, oldest first, which brings in `commits`.
    pub(crate) fn append(&mut self, chain: &[Id], commits: &[ManifestInfo]) {
        let mut inherited = HashMap::default();
        for &id in chain {
            self.tip_number += 1;
            let number = self.tip_number;
            inherited.insert(id, Label { number, id });
        }
        let tip_label = inherited[chain.last().expect("a chain has a tip")];
        self.labels.insert(tip_label.id, tip_label);
        for commit in commits {
            let label = inherited.get(&commit.id).copied().unwrap_or(tip_label);
            self.labels.insert(commit.id, label);
            self.copies.insert(make_copy_key(commit));
            for &parent in &commit.parents {
                let parent_label = inherited.entry(parent).or_insert(label);
                *parent_label = label.min(*parent_label);
            }
        }
    }

    /// Forgets the oldest labels if there are many, but none of a landing after the tip `pinned_number`.
    pub(crate) fn trim(
        &mut self,
        context: &JobContext,
        pinned_number: Option<i64>,
    ) -> Result<(), HistoryError> {
        let cutoff = self.tip_number - RETAINED_TIP_COUNT;
        if cutoff - self.oldest_number >= RETAINED_TIP_COUNT
            && pinned_number.is_none_or(|number| number >= cutoff)
        {
            self.forget_labels(context, cutoff)?;
        }
        Ok(())
    }

    /// Returns the mainline commit `cutoff` to the frontier: every manifest with a label up to it is its ancestor.
    fn forget_labels(&mut self, context: &JobContext, cutoff: i64) -> Result<(), HistoryError> {
        let Some(&label) = self.labels.values().find(|label| label.number == cutoff) else {
            return Ok(());
        };
        let info = context.read_info(label.id)?;
        self.labels.retain(|_, label| label.number > cutoff);
        self.copies.retain(|id| self.labels.contains_key(&id));
        self.frontier.retain(|_, (label, _)| label.number > cutoff);
        self.stored_mainline = None;
        self.add_to_frontier(info, label);
        self.oldest_number = cutoff;
        Ok(())
    }

    fn search_with_effort(
        &mut self,
        context: &JobContext,
        source: Id,
        mut effort: Effort,
    ) -> Result<Option<Relation>, HistoryError> {
        let source_info = context.read_info(source)?;
        let mut queue = BinaryHeap::from([(source_info.generation, source)]);
        let source_branch = source_info.branch.clone();
        let mut queued_infos = HashMap::from_iter([(source, source_info)]);
        let mut seen_ids = HashSet::from_iter([source]);
        let mut commits = Vec::new();
        let mut common_ancestors = Vec::new();
        let (mut continued_landings, mut continued_ids) = (Vec::new(), HashSet::default());
        let (mut mainline_children, mut children) = (Vec::new(), HashMap::<_, Vec<_>>::default());
        // The ancestors of common ancestors, which are no merge bases.
        let mut earlier_ids = HashSet::default();
        let (mut min_generation, mut fork_number) = (0, i64::MIN);
        while let Some((generation, id)) = queue.pop() {
            min_generation = generation;
            if !effort.try_spend() || !self.extend_to(context, generation, &mut effort)? {
                return Ok(None);
            }
            let info = queued_infos.remove(&id).expect("each id is queued once");
            let is_own_branch = info.branch == source_branch;
            let label = self.find_label(context, id)?;
            if let [parent] = info.parents[..]
                && is_own_branch
                && label.is_none_or(|label| label.id != id)
            {
                children.entry(parent).or_default().push(id);
            }
            let Some(label) = label else {
                for &parent in &info.parents {
                    if seen_ids.insert(parent) {
                        let parent_info = context.read_info(parent)?;
                        queue.push((parent_info.generation, parent));
                        queued_infos.insert(parent, parent_info);
                    }
                }
                commits.push(info);
                continue;
            };
            if id == source {
                return Ok(Some(Relation::Landed(label.id)));
            }
            if id == label.id {
                fork_number = fork_number.max(label.number);
                if is_own_branch {
                    mainline_children.extend(children.remove(&id).unwrap_or_default());
                }
            }
            if !earlier_ids.contains(&id) {
                common_ancestors.push((id, label));
            }
            let earlier_parents = match &info.parents[..] {
                // A source that starts at a landing continues its work only if it is on the same branch.
                [_, landed_source] if id == label.id && !is_own_branch => {
                    let is_continued = context.read_info(*landed_source)?.branch == source_branch;
                    &info.parents[1..1 + usize::from(is_continued)]
                }
                _ if id == label.id => &[],
                parents => {
                    if continued_ids.insert(label.id) {
                        continued_landings.push(label.id);
                    }
                    if is_own_branch { parents } else { &[] }
                }
            };
            for &parent in earlier_parents {
                if seen_ids.insert(parent) {
                    let parent_info = context.read_info(parent)?;
                    queue.push((parent_info.generation, parent));
                    queued_infos.insert(parent, parent_info);
                    earlier_ids.insert(parent);
                }
            }
        }
        if !self.label_possible_copies(
            context,
            &commits,
            min_generation,
            fork_number,
            &mut effort,
        )? {
            return Ok(None);
        }
        let Some(stored_candidates) =
            self.find_stored_candidates(context, &commits, &mut effort)?
        else {
            return Ok(None);
        };
        for (id, copy) in self
            .list_copies(context, &commits, &stored_candidates)?
            .into_iter()
            .rev()
        {
            let label = (self.find_label(context, copy)?).expect("a candidate has a label");
            common_ancestors.push((copy, label));
            if id != source && copy != label.id && continued_ids.insert(label.id) {
                continued_landings.insert(0, label.id);
            }
        }
        let mut bases = remove_dominated_ancestors(&common_ancestors);
        if bases.len() > 1 {
            if matches!(effort, Effort::Limited(_)) {
                return Ok(None);
            }
            bases = context.history.find_independent_heads(&bases)?;
        }
        Ok(Some(Relation::Diverged(Divergence {
            commits,
            bases,
            continued_landings,
            mainline_children,
        })))
    }

    /// Labels every ancestor of at least `generation`. Returns false if `effort` runs out.
    fn extend_to(
        &mut self,
        context: &JobContext,
        generation: u64,
        effort: &mut Effort,
    ) -> Result<bool, HistoryError> {
        while let Some((&(next_generation, _), (label, info))) = self.frontier.last_key_value()
            && next_generation >= generation
        {
            if !effort.try_spend() {
                return Ok(false);
            }
            // The reads come first, so that an error leaves the index whole.
            let label = *label;
            let is_stored = match &self.stored_mainline {
                Some((mainline, _)) => {
                    (context.store.find_mainline_position(mainline, info.id)?).is_some()
                }
                None if label.id == info.id => {
                    let mainline = context.store.find_mainline(info.id)?;
                    self.stored_mainline = mainline.map(|mainline| (mainline, label.number));
                    self.stored_mainline.is_some()
                }
                None => false,
            };
            if is_stored {
                self.frontier.pop_last();
                continue;
            }
            let parents = read_labelled_parents(context, info, label)?;
            let copy_key = make_copy_key(info);
            self.frontier.pop_last();
            for (parent, parent_label) in parents {
                self.add_to_frontier(parent, parent_label);
            }
            if matches!(effort, Effort::Limited(_)) || next_generation == generation {
                self.insert_label(copy_key, label);
            } else if next_generation <= generation + MAX_SKIPPED_GENERATION_COUNT {
                self.skipped_labels.push((copy_key, label));
            }
        }
        Ok(true)
    }

    /// Labels every possible copy of `commits`, whose search has reached `min_generation` and the mainline commit
    /// `fork_number`. Returns false if `effort` runs out.
    fn label_possible_copies(
        &mut self,
        context: &JobContext,
        commits: &[ManifestInfo],
        min_generation: u64,
        fork_number: i64,
        effort: &mut Effort,
    ) -> Result<bool, HistoryError> {
        // A copy may lie below the fork point, on a branch that has landed since.
        let lowest_generation = min_generation.saturating_sub(CopyIndex::MAX_GENERATION_OFFSET);
        while (self.frontier.len() > 1 || self.stored_mainline.is_some())
            && let Some((&(generation, _), _)) = (self.frontier)
                .range((lowest_generation, Id([0; 32]))..)
                .rfind(|(_, (label, _))| label.number > fork_number)
        {
            if !self.extend_to(context, generation, effort)? {
                return Ok(false);
            }
        }
        if !self.skipped_labels.is_empty() {
            let mut index = CopyIndex::default();
            for commit in commits {
                index.insert(make_copy_key(commit));
            }
            for (key, label) in std::mem::take(&mut self.skipped_labels) {
                if index.iterate_candidates(key).next().is_some() {
                    self.insert_label(key, label);
                }
            }
        }
        Ok(true)
    }

    fn insert_label(&mut self, key: CopyKey, label: Label) {
        self.labels.insert(key.id, label);
        self.copies.insert(key);
        self.oldest_number = self.oldest_number.min(label.number);
    }

    fn add_to_frontier(&mut self, info: ManifestInfo, label: Label) {
        let (least_label, _) = self
            .frontier
            .entry((info.generation, info.id))
            .or_insert((label, info));
        *least_label = label.min(*least_label);
    }
}

fn make_copy_key(info: &ManifestInfo) -> CopyKey {
    CopyKey {
        generation: info.generation,
        time_microseconds: info.time_microseconds,
        id: info.id,
    }
}

/// Returns the parents of `child`, each with the label that it inherits from it.
fn read_labelled_parents(
    context: &JobContext,
    child: &ManifestInfo,
    label: Label,
) -> Result<Vec<(ManifestInfo, Label)>, HistoryError> {
    let mut parents = Vec::with_capacity(child.parents.len());
    for &parent in &child.parents {
        parents.push((context.read_info(parent)?, label));
    }
    if label.id != child.id {
        return Ok(parents);
    }
    let first_parent = match parents.first() {
        // The mainline rule gives this parent whatever the header says, so most manifests are not read.
        Some((first, _)) if first.branch == child.branch => Some(first.id),
        _ => {
            let manifest = context.history.read_manifest(child.id)?;
            if parents.len() == 1 && manifest.header().get_landing_term().is_some() {
                // The first tip of an empty branch has only its source.
                None
            } else {
                context.history.find_first_parent(manifest.header())?
            }
        }
    };
    for (parent, parent_label) in &mut parents {
        if Some(parent.id) == first_parent {
            *parent_label = Label {
                number: label.number - 1,
                id: parent.id,
            };
        }
    }
    Ok(parents)
}

/// Drops the common ancestors that the newest mainline commit among them contains.
fn remove_dominated_ancestors(common_ancestors: &[(Id, Label)]) -> Vec<Id> {
    let newest_mainline = common_ancestors
        .iter()
        .filter(|(id, label)| *id == label.id)
        .map(|&(_, label)| label)
        .max();
    common_ancestors
        .iter()
        .filter(|(id, label)| {
            newest_mainline.is_none_or(|newest| *id == newest.id || label.number > newest.number)
        })
        .map(|&(id, _)| id)
        .collect()
}

#[cfg(test)]
mod tests;
