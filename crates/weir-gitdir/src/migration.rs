//! Migrates a git directory of 0.4.0 or 0.5.0, whose commits can have the ids of an export, false parents, or no
//! SHA-256 submodules (journal/design/git-directory-migration.md).
//!
//! Each of weir's commits is written again, and git's files get its new id. Private commits keep their ids: a graft,
//! which is a replacement with the new parents, takes the old commits out of git's view.

use std::io;
use std::path::Path;

use bstr::ByteSlice;
use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_object::tree::{Entry, EntryKind};
use gix_object::{Kind, TreeRef, WriteTo};
use weir_os::files::{allow_absence, sync_directory};

use crate::barrier::{Barrier, GuardedFile};
use crate::commits::CommitWriter;
use crate::error::convert_error;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::input::read_file;
use crate::objects::ObjectCache;
use crate::prune::{iterate_hexadecimal_ids, list_state_files};
use crate::record::{Ancestry, CommitRecord, RECORD_VERSION, Record};
use crate::reflog::read_last_reflog_entry;
use crate::refs::Refs;
use crate::replacements::{IDENTITY, REPLACEMENT_PREFIX};
use crate::tree::TreeBuilder;
use crate::{HASH_KIND, Result, Target};

/// Makes `git fetch`, `git pull` and `git push` print what to run. git uses a sole remote by default, whatever its name,
/// and takes `origin` for a URL until the user adds that remote. It runs the helper of `weir::` as a git command.
///
/// Beside a remote of the user, `weir` would leave git without a default. So `fetch.all` makes a fetch reach both, and
/// the helper then removes these two settings and lists no ref (journal/design/local-commit-ids.md).
pub(crate) const REMOTE_CONFIG: &str = r#"[remote "weir"]
	url = weir::
	fetch = refs/weir/none/*:refs/weir/none/*
	push = HEAD
[fetch]
	all = on
[url "weir::"]
	insteadOf = origin
[alias]
	remote-weir = "!f() { \
		if test \"$1\" = weir && git remote | grep -qvx weir; then \
			git config --local --remove-section remote.weir; git config --local --unset-all fetch.all '^on$'; \
			while read line && test -n \"$line\"; do test \"$line\" = capabilities && echo fetch; echo; done; exit 0; \
		fi; \
		echo 'error: this is a weir tree, and git has no remote. To fetch, run `weir pull`. \
To pull, run `weir pull` and `weir merge main`. To push, run `weir commit --push`' >&2; exit 1; }; f"
"#;
/// The files that name stashes.
const STASH_FILES: [&str; 4] = [
    "logs/refs/stash",
    "MERGE_AUTOSTASH",
    "rebase-merge/autostash",
    "rebase-apply/autostash",
];

type IdMap = HashMap<ObjectId, ObjectId>;

/// Writes the new commits and the grafts. The caller must save `record` before [`replace_migrated_ids`], so that a
/// crash leaves no id in git's files that the record lacks.
pub(crate) fn migrate_commits(
    files: &Files,
    barrier: &Barrier,
    record: &mut Record,
    target: &Target<'_>,
) -> Result<()> {
    record.version = RECORD_VERSION;
    if record.directory_id.is_empty() {
        record.directory_id = format!("{:032x}", rand::random::<u128>());
    }
    let config = files.read_file("config")?.unwrap_or_default();
    if !config.contains_str("[remote ") && record.position.is_some() {
        files.replace_file(
            "config",
            &[&config, &b"\n"[..], REMOTE_CONFIG.as_bytes()].concat(),
        )?;
    }
    if record.commits.is_empty() {
        return Ok(());
    }
    let old_record = record.clone();
    let graph = CommitGraph::open(files, &old_record);
    record.commits.clear();
    let mut trees = TreeBuilder::open(files, record, target.history, target.shared_packs)?;
    let mut writer = CommitWriter::new(target, record, &mut trees);
    let mut new_ids = IdMap::default();
    for old in &old_record.commits {
        if writer.has_manifest(old.manifest_id)? {
            new_ids.insert(
                old.git_id,
                rewrite_commit(&mut writer, old, &graph, &new_ids)?,
            );
        }
    }
    for id in list_private_objects(files, barrier, &graph)? {
        if let Some(object) = graph.read_object(id)? {
            let (headers, message) = object.split_at(object.find(b"\n\n").unwrap_or(0));
            let graft = [&replace_ids(headers, &new_ids), message].concat();
            let kind = if object.starts_with(b"object ") {
                Kind::Tag
            } else {
                Kind::Commit
            };
            if graft != object {
                record.grafts.retain(|[old_id, _]| *old_id != id);
                record
                    .grafts
                    .push([id, trees.objects.write_object(kind, &graft)?]);
            }
        }
    }
    let refs = Refs::open(files, &barrier.locate_previous(GuardedFile::PackedRefs)?)?;
    for (name, id) in refs.list_targets()? {
        if name.starts_with("refs/notes/")
            && let Some(new_id) = copy_notes(id, &graph, &mut trees.objects, &new_ids)?
        {
            new_ids.insert(id, new_id);
        }
    }
    record.packs = trees.objects.detach_pack()()?;
    // An index from 0.4.0 lacks the SHA-256 submodules, which git would take for staged deletions.
    if record.aliased_submodule_ids.is_none()
        && !trees.aliased_submodule_ids.is_empty()
        && record
            .head
            .commit
            .is_some_and(|id| new_ids.contains_key(&id))
    {
        barrier.discard_index()?;
    }
    let aliased_ids = record.aliased_submodule_ids.get_or_insert_default();
    aliased_ids.extend(trees.aliased_submodule_ids);
    record.migrated_ids = Vec::from_iter(new_ids);
    Ok(())
}

/// Returns the id of the new commit for `old`, whose parents have `new_ids`.
fn rewrite_commit(
    writer: &mut CommitWriter<'_>,
    old: &CommitRecord,
    graph: &CommitGraph<'_>,
    new_ids: &IdMap,
) -> Result<ObjectId> {
    // 0.4.0 chose the parents of an abridged commit by their times.
    let is_ancestor = |parent: &CommitRecord| {
        old.ancestry == Ancestry::Complete
            || (writer.target.find_merge_bases)([parent.manifest_id, old.manifest_id])
                == Some(vec![parent.manifest_id])
    };
    let parents = old.parents.iter().map(|id| {
        graph
            .find_record(*id)
            .filter(|&parent| is_ancestor(parent))?;
        new_ids.get(id).copied()
    });
    let (parents, ancestry) = match parents.collect() {
        Some(parents) if old.ancestry != Ancestry::Shallow => (parents, old.ancestry),
        _ => (Vec::new(), Ancestry::Abridged { tagged_id: None }),
    };
    let manifest = writer.target.history.read_manifest(old.manifest_id)?;
    let git_id = writer.write_commit(&manifest, parents, ancestry)?;
    if let Some(new) = writer.records.last_mut().filter(|new| new.git_id == git_id) {
        (new.was_unlinked, new.gap_child_id) = (old.was_unlinked, old.gap_child_id);
    }
    Ok(git_id)
}

/// Returns a child of the notes commit `id` in which the notes of old commits are also those of their `new_ids`, if it
/// has any. A note's path is the id of its commit, with or without slashes.
fn copy_notes(
    id: ObjectId,
    graph: &CommitGraph<'_>,
    objects: &mut ObjectCache,
    new_ids: &IdMap,
) -> io::Result<Option<ObjectId>> {
    // A damaged ref must not block the migration.
    let Ok(tree_id) = graph.find_tree(id) else {
        return Ok(None);
    };
    let files = graph.list_files(Some(tree_id), b"")?.into_iter();
    let notes = IdMap::from_iter(files.filter_map(|(path, file)| {
        Some((ObjectId::from_hex(&path.replace("/", "")).ok()?, file.id))
    }));
    let copies = IdMap::from_iter(notes.iter().filter_map(|(old_id, &note_id)| {
        let new_id = new_ids.get(old_id).filter(|id| !notes.contains_key(*id))?;
        Some((*new_id, note_id))
    }));
    if copies.is_empty() {
        return Ok(None);
    }
    let object = graph.require_object(tree_id)?;
    let tree = TreeRef::from_bytes(&object, HASH_KIND).map_err(convert_error)?;
    let mut tree = tree.into_owned();
    tree.entries
        .extend(copies.into_iter().map(|(new_id, oid)| Entry {
            mode: EntryKind::Blob.into(),
            filename: new_id.to_string().into(),
            oid,
        }));
    tree.entries.sort();
    let mut object = Vec::new();
    tree.write_to(&mut object)?;
    let tree_id = objects.write_object(Kind::Tree, &object)?;
    let commit = format!(
        "tree {tree_id}\nparent {id}\nauthor {IDENTITY} 0 +0000\ncommitter {IDENTITY} 0 +0000\n\n\
         Copy notes to the migrated commits\n"
    );
    objects
        .write_object(Kind::Commit, commit.as_bytes())
        .map(Some)
}

/// Returns the commits and tags that git made, and that a ref, a stash or a `HEAD` reaches. A remote's refs do not
/// count, since a graft would relate its history to this one.
fn list_private_objects(
    files: &Files,
    barrier: &Barrier,
    graph: &CommitGraph<'_>,
) -> io::Result<HashSet<ObjectId>> {
    let refs = Refs::open(files, &barrier.locate_previous(GuardedFile::PackedRefs)?)?;
    let mut targets = refs.list_targets()?;
    targets.retain(|name, _| {
        !name.starts_with("refs/remotes/") && !name.starts_with(REPLACEMENT_PREFIX)
    });
    let mut ids = Vec::from_iter(targets.into_values());
    // The update itself reports or repairs a damaged `HEAD`.
    let head = refs.read_head(&barrier.locate_previous(GuardedFile::Head)?);
    let linked_heads = refs.list_linked_heads().unwrap_or_default().into_iter();
    for head in linked_heads.map(|(_, head)| head).chain(head) {
        ids.extend(head.commit.into_iter().chain(head.merge_commits));
    }
    for name in STASH_FILES {
        ids.extend(iterate_hexadecimal_ids(
            &files.read_file(name)?.unwrap_or_default(),
        ));
    }
    for id in ids.clone() {
        let object = graph.read_object(id)?.unwrap_or_default();
        ids.extend(
            iterate_hexadecimal_ids(object.strip_prefix(b"object ").unwrap_or_default()).next(),
        );
    }
    Ok(graph.walk_private_commits(&ids)?.1)
}

/// Applies and clears [`Record::migrated_ids`]. After a crash it can be repeated.
pub(crate) fn replace_migrated_ids(
    files: &Files,
    barrier: &Barrier,
    record: &mut Record,
) -> io::Result<()> {
    let new_ids = IdMap::from_iter(std::mem::take(&mut record.migrated_ids));
    if new_ids.is_empty() {
        return Ok(());
    }
    let mut paths = list_state_files(files)?;
    for file in [GuardedFile::Head, GuardedFile::PackedRefs] {
        paths.push(barrier.locate_previous(file)?);
    }
    for path in paths {
        let text = allow_absence(read_file(&path))?.unwrap_or_default();
        // An index has a checksum, and is the only state with a NUL.
        if !text.contains(&0)
            && let new_text = replace_ids(&text, &new_ids)
            && new_text != text
        {
            files.replace_file(&path, &new_text)?;
            sync_directory(path.parent().unwrap_or(Path::new(".")))?;
        }
    }
    let head_ids = record
        .head
        .commit
        .iter_mut()
        .chain(&mut record.head.merge_commits);
    for id in head_ids.chain(record.refs.values_mut()) {
        *id = *new_ids.get(id).unwrap_or(id);
    }
    record.last_migrated_reflog_entry = read_last_reflog_entry(files)?;
    if let Some(entry) = &mut record.last_reflog_entry {
        *entry = replace_ids(entry.as_bytes(), &new_ids)
            .to_str_lossy()
            .into();
    }
    Ok(())
}

/// Returns `text` with `new_ids`. The names of replacement refs stay, so that the update recognizes and deletes them.
fn replace_ids(text: &[u8], new_ids: &IdMap) -> Vec<u8> {
    let mut new_text = Vec::new();
    for line in text.lines_with_terminator() {
        let mut new_line = line.to_vec();
        for id in iterate_hexadecimal_ids(line).filter(|_| !line.contains_str(REPLACEMENT_PREFIX)) {
            if let Some(new_id) = new_ids.get(&id) {
                new_line = new_line.replace(id.to_string(), new_id.to_string());
            }
        }
        new_text.extend(new_line);
    }
    new_text
}
