//! Giving each commit a branch, and each git branch one head.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::limits::MAX_BRANCH_BYTES;
use weir_format::{Id, validate_branch};
use weir_history::RecordSink;

use super::{ImportMatches, ImportOptions, ImportReport, ImportedBranch, ParsedStream, Revision};
use crate::ref_manifests::RefManifestWriter;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

/// These branches claim their commits first, in this order.
const MAINLINE_BRANCHES: [&str; 3] = ["main", "master", "trunk"];

pub(super) struct BranchPlan {
    /// The branch of each parsed commit.
    pub commit_branches: Vec<String>,
    pub tips: BTreeMap<String, Revision>,
}

/// Returns the name of the branch `ref_name`, unless it is another kind of ref.
pub(super) fn find_branch_name(ref_name: &str) -> Option<&str> {
    ref_name
        .strip_prefix("refs/heads/")
        .or((!ref_name.starts_with("refs/")).then_some(ref_name))
}

/// Each branch claims the unclaimed first-parent chain of its tip. Any other commit takes the branch of its newest
/// child, so that it is no head, or else the name of a ref that names it, or of the ref that the stream made it on.
pub(super) fn assign_branches(
    stream: &mut ParsedStream,
    options: &ImportOptions,
) -> Result<BranchPlan> {
    let ParsedStream {
        commits,
        refs,
        warnings,
        ..
    } = stream;
    let has_branch = |name: &str| {
        refs.keys()
            .any(|ref_name| find_branch_name(ref_name) == Some(name))
    };
    if let Some(name) = options
        .main_branch
        .as_deref()
        .filter(|name| !has_branch(name))
    {
        return Err(GitError::UnknownBranch(name.to_owned()));
    }
    let mut to_branch = |ref_name: &str| {
        let name = find_branch_name(ref_name).unwrap_or(ref_name.trim_start_matches("refs/"));
        let branch = match options.main_branch.as_deref() {
            Some(main_branch) if name == main_branch => return "main".to_owned(),
            Some(_) if name == "main" => "git-main".to_owned(),
            _ if validate_branch(name).is_ok() => return name.to_owned(),
            _ => {
                let printable = name.replace(
                    |character: char| character == ' ' || character.is_ascii_control(),
                    "_",
                );
                let hash = Id::compute(weir_format::Kind::Blob, name.as_bytes());
                format!(
                    "{}_{hash:.8}",
                    &printable[..printable.floor_char_boundary(MAX_BRANCH_BYTES - 9)]
                )
            }
        };
        warnings.insert(Warning::new(
            WarningKind::Branch,
            name,
            format!("renamed to {branch}"),
        ));
        branch
    };
    let branch_refs = refs
        .iter()
        .filter(|(ref_name, _)| find_branch_name(ref_name).is_some());
    let tips: BTreeMap<String, Revision> = branch_refs
        .filter_map(|(ref_name, &target)| Some((to_branch(ref_name), target?)))
        .collect();

    let mut branches: Vec<Option<String>> = vec![None; commits.len()];
    let mainline_tips = MAINLINE_BRANCHES
        .into_iter()
        .filter_map(|name| tips.get_key_value(name));
    for (branch, &tip) in mainline_tips.chain(&tips) {
        let mut revision = Some(tip);
        while let Some(Revision::Parsed(index)) = revision
            && branches[index].is_none()
        {
            branches[index] = Some(branch.clone());
            revision = commits[index].parents.first().copied();
        }
    }
    let mut final_names = BTreeMap::new();
    for (ref_name, &target) in refs.iter() {
        if let Some(Revision::Parsed(index)) = target
            && (!final_names.contains_key(&index) || *ref_name == commits[index].ref_name)
        {
            final_names.insert(index, ref_name);
        }
    }
    for (index, commit) in commits.iter().enumerate().rev() {
        let ref_name = final_names.remove(&index).unwrap_or(&commit.ref_name);
        let branch = branches[index]
            .get_or_insert_with(|| to_branch(ref_name))
            .clone();
        for &parent in &commit.parents {
            if let Revision::Parsed(parent_index) = parent {
                branches[parent_index].get_or_insert_with(|| branch.clone());
            }
        }
    }
    Ok(BranchPlan {
        commit_branches: branches.into_iter().flatten().collect(),
        tips,
    })
}

/// Gives each branch a head at its visible tip. Each of `diverged_branches` gets an open one even if that tip has landed,
/// since only its landing tells later imports that the divergence was allowed.
pub(super) fn update_heads(
    bridge: &Bridge<'_>,
    tips: BTreeMap<String, Id>,
    diverged_branches: &BTreeSet<String>,
    matches: &ImportMatches,
    sink: &dyn RecordSink,
    warnings: &mut BTreeSet<Warning>,
) -> Result<Vec<ImportedBranch>> {
    let writer = RefManifestWriter { bridge, sink };
    let records = bridge.store.list_branch_records()?;
    let mut branches = Vec::new();
    for (branch, tip) in tips {
        let record = records.iter().find(|record| record.branch == branch);
        let mut id = writer.advance_branch(&branch, tip, record, matches, warnings)?;
        if diverged_branches.contains(&branch) {
            id = writer.ensure_open_head(&branch, tip)?;
        }
        branches.push(ImportedBranch { branch, id });
    }
    sink.flush()?;
    Ok(branches)
}

/// Closes each head that only one of the tags of `report` has put on a branch.
pub(super) fn close_tag_heads(
    bridge: &Bridge<'_>,
    report: &ImportReport,
    sink: &dyn RecordSink,
) -> Result<()> {
    let writer = RefManifestWriter { bridge, sink };
    let heads = bridge.store.list_open_heads("tags/", usize::MAX)?;
    let mut head_ids = BTreeSet::from_iter(heads.iter().map(|head| head.id));
    for branch in &report.branches {
        head_ids.remove(&branch.id);
    }
    for tag in report.tags.iter().filter(|tag| head_ids.contains(&tag.id)) {
        let tree = bridge.history.load_tree(tag.id)?;
        if let Some(manifest) = writer.plan_tag_closing(&tag.name, &tree)? {
            sink.write_manifest(&manifest)?;
        }
    }
    Ok(sink.flush()?)
}
