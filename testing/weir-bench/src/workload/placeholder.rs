//! Cheap artifacts for benchmarks in which only the references matter.

use weir_format::{
    Entry, FileState, FormatError, Id, Kind, Manifest, ManifestHeader, Mode, Reference,
};

/// Returns the content of the blob that [`make_placeholder_blob`] names.
pub(crate) fn make_placeholder_content(seed: u64, number: usize) -> Vec<u8> {
    [seed.to_le_bytes(), (number as u64).to_le_bytes()].concat()
}

/// Returns a reference to a blob that is unique to `seed` and `number`.
pub(crate) fn make_placeholder_blob(seed: u64, number: usize) -> Reference {
    Reference::blob(Id::compute(
        Kind::Blob,
        &make_placeholder_content(seed, number),
    ))
}

/// Builds a manifest of `files`, unique to `number`, with `parent` as its parent and baseline.
pub(crate) fn make_placeholder_manifest(
    number: usize,
    parent: Option<Id>,
    files: &[Reference],
) -> Result<Manifest, FormatError> {
    let header = ManifestHeader {
        parents: parent.into_iter().collect(),
        baseline: parent,
        branch: "main".to_owned(),
        message: format!("Change {number}"),
        ..Default::default()
    };
    let paths: Vec<_> = (0..files.len())
        .map(|index| format!("src/module_{:04}/file_{index:06}.rs", index / 50))
        .collect();
    let entries = paths.iter().zip(files).map(|(path, &content)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    });
    Manifest::build(&header, entries)
}
