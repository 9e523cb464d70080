//! Chooses the tags that git sees, so that `git describe` names the right one or none (journal/design/nearest-tag.md).

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::find_git_manifest;
use crate::plan::Plan;
use crate::{Result, Target};

pub(crate) const TAG_PREFIX: &str = "refs/tags/";

/// The nearest tag before each boundary of the last update. It stays valid until a tag is added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NearestTags {
    tag_page: Option<Id>,
    /// Each boundary, with the result of [`Target::find_nearest_tag`].
    answers: Vec<(Id, Vec<Id>)>,
}

/// The search for the tags of one update.
pub(super) struct TagSearch<'a> {
    target: &'a Target<'a>,
    previous: NearestTags,
    pub current: NearestTags,
    /// The boundaries whose nearest tag is unknown, or could not be fetched.
    pub unknown_ids: Vec<Id>,
}

impl<'a> TagSearch<'a> {
    pub(super) fn new(target: &'a Target<'a>, mut previous: NearestTags) -> Self {
        let tag_page = target.ref_version.tag_page;
        if previous.tag_page != tag_page {
            previous.answers.clear();
        }
        Self {
            target,
            previous,
            current: NearestTags {
                tag_page,
                answers: Vec::new(),
            },
            unknown_ids: Vec::new(),
        }
    }

    /// Returns the nearest tagged ancestor of the boundary `id`, after making it visible.
    pub(super) fn fetch_tagged_ancestor(&mut self, id: Id) -> Result<Option<Id>> {
        let target = self.target;
        if target.tags.iter().all(|tag| tag.target == id) {
            return Ok(None);
        }
        let answer = (self.previous.answers.iter())
            .find_map(|(boundary_id, ids)| (*boundary_id == id).then(|| ids.clone()))
            .or_else(|| (target.find_nearest_tag)(id));
        (self.current.answers).extend(answer.clone().map(|ids| (id, ids)));
        let Some(ids) = answer.filter(|ids| ids.iter().all(|&id| (target.fetch_manifest)(id)))
        else {
            self.unknown_ids.push(id);
            return Ok(None);
        };
        let tagged_id = ids.first().map(|&id| find_git_manifest(target.history, id));
        Ok(tagged_id.transpose()?.filter(|&tagged_id| tagged_id != id))
    }

    /// Returns the ref of each tag that has one of `git_ids`. A tag is left out if an unknown one could be nearer, that is,
    /// unless it contains every boundary of `unknown_ids`.
    pub(super) fn list_refs(
        &self,
        plan: &Plan,
        git_ids: &HashMap<Id, ObjectId>,
    ) -> Result<Vec<(String, ObjectId)>> {
        let descendant_sets = Vec::from_iter(self.unknown_ids.iter().map(|&unknown_id| {
            let mut descendant_ids = HashSet::from_iter([unknown_id]);
            for (id, parents) in &plan.commits {
                if (parents.iter().flatten()).any(|parent| descendant_ids.contains(parent)) {
                    descendant_ids.insert(*id);
                }
            }
            descendant_ids
        }));
        let mut refs = Vec::new();
        for tag in &self.target.tags {
            let id = find_git_manifest(self.target.history, tag.target)?;
            if let Some(&git_id) = git_ids.get(&id)
                && descendant_sets.iter().all(|ids| ids.contains(&id))
            {
                refs.push((format!("{TAG_PREFIX}{}", tag.name), git_id));
            }
        }
        Ok(refs)
    }
}
