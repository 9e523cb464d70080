//! Export into a git repository. `git fast-import` writes the trees; each commit that it cannot write exactly is
//! then written as an object, so signed commits and their descendants keep their ids.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, Write};
use std::path::Path;

use bstr::ByteSlice;
use weir_format::Id;

use super::writer::{StreamWriter, WrittenCommit};
use super::{ExportReport, refs};
use crate::commit::{CommitText, ID_EXTENSION, get_tree_id, list_git_parents};
use crate::process::GitRepository;
use crate::trees::{TREES_EXTENSION, restore_tree};
use crate::{Bridge, GitError, Result, Warning, WarningKind};

impl Bridge<'_> {
    /// Exports as [`Bridge::export_stream`] does, into the git repository at `path`. An absent or empty directory
    /// becomes a bare repository. A git branch moves only forward; if one cannot, the export fails.
    pub fn export_repository(&self, branches: &[String], path: &Path) -> Result<ExportReport> {
        let (refs, mut warnings) = refs::choose_refs(self, branches)?;
        let repository = GitRepository(path);
        fs::create_dir_all(path)?;
        if fs::read_dir(path)?.next().is_none() {
            let names = refs.iter().filter_map(|exported| exported.ref_name.strip_prefix("refs/heads/"));
            let default_branch =
                names.min_by_key(|name| (*name != "main", *name != "master")).unwrap_or("main");
            repository
                .run(&["init", "--quiet", "--bare", &format!("--initial-branch={default_branch}")], b"")?;
        }
        let scratch_directory = tempfile::tempdir()?;
        let marks_path = scratch_directory.path().join("marks");
        let arguments = ["fast-import", "--quiet", &format!("--export-marks={}", marks_path.display())];
        let commits = repository.interact(&arguments, |mut input, _output| {
            StreamWriter::new(self, &mut input).write_stream(&refs, false)
        })?;

        let marks = fs::read_to_string(&marks_path)?;
        let git_ids =
            self.write_exact_commits(&repository, &commits, &marks, scratch_directory.path(), &mut warnings)?;
        let resets = refs
            .iter()
            .map(|exported| format!("reset {}\nfrom {}\n\n", exported.ref_name, git_ids[&exported.id]));
        repository.run(&["fast-import", "--quiet"], resets.collect::<String>().as_bytes())?;
        Ok(ExportReport { commit_count: commits.len(), refs, warnings })
    }

    /// Returns the git id of each of `commits`. `marks` has the ids that fast-import gave them.
    fn write_exact_commits(
        &self,
        repository: &GitRepository<'_>,
        commits: &[WrittenCommit],
        marks: &str,
        scratch_directory: &Path,
        warnings: &mut Vec<Warning>,
    ) -> Result<HashMap<Id, String>> {
        let ids_by_mark: HashMap<usize, &str> =
            (marks.lines().filter_map(|line| line.strip_prefix(':')?.split_once(' ')))
                .filter_map(|(mark, git_id)| Some((mark.parse().ok()?, git_id)))
                .collect();
        let id_lines =
            commits.iter().map(|commit| format!("{}\n", ids_by_mark.get(&commit.mark).unwrap_or(&"")));
        let object_path = scratch_directory.join("commit");
        let mut git_ids: HashMap<Id, String> = HashMap::new();
        let mut remaining_commits = commits.iter();
        let arguments = ["hash-object", "-w", "-t", "commit", "--literally", "--no-filters", "--stdin-paths"];
        repository.interact(&arguments, |mut input, mut output| {
            repository.read_objects(
                id_lines.collect::<String>().as_bytes(),
                |imported_id, imported_object| {
                    let Some(commit) = remaining_commits.next() else { return Ok(()) };
                    let manifest = self.history.read_manifest(commit.id)?;
                    let mut tree_id = get_tree_id(&imported_object);
                    if let Some(trees) = manifest.header().extensions.get(TREES_EXTENSION) {
                        tree_id = restore_tree(repository, trees, &tree_id)?.unwrap_or(tree_id);
                    }
                    let mut object = format!("tree {tree_id}\n").into_bytes();
                    for parent in list_git_parents(self.history, manifest.header())? {
                        writeln!(object, "parent {}", git_ids[&parent])?;
                    }
                    let CommitText { headers, message } = CommitText::from_header(manifest.header());
                    object.extend([&headers, &b"\n"[..], &message].concat());
                    let mut git_id = imported_id.to_owned();
                    if object != imported_object {
                        fs::write(&object_path, &object)?;
                        writeln!(input, "{}", object_path.display())?;
                        input.flush()?;
                        git_id.clear();
                        if output.read_line(&mut git_id)? == 0 {
                            return Err(GitError::from(std::io::Error::from(
                                std::io::ErrorKind::UnexpectedEof,
                            )));
                        }
                        git_id.pop();
                    }
                    let original_id = manifest.header().extensions.get(ID_EXTENSION);
                    if let Some(original_id) =
                        original_id.filter(|original_id| **original_id != git_id.as_bytes())
                    {
                        warnings.push(Warning::new(
                            WarningKind::Commit,
                            original_id.as_bstr(),
                            format!("exported as {git_id}"),
                        ));
                    }
                    git_ids.insert(commit.id, git_id);
                    Ok(())
                },
            )
        })?;
        Ok(git_ids)
    }
}
