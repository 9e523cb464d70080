//! P6 in a finalized cluster: cancellations hold, landing numbers increase, and landed stacks are closed.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_protocol::LandingOutcome;

use super::KnownTips;
use crate::cluster::Cluster;
use crate::model::Model;
use crate::report::{CheckResult, require};

/// Follows the forks of `main` whose only landing request is a delayed one.
#[derive(Default)]
pub(crate) struct CancellationChecker {
    closed_forks: BTreeSet<Id>,
    /// The forks whose cancellation a leader has confirmed.
    cancelled_forks: BTreeSet<Id>,
}

impl CancellationChecker {
    pub(crate) fn add_fork(&mut self, fork: Id) {
        self.closed_forks.insert(fork);
    }

    /// Whether a client has made a closing manifest for `fork`.
    pub(super) fn is_closed(&self, fork: Id) -> bool {
        self.closed_forks.contains(&fork)
    }

    /// Records the answer to the cancellation of `fork`, which must not land it.
    pub(crate) fn add_answer(
        &mut self,
        cluster: &mut Cluster,
        fork: Id,
        outcome: &LandingOutcome,
    ) -> CheckResult {
        if outcome.is_unneeded() {
            cluster.statistics.count("cancellations: confirmed");
            self.cancelled_forks.insert(fork);
            return Ok(());
        }
        cluster.statistics.count("cancellations: already landed");
        require!(
            matches!(
                outcome,
                LandingOutcome::Landed {
                    already_landed: true,
                    ..
                }
            ),
            P6,
            "the cancellation of {fork:?} gave {outcome:?}"
        );
        Ok(())
    }

    /// Checks that no cancelled fork is a tip up to `tip`, or the source of one. P6 holds within an epoch.
    pub(crate) fn check_tip(&self, cluster: &Cluster, tip: Id) -> CheckResult {
        for id in cluster.model.list_first_parents(tip) {
            let header = cluster.model.get_manifest(id).header();
            let source = header.get_landing_term().and(header.parents.last());
            let source = source.unwrap_or(&id);
            require!(
                cluster.rebuild_count > 0 || !self.cancelled_forks.contains(source),
                P6,
                "the cancelled fork {source:?} has landed as {id:?}"
            );
        }
        Ok(())
    }
}

/// Checks that the numbers of the landings up to `tip` increase.
pub(crate) fn check_landing_numbers(model: &Model, tip: Id) -> CheckResult {
    let numbers = model
        .list_first_parents(tip)
        .filter_map(|id| model.get_manifest(id).header().get_landing_number());
    let numbers = Vec::from_iter(numbers);
    require!(
        numbers.is_sorted_by(|later, earlier| later > earlier),
        P6,
        "the landings up to {tip:?} have the numbers {numbers:?}"
    );
    Ok(())
}

/// Checks that no open head of an unprotected branch in `visible` came into `main` with a numbered landing up to `tip`.
pub(crate) fn check_included_heads(
    model: &Model,
    visible: &BTreeSet<Id>,
    tip: Id,
    known_tips: &KnownTips,
) -> CheckResult {
    let mut heads = &model.compute_heads(visible) & &model.list_ancestors(tip);
    heads.retain(|&id| {
        let header = model.get_manifest(id).header();
        !header.closed && !known_tips.0.contains_key(&header.branch)
    });
    for head in heads {
        let landing = model
            .list_first_parents(tip)
            .take_while(|&id| model.list_ancestors(id).contains(&head))
            .filter(|&id| model.get_manifest(id).header().branch == "main")
            .last()
            .unwrap_or(tip);
        let header = model.get_manifest(landing).header();
        require!(
            header.get_landing_number().is_none() || header.closed || header.parents.len() < 2,
            P6,
            "{head:?} has landed with {landing:?}, and is an open head"
        );
    }
    Ok(())
}
