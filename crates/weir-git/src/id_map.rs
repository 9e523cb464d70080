//! The git id of each manifest that was exported to a repository, kept in that repository.
//!
//! It is a cache, which spares later exports and imports the conversion of those commits. A manifest always exports
//! to the same commit, so an entry never becomes wrong, and a lost or torn one costs only time.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use bstr::ByteSlice;
use weir_format::Id;

use crate::Result;
use crate::process::GitRepository;

/// In the git directory. Each line is `MANIFEST_ID GIT_ID`, and then [`NO_SUBMODULES_SUFFIX`] if that applies.
const FILE_NAME: &str = "weir-commits";
const NO_SUBMODULES_SUFFIX: &str = " -";

/// What a manifest was exported as.
pub(crate) struct ExportedCommit {
    pub git_id: String,
    /// If true, the export of a child need not search the history for inherited submodules.
    pub lacks_submodules: bool,
}

/// Returns the recorded git ids. git may have pruned some of those commits since.
pub(crate) fn read_id_map(repository: &GitRepository<'_>) -> Result<HashMap<Id, ExportedCommit>> {
    let content = match fs::read(find_file(repository)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let entries = content
        .lines()
        .filter_map(|line| line.to_str().ok()?.split_once(' '));
    Ok(entries
        .filter_map(|(id, fields)| {
            let git_id = fields.trim_end_matches(NO_SUBMODULES_SUFFIX).to_owned();
            let lacks_submodules = git_id.len() < fields.len();
            Some((
                id.parse().ok()?,
                ExportedCommit {
                    git_id,
                    lacks_submodules,
                },
            ))
        })
        .collect())
}

/// Records `entries`, each a manifest id and its git id.
pub(crate) fn append_to_id_map(
    repository: &GitRepository<'_>,
    entries: impl Iterator<Item = (Id, ExportedCommit)>,
) -> Result<()> {
    let lines: String = entries
        .map(|(id, commit)| {
            let suffix = if commit.lacks_submodules {
                NO_SUBMODULES_SUFFIX
            } else {
                ""
            };
            format!("{id} {}{suffix}\n", commit.git_id)
        })
        .collect();
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(find_file(repository)?)?;
    Ok(file.write_all(lines.as_bytes())?)
}

fn find_file(repository: &GitRepository<'_>) -> Result<PathBuf> {
    Ok(repository.find_git_directory()?.join(FILE_NAME))
}
