//! Mounts that another program places over tracked paths of a mounted tree.

use std::fs;

use rustix::mount::{UnmountFlags, mount_bind, unmount};

use super::run_mounted;
use crate::mount::check_mounting_is_permitted;
use crate::tests::fixture::Fixture;

const KNOWN_ISSUE: &str = "known issue: status misses an edit under a bind mount";

#[test]
#[should_panic(expected = "known issue: status misses an edit under a bind mount")]
fn edit_under_a_bind_mount_is_listed_or_the_mount_is_named() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("volume/file", "old")]);
        let source = tempfile::tempdir().unwrap();
        fs::write(source.path().join("file"), "old").unwrap();
        let mount_point = fixture.get_path("volume");
        mount_bind(source.path(), &mount_point).unwrap();
        fixture.write("volume/file", "edited");
        let result = fixture.run(crate::commands::get_status);
        unmount(&mount_point, UnmountFlags::DETACH).unwrap();
        match result {
            Ok(status) => assert_eq!(status.changes.len(), 1, "{KNOWN_ISSUE}"),
            Err(error) => assert!(error.to_string().contains("volume"), "{error}"),
        }
    });
    // `should_panic` would fail a skipped test.
    assert!(
        check_mounting_is_permitted().is_ok(),
        "{KNOWN_ISSUE} (skipped: mounting is not permitted)"
    );
}
