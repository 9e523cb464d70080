//! The ancestry log and a path's history.

use std::collections::{BinaryHeap, HashSet};

use weir_format::path::is_within;
use weir_format::{Id, Manifest};

use crate::baseline::find_skip_target;
use crate::tree::touches_path;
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
    /// Lists those of `heads` and their ancestors that change one of `paths`, which are files or directories.
    /// An empty `paths` selects every manifest.
    ///
    /// As in `git log -- PATH`, a merge that takes the paths unchanged from one parent is left out, and only that
    /// parent is followed.
    pub fn iterate_path_log(&self, heads: &[Id], paths: Vec<Vec<u8>>) -> Result<Log> {
        let mut log = Log {
            history: self.clone(),
            paths,
            queue: BinaryHeap::new(),
            seen_ids: HashSet::new(),
        };
        for &head in heads {
            self.get_visible_node(head)?;
            log.enqueue(head)?;
        }
        Ok(log)
    }
}

/// What a manifest does to a set of paths.
enum PathEffect {
    Changed,
    /// It has the paths as this ancestor has them, with no change on the way. `None` for a root that lacks them.
    Inherited(Option<Id>),
}

impl History {
    /// Returns whether the manifest `id` differs from each of its parents in one of `paths`.
    pub fn changes_paths(&self, id: Id, paths: &[Vec<u8>]) -> Result<bool> {
        Ok(matches!(
            self.find_path_effect(&self.read_manifest(id)?, paths)?,
            PathEffect::Changed
        ))
    }

    fn find_path_effect(&self, manifest: &Manifest, paths: &[Vec<u8>]) -> Result<PathEffect> {
        if paths.is_empty() {
            return Ok(PathEffect::Changed);
        }
        if let Some(baseline) = find_skip_target(manifest)
            && !paths.iter().any(|path| touches_path(manifest, path))
        {
            return Ok(PathEffect::Inherited(Some(baseline)));
        }
        let tree = self.load_tree(manifest.id())?;
        for &parent in &manifest.header().parents {
            if self.repository().get_graph_node(parent)?.is_some()
                && !has_changes(&self.load_tree(parent)?, &tree, paths)
            {
                return Ok(PathEffect::Inherited(Some(parent)));
            }
        }
        let is_empty_root =
            manifest.header().parents.is_empty() && !has_changes(&Tree::default(), &tree, paths);
        Ok(if is_empty_root {
            PathEffect::Inherited(None)
        } else {
            PathEffect::Changed
        })
    }
}

fn has_changes(old: &Tree, new: &Tree, paths: &[Vec<u8>]) -> bool {
    paths.iter().any(|path| {
        match [old, new].map(|tree| tree.iterate_directory(path).next().is_some()) {
            [false, false] => old.find_file(path) != new.find_file(path),
            [true, true] => old
                .diff(new)
                .iter()
                .any(|change| is_within(&change.path, path)),
            _ => true,
        }
    })
}

impl Log {
    /// Returns the heads from which a new log continues this one.
    pub fn list_pending(&self) -> Vec<Id> {
        self.queue.iter().map(|&(_, _, id)| id).collect()
    }

    fn enqueue(&mut self, id: Id) -> Result<()> {
        if self.seen_ids.insert(id)
            && let Some(node) = self.history.repository().get_graph_node(id)?
        {
            self.queue
                .push((node.generation, node.time_microseconds, id));
        }
        Ok(())
    }

    fn find_next(&mut self) -> Result<Option<Manifest>> {
        while let Some((_, _, id)) = self.queue.pop() {
            let manifest = self.history.read_manifest(id)?;
            match self.history.find_path_effect(&manifest, &self.paths)? {
                PathEffect::Inherited(ancestor) => {
                    ancestor.map_or(Ok(()), |ancestor| self.enqueue(ancestor))?
                }
                PathEffect::Changed => {
                    manifest
                        .header()
                        .parents
                        .iter()
                        .try_for_each(|&parent| self.enqueue(parent))?;
                    return Ok(Some(manifest));
                }
            }
        }
        Ok(None)
    }
}

impl Iterator for Log {
    type Item = Result<Manifest>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next().transpose()
    }
}
