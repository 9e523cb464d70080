//! P6: a protected branch has one tip, which only moves forward and keeps every acknowledged landing.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_protocol::{BranchRecord, LandingOutcome, RefusalReason, TipPosition};

use super::finalized::CancellationChecker;
use super::merges::check_conflicts;
use super::tip_log::check_tip_is_replicated;
use crate::cluster::Cluster;
use crate::model::Model;
use crate::report::{CheckResult, require};
use crate::scenario::Finalization;
use crate::workload::task_files::{SHARED_PATH, SLOT_COUNT, read_slots};

/// The index of the records that a new group takes over from the stores.
const FOUNDING_INDEX: u64 = 1;

/// The newest record of each branch that any node had shown or returned at some time.
#[derive(Debug, Default)]
pub(crate) struct KnownTips(pub BTreeMap<String, BranchRecord>);

impl KnownTips {
    pub(crate) fn get_tip(&self, branch: &str) -> Option<Id> {
        self.0.get(branch)?.get_tip()
    }
}

/// The answers that one source has got from one branch in one epoch.
struct Landing {
    id: Id,
    /// Whether an answer said that its own request made the landing.
    has_first_answer: bool,
}

/// Reconstructs the committed history of each branch from what nodes show and answer.
#[derive(Default)]
pub(crate) struct BranchChecker {
    records: BTreeMap<String, BTreeMap<TipPosition, BranchRecord>>,
    newest_epoch: u64,
    /// The epochs in which a branch has changed. Only an operator may end one.
    active_epochs: BTreeSet<u64>,
    /// By epoch, branch and source.
    landings: BTreeMap<(u64, String, Id), Landing>,
    /// The branch and source of each refusal as reverted work. The leader's tip may be unknown until later.
    /// If the branch had no known tip, the last element has its commits of that time, since the landing would have
    /// protected it at one of them.
    revert_refusals: Vec<(String, Id, Vec<Id>)>,
    pub cancellations: CancellationChecker,
}

impl BranchChecker {
    pub(crate) fn get_known_tips(&self) -> KnownTips {
        let newest = self
            .records
            .values()
            .filter_map(|records| records.values().next_back());
        KnownTips(
            newest
                .map(|record| (record.branch.clone(), record.clone()))
                .collect(),
        )
    }

    /// Checks that a record which some node takes for committed fits into the one history of its branch.
    pub(super) fn check_record(
        &mut self,
        cluster: &mut Cluster,
        record: &BranchRecord,
    ) -> CheckResult {
        let records = self.records.entry(record.branch.clone()).or_default();
        if let Some(known) = records.get(&record.position) {
            require!(
                known == record,
                P6,
                "both {known:?} and {record:?} have committed"
            );
            return Ok(());
        }
        let TipPosition { epoch, index } = record.position;
        self.newest_epoch = self.newest_epoch.max(epoch);
        if index > FOUNDING_INDEX {
            self.active_epochs.insert(epoch);
        }
        let ended_epochs = Vec::from_iter(self.active_epochs.range(..self.newest_epoch));
        require!(
            ended_epochs.len() <= cluster.rebuild_count,
            P6,
            "the epochs {ended_epochs:?} have ended, after {} rebuilds",
            cluster.rebuild_count
        );
        if let Some(tip) = record.get_tip() {
            require!(
                cluster.import_manifest(tip),
                I10,
                "no node can read the tip of {record:?}"
            );
            check_tip_is_replicated(cluster, record, tip)?;
            cluster.statistics.count("tips");
        }
        let previous = records.range(..record.position).next_back();
        let next = records.range(record.position..).next();
        if let Some((_, previous)) = previous {
            check_succession(&cluster.model, previous, record)?;
        }
        if let Some((_, next)) = next {
            check_succession(&cluster.model, record, next)?;
        }
        records.insert(record.position, record.clone());
        Ok(())
    }

    /// Checks the answer to a landing that was requested when `known_tips` were known.
    pub(crate) fn check_outcome(
        &mut self,
        cluster: &mut Cluster,
        known_tips: &KnownTips,
        source: Id,
        branch: &str,
        outcome: &LandingOutcome,
    ) -> CheckResult {
        let record = match outcome {
            LandingOutcome::Landed { record, .. } | LandingOutcome::Conflicted { record, .. } => {
                record
            }
            LandingOutcome::Refused { reason, .. } => {
                let tip = known_tips
                    .get_tip(branch)
                    .filter(|_| cluster.rebuild_count == 0);
                if let Some((head, conflicts)) = outcome.find_conflicts() {
                    require!(
                        tip.is_none()
                            && cluster.scenario.finalization != Finalization::Never
                            && cluster.import_manifest(head)
                            && cluster.model.get_manifest(head).header().branch == branch,
                        P6,
                        "landing {source:?} on {tip:?} of {branch} gave {outcome:?}"
                    );
                    cluster.statistics.count("landings: conflicted with a head");
                    return check_conflicts(&cluster.model, head, source, &conflicts);
                }
                cluster.statistics.count("landings: refused");
                let is_justified = match reason {
                    RefusalReason::UnknownBranch => tip.is_none(),
                    RefusalReason::UnrelatedHistories => {
                        tip.is_none_or(|tip| cluster.model.find_merge_bases(tip, source).is_empty())
                    }
                    RefusalReason::RevertedWork => {
                        let model = &cluster.model;
                        let heads = model.list_manifests().filter(|&id| {
                            tip.is_none() && model.get_manifest(id).header().branch == *branch
                        });
                        self.revert_refusals
                            .push((branch.to_owned(), source, heads.collect()));
                        true
                    }
                    RefusalReason::Abandoned => self.cancellations.is_closed(source),
                    RefusalReason::NotProtected => {
                        tip.is_none() && self.cancellations.is_closed(source)
                    }
                    _ => false,
                };
                require!(
                    is_justified,
                    P6,
                    "landing {source:?} on {tip:?} gave {outcome:?}"
                );
                return Ok(());
            }
        };
        self.check_record(cluster, record)?;
        require!(
            record.branch == branch && record.get_tip().is_some(),
            P6,
            "landing on {branch} gave {outcome:?}"
        );
        let (model, tip) = (
            &cluster.model,
            record.get_tip().expect("it was just checked"),
        );
        match *outcome {
            LandingOutcome::Landed {
                id, already_landed, ..
            } => {
                let is_in_branch = model.list_first_parents(tip).any(|ancestor| ancestor == id)
                    && model.list_ancestors(id).contains(&source);
                require!(
                    is_in_branch,
                    P6,
                    "{source:?} is not in the branch through {outcome:?}"
                );
                let key = (record.position.epoch, branch.to_owned(), source);
                let landing = self.landings.entry(key).or_insert(Landing {
                    id,
                    has_first_answer: false,
                });
                require!(
                    landing.id == id && (already_landed || !landing.has_first_answer),
                    P6,
                    "{source:?} landed as {:?}, and again as {outcome:?}",
                    landing.id
                );
                landing.has_first_answer |= !already_landed;
                cluster.statistics.count(if already_landed {
                    "landings: already landed"
                } else {
                    "landings: landed"
                });
            }
            LandingOutcome::Conflicted { ref conflicts, .. } => {
                check_conflicts(model, tip, source, conflicts)?;
                cluster.statistics.count("landings: conflicted");
            }
            LandingOutcome::Refused { .. } => {}
        }
        Ok(())
    }

    /// Checks that confirmed `records` are no older than any that was shown or acknowledged before the request.
    pub(crate) fn check_confirmation(
        &mut self,
        cluster: &mut Cluster,
        known_tips: &KnownTips,
        records: &[BranchRecord],
    ) -> CheckResult {
        cluster.statistics.count("confirmations of tips");
        for record in records {
            self.check_record(cluster, record)?;
        }
        let epoch = records.iter().map(|record| record.position.epoch).max();
        for known in known_tips.0.values() {
            let confirmed = records.iter().find(|record| record.branch == known.branch);
            // P6 holds within an epoch.
            let is_other_epoch = epoch.is_some_and(|epoch| epoch != known.position.epoch);
            require!(
                is_other_epoch || confirmed.is_some_and(|record| record.position >= known.position),
                P6,
                "{confirmed:?} was confirmed to a request that began after {known:?}"
            );
        }
        Ok(())
    }

    /// Checks that each source that was refused as reverted work continues a landing that a tip or first head has undone.
    pub(crate) fn check_revert_refusals(&self, model: &Model) -> CheckResult {
        for (branch, source, heads) in &self.revert_refusals {
            let tips = self
                .records
                .get(branch)
                .into_iter()
                .flat_map(BTreeMap::values)
                .filter_map(BranchRecord::get_tip);
            let tips: BTreeSet<Id> = tips
                .chain(heads.iter().copied())
                .flat_map(|tip| model.list_first_parents(tip))
                .collect();
            require!(
                tips.into_iter()
                    .any(|tip| continues_undone_landing(model, *source, tip)),
                P6,
                "{source:?} was refused as reverted work, and no tip of {branch} has undone any of it"
            );
        }
        Ok(())
    }

    /// Checks that no leader has closed a tip in the final `visible` set. With `has_majority`, landed sources and
    /// failed proposals must also be closed, which needs a leader.
    pub(crate) fn check_closed_heads(
        &self,
        model: &Model,
        visible: &BTreeSet<Id>,
        has_majority: bool,
    ) -> CheckResult {
        let known_tips = self.get_known_tips();
        let epoch = self.newest_epoch;
        for head in model.compute_heads(visible) {
            let header = model.get_manifest(head).header();
            let tip = known_tips.get_tip(&header.branch);
            let is_committed = |id| {
                tip.is_some_and(|tip| model.list_first_parents(tip).any(|ancestor| ancestor == id))
            };
            if header.closed {
                let closes_tip = model.list_leader_manifests().contains(&head)
                    && model
                        .get_manifest(header.parents[0])
                        .header()
                        .is_proposal(epoch)
                    && is_committed(header.parents[0]);
                require!(
                    !closes_tip,
                    P6,
                    "a leader closed the committed landing {:?}",
                    header.parents[0]
                );
            } else if has_majority && header.is_proposal(epoch) {
                require!(
                    is_committed(head),
                    P6,
                    "the proposal {head:?} is neither committed nor closed"
                );
            } else if has_majority && tip.is_none() {
                let is_landed = self
                    .landings
                    .keys()
                    .any(|key| key.0 == epoch && key.2 == head);
                require!(!is_landed, P6, "the landed source {head:?} is not closed");
            }
        }
        Ok(())
    }
}

/// Checks that the tip of `later` follows that of `earlier` along first parents.
fn check_succession(model: &Model, earlier: &BranchRecord, later: &BranchRecord) -> CheckResult {
    let Some(earlier_tip) = earlier.get_tip() else {
        return Ok(());
    };
    if earlier.position.epoch != later.position.epoch {
        return Ok(());
    }
    let is_descendant = later
        .get_tip()
        .is_some_and(|tip| model.list_first_parents(tip).any(|id| id == earlier_tip));
    require!(
        is_descendant,
        P6,
        "{later:?} does not descend from {earlier:?}"
    );
    Ok(())
}

/// Whether a landing brought in an ancestor of `source`, and `tip`, which `source` lacks, has the earlier file at a
/// path that it changed, while `source` does not. The shared file is compared slot by slot, and other text files
/// also line by line.
fn continues_undone_landing(model: &Model, source: Id, tip: Id) -> bool {
    let source_ancestors = model.list_ancestors(source);
    !source_ancestors.contains(&tip)
        && model.list_first_parents(tip).any(|landing| {
            let parent = model.list_first_parents(landing).nth(1);
            let old_tree = parent
                .map(|id| model.get_tree(id).clone())
                .unwrap_or_default();
            let new_tree = model.get_tree(landing);
            let is_undone = old_tree.keys().chain(new_tree.keys()).any(|path| {
                if path == SHARED_PATH
                    && let [Some(old), Some(new), Some(ours), Some(theirs)] =
                        [parent, Some(landing), Some(tip), Some(source)]
                            .map(|id| read_slots(model, id?))
                {
                    return (0..SLOT_COUNT).any(|index| {
                        new[index] != old[index]
                            && ours[index] == old[index]
                            && theirs[index] != old[index]
                    });
                }
                // A blob and a chunk list can have the same bytes.
                let contents = [parent, Some(landing), Some(tip), Some(source)]
                    .map(|id| model.read_file(id?, path));
                has_undone_change(contents.each_ref().map(Option::as_deref))
            });
            let earlier_ids = parent
                .map(|id| model.list_ancestors(id))
                .unwrap_or_default();
            is_undone
                && !(&model.list_ancestors(landing) - &earlier_ids).is_disjoint(&source_ancestors)
        })
}

/// Whether `ours`, and not `theirs`, has restored the file `old`, or a text line of it that `new` lacks.
fn has_undone_change([old, new, ours, theirs]: [Option<&[u8]>; 4]) -> bool {
    if new != old && ours == old && theirs != old {
        return true;
    }
    let [Some(old), Some(new), Some(ours)] =
        [old, new, ours].map(|content| content.filter(|bytes| !bytes.contains(&0)))
    else {
        return false;
    };
    let [old, new, ours, theirs] = [old, new, ours, theirs.unwrap_or_default()]
        .map(|text| BTreeSet::from_iter(text.split_inclusive(|&byte| byte == b'\n')));
    old.difference(&new)
        .any(|line| ours.contains(line) && !theirs.contains(line))
}

#[cfg(test)]
mod tests {
    use super::has_undone_change;

    #[test]
    fn revert_refusal_needs_restored_file_or_text_line() {
        let (old, new) = ("a1\nb\nc", "a\nb\nc1");
        for (old, new, ours, theirs, expected) in [
            (old, new, Some(old), Some(new), true),
            // Only the last line is restored.
            (old, new, Some("a\nb\nc"), None, true),
            (old, new, Some("a\nb\nc"), Some(new), true),
            // The source has restored it too.
            (old, new, Some("a\nb\nc"), Some("a\nb1\nc"), false),
            // The tip has kept, edited or deleted the landed lines.
            (old, new, Some(new), None, false),
            (old, new, Some("a2\nb\nc2"), None, false),
            (old, new, None, Some(new), false),
            // A binary file has no lines.
            ("a1\n\0\nc", "a\n\0\nc1", Some("a\n\0\nc"), None, false),
        ] {
            let texts = [Some(old), Some(new), ours, theirs];
            let contents = texts.map(|text| text.map(str::as_bytes));
            assert_eq!(has_undone_change(contents), expected, "{texts:?}");
        }
    }
}
