//! Import, in three passes, so that an invalid stream makes no manifest visible: parse the stream and store its
//! blobs; build every manifest in memory; store the manifests.

mod blobs;
mod branches;
mod commit_graph;
mod manifests;
mod parser;
mod repository;
mod tree_builder;

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;

use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id};
use weir_history::RecordSink;

use self::parser::{Parser, StreamSource};
use crate::commit::CommitText;
use crate::existing::ExistingCommits;
use crate::{Bridge, Result, Warning, WarningKind};

/// The settings of an import.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The git branch to import as `main`.
    pub main_branch: Option<String>,
}

/// What an import did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportReport {
    /// The commits that became manifests.
    pub imported_count: usize,
    /// The commits that the repository already had.
    pub existing_count: usize,
    /// Each git branch, whether or not it has new commits.
    pub branches: Vec<ImportedBranch>,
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

/// A stream without its file content.
#[derive(Default)]
struct ParsedStream {
    /// Parents come before their children.
    commits: Vec<Commit>,
    /// The final value of each ref. A tag of something other than a commit has none.
    refs: BTreeMap<String, Option<Revision>>,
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
        let stream = Parser::new(*self, input, sink, StreamSource::User).parse_stream()?;
        let existing =
            ExistingCommits::load_matching(self, stream.commits.iter().map(|commit| &commit.text))?;
        self.store_stream(stream, &existing, options, sink)
    }

    fn store_stream(
        &self,
        mut stream: ParsedStream,
        existing: &ExistingCommits,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<ImportReport> {
        let plan = branches::assign_branches(&mut stream, options)?;
        let built = manifests::build_manifests(self, &mut stream, &plan.commit_branches, existing)?;
        for manifest in &built.new_manifests {
            sink.write_manifest(manifest)?;
        }
        sink.flush()?;

        let get_id = |revision| match revision {
            Revision::Parsed(index) => built.ids[index],
            Revision::Existing(id) => id,
        };
        let tips: BTreeMap<String, Id> = plan
            .tips
            .into_iter()
            .map(|(branch, tip)| (branch, get_id(tip)))
            .collect();
        let branches = branches::update_heads(self, tips, sink)?;
        for (ref_name, target) in stream.refs {
            if let Some(tag) = ref_name.strip_prefix("refs/tags/") {
                let target = target.map_or("no commit".to_owned(), |target| {
                    format!("manifest {}", get_id(target))
                });
                stream.warnings.insert(Warning::new(
                    WarningKind::Tag,
                    tag,
                    format!("not kept; it names {target}"),
                ));
            } else if branches::find_branch_name(&ref_name).is_none()
                && !ref_name.starts_with("refs/weir/")
            {
                stream.warnings.insert(Warning::new(
                    WarningKind::Ref,
                    ref_name,
                    "not kept: it is not a branch",
                ));
            }
        }
        Ok(ImportReport {
            imported_count: built.new_manifests.len(),
            existing_count: built.ids.len() - built.new_manifests.len(),
            branches,
            warnings: stream.warnings.into_iter().collect(),
        })
    }
}
