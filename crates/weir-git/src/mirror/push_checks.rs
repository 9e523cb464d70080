//! The reasons to refuse an update of a push. All are found before any manifest is stored.

use std::collections::BTreeSet;

use bstr::ByteSlice;
use weir_format::{validate_branch, validate_tag_name};
use weir_history::check_text_credentials;
use weir_protocol::is_remote_branch_name;

use super::push::{CurrentRef, PushImporter};
use super::{BRANCH_PREFIX, RefOutcome, RefUpdate};
use crate::export::check_ref_name;
use crate::import::PreparedCommits;
use crate::tags::{TAG_PREFIX, write_tag_objects};
use crate::{Result, WarningKind};

pub(super) const CHANGED_ID_REASON: &str =
    "weir would give this commit another git id; `weir git import` accepts that";
const ABSENT_OBJECT_REASON: &str = "Git LFS objects are missing; run `git lfs push --all` first, or use `weir git import --allow-lfs-pointers` if they are lost";
const ABRIDGED_COMMIT_REASON: &str = "it has a commit from a working tree's .git that lacks its real parents; run `weir commit --push` in that tree, or rebase onto a fetched commit";
/// Bounds the arguments of one `git for-each-ref`. The caller repeats the search for the remaining updates.
const MAX_SEARCHED_COMMIT_COUNT: usize = 256;

/// Fails if a ref that one of `updates` creates has a credential in its name or in its annotation.
pub(super) fn check_new_ref_credentials<'a>(
    updates: impl Iterator<Item = (&'a RefUpdate, &'a CurrentRef)>,
    prepared: &PreparedCommits,
) -> Result<()> {
    for (update, current) in updates {
        if update.new_id.is_none() || current.git_id.is_some() {
            continue;
        }
        check_text_credentials("the name of a new ref", &update.name)?;
        if let Some(annotation) = prepared.commits.annotations.get(&update.name) {
            check_text_credentials("a tag's message", &annotation.to_str_lossy())?;
        }
    }
    Ok(())
}

impl PushImporter<'_> {
    /// Checks `update` by its name and by the `current` ref. `accepted_names` are the earlier updates of the push,
    /// and `deleted_branches` its accepted deletions.
    pub(super) fn check_update(
        &self,
        update: &RefUpdate,
        current: &CurrentRef,
        accepted_names: &BTreeSet<String>,
        deleted_branches: &BTreeSet<&str>,
    ) -> Result<RefOutcome> {
        let refuse = |reason: &dyn ToString| Ok(Err(reason.to_string()));
        if update.new_id.is_some()
            && let Err(reason) = check_ref_name(&update.name, accepted_names)
        {
            return refuse(&reason);
        }
        if update.name.ends_with(weir_protocol::PASSED_SUFFIX) {
            return refuse(
                &"a name that ends in @passed means the newest tip that has passed its checks",
            );
        }
        if let Some(tag) = update.name.strip_prefix(TAG_PREFIX) {
            return self.check_tag_update(tag, update, current);
        }
        let Some(branch) = update.name.strip_prefix(BRANCH_PREFIX) else {
            return refuse(&"weir keeps only branches and tags");
        };
        if let Err(error) = validate_branch(branch) {
            return refuse(&error);
        }
        if update.new_id.is_some()
            && !current.is_protected
            && self.bridge.store.list_heads(Some(branch), true)?.is_empty()
            && let Some(other) = self.find_prefix_conflict(branch, deleted_branches)?
        {
            return refuse(&format!("git cannot hold it beside the branch {other}"));
        }
        // A client that was shown the current commit has checked the ancestry, unless its push is forced.
        match (&current.git_id, &update.new_id) {
            (_, None) if current.is_protected => refuse(&"a protected branch cannot be deleted"),
            _ if current.is_protected => Ok(Ok(())),
            (Some(_), _) if current.git_id == update.old_id => Ok(Ok(())),
            (Some(git_id), Some(new_id)) if self.repository.is_ancestor(git_id, new_id)? => {
                Ok(Ok(()))
            }
            (None, _) | (_, None)
                if self.bridge.store.list_heads(Some(branch), true)?.is_empty() =>
            {
                Ok(Ok(()))
            }
            _ if self.bridge.store.list_heads(Some(branch), true)?.is_empty() => refuse(&format!(
                "the branch has landed with other commits; run `git pull origin {branch}` first, or push again with `--force`"
            )),
            _ => refuse(&format!(
                "the branch has other commits; run `git pull origin {branch}` first"
            )),
        }
    }

    fn check_tag_update(
        &self,
        tag: &str,
        update: &RefUpdate,
        current: &CurrentRef,
    ) -> Result<RefOutcome> {
        let state = self.mirror.state.lock();
        let is_protected = |branch: &str| {
            let name = format!("{BRANCH_PREFIX}{branch}");
            state.refs.protected_names.contains(&name)
        };
        let reason = if let Err(error) = validate_tag_name(tag) {
            error.to_string()
        } else if update.new_id.is_none()
            || (current.git_id.is_some() && current.git_id != update.new_id)
        {
            "a tag never moves, and cannot be deleted".to_owned()
        } else if current.git_id.is_some() {
            return Ok(Ok(()));
        } else if is_protected(tag) || !self.bridge.store.list_heads(Some(tag), true)?.is_empty() {
            "a branch has this name".to_owned()
        } else if is_remote_branch_name(tag, is_protected) {
            "git would prefer it to the protected branch of a remote".to_owned()
        } else if check_ref_name(&update.name, state.tags.get_ref_names()).is_err() {
            "git cannot hold it beside another tag".to_owned()
        } else {
            return Ok(Ok(()));
        };
        Ok(Err(reason))
    }

    /// Returns a protected or open branch that is a directory of `branch`, or the reverse, except `deleted_branches`.
    pub(super) fn find_prefix_conflict(
        &self,
        branch: &str,
        deleted_branches: &BTreeSet<&str>,
    ) -> Result<Option<String>> {
        let store = self.bridge.store;
        for name in &self.mirror.state.lock().refs.protected_names {
            let other = &name[BRANCH_PREFIX.len()..];
            if other.starts_with(&format!("{branch}/")) || branch.starts_with(&format!("{other}/"))
            {
                return Ok(Some(other.to_owned()));
            }
            let passed_name = format!("{other}{}", weir_protocol::PASSED_SUFFIX);
            if branch.starts_with(&format!("{passed_name}/")) {
                return Ok(Some(passed_name));
            }
        }
        let prefix = format!("{branch}/");
        let has_deletions = deleted_branches
            .range(prefix.as_str()..)
            .next()
            .is_some_and(|other| other.starts_with(&prefix));
        let limit = if has_deletions { usize::MAX } else { 1 };
        let mut heads = store.list_open_heads(&prefix, limit)?;
        for (end, _) in branch.match_indices('/') {
            heads.extend(store.list_heads(Some(&branch[..end]), true)?);
        }
        heads.retain(|head| !deleted_branches.contains(head.branch.as_str()));
        Ok(heads.pop().map(|head| head.branch))
    }

    /// Returns some of the refs whose commits or tags weir would not keep as they are, each with the reason. It is
    /// empty only if there are none.
    pub(super) fn find_unstorable_refs(
        &self,
        updates: &[RefUpdate],
        prepared: &PreparedCommits,
    ) -> Result<Vec<(String, String)>> {
        let warnings = prepared.commits.warnings.iter();
        let mut changed_ids: Vec<&String> = warnings
            .filter(|warning| warning.kind == WarningKind::Commit)
            .map(|warning| &warning.name)
            .collect();
        // This also proves that a manifest which was found by its git id has that commit's content.
        let ids = Vec::from_iter(prepared.existing_ids.values().copied());
        let git_ids = self.mirror.export_commits(self.bridge, &ids)?;
        for (git_id, id) in &prepared.existing_ids {
            if git_ids[id] != *git_id {
                changed_ids.push(git_id);
            }
        }
        let incomplete_ids = Vec::from_iter(&prepared.ids_without_lfs_objects);
        let mut refusals = Vec::new();
        for (commit_ids, reason) in [
            (changed_ids, CHANGED_ID_REASON),
            (incomplete_ids, ABSENT_OBJECT_REASON),
            (
                Vec::from_iter(&prepared.abridged_git_ids),
                ABRIDGED_COMMIT_REASON,
            ),
        ] {
            for name in self.list_containing_refs(&commit_ids)? {
                refusals.push((name, reason.to_owned()));
            }
        }
        for update in updates {
            if update.name.starts_with(TAG_PREFIX)
                && prepared.commits.refs.contains_key(&update.name)
                && let Err(reason) = self.check_tag_objects(update, prepared)?
            {
                refusals.push((update.name.clone(), reason));
            }
        }
        Ok(refusals)
    }

    fn check_tag_objects(
        &self,
        update: &RefUpdate,
        prepared: &PreparedCommits,
    ) -> Result<RefOutcome> {
        let tag = match prepared.commits.build_tag(&update.name) {
            Ok(tag) => tag,
            Err(reason) => return Ok(Err(reason)),
        };
        let commit_id = self.peel_to_commit(&update.name)?;
        let git_id = write_tag_objects(&tag, &commit_id, |object| {
            let arguments = ["hash-object", "-t", "tag", "--literally", "--stdin"];
            let output = self.repository.run(&arguments, object);
            output.map(|git_id| git_id.trim().to_str_lossy().into_owned())
        })?;
        Ok(if Some(git_id) == update.new_id {
            Ok(())
        } else {
            Err("weir would give this tag another git id".to_owned())
        })
    }

    fn list_containing_refs(&self, commit_ids: &[&String]) -> Result<Vec<String>> {
        if commit_ids.is_empty() {
            return Ok(Vec::new());
        }
        let commit_ids = commit_ids.iter().take(MAX_SEARCHED_COMMIT_COUNT);
        let options = Vec::from_iter(commit_ids.map(|git_id| format!("--contains={git_id}")));
        let mut arguments = vec!["for-each-ref", "--format=%(refname)"];
        arguments.extend(options.iter().map(String::as_str));
        let listing = self.repository.run(&arguments, b"")?;
        Ok(Vec::from_iter(
            listing.to_str_lossy().lines().map(str::to_owned),
        ))
    }
}
