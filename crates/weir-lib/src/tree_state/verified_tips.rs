//! A hub's answers that the tips of a scoped leaf descend from the fork points in a tree's `.git`. With them, an update
//! links the two although the leaf lacks the history in between and reaches no hub.

use std::time::Instant;

use weir_format::Id;
use weir_history::History;

use crate::leaf::{FETCH_TIMEOUT, find_merge_bases, list_git_fork_points};
use crate::tree_state::saved::Durability;
use crate::{ApiResult, Context, Session};

/// Each fork point with a tip that descends from it.
#[derive(Default, PartialEq)]
pub(crate) struct VerifiedTips(Vec<[Id; 2]>);

impl VerifiedTips {
    /// An unreadable state counts as empty, since a hub can be asked again.
    pub(crate) fn load(session: &Session) -> Self {
        Self(session.load_saved_state().unwrap_or_default().verified_tips)
    }

    /// Returns the one of `heads` that is known to be an ancestor of the other.
    pub(crate) fn find_ancestor(&self, heads: [Id; 2], history: &History) -> Option<Id> {
        let contains_tip = |id, tip| {
            id == tip
                || history
                    .find_nearby_merge_bases(tip, id)
                    .is_ok_and(|bases| bases == [tip])
        };
        let mut pairs = self
            .0
            .iter()
            .filter(|[fork_point, _]| heads.contains(fork_point));
        let pair = pairs.find(|&&[fork_point, tip]| {
            heads
                .iter()
                .any(|&id| id != fork_point && contains_tip(id, tip))
        });
        pair.map(|&[fork_point, _]| fork_point)
    }

    /// Asks a hub about the tips that the leaf's own history does not connect to the fork points.
    pub(crate) fn refresh(session: &Session, context: &Context) -> ApiResult<()> {
        let (leaf, history) = (session.leaf, session.leaf.queries.history());
        let deadline = Instant::now() + FETCH_TIMEOUT.min(context.get_timeout());
        let (old_tips, mut new_tips) = (Self::load(session), Self::default());
        for (branch, fork_point) in list_git_fork_points(session) {
            let old_pair = old_tips.0.iter().find(|[id, _]| *id == fork_point);
            let mut verified_id = old_pair.map_or(fork_point, |&[_, tip]| tip);
            if let Some(tip) = leaf.queries.find_tip(&branch)?
                && history.find_nearby_merge_bases(verified_id, tip).is_err()
                && find_merge_bases([verified_id, tip], deadline, leaf) == Some(vec![verified_id])
            {
                verified_id = tip;
            }
            if verified_id != fork_point {
                new_tips.0.push([fork_point, verified_id]);
            }
        }
        if new_tips == old_tips {
            return Ok(());
        }
        session.update_saved_state(Durability::Synced, |state| {
            state.verified_tips = new_tips.0;
            Ok(())
        })
    }
}
