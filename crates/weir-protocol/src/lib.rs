//! The wire protocol of weir.

mod branch;

pub use branch::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, BranchState, LandingConflict,
    LandingOutcome, LandingRequest, RefusalReason, TipPosition,
};
