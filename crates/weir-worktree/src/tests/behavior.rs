//! Single guarantees of checkout, commit and merge.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Id, Kind, Mode, Reference};
use weir_history::{ConflictKind, MemoryRepository};

use super::faults::{FAULTS, Fault};
use super::fixture::{DESCRIPTION, Files, Fixture, assert_same_files, make_files, read_directory};
use super::operation::Command;
use crate::{CheckoutRequest, CommitRequest, Error, Options, TreeContext, WorkingTree};

fn schedule_fault(index: usize, fault: Fault) {
    FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((index, fault)));
}

#[test]
pub(super) fn a_missing_blob_is_named_and_changes_nothing() {
    let mut fixture = Fixture::with_files(false, &[("a", "old"), ("deleted", "old")]);
    let before = (fixture.get_state(), fixture.read_disk());
    let files = make_files(&[("a", "new"), ("z/missing", "lost")]);
    let id = fixture.store_files(None, &files);
    let blob_id = Id::compute(Kind::Blob, b"lost");
    fixture.repository.remove_artifact(Reference::blob(blob_id));

    let message = fixture.checkout(id).unwrap_err().to_string();
    assert!(
        message.contains("z/missing") && message.contains(&blob_id.to_string()),
        "{message}"
    );
    assert_eq!((fixture.get_state(), fixture.read_disk()), before);

    fixture.store_files(None, &files);
    assert_eq!(fixture.checkout(id).unwrap(), 3);
    assert_eq!(fixture.read_disk(), files);
}

#[test]
pub(super) fn a_symlink_is_replaced_and_never_followed() {
    for path in ["link", "link/file", "link/deep/file"] {
        let mut fixture = Fixture::new(false);
        let sibling = fixture.directory.path().join("sibling");
        fs::create_dir(&sibling).unwrap();
        fs::write(sibling.join("file"), "outside").unwrap();
        let link = Files::from([(b"link".to_vec(), (Mode::Symlink, b"../sibling".to_vec()))]);
        let files = make_files(&[(path, "inside")]);
        let ids = [&link, &files, &Files::new()].map(|files| fixture.store_files(None, files));

        fixture.checkout(ids[0]).unwrap();
        fixture.checkout(ids[1]).unwrap();
        assert_eq!(fixture.read_disk(), files);

        // The agent's own symlink is uncommitted work, whether the update writes or deletes below it.
        fixture.put(b"link", &link[&b"link"[..]]);
        let _ = fixture.checkout(ids[2]);
        let _ = fixture.checkout(ids[1]);
        assert_eq!(fixture.read_disk(), link);
        Command::Checkout {
            id: ids[1],
            force: true,
        }
        .run(&mut fixture)
        .unwrap();
        assert_eq!(fixture.read_disk(), files);
        assert_eq!(read_directory(&sibling), make_files(&[("file", "outside")]));
    }
}

#[test]
pub(super) fn unsafe_path_arguments_are_refused_by_name() {
    let mut fixture = Fixture::with_files(false, &[("a", "")]);
    for path in ["../a", "/a", ".weir/worktree/index", "a/../a"] {
        let paths = vec![path.into()];
        for command in [
            Command::Commit {
                paths: paths.clone(),
            },
            Command::Restore {
                paths,
                source: None,
            },
        ] {
            let message = command.run(&mut fixture).unwrap_err().to_string();
            assert!(message.contains(path), "{message}");
        }
    }
}

#[test]
fn any_name_mode_and_size_survives_a_handoff_between_background_trees() {
    let source = Fixture::new(false);
    let mut large_content = vec![0; 9 << 20];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut large_content);
    let mut files = Files::from([
        (b"large".to_vec(), (Mode::Executable, large_content)),
        (b"empty".to_vec(), (Mode::File, Vec::new())),
        (
            b"dangling".to_vec(),
            (Mode::Symlink, b"/no/\xff\n".to_vec()),
        ),
        (vec![b'n'; 255], (Mode::File, b"long name".to_vec())),
        (
            "d/".repeat(1500)
                .into_bytes()
                .into_iter()
                .chain([b'f'])
                .collect(),
            (Mode::File, b"deep".to_vec()),
        ),
    ]);
    let names = (1..=255)
        .filter(|&byte| byte != b'/')
        .map(|byte| vec![byte, b'x', byte]);
    files.extend(names.map(|name| ([&name[..], &name].join(&b'/'), (Mode::File, name))));
    for (path, content) in &files {
        source.put(path, content);
    }

    let (repository, history) = MemoryRepository::create_with_history();
    let context = TreeContext::new(&history, &*repository);
    let options = Options {
        background: true,
        ..Options::default()
    };
    let request = CommitRequest::new(DESCRIPTION);
    let id = WorkingTree::open(&source.root, options)
        .unwrap()
        .commit(context, request)
        .unwrap()
        .id;
    let root = source.directory.path().join("copy");
    let tree = WorkingTree::create(&root, "main", options).unwrap();
    assert_eq!(
        tree.checkout(
            context,
            CheckoutRequest {
                id,
                branch: None,
                force: false
            }
        )
        .unwrap(),
        files.len()
    );
    assert_same_files(&read_directory(&root), &files, "the checkout");
    assert_eq!(tree.get_status(context).unwrap().changes, []);
}

#[test]
pub(super) fn a_path_longer_than_path_max_allows_is_checked_out() {
    let path = format!("{}/", "d".repeat(255)).repeat(15) + &"f".repeat(255);
    let mut fixture = Fixture::with_files(true, &[(&path, "content")]);
    assert_eq!(fixture.get_status_lines(), [""; 0]);
    let id = fixture.store_files(None, &Files::new());
    assert_eq!(fixture.checkout(id).unwrap(), 1);
    assert_eq!(
        fs::read_dir(&fixture.root)
            .unwrap()
            .filter(|entry| entry.as_ref().unwrap().file_name() != ".weir")
            .count(),
        0,
        "only .weir is left"
    );
}

#[test]
fn other_links_and_running_scripts_keep_their_content() {
    let mut fixture = Fixture::new(false);
    let ids = ["old", "new"].map(|text| {
        let mut files = make_files(&[("linked", text)]);
        files.insert(b"script".to_vec(), (Mode::Executable, text.into()));
        fixture.store_files(None, &files)
    });
    fixture.checkout(ids[0]).unwrap();
    let backup_path = fixture.directory.path().join("backup");
    fs::hard_link(fixture.get_path("linked"), &backup_path).unwrap();
    let script = fs::File::open(fixture.get_path("script")).unwrap();
    fixture.checkout(ids[1]).unwrap();
    assert_eq!(
        fixture.read_disk(),
        fixture.read_manifest_files(Some(ids[1]))
    );
    assert_eq!(
        [
            fs::read_to_string(backup_path).unwrap(),
            std::io::read_to_string(script).unwrap()
        ],
        ["old", "old"]
    );
}

#[test]
pub(super) fn force_never_deletes_a_nested_repository() {
    let mut fixture = Fixture::new(false);
    fixture.write("a/.git/HEAD", "work");
    let id = fixture.store_files(None, &make_files(&[("a", "file")]));
    let error = Command::Checkout { id, force: true }
        .run(&mut fixture)
        .unwrap_err();
    assert!(matches!(error, Error::UncommittedChanges(paths) if paths == [b"a/.git"]));
}

#[test]
fn an_edit_during_a_checkout_is_kept_and_undoes_it() {
    let mut fixture = Fixture::with_files(false, &[("a", "old"), ("b", "old")]);
    let state = fixture.get_state();
    let id = fixture.store_files(None, &make_files(&[("a", "new"), ("b", "new")]));
    let path = fixture.get_path("b");
    schedule_fault(
        1,
        Fault::Run(Box::new(move || fs::write(path, "own").unwrap())),
    );
    assert!(
        matches!(fixture.checkout(id), Err(Error::ConcurrentModification(path)) if path == b"b")
    );
    assert_eq!(
        (fixture.get_state(), fixture.read_disk()),
        (state, make_files(&[("a", "old"), ("b", "own")]))
    );
}

#[test]
fn an_edit_after_a_killed_checkout_is_kept_and_undoes_it() {
    let mut fixture = Fixture::with_files(false, &[("a", "old"), ("b", "old")]);
    let state = fixture.get_state();
    let id = fixture.store_files(None, &make_files(&[("a", "new"), ("b", "new")]));
    schedule_fault(3, Fault::Kill);
    assert!(catch_unwind(AssertUnwindSafe(|| fixture.checkout(id))).is_err());
    assert_eq!(
        fixture.read_disk(),
        make_files(&[("a", "new"), ("b", "old")])
    );
    fixture.write("b", "old, edited");
    fixture.reopen();
    assert_eq!(fixture.get_state(), state);
    assert_eq!(
        fixture.read_disk(),
        make_files(&[("a", "old"), ("b", "old, edited")])
    );
}

#[test]
pub(super) fn a_restart_without_a_power_loss_keeps_deletions_and_truncations() {
    let mut fixture = Fixture::with_files(false, &[("a", "text"), ("b", "text")]);
    fixture.remove(b"a");
    fixture.write("b", "");
    fixture.reopen();
    assert_eq!(fixture.get_status_lines(), ["deleted a", "modified b"]);
}

#[test]
fn a_power_loss_keeps_edits_and_repairs_damage() {
    let mut fixture = Fixture::with_files(
        false,
        &[
            ("cut", "one\ntwo\n"),
            ("edited", "one\n"),
            ("zeroed", "one\n"),
        ],
    );
    for (path, text) in [
        ("cut", "one\n"),
        ("edited", "two\n"),
        ("zeroed", "\0\0\0\0"),
    ] {
        fixture.write(path, text);
    }
    fixture.hide_last_change(b"zeroed");
    fixture.reboot();
    assert_eq!(
        fixture.get_status_lines(),
        ["modified cut", "modified edited"]
    );
}

#[test]
pub(super) fn leftover_markers_are_refused_unless_a_parent_documents_them() {
    let example = "<<<<<<< ours\n=======\n>>>>>>> theirs\n\n";
    let mut fixture = Fixture::with_files(false, &[("a", &format!("{example}base\n"))]);
    let base = fixture.get_state().id;
    let other = fixture.store_files(base, &make_files(&[("a", &format!("{example}theirs\n"))]));
    fixture.write("a", &format!("{example}ours\n"));
    let ours = fixture.commit(&[]).unwrap();
    Command::Merge {
        other,
        should_commit: true,
    }
    .run(&mut fixture)
    .unwrap();
    fixture.reopen();
    assert_eq!(
        fixture.get_state().merge.unwrap().conflicts[0].kind,
        ConflictKind::Content
    );
    assert!(
        matches!(fixture.commit(&[]), Err(Error::UnresolvedConflicts(conflicts)) if conflicts.len() == 1 && conflicts[0].path == b"a")
    );
    fixture.write("a", &format!("{example}both\n>>>>>>> theirs\n"));
    assert!(matches!(
        fixture.commit(&[]),
        Err(Error::UnresolvedConflicts(_))
    ));

    fixture.write("a", &format!("{example}both\n"));
    let id = fixture.commit(&[]).unwrap();
    assert_eq!(
        fixture.history.read_manifest(id).unwrap().header().parents,
        [ours.min(other), ours.max(other)]
    );
}

#[test]
fn conflict_markers_are_not_stored_and_survive_a_power_loss() {
    let make_text = |last_line: &str| format!("{}{last_line}\n", "unchanged line\n".repeat(100));
    let mut fixture = Fixture::with_files(false, &[("a", &make_text("base"))]);
    let other = fixture.store_files(
        fixture.tree.state().id,
        &make_files(&[("a", &make_text("theirs"))]),
    );
    fixture.write("a", &make_text("ours"));
    fixture.commit(&[]).unwrap();
    Command::Merge {
        other,
        should_commit: true,
    }
    .run(&mut fixture)
    .unwrap();
    let merged_files = fixture.read_disk();
    let content = weir_history::hash_file(&*merged_files[&b"a"[..]].1).unwrap();
    assert!(
        !fixture
            .history
            .repository()
            .contains_artifact(content)
            .unwrap()
    );

    fixture.damage("a", &make_text("ours"));
    fixture.reboot();
    assert_eq!(fixture.get_status_lines(), ["modified a"]);
    assert_eq!(fixture.read_disk(), merged_files);

    // Under another name the same content is an ordinary file, and its commit must store it.
    fixture.put(b"b", &merged_files[&b"a"[..]]);
    fixture.write("a", &make_text("both"));
    fixture.commit(&[]).unwrap();
    assert!(
        fixture
            .history
            .repository()
            .contains_artifact(content)
            .unwrap()
    );
}

#[test]
fn a_replaced_directory_is_opened_again() {
    let mut fixture = Fixture::with_files(true, &[("a", "old")]);
    assert_eq!(fixture.get_status_lines(), [""; 0]);
    fs::remove_dir_all(&fixture.root).unwrap();
    assert!(matches!(
        fixture.commit(&[]),
        Err(Error::NotAWorkingTree(_))
    ));
    drop(WorkingTree::create(&fixture.root, "other", Options::default()).unwrap());
    fixture.write("b", "");
    assert_eq!(
        (
            fixture.get_state().branch.as_str(),
            fixture.get_status_lines()
        ),
        ("other", vec!["added b".into()])
    );
}
