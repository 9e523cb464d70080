//! Merge bases on full and scoped leaves, against sets of all ancestors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use weir_format::{GIT_HEADERS_EXTENSION, Id, Manifest};
use weir_history::{CopyMatcher, History, HistoryError, MergeRequest, RecordSink};

use crate::counting::CountingRepository;
use crate::log::generate_landings;
use crate::support::{Fixture, make_random};

/// Each manifest's ancestors, itself included.
type Ancestors = BTreeMap<Id, BTreeSet<Id>>;

fn generate_graph(fixture: &Fixture, random: &mut impl Rng) -> (Vec<Id>, Ancestors) {
    let (mut ids, mut ancestors) = (Vec::<Id>::new(), Ancestors::new());
    for _ in 0..60 {
        let parent_count = *[0, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 3]
            .choose(random)
            .unwrap();
        let parents: Vec<Id> = ids[ids.len().saturating_sub(8)..]
            .choose_multiple(random, parent_count)
            .copied()
            .collect();
        let id = fixture.commit(&parents, &[]);
        let inherited = parents
            .iter()
            .flat_map(|parent| ancestors[parent].clone())
            .chain([id])
            .collect();
        ancestors.insert(id, inherited);
        ids.push(id);
    }
    (ids, ancestors)
}

fn select_independent(ancestors: &Ancestors, ids: &BTreeSet<Id>) -> Vec<Id> {
    ids.iter()
        .copied()
        .filter(|id| {
            !ids.iter()
                .any(|other| other != id && ancestors[other].contains(id))
        })
        .collect()
}

#[test]
fn merge_bases_and_parents_match_the_model() {
    for seed in 0..100 {
        let (fixture, random) = (Fixture::new(), &mut make_random(seed));
        let (ids, ancestors) = generate_graph(&fixture, random);
        for _ in 0..40 {
            let heads: Vec<Id> = ids.choose_multiple(random, 5).copied().collect();
            let expected =
                select_independent(&ancestors, &(&ancestors[&heads[0]] & &ancestors[&heads[1]]));
            assert_eq!(
                fixture
                    .history
                    .find_merge_bases(heads[0], heads[1])
                    .unwrap(),
                expected,
                "seed {seed}"
            );
            let expected = select_independent(&ancestors, &heads.iter().copied().collect());
            assert_eq!(
                fixture.merge(heads[0], &heads[1..]).parents,
                expected,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_scoped_leaf_finds_the_true_bases_or_names_history_that_leads_to_them() {
    let (mut immediate_count, mut fetching_count) = (0, 0);
    for seed in 0..1_500 {
        let (fixture, random) = (Fixture::new(), &mut make_random(seed));
        let (ids, ancestors) = generate_graph(&fixture, random);
        let heads: Vec<Id> = ids[50..].choose_multiple(random, 2).copied().collect();
        let expected =
            select_independent(&ancestors, &(&ancestors[&heads[0]] & &ancestors[&heads[1]]));
        // Manifests that become visible out of order have misleading generations.
        let mut scope = ids[random.random_range(0..50)..].to_vec();
        scope.retain(|id| heads.contains(id) || random.random_bool(0.97));
        scope.partial_shuffle(random, seed as usize % 30);
        let initial_size = scope.len();
        let bases = loop {
            match History::new(Arc::new(fixture.repository.create_scoped_copy(&scope)))
                .find_merge_bases(heads[0], heads[1])
            {
                Err(HistoryError::HistoryMissing { missing }) => {
                    assert!(missing.iter().all(|id| !scope.contains(id)), "seed {seed}");
                    scope.extend(missing);
                }
                result => break result.unwrap(),
            }
        };
        assert_eq!(bases, expected, "seed {seed}");
        *if scope.len() == initial_size {
            &mut immediate_count
        } else {
            &mut fetching_count
        } += 1;
    }
    assert!(
        immediate_count > 200 && fetching_count > 200,
        "{immediate_count} and {fetching_count}"
    );
}

#[test]
fn a_merge_beyond_the_horizon_fails_instead_of_using_an_empty_base() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[("file", fixture.write_text("base\n"))]);
    let [ours, theirs] =
        [None, fixture.write_text("base\n")].map(|file| fixture.commit(&[root], &[("file", file)]));
    let history = History::new(Arc::new(
        fixture.repository.create_scoped_copy(&[ours, theirs]),
    ));
    let result = history.find_merge_bases(ours, theirs);
    assert!(matches!(result, Err(HistoryError::HistoryMissing { missing }) if missing == [root]));

    // The leaf holds the baseline `root`, which is a common ancestor, but not the later one.
    let base = fixture.commit(&[root], &[("file", fixture.write_text("changed\n"))]);
    let heads = ["ours", "theirs"].map(|name| {
        let manifest = weir_format::ManifestHeader {
            baseline: Some(root),
            ..fixture.make_header(name, &[base])
        };
        let entry = weir_format::Entry {
            path: name.as_bytes(),
            file: fixture.write_text(name),
        };
        let manifest = weir_format::Manifest::build(&manifest, [entry]).unwrap();
        weir_history::RecordSink::write_manifest(&*fixture.repository, &manifest).unwrap();
        manifest.id()
    });
    let history = History::new(Arc::new(
        fixture
            .repository
            .create_scoped_copy(&[root, heads[0], heads[1]]),
    ));
    let request = MergeRequest {
        ours: heads[0],
        others: &heads[1..],
        keep_all_parents: false,
    };
    let result = history.merge(request, &*fixture.repository);
    assert!(matches!(result, Err(HistoryError::HistoryMissing { missing }) if missing == [base]));
}

#[test]
fn a_leaf_that_has_followed_a_branch_for_long_does_not_walk_all_of_it() {
    let fixture = Fixture::new();
    let tips = generate_landings(&fixture, 4000, 0);
    let task = fixture.commit(&tips[3990..=3990], &[]);
    let absent_parent = fixture.commit(&[task], &[]);
    let handoff = fixture.commit(&[absent_parent], &[]);
    let scoped_copy = fixture
        .repository
        .create_scoped_copy(&[&tips[..], &[task, handoff]].concat());
    let (repository, history) = CountingRepository::create_with_history(Arc::new(scoped_copy));

    assert_eq!(
        history
            .find_independent_heads(&[tips[4000], task])
            .unwrap()
            .len(),
        2
    );
    assert_eq!(
        history
            .find_nearby_merge_bases(tips[3990], tips[4000])
            .unwrap(),
        [tips[3990]]
    );
    assert!(repository.take_read_count() < 100);
    for head in [task, handoff] {
        let result = history.find_nearby_merge_bases(head, tips[4000]);
        assert!(matches!(result, Err(HistoryError::HistoryMissing { .. })));
        assert!(repository.take_read_count() < 2100);
    }
}

#[test]
fn comparison_of_two_copies_reads_a_bounded_part_of_their_histories() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[]);
    let copies = ["left", "right"].map(|branch| {
        (1..=8000).fold(root, |parent, seconds| {
            let mut header = fixture.make_header(branch, &[parent]);
            header.time_microseconds = seconds * 1_000_000;
            header.message = seconds.to_string();
            header.extensions = [(GIT_HEADERS_EXTENSION.to_owned(), Vec::new())].into();
            let manifest = Manifest::build(&header, []).unwrap();
            fixture.repository.write_manifest(&manifest).unwrap();
            manifest.id()
        })
    });
    let (repository, history) = CountingRepository::create_with_history(fixture.repository.clone());
    let copy = CopyMatcher::new(&history).find_copy(copies[0], [copies[1]].into_iter());
    assert_eq!(copy.unwrap(), Some(copies[1]));
    assert!(repository.take_read_count() < 8000);
}
