//! The git ref of each tip and open head.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_protocol::BranchRecord;
use weir_store::Head;

use super::ExportedRef;
use crate::commit::skip_ref_manifests;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

/// git appends `.lock` to a ref's last component, and a file name has at most 255 bytes.
const MAX_REF_COMPONENT_BYTES: usize = 250;

/// The manifests to export from each branch. The first is the one that the branch's name means.
pub(crate) type BranchHeads = BTreeMap<String, Vec<Id>>;

/// Returns the tips and the open heads of `branches`, or of all branches if that is empty.
pub(crate) fn list_branch_heads(bridge: &Bridge<'_>, branches: &[String]) -> Result<BranchHeads> {
    let mut records = bridge.store.list_branch_records()?;
    records.retain(|record| {
        record.is_protected() && (branches.is_empty() || branches.contains(&record.branch))
    });
    let records: BTreeMap<&str, &BranchRecord> = records
        .iter()
        .map(|record| (record.branch.as_str(), record))
        .collect();
    let mut branch_heads = BranchHeads::new();
    for record in records.values() {
        if let Some(tip) = record.get_tip() {
            branch_heads.insert(record.branch.clone(), vec![tip]);
        }
    }

    let mut heads = if branches.is_empty() {
        bridge.store.list_heads(None, true)?
    } else {
        Vec::new()
    };
    for branch in BTreeSet::from_iter(branches) {
        heads.extend(bridge.store.list_heads(Some(branch), true)?);
    }
    for head in heads {
        if let Some(record) = records.get(head.branch.as_str())
            && (record.get_tip() == Some(head.id)
                || (record.get_tip().is_none() && record.are_heads_forks())
                || bridge
                    .history
                    .read_manifest(head.id)?
                    .header()
                    .is_proposal(record.position.epoch))
        {
            continue;
        }
        branch_heads.entry(head.branch).or_default().push(head.id);
    }

    // A landed branch has no open head, but its name still means its last commit.
    for branch in branches {
        if branch_heads.contains_key(branch) {
            continue;
        }
        let heads = bridge.store.list_heads(Some(branch), false)?;
        if heads.is_empty() {
            return Err(GitError::UnknownBranch(branch.clone()));
        }
        if let Some(source) = find_landed_source(bridge, &heads)? {
            branch_heads.insert(branch.clone(), vec![source]);
        }
    }
    Ok(branch_heads)
}

/// Returns the commit whose landing ended the branch with the closed `heads`, if a landing did.
pub(crate) fn find_landed_source(bridge: &Bridge<'_>, heads: &[Head]) -> Result<Option<Id>> {
    let history = bridge.history;
    let Some(id) = history.select_last_closed_head(heads.iter().map(|head| head.id))? else {
        return Ok(None);
    };
    Ok(history.read_manifest(id)?.header().get_landed_source())
}

/// The first head of a branch becomes the git branch, if git can hold that beside `existing_ref_names`. Every other
/// head gets a ref under `refs/weir/heads/`.
pub(super) fn choose_refs(
    bridge: &Bridge<'_>,
    branch_heads: &BranchHeads,
    existing_ref_names: BTreeSet<String>,
    warnings: &mut Vec<Warning>,
) -> Result<Vec<ExportedRef>> {
    let mut used_names = existing_ref_names;
    let mut refs = Vec::new();
    for (branch, heads) in branch_heads {
        for (index, &head) in heads.iter().enumerate() {
            let mut ref_name = format!("refs/heads/{branch}");
            let rejection_reason = if index > 0 {
                Some("the branch's name means another head")
            } else {
                check_ref_name(&ref_name, &used_names).err()
            };
            if let Some(reason) = rejection_reason {
                ref_name = choose_head_ref(branch, head, reason, warnings);
            }
            used_names.insert(ref_name.clone());
            refs.push(ExportedRef {
                ref_name,
                id: skip_ref_manifests(bridge.history, head)?,
            });
        }
    }
    Ok(refs)
}

/// Returns the ref of a `head` that cannot be the git branch, and adds a warning with the `reason`.
pub(super) fn choose_head_ref(
    branch: &str,
    head: Id,
    reason: &str,
    warnings: &mut Vec<Warning>,
) -> String {
    let ref_name = format!("refs/weir/heads/{head}");
    warnings.push(Warning::new(
        WarningKind::Branch,
        branch,
        format!("a head is exported as {ref_name}: {reason}"),
    ));
    ref_name
}

/// Returns why git cannot hold the ref `name` beside `used_names`.
pub(crate) fn check_ref_name(
    name: &str,
    used_names: &BTreeSet<String>,
) -> Result<(), &'static str> {
    if gix_validate::reference::branch_name(name.into()).is_err()
        || name
            .split('/')
            .any(|component| component.len() > MAX_REF_COMPONENT_BYTES)
    {
        return Err("git does not allow its name");
    }
    if name
        .match_indices('/')
        .any(|(end, _)| used_names.contains(&name[..end]))
    {
        return Err("git cannot hold it beside a branch that its name starts with");
    }
    let prefix = format!("{name}/");
    if used_names
        .range(prefix.clone()..)
        .next()
        .is_some_and(|used_name| used_name.starts_with(&prefix))
    {
        return Err("git cannot hold it beside a branch that starts with its name");
    }
    Ok(())
}
