//! One request on its way through a queue, and the manifest that it becomes.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::{Id, Manifest, ManifestHeader, escape_path};
use weir_history::{Change, History, MergeCache, PathMerge, PathMergeRequest, Tree};
use weir_protocol::RefusalReason;

use crate::error::{LandingError, refuse_on_panic};
use crate::job::Context;
use crate::mainline::{MainlineIndex, Relation};
use crate::view::ProposalView;

/// How far the hub's clock, which it reads once a second in whole seconds, may be behind the true time.
const CLOCK_RESOLUTION_MICROSECONDS: i64 = 2_000_000;

/// Who asked for a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    /// The host's request with this ticket.
    Client(u64),
    /// The leader, for a head that the branch had when it became protected.
    Adoption(Id),
    /// The leader, for a fork that a deposed leader's proposal retired.
    Recovery(Id),
}

pub(crate) struct Landing {
    /// Orders the landings of one queue by age.
    pub(crate) number: u64,
    pub(crate) requester: Requester,
    pub(crate) source: Id,
    message: Option<String>,
    /// The source's relation to an earlier tip.
    pub(crate) relation: Option<Relation>,
    pub(crate) cache: MergeCache,
    /// The last merge that a job of its own has made.
    pub(crate) prepared_merge: Option<PreparedMerge>,
    /// The error of its last job.
    pub(crate) failure: Option<LandingError>,
}

/// The manifest and the files of a source.
#[derive(Clone)]
pub(crate) struct SourceTree {
    pub(crate) manifest: Manifest,
    /// One delta on the base. The source's own chain may share so little with the base's that each merge would
    /// compare thousands of entries.
    pub(crate) tree: Tree,
}

impl SourceTree {
    pub(crate) fn load(history: &History, source: Id, base: Id) -> Result<Self, LandingError> {
        let base = history.load_tree(base)?;
        let changes = base.diff(&history.load_tree(source)?);
        Ok(Self {
            manifest: history.read_manifest(source)?,
            tree: base.apply_changes(changes.iter().map(Change::to_entry))?,
        })
    }
}

/// What remains of a merge that only served to fill the cache.
pub(crate) struct PreparedMerge {
    pub(crate) source: SourceTree,
    tip: Tree,
    source_paths: Vec<Vec<u8>>,
}

impl PreparedMerge {
    /// Returns the source's paths that have changed in `tip` since this merge, sorted.
    pub(crate) fn list_contended_paths(&self, tip: &Tree) -> Vec<Vec<u8>> {
        self.source_paths
            .iter()
            .filter(|path| self.tip.find_file(path) != tip.find_file(path))
            .cloned()
            .collect()
    }
}

/// Work that would hold up the queue.
pub(crate) enum SlowWork {
    /// Relate the source to `tip`, once that is visible.
    Search { tip: Id },
    /// Read the source, and merge its contents with those of `tip`.
    Merge { tip: Tree, bases: Vec<Id> },
}

impl Landing {
    pub(crate) fn new(
        number: u64,
        requester: Requester,
        source: Id,
        message: Option<String>,
    ) -> Self {
        Self {
            number,
            requester,
            source,
            message,
            relation: None,
            cache: MergeCache::default(),
            prepared_merge: None,
            failure: None,
        }
    }

    /// Does `work`, and keeps its result or its error for the next turn in the queue.
    pub(crate) fn prepare(&mut self, context: &Context, view: Arc<ProposalView>, work: SlowWork) {
        let result = refuse_on_panic(|| {
            match work {
                SlowWork::Search { tip } => {
                    let relation = MainlineIndex::search_exhaustively(context, tip, self.source)?;
                    self.relation = Some(relation);
                }
                SlowWork::Merge { tip, bases } => {
                    self.fill_cache(&context.history.with_repository(view), tip, &bases)?
                }
            }
            Ok(())
        });
        self.failure = result.err();
    }

    fn fill_cache(
        &mut self,
        history: &History,
        tip: Tree,
        bases: &[Id],
    ) -> Result<(), LandingError> {
        let source = SourceTree::load(history, self.source, bases[0])?;
        let request = PathMergeRequest {
            bases,
            tip: &tip,
            source: &source.tree,
        };
        let merge = history.merge_paths(request, &mut self.cache)?;
        let source_paths = list_explained_paths(&merge)
            .into_iter()
            .map(<[u8]>::to_vec)
            .collect();
        self.prepared_merge = Some(PreparedMerge {
            source,
            tip,
            source_paths,
        });
        Ok(())
    }

    /// Returns the header of the manifest that lands `source` on `branch`, whose tip is `tip`.
    pub(crate) fn make_header(
        &self,
        context: &Context,
        branch: &str,
        tip: Option<&Manifest>,
        source: &Manifest,
        unix_time: u64,
    ) -> ManifestHeader {
        let parents = Vec::from_iter(tip.into_iter().chain([source]));
        // A landing is not older than its parents, unless their clocks were wrong.
        let clock_time = unix_time as i64 * 1_000_000;
        let time_microseconds = parents
            .iter()
            .map(|parent| parent.header().time_microseconds)
            .filter(|&time| time < clock_time + CLOCK_RESOLUTION_MICROSECONDS)
            .fold(clock_time, i64::max);
        let source_branch = &source.header().branch;
        let message = match &self.message {
            Some(message) => message.clone(),
            None if source_branch == branch => format!("Merge {:.12} into {branch}", self.source),
            None => format!("Merge {source_branch} into {branch}"),
        };
        let mut header = ManifestHeader {
            parents: parents.iter().map(|parent| parent.id()).collect(),
            baseline: None,
            closed: false,
            branch: branch.to_owned(),
            author: source.header().author.clone(),
            time_microseconds,
            message,
            extensions: BTreeMap::new(),
        };
        header.mark_landing(context.term);
        header
    }
}

/// Returns the paths that the source changed or that a rename involves, sorted.
fn list_explained_paths(merge: &PathMerge) -> Vec<&[u8]> {
    let mut paths: Vec<&[u8]> = merge.source_paths.iter().map(Vec::as_slice).collect();
    for rename in &merge.tree.renames {
        paths.extend([rename.source.as_slice(), rename.target.as_slice()]);
    }
    paths.sort_unstable();
    paths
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
