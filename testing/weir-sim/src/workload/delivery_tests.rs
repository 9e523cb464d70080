//! One production store against the model, after every delivery of a random history in random order.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use weir_format::{Kind, ManifestHeader, Origin, Record, Reference};
use weir_store::disk::MemoryDisk;
use weir_store::gate::MissingResolver;
use weir_store::{Arrival, Store, StoreError, StoreOptions, StoreWriter};

use super::commit::{encode_record, make_commit};
use crate::model::Model;

fn generate_records(model: &mut Model, random: &mut ChaCha8Rng) -> Vec<Record> {
    let mut records = Vec::new();
    for _ in 0..15 {
        let parent_count = random.random_range(0..=2);
        let parents = model.list_manifests().choose_multiple(random, parent_count);
        let baselines = [
            parents.first().copied(),
            model.list_manifests().choose(random),
            None,
        ];
        let baseline = *baselines.choose(random).unwrap();
        let header = ManifestHeader {
            parents,
            baseline,
            branch: "main".to_owned(),
            ..Default::default()
        };
        let commit = make_commit(model, random, header);
        for (reference, base) in commit.contents.into_iter().chain([(commit.manifest, None)]) {
            records.push(encode_record(model, reference, base));
            // The whole copy is a duplicate, or replaces a delta that was refused for its base.
            records.extend(
                (base.is_some() || random.random_bool(0.2))
                    .then(|| encode_record(model, reference, None)),
            );
        }
    }
    records.shuffle(random);
    records
}

fn check_against_model(store: &Store, model: &Model, delivered: &BTreeSet<Reference>) {
    let (mut visible, mut deferred) = (BTreeSet::new(), Vec::new());
    let mut resolver = MissingResolver::new(store, None, usize::MAX);
    for (owner, expected) in
        model.compute_missing(|reference| delivered.contains(&reference), |_, _| false)
    {
        match owner.kind {
            Kind::Manifest if expected.is_empty() => {
                visible.insert(owner.id);
            }
            Kind::Manifest => {
                let missing = resolver
                    .resolve(owner)
                    .missing
                    .into_iter()
                    .map(|missing| missing.reference);
                assert_eq!(
                    missing.collect::<BTreeSet<_>>(),
                    expected,
                    "the missing set of {owner}"
                );
                deferred.push(owner);
            }
            _ => {}
        }
    }
    let timeline = store.list_timeline_after(0, usize::MAX).unwrap();
    assert_eq!(
        timeline.iter().map(|info| info.id).collect::<BTreeSet<_>>(),
        visible
    );
    let listed = store.list_deferred_manifests(None, usize::MAX);
    assert_eq!(
        listed
            .iter()
            .map(|entry| entry.reference)
            .collect::<Vec<_>>(),
        deferred
    );
}

#[test]
fn store_matches_the_model_after_every_delivery() {
    (0..100).into_par_iter().for_each(|seed| {
        let (random, mut model) = (&mut ChaCha8Rng::seed_from_u64(seed), Model::default());
        let (disk, mut delivered) = (MemoryDisk::new(seed), BTreeSet::new());
        let open_store = || {
            StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_simulation())
                .unwrap()
                .0
        };
        let mut writer = open_store();
        for record in generate_records(&mut model, random) {
            let mut corrupt = record.clone();
            corrupt.id.0[random.random_range(0..32)] ^= 1;
            assert!(
                writer.store().verify_records(&[corrupt]).is_err(),
                "seed {seed}"
            );
            if record.base().is_none() && record.payload.len() > 1 {
                let truncated = Record {
                    payload: record.payload.slice(1..),
                    ..record.clone()
                };
                assert!(
                    writer.store().verify_records(&[truncated]).is_err(),
                    "seed {seed}"
                );
            }

            match writer.store().verify_records(std::slice::from_ref(&record)) {
                Ok(verified) => {
                    writer
                        .append(Origin::LOCAL, 0, verified, Arrival::default())
                        .unwrap();
                    writer.flush().unwrap();
                    writer.run_jobs().unwrap();
                    delivered.insert(record.reference());
                }
                Err(StoreError::MissingBase(base)) => {
                    assert!(!delivered.contains(&Reference::blob(base)))
                }
                Err(error) => panic!("seed {seed}: {error}"),
            }
            if random.random_bool(0.1) {
                disk.lose_power();
                writer = open_store();
            }
            check_against_model(writer.store(), &model, &delivered);
        }
        assert_eq!(writer.store().get_visible_count(), 15, "seed {seed}");
    });
}
