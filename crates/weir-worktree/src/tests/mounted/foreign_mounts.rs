//! Mounts that another program places over tracked paths of a tree.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount};
use weir_os::mount_table::MountTable;

use super::run_mounted;
use crate::Error;
use crate::mount::check_mounting_is_permitted;
use crate::tests::faults::{HIDES_MOUNTS, report_skip};
use crate::tests::fixture::{Fixture, make_files};
use crate::tests::silent_writes::watch_files;

/// Is detached when it is dropped.
struct BindMount(PathBuf);

impl BindMount {
    fn create(source: &Path, mount_point: PathBuf) -> Self {
        mount_bind(source, &mount_point).unwrap();
        Self(mount_point)
    }
}

impl Drop for BindMount {
    fn drop(&mut self) {
        unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

fn create_volume(names: &[&str]) -> tempfile::TempDir {
    let volume = tempfile::tempdir().unwrap();
    for name in names {
        fs::write(volume.path().join(name), "old").unwrap();
    }
    volume
}

#[test]
fn edits_under_a_bind_mount_are_listed_and_committed() {
    run_mounted(|| {
        let paths = ["a volume/deleted", "a volume/file", "single"];
        let mut fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
        assert!(fixture.get_status_lines().is_empty());
        let volume = create_volume(&["deleted", "file"]);
        let file_volume = create_volume(&["single"]);
        let mounts = [
            BindMount::create(volume.path(), fixture.get_path("a volume")),
            BindMount::create(
                &file_volume.path().join("single"),
                fixture.get_path("single"),
            ),
        ];
        assert!(fixture.get_status_lines().is_empty());

        fs::remove_file(volume.path().join("deleted")).unwrap();
        fs::write(volume.path().join("file"), "edited").unwrap();
        fs::write(volume.path().join("new"), "added").unwrap();
        fs::write(file_volume.path().join("single"), "edited").unwrap();
        assert_eq!(fixture.get_status_lines().len(), 4);
        let id = fixture.commit(&[]).unwrap();
        let expected = make_files(&[
            ("a volume/file", "edited"),
            ("a volume/new", "added"),
            ("single", "edited"),
        ]);
        assert_eq!(fixture.read_manifest_files(Some(id)), expected);
        assert!(fixture.get_status_lines().is_empty());

        // The files behind the mounts now differ from the commit.
        drop(mounts);
        assert_eq!(fixture.get_status_lines().len(), 4);
    });
}

#[test]
fn a_bind_mount_is_followed_when_its_parent_is_renamed() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("before/volume/file", "old")]);
        let volume = create_volume(&["file"]);
        let mut mount = BindMount::create(volume.path(), fixture.get_path("before/volume"));
        assert!(fixture.get_status_lines().is_empty());
        fs::rename(fixture.get_path("before"), fixture.get_path("after")).unwrap();
        mount.0 = fixture.get_path("after/volume");
        fixture.commit(&[]).unwrap();
        assert!(fixture.get_status_lines().is_empty());
        fs::write(volume.path().join("file"), "edited").unwrap();
        assert_eq!(fixture.get_status_lines().len(), 1);
    });
}

#[test]
fn an_update_under_a_bind_mount_is_refused_and_one_beside_it_is_not() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("volume/file", "old"), ("other", "old")]);
        let parent_id = fixture.get_state().id;
        let store = |volume_text| {
            let files = make_files(&[("volume/file", volume_text), ("other", "new")]);
            fixture.store_files(parent_id, &files)
        };
        let (covered_id, uncovered_id) = (store("new"), store("old"));
        let volume = create_volume(&["file"]);
        let mount = BindMount::create(volume.path(), fixture.get_path("volume"));

        let error = fixture.checkout(covered_id).unwrap_err();
        assert!(
            matches!(&error, Error::CoveredByMount(path) if path == b"volume"),
            "{error}"
        );
        assert_eq!(fixture.get_state().id, parent_id);
        fixture.checkout(uncovered_id).unwrap();

        drop(mount);
        fixture.checkout(covered_id).unwrap();
        let expected = fixture.read_manifest_files(Some(covered_id));
        assert_eq!(fixture.read_disk(), expected);
    });
}

#[test]
fn only_a_mount_below_a_plain_tree_makes_its_watcher_examine_every_file() {
    if let Err(error) = check_mounting_is_permitted() {
        return report_skip(&error.to_string());
    }
    // With one test thread, an earlier test may have set it.
    HIDES_MOUNTS.set(false);
    let mut fixture = Fixture::with_files(true, &[("volume/file", "old"), ("other", "old")]);
    watch_files(&mut fixture, 0);
    let issue_position = |fixture: &Fixture| {
        let log = fixture.tree.detector.get_change_log().unwrap();
        log.lock().issue_position()
    };
    let epoch = issue_position(&fixture).epoch;
    let (volume, elsewhere) = (create_volume(&["file"]), create_volume(&[]));
    let _outer_mount = BindMount::create(volume.path(), elsewhere.path().to_owned());
    assert!(fixture.get_status_lines().is_empty());
    assert_eq!(issue_position(&fixture).epoch, epoch);

    fs::write(volume.path().join("file"), "edited").unwrap();
    let mount = BindMount::create(volume.path(), fixture.get_path("volume"));
    assert_eq!(fixture.get_status_lines(), ["modified volume/file"]);
    assert_ne!(issue_position(&fixture).epoch, epoch);
    fixture.commit(&[]).unwrap();
    watch_files(&mut fixture, 0);
    drop(mount);
    assert_eq!(fixture.get_status_lines(), ["modified volume/file"]);
}

#[test]
fn a_large_mount_table_is_read_only_below_the_tree() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("a volume/file", "old")]);
        let volume = create_volume(&["file"]);
        let others = tempfile::tempdir().unwrap();
        let _other_mounts = Vec::from_iter((0..150).map(|index| {
            let path = others.path().join(format!("{index:0250}"));
            fs::create_dir(&path).unwrap();
            BindMount::create(volume.path(), path)
        }));
        let mount_point = fixture.get_path("a volume");
        let _mount = BindMount::create(volume.path(), mount_point.clone());
        mount_remount(&mount_point, MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        fs::write(volume.path().join("file"), "edited").unwrap();
        assert_eq!(fixture.get_status_lines().len(), 1);

        let root = mount_point.parent().unwrap();
        let text = weir_fsmonitor::read_mounts(root).unwrap();
        let whole_text = fs::read("/proc/thread-self/mountinfo").unwrap();
        let [table, whole_table] =
            [&text, &whole_text].map(|text| MountTable::parse(text).unwrap());
        assert!(table.is_shared(&whole_table, &mount_point, true));
        assert!(whole_table.is_shared(&table, &mount_point, true));
        assert_eq!(
            table.list_masked_paths(root, true),
            whole_table.list_masked_paths(root, true)
        );
        // SAFETY: listmount(2) refuses the null request.
        unsafe { libc::syscall(458, 0_usize, 0_usize, 0_usize, 0_usize) };
        if std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT) {
            assert_eq!(table.iterate_mount_points(others.path()).count(), 0);
        }
    });
}
