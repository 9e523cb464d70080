//! Gives git the true ancestry among the commits that weir wrote, through replacement refs.
//!
//! A commit's parents are fixed when it is written, and a later update can add one of its ancestors, or a second commit
//! of its manifest. git would then merge or rebase from too old a base, and undo the changes in between.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use weir_format::Id;

use crate::plan::{is_fork_point, is_landed};
use crate::record::{Ancestry, CommitRecord};
use crate::{Result, Target};

/// Bounds the merge-base queries of an update, which grow with the square of the boundaries. Further ones get no parents.
const MAX_ANSWER_COUNT: usize = 4096;

/// Proper ancestors of each manifest that has a commit, from which all known ones are reachable.
pub(crate) struct KnownAncestry {
    ancestors: BTreeMap<Id, Vec<Id>>,
    /// Each boundary with each parent in its header.
    direct_links: HashSet<(Id, Id)>,
    /// The first of those parents.
    first_parent_ids: HashMap<Id, Id>,
    /// The manifests that are certain to be in a protected branch.
    pub landed_ids: HashSet<Id>,
    fork_point_ids: HashSet<Id>,
    /// For each boundary, the manifests whose merge bases with it are known.
    compared_ids: HashMap<Id, Vec<Id>>,
    /// Each boundary with the used manifests whose merge bases with it are unknown or have no commit. It gets no parents,
    /// so that git finds no merge base in place of one that is too old.
    uncertain_ids: HashMap<Id, Vec<Id>>,
    /// The merge bases of used manifests that have no commit, such as the fork point of two protected branches.
    pub missing_base_ids: BTreeSet<Id>,
    /// The merge bases of used manifests that have one. No ref may reach it without replacements.
    pub base_ids: HashSet<Id>,
    /// Whether a question about two manifests had no answer.
    pub lacks_history: bool,
}

impl KnownAncestry {
    /// Only the manifests that `used_ids` reach are worth a search of the history or a request to a hub.
    pub(crate) fn build(
        target: &Target<'_>,
        records: &[CommitRecord],
        used_ids: &[Id],
    ) -> Result<Self> {
        let mut known = Self {
            ancestors: records
                .iter()
                .map(|record| (record.manifest_id, Vec::new()))
                .collect(),
            direct_links: HashSet::default(),
            first_parent_ids: HashMap::default(),
            landed_ids: HashSet::default(),
            fork_point_ids: HashSet::default(),
            compared_ids: HashMap::default(),
            uncertain_ids: HashMap::default(),
            missing_base_ids: BTreeSet::new(),
            base_ids: HashSet::default(),
            lacks_history: false,
        };
        let manifest_ids = map_manifest_ids(records);
        // A manifest with a complete commit needs no query, also if a later cut has given it another commit.
        let complete_records = records
            .iter()
            .filter(|record| record.ancestry == Ancestry::Complete);
        let mut seen_ids = HashSet::from_iter(complete_records.map(|record| record.manifest_id));
        let mut boundary_ids = Vec::new();
        for record in records {
            let parents = record.iterate_known_ancestors();
            for &id in &record.compared_ids {
                known.add_compared_id(record.manifest_id, id);
            }
            for &parent in parents.filter_map(|parent| manifest_ids.get(parent)) {
                known.add_ancestor(record.manifest_id, parent);
            }
            if seen_ids.insert(record.manifest_id) {
                boundary_ids.push(record.manifest_id);
            }
        }
        let mut landing_ids = Vec::new();
        for &id in known.ancestors.keys() {
            if target.history.repository().get_graph_node(id)?.is_some() {
                let manifest = target.history.read_manifest(id)?;
                known
                    .fork_point_ids
                    .extend(is_fork_point(manifest.header()).then_some(id));
                landing_ids.extend(is_landed(manifest.header()).then_some(id));
            }
        }
        known.add_landings(target, &boundary_ids)?;
        // git can return to such a manifest through the reflog, without an update.
        let mut open_ids = Vec::from_iter(
            records
                .iter()
                .flat_map(|record| &record.uncompared_ids)
                .copied(),
        );
        open_ids.retain(|id| known.ancestors.contains_key(id));
        known.add_merge_bases(target, boundary_ids, &[used_ids, &open_ids].concat());
        known.landed_ids = known.find_reachable(&landing_ids);
        Ok(known)
    }

    fn add_ancestor(&mut self, id: Id, ancestor: Id) {
        if id != ancestor
            && self.ancestors.contains_key(&ancestor)
            && let Some(ancestors) = self.ancestors.get_mut(&id)
            && !ancestors.contains(&ancestor)
        {
            ancestors.push(ancestor);
        }
    }

    fn add_uncertain_id(&mut self, boundary_id: Id, id: Id) {
        self.uncertain_ids.entry(boundary_id).or_default().push(id);
    }

    fn add_compared_id(&mut self, boundary_id: Id, id: Id) {
        let ids = self.compared_ids.entry(boundary_id).or_default();
        if self.ancestors.contains_key(&id) && !ids.contains(&id) {
            ids.push(id);
        }
    }

    /// Adds the parents in the headers, and links each landing to the previous one of its branch if the history confirms
    /// that. This takes one query for a new landing, where [`Self::add_merge_bases`] would take one for each earlier one.
    ///
    /// Terms and times prove nothing: a new protection, a rebuild or a change of leader can leave a landing behind. They
    /// only choose the pair to ask about.
    fn add_landings(&mut self, target: &Target<'_>, boundary_ids: &[Id]) -> Result<()> {
        let (mut landings, mut parents) = (Vec::new(), Vec::new());
        for &id in boundary_ids {
            // A reclone may have dropped it.
            if target.history.repository().get_graph_node(id)?.is_some() {
                let manifest = target.history.read_manifest(id)?;
                let header = manifest.header();
                parents.extend(header.parents.iter().map(|&parent| (id, parent)));
                if header.get_landing_term().is_some() {
                    landings.push((header.clone(), id));
                }
            }
        }
        for (id, parent) in parents {
            self.add_ancestor(id, parent);
            self.direct_links.insert((id, parent));
            self.first_parent_ids.entry(id).or_insert(parent);
        }
        landings.sort_by_key(|(header, id)| (header.time_microseconds, *id));
        for (index, (later, later_id)) in landings.iter().enumerate() {
            let earlier_landings = landings[..index].iter().rev();
            for (_, earlier_id) in
                earlier_landings.filter(|(earlier, _)| earlier.branch == later.branch)
            {
                if self.find_reachable(&[*later_id]).contains(earlier_id)
                    || self.find_reachable(&[*earlier_id]).contains(later_id)
                {
                    break;
                }
                match (target.find_merge_bases)([*earlier_id, *later_id]) {
                    Some(bases) if bases == [*earlier_id] => {
                        self.add_ancestor(*later_id, *earlier_id)
                    }
                    Some(_) => {}
                    None => {
                        self.lacks_history = true;
                        continue;
                    }
                }
                break;
            }
        }
        Ok(())
    }

    /// Asks for the merge bases of each boundary and the used manifests that are not known to be before or after it.
    fn add_merge_bases(&mut self, target: &Target<'_>, mut boundary_ids: Vec<Id>, used_ids: &[Id]) {
        let used_ids = self.find_reachable(used_ids);
        let mut candidate_ids = used_ids.clone();
        candidate_ids.extend(&boundary_ids);
        boundary_ids.sort_by_cached_key(|&id| std::cmp::Reverse(self.find_reachable(&[id]).len()));
        // Each manifest with a boundary whose merge bases with it are known, and those bases.
        let mut answers: Vec<([Id; 2], Vec<Id>)> = Vec::new();
        let mut used_pairs = Vec::new();
        for boundary_id in boundary_ids {
            let ancestors = self.find_reachable(&[boundary_id]);
            let descendants = self.find_descendants(boundary_id);
            let unrelated_ids = candidate_ids.iter().copied();
            let unrelated_ids =
                unrelated_ids.filter(|id| !ancestors.contains(id) && !descendants.contains(id));
            let mut head_ids = Vec::from_iter(unrelated_ids);
            head_ids.sort();
            let mut queue = VecDeque::from(self.remove_ancestors(head_ids));
            while let Some(head_id) = queue.pop_front() {
                let is_used = used_ids.contains(&head_id) && used_ids.contains(&boundary_id);
                if answers.len() >= MAX_ANSWER_COUNT {
                    self.add_uncertain_id(boundary_id, head_id);
                    break;
                }
                if is_used {
                    used_pairs.push([head_id, boundary_id]);
                }
                // What the head shares with this boundary, it also shares with any later one.
                let is_answered = answers.iter().any(|([head, later], bases)| {
                    *head == head_id
                        && descendants.contains(later)
                        && bases.iter().all(|base| ancestors.contains(base))
                });
                if is_answered {
                    continue;
                }
                let Some(bases) = (target.find_merge_bases)([head_id, boundary_id]) else {
                    if used_ids.contains(&head_id) {
                        self.lacks_history = true;
                        let excluded_ids = self.find_excluded_ids(&descendants);
                        let mut open_ids = Vec::from_iter(self.find_reachable(&[head_id]));
                        // No other leaf can have built on an unpushed manifest, and no hub can answer for it.
                        open_ids.retain(|id| {
                            !ancestors.contains(id)
                                && !excluded_ids.contains(id)
                                && !(target.is_unpushed)(*id, boundary_id)
                        });
                        open_ids.sort();
                        if open_ids.contains(&head_id) {
                            self.add_uncertain_id(boundary_id, head_id);
                        } else {
                            queue.extend(self.remove_ancestors(open_ids));
                        }
                    }
                    continue;
                };
                for &base in &bases {
                    self.add_ancestor(boundary_id, base);
                }
                let mut missing_ids = bases.clone();
                missing_ids.retain(|id| !self.ancestors.contains_key(id));
                if missing_ids.is_empty() {
                    self.add_compared_id(boundary_id, head_id);
                } else if is_used {
                    self.add_uncertain_id(boundary_id, head_id);
                    self.missing_base_ids.extend(missing_ids);
                    self.lacks_history = true;
                }
                answers.push(([head_id, boundary_id], bases));
            }
        }
        for ids in used_pairs {
            let [left, right] = ids.map(|id| self.find_reachable(&[id]));
            let common_ids = left.intersection(&right).copied().collect();
            self.base_ids.extend(self.remove_ancestors(common_ids));
        }
    }

    /// Returns the manifests that, by an earlier answer, are not ancestors of one of `boundary_ids`.
    fn find_excluded_ids(&self, boundary_ids: &HashSet<Id>) -> HashSet<Id> {
        let mut excluded_ids = HashSet::default();
        for &id in boundary_ids {
            if let Some(compared_ids) = self.compared_ids.get(&id) {
                let ancestors = self.find_reachable(&[id]);
                excluded_ids.extend(self.find_reachable(compared_ids).difference(&ancestors));
            }
        }
        excluded_ids
    }

    pub(crate) fn get_ancestors(&self, id: Id) -> &[Id] {
        self.ancestors.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Returns `ids` and their ancestors.
    fn find_reachable(&self, ids: &[Id]) -> HashSet<Id> {
        walk_graph(ids, |id| self.get_ancestors(id))
    }

    /// Returns `id` and its descendants.
    pub(crate) fn find_descendants(&self, id: Id) -> HashSet<Id> {
        let mut children: HashMap<Id, Vec<Id>> = HashMap::default();
        for (&child, ancestors) in &self.ancestors {
            for &ancestor in ancestors {
                children.entry(ancestor).or_default().push(child);
            }
        }
        walk_graph(&[id], |id| children.get(&id).map_or(&[], Vec::as_slice))
    }

    fn remove_ancestors(&self, mut ids: Vec<Id>) -> Vec<Id> {
        let parents = ids.iter().flat_map(|&id| self.get_ancestors(id));
        let ancestors = self.find_reachable(&Vec::from_iter(parents.copied()));
        ids.retain(|id| !ancestors.contains(id));
        ids
    }

    /// Sets the [`CommitRecord::linked_parents`] of `records`.
    ///
    /// One commit stands for each manifest: that of `current_ids`, or else the newest. The others become its children.
    pub(crate) fn link_commits(
        &self,
        records: &mut [CommitRecord],
        current_ids: &HashMap<Id, ObjectId>,
    ) {
        let mut main_ids = HashMap::from_iter(
            records
                .iter()
                .map(|record| (record.manifest_id, record.git_id)),
        );
        let current_records = records
            .iter()
            .filter(|record| current_ids.get(&record.manifest_id) == Some(&record.git_id));
        main_ids.extend(current_records.map(|record| (record.manifest_id, record.git_id)));
        let get_git_id = |id: &Id| main_ids.get(id).copied();
        let manifest_ids = map_manifest_ids(records);
        for record in &mut *records {
            let id = record.manifest_id;
            let compared_ids = self.compared_ids.get(&id).cloned().unwrap_or_default();
            record.compared_ids = self.remove_ancestors(compared_ids);
            let mut parents = match record.ancestry {
                _ if main_ids[&id] != record.git_id => vec![main_ids[&id]],
                Ancestry::Complete => record.parents.clone(),
                Ancestry::Abridged { .. } | Ancestry::Shallow => {
                    // Pruning may have removed the commits of the nearest ancestors.
                    let mut ancestor_ids = self.get_ancestors(id).to_vec();
                    let other_ids = self.find_reachable(&ancestor_ids);
                    let mut other_ids = Vec::from_iter(
                        other_ids
                            .into_iter()
                            .filter(|other| !ancestor_ids.contains(other)),
                    );
                    other_ids.sort();
                    ancestor_ids.extend(other_ids);
                    ancestor_ids.retain(|id| get_git_id(id).is_some());
                    // The mainline stays the first parent, even if the landed task descends from it. Otherwise the
                    // landing's diff would be everyone else's work.
                    let mut mainline_ids = ancestor_ids.clone();
                    mainline_ids.retain(|id| self.fork_point_ids.contains(id));
                    let mut nearest_ids = self.remove_ancestors(mainline_ids);
                    let other_ids = self.remove_ancestors(ancestor_ids.clone()).into_iter();
                    nearest_ids.extend(other_ids.filter(|id| !self.fork_point_ids.contains(id)));
                    let first_id = self
                        .first_parent_ids
                        .get(&id)
                        .filter(|id| nearest_ids.contains(id));
                    nearest_ids.sort_by_key(|id| Some(id) != first_id);
                    let real_ids = Vec::from_iter(
                        record
                            .parents
                            .iter()
                            .filter_map(|parent| manifest_ids.get(parent)),
                    );
                    if !real_ids.contains(&&id)
                        && first_id.is_none_or(|id| real_ids.first() == Some(&id))
                        && nearest_ids.iter().all(|id| real_ids.contains(&id))
                    {
                        record.parents.clone()
                    } else {
                        nearest_ids.iter().filter_map(get_git_id).collect()
                    }
                }
            };
            record.uncompared_ids = self.uncertain_ids.get(&id).cloned().unwrap_or_default();
            let is_uncertain = !record.uncompared_ids.is_empty()
                && main_ids[&id] == record.git_id
                && record.ancestry != Ancestry::Complete;
            record.hidden_parents = is_uncertain.then(|| std::mem::take(&mut parents));
            record.direct_parents.clone_from(&parents);
            record.direct_parents.retain(|parent| {
                manifest_ids.get(parent).is_some_and(|&parent| {
                    self.direct_links.contains(&(id, parent))
                        && self.fork_point_ids.contains(&parent)
                })
            });
            record.linked_parents = (parents != record.parents).then_some(parents);
        }
        let is_root = |record: &&mut CommitRecord| record.get_visible_parents().is_empty();
        let roots = Vec::from_iter(records.iter_mut().filter(is_root));
        if roots.len() > 1 {
            for root in roots {
                root.was_unlinked = true;
            }
        }
    }
}

/// Whether the links among `records` lead from the manifest `later_id` to the manifest `id`.
pub(crate) fn is_recorded_ancestor(records: &[CommitRecord], id: Id, later_id: Id) -> bool {
    let manifest_ids = map_manifest_ids(records);
    let mut ancestors: HashMap<Id, Vec<Id>> = HashMap::default();
    for record in records {
        let ids = record
            .iterate_known_ancestors()
            .filter_map(|git_id| manifest_ids.get(git_id));
        ancestors.entry(record.manifest_id).or_default().extend(ids);
    }
    walk_graph(&[later_id], |id| {
        ancestors.get(&id).map_or(&[], Vec::as_slice)
    })
    .contains(&id)
}

fn map_manifest_ids(records: &[CommitRecord]) -> HashMap<ObjectId, Id> {
    (records
        .iter()
        .map(|record| (record.git_id, record.manifest_id)))
    .collect()
}

fn walk_graph<'a>(start_ids: &[Id], get_edges: impl Fn(Id) -> &'a [Id]) -> HashSet<Id> {
    let (mut stack, mut seen_ids) = (start_ids.to_vec(), HashSet::default());
    while let Some(id) = stack.pop() {
        if seen_ids.insert(id) {
            stack.extend(get_edges(id));
        }
    }
    seen_ids
}
