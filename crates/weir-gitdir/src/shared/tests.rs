use std::fs;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_format::{FileState, ManifestHeader, Mode};
use weir_history::{Change, MemoryRepository, RecordSink};

use super::*;
use crate::pack::read_entry;

const FILE_COUNT: usize = 2000;
const FILE_BYTES: usize = 600;

/// A branch of files with random content, and the shared packs that have its first tip.
pub(super) struct Fixture {
    directory: tempfile::TempDir,
    repository: Arc<MemoryRepository>,
    pub history: History,
    pub shared: Arc<SharedPacks>,
    pub random: StdRng,
    pub tip: Option<Id>,
}

impl Fixture {
    pub(super) fn new() -> Self {
        let (repository, history) = MemoryRepository::create_with_history();
        let directory = tempfile::tempdir().unwrap();
        let mut fixture = Self {
            shared: Arc::new(SharedPacks::new(directory.path().to_owned())),
            directory,
            repository,
            history,
            random: StdRng::seed_from_u64(1),
            tip: None,
        };
        let contents = fixture.land_changes(FILE_COUNT);
        (fixture
            .shared
            .add_contents(&fixture.history, contents, || Ok(())))
        .unwrap();
        fixture
    }

    /// Replaces `count` random files, and returns their contents.
    pub(super) fn land_changes(&mut self, count: usize) -> Vec<Reference> {
        let mut files = Vec::new();
        for index in rand::seq::index::sample(&mut self.random, FILE_COUNT, count) {
            let mut bytes = vec![0; FILE_BYTES];
            self.random.fill(&mut bytes[..]);
            files.push((index, bytes));
        }
        self.land_files(files)
    }

    /// Replaces the file at each index, and returns their contents.
    pub(super) fn land_files(&mut self, files: Vec<(usize, Vec<u8>)>) -> Vec<Reference> {
        let mut changes = Vec::new();
        for (index, bytes) in files {
            let content = (self
                .history
                .write_content(bytes.into(), None, &*self.repository))
            .unwrap();
            let (path, mode) = (format!("{index:04}").into_bytes(), Mode::File);
            changes.push(Change {
                path,
                old: None,
                new: Some(FileState { mode, content }),
            });
        }
        changes.sort_by(|left, right| left.path.cmp(&right.path));
        let header = ManifestHeader {
            parents: Vec::from_iter(self.tip),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        let entries = changes.iter().map(Change::to_entry);
        let manifest = self
            .history
            .build_manifest(header, self.tip, entries)
            .unwrap();
        self.repository.write_manifest(&manifest).unwrap();
        self.tip = Some(manifest.id());
        changes
            .iter()
            .map(|change| change.new.unwrap().content)
            .collect()
    }

    pub(super) fn create_follower(&self) -> PackFollower {
        PackFollower::new(self.shared.clone(), self.history.clone())
    }

    pub(super) fn list_contents(&self) -> Vec<Id> {
        let tree = self.history.load_tree(self.tip).unwrap();
        tree.iterate_files()
            .map(|(_, file)| file.content.id)
            .collect()
    }

    /// Checks that a new process finds each file of the tip, with its content and git id.
    fn check_stored_contents(&self) {
        let shared = SharedPacks::new(self.directory.path().to_owned());
        let state = shared.read_state().unwrap();
        let indexes = Vec::from_iter(
            state
                .packs
                .iter()
                .map(|pack| Pack::read_index(&pack.path).unwrap()),
        );
        for id in self.list_contents() {
            let (git_id, pack_index) = state.find_blob(id).unwrap();
            let (pack, index) = (&state.packs[pack_index], &indexes[pack_index]);
            let offset = index
                .pack_offset_at_index(index.lookup(git_id).unwrap())
                .unwrap();
            let file = File::open(pack.path.with_extension("pack")).unwrap();
            let content = read_entry(&file, pack.byte_count, offset).unwrap().1;
            assert_eq!(content, self.history.read_blob(id).unwrap());
            assert_eq!(encode_blob(&content).unwrap().0, git_id);
        }
    }

    fn measure_directory_bytes(&self) -> u64 {
        let entries = fs::read_dir(self.directory.path()).unwrap();
        entries
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum()
    }
}

/// At 40 blobs a second, a day replaces 60,000 files 58 times.
#[test]
fn packs_stay_bounded_while_landings_replace_every_file_as_often_as_in_a_day() {
    const CHANGE_COUNT: usize = 200;
    let mut fixture = Fixture::new();
    let (mut follower, mut now) = (fixture.create_follower(), Instant::now());
    let base_bytes = fixture.measure_directory_bytes();
    let mut previous_ids = Vec::new();
    follower.follow_tip(fixture.tip, now).unwrap();
    for _ in 0..58 * FILE_COUNT / CHANGE_COUNT {
        fixture.land_changes(CHANGE_COUNT);
        now += Duration::from_secs(10);
        follower.follow_tip(fixture.tip, now).unwrap();
        let (state, ids) = (
            fixture.shared.read_state().unwrap(),
            fixture.list_contents(),
        );
        assert!(
            ids.iter()
                .chain(&previous_ids)
                .all(|&id| state.contains(id))
        );
        assert!(state.packs.len() <= 6, "{} packs", state.packs.len());
        assert!(fixture.measure_directory_bytes() < 3 * base_bytes);
        previous_ids = ids;
    }
    follower
        .follow_tip(fixture.tip, now + Duration::from_secs(10))
        .unwrap();
    fixture.check_stored_contents();
}

#[test]
fn rebuild_after_checkouts_of_other_commits_leaves_the_pack_of_the_tip_in_place() {
    let mut fixture = Fixture::new();
    let mut follower = fixture.create_follower();
    let base_path = fixture.shared.read_state().unwrap().packs[0].path.clone();
    let base_bytes = fixture.measure_directory_bytes();
    for _ in 0..8 {
        let tip = fixture.tip;
        let contents = fixture.land_changes(FILE_COUNT / 2);
        let (shared, history) = (&fixture.shared, &fixture.history);
        shared.add_contents(history, contents, || Ok(())).unwrap();
        fixture.tip = tip;
        let contents = fixture.land_changes(10);
        let (shared, history) = (&fixture.shared, &fixture.history);
        shared.add_contents(history, contents, || Ok(())).unwrap();
        follower.follow_tip(fixture.tip, Instant::now()).unwrap();
        assert!(Pack::exists(&base_path).unwrap());
        assert!(fixture.measure_directory_bytes() < base_bytes * 9 / 4);
        fixture.check_stored_contents();
    }
}

#[test]
fn only_a_merge_reports_its_packs_as_contained_in_the_present_ones() {
    let mut fixture = Fixture::new();
    let mut follower = fixture.create_follower();
    let (mut packs, mut merged_count, mut dropped_count) = (HashMap::default(), 0, 0);
    for _ in 0..30 {
        fixture.land_changes(MIN_PACK_BLOB_COUNT);
        follower.follow_tip(fixture.tip, Instant::now()).unwrap();
        let state = fixture.shared.read_state().unwrap();
        packs.extend(
            state
                .packs
                .iter()
                .map(|pack| (pack.get_name().to_owned(), pack.clone())),
        );
        for (name, pack) in &packs {
            let is_contained =
                (pack.blobs.get_rows().iter()).all(|&(id, _)| state.find_blob(id).is_some());
            assert!(is_contained || !state.merged_names.contains(name));
            merged_count += usize::from(state.merged_names.contains(name));
            dropped_count += usize::from(!is_contained);
        }
    }
    assert!(merged_count > 0 && dropped_count > 0);
}

#[test]
fn unsynced_pack_that_a_power_loss_has_damaged_is_not_used() {
    for extension in crate::pack::EXTENSIONS {
        let fixture = Fixture::new();
        fixture.check_stored_contents();
        let path = fixture.shared.read_state().unwrap().packs[0]
            .path
            .with_extension(extension);
        let mut content = fs::read(&path).unwrap();
        content[4096..8192].fill(0);
        fs::write(&path, content).unwrap();
        fixture.shared.forget_state();
        assert!(fixture.shared.read_state().unwrap().packs.is_empty());
        assert_eq!(fixture.measure_directory_bytes(), 0);
    }
}

#[test]
fn damaged_entry_is_compressed_again_instead_of_being_merged() {
    let mut fixture = Fixture::new();
    let mut follower = fixture.create_follower();
    let contents = fixture.land_changes(MIN_PACK_BLOB_COUNT);
    (fixture
        .shared
        .add_contents(&fixture.history, contents, || Ok(())))
    .unwrap();
    let path = fixture.shared.read_state().unwrap().packs[1]
        .path
        .with_extension("pack");
    let mut content = fs::read(&path).unwrap();
    content[100..20_000].fill(0);
    fs::write(&path, content).unwrap();
    let mut error_count = 0;
    for _ in 0..5 {
        fixture.land_changes(MIN_PACK_BLOB_COUNT);
        error_count += usize::from(follower.follow_tip(fixture.tip, Instant::now()).is_err());
    }
    assert_eq!(error_count, 1);
    fixture.check_stored_contents();
}

#[test]
fn small_pack_is_written_while_a_much_larger_one_is() {
    let mut fixture = Fixture::new();
    let large_contents = fixture.land_changes(FILE_COUNT / 2);
    let small_contents = fixture.land_changes(10);
    let (shared, history) = (&fixture.shared, &fixture.history);
    let has_started = std::sync::Once::new();
    // The large pack goes on only after the small one has ended.
    let add_small_pack = || {
        has_started.call_once(|| {
            let (sender, receiver) = std::sync::mpsc::channel();
            let (shared, history, contents) =
                (shared.clone(), history.clone(), small_contents.clone());
            std::thread::spawn(move || {
                sender.send(shared.add_contents(&history, contents, || Ok(())).is_ok())
            });
            assert_eq!(receiver.recv_timeout(Duration::from_secs(120)), Ok(true));
        });
        Ok(())
    };
    (shared.add_contents(history, large_contents, add_small_pack)).unwrap();
    assert_eq!(shared.read_state().unwrap().packs.len(), 3);
    fixture.check_stored_contents();
}

#[test]
fn a_merge_of_packs_and_a_new_pack_are_written_at_once() {
    let mut fixture = Fixture::new();
    for _ in 0..4 {
        let contents = fixture.land_changes(10);
        let (shared, history) = (&fixture.shared, &fixture.history);
        shared.add_contents(history, contents, || Ok(())).unwrap();
    }
    let contents = fixture.land_changes(10);
    let (mut follower, tip) = (fixture.create_follower(), fixture.tip);
    let pack = fixture.shared.start_pack().unwrap();
    write_contents(
        &fixture.history,
        &contents,
        &Mutex::new(&mut *pack.writer.lock()),
        || Ok(()),
    )
    .unwrap();

    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(follower.compact_packs(tip).is_ok()));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(true));
    pack.finish().unwrap();
    assert_eq!(fixture.shared.read_state().unwrap().packs.len(), 3);
    fixture.check_stored_contents();
}
