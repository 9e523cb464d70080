//! One request on its way through a queue, and the manifest that it becomes.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::{
    Id, LANDING_CLOCK_RESOLUTION_MICROSECONDS, Manifest, ManifestHeader, escape_path,
};
use weir_history::{Change, History, HistoryError, MergeCache, PathMerge, PathMergeRequest, Tree};
use weir_protocol::{LandingKind, Limits, RefusalReason};

use crate::batch::Run;
use crate::error::{LandingError, refuse_on_panic};
use crate::heads::is_abandoned;
use crate::job::JobContext;
use crate::mainline::{MainlineIndex, Relation};
use crate::prepared::{PreparedMerge, SourceTree, list_explained_paths};
use crate::tip::is_from_git;
use crate::view::{MeteredView, ProposalView};

/// Who asked for a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    /// The host's request with this ticket.
    Client(u64),
    /// The leader, for a head that the branch had when it became protected, with its
    /// [`crate::batch::AdoptedHead::revocation_count`].
    Adoption(Id, Option<u64>),
    /// The leader, for a fork that a deposed leader's proposal retired.
    Recovery(Id),
}

impl Requester {
    pub(crate) fn get_ticket(self) -> Option<u64> {
        match self {
            Self::Client(ticket) => Some(ticket),
            Self::Adoption(..) | Self::Recovery(_) => None,
        }
    }
}

pub(crate) struct Landing {
    /// Orders the landings of one queue by age.
    pub(crate) number: u64,
    pub(crate) requester: Requester,
    pub(crate) source: Id,
    /// The token that asked. The leader lands a head by itself on behalf of the token that pushed it.
    pub(crate) token_name: Option<Arc<str>>,
    /// The limits of the token that asked.
    pub(crate) limits: Limits,
    message: Option<String>,
    pub(crate) kind: LandingKind,
    /// The source's relation to an earlier tip.
    pub(crate) relation: Option<Relation>,
    pub(crate) cache: MergeCache,
    /// The last merge that a job of its own has made.
    pub(crate) prepared_merge: Option<PreparedMerge>,
    pub(crate) preparation_count: u32,
    /// Whether its merge has exceeded the budget of a [`MeteredView`].
    pub(crate) is_large: bool,
    /// The error of its last job.
    pub(crate) failure: Option<LandingError>,
}

/// Work that would hold up the queue.
pub(crate) enum SlowWork {
    /// Relate the source to `tip`, once that is visible.
    Search { tip: Id },
    /// Read the source, and merge its contents with those of `tip`.
    Merge { tip: Tree, bases: Vec<Id> },
}

impl SlowWork {
    /// Returns the tip whose history the work reads, and which must be visible first. A merge on several bases compares
    /// its result with the commits of both sides.
    pub(crate) fn get_required_tip(&self) -> Option<Id> {
        match self {
            Self::Search { tip } => Some(*tip),
            Self::Merge { tip, bases } => tip.id().filter(|_| bases.len() > 1),
        }
    }
}

impl Landing {
    pub(crate) fn new(
        number: u64,
        requester: Requester,
        source: Id,
        token_name: Option<Arc<str>>,
        message: Option<String>,
        kind: LandingKind,
    ) -> Self {
        Self {
            number,
            requester,
            source,
            token_name,
            limits: Limits::default(),
            message,
            kind,
            relation: None,
            cache: MergeCache::default(),
            prepared_merge: None,
            preparation_count: 0,
            is_large: false,
            failure: None,
        }
    }

    /// Refuses a delayed landing whose source, which is not in the tip, has been closed or cancelled. The leader does
    /// not land a cancelled source by itself either.
    pub(crate) fn refuse_abandoned_source(
        &self,
        context: &JobContext,
        run: &Run,
    ) -> Result<(), LandingError> {
        let is_delayed = self.kind == LandingKind::Delayed;
        let is_cancellable = is_delayed || self.requester.get_ticket().is_none();
        if (is_cancellable && run.ledgers.is_cancelled(&context.store, self.source)?)
            || (is_delayed && is_abandoned(&context.store, self.source, None)?)
        {
            let message = format!("{:.12} has been closed", self.source);
            return Err(LandingError::Refused(RefusalReason::Abandoned, message));
        }
        Ok(())
    }

    /// Whether `work` may take seconds.
    pub(crate) fn is_long_work(&self, work: &SlowWork) -> bool {
        self.is_large || work.get_required_tip().is_some()
    }

    /// Does `work`, and keeps its result or its error for the next turn in the queue. A merge that turns out to be
    /// large is returned instead, so that it waits for a job among the long ones.
    pub(crate) fn prepare(
        &mut self,
        context: &JobContext,
        view: Arc<ProposalView>,
        work: SlowWork,
    ) -> Option<SlowWork> {
        let metered_view = Arc::new(MeteredView::new(view.clone()));
        let result = refuse_on_panic(|| {
            match &work {
                SlowWork::Search { tip } => {
                    let relation = MainlineIndex::search_exhaustively(context, *tip, self.source)?;
                    self.relation = Some(relation);
                }
                SlowWork::Merge { tip, bases } => {
                    let history = match self.is_large {
                        true => context.history.with_repository(view),
                        false => context.history.with_repository(metered_view.clone()),
                    };
                    self.fill_cache(&history, tip.clone(), bases)?
                }
            }
            Ok(())
        });
        if metered_view.is_over_budget() {
            self.is_large = true;
            return Some(work);
        }
        self.failure = result.err();
        None
    }

    fn fill_cache(
        &mut self,
        history: &History,
        tip: Tree,
        bases: &[Id],
    ) -> Result<(), LandingError> {
        let source = SourceTree::load(history, self.source, bases[0])?;
        // Only the stored tree has a history. The cache keeps what that shows for the merges with later tips.
        let source_tree = match bases {
            [_] => source.tree.clone(),
            _ => history.load_tree(self.source)?,
        };
        let request = PathMergeRequest {
            bases,
            tip: &tip,
            source: &source_tree,
        };
        let merge = history.merge_paths(request, &mut self.cache)?;
        self.prepared_merge = Some(PreparedMerge {
            source,
            bases: bases.to_vec(),
            tip,
            merge,
            unverified_paths: Vec::new(),
        });
        self.preparation_count += 1;
        Ok(())
    }

    /// Returns the header of the manifest that lands `source` on `branch`, whose tip is `tip`.
    pub(crate) fn make_header(
        &self,
        context: &JobContext,
        branch: &str,
        tip: Option<&Manifest>,
        source: &Manifest,
        run: &Run,
    ) -> ManifestHeader {
        let parents = Vec::from_iter(tip.into_iter().chain([source]));
        // A landing is not older than its parents, unless their clocks were wrong.
        let clock_time = run.unix_time as i64 * 1_000_000;
        let time_microseconds = parents
            .iter()
            .map(|parent| parent.header().time_microseconds)
            .filter(|&time| time < clock_time + LANDING_CLOCK_RESOLUTION_MICROSECONDS)
            .fold(clock_time, i64::max);
        // A manifest that only stands for a git ref has the author `weir`. An unreadable commit must not stop the landing.
        let commit = (context.history.skip_ref_manifests(source.id()))
            .and_then(|id| context.history.read_manifest(id));
        let source_branch = &source.header().branch;
        let message = match &self.message {
            Some(message) => message.clone(),
            None if source_branch == branch => format!("Merge {:.12} into {branch}", self.source),
            // The next import or git push reopens a branch from git whose landing has the plain message.
            None if run.is_finalized_at_0_7
                && self.kind == LandingKind::Explicit
                && is_from_git(source.header()) =>
            {
                format!("Merge {source_branch} into {branch}\n\nLanded-By: weir land")
            }
            None => format!("Merge {source_branch} into {branch}"),
        };
        let mut header = ManifestHeader {
            parents: parents.iter().map(|parent| parent.id()).collect(),
            baseline: None,
            closed: false,
            branch: branch.to_owned(),
            author: commit.as_ref().unwrap_or(source).header().author.clone(),
            time_microseconds,
            message,
            extensions: BTreeMap::new(),
        };
        header.mark_landing(context.term);
        if run.is_finalized {
            header.set_landing_number(context.allocate_number());
        }
        header
    }
}

/// Returns all that the clean `merge` changes in `tip`, with the implicit removals. Refuses a change that neither the
/// source nor a rename explains: it would undo work that others have landed.
pub(crate) fn list_checked_changes(
    tip: &Tree,
    merge: &PathMerge,
) -> Result<Vec<Change>, LandingError> {
    let entries = merge.tree.changes.iter().map(Change::to_entry);
    let changes = tip.diff(&tip.apply_changes(entries)?);
    let explained_paths = list_explained_paths(merge);
    for change in &changes {
        if explained_paths.binary_search(&&change.path[..]).is_err() {
            let message = format!(
                "the merge would change {}, which the source did not change",
                escape_path(&change.path)
            );
            return Err(LandingError::Refused(RefusalReason::InvalidResult, message));
        }
    }
    Ok(changes)
}

/// Refuses `changes` if they add a file that no working tree can use, since no agent could then work on the branch.
pub(crate) fn validate_new_files(
    history: &History,
    changes: &[Change],
) -> Result<(), LandingError> {
    for change in changes {
        let Some(file) = change.new else { continue };
        match history.validate_file(&change.path, file) {
            Err(HistoryError::Format(error)) => {
                let path = escape_path(&change.path);
                let message = format!("no working tree can use the file {path}: {error}");
                return Err(LandingError::Refused(RefusalReason::InvalidResult, message));
            }
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use weir_format::{FileState, Mode, Reference};
    use weir_history::TreeMerge;

    use super::*;

    fn add_file(path: &str) -> Change {
        Change {
            path: path.into(),
            old: None,
            new: Some(FileState {
                mode: Mode::File,
                content: Reference::blob(Id([1; 32])),
            }),
        }
    }

    #[test]
    fn change_outside_the_source_paths_is_refused() {
        let tip = Tree::default()
            .apply_changes([add_file("landed/file").to_entry()])
            .unwrap();
        let check = |changed_path: &str, source_path: &str| {
            let merge = PathMerge {
                tree: TreeMerge {
                    changes: vec![add_file(changed_path)],
                    ..TreeMerge::default()
                },
                records: Vec::new(),
                source_paths: vec![source_path.into()],
            };
            list_checked_changes(&tip, &merge).map_err(|error| error.to_string())
        };
        assert_eq!(check("new", "new"), Ok(vec![add_file("new")]));
        assert!(check("other", "new").unwrap_err().contains("change other,"));
        // Setting the file `landed` implicitly removes the directory.
        assert!(
            check("landed", "landed")
                .unwrap_err()
                .contains("landed/file")
        );
    }
}
