//! What the whole repository already has of a source (journal/design/imports-see-the-whole-repository.md).

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind, Manifest};
use weir_history::History;

use super::last_import::list_last_imports;
use super::manifests::build_time_query;
use super::{Commit, ImportOptions};
use crate::commit::CommitText;
use crate::existing::ExistingCommits;
use crate::{Bridge, Catalog, GitError, Result, TimeQuery, skip_ref_manifests};

/// These keep the JSON of a query under 1 MiB.
const MAX_QUERY_COMMIT_COUNT: usize = 32_768;
const MAX_QUERY_BRANCH_COUNT: usize = 2048;
const MAX_QUERY_ANCESTOR_COUNT: usize = 512;

/// A part of a source, for [`match_import`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ImportQuery {
    /// Each commit's time in seconds, and a hash of its text. A collision only costs a fetch.
    pub commits: BTreeSet<(i64, u32)>,
    /// As in [`TimeQuery`].
    pub ancestors: BTreeSet<Id>,
    /// The names of branches.
    pub branches: BTreeSet<String>,
    /// The stored commit of each of some branches. A hub of 0.6.0 refuses this field.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tips: BTreeMap<String, Id>,
}

/// The answer to an [`ImportQuery`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportMatches {
    /// The manifests that the commits may be, and those between them that only stand for a ref.
    pub ids: BTreeSet<Id>,
    /// For each protected branch, the git commits that it was last imported or pushed at.
    pub last_imports: BTreeMap<String, Vec<Id>>,
    /// The manifests that close a commit from git on one of the branches, only because a landing's source descends from it.
    #[serde(default)]
    pub merge_closing_ids: BTreeSet<Id>,
    /// The branches of [`ImportQuery::tips`] that need no new head. A scoped leaf lacks the heads that show it.
    #[serde(default)]
    pub current_branches: BTreeSet<String>,
}

/// Answers a query for the whole repository, and makes the manifests of the answer visible.
pub type ImportMatcher<'a> = &'a dyn Fn(ImportQuery) -> weir_history::Result<ImportMatches>;

/// Answers `query` on a node that has the whole repository.
pub fn match_import(
    query: &ImportQuery,
    catalog: &dyn Catalog,
    history: &History,
) -> Result<ImportMatches> {
    let mut matches = ImportMatches::default();
    let time_query = TimeQuery {
        seconds: query.commits.iter().map(|&(seconds, _)| seconds).collect(),
        ancestors: query.ancestors.clone(),
    };
    for id in catalog.find_by_time(&time_query)? {
        let manifest = history.read_manifest(id)?;
        let key = make_commit_key(&CommitText::from_header(manifest.header()));
        if !query.commits.contains(&key) {
            continue;
        }
        matches.ids.insert(id);
        for &(mut parent) in &manifest.header().parents {
            let commit = skip_ref_manifests(history, parent)?;
            while parent != commit {
                matches.ids.insert(parent);
                parent = history.read_manifest(parent)?.header().parents[0];
            }
        }
    }
    for record in catalog.list_branch_records()? {
        if query.branches.contains(&record.branch)
            && let Some(tip) = record.get_tip()
            && let ids = list_last_imports(history, &record.branch, tip)?
            && !ids.is_empty()
        {
            matches.last_imports.insert(record.branch, ids);
        }
    }
    let bridge = Bridge {
        store: catalog,
        history,
        report_progress: &|_| Ok(()),
    };
    matches.merge_closing_ids = bridge.list_merge_closings(
        query
            .branches
            .iter()
            .chain(query.tips.keys())
            .map(String::as_str),
    )?;
    for (branch, &tip) in &query.tips {
        if bridge.is_branch_current(branch, tip, &matches.merge_closing_ids)? {
            matches.current_branches.insert(branch.clone());
        }
    }
    Ok(matches)
}

fn make_commit_key(text: &CommitText) -> (i64, u32) {
    let hash = Id::compute(
        Kind::Blob,
        &[&text.headers[..], b"\n", &text.message].concat(),
    );
    (
        text.get_time_microseconds() / 1_000_000,
        hash.get_prefix() as u32,
    )
}

/// Makes visible each manifest that one of `commits` may be, and returns the matches of `branches`.
pub(super) fn fetch_matches<'a>(
    commits: &[Commit],
    branches: impl Iterator<Item = &'a String>,
    options: &ImportOptions<'_>,
) -> Result<ImportMatches> {
    let mut matches = ImportMatches::default();
    let Some(matcher) = options.matcher else {
        return Ok(matches);
    };
    let ancestors = Some(build_time_query(commits).ancestors)
        .filter(|ancestors| ancestors.len() <= MAX_QUERY_ANCESTOR_COUNT)
        .unwrap_or_default();
    for commits in commits.chunks(MAX_QUERY_COMMIT_COUNT) {
        matcher(ImportQuery {
            commits: commits
                .iter()
                .map(|commit| make_commit_key(&commit.text))
                .collect(),
            ancestors: ancestors.clone(),
            ..ImportQuery::default()
        })?;
    }
    let branches = Vec::from_iter(branches.cloned());
    for branches in branches.chunks(MAX_QUERY_BRANCH_COUNT) {
        let query = ImportQuery {
            branches: branches.iter().cloned().collect(),
            ..ImportQuery::default()
        };
        let answer = matcher(query)?;
        matches.last_imports.extend(answer.last_imports);
        matches.merge_closing_ids.extend(answer.merge_closing_ids);
    }
    Ok(matches)
}

/// Returns [`ImportMatches::current_branches`] for `tips`.
pub(super) fn fetch_current_branches(
    tips: &BTreeMap<String, Id>,
    options: &ImportOptions<'_>,
) -> Result<BTreeSet<String>> {
    let mut branches = BTreeSet::new();
    let Some(matcher) = options.matcher else {
        return Ok(branches);
    };
    for tips in Vec::from_iter(tips.clone()).chunks(MAX_QUERY_BRANCH_COUNT) {
        let query = ImportQuery {
            tips: tips.iter().cloned().collect(),
            ..ImportQuery::default()
        };
        branches.extend(matcher(query)?.current_branches);
    }
    Ok(branches)
}

/// Makes visible each manifest that has one of the `texts`, and loads those.
pub(super) fn fetch_commits_by_text<'a>(
    bridge: &Bridge<'_>,
    texts: impl Iterator<Item = &'a CommitText>,
    options: &ImportOptions<'_>,
) -> Result<ExistingCommits> {
    let keys = Vec::from_iter(texts.map(make_commit_key));
    if let Some(matcher) = options.matcher {
        for keys in keys.chunks(MAX_QUERY_COMMIT_COUNT) {
            matcher(ImportQuery {
                commits: keys.iter().copied().collect(),
                ..ImportQuery::default()
            })?;
        }
    }
    let query = TimeQuery {
        seconds: keys.iter().map(|&(seconds, _)| seconds).collect(),
        ..TimeQuery::default()
    };
    ExistingCommits::load(bridge, &query)
}

/// Fails unless `tip` of `branch`, which may be one of `new_manifests`, descends from each of `last_imports`.
pub(super) fn check_descent(
    bridge: &Bridge<'_>,
    branch: &str,
    tip: Id,
    new_manifests: &[Manifest],
    last_imports: &[Id],
) -> Result<()> {
    let new_manifests: HashMap<Id, &Manifest> = new_manifests
        .iter()
        .map(|manifest| (manifest.id(), manifest))
        .collect();
    let (mut stack, mut seen_ids, mut stored_ids) = (vec![tip], HashSet::new(), Vec::new());
    while let Some(id) = stack.pop() {
        match new_manifests.get(&id) {
            _ if !seen_ids.insert(id) => {}
            Some(manifest) => stack.extend(&manifest.header().parents),
            None => stored_ids.push(id),
        }
    }
    for &last_import in last_imports {
        let id = skip_ref_manifests(bridge.history, last_import)?;
        if !stored_ids.contains(&id)
            && (bridge
                .history
                .find_independent_heads(&[&stored_ids[..], &[id]].concat())?)
            .contains(&id)
        {
            return Err(GitError::DivergedBranch {
                branch: branch.to_owned(),
                id,
            });
        }
    }
    Ok(())
}
