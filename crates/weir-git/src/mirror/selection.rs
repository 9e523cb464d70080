//! Which branches a client is shown.
//!
//! A fleet abandons millions of task branches, which no git client could list. So a task branch is exported only when
//! a client asks for it, by its name or by a prefix that few branches have.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use lru::LruCache;
use weir_format::{Id, validate_branch};

use super::BRANCH_PREFIX;
use crate::export::{check_ref_name, find_landed_source};
use crate::{Bridge, Result};

/// `refs/weir/ID` is the commit of the manifest ID.
pub(super) const MANIFEST_NAMESPACE: &str = "refs/weir/";
/// A prefix with more open heads than this lists only protected branches and [`NamedRefs`].
const MAX_LISTED_HEAD_COUNT: usize = 1000;
const MAX_NAMED_REF_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// How long pushes are shown a landed branch that a client has named. A fetch does not list it, so meanwhile a lease
/// on its absence fails, and `git push --prune` deletes it.
const LANDED_REF_LIFETIME: Duration = Duration::from_secs(600);
/// How many such branches a push is shown. It writes their refs, and the next fetch deletes them.
const MAX_LANDED_REF_COUNT: usize = 16;

/// The branches that clients have fetched by name or pushed most recently, as ref names. One that had no open head
/// then has the time of that request.
pub(super) struct NamedRefs(LruCache<String, Option<Instant>>);

impl NamedRefs {
    pub(super) fn from_names<'a>(names: impl Iterator<Item = &'a String>) -> Self {
        let mut named_refs = Self(LruCache::new(MAX_NAMED_REF_COUNT));
        for name in names {
            named_refs.insert(name);
        }
        named_refs
    }

    /// Returns the prefixes whose refs a push is shown. Only git knows whether a push is forced, so they include the
    /// landed branches that clients have just named, unless git cannot hold one beside an open or more recent one.
    pub(super) fn list_push_prefixes(&mut self, bridge: &Bridge<'_>) -> Result<Vec<String>> {
        let mut landed_names = Vec::new();
        for (name, request_time) in &self.0 {
            if request_time.is_some_and(|time| time.elapsed() < LANDED_REF_LIFETIME)
                && !has_open_head(bridge, name)?
            {
                landed_names.push(name.clone());
            }
        }
        landed_names.truncate(MAX_LANDED_REF_COUNT);
        let mut prefixes = vec![BRANCH_PREFIX.to_owned()];
        if !landed_names.is_empty() {
            let mut used_names = Selection::build(bridge, &prefixes, self)?.used_names;
            prefixes.extend(landed_names.into_iter().filter(|name| {
                check_ref_name(name, &used_names).is_ok() && used_names.insert(name.clone())
            }));
        }
        Ok(prefixes)
    }

    pub(super) fn insert(&mut self, name: &str) {
        self.0.put(name.to_owned(), None);
    }
}

fn has_open_head(bridge: &Bridge<'_>, name: &str) -> Result<bool> {
    let branch = name.strip_prefix(BRANCH_PREFIX);
    Ok(!bridge.store.list_heads(branch, true)?.is_empty())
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
            if let Some(tip) = record.get_tip() {
                selection.add_ref(&format!("{BRANCH_PREFIX}{}", record.branch), tip);
            }
        }
        for name in prefixes {
            if !selection.heads.contains_key(name)
                && !selection.committed_names.contains(name)
                && let Some(head) = find_named_head(bridge, name)?
            {
                selection.add_ref(name, head);
                // A push's listing of a landed branch is no request for it.
                let is_listing = prefixes[0] == BRANCH_PREFIX && named_refs.0.contains(name);
                if name.starts_with(BRANCH_PREFIX) && !is_listing {
                    let request_time = (!has_open_head(bridge, name)?).then(Instant::now);
                    named_refs.0.put(name.clone(), request_time);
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
        Ok(selection)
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
            for (name, _) in &named_refs.0 {
                let branch = &name[BRANCH_PREFIX.len()..];
                if branch.starts_with(prefix) && !self.heads.contains_key(name) {
                    heads.extend(bridge.store.list_heads(Some(branch), true)?);
                }
            }
        }
        heads.dedup_by(|head, newer_head| head.branch == newer_head.branch);
        for head in heads {
            let name = format!("{BRANCH_PREFIX}{}", head.branch);
            if !self.committed_names.contains(&name) {
                self.add_ref(&name, head.id);
            }
        }
        Ok(())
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
fn find_named_head(bridge: &Bridge<'_>, name: &str) -> Result<Option<Id>> {
    if let Some(id) = name
        .strip_prefix(MANIFEST_NAMESPACE)
        .and_then(|id| id.parse().ok())
    {
        return Ok(bridge.is_visible(id)?.then_some(id));
    }
    let Some(branch) = name
        .strip_prefix(BRANCH_PREFIX)
        .filter(|branch| validate_branch(branch).is_ok())
    else {
        return Ok(None);
    };
    let heads = bridge.store.list_heads(Some(branch), false)?;
    match heads.iter().find(|head| !head.closed) {
        Some(open_head) => Ok(Some(open_head.id)),
        None => find_landed_source(bridge, &heads),
    }
}
