//! The repair of weir's packs after a truncation or a power loss.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::cache::{TREE_PACKS, list_packs};
use super::{GitUser, start_project, start_task};
use crate::support::wait_until;

fn truncate_file(path: &Path) {
    let permissions = path.metadata().unwrap().permissions();
    fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    file.set_permissions(permissions).unwrap();
}

#[test]
fn status_repairs_a_synced_pack_that_was_truncated() {
    let (_cluster, alice) = start_project();
    for (extension, stops_daemon) in [("pack", true), ("pack", false), ("idx", false)] {
        let list_paths = || list_packs(&alice.directory.join(TREE_PACKS)).into_iter();
        if stops_daemon {
            alice.run_json(&["daemon", "stop"]);
        }
        wait_until("the packs are synced", || {
            list_paths().all(|path| path.metadata().unwrap().permissions().readonly())
        });
        for path in list_paths() {
            truncate_file(&path.with_extension(extension));
        }
        assert_ne!(alice.try_git("show HEAD").exit_status, Some(0));
        alice.run_json(&["status"]);
        assert_eq!(alice.run_git("show HEAD:library.txt"), "old");
        alice.run_git("fsck --strict");
    }
}

#[test]
fn pack_that_a_power_loss_has_emptied_is_replaced_although_the_record_is_older() {
    for extensions in [&["keep", "pack", "idx"][..], &["keep"]] {
        let (cluster, _alice) = start_project();
        let bob = cluster.clone_agent("bob", &["--no-daemon"]);
        start_task(&bob, "task");
        let old_paths = list_packs(&bob.directory.join(TREE_PACKS));
        let record_path = bob.directory.join(".git/weir/record.json");
        let old_record = fs::read(&record_path).unwrap();
        bob.write_file("library.txt", "new\n");
        bob.run_json(&["commit", "-m", "New"]);
        fs::write(&record_path, old_record).unwrap();
        bob.write_file(".git/weir/pending", "");
        let mut paths = list_packs(&bob.directory.join(TREE_PACKS));
        paths.retain(|path| !old_paths.contains(path));
        assert_eq!(paths.len(), 1);
        for extension in ["keep", "pack", "idx"] {
            let path = paths[0].with_extension(extension);
            fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
            if extensions.contains(&extension) {
                fs::write(path, "").unwrap();
            }
        }
        bob.run_json(&["status"]);
        assert_eq!(bob.run_git("show HEAD:library.txt"), "new");
        bob.write_file("library.txt", "newer\n");
        bob.run_json(&["commit", "-m", "Newer"]);
        assert_eq!(bob.run_git("show HEAD:library.txt"), "newer");
        bob.run_git("fsck --strict");
    }
}

#[test]
fn kept_pack_of_the_user_stays() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let old_paths = list_packs(&bob.directory.join(TREE_PACKS));
    bob.run_git("commit --allow-empty --message private");
    bob.run_git("repack -d");
    let mut paths = list_packs(&bob.directory.join(TREE_PACKS));
    paths.retain(|path| !old_paths.contains(path));
    fs::write(paths[0].with_extension("keep"), "").unwrap();
    fs::set_permissions(&paths[0], Permissions::from_mode(0o644)).unwrap();
    bob.run_json(&["status"]);
    assert_eq!(bob.run_git("log -1 --format=%s"), "private");
}
