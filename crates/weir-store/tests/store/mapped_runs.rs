//! An index run that cannot be read costs a rebuild. These tests need real files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use weir_store::disk::FileDisk;
use weir_store::{RecoveryReport, StoreError, StoreOptions, StoreWriter};

use crate::support::Workload;

fn open_directory(directory: &Path) -> (StoreWriter, RecoveryReport) {
    StoreWriter::open(
        Arc::new(FileDisk::open(directory).unwrap()),
        StoreOptions::for_simulation(),
    )
    .unwrap()
}

fn create_checkpointed_store(directory: &Path) -> Workload {
    let workload = Workload::generate(3, 40);
    let (mut writer, _) = open_directory(directory);
    workload.deliver(&mut writer);
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    workload
}

/// A page past the end of a file fails as one does that the device cannot read, also through a memory map.
fn truncate_runs(directory: &Path, size_bytes: u64) {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "run")) {
        fs::File::options()
            .write(true)
            .open(path)
            .unwrap()
            .set_len(size_bytes)
            .unwrap();
    }
}

fn check_rebuild(directory: &Path, workload: &Workload) {
    let (writer, report) = open_directory(directory);
    assert!(report.is_index_rebuilt);
    workload.check_visible_index(writer.store());
}

#[test]
fn an_unreadable_page_fails_the_query_and_not_the_process() {
    for size_bytes in [0, 100, 4096] {
        let directory = tempfile::tempdir().unwrap();
        let workload = create_checkpointed_store(directory.path());
        let (writer, _) = open_directory(directory.path());
        truncate_runs(directory.path(), size_bytes);
        let result = writer.store().list_timeline_after(0, usize::MAX);
        assert!(
            matches!(result, Err(StoreError::Failed { .. })),
            "{result:?}"
        );
        assert!(writer.has_failed() && !directory.path().join("checkpoint").exists());
        drop(writer);
        check_rebuild(directory.path(), &workload);
    }
}

#[test]
fn a_start_rebuilds_runs_that_were_truncated_under_the_previous_process() {
    let directory = tempfile::tempdir().unwrap();
    let workload = create_checkpointed_store(directory.path());
    truncate_runs(directory.path(), 4096);
    check_rebuild(directory.path(), &workload);
}

#[test]
fn a_page_that_is_damaged_after_its_first_use_neither_ends_the_process_nor_changes_an_answer() {
    for keeps_size in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let workload = create_checkpointed_store(directory.path());
        let (writer, _) = open_directory(directory.path());
        let expected = writer.store().list_timeline_after(0, usize::MAX).unwrap();
        truncate_runs(directory.path(), 0);
        if keeps_size {
            truncate_runs(directory.path(), 1 << 20);
        }
        match writer.store().list_timeline_after(0, usize::MAX) {
            Ok(actual) => assert_eq!(actual, expected),
            Err(error) => assert!(matches!(error, StoreError::Failed { .. }), "{error}"),
        }
        drop(writer);
        check_rebuild(directory.path(), &workload);
    }
}
