//! Trees, read in place from their baseline chains.

mod diff;
mod overlay;

use std::sync::Arc;

use weir_format::{Entry, FileState, Id, Manifest};

pub use self::diff::Change;
pub(crate) use self::overlay::Overlay;

/// The files of one manifest. It holds the baseline chain and never materializes the list. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// The manifest, then its baseline, and so on.
    layers: Arc<[Manifest]>,
}

impl Tree {
    pub(crate) fn from_layers(layers: Vec<Manifest>) -> Self {
        Self { layers: layers.into() }
    }

    /// Returns the tree of `manifest`, which need not be stored. Its baseline must be a link of this tree's chain,
    /// or absent; otherwise the result is `None`.
    pub fn derive_tree(&self, manifest: &Manifest) -> Option<Self> {
        let baseline_index = match manifest.header().baseline {
            Some(baseline) => self.layers.iter().position(|layer| layer.id() == baseline)?,
            None => self.layers.len(),
        };
        Some(Self { layers: [manifest].into_iter().chain(&self.layers[baseline_index..]).cloned().collect() })
    }

    /// The id of the tree's manifest, or `None` for the empty tree.
    pub fn id(&self) -> Option<Id> {
        self.layers.first().map(Manifest::id)
    }

    /// The baseline chain, from the tree's own manifest to a full one.
    pub fn layers(&self) -> &[Manifest] {
        &self.layers
    }

    /// Returns the file at exactly `path`.
    pub fn find_file(&self, path: &[u8]) -> Option<FileState> {
        let mut entries = self.layers.iter().map(|layer| layer.find_entry(path)).enumerate();
        let (layer_index, entry) = entries.find_map(|(index, entry)| Some((index, entry?)))?;
        entry.file.filter(|_| !self.layers[..layer_index].iter().any(|layer| replaces_path(layer, path)))
    }

    /// Iterates over all files, in byte order of their paths.
    pub fn iterate_files(&self) -> impl Iterator<Item = (&[u8], FileState)> + use<'_> {
        self.iterate_files_from(b"")
    }

    /// Iterates over the files whose paths are not less than `start_path`, in byte order.
    pub fn iterate_files_from(
        &self,
        start_path: &[u8],
    ) -> impl Iterator<Item = (&[u8], FileState)> + use<'_> {
        Overlay::new(&self.layers, start_path).filter_map(|entry| Some((entry.path, entry.file?)))
    }

    /// Iterates over the files at any depth below `directory`, which has no trailing slash.
    pub fn iterate_directory(&self, directory: &[u8]) -> impl Iterator<Item = (&[u8], FileState)> + use<'_> {
        let prefix = [directory, b"/"].concat();
        let has_entries = self.layers.iter().any(|layer| iterate_below(layer, &prefix).next().is_some());
        Overlay::new(if has_entries { &self.layers } else { &[] }, &prefix)
            .take_while(move |entry| entry.path.starts_with(&prefix))
            .filter_map(|entry| Some((entry.path, entry.file?)))
    }
}

/// Iterates over the directories that contain `path`, outermost first.
pub(crate) fn iterate_ancestors(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..path.len()).filter(|&index| path[index] == b'/').map(|index| &path[..index])
}

/// Returns whether `path` is `selection` or is below it.
pub(crate) fn is_selected(path: &[u8], selection: &[u8]) -> bool {
    path.strip_prefix(selection).is_some_and(|rest| rest.first().is_none_or(|&byte| byte == b'/'))
}

/// Returns whether the entries of `layer` can change the file or the directory at `path`.
pub(crate) fn touches_path(layer: &Manifest, path: &[u8]) -> bool {
    layer.find_entry(path).is_some()
        || iterate_below(layer, &[path, b"/"].concat()).next().is_some()
        || sets_ancestor(layer, path)
}

/// Returns whether `layer` removes a file at `path` implicitly, by setting a file above or below it.
fn replaces_path(layer: &Manifest, path: &[u8]) -> bool {
    sets_ancestor(layer, path) || sets_descendant(layer, path)
}

fn sets_ancestor(layer: &Manifest, path: &[u8]) -> bool {
    iterate_ancestors(path).any(|ancestor| sets_path(layer, ancestor))
}

fn sets_path(layer: &Manifest, path: &[u8]) -> bool {
    layer.find_entry(path).is_some_and(|entry| entry.file.is_some())
}

fn sets_descendant(layer: &Manifest, path: &[u8]) -> bool {
    iterate_below(layer, &[path, b"/"].concat()).any(|entry| entry.file.is_some())
}

fn iterate_below<'a>(layer: &'a Manifest, prefix: &[u8]) -> impl Iterator<Item = Entry<'a>> {
    layer
        .iterate_entries_from(layer.find_lower_bound(prefix))
        .take_while(|entry| entry.path.starts_with(prefix))
}
