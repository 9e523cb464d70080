//! Import from a git repository: `git fast-export` supplies the files, and the objects themselves everything else.

use std::collections::HashMap;
use std::path::Path;

use bstr::ByteSlice;
use weir_history::RecordSink;

use super::commit_graph::{CommitGraph, join_lines};
use super::parser::{Parser, StreamSource, decode_ref_name};
use super::{ImportOptions, ImportReport, ParsedStream, Revision};
use crate::existing::ExistingCommits;
use crate::lfs::LfsStore;
use crate::process::GitRepository;
use crate::trees::IrregularTrees;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

const EXPORT_ARGUMENTS: [&str; 11] = [
    "fast-export",
    "--use-done-feature",
    "--show-original-ids",
    "--reference-excluded-parents",
    "--reencode=no",
    "--signed-tags=strip",
    "--tag-of-filtered-object=drop",
    "--mark-tags",
    "--no-renames",
    // `.gitmodules` and the configuration can otherwise hide a submodule's changes.
    "--ignore-submodules=none",
    "--stdin",
];

/// The last holds the open heads that an export could not make a branch.
const IMPORTED_REF_PREFIXES: [&str; 3] = ["refs/heads/", "refs/tags/", "refs/weir/heads/"];

/// A ref, with its commit if it is imported and names one.
struct GitRef {
    name: String,
    /// What git calls it.
    revision: Vec<u8>,
    commit_id: Option<String>,
}

impl Bridge<'_> {
    /// Imports the branches of the git repository at `path`, and the commits that only its tags and exported heads
    /// reach. The content of commits that were imported or exported before is not read again.
    pub fn import_repository(
        &self,
        path: &Path,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<ImportReport> {
        let repository = GitRepository(path);
        check_refs(&repository)?;
        let arguments = [
            "rev-list",
            "--max-count=1",
            "--ignore-missing",
            "HEAD",
            "--not",
            "--branches",
            "--tags",
            "--",
        ];
        let has_detached_commits = !repository.run(&arguments, b"")?.is_empty();
        let importer = RepositoryImporter {
            bridge: *self,
            lfs_store: LfsStore::open(&repository)?,
            repository,
            sink,
        };
        let mut report = importer.import_refs(list_refs(&importer.repository)?, options)?;
        if has_detached_commits {
            report.warnings.push(Warning::new(
                WarningKind::Ref,
                "HEAD",
                "not kept: its commit is on no branch",
            ));
        }
        Ok(report)
    }
}

struct RepositoryImporter<'a> {
    bridge: Bridge<'a>,
    repository: GitRepository<'a>,
    lfs_store: LfsStore,
    sink: &'a dyn RecordSink,
}

impl RepositoryImporter<'_> {
    fn import_refs(&self, refs: Vec<GitRef>, options: &ImportOptions) -> Result<ImportReport> {
        let tip_lines = join_lines(refs.iter().filter_map(|git_ref| git_ref.commit_id.as_ref()));
        let graph = CommitGraph::load(&self.bridge, &self.repository, &tip_lines)?;

        let mut stream = self.read_new_commits(&graph, &refs, &tip_lines)?;
        self.connect_shallow_commits(&graph, &mut stream)?;
        let indexes: HashMap<&String, usize> = stream
            .commits
            .iter()
            .enumerate()
            .filter_map(|(index, commit)| Some((commit.git_id.as_ref()?, index)))
            .collect();
        stream.refs.clear();
        for GitRef {
            name, commit_id, ..
        } in refs
        {
            let Some(git_id) = commit_id else {
                stream.refs.insert(name, None);
                continue;
            };
            let revision = if let Some(&index) = indexes.get(&git_id) {
                Revision::Parsed(index)
            } else if let Some(id) = graph.existing.find_by_git_id(&git_id) {
                Revision::Existing(id)
            } else if graph.is_new(&git_id) {
                return Err(make_race_error(&git_id));
            } else {
                let message =
                    "not kept: its commit was imported before, and is outside this leaf's scope";
                stream
                    .warnings
                    .insert(Warning::new(WarningKind::Ref, name, message));
                continue;
            };
            stream.refs.insert(name, Some(revision));
        }

        let mut report = self
            .bridge
            .store_stream(stream, &graph.existing, options, self.sink)?;
        report.existing_count += graph.iterate_known_ids().count();
        Ok(report)
    }

    fn read_new_commits(
        &self,
        graph: &CommitGraph,
        refs: &[GitRef],
        tip_lines: &[u8],
    ) -> Result<ParsedStream> {
        let new_refs = refs.iter().filter(|git_ref| {
            git_ref
                .commit_id
                .as_ref()
                .is_some_and(|git_id| graph.is_new(git_id))
        });
        let revision_lines = join_lines(new_refs.map(|git_ref| &git_ref.revision));
        if revision_lines.is_empty() {
            return Ok(ParsedStream::default());
        }
        let exclusion_lines =
            join_lines(graph.iterate_known_ids().map(|git_id| format!("^{git_id}")));
        // A new commit may keep an irregular tree of an old one.
        let mut tree_revisions = tip_lines.to_vec();
        if !graph.existing.has_irregular_trees {
            tree_revisions.extend_from_slice(&exclusion_lines);
        }
        let repository = &self.repository;
        let (stream, trees) = std::thread::scope(|scope| {
            let trees = std::thread::Builder::new()
                .spawn_scoped(scope, || IrregularTrees::find(repository, &tree_revisions))?;
            let source = StreamSource::Repository {
                existing: &graph.existing,
                lfs_store: &self.lfs_store,
            };
            let stream = repository.read_output(
                &EXPORT_ARGUMENTS,
                &[revision_lines, exclusion_lines].concat(),
                |output| Parser::new(self.bridge, output, self.sink, source).parse_stream(),
            );
            Ok::<_, GitError>((
                stream,
                trees
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            ))
        })?;
        let mut stream = stream?;
        let trees = trees?;
        for commit in &mut stream.commits {
            let git_id = commit.git_id.as_deref().unwrap_or_default();
            let object = graph
                .commits
                .get(git_id)
                .ok_or_else(|| make_race_error(git_id))?;
            // fast-export leaves out signatures and other headers.
            commit.text = object.text.clone();
            commit.irregular_trees = trees.encode_extension(&object.tree_id);
        }
        Ok(stream)
    }

    /// Gives each new commit at the boundary of a shallow clone its parents, if they were imported before.
    fn connect_shallow_commits(
        &self,
        graph: &CommitGraph,
        stream: &mut ParsedStream,
    ) -> Result<()> {
        let mut boundary = Vec::new();
        for commit in stream
            .commits
            .iter_mut()
            .filter(|commit| commit.parents.is_empty())
        {
            if let Some(git_id) = &commit.git_id
                && !graph.commits[git_id].parent_ids.is_empty()
            {
                boundary.push((git_id, &mut commit.parents));
            }
        }
        if boundary.is_empty() {
            return Ok(());
        }
        let existing = ExistingCommits::load_all(&self.bridge)?;
        for (git_id, parents) in boundary {
            let parent_ids = graph.commits[git_id].parent_ids.iter();
            match parent_ids
                .map(|parent_id| existing.find_by_git_id(parent_id).map(Revision::Existing))
                .collect()
            {
                Some(existing_parents) => *parents = existing_parents,
                None => {
                    let message = "the clone is shallow and lacks its parents, so it is exported with another id";
                    stream
                        .warnings
                        .insert(Warning::new(WarningKind::Commit, git_id, message));
                }
            }
        }
        Ok(())
    }
}

fn make_race_error(git_id: &str) -> GitError {
    GitError::Interrupted(format!(
        "git commit {git_id}: a ref moved during the import"
    ))
}

/// Fails if a ref to import, its object or its directory is unreadable. `git for-each-ref` would skip it.
fn check_refs(repository: &GitRepository<'_>) -> Result<()> {
    let patterns = IMPORTED_REF_PREFIXES.map(|prefix| format!("--glob={prefix}*"));
    let mut arguments = vec!["rev-list", "--quiet", "--no-walk"];
    arguments.extend(patterns.iter().map(String::as_str));
    repository.run(&arguments, b"")?;
    for entry in walkdir::WalkDir::new(repository.find_git_directory()?.join("refs")) {
        // git removes a directory together with its last ref.
        weir_os::files::allow_absence(entry.map_err(std::io::Error::from))?;
    }
    Ok(())
}

fn list_refs(repository: &GitRepository<'_>) -> Result<Vec<GitRef>> {
    let names = repository.run(&["for-each-ref", "--format=%(refname)"], b"")?;
    let mut refs: Vec<_> = names
        .lines()
        .map(|name| GitRef {
            name: decode_ref_name(name),
            revision: name.to_vec(),
            commit_id: None,
        })
        .collect();
    let imported_refs: Vec<&mut GitRef> = refs
        .iter_mut()
        .filter(|git_ref| {
            IMPORTED_REF_PREFIXES
                .iter()
                .any(|prefix| git_ref.name.starts_with(prefix))
        })
        .collect();
    let queries = imported_refs
        .iter()
        .map(|git_ref| [&git_ref.revision[..], b"^{commit}"].concat());
    let answers = repository.run(
        &["cat-file", "--batch-check=%(objectname)"],
        &join_lines(queries),
    )?;
    for (git_ref, answer) in imported_refs.into_iter().zip(answers.lines()) {
        if !answer.ends_with(b" missing") {
            git_ref.commit_id = Some(answer.to_str_lossy().into());
        } else if !git_ref.name.starts_with("refs/tags/") {
            return Err(GitError::Process {
                subcommand: "cat-file".to_owned(),
                reason: format!("{} names no readable commit", git_ref.name),
            });
        }
    }
    Ok(refs)
}
