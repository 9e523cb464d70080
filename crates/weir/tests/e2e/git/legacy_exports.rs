//! Exports into a repository that 0.3.0 exported to.

use std::path::Path;

use crate::submodules::import_commit;
use crate::support::{Cluster, run_git};

/// Records `main` of the repository `exported` for `manifest_id`, as 0.3.0 does. Returns its git id.
fn record_legacy_export(exported: &Path, manifest_id: &str) -> String {
    let git_id = run_git(exported, &["rev-parse", "main"], b"")
        .trim()
        .to_owned();
    let id_map = format!("{manifest_id} {git_id}\n");
    std::fs::write(exported.join("weir-commits"), id_map).unwrap();
    git_id
}

#[test]
fn export_continues_one_that_has_the_content_of_an_lfs_file() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    let manifest_id = agent.commit_and_push("Add a model");
    // A tree's `.git` has the content instead of a pointer, as an export of 0.3.0 does.
    let arguments = ["clone", "--bare", "--no-local", "agent", "exported"];
    run_git(cluster.get_root(), &arguments, b"");
    let exported = cluster.get_root().join("exported");
    let git_id = record_legacy_export(&exported, &manifest_id);
    for (path, revision, is_pointer) in [("file", "main~1", false), ("model.bin", "main~2", true)] {
        agent.write_file(path, "new");
        agent.commit_and_push("Write a file");
        let report = agent.run_json(&["git", "export", "../exported"]);
        assert_eq!(report["commit_count"], 1);
        assert_eq!(
            run_git(&exported, &["rev-parse", revision], b"").trim(),
            git_id
        );
        let content = run_git(&exported, &["show", "main:model.bin"], b"");
        assert_eq!(content.starts_with("version "), is_pointer);
    }
    std::fs::remove_file(exported.join("weir-commits")).unwrap();
    let report = agent.run_json(&["git", "import", "../exported"]);
    assert_eq!(report["imported_count"], 0);
}

#[test]
fn export_corrects_the_submodules_of_the_commit_that_it_continues() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let format_submodule = |number: u32, path: &str| format!("M 160000 {number:040} {path}\n");
    import_commit(&agent, "main", None, &format_submodule(2, "lib"));
    agent.run_json(&["checkout", "main"]);
    agent.write_file("first", "");
    let manifest_id = agent.commit_and_push("Add a file");
    let exported = cluster.get_root().join("exported");
    run_git(&exported, &["init", "--bare"], b"");
    let stream = format!(
        "commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\nM 644 inline first\ndata 0\n{}{}",
        format_submodule(1, "lib"),
        format_submodule(1, "deleted")
    );
    run_git(&exported, &["fast-import"], stream.as_bytes());
    record_legacy_export(&exported, &manifest_id);
    agent.write_file("second", "");
    agent.commit_and_push("Add another file");
    agent.run_json(&["git", "export", "../exported"]);
    assert_eq!(
        run_git(&exported, &["ls-tree", "-d", "main"], b"").trim(),
        format!("160000 commit {:040}\tlib", 2)
    );
}
