//! The edits of one commit of the agent workload.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use rand::Rng;
use rand_distr::LogNormal;

use super::{FileKey, SourceTree};

/// With a median of 2 files, this gives 30 at p99.
const FILE_COUNT_SIGMA: f64 = 1.164;

/// The new content of each changed file, or `None` for a deletion.
#[derive(Default)]
pub(crate) struct Change(pub BTreeMap<FileKey, Option<Vec<u8>>>);

impl Change {
    /// Draws one commit's changes: 94% edits, 4% additions, 1% deletions and 1% renames. `read_file` returns the
    /// agent's current content of a file, if it exists.
    pub(crate) fn generate(
        tree: &SourceTree,
        random: &mut impl Rng,
        mut read_file: impl FnMut(FileKey) -> Option<Vec<u8>>,
    ) -> Self {
        let distribution = LogNormal::new(2_f64.ln(), FILE_COUNT_SIGMA).expect("sigma is positive");
        let file_count =
            (random.sample(distribution).round() as usize).clamp(1, tree.get_file_count().min(300));
        let mut files = BTreeMap::new();
        while files.len() < file_count {
            let new_key = random.random_range(1 << 32..1 << 44);
            let percentile = random.random_range(0..100);
            let key = match percentile {
                0..2 => random.random_range(0..tree.get_file_count() as u64),
                2..6 => new_key,
                _ => tree.choose_popular_key(random),
            };
            if files.contains_key(&key) {
                continue;
            }
            match (percentile, read_file(key)) {
                (_, None) => files.extend([(new_key, Some(tree.generate_content(new_key)))]),
                (0, Some(_)) => files.extend([(key, None)]),
                (1, Some(content)) => files.extend([(key, None), (new_key, Some(content))]),
                (_, Some(content)) => {
                    files.extend([(key, Some(tree.text.edit_text(random, &content)))])
                }
            }
        }
        Self(files)
    }

    /// Writes the change into the working tree at `root`.
    pub(crate) fn apply(&self, tree: &SourceTree, root: &Path) -> io::Result<()> {
        self.0.iter().try_for_each(|(&key, content)| {
            let path = root.join(tree.get_path(key));
            let Some(content) = content else {
                return fs::remove_file(path);
            };
            fs::create_dir_all(path.parent().expect("the path is below root"))?;
            fs::write(path, content)
        })
    }

    /// Returns the total size of the new content.
    pub(crate) fn count_bytes(&self) -> usize {
        self.0.values().flatten().map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Kind, Record};

    use super::*;
    use crate::statistics::summarize_samples;
    use crate::workload::make_random;

    #[test]
    fn agent_workload_has_the_documented_shape() {
        let tree = SourceTree::new(1, 60_000);
        let contents: Vec<Vec<u8>> = (0..6_000).map(|key| tree.generate_content(key)).collect();
        let sizes = summarize_samples(contents.iter().map(|content| content.len() as f64));
        let compress = |content: Vec<u8>| {
            Record::from_content(Kind::Blob, content)
                .unwrap()
                .payload
                .len() as f64
        };
        let ratio = sizes.mean / summarize_samples(contents.into_iter().map(compress)).mean;
        let mut random = make_random(2, 0);
        let changes: Vec<Change> = (0..3_000)
            .map(|_| {
                Change::generate(&tree, &mut random, |key| {
                    (key < 60_000).then(|| tree.generate_content(key))
                })
            })
            .collect();
        let file_counts = summarize_samples(changes.iter().map(|change| change.0.len() as f64));
        let byte_counts =
            summarize_samples(changes.iter().map(|change| change.count_bytes() as f64));
        println!(
            "{sizes:?} {ratio} {file_counts:?} {byte_counts:?} {}",
            tree.get_path(59_999)
        );

        assert!(
            (3_800.0..4_500.0).contains(&sizes.p50) && (9_000.0..11_500.0).contains(&sizes.mean)
        );
        assert!((3.6..4.4).contains(&ratio));
        assert!(file_counts.p50 == 2.0 && (24.0..38.0).contains(&file_counts.p99));
        assert!(
            (70e3..140e3).contains(&byte_counts.mean) && (0.6e6..1.4e6).contains(&byte_counts.p99)
        );
        assert_eq!(tree.parse_path(&tree.get_path(59_999)), Some(59_999));
    }
}
