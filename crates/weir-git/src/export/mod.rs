//! Export to a fast-import stream or to a git repository.

mod commits;
mod hash_function;
mod plan;
mod refs;
mod repository;
mod tags;
mod update_refs;
mod writer;

use std::collections::BTreeSet;
use std::io::Write;

use serde::{Deserialize, Serialize};
use weir_format::Id;

pub(crate) use self::commits::CommitExporter;
pub use self::hash_function::ObjectFormat;
pub(crate) use self::plan::ExportPlan;
pub(crate) use self::refs::{check_ref_name, find_landed_source, list_branch_heads};
pub(crate) use self::tags::ExportedTags;
use self::writer::StreamWriter;
use crate::{Bridge, Result, Warning};

/// What an export did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportReport {
    /// The commits that were written: all of them in a stream, and those that a repository lacked.
    pub commit_count: usize,
    /// Every ref that the export set, or found up to date.
    pub refs: Vec<ExportedRef>,
    /// What was left out or changed.
    pub warnings: Vec<Warning>,
}

/// A git ref, and the manifest whose commit it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedRef {
    /// The full name of the ref.
    #[serde(rename = "ref")]
    pub ref_name: String,
    /// The manifest.
    pub id: Id,
}

impl Bridge<'_> {
    /// Writes the heads of `branches`, or all heads and tags if that is empty, and their history as a fast-import
    /// stream. The stream carries no signatures, since git before 2.51 cannot read them.
    pub fn export_stream(
        &self,
        branches: &[String],
        output: &mut dyn Write,
    ) -> Result<ExportReport> {
        let mut warnings = Vec::new();
        let (branch_heads, tags) = self.select_heads_and_tags(branches, &mut warnings)?;
        let refs = refs::choose_refs(self, &branch_heads, BTreeSet::new(), &mut warnings)?;
        let all_refs = [refs.clone(), tags.list_refs()].concat();
        let tips = all_refs.iter().map(|exported| exported.id);
        let plan = ExportPlan::build(self.history, tips, |_| Ok(None))?;
        let commits = StreamWriter::new(self, &plan, None, output).write_stream(
            &refs,
            &tags,
            &mut warnings,
        )?;
        warnings.extend(commits.iter().filter_map(|commit| commit.loss.clone()));
        Ok(ExportReport {
            commit_count: commits.len(),
            refs: all_refs,
            warnings,
        })
    }

    fn select_heads_and_tags(
        &self,
        branches: &[String],
        warnings: &mut Vec<Warning>,
    ) -> Result<(refs::BranchHeads, ExportedTags)> {
        let tags = if branches.is_empty() {
            ExportedTags::list(self, warnings)?
        } else {
            ExportedTags::default()
        };
        let mut branch_heads = list_branch_heads(self, branches)?;
        branch_heads.retain(
            |branch, heads| !matches!(heads[..], [head] if tags.replaces_head(branch, head)),
        );
        Ok((branch_heads, tags))
    }
}
