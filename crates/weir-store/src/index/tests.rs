use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Kind, Origin, Record};

use super::*;
use crate::disk::{Access, Disk, MemoryDisk};
use crate::{Presence, Store, StoreWriter, count_blocking_reads};

fn make_key(table: Table, number: u32) -> Key {
    match table {
        Table::Heads => Key::from_slice(format!("agents/shared-prefix/{number}").as_bytes()),
        _ => Key::from_slice(blake3::hash(&number.to_le_bytes()).as_bytes()),
    }
}

#[test]
fn layers_match_a_sorted_map_through_checkpoints_and_merges() {
    for table in [Table::Artifacts, Table::Heads] {
        let (disk, mut random) = (MemoryDisk::new(0), ChaCha8Rng::seed_from_u64(1));
        let (mut layers, mut model) = (Layers::default(), BTreeMap::<Key, Value>::new());
        for round in 0..60 {
            let mut memtable = Memtable::default();
            for _ in 0..random.random_range(0..400) {
                let key = make_key(table, random.random_range(0..3000));
                if table.has_deletions() && model.remove(&key).is_some() {
                    memtable.insert(table, key, Value::new());
                } else {
                    let value = Value::from_slice(&[if table.has_deletions() {
                        1
                    } else {
                        round as u8
                    }]);
                    model.insert(key.clone(), value.clone());
                    memtable.insert(table, key, value);
                }
            }
            layers.frozen.push(Arc::new(memtable));
            if random.random_bool(0.8) {
                let frozen = Layers {
                    frozen: std::mem::take(&mut layers.frozen),
                    runs: Vec::new(),
                };
                layers.runs.push(Arc::new(
                    write_run(&disk, 2 * round, &frozen, usize::MAX).unwrap(),
                ));
            }
            if let Some(runs) = layers.select_merge(|_| true) {
                let start = layers
                    .runs
                    .iter()
                    .position(|run| run.number() == runs[0].number())
                    .unwrap();
                let merged = write_run(
                    &disk,
                    2 * round + 1,
                    &Layers {
                        runs,
                        frozen: Vec::new(),
                    },
                    0,
                )
                .unwrap();
                layers
                    .runs
                    .splice(start..start + MERGE_WIDTH, [Arc::new(merged)]);
            }
            for key in (0..3000).step_by(7).map(|number| make_key(table, number)) {
                let actual = layers
                    .get(table, &key)
                    .unwrap()
                    .filter(|value| !value.is_empty());
                assert_eq!(actual.as_ref(), model.get(&key));
            }
            if !table.has_deletions() {
                let keys: Vec<_> = (0..3000)
                    .step_by(7)
                    .map(|number| make_key(table, number))
                    .collect();
                let expected = keys.iter().map(|key| model.contains_key(key)).collect();
                assert_eq!(layers.contains_keys(table, &keys), Ok(expected));
            }
            let start = make_key(table, random.random_range(0..3000));
            let mut actual = Vec::new();
            let visit = |key: &[u8], value: &[u8]| {
                actual.push((Key::from_slice(key), Value::from_slice(value)));
                true
            };
            layers.scan(table, &start..&[0xff; 33], &[], visit).unwrap();
            let expected: Vec<_> = model
                .range(start..)
                .map(|(key, value)| (key.clone(), value.clone()))
                .collect();
            assert_eq!(actual, expected);
        }
        assert!(layers.runs.len() <= 12, "{} runs remain", layers.runs.len());
    }
}

#[test]
fn a_flipped_bit_in_any_page_is_an_error_and_never_a_wrong_answer() {
    let disk = MemoryDisk::new(0);
    let mut memtable = Memtable::default();
    let keys: Vec<_> = (0..500)
        .map(|number| make_key(Table::Artifacts, number))
        .collect();
    for key in keys.iter() {
        memtable.insert(Table::Artifacts, key.clone(), Value::from_slice(&key[..4]))
    }
    let size = write_run(
        &disk,
        1,
        &Layers {
            frozen: vec![Arc::new(memtable)],
            runs: Vec::new(),
        },
        usize::MAX,
    )
    .unwrap()
    .get_size();
    for offset in (5..size).step_by(1021) {
        disk.flip_bit(&Run::format_name(1), offset, 3).unwrap();
        if let Ok(run) = Run::open(&disk, 1, Access::Random) {
            let results: Vec<_> = keys
                .iter()
                .map(|key| run.get(Table::Artifacts, key))
                .collect();
            assert!(results.iter().any(Result::is_err), "offset {offset}");
            for (key, result) in keys.iter().zip(results) {
                assert!(
                    result.is_err() || result == Ok(Some(Value::from_slice(&key[..4]))),
                    "offset {offset}"
                );
            }
        }
        disk.flip_bit(&Run::format_name(1), offset, 3).unwrap();
    }
}

fn make_layers(numbers: Range<u32>) -> Layers {
    let mut memtable = Memtable::default();
    for number in numbers {
        for table in [Table::Artifacts, Table::Complete] {
            memtable.insert(table, make_key(table, number), Value::from_slice(&[1; 60]));
        }
    }
    Layers {
        frozen: vec![Arc::new(memtable)],
        runs: Vec::new(),
    }
}

#[test]
fn a_merge_that_spills_its_filters_writes_the_same_run() {
    let read_merged_run = |max_unspilled_input_bytes| {
        let disk = MemoryDisk::new(0);
        let write_input = |number: u32| {
            let layers = make_layers(number * 12_000..(number + 1) * 12_000);
            Arc::new(write_run(&disk, number.into(), &layers, 0).unwrap())
        };
        let inputs = Layers {
            runs: Vec::from_iter((0..2).map(write_input)),
            frozen: Vec::new(),
        };
        let run = write_run(&disk, 2, &inputs, max_unspilled_input_bytes).unwrap();
        for number in 0..25_000 {
            let value = run.get(Table::Complete, &make_key(Table::Complete, number));
            assert_eq!(value.unwrap().is_some(), number < 24_000);
        }
        assert_eq!(disk.list().unwrap(), [0, 1, 2].map(Run::format_name));
        disk.read_file(&Run::format_name(2)).unwrap()
    };
    assert!(read_merged_run(0) == read_merged_run(usize::MAX));
}

#[test]
fn a_search_finds_the_partition_point_from_any_estimate() {
    for count in 0..40 {
        for (expected, estimate) in
            (0..=count).flat_map(|point| (0..=count).map(move |estimate| (point, estimate)))
        {
            let is_before = |index| {
                assert!(index < count);
                Ok::<_, ()>(index < expected)
            };
            let actual = page::find_partition_point_near(0..count, estimate, is_before);
            assert_eq!(actual, Ok(expected));
        }
    }
}

#[test]
fn a_growing_index_stays_within_its_memory_and_blocks_no_publication() {
    const BATCH_BLOB_COUNT: usize = 500;
    let options = StoreOptions {
        checkpoint_entry_count: BATCH_BLOB_COUNT,
        index_memory_bytes: 256 << 10,
        ..StoreOptions::for_hub()
    };
    let disk = MemoryDisk::new(0);
    let open_writer = || {
        StoreWriter::open(Arc::new(disk.clone()), options.clone())
            .unwrap()
            .0
    };
    let make_blob = |number: usize| Record::from_content(Kind::Blob, number.to_string()).unwrap();
    let check_store = |store: &Store, blob_count: usize| {
        for number in (0..blob_count + 1000).step_by(37) {
            let presence = store.get_presence(make_blob(number).reference()).unwrap();
            assert_eq!(presence == Presence::Durable, number < blob_count);
        }
        let runs = store.shared.state.read().layers.runs.clone();
        let page_count: usize = runs.iter().map(|run| run.count_pinned_pages()).sum();
        assert!(
            page_count * page::PAGE_BYTES <= options.index_memory_bytes,
            "{page_count} pages for {blob_count} blobs"
        );
        runs.iter().filter(|run| run.is_pinned()).count()
    };
    let mut writer = open_writer();
    let mut blob_count = 0;
    for sequence in 1..=70 {
        disk.evict_cache();
        let records = Vec::from_iter((blob_count..).take(BATCH_BLOB_COUNT).map(make_blob));
        let records = writer.store().verify_records(&records).unwrap();
        writer
            .append(Origin(1 << 63 | 2), sequence, records, Default::default())
            .unwrap();
        let result = writer.begin_flush().unwrap().run();
        assert_eq!(
            count_blocking_reads(|| drop(writer.finish_flush(result).unwrap())),
            0
        );
        writer.run_jobs().unwrap();
        blob_count += BATCH_BLOB_COUNT;
        check_store(writer.store(), blob_count);
    }
    assert!(check_store(writer.store(), blob_count) > 0);
    assert!(check_store(open_writer().store(), blob_count) > 0);
}
