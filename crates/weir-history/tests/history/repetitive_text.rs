//! Criss-cross merges of text with many repeated lines, beside git. Each agent rewrites only its own block of a file,
//! so the right result is known, but a diff can align the lines wrongly.
//!
//! `WEIR_HISTORY_COUNT` sets the number of histories, and `--nocapture` shows the counts.

use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_format::Id;
use weir_history::{MergeCache, PathMergeRequest};

use crate::git_oracle::merge_with_git;
use crate::support::{Fixture, make_random, merge_texts};

const AGENT_COUNT: usize = 8;
const ROUND_COUNT: usize = 12;
const COMMON_LINES: [&str; 4] = ["}\n", "\n", "    }\n", "    return;\n"];

#[derive(Debug, Default)]
struct ErrorCounts {
    merge_count: usize,
    wrong_result_count: usize,
    false_conflict_count: usize,
}

impl ErrorCounts {
    fn add_merge(&mut self, is_clean: bool, is_expected: bool) {
        self.merge_count += 1;
        self.wrong_result_count += usize::from(is_clean && !is_expected);
        self.false_conflict_count += usize::from(!is_clean);
    }
}

fn generate_lines(random: &mut impl Rng, counts: RangeInclusive<usize>) -> String {
    let mut text = String::new();
    for _ in 0..random.random_range(counts) {
        if random.random_bool(0.4) {
            text += COMMON_LINES.choose(random).unwrap();
        } else {
            text += &format!("statement {}\n", random.random::<u32>());
        }
    }
    text
}

/// A merge of two heads.
struct Case {
    heads: [Id; 2],
    /// A manifest with exactly the edits that both heads have.
    true_base: Id,
    expected: Id,
}

/// Without `has_unique_separators`, only repeated lines may lie between two blocks.
fn generate_history(fixture: &Fixture, seed: u64, has_unique_separators: bool) -> Vec<Case> {
    let random = &mut make_random(seed);
    let separators: [String; AGENT_COUNT] = std::array::from_fn(|agent| {
        if has_unique_separators {
            format!("function {agent}\n{}", generate_lines(random, 0..=2))
        } else {
            generate_lines(random, 1..=3)
        }
    });
    let blocks = [[(); ROUND_COUNT + 1]; AGENT_COUNT]
        .map(|rounds| rounds.map(|()| generate_lines(random, 0..=5)));
    let commit = |parents: &[Id], rounds: [usize; AGENT_COUNT]| {
        let sections = (0..AGENT_COUNT)
            .flat_map(|agent| [separators[agent].as_str(), &blocks[agent][rounds[agent]]]);
        (
            fixture.commit(
                parents,
                &[("a", fixture.write_text(&String::from_iter(sections)))],
            ),
            rounds,
        )
    };
    let mut agents = [commit(&[], [0; AGENT_COUNT]); AGENT_COUNT];
    let mut cases = Vec::new();
    for round in 1..=ROUND_COUNT {
        for (index, agent) in agents.iter_mut().enumerate() {
            agent.1[index] = round;
            *agent = commit(&[agent.0], agent.1);
        }
        agents = std::array::from_fn(|index| {
            let (ours, our_rounds) = agents[index];
            let (theirs, their_rounds) =
                agents[(index + random.random_range(1..AGENT_COUNT)) % AGENT_COUNT];
            let merged = commit(
                &[ours, theirs],
                std::array::from_fn(|agent| our_rounds[agent].max(their_rounds[agent])),
            );
            let true_base = commit(
                &[],
                std::array::from_fn(|agent| our_rounds[agent].min(their_rounds[agent])),
            )
            .0;
            cases.push(Case {
                heads: [ours, theirs],
                true_base,
                expected: merged.0,
            });
            merged
        });
    }
    cases
}

/// Returns the errors of weir, of git, and of a three-way merge on the true base.
fn count_errors(has_unique_separators: bool) -> [ErrorCounts; 3] {
    let history_count =
        std::env::var("WEIR_HISTORY_COUNT").map_or(15, |count| count.parse().unwrap());
    let fixture = Fixture::new();
    let history = &fixture.history;
    let cases: Vec<Case> = (0..history_count)
        .flat_map(|seed| generate_history(&fixture, seed, has_unique_separators))
        .collect();
    let [mut weir_counts, mut git_counts, mut true_base_counts]: [ErrorCounts; 3] =
        Default::default();
    for &Case {
        heads,
        true_base,
        expected,
    } in &cases
    {
        let [tip, source] = &heads.map(|id| history.load_tree(id).unwrap());
        let bases = history.find_merge_bases(heads[0], heads[1]).unwrap();
        for (bases, counts) in [
            (&bases[..], &mut weir_counts),
            (&[true_base], &mut true_base_counts),
        ] {
            let merge = history
                .merge_paths(
                    PathMergeRequest { bases, tip, source },
                    &mut MergeCache::default(),
                )
                .unwrap()
                .tree;
            counts.add_merge(
                merge.conflicts.is_empty(),
                fixture.apply_changes(heads[0], &merge.changes) == fixture.list_files(expected),
            );
        }
    }
    for merge in merge_with_git(
        &fixture,
        &Vec::from_iter(cases.iter().map(|case| (case.heads, case.expected))),
    ) {
        git_counts.add_merge(merge.is_clean, merge.differing_paths.is_empty());
    }
    println!(
        "{} merges: weir {weir_counts:?}, git {git_counts:?}, true base {true_base_counts:?}",
        cases.len()
    );
    [weir_counts, git_counts, true_base_counts]
}

#[test]
fn changes_whose_order_a_diff_must_guess_are_a_conflict() {
    for (texts, is_conflict) in [
        // `r` may be added before `x` or after it.
        (["a r r b", "a r x r b", "a r r r b"], true),
        // The deleted `r` may be one before `x` or one after it.
        (["a r r r b", "a r x r r b", "a r r b"], true),
        // The old lines `r` may be the first two or the last two.
        (["a r r b", "a r x r b", "a y r r r z b"], true),
        // Every position of the new `r` is after `x`.
        (["a r r b", "x r r b", "a r r r b"], false),
    ] {
        let [base, ours, theirs] =
            texts.map(|text| [("file".to_owned(), text.replace(' ', "\n") + "\n")].into());
        let (_, conflicts) = merge_texts(&base, &ours, &theirs);
        assert_eq!(!conflicts.is_empty(), is_conflict, "{texts:?}");
    }
}

/// Either `r s` of `repeated_text` may be the old one, in which `x` belongs.
fn assert_conflict_with_repeated_block(repeated_text: &str) {
    let [base, ours, theirs] = ["a r s b", "a r x s b", repeated_text]
        .map(|text| [("file".to_owned(), text.replace(' ', "\n") + "\n")].into());
    let (_, conflicts) = merge_texts(&base, &ours, &theirs);
    assert!(!conflicts.is_empty());
}

#[test]
fn change_inside_a_block_that_the_other_side_repeated_is_a_conflict() {
    assert_conflict_with_repeated_block("a y r s r s b");
}

#[test]
fn change_inside_a_block_that_was_repeated_between_new_lines_is_a_conflict() {
    assert_conflict_with_repeated_block("a y r s r s z b");
}

/// One side adds `r` before the old one, and the other after it.
#[test]
fn different_insertions_that_give_equal_texts_are_one_change() {
    let [base, ours, theirs] = ["a r b", "a r r b", "a r r b"]
        .map(|text| [("file".to_owned(), text.replace(' ', "\n") + "\n")].into());
    let (merged, conflicts) = merge_texts(&base, &ours, &theirs);
    assert!(merged == ours && conflicts.is_empty());
}

#[test]
fn repetitive_blocks_between_unique_lines_merge_as_on_the_true_base() {
    let [counts, _, true_base_counts] = count_errors(true);
    assert_eq!(counts.wrong_result_count, 0);
    assert!(counts.false_conflict_count <= true_base_counts.false_conflict_count);
}

#[test]
fn repetitive_blocks_between_repeated_lines_conflict_at_most_once_in_200_merges_more_than_in_git() {
    let [counts, git_counts, true_base_counts] = count_errors(false);
    assert_eq!(
        [
            counts.wrong_result_count,
            true_base_counts.wrong_result_count
        ],
        [0; 2]
    );
    assert!(
        counts.false_conflict_count <= git_counts.false_conflict_count + counts.merge_count / 200
    );
}
