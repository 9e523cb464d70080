//! Closes the proposals of deposed leaders, and restores the forks that those retired.

use std::collections::BTreeSet;

use weir_format::{Artifact, Id, Record};
use weir_history::HistoryError;
use weir_store::ManifestInfo;

use super::search::Search;
use super::{Backlog, build_reopening_manifest, build_restoring_manifest};
use crate::heads::{is_abandoned, list_newest_heads, list_open_heads};
use crate::mainline::{MainlineIndex, Relation};

impl Search<'_> {
    /// Restores each recovered fork that did not land, and then closes the proposals that wait for no other.
    pub(super) fn finish_recoveries(&mut self, backlog: &mut Backlog) -> Result<(), HistoryError> {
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
    pub(super) fn close_restoring_manifest(
        &mut self,
        fork: &ManifestInfo,
    ) -> Result<(), HistoryError> {
        let id = build_restoring_manifest(fork)?.id();
        match self.context.store.get_manifest_info(id)? {
            Some(head) => self.close_if_restored_fork_landed(&head),
            None => Ok(()),
        }
    }

    /// Closes `head` if it is the restoring manifest of a commit that is in the tip.
    pub(super) fn close_if_restored_fork_landed(
        &mut self,
        head: &ManifestInfo,
    ) -> Result<(), HistoryError> {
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

    /// Whether a leader of an earlier term of this epoch proposed `id`.
    pub(super) fn is_proposal(&self, id: Id) -> Result<bool, HistoryError> {
        let manifest = self.context.history.read_manifest(id)?;
        let own = self.context.term;
        Ok(manifest
            .header()
            .get_landing_term()
            .is_some_and(|landing| landing.epoch == own.epoch && landing.term < own.term))
    }

    /// Whether `head` is a landing of this epoch on the mainline of its branch's tip. Such a landing is still a head
    /// if the first tip descends from it through another branch.
    pub(super) fn is_mainline_landing(&self, head: &ManifestInfo) -> Result<bool, HistoryError> {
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
    pub(super) fn close_if_deposed(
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
