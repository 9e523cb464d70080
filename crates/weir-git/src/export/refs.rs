//! The git ref of each head.

use std::collections::HashSet;

use super::ExportedRef;
use crate::commit::skip_ref_manifests;
use crate::{Bridge, GitError, Result, Warning, WarningKind};

/// A branch's newest open head becomes the git branch. Every other head gets a ref under `refs/weir/`.
pub fn choose_refs(
    bridge: &Bridge<'_>,
    branches: &[String],
) -> Result<(Vec<ExportedRef>, Vec<Warning>)> {
    let mut heads = if branches.is_empty() {
        bridge.list_heads(None, false)?
    } else {
        Vec::new()
    };
    for branch in branches {
        let branch_heads = bridge.list_heads(Some(branch), false)?;
        if branch_heads.is_empty() {
            return Err(GitError::UnknownBranch(branch.clone()));
        }
        heads.extend(branch_heads);
    }
    // A branch comes before the branches below it, whose refs git could not hold beside its own.
    heads.sort_by(|left, right| left.branch.cmp(&right.branch));
    let (mut refs, mut warnings, mut named_branches, mut seen_ids) =
        (Vec::new(), Vec::new(), HashSet::new(), HashSet::new());
    for head in heads.iter().filter(|head| seen_ids.insert(head.id)) {
        let (branch, id) = (
            head.branch.as_str(),
            skip_ref_manifests(bridge.history, head.id)?,
        );
        let rejection_reason = if named_branches.contains(branch) {
            Some("it has a newer open head")
        } else if branch
            .match_indices('/')
            .any(|(end, _)| named_branches.contains(&branch[..end]))
        {
            Some("git cannot hold it beside a branch that its name starts with")
        } else {
            (!is_valid_ref_name(branch)).then_some("git does not allow its name")
        };
        let ref_name = match rejection_reason {
            _ if head.closed && id != head.id => continue,
            _ if head.closed => format!("refs/weir/closed/{}", head.id),
            Some(reason) => {
                let ref_name = format!("refs/weir/heads/{}", head.id);
                warnings.push(Warning::new(
                    WarningKind::Branch,
                    branch,
                    format!("a head is exported as {ref_name}: {reason}"),
                ));
                ref_name
            }
            None => {
                named_branches.insert(branch);
                format!("refs/heads/{branch}")
            }
        };
        refs.push(ExportedRef { ref_name, id });
    }
    Ok((refs, warnings))
}

/// Applies the rules of `git check-ref-format` that a weir branch name does not already follow.
fn is_valid_ref_name(branch: &str) -> bool {
    // git appends `.lock` to the last component, and a file name has at most 255 bytes.
    let is_valid_component = |name: &str| {
        (1..=250).contains(&name.len()) && !name.starts_with('.') && !name.ends_with(".lock")
    };
    branch.split('/').all(is_valid_component)
        && !branch.contains(['~', '^', ':', '?', '*', '[', '\\'])
        && !["..", "@{"]
            .iter()
            .any(|sequence| branch.contains(sequence))
        && !branch.ends_with('.')
}
