//! Exact reports of what a deferred artifact lacks (P4).

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use weir_format::{Id, Kind, Reference};

use super::Lookup;

/// An absent artifact that a deferred artifact needs, directly or through other deferred ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Missing {
    pub reference: Reference,
    /// One path of the file that it is, or is a chunk of. A parent or a baseline has none.
    pub path: Option<Vec<u8>>,
    /// One manifest or chunk list that names it directly.
    pub referenced_by: Reference,
}

/// One page of a missing set, sorted by reference.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MissingPage {
    pub missing: Vec<Missing>,
    /// Whether more follow the last reference of this page.
    pub has_more: bool,
}

/// The direct references of a deferred artifact that are not closed.
struct Expansion {
    absent: Vec<Missing>,
    /// Each deferred reference, with its path if it is a chunk list.
    deferred: Vec<(Reference, Option<Vec<u8>>)>,
}

/// Computes the missing sets of one query, without the gate's lock.
///
/// The first `limit` items of a union depend only on the first `limit` items of its parts, so each
/// deferred artifact is loaded once per resolver however many listed manifests descend from it.
pub struct MissingResolver<'a, L> {
    lookup: &'a L,
    after: Option<Reference>,
    limit: usize,
    /// The first `limit + 1` missing artifacts of each visited artifact.
    results: HashMap<Reference, Rc<[Missing]>>,
}

impl<'a, L: Lookup> MissingResolver<'a, L> {
    /// Prepares to report up to `limit` missing artifacts that sort after the reference `after`.
    pub fn new(lookup: &'a L, after: Option<Reference>, limit: usize) -> Self {
        Self { lookup, after, limit, results: HashMap::new() }
    }

    /// Returns the absent artifacts that `root` needs, through deferred parents, baselines and
    /// chunk lists at any depth. An artifact whose references cannot be read is itself missing.
    pub fn resolve(&mut self, root: Reference) -> MissingPage {
        let mut stack = vec![(root, None)];
        while let Some((reference, expansion)) = stack.pop() {
            if let Some(expansion) = expansion {
                let result = self.combine(expansion);
                self.results.insert(reference, result);
            } else if !self.results.contains_key(&reference) {
                let expansion = self.expand(reference);
                let children: Vec<_> = expansion.deferred.iter().map(|&(child, _)| (child, None)).collect();
                stack.push((reference, Some(expansion)));
                stack.extend(children);
            }
        }
        let result = &self.results[&root];
        MissingPage {
            missing: result.iter().take(self.limit).cloned().collect(),
            has_more: result.len() > self.limit,
        }
    }

    fn expand(&self, owner: Reference) -> Expansion {
        let (mut absent, mut deferred) = (Vec::new(), Vec::new());
        match self.lookup.load_references(owner) {
            None => absent.push(owner),
            Some(references) => {
                for reference in references.iterate_needed(owner.id, self.lookup) {
                    if !self.lookup.is_durable(reference) {
                        absent.push(reference);
                    } else if reference.kind != Kind::Blob && !self.lookup.is_closed(reference) {
                        deferred.push(reference);
                    }
                }
            }
        }
        absent.retain(|&reference| Some(reference) > self.after);
        for references in [&mut absent, &mut deferred] {
            references.sort_unstable();
            references.dedup();
        }
        absent.truncate(self.limit.saturating_add(1));
        let mut paths = match owner.kind {
            Kind::Manifest => self.find_paths(owner.id, absent.iter().chain(&deferred)),
            _ => BTreeMap::new(),
        };
        let mut take_path = |reference| paths.remove(&reference).flatten();
        let make_missing =
            |reference| Missing { reference, path: take_path(reference), referenced_by: owner };
        Expansion {
            absent: absent.into_iter().map(make_missing).collect(),
            deferred: deferred.into_iter().map(|reference| (reference, take_path(reference))).collect(),
        }
    }

    /// Returns the first path of each of `references` in the manifest `id`.
    fn find_paths<'b>(
        &self,
        id: Id,
        references: impl Iterator<Item = &'b Reference>,
    ) -> BTreeMap<Reference, Option<Vec<u8>>> {
        let files = references.filter(|reference| reference.kind != Kind::Manifest);
        let mut paths: BTreeMap<_, Option<Vec<u8>>> = files.map(|&reference| (reference, None)).collect();
        if !paths.is_empty()
            && let Some(manifest) = self.lookup.load_manifest(id)
        {
            for entry in manifest.entries() {
                if let Some(path) = entry.file.and_then(|file| paths.get_mut(&file.content)) {
                    path.get_or_insert_with(|| entry.path.to_vec());
                }
            }
        }
        paths
    }

    fn combine(&self, Expansion { absent, deferred }: Expansion) -> Rc<[Missing]> {
        let kept_count = self.limit.saturating_add(1);
        let mut result: Rc<[Missing]> = absent.into();
        for (child, path) in deferred {
            let mut other = self.results[&child].clone();
            if path.is_some() {
                other = other.iter().map(|chunk| Missing { path: path.clone(), ..chunk.clone() }).collect();
            }
            result = merge_sorted(result, other, kept_count);
        }
        result
    }
}

/// Returns the first `kept_count` items of the union. Shares an input that already is the answer,
/// so that a long chain above one missing set does not copy it for every link.
fn merge_sorted(left: Rc<[Missing]>, right: Rc<[Missing]>, kept_count: usize) -> Rc<[Missing]> {
    if left.is_empty() || Rc::ptr_eq(&left, &right) {
        return right;
    }
    let mut union: Vec<&Missing> = left.iter().chain(right.iter()).collect();
    union.sort_by_key(|missing| missing.reference);
    union.dedup_by_key(|missing| missing.reference);
    union.truncate(kept_count);
    let is_union = |input: &&Rc<[Missing]>| {
        input.iter().map(|missing| missing.reference).eq(union.iter().map(|missing| missing.reference))
    };
    [&left, &right]
        .into_iter()
        .find(is_union)
        .cloned()
        .unwrap_or_else(|| union.into_iter().cloned().collect())
}
