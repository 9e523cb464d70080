//! Import from a git repository: `git fast-export` supplies the files, and the objects themselves everything else.

use std::collections::HashMap;
use std::path::Path;

use bstr::ByteSlice;
use weir_history::RecordSink;

use super::existing::ExistingCommits;
use super::parser::{Parser, decode_ref_name};
use super::{ImportOptions, ImportReport, ParsedStream, Revision};
use crate::commit::{CommitText, get_tree_id};
use crate::id_map::read_id_map;
use crate::process::GitRepository;
use crate::trees::IrregularTrees;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

const EXPORT_ARGUMENTS: [&str; 10] = [
    "fast-export",
    "--use-done-feature",
    "--show-original-ids",
    "--reference-excluded-parents",
    "--reencode=no",
    "--signed-tags=strip",
    "--tag-of-filtered-object=drop",
    "--mark-tags",
    "--no-renames",
    "--stdin",
];

/// The last holds the open heads that an export could not make a branch.
const IMPORTED_REF_PREFIXES: [&str; 3] = ["refs/heads/", "refs/tags/", "refs/weir/heads/"];

/// A ref, with its commit if it is imported and names one.
struct GitRef {
    name: Vec<u8>,
    commit_id: Option<String>,
}

impl Bridge<'_> {
    /// Imports the branches of the git repository at `path`, and the commits that only its tags and exported heads reach. The content
    /// of commits that were imported or exported before is not read again.
    pub fn import_repository(
        &self,
        path: &Path,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<ImportReport> {
        let repository = GitRepository(path);
        let refs = list_refs(&repository)?;
        let tip_lines = join_lines(refs.iter().filter_map(|git_ref| git_ref.commit_id.as_ref()));
        // The text and the tree id of each commit.
        let mut objects = HashMap::new();
        repository.read_objects(
            &repository.run(&["rev-list", "--stdin"], &tip_lines)?,
            |git_id, object| {
                objects.insert(
                    git_id.to_owned(),
                    (CommitText::parse_object(&object), get_tree_id(&object)),
                );
                Ok(())
            },
        )?;
        let mut existing =
            ExistingCommits::load_matching(self, objects.values().map(|(text, _)| text))?;
        for (id, git_id) in read_id_map(&repository)? {
            objects
                .get(&git_id)
                .inspect(|(text, _)| existing.insert_exported(id, &git_id, text));
        }
        let known_ids = objects
            .keys()
            .filter(|git_id| existing.find_by_git_id(git_id).is_some());
        let (known_count, exclusion_lines) = (
            known_ids.clone().count(),
            join_lines(known_ids.map(|git_id| format!("^{git_id}"))),
        );

        let (mut stream, mut trees) = (ParsedStream::default(), IrregularTrees::default());
        if known_count < objects.len() {
            let name_lines = join_lines(
                refs.iter()
                    .filter(|git_ref| git_ref.commit_id.is_some())
                    .map(|git_ref| &git_ref.name),
            );
            // A new commit may keep an irregular tree of an old one.
            let tree_revisions = [
                &tip_lines[..],
                if existing.has_irregular_trees {
                    &[]
                } else {
                    &exclusion_lines
                },
            ]
            .concat();
            (stream, trees) = std::thread::scope(|scope| -> Result<_> {
                let trees = scope.spawn(|| IrregularTrees::find(&repository, &tree_revisions));
                let stream = repository.read_output(
                    &EXPORT_ARGUMENTS,
                    &[name_lines, exclusion_lines].concat(),
                    |output| {
                        Parser::new(*self, output, sink, Some(existing.clone())).parse_stream()
                    },
                )?;
                Ok((
                    stream,
                    trees
                        .join()
                        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
                ))
            })?;
        }
        let make_race_error = |git_id: &str| {
            GitError::Interrupted(format!(
                "git commit {git_id}: a ref moved during the import"
            ))
        };
        let mut revisions = HashMap::new();
        for (index, commit) in stream.commits.iter_mut().enumerate() {
            let git_id = commit.git_id.clone().unwrap_or_default();
            // fast-export leaves out signatures and other headers.
            let (text, tree_id) = objects
                .remove(&git_id)
                .ok_or_else(|| make_race_error(&git_id))?;
            (commit.text, commit.irregular_trees) = (text, trees.encode_extension(&tree_id));
            revisions.insert(git_id, Revision::Parsed(index));
        }
        stream.refs.clear();
        for GitRef { name, commit_id } in refs {
            let resolve = |git_id: String| {
                let known = existing.find_by_git_id(&git_id).map(Revision::Existing);
                revisions
                    .get(&git_id)
                    .copied()
                    .or(known)
                    .ok_or_else(|| make_race_error(&git_id))
            };
            stream
                .refs
                .insert(decode_ref_name(&name), commit_id.map(resolve).transpose()?);
        }
        if repository
            .run(&["rev-parse", "--is-shallow-repository"], b"")?
            .trim()
            == b"true"
        {
            let message = "the clone is shallow, so its commits are exported with other ids";
            stream
                .warnings
                .insert(Warning::new(WarningKind::Commit, path.display(), message));
        }
        let mut report = self.store_stream(stream, &existing, options, sink)?;
        report.existing_count += known_count;
        Ok(report)
    }
}

fn list_refs(repository: &GitRepository<'_>) -> Result<Vec<GitRef>> {
    let names = repository.run(&["for-each-ref", "--format=%(refname)"], b"")?;
    let mut refs: Vec<_> = names
        .lines()
        .map(|name| GitRef {
            name: name.to_vec(),
            commit_id: None,
        })
        .collect();
    let is_imported = |git_ref: &GitRef| {
        IMPORTED_REF_PREFIXES
            .iter()
            .any(|prefix| git_ref.name.starts_with_str(prefix))
    };
    let queries = refs
        .iter()
        .filter(|git_ref| is_imported(git_ref))
        .map(|git_ref| [&git_ref.name[..], b"^{commit}"].concat());
    let answers = repository.run(
        &["cat-file", "--batch-check=%(objectname)"],
        &join_lines(queries),
    )?;
    for (git_ref, answer) in refs
        .iter_mut()
        .filter(|git_ref| is_imported(git_ref))
        .zip(answers.lines())
    {
        git_ref.commit_id = (!answer.ends_with(b" missing")).then(|| answer.to_str_lossy().into());
    }
    Ok(refs)
}

fn join_lines(lines: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    lines
        .flat_map(|line| [line.as_ref(), b"\n"].concat())
        .collect()
}
