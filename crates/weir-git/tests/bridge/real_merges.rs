//! Repeats every two-parent merge of a git repository with weir and with `git merge-tree`, and prints how they compare.

use std::collections::BTreeMap;
use std::time::Instant;

use weir_format::Id;
use weir_history::{Change, MergeCache, PathMergeRequest, RecordSink, get_git_mode};

use crate::support::{Git, Leaf};

/// Returns the mode and the git blob id of each path of `diff`, or `None` for a deletion.
fn list_weir_changes(leaf: &Leaf, git: &Git, diff: &[Change]) -> BTreeMap<String, Option<String>> {
    let mut changes = BTreeMap::new();
    for change in diff {
        let file = change.new.map(|file| {
            let content = leaf
                .history
                .read_content(file.content, usize::MAX)
                .unwrap()
                .unwrap();
            format!(
                "{} {}",
                get_git_mode(file.mode),
                git.run(&["hash-object", "--stdin"], content)
            )
        });
        changes.insert(String::from_utf8_lossy(&change.path).into(), file);
    }
    changes
}

fn list_git_changes(git: &Git, old: &str, new: &str) -> BTreeMap<String, Option<String>> {
    let output = git.run(
        &["diff-tree", "-r", "-z", "--ignore-submodules", old, new],
        "",
    );
    let fields: Vec<&str> = output.split('\0').collect();
    let mut changes = BTreeMap::new();
    for record in fields.chunks_exact(2) {
        let words: Vec<&str> = record[0].split(' ').collect();
        changes.insert(
            record[1].to_owned(),
            (words[4] != "D").then(|| format!("{} {}", words[1], words[3])),
        );
    }
    changes
}

#[test]
#[ignore = "needs the repository WEIR_GIT_REPOSITORY, and prints the table in docs/reference/merging.md"]
fn clean_merges_of_a_real_history_equal_those_of_git() {
    let (leaf, git) = (Leaf::new(), Git(tempfile::tempdir().unwrap()));
    git.run(
        &[
            "clone",
            "--bare",
            "--shared",
            "--single-branch",
            "--no-tags",
            &std::env::var("WEIR_GIT_REPOSITORY").unwrap(),
            ".",
        ],
        "",
    );
    leaf.import_repository(&git);
    let history = &leaf.history;
    let get_git_id = |id: Id| {
        String::from_utf8(
            history.read_manifest(id).unwrap().header().extensions["git-commit"].clone(),
        )
        .unwrap()
    };
    let mut counts: BTreeMap<(bool, &str), usize> = BTreeMap::new();
    let mut durations = Vec::new();
    for info in leaf.store.list_timeline_after(0, usize::MAX).unwrap() {
        let [ours, theirs] = info.parents[..] else {
            continue;
        };
        let bases = history.find_merge_bases(ours, theirs).unwrap();
        let [tip, source, committed] =
            &[ours, theirs, info.id].map(|id| history.load_tree(id).unwrap());
        let start_time = Instant::now();
        let merge = history
            .merge_paths(
                PathMergeRequest {
                    bases: &bases,
                    tip,
                    source,
                },
                &mut MergeCache::default(),
            )
            .unwrap();
        let [our_id, their_id, merge_id] = [ours, theirs, info.id].map(get_git_id);
        durations.push((start_time.elapsed(), merge_id.clone(), bases.len()));

        let arguments = [
            &format!("--attr-source={our_id}"),
            "merge-tree",
            "--stdin",
            "--name-only",
            "--allow-unrelated-histories",
        ];
        let output = git.run(&arguments, format!("{our_id} {their_id}\n"));
        let fields: Vec<&str> = output
            .split('\0')
            .take_while(|field| !field.is_empty())
            .collect();
        let outcome = match (merge.tree.conflicts.is_empty(), fields[0] == "1") {
            (true, true) => {
                for record in merge.records {
                    leaf.sink.write_record(record).unwrap();
                    leaf.sink.flush().unwrap();
                }
                let merged = tip
                    .apply_changes(merge.tree.changes.iter().map(|change| change.to_entry()))
                    .unwrap();
                let difference = committed.diff(&merged);
                if list_weir_changes(&leaf, &git, &difference)
                    == list_git_changes(&git, &merge_id, fields[1])
                {
                    "same tree"
                } else {
                    "different trees"
                }
            }
            (false, false) => "both conflict",
            (true, false) => "only git conflicts",
            (false, true) => "only weir conflicts",
        };
        if !matches!(outcome, "same tree" | "both conflict") {
            let conflicts = merge
                .tree
                .conflicts
                .iter()
                .map(|conflict| (String::from_utf8_lossy(&conflict.path), conflict.kind));
            println!(
                "{merge_id}, {} bases: {outcome} {:?} {:?}",
                bases.len(),
                Vec::from_iter(conflicts),
                &fields[2..]
            );
        }
        *counts.entry((bases.len() > 1, outcome)).or_default() += 1;
    }
    for ((has_several_bases, outcome), count) in &counts {
        println!("{count:6} {outcome} (several bases: {has_several_bases})");
    }
    durations.sort_unstable();
    for permille in [500, 990, 1000] {
        println!(
            "{permille}/1000: {:?}",
            durations[(durations.len() - 1) * permille / 1000]
        );
    }
    assert!(
        counts
            .keys()
            .all(|(_, outcome)| *outcome != "different trees")
    );
}
