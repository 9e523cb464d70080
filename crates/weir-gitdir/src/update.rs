//! One update of a git directory, behind its barrier.

use std::collections::BTreeMap;
use std::fs;

use foldhash::HashMap;
use gix_hash::ObjectId;
use weir_format::path::is_within;
use weir_os::files::allow_absence;

use crate::barrier::{Barrier, GuardedContent, GuardedFile};
use crate::commits::{CommitWriter, REMOTE_PREFIX};
use crate::files::{Files, delete_file};
use crate::gaps::{insert_gap_commits, remove_gap_commits};
use crate::graph::CommitGraph;
use crate::index::build_index;
use crate::index_state::{MERGE_AUTOSTASH_FILE, SEQUENCE_DIRECTORIES};
use crate::objects::ObjectCache;
use crate::pack::Pack;
use crate::prune::{MAX_PACK_COUNT, find_live_ids, prune_packs};
use crate::record::{Ancestry, RECORD_VERSION, Record};
use crate::reflog::read_last_reflog_entry;
use crate::refs::{
    BRANCH_PREFIX, GitHead, MERGE_HEAD_FILE, Refs, encode_id_lines, is_valid_ref_name,
};
use crate::replacements::{is_own_replacement, write_replacements};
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

/// Writes everything but the guarded files, whose content it returns, and makes `record` describe the result.
///
/// Unless `has_moved`, git keeps its index and the private commits of its `HEAD`.
pub(crate) fn prepare_update(
    files: &Files,
    barrier: &Barrier,
    record: &mut Record,
    target: &Target<'_>,
    has_moved: bool,
) -> Result<GuardedContent> {
    let refs = Refs::open(files, &barrier.locate_previous(GuardedFile::PackedRefs)?)?;
    let old_head_path = barrier.locate_previous(GuardedFile::Head)?;
    if has_moved {
        refs.delete_zeroed_head_ref(&old_head_path)?;
    }
    let old_head = refs.read_head(&old_head_path)?;
    let old_index_path = barrier.locate_previous(GuardedFile::Index)?;
    let old_index_metadata = allow_absence(old_index_path.metadata())?;
    let has_moved = has_moved || old_index_metadata.is_none();
    let mut private_refs = refs.list_targets()?;
    private_refs.retain(|name, id| record.refs.get(name) != Some(id));
    let graph = CommitGraph::open(files, record)?;
    let mut changes = BTreeMap::new();
    for (name, &id) in &private_refs {
        if is_own_replacement(name, id, &graph)? {
            changes.insert(name.clone(), None);
        }
    }
    private_refs.retain(|name, _| !changes.contains_key(name));
    let private_ids = Vec::from_iter(private_refs.values().copied());
    let used_commits = graph.find_bases(
        &[
            &private_ids,
            old_head.commit.as_slice(),
            &old_head.merge_commits,
        ]
        .concat(),
    )?;
    let used_git_ids = Vec::from_iter(used_commits.iter().map(|commit| commit.git_id));
    drop(graph);
    let mut gaps = remove_gap_commits(&mut record.commits, |id| used_git_ids.contains(&id));
    let graph = CommitGraph::open(files, record)?;
    let mut private_bases = graph.find_bases(&private_ids)?;
    private_bases.extend(graph.find_ancestors(&private_bases).into_values());
    let private_bases = Vec::from_iter(
        private_bases
            .iter()
            .map(|base| (base.manifest_id, base.git_id)),
    );
    let mut used_ids = Vec::from_iter(private_bases.iter().map(|&(id, _)| id));
    drop(graph);
    if record.version == 0 {
        for commit in &mut record.commits {
            commit.has_unverified_parents = matches!(commit.ancestry, Ancestry::Abridged { .. });
        }
    }

    let mut objects = ObjectCache::open(files, target.shared_pack_directory)?;
    if record.commits.is_empty() && record.head.commit.is_none() {
        record.aliased_submodule_ids.get_or_insert_default();
    }
    let mut trees = TreeBuilder::new(target.history, record.aliased_submodule_ids.clone());
    let mut new_commits = HashMap::default();
    let mut writer = CommitWriter {
        target,
        objects: &mut objects,
        trees: &mut trees,
        records: &mut record.commits,
        new_commits: &mut new_commits,
    };
    let previous_main = record.refs.get(&format!("{REMOTE_PREFIX}{MAIN_BRANCH}"));
    let mut written =
        writer.write_history(private_bases, previous_main.copied(), record.unlanded_fork)?;
    record.unlanded_fork = written.unlanded_fork;
    used_ids.extend(written.git_ids.keys());
    let ancestry = writer.write_merge_bases(used_ids)?;
    written.advance_main(&ancestry);
    gaps.extend(writer.write_gap_commits(&ancestry)?);
    record
        .aliased_submodule_ids
        .clone_from(&trees.aliased_submodule_ids);
    let link_commits = |record: &mut Record, gaps, objects: &mut ObjectCache<'_>| {
        ancestry.link_commits(&mut record.commits, &written.git_ids);
        insert_gap_commits(&mut record.commits, gaps);
        let graph = CommitGraph::open(files, record)?;
        write_replacements(
            &record.commits,
            &ancestry.landed_ids,
            &new_commits,
            &graph,
            objects,
        )
    };
    let mut replacements = link_commits(record, gaps, &mut objects)?;

    let commits = record.index_commits();
    let is_private = |id: &ObjectId| !commits.contains_key(id);
    let mut head = build_head(&target.position.branch, &written.head_ids);
    if !has_moved && old_head != GitHead::default() {
        head.branch.clone_from(&old_head.branch);
        if old_head.commit.is_none_or(|id| is_private(&id)) || !old_head.merge_commits.is_empty() {
            head = old_head.clone();
        }
    }
    if let Some(name) = head.get_ref_name() {
        match head.commit.filter(|id| !is_private(id)) {
            Some(id) => written.refs.insert(name, id),
            None => written.refs.remove(&name),
        };
    }
    // While the tree has not moved, git may return to the branch that it has left.
    if has_moved {
        let unchanged_names = record
            .refs
            .keys()
            .filter(|name| !private_refs.contains_key(*name));
        changes.extend(unchanged_names.map(|name| (name.clone(), None)));
    }
    for (name, &id) in &written.refs {
        changes.insert(name.clone(), Some(id));
        // The private commits of the branch that was checked out are in the files, and in the reflog.
        if let Some(&old_id) = private_refs.get(name).filter(|id| is_private(id))
            && old_head.get_ref_name().as_ref() != Some(name)
        {
            changes.insert(format!("{REPLACED_PREFIX}{old_id}"), Some(old_id));
        }
        // git cannot have both `NAME` and `NAME/PART`.
        for (other_name, &old_id) in &private_refs {
            let [name, other] = [name, other_name].map(String::as_bytes);
            if name != other && (is_within(name, other) || is_within(other, name)) {
                changes.insert(other_name.clone(), None);
                changes.insert(format!("{REPLACED_PREFIX}{old_id}"), Some(old_id));
            }
        }
    }
    refs.preserve_linked_heads(&mut changes)?;
    let mut content = GuardedContent {
        packed_refs: Vec::new(),
        head: head.encode(),
        index: Vec::new(),
        index_time: target.scan_time,
    };
    let mut new_index = None;
    match old_index_metadata {
        Some(metadata) if !has_moved => {
            (content.index, content.index_time) = (fs::read(old_index_path)?, metadata.modified()?);
        }
        _ => {
            // If the process dies after it has saved `record`, the next update must not keep the old index.
            delete_file(&old_index_path)?;
            let (index, encoding) = build_index(target, &record.index, trees, &mut objects)?;
            (new_index, content.index) = (Some(index), encoding);
        }
    }
    let mut packs = objects.finish()?;

    files.update_optional_file(
        MERGE_HEAD_FILE,
        &encode_id_lines(head.merge_commits.iter().copied()),
    )?;
    if has_moved {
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
        // A move has cleared the earlier paths. They stay if only a lost pack is rebuilt.
        record
            .index
            .conflicted_paths
            .extend(conflicted_paths.map(|path| TreePath(path.to_vec())));
        record.picked_paths = target.pick.map(|_| {
            let paths = target.merged_files.iter().map(|(path, _)| path);
            let paths = paths.chain(&target.conflicted_paths);
            paths.map(|path| TreePath(path.to_vec())).collect()
        });
        record.has_parents_from_git = false;
        record.move_time = Some(target.scan_time);
        record.last_reflog_entry = read_last_reflog_entry(files)?;
    }
    if let Some(index) = new_index.filter(|_| packs.len() > MAX_PACK_COUNT) {
        // The replacements are no roots, since they link all commits.
        let packed_refs = refs.apply_changes(&changes)?;
        let bases = record.commits.iter().filter(|commit| {
            ancestry.base_ids.contains(&commit.manifest_id) || commit.gap_child_id.is_some()
        });
        let base_lines = encode_id_lines(bases.map(|commit| commit.git_id));
        let live_ids = find_live_ids(
            files,
            record,
            [&content.head, &packed_refs, &base_lines],
            &index,
        )?;
        // Without its real parent, a landing's changes would include earlier ones.
        let landings = record.commits.iter().filter(|commit| {
            used_git_ids.contains(&commit.git_id)
                || written.git_ids.contains_key(&commit.manifest_id)
        });
        let parent_ids = landings
            .flat_map(|commit| commit.direct_parents.clone())
            .collect();
        let parent_ids = CommitGraph::open(files, record)?.find_reachable_ids(parent_ids)?;
        packs = prune_packs(
            files,
            target.shared_pack_directory,
            packs,
            &live_ids,
            &parent_ids,
        )?;
        let gaps = remove_gap_commits(&mut record.commits, |_| false);
        record.commits.retain(|commit| {
            live_ids.contains(&commit.git_id) || parent_ids.contains(&commit.git_id)
        });
        let mut objects = ObjectCache::new(files, target.shared_pack_directory);
        for pack in packs {
            objects.add_pack(pack);
        }
        replacements = link_commits(record, gaps, &mut objects)?;
        packs = objects.finish()?;
    }
    changes.extend(replacements.into_iter().map(|(name, id)| (name, Some(id))));
    content.packed_refs = refs.apply_changes(&changes)?;
    record.position = Some(target.position.clone());
    record.version = RECORD_VERSION;
    record.head = head;
    record.ref_version = target.ref_version.clone();
    record.lacks_history = written.lacks_history || ancestry.lacks_history;
    record.refs.extend(written.refs);
    record.pack_names = packs.iter().map(Pack::get_name).collect();
    write_derived_files(files, record)?;
    exclude_metadata_directory(files)?;
    Ok(content)
}

/// A branch whose name git does not allow gets a detached `HEAD`.
pub(crate) fn build_head(branch: &str, parent_ids: &[ObjectId]) -> GitHead {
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
fn exclude_metadata_directory(files: &Files) -> Result<()> {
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

/// Writes `shallow`, and `origin/HEAD`, from which tools learn the default branch.
fn write_derived_files(files: &Files, record: &Record) -> Result<()> {
    let shallow_commits = record
        .commits
        .iter()
        .filter(|commit| commit.ancestry == Ancestry::Shallow);
    files.update_optional_file(
        "shallow",
        &encode_id_lines(shallow_commits.map(|commit| commit.git_id)),
    )?;
    let main_ref = format!("{REMOTE_PREFIX}{MAIN_BRANCH}");
    let mut remote_head = String::new();
    if record.refs.contains_key(&main_ref) {
        files.create_directory("refs/remotes")?;
        files.create_directory(REMOTE_PREFIX)?;
        remote_head = format!("ref: {main_ref}\n");
    }
    Ok(files.update_optional_file(&format!("{REMOTE_PREFIX}HEAD"), remote_head.as_bytes())?)
}
