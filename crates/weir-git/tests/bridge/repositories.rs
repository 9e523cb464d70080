//! Incremental imports, signatures, refs, and weir's own manifests in git.

use weir_git::{GitError, ImportOptions, WarningKind};

use crate::support::{Git, Leaf, commit_file, format_commit, list_names};

#[test]
fn signed_and_malformed_commits_keep_their_ids_in_a_repository() {
    let git = Git::from_stream(format_commit("main", 1, ""));
    let tree = git.run(&["rev-parse", "main^{tree}"], "");
    let signature = "gpgsig -----BEGIN PGP SIGNATURE-----\n \n abc\n -----END PGP SIGNATURE-----\n";
    let headers = [
        format!("author A <a> 2 +0000\ncommitter A <a> 2 +0000\n{signature}"),
        "author no address\ncommitter A <a> 3 +051800\n".to_owned(),
    ];
    let [signed_id, malformed_id] = headers.map(|headers| {
        let object = format!(
            "tree {tree}\nparent {}\n{headers}\nMessage\n",
            git.run(&["rev-parse", "main"], "")
        );
        let id = git.run(
            &[
                "hash-object",
                "-w",
                "-t",
                "commit",
                "--literally",
                "--stdin",
            ],
            object,
        );
        git.run(&["update-ref", "refs/heads/main", &id], "");
        id
    });
    git.import_stream(format_commit("main", 4, "from refs/heads/main^0\n"));
    let leaf = Leaf::new();
    assert_eq!(leaf.import_repository(&git).warnings, []);
    let (exported, report) = leaf.export_repository();
    assert_eq!(
        (exported.list_branches(), report.warnings),
        (git.list_branches(), vec![])
    );
    let (exported, report) = leaf.export_stream();
    assert_eq!(
        list_names(&report.warnings),
        [
            (WarningKind::Signature, &*signed_id),
            (WarningKind::Commit, &*malformed_id)
        ]
    );
    assert_eq!(
        exported.run(&["rev-parse", "main^{tree}"], ""),
        git.run(&["rev-parse", "main^{tree}"], "")
    );
}

#[test]
fn irregular_tree_objects_keep_their_ids_in_a_repository() {
    let (git, leaf) = (Git::from_stream(format_commit("main", 1, "")), Leaf::new());
    let write_tree = |entries: &[(&str, &str)]| {
        let to_bytes = |id: &str| {
            (0..20)
                .map(|index| u8::from_str_radix(&id[2 * index..][..2], 16).unwrap())
                .collect()
        };
        let object: Vec<u8> = entries
            .iter()
            .flat_map(|(label, id)| [format!("{label}\0").into_bytes(), to_bytes(id)])
            .flatten()
            .collect();
        git.run(
            &["hash-object", "-w", "-t", "tree", "--literally", "--stdin"],
            object,
        )
    };
    let [blob, regular] =
        ["main:file1", "main^{tree}"].map(|name| git.run(&["rev-parse", name], ""));
    let irregular_trees = [
        write_tree(&[("040000 padded", &regular)]),
        write_tree(&[("100664 group-writable", &blob)]),
        write_tree(&[("40000 empty", &write_tree(&[])), ("100644 file", &blob)]),
    ];
    // The second commit of each keeps a directory that the previous import saw.
    for (irregular, name) in irregular_trees
        .iter()
        .flat_map(|tree| [(tree, "40000 first"), (tree, "40000 second")])
    {
        let root = write_tree(&[(name, &write_tree(&[("40000 inner", irregular)]))]);
        let id = git.run(
            &[
                "-c",
                "user.name=A",
                "-c",
                "user.email=a",
                "commit-tree",
                &root,
                "-p",
                "main",
            ],
            "Message",
        );
        git.run(&["update-ref", "refs/heads/main", &id], "");
        leaf.import_repository(&git);
    }
    let (exported, report) = leaf.export_repository();
    assert_eq!(
        (exported.list_branches(), report.warnings),
        (git.list_branches(), vec![])
    );
    assert_eq!(leaf.export_stream().1.warnings.len(), 6);
}

#[test]
fn later_imports_add_only_new_commits_however_refs_move() {
    for uses_stream in [false, true] {
        let (git, leaf) = (Git::from_stream(""), Leaf::new());
        let steps = [
            (
                format_commit("main", 1, "") + &format_commit("feature", 2, "from :1\n"),
                2,
            ),
            (
                format_commit("feature", 3, "from refs/heads/feature^0\n"),
                1,
            ),
            (
                "reset refs/heads/main\nfrom refs/heads/feature^0\n".to_owned(),
                0,
            ),
            (format_commit("main", 4, "from refs/heads/main^0\n"), 1),
            (String::new(), 0),
        ];
        for (stream, imported_count) in steps {
            git.import_stream(stream);
            let report = match uses_stream {
                true => leaf
                    .import_stream(git.run(&["fast-export", "--all"], "") + "\n\n")
                    .unwrap(),
                false => leaf.import_repository(&git),
            };
            assert_eq!(report.imported_count, imported_count);
            assert_eq!(leaf.list_open_branches(), ["feature", "main"]);
            assert_eq!(
                leaf.export_stream().0.run(&["for-each-ref"], ""),
                git.list_branches()
            );
        }
    }
}

#[test]
fn tags_notes_other_refs_and_submodules_are_listed_by_name() {
    let submodule = format!("M 160000 {:040} vendor/library\n", 1);
    let git = Git::from_stream(
        format_commit("master", 1, &submodule)
            + &format_commit("released", 2, "from :1\n").replace("heads/released", "tags/only")
            + "tag v1\nfrom :1\ntagger A <a> 1 +0000\ndata 0\nreset refs/remotes/origin/x\nfrom :1\n\
               commit refs/notes/commits\ncommitter A <a> 1 +0000\ndata 0\nN inline :1\ndata 4\nnote\n",
    );
    let expected = [
        (WarningKind::Ref, "refs/notes/commits"),
        (WarningKind::Ref, "refs/remotes/origin/x"),
        (WarningKind::Submodule, "vendor/library"),
    ];
    let (leaf, options) = (
        Leaf::new(),
        ImportOptions {
            main_branch: Some("master".to_owned()),
            ..ImportOptions::default()
        },
    );
    let report = leaf
        .get_bridge()
        .import_repository(git.0.path(), &options, &leaf.sink)
        .unwrap();
    assert_eq!(list_names(&report.warnings), expected);
    assert!(
        report
            .new_tags
            .iter()
            .map(|tag| &tag.name)
            .eq(["only", "v1"])
    );
    assert_eq!(leaf.list_open_branches(), ["main"]);
    let report = Leaf::new()
        .import_stream(git.run(&["fast-export", "--all"], "") + "\n\n")
        .unwrap();
    assert_eq!(list_names(&report.warnings), expected);
    assert!(
        report
            .new_tags
            .iter()
            .map(|tag| &tag.name)
            .eq(["only", "v1"])
    );

    git.import_stream(format_commit("master", 3, "from refs/heads/master^0\n"));
    let report = leaf
        .get_bridge()
        .import_repository(git.0.path(), &options, &leaf.sink)
        .unwrap();
    assert_eq!((report.imported_count, report.existing_count), (1, 2));
    assert_eq!(
        leaf.export_stream().0.run(&["rev-parse", "main"], ""),
        git.run(&["rev-parse", "master"], "")
    );
}

#[test]
fn work_goes_from_weir_to_git_and_back_without_duplicates() {
    let leaf = Leaf::new();
    let root = commit_file(&leaf, "main", &[], "root");
    for (branch, path) in [
        ("main", "first"),
        ("main", "second"),
        ("main/below", "third"),
        ("a..b", "fourth"),
    ] {
        commit_file(&leaf, branch, &[root], path);
    }
    let (git, report) = leaf.export_repository();
    assert_eq!(
        list_names(&report.warnings),
        ["a..b", "main", "main/below"].map(|name| (WarningKind::Branch, name))
    );
    assert_eq!(git.run(&["rev-list", "--all", "--count"], ""), "5");
    git.run(&["fsck", "--strict"], "");
    let other_leaf = Leaf::new();
    assert_eq!(
        other_leaf.import_repository(&git).imported_count,
        5,
        "every open head moves with the repository"
    );
    assert_eq!(other_leaf.list_open_branches().len(), 4);

    git.import_stream(format_commit("main", 1, "from refs/heads/main^0\n"));
    let error = leaf
        .get_bridge()
        .export_repository(&[], git.0.path(), None)
        .unwrap_err();
    assert!(
        matches!(error, GitError::Process { .. }),
        "an export must not discard git's commit: {error}"
    );
    let report = leaf.import_repository(&git);
    assert_eq!((report.imported_count, report.existing_count), (1, 4));
    assert_eq!(leaf.list_open_branches().len(), 4);
}

#[test]
fn a_directory_that_is_no_repository_is_refused_even_inside_one() {
    let (git, leaf) = (Git::from_stream(format_commit("main", 1, "")), Leaf::new());
    for path in ["hooks", "absent"].map(|name| git.0.path().join(name)) {
        let result =
            leaf.get_bridge()
                .import_repository(&path, &ImportOptions::default(), &leaf.sink);
        assert!(matches!(result, Err(GitError::Process { .. })));
    }
}

#[test]
fn a_later_export_writes_only_new_commits_and_gives_the_ids_of_a_full_one() {
    let submodule = format!("M 160000 {:040} vendor/library\n", 1);
    let (leaf, git) = (Leaf::new(), Git(tempfile::tempdir().unwrap()));
    let mut tip = leaf
        .import_stream(format_commit("main", 1, &submodule))
        .unwrap()
        .branches[0]
        .id;
    let export = |expected_count: usize| {
        let report = leaf
            .get_bridge()
            .export_repository(&[], git.0.path(), None)
            .unwrap();
        assert_eq!(report.commit_count, expected_count);
        assert_eq!(git.list_branches(), leaf.export_stream().0.list_branches());
        git.run(&["fsck", "--strict"], "");
    };
    export(1);
    for round in 0..2 {
        let side = commit_file(&leaf, "side", &[tip], &format!("side-{round}"));
        tip = commit_file(&leaf, "main", &[tip, side], &format!("main-{round}"));
        export(2);
    }
    export(0);
    assert_eq!(leaf.import_repository(&git).imported_count, 0);

    git.run(&["update-ref", "refs/heads/main", "main~1"], "");
    git.run(&["gc", "--quiet", "--prune=now"], "");
    export(1);
    std::fs::write(git.0.path().join("weir-commits"), b"\xff torn\n").unwrap();
    export(5);
}

#[test]
fn a_checked_out_branch_moves_with_its_files_and_keeps_uncommitted_work() {
    let (leaf, git) = (Leaf::new(), Git(tempfile::tempdir().unwrap()));
    git.run(&["init", "--quiet", "--initial-branch=main"], "");
    let export = || leaf.get_bridge().export_repository(&[], git.0.path(), None);
    let root = commit_file(&leaf, "main", &[], "first");
    export().unwrap();
    assert_eq!(git.run(&["status", "--porcelain"], ""), "");

    commit_file(&leaf, "main", &[root], "second");
    let (path, branches) = (git.0.path().join("second"), git.list_branches());
    std::fs::write(&path, "uncommitted").unwrap();
    assert!(export().unwrap_err().to_string().contains("second"));
    assert_eq!(
        (std::fs::read_to_string(&path).unwrap(), git.list_branches()),
        ("uncommitted".into(), branches)
    );
    std::fs::remove_file(&path).unwrap();
    export().unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "second");
    assert_eq!(git.run(&["status", "--porcelain"], ""), "");
}

#[test]
fn paths_that_differ_by_case_survive_and_paths_that_git_refuses_are_named() {
    let (leaf, git) = (Leaf::new(), Git::from_stream(""));
    git.run(&["config", "core.ignorecase", "true"], "");
    let paths = ["Makefile", "a/.git.", "git~1", "makefile"];
    let mut parents = Vec::new();
    for path in paths {
        parents = vec![commit_file(&leaf, "main", &parents, path)];
    }
    let report = leaf
        .get_bridge()
        .export_repository(&[], git.0.path(), None)
        .unwrap();
    assert_eq!(
        git.run(&["ls-tree", "-r", "--name-only", "main"], ""),
        paths.join("\n")
    );
    assert_eq!(
        list_names(&report.warnings),
        [(WarningKind::Path, "a/.git."), (WarningKind::Path, "git~1")]
    );
}

#[test]
fn a_sha256_repository_keeps_its_ids_in_a_new_repository() {
    let (leaf, git) = (Leaf::new(), Git(tempfile::tempdir().unwrap()));
    git.run(&["init", "--quiet", "--bare", "--object-format=sha256"], "");
    git.import_stream(format_commit("main", 1, "") + &format_commit("main", 2, ""));
    leaf.import_repository(&git);
    let (exported, report) = leaf.export_repository();
    assert_eq!(
        (exported.list_branches(), report.warnings),
        (git.list_branches(), vec![])
    );
}

#[test]
fn the_store_finds_an_imported_commit_by_its_git_id() {
    let git = Git::from_stream(format_commit("main", 1, "") + &format_commit("main", 2, ""));
    let leaf = Leaf::new();
    let tip = leaf.import_repository(&git).branches[0].id;
    let [git_id, root_git_id] = ["main", "main^"].map(|name| git.run(&["rev-parse", name], ""));
    let store = &leaf.store;
    assert_eq!(store.find_imported(&git_id).unwrap(), Some(tip));
    for prefix in [&git_id[..7], &git_id] {
        assert_eq!(store.find_imported_by_prefix(prefix, 10).unwrap(), [tip]);
    }
    assert_eq!(store.find_imported(&tip.to_string()).unwrap(), None);
    assert_eq!(store.list_imported_roots().unwrap(), [root_git_id]);
}

#[test]
fn a_new_repository_has_the_hash_function_of_main_after_both_were_imported() {
    for formats in [["sha1", "sha256"], ["sha256", "sha1"]] {
        let leaf = Leaf::new();
        let sources = [("main", formats[0]), ("vendor", formats[1])].map(|(branch, format)| {
            let git = Git(tempfile::tempdir().unwrap());
            git.run(
                &["init", "--quiet", "--bare", "--object-format", format],
                "",
            );
            git.import_stream(format_commit(branch, format.len(), ""));
            leaf.import_repository(&git);
            git
        });
        let read_main = |git: &Git| git.run(&["rev-parse", "main"], "");
        assert_eq!(
            read_main(&leaf.export_repository().0),
            read_main(&sources[0])
        );
    }
}
