//! Import, in three passes, so that an invalid stream makes no manifest visible: parse the stream and store its
//! blobs; build every manifest in memory; store the manifests.

mod blobs;
mod branches;
mod commit_graph;
mod last_import;
mod manifests;
mod matches;
mod parser;
mod repository;
mod sha256_submodules;
mod shallow;
mod tree_builder;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::BufRead;

use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id, Manifest, escape_path};
use weir_history::{RecordSink, Tree, check_header_credentials};
use weir_protocol::Tag;

pub use self::last_import::build_push_landing_message;
pub(crate) use self::last_import::may_be_git_push;
pub use self::matches::{ImportMatcher, ImportMatches, ImportQuery, match_import};
use self::parser::{Parser, StreamSource};
use crate::commit::CommitText;
use crate::process::GitRepository;
use crate::tags::TAG_PREFIX;
use crate::{Bridge, GitError, Result, Warning, WarningKind, skip_ref_manifests};

/// More skipped refs than this in one namespace get one warning.
const MAX_LISTED_REF_COUNT: usize = 5;

/// The settings of an import.
#[derive(Clone, Default)]
pub struct ImportOptions<'a> {
    /// The git branch to import as `main`.
    pub main_branch: Option<String>,
    /// Whether a Git LFS pointer whose object is absent is stored as the file. Otherwise it fails the import.
    pub allow_lfs_pointers: bool,
    /// Whether an abridged commit of a tree's `.git` that equals no manifest is stored, with its false parents.
    /// Otherwise it fails the import. The same holds for a submodule's alias that stands for no stored id.
    pub allow_abridged_commits: bool,
    /// Whether a stream may end without `done`, although it cannot then be told from one that was cut off.
    pub allow_missing_done: bool,
    /// Whether a new credential fails the import, before it is stored.
    pub refuse_credentials: bool,
    /// Whether a protected branch may lack the commit at which it was last imported, whose changes then stay.
    pub allow_divergence: bool,
    /// Without it, the leaf counts as current and whole, and no divergence is found.
    pub matcher: Option<ImportMatcher<'a>>,
}

/// What an import did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportReport {
    /// The commits that became manifests.
    pub imported_count: usize,
    /// The commits that were found to be here already. From a repository, their ancestors are not visited.
    pub existing_count: usize,
    /// Each git branch, whether or not it has new commits.
    pub branches: Vec<ImportedBranch>,
    /// Each git tag that is kept.
    pub tags: Vec<ImportedTag>,
    /// Those of them that the hubs have yet to record.
    #[serde(skip)]
    pub new_tags: Vec<Tag>,
    /// What was left out or changed.
    pub warnings: Vec<Warning>,
}

/// A git branch, and the manifest that stands for its tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedBranch {
    /// Its name in weir.
    pub branch: String,
    /// A manifest on `branch`.
    pub id: Id,
}

/// A git tag, and the manifest that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedTag {
    /// Its name.
    pub name: String,
    /// The manifest.
    pub id: Id,
}

/// A stream without its file content.
#[derive(Default)]
struct ParsedStream {
    /// Parents come before their children.
    commits: Vec<Commit>,
    /// The final value of each ref. A tag of something other than a commit has none.
    refs: BTreeMap<String, Option<Revision>>,
    /// The annotation of each ref that names a tag object.
    annotations: HashMap<String, Vec<u8>>,
    /// Existing manifests whose history need not be searched for submodules.
    ids_without_submodules: Vec<Id>,
    warnings: BTreeSet<Warning>,
}

struct Commit {
    line_number: u64,
    /// Known only if git wrote the stream for this import: a filtered stream keeps ids that are no longer true.
    git_id: Option<String>,
    irregular_trees: Option<Vec<u8>>,
    ref_name: String,
    text: CommitText,
    parents: Vec<Revision>,
    /// Each with its line number. They apply to the tree of the first parent.
    operations: Vec<(u64, Operation)>,
    /// The paths at which `operations` have the content of a Git LFS pointer.
    lfs_paths: Vec<Vec<u8>>,
    /// The paths at which `operations` have a pointer whose object is absent.
    absent_lfs_paths: Vec<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Revision {
    /// An index into [`ParsedStream::commits`].
    Parsed(usize),
    Existing(Id),
}

#[derive(Clone)]
enum Item {
    File(FileState),
    /// A submodule's commit id.
    Submodule(String),
}

enum Operation {
    Set(Vec<u8>, Item),
    Delete(Vec<u8>),
    Copy {
        source: Vec<u8>,
        target: Vec<u8>,
        is_rename: bool,
    },
    DeleteAll,
}

impl Bridge<'_> {
    /// Imports a fast-import stream. Commits that the repository already has are not imported again.
    pub fn import_stream(
        &self,
        input: &mut dyn BufRead,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<ImportReport> {
        let stream = Parser::new(*self, input, sink, StreamSource::User, options).parse_stream()?;
        self.prepare_commits(None, stream, options)?
            .finish_import(self, sink)
    }

    fn prepare_commits(
        &self,
        repository: Option<&GitRepository<'_>>,
        mut stream: ParsedStream,
        options: &ImportOptions,
    ) -> Result<PreparedCommits> {
        let plan = branches::assign_branches(&mut stream, options)?;
        let mut matches = matches::fetch_matches(&stream.commits, plan.tips.keys(), options)?;
        let built =
            manifests::build_manifests(self, repository, &mut stream, &plan.commit_branches)?;
        if let Some(path) = built
            .absent_lfs_path
            .filter(|_| !options.allow_lfs_pointers)
        {
            return Err(GitError::AbsentLfsObject(escape_path(&path).to_string()));
        }
        if !options.allow_abridged_commits
            && let Some(&(_, id)) = built.abridged_commits.last()
        {
            return Err(if self.is_visible(id)? {
                GitError::AmendedAbridgedCommit(id)
            } else {
                GitError::AbsentAbridgedCommit(id)
            });
        }
        if !options.allow_abridged_commits
            && let Some(path) = built.unresolved_alias_path
        {
            return Err(GitError::UnresolvedSubmoduleAlias(
                escape_path(&path).to_string(),
            ));
        }
        if options.refuse_credentials {
            for manifest in &built.new_manifests {
                check_header_credentials(manifest.header())?;
            }
        }
        let abridged_git_ids = (built.abridged_commits.iter())
            .filter_map(|(manifest, _)| manifest.header().get_git_id().map(str::to_owned))
            .collect();
        let get_id = |revision| match revision {
            Revision::Parsed(index) => built.ids[index],
            Revision::Existing(id) => id,
        };
        let mut diverged_branches = BTreeSet::new();
        for (branch, ids) in &matches.last_imports {
            let Some(tip) = plan.tips.get(branch).copied().map(get_id) else {
                continue;
            };
            let result = matches::check_descent(self, branch, tip, &built.new_manifests, ids);
            if !options.allow_divergence {
                result?;
            } else if matches!(result, Err(GitError::DivergedBranch { .. }))
                && self.is_visible(tip)?
            {
                diverged_branches.insert(branch.clone());
            }
        }
        let tips = (plan.tips.into_iter())
            .map(|(branch, tip)| (branch, get_id(tip)))
            .collect();
        matches.current_branches = matches::fetch_current_branches(&tips, options)?;
        let commits = StoredCommits {
            imported_count: built.new_manifests.len(),
            existing_count: built.ids.len() - built.new_manifests.len(),
            tips,
            diverged_branches,
            refs: stream
                .refs
                .into_iter()
                .map(|(name, target)| (name, target.map(get_id)))
                .collect(),
            annotations: stream.annotations,
            matches,
            warnings: stream.warnings,
        };
        Ok(PreparedCommits {
            commits,
            new_manifests: built.new_manifests,
            trees: built.ids.into_iter().zip(built.trees).collect(),
            existing_ids: built.existing_ids,
            ids_without_lfs_objects: built.ids_without_lfs_objects,
            abridged_git_ids,
        })
    }
}

/// The commits of a source, whose blobs have been sent to a sink and whose manifests have not.
pub(crate) struct PreparedCommits {
    pub commits: StoredCommits,
    /// Parents come before their children.
    pub new_manifests: Vec<Manifest>,
    /// The tree of each commit that was read.
    pub trees: HashMap<Id, Tree>,
    /// By git id, the stored manifests that the refs and the new commits name.
    pub existing_ids: HashMap<String, Id>,
    /// The git id of each new commit with a pointer whose object is absent, unless `.lfsconfig` may name another server.
    pub ids_without_lfs_objects: Vec<String>,
    /// The git id of each new commit that has an abridged commit's false parents.
    pub abridged_git_ids: Vec<String>,
}

impl PreparedCommits {
    fn finish_import(self, bridge: &Bridge<'_>, sink: &dyn RecordSink) -> Result<ImportReport> {
        for manifest in &self.new_manifests {
            sink.write_manifest(manifest)?;
        }
        sink.flush()?;
        self.commits.finish_import(bridge, sink)
    }
}

/// The commits of a source, as they are once their manifests are visible.
pub(crate) struct StoredCommits {
    imported_count: usize,
    existing_count: usize,
    /// The commit of each git branch, by its name in weir.
    tips: BTreeMap<String, Id>,
    /// The protected branches whose divergence is allowed, and whose tip is no new commit.
    diverged_branches: BTreeSet<String>,
    matches: ImportMatches,
    /// The commit of each ref, if it names one.
    pub refs: BTreeMap<String, Option<Id>>,
    pub annotations: HashMap<String, Vec<u8>>,
    pub warnings: BTreeSet<Warning>,
}

impl StoredCommits {
    /// Returns the tag of the ref `ref_name`, or why it cannot be kept.
    pub(crate) fn build_tag(&self, ref_name: &str) -> Result<Tag, String> {
        let id = self.refs[ref_name].ok_or("it names no commit")?;
        let annotation = self.annotations.get(ref_name).cloned().unwrap_or_default();
        Tag::new(ref_name[TAG_PREFIX.len()..].to_owned(), id, annotation)
            .map_err(|error| error.to_string())
    }

    /// Gives each branch its head, and finds the new tags.
    fn finish_import(mut self, bridge: &Bridge<'_>, sink: &dyn RecordSink) -> Result<ImportReport> {
        let mut report = ImportReport {
            imported_count: self.imported_count,
            existing_count: self.existing_count,
            branches: branches::update_heads(
                bridge,
                std::mem::take(&mut self.tips),
                &self.diverged_branches,
                &self.matches,
                sink,
                &mut self.warnings,
            )?,
            ..ImportReport::default()
        };
        let tags = bridge.store.list_tags()?.into_iter();
        let tagged_ids: HashMap<String, Id> = tags.map(|tag| (tag.name, tag.target)).collect();
        for ref_name in self.refs.keys() {
            if let Some(name) = ref_name.strip_prefix(TAG_PREFIX) {
                let reason = match (self.build_tag(ref_name), tagged_ids.get(name)) {
                    (Err(reason), _) => reason,
                    (Ok(tag), Some(&id))
                        if !bridge.is_visible(id)?
                            || skip_ref_manifests(bridge.history, id)? != tag.target =>
                    {
                        format!("it names {id:.12} in weir, and a tag never moves")
                    }
                    (Ok(tag), tagged_id) => {
                        report.tags.push(ImportedTag {
                            name: name.to_owned(),
                            id: tag.target,
                        });
                        report.new_tags.extend(tagged_id.is_none().then_some(tag));
                        continue;
                    }
                };
                self.warnings.insert(Warning::new(
                    WarningKind::Tag,
                    name,
                    format!("not kept: {reason}"),
                ));
            } else if branches::find_branch_name(ref_name).is_none()
                && !ref_name.starts_with("refs/weir/")
            {
                let message = "not kept: it is not a branch";
                self.warnings
                    .insert(Warning::new(WarningKind::Ref, ref_name, message));
            }
        }
        branches::close_tag_heads(bridge, &report, sink)?;
        report.warnings = summarize_skipped_refs(self.warnings);
        Ok(report)
    }
}

/// Replaces many equal warnings about the refs of one namespace, such as `refs/pull/`, with one.
fn summarize_skipped_refs(warnings: BTreeSet<Warning>) -> Vec<Warning> {
    let mut groups: BTreeMap<Warning, Vec<Warning>> = BTreeMap::new();
    for warning in warnings {
        let mut summary = warning.clone();
        if warning.kind == WarningKind::Ref
            && let Some((end, _)) = warning.name.match_indices('/').nth(1)
        {
            summary.name.replace_range(end.., "/*");
        }
        groups.entry(summary).or_default().push(warning);
    }
    let mut warnings = Vec::new();
    for (mut summary, group) in groups {
        if group.len() > MAX_LISTED_REF_COUNT {
            summary.message = format!("each of {} refs is {}", group.len(), summary.message);
            warnings.push(summary);
        } else {
            warnings.extend(group);
        }
    }
    warnings
}
