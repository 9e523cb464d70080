//! Ignored build directories, which must behave as in a plain tree.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use super::run_mounted;
use crate::tests::fixture::{Fixture, make_files};

const IGNORE_FILE: (&str, &str) = (".gitignore", "/target\nbuild*/\nlogs/\n");

/// Returns the path that stands for `directory` as a current directory does, wherever that is moved.
fn get_open_path(directory: &File) -> PathBuf {
    format!("/proc/thread-self/fd/{}", directory.as_raw_fd()).into()
}

#[test]
fn a_build_directory_is_ignored_until_its_rule_is_removed() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        let paths = ["target/a", "sub/build-debug/a", "sub/target/a", "logs/a"];
        for path in paths {
            fixture.write(path, path);
        }
        for _ in 0..2 {
            assert_eq!(fixture.get_status_lines(), ["added sub/target/a"]);
            fixture.mount = None;
            fixture.reopen();
        }
        fixture.write(".gitignore", "logs/\ntarget/\n");
        assert_eq!(
            fixture.get_status_lines(),
            ["modified .gitignore", "added sub/build-debug/a"]
        );
    });
}

#[test]
fn a_build_directory_is_renamed_replaced_and_deleted() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        let rename = |old: &str, new: &str| {
            fs::rename(fixture.get_path(old), fixture.get_path(new)).unwrap()
        };
        for _ in 0..20 {
            // cargo creates its directory in this way.
            fixture.write("targetAbc123/CACHEDIR.TAG", "tag");
            rename("targetAbc123", "target");
            fixture.write("target/debug/target/a", "a");
            let error = fs::remove_dir(fixture.get_path("target")).unwrap_err();
            assert_eq!(error.raw_os_error(), Some(libc::ENOTEMPTY));

            fs::create_dir_all(fixture.get_path("sub/build")).unwrap();
            rename("target", "sub/build");
            rename("sub", "moved");
            let files = [
                IGNORE_FILE,
                ("moved/build/CACHEDIR.TAG", "tag"),
                ("moved/build/debug/target/a", "a"),
            ];
            assert_eq!(fixture.read_disk(), make_files(&files));
            fs::remove_dir_all(fixture.get_path("moved")).unwrap();
        }
    });
}

#[test]
fn a_file_in_a_build_directory_is_committed_and_updated() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        fixture.write("build/tracked", "old");
        fixture.write("build/deep/output", "output");
        fs::hard_link(
            fixture.get_path("build/deep/output"),
            fixture.get_path("build/link"),
        )
        .unwrap();
        fixture.commit_allowing(&["build/tracked"]).unwrap();
        fixture.write("build/tracked", "edit");
        assert_eq!(fixture.get_status_lines(), ["modified build/tracked"]);
        fixture.commit(&[]).unwrap();

        let mut files = make_files(&[IGNORE_FILE, ("build/tracked", "new")]);
        let id = fixture.store_files(None, &files);
        fixture.checkout(id).unwrap();
        fixture.write("build/link", "linked");
        files.extend(make_files(&[
            ("build/deep/output", "linked"),
            ("build/link", "linked"),
        ]));
        assert_eq!(fixture.read_disk(), files);
        assert_eq!(fixture.get_status_lines(), [""; 0]);
    });
}

#[test]
fn a_temporary_directory_is_renamed_right_after_many_writes() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        for index in 0..1500 {
            fixture.write(&format!("build.tmp/{index}"), "");
        }
        fs::rename(fixture.get_path("build.tmp"), fixture.get_path("build")).unwrap();
        assert!(fixture.get_path("build/1499").exists());
    });
}

#[test]
fn a_process_in_a_build_directory_sees_a_checkout_and_keeps_its_writes() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        fixture.write("build/old", "old");
        let directory = File::open(fixture.get_path("build")).unwrap();
        let mut files = make_files(&[IGNORE_FILE, ("build/tracked", "tracked")]);
        let id = fixture.store_files(None, &files);
        fixture.checkout(id).unwrap();
        fs::write(get_open_path(&directory).join("new"), "new").unwrap();
        let has_tracked_file = get_open_path(&directory).join("tracked").exists();

        files.extend(make_files(&[("build/old", "old"), ("build/new", "new")]));
        assert_eq!(fixture.read_disk(), files);
        assert!(has_tracked_file);
    });
}

#[test]
fn a_process_in_a_build_directory_keeps_its_parent() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        fixture.write("build/output", "output");
        let directory = File::open(fixture.get_path("build")).unwrap();
        let ignore_path = get_open_path(&directory).join("../.gitignore");
        fs::remove_dir(fixture.get_path("build")).unwrap_err();
        assert!(ignore_path.exists());
        fs::rename(fixture.get_path("build"), fixture.get_path("build-old")).unwrap();
        assert!(ignore_path.exists());
    });
}

#[test]
fn a_build_directory_is_no_mount_point() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        fixture.write("build/tracked", "tracked");
        fixture.commit_allowing(&["build/tracked"]).unwrap();
        fs::remove_dir_all(fixture.get_path("build")).unwrap();
        fs::create_dir(fixture.get_path("build")).unwrap();
        assert_eq!(fixture.get_status_lines(), ["deleted build/tracked"]);

        fixture.write("build/output", "output");
        fs::rename(fixture.get_path("build/output"), fixture.get_path("output")).unwrap();
    });
}

#[test]
fn a_build_directory_is_removed_below_a_directory_of_its_name() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[(".gitignore", "/build/build\n")]);
        fs::create_dir_all(fixture.get_path("build/build")).unwrap();
        assert!(fixture.get_path("build/build").is_dir());
        fs::remove_dir(fixture.get_path("build/build")).unwrap();
    });
}
