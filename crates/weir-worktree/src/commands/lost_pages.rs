//! Marks the files that an event may have taken pages from, as possibly damaged (journal/design/lost-pages.md).

use std::collections::BTreeSet;

use weir_format::FileState;

use super::git_checks::list_forced_files;
use crate::disk::{Timestamp, hash_path};
use crate::open_tree::OpenTree;
use crate::scan::Candidate;
use crate::{Result, TreeContext};

const FILES_PER_THREAD: usize = 16;

/// Returns at least the changed and the new files that a commit would take.
pub(crate) fn list_changed_files(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
) -> Result<Vec<Candidate>> {
    let context = TreeContext {
        warnings: None,
        ..context
    };
    // Without the global excludes, the scan only finds more files.
    if let Err(error) = tree.load_global_excludes(context) {
        tracing::debug!(%error, "scanning without the global excludes");
    }
    let (scanner, detector) = tree.create_scanner();
    let mut candidates = detector.scan(scanner)?.candidates;
    candidates.extend(list_forced_files(tree, context, |_| true)?);
    candidates.retain(|candidate| candidate.stat.is_some());
    Ok(candidates)
}

/// Returns each of `paths` that holds a file, with its state. A file that may not be read cannot be committed either.
pub(crate) fn read_marks(
    tree: &OpenTree,
    paths: Vec<Vec<u8>>,
) -> Result<Vec<(Vec<u8>, Option<FileState>)>> {
    let files =
        tree.disk
            .map_with_cursors(&paths, FILES_PER_THREAD, |cursor, path| {
                match hash_path(cursor, path, Timestamp::MIN) {
                    Err(error) if error.is_permission_denied() => Ok(None),
                    result => Ok(result?.map(|(file, _)| file)),
                }
            })?;
    Ok(paths
        .into_iter()
        .zip(files)
        .filter(|(_, file)| file.is_some())
        .collect())
}

/// Returns the changed `candidates` that have the content of a marked file, which may have been renamed or copied.
pub(super) fn list_copies_of_marked_files(
    tree: &OpenTree,
    candidates: &[Candidate],
) -> Result<Vec<Vec<u8>>> {
    let marked_files = tree.journal.ambiguous_files().values().flatten();
    let contents = BTreeSet::from_iter(marked_files.map(|file| file.content));
    if contents.is_empty() {
        return Ok(Vec::new());
    }
    let mut files = read_marks(
        tree,
        candidates.iter().map(|file| file.path.clone()).collect(),
    )?;
    files.retain(|(path, file)| {
        file.is_some_and(|file| contents.contains(&file.content))
            && tree.state().find_expected_file(path, tree.cache.index()) != Some(*file)
    });
    Ok(files.into_iter().map(|(path, _)| path).collect())
}

/// Durably removes the marks of files, but not of absences, for which `is_confirmed` holds. It gets the path, and
/// whether the marked file is the one that weir itself left there.
pub(super) fn unmark_files(
    tree: &mut OpenTree,
    is_confirmed: impl Fn(&[u8], bool) -> bool,
) -> Result<()> {
    let marks = tree.journal.ambiguous_files().iter();
    let paths = Vec::from_iter(marks.filter_map(|(path, &file)| {
        let is_unchanged = tree.state().find_expected_file(path, tree.cache.index()) == Some(file);
        (file.is_some() && is_confirmed(path, is_unchanged)).then(|| path.clone())
    }));
    if paths.is_empty() {
        return Ok(());
    }
    tree.journal
        .remove_ambiguous_files(paths.iter().map(Vec::as_slice))
}
