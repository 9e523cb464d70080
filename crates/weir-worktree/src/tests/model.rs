//! Compares every command, in random sequences, with a model that reads whole trees into maps.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::Mode;
use weir_format::path::{is_within, iterate_ancestors, split_path};
use weir_history::{HistoryError, MergeRequest, TreeMerge};

use super::faults::FAULTS;
use super::fixture::{Files, Fixture, assert_same_files, list_different_paths, remove_overlapping};
use super::operation::{Command, Edit, IGNORE_RULE, get_seed_count, store_random_commit};
use crate::scan::Exception;
use crate::{Error, PendingMerge, TreeState};

/// Seeds that reach a restore that would discard merged changes, and a commit of a moved file with markers.
const REFUSAL_SEEDS: [u64; 2] = [195, 663];

/// The tree before a command.
struct Model {
    state: TreeState,
    tracked: Files,
    disk: Files,
    /// The directories of tracked files at which anything exists.
    existing_paths: BTreeSet<Vec<u8>>,
    /// The files that the tree includes or excludes in spite of the rules. `check_exceptions` checks that set.
    exceptions: BTreeMap<Vec<u8>, Exception>,
}

impl Model {
    fn read(fixture: &mut Fixture) -> Self {
        let state = fixture.get_state();
        let disk = fixture.read_disk();
        let exceptions = disk
            .keys()
            .filter_map(|path| Some((path, fixture.tree.exceptions.find_exception(path)?)))
            .filter(|&(path, (exception_path, exception))| {
                exception == Exception::Excluded || exception_path == path
            })
            .map(|(path, (_, exception))| (path.clone(), exception))
            .collect();
        let tracked = fixture.read_manifest_files(state.id);
        let directories = tracked.keys().flat_map(|path| iterate_ancestors(path));
        let existing_paths = directories
            .filter(|path| fixture.read_stat(path).is_some())
            .map(<[u8]>::to_vec)
            .collect();
        Self {
            existing_paths,
            exceptions,
            tracked,
            disk,
            state,
        }
    }

    fn get_merged_paths(&self) -> &[Vec<u8>] {
        self.state.merge.as_ref().map_or(&[], |merge| &merge.paths)
    }

    fn is_ignored(&self, path: &[u8]) -> bool {
        let has_rule = |prefix: &[u8]| {
            self.disk
                .get(&[prefix, b".gitignore"].concat())
                .is_some_and(|(_, content)| content == IGNORE_RULE)
        };
        iterate_ancestors(path)
            .chain([path])
            .filter(|path| path.ends_with(b".o"))
            .any(|path| {
                iterate_ancestors(path)
                    .chain([path])
                    .any(|component| has_rule(split_path(component).0))
            })
    }

    /// The tree that a commit of everything has.
    fn get_committable_files(&self) -> Files {
        let is_included = |path: &Vec<u8>| {
            self.tracked.contains_key(path)
                || self.get_merged_paths().contains(path)
                || self
                    .exceptions
                    .get(path)
                    .map_or(!self.is_ignored(path), |&exception| {
                        exception == Exception::Included
                    })
        };
        let mut files = self.disk.clone();
        files.retain(|path, _| is_included(path));
        files
    }

    /// Returns the ignored files that are deleted files at a new path: those with the same content, and the others.
    fn find_moved_files(&self, is_selected: impl Fn(&[u8]) -> bool) -> (Files, Files) {
        let files = self.get_committable_files();
        let is_new = |directory: &[u8]| {
            !self
                .tracked
                .keys()
                .any(|path| path != directory && is_within(path, directory))
        };
        let is_directory_absent = |path: &[u8]| {
            iterate_ancestors(path)
                .next_back()
                .is_some_and(|directory| !self.existing_paths.contains(directory))
        };
        let mut deleted_files = self.tracked.clone();
        deleted_files.retain(|path, _| {
            is_selected(path)
                && !self.disk.contains_key(path)
                && (self.is_ignored(path) || is_directory_absent(path))
        });
        let is_all_searched = deleted_files.keys().any(|path| self.is_ignored(path));
        let mut moved_files = (Files::new(), Files::new());
        for (path, content) in self.disk.iter().filter(|&(path, _)| {
            is_selected(path) && self.is_ignored(path) && !self.tracked.contains_key(path)
        }) {
            let new_directory = iterate_ancestors(path).find(|directory| is_new(directory));
            let has_added_sibling = |directory| {
                self.disk.keys().any(|other| {
                    is_selected(other) && is_within(other, directory) && !self.is_ignored(other)
                })
            };
            if !is_all_searched && !new_directory.is_some_and(has_added_sibling) {
                continue;
            }
            // Below an ignored directory, the path from that directory's name on must be the same.
            let ignored_directory = iterate_ancestors(path)
                .find(|directory| is_new(directory) && self.is_ignored(directory));
            let suffix = &path[split_path(ignored_directory.unwrap_or(path)).0.len()..];
            let has_suffix =
                |other: &Vec<u8>| other == suffix || other.ends_with(&[b"/", suffix].concat());
            if !deleted_files.keys().any(has_suffix) {
                continue;
            }
            let sources = || {
                deleted_files
                    .iter()
                    .filter(|(other, _)| split_path(other).1 == split_path(path).1)
            };
            let has_moved_directory =
                new_directory.is_some() && sources().any(|(other, _)| is_directory_absent(other));
            let is_unchanged = sources().any(|(_, other)| other.1 == content.1);
            if is_unchanged
                && (has_moved_directory || sources().any(|(other, _)| self.is_ignored(other)))
            {
                moved_files.0.insert(path.clone(), content.clone());
            } else if has_moved_directory && !files.contains_key(path) {
                moved_files.1.insert(path.clone(), content.clone());
            }
        }
        moved_files
    }

    fn read_merged_files(&self, fixture: &Fixture, merge: &PendingMerge) -> Files {
        let mut merged_files = self.tracked.clone();
        for (path, file) in merge.paths.iter().zip(merge.files.as_ref().unwrap()) {
            merged_files.remove(path);
            merged_files.extend(file.map(|file| (path.clone(), fixture.read_content(file))));
        }
        merged_files
    }

    /// The conflicts whose files still have markers, or are as the merge left them.
    fn list_unresolved_paths(&self, fixture: &Fixture) -> Vec<Vec<u8>> {
        let Some(merge) = &self.state.merge else {
            return Vec::new();
        };
        let merged_files = self.read_merged_files(fixture, merge);
        let is_unedited = |path: &[u8]| self.disk.get(path) == merged_files.get(path);
        let unresolved = merge.conflicts.iter().filter(|conflict| {
            let path = &conflict.path;
            !merge.resolved_paths.contains(path)
                && if conflict.kind.has_markers() {
                    self.disk.get(path).is_some_and(|(mode, content)| {
                        *mode != Mode::Symlink && content.contains(&b'>')
                    })
                } else {
                    is_unedited(path) && is_unedited(&[path, &b"~conflict"[..]].concat())
                }
        });
        unresolved.map(|conflict| conflict.path.clone()).collect()
    }

    /// Whether a file with unresolved markers is gone, and a file that the agent has added has markers.
    fn has_moved_conflict(&self) -> bool {
        let Some(merge) = &self.state.merge else {
            return false;
        };
        let is_any_absent = merge.conflicts.iter().any(|conflict| {
            conflict.kind.has_markers()
                && !merge.resolved_paths.contains(&conflict.path)
                && !self.disk.contains_key(&conflict.path)
        });
        is_any_absent
            && self
                .get_committable_files()
                .iter()
                .any(|(path, (_, content))| {
                    !self.tracked.contains_key(path)
                        && !merge.paths.contains(path)
                        && content.contains(&b'>')
                })
    }

    /// A command exposes no ignored file that it leaves alone, and excludes only such files.
    fn check_exceptions(&self, after: &Self, command: &Command, description: &str) {
        let old_files = self.get_committable_files();
        let new_files = after.get_committable_files();
        for path in after
            .disk
            .keys()
            .filter(|&path| !after.tracked.contains_key(path))
        {
            let was_ignored = self.disk.contains_key(path) && !old_files.contains_key(path);
            match after.exceptions.get(path) {
                Some(Exception::Excluded) => assert!(
                    !old_files.contains_key(path)
                        || self.exceptions.contains_key(path)
                        || self.get_merged_paths().contains(path),
                    "{description}"
                ),
                Some(Exception::Included) => assert!(
                    !was_ignored || matches!(command, Command::Restore { .. }),
                    "{description}"
                ),
                None => assert!(
                    !was_ignored
                        || !new_files.contains_key(path)
                        || after.get_merged_paths().contains(path),
                    "{description}"
                ),
            }
        }
    }

    fn get_status_lines(&self) -> Vec<String> {
        let mut files = self.get_committable_files();
        files.extend(self.find_moved_files(|_| true).0);
        let describe = |path: Vec<u8>| {
            let kind = match (self.tracked.contains_key(&path), files.contains_key(&path)) {
                (false, _) => "added",
                (_, false) => "deleted",
                _ => "modified",
            };
            format!("{kind} {}", path.escape_ascii())
        };
        list_different_paths(&self.tracked, &files)
            .into_iter()
            .map(describe)
            .collect()
    }

    /// Returns the disk after `paths` are set as in `target`, or `None` if that must be refused.
    fn update(
        &self,
        target: &Files,
        paths: &[Vec<u8>],
        may_overwrite: impl Fn(&Vec<u8>) -> bool,
    ) -> Option<Files> {
        let is_safe = |path| {
            [&self.tracked, target]
                .iter()
                .any(|files| files.get(path) == self.disk.get(path))
        };
        if !paths
            .iter()
            .all(|path| is_safe(path) || may_overwrite(path))
        {
            return None;
        }
        let mut disk = self.disk.clone();
        disk.retain(|path, _| !paths.contains(path));
        for path in paths.iter().filter(|&path| target.contains_key(path)) {
            if disk
                .keys()
                .any(|other| is_within(other, path) || is_within(path, other))
            {
                return None;
            }
            disk.insert(path.clone(), target[path].clone());
        }
        Some(disk)
    }

    fn update_to(&self, target: &Files) -> Option<Files> {
        self.update(target, &list_different_paths(&self.tracked, target), |_| {
            false
        })
    }

    fn apply_merge(&self, fixture: &Fixture, result: &TreeMerge) -> Option<Files> {
        let mut target = self.tracked.clone();
        for change in &result.changes {
            target.remove(&change.path);
            target.extend(
                change
                    .new
                    .map(|file| (change.path.clone(), fixture.read_content(file))),
            );
        }
        let paths = list_different_paths(&self.tracked, &target);
        self.update(
            &target,
            &add_conflicted_paths(&paths, result.conflicts.iter()),
            |_| false,
        )
    }

    /// Whether restoring `paths` from `source` would replace what the pending merge left without a conflict at a
    /// path that is not named. The restore leaves a file alone that neither the agent nor `source` has changed.
    fn discards_merged_change(&self, fixture: &Fixture, paths: &[Vec<u8>], source: &Files) -> bool {
        let Some(merge) = &self.state.merge else {
            return false;
        };
        list_different_paths(&self.read_merged_files(fixture, merge), source)
            .iter()
            .any(|path| {
                paths.iter().any(|named| is_within(path, named))
                    && !paths.contains(path)
                    && !merge
                        .conflicts
                        .iter()
                        .any(|conflict| is_within(path, &conflict.path))
                    && [&self.disk, source]
                        .iter()
                        .any(|files| files.get(path) != self.tracked.get(path))
            })
    }

    /// Returns the disk after `command`, or `None` if it must be refused.
    fn predict_disk(&self, fixture: &Fixture, command: &Command) -> Option<Files> {
        let is_versioned = |path: &Vec<u8>| {
            self.tracked.contains_key(path) || self.get_merged_paths().contains(path)
        };
        match command {
            Command::Commit { .. } if !self.list_unresolved_paths(fixture).is_empty() => None,
            Command::Commit { .. } if self.has_moved_conflict() => None,
            Command::Commit { paths } => self.predict_commit(paths).map(|_| self.disk.clone()),
            Command::Checkout { id, force: true } => {
                let mut disk = self.disk.clone();
                disk.retain(|path, _| !is_versioned(path));
                for (path, content) in fixture.read_manifest_files(Some(*id)) {
                    remove_overlapping(&mut disk, &path);
                    disk.insert(path, content);
                }
                Some(disk)
            }
            Command::AbortMerge => {
                let conflicts = self.state.merge.iter().flat_map(|merge| &merge.conflicts);
                let paths = add_conflicted_paths(self.get_merged_paths(), conflicts);
                self.update(&self.tracked, &paths, |_| true)
            }
            Command::Restore {
                paths,
                source: source @ Some(_),
            } if self.discards_merged_change(
                fixture,
                paths,
                &fixture.read_manifest_files(*source),
            ) =>
            {
                None
            }
            Command::Restore { paths, source } => {
                let merge = if source.is_none() {
                    self.state.merge.as_ref()
                } else {
                    None
                };
                let mut source = fixture.read_manifest_files(source.or(self.state.id));
                for (path, file) in merge
                    .iter()
                    .flat_map(|merge| merge.paths.iter().zip(merge.files.as_ref().unwrap()))
                {
                    source.remove(path);
                    source.extend(file.map(|file| (path.clone(), fixture.read_content(file))));
                }
                let merged_paths = self
                    .get_merged_paths()
                    .iter()
                    .filter(|&path| merge.is_some() || self.disk.contains_key(path));
                let known_paths = self.tracked.keys().chain(source.keys()).chain(merged_paths);
                let mut selected: Vec<Vec<u8>> = known_paths
                    .filter(|known| paths.iter().any(|path| is_within(known, path)))
                    .cloned()
                    .collect();
                selected.sort();
                selected.dedup();
                let are_all_known = paths
                    .iter()
                    .all(|path| selected.iter().any(|known| is_within(known, path)));
                self.update(&source, &selected, |path| {
                    is_versioned(path) || paths.contains(path)
                })
                .filter(|_| are_all_known)
            }
            _ if self.state.merge.is_some() => None,
            Command::Checkout { id, .. } => self.update_to(&fixture.read_manifest_files(Some(*id))),
            Command::Merge { other, .. } => {
                let request = MergeRequest {
                    ours: self.state.id?,
                    others: &[*other],
                    keep_all_parents: false,
                };
                self.apply_merge(
                    fixture,
                    &fixture
                        .history
                        .merge(request, &*fixture.repository)
                        .unwrap()
                        .tree,
                )
            }
            Command::Revert { target } => {
                let result = fixture
                    .history
                    .revert(self.state.id?, *target, &*fixture.repository)
                    .ok()?;
                self.apply_merge(fixture, &result)
                    .filter(|_| !result.changes.is_empty() || !result.conflicts.is_empty())
            }
        }
    }

    /// Returns the committed tree, or `None` if the commit must be refused.
    fn predict_commit(&self, paths: &[Vec<u8>]) -> Option<Files> {
        let mut files = self.get_committable_files();
        let (moved_files, edited_files) = self.find_moved_files(|file_path| {
            paths.is_empty() || paths.iter().any(|path| is_within(file_path, path))
        });
        if !edited_files.is_empty() {
            return None;
        }
        files.extend(moved_files);
        if paths.is_empty() {
            return (files != self.tracked || self.state.merge.is_some()).then_some(files);
        }
        let is_selected = |file_path: &[u8]| paths.iter().any(|path| is_within(file_path, path));
        let is_known = |path| {
            files
                .keys()
                .chain(self.tracked.keys())
                .any(|known| is_within(known, path))
        };
        let mut committed = self.tracked.clone();
        committed.retain(|path, _| !is_selected(path));
        for (path, content) in files.iter().filter(|(path, _)| is_selected(path)) {
            remove_overlapping(&mut committed, path);
            committed.insert(path.clone(), content.clone());
        }
        let is_valid = self.state.merge.is_none() && paths.iter().all(|path| is_known(path));
        (is_valid && committed != self.tracked).then_some(committed)
    }
}

/// Returns the name of the outcome.
fn check_command(fixture: &mut Fixture, command: &Command, description: &str) -> &'static str {
    let model = Model::read(fixture);
    let expected_disk = model.predict_disk(fixture, command);
    let result = command.run(fixture);
    let state = fixture.get_state();
    if let Err(error) = &result {
        let is_expected = match error {
            Error::UnresolvedConflicts(conflicts) => conflicts
                .iter()
                .map(|conflict| &conflict.path)
                .eq(&model.list_unresolved_paths(fixture)),
            Error::History(HistoryError::AmbiguousRevert(_)) => expected_disk.is_none(),
            Error::Io { .. } | Error::History(_) | Error::Format(_) => false,
            _ => expected_disk.is_none(),
        };
        assert!(is_expected, "{description}: {error}");
        assert_eq!(state, model.state, "{description}");
        assert_same_files(&fixture.read_disk(), &model.disk, description);
        return "refused";
    }
    let expected_disk =
        expected_disk.unwrap_or_else(|| panic!("{description}: it must be refused"));
    assert_same_files(&fixture.read_disk(), &expected_disk, description);
    model.check_exceptions(&Model::read(fixture), command, description);
    match command {
        Command::Commit { paths } => {
            let committed = fixture.read_manifest_files(state.id);
            assert_same_files(
                &committed,
                &model.predict_commit(paths).unwrap(),
                description,
            );
            "committed"
        }
        Command::Checkout { id, .. } => {
            assert_eq!((state.id, state.merge), (Some(*id), None), "{description}");
            "checked out"
        }
        Command::Merge { .. } | Command::Revert { .. } if state.merge.is_some() => "pending",
        Command::Merge { .. } | Command::Revert { .. } => "merged",
        Command::AbortMerge | Command::Restore { .. } => "restored",
    }
}

#[test]
pub(super) fn random_commands_match_the_model() {
    check_random_commands(get_seed_count(150));
}

pub(super) fn check_random_commands(seed_count: u64) {
    let mut outcome_counts: BTreeMap<&str, usize> = BTreeMap::new();
    let later_seeds = REFUSAL_SEEDS.into_iter().filter(|&seed| seed >= seed_count);
    for seed in (0..seed_count).chain(later_seeds) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(seed % 3 != 0);
        FAULTS.with_borrow_mut(|faults| {
            faults.is_simulating = true;
            faults.tick_nanoseconds =
                [None, Some(4_000_000), Some(1_000_000_000), None][seed as usize % 4];
            faults.remaining_watch_count = (seed % 7 == 0).then_some(10);
        });
        store_random_commit(&mut random, &fixture);
        for step in 0..100 {
            match random.random_range(0..20) {
                0..7 => Edit::generate(&mut random, &fixture.read_disk()).apply(&fixture),
                7..9 => store_random_commit(&mut random, &fixture),
                9 if random.random_bool(0.3) => fixture.reopen(),
                9 => fixture.flush(),
                10..13 => {
                    let model = Model::read(&mut fixture);
                    let lines = fixture.get_status_lines();
                    assert_eq!(lines, model.get_status_lines(), "seed {seed}, step {step}");
                }
                _ => {
                    let command = Command::generate(&mut random, &mut fixture);
                    let description = format!("seed {seed}, step {step}, {command:?}");
                    *outcome_counts
                        .entry(check_command(&mut fixture, &command, &description))
                        .or_default() += 1;
                }
            }
        }
    }
    println!("{outcome_counts:?}");
    assert!(
        outcome_counts.len() == 6 && outcome_counts.values().all(|&count| count >= 50),
        "{outcome_counts:?}"
    );
}

fn add_conflicted_paths<'a>(
    paths: &[Vec<u8>],
    conflicts: impl Iterator<Item = &'a weir_history::Conflict>,
) -> Vec<Vec<u8>> {
    let mut paths = paths.to_vec();
    paths.extend(conflicts.map(|conflict| conflict.path.clone()));
    paths.sort();
    paths.dedup();
    paths
}
