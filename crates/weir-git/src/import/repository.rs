//! Import from a git repository: `git fast-export` supplies the trees, and the commit objects everything else.

use std::collections::HashMap;
use std::path::Path;

use bstr::ByteSlice;
use weir_history::RecordSink;

use super::existing::ExistingCommits;
use super::parser::{Parser, decode_ref_name};
use super::{ImportOptions, ImportReport, ParsedStream, Revision};
use crate::commit::CommitText;
use crate::process::GitRepository;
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

impl Bridge<'_> {
    /// Imports the branches of the git repository at `path`, and the commits that only its tags reach. The content
    /// of commits that an earlier call imported is not read again.
    pub fn import_repository(
        &self,
        path: &Path,
        options: &ImportOptions,
        sink: &dyn RecordSink,
    ) -> Result<ImportReport> {
        let repository = GitRepository(path);
        let ref_lines = repository.run(&["for-each-ref", "--format=%(refname)"], b"")?;
        let is_imported = |name: &&[u8]| name.starts_with(b"refs/heads/") || name.starts_with(b"refs/tags/");
        let (ref_names, skipped_names): (Vec<&[u8]>, Vec<&[u8]>) = ref_lines.lines().partition(is_imported);
        let peel_lines = ref_names.iter().flat_map(|name| [name, &b"^{commit}\n"[..]]).flatten().copied();
        let target_lines =
            repository.run(&["cat-file", "--batch-check=%(objectname)"], &Vec::from_iter(peel_lines))?;
        let targets: Vec<_> =
            target_lines.lines().map(|line| line.to_str().ok().filter(|id| !id.contains(' '))).collect();
        let tips: String = targets.iter().flatten().map(|id| format!("{id}\n")).collect();

        let mut texts = HashMap::new();
        repository.read_objects(
            &repository.run(&["rev-list", "--stdin"], tips.as_bytes())?,
            |git_id, object| {
                texts.insert(git_id.to_owned(), CommitText::parse_object(&object));
                Ok(())
            },
        )?;
        let existing = ExistingCommits::load_matching(self, texts.values())?;
        let known_ids: Vec<&String> =
            texts.keys().filter(|git_id| existing.find_by_git_id(git_id).is_some()).collect();
        let known_count = known_ids.len();

        let mut stream = ParsedStream::default();
        if known_count < texts.len() {
            let mut revisions = Vec::new();
            for (name, _) in ref_names.iter().zip(&targets).filter(|(_, target)| target.is_some()) {
                revisions.extend([name, &b"\n"[..]].concat());
            }
            revisions.extend(known_ids.iter().flat_map(|git_id| format!("^{git_id}\n").into_bytes()));
            stream = repository.read_output(&EXPORT_ARGUMENTS, &revisions, |output| {
                Parser::new(*self, output, sink, Some(existing.clone())).parse_stream()
            })?;
        }
        let mut revisions = HashMap::new();
        for (index, commit) in stream.commits.iter_mut().enumerate() {
            let git_id = commit.git_id.clone().unwrap_or_default();
            // fast-export leaves out signatures and other headers.
            commit.text = texts.remove(&git_id).ok_or_else(|| GitError::Commit {
                git_id: git_id.clone(),
                reason: "a ref moved to it during the import: run the import again".to_owned(),
            })?;
            revisions.insert(git_id, Revision::Parsed(index));
        }
        let resolve = |git_id: &str| {
            revisions.get(git_id).copied().or(existing.find_by_git_id(git_id).map(Revision::Existing))
        };
        let refs = ref_names
            .iter()
            .zip(&targets)
            .map(|(name, target)| (decode_ref_name(name), target.and_then(resolve)));
        stream.refs = refs.chain(skipped_names.iter().map(|name| (decode_ref_name(name), None))).collect();
        if repository.run(&["rev-parse", "--is-shallow-repository"], b"")?.trim() == b"true" {
            let message = "the clone is shallow, so its commits are exported with other ids";
            stream.warnings.insert(Warning::new(WarningKind::Commit, path.display(), message));
        }
        let mut report = self.store_stream(stream, &existing, true, options, sink)?;
        report.existing_count += known_count;
        Ok(report)
    }
}
