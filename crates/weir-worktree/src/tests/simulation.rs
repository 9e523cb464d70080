//! A working tree with a random history, on a disk that can lose its unsynced writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::path::{is_within, iterate_ancestors};
use weir_format::{Id, Kind, Mode, Reference};
use weir_history::Repository;

use super::faults::{FAULTS, Fault, Killed, PAGE_BYTES};
use super::fixture::{Content, Files, Fixture, list_different_paths};
use super::operation::{Command, Edit, store_random_commit};
use crate::TreeState;
use crate::journal::Readiness;
use crate::state_directory::STATE_DIRECTORY;

const JOURNAL_NAMES: [&str; 2] = ["journal-0", "journal-1"];

/// The number and the birth time of the inode of each file.
type Inodes = BTreeMap<Vec<u8>, (u64, Option<std::time::SystemTime>)>;

/// A tree on a simulated disk.
pub(crate) struct Simulation {
    pub fixture: Fixture,
    /// The versions of each path that a power loss can leave, whole or in pieces.
    pub unsynced_versions: BTreeMap<Vec<u8>, Vec<Content>>,
    /// The paths that a command, or the agent, gave another inode or none. Only these can lose their file.
    replaced_paths: BTreeSet<Vec<u8>>,
    agent_replaced_paths: BTreeSet<Vec<u8>>,
    /// The directories whose entries the agent changed since the last command. They keep their timestamps.
    pub edited_directories: BTreeSet<Vec<u8>>,
    /// Whether damaged files can have timestamps that are later than their update.
    pub has_touched_files: bool,
    /// The files with conflict markers that merges have written.
    conflict_ids: BTreeSet<Id>,
}

impl Simulation {
    /// Returns an empty tree.
    pub(crate) fn new() -> Self {
        let simulation = Self {
            fixture: Fixture::new(false),
            unsynced_versions: BTreeMap::new(),
            replaced_paths: BTreeSet::new(),
            agent_replaced_paths: BTreeSet::new(),
            edited_directories: BTreeSet::new(),
            has_touched_files: false,
            conflict_ids: BTreeSet::new(),
        };
        simulation.mark_journals_synced();
        FAULTS.with_borrow_mut(|faults| {
            faults.is_simulating = true;
            faults.superblock_id = None;
        });
        simulation
    }

    /// Replays the history of `seed`, and returns its last command without running it.
    pub(crate) fn prepare(seed: u64) -> (Self, Command) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut simulation = Self::new();
        for _ in 0..4 {
            store_random_commit(&mut random, &simulation.fixture);
        }
        for _ in 0..random.random_range(1..12) {
            if random.random_bool(0.35) {
                simulation.apply_edit(&Edit::generate(
                    &mut random,
                    &simulation.fixture.read_disk(),
                ));
            } else {
                let command = Command::generate(&mut random, &mut simulation.fixture);
                simulation.track_writes(|fixture| drop(command.run(fixture)));
            }
        }
        let command = Command::generate(&mut random, &mut simulation.fixture);
        (simulation, command)
    }

    /// The agent syncs its own edits. One that only deletes or moves content comes after a flush here, and without one
    /// in `ambiguous_edits`.
    fn apply_edit(&mut self, edit: &Edit) {
        if let Edit::Overwrite(path, _) = edit {
            self.unsynced_versions.remove(path);
        } else {
            self.fixture.flush();
            self.unsynced_versions.clear();
            self.replaced_paths.clear();
        }
        let old_inodes = self.read_inodes();
        edit.apply(&self.fixture);
        // Damage to a file that was edited in the very tick of its commit is ambiguous, and so not repaired.
        let read_clock = || self.fixture.tree.state_directory.read_clock().unwrap();
        let edit_time = read_clock();
        while read_clock() == edit_time {}
        self.agent_replaced_paths
            .extend(self.list_replacements(&old_inodes));
        // No flush covers an uncommitted change, so a file that the agent replaced stays at risk when it is committed.
        let tracked = self
            .fixture
            .read_manifest_files(self.fixture.tree.state().id);
        let changed_paths = list_different_paths(&tracked, &self.fixture.read_disk());
        self.agent_replaced_paths.retain(|path| {
            changed_paths.contains(path) || self.unsynced_versions.contains_key(path)
        });
    }

    fn read_inodes(&self) -> Inodes {
        let read_inode = |path: Vec<u8>| {
            let metadata = fs::symlink_metadata(self.fixture.get_path(&path)).unwrap();
            (path, (metadata.ino(), metadata.created().ok()))
        };
        self.fixture
            .read_disk()
            .into_keys()
            .map(read_inode)
            .collect()
    }

    fn list_replacements(&self, old_inodes: &Inodes) -> Vec<Vec<u8>> {
        let new_inodes = self.read_inodes();
        let paths = old_inodes.keys().chain(new_inodes.keys());
        paths
            .filter(|&path| old_inodes.get(path) != new_inodes.get(path))
            .cloned()
            .collect()
    }

    /// Runs `function`, and records what it wrote. The files of a finished commit count as unsynced too.
    pub(crate) fn track_writes(&mut self, function: impl FnOnce(&mut Fixture)) {
        let read_trees = |fixture: &Fixture| {
            let id = fixture
                .tree
                .state()
                .id
                .filter(|&id| fixture.repository.get_graph_node(id).unwrap().is_some());
            (
                fixture.read_disk(),
                id.map(|id| fixture.read_manifest_files(Some(id))),
                fixture.repository.list_manifests(),
            )
        };
        let (old_disk, old_tracked, old_manifests) = read_trees(&self.fixture);
        let old_inodes = self.read_inodes();
        function(&mut self.fixture);
        self.conflict_ids.extend(
            self.fixture
                .tree
                .journal
                .conflict_records()
                .iter()
                .map(|record| record.id),
        );
        self.replaced_paths
            .extend(self.list_replacements(&old_inodes));
        let (new_disk, new_tracked, new_manifests) = read_trees(&self.fixture);
        let mut pairs = vec![(old_disk.clone(), new_disk.clone())];
        if self.fixture.tree.journal.readiness() == Readiness::Ready
            && old_disk == new_disk
            && old_manifests != new_manifests
        {
            pairs.extend(old_tracked.zip(new_tracked));
        }
        for (old_files, new_files) in pairs {
            for path in list_different_paths(&old_files, &new_files) {
                if new_files.get(&path) == new_disk.get(&path) {
                    let versions = [old_files.get(&path), new_files.get(&path)]
                        .into_iter()
                        .flatten()
                        .cloned();
                    self.unsynced_versions
                        .entry(path)
                        .or_default()
                        .extend(versions);
                }
            }
        }
    }

    /// Runs `function` with `fault` at the fault point `index`, and returns whether that point was reached.
    pub(crate) fn inject(
        &mut self,
        index: usize,
        fault: Fault,
        function: impl FnOnce(&mut Fixture),
    ) -> bool {
        FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((index, fault)));
        let mut was_killed = false;
        self.track_writes(
            |fixture| match catch_unwind(AssertUnwindSafe(|| function(fixture))) {
                Err(panic) if !panic.is::<Killed>() => std::panic::resume_unwind(panic),
                result => was_killed = result.is_err(),
            },
        );
        if was_killed {
            self.fixture.reopen();
        }
        FAULTS
            .with_borrow_mut(|faults| faults.scheduled.take())
            .is_none()
    }

    fn read_state_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.fixture.root.join(STATE_DIRECTORY).join(name)).unwrap_or_default()
    }

    fn read_state_inode(&self, name: &str) -> u64 {
        let path = self.fixture.root.join(STATE_DIRECTORY).join(name);
        fs::metadata(path).unwrap().ino()
    }

    fn mark_journals_synced(&self) {
        let synced_journals = JOURNAL_NAMES
            .map(|name| (self.read_state_inode(name), self.read_state_file(name)))
            .into();
        FAULTS.with_borrow_mut(|faults| faults.synced_journals = synced_journals);
    }

    pub(crate) fn cut_power(&mut self, random: &mut impl Rng) {
        let write_state_file = |name: &str, content: &[u8]| {
            fs::write(self.fixture.root.join(STATE_DIRECTORY).join(name), content).unwrap();
        };
        for name in JOURNAL_NAMES {
            let inode = self.read_state_inode(name);
            let synced = FAULTS.with_borrow(|faults| faults.synced_journals[&inode].clone());
            let written = self.read_state_file(name);
            if written != synced {
                write_state_file(
                    name,
                    [&written[..], &synced, &written[..20]]
                        .choose(random)
                        .unwrap(),
                );
            }
        }
        let index = self.read_state_file("index");
        write_state_file(
            "index",
            &index[..index.len().min(random.random_range(0..=2 * index.len()))],
        );
        for (path, versions) in &self.unsynced_versions {
            let is_blocked = |other: &Vec<u8>| {
                other != path && (is_within(other, path) || is_within(path, other))
            };
            if random.random_bool(0.3)
                || self.edited_directories.contains(path)
                || self.fixture.read_disk().keys().any(is_blocked)
            {
                continue;
            }
            let written_stat = self
                .fixture
                .read_stat(path)
                .filter(|stat| !stat.is_directory());
            match random.random_range(0..4) {
                0 if self.replaced_paths.contains(path)
                    || self.agent_replaced_paths.contains(path) =>
                {
                    self.fixture.remove(path)
                }
                1 => self.fixture.put(path, versions.choose(random).unwrap()),
                _ => {
                    if let Some(content) = self.mix_versions(random, versions) {
                        self.fixture.put(path, &content);
                    }
                }
            }
            match written_stat {
                // The file was touched after it was written.
                _ if self.has_touched_files && random.random_bool(0.5) => {}
                // The inode reached the disk without the data.
                Some(stat) if random.random_bool(0.6) => self
                    .fixture
                    .simulate_timestamps(path, [stat.modified, stat.changed]),
                _ => self.fixture.hide_last_change(path),
            }
        }
        for path in self.unsynced_versions.keys() {
            for directory in iterate_ancestors(path).chain([&b""[..]]) {
                if !self.edited_directories.contains(directory) {
                    self.fixture.hide_last_change(directory);
                }
            }
        }
        self.mark_journals_synced();
        self.fixture.reboot();
    }

    /// Returns a file whose size and pages each come from some version, or were never written.
    fn mix_versions(&self, random: &mut impl Rng, versions: &[Content]) -> Option<Content> {
        let is_stored = |content: &[u8]| {
            let id = Id::compute(Kind::Blob, content);
            self.fixture
                .repository
                .contains_artifact(Reference::blob(id))
                .unwrap()
                || self.conflict_ids.contains(&id)
        };
        let versions: Vec<_> = versions
            .iter()
            .filter(|(mode, content)| *mode != Mode::Symlink && is_stored(content))
            .collect();
        let (mode, sized_version) = versions.choose(random)?;
        let mut content = vec![
            0;
            if random.random_bool(0.2) {
                0
            } else {
                sized_version.len()
            }
        ];
        for (page_index, page) in content.chunks_mut(PAGE_BYTES).enumerate() {
            if let Some(source) = versions
                .choose(random)?
                .1
                .chunks(PAGE_BYTES)
                .nth(page_index)
                .filter(|_| random.random_bool(0.7))
            {
                let length = page.len().min(source.len());
                page[..length].copy_from_slice(&source[..length]);
            }
        }
        Some((*mode, content))
    }

    pub(crate) fn observe(&mut self) -> (TreeState, Files, Vec<String>) {
        (
            self.fixture.get_state(),
            self.fixture.read_disk(),
            self.fixture.get_status_lines(),
        )
    }
}
