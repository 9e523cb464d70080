//! Export into a git repository. `git fast-import` writes the trees; each commit that it cannot write exactly is
//! then written as an object, so signed commits and their descendants keep their ids.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::io::{BufRead, Write};
use std::path::Path;

use bstr::ByteSlice;
use weir_format::Id;

use super::plan::ExportPlan;
use super::update_refs::GitRefs;
use super::writer::{StreamWriter, WrittenCommit};
use super::{ExportReport, ExportedRef, refs};
use crate::commit::{CommitText, ID_EXTENSION, get_tree_id, is_git_id, list_git_parents};
use crate::id_map::{ExportedCommit, append_to_id_map, read_id_map};
use crate::lfs::LfsStore;
use crate::process::GitRepository;
use crate::trees::{TREES_EXTENSION, restore_tree};
use crate::{Bridge, GitError, Result, Warning, WarningKind};

const SHA256_ID_LENGTH: usize = 64;
/// Exists in a new repository until `git init` has succeeded.
const INCOMPLETE_MARKER: &str = "weir-incomplete";

/// Returns whether the directory `path` is empty, or holds only what a failed `git init` left. It then holds the marker.
fn claim_new_directory(path: &Path) -> Result<bool> {
    let marker_path = path.join(INCOMPLETE_MARKER);
    let was_claimed = marker_path.try_exists()?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if !was_claimed {
            return Ok(false);
        }
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if entry.path() != marker_path {
            fs::remove_file(entry.path())?;
        }
    }
    fs::write(marker_path, "")?;
    Ok(true)
}

impl Bridge<'_> {
    /// Exports as [`Bridge::export_stream`] does, into the git repository at `path`. An absent or empty directory
    /// becomes a bare repository. Only the commits that it lacks are written. The export fails if a git branch has a
    /// commit that this leaf lacks.
    pub fn export_repository(&self, branches: &[String], path: &Path) -> Result<ExportReport> {
        let branch_heads = refs::list_branch_heads(self, branches)?;
        let repository = GitRepository(path);
        fs::create_dir_all(path)?;
        if claim_new_directory(path)? {
            self.create_repository(&repository, &branch_heads)?;
            fs::remove_file(path.join(INCOMPLETE_MARKER))?;
        }
        let git_refs = GitRefs::read(&repository)?;
        let (mut refs, mut warnings) =
            refs::choose_refs(self, &branch_heads, git_refs.list_names())?;
        let plan = self.plan_export(&repository, &refs)?;
        let lfs_store = LfsStore::open(&repository)?;
        let scratch_directory = tempfile::tempdir()?;
        let marks_path = scratch_directory.path().join("marks");
        let arguments = [
            "fast-import",
            "--quiet",
            &format!("--export-marks={}", marks_path.display()),
        ];
        let commits = repository.interact(&arguments, |mut input, _output| {
            StreamWriter::new(self, &plan, Some(&lfs_store), &mut input)
                .write_stream(&[], &mut warnings)
        })?;

        let marks = fs::read_to_string(&marks_path)?;
        let mut git_ids = plan.existing_git_ids;
        warnings.extend(self.write_exact_commits(
            &repository,
            &commits,
            &marks,
            scratch_directory.path(),
            &mut git_ids,
        )?);
        append_to_id_map(
            &repository,
            commits.iter().map(|commit| {
                (
                    commit.id,
                    ExportedCommit {
                        git_id: git_ids[&commit.id].clone(),
                        lacks_submodules: commit.lacks_submodules,
                    },
                )
            }),
        )?;
        git_refs.update(self, &mut refs, &git_ids, &mut warnings)?;
        Ok(ExportReport {
            commit_count: commits.len(),
            refs,
            warnings,
        })
    }

    /// Creates a bare repository, with the hash function of the one that the history was imported from.
    fn create_repository(
        &self,
        repository: &GitRepository<'_>,
        branch_heads: &refs::BranchHeads,
    ) -> Result<()> {
        let (refs, _) = refs::choose_refs(self, branch_heads, BTreeSet::new())?;
        let names = refs
            .iter()
            .filter_map(|exported| exported.ref_name.strip_prefix("refs/heads/"));
        let default_branch = names
            .min_by_key(|name| (*name != "main", *name != "master"))
            .unwrap_or("main");
        let branch_option = format!("--initial-branch={default_branch}");
        let mut arguments = vec!["init", "--quiet", "--bare", &branch_option];
        for (id, _) in ExportPlan::build(self.history, &refs, |_| None)?.new_commits {
            if let Some(git_id) = self
                .history
                .read_manifest(id)?
                .header()
                .extensions
                .get(ID_EXTENSION)
            {
                arguments.push(if git_id.len() == SHA256_ID_LENGTH {
                    "--object-format=sha256"
                } else {
                    "--object-format=sha1"
                });
                break;
            }
        }
        repository.run(&arguments, b"")?;
        Ok(())
    }

    /// A commit counts as present only if a ref reaches it, since git may have pruned the objects of any other.
    fn plan_export(
        &self,
        repository: &GitRepository<'_>,
        refs: &[ExportedRef],
    ) -> Result<ExportPlan> {
        let exported_ids = read_id_map(repository)?;
        let build_plan = |is_present: &dyn Fn(&[u8]) -> bool| -> Result<ExportPlan> {
            let mut plan = ExportPlan::build(self.history, refs, |manifest| {
                let exported_id = exported_ids
                    .get(&manifest.id())
                    .map(|commit| commit.git_id.as_bytes());
                let original_id = manifest
                    .header()
                    .extensions
                    .get(ID_EXTENSION)
                    .map(Vec::as_slice);
                let git_id = exported_id
                    .into_iter()
                    .chain(original_id)
                    .find(|git_id| is_present(git_id))?;
                Some(git_id.to_str_lossy().into())
            })?;
            let lacks_submodules = |id: &&Id| {
                exported_ids
                    .get(id)
                    .is_some_and(|commit| commit.lacks_submodules)
            };
            plan.ids_without_submodules = plan
                .existing_git_ids
                .keys()
                .filter(lacks_submodules)
                .copied()
                .collect();
            Ok(plan)
        };
        // Usually every commit with a git id is present, which git can confirm without listing its history.
        let plan = build_plan(&is_git_id)?;
        if are_reachable(repository, plan.existing_git_ids.values())? {
            return Ok(plan);
        }
        let listing = repository.run(&["rev-list", "--all"], b"")?;
        let reachable_ids: HashSet<&[u8]> = ByteSlice::lines(&listing[..]).collect();
        build_plan(&|git_id| reachable_ids.contains(git_id))
    }

    /// Adds the git id of each of `commits` to `git_ids`, and returns a warning for each that is not its original
    /// one. `marks` has the ids that fast-import gave them.
    fn write_exact_commits(
        &self,
        repository: &GitRepository<'_>,
        commits: &[WrittenCommit],
        marks: &str,
        scratch_directory: &Path,
        git_ids: &mut HashMap<Id, String>,
    ) -> Result<Vec<Warning>> {
        let ids_by_mark: HashMap<usize, &str> = (marks
            .lines()
            .filter_map(|line| line.strip_prefix(':')?.split_once(' ')))
        .filter_map(|(mark, git_id)| Some((mark.parse().ok()?, git_id)))
        .collect();
        let id_lines = commits
            .iter()
            .map(|commit| format!("{}\n", ids_by_mark.get(&commit.mark).unwrap_or(&"")));
        let object_path = scratch_directory.join("commit");
        let mut warnings = Vec::new();
        let mut remaining_commits = commits.iter();
        let arguments = [
            "hash-object",
            "-w",
            "-t",
            "commit",
            "--literally",
            "--no-filters",
            "--stdin-paths",
        ];
        repository.interact(&arguments, |mut input, mut output| {
            repository.read_objects(
                id_lines.collect::<String>().as_bytes(),
                |imported_id, imported_object| {
                    let Some(commit) = remaining_commits.next() else {
                        return Ok(());
                    };
                    let manifest = self.history.read_manifest(commit.id)?;
                    let mut tree_id = get_tree_id(&imported_object);
                    if let Some(trees) = manifest.header().extensions.get(TREES_EXTENSION) {
                        tree_id = restore_tree(repository, trees, &tree_id)?.unwrap_or(tree_id);
                    }
                    let mut object = format!("tree {tree_id}\n").into_bytes();
                    for parent in list_git_parents(self.history, manifest.header())? {
                        writeln!(object, "parent {}", git_ids[&parent])?;
                    }
                    let CommitText { headers, message } =
                        CommitText::from_header(manifest.header());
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
        Ok(warnings)
    }
}

fn are_reachable<'a>(
    repository: &GitRepository<'_>,
    git_ids: impl Iterator<Item = &'a String>,
) -> Result<bool> {
    let lines: String = git_ids.map(|git_id| format!("{git_id}\n")).collect();
    let types = repository.run(
        &["cat-file", "--batch-check=%(objecttype)"],
        lines.as_bytes(),
    )?;
    if ByteSlice::lines(&types[..]).any(|line| line != b"commit") {
        return Ok(false);
    }
    let arguments = ["rev-list", "--max-count=1", "--stdin", "--not", "--all"];
    Ok(repository.run(&arguments, lines.as_bytes())?.is_empty())
}
