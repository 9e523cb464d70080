//! What `main` must contain, computed from the acknowledged landings alone.
//!
//! A source file is a row of regions. A task, or a group of tasks that are meant to conflict, holds its regions from
//! before its pull until its acknowledgement. So the model predicts every conflict and every byte without a merge.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use crate::workload::make_random;

pub(super) const CHANGELOG_PATH: &str = "CHANGELOG.md";
const CHANGELOG_TITLE: &str = "# Changes\n";
pub(super) const REGIONS_PER_FILE: usize = 40;

/// Some adjacent lines of a source file, between two lines that never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Region {
    file_index: usize,
    index: usize,
}

impl Region {
    pub(super) fn get_path(self) -> String {
        format!(
            "src/module_{}/file_{}.rs",
            self.file_index / 30,
            self.file_index
        )
    }

    fn format_delimiters(self) -> [String; 2] {
        let index = self.index;
        [
            format!("fn region_{index}() {{\n"),
            format!("}} // region_{index}\n"),
        ]
    }

    /// Returns the range of this region within the `content` of its file.
    pub(super) fn find_range(self, content: &str) -> Result<Range<usize>> {
        let [first_line, last_line] = self.format_delimiters();
        let range = content.find(&first_line).zip(content.find(&last_line));
        let (start, end) = range.with_context(|| format!("{} lacks {self:?}", self.get_path()))?;
        Ok(start + first_line.len()..end)
    }

    fn generate_initial_text(self) -> String {
        generate_region_text(&mut make_random(self.file_index as u64, self.index as u64))
    }
}

/// Generates three lines that occur nowhere else.
pub(super) fn generate_region_text(random: &mut impl Rng) -> String {
    (0..3)
        .map(|_| format!("    call({:#x});\n", random.random::<u64>()))
        .collect()
}

/// The change of one region by one landing.
#[derive(Debug)]
pub(super) struct Edit {
    pub region: Region,
    /// What the agent last saw on `main`.
    pub old_text: String,
    pub new_text: String,
}

pub(super) struct Model {
    file_count: usize,
    file_distribution: WeightedIndex<f64>,
    reserved_regions: BTreeSet<Region>,
    /// For each changed region, the text that replaced each of its earlier texts.
    replacements: BTreeMap<Region, BTreeMap<String, String>>,
    /// In the order of their acknowledgements.
    changelog_lines: Vec<String>,
}

impl Model {
    pub(super) fn new(file_count: usize) -> Result<Self> {
        let weights = (0..file_count).map(|rank| (rank as f64 + 10.0).powf(-0.8));
        Ok(Self {
            file_count,
            file_distribution: WeightedIndex::new(weights)?,
            reserved_regions: BTreeSet::new(),
            replacements: BTreeMap::new(),
            changelog_lines: Vec::new(),
        })
    }

    /// Draws a region that no task holds. Some region must be free.
    pub(super) fn reserve_region(&mut self, random: &mut impl Rng) -> Region {
        loop {
            let region = Region {
                file_index: random.sample(&self.file_distribution),
                index: random.random_range(0..REGIONS_PER_FILE),
            };
            if self.reserved_regions.insert(region) {
                return region;
            }
        }
    }

    pub(super) fn release_region(&mut self, region: Region) {
        self.reserved_regions.remove(&region);
    }

    /// Returns the text that the acknowledged landings have given `region`.
    pub(super) fn get_text(&self, region: Region) -> String {
        let initial_text = region.generate_initial_text();
        let mut text = &initial_text;
        while let Some(next_text) = self
            .replacements
            .get(&region)
            .and_then(|texts| texts.get(text))
        {
            text = next_text;
        }
        text.clone()
    }

    /// Records an acknowledged edit. Fails if another landing replaced the same text, which is a missed conflict.
    pub(super) fn record_edit(&mut self, edit: &Edit) -> Result<()> {
        let replacements = self.replacements.entry(edit.region).or_default();
        let other_text = replacements.insert(edit.old_text.clone(), edit.new_text.clone());
        ensure!(
            other_text.is_none(),
            "{edit:?} landed without a conflict with {other_text:?}"
        );
        Ok(())
    }

    pub(super) fn record_changelog_line(&mut self, line: String) {
        self.changelog_lines.push(line);
    }

    pub(super) fn get_last_changelog_line(&self) -> Option<String> {
        self.changelog_lines.last().cloned()
    }

    fn list_files(&self) -> impl Iterator<Item = (String, String)> {
        let format_region = |region: Region| {
            let [first_line, last_line] = region.format_delimiters();
            first_line + &self.get_text(region) + &last_line
        };
        let format_file = move |file_index| {
            let regions = (0..REGIONS_PER_FILE).map(|index| Region { file_index, index });
            (
                Region {
                    file_index,
                    index: 0,
                }
                .get_path(),
                regions.map(format_region).collect(),
            )
        };
        (0..self.file_count).map(format_file).chain([
            (
                ".gitattributes".to_owned(),
                format!("{CHANGELOG_PATH} merge=union\n"),
            ),
            (
                CHANGELOG_PATH.to_owned(),
                CHANGELOG_TITLE.to_owned() + &self.changelog_lines.concat(),
            ),
        ])
    }

    pub(super) fn write_tree(&self, root: &Path) -> Result<()> {
        for (path, content) in self.list_files() {
            let path = root.join(path);
            fs::create_dir_all(path.parent().expect("the path is below root"))?;
            fs::write(path, content)?;
        }
        Ok(())
    }

    /// Fails unless the working tree at `root` has exactly the model's files. The changelog's order is the leader's.
    pub(super) fn check_tree(&self, root: &Path) -> Result<()> {
        let mut expected_count = 0;
        for (path, expected) in self.list_files() {
            let actual = fs::read_to_string(root.join(&path))
                .with_context(|| format!("main lacks {path}"))?;
            let [mut actual, mut expected] =
                [&actual, &expected].map(|text| Vec::from_iter(text.split_inclusive('\n')));
            if path == CHANGELOG_PATH {
                actual.sort_unstable();
                expected.sort_unstable();
            }
            ensure!(
                actual == expected,
                "{path} differs from the acknowledged landings: it has {} lines, expected {}",
                actual.len(),
                expected.len()
            );
            expected_count += 1;
        }
        let entries = walkdir::WalkDir::new(root)
            .into_iter()
            .filter_entry(|entry| {
                entry.file_name() != ".weir" && (entry.depth() != 1 || entry.file_name() != ".git")
            });
        let actual_count = entries
            .flatten()
            .filter(|entry| !entry.file_type().is_dir())
            .count();
        ensure!(
            actual_count == expected_count,
            "main has {actual_count} files, expected {expected_count}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_edit(model: &mut Model) -> Edit {
        let random = &mut make_random(1, 0);
        let region = model.reserve_region(random);
        Edit {
            region,
            old_text: model.get_text(region),
            new_text: generate_region_text(random),
        }
    }

    #[test]
    fn lost_edit_lost_changelog_line_and_extra_file_fail_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let (root, mut model) = (directory.path(), Model::new(3).unwrap());
        model.write_tree(root).unwrap();
        let edit = make_edit(&mut model);
        model.record_edit(&edit).unwrap();
        assert!(model.check_tree(root).is_err());
        model.write_tree(root).unwrap();
        model.record_changelog_line("- a line\n".to_owned());
        assert!(model.check_tree(root).is_err());
        model.write_tree(root).unwrap();
        model.check_tree(root).unwrap();
        fs::write(root.join("extra"), "").unwrap();
        assert!(model.check_tree(root).is_err());
    }

    #[test]
    fn two_landings_that_replace_one_text_are_a_missed_conflict() {
        let mut model = Model::new(3).unwrap();
        let edit = make_edit(&mut model);
        model.record_edit(&edit).unwrap();
        let new_text = "other\n".to_owned();
        assert!(model.record_edit(&Edit { new_text, ..edit }).is_err());
    }
}
