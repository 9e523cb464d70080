//! Which threads read the disk, and the races of scans that run as jobs (I13).

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Artifact, Record, Reference};
use weir_store::disk::{Access, Disk, DiskFile, MemoryDisk};
use weir_store::{JobResult, Published, StoreOptions, StoreWriter};

use crate::support::*;

const BLOB_COUNT: usize = 20_000;
const READ_LATENCY: Duration = Duration::from_millis(1);

/// The thread of each read.
type ReadLog = Arc<Mutex<Vec<ThreadId>>>;

/// A disk or a file whose reads, and first uses of mapped pages, are slow and recorded.
#[derive(Debug)]
struct Slow<T>(T, ReadLog);

impl<T> Slow<T> {
    fn record_read(&self) {
        self.1.lock().unwrap().push(thread::current().id());
        thread::sleep(READ_LATENCY);
    }
}

impl Disk for Slow<MemoryDisk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Slow(self.0.create(name)?, self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Slow(self.0.open(name)?, self.1.clone())))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename(old_name, new_name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_available_bytes(&self) -> io::Result<u64> {
        self.0.get_available_bytes()
    }
}

impl DiskFile for Slow<Arc<dyn DiskFile>> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.record_read();
        self.0.read_exact_at(buffer, offset)
    }
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.record_read();
        self.0.read_uncached_at(buffer, offset)
    }
    fn load_page(&self, end_offset: u64) -> io::Result<()> {
        self.record_read();
        self.0.load_page(end_offset)
    }
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
    fn get_size(&self) -> io::Result<u64> {
        self.0.get_size()
    }
    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        self.0.reserve(size_bytes)
    }
    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_size(size_bytes)
    }
    fn map(&self, access: Access) -> io::Result<Bytes> {
        self.0.map(access)
    }
}

/// A hub's store that has used no page of its index.
struct ColdStore {
    disk: Arc<Slow<MemoryDisk>>,
    writer: StoreWriter,
    blobs: Vec<Artifact>,
}

impl ColdStore {
    fn new() -> Self {
        let disk = Arc::new(Slow(MemoryDisk::new(0), ReadLog::default()));
        let open_writer = || {
            StoreWriter::open(disk.clone(), StoreOptions::for_hub())
                .unwrap()
                .0
        };
        let blobs: Vec<_> = (0..BLOB_COUNT)
            .map(|index| {
                let mut content = vec![0; 200];
                let mut hasher = blake3::Hasher::new();
                hasher
                    .update(&index.to_le_bytes())
                    .finalize_xof()
                    .fill(&mut content);
                make_blob(content)
            })
            .collect();
        let mut writer = open_writer();
        writer.request_checkpoint();
        commit(
            &mut writer,
            &Vec::from_iter(blobs.iter().map(Record::from_artifact)),
        );
        let writer = open_writer();
        Self {
            disk,
            writer,
            blobs,
        }
    }

    fn take_reads(&self) -> Vec<ThreadId> {
        std::mem::take(&mut self.disk.1.lock().unwrap())
    }

    fn make_full_manifest(&self, other_blobs: &[Artifact]) -> Artifact {
        let blobs = self.blobs.iter().chain(other_blobs);
        let contents: Vec<Reference> = blobs.map(Artifact::reference).collect();
        let paths: Vec<_> = (0..contents.len())
            .map(|index| format!("{index:06}"))
            .collect();
        let entries = paths
            .iter()
            .zip(contents)
            .map(|(path, content)| weir_format::Entry {
                path: path.as_bytes(),
                file: Some(weir_format::FileState {
                    mode: weir_format::Mode::File,
                    content,
                }),
            });
        let header = make_header("main", 0, &[]);
        Artifact::Manifest(weir_format::Manifest::build(&header, entries).unwrap())
    }

    /// Makes `artifacts` durable, and runs no background job.
    fn publish_artifacts(&mut self, artifacts: &[Artifact]) -> Published {
        let records: Vec<_> = artifacts.iter().map(Record::from_artifact).collect();
        append(&mut self.writer, ORIGIN, &records).unwrap();
        let result = self.writer.begin_flush().unwrap().run();
        self.writer.finish_flush(result).unwrap()
    }

    fn run_due_jobs(&mut self) -> Vec<JobResult> {
        std::iter::from_fn(|| self.writer.poll_job())
            .map(|job| job.run())
            .collect()
    }

    /// Returns the number of manifests that became visible.
    fn apply_results(&mut self, results: Vec<JobResult>) -> usize {
        for result in results {
            self.writer.finish_job(result).unwrap();
        }
        let mut visible_count = 0;
        while self.writer.can_promote() {
            visible_count += self.writer.promote().unwrap().visible.len();
        }
        visible_count
    }
}

fn count_threads(reads: &[ThreadId]) -> usize {
    HashSet::<&ThreadId>::from_iter(reads).len()
}

#[test]
fn a_large_manifest_is_resolved_by_concurrent_reads_off_the_writer_and_not_again_at_a_restart() {
    let mut store = ColdStore::new();
    let manifest = store.make_full_manifest(&[]);
    store.take_reads();
    assert_eq!(store.publish_artifacts(&[manifest]).visible, []);
    let small_manifest = make_manifest(&make_header("other", 0, &[]), &[]);
    assert_eq!(store.publish_artifacts(&[small_manifest]).visible.len(), 1);
    // Each new artifact is looked up in a Bloom filter.
    assert!(store.take_reads().len() <= 2);
    assert!(store.writer.has_promotion_work() && !store.writer.can_promote());

    let results = store.run_due_jobs();
    let reads = store.take_reads();
    assert!(reads.len() > 200 && count_threads(&reads) > 1);
    assert_eq!(store.apply_results(results), 1);
    assert_eq!(store.take_reads(), []);

    store.writer.run_jobs().unwrap();
    store.disk.0.lose_power();
    store.take_reads();
    let (writer, _) = StoreWriter::open(store.disk.clone(), StoreOptions::for_hub()).unwrap();
    assert_eq!(writer.store().get_visible_count(), 2);
    assert!(store.take_reads().len() < 30);
}

#[test]
fn blobs_that_arrive_before_or_after_the_result_of_a_scan_close_its_manifest() {
    for (late_count, is_result_first) in [(1, false), (1, true), (200, false), (200, true)] {
        let mut store = ColdStore::new();
        let late_blobs: Vec<_> = (0..late_count)
            .map(|index| make_blob(format!("late {index}")))
            .collect();
        store.publish_artifacts(&[store.make_full_manifest(&late_blobs)]);
        let mut results = store.run_due_jobs();
        if is_result_first {
            assert_eq!(store.apply_results(std::mem::take(&mut results)), 0);
            assert!(!store.writer.has_promotion_work());
        }
        assert_eq!(store.publish_artifacts(&late_blobs).visible, []);
        store.apply_results(results);
        let results = store.run_due_jobs();
        store.take_reads();
        store.apply_results(results);
        assert_eq!(store.take_reads(), []);
        assert_eq!(store.writer.store().get_visible_count(), 1);
    }
}

#[test]
fn a_checkpoint_during_a_scan_keeps_its_manifest_pending() {
    let mut store = ColdStore::new();
    store.publish_artifacts(&[store.make_full_manifest(&[])]);
    store.writer.request_checkpoint();
    store.run_due_jobs();
    store.disk.0.lose_power();
    let (writer, report) = StoreWriter::open(store.disk.clone(), StoreOptions::for_hub()).unwrap();
    assert_eq!(report.replayed_entry_count, 0);
    assert_eq!(writer.store().get_visible_count(), 1);
}

#[test]
fn the_bases_of_many_small_deltas_are_read_concurrently() {
    let store = ColdStore::new();
    let edit_blob =
        |base: &Artifact| make_delta(&make_blob([base.content(), &b"edit"[..]].concat()), base);
    let deltas: Vec<_> = store.blobs[..200].iter().map(edit_blob).collect();
    store.take_reads();
    store.writer.store().verify_records(&deltas).unwrap();
    assert!(count_threads(&store.take_reads()) > 1);
}
