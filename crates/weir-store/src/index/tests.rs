use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::disk::{Access, MemoryDisk};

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
                layers
                    .runs
                    .push(Arc::new(write_run(&disk, 2 * round, &frozen).unwrap()));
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
