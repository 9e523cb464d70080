//! Export into a git repository.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::Path;

use bstr::ByteSlice;
use weir_format::Id;
use weir_os::files::allow_absence;

use super::update_refs::GitRefs;
use super::{CommitExporter, ExportPlan, ExportReport, ExportedRef, refs};
use crate::id_map::{ExportedCommit, IdMap};
use crate::lfs::LfsStore;
use crate::process::{GitRepository, join_lines};
use crate::sync::sync_paths;
use crate::{Bridge, ObjectFormat, Result};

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
    sync_paths([path])?;
    Ok(true)
}

/// Removes each `.keep` file in `pack_directory` that a killed `git fast-import` left without a complete pack. The
/// next one writes the same pack, and would fail on that file.
fn remove_orphaned_keep_files(pack_directory: &Path) -> Result<()> {
    for entry in allow_absence(fs::read_dir(pack_directory))?
        .into_iter()
        .flatten()
    {
        let path = entry?.path();
        if path.extension() == Some("keep".as_ref())
            && !path.with_extension("idx").try_exists()?
            && fs::read(&path).is_ok_and(|reason| b"fast-import".starts_with(&reason))
        {
            allow_absence(fs::remove_file(path))?;
        }
    }
    Ok(())
}

impl Bridge<'_> {
    /// Exports as [`Bridge::export_stream`] does, into the git repository at `path`. An absent or empty directory
    /// becomes a bare repository. Only the commits that it lacks are written. The export fails if a git branch has a
    /// commit that this leaf lacks.
    pub fn export_repository(
        &self,
        branches: &[String],
        path: &Path,
        object_format: Option<ObjectFormat>,
    ) -> Result<ExportReport> {
        let mut warnings = Vec::new();
        let (branch_heads, tags) = self.select_heads_and_tags(branches, &mut warnings)?;
        let repository = GitRepository(path);
        self.create_absent_repository(path, &branch_heads, &[], object_format)?;
        let id_map = IdMap::open(&repository.find_git_directory()?)?;
        let git_refs = GitRefs::read(&repository, &id_map)?;
        let mut refs =
            refs::choose_refs(self, &branch_heads, git_refs.list_names(), &mut warnings)?;
        let exporter = CommitExporter {
            bridge: self,
            repository: &repository,
            lfs_store: &LfsStore::open(&repository)?,
            id_map: &id_map,
        };
        let plan = plan_export(
            &exporter,
            &git_refs,
            &[refs.clone(), tags.list_refs()].concat(),
        )?;
        if !plan.new_commits.is_empty() {
            remove_orphaned_keep_files(&id_map.get_git_directory().join("objects/pack"))?;
        }
        let git_ids = exporter.write_commits(&plan, &mut warnings)?;
        git_refs.update(self, &mut refs, &git_ids, &mut warnings)?;
        refs.extend(tags.create_refs(
            &repository,
            &git_refs.list_names(),
            &git_ids,
            &mut warnings,
        )?);
        Ok(ExportReport {
            commit_count: plan.new_commits.len(),
            refs,
            warnings,
        })
    }

    /// Makes `path` a bare repository with `settings` if it is absent or empty. An existing one must have
    /// `object_format`, if that is given.
    pub(crate) fn create_absent_repository(
        &self,
        path: &Path,
        branch_heads: &refs::BranchHeads,
        settings: &[[&str; 2]],
        object_format: Option<ObjectFormat>,
    ) -> Result<()> {
        fs::create_dir_all(path)?;
        if !claim_new_directory(path)? {
            return object_format.map_or(Ok(()), |format| {
                format.check_repository(&GitRepository(path))
            });
        }
        let refs = refs::choose_refs(self, branch_heads, BTreeSet::new(), &mut Vec::new())?;
        let names = refs
            .iter()
            .filter_map(|exported| exported.ref_name.strip_prefix("refs/heads/"));
        let default_branch = names
            .min_by_key(|name| (*name != "main", *name != "master"))
            .unwrap_or("main");
        let branch_option = format!("--initial-branch={default_branch}");
        let object_format = object_format.map_or_else(|| self.choose_object_format(), Ok)?;
        let arguments = [
            "init",
            "--quiet",
            "--bare",
            &branch_option,
            "--object-format",
            object_format.into(),
        ];
        let repository = GitRepository(path);
        repository.run(&arguments, b"")?;
        for [name, value] in settings {
            repository.run(&["config", name, value], b"")?;
        }
        sync_paths(["HEAD", "config", "objects", "refs", "."].map(|name| path.join(name)))?;
        fs::remove_file(path.join(INCOMPLETE_MARKER))?;
        Ok(sync_paths([path])?)
    }
}

/// A commit counts as present only if a ref reaches it, since git may have pruned the objects of any other.
fn plan_export(
    exporter: &CommitExporter<'_>,
    git_refs: &GitRefs<'_>,
    refs: &[ExportedRef],
) -> Result<ExportPlan> {
    let history = exporter.bridge.history;
    let find_commit = |id: Id| -> Result<Option<ExportedCommit>> {
        if let Some(commit) = exporter.id_map.find_commit(id)? {
            return Ok(Some(commit));
        }
        Ok(history
            .read_manifest(id)?
            .header()
            .get_git_id()
            .map(|git_id| ExportedCommit {
                git_id: git_id.to_owned(),
                lacks_submodules: false,
                is_legacy: false,
            }))
    };
    let tips = refs.iter().map(|exported| exported.id);
    // Usually every commit with a git id is present, which git can confirm without listing its history.
    let plan = ExportPlan::build(history, tips.clone(), find_commit)?;
    let ref_targets = git_refs.list_targets();
    let git_ids = plan.existing_commits.values().map(|commit| &commit.git_id);
    if are_reachable(
        exporter.repository,
        &join_lines(git_ids.filter(|git_id| !ref_targets.contains(git_id))),
    )? {
        return Ok(plan);
    }
    let listing = exporter.repository.run(&["rev-list", "--all"], b"")?;
    let reachable_ids: HashSet<&[u8]> = listing.lines().collect();
    ExportPlan::build(history, tips, |id| {
        Ok(find_commit(id)?.filter(|commit| reachable_ids.contains(commit.git_id.as_bytes())))
    })
}

fn are_reachable(repository: &GitRepository<'_>, id_lines: &[u8]) -> Result<bool> {
    if id_lines.is_empty() {
        return Ok(true);
    }
    let types = repository.run(&["cat-file", "--batch-check=%(objecttype)"], id_lines)?;
    if types.lines().any(|line| line != b"commit") {
        return Ok(false);
    }
    let arguments = ["rev-list", "--max-count=1", "--stdin", "--not", "--all"];
    Ok(repository.run(&arguments, id_lines)?.is_empty())
}
