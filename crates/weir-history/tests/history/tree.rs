//! Lookups, iteration, diffs, baselines and a path's history, against a map of all files.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::{Entry, FileState, Id, Manifest, ManifestHeader, Mode};
use weir_history::{Change, RecordSink};

use crate::support::{Files, Fixture, is_below, make_random, set_file};

/// The names sort on both sides of `/`, which separates a file from the directory of the same name.
fn generate_path(random: &mut impl Rng) -> Vec<u8> {
    let components =
        (0..random.random_range(1..=3)).map(|_| *["a", "a.b", "a0", "b"].choose(random).unwrap());
    components.collect::<Vec<_>>().join("/").into_bytes()
}

/// Draws the entries of a valid manifest, which may remove files implicitly, and applies them to `files`.
fn generate_entries(
    fixture: &Fixture,
    random: &mut impl Rng,
    files: &mut Files,
) -> BTreeMap<Vec<u8>, Option<FileState>> {
    let mut set_files = Files::new();
    for _ in 0..random.random_range(0..4) {
        let file = fixture.write_file(Mode::File, [random.random_range(0..3)]);
        set_file(&mut set_files, &generate_path(random), file);
    }
    let mut entries: BTreeMap<_, _> = (0..random.random_range(0..3))
        .map(|_| (generate_path(random), None))
        .collect();
    files.retain(|path, _| !entries.contains_key(path));
    for (path, file) in set_files {
        set_file(files, &path, file);
        entries.insert(path, Some(file));
    }
    entries
}

fn compute_changes(old: &Files, new: &Files) -> Vec<Change> {
    let paths: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let changes = paths.into_iter().map(|path| Change {
        path: path.clone(),
        old: old.get(path).copied(),
        new: new.get(path).copied(),
    });
    changes.filter(|change| change.old != change.new).collect()
}

/// Returns a forked history, in which other clients wrote some manifests with implicit removals.
fn generate_history(fixture: &Fixture, random: &mut impl Rng, length: usize) -> Vec<(Id, Files)> {
    let mut commits: Vec<(Id, Files)> = vec![(fixture.commit(&[], &[]), Files::new())];
    for _ in 0..length {
        let parent_index = if random.random_bool(0.97) {
            commits.len() - 1
        } else {
            random.random_range(0..commits.len())
        };
        let (parent, mut files) = commits[parent_index].clone();
        let header = fixture.make_header("main", &[parent]);
        let baseline = match random.random_range(0..100) {
            0..30 => Some(parent),
            30 => commits.choose(random).map(|(id, baseline_files)| {
                files = baseline_files.clone();
                *id
            }),
            _ => None,
        };
        let entries = generate_entries(fixture, random, &mut files);
        let entries = entries.iter().map(|(path, &file)| Entry { path, file });
        let manifest = match baseline {
            Some(_) => Manifest::build(&ManifestHeader { baseline, ..header }, entries).unwrap(),
            None => fixture
                .history
                .build_manifest(header, Some(parent), entries)
                .unwrap(),
        };
        fixture.repository.write_manifest(&manifest).unwrap();
        commits.push((manifest.id(), files));
    }
    commits
}

#[test]
fn lookups_iteration_and_diffs_match_the_model() {
    for seed in 0..40 {
        let (fixture, random) = (Fixture::new(), &mut make_random(seed));
        let commits = generate_history(&fixture, random, 250);
        for (index, (id, files)) in commits.iter().enumerate() {
            let tree = fixture.history.load_tree(*id).unwrap();
            assert_eq!(&fixture.list_files(*id), files, "seed {seed}");
            for _ in 0..4 {
                let path = generate_path(random);
                assert_eq!(
                    tree.find_file(&path),
                    files.get(&path).copied(),
                    "seed {seed}"
                );
                let expected = files.iter().map(|(path, &file)| (path.as_slice(), file));
                assert!(
                    tree.iterate_directory(&path)
                        .eq(expected.clone().filter(|(other, _)| is_below(other, &path)))
                );
                let start = &path[..random.random_range(0..=path.len())];
                assert!(
                    tree.iterate_files_from(start)
                        .eq(expected.filter(|&(other, _)| other >= start))
                );
            }
            for other_index in [
                index.saturating_sub(random.random_range(1..5)),
                random.random_range(0..commits.len()),
            ] {
                let (other_id, other_files) = &commits[other_index];
                let changes = fixture.history.diff(Some(*other_id), Some(*id)).unwrap();
                assert_eq!(changes, compute_changes(other_files, files), "seed {seed}");
            }
        }
    }
}

#[test]
fn path_log_lists_every_change_although_it_jumps_over_skip_deltas() {
    for seed in 0..40 {
        let (fixture, random) = (Fixture::new(), &mut make_random(seed));
        let commits = generate_history(&fixture, random, 400);
        let head = commits[commits.len() - 1].0;
        let files: BTreeMap<Id, Files> = commits.into_iter().collect();
        for _ in 0..10 {
            let path = generate_path(random);
            let changes_path = |manifest: &Manifest| {
                let old = manifest
                    .header()
                    .parents
                    .first()
                    .map_or(Files::new(), |parent| files[parent].clone());
                let changes = compute_changes(&old, &files[&manifest.id()]);
                changes
                    .iter()
                    .any(|change| change.path == path || is_below(&change.path, &path))
            };
            let expected = fixture
                .history
                .iterate_path_log(&[head], Vec::new())
                .unwrap()
                .map(Result::unwrap)
                .filter(changes_path);
            let actual = fixture
                .history
                .iterate_path_log(&[head], vec![path.clone()])
                .unwrap()
                .map(Result::unwrap);
            assert_eq!(
                actual.collect::<Vec<_>>(),
                expected.collect::<Vec<_>>(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn chains_stay_within_the_limit_and_deltas_stay_small() {
    let fixture = Fixture::new();
    let file = fixture.write_file(Mode::File, "");
    let mut head = fixture.commit_files(
        &[],
        &(0..5_000)
            .map(|index| (format!("{index}").into_bytes(), file))
            .collect(),
    );
    let mut entry_count = 0;
    for index in 0..3_000 {
        head = fixture.commit(
            &[head],
            &[(&index.to_string(), fixture.write_text("changed"))],
        );
        let tree = fixture.history.load_tree(head).unwrap();
        assert!(tree.layers().len() <= MAX_BASELINE_CHAIN_LENGTH);
        entry_count += tree.layers()[0].entry_count();
    }
    assert!(entry_count < 4 * 3_000, "{entry_count} entries");
}

#[test]
fn a_chain_of_any_depth_is_read_and_the_next_commit_shortens_it() {
    let fixture = Fixture::new();
    let file = fixture.write_text("text");
    let mut head = fixture.commit(&[], &[]);
    for index in 0..30_000 {
        let header = ManifestHeader {
            baseline: Some(head),
            ..fixture.make_header("main", &[head])
        };
        let manifest = Manifest::build(
            &header,
            [Entry {
                path: index.to_string().as_bytes(),
                file,
            }],
        )
        .unwrap();
        fixture.repository.write_manifest(&manifest).unwrap();
        head = manifest.id();
    }
    assert_eq!(fixture.list_files(head).len(), 30_000);
    let child = fixture.commit(&[head], &[("0", None)]);
    assert!(fixture.history.load_tree(child).unwrap().layers().len() <= MAX_BASELINE_CHAIN_LENGTH);
    assert_eq!(fixture.list_files(child).len(), 29_999);
}
