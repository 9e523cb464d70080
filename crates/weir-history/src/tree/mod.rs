//! Trees, read in place from their baseline chains.

mod diff;
mod layer;
mod overlay;

use std::sync::Arc;

use weir_format::path::iterate_ancestors;
use weir_format::{Entry, FileState, Id, Manifest};

pub use self::diff::Change;
pub use self::layer::Layer;
use self::layer::PathKeys;
pub(crate) use self::overlay::{Overlay, OverlayEntry};

/// The files of one manifest. It holds the baseline chain and never materializes the list. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// The manifest, then its baseline, and so on.
    layers: Arc<[Layer]>,
}

impl Tree {
    pub(crate) fn from_layers(layers: Vec<Layer>) -> Self {
        Self {
            layers: layers.into(),
        }
    }

    /// Returns the tree of `manifest`, which need not be stored. Its baseline must be a link of this tree's chain,
    /// or absent; otherwise the result is `None`.
    pub fn derive_tree(&self, manifest: &Manifest) -> Option<Self> {
        let baseline_index = match manifest.header().baseline {
            Some(baseline) => self
                .layers
                .iter()
                .position(|layer| layer.id() == baseline)?,
            None => self.layers.len(),
        };
        let kept_layers = self.layers[baseline_index..].iter().cloned();
        Some(Self {
            layers: [Layer::from(manifest.clone())]
                .into_iter()
                .chain(kept_layers)
                .collect(),
        })
    }

    /// The id of the tree's manifest, or `None` for the empty tree.
    pub fn id(&self) -> Option<Id> {
        self.layers.first().map(|layer| layer.id())
    }

    /// The baseline chain, from the tree's own manifest to a full one.
    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// Returns the file at exactly `path`.
    pub fn find_file(&self, path: &[u8]) -> Option<FileState> {
        find_file_in(&self.layers, path)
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
    pub fn iterate_directory(
        &self,
        directory: &[u8],
    ) -> impl Iterator<Item = (&[u8], FileState)> + use<'_> {
        iterate_directory_in(&self.layers, directory)
    }
}

/// As [`Tree::find_file`], in the chain `layers`.
fn find_file_in(layers: &[Layer], path: &[u8]) -> Option<FileState> {
    let (full_layer, deltas) = layers.split_last()?;
    let keys = PathKeys::new(path);
    for layer in deltas.iter().filter(|layer| layer.may_touch(&keys)) {
        if let Some(entry) = layer.look_up_entry(path, &keys) {
            return entry.file;
        }
        let index = layer.find_lower_bound(path);
        match layer.get_entry(index) {
            Some(entry) if entry.path.starts_with(path) && sets_descendant(layer, path) => {
                return None;
            }
            _ if sets_ancestor(layer, path, index) => return None,
            _ => {}
        }
    }
    full_layer.look_up_entry(path, &keys)?.file
}

/// As [`Tree::iterate_directory`], in the chain `layers`.
fn iterate_directory_in<'a>(
    layers: &'a [Layer],
    directory: &[u8],
) -> impl Iterator<Item = (&'a [u8], FileState)> + use<'a> {
    let prefix = [directory, b"/"].concat();
    let keys = PathKeys::new(directory);
    let has_entries = layers.iter().any(|layer| {
        (layer.header().baseline.is_none() || layer.may_touch(&keys))
            && iterate_below(layer, &prefix).next().is_some()
    });
    Overlay::new(if has_entries { layers } else { &[] }, &prefix)
        .take_while(move |entry| entry.path.starts_with(&prefix))
        .filter_map(|entry| Some((entry.path, entry.file?)))
}

/// Returns whether the entries of `layer` can change the file or the directory at `path`.
pub(crate) fn touches_path(layer: &Manifest, path: &[u8]) -> bool {
    layer.find_entry(path).is_some()
        || iterate_below(layer, &[path, b"/"].concat())
            .next()
            .is_some()
        || sets_ancestor(layer, path, layer.find_lower_bound(path))
}

/// Returns whether `layer` sets a directory of `path` as a file. `index` is the lower bound of `path` in `layer`.
fn sets_ancestor(layer: &Manifest, path: &[u8], index: usize) -> bool {
    // Every entry between an ancestor and `path` starts with the ancestor, so the preceding entry rules most out.
    index
        .checked_sub(1)
        .and_then(|index| layer.get_entry(index))
        .is_some_and(|previous| {
            let shared_length = previous
                .path
                .iter()
                .zip(path)
                .take_while(|(left, right)| left == right)
                .count();
            iterate_ancestors(&path[..=shared_length]).any(|ancestor| sets_path(layer, ancestor))
        })
}

fn sets_path(layer: &Manifest, path: &[u8]) -> bool {
    layer
        .find_entry(path)
        .is_some_and(|entry| entry.file.is_some())
}

fn sets_descendant(layer: &Manifest, path: &[u8]) -> bool {
    iterate_below(layer, &[path, b"/"].concat()).any(|entry| entry.file.is_some())
}

fn iterate_below<'a>(layer: &'a Manifest, prefix: &[u8]) -> impl Iterator<Item = Entry<'a>> {
    layer
        .iterate_entries_from(layer.find_lower_bound(prefix))
        .take_while(|entry| entry.path.starts_with(prefix))
}
