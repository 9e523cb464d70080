//! A staged checkout becomes the tree's whole, or leaves no trace.

use std::fs;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{Id, Kind, Mode};
use weir_history::MemoryRepository;

use super::faults::{Fault, SimulatedSystem};
use super::fixture::{Files, Fixture, assert_same_files, make_files};
use super::simulation::Simulation;
use crate::update::adopt_checkout;
use crate::{Result, StagedCheckout, TreeContext};

fn make_tree_files() -> Files {
    let mut files = make_files(&[
        ("a.txt", "top"),
        ("a/b", "one"),
        ("a/c/d", "two"),
        ("a/e", "three"),
    ]);
    files.insert(b"run".into(), (Mode::Executable, b"#!/bin/sh\n".into()));
    files.insert(b"z/link".into(), (Mode::Symlink, b"../run".into()));
    files
}

fn stage(fixture: &mut Fixture, id: Id) -> Result<StagedCheckout> {
    fixture.run(|tree, context| {
        let root = &tree.disk.root_path;
        StagedCheckout::write_on_system(&SimulatedSystem, root, context, id, |_| std::iter::empty())
    })
}

fn adopt(fixture: &mut Fixture, staged: StagedCheckout) -> Result<Option<usize>> {
    fixture.run(|tree, context| adopt_checkout(tree, context, staged))
}

fn has_staging_directory(fixture: &Fixture) -> bool {
    fixture.get_path(".weir/worktree/staging").exists()
}

#[test]
fn staged_files_appear_only_when_they_are_adopted() {
    let (mut fixture, files) = (Fixture::new(true), make_tree_files());
    let id = fixture.store_files(None, &files);
    let staged = stage(&mut fixture, id).unwrap();
    fixture.reopen();
    assert_eq!(
        (fixture.get_state().id, fixture.get_status_lines()),
        (None, Vec::new())
    );
    assert_eq!(adopt(&mut fixture, staged).unwrap(), Some(files.len()));
    assert_same_files(&fixture.read_disk(), &files, "adopted");
    assert!(fixture.get_status_lines().is_empty() && !has_staging_directory(&fixture));

    fixture.write("a/c/d", "new");
    assert_eq!(fixture.get_status_lines(), ["modified a/c/d"]);
    fixture.flush();
    fixture.reopen();
    assert_eq!(
        (fixture.get_state().id, fixture.get_status_lines()),
        (Some(id), vec!["modified a/c/d".into()])
    );
}

#[test]
fn blobs_that_arrive_in_groups_are_not_read_and_the_others_are() {
    let (mut fixture, mut files) = (Fixture::new(true), make_tree_files());
    files.extend(make_files(&[("copy/b", "one")]));
    let chunked_content = vec![b'x'; MAX_BLOB_BYTES + 1];
    files.insert(b"chunked".into(), (Mode::File, chunked_content));
    let id = fixture.store_files(None, &files);
    // Each has other content than the repository's blob, which shows where a file came from.
    let make_blob = |text: &str| {
        let id = Id::compute(Kind::Blob, text.as_bytes());
        (id, text.to_uppercase().into())
    };
    let groups = [
        vec![make_blob("two"), make_blob("unrelated"), make_blob("one")],
        vec![make_blob("one")],
    ];
    let staged = fixture.run(|tree, context| {
        StagedCheckout::write(&tree.disk.root_path, context, id, |ids| {
            assert_eq!(ids.len(), 6);
            groups.into_iter()
        })
    });
    let file_count = adopt(&mut fixture, staged.unwrap()).unwrap();
    assert_eq!(file_count, Some(files.len()));
    files.extend(make_files(&[
        ("a/b", "ONE"),
        ("copy/b", "ONE"),
        ("a/c/d", "TWO"),
    ]));
    assert_same_files(&fixture.read_disk(), &files, "adopted");
}

#[test]
fn a_tree_that_has_a_file_or_lacks_the_manifest_adopts_nothing() {
    let mut fixture = Fixture::new(false);
    let id = fixture.store_files(None, &make_tree_files());
    let staged = stage(&mut fixture, id).unwrap();
    let (empty_repository, history) = MemoryRepository::create_with_history();
    let context = TreeContext::new(&history, &*empty_repository);
    assert_eq!(
        adopt_checkout(&mut fixture.tree, context, staged).unwrap(),
        None
    );

    let staged = stage(&mut fixture, id).unwrap();
    fixture.write("run", "the agent's");
    assert_eq!(adopt(&mut fixture, staged).unwrap(), None);
    assert_same_files(
        &fixture.read_disk(),
        &make_files(&[("run", "the agent's")]),
        "refused",
    );
    assert!(fixture.get_state().id.is_none() && !has_staging_directory(&fixture));
}

#[test]
fn the_files_that_a_killed_process_staged_are_deleted() {
    let mut fixture = Fixture::new(false);
    fixture.write(".weir/worktree/staging/a/b", "partial");
    fixture.reopen();
    assert!(!has_staging_directory(&fixture));
}

#[test]
fn a_failure_at_any_step_leaves_every_file_or_none() {
    let files = make_tree_files();
    for (is_kill, has_power_loss) in [(true, false), (true, true), (false, false)] {
        let mut outcome_counts = [0; 2];
        for step in 0.. {
            let mut simulation = Simulation::new();
            let id = simulation.fixture.store_files(None, &files);
            let fault = if is_kill {
                Fault::Kill
            } else {
                Fault::DiskFull
            };
            let was_reached = simulation.inject(step, fault, |fixture| {
                drop(stage(fixture, id).and_then(|staged| adopt(fixture, staged)))
            });
            if has_power_loss {
                simulation.cut_power(&mut ChaCha8Rng::seed_from_u64(step as u64));
            }
            let (state, actual_files, status_lines) = simulation.observe();
            let description = format!("kill {is_kill}, power loss {has_power_loss}, step {step}");
            let expected_files = if state.id.is_some() {
                files.clone()
            } else {
                Files::new()
            };
            assert_same_files(&actual_files, &expected_files, &description);
            assert!(status_lines.is_empty(), "{description}");
            assert_eq!(
                fs::read_dir(&simulation.fixture.root).unwrap().count() > 1,
                state.id.is_some()
            );
            outcome_counts[usize::from(state.id.is_some())] += 1;
            if !was_reached {
                break;
            }
        }
        assert!(
            outcome_counts.iter().all(|&count| count > 1),
            "{outcome_counts:?}"
        );
    }
}
