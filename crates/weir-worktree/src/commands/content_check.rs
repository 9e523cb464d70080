//! Refuses content that must not be published: credentials, and damage. It runs before any blob is stored, since
//! blobs are replicated whether or not a manifest follows.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::sync::OnceLock;

use weir_format::{FileState, Id};
use weir_history::{CredentialScanner, History, find_credential};

use super::lost_pages::list_copies_of_marked_files;
use crate::disk::{DirectoryCursor, FileStat, Timestamp, hash_path, open_file};
use crate::error::IoContext;
use crate::flush::UnsyncedFiles;
use crate::index::Index;
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scope};
use crate::update::{ZeroCheck, has_zeroed_sector};
use crate::{Error, Result};

const FILES_PER_THREAD: usize = 16;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Why a file cannot be committed.
enum Problem {
    Credential(&'static str),
    Damage,
}

pub(crate) struct ContentChecker<'a> {
    history: &'a History,
    index: &'a Index,
    /// The parents of the pending merge.
    merge_parents: &'a [Id],
    allowed: &'a Scope,
    candidates: &'a [Candidate],
    unsynced_files: &'a UnsyncedFiles,
    /// The candidates whose tracked version may not have reached the disk.
    unsynced_paths: OnceLock<BTreeSet<&'a [u8]>>,
}

impl<'a> ContentChecker<'a> {
    pub(crate) fn new(
        tree: &'a OpenTree,
        history: &'a History,
        candidates: &'a [Candidate],
        allowed: &'a Scope,
    ) -> Self {
        Self {
            history,
            index: tree.cache.index(),
            merge_parents: tree
                .state()
                .merge
                .as_ref()
                .map_or(&[], |merge| &merge.parents),
            allowed,
            candidates,
            unsynced_files: &tree.unsynced_files,
            unsynced_paths: OnceLock::new(),
        }
    }

    /// Fails with every candidate that has a problem. Otherwise returns the metadata that each had when it was read.
    pub(crate) fn check_candidates(
        &self,
        tree: &OpenTree,
        candidates: &[Candidate],
    ) -> Result<Vec<Option<FileStat>>> {
        let results =
            tree.disk
                .map_with_cursors(
                    candidates,
                    FILES_PER_THREAD,
                    |cursor, candidate| match candidate.stat {
                        Some(_)
                            if !self.is_published(&candidate.path, candidate.stored_file)? =>
                        {
                            self.examine_file(cursor, &candidate.path)
                        }
                        _ => Ok((None, None)),
                    },
                )?;
        let (stats, problems): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        refuse_problems(
            candidates
                .iter()
                .map(|candidate| &*candidate.path)
                .zip(problems),
        )?;
        Ok(stats)
    }

    /// Whether the store has the content of `stored_file`, which has no pages to lose, and `path` has no new credential.
    pub(super) fn is_published(&self, path: &[u8], stored_file: Option<FileState>) -> Result<bool> {
        let Some(file) = stored_file else {
            return Ok(false);
        };
        Ok(self.history.repository().contains_artifact(file.content)?
            && !self.has_credential_in_new_path(path)?)
    }

    pub(crate) fn check_file(&self, cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<()> {
        let (_, problem) = self.examine_file(cursor, path)?;
        refuse_problems([(path, problem)].into_iter())
    }

    fn examine_file(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
    ) -> Result<(Option<FileStat>, Option<Problem>)> {
        if self.allowed.contains(path) {
            return Ok((None, None));
        }
        if self.has_credential_in_new_path(path)? {
            return Ok((None, Some(Problem::Credential("a credential in its name"))));
        }
        let Some(mut file) = open_file(cursor, path)? else {
            return Ok((None, None));
        };
        let mut scanner = CredentialScanner::default();
        let mut output = BufWriter::with_capacity(READ_BUFFER_BYTES, &mut scanner);
        io::copy(&mut file, &mut output)
            .and_then(|_| output.flush())
            .in_operation("read", path)?;
        drop(output);
        let problem = if scanner.has_zero_byte()
            && self.is_unsynced(path)
            && let Some(tracked) = self.index.get_file(path)
            && has_zeroed_sector(self.history, cursor, path, tracked, ZeroCheck::TextOnly)?
        {
            Some(Problem::Damage)
        } else {
            self.find_new_credential(cursor, path, scanner)?
                .map(Problem::Credential)
        };
        Ok((Some(file.stat), problem))
    }

    /// Returns whether `path` itself contains a credential, and no parent of the commit has that path.
    fn has_credential_in_new_path(&self, path: &[u8]) -> Result<bool> {
        if find_credential(&String::from_utf8_lossy(path)).is_none()
            || self.index.get_file(path).is_some()
        {
            return Ok(false);
        }
        for &parent in self.merge_parents {
            if self.history.load_tree(parent)?.find_file(path).is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The first call takes time for each unsynced file, and most commits need none.
    fn is_unsynced(&self, path: &[u8]) -> bool {
        let paths = self.candidates.iter().map(|candidate| &*candidate.path);
        self.unsynced_paths
            .get_or_init(|| self.unsynced_files.select_paths(paths))
            .contains(path)
    }

    /// Returns the description of a credential that `scanner` found, unless the repository already has it there.
    fn find_new_credential(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        path: &[u8],
        scanner: CredentialScanner,
    ) -> Result<Option<&'static str>> {
        let credentials = scanner.finish(path);
        if credentials.is_empty() {
            return Ok(None);
        }
        // A file that was only copied, moved or merged is already replicated.
        if let Some((file, _)) = hash_path(cursor, path, Timestamp::MIN)?
            && self.history.repository().contains_artifact(file.content)?
        {
            return Ok(None);
        }
        let mut previous_files: Vec<FileState> = self.index.get_file(path).into_iter().collect();
        for &parent in self.merge_parents {
            previous_files.extend(self.history.load_tree(parent)?.find_file(path));
        }
        Ok(self
            .history
            .select_new_credential(path, credentials, previous_files)?)
    }
}

fn refuse_problems<'a>(problems: impl Iterator<Item = (&'a [u8], Option<Problem>)>) -> Result<()> {
    let mut damaged_paths = Vec::new();
    let mut credentials = Vec::new();
    for (path, problem) in problems {
        match problem {
            Some(Problem::Damage) => damaged_paths.push(path.to_vec()),
            Some(Problem::Credential(description)) => {
                credentials.push((path.to_vec(), description))
            }
            None => {}
        }
    }
    if !credentials.is_empty() {
        Err(Error::Credentials(credentials))
    } else if !damaged_paths.is_empty() {
        Err(Error::PossiblyDamaged(damaged_paths))
    } else {
        Ok(())
    }
}

/// Returns the paths at which a recovery could not tell damage from an edit, and where that is still so. An
/// untracked file counts only among the sorted `candidates`, since no commit takes another.
pub(crate) fn list_ambiguous_paths(
    tree: &OpenTree,
    context: crate::TreeContext<'_>,
    candidates: &[Candidate],
) -> Result<Vec<Vec<u8>>> {
    let mut paths = Vec::new();
    let mut cursor = tree.disk.create_cursor();
    for (path, &ambiguous) in tree.journal.ambiguous_files() {
        let expected = tree.state().find_expected_file(path, tree.cache.index());
        if expected == Some(None)
            && tree.cache.index().get(path).is_none()
            && candidates
                .binary_search_by(|file| file.path.cmp(path))
                .is_err()
        {
            continue;
        }
        let found = hash_path(&mut cursor, path, Timestamp::MIN)?.map(|(file, _)| file);
        let is_ambiguous = match expected {
            // A lost edit can leave the file unchanged.
            _ if found.is_some() && found == ambiguous => true,
            Some(expected) if found == expected => false,
            _ if found.is_none() && context.is_hidden_by_git(path) => false,
            _ if found == ambiguous => true,
            Some(Some(file)) => has_zeroed_sector(
                context.history,
                &mut cursor,
                path,
                file,
                ZeroCheck::AnyContent,
            )?,
            _ => false,
        };
        if is_ambiguous {
            paths.push(path.clone());
        }
    }
    paths.extend(list_copies_of_marked_files(tree, candidates)?);
    paths.sort();
    paths.dedup();
    Ok(paths)
}
