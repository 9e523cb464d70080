//! Merges with many bases: storms with a known result, and the histories that defeat other algorithms.

use std::time::Instant;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_format::{Entry, FileState, Id, Mode};
use weir_history::{ConflictKind, History, HistoryError, MergeRequest};

use crate::support::{Files, Fixture, make_random};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Topology {
    /// Each round, an agent merges its neighbour in the next dimension.
    Hypercube,
    /// It merges this many random heads at once.
    Random(usize),
}

/// Each round, every agent changes what only it changes, and then merges. So a tree follows from its ancestors.
#[derive(Clone, Copy, Debug)]
struct Storm {
    agent_count: usize,
    round_count: usize,
    topology: Topology,
    records_merges: bool,
    /// Whether agent 0 also renames the shared file, and each agent one of its own.
    has_renames: bool,
}

impl Storm {
    /// Returns the tree that has the work of each agent up to its round in `rounds`. Values recur, so edits revert.
    fn build_files(&self, fixture: &Fixture, rounds: &[usize]) -> Files {
        let mut files = Files::new();
        let mut add_file = |path: String, text: String| {
            files.insert(path.into(), fixture.write_file(Mode::File, text))
        };
        let mut shared_text = String::new();
        for (agent, round) in rounds.iter().enumerate() {
            shared_text += &format!(
                "the section of agent {agent}\nvalue {agent} = {}\n\n",
                round % 3
            );
            if round % 5 != 4 {
                add_file(format!("own-{agent}"), format!("{agent} {}\n", round % 2));
            }
            if self.has_renames {
                add_file(
                    format!("moved-{agent}-{}", (round + agent) / 2 % 3),
                    format!("the file of agent {agent}\n{}\n", round % 4),
                );
            }
        }
        let name_number = if self.has_renames {
            rounds[0] / 3 % 4
        } else {
            0
        };
        add_file(format!("shared-{name_number}"), shared_text);
        files
    }

    /// Returns the mean milliseconds of a merge in the last round.
    fn run(&self, seed: u64) -> f64 {
        let mut fixture = Fixture::new();
        fixture.records_merges = self.records_merges;
        let random = &mut make_random(seed);
        let mut rounds = vec![vec![0; self.agent_count]; self.agent_count];
        let root = fixture.commit_files(&[], &self.build_files(&fixture, &rounds[0]));
        let mut heads = vec![root; self.agent_count];
        let mut merge_seconds = 0.0;
        for round in 1..=self.round_count {
            for (agent, head) in heads.iter_mut().enumerate() {
                rounds[agent][agent] = round;
                *head = fixture.commit_files(&[*head], &self.build_files(&fixture, &rounds[agent]));
            }
            let (old_heads, old_rounds) = (heads.clone(), rounds.clone());
            merge_seconds = 0.0;
            for agent in 0..self.agent_count {
                let partners = match self.topology {
                    Topology::Hypercube => {
                        vec![agent ^ 1 << (round % self.agent_count.ilog2() as usize)]
                    }
                    Topology::Random(count) => (0..count)
                        .map(|_| random.random_range(0..self.agent_count))
                        .collect(),
                };
                for &partner in &partners {
                    for (known_round, &partner_round) in
                        rounds[agent].iter_mut().zip(&old_rounds[partner])
                    {
                        *known_round = partner_round.max(*known_round);
                    }
                }
                let others: Vec<Id> = partners.iter().map(|&partner| old_heads[partner]).collect();
                let start_time = Instant::now();
                let merge = fixture.merge(heads[agent], &others);
                merge_seconds += start_time.elapsed().as_secs_f64();
                let files = fixture.apply_changes(heads[agent], &merge.tree.changes);
                assert_eq!(
                    merge.tree.conflicts,
                    [],
                    "{self:?}, seed {seed}, round {round}"
                );
                assert!(
                    files == self.build_files(&fixture, &rounds[agent]),
                    "{self:?}, seed {seed}, round {round}"
                );
                heads[agent] = if self.records_merges || merge.parents.len() == 1 {
                    fixture.commit_merge(&merge, "main")
                } else {
                    fixture.commit_files(&merge.parents, &files)
                };
            }
        }
        merge_seconds * 1e3 / self.agent_count as f64
    }
}

const TOPOLOGIES: [Topology; 3] = [
    Topology::Hypercube,
    Topology::Random(1),
    Topology::Random(3),
];

#[test]
fn storms_of_separate_lines_with_reverts_and_renames_merge_exactly() {
    for topology in TOPOLOGIES {
        for (agent_count, round_count, has_renames) in [(16, 16, false), (8, 30, true)] {
            Storm {
                agent_count,
                round_count,
                topology,
                records_merges: true,
                has_renames,
            }
            .run(1);
        }
    }
}

#[test]
fn storms_of_merges_without_records_merge_exactly() {
    for topology in TOPOLOGIES {
        Storm {
            agent_count: 8,
            round_count: 12,
            topology,
            records_merges: false,
            has_renames: true,
        }
        .run(2);
    }
}

#[test]
#[ignore = "takes minutes, and prints the table in docs/reference/merging.md"]
fn large_storms_merge_exactly() {
    let storms = [
        (16, 200, Topology::Hypercube, true, false),
        (64, 200, Topology::Hypercube, true, false),
        (64, 200, Topology::Hypercube, true, true),
        (64, 200, Topology::Random(1), true, false),
        (16, 50, Topology::Hypercube, false, false),
    ];
    std::thread::scope(|scope| {
        for (agent_count, round_count, topology, records_merges, has_renames) in storms {
            let storm = Storm {
                agent_count,
                round_count,
                topology,
                records_merges,
                has_renames,
            };
            scope.spawn(move || println!("{storm:?}: {:.1} ms", storm.run(3)));
        }
    });
}

/// Builds a history in which each commit is its parents' indexes and its files, separated by `|`. Each character
/// is a line, and an empty text means that there is no file. Returns the first file of the merge of `heads`.
fn merge_first_file(commits: &[(&[usize], &str)], heads: &[usize]) -> Option<String> {
    let results = merge_with_and_without_records(commits, heads);
    assert_eq!(results[0], results[1]);
    results[0].clone()
}

fn merge_with_and_without_records(
    commits: &[(&[usize], &str)],
    heads: &[usize],
) -> [Option<String>; 2] {
    [true, false].map(|records_merges| {
        let mut fixture = Fixture::new();
        fixture.records_merges = records_merges;
        let mut ids: Vec<Id> = Vec::new();
        for (parents, texts) in commits {
            let mut files = Files::new();
            for (index, text) in texts
                .split('|')
                .enumerate()
                .filter(|(_, text)| !text.is_empty())
            {
                let lines: String = text
                    .chars()
                    .flat_map(|character| [character, '\n'])
                    .collect();
                files.insert(
                    index.to_string().into(),
                    fixture.write_file(Mode::File, lines),
                );
            }
            ids.push(fixture.commit_files(
                &Vec::from_iter(parents.iter().map(|&index| ids[index])),
                &files,
            ));
        }
        let heads: Vec<Id> = heads.iter().map(|&index| ids[index]).collect();
        let merge = fixture.merge(heads[0], &heads[1..]).tree;
        let files = fixture.apply_changes(heads[0], &merge.changes);
        merge
            .conflicts
            .is_empty()
            .then(|| fixture.read_text(files[b"0".as_slice()]).replace('\n', ""))
    })
}

#[test]
fn a_revert_after_a_criss_cross_is_kept_or_conflicts_with_another_edit() {
    let commits: [(&[usize], _); 7] = [
        (&[], "a-x"),
        (&[0], "b-x"),
        (&[0], "a-y"),
        (&[1, 2], "b-y"),
        (&[1, 2], "b-y"),
        (&[3], "a-y"),
        (&[4], "c-y"),
    ];
    assert_eq!(merge_first_file(&commits, &[5, 6]), None);
    assert_eq!(merge_first_file(&commits, &[5, 4]).unwrap(), "a-y");
}

#[test]
fn the_same_change_in_two_bases_counts_once() {
    let commits: [(&[usize], _); 6] = [
        (&[], "a"),
        (&[0], "b"),
        (&[0], "b"),
        (&[1, 2], "b"),
        (&[1, 2], "b"),
        (&[3], "c"),
    ];
    assert_eq!(merge_first_file(&commits, &[4, 5]).unwrap(), "c");
}

#[test]
fn a_change_of_two_bases_stays_in_the_virtual_base_if_only_one_reverts_it() {
    // The change is a whole edit, a part of one, or the deletion of a line. A replay starts at the longest base.
    for [changed, original] in [["X", ""], ["", "X"]] {
        for [first_edit, last_edit] in [["a", "a"], ["a", "A"], ["A", "A"]] {
            let texts = [
                format!("1{original}2a3b4c5"),
                format!("1{changed}2{first_edit}3b4c5"),
                format!("1{original}2{last_edit}3b4c5"),
                format!("1{changed}2a3b4c5"),
                format!("1{changed}2a3P4c5"),
                format!("1{changed}2a3B4c5"),
                format!("1{original}2a3b4C5"),
                format!("1{changed}2{last_edit}3B4C5"),
                format!("1{original}2{last_edit}3B4C5"),
            ];
            let commits: [(&[usize], &str); 10] = [
                (&[], &texts[0]),
                (&[0], &texts[1]),
                (&[1], &texts[2]),
                (&[0], &texts[3]),
                (&[3], &texts[4]),
                (&[4], &texts[5]),
                (&[0], &texts[6]),
                (&[2, 5, 6], &texts[7]),
                (&[2, 5, 6], &texts[7]),
                (&[8], &texts[8]),
            ];
            assert_eq!(merge_first_file(&commits, &[7, 9]).unwrap(), texts[8]);
        }
    }
}

#[test]
fn a_virtual_base_does_not_repeat_a_change_that_a_base_has_merged_and_another_reverted() {
    // Commit 2 is a copy of commit 3. With `typo`, two bases share a second change.
    for (own, typo) in [("b", "c"), ("B", "C")] {
        let texts = [
            format!("1X2a3{own}4c5"),
            format!("1X2a3{own}4{typo}5"),
            format!("1X2a3b4{typo}5"),
            format!("12a3b4{typo}5"),
            format!("12A3{own}4{typo}5"),
            format!("1X2A3{own}4{typo}5"),
        ];
        let commits: [(&[usize], &str); 12] = [
            (&[], "12a3b4c5"),
            (&[0], "12A3b4c5"),
            (&[0], "1X2a3b4c5"),
            (&[0], "1X2a3b4c5"),
            (&[2], &texts[0]),
            (&[3, 4], &texts[0]),
            (&[5], &texts[1]),
            (&[3], &texts[2]),
            (&[7], &texts[3]),
            (&[1, 6, 8], &texts[4]),
            (&[1, 6, 8], &texts[4]),
            (&[10], &texts[5]),
        ];
        assert_eq!(merge_first_file(&commits, &[9, 11]).unwrap(), texts[5]);
    }
}

#[test]
fn a_change_is_kept_if_two_levels_of_bases_each_repeat_a_change() {
    let commits: [(&[usize], &str); 16] = [
        (&[], "12a3b4c5d6e7f8"),
        // 1 and 3 add X, and only 2 reverts it.
        (&[0], "1X2a3b4c5d6e7f8"),
        (&[1], "12a3b4c5d6e7f8"),
        (&[0], "1X2a3b4c5d6e7f8"),
        (&[3], "1X2a3P4c5d6e7f8"),
        (&[4], "1X2a3B4c5d6e7f8"),
        (&[0], "12a3b4C5d6e7f8"),
        (&[2, 5, 6], "1X2a3B4C5d6e7f8"),
        (&[2, 5, 6], "1X2a3B4C5d6e7f8"),
        // 9 and 11 make the same change, and each is followed by another. 10 deletes X.
        (&[7], "1X2a3B4C5D6e7f8"),
        (&[9], "12a3B4C5D6e7f8"),
        (&[8], "1X2a3B4C5D6e7f8"),
        (&[11], "1X2a3B4C5D6E7f8"),
        (&[10, 12], "12a3B4C5D6E7f8"),
        (&[10, 12], "12a3B4C5D6E7f8"),
        (&[14], "1X2a3B4C5D6E7f8"),
    ];
    let results = merge_with_and_without_records(&commits, &[13, 15]);
    assert_eq!(
        results.each_ref().map(Option::as_deref),
        [Some(commits[15].1); 2],
    );
}

#[test]
fn an_unrelated_third_head_hides_no_conflict_among_repeated_lines() {
    for letter in 'a'..='z' {
        let unrelated = format!("<rrr>|{letter}");
        let commits: [(&[usize], &str); 5] = [
            (&[], "<rrr>"),
            (&[0], "<Srr>"),
            (&[0], "<rr>"),
            (&[0], &unrelated),
            (&[0], &format!("{unrelated}|{letter}{letter}")),
        ];
        for heads in [&[1, 2][..], &[1, 2, 3], &[1, 2, 3, 4]] {
            assert_eq!(merge_first_file(&commits, heads), None, "{heads:?}");
        }
    }
}

#[test]
fn a_revert_is_kept_if_one_base_renamed_the_file_and_another_edited_it() {
    for bases in [&[1, 2][..], &[1, 2, 3]] {
        let commits: [(&[usize], _); 7] = [
            (&[], "|a1234"),
            (&[0], "a1234|"),
            (&[0], "|b1234"),
            (&[0], "|a1234|z"),
            (bases, "b1234|"),
            (bases, "b1234|"),
            (&[4], "a1234|"),
        ];
        assert_eq!(merge_first_file(&commits, &[5, 6]).unwrap(), "a1234");
    }
}

#[test]
fn a_conflict_that_one_of_three_heads_resolved_stays_resolved() {
    for letter in 'a'..='z' {
        let [left, right] = [
            format!("L|{letter}"),
            format!("R||{letter}{letter}{letter}"),
        ];
        let commits: [(&[usize], &str); 6] = [
            (&[], "A"),
            (&[0], "L"),
            (&[0], "R"),
            (&[1, 2], "M"),
            (&[1], &left),
            (&[2], &right),
        ];
        assert_eq!(merge_first_file(&commits, &[4, 3, 5]).unwrap(), "M");
    }
}

#[test]
fn opposite_resolutions_of_a_file_and_a_directory_conflict_again() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[]);
    let bases = ["config", "config/main"]
        .map(|path| fixture.commit(&[root], &[(path, fixture.write_text(path))]));
    let heads = bases.map(|kept| fixture.commit_files(&bases, &fixture.list_files(kept)));
    for [ours, theirs] in [heads, [heads[1], heads[0]]] {
        let merge = fixture.merge(ours, &[theirs]).tree;
        assert_eq!(merge.conflicts[0].kind, ConflictKind::FileDirectory);
        let paths = Vec::from_iter(fixture.apply_changes(ours, &merge.changes).into_keys());
        assert_eq!(paths, [&b"config/main"[..], b"config~conflict"]);
    }
}

#[test]
fn the_base_section_of_a_repeated_conflict_has_no_markers() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[("a", fixture.write_text("0\n"))]);
    let bases =
        ["1\n", "2\n"].map(|text| fixture.commit(&[root], &[("a", fixture.write_text(text))]));
    let heads = bases.map(|kept| fixture.commit_files(&bases, &fixture.list_files(kept)));
    let text = fixture.read_text(
        fixture.merge(heads[0], &heads[1..]).tree.changes[0]
            .new
            .unwrap(),
    );
    let lines: Vec<&str> = text.lines().collect();
    assert!(lines[3].starts_with("(the merge bases conflict here"));
    assert_eq!(
        lines,
        [
            "<<<<<<< ours",
            "1",
            "||||||| base",
            lines[3],
            "=======",
            "2",
            ">>>>>>> theirs"
        ]
    );
}

/// Five agents edit the same few lines and resolve conflicts at random. Returns each merge's conflicted paths and
/// clean files. `id_seed` changes only the manifests' ids, and the order in which heads are given.
fn run_conflicting_storm(
    seed: u64,
    id_seed: u64,
    records_merges: bool,
) -> Vec<(Vec<Vec<u8>>, Files)> {
    let mut fixture = Fixture::new();
    fixture.records_merges = records_merges;
    let (random, order_random) = (&mut make_random(seed), &mut make_random(id_seed));
    let paths = ["a", "b", "c"];
    let root = fixture.commit_on_branch(&format!("root-{id_seed}"), &[], &[]);
    let root = fixture.commit(
        &[root],
        &paths.map(|path| (path, fixture.write_text("0\np\n0\nq\n0\nr\n0\n"))),
    );
    let mut heads = [root; 5];
    let mut results = Vec::new();
    for _ in 0..10 {
        for head in &mut heads {
            let path = paths[random.random_range(0..3)];
            let mut text = fixture
                .read_text(fixture.list_files(*head)[path.as_bytes()])
                .into_bytes();
            text[random.random_range(0..4) * 4] = b'0' + random.random_range(0..5);
            *head = fixture.commit(
                &[*head],
                &[(path, Some(fixture.write_file(Mode::File, text)))],
            );
        }
        heads = heads.map(|head| {
            let mut merged_heads = vec![head];
            merged_heads
                .extend((0..random.random_range(1..3)).map(|_| heads[random.random_range(0..5)]));
            let resolution = fixture.list_files(merged_heads[random.random_range(0..2)]);
            merged_heads.shuffle(order_random);
            let merge = fixture.merge(merged_heads[0], &merged_heads[1..]);
            let mut files = fixture.apply_changes(merge.ours, &merge.tree.changes);
            let conflicted_paths: Vec<Vec<u8>> = merge
                .tree
                .conflicts
                .into_iter()
                .map(|conflict| conflict.path)
                .collect();
            files.extend(
                conflicted_paths
                    .iter()
                    .map(|path| (path.clone(), resolution[path])),
            );
            results.push((conflicted_paths, files.clone()));
            fixture.commit_files(&merge.parents, &files)
        });
    }
    results
}

#[test]
fn results_depend_on_neither_ids_nor_the_order_of_heads() {
    for seed in 0..40 {
        let records_merges = seed % 4 != 0;
        let results = run_conflicting_storm(seed, 0, records_merges);
        assert!(
            results
                .iter()
                .any(|(conflicted_paths, _)| !conflicted_paths.is_empty())
        );
        assert!(
            results == run_conflicting_storm(seed, 1, records_merges),
            "seed {seed}"
        );
    }
}

#[test]
fn a_resolution_is_recorded_before_its_content_is_stored() {
    let fixture = Fixture::new();
    let root = fixture.commit(&[], &[("a", fixture.write_text("0\n"))]);
    let parents =
        ["1\n", "2\n"].map(|text| fixture.commit(&[root], &[("a", fixture.write_text(text))]));
    let entry = Entry {
        path: b"a",
        file: Fixture::new().write_text("resolved\n"),
    };
    let header = fixture.make_header("main", &parents);
    let manifest = fixture
        .history
        .build_resolved_manifest(header, Some(parents[0]), [entry])
        .unwrap();
    assert!(manifest.header().extensions.contains_key("merge-edits"));
}

#[test]
fn a_scoped_leaf_names_missing_history_until_it_has_the_full_result() {
    let fixture = Fixture::new();
    let write_values = |values: [usize; 4]| -> Option<FileState> {
        let lines: String = (0..4)
            .map(|index| format!("line {index}\n{index} = {}\n", values[index]))
            .collect();
        fixture.write_text(&lines)
    };
    let mut heads = vec![fixture.commit(&[], &[("a", write_values([0; 4]))])];
    for level in 1..=6 {
        let merged = fixture.commit_merge(&fixture.merge(heads[0], &heads[1..]), "main");
        let parents = if level == 1 { vec![merged] } else { heads };
        heads = Vec::from_iter((0..4).map(|agent| {
            let mut values = [level - 1; 4];
            let merge = fixture.commit(&parents, &[("a", write_values(values))]);
            values[agent] = level;
            fixture.commit(&[merge], &[("a", write_values(values))])
        }));
    }
    let expected = fixture.merge(heads[0], &heads[1..2]).tree;
    assert_eq!(expected.changes[0].new, write_values([6, 6, 5, 5]));
    let mut visible_ids = heads[..2].to_vec();
    loop {
        let history = History::new(std::sync::Arc::new(
            fixture.repository.create_scoped_copy(&visible_ids),
        ));
        let request = MergeRequest {
            ours: heads[0],
            others: &heads[1..2],
            keep_all_parents: false,
        };
        match history.merge(request, &*fixture.repository) {
            Err(HistoryError::HistoryMissing { missing }) => {
                assert!(missing.iter().all(|id| !visible_ids.contains(id)));
                visible_ids.extend(missing);
            }
            result => break assert_eq!(result.unwrap().tree, expected),
        }
    }
}

#[test]
fn an_unrelated_third_head_hides_no_move_into_a_renamed_directory() {
    let fixture = Fixture::new();
    let [moved, edited, other] =
        ["1\n2\n3\n4\n", "1\n2\n3\n4\n5\n", "other\n"].map(|text| fixture.write_text(text));
    let base = fixture.commit(&[], &[("file", moved), ("old/other", other)]);
    let left = fixture.commit(&[base], &[("file", None), ("old/file", moved)]);
    let right = fixture.commit(
        &[base],
        &[("file", edited), ("old/other", None), ("other", other)],
    );
    let unrelated = fixture.commit(&[base], &[("unrelated", fixture.write_text("new\n"))]);
    for others in [&[right][..], &[right, unrelated]] {
        let conflicts = fixture.merge(left, others).tree.conflicts;
        let kinds = Vec::from_iter(conflicts.iter().map(|conflict| conflict.kind));
        assert_eq!(kinds, [ConflictKind::DirectoryRename], "{others:?}");
    }
}

#[test]
fn a_resolved_move_into_a_renamed_directory_does_not_conflict_after_two_heads_edit_the_file() {
    let fixture = Fixture::new();
    let [kept, added] = ["kept\n", "1\n2\n3\n4\n5\n"].map(|text| fixture.write_text(text));
    let base = fixture.commit(&[], &[("old/kept", kept)]);
    let renaming = fixture.commit(&[base], &[("old/kept", None), ("new/kept", kept)]);
    let adding = fixture.commit(&[base], &[("old/added", added)]);
    let files =
        [("new/kept", kept), ("new/added", added)].map(|(path, file)| (path.into(), file.unwrap()));
    let resolution = fixture.commit_files(&[renaming, adding], &Files::from(files));
    // The order of the heads depends on their trees.
    for round in 0..24 {
        let heads = [
            (renaming, "left", format!("{round}\n")),
            (adding, "right", format!("{round}\n")),
            (resolution, "new/added", format!("{round}.\n2\n3\n4\n5\n")),
            (resolution, "new/added", format!("1\n2\n3\n4\n{round}.\n")),
        ]
        .map(|(parent, path, text)| {
            fixture.commit(&[parent], &[(path, fixture.write_text(&text))])
        });
        assert_eq!(fixture.merge(heads[0], &heads[1..]).tree.conflicts, []);
    }
}
