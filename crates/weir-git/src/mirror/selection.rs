//! Which branches a client is shown.
//!
//! A fleet abandons millions of task branches, which no git client could list. So a task branch is exported only when
//! a client asks for it, by its name or by a prefix that few branches have.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fs, io};

use lru::LruCache;
use weir_format::{Id, validate_branch};
use weir_protocol::PASSED_SUFFIX;

use super::BRANCH_PREFIX;
use crate::export::{check_ref_name, find_landed_source};
use crate::process::join_lines;
use crate::{Bridge, Result};

/// `refs/weir/ID` is the commit of the manifest ID.
pub(super) const MANIFEST_NAMESPACE: &str = "refs/weir/";
/// A prefix with more open heads than this lists only protected branches and [`NamedRefs`].
const MAX_LISTED_HEAD_COUNT: usize = 1000;
const MAX_NAMED_REF_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const MAX_FETCHED_LANDED_REF_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
/// Has the names of `NamedRefs::pushed`, oldest first, one on each line.
const PUSHED_NAMES_FILE_NAME: &str = "weir-pushed-refs";

/// The branches that clients have fetched by name or pushed most recently, as ref names.
pub(super) struct NamedRefs {
    /// Listed while they are open, however many others are.
    recent: LruCache<String, ()>,
    /// Listed also after they have landed, as by any git remote.
    pushed: LruCache<String, CachedSource>,
    /// Named after they had landed, and listed since then.
    landed: LruCache<String, CachedSource>,
    pushed_names_path: PathBuf,
}

/// The result of [`find_landed_source`] for `head_ids`. For a reused name, that walks the history between its landings.
#[derive(Default)]
struct CachedSource {
    head_ids: Vec<Id>,
    source: Option<Id>,
    /// Whether a landing that did not name the branch has closed `source`, once that is known.
    is_merged: Option<bool>,
}

impl NamedRefs {
    /// `names` are the branches of the mirror in `git_directory`.
    pub(super) fn load<'a>(
        git_directory: &Path,
        names: impl Iterator<Item = &'a String>,
    ) -> Result<Self> {
        let mut named_refs = Self {
            recent: LruCache::new(MAX_NAMED_REF_COUNT),
            pushed: LruCache::new(MAX_NAMED_REF_COUNT),
            landed: LruCache::new(MAX_FETCHED_LANDED_REF_COUNT),
            pushed_names_path: git_directory.join(PUSHED_NAMES_FILE_NAME),
        };
        for name in names {
            named_refs.recent.put(name.clone(), ());
        }
        let content = match fs::read(&named_refs.pushed_names_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        for name in String::from_utf8_lossy(&content).lines() {
            named_refs.insert_pushed_name(name);
        }
        Ok(named_refs)
    }

    /// Adds the branches among the ref `names` of a push. A crash can lose some, which are then fetched by name.
    pub(super) fn record_push<'a>(
        &mut self,
        names: impl Iterator<Item = &'a String>,
    ) -> Result<()> {
        names.for_each(|name| self.insert_pushed_name(name));
        self.write_pushed_names()
    }

    /// Returns the landed branches among the listed `heads` that [`Bridge::select_merge_closings`] finds.
    pub(super) fn list_merged_names(
        &mut self,
        bridge: &Bridge<'_>,
        heads: &BTreeMap<String, Id>,
    ) -> Result<BTreeSet<String>> {
        let mut entries = Vec::from_iter(self.landed.iter_mut().chain(&mut self.pushed));
        entries.retain(|(name, cache)| {
            cache.source.is_some() && heads.get(*name) == cache.source.as_ref()
        });
        let mut last_heads = BTreeMap::new();
        for (name, cache) in entries
            .iter()
            .filter(|(_, cache)| cache.is_merged.is_none())
        {
            let head = bridge
                .history
                .select_last_closed_head(cache.head_ids.iter().copied())?;
            last_heads.extend(head.map(|head| (*name, head)));
        }
        let closing_ids = bridge.select_merge_closings(last_heads.values().copied())?;
        let mut names = BTreeSet::new();
        for (name, cache) in entries {
            if *(cache.is_merged).get_or_insert_with(|| closing_ids.contains(&last_heads[name])) {
                names.insert(name.clone());
            }
        }
        Ok(names)
    }

    fn write_pushed_names(&self) -> Result<()> {
        let names = self.pushed.iter().rev().map(|(name, _)| name.clone());
        Ok(fs::write(&self.pushed_names_path, join_lines(names))?)
    }

    /// Also drops the names that git cannot hold beside `name`, so that they do not return after its deletion.
    fn insert_pushed_name(&mut self, name: &str) {
        if parse_branch(name).is_none() {
            return;
        }
        let is_below = |path: &str, directory: &str| {
            (path.strip_prefix(directory)).is_some_and(|suffix| suffix.starts_with('/'))
        };
        for names in [&mut self.pushed, &mut self.landed] {
            let others = names.iter().map(|(other, _)| other);
            let conflicts = others.filter(|other| is_below(name, other) || is_below(other, name));
            for other in Vec::from_iter(conflicts.cloned()) {
                names.pop(&other);
            }
        }
        self.recent.put(name.to_owned(), ());
        self.pushed.put(name.to_owned(), CachedSource::default());
    }
}

/// The refs of one request.
#[derive(Default)]
pub(super) struct Selection {
    /// The manifest of each ref.
    pub heads: BTreeMap<String, Id>,
    /// The ref of each protected branch, even if it has no tip yet.
    pub protected_names: BTreeSet<String>,
    /// Those of `protected_names` that only a committed tip can be. Their other heads are forks.
    pub committed_names: BTreeSet<String>,
    used_names: BTreeSet<String>,
}

impl Selection {
    /// Selects the protected branches, the refs that are one of `prefixes`, and then those that start with one.
    ///
    /// Fetches and pushes get the same selection: git compares the two for a lease, and for `--mirror`.
    pub(super) fn build(
        bridge: &Bridge<'_>,
        prefixes: &[String],
        named_refs: &mut NamedRefs,
    ) -> Result<Self> {
        let mut selection = Self::default();
        let records = bridge.store.list_branch_records()?;
        // `main` is protected before it has a record.
        if records.iter().all(|record| record.branch != "main") {
            let name = format!("{BRANCH_PREFIX}main");
            selection.protected_names.insert(name);
        }
        for record in records.iter().filter(|record| record.is_protected()) {
            let name = format!("{BRANCH_PREFIX}{}", record.branch);
            if record.are_heads_forks() {
                selection.committed_names.insert(name.clone());
            }
            selection.protected_names.insert(name);
        }
        for record in &records {
            let name = format!("{BRANCH_PREFIX}{}", record.branch);
            if let Some(tip) = record.get_tip()
                && !selection.is_passed_tip_name(&name)
            {
                selection.add_ref(&name, tip);
            }
        }
        for (branch, id) in bridge.store.list_passed_tips()? {
            selection.add_ref(&format!("{BRANCH_PREFIX}{branch}{PASSED_SUFFIX}"), id);
        }
        for name in prefixes {
            if !selection.heads.contains_key(name)
                && !selection.is_reserved(name)
                && let Some(head) = find_named_head(bridge, name, &mut CachedSource::default())?
            {
                selection.add_ref(name, head);
                if let Some(branch) = parse_branch(name) {
                    named_refs.recent.put(name.clone(), ());
                    if bridge.store.list_heads(Some(branch), true)?.is_empty() {
                        let landed = &mut named_refs.landed;
                        landed.get_or_insert(name.clone(), CachedSource::default);
                    }
                }
            }
        }
        for prefix in prefixes {
            if BRANCH_PREFIX.starts_with(prefix.as_str()) {
                selection.add_open_branches(bridge, "", named_refs)?;
            } else if let Some(branch_prefix) = prefix.strip_prefix(BRANCH_PREFIX) {
                selection.add_open_branches(bridge, branch_prefix, named_refs)?;
            }
        }
        selection.add_retained_branches(bridge, prefixes, named_refs)?;
        Ok(selection)
    }

    /// Adds the `landed` and `pushed` ones of `named_refs` that start with one of `prefixes`, if git can hold them.
    /// Only git knows whether a push is forced, so it must be shown a landed branch to check the ancestry.
    fn add_retained_branches(
        &mut self,
        bridge: &Bridge<'_>,
        prefixes: &[String],
        named_refs: &mut NamedRefs,
    ) -> Result<()> {
        let NamedRefs { landed, pushed, .. } = named_refs;
        let mut displaced_names = Vec::new();
        for (name, cache) in landed.iter_mut().chain(&mut *pushed) {
            if !prefixes.iter().any(|prefix| name.starts_with(prefix))
                || self.heads.contains_key(name)
                || self.protected_names.contains(name)
            {
                continue;
            }
            if check_ref_name(name, &self.protected_names).is_ok()
                && check_ref_name(name, &self.used_names).is_ok()
            {
                if let Some(head) = find_named_head(bridge, name, cache)? {
                    self.add_ref(name, head);
                }
            } else if bridge
                .store
                .list_heads(parse_branch(name), true)?
                .is_empty()
            {
                displaced_names.push(name.clone());
            }
        }
        // Each return of such a name would make every clone's fetch fail until it prunes.
        for name in &displaced_names {
            landed.pop(name);
            pushed.pop(name);
        }
        if !displaced_names.is_empty() {
            // A fetch must work on a full disk. The next push writes the file again.
            let _ = named_refs.write_pushed_names();
        }
        Ok(())
    }

    fn add_open_branches(
        &mut self,
        bridge: &Bridge<'_>,
        prefix: &str,
        named_refs: &NamedRefs,
    ) -> Result<()> {
        let mut heads = bridge
            .store
            .list_open_heads(prefix, MAX_LISTED_HEAD_COUNT + 1)?;
        if heads.len() > MAX_LISTED_HEAD_COUNT {
            heads.clear();
            for (name, ()) in &named_refs.recent {
                let branch = &name[BRANCH_PREFIX.len()..];
                if branch.starts_with(prefix) && !self.heads.contains_key(name) {
                    heads.extend(bridge.store.list_heads(Some(branch), true)?);
                }
            }
        }
        heads.dedup_by(|head, newer_head| head.branch == newer_head.branch);
        for head in heads {
            let name = format!("{BRANCH_PREFIX}{}", head.branch);
            if !self.is_reserved(&name) {
                self.add_ref(&name, head.id);
            }
        }
        Ok(())
    }

    /// Whether the ref `name` can only be a committed tip, or a protected branch's passed tip.
    fn is_reserved(&self, name: &str) -> bool {
        self.committed_names.contains(name) || self.is_passed_tip_name(name)
    }

    /// Whether `name` means the passed tip of a protected branch, which precedes any branch of that name.
    fn is_passed_tip_name(&self, name: &str) -> bool {
        name.strip_suffix(PASSED_SUFFIX)
            .is_some_and(|name| self.protected_names.contains(name))
    }

    /// Keeps the first head of a name. One that git cannot hold beside the earlier ones is named by its manifest.
    fn add_ref(&mut self, name: &str, head: Id) {
        if self.heads.contains_key(name) {
            return;
        }
        let is_displacing = !self.protected_names.contains(name)
            && check_ref_name(name, &self.protected_names).is_err();
        let name = if is_displacing || check_ref_name(name, &self.used_names).is_err() {
            format!("{MANIFEST_NAMESPACE}{head}")
        } else {
            name.to_owned()
        };
        self.used_names.insert(name.clone());
        self.heads.insert(name, head);
    }
}

/// Returns what the ref `name` means, unless that is a tip. A landed branch means its last commit.
fn find_named_head(
    bridge: &Bridge<'_>,
    name: &str,
    cache: &mut CachedSource,
) -> Result<Option<Id>> {
    if let Some(id) = name
        .strip_prefix(MANIFEST_NAMESPACE)
        .and_then(|id| id.parse().ok())
    {
        return Ok(bridge.is_visible(id)?.then_some(id));
    }
    let Some(branch) = parse_branch(name) else {
        return Ok(None);
    };
    let heads = bridge.store.list_heads(Some(branch), false)?;
    if let Some(open_head) = heads.iter().find(|head| !head.closed) {
        *cache = CachedSource::default();
        return Ok(Some(open_head.id));
    }
    let head_ids = Vec::from_iter(heads.iter().map(|head| head.id));
    if cache.head_ids != head_ids {
        let source = find_landed_source(bridge, &heads)?;
        *cache = CachedSource {
            head_ids,
            source,
            is_merged: None,
        };
    }
    Ok(cache.source)
}

/// Returns the branch of the ref `name`, if it has a valid one.
fn parse_branch(name: &str) -> Option<&str> {
    name.strip_prefix(BRANCH_PREFIX)
        .filter(|branch| validate_branch(branch).is_ok())
}
