//! The k-way merge of the entries of consecutive links of a baseline chain.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use weir_format::FileState;

use super::{Layer, PathKeys, sets_descendant, sets_path};

/// The combined effect of some layers on one path.
#[derive(Clone, Copy)]
pub(crate) struct OverlayEntry<'a> {
    pub path: &'a [u8],
    /// The file after all the layers, or `None` if they delete or replace it.
    pub file: Option<FileState>,
    /// Whether any layer sets the path, and so removes older files above and below it.
    pub was_set: bool,
}

/// Yields each path that has an entry in some layer once, in byte order.
pub(crate) struct Overlay<'a> {
    /// Newest first.
    layers: &'a [Layer],
    cursors: BinaryHeap<Reverse<Cursor<'a>>>,
    /// The set paths that are byte prefixes of the current path: each one's length, and the newest layer that
    /// sets it.
    set_prefixes: Vec<(usize, usize)>,
    previous_path: Vec<u8>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cursor<'a> {
    path: &'a [u8],
    layer_index: usize,
    entry_index: usize,
    file: Option<FileState>,
}

impl<'a> Cursor<'a> {
    fn open(layers: &'a [Layer], layer_index: usize, entry_index: usize) -> Option<Reverse<Self>> {
        let entry = layers[layer_index].get_entry(entry_index)?;
        Some(Reverse(Self {
            path: entry.path,
            layer_index,
            entry_index,
            file: entry.file,
        }))
    }
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(layers: &'a [Layer], start_path: &[u8]) -> Self {
        let cursors = (0..layers.len())
            .filter_map(|index| {
                Cursor::open(layers, index, layers[index].find_lower_bound(start_path))
            })
            .collect();
        // A file before `start_path` can replace a directory after it only if the next byte is at most `/`.
        let set_prefixes = (1..start_path.len())
            .filter(|&length| start_path[length] <= b'/')
            .filter_map(|length| {
                let path = &start_path[..length];
                let keys = PathKeys::new(path);
                let is_set = |layer: &Layer| layer.may_have_entry(&keys) && sets_path(layer, path);
                Some((length, layers.iter().position(is_set)?))
            })
            .collect();
        Self {
            layers,
            cursors,
            set_prefixes,
            previous_path: start_path.to_vec(),
        }
    }

    /// Returns whether a layer newer than `layer_index` sets a file above or below `path`.
    fn is_replaced(&self, path: &[u8], layer_index: usize) -> bool {
        let may_precede_descendants = |Reverse(cursor): &Reverse<Cursor<'_>>| {
            cursor
                .path
                .strip_prefix(path)
                .is_some_and(|rest| rest[0] <= b'/')
        };
        let mut newer_cursors = self
            .cursors
            .iter()
            .filter(|cursor| cursor.0.layer_index < layer_index);
        self.set_prefixes
            .iter()
            .any(|&(length, index)| index < layer_index && path[length] == b'/')
            || self.cursors.peek().is_some_and(may_precede_descendants)
                && newer_cursors.any(|cursor| {
                    may_precede_descendants(cursor)
                        && sets_descendant(&self.layers[cursor.0.layer_index], path)
                })
    }
}

impl<'a> Iterator for Overlay<'a> {
    type Item = OverlayEntry<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        let Cursor {
            path,
            layer_index,
            file,
            ..
        } = self.cursors.peek()?.0;
        let mut newest_setting_layer = None;
        while let Some(mut top) = self.cursors.peek_mut()
            && top.0.path == path
        {
            newest_setting_layer = newest_setting_layer.or(top.0.file.map(|_| top.0.layer_index));
            match Cursor::open(self.layers, top.0.layer_index, top.0.entry_index + 1) {
                Some(cursor) => *top = cursor,
                None => {
                    PeekMut::pop(top);
                }
            }
        }
        let previous_path = &self.previous_path;
        while self
            .set_prefixes
            .pop_if(|&mut (length, _)| !path.starts_with(&previous_path[..length]))
            .is_some()
        {}
        let file = file.filter(|_| !self.is_replaced(path, layer_index));
        if let Some(setting_layer) = newest_setting_layer {
            self.set_prefixes.push((path.len(), setting_layer));
            path.clone_into(&mut self.previous_path);
        }
        Some(OverlayEntry {
            path,
            file,
            was_set: newest_setting_layer.is_some(),
        })
    }
}
