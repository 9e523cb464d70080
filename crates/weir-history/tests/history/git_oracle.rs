//! Merges manifests with `git merge-tree`, which runs the algorithm of `git merge`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use weir_format::Id;
use weir_history::get_git_mode;

use crate::support::{Fixture, run_git};

/// Returns a fast-import stream in which each manifest has the mark of its index plus one.
fn write_stream(fixture: &Fixture, marks: &BTreeMap<Id, usize>) -> std::io::Result<Vec<u8>> {
    let mut stream = Vec::new();
    for id in fixture.repository.list_manifests() {
        let mark = marks[&id];
        writeln!(
            stream,
            "reset refs/all\ncommit refs/all\nmark :{mark}\ncommitter a <a> {mark} +0000\ndata 0"
        )?;
        for (index, parent) in fixture
            .history
            .read_manifest(id)
            .unwrap()
            .header()
            .parents
            .iter()
            .enumerate()
        {
            writeln!(
                stream,
                "{} :{}",
                if index == 0 { "from" } else { "merge" },
                marks[parent]
            )?;
        }
        writeln!(stream, "deleteall")?;
        for (path, file) in fixture.list_files(id) {
            let text = fixture.read_text(file);
            writeln!(
                stream,
                "M {} inline {}\ndata {}\n{text}",
                get_git_mode(file.mode),
                path.escape_ascii(),
                text.len()
            )?;
        }
    }
    Ok(stream)
}

/// git's merged tree, the paths that it reports, and its messages' types.
#[derive(Debug)]
pub struct GitMerge {
    tree: String,
    pub is_clean: bool,
    pub conflict_paths: BTreeSet<String>,
    /// The paths on which the merged tree differs from the expected one.
    pub differing_paths: BTreeSet<String>,
    message_types: BTreeSet<String>,
}

/// Returns the original path of a file that a merge moved aside.
fn remove_suffix(path: &str) -> String {
    path.split('~').next().unwrap().to_owned()
}

fn parse_merges(output: &str) -> Vec<GitMerge> {
    let mut fields = output.split('\0');
    let mut merges = Vec::new();
    while let Some(status @ ("0" | "1")) = fields.next() {
        let tree = fields.next().unwrap().to_owned();
        let mut merge = GitMerge {
            tree,
            is_clean: status == "1",
            conflict_paths: BTreeSet::new(),
            differing_paths: BTreeSet::new(),
            message_types: BTreeSet::new(),
        };
        let paths = fields.by_ref().take_while(|path| !path.is_empty());
        merge.conflict_paths.extend(paths.map(remove_suffix));
        while let Ok(path_count) = fields.next().unwrap().parse() {
            merge
                .message_types
                .insert(fields.nth(path_count).unwrap().to_owned());
            fields.next();
        }
        merges.push(merge);
    }
    merges
}

/// Each of `cases` is two heads, and a manifest that has the expected tree.
pub fn merge_with_git(fixture: &Fixture, cases: &[([Id; 2], Id)]) -> Vec<GitMerge> {
    let directory = tempfile::tempdir().unwrap();
    let marks: BTreeMap<Id, usize> = fixture
        .repository
        .list_manifests()
        .into_iter()
        .zip(1..)
        .collect();
    let git = |arguments: &[&str], input: &[u8]| {
        String::from_utf8(run_git(directory.path(), arguments, input)).unwrap()
    };
    git(&["init", "--quiet", "--bare"], b"");
    git(
        &["fast-import", "--quiet", "--force", "--export-marks=marks"],
        &write_stream(fixture, &marks).unwrap(),
    );
    let mark_lines = std::fs::read_to_string(directory.path().join("marks")).unwrap();
    let commit_ids: Vec<&str> = mark_lines
        .lines()
        .map(|line| line.split_once(' ').unwrap().1)
        .collect();
    let get_commit = |id: Id| commit_ids[marks[&id] - 1];
    let head_lines: String = cases
        .iter()
        .map(|(heads, _)| heads.map(get_commit).join(" ") + "\n")
        .collect();
    let result_lines: String = cases
        .iter()
        .map(|&(_, expected)| format!("{}^{{tree}}\n", get_commit(expected)))
        .collect();
    let trees = git(
        &["cat-file", "--batch-check=%(objectname)"],
        result_lines.as_bytes(),
    );
    let arguments = ["merge-tree", "--stdin", "--name-only", "--messages"];
    let mut merges = parse_merges(&git(&arguments, head_lines.as_bytes()));
    assert_eq!(merges.len(), cases.len());
    let tree_pairs: String = merges
        .iter()
        .zip(trees.lines())
        .map(|(merge, tree)| format!("{} {tree}\n", merge.tree))
        .collect();
    let differences = git(
        &["diff-tree", "--stdin", "-r", "--name-only"],
        tree_pairs.as_bytes(),
    );
    let mut difference_lines = differences.lines().peekable();
    for (merge, tree_pair) in merges.iter_mut().zip(tree_pairs.lines()) {
        assert_eq!(difference_lines.next(), Some(tree_pair));
        while let Some(path) = difference_lines.next_if(|line| line.len() < tree_pair.len()) {
            merge.differing_paths.insert(remove_suffix(path));
        }
    }
    merges
}
