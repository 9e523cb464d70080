//! Pairs the files that a diff deletes with those that it adds. A pair must be clearly the best for both its files.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use weir_format::limits::MAX_RENAME_PAIR_COUNT;
use weir_format::path::split_path;
use weir_format::{FileState, Id, Kind, Mode, Reference};

use super::similarity::{EQUAL_SIMILARITY, MIN_SIMILARITY, Score, Signature};
use crate::Result;
use crate::merge::content::ContentMerger;
use crate::merge::tree::{Path, TreeDiff};

/// Each round pairs the files whose better candidates were paired in the round before.
const MAX_ROUND_COUNT: usize = 16;
/// How many of a file's candidates, by content and by path, have their own other candidates examined.
const EXAMINED_CANDIDATE_COUNT: usize = 4;
/// The search goes from a source to its targets, their other sources, and the other targets of those.
const MAX_EXAMINED_DISTANCE: usize = 3;

/// Returns the targets of the renames in `diff`, by source. It has at least those whose source `is_relevant`.
pub(in crate::merge) fn find_renames(
    diff: &TreeDiff,
    is_relevant: impl Fn(&[u8]) -> bool,
    contents: &mut ContentMerger<'_>,
) -> Result<BTreeMap<Path, Path>> {
    let empty_content = Reference::blob(Id::compute(Kind::Blob, b""));
    let mut pairing = Pairing::default();
    for (path, [old, new]) in diff {
        if let (Some(file), None) | (None, Some(file)) = (old.file, new.file)
            && file.content != empty_content
        {
            let is_source = old.file.is_some();
            pairing.files.push(UnpairedFile {
                path,
                path_signature: Signature::from_path(path),
                file,
                is_source,
                is_relevant: is_source && is_relevant(path),
            });
        }
    }
    // Moves without a change are the bulk of a large diff, and need no content.
    pairing.pair_groups(
        |file| (file.file.content, split_path(file.path).1),
        contents,
    )?;
    if !pairing.pair_groups(|_| (), contents)? {
        pairing.pair_groups(|file| file.file.content, contents)?;
        pairing.pair_groups(|file| split_path(file.path).1, contents)?;
        pairing.pair_groups(|_| (), contents)?;
    }
    Ok(pairing.renames)
}

/// A deleted file, which is a source, or an added one.
struct UnpairedFile<'a> {
    path: &'a [u8],
    path_signature: Signature,
    file: FileState,
    is_source: bool,
    is_relevant: bool,
}

/// A possible rename.
struct Candidate {
    /// The indexes of the source and the target in [`Pairing::files`].
    file_indexes: [usize; 2],
    score: Score,
}

#[derive(Default)]
struct Pairing<'a> {
    files: Vec<UnpairedFile<'a>>,
    renames: BTreeMap<Path, Path>,
}

impl<'a> Pairing<'a> {
    /// Pairs files that have equal keys. Returns false if it skipped a group to stay within the limit on comparisons.
    fn pair_groups<Key: Ord>(
        &mut self,
        get_key: impl Fn(&UnpairedFile<'a>) -> Key,
        contents: &mut ContentMerger<'_>,
    ) -> Result<bool> {
        let mut groups: BTreeMap<Key, [Vec<usize>; 2]> = BTreeMap::new();
        for (index, file) in self.files.iter().enumerate() {
            groups.entry(get_key(file)).or_default()[usize::from(!file.is_source)].push(index);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_key(|[sources, targets]| sources.len() * targets.len());
        let mut remaining_comparison_count = MAX_RENAME_PAIR_COUNT + self.files.len();
        let mut is_complete = true;
        let mut paired_paths = HashSet::default();
        for group in groups {
            let Some(candidates) =
                self.list_candidates(&group, &mut remaining_comparison_count, contents)?
            else {
                is_complete = false;
                break;
            };
            for file_indexes in select_pairs(candidates) {
                let [source, target] = file_indexes.map(|index| self.files[index].path);
                paired_paths.extend([source, target]);
                self.renames.insert(source.to_vec(), target.to_vec());
            }
        }
        self.files.retain(|file| !paired_paths.contains(file.path));
        Ok(is_complete)
    }

    /// Lists the candidates of each relevant source, then those of its likeliest targets, which may belong to other
    /// sources, and so on. Returns `None` if that takes more than `remaining_comparison_count` comparisons.
    fn list_candidates(
        &self,
        [sources, targets]: &[Vec<usize>; 2],
        remaining_comparison_count: &mut usize,
        contents: &mut ContentMerger<'_>,
    ) -> Result<Option<Candidates>> {
        let mut candidates = Candidates::default();
        // Each file to examine, after its distance from a relevant source.
        let mut queue: BTreeSet<(usize, usize)> = sources
            .iter()
            .copied()
            .filter(|&index| self.files[index].is_relevant)
            .map(|index| (0, index))
            .collect();
        while let Some((distance, index)) = queue.pop_first() {
            if distance > MAX_EXAMINED_DISTANCE || !candidates.examined_indexes.insert(index) {
                continue;
            }
            let file = &self.files[index];
            let mut scores = Vec::new();
            for &other_index in if file.is_source { targets } else { sources } {
                if candidates.examined_indexes.contains(&other_index) {
                    continue;
                }
                if *remaining_comparison_count == 0 {
                    return Ok(None);
                }
                *remaining_comparison_count -= 1;
                if let Some(score) = compute_score(file, &self.files[other_index], contents)? {
                    let file_indexes = if file.is_source {
                        [index, other_index]
                    } else {
                        [other_index, index]
                    };
                    candidates.pairs.push(Candidate {
                        file_indexes,
                        score,
                    });
                    scores.push((other_index, score));
                }
            }
            scores.sort_by_key(|(_, score)| {
                (
                    score.has_same_name,
                    score.path_similarity,
                    score.content_similarity,
                )
            });
            queue.extend(
                scores
                    .iter()
                    .rev()
                    .take(EXAMINED_CANDIDATE_COUNT)
                    .map(|&(index, _)| (distance + 1, index)),
            );
            scores.sort_by_key(|(_, score)| score.content_similarity);
            queue.extend(
                scores
                    .iter()
                    .rev()
                    .take(EXAMINED_CANDIDATE_COUNT)
                    .map(|&(index, _)| (distance + 1, index)),
            );
        }
        Ok(Some(candidates))
    }
}

#[derive(Default)]
struct Candidates {
    pairs: Vec<Candidate>,
    /// The files of which every candidate is in `pairs`.
    examined_indexes: HashSet<usize>,
}

/// Returns `None` if the files cannot be a rename.
fn compute_score(
    left: &UnpairedFile<'_>,
    right: &UnpairedFile<'_>,
    contents: &mut ContentMerger<'_>,
) -> Result<Option<Score>> {
    let files = [left.file, right.file];
    let are_symlinks = files.map(|file| file.mode == Mode::Symlink);
    let mut content_similarity = 0;
    if files[0].content == files[1].content && are_symlinks[0] == are_symlinks[1] {
        content_similarity = EQUAL_SIMILARITY;
    } else if are_symlinks == [false; 2] && files.iter().all(|file| file.content.kind == Kind::Blob)
    {
        let signature = contents.load_signature(files[0].content)?;
        let other_signature = contents.load_signature(files[1].content)?;
        if signature.has_similar_length(&other_signature) {
            content_similarity = signature.compute_similarity(&other_signature);
        }
    }
    if content_similarity < MIN_SIMILARITY {
        return Ok(None);
    }
    Ok(Some(Score {
        content_similarity,
        has_same_name: split_path(left.path).1 == split_path(right.path).1,
        path_similarity: left
            .path_signature
            .compute_similarity(&right.path_signature),
    }))
}

/// Returns the file indexes of each candidate that is better than all others that remain for its two files.
fn select_pairs(
    Candidates {
        mut pairs,
        examined_indexes,
    }: Candidates,
) -> Vec<[usize; 2]> {
    let mut selected_pairs = Vec::new();
    for _ in 0..MAX_ROUND_COUNT {
        let mut best_pairs: HashMap<usize, &Candidate> = HashMap::default();
        for pair in &pairs {
            for index in pair.file_indexes {
                let best = best_pairs.entry(index).or_insert(pair);
                if pair.score.is_better_than(best.score) {
                    *best = pair;
                }
            }
        }
        // The order is partial, so the last winner need not be better than every other candidate.
        for pair in &pairs {
            for index in pair.file_indexes {
                if let Some(best) = best_pairs.get(&index)
                    && best.file_indexes != pair.file_indexes
                    && !best.score.is_better_than(pair.score)
                {
                    best_pairs.remove(&index);
                }
            }
        }
        let mut paired_indexes = HashSet::default();
        for pair in &pairs {
            let is_best = |index| {
                examined_indexes.contains(index)
                    && best_pairs
                        .get(index)
                        .is_some_and(|best| best.file_indexes == pair.file_indexes)
            };
            if pair.file_indexes.iter().all(is_best) {
                selected_pairs.push(pair.file_indexes);
                paired_indexes.extend(pair.file_indexes);
            }
        }
        if paired_indexes.is_empty() {
            break;
        }
        pairs.retain(|pair| {
            !pair
                .file_indexes
                .iter()
                .any(|index| paired_indexes.contains(index))
        });
    }
    selected_pairs
}
