//! Ignored build directories, which are bind mounts and must not behave like mount points.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::run_mounted;
use crate::tests::fixture::{Fixture, make_files};

const IGNORE_FILE: (&str, &str) = (".gitignore", "/target\nbuild*/\nlogs/\n");

fn is_native(fixture: &Fixture, path: &str) -> bool {
    let [device, native_device] =
        [path, ".weir"].map(|path| fixture.get_path(path).metadata().unwrap().dev());
    device == native_device
}

#[test]
fn only_an_ignored_build_directory_is_native_and_it_stays_so_in_a_new_mount() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[IGNORE_FILE]);
        let paths = ["target/a", "sub/build-debug/a", "sub/target/a", "logs/a"];
        for path in paths {
            fixture.write(path, path);
        }
        for _ in 0..2 {
            assert_eq!(
                paths.map(|path| is_native(&fixture, path)),
                [true, true, false, false]
            );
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
fn a_native_directory_is_renamed_replaced_and_deleted() {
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
            assert!(is_native(&fixture, "target/CACHEDIR.TAG"));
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
            assert!(is_native(&fixture, "moved/build"));
            fs::remove_dir_all(fixture.get_path("moved")).unwrap();
        }
    });
}

#[test]
fn a_file_in_a_native_directory_is_committed_and_updated() {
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
        assert!(is_native(&fixture, "build/1499"));
    });
}
