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

/// In the git directory. Each line is `MANIFEST_ID GIT_ID`.
const FILE_NAME: &str = "weir-commits";

/// Returns the recorded git ids. git may have pruned some of those commits since.
pub(crate) fn read_id_map(repository: &GitRepository<'_>) -> Result<HashMap<Id, String>> {
    let content = match fs::read(find_file(repository)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let entries = content
        .lines()
        .filter_map(|line| line.to_str().ok()?.split_once(' '));
    Ok(entries
        .filter_map(|(id, git_id)| Some((id.parse().ok()?, git_id.to_owned())))
        .collect())
}

/// Records `entries`, each a manifest id and its git id.
pub(crate) fn append_to_id_map<'a>(
    repository: &GitRepository<'_>,
    entries: impl Iterator<Item = (Id, &'a str)>,
) -> Result<()> {
    let lines: String = entries
        .map(|(id, git_id)| format!("{id} {git_id}\n"))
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
