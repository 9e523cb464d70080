//! Rename detection for merges.
//!
//! A rename matters only if the other side changed or deleted its source. Without such a source, no content is read.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::rc::Rc;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use weir_format::limits::MAX_RENAME_PAIR_COUNT;
use weir_format::path::split_path;
use weir_format::{FileState, Id, Kind, Mode, Reference};

use super::ConflictKind;
use super::virtual_tree::{Merger, NodeIndex};
use crate::Result;

/// Two files are a rename if they share this much of the larger one, as in git.
const MIN_SIMILARITY_PER_MILLION: u64 = 500_000;
/// Longer lines are compared in pieces of this size, so that an edit costs only part of one.
const MAX_SPAN_BYTES: usize = 64;

type Path = Rc<[u8]>;

/// How a rename changes the merge of one path.
#[derive(Clone)]
pub(super) enum RenameEffect {
    /// The other side's change to this path goes to the rename's target.
    Source,
    /// This path merges with what the base, and a side that lacks the path, hold at `source`.
    Target { source: Path },
    /// This path is a target whose source the other side deleted or renamed elsewhere.
    Conflict(ConflictKind),
}

impl Merger<'_> {
    pub(super) fn detect_renames(
        &mut self,
        base: NodeIndex,
        [left, right]: [NodeIndex; 2],
    ) -> Result<HashMap<Path, RenameEffect>> {
        let renames = [
            self.find_side_renames(base, left, right)?,
            self.find_side_renames(base, right, left)?,
        ];
        let mut effects = HashMap::default();
        for (side_renames, other_renames, other) in [
            (&renames[0], &renames[1], right),
            (&renames[1], &renames[0], left),
        ] {
            for (source, target) in side_renames {
                let effect = match other_renames.get(source) {
                    Some(other_target) if other_target == target => RenameEffect::Target {
                        source: source.clone(),
                    },
                    Some(_) => RenameEffect::Conflict(ConflictKind::RenameRename),
                    // The other side has its own file at the target. Both paths then merge without the rename.
                    None if self.contains_path(other, target)? => continue,
                    None if let Some(file) = self.resolve_path(other, source)?.file => {
                        let is_symlink = |file: FileState| file.mode == Mode::Symlink;
                        // A file of another type is a replacement, not an edit that could follow the rename.
                        if self.resolve_path(base, source)?.file.map(is_symlink)
                            != Some(is_symlink(file))
                        {
                            continue;
                        }
                        effects.insert(source.clone(), RenameEffect::Source);
                        RenameEffect::Target {
                            source: source.clone(),
                        }
                    }
                    None => RenameEffect::Conflict(ConflictKind::RenameDelete),
                };
                effects.insert(target.clone(), effect);
            }
        }
        Ok(effects)
    }

    /// Returns the target of each file that `side` renamed and `other` changed.
    fn find_side_renames(
        &mut self,
        base: NodeIndex,
        side: NodeIndex,
        other: NodeIndex,
    ) -> Result<BTreeMap<Path, Path>> {
        let paths = self.list_differing_paths([base, side]);
        let (mut sources, mut changed_sources) = (BTreeMap::new(), BTreeSet::new());
        for path in &paths {
            if !self.contains_path(side, path)? && self.contains_path(base, path)? {
                let value = self.resolve_path(base, path)?;
                sources.extend(value.file.map(|file| (path.clone(), file)));
                if self.resolve_path(other, path)? != value {
                    changed_sources.insert(path.clone());
                }
            }
        }
        if changed_sources.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut targets = BTreeMap::new();
        for path in &paths {
            if !self.contains_path(base, path)? {
                targets.extend(
                    self.resolve_path(side, path)?
                        .file
                        .map(|file| (path.clone(), file)),
                );
            }
        }
        // Unchanged sources take part in the exact matches, so that a changed one cannot take their targets.
        let mut pairing = Pairing {
            sources,
            targets,
            renames: BTreeMap::new(),
        };
        pairing.match_equal_files(true);
        pairing.match_equal_files(false);
        let is_comparable =
            |file: &FileState| file.mode != Mode::Symlink && file.content.kind == Kind::Blob;
        pairing
            .sources
            .retain(|path, file| changed_sources.contains(path) && is_comparable(file));
        pairing.targets.retain(|_, file| is_comparable(file));
        pairing.match_similar_files(|content| {
            Ok(Signature::new(
                &self.contents.read_content(content)?.unwrap_or_default(),
            ))
        })?;
        pairing
            .renames
            .retain(|source, _| changed_sources.contains(source));
        Ok(pairing.renames)
    }
}

/// The deleted and the added files that are not yet paired, and the pairs.
struct Pairing {
    sources: BTreeMap<Path, FileState>,
    targets: BTreeMap<Path, FileState>,
    renames: BTreeMap<Path, Path>,
}

impl Pairing {
    fn add_rename(&mut self, source: &Path, target: &Path) {
        if self.sources.contains_key(source) && self.targets.remove(target).is_some() {
            self.sources.remove(source);
            self.renames.insert(source.clone(), target.clone());
        }
    }

    fn match_equal_files(&mut self, needs_equal_name: bool) {
        let empty_content = Reference::blob(Id::compute(Kind::Blob, b""));
        let get_key = |path: &[u8], file: &FileState| {
            (
                file.content,
                file.mode == Mode::Symlink,
                needs_equal_name.then(|| get_file_name(path).to_vec()),
            )
        };
        let mut targets_by_key: HashMap<_, Vec<Path>> = HashMap::default();
        for (path, file) in self
            .targets
            .iter()
            .rev()
            .filter(|(_, file)| file.content != empty_content)
        {
            targets_by_key
                .entry(get_key(path, file))
                .or_default()
                .push(path.clone());
        }
        for (source, file) in self.sources.clone() {
            if let Some(target) = targets_by_key
                .get_mut(&get_key(&source, &file))
                .and_then(Vec::pop)
            {
                self.add_rename(&source, &target);
            }
        }
    }

    fn match_similar_files(
        &mut self,
        read_signature: impl Fn(Reference) -> Result<Signature>,
    ) -> Result<()> {
        let compares_all_pairs = self.sources.len() * self.targets.len() <= MAX_RENAME_PAIR_COUNT;
        let get_group = |path: &[u8]| (!compares_all_pairs).then(|| get_file_name(path).to_vec());
        let mut source_groups: HashMap<_, Vec<(Path, Signature)>> = HashMap::default();
        for (source, file) in &self.sources {
            let group = source_groups.entry(get_group(source)).or_default();
            if (group.len() + 1) * self.targets.len() <= MAX_RENAME_PAIR_COUNT || group.is_empty() {
                group.push((source.clone(), read_signature(file.content)?));
            }
        }
        let mut pairs = Vec::new();
        for (target, file) in &self.targets {
            let Some(group) = source_groups.get(&get_group(target)) else {
                continue;
            };
            let target_signature = read_signature(file.content)?;
            for (source, signature) in group {
                let similarity = signature.compute_similarity(&target_signature);
                if similarity >= MIN_SIMILARITY_PER_MILLION {
                    let has_other_name = get_file_name(source) != get_file_name(target);
                    pairs.push((
                        Reverse(similarity),
                        has_other_name,
                        source.clone(),
                        target.clone(),
                    ));
                }
            }
        }
        pairs.sort_unstable();
        pairs
            .iter()
            .for_each(|(_, _, source, target)| self.add_rename(source, target));
        Ok(())
    }
}

fn get_file_name(path: &[u8]) -> &[u8] {
    split_path(path).1
}

/// A file as a multiset of lines.
struct Signature {
    length: usize,
    /// Each line's hash and length, sorted. A hash is only compared for equality, so its function can change.
    spans: Vec<(u64, usize)>,
}

impl Signature {
    fn new(content: &[u8]) -> Self {
        let lines = content.split_inclusive(|&byte| byte == b'\n');
        let hash_span = |span: &[u8]| (FixedState::default().hash_one(span), span.len());
        let mut spans: Vec<_> = lines
            .flat_map(|line| line.chunks(MAX_SPAN_BYTES))
            .map(hash_span)
            .collect();
        spans.sort_unstable();
        Self {
            length: content.len(),
            spans,
        }
    }

    /// Returns the shared bytes per million bytes of the larger file, or 0 if the sizes alone rule out a rename.
    fn compute_similarity(&self, other: &Self) -> u64 {
        let to_similarity =
            |length: usize| length as u64 * 1_000_000 / self.length.max(other.length).max(1) as u64;
        if to_similarity(self.length.min(other.length)) < MIN_SIMILARITY_PER_MILLION {
            return 0;
        }
        let (mut index, mut other_index, mut shared_length) = (0, 0, 0);
        while let (Some(span), Some(other_span)) =
            (self.spans.get(index), other.spans.get(other_index))
        {
            let order = span.cmp(other_span);
            shared_length += if order == Ordering::Equal { span.1 } else { 0 };
            index += usize::from(order.is_le());
            other_index += usize::from(order.is_ge());
        }
        to_similarity(shared_length)
    }
}
