//! The ancestry log and a path's history.

use std::collections::{BinaryHeap, HashSet};

use weir_format::{Id, Manifest};

use crate::baseline::find_skip_target;
use crate::tree::{is_selected, touches_path};
use crate::{History, Result, Tree};

/// Manifests with children before their parents, read as they are requested. It ends at a scoped leaf's horizon.
pub struct Log {
    history: History,
    paths: Vec<Vec<u8>>,
    /// Generation, time and id.
    queue: BinaryHeap<(u64, i64, Id)>,
    seen_ids: HashSet<Id>,
}

impl History {
    /// Lists `heads` and their ancestors.
    pub fn iterate_log(&self, heads: &[Id]) -> Result<Log> {
        self.iterate_path_log(heads, Vec::new())
    }

    /// Lists those of `heads` and their ancestors that change one of `paths`, which are files or directories.
    /// An empty `paths` selects every manifest.
    ///
    /// As in `git log -- PATH`, a merge that takes the paths unchanged from one parent is left out, and only that
    /// parent is followed.
    pub fn iterate_path_log(&self, heads: &[Id], paths: Vec<Vec<u8>>) -> Result<Log> {
        let mut log =
            Log { history: self.clone(), paths, queue: BinaryHeap::new(), seen_ids: HashSet::new() };
        for &head in heads {
            self.get_visible_node(head)?;
            log.enqueue(head)?;
        }
        Ok(log)
    }
}

impl Log {
    fn enqueue(&mut self, id: Id) -> Result<()> {
        if self.seen_ids.insert(id)
            && let Some(node) = self.history.repository().get_graph_node(id)?
        {
            self.queue.push((node.generation, node.time_microseconds, id));
        }
        Ok(())
    }

    fn find_next(&mut self) -> Result<Option<Manifest>> {
        while let Some((_, _, id)) = self.queue.pop() {
            let manifest = self.history.read_manifest(id)?;
            if !self.paths.is_empty() {
                if let Some(ancestor) = self.find_unchanged_ancestor(&manifest)? {
                    self.enqueue(ancestor)?;
                    continue;
                }
                if manifest.header().parents.is_empty()
                    && !self.has_changes(&Tree::default(), &self.history.load_tree(id)?)
                {
                    continue;
                }
            }
            manifest.header().parents.iter().try_for_each(|&parent| self.enqueue(parent))?;
            return Ok(Some(manifest));
        }
        Ok(None)
    }

    /// Returns an ancestor from which `manifest` inherits all the paths without a change on the way.
    fn find_unchanged_ancestor(&self, manifest: &Manifest) -> Result<Option<Id>> {
        if let Some(baseline) = find_skip_target(manifest)
            && !self.paths.iter().any(|path| touches_path(manifest, path))
        {
            return Ok(Some(baseline));
        }
        let tree = self.history.load_tree(manifest.id())?;
        for &parent in &manifest.header().parents {
            if self.history.repository().get_graph_node(parent)?.is_some()
                && !self.has_changes(&self.history.load_tree(parent)?, &tree)
            {
                return Ok(Some(parent));
            }
        }
        Ok(None)
    }

    fn has_changes(&self, old: &Tree, new: &Tree) -> bool {
        self.paths.iter().any(|path| {
            let is_directory = [old, new].map(|tree| tree.iterate_directory(path).next().is_some());
            match is_directory {
                [false, false] => old.find_file(path) != new.find_file(path),
                [true, true] => old.diff(new).iter().any(|change| is_selected(&change.path, path)),
                _ => true,
            }
        })
    }
}

impl Iterator for Log {
    type Item = Result<Manifest>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next().transpose()
    }
}
