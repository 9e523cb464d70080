//! The part of the tree that a scan examines.

use std::collections::BTreeSet;

use weir_format::path::{iterate_ancestors, to_prefix};

/// A set of paths, each of which stands for everything at and below it. The empty path is the whole tree.
#[derive(Clone, Debug, Default)]
pub(crate) struct Scope(BTreeSet<Vec<u8>>);

impl Scope {
    /// The whole tree.
    pub(crate) fn all() -> Self {
        Self([Vec::new()].into())
    }

    /// The given paths, or the whole tree if there are none.
    pub(crate) fn from_arguments(paths: &[Vec<u8>]) -> Self {
        if paths.is_empty() {
            Self::all()
        } else {
            paths.iter().cloned().collect()
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn iterate_paths(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Vec::as_slice)
    }

    pub(crate) fn is_all(&self) -> bool {
        self.0.first().is_some_and(Vec::is_empty)
    }

    pub(crate) fn insert(&mut self, path: &[u8]) {
        if path.is_empty() {
            *self = Self::all();
        } else if !self.is_all() && !self.0.contains(path) {
            self.0.insert(path.to_vec());
        }
    }

    /// Whether `path` is at or below one of the paths.
    pub(crate) fn contains(&self, path: &[u8]) -> bool {
        !self.is_empty() && (self.0.contains(path) || self.contains_ancestor(path))
    }

    /// Whether `path` is at, below or above one of the paths.
    pub(crate) fn overlaps(&self, path: &[u8]) -> bool {
        if self.is_empty() {
            return false;
        }
        self.contains(path) || {
            let prefix = to_prefix(path);
            let next_path = self.0.range::<Vec<u8>, _>(&prefix..).next();
            next_path.is_some_and(|next_path| next_path.starts_with(&prefix))
        }
    }

    /// Returns what is in both scopes.
    pub(crate) fn intersect(&self, other: &Self) -> Self {
        let paths = self.iterate_paths().chain(other.iterate_paths());
        paths
            .filter(|path| self.contains(path) && other.contains(path))
            .map(<[u8]>::to_vec)
            .collect()
    }

    /// Iterates in order over the paths that are not below another.
    pub(crate) fn iterate_roots(&self) -> impl Iterator<Item = &[u8]> {
        self.iterate_paths()
            .filter(|path| !self.contains_ancestor(path))
    }

    fn contains_ancestor(&self, path: &[u8]) -> bool {
        !path.is_empty()
            && (self.is_all() || iterate_ancestors(path).any(|ancestor| self.0.contains(ancestor)))
    }
}

impl<'a> Extend<&'a [u8]> for Scope {
    fn extend<Paths: IntoIterator<Item = &'a [u8]>>(&mut self, paths: Paths) {
        for path in paths {
            self.insert(path);
        }
    }
}

impl FromIterator<Vec<u8>> for Scope {
    fn from_iter<Paths: IntoIterator<Item = Vec<u8>>>(paths: Paths) -> Self {
        Self(paths.into_iter().collect())
    }
}
