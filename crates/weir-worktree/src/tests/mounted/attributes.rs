//! The owners, times and sizes that a mount shows, where a comparison with a plain tree cannot check them.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, chown};
use std::time::Duration;

use rustix::fs::{SeekFrom, Timespec, Timestamps, UTIME_NOW, futimens, seek};

use super::run_mounted;
use crate::tests::faults::report_skip;
use crate::tests::fixture::{Fixture, make_files};
use crate::tests::silent_writes::map_file;
use crate::{MergeCommit, MergeRequest, commands};

#[test]
fn file_with_conflict_markers_belongs_to_the_owner_of_the_tree() {
    run_mounted(|| {
        let mut fixture = Fixture::with_files(false, &[("file", "base\n")]);
        if let Err(error) = chown(&fixture.root, Some(1000), Some(1001)) {
            return report_skip(&error.to_string());
        }
        let base = fixture.get_state().id;
        let other = fixture.store_files(base, &make_files(&[("file", "theirs\n")]));
        fixture.write("file", "ours\n");
        fixture.commit(&[]).unwrap();
        let request = MergeRequest {
            others: &[other],
            keep_all_parents: false,
            branch: None,
            landing_branch: None,
            commit: MergeCommit::Deterministic,
        };
        let result = fixture.run(|tree, context| commands::merge(tree, context, request));
        result.unwrap();
        let path = fixture.get_path("file");
        assert!(fs::read_to_string(&path).unwrap().contains("<<<<<<<"));
        let metadata = path.metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.gid()), (1000, 1001));
    });
}

#[test]
fn later_write_has_no_earlier_mtime_than_a_touched_file_or_a_changed_directory() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[("stored", "old")]);
        fixture.write("edited", "new");
        let mut output = File::create(fixture.get_path("output")).unwrap();
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        let times = Timestamps {
            last_access: now,
            last_modification: now,
        };
        for name in ["stored", "edited", "."].repeat(20) {
            let marker = File::open(fixture.get_path(name)).unwrap();
            // The kernel's coarse clock then differs from the last time of `output`.
            std::thread::sleep(Duration::from_millis(11));
            futimens(&marker, &times).unwrap();
            output.write_all(b"line").unwrap();
            let read_time = |file: &File| file.metadata().unwrap().modified().unwrap();
            assert!(read_time(&marker) <= read_time(&output), "{name}");
        }
    });
}

#[test]
fn sparse_file_shows_its_holes_but_none_where_a_mapping_has_stored() {
    const LENGTH: u64 = 8 << 20;
    run_mounted(|| {
        let fixture = Fixture::new(false);
        let path = fixture.get_path("sparse");
        File::create(&path).unwrap().set_len(LENGTH).unwrap();
        let reader = File::open(&path).unwrap();
        assert_eq!(reader.metadata().unwrap().blocks(), 0);
        assert_eq!(seek(&reader, SeekFrom::Hole(0)), Ok(0));
        assert!(seek(&reader, SeekFrom::Data(0)).is_err());

        let mut mapping = map_file(&fixture, "sparse");
        mapping[0] = 1;
        assert!(reader.metadata().unwrap().blocks() > 0);
        assert_eq!(seek(&reader, SeekFrom::Data(0)), Ok(0));
        mapping.flush().unwrap();
    });
}
