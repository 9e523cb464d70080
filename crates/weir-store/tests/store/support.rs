//! Generated histories, and the naive model that a store is compared with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{
    Artifact, ChunkList, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Origin,
    Record, Reference,
};
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{
    Arrival, HeadQuery, Presence, Published, RecoveryReport, Store, StoreError, StoreOptions,
    StoreWriter, verify_log,
};

pub const ORIGIN: Origin = Origin(1 << 63 | 2);

pub fn try_open(disk: &MemoryDisk) -> Result<(StoreWriter, RecoveryReport), StoreError> {
    StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_simulation())
}

pub fn open(disk: &MemoryDisk) -> StoreWriter {
    try_open(disk).unwrap().0
}

/// Returns a disk with the empty store of a finalized hub, which writes outlines.
pub fn create_finalized_disk(seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    open(&disk).store().mark_finalized().unwrap();
    disk
}

/// Stages `records` as the next batch of `origin`.
pub fn append(
    writer: &mut StoreWriter,
    origin: Origin,
    records: &[Record],
) -> Result<(), StoreError> {
    let sequence = if origin == Origin::LOCAL {
        0
    } else {
        writer.get_last_sequence(origin) + 1
    };
    let verified = writer.store().verify_records(records)?;
    writer
        .append(
            origin,
            sequence,
            verified,
            Arrival {
                time_seconds: 7,
                sender: "agent".into(),
                pushed_by: None,
            },
        )
        .map(drop)
}

/// Appends and flushes `records`, and runs the jobs that this makes due.
pub fn commit(writer: &mut StoreWriter, records: &[Record]) -> Published {
    append(writer, ORIGIN, records).unwrap();
    let published = writer.flush().unwrap();
    writer.run_jobs().unwrap();
    published
}

pub fn sync_all_files(disk: &MemoryDisk) {
    disk.list()
        .unwrap()
        .iter()
        .for_each(|name| disk.open(name).unwrap().sync_data().unwrap());
    disk.sync_directory().unwrap();
}

pub fn list_files(disk: &MemoryDisk, suffix: &str) -> Vec<String> {
    disk.list()
        .unwrap()
        .into_iter()
        .filter(|name| name.ends_with(suffix))
        .collect()
}

pub fn scrub_store(writer: &mut StoreWriter) -> Result<(), StoreError> {
    let pass_count = writer.store().get_status().scrub_pass_count;
    while writer.store().get_status().scrub_pass_count == pass_count {
        writer.request_scrub_step();
        writer.run_jobs()?;
    }
    Ok(())
}

pub fn zero_file(disk: &MemoryDisk, name: &str) {
    let file = disk.open(name).unwrap();
    file.write_all_at(&vec![0; file.get_size().unwrap() as usize], 0)
        .unwrap();
}

pub fn remove_index(disk: &MemoryDisk) {
    let names = disk.list().unwrap();
    let index_names = names
        .iter()
        .filter(|name| name.ends_with(".run") || name.starts_with("checkpoint"));
    index_names.for_each(|name| disk.remove(name).unwrap());
}

pub fn make_blob(content: impl Into<Vec<u8>>) -> Artifact {
    Artifact::parse(Kind::Blob, content.into().into()).unwrap()
}

pub fn make_delta(artifact: &Artifact, base: &Artifact) -> Record {
    let record = Record::from_artifact_with_base(artifact, base.reference().id, base.content());
    assert!(
        record.base().is_some(),
        "the delta is not smaller than the blob"
    );
    record
}

pub fn make_header(branch: &str, time_microseconds: i64, parents: &[Id]) -> ManifestHeader {
    ManifestHeader {
        branch: branch.to_owned(),
        time_microseconds,
        parents: parents.to_vec(),
        ..Default::default()
    }
}

pub fn make_manifest(header: &ManifestHeader, contents: &[Reference]) -> Artifact {
    let paths: Vec<_> = (0..contents.len())
        .map(|index| format!("file-{index}"))
        .collect();
    let entries = paths.iter().zip(contents).map(|(path, &content)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    });
    Artifact::Manifest(Manifest::build(header, entries).unwrap())
}

/// Batches of a history with forks, merges, deltas, chunk lists, duplicates, and manifests that arrive early.
pub struct Workload {
    pub artifacts: BTreeMap<Reference, Artifact>,
    pub batches: Vec<Vec<Record>>,
}

impl Workload {
    pub fn generate(seed: u64, commit_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut artifacts = BTreeMap::new();
        let mut batches: Vec<Vec<Record>> = Vec::new();
        let mut manifest_ids = Vec::new();
        let mut edited_blob: Option<Artifact> = None;
        for _ in 0..commit_count {
            let mut make_bytes = |length| (0..length).map(|_| random.random()).collect::<Vec<u8>>();
            let (new_blob, suffix) = (make_blob(make_bytes(150)), make_bytes(2));
            let mut records = vec![Record::from_artifact(&new_blob)];
            let mut created = vec![new_blob.clone()];
            if let Some(base) = edited_blob.replace(new_blob) {
                let edited = make_blob([&base.content()[..], &suffix].concat());
                records.push(make_delta(&edited, &base));
                created.push(edited.clone());
                edited_blob = Some(edited);
            }
            let mut contents: Vec<_> = created.iter().map(Artifact::reference).collect();
            if contents.len() == 2 && random.random_bool(0.2) {
                created.push(Artifact::ChunkList(
                    ChunkList::build(&[contents[0].id, contents[1].id]).unwrap(),
                ));
                contents = vec![created[2].reference()];
            }
            let recent_ids = &manifest_ids[manifest_ids.len().saturating_sub(6)..];
            let parent_count = random.random_range(1..=2);
            let parents: Vec<Id> = recent_ids
                .choose_multiple(&mut random, parent_count)
                .copied()
                .collect();
            let branch = ["main", "main-2", "topic"].choose(&mut random).unwrap();
            let header = ManifestHeader {
                baseline: recent_ids.choose(&mut random).copied(),
                closed: random.random_bool(0.1),
                ..make_header(branch, random.random_range(-5..5), &parents)
            };
            let manifest = make_manifest(&header, &contents);
            manifest_ids.push(manifest.reference().id);
            created.push(manifest);
            let late_records: Vec<_> = created[records.len()..]
                .iter()
                .map(Record::from_artifact)
                .collect();
            match batches.len().checked_sub(random.random_range(1..12)) {
                Some(index) if random.random_bool(0.4) => batches[index].extend(late_records),
                _ => records.extend(late_records),
            }
            batches.push(records);
            if random.random_bool(0.1) {
                batches.push(batches.choose(&mut random).unwrap().clone());
            }
            artifacts.extend(
                created
                    .into_iter()
                    .map(|artifact| (artifact.reference(), artifact)),
            );
        }
        Self { artifacts, batches }
    }

    /// Returns the closed manifests among the first `batch_count` batches, by iterating to a fixed point.
    pub fn compute_visible(&self, batch_count: usize) -> BTreeMap<Id, &ManifestHeader> {
        let mut open: BTreeSet<_> = self.batches[..batch_count]
            .iter()
            .flatten()
            .map(Record::reference)
            .collect();
        let mut closed = BTreeSet::new();
        while let Some(&reference) = open.iter().find(|&reference| {
            self.artifacts[reference]
                .references()
                .all(|needed| closed.contains(&needed))
        }) {
            open.remove(&reference);
            closed.insert(reference);
        }
        let to_header = |reference: &Reference| match &self.artifacts[reference] {
            Artifact::Manifest(manifest) => Some((reference.id, manifest.header())),
            _ => None,
        };
        closed.iter().filter_map(to_header).collect()
    }

    /// Asserts that the timeline, heads, generations and deferred set are those of the store's durable batches.
    pub fn check_visible_index(&self, store: &Store) {
        let batch_count = store.get_durable_sequence(ORIGIN) as usize;
        let expected = self.compute_visible(batch_count);
        let timeline = store.list_timeline_after(0, usize::MAX).unwrap();
        let mut generations = BTreeMap::new();
        for (ordinal, info) in (1..).zip(&timeline) {
            let header = expected[&info.id];
            let generation = header
                .parents
                .iter()
                .map(|parent| generations[parent])
                .max()
                .unwrap_or(0)
                + 1;
            assert_eq!(generations.insert(info.id, generation), None);
            assert_eq!(
                (info.ordinal, info.generation, &info.parents),
                (ordinal, generation, &header.parents)
            );
            assert_eq!(
                store.get_manifest_info(info.id).unwrap().as_ref(),
                Some(info)
            );
        }
        assert_eq!(timeline.len(), expected.len());
        let is_head = |id: &Id, branch: &str| {
            !expected
                .values()
                .any(|child| child.branch == branch && child.parents.contains(id))
        };
        let heads = expected
            .iter()
            .filter(|(id, header)| is_head(id, &header.branch));
        let mut heads: Vec<_> = heads
            .map(|(&id, header)| (&header.branch, header.time_microseconds, id))
            .collect();
        heads.sort_by_key(|&(branch, time, id)| (branch, std::cmp::Reverse((time, id))));
        let actual = store.list_heads(HeadQuery::default(), usize::MAX).unwrap();
        assert_eq!(
            actual
                .iter()
                .map(|head| (&head.branch, head.time_microseconds, head.id))
                .collect::<Vec<_>>(),
            heads
        );
        let records = self.batches[..batch_count].iter().flatten();
        let deferred = records
            .filter(|record| record.kind == Kind::Manifest && !expected.contains_key(&record.id));
        let deferred: BTreeSet<_> = deferred.map(|record| record.id).collect();
        let actual = store.list_deferred_manifests(None, usize::MAX);
        assert_eq!(
            actual
                .iter()
                .map(|entry| entry.reference.id)
                .collect::<BTreeSet<_>>(),
            deferred
        );
        let status = store.get_status();
        assert_eq!(
            (status.head_count, status.deferred_count),
            (heads.len() as u64, deferred.len() as u64)
        );
    }

    /// Asserts that every durable batch and artifact reads back, and that offline verification agrees.
    pub fn check_store(&self, store: &Store, disk: &MemoryDisk) {
        self.check_visible_index(store);
        for (sequence, records) in (1..=store.get_durable_sequence(ORIGIN)).zip(&self.batches) {
            let batch = store.read_batch(ORIGIN, sequence).unwrap().unwrap();
            let references = batch
                .parse_records()
                .unwrap()
                .into_iter()
                .map(|record| record.reference());
            assert!(references.eq(records.iter().map(Record::reference)));
            store.verify_body(batch.body).unwrap();
            for reference in records.iter().map(Record::reference) {
                assert_eq!(
                    store.read_artifact(reference).unwrap().as_ref(),
                    Some(&self.artifacts[&reference])
                );
                assert_eq!(store.get_presence(reference), Ok(Presence::Durable));
            }
        }
        let (report, status) = (verify_log(disk).unwrap(), store.get_status());
        assert_eq!(report.violations, [""; 0]);
        assert_eq!(
            (report.visible_digest, report.deferred_count),
            (status.visible_digest, status.deferred_count)
        );
    }

    /// Commits the batches that `writer` lacks, until the first error.
    pub fn try_deliver(&self, writer: &mut StoreWriter) -> Result<(), StoreError> {
        for records in &self.batches[writer.get_last_sequence(ORIGIN) as usize..] {
            append(writer, ORIGIN, records)?;
            writer.flush()?;
            writer.run_jobs()?;
        }
        writer.flush().map(drop)
    }

    pub fn deliver(&self, writer: &mut StoreWriter) {
        self.try_deliver(writer).unwrap();
    }
}
