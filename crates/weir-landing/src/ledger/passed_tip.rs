//! `NAME@passed`: the newest tip of a branch on which its tip checks have passed.
//!
//! The job of each page of check results works it out, so it commits with the results that move it.

use weir_format::Id;
use weir_history::HistoryError;
use weir_protocol::{BranchState, Controls};
use weir_store::ManifestInfo;

use crate::CompanionChange;
use crate::job::JobContext;

/// The most tips that one search examines: an hour of landings at 500 a minute.
const MAX_EXAMINED_TIP_COUNT: usize = 32_768;

/// The committed state from which a branch's passed tip follows.
pub(crate) struct PassedTipSearch {
    pub(crate) branch: String,
    pub(crate) tip: Option<Id>,
    pub(crate) tip_checks: Vec<String>,
    /// The present passed tip, and the checks by which it was chosen.
    pub(crate) passed_tip: Option<Id>,
    pub(crate) passed_checks: Vec<String>,
    /// The branch's tip in this leader's last search, whose result has committed.
    pub(crate) examined_tip: Option<Id>,
}

impl PassedTipSearch {
    /// Whether the passed tip may move without a new result.
    pub(crate) fn is_due(&self) -> bool {
        self.tip != self.examined_tip || self.tip_checks != self.passed_checks
    }

    /// Returns the change of the passed tip's record, if it needs one. `changed_ids` have new results, and `has_passed`
    /// says whether each of the tip checks has passed on a manifest.
    pub(super) fn find_change(
        &self,
        context: &JobContext,
        changed_ids: &[Id],
        has_passed: impl Fn(Id) -> Result<bool, HistoryError>,
    ) -> Result<Option<CompanionChange>, HistoryError> {
        let passed_tip = match self.tip {
            Some(tip) if !self.tip_checks.is_empty() => {
                self.find_passed_tip(context, tip, changed_ids, has_passed)?
            }
            _ => None,
        };
        let is_changed = passed_tip != self.passed_tip || self.tip_checks != self.passed_checks;
        Ok(is_changed.then(|| CompanionChange {
            record_name: weir_protocol::Companion::PassedTip.get_record_name(&self.branch),
            state: passed_tip.map_or(BranchState::Unprotected, BranchState::Tip),
            controls: Controls {
                tip_checks: self.tip_checks.clone(),
                ..Controls::default()
            },
        }))
    }

    /// Walks down the mainline from `tip`, as far as a tip can have passed since the last search.
    fn find_passed_tip(
        &self,
        context: &JobContext,
        tip: Id,
        changed_ids: &[Id],
        has_passed: impl Fn(Id) -> Result<bool, HistoryError>,
    ) -> Result<Option<Id>, HistoryError> {
        let previous = match self.passed_tip {
            Some(id) if has_passed(id)? => Some(context.read_info(id)?),
            _ => None,
        };
        let is_previous_valid = self.tip_checks == self.passed_checks
            && previous.is_some() == self.passed_tip.is_some();
        let mut min_generation = match self.examined_tip {
            Some(id) if is_previous_valid => context.read_info(id)?.generation + 1,
            _ => 0,
        };
        for &id in changed_ids {
            if let Some(info) = context.store.get_manifest_info(id)?
                && info.branch == self.branch
                && has_passed(id)?
            {
                min_generation = min_generation.min(info.generation);
            }
        }
        let mut info = context.read_info(tip)?;
        for _ in 0..MAX_EXAMINED_TIP_COUNT {
            if info.generation < min_generation {
                break;
            }
            if info.branch == self.branch && has_passed(info.id)? {
                return Ok(Some(info.id));
            }
            let Some(parent) = read_first_parent(context, &info)? else {
                return Ok(None);
            };
            info = parent;
        }
        // A restore may have left the previous one above the tip.
        let previous = previous.filter(|previous| previous.generation <= info.generation);
        Ok(previous.map(|previous| previous.id))
    }
}

fn read_first_parent(
    context: &JobContext,
    child: &ManifestInfo,
) -> Result<Option<ManifestInfo>, HistoryError> {
    let Some(&id) = child.parents.first() else {
        return Ok(None);
    };
    let parent = context.read_info(id)?;
    // The mainline rule gives this parent whatever the header says, so most manifests are not read.
    if parent.branch == child.branch {
        return Ok(Some(parent));
    }
    let manifest = context.history.read_manifest(child.id)?;
    let id = context.history.find_first_parent(manifest.header())?;
    id.map(|id| context.read_info(id)).transpose()
}
