//! What a leaf answers after it has lost a frame of its log: reads by id, and nothing that depends on what it shows.

use weir_format::Id;
use weir_sync::NodeState;

use crate::{ApiError, ApiResult, ErrorCode, Leaf};

const RECLONE_HINT: &str =
    "run `weir reclone`, which keeps the files of every tree and the commits that survive";

impl Leaf {
    /// Whether the store has lost a frame. Only a reclone ends that.
    pub(crate) fn has_lost_frame(&self) -> bool {
        self.node.shared().get_state() == NodeState::Recovering
    }

    /// Fails if the leaf may show less than it did (P3).
    pub fn require_whole_log(&self) -> ApiResult<()> {
        if !self.has_lost_frame() {
            return Ok(());
        }
        let message = "this leaf's store is damaged: it has lost part of its log, so it answers only reads by id";
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(RECLONE_HINT))
    }
}

/// Whether `error` reports an artifact that a store lacks or cannot read.
pub(super) fn is_about_missing_artifact(error: &ApiError) -> bool {
    matches!(
        error.code,
        ErrorCode::NotVisible | ErrorCode::UnknownId | ErrorCode::Damaged
    )
}

/// Gives `error` the hint to reclone, if a lost frame of `leaf` may have caused it.
pub(super) fn add_reclone_hint(error: ApiError, leaf: &Leaf) -> ApiError {
    if leaf.has_lost_frame() && is_about_missing_artifact(&error) {
        error.with_hint(format!("this leaf's store is damaged; {RECLONE_HINT}"))
    } else {
        error
    }
}

/// Whether `revision` is a full id. A prefix, a branch or a tag could resolve differently without the lost frame.
pub(super) fn is_full_id(revision: &str) -> bool {
    revision.parse::<Id>().is_ok()
}
