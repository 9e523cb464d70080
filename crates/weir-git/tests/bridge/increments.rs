//! Imports and exports of a few commits on top of a long history.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use weir_format::{Artifact, Id, LandingTerm, ManifestHeader, Reference};
use weir_git::{Bridge, ImportOptions, WarningKind};
use weir_history::{Change, GraphNode, History, RecordSink, Repository};
use weir_store::Store;

use crate::support::{Git, Leaf, commit_file, format_commit, list_names};

struct CountingRepository {
    store: Store,
    read_count: AtomicUsize,
    node_count: AtomicUsize,
}

impl Repository for CountingRepository {
    fn read_artifact(&self, reference: Reference) -> weir_history::Result<Artifact> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Repository::read_artifact(&self.store, reference)
    }

    fn contains_artifact(&self, reference: Reference) -> weir_history::Result<bool> {
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> weir_history::Result<Option<GraphNode>> {
        self.node_count.fetch_add(1, Ordering::Relaxed);
        self.store.get_graph_node(id)
    }
}

/// Returns how many artifacts `work` reads, with an empty cache.
fn count_reads(leaf: &Leaf, work: impl FnOnce(Bridge<'_>)) -> usize {
    record_reads(leaf, work).read_count.load(Ordering::Relaxed)
}

fn record_reads(leaf: &Leaf, work: impl FnOnce(Bridge<'_>)) -> Arc<CountingRepository> {
    let repository = Arc::new(CountingRepository {
        store: leaf.store.clone(),
        read_count: AtomicUsize::new(0),
        node_count: AtomicUsize::new(0),
    });
    work(Bridge {
        history: &History::new(repository.clone()),
        ..leaf.get_bridge()
    });
    repository
}

#[test]
fn one_new_commit_is_imported_and_exported_without_reading_the_history() {
    let leaf = Leaf::new();
    let git = Git::from_stream(String::from_iter(
        (1..=500).map(|number| format_commit("main", number, "")),
    ));
    let mut tip = leaf.import_repository(&git).branches[0].id;
    for index in 0..500 {
        tip = commit_file(&leaf, "main", &[tip], &format!("weir-{index}"));
    }
    leaf.get_bridge()
        .export_repository(&[], git.0.path(), None)
        .unwrap();

    commit_file(&leaf, "main", &[tip], "new");
    let read_count = count_reads(&leaf, |bridge| {
        assert_eq!(
            bridge
                .export_repository(&[], git.0.path(), None)
                .unwrap()
                .commit_count,
            1
        );
    });
    assert!(read_count < 100, "the export read {read_count} artifacts");

    git.import_stream(format_commit("main", 501, "from refs/heads/main^0\n"));
    let read_count = count_reads(&leaf, |bridge| {
        let report = bridge
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink)
            .unwrap();
        assert_eq!((report.imported_count, report.existing_count), (1, 1));
    });
    assert!(read_count < 100, "the import read {read_count} artifacts");
    assert_eq!(leaf.export_stream().0.list_branches(), git.list_branches());
}

#[test]
fn a_merge_of_main_into_a_task_reads_only_the_tasks_files() {
    let leaf = Leaf::new();
    let root = commit_file(&leaf, "main", &[], "root");
    let task = commit_file(&leaf, "task", &[root], "directory/task");
    let mut tip = root;
    for index in 0..200 {
        tip = commit_file(&leaf, "main", &[tip], &format!("directory/{index}"));
    }
    let (git, _) = leaf.export_repository();
    let header = ManifestHeader {
        parents: vec![task, tip],
        branch: "task".to_owned(),
        ..ManifestHeader::default()
    };
    let changes = leaf.history.diff(Some(root), Some(tip)).unwrap();
    let merge = leaf
        .history
        .build_manifest(header, Some(task), changes.iter().map(Change::to_entry))
        .unwrap();
    leaf.sink.write_manifest(&merge).unwrap();
    leaf.sink.flush().unwrap();

    let read_count = count_reads(&leaf, |bridge| {
        bridge.export_repository(&[], git.0.path(), None).unwrap();
    });
    assert!(read_count < 100, "the export read {read_count} artifacts");
    let expected_branches = leaf.export_stream().0.list_branches();
    assert_eq!(git.list_branches(), expected_branches);
    assert_eq!(
        leaf.export_repository().0.list_branches(),
        expected_branches
    );
}

#[test]
fn the_child_of_a_commit_with_an_irregular_tree_has_one_id_in_every_export() {
    let (leaf, git) = (Leaf::new(), Git::from_stream(format_commit("main", 1, "")));
    let entries = format!(
        "{}\n040000 tree {}\tempty\n",
        git.run(&["ls-tree", "main"], ""),
        git.run(&["mktree"], "")
    );
    let object = format!(
        "tree {}\nauthor A <a> 2 +0000\ncommitter A <a> 2 +0000\n\n",
        git.run(&["mktree"], entries)
    );
    let git_id = git.run(&["hash-object", "-w", "-t", "commit", "--stdin"], object);
    git.run(&["update-ref", "refs/heads/main", &git_id], "");
    commit_file(
        &leaf,
        "main",
        &[leaf.import_repository(&git).branches[0].id],
        "new",
    );
    leaf.get_bridge()
        .export_repository(&[], git.0.path(), None)
        .unwrap();
    assert_eq!(
        git.list_branches(),
        leaf.export_repository().0.list_branches()
    );
}

#[test]
fn many_skipped_refs_get_one_warning() {
    let resets = (0..300).map(|number| format!("reset refs/pull/{number}/head\nfrom :1\n"));
    let git = Git::from_stream(format_commit("main", 1, "") + &String::from_iter(resets));
    let warnings = Leaf::new().import_repository(&git).warnings;
    assert_eq!(list_names(&warnings), [(WarningKind::Ref, "refs/pull/*")]);
    assert!(warnings[0].message.contains("300 refs"));
}

#[test]
fn a_branch_that_git_rewound_gets_a_second_head_and_one_that_an_agent_continued_does_not() {
    let leaf = Leaf::new();
    let git = Git::from_stream(String::from_iter(
        [("rewound", 1), ("rewound", 2), ("continued", 3)]
            .map(|(branch, number)| format_commit(branch, number, "")),
    ));
    let continued_tip = leaf.import_repository(&git).branches[0].id;
    commit_file(&leaf, "continued", &[continued_tip], "new");
    git.run(&["branch", "--force", "rewound", "rewound^"], "");

    let report = leaf.import_repository(&git);
    let head = report.branches[1].id;
    assert!(leaf.store.is_head(head).unwrap());
    assert_eq!(
        leaf.history.load_tree(head).unwrap().find_file(b"file2"),
        None
    );
    assert_eq!(
        list_names(&report.warnings),
        [(WarningKind::Branch, "rewound")]
    );
    assert_eq!(leaf.import_repository(&git).branches, report.branches);
    assert_eq!(
        leaf.list_open_branches(),
        ["continued", "rewound", "rewound"]
    );
}

#[test]
fn an_import_that_is_behind_does_not_reopen_a_branch_that_was_closed_at_a_later_commit() {
    let leaf = Leaf::new();
    let git = Git::from_stream(format_commit("task", 1, "") + &format_commit("task", 2, ""));
    let tip = leaf.import_repository(&git).branches[0].id;
    let header = ManifestHeader {
        parents: vec![tip],
        branch: "task".to_owned(),
        closed: true,
        ..ManifestHeader::default()
    };
    let closing = leaf.history.build_manifest(header, Some(tip), []).unwrap();
    leaf.sink.write_manifest(&closing).unwrap();
    leaf.sink.flush().unwrap();
    git.run(&["branch", "--force", "task", "task^"], "");
    leaf.import_repository(&git);
    assert_eq!(leaf.list_open_branches(), [""; 0]);
}

/// Returns whether an export of many merged tasks with one base reads a bounded number of graph nodes for each.
fn is_export_of_tasks_linear(attributes: &str) -> bool {
    const TASK_COUNT: usize = 300;
    let leaf = Leaf::new();
    let stream = format!(
        "commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\nM 644 inline .gitattributes\ndata <<END\n{attributes}\nEND\n\n"
    );
    let root = leaf.import_stream(stream).unwrap().branches[0].id;
    let mut tip = root;
    for index in 0..TASK_COUNT {
        let path = format!("task-{index}");
        let task = commit_file(&leaf, "task", &[root], &path);
        let mut header = ManifestHeader {
            parents: vec![tip, task],
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        header.mark_landing(LandingTerm { epoch: 1, term: 1 });
        let landing = leaf.history.build_manifest(header, Some(task), []).unwrap();
        leaf.sink.write_manifest(&landing).unwrap();
        leaf.sink.flush().unwrap();
        tip = landing.id();
    }
    let directory = tempfile::tempdir().unwrap();
    let reads = record_reads(&leaf, |bridge| {
        bridge
            .export_repository(&["main".to_owned()], directory.path(), None)
            .unwrap();
    });
    reads.node_count.load(Ordering::Relaxed) < 20 * TASK_COUNT
}

#[test]
fn an_export_without_lfs_searches_for_no_merge_bases() {
    assert!(is_export_of_tasks_linear("*.bin binary"));
}

#[test]
fn an_export_with_lfs_is_linear_in_the_number_of_tasks() {
    assert!(is_export_of_tasks_linear("*.bin filter=lfs"));
}
