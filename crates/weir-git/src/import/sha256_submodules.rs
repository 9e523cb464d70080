//! The submodules with SHA-256 ids in commits from a working tree's `.git`. That has their aliases, or, if an earlier
//! release made it, lacks them.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::rc::Rc;

use bstr::ByteSlice;
use weir_format::{Id, Manifest};
use weir_history::{
    History, SHA1_ID_LENGTH, SHA256_ID_LENGTH, Submodules, convert_submodule_id, find_submodules,
    is_submodule_alias,
};

use super::tree_builder::Snapshot;
use crate::process::GitRepository;
use crate::{Bridge, Result};

/// Finds the ids for which aliases stand, in the lists of stored manifests. It reads each manifest at most once.
#[derive(Default)]
pub(super) struct AliasResolver {
    ids_by_alias: HashMap<String, String>,
    pending_ids: VecDeque<Id>,
    seen_ids: HashSet<Id>,
    has_listed_heads: bool,
}

impl AliasResolver {
    /// Replaces each alias in `submodules` whose id is listed by a manifest. The search starts at `likely_ids`.
    pub(super) fn resolve_aliases(
        &mut self,
        bridge: &Bridge<'_>,
        submodules: &mut Rc<Submodules>,
        likely_ids: impl Iterator<Item = Id>,
    ) -> Result<()> {
        if !submodules.values().any(|id| is_submodule_alias(id)) {
            return Ok(());
        }
        for id in likely_ids {
            self.read_ids(bridge, id)?;
        }
        for git_id in Rc::make_mut(submodules).values_mut() {
            if is_submodule_alias(git_id)
                && let Some(real_id) = self.find_real_id(bridge, git_id)?
            {
                *git_id = real_id;
            }
        }
        Ok(())
    }

    fn find_real_id(&mut self, bridge: &Bridge<'_>, alias: &str) -> Result<Option<String>> {
        while !self.ids_by_alias.contains_key(alias) {
            if !std::mem::replace(&mut self.has_listed_heads, true) {
                let heads = bridge.store.list_heads(None, false)?;
                self.pending_ids.extend(heads.iter().map(|head| head.id));
            }
            let Some(id) = self.pending_ids.pop_front() else {
                break;
            };
            self.read_ids(bridge, id)?;
        }
        Ok(self.ids_by_alias.get(alias).cloned())
    }

    fn read_ids(&mut self, bridge: &Bridge<'_>, id: Id) -> Result<()> {
        if self.seen_ids.insert(id) && bridge.is_visible(id)? {
            let manifest = bridge.history.read_manifest(id)?;
            self.pending_ids.extend(&manifest.header().parents);
            for (_, git_id) in find_submodules(manifest.header()).unwrap_or_default() {
                let alias_length = if is_sha1_id(&git_id) {
                    SHA256_ID_LENGTH
                } else {
                    SHA1_ID_LENGTH
                };
                self.ids_by_alias
                    .insert(convert_submodule_id(&git_id, alias_length), git_id);
            }
        }
        Ok(())
    }
}

/// Returns whether any of the first `parent_count` parents of the commit `git_id` has an alias.
pub(super) fn has_parent_with_alias(
    repository: &GitRepository<'_>,
    git_id: &str,
    parent_count: usize,
) -> Result<bool> {
    for number in 1..=parent_count {
        let parent = format!("{git_id}^{number}");
        let listing = repository.run(&["ls-tree", "-r", "--full-tree", &parent], b"")?;
        let mut entries = listing
            .lines()
            .filter_map(|line| line.strip_prefix(b"160000 commit "));
        if entries.any(|entry| is_submodule_alias(&entry.to_str_lossy())) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn is_sha1_id(git_id: &str) -> bool {
    git_id.len() == SHA1_ID_LENGTH
}

fn iterate_sha256_submodules(submodules: &Submodules) -> impl Iterator<Item = (&Vec<u8>, &String)> {
    submodules.iter().filter(|(_, id)| !is_sha1_id(id))
}

pub(super) fn have_different_sha256_submodules(parents: &[Snapshot]) -> bool {
    parents.windows(2).any(|pair| {
        iterate_sha256_submodules(&pair[0].submodules)
            .ne(iterate_sha256_submodules(&pair[1].submodules))
    })
}

/// Returns the SHA-1 `submodules` with the merged SHA-256 ones of `parents`, or `None` if those conflict.
pub(super) fn merge_sha256_submodules(
    history: &History,
    new_manifests: &[Manifest],
    parents: &[Id],
    submodules: &Submodules,
) -> Result<Option<Submodules>> {
    // None of `new_manifests` has changed such a submodule, so their stored ancestors decide.
    let new_parents: HashMap<Id, &[Id]> = new_manifests
        .iter()
        .map(|manifest| (manifest.id(), &manifest.header().parents[..]))
        .collect();
    let (mut pending_ids, mut seen_ids, mut stored_ids) =
        (parents.to_vec(), BTreeSet::new(), Vec::new());
    while let Some(id) = pending_ids.pop() {
        if seen_ids.insert(id) {
            match new_parents.get(&id) {
                Some(parents) => pending_ids.extend(*parents),
                None => stored_ids.push(id),
            }
        }
    }
    let heads = history.find_independent_heads(&stored_ids)?;
    let mut merged = history.load_inherited_submodules(&heads, Some(heads[0]))?;
    for &ours in &heads[1..] {
        if history.load_inherited_submodules(&heads, Some(ours))? != merged {
            return Ok(None);
        }
    }
    merged.retain(|_, id| !is_sha1_id(id));
    merged.extend(
        submodules
            .clone()
            .into_iter()
            .filter(|(_, id)| is_sha1_id(id)),
    );
    Ok(Some(merged))
}
