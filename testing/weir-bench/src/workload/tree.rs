//! The source tree of the agent workload, as a pure function of a seed.

use std::path::Path;
use std::{fs, io};

use rand::Rng;
use rand_distr::LogNormal;
use rayon::prelude::*;

use super::{TextGenerator, make_random, sample_zipf};

const MEDIAN_FILE_BYTES: f64 = 4096.0;
/// With the median, this gives a mean of 10.3 KB.
const FILE_SIZE_SIGMA: f64 = 1.358;
const MAX_FILE_BYTES: f64 = 2_000_000.0;
const FILES_PER_DIRECTORY: usize = 12;

/// Names a file. Keys below the file count are the initial tree; any other key is a file that an agent may add.
pub(crate) type FileKey = u64;

/// A tree of source-like files with lognormal sizes in nested directories.
pub(crate) struct SourceTree {
    seed: u64,
    pub text: TextGenerator,
    directories: Vec<String>,
    /// The initial files, most often edited first.
    keys_by_popularity: Vec<FileKey>,
}

impl SourceTree {
    /// Describes the tree of `seed`. No content is generated yet.
    pub(crate) fn new(seed: u64, file_count: usize) -> Self {
        let text = TextGenerator::new(seed);
        let mut random = make_random(seed, u64::MAX - 1);
        let mut directories: Vec<String> = Vec::new();
        for index in 0..file_count.div_ceil(FILES_PER_DIRECTORY) {
            let parent = (index / 16)
                .checked_sub(1)
                .map_or("", |parent_index| &directories[parent_index]);
            directories.push(format!(
                "{parent}{}{}/",
                text.get_word(random.random()),
                index % 16
            ));
        }
        // Large files are edited more often. Weighting by this power of the size makes the mean edited file
        // about 25 KB, and so the mean commit about 100 KB.
        let mut ranks: Vec<(f64, FileKey)> = (0..file_count as u64)
            .map(|key| {
                (
                    random.sample::<f64, _>(rand_distr::Exp1)
                        / (sample_size(&mut make_random(seed, key)) as f64).powf(0.65),
                    key,
                )
            })
            .collect();
        ranks.sort_by(|left, right| left.0.total_cmp(&right.0));
        Self {
            seed,
            text,
            directories,
            keys_by_popularity: ranks.into_iter().map(|(_, key)| key).collect(),
        }
    }

    /// The number of initial files.
    pub(crate) fn get_file_count(&self) -> usize {
        self.keys_by_popularity.len()
    }

    /// Returns the relative path of `key`.
    pub(crate) fn get_path(&self, key: FileKey) -> String {
        let directory = &self.directories[(key % self.directories.len() as u64) as usize];
        format!("{directory}{}_{key:x}.rs", self.text.get_word(key))
    }

    /// Reverses [`SourceTree::get_path`].
    pub(crate) fn parse_path(&self, path: &str) -> Option<FileKey> {
        let key =
            FileKey::from_str_radix(path.strip_suffix(".rs")?.rsplit_once('_')?.1, 16).ok()?;
        (self.get_path(key) == path).then_some(key)
    }

    /// Generates the initial content of `key`.
    pub(crate) fn generate_content(&self, key: FileKey) -> Vec<u8> {
        let mut random = make_random(self.seed, key);
        let length = sample_size(&mut random);
        self.text.generate_text(&mut random, length)
    }

    /// Chooses an initial file to edit, by a Zipf distribution.
    pub(crate) fn choose_popular_key(&self, random: &mut impl Rng) -> FileKey {
        self.keys_by_popularity[sample_zipf(random, self.get_file_count())]
    }

    /// Writes the initial tree into `root`, and returns its size in bytes.
    pub(crate) fn write_files(&self, root: &Path) -> io::Result<u64> {
        self.directories
            .iter()
            .try_for_each(|directory| fs::create_dir_all(root.join(directory)))?;
        let write_file = |key| {
            let content = self.generate_content(key);
            fs::write(root.join(self.get_path(key)), &content).map(|()| content.len() as u64)
        };
        (0..self.get_file_count() as u64)
            .into_par_iter()
            .map(write_file)
            .sum()
    }
}

fn sample_size(random: &mut impl Rng) -> usize {
    let distribution =
        LogNormal::new(MEDIAN_FILE_BYTES.ln(), FILE_SIZE_SIGMA).expect("sigma is positive");
    random.sample(distribution).min(MAX_FILE_BYTES) as usize
}
