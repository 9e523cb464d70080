//! The index of landings, against the walk that it replaces.

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_format::{GIT_HEADERS_EXTENSION, Id, LandingTerm, Manifest, ManifestHeader};
use weir_history::{LandingIndex, RecordSink};

use crate::counting::CountingRepository;
use crate::support::{Fixture, make_random};

fn write_manifest(fixture: &Fixture, header: &ManifestHeader) -> Id {
    let manifest = Manifest::build(header, []).unwrap();
    fixture.repository.write_manifest(&manifest).unwrap();
    manifest.id()
}

/// Its time has a fraction of a second, as that of any commit that is not imported.
fn commit_task(fixture: &Fixture, parents: &[Id]) -> Id {
    let mut header = fixture.make_header("task", parents);
    header.time_microseconds += 1;
    write_manifest(fixture, &header)
}

fn land_source(fixture: &Fixture, tip: Id, source: Id) -> Id {
    let mut header = fixture.make_header("main", &[tip, source]);
    header.time_microseconds += 1;
    header.mark_landing(LandingTerm { epoch: 1, term: 1 });
    write_manifest(fixture, &header)
}

fn land_tasks(fixture: &Fixture, tips: &mut Vec<Id>, landing_count: usize) {
    for _ in 0..landing_count {
        let source = commit_task(fixture, &[tips[tips.len().saturating_sub(5)]]);
        tips.push(land_source(fixture, tips[tips.len() - 1], source));
    }
}

#[test]
fn indexed_merge_bases_equal_those_of_the_walk() {
    for seed in 0..6 {
        let (fixture, random) = (Fixture::new(), &mut make_random(seed));
        let (index, root) = (LandingIndex::default(), commit_task(&fixture, &[]));
        let (mut tips, mut other_ids) = (vec![root], vec![commit_task(&fixture, &[root])]);
        for _ in 0..1_200 {
            let tip = tips[tips.len() - 1];
            let old_tip = *tips[tips.len().saturating_sub(150)..]
                .choose(random)
                .unwrap();
            let [task, other_task] = [0; 2].map(|_| *other_ids.choose(random).unwrap());
            match random.random_range(0..20) {
                0..6 => other_ids.push(commit_task(&fixture, &[old_tip])),
                6..8 => other_ids.push(commit_task(&fixture, &[task])),
                8..10 => other_ids.push(commit_task(&fixture, &[task, old_tip])),
                10 if task != other_task => {
                    other_ids.push(commit_task(&fixture, &[task, other_task]))
                }
                // A proposal that never commits, and an unrelated history.
                11 => other_ids.push(land_source(&fixture, tip, task)),
                12 => other_ids.push(commit_task(&fixture, &[])),
                _ => tips.push(land_source(&fixture, tip, task)),
            }
            let newest_id = *[&tips, &other_ids].choose(random).unwrap().last().unwrap();
            let any_id = *[&tips, &other_ids]
                .choose(random)
                .unwrap()
                .choose(random)
                .unwrap();
            for [left, right] in [[newest_id, any_id], [any_id, old_tip], [task, any_id]] {
                assert_eq!(
                    index
                        .find_merge_bases(&fixture.history, left, right)
                        .unwrap(),
                    fixture.history.find_merge_bases(left, right).unwrap(),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_query_reads_few_nodes_however_long_the_branch_is() {
    let (fixture, index) = (Fixture::new(), LandingIndex::default());
    let (repository, history) = CountingRepository::create_with_history(fixture.repository.clone());
    let mut tips = vec![commit_task(&fixture, &[])];
    let first_task = commit_task(&fixture, &[tips[0]]);
    // The last round replaces the chain, after which it no longer reaches the root.
    for _ in 0..4 {
        land_tasks(&fixture, &mut tips, 10_000);
        let [fork_point, tip] = [2_000, 1].map(|offset| tips[tips.len() - offset]);
        let task = commit_task(&fixture, &[commit_task(&fixture, &[fork_point])]);
        index.find_merge_bases(&history, fork_point, tip).unwrap();
        repository.take_read_count();
        for head in [fork_point, task] {
            assert_eq!(
                index.find_merge_bases(&history, head, tip).unwrap(),
                [fork_point]
            );
        }
        assert!(repository.take_read_count() < 10);
    }
    let bases = index.find_merge_bases(&history, first_task, tips[tips.len() - 1]);
    assert_eq!(bases.unwrap(), [tips[0]]);
}

#[test]
fn a_landed_copy_of_an_imported_commit_is_a_base() {
    let fixture = Fixture::new();
    let mut tips = vec![commit_task(&fixture, &[])];
    let mut header = fixture.make_header("left", &tips);
    header.extensions = [(GIT_HEADERS_EXTENSION.to_owned(), Vec::new())].into();
    let commit = write_manifest(&fixture, &header);
    header.branch = "right".to_owned();
    let copy = write_manifest(&fixture, &header);
    tips.push(land_source(&fixture, tips[0], copy));
    land_tasks(&fixture, &mut tips, 100);
    let bases = LandingIndex::default().find_merge_bases(&fixture.history, commit, tips[101]);
    assert!(matches!(bases.unwrap()[..], [base] if base == commit || base == copy));
}

/// The walk goes back to the fork point of each task that has landed between the heads, however near they are.
#[test]
fn near_heads_of_an_indexed_branch_are_compared_without_a_walk() {
    let (fixture, index) = (Fixture::new(), LandingIndex::default());
    let (repository, history) = CountingRepository::create_with_history(fixture.repository.clone());
    let mut tips = vec![commit_task(&fixture, &[])];
    land_tasks(&fixture, &mut tips, 2_000);
    let fork_point = tips[2_000];
    index
        .find_merge_bases(&history, tips[0], fork_point)
        .unwrap();
    let tip = land_source(&fixture, fork_point, commit_task(&fixture, &[tips[1]]));
    // The task's generation is the higher one.
    let task = (0..3).fold(fork_point, |parent, _| commit_task(&fixture, &[parent]));
    repository.take_read_count();
    assert_eq!(
        index.find_merge_bases(&history, task, tip).unwrap(),
        [fork_point]
    );
    let read_count = repository.take_read_count();
    assert!(read_count < 20, "{read_count}");
}
