//! Exporting tags.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;

use bstr::ByteSlice;
use weir_format::Id;
use weir_protocol::{Tag, is_remote_branch_name};

use super::{ExportedRef, check_ref_name};
use crate::commit::{CommitText, is_imported, parse_identity_time};
use crate::process::{GitRepository, join_lines};
use crate::tags::{TAG_PREFIX, split_annotation, write_tag_objects};
use crate::{Bridge, Result, Warning, WarningKind, skip_ref_manifests};

/// The tags of an export, each with its ref.
#[derive(Default)]
pub(crate) struct ExportedTags {
    pub tags: Vec<(ExportedRef, Tag)>,
    /// How many other tags name a commit that is not visible.
    pub absent_count: usize,
    ref_names: BTreeSet<String>,
    /// The head of each branch for which [`Self::replaces_head`] holds.
    replaced_heads: HashMap<String, Id>,
}

impl ExportedTags {
    /// Lists the tags whose commits are visible, and whose names git can hold together.
    pub(crate) fn list(bridge: &Bridge<'_>, warnings: &mut Vec<Warning>) -> Result<Self> {
        let mut tags = bridge.store.list_tags()?;
        tags.sort_by_key(|tag| tag.time);
        let (mut exported, mut used_names) = (Vec::new(), BTreeSet::new());
        let (mut absent_count, mut replaced_heads) = (0, HashMap::new());
        let records = bridge.store.list_branch_records()?;
        let protected_branches: BTreeSet<&str> = records
            .iter()
            .filter(|record| record.is_protected())
            .map(|record| record.branch.as_str())
            .collect();
        let is_protected = |branch: &str| protected_branches.contains(branch);
        for tag in tags {
            let ref_name = format!("{TAG_PREFIX}{}", tag.name);
            if !bridge.is_visible(tag.target)? {
                absent_count += 1;
            } else if is_protected(&tag.name) || is_remote_branch_name(&tag.name, is_protected) {
                warnings.push(Warning::new(
                    WarningKind::Tag,
                    tag.name,
                    "not exported: git would prefer it to a protected branch",
                ));
            } else if check_ref_name(&ref_name, &used_names).is_err() {
                warnings.push(Warning::new(
                    WarningKind::Tag,
                    tag.name,
                    "not exported: git cannot hold it beside an older tag",
                ));
            } else {
                used_names.insert(ref_name.clone());
                let id = skip_ref_manifests(bridge.history, tag.target)?;
                let manifest = bridge.history.read_manifest(tag.target)?;
                let header = manifest.header();
                if is_imported(header) && header.branch.strip_prefix("tags/") == Some(&tag.name) {
                    replaced_heads.insert(header.branch.clone(), tag.target);
                }
                exported.push((ExportedRef { ref_name, id }, tag));
            }
        }
        if absent_count > 0 {
            let message =
                format!("{absent_count} not exported: their commits are outside this leaf's scope");
            warnings.push(Warning::new(WarningKind::Tag, "*", message));
        }
        Ok(Self {
            tags: exported,
            absent_count,
            ref_names: used_names,
            replaced_heads,
        })
    }

    pub(crate) fn get_ref_names(&self) -> &BTreeSet<String> {
        &self.ref_names
    }

    pub(crate) fn list_refs(&self) -> Vec<ExportedRef> {
        self.tags
            .iter()
            .map(|(exported, _)| exported.clone())
            .collect()
    }

    /// Returns whether `head` is on `branch` only because an import found it through a tag. The head of a git branch
    /// below `tags/` is a pointer, and never the imported commit.
    pub(crate) fn replaces_head(&self, branch: &str, head: Id) -> bool {
        self.replaced_heads.get(branch) == Some(&head)
    }

    /// Writes the object of each tag that can be added to `existing_names`, and returns the id for its ref.
    /// `git_ids` has the commits.
    pub(crate) fn write_new_objects(
        &self,
        repository: &GitRepository<'_>,
        existing_names: &BTreeSet<String>,
        git_ids: &HashMap<Id, String>,
    ) -> Result<BTreeMap<String, String>> {
        let mut new_tags = Vec::from_iter(&self.tags);
        new_tags.retain(|(ExportedRef { ref_name, .. }, _)| {
            !existing_names.contains(ref_name) && check_ref_name(ref_name, existing_names).is_ok()
        });
        let mut object_ids = BTreeMap::new();
        if new_tags.is_empty() {
            return Ok(object_ids);
        }
        repository.write_objects("tag", |write_object| {
            for (ExportedRef { ref_name, id }, tag) in new_tags {
                let object_id = write_tag_objects(tag, &git_ids[id], &mut *write_object)?;
                object_ids.insert(ref_name.clone(), object_id);
            }
            Ok(object_ids)
        })
    }

    /// Creates the tags that `repository` lacks, and moves none. Returns the refs that then name their commits.
    pub(super) fn create_refs(
        &self,
        repository: &GitRepository<'_>,
        existing_names: &BTreeSet<String>,
        git_ids: &HashMap<Id, String>,
        warnings: &mut Vec<Warning>,
    ) -> Result<Vec<ExportedRef>> {
        let mut refs = Vec::new();
        if self.tags.is_empty() {
            return Ok(refs);
        }
        let object_ids = self.write_new_objects(repository, existing_names, git_ids)?;
        let commands = object_ids
            .iter()
            .map(|(name, git_id)| format!("create {name} {git_id}"));
        repository.run(&["update-ref", "--stdin"], &join_lines(commands))?;
        let queries = self
            .tags
            .iter()
            .map(|(exported, _)| format!("{}^{{commit}}", exported.ref_name));
        let commit_ids = repository.run(
            &["cat-file", "--batch-check=%(objectname)"],
            &join_lines(queries),
        )?;
        for ((exported, tag), commit_id) in self.tags.iter().zip(commit_ids.lines()) {
            if commit_id == git_ids[&exported.id].as_bytes() {
                refs.push(exported.clone());
            } else {
                warnings.push(Warning::new(
                    WarningKind::Tag,
                    &tag.name,
                    "not exported: git has another tag with this name",
                ));
            }
        }
        Ok(refs)
    }
}

/// Writes the fast-import command that creates `tag` at the commit `commit_name`.
pub(super) fn write_tag_command(
    tag: &Tag,
    commit_name: &str,
    output: &mut dyn Write,
    warnings: &mut Vec<Warning>,
) -> Result<()> {
    let annotations = split_annotation(&tag.annotation);
    if annotations.len() > 1 {
        let message =
            "a stream has it as a tag of its commit, so its id changes; export to a repository";
        warnings.push(Warning::new(WarningKind::Tag, &tag.name, message));
    }
    let Some(annotation) = annotations.last() else {
        return Ok(writeln!(
            output,
            "reset {TAG_PREFIX}{}\nfrom {commit_name}\n",
            tag.name
        )?);
    };
    let text = CommitText::parse_object(annotation);
    writeln!(output, "tag {}\nfrom {commit_name}", tag.name)?;
    if let Some(tagger) = text.find_header("tagger")
        && parse_identity_time(tagger).is_some()
    {
        output.write_all(&[b"tagger ", tagger, b"\n"].concat())?;
    }
    writeln!(output, "data {}", text.message.len())?;
    Ok(output.write_all(&[&text.message, &b"\n"[..]].concat())?)
}
