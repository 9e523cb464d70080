//! A tree's `.git`.

use std::fs::{self, File};

use crate::git_directory::cache::{SHARED_PACKS, TREE_PACKS, list_packs};
use crate::git_directory::{GitUser, start_project};

#[test]
#[should_panic(expected = "known issue: a negated rule in .gitignore shows .weir to git")]
fn git_adds_all_files_under_an_allowlist() {
    let (_cluster, alice) = start_project();
    alice.write_file(".gitignore", "*\n!*/\n!*.txt\n/.weir\n");
    alice.run_git("add --all");
    alice.write_file(".gitignore", "*\n!*/\n!*.txt\n");
    alice.commit_and_push("Use an allowlist");
    assert_eq!(
        alice.try_git("add --all").exit_status,
        Some(0),
        "known issue: a negated rule in .gitignore shows .weir to git"
    );
}

#[test]
#[should_panic(expected = "known issue: a truncated pack is not repaired")]
fn status_repairs_a_synced_pack_that_was_truncated() {
    let (_cluster, alice) = start_project();
    let truncate_packs = || {
        // The daemon syncs the packs before it exits.
        alice.run_json(&["daemon", "stop"]);
        let paths = list_packs(&alice.directory.join(TREE_PACKS));
        for path in &paths {
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(file.metadata().unwrap().len() / 2).unwrap();
        }
        paths
    };
    // The README's workaround.
    let paths = truncate_packs();
    assert_ne!(alice.try_git("show HEAD").exit_status, Some(0));
    for path in paths {
        let shared_directory = alice.directory.join(SHARED_PACKS);
        let shared_path = shared_directory.join(path.file_name().unwrap());
        weir_os::files::allow_absence(fs::remove_file(shared_path)).unwrap();
        fs::remove_file(path).unwrap();
    }
    alice.run_json(&["status"]);
    alice.run_git("fsck --strict");

    truncate_packs();
    alice.run_json(&["status"]);
    assert_eq!(
        alice.try_git("show HEAD").exit_status,
        Some(0),
        "known issue: a truncated pack is not repaired"
    );
}
