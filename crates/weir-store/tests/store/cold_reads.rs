//! Which threads read the disk, and the races of scans that run as jobs (I13).

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};
use std::time::Duration;

use weir_format::{Artifact, Record, Reference};
use weir_store::disk::{Disk, DiskFile, MemoryDisk};
use weir_store::{JobResult, Published, StoreOptions, StoreWriter};

use crate::support::*;

const BLOB_COUNT: usize = 20_000;
const READ_LATENCY: Duration = Duration::from_millis(1);

/// The thread of each read.
type ReadLog = Arc<Mutex<Vec<ThreadId>>>;

/// A disk or a file whose reads, and first uses of index pages, are slow and recorded.
#[derive(Debug)]
struct Slow<T>(T, ReadLog, Mutex<HashSet<u64>>);

impl<T> Slow<T> {
    fn new(inner: T, log: ReadLog) -> Self {
        Self(inner, log, Mutex::default())
    }

    fn record_read(&self) {
        self.1.lock().unwrap().push(thread::current().id());
        thread::sleep(READ_LATENCY);
    }
}

impl Disk for Slow<MemoryDisk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Slow::new(self.0.create(name)?, self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Slow::new(self.0.open(name)?, self.1.clone())))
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
    fn read_page(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.2.lock().unwrap().insert(offset) {
            self.record_read();
        }
        self.0.read_page(buffer, offset)
    }
    fn is_cached(&self, range: std::ops::Range<u64>) -> bool {
        self.0.is_cached(range)
    }
    fn load(&self, range: std::ops::Range<u64>, priority: weir_store::Priority) {
        self.0.load(range, priority);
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
}

/// A hub's store that has used no page of its index.
struct ColdStore {
    disk: Arc<Slow<MemoryDisk>>,
    writer: StoreWriter,
    blobs: Vec<Artifact>,
}

impl ColdStore {
    fn new() -> Self {
        let disk = Arc::new(Slow::new(MemoryDisk::new(0), ReadLog::default()));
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
        disk.0.evict_cache();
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

/// Runs the writer's share of storing `records`, and fails if it misses the page cache. Returns the number of
/// manifests that became visible.
fn publish_without_blocking(store: &mut ColdStore, records: &[Record]) -> usize {
    store.disk.0.evict_cache();
    let records = store.writer.store().verify_records(records).unwrap();
    let mut visible_count = 0;
    let mut read_count = weir_store::count_blocking_reads(|| {
        let sequence = store.writer.get_last_sequence(ORIGIN) + 1;
        store
            .writer
            .append(ORIGIN, sequence, records, Default::default())
            .unwrap();
        let result = store.writer.begin_flush().unwrap().run();
        visible_count += store.writer.finish_flush(result).unwrap().visible.len();
    });
    while store.writer.has_promotion_work() {
        let results = store.run_due_jobs();
        read_count +=
            weir_store::count_blocking_reads(|| visible_count += store.apply_results(results));
    }
    assert_eq!(read_count, 0);
    store.writer.request_checkpoint();
    store.writer.run_jobs().unwrap();
    visible_count
}

fn make_tree(parents: &[&Artifact], time: i64, blobs: &[Artifact]) -> Artifact {
    let paths: Vec<_> = (0..blobs.len())
        .map(|index| format!("{time}/{index:06}"))
        .collect();
    let entries = paths
        .iter()
        .zip(blobs)
        .map(|(path, blob)| weir_format::Entry {
            path: path.as_bytes(),
            file: Some(weir_format::FileState {
                mode: weir_format::Mode::File,
                content: blob.reference(),
            }),
        });
    let mut header = make_header("main", time, &[]);
    header.parents = parents.iter().map(|parent| parent.reference().id).collect();
    Artifact::Manifest(weir_format::Manifest::build(&header, entries).unwrap())
}

#[test]
fn the_writer_never_waits_for_old_parents_blobs_bases_or_deferred_manifests() {
    let mut store = ColdStore::new();
    let late_blob = make_blob([store.blobs[7].content(), &b"edit"[..]].concat());
    let root = make_tree(&[], 0, &store.blobs[..50]);
    let child = make_tree(&[&root], 1, &store.blobs[50..100]);
    let fork = make_tree(&[&root], 2, &store.blobs[100..400]);
    let deferred = make_tree(&[&child, &fork], 3, std::slice::from_ref(&late_blob));
    let deferred_child = make_tree(&[&deferred], 4, &store.blobs[..1]);
    for (artifact, expected_count) in [
        (&root, 1),
        (&child, 1),
        (&child, 0),
        (&fork, 1),
        (&deferred, 0),
        (&deferred_child, 0),
    ] {
        assert_eq!(
            publish_without_blocking(&mut store, &[Record::from_artifact(artifact)]),
            expected_count
        );
    }
    let delta = make_delta(&late_blob, &store.blobs[7]);
    assert_eq!(publish_without_blocking(&mut store, &[delta]), 2);

    store.disk.0.evict_cache();
    let read_blob = || {
        drop(
            store
                .writer
                .store()
                .read_artifact(late_blob.reference())
                .unwrap(),
        )
    };
    assert!(weir_store::count_blocking_reads(read_blob) >= 4);
}

#[test]
fn a_catch_up_does_not_block_on_pages_that_were_evicted_after_its_verification() {
    let ColdStore {
        disk,
        mut writer,
        blobs,
    } = ColdStore::new();
    let edited = make_blob([blobs[7].content(), &b"edit"[..]].concat());
    let records = [
        make_delta(&edited, &blobs[7]),
        Record::from_artifact(&make_tree(&[], 0, &blobs[..50])),
    ];
    let records = writer.store().verify_records(&records).unwrap();
    disk.0.evict_cache();
    let mut read_count = weir_store::count_blocking_reads(|| {
        let sequence = writer.get_last_sequence(ORIGIN) + 1;
        writer
            .append(ORIGIN, sequence, records, Default::default())
            .unwrap();
    });
    let result = writer.begin_flush().unwrap().run();
    writer.store().preload_flush(&result);
    read_count += weir_store::count_blocking_reads(|| {
        assert_eq!(writer.finish_flush(result).unwrap().visible.len(), 1)
    });
    assert_eq!(read_count, 0);
}

#[test]
fn a_refused_read_is_not_taken_for_damage() {
    let store = ColdStore::new();
    let (reader, reference) = (store.writer.store(), store.blobs[0].reference());
    let read_if_cached = || weir_store::try_without_waiting(|| reader.read_artifact(reference));
    assert!(read_if_cached().is_none());
    reader.preload([reference], |&reference| reader.get_presence(reference));
    assert!(read_if_cached().is_none());
    let status = reader.get_status();
    assert_eq!((status.failure, status.damaged_count), (None, 0));
    reader.preload([reference], |&reference| reader.read_artifact(reference));
    assert!(matches!(read_if_cached(), Some(Ok(Some(_)))));
}

#[test]
fn only_the_files_of_a_visible_parent_need_no_lookup() {
    for is_parent_visible in [true, false] {
        let mut store = ColdStore::new();
        let mut blobs = store.blobs.clone();
        if !is_parent_visible {
            // Some of these pass the Bloom filter, and so count as uncached lookups.
            blobs.extend((0..2000).map(|index| make_blob(format!("absent {index}"))));
        }
        let parent = make_tree(&[], 0, &blobs);
        publish_without_blocking(&mut store, &[Record::from_artifact(&parent)]);
        let reader = store.writer.store().clone();
        let is_cold = |blob: &Artifact| {
            weir_store::try_without_waiting(|| reader.get_presence(blob.reference())).is_none()
        };
        store.disk.0.evict_cache();
        blobs.retain(is_cold);
        assert_eq!(blobs.len() == BLOB_COUNT, is_parent_visible);

        let renamed = Record::from_artifact(&make_tree(&[&parent], 1, &blobs));
        assert_eq!(
            publish_without_blocking(&mut store, &[renamed]),
            usize::from(is_parent_visible)
        );
        let cold_count = blobs.iter().filter(|blob| is_cold(blob)).count();
        assert_eq!(
            cold_count > BLOB_COUNT * 9 / 10,
            is_parent_visible,
            "{cold_count}"
        );
    }
}

#[test]
fn a_verification_reads_on_several_threads_and_finds_the_one_damaged_blob() {
    let disk = Slow::new(MemoryDisk::new(0), ReadLog::default());
    let blobs = Vec::from_iter((0..4200).map(|index| make_blob(format!("<blob {index}>"))));
    let manifest = make_manifest(&make_header("main", 0, &[]), &[blobs[4199].reference()]);
    let artifacts = [&manifest].into_iter().chain(&blobs);
    commit(
        &mut open(&disk.0),
        &Vec::from_iter(artifacts.map(Record::from_artifact)),
    );
    let name = &list_files(&disk.0, ".log")[0];
    let offset = memchr::memmem::find(&disk.0.read_file(name).unwrap(), b"<blob 3000>").unwrap();
    disk.0.flip_bit(name, offset as u64, 0).unwrap();

    let report = weir_store::verify_log(&disk).unwrap();
    let expected = format!("the stored copy of {} is damaged", blobs[3000].reference());
    assert_eq!(
        (report.violations, report.visible_count),
        (vec![expected], 1)
    );
    let thread_count = count_threads(&disk.1.lock().unwrap());
    assert_eq!(thread_count > 1, weir_os::threads::get_core_count() > 1);
}
