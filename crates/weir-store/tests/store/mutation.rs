//! Seeded mutations of several files at once. The store may lose data and say so, but never returns wrong data.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{Store, StoreError, verify_log};

use crate::damage::create_synced_disks;
use crate::support::{ORIGIN, Workload, remove_index, scrub_store, sync_all_files, try_open};

const SEED_COUNT: u64 = 1000;

/// Changes one file. Content that is copied from elsewhere has valid checksums, as after a misdirected write.
fn mutate_file(disk: &MemoryDisk, random: &mut ChaCha8Rng) {
    let mut names = disk.list().unwrap();
    names.retain(|name| !name.starts_with("weir-store-format"));
    let name = names.choose(random).unwrap();
    let similar_names = Vec::from_iter(
        names
            .iter()
            .filter(|other| other.rsplit('.').next() == name.rsplit('.').next()),
    );
    let source = disk
        .read_file(similar_names.choose(random).unwrap())
        .unwrap();
    let mut content = disk.read_file(name).unwrap();
    let start = random.random_range(0..=content.len());
    let end = content
        .len()
        .min(start + [1, 8, 512, 4096].choose(random).unwrap());
    match random.random_range(0..8) {
        0 => random.fill(&mut content[start..end]),
        1 => content[start..end].fill(*[0, 0xff].choose(random).unwrap()),
        2 => content.truncate(start),
        3 => drop(content.drain(start..end)),
        4 => content.extend_from_slice(&source),
        5 => drop(content.splice(
            start..end,
            source.get(start..end).unwrap_or_default().to_vec(),
        )),
        6 => content = source,
        _ => return disk.remove(name).unwrap(),
    }
    disk.create(name)
        .unwrap()
        .write_all_at(&content, 0)
        .unwrap();
}

/// Asserts that every answer is right, and returns whether the store answered everything.
fn check_answers(workload: &Workload, store: &Store) -> bool {
    let mut is_whole = true;
    for (&reference, artifact) in &workload.artifacts {
        match store.read_artifact(reference) {
            Ok(Some(actual)) => assert_eq!(&actual, artifact),
            _ => is_whole = false,
        }
    }
    for (sequence, records) in (1..).zip(&workload.batches) {
        let Ok(Some(batch)) = store.read_batch(ORIGIN, sequence) else {
            is_whole = false;
            continue;
        };
        let actual = batch.parse_records().unwrap();
        let references = actual.iter().map(|record| record.reference());
        assert!(
            references.eq(records.iter().map(|record| record.reference())),
            "batch {sequence}"
        );
    }
    let expected = workload.compute_visible(workload.batches.len());
    let timeline = store.list_timeline_after(0, usize::MAX).unwrap_or_default();
    for info in &timeline {
        assert_eq!(info.parents, expected[&info.id].parents);
        let artifact = &workload.artifacts[&weir_format::Reference::manifest(info.id)];
        for reference in artifact.references() {
            assert_ne!(
                store.read_artifact(reference),
                Ok(None),
                "{reference:?} is absent"
            );
        }
    }
    is_whole && timeline.len() == expected.len()
}

#[test]
fn mutated_files_give_right_answers_or_errors() {
    let workload = Workload::generate(9, 30);
    for disk in create_synced_disks(&workload) {
        check_mutations(&workload, &disk);
    }
}

fn check_mutations(workload: &Workload, original: &MemoryDisk) {
    let mut outcome_counts = [0; 2];
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = original.snapshot(seed);
        if random.random() {
            remove_index(&disk);
        }
        for _ in 0..random.random_range(1..=6) {
            mutate_file(&disk, &mut random);
        }
        sync_all_files(&disk);
        drop(verify_log(&disk));
        let (mut writer, _) = try_open(&disk).unwrap();
        check_answers(workload, writer.store());
        if let Err(error) = scrub_store(&mut writer) {
            assert!(matches!(error, StoreError::Failed { .. }), "{error}");
            writer = try_open(&disk).unwrap().0;
        }
        outcome_counts[usize::from(check_answers(workload, writer.store()))] += 1;
    }
    assert!(
        outcome_counts.iter().all(|&count| count > SEED_COUNT / 20),
        "{outcome_counts:?}"
    );
}
