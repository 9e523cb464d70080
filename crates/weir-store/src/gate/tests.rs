//! The gate against a naive model of closure.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Artifact, ChunkList, Entry, FileState, ManifestHeader, Mode};

use super::*;

#[derive(Default)]
struct TestStore {
    durable: BTreeMap<Reference, Artifact>,
    closed: BTreeSet<Reference>,
    exemptions: BTreeSet<(Id, Id)>,
    is_unreadable: bool,
    load_count: Cell<usize>,
    lookup_count: Cell<usize>,
}

impl Lookup for TestStore {
    fn is_durable(&self, reference: Reference) -> bool {
        self.lookup_count.update(|count| count + 1);
        self.durable.contains_key(&reference)
    }

    fn is_complete(&self, reference: Reference) -> bool {
        self.closed.contains(&reference)
    }

    fn load_references(&self, reference: Reference) -> Option<References> {
        self.load_count.update(|count| count + 1);
        collect_references(&self.durable[&reference]).filter(|_| !self.is_unreadable)
    }

    fn load_manifest(&self, id: Id) -> Option<Manifest> {
        match self.durable.get(&Reference::manifest(id))? {
            Artifact::Manifest(manifest) => Some(manifest.clone()),
            _ => None,
        }
    }

    fn is_parent_exempt(&self, manifest: Id, parent: Id) -> bool {
        self.exemptions.contains(&(manifest, parent))
    }
}

impl TestStore {
    fn deliver(&mut self, gate: &mut Gate, artifact: &Artifact) {
        if self
            .durable
            .insert(artifact.reference(), artifact.clone())
            .is_none()
        {
            match collect_references(artifact) {
                None => gate.add_blob(artifact.reference().id),
                references => gate.add(artifact.reference(), Arrival::default(), references),
            }
        }
    }

    /// Runs one step, checks that each promotion is justified, and returns their number.
    fn promote(&mut self, gate: &mut Gate, work_budget: usize) -> usize {
        let closed = gate.promote(self, work_budget);
        for &reference in &closed {
            for needed in self.list_needed(reference) {
                let is_blob = needed.kind == Kind::Blob && self.durable.contains_key(&needed);
                assert!(
                    is_blob || self.closed.contains(&needed),
                    "{reference} closed before {needed}"
                );
            }
            assert!(self.closed.insert(reference), "{reference} closed twice");
        }
        closed.len()
    }

    fn drain(&mut self, gate: &mut Gate) {
        while gate.has_work() {
            self.promote(gate, 1000);
        }
    }

    fn list_needed(&self, owner: Reference) -> Vec<Reference> {
        let artifact = &self.durable[&owner];
        let is_baseline =
            |id| matches!(artifact, Artifact::Manifest(m) if m.header().baseline == Some(id));
        let is_needed = |id| is_baseline(id) || !self.exemptions.contains(&(owner.id, id));
        artifact
            .references()
            .filter(|reference| is_needed(reference.id))
            .collect()
    }

    /// The model: everything absent that is reachable from `root`.
    fn compute_missing(&self, root: Reference) -> Vec<Reference> {
        let (mut visited, mut stack) = (BTreeSet::new(), vec![root]);
        while let Some(reference) = stack.pop() {
            if visited.insert(reference) && self.durable.contains_key(&reference) {
                stack.extend(self.list_needed(reference));
            }
        }
        visited
            .into_iter()
            .filter(|reference| !self.durable.contains_key(reference))
            .collect()
    }

    fn check_against_model(&self, gate: &Gate, page_size: usize) {
        let mut resolver = MissingResolver::new(self, None, page_size);
        for &reference in self
            .durable
            .keys()
            .filter(|reference| reference.kind != Kind::Blob)
        {
            let expected = self.compute_missing(reference);
            assert_eq!(
                self.closed.contains(&reference),
                expected.is_empty(),
                "closure of {reference}"
            );
            assert_eq!(
                gate.is_deferred(reference),
                !expected.is_empty(),
                "deferral of {reference}"
            );
            let mut page = resolver.resolve(reference);
            let mut actual: Vec<_> = page
                .missing
                .iter()
                .map(|missing| missing.reference)
                .collect();
            while page.has_more {
                page = MissingResolver::new(self, actual.last().copied(), 100).resolve(reference);
                actual.extend(page.missing.iter().map(|missing| missing.reference));
            }
            assert_eq!(actual, expected, "missing set of {reference}");
        }
        for deferred in gate.list_deferred(0, usize::MAX) {
            let needed = BTreeSet::from_iter(self.list_needed(deferred.reference));
            let expected = needed
                .into_iter()
                .filter(|reference| !self.durable.contains_key(reference));
            assert_eq!(deferred.find_absent(self), expected.collect::<Vec<_>>());
        }
    }
}

fn collect_references(artifact: &Artifact) -> Option<References> {
    match artifact {
        Artifact::Manifest(manifest) => Some(References::of_manifest(manifest)),
        Artifact::ChunkList(chunk_list) => Some(References::of_chunk_list(chunk_list)),
        _ => None,
    }
}

fn make_blob(number: usize) -> Artifact {
    Artifact::parse(Kind::Blob, number.to_string().into()).unwrap()
}

fn make_manifest(
    number: usize,
    parents: &[Id],
    baseline: Option<Id>,
    files: &[Reference],
) -> Artifact {
    let (parents, branch, message) = (parents.to_vec(), "main".to_owned(), number.to_string());
    let header = ManifestHeader {
        parents,
        baseline,
        branch,
        message,
        ..Default::default()
    };
    let paths: Vec<_> = (0..files.len())
        .map(|index| format!("file-{index:06}"))
        .collect();
    let entries = paths.iter().zip(files).map(|(path, &content)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    });
    Artifact::Manifest(Manifest::build(&header, entries).unwrap())
}

fn generate_history(random: &mut ChaCha8Rng) -> Vec<Artifact> {
    let blob_count = *[5, 30, 3 * WATCH_WINDOW_SIZE].choose(random).unwrap();
    let mut artifacts: Vec<_> = (0..blob_count).map(make_blob).collect();
    for _ in 0..3 {
        let chunks = artifacts[..blob_count]
            .choose_multiple(random, 3)
            .map(|blob| blob.reference().id);
        artifacts.push(Artifact::ChunkList(
            ChunkList::build(&chunks.collect::<Vec<_>>()).unwrap(),
        ));
    }
    let contents: Vec<_> = artifacts.iter().map(Artifact::reference).collect();
    let mut ids = Vec::new();
    for number in 0..12 {
        let parent_count = random.random_range(0..3);
        let parents: Vec<_> = ids.choose_multiple(random, parent_count).copied().collect();
        let baseline = [&parents, &ids, &Vec::new()]
            .choose(random)
            .unwrap()
            .choose(random)
            .copied();
        let file_count = if random.random_bool(0.2) {
            blob_count
        } else {
            random.random_range(0..4)
        };
        let files: Vec<_> = (0..file_count)
            .map(|_| *contents.choose(random).unwrap())
            .collect();
        artifacts.push(make_manifest(number, &parents, baseline, &files));
        ids.extend(artifacts.last().map(|manifest| manifest.reference().id));
    }
    artifacts
}

#[test]
fn random_deliveries_match_the_model() {
    for seed in 0..120 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut artifacts = generate_history(random);
        artifacts.extend(
            artifacts
                .choose_multiple(random, 5)
                .cloned()
                .collect::<Vec<_>>(),
        );
        artifacts.shuffle(random);
        if seed % 2 == 0 {
            artifacts.sort_by_key(|artifact| artifact.reference().kind == Kind::Blob);
        }
        let (mut store, mut gate) = (TestStore::default(), Gate::new());
        for artifact in &artifacts {
            store.deliver(&mut gate, artifact);
            // Every third seed leaves work queued across deliveries and restarts.
            if random.random_bool(0.5) {
                store.is_unreadable = random.random_bool(0.2);
                store.promote(&mut gate, random.random_range(1..6));
                store.is_unreadable = false;
            }
            if random.random_bool(0.05)
                && let Some(deferred) = gate.list_deferred_manifests(None, 100).choose(random)
                && let Some(manifest) = store.load_manifest(deferred.reference.id)
                && let Some(&parent) = manifest.header().parents.choose(random)
            {
                store.exemptions.insert((manifest.id(), parent));
                gate.rescan(deferred.reference);
            }
            if random.random_bool(0.2) {
                gate = Gate::restore(&gate.snapshot().encode()).unwrap();
            }
            if seed % 3 != 0 || random.random_bool(0.1) {
                gate.retry_unreadable();
                store.drain(&mut gate);
                store.check_against_model(&gate, random.random_range(1..8));
            }
        }
        gate.retry_unreadable();
        store.drain(&mut gate);
        assert_eq!(gate.get_deferred_count(), 0, "seed {seed}");
    }
}

#[test]
fn new_push_overtakes_the_promotion_of_a_deep_chain() {
    let blob = make_blob(0);
    let mut chain = vec![make_manifest(0, &[], None, &[blob.reference()])];
    for number in 1..100_000 {
        let parent = chain[number - 1].reference().id;
        chain.push(make_manifest(number, &[parent], Some(parent), &[]));
    }
    let (mut store, mut gate) = (TestStore::default(), Gate::new());
    for manifest in chain.iter().rev() {
        store.deliver(&mut gate, manifest);
    }
    store.drain(&mut gate);

    let mut resolver = MissingResolver::new(&store, None, 10);
    for manifest in chain.iter().rev().take(100) {
        let expected = Missing {
            reference: blob.reference(),
            path: Some(b"file-000000".to_vec()),
            referenced_by: chain[0].reference(),
        };
        assert_eq!(resolver.resolve(manifest.reference()).missing, [expected]);
    }
    assert_eq!(store.load_count.get(), chain.len());

    store.deliver(&mut gate, &blob);
    assert!((1..=100).contains(&store.promote(&mut gate, 100)));
    let push = make_manifest(1, &[], None, &[]);
    store.deliver(&mut gate, &push);
    store.promote(&mut gate, 100);
    assert!(store.closed.contains(&push.reference()));
    store.drain(&mut gate);
    assert_eq!(store.closed.len(), chain.len() + 1);
}

#[test]
fn large_manifest_is_loaded_a_few_times_in_any_arrival_order() {
    let blobs: Vec<_> = (0..20_000).map(make_blob).collect();
    let manifest = make_manifest(
        0,
        &[],
        None,
        &blobs.iter().map(Artifact::reference).collect::<Vec<_>>(),
    );
    let mut orders = [blobs.clone(), blobs.clone(), blobs.clone(), blobs];
    orders[1].reverse();
    orders[2].shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    orders[3].sort_by_key(Artifact::reference);
    for blobs in orders {
        let (mut store, mut gate) = (TestStore::default(), Gate::new());
        for artifact in std::iter::once(&manifest).chain(&blobs) {
            store.deliver(&mut gate, artifact);
            store.drain(&mut gate);
        }
        assert!(store.closed.contains(&manifest.reference()));
        assert!(
            store.load_count.get() <= 4,
            "{} loads",
            store.load_count.get()
        );
        // Only the blobs that had not arrived are looked up, and each scan stops at a window of those.
        assert!(store.lookup_count.get() <= (1 + store.load_count.get()) * WATCH_WINDOW_SIZE);
        assert_eq!(gate.arrived_blob_ids, None);
    }
}

#[test]
fn missing_chunk_has_the_path_of_its_file() {
    let chunks = [make_blob(0), make_blob(1)];
    let chunk_list =
        Artifact::ChunkList(ChunkList::build(&chunks.clone().map(|c| c.reference().id)).unwrap());
    let manifest = make_manifest(0, &[], None, &[chunk_list.reference()]);
    let (mut store, mut gate) = (TestStore::default(), Gate::new());
    for artifact in [&manifest, &chunk_list, &chunks[0]] {
        store.deliver(&mut gate, artifact);
    }
    store.drain(&mut gate);
    let expected = Missing {
        reference: chunks[1].reference(),
        path: Some(b"file-000000".to_vec()),
        referenced_by: chunk_list.reference(),
    };
    assert_eq!(
        MissingResolver::new(&store, None, 10)
            .resolve(manifest.reference())
            .missing,
        [expected]
    );
}
