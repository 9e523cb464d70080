//! Writing commits into a git repository. `git fast-import` writes the trees; each commit that it cannot write exactly
//! is then written as an object, so signed commits and their descendants keep their ids.

use std::collections::{BTreeSet, HashMap};
use std::fs;

use weir_format::Id;

use super::ExportedTags;
use super::plan::ExportPlan;
use super::writer::{Destination, StreamWriter, WrittenCommit};
use crate::commit::{encode_commit, get_tree_id};
use crate::id_map::{ExportedCommit, IdMap};
use crate::lfs::LfsStore;
use crate::process::{GitRepository, join_lines};
use crate::sync::sync_paths;
use crate::trees::{TREES_EXTENSION, restore_tree};
use crate::{Bridge, Result, Warning, WarningKind};

/// The commits of one `git fast-import`, whose memory grows with its objects. Each batch is recorded in the id map.
const BATCH_COMMIT_COUNT: usize = 20_000;

/// Adds commits to a repository, and moves none of its refs.
pub(crate) struct CommitExporter<'a> {
    pub bridge: &'a Bridge<'a>,
    pub repository: &'a GitRepository<'a>,
    pub lfs_store: &'a LfsStore,
    pub id_map: &'a IdMap,
}

impl CommitExporter<'_> {
    /// Writes the new commits of `plan`, and returns the git id of each manifest in it.
    pub(crate) fn write_commits(
        &self,
        plan: &ExportPlan,
        warnings: &mut Vec<Warning>,
    ) -> Result<HashMap<Id, String>> {
        let mut commits = plan.existing_commits.clone();
        for (index, new_commits) in plan.new_commits.chunks(BATCH_COMMIT_COUNT).enumerate() {
            let parents = new_commits.iter().flat_map(|(_, parents)| parents);
            let batch = ExportPlan {
                new_commits: new_commits.to_vec(),
                existing_commits: parents
                    .filter_map(|id| Some((*id, commits.get(id)?.clone())))
                    .collect(),
            };
            let earlier_count = (index * BATCH_COMMIT_COUNT) as u64;
            let report_progress = &|count| (self.bridge.report_progress)(earlier_count + count);
            let bridge = &Bridge {
                report_progress,
                ..*self.bridge
            };
            commits.extend(CommitExporter { bridge, ..*self }.write_batch(&batch, warnings)?);
        }
        Ok(commits
            .into_iter()
            .map(|(id, commit)| (id, commit.git_id))
            .collect())
    }

    fn write_batch(
        &self,
        plan: &ExportPlan,
        warnings: &mut Vec<Warning>,
    ) -> Result<Vec<(Id, ExportedCommit)>> {
        let existing_commits = plan.existing_commits.iter();
        let mut git_ids = existing_commits
            .map(|(&id, commit)| (id, commit.git_id.clone()))
            .collect();
        let scratch_directory = tempfile::tempdir()?;
        let marks_path = scratch_directory.path().join("marks");
        let arguments = [
            "fast-import",
            "--quiet",
            &format!("--export-marks={}", marks_path.display()),
        ];
        let commits =
            self.repository
                .interact(&arguments, |mut input, mut output| {
                    let destination = Destination {
                        repository: self.repository,
                        lfs_store: self.lfs_store,
                        replies: &mut output,
                    };
                    StreamWriter::new(self.bridge, plan, Some(destination), &mut input)
                        .write_stream(&[], &ExportedTags::default(), warnings)
                })?;
        let marks = fs::read_to_string(&marks_path)?;
        warnings.extend(self.write_exact_commits(plan, &commits, &marks, &mut git_ids)?);
        let entries: Vec<_> = commits
            .iter()
            .map(
                |&WrittenCommit {
                     id,
                     lacks_submodules,
                     ..
                 }| {
                    let git_id = git_ids[&id].clone();
                    (
                        id,
                        ExportedCommit {
                            git_id,
                            lacks_submodules,
                            is_legacy: false,
                        },
                    )
                },
            )
            .collect();
        self.sync_object_directories(&entries)?;
        self.id_map.insert_commits(&entries)?;
        Ok(entries)
    }

    /// Makes the names of the packs and loose objects of `entries` durable. A mirror trusts the id map alone.
    fn sync_object_directories(&self, entries: &[(Id, ExportedCommit)]) -> Result<()> {
        let mut names = BTreeSet::from(["pack".to_owned(), ".".to_owned()]);
        for (id, commit) in entries {
            names.insert(commit.git_id[..2].to_owned());
            let manifest = self.bridge.history.read_manifest(*id)?;
            if manifest.header().extensions.contains_key(TREES_EXTENSION) {
                names.extend((0..=u8::MAX).map(|byte| format!("{byte:02x}")));
            }
        }
        let directory = self.id_map.get_git_directory().join("objects");
        Ok(sync_paths(names.iter().map(|name| directory.join(name)))?)
    }

    /// Adds the git id of each of `commits` to `git_ids`, and returns a warning for each that is not its original
    /// one. `marks` has the ids that fast-import gave them.
    fn write_exact_commits(
        &self,
        plan: &ExportPlan,
        commits: &[WrittenCommit],
        marks: &str,
        git_ids: &mut HashMap<Id, String>,
    ) -> Result<Vec<Warning>> {
        let ids_by_mark: HashMap<usize, &str> = marks
            .lines()
            .filter_map(|line| line.strip_prefix(':')?.split_once(' '))
            .filter_map(|(mark, git_id)| Some((mark.parse().ok()?, git_id)))
            .collect();
        let id_lines = join_lines(
            commits
                .iter()
                .map(|commit| ids_by_mark.get(&commit.mark).unwrap_or(&"")),
        );
        let mut warnings = Vec::new();
        let mut remaining_commits = plan.new_commits.iter();
        self.repository.write_objects("commit", |write_object| {
            self.repository
                .read_objects(&id_lines, |imported_id, imported_object| {
                    let (id, parents) = remaining_commits
                        .next()
                        .expect("git answers once for each commit");
                    let manifest = self.bridge.history.read_manifest(*id)?;
                    let header = manifest.header();
                    let mut tree_id = get_tree_id(&imported_object);
                    if let Some(trees) = header.extensions.get(TREES_EXTENSION) {
                        tree_id =
                            restore_tree(self.repository, trees, &tree_id)?.unwrap_or(tree_id);
                    }
                    let object = encode_commit(
                        header,
                        &tree_id,
                        parents.iter().map(|parent| &git_ids[parent]),
                    );
                    let git_id = if object == imported_object {
                        imported_id.to_owned()
                    } else {
                        write_object(&object)?
                    };
                    if let Some(original_id) = header.get_git_id()
                        && original_id != git_id
                    {
                        let message = format!("exported as {git_id}");
                        warnings.push(Warning::new(WarningKind::Commit, original_id, message));
                    }
                    git_ids.insert(*id, git_id);
                    Ok(())
                })
        })?;
        Ok(warnings)
    }
}
