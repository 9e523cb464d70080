//! The tree of the fleet workload, and the files that its tasks choose.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand_distr::LogNormal;
use weir_format::{FileState, Id, Kind, Mode, Reference};
use weir_history::Change;

use super::{FileKey, SourceTree, make_random};

const MEDIAN_FILE_COUNT: f64 = 3.0;
/// With the median, this gives a mean of 5 files.
const FILE_COUNT_SIGMA: f64 = 1.01;
const MAX_FILE_COUNT: usize = 100;
/// The files of a large landing, unless that is over a thirtieth of the tree.
const LARGE_FILE_COUNT: usize = 2000;
/// The mean length of a generated line.
const LINE_BYTES: usize = 32;
/// A file with fewer regions could be too dissimilar after an edit for its rename to be found.
const MIN_REGION_COUNT: usize = 4;
/// The lines from one region to the next. The lines between them never change.
const REGION_STRIDE: usize = 8;
const REGION_LINE_COUNT: usize = 3;

/// One version of a file.
#[derive(Clone)]
pub(crate) struct File {
    pub(crate) path: String,
    pub(crate) content: Bytes,
    pub(crate) id: Id,
}

impl File {
    pub(crate) fn new(path: String, content: Bytes) -> Self {
        Self {
            path,
            id: Id::compute(Kind::Blob, &content),
            content,
        }
    }

    pub(crate) fn get_state(&self) -> FileState {
        FileState {
            mode: Mode::File,
            content: Reference::blob(self.id),
        }
    }

    pub(crate) fn count_regions(&self) -> usize {
        memchr::memchr_iter(b'\n', &self.content).count() / REGION_STRIDE
    }

    pub(crate) fn get_region(&self, index: usize) -> &[u8] {
        &self.content[self.find_region(index)]
    }

    pub(crate) fn replace_region(&self, index: usize, text: &[u8]) -> Self {
        let Range { start, end } = self.find_region(index);
        let content = [&self.content[..start], text, &self.content[end..]].concat();
        Self::new(self.path.clone(), content.into())
    }

    fn find_region(&self, index: usize) -> Range<usize> {
        let mut line_ends = memchr::memchr_iter(b'\n', &self.content);
        let mut skip_lines = |count| line_ends.nth(count - 1).expect("the file has the region") + 1;
        skip_lines(index * REGION_STRIDE + 1)..skip_lines(REGION_LINE_COUNT)
    }
}

/// The key of an initial file is its rank by popularity.
pub(crate) struct TaskTree {
    seed: u64,
    tree: SourceTree,
    popularity: WeightedIndex<f64>,
}

impl TaskTree {
    pub(crate) fn new(seed: u64, file_count: usize) -> anyhow::Result<Self> {
        anyhow::ensure!(
            file_count >= 2 * MAX_FILE_COUNT,
            "--files must be at least {}",
            2 * MAX_FILE_COUNT
        );
        let weights = (0..file_count).map(|rank| (rank as f64 + 10.0).powf(-0.8));
        Ok(Self {
            seed,
            tree: SourceTree::new(seed, file_count),
            popularity: WeightedIndex::new(weights)?,
        })
    }

    pub(crate) fn list_initial_keys(&self) -> Range<FileKey> {
        0..self.tree.get_file_count() as FileKey
    }

    /// Returns the path that the file `key` is created at.
    pub(crate) fn get_path(&self, key: FileKey) -> String {
        self.tree.get_path(key)
    }

    pub(crate) fn choose_popular_key(&self, random: &mut impl Rng) -> FileKey {
        random.sample(&self.popularity) as FileKey
    }

    /// Chooses the files that a task edits, and another, unpopular one that it may delete or rename.
    pub(crate) fn choose_task_keys(&self, random: &mut impl Rng) -> (BTreeSet<FileKey>, FileKey) {
        let distribution =
            LogNormal::new(MEDIAN_FILE_COUNT.ln(), FILE_COUNT_SIGMA).expect("sigma is positive");
        let file_count = (random.sample(distribution).round() as usize).clamp(1, MAX_FILE_COUNT);
        let other_key =
            random.random_range(self.count_popular_files()..self.list_initial_keys().end);
        let mut keys = BTreeSet::new();
        while keys.len() < file_count {
            keys.insert(self.choose_popular_key(random));
            keys.remove(&other_key);
        }
        (keys, other_key)
    }

    /// Chooses the files of a large landing, uniformly from those outside the most popular 1%.
    pub(crate) fn choose_large_task_keys(&self, random: &mut impl Rng) -> Vec<FileKey> {
        let (file_count, first_key) = (self.tree.get_file_count(), self.count_popular_files());
        let count = LARGE_FILE_COUNT.min(file_count / 30);
        rand::seq::index::sample(random, file_count - first_key as usize, count)
            .into_iter()
            .map(|index| first_key + index as FileKey)
            .collect()
    }

    /// Returns the word of the files' vocabulary that has this `rank` by frequency.
    pub(crate) fn get_word(&self, rank: u64) -> &str {
        self.tree.text.get_word(rank)
    }

    fn count_popular_files(&self) -> FileKey {
        self.tree.get_file_count() as FileKey / 100
    }

    pub(crate) fn generate_file(&self, key: FileKey) -> File {
        let random = &mut make_random(!self.seed, key);
        let mut content = if key < self.count_popular_files() {
            let line_count = random.random_range(200..=2000);
            self.tree
                .text
                .generate_text(random, line_count * LINE_BYTES)
        } else {
            self.tree.generate_content(key)
        };
        loop {
            let file = File::new(self.tree.get_path(key), content.into());
            if file.count_regions() >= MIN_REGION_COUNT {
                return file;
            }
            content = [
                file.content.into(),
                self.tree.text.generate_text(random, 8 * LINE_BYTES),
            ]
            .concat();
        }
    }
}

/// Generates lines that occur nowhere else.
pub(crate) fn generate_region(random: &mut impl Rng) -> Vec<u8> {
    (0..REGION_LINE_COUNT)
        .flat_map(|_| format!("        total += {:#x};\n", random.random::<u64>()).into_bytes())
        .collect()
}

/// Returns what the versions `results` change in `files`, sorted by path.
pub(crate) fn list_changes(
    files: &BTreeMap<FileKey, File>,
    results: &[(FileKey, Option<File>)],
) -> Vec<Change> {
    let mut states: BTreeMap<&str, [Option<FileState>; 2]> = BTreeMap::new();
    for (key, result) in results {
        for (side_index, file) in [files.get(key), result.as_ref()].into_iter().enumerate() {
            if let Some(file) = file {
                states.entry(&file.path).or_default()[side_index] = Some(file.get_state());
            }
        }
    }
    states
        .into_iter()
        .map(|(path, [old, new])| Change {
            path: path.into(),
            old,
            new,
        })
        .filter(|change| change.old != change.new)
        .collect()
}
