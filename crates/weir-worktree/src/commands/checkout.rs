//! Checkout and restore.

use std::collections::BTreeSet;

use weir_format::path::{is_within, to_prefix};
use weir_format::{Id, validate_branch};

use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::update::{Overwrite, Update};
use crate::{Context, Error, Result, TreeState};

/// What to check out.
#[derive(Clone, Copy, Debug)]
pub struct CheckoutRequest<'a> {
    pub id: Id,
    /// The branch of the next commit, if it is not the manifest's.
    pub branch: Option<&'a str>,
    /// Whether to discard every change to a tracked file, a pending merge, and untracked files that are in the way.
    pub force: bool,
}

impl OpenTree {
    pub fn checkout(
        &mut self,
        context: Context<'_>,
        request: CheckoutRequest<'_>,
    ) -> Result<usize> {
        if self.state().merge.is_some() && !request.force {
            return Err(Error::MergeInProgress("check out"));
        }
        let manifest = context.history.read_manifest(request.id)?;
        let branch = request.branch.unwrap_or(&manifest.header().branch);
        validate_branch(branch)?;

        let mut update = Update::new(TreeState {
            id: Some(request.id),
            branch: branch.to_owned(),
            merge: None,
        });
        update.changes = context.measure("diff", || {
            context.history.diff(self.state().id, Some(request.id))
        })?;
        if request.force {
            let tree = context.history.load_tree(request.id)?;
            update.overwrite = Overwrite::Anything;
            for path in self.list_modified_paths(&[])? {
                update
                    .overrides
                    .insert(path.clone(), (tree.find_file(&path), Overwrite::Anything));
            }
        }
        self.apply_update(context, update)
    }

    pub fn set_branch(&mut self, branch: &str) -> Result<()> {
        validate_branch(branch)?;
        branch.clone_into(&mut self.journal.state.branch);
        self.save_journal_durably()
    }

    pub fn restore(
        &mut self,
        context: Context<'_>,
        paths: &[Vec<u8>],
        source: Option<Id>,
    ) -> Result<usize> {
        let scope = Scope::from_arguments(paths);
        let mut modified_paths = self.list_modified_paths(paths)?;
        modified_paths.retain(|path| scope.contains(path));
        let source_tree = context.history.load_tree(source.or(self.state().id))?;
        for path in paths.iter().filter(|path| !path.is_empty()) {
            let is_known = self.index.get(path).is_some()
                || self.index.has_files_below(&to_prefix(path))
                || source_tree.find_file(path).is_some()
                || source_tree.iterate_directory(path).next().is_some()
                || modified_paths
                    .iter()
                    .any(|modified_path| is_within(modified_path, path));
            if !is_known {
                return Err(Error::PathNotFound(path.clone()));
            }
        }
        let named_paths: BTreeSet<&Vec<u8>> = paths.iter().collect();
        let mut update = Update::new(self.state().clone());
        for change in context
            .history
            .load_tree(self.state().id)?
            .diff(&source_tree)
        {
            if scope.contains(&change.path) {
                let may_overwrite = change.old.is_some() || named_paths.contains(&change.path);
                let overwrite = if may_overwrite {
                    Overwrite::File
                } else {
                    Overwrite::Nothing
                };
                update
                    .overrides
                    .insert(change.path, (change.new, overwrite));
            }
        }
        for path in modified_paths {
            update.overrides.insert(
                path.clone(),
                (source_tree.find_file(&path), Overwrite::File),
            );
        }
        self.apply_update(context, update)
    }

    /// Returns the paths in `paths` that may differ from the manifest and are tracked or part of the pending merge.
    fn list_modified_paths(&mut self, paths: &[Vec<u8>]) -> Result<Vec<Vec<u8>>> {
        let candidates = self
            .find_candidates(paths)?
            .into_iter()
            .map(|candidate| candidate.path);
        let merged_paths = self
            .state()
            .merge
            .as_ref()
            .map_or(&[][..], |merge| &merge.paths);
        Ok(candidates
            .filter(|path| {
                self.index.get(path).is_some() || merged_paths.binary_search(path).is_ok()
            })
            .collect())
    }
}
