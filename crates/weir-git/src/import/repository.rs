//! Import from a git repository: `git fast-export` supplies the files, and the objects themselves everything else.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use bstr::ByteSlice;
use weir_format::limits::MAX_TAG_ANNOTATION_BYTES;
use weir_history::RecordSink;

use super::commit_graph::{CommitGraph, GraphLoader};
use super::matches::fetch_commits_by_text;
use super::parser::{Parser, StreamSource, decode_ref_name};
use super::shallow::connect_shallow_commits;
use super::{ImportOptions, ImportReport, ParsedStream, PreparedCommits, Revision};
use crate::commit::CommitText;
use crate::id_map::IdMap;
use crate::lfs::LfsStore;
use crate::process::{GitRepository, join_lines};
use crate::tags::{TAG_PREFIX, extract_annotation, find_inner_tag, join_annotations};
use crate::trees::{IrregularTrees, TREES_EXTENSION};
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
        let id_map = IdMap::open_read_only(&repository.find_git_directory()?);
        let mut report = self
            .import_commits(path, &id_map, options, sink)?
            .finish_import(self, sink)?;
        if has_detached_commits {
            report.warnings.push(Warning::new(
                WarningKind::Ref,
                "HEAD",
                "not kept: its commit is on no branch",
            ));
        }
        Ok(report)
    }

    /// Sends the blobs of the repository at `path` to `sink`, and builds the manifests of its commits.
    pub(crate) fn import_commits(
        &self,
        path: &Path,
        id_map: &IdMap,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<PreparedCommits> {
        let repository = GitRepository(path);
        let importer = RepositoryImporter {
            bridge: *self,
            lfs_store: LfsStore::open(&repository)?,
            repository,
            id_map,
            sink,
        };
        importer.import_refs(list_refs(&importer.repository)?, options)
    }
}

struct RepositoryImporter<'a> {
    bridge: Bridge<'a>,
    repository: GitRepository<'a>,
    lfs_store: LfsStore,
    id_map: &'a IdMap,
    sink: &'a dyn RecordSink,
}

impl RepositoryImporter<'_> {
    fn import_refs(&self, refs: Vec<GitRef>, options: &ImportOptions) -> Result<PreparedCommits> {
        let tips: BTreeSet<String> = refs
            .iter()
            .filter_map(|git_ref| git_ref.commit_id.clone())
            .collect();
        let mut graph =
            GraphLoader::new(&self.bridge, &self.repository, self.id_map).load_graph(&tips)?;
        self.fetch_commits_outside_scope(&refs, &mut graph, options)?;

        let mut stream = self.read_new_commits(&graph, &refs, options)?;
        for &id in graph.known_ids.values() {
            if self
                .id_map
                .find_commit(id)?
                .is_some_and(|commit| commit.lacks_submodules)
            {
                stream.ids_without_submodules.push(id);
            }
        }
        stream.annotations = self.read_annotations(&refs)?;
        connect_shallow_commits(&self.bridge, self.id_map, &graph, &mut stream)?;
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
            } else if let Some(&id) = graph.known_ids.get(&git_id) {
                Revision::Existing(id)
            } else if graph.new_commits.contains_key(&git_id) {
                return Err(make_race_error(&git_id));
            } else {
                let message = "not compared with the tag that weir has: its commit is outside this leaf's scope";
                stream
                    .warnings
                    .insert(Warning::new(WarningKind::Ref, name, message));
                continue;
            };
            stream.refs.insert(name, Some(revision));
        }

        let mut prepared = self
            .bridge
            .prepare_commits(Some(&self.repository), stream, options)?;
        prepared.commits.existing_count += graph.known_ids.len();
        prepared.existing_ids.extend(graph.known_ids);
        Ok(prepared)
    }

    /// Adds the commits of `refs` that the hubs have and a scoped leaf lacks to `graph`. A tag never moves, so one that
    /// weir has needs no commit.
    fn fetch_commits_outside_scope(
        &self,
        refs: &[GitRef],
        graph: &mut CommitGraph,
        options: &ImportOptions,
    ) -> Result<()> {
        let mut absent_refs = Vec::from_iter(refs.iter().filter_map(|git_ref| {
            let git_id = git_ref.commit_id.as_ref()?;
            (!graph.known_ids.contains_key(git_id) && !graph.new_commits.contains_key(git_id))
                .then_some((&git_ref.name, git_id))
        }));
        if absent_refs.is_empty() {
            return Ok(());
        }
        let tags = self.bridge.store.list_tags()?.into_iter();
        let tag_names = BTreeSet::from_iter(tags.map(|tag| format!("{TAG_PREFIX}{}", tag.name)));
        absent_refs.retain(|(name, _)| !tag_names.contains(*name));
        let git_ids = Vec::from_iter(absent_refs.iter().map(|&(_, git_id)| git_id.clone()));
        let mut texts = HashMap::new();
        self.repository
            .read_objects(&join_lines(&git_ids), |git_id, object| {
                texts.insert(git_id.to_owned(), CommitText::parse_object(&object));
                Ok(())
            })?;
        let existing = fetch_commits_by_text(&self.bridge, texts.values(), options)?;
        let imported_ids = self.bridge.store.find_imported(&git_ids)?;
        for ((name, git_id), imported_id) in absent_refs.into_iter().zip(imported_ids) {
            // The commit is an ancestor of a stored one. So if only one manifest has its text, that is the commit.
            let id = match (imported_id, existing.find_by_text(&texts[git_id])) {
                (Some(id), _) | (None, &[id]) => id,
                _ => return Err(GitError::RefOutsideScope(name.clone())),
            };
            graph.known_ids.insert(git_id.clone(), id);
        }
        Ok(())
    }

    fn read_annotations(&self, refs: &[GitRef]) -> Result<HashMap<String, Vec<u8>>> {
        let mut pending: Vec<(&String, Vec<u8>)> = refs
            .iter()
            .filter(|git_ref| git_ref.name.starts_with(TAG_PREFIX) && git_ref.commit_id.is_some())
            .map(|git_ref| (&git_ref.name, git_ref.revision.clone()))
            .collect();
        let mut chains: HashMap<&String, Vec<Vec<u8>>> = HashMap::new();
        while !pending.is_empty() {
            let revisions = join_lines(pending.iter().map(|(_, revision)| revision));
            let mut tags = std::mem::take(&mut pending).into_iter();
            self.repository.read_objects(&revisions, |_, object| {
                let (name, _) = tags.next().expect("git answers once for each tag");
                if object.starts_with(b"object ") {
                    let chain = chains.entry(name).or_default();
                    chain.insert(0, extract_annotation(&object));
                    // A longer chain is refused whatever follows.
                    if chain.iter().map(Vec::len).sum::<usize>() <= MAX_TAG_ANNOTATION_BYTES {
                        pending
                            .extend(find_inner_tag(&object).map(|git_id| (name, git_id.to_vec())));
                    }
                }
                Ok(())
            })?;
        }
        Ok(chains
            .into_iter()
            .map(|(name, chain)| (name.clone(), join_annotations(&chain)))
            .collect())
    }

    fn read_new_commits(
        &self,
        graph: &CommitGraph,
        refs: &[GitRef],
        options: &ImportOptions,
    ) -> Result<ParsedStream> {
        let new_refs = refs.iter().filter(|git_ref| {
            git_ref
                .commit_id
                .as_ref()
                .is_some_and(|git_id| graph.new_commits.contains_key(git_id))
        });
        let revision_lines = join_lines(new_refs.map(|git_ref| &git_ref.revision));
        if revision_lines.is_empty() {
            return Ok(ParsedStream::default());
        }
        let exclusion_lines = join_lines(graph.known_ids.keys().map(|git_id| format!("^{git_id}")));
        let tree_revisions = self.list_tree_revisions(graph)?;
        let repository = &self.repository;
        let (stream, trees) = std::thread::scope(|scope| {
            let trees = std::thread::Builder::new()
                .spawn_scoped(scope, || IrregularTrees::find(repository, &tree_revisions))?;
            let source = StreamSource::Repository {
                known_ids: &graph.known_ids,
                lfs_store: &self.lfs_store,
            };
            let stream = repository.read_output(
                &EXPORT_ARGUMENTS,
                &[revision_lines, exclusion_lines].concat(),
                |output| {
                    Parser::new(self.bridge, output, self.sink, source, options).parse_stream()
                },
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
                .new_commits
                .get(git_id)
                .ok_or_else(|| make_race_error(git_id))?;
            // fast-export leaves out signatures and other headers.
            commit.text = object.text.clone();
            commit.irregular_trees = trees.encode_extension(&object.tree_id);
        }
        Ok(stream)
    }

    /// Returns the input of `git rev-list` for the trees of the new commits that may be irregular.
    fn list_tree_revisions(&self, graph: &CommitGraph) -> Result<Vec<u8>> {
        // In order of time, git finds most delta bases in its cache.
        let mut commits = Vec::from_iter(graph.new_commits.values());
        commits.sort_by_cached_key(|commit| -commit.text.get_time_microseconds());
        let mut revisions = Vec::new();
        for commit in commits {
            revisions.push(commit.tree_id.clone());
            for parent_id in &commit.parent_ids {
                if let Some(&id) = graph.known_ids.get(parent_id) {
                    let parent = self.bridge.history.read_manifest(id)?;
                    if !parent.header().extensions.contains_key(TREES_EXTENSION) {
                        revisions.push(format!("^{parent_id}^{{tree}}"));
                    }
                }
            }
        }
        Ok(join_lines(revisions))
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
