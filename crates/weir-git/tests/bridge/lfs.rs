//! Git LFS: content in weir, and pointers in git.

use std::fs;
use std::path::PathBuf;

use sha2::{Digest, Sha256};
use weir_format::{Entry, Manifest, ManifestHeader};
use weir_git::{GitError, ImportOptions, ImportReport, WarningKind};
use weir_history::RecordSink;

use crate::support::{Git, Leaf, commit_file, format_commit, list_names};

fn format_pointer(content: &str) -> String {
    let hash = hex::encode(Sha256::digest(content));
    format!(
        "version https://git-lfs.github.com/spec/v1\noid sha256:{hash}\nsize {}\n",
        content.len()
    )
}

fn get_object_path(git: &Git, content: &str) -> PathBuf {
    let hash = hex::encode(Sha256::digest(content));
    git.0
        .path()
        .join(format!("lfs/objects/{}/{}/{hash}", &hash[..2], &hash[2..4]))
}

/// `a.bin` is plain, then in LFS, then plain and then in LFS again. The object of `b.bin` is absent.
fn create_repository() -> Git {
    let files = [
        (".gitattributes", "*.bin filter=lfs\n".to_owned()),
        ("b.bin", format_pointer("absent")),
        ("a.bin", "present".to_owned()),
        ("a.bin", format_pointer("present")),
        ("a.bin", "present".to_owned()),
        ("a.bin", format_pointer("present")),
    ];
    let mut stream = String::new();
    for (number, (path, text)) in (1..).zip(files) {
        stream += &format_commit(
            "main",
            number,
            &format!("M 644 inline {path}\ndata {}\n{text}\n", text.len()),
        );
    }
    let git = Git::from_stream(stream);
    let path = get_object_path(&git, "present");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "present").unwrap();
    git
}

fn import_with_pointers(leaf: &Leaf, git: &Git) -> ImportReport {
    let options = ImportOptions {
        allow_lfs_pointers: true,
        ..ImportOptions::default()
    };
    leaf.get_bridge()
        .import_repository(git.0.path(), &options, &leaf.sink)
        .unwrap()
}

#[test]
fn an_import_fails_until_the_source_has_every_object() {
    let (leaf, git) = (Leaf::new(), create_repository());
    let result =
        leaf.get_bridge()
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink);
    assert!(
        matches!(&result, Err(GitError::AbsentLfsObject(path)) if path == "b.bin"),
        "{result:?}"
    );
    assert!(leaf.list_open_branches().is_empty());

    let path = get_object_path(&git, "absent");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "absent").unwrap();
    let tree = leaf
        .history
        .load_tree(leaf.import_repository(&git).branches[0].id)
        .unwrap();
    let file = tree.find_file(b"b.bin").unwrap();
    assert_eq!(leaf.history.read_blob(file.content.id).unwrap(), "absent");
}

#[test]
fn content_is_imported_and_goes_back_to_git_as_pointers_and_objects() {
    let (leaf, git) = (Leaf::new(), create_repository());
    let report = import_with_pointers(&leaf, &git);
    assert_eq!(list_names(&report.warnings), [(WarningKind::Lfs, "b.bin")]);
    let tip = report.branches[0].id;
    let file = leaf
        .history
        .load_tree(tip)
        .unwrap()
        .find_file(b"a.bin")
        .unwrap();
    assert_eq!(leaf.history.read_blob(file.content.id).unwrap(), "present");

    commit_file(&leaf, "main", &[tip], "new.bin");
    let (exported, report) = leaf.export_repository();
    assert_eq!(report.warnings, []);
    assert_eq!(
        exported.run(&["rev-parse", "main^"], ""),
        git.run(&["rev-parse", "main"], "")
    );
    assert_eq!(
        exported.run(&["show", "main:new.bin"], "") + "\n",
        format_pointer("new.bin")
    );
    for content in ["present", "new.bin"] {
        assert_eq!(
            fs::read_to_string(get_object_path(&exported, content)).unwrap(),
            content
        );
    }
    fs::remove_file(exported.0.path().join("weir-commits")).unwrap();
    assert_eq!(leaf.import_repository(&exported).imported_count, 0);

    let (exported, report) = leaf.export_stream();
    assert_eq!(exported.run(&["show", "main:a.bin"], ""), "present");
    assert_eq!(report.warnings.len(), 3);
}

#[test]
fn a_damaged_object_fails_the_import() {
    let (leaf, git) = (Leaf::new(), create_repository());
    fs::write(get_object_path(&git, "present"), "damaged").unwrap();
    let result =
        leaf.get_bridge()
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink);
    assert!(result.unwrap_err().to_string().contains("is damaged"));
    assert!(leaf.list_open_branches().is_empty());
}

#[test]
fn a_file_that_an_agent_takes_out_of_lfs_is_exported_as_content() {
    let (leaf, git) = (Leaf::new(), create_repository());
    let tip = import_with_pointers(&leaf, &git).branches[0].id;
    // The new file has no rule for `*.bin`.
    commit_file(&leaf, "main", &[tip], ".gitattributes");
    let (exported, _) = leaf.export_repository();
    assert_eq!(exported.run(&["show", "main:a.bin"], ""), "present");
    fs::remove_file(exported.0.path().join("weir-commits")).unwrap();
    assert_eq!(leaf.import_repository(&exported).imported_count, 0);
}

#[test]
fn a_commit_that_differs_from_an_earlier_one_only_in_a_pointer_keeps_its_id() {
    let (leaf, git) = (Leaf::new(), create_repository());
    for (branch, text) in [
        ("plain", "present".to_owned()),
        ("fixed", format_pointer("present")),
    ] {
        let commands = format!(
            "from refs/heads/main^0\nM 644 inline c.bin\ndata {}\n{text}\n",
            text.len()
        );
        git.import_stream(format_commit(branch, 7, &commands));
        import_with_pointers(&leaf, &git);
    }
    assert_eq!(
        leaf.export_repository().0.list_branches(),
        git.list_branches()
    );
}

#[test]
fn a_stored_commit_that_took_a_file_out_of_lfs_keeps_its_git_id() {
    let (leaf, git) = (Leaf::new(), create_repository());
    let tip = import_with_pointers(&leaf, &git).branches[0].id;
    // 0.4.0 wrote it without an extension, and exported the pointer.
    let header = ManifestHeader {
        parents: vec![tip],
        baseline: Some(tip),
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let deletion = Entry {
        path: b".gitattributes",
        file: None,
    };
    leaf.sink
        .write_manifest(&Manifest::build(&header, [deletion]).unwrap())
        .unwrap();
    leaf.sink.flush().unwrap();
    let (exported, _) = leaf.export_repository();
    assert_eq!(
        exported.run(&["show", "main:a.bin"], ""),
        format_pointer("present").trim()
    );
}

#[test]
fn a_pointer_that_a_parent_has_is_merged_and_renamed_without_its_object() {
    let (leaf, git) = (Leaf::new(), create_repository());
    import_with_pointers(&leaf, &git);
    let pointer = format_pointer("absent");
    let format_file =
        |path: &str| format!("M 644 inline {path}\ndata {}\n{pointer}\n", pointer.len());
    let merge = format!(
        "from refs/heads/main~5\nmerge refs/heads/main^0\n{}",
        format_file("b.bin")
    );
    let rename = format!("D b.bin\n{}", format_file("c.bin"));
    git.import_stream(format_commit("task", 7, &merge) + &format_commit("task", 8, &rename));
    assert_eq!(leaf.import_repository(&git).imported_count, 2);
}

#[test]
fn a_merge_has_a_pointer_for_a_file_that_only_the_side_without_the_attribute_has() {
    assert_eq!(export_merged_file(false), format_pointer("new.bin").trim());
}

#[test]
fn a_stored_merge_with_an_empty_attributes_extension_keeps_its_git_tree() {
    assert_eq!(export_merged_file(true), "new.bin");
}

fn export_merged_file(has_empty_extension: bool) -> String {
    let (leaf, git) = (Leaf::new(), Git::from_stream(format_commit("main", 1, "")));
    let commands =
        "from refs/heads/main^0\nM 644 inline .gitattributes\ndata 17\n*.bin filter=lfs\n";
    git.import_stream(format_commit("task", 2, commands));
    let branches = leaf.import_repository(&git).branches;
    let tip = commit_file(&leaf, "main", &[branches[0].id], "new.bin");
    let header = ManifestHeader {
        parents: vec![tip, branches[1].id],
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    let changes = leaf
        .history
        .diff(Some(branches[0].id), Some(branches[1].id))
        .unwrap();
    let entries = changes.iter().map(|change| change.to_entry());
    let merge = leaf
        .history
        .build_manifest(header, Some(tip), entries)
        .unwrap();
    let mut header = merge.header().clone();
    if has_empty_extension {
        header
            .extensions
            .insert(weir_history::ATTRIBUTES_EXTENSION.to_owned(), Vec::new());
    }
    let merge = Manifest::build(&header, merge.entries()).unwrap();
    leaf.sink.write_manifest(&merge).unwrap();
    leaf.sink.flush().unwrap();
    let (exported, _) = leaf.export_repository();
    exported.run(&["show", "main:new.bin"], "")
}
