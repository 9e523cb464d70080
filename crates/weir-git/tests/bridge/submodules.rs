//! Submodules through imports and merges.

use weir_format::{Entry, Id, Manifest, ManifestHeader};
use weir_git::WarningKind;
use weir_history::{
    Change, Conflict, ConflictKind, MergeRequest, PickDirection, RecordSink, encode_submodules,
    find_submodules,
};

use crate::support::{Git, Leaf, commit_file, format_commit, list_names};

fn format_submodule(number: usize, path: &str) -> String {
    format!("M 160000 {number:040} {path}\n")
}

#[test]
fn a_submodule_that_git_ignores_in_diffs_is_imported() {
    let (leaf, git) = (Leaf::new(), Git(tempfile::tempdir().unwrap()));
    git.run(&["init", "--quiet", "--initial-branch=main"], "");
    let modules = "M 644 inline .gitmodules\ndata <<END\n[submodule \"a\"]\npath = a\nurl = ../a\nignore = all\nEND\n";
    git.import_stream(format_commit(
        "main",
        1,
        &(format_submodule(1, "a") + modules),
    ));
    git.run(&["reset", "--quiet", "--hard"], "");
    leaf.import_repository(&git);
    assert_eq!(
        leaf.export_repository().0.list_branches(),
        git.list_branches()
    );
}

#[test]
fn a_merge_in_weir_keeps_the_submodule_changes_of_both_sides_and_names_conflicts() {
    let base: String = ["both", "deleted", "ours", "theirs"]
        .map(|path| format_submodule(1, path))
        .concat();
    let ours = format!(
        "from :1\n{}{}",
        format_submodule(2, "both"),
        format_submodule(2, "ours")
    );
    let theirs = format!(
        "from :1\nD deleted\n{}{}",
        format_submodule(3, "both"),
        format_submodule(3, "theirs")
    );
    let git = Git::from_stream(
        [("main", 1, base), ("main", 2, ours), ("topic", 3, theirs)]
            .map(|(branch, number, commands)| format_commit(branch, number, &commands))
            .concat(),
    );
    let leaf = Leaf::new();
    let branches = leaf.import_repository(&git).branches;
    let others = [commit_file(&leaf, "topic", &[branches[1].id], "new")];
    let request = MergeRequest {
        ours: branches[0].id,
        others: &others,
        keep_all_parents: false,
    };
    let merge = leaf.history.merge(request, &leaf.sink).unwrap();
    let conflict = Conflict {
        path: b"both".to_vec(),
        kind: ConflictKind::Submodule,
    };
    assert_eq!(merge.tree.conflicts, [conflict]);
    // Like a merge from an HTTP client, this manifest lists no submodules.
    leaf.sink
        .write_manifest(&leaf.history.build_merge_manifest(&merge, "main").unwrap())
        .unwrap();
    leaf.sink.flush().unwrap();

    let (exported, report) = leaf.export_repository();
    assert_eq!(
        list_names(&report.warnings),
        [(WarningKind::Submodule, "both")]
    );
    let expected = [(2, "both"), (2, "ours"), (3, "theirs")]
        .map(|(number, path)| format!("160000 commit {number:040}\t{path}"));
    assert_eq!(
        exported.run(&["ls-tree", "-d", "main"], ""),
        expected.join("\n")
    );
    std::fs::remove_file(exported.0.path().join("weir-commits")).unwrap();
    assert_eq!(leaf.import_repository(&exported).imported_count, 0);
}

/// Replaces the submodule `lib` with files as an earlier release did, and returns that commit.
fn commit_listed_replacement(leaf: &Leaf) -> Id {
    let git = Git::from_stream(format_commit("main", 1, &format_submodule(1, "lib")));
    let root = leaf
        .history
        .read_manifest(leaf.import_repository(&git).branches[0].id)
        .unwrap();
    let header = ManifestHeader {
        parents: vec![root.id()],
        baseline: Some(root.id()),
        branch: "main".to_owned(),
        extensions: [encode_submodules(&find_submodules(root.header()).unwrap())].into(),
        ..ManifestHeader::default()
    };
    let file = leaf
        .history
        .load_tree(root.id())
        .unwrap()
        .find_file(b"file1");
    let vendored = Manifest::build(
        &header,
        [Entry {
            path: b"lib/code",
            file,
        }],
    )
    .unwrap();
    leaf.sink.write_manifest(&vendored).unwrap();
    leaf.sink.flush().unwrap();
    vendored.id()
}

#[test]
fn a_revert_restores_a_submodule_that_an_earlier_release_still_lists_below_files() {
    let leaf = Leaf::new();
    let id = commit_listed_replacement(&leaf);
    let (history, direction) = (&leaf.history, PickDirection::Reverse);
    let mut result = history.pick_changes(id, id, direction, &leaf.sink).unwrap();
    history
        .pick_submodules([id, id], direction, true, &mut result)
        .unwrap();
    let header = ManifestHeader {
        parents: vec![id],
        branch: "main".to_owned(),
        extensions: result.extensions,
        ..ManifestHeader::default()
    };
    let entries = result.changes.iter().map(Change::to_entry);
    let revert = history.build_manifest(header, Some(id), entries).unwrap();
    leaf.sink.write_manifest(&revert).unwrap();
    leaf.sink.flush().unwrap();
    let (git, _) = leaf.export_repository();
    let listing = git.run(&["ls-tree", "main", "lib"], "");
    assert!(listing.starts_with("160000 commit"), "{listing:?}");
}

#[test]
fn a_submodule_that_an_earlier_release_still_lists_below_files_can_be_restored() {
    let leaf = Leaf::new();
    commit_listed_replacement(&leaf);
    let (git, _) = leaf.export_repository();
    let commands = format!(
        "from refs/heads/main^0\nD lib\n{}",
        format_submodule(1, "lib")
    );
    git.import_stream(format_commit("main", 2, &commands));
    leaf.import_repository(&git);
    assert_eq!(
        leaf.export_repository().0.list_branches(),
        git.list_branches()
    );
}
