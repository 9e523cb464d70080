//! The commits and the refs of one update.

use std::collections::BTreeMap;
use std::fs;
use std::mem::take;
use std::time::SystemTime;

use gix_hash::ObjectId;
use weir_format::path::is_within;
use weir_format::{Id, Kind};
use weir_os::files::allow_absence;

use crate::barrier::{Barrier, GuardedFile, GuardedRefs, UPDATE_LOCK_TIMEOUT, wait_for_git_locks};
use crate::commits::{CommitWriter, REMOTE_PREFIX, TAG_PREFIX, WrittenHistory};
use crate::files::{Files, delete_file};
use crate::gaps::remove_gap_commits;
use crate::graph::CommitGraph;
use crate::index_state::{MERGE_AUTOSTASH_FILE, SEQUENCE_DIRECTORIES};
use crate::input::refund_after;
use crate::links::KnownAncestry;
use crate::prune::find_used_commits;
use crate::races::PreviousHead;
use crate::record::{CommitRecord, Record};
use crate::reflog::read_last_reflog_entry;
use crate::refs::{
    BRANCH_PREFIX, GitHead, MERGE_HEAD_FILE, Refs, encode_id_lines, is_valid_ref_name,
};
use crate::replacements::{REPLACEMENT_PREFIX, is_own_replacement, write_replacements};
use crate::tree::TreeBuilder;
use crate::{MAIN_BRANCH, Result, Target, TreePath};

/// Where a ref with private commits is kept when weir needs its name.
const REPLACED_PREFIX: &str = "refs/weir/replaced/";
/// The state of a git command that stopped at a conflict. It is void once weir has replaced the index.
const CONFLICT_STATE_FILES: [&str; 6] = [
    "MERGE_MSG",
    "SQUASH_MSG",
    "MERGE_MODE",
    "AUTO_MERGE",
    "CHERRY_PICK_HEAD",
    "REVERT_HEAD",
];

/// The new target of each ref, by full name. `None` deletes it.
type RefChanges = BTreeMap<String, Option<ObjectId>>;

/// What git had before the update.
pub(crate) struct OldState<'a> {
    refs: Refs<'a>,
    head: GitHead,
    /// The refs that git has made or moved.
    private_refs: BTreeMap<String, ObjectId>,
    /// The names of weir's replacement refs, and of those that a killed update has failed to replace.
    obsolete_names: Vec<String>,
    /// The hash of the packed refs.
    packed_hash: Id,
    /// The nearest commits that weir wrote, from `private_refs`.
    base_ids: Vec<ObjectId>,
}

/// The commits of an update, and how they are related.
pub(crate) struct LinkedHistory {
    written: WrittenHistory,
    ancestry: KnownAncestry,
    /// The manifests of the position and of the private refs, with their ancestors.
    used_ids: Vec<Id>,
    replacements: BTreeMap<String, ObjectId>,
}

/// Writes the refs that are not guarded, and returns the content of the others. Makes `record` describe the result.
///
/// Unless `has_moved`, git keeps the private commits of its `HEAD`.
pub(crate) fn prepare_refs(
    files: &Files,
    record: &mut Record,
    target: &Target<'_>,
    (old, mut history): (OldState<'_>, LinkedHistory),
    has_moved: bool,
) -> Result<GuardedRefs> {
    let mut replaced_refs = record.get_unreplaced_refs(old.packed_hash).to_vec();
    replaced_refs.extend(record.refs.clone());
    let head = choose_head(record, target, &old, &mut history.written, has_moved);
    let mut changes = list_ref_changes(record, &old, &history.written.refs, has_moved);
    if history.written.lacks_tag {
        let is_tag = |name: &String, _: &mut _| name.starts_with(TAG_PREFIX);
        for (name, _) in record.refs.extract_if(.., is_tag) {
            if !old.private_refs.contains_key(&name) {
                changes.entry(name).or_insert(None);
            }
        }
    }
    old.refs.preserve_linked_heads(&mut changes)?;
    write_replaced_refs(files, &mut changes)?;
    let merge_head = encode_id_lines(head.merge_commits.iter().copied());
    files.update_optional_file(MERGE_HEAD_FILE, &merge_head)?;
    if has_moved {
        reset_command_state(files, record, target)?;
        let previous_id = match old.head.commit == head.commit {
            true => record.previous_head.map(|previous| previous.commit),
            false => old.head.commit,
        };
        record.previous_head = previous_id.map(|commit| PreviousHead {
            commit,
            move_time: SystemTime::now(),
        });
    }
    if has_moved && record.packs.needs_pruning() {
        // The replacements are no roots, since they link all commits. An amended commit does not reach its base.
        let base_lines = encode_id_lines(old.base_ids);
        let texts = [head.encode(), old.refs.apply_changes(&changes)?, base_lines].concat();
        prune_history(files, record, target, &mut history, &texts)?;
    }
    record.replacement_ids = history.replacements.values().copied().collect();
    changes.extend((history.replacements.into_iter()).map(|(name, id)| (name, Some(id))));
    let content = GuardedRefs {
        packed_refs: old.refs.apply_changes(&changes)?,
        head: head.encode(),
    };
    record.position = Some(target.position.clone());
    record.head = head;
    record.ref_version = target.ref_version.clone();
    record.lacks_history = history.written.lacks_history || history.ancestry.lacks_history;
    record.refs.extend(history.written.refs);
    replaced_refs
        .retain(|(name, id)| record.refs.get(name) != Some(id) && changes.contains_key(name));
    (record.replaced_refs, record.replaced_refs_hash) = (replaced_refs, Some(old.packed_hash));
    write_remote_head(files, record)?;
    Ok(content)
}

pub(crate) fn read_old_state<'a>(
    files: &'a Files,
    barrier: &Barrier,
    record: &mut Record,
    target: &Target<'_>,
    has_moved: bool,
) -> Result<OldState<'a>> {
    // git cannot start to move a branch behind the barrier, but it can finish.
    let branch_ref = format!("{BRANCH_PREFIX}{}", target.position.branch);
    let names = record.iterate_branch_refs().chain([&*branch_ref]);
    let names = names.filter(|name| is_valid_ref_name(name));
    wait_for_git_locks(files, names, UPDATE_LOCK_TIMEOUT)?;
    let refs = Refs::open(files, &barrier.locate_previous(GuardedFile::PackedRefs)?)?;
    let head_path = barrier.locate_previous(GuardedFile::Head)?;
    if has_moved {
        refs.delete_zeroed_head_ref(&head_path)?;
    }
    let graph = CommitGraph::open(files, record);
    let (mut private_refs, mut obsolete_names) = (BTreeMap::new(), Vec::new());
    let packed_hash = Id::compute(Kind::Blob, &refs.apply_changes(&RefChanges::new())?);
    let unreplaced_refs = record.get_unreplaced_refs(packed_hash);
    for (name, id) in refs.list_targets()? {
        if record.replacement_ids.contains(&id) && name.starts_with(REPLACEMENT_PREFIX)
            || is_own_replacement(&name, id, &graph)?
            || unreplaced_refs
                .iter()
                .any(|old| old.1 == id && old.0 == name)
        {
            obsolete_names.push(name);
        } else if record.refs.get(&name) != Some(&id) {
            private_refs.insert(name, id);
        }
    }
    let mut root_refs = Vec::from_iter(&private_refs);
    root_refs.sort_by_key(|(name, _)| !name.starts_with("refs/remotes/"));
    let root_ids = root_refs.into_iter().map(|(_, &id)| id);
    let mut unrelated_ids = record.unrelated_ids.clone();
    // git cannot merge a history that is unreadable either.
    let bases = refund_after(|| graph.find_bases_of_roots(root_ids, &mut unrelated_ids))
        .inspect_err(|error| tracing::warn!(%error, "cannot read the history of git's refs"));
    let base_ids = bases.iter().flatten().map(|base| base.git_id).collect();
    drop(graph);
    record.unrelated_ids = unrelated_ids;
    Ok(OldState {
        head: refs.read_head(&head_path)?,
        refs,
        private_refs,
        obsolete_names,
        packed_hash,
        base_ids,
    })
}

/// Writes the commits of the position, the merge bases, the gap commits and the replacements.
pub(crate) fn write_history(
    files: &Files,
    record: &mut Record,
    target: &Target<'_>,
    old: &OldState<'_>,
    trees: &mut TreeBuilder,
) -> Result<LinkedHistory> {
    let head_ids = [
        old.head.commit.as_slice(),
        &old.head.merge_commits,
        &old.base_ids,
    ]
    .concat();
    let used_commits = CommitGraph::open(files, record).find_bases(&head_ids)?;
    let used_git_ids = Vec::from_iter(used_commits.iter().map(|commit| commit.git_id));
    let gaps = remove_gap_commits(&mut record.commits, |id| used_git_ids.contains(&id));
    let graph = CommitGraph::open(files, record);
    let mut bases = graph.find_bases(&old.base_ids)?;
    bases.extend(graph.find_ancestors(&bases).into_values());
    let private_bases = Vec::from_iter(bases.iter().map(|base| (base.manifest_id, base.git_id)));
    let mut used_ids = Vec::from_iter(private_bases.iter().map(|&(id, _)| id));
    drop(graph);

    let previous_main = record.refs.get(&format!("{REMOTE_PREFIX}{MAIN_BRANCH}"));
    let (previous_main, previous_fork) = (previous_main.copied(), record.unlanded_fork);
    let previous_tags = take(&mut record.nearest_tags);
    let mut writer = CommitWriter::new(target, record, trees);
    let mut written =
        writer.write_history(private_bases, previous_main, previous_fork, previous_tags)?;
    used_ids.extend(written.git_ids.keys());
    let ancestry = writer.write_merge_bases(used_ids.clone())?;
    written.advance_main(&ancestry);
    record.unlanded_fork = written.unlanded_fork;
    record.nearest_tags = take(&mut written.nearest_tags);
    let mut history = LinkedHistory {
        written,
        ancestry,
        used_ids,
        replacements: BTreeMap::new(),
    };
    history.link_commits(files, record, target, &gaps, trees)?;
    Ok(history)
}

impl LinkedHistory {
    /// Links the commits of `record`, inserts their gap commits, and writes the replacements.
    fn link_commits(
        &mut self,
        files: &Files,
        record: &mut Record,
        target: &Target<'_>,
        old_gaps: &[CommitRecord],
        trees: &mut TreeBuilder,
    ) -> Result<()> {
        self.ancestry
            .link_commits(&mut record.commits, &self.written.git_ids);
        let mut writer = CommitWriter::new(target, record, trees);
        self.written.lacks_history |= writer.insert_gap_commits(old_gaps, &self.used_ids)?;
        let aliased_ids = record.aliased_submodule_ids.get_or_insert_default();
        aliased_ids.append(&mut trees.aliased_submodule_ids);
        let graph = CommitGraph::open(files, record);
        let landed_ids = &self.ancestry.landed_ids;
        self.replacements = write_replacements(&record.commits, landed_ids, &mut trees.objects)?;
        // A graft ends when `git gc` has deleted its private commit.
        for &[id, graft_id] in record.grafts.iter().filter(|[id, _]| graph.contains(*id)) {
            self.written
                .refs
                .insert(format!("{REPLACEMENT_PREFIX}{id}"), graft_id);
        }
        Ok(())
    }
}

/// Returns the new `HEAD`, and makes the refs of `written` agree with it.
fn choose_head(
    record: &Record,
    target: &Target<'_>,
    old: &OldState<'_>,
    written: &mut WrittenHistory,
    has_moved: bool,
) -> GitHead {
    let is_private = |id: &ObjectId| record.commits.iter().all(|commit| commit.git_id != *id);
    let mut head = build_head(&target.position.branch, &written.head_ids);
    if !has_moved && old.head != GitHead::default() {
        head.branch.clone_from(&old.head.branch);
        if old.head.commit.is_none_or(|id| is_private(&id)) || !old.head.merge_commits.is_empty() {
            head = old.head.clone();
        }
    } else if target.is_detached && head.commit.is_some() {
        head.branch = None;
    }
    if let Some(name) = head.get_ref_name() {
        match head.commit.filter(|id| !is_private(id)) {
            Some(id) => written.refs.insert(name, id),
            None => written.refs.remove(&name),
        };
    }
    head
}

/// Returns the changes that write `new_refs`, and that keep the private commits whose refs are in their way.
fn list_ref_changes(
    record: &Record,
    old: &OldState<'_>,
    new_refs: &BTreeMap<String, ObjectId>,
    has_moved: bool,
) -> RefChanges {
    let commits = record.index_commits();
    // While the tree has not moved, git may return to the branch that it has left.
    let unchanged_names =
        (record.refs.keys()).filter(|name| has_moved && !old.private_refs.contains_key(*name));
    let deleted_names = unchanged_names.chain(&old.obsolete_names);
    let mut changes = RefChanges::from_iter(deleted_names.map(|name| (name.clone(), None)));
    for (name, &id) in new_refs {
        changes.insert(name.clone(), Some(id));
        // The private commits of the branch that was checked out are in the files, and in the reflog.
        if let Some(&old_id) = old
            .private_refs
            .get(name)
            .filter(|id| !commits.contains_key(*id))
            && old.head.get_ref_name().as_ref() != Some(name)
        {
            changes.insert(format!("{REPLACED_PREFIX}{old_id}"), Some(old_id));
        }
        // git cannot have both `NAME` and `NAME/PART`.
        for (other_name, &old_id) in &old.private_refs {
            let [name, other] = [name, other_name].map(String::as_bytes);
            if name != other && (is_within(name, other) || is_within(other, name)) {
                changes.insert(other_name.clone(), None);
                changes.insert(format!("{REPLACED_PREFIX}{old_id}"), Some(old_id));
            }
        }
    }
    changes
}

/// Takes the refs under [`REPLACED_PREFIX`] out of `changes`, and writes them as loose refs. The branches that they
/// preserve are deleted before `packed-refs` is written, and the update may be killed in between.
fn write_replaced_refs(files: &Files, changes: &mut RefChanges) -> Result<()> {
    for (name, id) in changes.extract_if(.., |name, _| name.starts_with(REPLACED_PREFIX)) {
        files.create_directory("refs/weir")?;
        files.create_directory(REPLACED_PREFIX)?;
        files.replace_file(name, &encode_id_lines(id))?;
    }
    Ok(())
}

/// Ends the git commands that a move of the tree has made void, and records the move.
fn reset_command_state(files: &Files, record: &mut Record, target: &Target<'_>) -> Result<()> {
    record.refs.clear();
    for name in CONFLICT_STATE_FILES {
        delete_file(&files.join(name))?;
    }
    // Only a forced checkout moves the tree while git is stopped in a sequence.
    if record.index.unfinished_command.is_none() {
        delete_file(&files.join(MERGE_AUTOSTASH_FILE))?;
        for name in SEQUENCE_DIRECTORIES {
            allow_absence(fs::remove_dir_all(files.join(name)))?;
        }
    }
    let conflicted_paths = target.conflicted_paths.iter();
    record
        .index
        .conflicted_paths
        .extend(conflicted_paths.map(|path| TreePath(path.to_vec())));
    record.picked_paths = target.pick.map(|_| {
        let paths = target.merged_files.iter().map(|(path, _)| path);
        let paths = paths.chain(&target.conflicted_paths);
        paths.map(|path| TreePath(path.to_vec())).collect()
    });
    record.has_parents_from_git = target.is_detached;
    record.last_reflog_entry = read_last_reflog_entry(files)?;
    Ok(())
}

/// Drops the commits that neither `root_text` nor a file of git names. Their objects are deleted later.
fn prune_history(
    files: &Files,
    record: &mut Record,
    target: &Target<'_>,
    history: &mut LinkedHistory,
    root_text: &[u8],
) -> Result<()> {
    let bases = record
        .commits
        .iter()
        .filter(|commit| history.ancestry.base_ids.contains(&commit.manifest_id));
    let base_lines = encode_id_lines(bases.map(|commit| commit.git_id));
    let root_text = [root_text, &base_lines].concat();
    let used_ids = match refund_after(|| find_used_commits(files, record, &root_text)) {
        Ok(ids) => ids,
        Err(error) => {
            tracing::warn!(%error, "cannot prune the commits of a git directory");
            return Ok(());
        }
    };
    let gaps = remove_gap_commits(&mut record.commits, |_| false);
    record
        .commits
        .retain(|commit| used_ids.contains(&commit.git_id));
    // The gap commits are inserted again, for exactly the commits that remain.
    let mut trees = TreeBuilder::open(files, record, target.history, target.shared_packs)?;
    history.link_commits(files, record, target, &gaps, &mut trees)?;
    record.packs = trees.objects.detach_pack()()?;
    record.packs.has_obsolete_link = false;
    record.packs.has_unused_objects = true;
    Ok(())
}

/// A branch whose name git does not allow gets a detached `HEAD`.
fn build_head(branch: &str, parent_ids: &[ObjectId]) -> GitHead {
    let branch = if is_valid_ref_name(&format!("{BRANCH_PREFIX}{branch}")) {
        Some(branch)
    } else {
        parent_ids.is_empty().then_some(MAIN_BRANCH)
    };
    GitHead {
        branch: branch.map(str::to_owned),
        commit: parent_ids.first().copied(),
        merge_commits: parent_ids.iter().skip(1).copied().collect(),
    }
}

/// Adds `.weir` to `info/exclude`, which a tool may have overwritten.
pub(crate) fn exclude_metadata_directory(files: &Files) -> Result<()> {
    let rules = files.read_file("info/exclude")?.unwrap_or_default();
    if !rules
        .split(|&byte| byte == b'\n')
        .any(|line| line == b"/.weir")
    {
        files.create_directory("info")?;
        files.replace_file("info/exclude", &[&rules, &b"\n/.weir\n"[..]].concat())?;
    }
    Ok(())
}

/// Writes `origin/HEAD`, from which tools learn the default branch.
fn write_remote_head(files: &Files, record: &Record) -> Result<()> {
    let main_ref = format!("{REMOTE_PREFIX}{MAIN_BRANCH}");
    let mut remote_head = String::new();
    if record.refs.contains_key(&main_ref) {
        files.create_directory("refs/remotes")?;
        files.create_directory(REMOTE_PREFIX)?;
        remote_head = format!("ref: {main_ref}\n");
    }
    Ok(files.update_optional_file(&format!("{REMOTE_PREFIX}HEAD"), remote_head.as_bytes())?)
}
