//! The files that tasks change, and their merge, computed without the product's.

use weir_format::{Artifact, Id, Kind, Reference};

use crate::model::{Model, Tree};

/// Each task adds one file to this directory, and nothing changes or deletes it.
pub(crate) const TASK_DIRECTORY: &str = "tasks/";
/// A text file of slots. Edits of two slots merge, and different edits of one slot conflict.
pub(crate) const SHARED_PATH: &str = "shared.txt";
pub(crate) const SLOT_COUNT: usize = 6;
/// The first byte of each of these files. Other commits never reuse such content, so it is never renamed.
pub(crate) const CONTENT_MARKER: u8 = b'#';

/// The value of each slot.
pub(crate) type Slots = [u64; SLOT_COUNT];

/// The three-way merge of the shared file.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SharedMerge {
    /// The merged slots, or `None` if neither side has the file.
    Clean(Option<Slots>),
    Conflict,
}

pub(crate) fn add_text(model: &mut Model, text: String) -> Reference {
    let content = text.into_bytes();
    assert_eq!(content[0], CONTENT_MARKER);
    model.add_artifact(Artifact::parse(Kind::Blob, content.into()).expect("a small blob is valid"))
}

pub(crate) fn format_slots(slots: &Slots) -> String {
    let format_slot =
        |(index, value)| format!("# begin {index}\nslot {index} = {value}\n# end {index}\n");
    slots.iter().enumerate().map(format_slot).collect()
}

/// Returns the bytes of the shared file of `tree`.
pub(crate) fn get_shared_content<'a>(model: &'a Model, tree: &Tree) -> Option<&'a [u8]> {
    Some(model.get_artifact(*tree.get(SHARED_PATH)?).content())
}

/// Parses the shared file of the manifest `id`. The P6 checker has compared any that a leader made.
pub(crate) fn read_slots(model: &Model, id: Id) -> Option<Slots> {
    let text = String::from_utf8_lossy(get_shared_content(model, model.get_tree(id))?);
    let values: Vec<u64> = text
        .lines()
        .filter_map(|line| line.split_once(" = ")?.1.parse().ok())
        .collect();
    Some(
        values
            .try_into()
            .expect("the shared file has every slot once"),
    )
}

pub(crate) fn merge_shared_file(model: &Model, base: Id, tip: Id, source: Id) -> SharedMerge {
    match [base, tip, source].map(|id| read_slots(model, id)) {
        [Some(base), Some(mut merged), Some(source)] => {
            for index in 0..SLOT_COUNT {
                let Some(value) = merge_value(base[index], merged[index], source[index]) else {
                    return SharedMerge::Conflict;
                };
                merged[index] = value;
            }
            SharedMerge::Clean(Some(merged))
        }
        [base, tip, source] => {
            merge_value(base, tip, source).map_or(SharedMerge::Conflict, SharedMerge::Clean)
        }
    }
}

/// Returns the side that changed, or `None` if both did and they differ.
pub(crate) fn merge_value<T: PartialEq>(base: T, ours: T, theirs: T) -> Option<T> {
    if theirs == base || theirs == ours {
        Some(ours)
    } else if ours == base {
        Some(theirs)
    } else {
        None
    }
}
