//! The form in which a client of 0.5.0 gets what its hub sends about branches.

use crate::{
    BranchMessage, BranchRecord, BranchResponse, CheckState, Companion, LandingOutcome,
    RefusalReason,
};

impl BranchMessage {
    /// Leaves out companion records, pending results and the details of other results, and reports a paused branch as
    /// the other refusal that is worth repeating. Only hubs enforce a policy, so this lifts no restriction.
    pub fn downgrade(&mut self) {
        let is_known = |record: &BranchRecord| !record.is_companion();
        match self {
            Self::Records(records)
            | Self::Response {
                response: BranchResponse::ConfirmedTips(records),
                ..
            } => records.retain(is_known),
            Self::Epoch { names, .. } => {
                names.retain(|name| Companion::parse_record_name(name).is_none())
            }
            Self::Response {
                response: BranchResponse::Checks { results, records },
                ..
            } => {
                records.retain(is_known);
                results.retain(|result| result.state != CheckState::Pending);
                for result in results {
                    (result.message, result.url) = (None, None);
                }
            }
            Self::Response {
                response:
                    BranchResponse::Landing(LandingOutcome::Refused {
                        reason: reason @ RefusalReason::BranchPaused,
                        ..
                    }),
                ..
            } => *reason = RefusalReason::ChecksPending,
            _ => {}
        }
    }
}
