//! Every merge of generated histories, beside `git merge-tree`, which runs the algorithm of `git merge`.
//!
//! `WEIR_HISTORY_COUNT` sets the number of histories, and `--nocapture` shows the table of outcomes.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::{FileState, Id, Mode};
use weir_history::{Conflict, ConflictKind};

use crate::git_oracle::{GitMerge, merge_with_git};
use crate::support::{Files, Fixture, make_random, set_file};

const STEP_COUNT: usize = 16;
const PATHS: [&str; 14] = [
    "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "x/k", "x/l", "x/m", "j/n",
];

/// One merge, and what weir made of it.
struct Case {
    seed: u64,
    heads: [Id; 2],
    bases: Vec<Id>,
    /// A root manifest with the merged files.
    result: Id,
    conflicts: Vec<Conflict>,
}

/// Returns source-like text: distinct lines among repeated ones, which make a diff ambiguous.
fn generate_lines(random: &mut impl Rng, count: usize) -> Vec<String> {
    let mut generate_line = || match random.random_range(0..8) {
        0 => "}\n".to_owned(),
        1 => "\n".to_owned(),
        _ => format!("statement {}\n", random.random::<u32>()),
    };
    (0..count).map(|_| generate_line()).collect()
}

fn generate_file(fixture: &Fixture, random: &mut impl Rng) -> FileState {
    match random.random_range(0..12) {
        0 => fixture.write_file(Mode::Symlink, random.random::<u32>().to_string()),
        1 => fixture.write_file(
            Mode::File,
            format!("\0{}", generate_lines(random, 10).concat()),
        ),
        _ => fixture.write_file(Mode::File, generate_lines(random, 40).concat()),
    }
}

fn edit_file(fixture: &Fixture, random: &mut impl Rng, file: FileState) -> FileState {
    if file.mode == Mode::Symlink {
        return fixture.write_file(Mode::Symlink, random.random::<u32>().to_string());
    }
    let mut lines: Vec<String> = fixture
        .read_text(file)
        .split_inclusive('\n')
        .map(str::to_owned)
        .collect();
    let (start, inserted_count) = (
        random.random_range(1..=lines.len()),
        random.random_range(0..3),
    );
    lines.splice(
        start..lines.len().min(start + random.random_range(0..3)),
        generate_lines(random, inserted_count),
    );
    fixture.write_file(file.mode, lines.concat())
}

fn change_files(fixture: &Fixture, random: &mut impl Rng, files: &mut Files) {
    let new_path = PATHS.choose(random).unwrap().as_bytes();
    let Some((path, &file)) = files.iter().choose(random) else {
        return set_file(files, new_path, generate_file(fixture, random));
    };
    let path = path.clone();
    match random.random_range(0..100) {
        0..5 => set_file(files, new_path, generate_file(fixture, random)),
        5..9 => drop(files.remove(&path)),
        9..17 => {
            files.remove(&path);
            let file = if random.random() {
                edit_file(fixture, random, file)
            } else {
                file
            };
            set_file(files, new_path, file);
        }
        17..21 if file.mode != Mode::Symlink => {
            let mode = if file.mode == Mode::File {
                Mode::Executable
            } else {
                Mode::File
            };
            files.insert(path, FileState { mode, ..file });
        }
        _ => drop(files.insert(path, edit_file(fixture, random, file))),
    }
}

/// Three agents commit, and merge each other's recent manifests. A conflict is resolved with either side's file.
fn generate_history(fixture: &Fixture, seed: u64, cases: &mut Vec<Case>) {
    let random = &mut make_random(seed);
    let mut files = Files::new();
    for path in PATHS.choose_multiple(random, 6) {
        set_file(&mut files, path.as_bytes(), generate_file(fixture, random));
    }
    let mut agents = [(); 3].map({
        let root = fixture.commit_files(&[], &files);
        move |()| vec![root]
    });
    for _ in 0..STEP_COUNT {
        let agent = random.random_range(0..3);
        let other = &agents[(agent + random.random_range(1..3)) % 3];
        let theirs = other[other.len().saturating_sub(random.random_range(1..=2))];
        let ours = *agents[agent].last().unwrap();
        let bases = fixture.history.find_merge_bases(ours, theirs).unwrap();
        let mut files = fixture.list_files(ours);
        if bases == [ours] || bases == [theirs] || random.random_bool(0.3) {
            (0..random.random_range(1..4)).for_each(|_| change_files(fixture, random, &mut files));
            agents[agent].push(fixture.commit_files(&[ours], &files));
            continue;
        }
        let merge = fixture.merge(ours, &[theirs]).tree;
        files = fixture.apply_changes(ours, &merge.changes);
        let reversed = fixture.merge(theirs, &[ours]).tree;
        assert_eq!(reversed.conflicts, merge.conflicts, "seed {seed}");
        assert!(
            !merge.conflicts.is_empty()
                || fixture.apply_changes(theirs, &reversed.changes) == files,
            "seed {seed}"
        );
        let result = fixture.commit_files(&[], &files);
        files.retain(|path, _| !path.contains(&b'~'));
        for Conflict { path, .. } in &merge.conflicts {
            files.remove(path);
            if let Some(&file) = fixture
                .list_files(*[ours, theirs].choose(random).unwrap())
                .get(path)
            {
                set_file(&mut files, path, file);
            }
        }
        agents[agent].push(fixture.commit_files(&[ours, theirs], &files));
        cases.push(Case {
            seed,
            heads: [ours, theirs],
            bases,
            result,
            conflicts: merge.conflicts,
        });
    }
}

/// How weir's merge compares with git's. docs/reference/merging.md explains the differences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    SameTree,
    SameConflicts,
    /// The merge bases conflict with each other, and the two put different stand-ins in the virtual base.
    ConflictInVirtualBase,
    /// A renamed file cannot take the other side's change, because the target is taken or the type changed. weir
    /// reports the change at the old path, and git moves it into the conflict at the new one.
    RenameCollision,
    /// One side replaced a file with two exact copies. git gives the other side's edit to the first, and weir conflicts.
    AmbiguousRename,
    /// Only repeated lines separate two changes. git takes the order that its diff gives, and weir conflicts.
    AmbiguousOrder,
}

fn classify_outcome(fixture: &Fixture, case: &Case, merge: &GitMerge) -> Option<Outcome> {
    let to_text = |path: &Vec<u8>| path.escape_ascii().to_string();
    let paths: BTreeSet<String> = case
        .conflicts
        .iter()
        .map(|conflict| to_text(&conflict.path))
        .collect();
    // For a file that both sides renamed, git also lists the old path.
    let files = [case.heads[0], case.heads[1], case.result].map(|id| fixture.list_files(id));
    let git_paths =
        &merge.conflict_paths & &files.iter().flat_map(Files::keys).map(to_text).collect();
    let is_edit_delete = |path: &String| {
        case.conflicts.iter().any(|conflict| {
            to_text(&conflict.path) == *path && conflict.kind == ConflictKind::EditDelete
        })
    };
    let has_two_copies = |path: &String| {
        let base_file = fixture
            .list_files(case.bases[0])
            .get(path.as_bytes())
            .copied();
        files[..2].iter().any(|files| {
            files
                .values()
                .filter(|&&file| Some(file) == base_file)
                .count()
                > 1
        })
    };
    let extra_paths = &paths - &git_paths;
    let base_files = fixture.list_files(case.bases[0]);
    let is_copy_of_conflicted_file = |path: &String| {
        extra_paths
            .iter()
            .any(|source| base_files.get(source.as_bytes()) == files[2].get(path.as_bytes()))
    };
    let are_other_files_equal = merge
        .differing_paths
        .is_subset(&(&paths | &merge.conflict_paths));
    if paths.is_empty() && merge.is_clean && are_other_files_equal {
        Some(Outcome::SameTree)
    } else if !paths.is_empty() && paths == git_paths && are_other_files_equal {
        Some(Outcome::SameConflicts)
    } else if has_conflicting_bases(fixture, &case.bases) {
        Some(Outcome::ConflictInVirtualBase)
    } else if are_other_files_equal
        && git_paths.is_subset(&paths)
        && !extra_paths.is_empty()
        && extra_paths.iter().all(|path| {
            let file = files[2].get(path.as_bytes());
            file.is_some_and(|&file| {
                has_conflicts_only_across_repeated_lines(&fixture.read_text(file))
            })
        })
    {
        Some(Outcome::AmbiguousOrder)
    } else if (&merge.differing_paths - &(&paths | &merge.conflict_paths))
        .iter()
        .all(is_copy_of_conflicted_file)
        && !extra_paths.is_empty()
        && extra_paths
            .iter()
            .all(|path| is_edit_delete(path) && has_two_copies(path))
    {
        Some(Outcome::AmbiguousRename)
    } else {
        let is_collision = !extra_paths.is_empty() && extra_paths.iter().all(is_edit_delete);
        (is_collision && !merge.is_clean && are_other_files_equal)
            .then_some(Outcome::RenameCollision)
    }
}

/// Returns whether `text` has conflicts, and the base of each has two equal lines in a row.
fn has_conflicts_only_across_repeated_lines(text: &str) -> bool {
    text.contains("||||||| base")
        && text.split("||||||| base\n").skip(1).all(|rest| {
            let lines = Vec::from_iter(rest.lines().take_while(|&line| line != "======="));
            lines.windows(2).any(|pair| pair[0] == pair[1])
        })
}

fn has_conflicting_bases(fixture: &Fixture, bases: &[Id]) -> bool {
    let [first, second, ..] = *bases else {
        return false;
    };
    !fixture.merge(first, &bases[1..]).tree.conflicts.is_empty()
        || has_conflicting_bases(
            fixture,
            &fixture.history.find_merge_bases(first, second).unwrap(),
        )
}

#[test]
fn merges_agree_with_git_or_differ_for_a_known_reason() {
    let history_count =
        std::env::var("WEIR_HISTORY_COUNT").map_or(300, |count| count.parse().unwrap());
    let fixture = Fixture::new();
    let mut cases = Vec::new();
    for seed in 0..history_count {
        generate_history(&fixture, seed, &mut cases);
    }
    let merges = merge_with_git(
        &fixture,
        &Vec::from_iter(cases.iter().map(|case| (case.heads, case.result))),
    );
    let mut counts: BTreeMap<_, usize> = BTreeMap::new();
    let mut unexplained_cases = Vec::new();
    for (case, merge) in cases.iter().zip(&merges) {
        let outcome = classify_outcome(&fixture, case, merge);
        let Some(outcome) = outcome else {
            let conflicts = case
                .conflicts
                .iter()
                .map(|conflict| (conflict.path.escape_ascii().to_string(), conflict.kind));
            unexplained_cases.push(format!(
                "seed {}: {:?} against {merge:?}",
                case.seed,
                Vec::from_iter(conflicts)
            ));
            continue;
        };
        *counts
            .entry((outcome, case.conflicts.is_empty(), merge.is_clean))
            .or_default() += 1;
    }
    let criss_cross_count = cases.iter().filter(|case| case.bases.len() > 1).count();
    println!(
        "{} merges, {criss_cross_count} with several bases",
        cases.len()
    );
    for ((outcome, is_clean, is_git_clean), count) in &counts {
        println!("{count:6} {outcome:?} (clean in weir: {is_clean}, in git: {is_git_clean})");
    }
    assert!(
        unexplained_cases.is_empty(),
        "{}",
        unexplained_cases.join("\n")
    );
    let agreeing_count =
        counts[&(Outcome::SameTree, true, true)] + counts[&(Outcome::SameConflicts, false, false)];
    assert!(agreeing_count * 100 >= cases.len() * 99);
}
